use super::Verdict::{Right, Unsure, Wrong};
use super::*;

const TOLERANCE: Span = Span::seconds(30);
const LEADER: Seat = 4;
const START: u64 = 1_000_000;

fn at(seconds: u64) -> Stamp {
    Stamp(Span::seconds(START + seconds).0)
}

fn now(seconds: u64) -> Now {
    Now { boot: Span::seconds(seconds).0, wall: at(seconds) }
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
        let opinion = clock.map(|it| Opinion { clock: at(it), guess: None });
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
        clocks.hear(seat, Some(Opinion { clock: at(0), guess: None }), 0, 0);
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
