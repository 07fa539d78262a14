//! What must be true soon after the faults heal. The run fails at whichever step it is stuck on.

use std::sync::atomic::Ordering;
use std::time::Duration;

use client::Overflow;
use fixtures::key;
use futures::future::join_all;
use host::Host;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use super::Stage;
use super::traders::mint;
use super::user::User;
use super::watcher::connect_to_observer;

const RETRY_AFTER: Duration = Duration::from_millis(50);

pub(crate) async fn examiner(host: Host, stage: Stage, has_crash: bool) {
    let user = User::new(host.clone(), stage.clone());
    let logbook = &stage.logbook;

    if has_crash {
        logbook.awaiting("the first market's price");
        until(|| has_true_price(&user)).await;
        stage.marks.lock()[0].0 /= 3;
        logbook.awaiting("the operators to confirm its crash");
        until(|| has_true_price(&user)).await;
    }

    if let Some(custody) = &stage.custody {
        logbook.awaiting("the gate to catch up with the outside, and its reserve to be covered");
        custody.cover(&user).await;
    }

    logbook.awaiting("a new trader's lock, order and release on every collateral ledger");
    join_all(stage.deployment.assets.iter().map(|asset| lock_trade_and_leave(&user, asset))).await;

    logbook.awaiting("answers to the calls that were open");
    until(|| async { (stage.calls_open.load(Ordering::Relaxed) == 0).then_some(()) }).await;

    if let Some(custody) = &stage.custody {
        logbook.awaiting("the gate to catch up with the outside, and every redemption to be paid");
        custody.examine(&user).await;
    }

    for ledger in stage.deployment.ledger_ids() {
        logbook.awaiting(format_args!("ledger{ledger}'s messages to be applied and acknowledged"));
        until(|| links_are_drained(&user, ledger)).await;
    }

    let block = logbook.head(LedgerId::VENUE);
    logbook.awaiting(format_args!("every feed to have the venue's block {block}"));
    until(|| async { logbook.feeds().have_read_through(block).then_some(()) }).await;

    for ledger in stage.deployment.ledger_ids() {
        logbook
            .awaiting(format_args!("every replica of ledger{ledger} to be sound and up to date"));
        let totals = if ledger == LedgerId::VENUE { Query::Risk } else { Query::Supply };
        let last = until(|| user.read(user.ledger(ledger), totals.clone())).await.at.number;
        let caught_up = |replica| {
            logbook.status_since((ledger, ReplicaId(replica)), Duration::ZERO).is_some_and(
                |status| {
                    matches!(status.role, Role::Leader | Role::Follower)
                        && status.executed.number >= last
                },
            )
        };
        until(|| async { (0..KEYS as u8).all(caught_up).then_some(()) }).await;
        logbook.awaiting(format_args!("ledger{ledger}'s records up to block {last}"));
        until(|| async { (logbook.head(ledger) >= last).then_some(()) }).await;
        for index in 0..OBSERVERS_MIN {
            logbook
                .awaiting(format_args!("observer {index} of ledger{ledger} to have every record"));
            until(|| has_every_record(&host, &stage, (ledger, index), last)).await;
        }
    }
    // The operators confirm suspect prices to the very end.
    logbook.awaiting("the record of every block that a receipt has named");
    until(|| async { logbook.try_finish().then_some(()) }).await;
}

