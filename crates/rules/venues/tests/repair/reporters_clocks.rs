//! Outages of the venue that three reporters time, while its link is dark. Ann's lien lasts a day.

use fixtures::key;
use wire::Downtime::{Estimated, Unknown};
use wire::*;

use crate::world::*;

const HOUR: i64 = 3_600;
const LONG: i64 = 25 * HOUR;
const KEPT: (bool, usize) = (true, 1);
const LAPSED: (bool, usize) = (false, 1);

struct Scene {
    world: World,
    /// How many seconds each reporter's clock is ahead of the stamps, unless it is silent.
    leads: [Option<i64>; 3],
}

impl Scene {
    fn new() -> Self {
        Self::having_heard([Some(0); 3])
    }

    fn having_heard(leads: [Option<i64>; 3]) -> Self {
        Self::of(World::new(), leads)
    }

    fn of(world: World, leads: [Option<i64>; 3]) -> Self {
        let mut scene = Self { world, leads };
        scene.world.ann_buys(100);
        scene.appoint(0..3);
        scene.wait(1);
        scene
    }

    fn appoint(&mut self, seats: std::ops::Range<usize>) {
        let reporters = seats.map(|seat| key("reporter", VENUE, seat).public()).collect();
        let terms = VenueTerms { reporters, ..terms(1).venue };
        self.world.venue.operate(Operation::SetTerms { terms }).unwrap();
    }

    fn report(&mut self, seat: usize, lead: i64) -> Signed {
        let markets =
            vec![MarketPrice { market: MarketId(0), price: Price::whole(self.world.mark) }];
        let assets = vec![AssetPrice { asset: SALT, price: Price::whole(1) }];
        let venue = &mut self.world.venue;
        let clock = Stamp(venue.now.stamp.0.saturating_add_signed(lead.saturating_mul(1_000_000)));
        let report =
            Action::TimedReport { markets, assets, echo: venue.ledger.last().echo(), clock };
        venue.sign(&key("reporter", VENUE, seat), report)
    }

