//! The governor against a model of a ledger's queues: a leader, four followers and their threads.

use std::collections::VecDeque;

use host::Random;
use ledger::{Arrears, Work};
use strum::VariantArray;
use wire::Stamp;

use super::{CLASSES, Class, Demand, Governor, Reports, Size};

const TICK: u64 = 50;
/// Until then each class comes and goes, as in any real traffic, which tells their costs apart.
const STEADY: u64 = 1_000_000;
/// Nothing is counted until costs are learned and the queues have settled.
const SETTLED: u64 = 2_500_000;
const END: u64 = 5_000_000;
/// What a block takes whatever it holds.
const BLOCK_COST: u64 = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    Idle,
    /// One item every so many microseconds.
    Light(u64),
    Endless,
}

#[derive(Clone, Debug)]
struct Setup {
    loads: [Load; CLASSES],
    /// The microseconds that a command's step, a message and a step of background work really take.
    costs: [u64; 3],
    round_trip: u64,
    /// Each follower's time for a block as a percentage of the leader's, and its distance.
    followers: [(u64, u64); 4],
    /// What each follower also takes to check a command or a proof.
    checks: [u64; 4],
    pressure: f64,
    /// What each block reports.
    arrears: Arrears,
}

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    /// The leader's time on each class.
    time: [u64; CLASSES],
    /// The longest that an item of a light class waited for its block.
    item_wait: u64,
    longest_block: u64,
    /// The longest that a block waited for execution at the leader, and at each follower.
    block_waits: [u64; 5],
    /// What each of them had left to do at the end.
    backlogs: [u64; 5],
}

#[derive(Clone)]
struct Block {
    stamp: Stamp,
    work: Work,
    committed_at: u64,
    took: u64,
}

/// A thread of execution.
#[derive(Default)]
struct Thread {
    blocks: VecDeque<Block>,
    free_at: u64,
}

impl Thread {
    /// The block that has finished by `now`, if any, and how long it waited.
    fn finished(&mut self, now: u64) -> Option<(Block, u64)> {
        let ends = |it: &mut Block| self.free_at.max(it.committed_at) + it.took <= now;
        let block = self.blocks.pop_front_if(ends)?;
        let waited = self.free_at.saturating_sub(block.committed_at);
        self.free_at = block.committed_at + waited + block.took;
        Some((block, waited))
    }
}

impl Setup {
    fn draw(seed: u64) -> Self {
        let random = Random::from_seed(seed);
        let load = |class: &Class| match (random.range(0..3), class) {
            (0, _) | (1, Class::Background | Class::Backlog) => Load::Idle,
            (1, _) => Load::Light(random.range(3_000..10_000)),
            _ => Load::Endless,
        };
        let mut loads: [Load; CLASSES] = std::array::from_fn(|it| load(&Class::VARIANTS[it]));
        loads[Class::Orders as usize] = Load::Endless;
        let round_trip = [500, 3_000, 80_000][random.range(0..3) as usize];
        let mut costs = [(); 3].map(|()| random.range(1..10));
        // Background work that is quicker than this is overcharged on purpose.
        costs[2] = costs[2].max(1 + costs[1].max(4) / 2);
        let pressure = (seed % 2) as f64;
        Self {
            loads,
            costs,
            round_trip,
            followers: [(100, round_trip / 2); 4],
            checks: [0; 4],
            pressure,
            arrears: Arrears::None,
        }
    }

    /// The work that may wait for execution.
    fn queue(&self) -> u64 {
        if self.pressure == 1.0 { 20_000 } else { self.round_trip.clamp(3_000, 10_000) }
    }

    /// The steps in one item of `class`, and the microseconds that each takes.
    fn item(&self, class: Class) -> (u64, u64) {
        match class {
            Class::Prices | Class::Cancels | Class::Orders => (1, self.costs[0]),
            Class::Proofs => (10, self.costs[1]),
            Class::Backlog => (1_024, self.costs[1]),
            Class::Background => (1, self.costs[2]),
        }
    }

