//! Lapsed claims that stay until their liens expire, at the default window of 30 minutes.

use wire::*;

use crate::desk::*;
use crate::usual::*;

const SECOND: Span = Span::seconds(1);

/// A desk whose links take a set time to carry `A`'s seizures, and say truly which were late.
struct Lagging {
    desk: Desk,
    lags: [Span; 4],
    expiries: Vec<(LienId, Height)>,
    in_flight: Vec<(Stamp, SeizureId, LienId)>,
    late: usize,
}

impl Lagging {
    fn new(lag: Span) -> Self {
        let mut desk = usual();
        desk.lock('B', USD, "10000000");
        Self { desk, lags: [lag; 4], expiries: vec![], in_flight: vec![], late: 0 }
    }

    fn lock(&mut self, asset: AssetId, amount: &str, life: Span) -> LienId {
        let expiry = self.desk.height_in(life);
        let lien = self.desk.lock_for('A', asset, amount, life);
        self.expiries.push((lien, expiry));
        lien
    }

    fn extend(&mut self, lien: LienId, life: Span) {
        self.expiries.push((lien, self.desk.height_in(life)));
        self.desk.queue_top_up('A', lien, "0", life);
    }

    /// Lets time pass, while the mark of `BTC` falls by `fall` every two seconds.
    fn slide(&mut self, span: Span, fall: &str) {
        let (desk, step) = (&mut self.desk, Span::seconds(2));
        for _ in 0..span.0 / step.0 {
            for message in std::mem::take(&mut desk.sent) {
                if let Message::Seize { seizure, lien, .. } = message {
                    let lag = self.lags[lien.ledger.index() - 1];
                    self.in_flight.push((desk.now.after(lag), seizure, lien));
                }
            }
            let (now, height) = (desk.now, desk.height_in(Span(0)));
            for (_, seizure, lien) in self.in_flight.extract_if(.., |it| it.0 <= now) {
                let executed = self.expiries.iter().any(|it| it.0 == lien && height < it.1);
                self.late += usize::from(!executed);
                desk.inbox.push((lien.ledger, Message::SeizureResult { seizure, executed }));
            }
            desk.marks[BTC.index()] -= n(fall);
            desk.wait(step);
            desk.finish_work();
        }
        desk.venue = reload(&desk.venue);
    }

    fn wait(&mut self, span: Span) {
        self.slide(span, "0");
    }

    /// What `A` owes beyond its claims, once every link is back and every result has come.
    fn unpaid(&mut self) -> Usd {
        self.desk.fresh.fill(true);
        while !self.desk.account('A').seizures.is_empty() {
            self.wait(minutes(1));
        }
        (-self.desk.solvency('A')).max(Usd::ZERO)
    }
}

/// `A` is long 1,000 on 12,000 that last, and has a spare lien of 50,000 that expires in `left`.
/// New lows have kept a seizure unconfirmed ever since that lapsed.
fn with_a_spare_lien(lag: Span, left: Span) -> (Lagging, LienId) {
    let mut it = Lagging::new(lag);
    it.lock(USD, "12000", DAY);
    it.desk.cross('A', 'B', "1000");
    it.desk.cross_in(SOL, 'A', 'B', "17");
    it.desk.dead_feeds = true;
    let spare = it.lock(USD, "50000", minutes(46));
    it.slide(Span(minutes(46).0 - left.0), "0.0001");
    assert!(it.desk.account('A').claims.iter().any(|it| it.lien == spare));
    (it, spare)
}

#[test]
fn a_lien_that_is_about_to_expire_holds_off_no_bankruptcy() {
    let (mut it, _) = with_a_spare_lien(Span::seconds(4), Span::seconds(2));
    it.desk.mark("70");
    assert_eq!((it.desk.position('A'), it.unpaid()), (n("0"), n("0")));
}

#[test]
fn a_lapsed_lien_holds_off_no_liquidation_while_the_relay_is_a_minute_behind() {
    let (mut it, _) = with_a_spare_lien(minutes(1), Span::seconds(50));
    it.desk.set_link(USD, false);
    it.slide(Span::seconds(40), "0.8");
    assert_eq!((it.desk.position('A'), it.unpaid()), (n("0"), n("0")));
}

#[test]
fn short_extensions_do_not_make_a_lapsed_lien_count_again() {
    let (mut it, spare) = with_a_spare_lien(Span::seconds(6), Span::seconds(4));
    for _ in 0..5 {
        it.extend(spare, Span::seconds(5));
        it.slide(Span::seconds(2), "0.0001");
    }
    it.extend(spare, Span::seconds(5));
    it.desk.mark("70");
    assert_eq!(it.unpaid(), n("0"));
}

#[test]
fn a_grace_does_not_make_it_count_again() {
    let (mut it, _) = with_a_spare_lien(minutes(1), Span::seconds(20));
    it.desk.set_link(USD, false);
    it.desk.block_after(Span::seconds(3), vec![]);
    it.slide(Span::seconds(10), "6");
    assert_eq!(it.unpaid(), n("0"));
}

#[test]
fn a_lock_that_has_lapsed_when_it_arrives_holds_off_no_bankruptcy() {
    let mut it = Lagging::new(minutes(20));
    it.lock(USD, "12000", DAY);
    it.desk.cross('A', 'B', "1000");
    it.desk.marks[BTC.index()] = n("70");
    it.lock(USD, "50000", minutes(19));
    assert_eq!(it.unpaid(), n("0"));
}

