//! Searches every order of events in a small ledger for one that loses a record.
//!
//! The decisions are made by the code that ships: [`kept`] for reports, [`Observers`] for freeing the log,
//! and [`Lineage`] for restores. The five replicas count as one, and each write is synced at once.

use std::collections::{HashSet, VecDeque};

use consensus::{Observers, Position};
use wire::{Coverage, Restore, Stamp};

use super::reports::kept;
use crate::records::{Lineage, Step};
use crate::reports::for_consensus;

const BLOCKS: u64 = 4;
const HELD_MAX: usize = 2;
const KEYS: [[u8; 32]; 2] = [[0; 32], [1; 32]];

/// For each restore, the last block that it kept and the term that it began.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct History(Vec<(u64, u64)>);

impl History {
    fn at(&self, index: u64) -> Position {
        Position { term: self.0.iter().rfind(|it| it.0 < index).map_or(1, |it| it.1), index }
    }

    fn through(&self, index: u64) -> Self {
        Self(self.0.iter().copied().filter(|it| it.0 < index).collect())
    }

    fn lineage(&self) -> Lineage {
        Lineage(self.0.iter().map(|&(kept, term)| Restore { kept, stamp: Stamp(term) }).collect())
    }
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Observer {
    /// That of its log, which runs from its `snapshot` to block `stored`.
    history: History,
    snapshot: u64,
    stored: u64,
    executed: u64,
    /// The term of each block's record, or 0, and the history that those are noted to be of.
    records: [u64; BLOCKS as usize + 2],
    noted: History,
    aside: Vec<Position>,
}

impl Observer {
    fn seed(&mut self, ledger: &History, index: u64) {
        (self.history, self.snapshot, self.stored, self.executed) =
            (ledger.through(index), index, index, index);
    }

    fn has(&self, block: Position) -> bool {
        self.records[block.index as usize] == block.term
    }

    /// Returns whether the block is to have a record.
    fn judge(&mut self, block: u64, ledger: &History) -> bool {
        let (of, running) = (self.history.through(block).lineage(), ledger.lineage());
        let step = |running| self.noted.lineage().step((block, &of), running);
        match Some(step(None)).filter(|it| *it != Step::Ask).unwrap_or_else(|| step(Some(&running)))
        {
            Step::Follow { lineage, shared } => {
                for index in (1..=BLOCKS).filter(|it| *it > shared) {
                    let term = std::mem::take(&mut self.records[index as usize]);
                    self.aside.extend((term > 0).then_some(Position { term, index }));
                }
                self.noted = History(lineage.0.iter().map(|it| (it.kept, it.stamp.0)).collect());
                true
            }
            step => step == Step::Keep,
        }
    }

    fn report(&self) -> consensus::Report {
        let runs = (1..=BLOCKS).filter(|it| self.records[*it as usize] > 0).map(|it| (it - 1, it));
        let runs = Vec::from_iter(runs);
        let last = runs.last().map_or(0, |it| it.1).max(self.executed);
        let [log, records] = [self.stored, self.executed].map(|it| self.history.at(it));
        for_consensus(&kept(log, records, &Coverage::new(0, runs, last)))
    }
}

/// How many blocks there may be, and how many of each fault may still happen.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Faults {
    blocks: u64,
    lost_disks: u8,
    restarts: u8,
    restores: u8,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    history: History,
    head: u64,
    purged: u64,
    held: Vec<u64>,
    /// The snapshot of the last restore, and the block until which it is kept.
    base: Option<(u64, Position)>,
    reports: Observers,
    observers: [Observer; 2],
    /// The histories that restores have given up, and their last blocks.
    backups: Vec<(History, u64)>,
    faults: Faults,
    /// The blocks that were lost for one of the stated causes, as bits.
    excused: u8,
}

type MayDrop = fn(&Observers, u64, Position, u64) -> bool;

impl World {
    fn has_entry(&self, index: u64) -> bool {
        self.held.contains(&index) || index > self.purged
    }

    /// The blocks that have no record and can get none, as bits. They include the next, which is yet to come.
    fn lost(&self) -> u8 {
        let can_make = |it: &Observer, block: u64| {
            let is_own =
                |index| index <= it.stored && it.history.at(index) == self.history.at(index);
            let leads_there =
                (it.snapshot + 1..=block).all(|index| is_own(index) || self.has_entry(index));
            it.executed < block && is_own(it.stored.min(block)) && leads_there
        };
        let follows_base = |block| {
            self.base.is_some_and(|(base, _)| {
                base < block && (base + 1..=block).all(|it| self.has_entry(it))
            })
        };
        let is_safe = |block: &u64| {
            let at = self.history.at(*block);
            let is_recorded = |it: &Observer| it.has(at) || it.aside.contains(&at);
            follows_base(*block)
                || self.observers.iter().any(|it| is_recorded(it) || can_make(it, *block))
        };
        (1..=self.head + 1).filter(|it| !is_safe(it)).map(|block| 1 << block).sum()
    }