    fn run(&self) -> Outcome {
        let (mut governor, mut outcome) = (Governor::new(0, true), Outcome::default());
        let mut waiting: [VecDeque<u64>; CLASSES] = Default::default();
        let mut threads: [Thread; 5] = Default::default();
        let mut commits = VecDeque::new();
        let mut reports: [(Reports, VecDeque<(u64, Stamp)>); 4] = Default::default();
        for (seat, (_, distance)) in (1..).zip(self.followers) {
            governor.followers.answered(seat, 2 * distance);
        }
        let (random, mut is_on) = (Random::from_seed(0), [true; CLASSES]);
        for now in (0..END).step_by(TICK as usize) {
            if now % 10_000 == 0 {
                is_on = is_on.map(|_| now >= STEADY || random.range(0..2) == 0);
            }
            let background = Class::Background as usize;
            let has_background = is_on[background] && self.loads[background] == Load::Endless;
            for (load, waiting) in self.loads.iter().zip(&mut waiting) {
                waiting.extend(matches!(load, Load::Light(gap) if now % gap < TICK).then_some(now));
            }
            while commits.pop_front_if(|at| *at <= now).is_some() {
                governor.committed(now);
            }
            for (seat, thread) in threads.iter_mut().enumerate() {
                while let Some((Block { stamp, work, took, .. }, waited)) = thread.finished(now) {
                    let longest = &mut outcome.block_waits[seat];
                    *longest = if now < SETTLED { 0 } else { waited.max(*longest) };
                    if seat == 0 {
                        governor.executed(stamp, &work, took, has_background, now);
                    } else if reports[seat - 1].0.is_due(took, now) {
                        reports[seat - 1].1.push_back((now + self.followers[seat - 1].1, stamp));
                    }
                }
            }
            for (seat, (_, travelling)) in (1..).zip(&mut reports) {
                while let Some((_, stamp)) = travelling.pop_front_if(|(at, _)| *at <= now) {
                    governor.reported(seat, stamp, now);
                }
            }
            let hurried = !waiting[Class::Proofs as usize].is_empty();
            let demand = Demand {
                any: true,
                hurried,
                pressure: self.pressure,
                lateness: 0.0,
                ..Demand::default()
            };
            if governor.due(demand, now) > Some(now) {
                continue;
            }
            let (mut steps, mut items) = ([0; CLASSES], 0);
            let allowance = governor.cut(demand, Stamp(now), now, |class| {
                is_on[class as usize].then_some(())?;
                if self.loads[class as usize] != Load::Endless {
                    let waited = now - waiting[class as usize].pop_front()?;
                    outcome.item_wait =
                        if now < SETTLED { 0 } else { outcome.item_wait.max(waited) };
                }
                items += 1;
                steps[class as usize] += self.item(class).0;
                Some(Size { steps: self.item(class).0 as usize, markup: 1.0 })
            });
            steps[Class::Background as usize] = if has_background { allowance.into() } else { 0 };
            let time = Class::VARIANTS.iter().map(|it| steps[*it as usize] * self.item(*it).1);
            let took = BLOCK_COST + time.clone().sum::<u64>();
            if now >= SETTLED {
                outcome.time.iter_mut().zip(time).for_each(|(sum, time)| *sum += time);
                outcome.longest_block = outcome.longest_block.max(took);
            }
            let [prices, proofs, backlog, background, cancels, orders] = steps.map(|it| it as u32);
            let (commands, messages) = (prices + cancels + orders, proofs + backlog);
            let work =
                Work { commands, messages, background, arrears: self.arrears, ..Work::default() };
            commits.push_back(now + self.round_trip);
            let replicas =
                [((100, 0), 0)].into_iter().chain(self.followers.into_iter().zip(self.checks));
            for (thread, ((percent, distance), check)) in threads.iter_mut().zip(replicas) {
                let committed_at = now + self.round_trip + distance;
                let (stamp, took) = (Stamp(now), took * percent / 100 + items * check);
                thread.blocks.push_back(Block { stamp, work: work.clone(), committed_at, took });
            }
        }
        outcome.backlogs = threads.map(|it| it.blocks.iter().map(|block| block.took).sum());
        outcome
    }
}

impl Outcome {
    /// The percentage of the leader's thread that went on work.
    fn busy(&self) -> u64 {
        100 * self.time.iter().sum::<u64>() / (END - SETTLED)
    }
}

fn for_seeds(check: impl Fn(Setup)) {
    (0..60).map(Setup::draw).for_each(check);
}