    fn wait(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.world.venue.wait(Span::seconds(1));
            self.world.home.wait(Span::seconds(1));
            let leads = self.leads.into_iter().enumerate();
            let reports = leads.filter_map(|(seat, lead)| Some(self.report(seat, lead?))).collect();
            self.world.venue.commit(vec![], reports);
        }
        let saved = fixtures::saved(&self.world.venue.ledger);
        self.world.venue.ledger = ledger::Ledger::load(&mut &saved[..]).unwrap();
    }

    /// The stamps count three seconds of it, and miss the rest.
    fn power_cut(&mut self, downtime: Downtime, missed: i64) {
        let World { venue, home, .. } = &mut self.world;
        home.wait(Span::seconds(3 + missed as u64));
        home.commit(vec![], vec![]);
        venue.wait(Span::seconds(3));
        venue.now.term += 1;
        venue.commit_block(Block { downtime, ..venue.block(vec![], vec![]) });
        self.leads = self.leads.map(|lead| Some(lead? + missed));
    }

    /// Whether Ann's claim has yet to lapse after `seconds`, and how many positions she has.
    fn after(&mut self, seconds: u64) -> (bool, usize) {
        self.wait(seconds);
        crate::power_cuts::claim_and_positions(&self.world)
    }

    /// In Ann's margin, her equity and her claims, and in the venue's total.
    fn shown_credit(&self) -> [Usd; 4] {
        let Account { margin, claims, .. } = self.world.account(ANN);
        let of_claims = claims.iter().map(|it| it.credit).sum();
        [
            margin.credit,
            margin.equity - margin.balance,
            of_claims,
            self.world.risk().assets[0].credit,
        ]
    }

    /// Ann bids under a dead-man's switch of two hours.
    fn rest_under_a_switch(&mut self) {
        self.world.order(ANN, Side::Buy, 1, 99).unwrap();
        let switch = Action::DeadMansSwitch { account: None, after: Some(Span::hours(2)) };
        self.world.at_venue(ANN, switch).unwrap();
    }

    /// Ann is long 400 with a stop at 94, and Bob bids for it all under a switch of two hours. The clocks
    /// then disagree on a power cut, while the link is fresh and the mark falls until she is in breach.
    fn disputed_breach(missed: i64) -> Self {
        Self::disputed_breach_after(missed, |_| {})
    }

    fn disputed_breach_after(missed: i64, prepare: impl FnOnce(&mut World)) -> Self {
        let mut world = World::new();
        prepare(&mut world);
        world.ann_buys(300);
        let mut scene = Self::of(world, [Some(0); 3]);
        scene.move_mark([98, 96, 95]);
        let kind = OrderKind::ImmediateOrCancel { price: Price::whole(92) };
        let order = NewOrder {
            trigger: Some(Trigger::Stop { mark: Price::whole(94) }),
            reduce_only: true,
            ..NewOrder::new(MarketId(0), Side::Sell, Size::whole(400), kind)
        };
        let instructions = vec![Instruction::Place { order }];
        scene.world.at_venue(ANN, Action::Trade { account: None, instructions }).unwrap();
        scene.world.order(BOB, Side::Buy, 400, 93).unwrap();
        let switch = Action::DeadMansSwitch { account: None, after: Some(Span::hours(2)) };
        scene.world.at_venue(BOB, switch).unwrap();
        scene.power_cut(Estimated, missed);
        scene.leads = [Some(0), Some(3 * HOUR), None];
        scene.move_mark([95, 94, 92]);
        let margin = scene.world.account(ANN).margin;
        assert_eq!(scene.anns_size(), Size::whole(400), "she was liquidated in the dispute");
        assert!(margin.equity < margin.maintenance, "{margin:?}");
        scene
    }

    fn move_mark(&mut self, marks: impl IntoIterator<Item = u64>) {
        for mark in marks {
            self.world.mark = mark;
            self.relay();
        }
    }

    fn anns_size(&self) -> Size {
        self.world.account(ANN).positions.first().map_or(Size::ZERO, |it| it.size)
    }

    /// He sells into Ann's bid, in a block that has no report.
    fn bob_sells(&mut self) -> Result<(), Refusal> {
        let kind = OrderKind::Limit { price: Price::whole(99) };
        let order = NewOrder::new(MarketId(0), Side::Sell, Size::whole(1), kind);
        let sale =
            Action::Trade { account: None, instructions: vec![Instruction::Place { order }] };
        let Done::Traded { mut results } = self.world.venue.run(&secret(BOB), sale)? else {
            unreachable!()
        };
        match results.remove(0) {
            InstructionResult::Refused { refusal } => Err(refusal),
            _ => Ok(()),
        }
    }

    /// How many heights the estimate is above the real height. It allows 36 an hour for drift, and 10 an
    /// outage for the age of a report.
    fn slack(&self) -> i128 {
        let bound = self.world.venue.link(HOME).bound(&self.world.venue.now);
        i128::from(bound.upper.unwrap().estimate().0) - i128::from(self.world.home.now.height.0)
    }

    fn relay(&mut self) {
        for _ in 0..2 {
            self.wait(1);
            self.world.venue.relay_to(&mut self.world.home);
            self.world.home.relay_to(&mut self.world.venue);
        }
    }
}

#[test]
fn a_lien_that_expired_in_time_that_the_clocks_lost_gives_no_credit() {
    for downtime in [Estimated, Unknown] {
        let mut scene = Scene::new();
        scene.power_cut(downtime, LONG);
        assert_eq!(scene.world.locked(ANN), salt(0));
        assert_eq!(scene.after(1), LAPSED);
        assert_eq!(scene.after(30), (false, 0));
    }
}

#[test]
fn clocks_that_come_back_behind_close_out_no_trader_whose_link_is_late() {
    let mut scene = Scene::new();
    scene.power_cut(Unknown, 20);
    assert_eq!(scene.after(60), KEPT);
    scene.relay();
    assert_eq!(scene.after(1), KEPT);
}

#[test]
fn the_estimate_is_true_and_close_whatever_the_reporters_clocks_were_set_to() {
    let mut scene = Scene::having_heard([Some(-9 * HOUR), Some(5), Some(1_000 * HOUR)]);
    for (downtime, missed) in [(Estimated, 0), (Unknown, 7), (Estimated, HOUR)] {
        scene.power_cut(downtime, missed);
        scene.wait(1);
        assert!((0..100).contains(&scene.slack()), "{}", scene.slack());
    }
}

