//! No change of the venue's terms stops it. Version 6 is tested too, since a venue that stopped must replay its block.

use wire::*;

use crate::desk::*;
use crate::usual::*;

fn set_terms(desk: &Desk, change: impl FnOnce(&mut VenueTerms)) -> (Key, Action) {
    let mut terms = desk.listings().terms;
    change(&mut terms);
    (key('o'), desk.propose(Operation::SetTerms { terms }))
}

#[test]
fn each_term_has_an_upper_bound() {
    let changes: [fn(&mut VenueTerms, u64); 3] = [
        |terms, more| terms.price_age_max = Span(DAY.0 + more),
        |terms, more| terms.settlement_interval = Span(30 * DAY.0 + more),
        |terms, more| terms.order_value_min = Usd::whole(1_000_000) + Usd(more.into()),
    ];
    let mut desk = Desk::new();
    for change in changes {
        let [most, too_much] = [0, 1].map(|more| set_terms(&desk, |terms| change(terms, more)));
        let outcomes = desk.block_after(PACE, vec![too_much, most]);
        assert_eq!(Vec::from_iter(outcomes.into_iter().map(code)), ["invalid", "ok"]);
    }
}

#[test]
fn no_deployment_is_founded_past_those_bounds_and_an_earlier_one_still_opens() {
    let mut deployment = fixtures::deployment(1);
    deployment.venue.price_age_max = Span(u64::MAX);
    let check =
        |version| Deployment { founding_version: Some(version), ..deployment.clone() }.check();
    assert_eq!([Version::V6, Version::V7].map(check).map(code), ["ok", "invalid"]);
}

#[test]
fn an_endless_price_age_from_version_6_stops_nothing() {
    let mut desk = Desk::on(Version::V6, |_| {});
    let endless = set_terms(&desk, |it| it.price_age_max = Span(u64::MAX));
    desk.block_after(PACE, vec![endless]).remove(0).unwrap();
    for (version, mark) in [(Version::V6, "10"), (Version::CURRENT, "11")] {
        desk.version = version;
        desk.report_marks(&[mark]);
        assert_eq!(desk.btc(), (n("100"), suspect(mark)));
    }
}

/// `A` owes 1,000 and locks ETH while that price is old. A change of terms then ends the doubt, and `A` pays next.
fn pay_behind_a_change_of_terms(version: Version) -> (Desk, [&'static str; 2]) {
    let mut desk = Desk::on(version, |_| {});
    desk.lock('A', USD, "10000");
    desk.lose('A', 1_000);
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    let payment = Action::PayDebt { lien: desk.lock('A', ETH, "10"), value: None };
    let longer = set_terms(&desk, |it| it.price_age_max = minutes(5));
    let mut previewed = desk.clone();
    previewed.block_after(PACE, vec![longer.clone()]);
    let preview = previewed.query(Query::Preview { account: key('A'), action: payment.clone() });
    let Ok(View::Preview(preview)) = preview else { panic!("{preview:?}") };
    let outcome = desk.block_after(PACE, vec![longer, (key('A'), payment)]).remove(1);
    (desk, [preview.refusal.map_or("ok", |it| it.code()), code(outcome)])
}

#[test]
fn version_6_refuses_a_payment_behind_the_change_that_ends_its_doubt() {
    let (desk, codes) = pay_behind_a_change_of_terms(Version::V6);
    assert_eq!((codes, desk.margin('A').cash), (["prices_stale"; 2], n("-1000")));
}

#[test]
fn a_change_that_ends_a_doubt_lets_the_units_that_were_locked_in_it_pay_at_once() {
    let (desk, codes) = pay_behind_a_change_of_terms(Version::CURRENT);
    assert_eq!((codes, desk.margin('A').cash >= n("0")), (["ok"; 2], true));
}