#[test]
fn blocks_stay_short_and_wait_little_under_any_load() {
    for_seeds(|setup| {
        let waiting = Class::VARIANTS.iter().filter(|it| setup.loads[**it as usize] != Load::Idle);
        let largest = waiting.map(|class| setup.item(*class)).map(|(steps, cost)| steps * cost);
        let overdrawing = setup.loads[..=Class::Proofs as usize].iter();
        let overdrawn = 4_000 * overdrawing.filter(|load| **load == Load::Endless).count() as u64;
        let two_gaps = if setup.round_trip > 3_000 { 6_000 } else { 4_500 };
        let (bound, outcome) =
            ((two_gaps + overdrawn) * 5 / 4 + largest.max().unwrap(), setup.run());
        assert!(outcome.longest_block <= bound, "{setup:?} {outcome:?}");
        let longest_wait = *outcome.block_waits.iter().max().unwrap();
        assert!(longest_wait <= 3_000 + setup.queue() + bound, "{setup:?} {outcome:?}");
    });
}

#[test]
fn a_proof_is_cut_within_a_gap_and_waits_little_beside_floods_of_orders_and_liquidations() {
    for_seeds(|mut setup| {
        setup.loads = [Load::Endless; CLASSES];
        setup.loads[..=Class::Proofs as usize].fill(Load::Light(3_700));
        setup.loads[Class::Backlog as usize] = Load::Idle;
        let outcome = setup.run();
        assert!(outcome.item_wait <= 3_000, "{setup:?} {outcome:?}");
        assert!(
            outcome.block_waits.iter().all(|it| *it <= 4_000 + setup.queue()),
            "{setup:?} {outcome:?}"
        );
        assert!(outcome.busy() >= 95, "{setup:?} {outcome:?}");
    });
}

#[test]
fn liquidation_fills_the_time_that_orders_leave_and_builds_no_queue() {
    for_seeds(|mut setup| {
        (setup.loads, setup.pressure) = ([Load::Idle; CLASSES], 0.0);
        setup.loads[Class::Background as usize] = Load::Endless;
        setup.loads[Class::Orders as usize] = Load::Light(TICK);
        let outcome = setup.run();
        assert!((72..=85).contains(&outcome.busy()), "{setup:?} {outcome:?}");
        assert!(outcome.longest_block <= 3_000, "{setup:?} {outcome:?}");
        assert!(outcome.block_waits.iter().all(|it| *it <= 100), "{setup:?} {outcome:?}");
    });
}

#[test]
fn busy_classes_share_the_thread_by_weight_and_light_ones_are_taken_at_once() {
    for_seeds(|setup| {
        let outcome = setup.run();
        let busy = Class::VARIANTS.iter().filter(|it| setup.loads[**it as usize] == Load::Endless);
        let of_orders = outcome.time[Class::Orders as usize] as f64 / Class::Orders.weight();
        for class in busy {
            let ratio = outcome.time[*class as usize] as f64 / class.weight() / of_orders;
            assert!((0.85..1.15).contains(&ratio), "{class:?} {ratio} {setup:?} {outcome:?}");
        }
        assert!(outcome.busy() >= 95, "{setup:?} {outcome:?}");
        let bound = 2 * outcome.longest_block;
        assert!(outcome.item_wait <= bound, "{setup:?} {outcome:?}");
    });
}

#[test]
fn half_a_second_of_backlog_runs_within_two_while_liquidation_catches_up_beside_floods() {
    for_seeds(|mut setup| {
        (setup.loads, setup.arrears) = ([Load::Endless; CLASSES], Arrears::Liquidation);
        setup.loads[..=Class::Proofs as usize].fill(Load::Light(5_000));
        let outcome = setup.run();
        let percent = |class: Class| 100 * outcome.time[class as usize] / (END - SETTLED);
        assert!(percent(Class::Backlog) >= 25, "{setup:?} {outcome:?}");
        assert!(percent(Class::Background) >= 48, "{setup:?} {outcome:?}");
    });
}

#[test]
fn two_followers_that_are_slow_far_or_silent_change_nothing() {
    for_seeds(|mut setup| {
        let before = setup.run();
        setup.followers[0].1 = 60_000;
        setup.followers[1] = [(100, 60_000), (100, END)][setup.costs[0] as usize % 2];
        let after = setup.run();
        assert!(after.busy() + 1 >= before.busy(), "{setup:?} {before:?} {after:?}");
        for (percent, pressure) in [(150, setup.pressure), (300, 1.0)] {
            setup.pressure = pressure;
            setup.followers[..2].fill((percent, 500));
            assert!(setup.run().busy() + 1 >= before.busy(), "{setup:?}");
        }
    });
}

