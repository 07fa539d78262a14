//! A trader who keeps ladders of lapsed liens, and a market that crashes as each ladder expires.
//! The trader is long under one key, on little collateral that lasts, and short under another.

use fixtures::key;
use host::Host;
use tokio::time::sleep;
use wire::*;

use super::examiner::until;
use super::traders::mint;
use super::user::User;
use super::{Stage, dawdle};

pub(crate) async fn laddering_trader(host: Host, stage: Stage) {
    let user = User::new(host, stage);
    user.clone().begin(async move {
        let asset = &user.stage.deployment.assets[0];
        let keys = [0, 1].map(|it| key("laddering trader", LedgerId::VENUE, it));
        for (key, units) in keys.iter().zip([150, 20_000]) {
            until(|| mint(&user, asset, key.public())).await;
            lock(&user, key, units, Span::hours(24)).await;
        }
        tokio::join!(keep_ladders(&user, &keys[0]), stay_long(&user, &keys));
    });
}

async fn lock(user: &User, key: &SecretKey, units: u64, life: Span) -> Option<LienId> {
    let asset = &user.stage.deployment.assets[0];
    let lock = Action::Lock { asset: asset.id, amount: Amount::whole(units), life };
    let Done::Lien { lien } = user.act(asset.ledger, key, lock).await? else { return None };
    Some(lien.id)
}

/// Locks a few times for the shortest life that is allowed, and may extend the last lien by a moment.
/// The first market crashes just before that expires, and then recovers.
async fn keep_ladders(user: &User, key: &SecretKey) {
    let User { stage, random, .. } = user;
    let protocol = stage.deployment.protocol;
    let life = protocol.span_of(protocol.backing_window());
    let scale_mark = |percent: u64| {
        if stage.is_open() {
            let mark = &mut stage.marks.lock()[0];
            mark.0 = mark.0 * percent / 100;
        }
    };
    while stage.is_open() {
        let mut last = None;
        for _ in 0..random.range(1..5) {
            dawdle(random, 300).await;
            last = lock(user, key, 1_000, life).await;
        }
        let left = Span(random.range(protocol.pace.0..protocol.stale_after.0 / 2));
        sleep(Span(life.0 - left.0).into()).await;
        if let Some(lien) = last.filter(|_| random.one_in(2)) {
            user.act(lien.ledger, key, Action::Extend { lien, life: Span(2 * left.0) }).await;
            sleep(left.into()).await;
        }
        scale_mark(75);
        sleep(protocol.stale_after.into()).await;
        scale_mark(133);
        lock(user, key, 150, Span::hours(24)).await;
    }
}

/// Each fill's fee is a new debt, whose seizure keeps the lapsed claims from being dropped.
async fn stay_long(user: &User, [long, short]: &[SecretKey; 2]) {
    // Every tick that the operators may set divides this one.
    let (id, tick) = (user.stage.deployment.markets[0].id, Price(50_000));
    let trades = [(Side::Buy, Size::whole(2)), (Side::Sell, Size(200_000))].into_iter().cycle();
    for (side, size) in trades.take_while(|_| user.stage.is_open()) {
        let price = Price(user.stage.marks.lock()[id.index()].0 / tick.0 * tick.0);
        for (key, side, kind) in [
            (short, side.opposite(), OrderKind::Limit { price }),
            (long, side, OrderKind::ImmediateOrCancel { price }),
        ] {
            let place = Instruction::Place { order: NewOrder::new(id, side, size, kind) };
            let instructions = vec![Instruction::CancelAll { market: None }, place];
            user.act(LedgerId::VENUE, key, Action::Trade { account: None, instructions }).await;
        }
        dawdle(&user.random, 100).await;
    }
}