#[test]
fn the_estimate_is_true_after_a_restore_from_an_old_backup() {
    let mut scene = Scene::new();
    let backup = scene.world.venue.clone();
    scene.power_cut(Estimated, HOUR);
    scene.relay();
    scene.world.venue.restore(&backup);
    scene.power_cut(Estimated, HOUR);
    scene.wait(1);
    assert!((0..100).contains(&scene.slack()), "{}", scene.slack());
}

#[test]
fn outages_add_up_whoever_is_heard_between_them() {
    for heard in 0..=3 {
        let mut scene = Scene::new();
        scene.power_cut(Estimated, 13 * HOUR);
        scene.leads[heard..].fill(None);
        assert_eq!(scene.after(1), KEPT);
        scene.leads = [Some(13 * HOUR); 3];
        scene.power_cut(Estimated, 13 * HOUR);
        assert_eq!(scene.after(1), LAPSED);
        assert!((0..1_000).contains(&scene.slack()), "{}", scene.slack());
    }
}

#[test]
fn an_outage_no_longer_counts_once_the_link_has_answered() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, 13 * HOUR);
    scene.relay();
    scene.power_cut(Estimated, 0);
    assert_eq!(scene.after(60), KEPT);
}

#[test]
fn one_reporter_cannot_hide_an_outage() {
    for lie in [0, i64::MIN] {
        for (third, at_first) in [(None, KEPT), (Some(LONG), LAPSED)] {
            let mut scene = Scene::new();
            scene.power_cut(Estimated, LONG);
            scene.leads = [Some(lie), Some(LONG), third];
            assert_eq!(scene.after(1), at_first);
            assert_eq!(scene.shown_credit(), [usd(0); 4]);
            assert_eq!(scene.after(30), (false, 0));
        }
    }
}

#[test]
fn under_version_4_one_reporter_invents_an_outage_until_the_others_are_heard() {
    for silence in [0, 40] {
        let mut scene = Scene::of(World::of_versions(Version::V4, Version::V4), [Some(0); 3]);
        scene.power_cut(Estimated, 0);
        scene.leads = [None; 3];
        scene.wait(silence);
        scene.leads = [Some(i64::MAX), Some(0), None];
        assert_eq!(scene.after(29), LAPSED);
        scene.leads[2] = Some(0);
        assert_eq!(scene.after(60), KEPT);
    }
}

#[test]
fn one_wrong_clock_lapses_no_claim_seizes_nothing_and_fires_no_switch() {
    for (downtime, lie) in
        [(Estimated, 4 * LONG), (Unknown, i64::MAX), (Estimated, i64::MIN), (Unknown, -HOUR)]
    {
        for silence in [0, 40] {
            let mut scene = Scene::new();
            scene.rest_under_a_switch();
            scene.power_cut(downtime, 0);
            let orders = scene.world.account(ANN).orders;
            scene.leads = [None; 3];
            scene.wait(silence);
            (scene.leads, scene.world.mark) = ([Some(lie), Some(0), None], 99);
            assert_eq!(scene.after(29), KEPT);
            scene.leads[2] = Some(0);
            assert_eq!(scene.after(60), KEPT);
            assert_eq!((scene.world.risk().seizures, scene.world.account(ANN).orders), (0, orders));
        }
    }
}

#[test]
fn one_clock_cannot_lengthen_an_outage_that_a_majority_has_timed() {
    let mut scene = Scene::new();
    scene.rest_under_a_switch();
    scene.power_cut(Estimated, 0);
    scene.leads[2] = None;
    scene.wait(1);
    scene.leads[0] = Some(LONG);
    assert_eq!(scene.after(120), KEPT);
    assert_eq!(scene.world.account(ANN).orders.len(), 1);
}