    fn then(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    /// A change that is allowed to lose records.
    fn excusing(&self, change: impl FnOnce(&mut Self)) -> Self {
        self.then(change).then(|it| it.excused |= it.lost())
    }

    /// Whether an observer has come further than it has reported.
    fn has_news(&self) -> bool {
        let mut latest = self.reports.clone();
        KEYS.iter().zip(&self.observers).for_each(|(key, it)| latest.hear(*key, it.report()));
        latest.passed() > self.reports.passed()
    }

    fn steps_of_replicas(&self, may_drop: MayDrop, steps: &mut Vec<(&'static str, Self)>) {
        if self.head < self.faults.blocks {
            let commit = |it: &mut Self| it.head += 1;
            let is_excused = self.excused >> (self.head + 1) > 0;
            steps.push((
                "commit",
                if is_excused { self.excusing(commit) } else { self.then(commit) },
            ));
        }
        let passed = self.reports.passed().expect("two are listed");
        // An observer that has executed an entry asks for it again, which this leaves out.
        let is_spent = |index| {
            self.history.at(index) <= passed && self.base.is_none_or(|(base, _)| index <= base)
        };
        let next = self.purged + 1;
        if self.base.is_some_and(|(_, until)| until <= passed) {
            steps.push(("free the base", self.then(|it| it.base = None)));
        } else if self.held.first().is_some_and(|it| is_spent(*it)) {
            steps.push(("free", self.then(|it| _ = it.held.remove(0))));
        } else if next <= self.head && is_spent(next) {
            steps.push(("purge", self.then(|it| it.purged = next)));
        } else if next <= self.head && self.held.len() < HELD_MAX {
            steps.push(("hold", self.then(|it| it.held.push(next)).then(|it| it.purged = next)));
        } else if next <= self.head {
            let (oldest, end) =
                (self.held[0], (self.held[0]..=self.head).find(|it| !self.has_entry(*it)));
            let reach = end.map_or(u64::MAX, |it| it - 1);
            steps.push(match self.base {
                Some((base, until)) if self.reports.have_recorded(base, until, reach) => {
                    ("drop the base", self.then(|it| it.base = None))
                }
                None if may_drop(&self.reports, oldest - 1, self.history.at(oldest), reach) => {
                    // A report does not show log that has no records yet. Such a drop is counted as a failure.
                    let is_ahead = |it: &Observer| it.stored > it.executed;
                    let is_counted =
                        !self.reports.have_recorded(oldest - 1, self.history.at(oldest), reach)
                            && (self.observers.iter().any(is_ahead) || self.has_news());
                    let drop = |it: &mut Self| _ = it.held.remove(0);
                    ("drop", if is_counted { self.excusing(drop) } else { self.then(drop) })
                }
                _ => ("let go", self.excusing(|it| it.purged = next)),
            });
        }
    }

    fn restores(&self, steps: &mut Vec<(&'static str, Self)>) {
        let backups = [self.backups.clone(), vec![(self.history.clone(), self.head)]].concat();
        for (history, head) in backups.iter().filter(|_| self.faults.restores > 0) {
            for (kept, behind) in
                (1..=(*head).min(self.faults.blocks - 1)).flat_map(|it| [(it, 0), (it, 1)])
            {
                let restored = self.excusing(|it| {
                    let term = 1 + backups.len() as u64;
                    it.history = History([history.through(kept).0, vec![(kept, term)]].concat());
                    (it.head, it.purged, it.held) = (kept + 1, kept - behind, vec![]);
                    it.base = Some((it.purged, it.history.at(it.head)));
                    (it.reports, it.backups) = (Observers::new(KEYS.into()), backups.clone());
                    it.excused &= (2 << kept) - 1;
                    it.faults.restores -= 1;
                });
                steps.push(("restore", restored));
            }
        }
    }

    fn steps_of_observer(&self, place: usize, steps: &mut Vec<(&'static str, Self)>) {
        let (own, ledger) = (&self.observers[place], &self.history);
        let change =
            |change: &dyn Fn(&mut Observer)| self.then(|it| change(&mut it.observers[place]));
        let tell = |it: &mut Self| it.reports.hear(KEYS[place], it.observers[place].report());
        let seed = |it: &mut Observer, index| {
            it.seed(ledger, index);
            it.judge(index, ledger);
        };
        steps.push(("report", self.then(tell)));
        let is_current =
            own.history.at(own.stored) == ledger.at(own.stored) && own.stored <= self.head;
        if is_current && own.stored < self.head && self.has_entry(own.stored + 1) {
            let store = |it: &mut Observer| {
                (it.history, it.stored) = (ledger.through(it.stored + 1), it.stored + 1)
            };
            steps.push(("store", change(&store)));
        } else if own.executed == own.stored && (!is_current || own.stored < self.head) {
            let base = self.base.map(|it| it.0).filter(|it| !is_current || *it > own.stored);
            steps.push(("take a seed", change(&|it| seed(it, base.unwrap_or(self.head)))));
        }
        if own.executed < own.stored {
            let execute = |it: &mut Observer| {
                it.executed += 1;
                if it.judge(it.executed, ledger) {
                    it.records[it.executed as usize] = it.history.at(it.executed).term;
                }
            };
            steps.push(("execute", change(&execute)));
        }
        let other = &self.observers[1 - place];
        let fetch = |it: &mut Observer| {
            (1..=it.executed as usize)
                .for_each(|at| it.records[at] = it.records[at].max(other.records[at]));
        };
        if own.noted == other.noted {
            steps.push(("fetch", change(&fetch)));
        }
        if self.faults.restarts > 0 {
            steps.push(("take a snapshot", change(&|it| it.snapshot = it.executed)));
            let restart = |it: &mut Observer| {
                it.executed = it.snapshot;
                it.judge(it.executed, ledger);
            };
            steps.push(("restart", change(&restart).then(|it| it.faults.restarts -= 1)));
        }
        for keeps_records in [false, true].into_iter().filter(|_| self.faults.lost_disks > 0) {
            let spoiled = self.excusing(|it| {
                it.faults.lost_disks -= 1;
                it.observers[place] = if keeps_records { own.clone() } else { Observer::default() };
                seed(&mut it.observers[place], self.base.map_or(self.head, |it| it.0));
                tell(it);
            });
            steps.push((if keeps_records { "lose the copy" } else { "lose the disk" }, spoiled));
        }
    }

    fn fault(&self) -> Option<&'static str> {
        let is_mixed = |it: &Observer| {
            (1..=BLOCKS).any(|block| it.records[block as usize] > 0 && !it.has(it.noted.at(block)))
        };
        let is_current = |at: &Position| *at == self.history.at(at.index);
        let has_cut_too_much = self.backups.len() < 2
            && self.observers.iter().any(|it| it.aside.iter().any(is_current));
        [
            (self.lost() & !self.excused != 0, "a record is lost"),
            (self.observers.iter().any(is_mixed), "records are of two histories"),
            (has_cut_too_much, "a record of the running ledger is set aside"),
        ]
        .into_iter()
        .find_map(|(is_so, what)| is_so.then_some(what))
    }
}

/// The number of states, or the shortest way to a fault.
fn search(faults: Faults, may_drop: MayDrop) -> Result<usize, String> {
    let first = World { faults, reports: Observers::new(KEYS.into()), ..World::default() };
    let (mut seen, mut queue) = (HashSet::from([first.clone()]), VecDeque::from([(first, 0)]));
    let mut paths = vec![(0, "")];
    while let Some((world, number)) = queue.pop_front() {
        if let Some(fault) = world.fault() {
            let back = std::iter::successors(Some(number), |it: &usize| Some(paths[*it].0));
            let mut path = Vec::from_iter(back.take_while(|it| *it > 0).map(|it| paths[it].1));
            path.reverse();
            return Err(format!("{fault}: {}", path.join(", ")));
        }
        let mut steps = vec![];
        world.steps_of_replicas(may_drop, &mut steps);
        world.restores(&mut steps);
        (0..2).for_each(|place| world.steps_of_observer(place, &mut steps));
        for (name, mut next) in steps {
            next.excused &= next.lost() | ((2 << next.head) - 1);
            if seen.insert(next.clone()) {
                queue.push_back((next, paths.len()));
                paths.push((number, name));
            }
        }
    }
    Ok(seen.len())
}

fn holds(blocks: u64, lost_disks: u8, restarts: u8, restores: u8) {
    let states =
        search(Faults { blocks, lost_disks, restarts, restores }, Observers::may_drop).unwrap();
    println!("{states} states");
    assert!(states > 10_000);
}

#[test]
fn no_order_of_events_loses_a_record_when_an_observer_loses_its_disk() {
    holds(4, 1, 0, 0);
}

#[test]
fn no_order_of_events_loses_a_record_around_a_restore() {
    holds(3, 0, 0, 1);
}

#[test]
#[ignore = "takes minutes"]
fn no_order_of_events_loses_a_record_with_restarts_and_two_restores() {
    holds(3, 1, 1, 0);
    holds(3, 0, 1, 1);
    holds(3, 1, 0, 1);
    holds(3, 0, 0, 2);
}

#[test]
fn the_search_finds_a_loss_if_a_report_counts_for_blocks_that_were_skipped() {
    let faults = Faults { blocks: BLOCKS, lost_disks: 1, ..Faults::default() };
    let covers_only_these: MayDrop = |it, after, last, _| it.have_recorded(after, last, after + 1);
    assert!(search(faults, covers_only_these).unwrap_err().starts_with("a record is lost"));
}