#[test]
fn the_ledger_slows_to_a_slow_quorum_whose_queue_stays_bounded() {
    for_seeds(|mut setup| {
        let percent = 110 + 20 * setup.costs[0];
        setup.followers.iter_mut().for_each(|follower| follower.0 = percent);
        let outcome = setup.run();
        // The window is counted in the leader's time, and includes two round trips.
        let bound = (2 * setup.round_trip + 4_000 + setup.queue() + 2 * outcome.longest_block)
            * percent
            / 100;
        assert!(outcome.block_waits[1] <= bound, "{setup:?} {outcome:?}");
        assert!(outcome.busy() * percent / 100 >= 90, "{setup:?} {outcome:?}");
    });
}

#[test]
fn no_flood_outruns_a_quorum_that_is_slow_to_check_signatures() {
    for_seeds(|mut setup| {
        for flood in [Class::Prices, Class::Proofs, Class::Cancels, Class::Orders] {
            setup.loads = [Load::Light(50_000); CLASSES];
            setup.loads[Class::Backlog as usize] = Load::Idle;
            setup.loads[flood as usize] = Load::Endless;
            let check = 20 * (1 + setup.costs[1]);
            setup.checks = [0, check, check, END];
            let outcome = setup.run();
            let bound = 300_000 + 8 * setup.round_trip;
            assert!(outcome.backlogs[2] <= bound, "{setup:?} {outcome:?}");
            // A closed window takes that long to repay an overdraft of 4 ms and make room for 1 ms.
            assert!(outcome.item_wait <= 60_000, "{setup:?} {outcome:?}");
        }
    });
}

#[test]
fn two_followers_that_are_slow_to_check_signatures_change_nothing() {
    for_seeds(|mut setup| {
        let before = setup.run();
        setup.checks = [200, END, 0, 0];
        let after = setup.run();
        assert!(after.busy() + 1 >= before.busy(), "{setup:?} {before:?} {after:?}");
    });
}

#[test]
fn a_quorum_that_has_stopped_executing_leaves_every_class_a_share() {
    for_seeds(|mut setup| {
        setup.followers.iter_mut().for_each(|follower| follower.0 = 1_000_000_000);
        let outcome = setup.run();
        for class in Class::VARIANTS.iter().filter(|it| setup.loads[**it as usize] == Load::Endless)
        {
            let ((steps, cost), time) = (setup.item(*class), outcome.time[*class as usize]);
            // In thousandths of the time: a twelfth beside the others, or a hundredth with the checks.
            let (load, share) = match class {
                Class::Background => (time, 50..=130),
                _ => (time + 40 * time / (steps * cost), 7..=13),
            };
            let part = 1_000 * load / (END - SETTLED);
            assert!(share.contains(&part), "{class:?} {part} {setup:?} {outcome:?}");
        }
        assert!(outcome.busy() <= 13, "{setup:?} {outcome:?}");
        for (load, time) in setup.loads.iter().zip(outcome.time) {
            assert_eq!(*load == Load::Idle, time == 0, "{setup:?} {outcome:?}");
        }
    });
}

#[test]
fn an_idle_ledger_cuts_at_once_and_a_busy_one_every_two_milliseconds_or_one_in_a_hurry() {
    let relaxed = Demand { any: true, ..Demand::default() };
    let hurried = Demand { hurried: true, ..relaxed };
    let mut governor = Governor::new(0, true);
    assert_eq!([Demand::default(), relaxed].map(|it| governor.due(it, 0)), [None, Some(0)]);
    assert_eq!(governor.cut(relaxed, Stamp(0), 0, |_| None), 250);
    assert_eq!([relaxed, hurried].map(|it| governor.due(it, 0)), [Some(2_000), Some(1_000)]);
}

#[test]
fn a_long_search_for_breaches_does_not_swell_the_allowance_for_the_seizures_that_follow() {
    let mut governor = Governor::new(0, true);
    let allowances = (0..200).map(|block| {
        let background =
            governor.cut(Demand::default(), Stamp(block * 1_000), block * 1_000, |_| None);
        governor.committed(block * 1_000);
        // In a pause it is not paced.
        let work = Work { background, arrears: Arrears::Pause, ..Work::default() };
        governor.executed(Stamp(0), &work, u64::from(background) / 4, true, block * 1_000);
        background
    });
    // Priced at its own quarter of a microsecond, it would reach the bound on steps.
    assert_eq!(allowances.max(), Some(800));
}

