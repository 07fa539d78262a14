//! A trader who keeps ladders of lapsed liens, and a market that crashes as each ladder expires.
//! Each time the trader is long under a new key, on little collateral that lasts, and short under another.

use std::sync::atomic::{AtomicBool, Ordering};

use fixtures::key;
use host::Host;
use tokio::time::sleep;
use wire::*;

use super::examiner::until;
use super::traders::mint;
use super::user::User;
use super::{Stage, dawdle};

/// Every tick that the operators may set divides this one.
const TICK: Price = Price(50_000);

pub(crate) async fn laddering_trader(host: Host, stage: Stage) {
    let user = User::new(host, stage);
    user.clone().begin(async move {
        let short = open(&user, 0, 20_000).await;
        for number in (1..).take_while(|_| user.stage.is_open()) {
            let (long, has_crashed) = (open(&user, number, 120).await, AtomicBool::new(false));
            let ladder = async {
                keep_a_ladder(&user, &long).await;
                has_crashed.store(true, Ordering::Relaxed);
                scale_mark(&user.stage, 7_000);
            };
            tokio::join!(ladder, stay_long(&user, [&long, &short], &has_crashed));
            sleep(user.stage.deployment.protocol.stale_after.into()).await;
            scale_mark(&user.stage, 14_500);
        }
    });
}

async fn open(user: &User, number: usize, units: u64) -> SecretKey {
    let key = key("laddering trader", LedgerId::VENUE, number);
    until(|| mint(user, &user.stage.deployment.assets[0], key.public())).await;
    lock(user, &key, units, Span::hours(24)).await;
    key
}

async fn lock(user: &User, key: &SecretKey, units: u64, life: Span) -> Option<LienId> {
    let asset = &user.stage.deployment.assets[0];
    let lock = Action::Lock { asset: asset.id, amount: Amount::whole(units), life };
    let Done::Lien { lien } = user.act(asset.ledger, key, lock).await? else { return None };
    Some(lien.id)
}

/// Prices stand still once the storm is over.
fn scale_mark(stage: &Stage, ten_thousandths: u64) {
    if stage.is_open() {
        let mark = &mut stage.marks.lock()[0];
        mark.0 = mark.0 * ten_thousandths / 10_000;
    }
}

/// Locks a few times for the shortest life that is allowed, and may extend the last lien by a moment.
/// Returns just before that expires.
async fn keep_a_ladder(user: &User, key: &SecretKey) {
    let (protocol, random) = (user.stage.deployment.protocol, &user.random);
    let (life, mut last) = (protocol.span_of(protocol.backing_window()), None);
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
}

/// Each new low is a new debt, whose seizure keeps the lapsed claims from being dropped.
async fn stay_long(user: &User, [long, short]: [&SecretKey; 2], has_crashed: &AtomicBool) {
    let market = user.stage.deployment.markets[0].id;
    while user.stage.is_open() && !has_crashed.load(Ordering::Relaxed) {
        scale_mark(&user.stage, 9_990);
        let price = Price(user.stage.marks.lock()[0].0 * 1_009 / 1_000 / TICK.0 * TICK.0);
        for (key, side, kind) in [
            (short, Side::Sell, OrderKind::Limit { price }),
            (long, Side::Buy, OrderKind::ImmediateOrCancel { price }),
        ] {
            let order = NewOrder::new(market, side, Size(400_000), kind);
            let instructions =
                vec![Instruction::CancelAll { market: None }, Instruction::Place { order }];
            user.act(LedgerId::VENUE, key, Action::Trade { account: None, instructions }).await;
        }
        dawdle(&user.random, 250).await;
    }
}