#[test]
fn an_order_whose_switch_may_have_run_out_does_not_fill_while_the_clocks_disagree() {
    for (missed, size) in [(0, 101), (3 * HOUR, 100)] {
        let mut scene = Scene::new();
        scene.rest_under_a_switch();
        scene.power_cut(Estimated, missed);
        scene.leads = [Some(0), Some(3 * HOUR), None];
        scene.relay();
        assert_eq!(code(scene.bob_sells()), "prices_stale");
        scene.leads[2] = Some(missed);
        scene.relay();
        assert_eq!(code(scene.bob_sells()), "ok");
        assert_eq!(scene.world.account(ANN).positions[0].size, Size::whole(size));
    }
}

#[test]
fn liquidation_waits_as_a_stop_does_while_the_clocks_disagree() {
    let mut scene = Scene::disputed_breach(0);
    scene.move_mark([94]);
    assert_eq!((scene.anns_size(), scene.world.account(ANN).orders.len()), (Size::whole(400), 1));
    scene.leads[2] = Some(0);
    scene.relay();
    assert_eq!(scene.anns_size(), Size::ZERO);
}

#[test]
fn a_stop_that_waited_for_the_clocks_fires_before_its_owner_is_liquidated() {
    let mut scene = Scene::disputed_breach(0);
    let mut cured = Scene::disputed_breach(0);
    cured.move_mark([94]);
    for scene in [&mut scene, &mut cured] {
        scene.leads[2] = Some(0);
        scene.relay();
        assert_eq!(scene.anns_size(), Size::ZERO);
    }
    let worth = |scene: &Scene| {
        let Account { margin, claims, .. } = scene.world.account(ANN);
        margin.balance.0 + claims.iter().map(|it| it.amount.wide()).sum::<i128>()
    };
    assert_eq!(worth(&scene), worth(&cured));
}

#[test]
fn liquidation_fills_no_order_whose_switch_ran_out_in_a_disputed_outage() {
    for (missed, fills) in [(0, true), (3 * HOUR, false)] {
        let mut scene = Scene::disputed_breach(missed);
        let before = scene.world.account(BOB).positions[0].size;
        scene.leads[2] = Some(missed);
        scene.wait(1);
        let after = scene.world.account(BOB).positions.first().map(|it| it.size);
        assert_eq!(after != Some(before), fills);
    }
}

#[test]
fn a_disagreement_puts_off_liquidation_for_no_more_than_30_seconds() {
    let mut scene = Scene::disputed_breach(0);
    scene.leads[1] = Some(60);
    scene.move_mark([92; 12]);
    assert_eq!(scene.anns_size(), Size::whole(400));
    scene.wait(1);
    assert!(scene.anns_size() < Size::whole(400));
}

#[test]
fn repeated_power_cuts_do_not_prolong_a_disagreement() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, LONG);
    scene.leads = [Some(0), Some(LONG), None];
    scene.wait(20);
    scene.power_cut(Estimated, 0);
    assert_eq!(scene.after(13), (false, 0));
}

/// A limit: the venue's blocks are those of `one_reporter_cannot_hide_an_outage`.
#[test]
#[should_panic = "a solvent trader was closed out"]
fn a_wrong_clock_a_silent_reporter_and_a_dark_link_together_close_out_nobody() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, 0);
    scene.leads = [Some(0), Some(LONG), None];
    assert_eq!(scene.after(31), KEPT, "a solvent trader was closed out");
}

/// A limit: the venue's blocks are those of a power cut of three seconds with a late relay.
#[test]
#[should_panic = "a position outlived its lien"]
fn no_position_outlives_its_lien_although_every_clock_lost_the_outage() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, LONG);
    scene.leads = [Some(0); 3];
    assert_eq!(scene.after(31).1, 0, "a position outlived its lien");
}

#[test]
fn no_read_shows_credit_for_an_expired_lien_whatever_the_clocks_say() {
    for leads in [[None; 3], [Some(0); 3]] {
        let mut scene = Scene::new();
        scene.power_cut(Estimated, LONG);
        scene.leads = leads;
        for seconds in [0, 1, 60] {
            scene.wait(seconds);
            assert_eq!(scene.shown_credit(), [usd(0); 4]);
        }
    }
}

