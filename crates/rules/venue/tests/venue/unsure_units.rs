//! Units whose price is unreported, suspect or old pay last, and are bought at the accepted price.

use wire::*;

use crate::desk::*;
use crate::usual::*;

/// `A` owes 20,000 on 100,000 dollars and `vouched` ETH, and locks 500 ETH once its price is old.
fn debtor_with_unreported_units(vouched: Option<&str>) -> Desk {
    let mut desk = usual();
    desk.lock('A', USD, "100000");
    vouched.inspect(|units| _ = desk.lock_for('A', ETH, units, minutes(50)));
    desk.lose('A', 20_000);
    desk.lock_for('A', USD, "1", Span::seconds(30 * 60 + 14));
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.lock_for('A', ETH, "500", minutes(60));
    desk
}

fn eth_seized(desk: &Desk) -> Amount {
    seized(desk).iter().filter(|it| it.0.ledger == ledger_of(ETH)).map(|it| it.1).sum()
}

#[test]
fn a_short_pool_calls_in_no_units_whose_price_is_old() {
    for earlier in [None, Some("5")] {
        let mut desk = debtor_with_unreported_units(earlier);
        assert!(desk.payout('B', ETH, "19800", "1").is_err());
        desk.finish_work();
        assert_eq!(eth_seized(&desk), n("0"));
    }
}

#[test]
fn unreported_units_do_not_pay_first_by_a_preference_or_an_earlier_expiry() {
    for (vouched, asset) in [(None, Some(ETH)), (None, None), (Some("5"), Some(ETH))] {
        let mut desk = debtor_with_unreported_units(vouched);
        let preference = Preference::SeizeFirst { asset };
        desk.run('A', Action::Prefer { account: None, preference }).unwrap();
        desk.wait(Span::seconds(4));
        assert_eq!((eth_seized(&desk), desk.margin('A').balance), (n("0"), n("0")));
    }
}

#[test]
fn a_last_seizure_takes_no_unreported_units_for_a_debt_that_sound_ones_cover() {
    let mut desk = usual().with_long(USD, "100000", "1000", DAY);
    desk.mark("80");
    desk.set_status(BTC, MarketStatus::Halted);
    desk.dead_feeds = true;
    desk.wait(Span::seconds(11));
    desk.lock_for('A', ETH, "500", minutes(10));
    desk.wait(Span::seconds(2));
    assert_eq!(seized(&desk), []);
}

/// `A` has 60,000 dollars, and 50 ETH that lapse while `BTC` is halted at `mark`. ETH is `reported` at
/// that price, or else not at all. The last seizure has been confirmed.
fn after_a_lapse_in_doubt(size: &str, mark: &str, reported: Option<&str>) -> (Desk, LienId) {
    let mut desk = usual();
    desk.fund_pool(USD, "400000");
    let dollars = desk.lock_for('A', USD, "60000", minutes(90));
    let mut desk = desk.with_long(ETH, "50", size, minutes(46));
    desk.mark(mark);
    desk.set_status(BTC, MarketStatus::Halted);
    match reported {
        Some(price) => desk.report_price(ETH, price),
        None => desk.dead_feeds = true,
    }
    desk.pass(minutes(32));
    (desk, dollars)
}

fn accept(desk: &mut Desk, price: &str) {
    desk.dead_feeds = false;
    desk.price(ETH, price);
    desk.pass(Span::seconds(10));
}

/// What `A` is worth in whole dollars, with the ETH that has gone home, as if it were all seized at `price`.
fn worth(desk: &Desk, price: i128) -> i128 {
    let claims = desk.account('A').claims;
    let claimed: Amount = claims.iter().filter(|it| it.asset == ETH).map(|it| it.amount).sum();
    let home = n::<Amount>("50") + crate::held::returned(desk) - eth_seized(desk) - claimed;
    (desk.solvency('A').0 + home.wide() * price * 975 / 1000 + MICRO / 2) / MICRO
}

#[test]
fn the_owner_of_fallen_units_bears_their_fall() {
    for reported in [Some("20.000001"), None] {
        for (size, mark, loss) in
            [("2000", "85", 30_000), ("5000", "94", 30_000), ("11000", "100", 0)]
        {
            let (mut desk, _) = after_a_lapse_in_doubt(size, mark, reported);
            accept(&mut desk, "20");
            assert_eq!(worth(&desk, 20), 60_975 - loss, "{size} at {mark}, {reported:?}");
            assert!(desk.risk().fund_value >= n("400000"));
        }
    }
}

#[test]
fn units_in_doubt_pay_none_of_a_debt_that_live_sound_claims_cover() {
    for reported in [Some("20"), None] {
        assert_eq!(seized(&after_a_lapse_in_doubt("2000", "85", reported).0), []);
    }
}

