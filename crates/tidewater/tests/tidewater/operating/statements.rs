//! Statements of backing from a running cluster, through funding, a restore and its repair.

use backing::{Doubt, Verdict};
use wire::stream::Selection;

use super::disasters::{Repairing, back_up, destroy_disks, restore_and_start};
use super::*;

#[tokio::test]
async fn statements_verify_or_say_why_not_through_funding_a_restore_and_its_repair() {
    let rig = Rig::start().await;
    let ((ann, _), (bob, _)) = (rig.margined("ann", 1_000).await, rig.margined("bob", 1_000).await);
    let (followers, venue) = (rig.client.followers(), rig.client.venue());
    let check = async |records| {
        let checked = backing::check(&followers, records).await.ok()?;
        assert_ne!(checked.report.verdict, Verdict::Unbacked, "{:?}", checked.report);
        Some(checked)
    };
    let each_form_becomes_backed = async |is_restored| {
        for records in [Selection::None, Selection::Owner(ann.key()), Selection::All] {
            becomes(Some((Verdict::Backed, is_restored)), async || {
                let report = check(records).await?.offline;
                Some((report.verdict, report.ledgers[1].restored.is_some()))
            })
            .await;
        }
    };

    let mut terms = venue.listings().await.unwrap().value.terms;
    terms.settlement_interval = Span::seconds(3);
    rig.operate(VENUE, Operation::SetTerms { terms }).await.unwrap();
    trade(&ann, &bob, limit(Side::Buy, 7, 100)).await;
    rig.move_price(Price::whole(101)).await;
    becomes(true, async || {
        let account = check(Selection::Owner(ann.key())).await.and_then(|it| it.report.account);
        account.is_some_and(|it| it.positions.iter().any(|it| it.funding != Usd::ZERO))
    })
    .await;
    each_form_becomes_backed(false).await;

    // The restore loses a lien for which the venue gives credit.
    back_up(&rig, SALTMARSH).await;
    rig.margined("cat", 700).await;
    destroy_disks(&rig, SALTMARSH);
    restore_and_start(&rig, SALTMARSH).await;
    let why = format!("saltmarsh: {}", client::Error::from(Refusal::AwaitingRepair));
    becomes(Some((Verdict::Unproven, Some(Doubt::Missing), vec![why])), async || {
        let backing::Checked { report, omissions, .. } = check(Selection::All).await?;
        Some((report.verdict, report.ledgers[1].doubt, omissions))
    })
    .await;

    Repairing::begin(&rig, 1_000).await.end(&rig).await;
    each_form_becomes_backed(true).await;
}
