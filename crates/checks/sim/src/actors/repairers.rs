//! The operators of both ends of each link, who suspend it now and then, and repair it whenever it is
//! frozen. Their halves run in either order, and sometimes they give up midway and start again.

use fixtures::key_set;
use futures::future::join_all;
use host::Host;
use wire::*;

use super::office::{send, sign_and_send};
use super::reopeners::keep_open;
use super::user::User;
use super::{Stage, dawdle};
use crate::setup::{REPAIRS_MAX, repair_keys};

/// Leaves room for the rotations that may run before a half does.
const EPOCHS_AHEAD: u32 = 4;
const NO_LIMIT: Usd = Usd::whole(1 << 40);

pub(crate) async fn repairers(host: Host, stage: Stage) {
    let user = User::new(host.clone(), stage.clone());
    let homes = Vec::from_iter(stage.deployment.peers_of(LedgerId::VENUE));
    let watches = join_all(homes.iter().map(|home| keep_repaired(&host, &user, *home)));
    let ledgers = stage.deployment.ledger_ids();
    let reopenings = join_all(ledgers.map(|ledger| keep_open(&host, &user, ledger)));
    tokio::join!(suspend(&user, &homes), watches, reopenings);
}

/// Lets the fund bear any bad debt that repairs have left, so that releases go on.
async fn accept_shortfalls(user: &User) {
    if user.ledger(LedgerId::VENUE).shortfalls(None).await.is_ok_and(|it| !it.value.is_empty()) {
        send(user.clone(), LedgerId::VENUE, Operation::AcceptShortfalls { total_max: NO_LIMIT })
            .await;
    }
}

async fn suspend(user: &User, homes: &[LedgerId]) {
    loop {
        dawdle(&user.random, 10_000).await;
        if !user.stage.is_open() {
            return;
        }
        let home = *user.random.pick(homes);
        let (ledger, peer) = *user.random.pick(&ends(home));
        user.begin(send(user.clone(), ledger, Operation::SuspendLink { peer }));
    }
}

async fn keep_repaired(host: &Host, first: &User, home: LedgerId) {
    let mut user = first.clone();
    for attempt in 0..REPAIRS_MAX {
        let mut halves = loop {
            dawdle(&user.random, 1_000).await;
            // Between two halves no notice is accepted, so operators keep their file up to date.
            user = user.with_newest_file(host, first);
            if let Some(halves) = plan(&user, home, attempt).await {
                break halves;
            }
            accept_shortfalls(&user).await;
        };
        halves.rotate_left(user.random.range(0..2) as usize);
        for (ledger, action) in halves {
            sign_and_send(&user, ledger, action).await;
            if user.stage.is_open() && user.random.one_in(8) {
                break;
            }
            dawdle(&user.random, 300).await;
        }
    }
    user.stage.logbook.fail(format_args!("the link with ledger{home} has used all its spare keys"));
}

/// Each ledger's half, if the link needs a repair.
async fn plan(user: &User, home: LedgerId, attempt: usize) -> Option<Vec<(LedgerId, Action)>> {
    let (mut links, mut bases) = (vec![], vec![]);
    for (ledger, peer) in ends(home) {
        let client::At { at, value: view } = user.ledger(ledger).overview().await.ok()?;
        bases.push((view.restores, at.number));
        links.extend(view.links.into_iter().filter(|link| link.peer == peer));
    }
    for freeze in links.iter().flat_map(|link| &link.frozen) {
        // A statement that differs in an asset with no price is refused, and the audit checks that verdict.
        if freeze.cause == FreezeCause::Contradiction {
            user.stage.logbook.fail(format_args!("the link with ledger{home} froze: {freeze:?}"));
        }
    }
    // Before version 6, a restored venue takes no price while it waits for this link, so the link is suspended first.
    if links[0].frozen.as_ref().is_some_and(|freeze| freeze.cause == FreezeCause::PastLimit) {
        send(user.clone(), LedgerId::VENUE, Operation::SuspendLink { peer: home }).await;
    }
    if links.iter().all(|link| link.frozen.is_none() && link.lane_epoch == links[0].lane_epoch) {
        return None;
    }
    user.may_repair(home).await.then_some(())?;
    let epoch = links.iter().map(|it| it.own_epoch.max(it.peer_epoch)).max()? + EPOCHS_AHEAD;
    let keys = |ledger| key_set(&repair_keys(home, attempt), ledger);
    let half = |((ledger, peer), (restores, block)): (_, (Vec<_>, _))| {
        let (own_keys, peer_keys, cash_max) = (keys(ledger), keys(peer), NO_LIMIT);
        let repair = Box::new(Repair { peer, epoch, own_keys, peer_keys, cash_max });
        let action = Operation::RepairLink { repair }.into_action(None, &restores, Some(block));
        (ledger, action.with_ledger_count(user.stage.deployment.ledgers.len()))
    };
    Some(ends(home).into_iter().zip(bases).map(half).collect())
}

/// Each end of the link with `home`, with its peer.
fn ends(home: LedgerId) -> [(LedgerId, LedgerId); 2] {
    [(LedgerId::VENUE, home), (home, LedgerId::VENUE)]
}