#[test]
fn orders_that_each_meet_a_hundred_makers_get_no_more_time_than_cancels() {
    let (mut governor, demand) = (Governor::new(0, true), Demand::default());
    let mut steps = [0; CLASSES];
    for now in (0..100).map(|block| block * 10_000) {
        steps = [0; CLASSES];
        governor.cut(demand, Stamp(now), now, |class| {
            matches!(class, Class::Cancels | Class::Orders).then(|| steps[class as usize] += 1)?;
            Some(Size { steps: 1, markup: 1.0 })
        });
        let [.., cancels, orders] = steps;
        governor.committed(now);
        governor.matched(Class::Orders, 100 * orders);
        let work = Work { commands: cancels + orders, matching: 100 * orders, ..Work::default() };
        governor.executed(Stamp(now), &work, 4 * (work.steps() + 16), false, now);
        (1..5).for_each(|seat| governor.reported(seat, Stamp(now), now));
    }
    let [.., cancels, orders] = steps;
    assert!(orders == 5 && (400..=600).contains(&cancels), "{steps:?}");
}

#[test]
fn while_execution_is_overdue_only_a_proof_calls_for_a_block() {
    let relaxed = Demand { any: true, ..Demand::default() };
    let (hurried, mut governor) = (Demand { hurried: true, ..relaxed }, Governor::new(0, true));
    let long = Size { steps: 10_000, markup: 1.0 };
    governor.cut(relaxed, Stamp(0), 0, |class| (class == Class::Orders).then_some(long));
    governor.committed(0);
    assert_eq!([relaxed, hurried].map(|it| governor.due(it, 100_000)), [None, Some(1_000)]);
    let mut proof = Some(Size { steps: 10, markup: 1.0 });
    governor
        .cut(hurried, Stamp(100_000), 100_000, |class| proof.take_if(|_| class == Class::Proofs));
    assert!(proof.is_none());
}

#[test]
fn blocks_grow_while_orders_are_late_if_each_has_a_cost_of_its_own() {
    let gap = |block_cost: u64, lateness, commit_time: u64| {
        let mut governor = Governor::new(0, true);
        let demand = Demand { any: true, lateness, ..Demand::default() };
        for now in (0..=2_000).map(|block| block * 10_000) {
            governor.cut(demand, Stamp(now), now, |_| None);
            let (stamp, now) = (Stamp(now), now + commit_time);
            governor.committed(now);
            governor.executed(stamp, &Work::default(), block_cost, false, now);
            (1..5).for_each(|seat| governor.reported(seat, stamp, now));
        }
        (governor.due(demand, 20_000_000).unwrap() - 20_000_000 + 50) / 100 * 100
    };
    assert_eq!([0.0, 0.8, 1.0].map(|lateness| gap(150, lateness, 0)), [2_000, 2_400, 3_000]);
    assert_eq!([10, 40].map(|block_cost| gap(block_cost, 1.0, 0)), [2_000, 2_600]);
    assert_eq!([5_000, 9_000].map(|commit_time| gap(150, 1.0, commit_time)), [5_000, 7_000]);
}

#[test]
fn late_orders_that_are_quick_to_execute_are_not_held_to_one_full_block_in_each_long_gap() {
    let mut governor = Governor::new(0, true);
    let demand = Demand { any: true, lateness: 1.0, ..Demand::default() };
    let (mut now, mut busy) = (0, 0);
    for block in 0..3_000 {
        // Empty blocks teach it what a block costs by itself.
        let (is_loaded, mut commands) = (block >= 2_000, 0);
        governor.cut(demand, Stamp(now), now, |class| {
            (is_loaded && class == Class::Orders).then(|| commands += 1)?;
            Some(Size { steps: 1, markup: 1.0 })
        });
        let took = 150 + u64::from(commands);
        governor.committed(now);
        governor.executed(Stamp(now), &Work { commands, ..Work::default() }, took, false, now);
        (1..5).for_each(|seat| governor.reported(seat, Stamp(now), now));
        let next = governor.due(demand, now).unwrap().max(now + took);
        (busy, now) = (100 * took / (next - now), next);
    }
    assert!(busy >= 95, "{busy}%");
}
