use super::Verdict::{Right, Unsure, Wrong};
use super::*;

const TOLERANCE: Span = Span::seconds(30);
const LEADER: Seat = 4;
const START: u64 = 1_000_000;

fn at(seconds: u64) -> Stamp {
    Stamp(Span::seconds(START + seconds).0)
}

fn now(seconds: u64) -> Now {
    Now { boot: Span::seconds(seconds).0, wall: at(seconds), stored: Stamp(0) }
}

fn follower(seat: Seat) -> Clocks {
    let mut clocks = Clocks::new(seat, TOLERANCE, None, 0);
    assert!(clocks.agrees_with(at(0), now(0)));
    clocks
}

/// Seat 0's verdict on a stamp at 100 s, once its three peers have answered with these clocks or stayed silent.
fn verdict_on_lead(peers: [Option<u64>; 3]) -> (Verdict, Stamp) {
    let (mut clocks, last) = (follower(0), (at(0), Span(0)));
    assert_eq!(clocks.judge_lead(LEADER, at(100), last, now(0)), Unsure);
    for (seat, clock) in (1..).zip(peers) {
        let opinion = clock.map(|it| Opinion { clock: at(it), ..Opinion::default() });
        clocks.hear(seat, opinion, 0, PATIENCE.0);
    }
    (clocks.judge_lead(LEADER, at(100), last, now(2)), clocks.clock(now(2)))
}

#[test]
fn three_objections_refuse_a_stamp_and_two_do_not() {
    assert_eq!(verdict_on_lead([Some(2), Some(2), Some(100)]), (Wrong, at(2)));
    assert_eq!(verdict_on_lead([Some(2), Some(2), None]), (Wrong, at(2)));
    assert_eq!(verdict_on_lead([Some(2), Some(80), Some(900)]), (Right, at(80)));
    assert_eq!(verdict_on_lead([Some(2), Some(80), None]), (Right, at(80)));
    assert_eq!(verdict_on_lead([Some(2), None, None]), (Right, at(100)));
}

#[test]
fn a_peer_counts_as_down_only_after_its_patience() {
    let (mut clocks, last) = (follower(0), (at(0), Span(0)));
    for (second, verdict) in [(0, Unsure), (1, Unsure), (2, Right)] {
        (1..4).for_each(|seat| clocks.hear(seat, None, now(second).boot, now(second).boot));
        assert_eq!(clocks.judge_lead(LEADER, at(100), last, now(second)), verdict);
    }
}

#[test]
fn three_objections_wait_for_no_fourth() {
    let (mut clocks, last) = (follower(0), (at(0), Span(0)));
    for (seat, verdict) in [(1, Unsure), (2, Wrong)] {
        clocks.hear(seat, Some(Opinion { clock: at(0), ..Opinion::default() }), 0, 0);
        assert_eq!(clocks.judge_lead(LEADER, at(100), last, now(0)), verdict);
    }
}

#[test]
fn a_logged_offset_counts_only_if_no_two_have_kept_time() {
    for (restarted, verdict) in [(2, Wrong), (3, Right)] {
        let fresh = |seat| Clocks::new(seat, TOLERANCE, None, 0);
        let mut all = [0, 1, 2, 3].map(|it| if it < restarted { fresh(it) } else { follower(it) });
        assert_eq!(ask_all(&mut all, 0, at(3_600), (at(0), Span::hours(1)), now(0)), verdict);
    }
}

/// What follower `seat` makes of a stamp that may be ahead, once the others have answered.
fn ask_all(all: &mut [Clocks; 4], seat: usize, stamp: Stamp, last: Executed, now: Now) -> Verdict {
    if all[seat].agrees_with(stamp, now) {
        return Right;
    }
    for peer in (0..4).filter(|it| *it != seat) {
        let opinion = all[peer].opinion(last, now);
        all[seat].hear(peer as Seat, Some(opinion), now.boot, now.boot);
    }
    all[seat].judge_lead(LEADER, stamp, last, now)
}

#[test]
fn a_leader_that_pushes_each_follower_as_far_as_it_will_go_gains_only_the_slew() {
    let (mut all, mut last) = ([0, 1, 2, 3].map(follower), (at(0), Span(0)));
    for second in 1..=3_600 {
        let mut clocks = all.each_ref().map(|it| it.clock(now(second)));
        clocks.sort();
        // It starves some followers, so that their clocks spread.
        for seat in (0..4).filter(|seat| (second >> (2 * seat)) % 3 != 0) {
            for stamp in clocks.map(|it| it.after(TOLERANCE)) {
                if ask_all(&mut all, seat as usize, stamp, last, now(second)) == Right {
                    last.0 = last.0.max(stamp.min(clocks[0].after(TOLERANCE)));
                }
            }
        }
    }
    let lead = all.iter().map(|it| it.clock(now(3_600)).since(at(3_600))).max().unwrap();
    assert!(lead > Span(0) && lead.0 <= Span::hours(1).0 / SLEW_ONE_IN, "{lead}");
}