#[test]
fn their_owner_gets_their_worth_if_the_report_was_wrong_or_the_price_has_risen() {
    for (reported, price) in
        [(Some("20"), 2_000), (None, 2_000), (None, 3_000), (Some("20"), 3_000)]
    {
        let (mut desk, _) = after_a_lapse_in_doubt("11000", "100", reported);
        accept(&mut desk, &price.to_string());
        assert_eq!(worth(&desk, price), 60_000 + 50 * price * 975 / 1000);
        assert!(desk.margin('A').equity >= desk.margin('A').initial, "the margin stays");
    }
}

#[test]
fn what_they_fetch_more_at_a_higher_price_is_no_gain_to_write_down() {
    let (mut desk, _) = after_a_lapse_in_doubt("11000", "100", None);
    accept(&mut desk, "3000");
    desk.join(&[('E', USD, "5000000"), ('D', FERRO, "5000000")]);
    desk.set_status(BTC, MarketStatus::Open);
    desk.tick();
    hand_over(&mut desk, 'D', 'E', 1_950_000);
    settle_up(&mut desk, 'D');
    desk.price(FERRO, "0.6");
    assert_eq!(['A', 'E'].map(|it| desk.account(it).written_down > n("0")), [false, true]);
}

#[test]
fn their_cash_frees_nothing_until_the_price_is_accepted() {
    for reported in [Some("20.000001"), None] {
        let (mut desk, dollars) = after_a_lapse_in_doubt("5000", "94", reported);
        desk.set_status(BTC, MarketStatus::Open);
        desk.wait(Span::seconds(2));
        desk.cross('B', 'A', &desk.position('A').to_string());
        desk.pass(Span::seconds(2));
        desk.venue = reload(&desk.venue);
        desk.release('A', dollars, None).unwrap();
        // The rest of the dollars are left to expire.
        desk.pass(minutes(60));
        assert_eq!(desk.claimed('A'), n("0"));
        assert!(desk.payout('A', USD, "1", "1").is_err_and(|it| it.is_retryable()));
        accept(&mut desk, "20");
        assert!(desk.solvency('A') >= n("0") && desk.risk().fund_value >= n("400000"));
    }
}

#[test]
fn no_loss_rests_on_their_cash_in_the_block_that_confirms_the_fall() {
    let (mut desk, _) = after_a_lapse_in_doubt("11000", "100", Some("20"));
    desk.set_status(BTC, MarketStatus::Open);
    desk.wait(Span::seconds(2));
    desk.operate(Operation::ConfirmPrice { of: Priced::Asset { asset: ETH }, price: n("20") })
        .unwrap();
    desk.report_marks(&["92"]);
    desk.pass(Span::seconds(10));
    assert_eq!((desk.position('A'), desk.solvency('A').0 / MICRO), (n("0"), 0));
}

#[test]
fn a_seizure_is_repriced_only_if_it_landed_whatever_became_of_its_held_units() {
    for (results, cash) in
        [([true, false], "-9215"), ([false, true], "-9700"), ([false; 2], "-9700")]
    {
        let (mut desk, _) = crate::falls::debt_on_a_lapsing_top_up();
        desk.wait(minutes(2));
        for (seizure, executed) in
            desk.account('A').seizures.iter().zip([true].into_iter().chain(results))
        {
            let result = Message::SeizureResult { seizure: seizure.id, executed };
            desk.inbox.push((seizure.lien.ledger, result));
        }
        desk.block_after(minutes(31), vec![]);
        desk.venue = reload(&desk.venue);
        accept(&mut desk, "100.000001");
        assert!((desk.margin('A').cash - n(cash)).0.abs() < 1_000, "{:?}", desk.margin('A'));
    }
}

#[test]
fn a_sound_lien_near_its_expiry_pays_before_a_longer_one_whose_feed_is_dead() {
    for (life, is_dark) in [(20, false), (14, false), (14, true)] {
        let mut desk = usual();
        desk.fund_pool(USD, "400000");
        desk.lock_for('A', ETH, "50", minutes(46 + life));
        desk.lose('A', 20_000);
        desk.dead_feeds = true;
        desk.block_after(minutes(46), vec![]);
        desk.wait(Span::seconds(28));
        let dollars = desk.lock_for('A', USD, "20000", minutes(10));
        desk.set_link(USD, !is_dark);
        desk.pass(minutes(2));
        desk.confirm('A', true);
        desk.set_link(USD, true);
        desk.pass(minutes(20));
        accept(&mut desk, "20");
        assert_eq!((seized(&desk)[0], worth(&desk, 20)), ((dollars, n("20000")), 975));
        assert!(desk.risk().fund_value >= n("400000"));
    }
}

#[test]
fn a_price_that_is_accepted_before_the_seizure_is_confirmed_takes_no_second_payment() {
    let (mut desk, _) = crate::falls::debt_on_a_lapsing_top_up();
    desk.wait(minutes(2));
    let before = seized(&desk);
    desk.price(ETH, "100.000001");
    desk.wait(Span::seconds(2));
    assert_eq!((seized(&desk), desk.account('A').seizures.len()), (before, 3));
}