#[test]
fn a_ladder_of_lapsed_liens_makes_no_seizure_of_a_new_debt_late() {
    let mut it = Lagging::new(minutes(2));
    it.lock(USD, "12000", minutes(80));
    it.desk.cross('A', 'B', "1000");
    (46..80).for_each(|life| _ = it.lock(USD, "5200", minutes(life)));
    it.slide(minutes(49), "0.0001");
    cross_at(&mut it.desk, 'B', 'A', "1000", "95");
    assert_eq!((it.unpaid(), it.late), (n("0"), 0));
}

#[test]
fn the_last_of_the_sealed_liens_to_expire_pays_for_collateral_that_has_fallen() {
    let mut it = Lagging::new(minutes(2));
    it.lock(FERRO, "15000", DAY);
    it.desk.cross('A', 'B', "1000");
    (46..80).for_each(|life| _ = it.lock(USD, "5200", minutes(life)));
    it.desk.set_link(FERRO, false);
    it.slide(minutes(51), "0.0001");
    it.desk.marks[BTC.index()] = n("95");
    it.desk.price(FERRO, "0.1");
    it.desk.finish_work();
    let account = it.desk.account('A');
    let last = it.expiries.last().unwrap().0;
    assert!(account.seizures.iter().any(|it| it.lien == last), "{:?}", account.seizures);
    assert_eq!((it.unpaid(), it.late), (n("0"), 0));
}

#[test]
fn no_lag_that_is_shorter_than_the_window_leaves_a_debt_whenever_the_mark_jumps() {
    let lag = Span(minutes(30).0 - 6 * SECOND.0);
    for left in [31, 30, 29, 16, 14, 1] {
        let (mut it, _) = with_a_spare_lien(lag, minutes(left));
        it.slide(Span::seconds(40), "0.8");
        it.wait(minutes(left));
        assert_eq!(it.unpaid(), n("0"), "with {left} minutes left");
    }
}

#[test]
fn a_debt_at_a_price_in_doubt_has_the_whole_window_too() {
    let halt = |desk: &mut Desk| desk.set_status(BTC, MarketStatus::Halted);
    let misreport = |desk: &mut Desk| desk.report_price(FERRO, "0.05");
    for doubt in [halt, misreport] {
        let mut it = Lagging::new(Span(minutes(30).0 - 6 * SECOND.0));
        it.lock(FERRO, "40000", minutes(46));
        it.desk.cross('A', 'B', "1000");
        it.desk.mark("92");
        doubt(&mut it.desk);
        it.wait(minutes(47));
        assert_eq!((it.unpaid(), it.late), (n("0"), 0));
    }
}

/// `A` owes 8,000. The first of its two liens pays, on a link that stays dead until both have expired.
fn after_a_dead_and_a_slow_link(dead: AssetId, slow: AssetId, lags: [Span; 2]) -> Lagging {
    let mut it = Lagging::new(lags[1]);
    it.lags[dead.index()] = lags[0];
    it.lock(dead, "20000", minutes(46));
    it.lock(slow, "30000", minutes(55));
    it.desk.lose('A', 8_000);
    it.desk.fresh.fill(false);
    it.wait(minutes(56));
    it
}

#[test]
fn a_slow_link_pays_for_a_dead_one() {
    for (dead, slow) in [(FERRO, USD), (USD, FERRO)] {
        for lag in [Span::seconds(2), minutes(29)] {
            let mut it = after_a_dead_and_a_slow_link(dead, slow, [minutes(45), lag]);
            assert_eq!((it.unpaid(), it.late), (n("0"), 1));
        }
    }
}

#[test]
fn a_sealed_claim_pays_for_a_dead_link_only_while_the_seizure_has_time_to_land() {
    let mut it = Lagging::new(Span::seconds(6));
    it.lags[FERRO.index()] = DAY;
    it.lock(FERRO, "40000", DAY);
    let sealed = it.lock(USD, "30000", minutes(46));
    it.desk.cross('A', 'B', "1000");
    it.desk.set_link(FERRO, false);
    it.slide(minutes(45), "0.001");
    let left = |it: &Lagging| {
        it.desk.account('A').claims.iter().find(|it| it.lien == sealed).unwrap().amount
    };
    let before = left(&it);
    it.slide(Span::seconds(40), "0.001");
    assert_eq!(before - left(&it), n("20"), "it still pays for new losses");
    it.slide(minutes(1), "0.001");
    assert_eq!(it.late, 0);
}

#[test]
fn two_slow_links_pay_once_each_and_the_second_payment_is_cash() {
    let it = after_a_dead_and_a_slow_link(FERRO, USD, [minutes(20); 2]);
    assert_eq!(it.desk.margin('A').cash, n("8000"));
}

#[test]
fn a_lien_that_lapsed_in_an_outage_pays_for_the_prices_that_moved_in_it() {
    for (mark, left) in [("90", "52000"), ("85", "47000")] {
        let mut desk = usual().with_long(USD, "12000", "1000", DAY);
        desk.lock_for('A', USD, "50000", minutes(31));
        desk.reporting = false;
        desk.block_after(minutes(20), vec![]);
        desk.wait(Span::seconds(4));
        desk.reporting = true;
        desk.mark(mark);
        desk.wait(minutes(1));
        assert_eq!((desk.position('A'), desk.claimed('A')), (n("1000"), n(left)));
    }
}

#[test]
fn a_claim_counts_again_once_it_is_renewed_or_the_bound_goes_back() {
    for is_renewed in [true, false] {
        let (mut it, spare) = with_a_spare_lien(minutes(1), minutes(25));
        match is_renewed {
            true => it.extend(spare, DAY),
            false => it.desk.stalled = minutes(10),
        }
        it.desk.mark("70");
        assert_eq!((it.unpaid(), it.desk.position('A')), (n("0"), n("1000")));
    }
}
