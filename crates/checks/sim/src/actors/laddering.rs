//! A trader who keeps a ladder of lapsed liens, so that one is always about to expire when marks jump.
//! It is long under one key, on little collateral that lasts, and short under another.

use fixtures::key;
use host::Host;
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
        tokio::join!(keep_a_ladder(&user, &keys[0]), stay_long(&user, &keys));
    });
}

async fn lock(user: &User, key: &SecretKey, units: u64, life: Span) -> Option<LienId> {
    let asset = &user.stage.deployment.assets[0];
    let lock = Action::Lock { asset: asset.id, amount: Amount::whole(units), life };
    let Done::Lien { lien } = user.act(asset.ledger, key, lock).await? else { return None };
    Some(lien.id)
}

/// Locks for the shortest life that is allowed, and extends the older liens by a moment.
async fn keep_a_ladder(user: &User, key: &SecretKey) {
    let (protocol, mut rungs) = (user.stage.deployment.protocol, vec![]);
    while user.stage.is_open() {
        rungs.extend(lock(user, key, 300, protocol.span_of(protocol.backing_window())).await);
        if let Some(&lien) = rungs.iter().rev().nth(user.random.range(8..20) as usize) {
            let life = Span(user.random.range(protocol.pace.0..protocol.seizure_window.0));
            user.act(lien.ledger, key, Action::Extend { lien, life }).await;
        }
        dawdle(&user.random, 600).await;
    }
}

/// Each fill's fee is a new debt, whose seizure keeps the lapsed claims from being dropped.
async fn stay_long(user: &User, [long, short]: &[SecretKey; 2]) {
    let Market { id, tick, .. } = user.stage.deployment.markets[0];
    while user.stage.is_open() {
        let price = Price(user.stage.marks.lock()[id.index()].0 / tick.0 * tick.0);
        let (side, size) =
            *user.random.pick(&[(Side::Buy, Size::whole(4)), (Side::Sell, Size(100_000))]);
        for (key, side, kind) in [
            (short, side.opposite(), OrderKind::Limit { price }),
            (long, side, OrderKind::ImmediateOrCancel { price }),
        ] {
            let place = Instruction::Place { order: NewOrder::new(id, side, size, kind) };
            let instructions = vec![Instruction::CancelAll { market: None }, place];
            user.act(LedgerId::VENUE, key, Action::Trade { account: None, instructions }).await;
        }
        if user.random.one_in(20) {
            lock(user, long, 50, Span::hours(24)).await;
        }
        dawdle(&user.random, 200).await;
    }
}
