//! The operators, who rotate keys, hand over leadership and replace replicas at the worst moments.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use fixtures::{key, key_set};
use host::Host;
use wire::*;

use super::user::User;
use super::{Stage, dawdle};
use crate::logbook::{Seat, variant_name};
use crate::setup::{LINK_KEY_SETS, holder};

const REPLACEMENT_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) async fn office(host: Host, stage: Stage) {
    let user = User::new(host.clone(), stage);
    tokio::join!(operate(&user), replace_replicas(&host, &user), confirm_replicas(&user));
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
        let may_rotate = !user.stage.awaits_latecomer.load(Relaxed);
        let rotates = user.random.one_in(2) && may_rotate;
        let keys = rotates.then(|| unused_keys[ledger.index()].next()).flatten();
        let operation = match keys {
            Some(keys) => Operation::RotateKeys { keys: key_set(keys, ledger) },
            None => Operation::HandOver { to: ReplicaId(user.random.range(0..KEYS as u64) as u8) },
        };
        user.begin(send(user.clone(), ledger, operation));
    }
}

pub(crate) async fn ask_to_hand_over(host: Host, stage: Stage, (ledger, to): Seat) {
    let deployment = stage.logbook.updated(&stage.deployment);
    let user = User::new(host, Stage { deployment, ..stage });
    _ = tokio::time::timeout(REPLACEMENT_PATIENCE, send(user, ledger, Operation::HandOver { to }))
        .await;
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

/// Lets the venue's replicas attest again, some time after each restore.
async fn confirm_replicas(user: &User) {
    let mut confirmed = None;
    while user.stage.is_open() {
        if let Ok(client::At { value: view, .. }) = user.ledger(LedgerId::VENUE).overview().await
            && view.restores.last() != confirmed.as_ref()
            && user.stage.is_open()
        {
            confirmed = view.restores.last().copied();
            let identities = KeySet(std::array::from_fn(|seat| view.replicas[seat].identity));
            user.begin(send(
                user.clone(),
                LedgerId::VENUE,
                Operation::ConfirmReplicas { identities },
            ));
        }
        dawdle(&user.random, 3_000).await;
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
