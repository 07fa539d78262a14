//! The echo, freshness and the upper bound on a height.

use super::*;

fn idle(venue: &mut Solo<Puppet>, span: Span) -> Bound {
    venue.wait(span);
    venue.commit(vec![], vec![]);
    bound(venue)
}

#[test]
fn a_link_has_no_bound_until_an_echo_returns() {
    let (mut venue, mut home) = pair();
    home.wait(Span::seconds(5));
    home.say(VENUE, notes(0..1));
    home.relay_to(&mut venue);
    assert_eq!(bound(&venue), Bound { proven: Height(50), upper: None, fresh: false });
    round_trip(&mut venue, &mut home);
    assert_eq!(bound(&venue), Bound { proven: Height(51), upper: Some(Height(53)), fresh: true });
}

#[test]
fn the_bound_keeps_rising_while_relays_are_silent_and_the_link_heals_by_itself() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let proven = Height(1);
    assert_eq!(
        idle(&mut venue, Span::seconds(2)),
        Bound { proven, upper: Some(Height(24)), fresh: true }
    );
    assert!(!idle(&mut venue, Span(1)).fresh);
    assert_eq!(idle(&mut venue, Span::seconds(598)).upper, Some(Height(1 + 2 + 6_007)));

    // The ledger had stalled, so its true height is far below the bound.
    round_trip(&mut venue, &mut home);
    assert_eq!(bound(&venue), Bound { proven: Height(2), upper: Some(Height(4)), fresh: true });
}

#[test]
fn a_relay_that_runs_steadily_behind_never_makes_a_link_fresh() {
    let (mut venue, mut home) = pair();
    let mut delayed = std::collections::VecDeque::new();
    for _ in 0..100 {
        venue.wait(Span::millis(100));
        home.wait(Span::millis(100));
        let due = if delayed.len() > 25 { delayed.pop_front().unwrap() } else { vec![] };
        venue.commit(due, vec![]);
        venue.relay_to(&mut home);
        delayed.push_back(home.proofs_for(&venue, 0));
        assert_eq!(bound(&venue).upper, None);
    }
    assert_eq!(bound(&venue).proven, Height(74));
}

#[test]
fn withholding_seizures_makes_the_link_stale() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    venue.say(HOME, notes(0..1));
    for _ in 0..21 {
        assert!(bound(&venue).fresh);
        idle(&mut venue, Span::millis(100));
        home.wait(Span::millis(100));
        home.commit(venue.proofs_for(&home, ORDINARY_LANE), vec![]);
        home.relay_to(&mut venue);
    }
    assert!(!bound(&venue).fresh);
}

#[test]
fn an_echo_counts_only_once_its_checkpoints_lane_is_applied_in_full() {
    let (mut venue, mut home) = pair();
    venue.commit(vec![], vec![]);
    venue.relay_to(&mut home);
    home.wait(Span::seconds(1));
    home.say(VENUE, notes(0..2_000));
    let mut proofs = home.proofs_for(&venue, 0);
    venue.commit(vec![proofs.remove(0)], vec![]);
    assert_eq!(bound(&venue), Bound::default());
    venue.commit(proofs, vec![]);
    assert_eq!(bound(&venue), Bound { proven: Height(10), upper: Some(Height(12)), fresh: true });
}

#[test]
fn a_new_term_needs_a_new_echo_and_gets_one_without_waiting_a_pace() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    venue.now.term += 1;
    assert!(!idle(&mut venue, Span(1)).fresh);
    venue.relay_to(&mut home);
    home.relay_to(&mut venue);
    assert!(bound(&venue).fresh);
}

#[test]
fn an_old_checkpoint_refreshes_nothing() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let old = home.proofs_for(&venue, 0).remove(0);
    round_trip(&mut venue, &mut home);
    let stale = idle(&mut venue, Span::seconds(3));
    assert_eq!(admit(&venue, HOME, &old), Ok(None));
    venue.commit(vec![old], vec![]);
    assert_eq!(bound(&venue), stale);
}

#[test]
fn the_two_clocks_need_not_agree() {
    for skew in [Span::hours(1_000).0 as i64, -(Span::hours(1_000).0 as i64)] {
        let (mut venue, mut home) = pair();
        home.now.stamp = Stamp(home.now.stamp.0.strict_add_signed(skew));
        round_trip(&mut venue, &mut home);
        assert_eq!(bound(&venue), Bound { proven: Height(1), upper: Some(Height(3)), fresh: true });
    }
}

/// A new leader's first block, stamped `span` after the last.
fn resume(venue: &mut Solo<Puppet>, span: Span, downtime: Downtime) -> Bound {
    venue.wait(span);
    venue.now.term += 1;
    venue.commit_block(Block { downtime, ..venue.block(vec![], vec![]) });
    bound(venue)
}

fn is_past_every_expiry(bound: Bound) -> bool {
    bound.upper > Some(bound.proven.plus(Protocol::default().heights_ceil(LIEN_LIFE_MAX)))
}

#[test]
fn an_outage_of_unknown_length_counts_as_longer_than_any_lien_until_an_echo_returns() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    assert!(is_past_every_expiry(resume(&mut venue, Span::seconds(3), Downtime::Unknown)));
    for downtime in [Downtime::Measured, Downtime::Estimated] {
        assert!(is_past_every_expiry(resume(&mut venue, Span::seconds(3), downtime)));
    }
    // A checkpoint that echoes the time before the outage says nothing of its length.
    home.wait(Span::seconds(1));
    home.say(VENUE, notes(0..1));
    home.relay_to(&mut venue);
    assert!(is_past_every_expiry(bound(&venue)));
    round_trip(&mut venue, &mut home);
    assert!(bound(&venue).fresh && bound(&venue).upper < Some(Height(20)));
}

