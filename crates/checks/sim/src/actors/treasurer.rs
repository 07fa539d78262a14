//! A treasurer who saves payments, and submits each again and again through whatever happens.

use std::collections::BTreeSet;

use client::Error;
use fixtures::key;
use wire::*;

use super::traders::mint;
use super::user::User;
use super::{Stage, dawdle};

pub(crate) async fn treasurer(host: host::Host, stage: Stage) {
    let (user, key) = (User::new(host, stage), key("treasurer", LedgerId::VENUE, 0));
    loop {
        dawdle(&user.random, 2_000).await;
        if !user.stage.is_open() {
            return;
        }
        let (payer, key) = (user.clone(), key.clone());
        user.begin(async move { pay(&payer, &key).await });
    }
}

async fn pay(user: &User, key: &SecretKey) -> Option<()> {
    let (random, logbook) = (&user.random, &user.stage.logbook);
    let asset = random.pick(&user.stage.deployment.assets);
    let ledger = user.ledger(asset.ledger);
    // Without funds it may get no slot.
    if random.one_in(2) {
        mint(user, asset, key.public()).await;
    }
    let amount = Amount::whole(random.range(20..60));
    let payment = Action::Transfer { asset: asset.id, to: asset.issuer, amount };
    let life = *random.pick(&[Span::seconds(5), Span::seconds(65), SAVED_DEADLINE_MAX]);
    let signed = ledger.draft_saved(key.public(), payment, life).await.ok()?.sign(key);
    let mut verdicts = BTreeSet::new();
    while user.stage.is_open() {
        let sent = logbook.now();
        match ledger.submit(signed.clone()).await {
            // Any block may say that it is too late.
            Ok(Receipt { outcome: Err(Refusal::DeadlinePassed), .. }) => {
                if !verdicts.is_empty() {
                    logbook.fail("a saved command was decided, and then said never to have run");
                }
                break;
            }
            Ok(receipt) => {
                logbook.acknowledge(&signed.command, sent, &receipt);
                logbook.count("receipts of saved commands");
                verdicts.insert((receipt.block, receipt.stamp));
            }
            Err(Error::Unknown { .. }) => logbook.count("saved commands with unknown outcomes"),
            Err(error) => logbook.fail(format_args!("a saved command was called unsent: {error}")),
        }
        if verdicts.len() > 1 {
            logbook.fail(format_args!("a saved command was decided twice: {verdicts:?}"));
        }
        dawdle(random, 3_000).await;
    }
    Some(())
}
