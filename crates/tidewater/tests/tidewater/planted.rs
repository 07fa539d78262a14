//! One rehearsal that gives each planted bug its chance. With none planted, its audit is clean.
//! `scripts/planted-bugs` builds with the bugs and runs it once for each.
//!
//! The rehearsal asserts nothing about what the ledgers answer: only the audit may object.

use std::time::Duration;

use audit::{Check, Moment, Observation};
use host::Host;
use tokio::time::timeout;
use wire::*;

use crate::harness::*;

/// The check that must catch each bug.
const CAUGHT_BY: [(&str, Check); 7] = [
    ("CreditWithoutHaircut", Check::WrongCredit),
    ("CreditFromLastSeenHeight", Check::WrongStage),
    ("ReleaseWithoutProof", Check::ReleasedWithoutProof),
    ("SeizureRunTwice", Check::SeizureMisapplied),
    ("AcknowledgeBeforeCommit", Check::AcknowledgementLost),
    ("NewRiskOnStaleLink", Check::StaleLink),
    ("PayoutFromUnconfirmedSeizure", Check::UnbackedPayout),
];

#[tokio::test]
async fn the_audit_finds_the_planted_bug_and_nothing_without_one() {
    // A payout needs a fresh link, so the link must outlast its relay by all the steps before that.
    let mut rig = Rig::steady(|plan| {
        plan.protocol.stale_after = Span::seconds(8);
        plan.protocol.seizure_window = Span::seconds(8);
    })
    .await;
    crash_while_the_relay_is_down(&rig).await;
    lose_a_block_that_only_the_leader_had(&rig).await;

    let report = rig.verdict().await;
    let planted = std::env::var("TIDEWATER_PLANT").unwrap_or_default();
    match CAUGHT_BY.iter().find(|(bug, _)| *bug == planted) {
        Some((_, check)) => {
            let found = report.violations.iter().find(|violation| violation.check == *check);
            println!("\nverdict: caught: {}", found.unwrap_or_else(|| panic!("missed:\n{report}")));
        }
        None => {
            assert!(["", "none"].contains(&planted.as_str()), "the audit has no bug {planted}");
            assert!(report.is_clean() && report.coverage.seizures > 0, "{report}");
            println!("\nverdict: clean, over {} blocks", report.coverage.blocks);
        }
    }
}

/// A loser is seized from and closed out. Before that seizure can be confirmed, the winner asks for
/// its gain and its collateral, a newcomer with no cash places an order, and an idler's lien ends.
async fn crash_while_the_relay_is_down(rig: &Rig) {
    // The debt empties the first lien and takes under half of the second, which could pay twice.
    let (loser, _) = rig.margined("loser", 700).await;
    rig.funded("loser", 400).await.lock(SALT, Amount::whole(400), DAY).await.unwrap();
    becomes(Amount::whole(1_100), || claimed(&loser)).await;
    let (newcomer, _) = rig.margined("newcomer", 500).await;
    let (winner, lien) = rig.margined("winner", 5_000).await;
    let idler = rig.funded("idler", 500).await;
    trade(&loser, &winner, limit(Side::Buy, 100, 100)).await;
    idler.lock(SALT, Amount::whole(500), Span::seconds(18)).await.unwrap();
    let credited_or_expired = async || claimed(&idler).await + free(&idler).await > Amount::ZERO;
    becomes(true, credited_or_expired).await;

    rig.cluster.kill(RELAY);
    rig.move_price(Price::whole(92)).await;
    becomes(0, async || loser.account().await.unwrap().positions.len()).await;
    _ = winner.payout(SALT, Usd::whole(300), Rate::ONE).await;
    rig.link_becomes_fresh(false).await;
    _ = newcomer.place(limit(Side::Buy, 1, 91)).await;
    let release = Action::Release { lien, amount: Some(Amount::whole(100)) };
    rig.ledger(SALTMARSH).execute(&SecretKey::from_phrase("winner"), release).await.unwrap();
    becomes(Amount::whole(500), || free(&idler)).await;

    rig.cluster.start(RELAY).unwrap();
    becomes(0, async || loser.account().await.unwrap().seizures.len()).await;
}

/// The followers are frozen, a transfer is sent, and the followers start again without the leader.
async fn lose_a_block_that_only_the_leader_had(rig: &Rig) {
    let (saltmarsh, key) = (rig.ledger(SALTMARSH), SecretKey::from_phrase("idler"));
    let transfer = Action::Transfer { asset: SALT, to: key.public(), amount: Amount::whole(1) };
    let signed = saltmarsh.sign(&key, transfer).await.unwrap();
    let replicas = rig.leader_first(SALTMARSH).await;

    replicas[1..].iter().for_each(|follower| rig.cluster.pause(*follower));
    let sent = Moment(Host::real().clock.boot_micros());
    if let Ok(Ok(receipt)) = timeout(Duration::from_secs(1), saltmarsh.submit(signed.clone())).await
    {
        rig.observe(Observation::acknowledged(&signed.command, sent, &receipt)).await;
    }
    rig.cluster.kill_all(replicas.clone());

    replicas[1..].iter().for_each(|follower| rig.cluster.start(*follower).unwrap());
    becomes(true, async || saltmarsh.supply().await.is_ok()).await;
    rig.cluster.start(replicas[0]).unwrap();
}