#[test]
fn a_sound_lien_shows_its_credit_again_once_its_link_answers() {
    let mut scene = Scene::new();
    let (credit, positions) = (scene.shown_credit(), scene.world.account(ANN).positions);
    assert!(credit.iter().all(|it| *it > usd(0)));
    scene.power_cut(Estimated, 0);
    scene.wait(1);
    assert_eq!(scene.shown_credit(), [usd(0); 4]);
    assert_eq!(scene.world.account(ANN).positions, positions);
    scene.relay();
    assert_eq!(scene.shown_credit(), credit);
}

#[test]
fn repeated_power_cuts_do_not_renew_the_wait_for_other_reporters() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, LONG);
    assert_eq!(scene.after(20), LAPSED);
    scene.power_cut(Estimated, 0);
    assert_eq!(scene.after(13), (false, 0));
}

#[test]
fn time_is_not_counted_twice_when_the_venues_clocks_are_set_right() {
    let mut scene = Scene::new();
    scene.power_cut(Unknown, 13 * HOUR);
    scene.wait(5);
    scene.world.venue.wait(Span::hours(13));
    scene.world.venue.commit(vec![], vec![]);
    scene.leads = [Some(0); 3];
    assert_eq!(scene.after(60), KEPT);
}

#[test]
fn reporters_whose_clocks_went_back_with_the_venues_vouch_for_nothing() {
    let mut scene = Scene::new();
    scene.power_cut(Unknown, LONG);
    scene.leads = [Some(-20); 3];
    assert_eq!(scene.after(1), LAPSED);
}

#[test]
fn an_outage_that_too_few_clocks_can_time_is_not_taken_for_short() {
    let mut scene = Scene::having_heard([Some(0), None, None]);
    scene.power_cut(Unknown, LONG);
    assert_eq!(scene.after(0), LAPSED);
    for downtime in [Estimated, Unknown] {
        let mut scene = Scene::having_heard([Some(0), Some(0), None]);
        scene.power_cut(downtime, LONG);
        scene.leads = [None, Some(LONG), Some(LONG)];
        scene.wait(1);
        assert_eq!(scene.shown_credit(), [usd(0); 4]);
        assert_eq!(scene.after(30), (false, 0));
    }
}

#[test]
fn new_reporters_do_not_undo_what_the_old_ones_timed() {
    let mut scene = Scene::new();
    scene.power_cut(Estimated, LONG);
    scene.wait(1);
    scene.appoint(3..4);
    let report = scene.report(3, LONG);
    scene.world.venue.commit(vec![], vec![report]);
    assert_eq!(scene.after(1), LAPSED);
}

#[test]
fn a_report_from_before_a_power_cut_gives_neither_a_price_nor_a_time() {
    let mut scene = Scene::new();
    let held_up = Vec::from([0, 1, 2].map(|seat| scene.report(seat, 0)));
    scene.power_cut(Estimated, LONG);
    scene.wait(1);
    let receipts = scene.world.venue.commit(vec![], held_up).receipts;
    assert!(receipts.iter().all(|it| it.outcome == Err(Refusal::PricesStale)));
    assert_eq!(scene.after(0), LAPSED);
}

#[test]
fn a_dead_mans_switch_that_ran_out_in_time_that_the_clocks_lost_fires() {
    for (missed, orders) in [(HOUR, 1), (3 * HOUR, 0)] {
        let mut scene = Scene::new();
        scene.rest_under_a_switch();
        scene.power_cut(Estimated, missed);
        scene.wait(1);
        assert_eq!(scene.world.account(ANN).orders.len(), orders);
    }
}

/// Sets a switch of two hours over a new bid of Ann's: her account's, or else a group's.
fn rest_under_either_switch(scene: &mut Scene, group: Option<GroupId>) {
    let Some(group) = group else { return scene.rest_under_a_switch() };
    let kind = OrderKind::Limit { price: Price::whole(99) };
    let order = NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind);
    let instructions = vec![
        Instruction::GroupSwitch { group, after: Some(Span::hours(2)) },
        Instruction::place(order, OrderOptions { group: Some(group), ..OrderOptions::default() }),
    ];
    scene.world.at_venue(ANN, Action::Trade { account: None, instructions }).unwrap();
}

