use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::{Solo, deployment};
use host::simulated::World;
use ledger::{Context, Listed};
use parking_lot::Mutex;
use wire::{Block, Command, Deployment, Outcome, Query, Refusal, View};

use super::*;
use crate::execute::NoHistory;

#[test]
fn a_large_state_is_cut_every_period_when_busy_and_seldom_when_idle() {
    let cuts = |from: u64, each: u64| {
        (0..600).filter(|period| is_due(from + period * each, from + (period + 1) * each)).count()
    };
    assert_eq!([100_000, 40_000, 200].map(|each| cuts(1 << 23, each)), [600, 366, 1]);
    assert_eq!(cuts(0, 0), 600, "version 1 counts no effort");
}

#[test]
fn long_commands_that_take_no_effort_bring_cuts_at_the_same_blocks_on_every_replica() {
    const EFFORT: u64 = 1 << 23;
    let cuts_after = |start: u64| {
        let mut schedule = Schedule::starting_at(EFFORT + 50 * start);
        Vec::from_iter((start + 1..=60).filter(|period| {
            schedule.bytes += 1 << 20;
            schedule.begin_period(Span::seconds(1), EFFORT + 50 * period)
        }))
    };
    assert_eq!(cuts_after(0), [16, 32, 48]);
    assert_eq!(cuts_after(16), [32, 48], "as after a restart from the first");
}

#[test]
fn a_drain_puts_cuts_off_for_three_seconds_at_most() {
    let cuts = |period: Span, draining: std::ops::Range<u64>| {
        let mut schedule = Schedule::starting_at(1 << 23);
        Vec::from_iter((1..=9).filter(|number| {
            schedule.messages += if draining.contains(number) { 100_000 } else { 3_000 };
            schedule.begin_period(period, (1 << 23) + number * EFFORT_MAX)
        }))
    };
    assert_eq!(cuts(Span::seconds(1), 3..5), [1, 2, 5, 6, 7, 8, 9]);
    assert_eq!(cuts(Span::seconds(1), 1..10), [4, 8]);
    assert_eq!(cuts(Span::seconds(4), 1..10), [1, 2, 3, 4, 5, 6, 7, 8, 9]);
}

#[test]
fn the_seizures_of_a_crash_put_no_cut_off() {
    use wire::{Amount, LedgerId, LienId, SeizureId};

    let cuts = |message: Message| {
        let (mut schedule, payload) = (Schedule::starting_at(1 << 23), Payload::of(&message));
        Vec::from_iter((1..=4).filter(|number| {
            schedule.messages += ordinary_messages(std::iter::repeat_n(&payload, 60_000));
            schedule.begin_period(Span::seconds(1), (1 << 23) + number * EFFORT_MAX)
        }))
    };
    let (seizure, amount) = (SeizureId(1), Amount(1));
    let lien = LienId { ledger: LedgerId(1), serial: 1 };
    assert_eq!(cuts(Message::Seize { seizure, lien, amount }), [1, 2, 3, 4]);
    assert_eq!(cuts(Message::SeizureResult { seizure, executed: true }), [1, 2, 3, 4]);
    assert_eq!(cuts(Message::Drop { lien, amount }), [4]);
}

/// Rules under which each block adds as many rows as its allowance.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Growing(table::Table<u64>);

impl Rules for Growing {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        Self::default()
    }

    fn execute(
        &mut self,
        context: &mut Context,
        _: &[(LedgerId, Message)],
        _: &[&Command],
    ) -> Vec<Outcome> {
        (0..context.allowance).for_each(|_| _ = self.0.push(context.block.number));
        vec![]
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        Err(Refusal::WrongLedger)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        vec![Listed::stored(&mut self.0)]
    }
}

/// Runs three seconds of blocks that are 10 ms apart and add so many `rows`, and copies up to so many `steps`
/// after each. Returns the hashes that were published, and how many steps the last second's cut took.
async fn hashes_and_steps(
    pass_offset: Option<Span>,
    (rows, steps): (u32, usize),
) -> (Vec<Fingerprint>, usize) {
    let (host, hashes) = (World::new(1).machine("replica").start(), Arc::new(Mutex::new(vec![])));
    let published = hashes.clone();
    let publish = Arc::new(move |progress| {
        if let Progress::Hashed(hash) = progress {
            published.lock().push(hash);
        }
    });
    let (period, history) = (Span::seconds(1), Arc::new(NoHistory));
    let mut cutter = Cutter::new(&host, period, pass_offset, Arc::default(), publish, history);
    let mut solo = Solo::<Growing>::found(&deployment(1), LedgerId(1));
    solo.commit(vec![], vec![]);
    let mut recorder = Recorder::default();
    solo.ledger.cut(&mut recorder);
    cutter.chain = recorder.chain();
    cutter.recorder.submit(|recording| recording.recorder = recorder);

    let (start, mut taken) = (solo.ledger.last().stamp.0.next_multiple_of(period.0), 0);
    for number in 1..=350 {
        let (previous, stamp) = (solo.ledger.last().stamp, Stamp(start + number * 10_000));
        solo.commit_block(Block { stamp, allowance: rows, ..solo.block(vec![], vec![]) });
        cutter.after_block(previous, (Position::default(), 0, 0), &mut solo.ledger);
        for _ in 0..steps {
            taken += usize::from(number >= 300 && cutter.running.is_some());
            cutter.work(&mut solo.ledger, || true);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    (std::mem::take(&mut hashes.lock()), taken)
}

#[tokio::test(start_paused = true)]
async fn an_early_pass_leaves_a_short_cut_with_the_same_hash_even_if_it_is_unfinished() {
    let (hashes, steps) = hashes_and_steps(None, (64, 30)).await;
    assert!(hashes.len() >= 3 && steps > 25, "{} hashes, and {steps} steps", hashes.len());
    for (offset, steps_each, steps_left) in [(660, 30, 9), (940, 30, 2), (940, 1, 2)] {
        let outcome = hashes_and_steps(Some(Span::millis(offset)), (64, steps_each)).await;
        assert_eq!(outcome, (hashes.clone(), steps_left));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_cuts_are_late_makes_no_early_pass() {
    let without = hashes_and_steps(None, (100, 1)).await;
    assert_eq!(without.1, 40);
    assert_eq!(hashes_and_steps(Some(Span::millis(660)), (100, 1)).await, without);
}

#[test]
fn each_replica_of_three_collateral_ledgers_has_its_own_moment_for_a_pass() {
    let offsets = |ledger| {
        (0..5)
            .flat_map(move |seat| pass_offset(Span::seconds(1), LedgerId(ledger), ReplicaId(seat)))
    };
    assert!((1..=3).flat_map(offsets).eq((660..=940).step_by(20).map(Span::millis)));
    assert_eq!(offsets(0).count(), 0);
    assert!(offsets(255).eq(offsets(3)));
}
