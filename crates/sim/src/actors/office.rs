//! The price reporter, whose prices wander and crash, and the operators, who rotate keys, hand
//! over leadership and replace replicas at the worst moments.

use std::time::Duration;

use host::{Host, Random};
use ledger::testing::{key, key_set};
use wire::*;

use super::user::User;
use super::{Stage, dawdle};
use crate::logbook::{Seat, variant_name};
use crate::setup::{LINK_KEY_SETS, holder, reporter};

const REPORT_EVERY: Duration = Duration::from_millis(300);
const REPLACEMENT_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) async fn office(host: Host, stage: Stage) {
    let user = User::new(host.clone(), stage);
    tokio::join!(report(&user), operate(&user), replace_replicas(&host, &user));
}

/// Carries on after the traders stop, with prices that no longer move.
async fn report(user: &User) {
    let (stage, random, key) = (&user.stage, &user.random, reporter());
    let mut asset_prices = vec![Price::whole(1); stage.deployment.assets.len()];
    loop {
        if stage.is_open() {
            stage.marks.lock().iter_mut().for_each(|price| wander(price, random));
            asset_prices[1..].iter_mut().for_each(|price| wander(price, random));
        }
        let markets = (0..).map(MarketId).zip(stage.marks.lock().clone());
        let assets = (0..).map(AssetId).zip(asset_prices.clone());
        let report = Action::Report {
            markets: markets.map(|(market, price)| MarketPrice { market, price }).collect(),
            assets: assets.map(|(asset, price)| AssetPrice { asset, price }).collect(),
        };
        // Not through `User`: no moment would come after the last of these receipts.
        let _ = tokio::join!(
            user.ledger(LedgerId::VENUE).execute(&key, report),
            tokio::time::sleep(REPORT_EVERY)
        );
    }
}

fn wander(price: &mut Price, random: &Random) {
    let thousandths = if random.one_in(12) { 250 } else { 15 };
    price.0 = price.0 * random.range(1_000 - thousandths..1_000 + thousandths) / 1_000;
}

async fn operate(user: &User) {
    let ledgers = Vec::from_iter(user.stage.deployment.ledger_ids());
    let mut unused_keys = vec![LINK_KEY_SETS[1..].iter(); ledgers.len()];
    loop {
        dawdle(&user.random, 5_000).await;
        if !user.stage.is_open() {
            return;
        }
        let ledger = *user.random.pick(&ledgers);
        let keys = user.random.one_in(2).then(|| unused_keys[ledger.index()].next()).flatten();
        let operation = match keys {
            Some(keys) => Operation::RotateKeys { keys: key_set(keys, ledger) },
            None => Operation::HandOver { to: ReplicaId(user.random.range(0..KEYS as u64) as u8) },
        };
        user.begin(send(user.clone(), ledger, operation));
    }
}

async fn replace_replicas(host: &Host, user: &User) {
    while user.stage.is_open() {
        for seat in std::mem::take(&mut *user.stage.seats_to_replace.lock()) {
            let successor = holder(seat, user.stage.logbook.generation(seat) + 1).1;
            user.begin(replace(host.clone(), user.stage.clone(), seat, successor));
        }
        dawdle(&user.random, 100).await;
    }
}

/// Keeps trying until the ledger lists the successor, each time with the operators' newest file.
async fn replace(host: Host, stage: Stage, (ledger, replica): Seat, with: ReplicaInfo) {
    loop {
        let deployment = stage.logbook.updated(&stage.deployment);
        let user = User::new(host.clone(), Stage { deployment, ..stage.clone() });
        let attempt = async {
            let listed = user.ledger(ledger).overview().await.ok()?.value.replicas;
            if listed[replica.index()].generation >= with.generation {
                return Some(());
            }
            let operation = Operation::ReplaceReplica { replica, with: with.clone() };
            send(user.clone(), ledger, operation).await
        };
        if let Ok(Some(())) = tokio::time::timeout(REPLACEMENT_PATIENCE, attempt).await {
            return;
        }
        dawdle(&host.random, 100).await;
    }
}

pub(super) async fn send(user: User, ledger: LedgerId, operation: Operation) -> Option<()> {
    sign_and_send(&user, ledger, user.ledger(ledger).propose(operation).await.ok()?).await
}

pub(super) async fn sign_and_send(user: &User, ledger: LedgerId, action: Action) -> Option<()> {
    let [first, second, third] = [0, 2, 4].map(|index| key("operator", ledger, index));
    let name = variant_name("operation", action.operation()?);
    let signed = user.ledger(ledger).sign(&first, action).await.ok()?;
    user.submit(signed.cosign(&second).cosign(&third)).await?;
    user.stage.logbook.count(&name);
    Some(())
}