#[test]
fn a_follower_keeps_up_with_a_leader_whose_clock_drifts_for_a_month() {
    for drift in [1, -1] {
        // The ledger is a day ahead of the wall clocks, so those cannot hide a slow leader.
        let mut clocks = Clocks::new(0, TOLERANCE, Some(at(86_400)), 0);
        for second in (0..30 * 86_400).step_by(10) {
            let stamp = at(86_400 + second).0.strict_add_signed(drift * 1_000 * second as i64);
            assert!(clocks.agrees_with(Stamp(stamp), now(second)), "{drift} at {second}");
        }
    }
}

/// Tells the first two followers for so many seconds that the time is a little later, and the others the truth.
fn spread_for(seconds: u64) -> [Clocks; 4] {
    let mut all = [0, 1, 2, 3].map(follower);
    for now in (10..=seconds).step_by(10).map(now) {
        for (seat, clocks) in all.iter_mut().enumerate() {
            let stamp = if seat < 2 { clocks.clock(now).after(Span::seconds(1)) } else { now.wall };
            assert!(clocks.agrees_with(stamp, now));
        }
    }
    all
}

/// Those two and the liar are a quorum. They store a block at the edge of their tolerance, and are then
/// set back to the others' clocks, which leaves that block too far ahead of them.
#[test]
fn a_leader_that_sets_two_followers_back_behind_its_last_block_gains_nothing() {
    let (mut all, mut lasts) = (spread_for(600), [(at(600), Span(0)); 4]);
    for now in (601..=720).map(now) {
        let stamp = all[0].opinion(lasts[0], now).clock.after(TOLERANCE);
        for seat in 0..2 {
            assert_eq!(all[seat].judge_lead(LEADER, stamp, lasts[seat], now), Right);
            lasts[seat].0 = stamp;
            for peer in (0..4).filter(|it| *it != seat) {
                let opinion = all[peer].opinion(lasts[peer], now);
                all[seat].hear(peer as Seat, Some(opinion), now.boot, now.boot);
            }
            let early = Stamp(now.wall.0 - TOLERANCE.0);
            assert_eq!(all[seat].judge_lag(LEADER, early, true, now), Right);
            all[seat].opinion(lasts[seat], now);
        }
    }
    let lead = lasts[0].0.since(at(720));
    assert!(lead.0 <= TOLERANCE.0 + Span::seconds(720).0 / SLEW_ONE_IN, "{lead}");
}

/// A snapshot needs two signatures, so each pair can be sent the blocks that only the other has stored.
#[test]
fn a_leader_that_sends_each_pair_of_followers_the_others_snapshot_gains_nothing() {
    let (mut all, mut last) = (spread_for(1_800), (at(1_800), Span(0)));
    for second in 1_801..=1_920 {
        let (storing, loading) = if second % 2 == 1 { (0, 2) } else { (2, 0) };
        let stamp = all[storing].opinion(last, now(second)).clock.after(TOLERANCE);
        for seat in [storing, storing + 1] {
            assert_eq!(all[seat].judge_lead(LEADER, stamp, last, now(second)), Right);
        }
        last.0 = last.0.max(stamp);
        for seat in [loading, loading + 1] {
            all[seat].opinion(last, now(second + 1));
        }
    }
    let lead = last.0.since(at(1_920));
    assert!(lead.0 <= TOLERANCE.0 + Span::seconds(1_920).0 / SLEW_ONE_IN, "{lead}");
}

/// The ledger keeps true time with the other two until then, so the venue's bound has a new echo.
#[test]
#[should_panic = "two followers stored it"]
fn a_leader_that_has_led_for_a_day_cannot_jump_by_two_minutes() {
    let (mut all, last) = (spread_for(86_400), (at(86_400), Span(0)));
    let verdicts = [0, 1].map(|seat| ask_all(&mut all, seat, at(86_520), last, now(86_400)));
    assert_eq!(verdicts, [Wrong; 2], "two followers stored it");
}

#[test]
fn a_stored_stamp_gets_no_objection_and_a_later_one_does() {
    let last = (at(0), Span(0));
    for (stamp, verdict) in [(3_600, Right), (3_601, Wrong)] {
        let mut clocks = follower(0);
        for (seat, stored) in [(1, at(3_600)), (2, at(3_600)), (3, at(0))] {
            let opinion = follower(seat).opinion(last, Now { stored, ..now(0) });
            assert_eq!(opinion.clock, at(0));
            clocks.hear(seat, Opinion::from_bytes(&opinion.to_bytes()), 0, 0);
        }
        assert_eq!(clocks.judge_lead(LEADER, at(stamp), last, now(0)), verdict);
    }
}

#[test]
fn the_usual_opinion_has_the_bytes_of_the_previous_release() {
    let opinion = follower(0).opinion((at(0), Span(0)), Now { stored: at(30), ..now(0) });
    assert_eq!(opinion.to_bytes(), wire::encode(&(at(0), None::<Stamp>)));
}