#[test]
fn wall_clocks_give_only_an_estimate_of_an_outage_and_for_half_a_window_of_running_time() {
    let (mut venue, mut home) = pair();
    let estimated = |bound: Bound| Bound { upper: bound.upper.map(Height::estimate), ..bound };
    round_trip(&mut venue, &mut home);
    for seconds in [500, 399] {
        assert!(is_past_every_expiry(resume(&mut venue, Span::hours(1), Downtime::Estimated)));
        (0..seconds).for_each(|_| _ = idle(&mut venue, Span::seconds(1)));
        assert!(is_past_every_expiry(bound(&venue)));
        assert!(!is_past_every_expiry(estimated(bound(&venue))));
        let saved = fixtures::saved(&venue.ledger);
        venue.ledger = tidewater_ledger::Ledger::load(&mut &saved[..]).unwrap();
    }
    assert!(is_past_every_expiry(estimated(idle(&mut venue, Span::seconds(1)))));
    round_trip(&mut venue, &mut home);
    (0..1_000).for_each(|_| _ = idle(&mut venue, Span::seconds(1)));
    assert!(!is_past_every_expiry(bound(&venue)), "the echo ended the doubt");
}

#[test]
fn a_late_echo_that_ends_a_doubt_never_lowers_the_bound_even_by_rounding() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    resume(&mut venue, Span::millis(30), Downtime::Estimated);
    venue.relay_to(&mut home);
    home.say(VENUE, notes(0..1));
    resume(&mut venue, Span::millis(30), Downtime::Measured);
    let mut without_echo = venue.clone();
    home.relay_to(&mut venue);
    assert!(!is_past_every_expiry(bound(&venue)) && !bound(&venue).fresh);
    for _ in 0..20 {
        let estimate = idle(&mut without_echo, Span::millis(10)).upper.map(Height::estimate);
        assert_eq!(idle(&mut venue, Span::millis(10)).upper, estimate);
    }
}

#[test]
fn an_upgrade_takes_the_wall_clocks_at_their_word_unless_they_went_back() {
    for (downtime, is_distrusted) in [(Downtime::Estimated, false), (Downtime::Unknown, true)] {
        let (mut venue, mut home) = pair();
        (venue.version, home.version) = (Version::V2, Version::V2);
        round_trip(&mut venue, &mut home);
        venue.version = Version::CURRENT;
        resume(&mut venue, Span::seconds(5), downtime);
        (0..1_000).for_each(|_| _ = idle(&mut venue, Span::seconds(1)));
        assert_eq!(is_past_every_expiry(bound(&venue)), is_distrusted);
    }
}

#[test]
fn the_bound_holds_if_a_venue_is_restored_while_its_clocks_go_back() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    let backup = venue.clone();
    home.wait(Span::hours(1));
    venue.restore(&backup);
    let upper = resume(&mut venue, Span::seconds(3), Downtime::Unknown).upper.map(Height::estimate);
    assert!(upper >= Some(home.now.height), "the bound is below the real height");
}

#[test]
fn after_such_an_outage_messages_wait_for_an_echo_which_may_be_too_late_to_be_fresh() {
    let (mut venue, mut home) = pair();
    round_trip(&mut venue, &mut home);
    resume(&mut venue, Span::seconds(3), Downtime::Unknown);
    home.wait(Span::hours(1));
    home.say(VENUE, notes(0..1));
    let wants = |venue: &Solo<Puppet>, home: &Solo<Puppet>| {
        venue.link(HOME).wants(venue.link(HOME).inbox(), &home.proofs_for(venue, 0)[0])
    };
    assert_eq!(wants(&venue, &home), Err(ProofFault::Backlogged));
    venue.relay_to(&mut home);
    idle(&mut venue, Span::seconds(60));
    assert_eq!(wants(&venue, &home), Ok(true));
    home.relay_to(&mut venue);
    let real = home.now.height;
    assert_eq!(bound(&venue), Bound { proven: real, upper: Some(real.plus(603)), fresh: false });
}

#[test]
fn a_full_backlog_waits_for_that_echo_too_unless_it_is_of_replies() {
    let deposits = vec![Message::PoolFunded { asset: AssetId(0), amount: Amount::whole(1) }; 9];
    for (messages, verdict) in [(deposits, Err(ProofFault::Backlogged)), (notes(0..9), Ok(true))] {
        let mut deployment = fixtures::deployment(1);
        deployment.protocol.backlog_max = 8;
        let (mut venue, mut home): (Solo<Puppet>, Solo<Puppet>) =
            (Solo::found(&deployment, VENUE), Solo::found(&deployment, HOME));
        round_trip(&mut venue, &mut home);
        resume(&mut venue, Span::seconds(3), Downtime::Unknown);
        home.say(VENUE, messages);
        let link = venue.link(HOME);
        assert_eq!(link.wants(link.inbox(), &home.proofs_for(&venue, 0)[0]), verdict);
    }
}

#[test]
fn a_stale_echo_takes_a_stall_out_of_the_bound_and_leaves_the_link_stale() {
    for (version, error) in [(Version::V4, 6_039), (Version::V5, 33)] {
        let (mut venue, mut home) = pair();
        (venue.version, home.version) = (version, version);
        round_trip(&mut venue, &mut home);
        idle(&mut venue, Span::seconds(600));
        venue.relay_to(&mut home);
        home.say(VENUE, notes(0..1));
        venue.wait(Span::seconds(3));
        home.relay_to(&mut venue);
        let proven = home.now.height;
        assert_eq!(bound(&venue), Bound { proven, upper: Some(proven.plus(error)), fresh: false });
    }
}