#[test]
fn a_switch_counts_once_all_the_time_that_the_clocks_lost() {
    for group in [None, Some(GroupId(1))] {
        let mut scene = Scene::new();
        rest_under_either_switch(&mut scene, group);
        for orders in [1, 1, 0] {
            scene.power_cut(Estimated, 3 * HOUR / 4);
            let leads = scene.leads;
            for shown_later in [HOUR / 4, 0] {
                scene.leads = leads.map(|lead| Some(lead? - shown_later));
                scene.wait(1);
            }
            scene.relay();
            assert_eq!(scene.world.account(ANN).orders.len(), orders);
        }
    }
}

#[test]
fn a_switch_that_is_set_after_an_outage_does_not_count_it() {
    for group in [None, Some(GroupId(1))] {
        let mut scene = Scene::new();
        scene.power_cut(Estimated, 3 * HOUR);
        scene.leads = [Some(0), Some(3 * HOUR), None];
        scene.relay();
        rest_under_either_switch(&mut scene, group);
        scene.leads[2] = Some(3 * HOUR);
        scene.relay();
        assert_eq!(scene.world.account(ANN).orders.len(), 1);
    }
}

#[test]
fn a_stop_that_waited_for_the_clocks_fires_first_although_others_fill_the_budget() {
    let mut scene = Scene::disputed_breach_after(0, |world| {
        let kind = OrderKind::Limit { price: Price::whole(50) };
        let order = NewOrder {
            trigger: Some(Trigger::TakeProfit { mark: Price::whole(94) }),
            ..NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind)
        };
        let instructions = vec![Instruction::Place { order }];
        world.at_venue(BOB, Action::Trade { account: None, instructions }).unwrap();
    });
    let mut kinds = vec![];
    for _ in 0..10 {
        let report = scene.report(2, 0);
        let venue = &mut scene.world.venue;
        let block = Block { allowance: 0, ..venue.block(vec![], vec![report]) };
        kinds.extend(venue.commit_block(block).events.into_iter().filter_map(|it| match it {
            Event::Trade { kind, .. } => Some(kind),
            _ => None,
        }));
    }
    assert_eq!((kinds, scene.anns_size()), (vec![FillKind::Order], Size::ZERO));
}

#[test]
fn a_switch_gets_missed_time_back_only_if_the_venues_clocks_are_set_right() {
    const MISSED: i64 = 3 * HOUR / 2;
    for group in [None, Some(GroupId(1))] {
        // The stamps jump in each case. In the last two the venue stood still, and one reporter may lie.
        for (leads, orders) in [([0; 3], 1), ([MISSED; 3], 0), ([0, MISSED, MISSED], 0)] {
            let mut scene = Scene::new();
            rest_under_either_switch(&mut scene, group);
            scene.power_cut(Estimated, MISSED);
            scene.wait(1);
            scene.relay();
            scene.wait(60);
            scene.world.venue.wait(Span::seconds(MISSED as u64));
            scene.leads = [None; 3];
            scene.wait(2);
            scene.leads = leads.map(Some);
            scene.wait(1);
            assert_eq!(scene.world.account(ANN).orders.len(), orders);
            for (minutes, orders) in [(28, orders), (1, 0)] {
                scene.world.venue.wait(Span::seconds(60 * minutes));
                scene.wait(1);
                assert_eq!(scene.world.account(ANN).orders.len(), orders);
            }
        }
    }
}

/// A limit: the venue's blocks are those of a real stall that one reporter hides.
#[test]
#[should_panic = "the switch fired early"]
fn a_switch_gets_missed_time_back_although_an_early_reporters_clock_is_wrong() {
    const MISSED: i64 = 3 * HOUR / 2;
    let mut scene = Scene::new();
    scene.rest_under_a_switch();
    scene.power_cut(Estimated, MISSED);
    scene.relay();
    scene.wait(60);
    assert_eq!(scene.world.account(ANN).orders.len(), 1);
    scene.world.venue.wait(Span::seconds(MISSED as u64));
    scene.leads = [None; 3];
    scene.wait(2);
    scene.leads = [Some(0), Some(MISSED), None];
    scene.wait(1);
    assert_eq!(scene.world.account(ANN).orders.len(), 1, "the switch fired early");
}