pub(super) async fn until<T, F: Future<Output = Option<T>>>(attempt: impl Fn() -> F) -> T {
    loop {
        if let Some(done) = attempt().await {
            return done;
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn has_every_record(
    host: &Host,
    stage: &Stage,
    observer: (LedgerId, usize),
    last: u64,
) -> Option<()> {
    let connection = connect_to_observer(host, stage, observer).await?;
    let ledger = Request::Query { query: Query::Ledger, consistency: Consistency::Committed };
    let Response::View { view: View::Ledger(view), .. } = connection.call(&ledger).await? else {
        return None;
    };
    let request = match stage.setup.records_bytes_max(observer.1) {
        None => Request::Records { after: 0 },
        Some(_) => {
            Request::Summaries { after: 0, restored: view.restores.last().map(|it| it.stamp) }
        }
    };
    let (mut records, mut previous) = (connection.subscribe(0, &request, Overflow::Wait), 0);
    while previous < last {
        let (_, Response::Record(encoded)) = records.next().await? else { return None };
        let Record { number, term, effects, .. } = decode(&encoded).ok()?;
        // Empty blocks leave no summary, so one may name an earlier block than the last that was read.
        let before = std::mem::replace(&mut previous, number);
        if term == Record::SUMMARY_TERM {
            stage.logbook.count("summaries");
            (effects.previous <= before).then_some(())?;
        } else {
            (effects.previous == before).then_some(())?;
            stage.logbook.compare(observer.0, number, &encoded);
        }
    }
    Some(())
}

async fn has_true_price(user: &User) -> Option<()> {
    let listed = user.ledger(LedgerId::VENUE).listings().await.ok()?.value.markets.remove(0);
    (listed.doubt.is_none() && listed.mark == Some(user.stage.marks.lock()[0])).then_some(())
}

async fn lock_trade_and_leave(user: &User, asset: &Asset) {
    let (home, key) = (asset.ledger, &key("newcomer", asset.ledger, 0));
    until(|| mint(user, asset, key.public())).await;
    // A lock gives no credit before its asset's first price.
    until(|| async {
        let listed = user.ledger(LedgerId::VENUE).listings().await.ok()?.value.assets;
        listed[asset.id.index()].price
    })
    .await;
    // After a power cut of the venue, a claim may lapse until its link has made a round trip.
    until(|| async {
        let links = user.ledger(LedgerId::VENUE).overview().await.ok()?.value.links;
        links.iter().find(|link| link.peer == home)?.bound?.fresh.then_some(())
    })
    .await;
    let lock =
        Action::Lock { asset: asset.id, amount: Amount::whole(50_000), life: Span::hours(24) };
    let Done::Lien { lien } = until(|| user.act(home, key, lock.clone())).await else {
        return user.stage.logbook.fail("a lock did not return its lien");
    };
    until(|| rest_and_cancel_an_order(user, key)).await;
    until(|| async {
        // A repair loses a release that is in flight.
        user.act(LedgerId::VENUE, key, Action::Release { lien: lien.id, amount: None }).await;
        let holdings =
            user.read(user.ledger(home), Query::Holdings { owner: key.public() }).await?;
        let View::Holdings(Holdings { liens, .. }) = holdings.value else { return None };
        liens.iter().all(|live| live.id != lien.id).then_some(())
    })
    .await;
}

/// New risk, which needs fresh prices, a fresh link and the lock's proof.
async fn rest_and_cancel_an_order(user: &User, key: &SecretKey) -> Option<()> {
    let market = &user.stage.deployment.markets[0];
    let order = NewOrder::new(
        market.id,
        Side::Buy,
        Size::whole(20),
        OrderKind::PostOnly { price: Price::whole(1) },
    );
    let instructions = vec![Instruction::Place { order }, Instruction::CancelAll { market: None }];
    let done =
        user.act(LedgerId::VENUE, key, Action::Trade { account: None, instructions }).await?;
    let Done::Traded { results } = done else { return None };
    if let InstructionResult::Refused { refusal } = &results[0] {
        tracing::debug!(%refusal, "the newcomer's order is refused");
    }
    matches!(results[0], InstructionResult::Placed { .. }).then_some(())
}

async fn links_are_drained(user: &User, ledger: LedgerId) -> Option<()> {
    let links = user.ledger(ledger).overview().await.ok()?.value.links;
    if let Some(link) = links.iter().find(|link| link.frozen.is_some() || link.restating) {
        if link.frozen.as_ref().is_some_and(|it| it.cause == FreezeCause::Contradiction) {
            let peer = link.peer;
            user.stage.logbook.fail(format_args!("ledger{ledger} froze its link to ledger{peer}"));
        }
        return None;
    }
    let mut lanes = links.iter().flat_map(|link| &link.outbound);
    lanes.all(|lane| lane.sent == lane.acknowledged).then_some(())
}
