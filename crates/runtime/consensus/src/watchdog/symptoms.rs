//! What one round of the watchdog shows to be wrong on the leader's own side, and who could do better.

use super::{Health, Probes, Vitals};
use crate::node::Node;
use crate::{Position, Progress, SEATS, Seat};

const MAJORITY: usize = SEATS / 2 + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Symptom {
    #[error("its blocks do not reach the followers that wait for them")]
    Undelivered,
    #[error("its execution stands still or falls behind")]
    Unexecuted,
    #[error("its execution waits for its own records, feeds or signatures")]
    Clogged,
    #[error("it cuts no blocks")]
    NoBlocks,
    #[error("its followers cannot connect to it")]
    Unheard,
    #[error("clients reach its followers, and do not reach it")]
    Unreached,
    #[error("some clients reach only its followers")]
    Missed,
    #[error("a replica that is rejoining gets no floor from it")]
    NoFloor,
    #[error("it loses large packets")]
    Narrow,
    #[error("it certifies nothing, and a follower reaches a replica that it cannot")]
    CutOff,
}

const SYMPTOMS: [Symptom; 10] = {
    use Symptom::*;
    [
        Undelivered,
        Unexecuted,
        Clogged,
        NoBlocks,
        Unheard,
        Unreached,
        Missed,
        NoFloor,
        Narrow,
        CutOff,
    ]
};

/// What a leader sees of itself at one moment.
#[derive(Clone, Default)]
pub(super) struct Own {
    seat: Seat,
    term: u64,
    progress: Progress,
    vitals: Option<Vitals>,
    /// How many followers it has heard since the last reading, on connections that they dialled.
    heard: usize,
    unanswered_probes: [bool; SEATS],
}

impl Own {
    pub fn read(node: &Node, term: u64, probes: &Probes) -> Self {
        let (vitals, heard) = (node.signs.vitals(), node.signs.take_heard());
        let (progress, unanswered_probes) = (node.progress(), probes.unanswered());
        Self { seat: node.config.seat, term, progress, vitals, heard, unanswered_probes }
    }
}

/// Two successive readings, and the answers that followed the second.
#[derive(Default)]
pub(super) struct Round {
    pub before: Own,
    pub now: Own,
    pub followers: Vec<(Seat, Health)>,
    /// Those of them that reach a replica which the leader cannot, if it [may be cut off](Self::may_be_cut_off).
    pub better_placed: Vec<Seat>,
    /// Whether this round looks for clients that miss the leader, of which it sees no sign itself.
    pub seeks_clients: bool,
}

impl Round {
    /// Whether there is any reason to ask the followers.
    pub fn is_suspect(&self) -> bool {
        SYMPTOMS.into_iter().any(|symptom| self.stands_still(symptom))
    }

    /// Whether it may lack a disk or a link key that it cannot reach.
    pub fn may_be_cut_off(&self) -> bool {
        self.stands_still(Symptom::CutOff) && self.followers.len() < SEATS - 1
    }

    pub fn symptoms(&self) -> impl Iterator<Item = Symptom> {
        SYMPTOMS.into_iter().filter(|&it| self.stands_still(it) && self.is_own_fault(it))
    }

    /// A follower that is fit and could do better, and as a rule the one with the longest log.
    pub fn successor(&self, symptom: Symptom) -> Option<Seat> {
        let able = self.followers().filter(|(_, it)| it.is_fit() && self.does_better(it, symptom));
        // One that is appending may share a hang with the leader, or have a hung disk of its own.
        let able = able.filter(|(seat, it)| {
            symptom != Symptom::CutOff || (self.better_placed.contains(seat) && !it.is_appending)
        });
        let chosen = match symptom {
            // Nobody sits out for this, so the seats take turns until one is missed by no client.
            Symptom::Missed => {
                able.min_by_key(|(seat, it)| (it.sits_out, *seat < self.now.seat, *seat))
            }
            _ => able.max_by_key(|(seat, it)| (!it.sits_out, it.last, *seat)),
        };
        chosen.map(|(seat, _)| *seat)
    }

    fn followers(&self) -> impl Iterator<Item = &(Seat, Health)> {
        self.followers.iter().filter(|(_, it)| it.term == self.now.term && !it.awaits_floor)
    }

    fn stands_still(&self, symptom: Symptom) -> bool {
        let (before, now) = (&self.before.progress, &self.now.progress);
        // The vitals, unless something has been executed since the last reading.
        let executed_before = self.before.vitals.map(|it| it.executed);
        let idle = self.now.vitals.filter(|it| Some(it.executed) == executed_before);
        match symptom {
            Symptom::Undelivered => {
                now.committed_index == before.committed_index
                    && before.committed_index < before.last_index
            }
            Symptom::Unexecuted => {
                idle.is_some_and(|it| it.executed < before.last_index)
                    || self.now.vitals.is_some_and(|it| it.executed < before.committed_index)
            }
            Symptom::Clogged => idle.is_some_and(|it| it.backlog_percent == 100),
            Symptom::NoBlocks => idle.is_some_and(|it| it.executed >= now.last_index),
            Symptom::Unheard => self.now.heard < MAJORITY - 1,
            Symptom::Unreached => self.now.vitals.is_some_and(|it| !it.has_relay_calls),
            Symptom::Missed => self.seeks_clients,
            Symptom::NoFloor => (before.matched.iter().zip(&now.matched))
                .any(|(before, matched)| matched == before && *matched < Some(now.committed_index)),
            Symptom::Narrow => {
                self.now.unanswered_probes.iter().filter(|it| **it).count() >= MAJORITY
            }
            Symptom::CutOff => (self.before.vitals.zip(self.now.vitals))
                .is_some_and(|(before, now)| now.certified == before.certified),
        }
    }

    fn is_own_fault(&self, symptom: Symptom) -> bool {
        match symptom {
            // Fewer could not elect one of themselves against a longer log.
            Symptom::Undelivered => self.followers().count() >= MAJORITY && self.starves_a_commit(),
            Symptom::Unheard => self.followers().count() >= MAJORITY - 1,
            Symptom::Missed => {
                self.followers()
                    .filter(|(_, it)| it.vitals.is_some_and(|it| it.has_relay_calls))
                    .count()
                    >= MAJORITY - 1
            }
            Symptom::NoFloor => {
                self.followers().count() >= MAJORITY - 1
                    && self.followers.iter().any(|(_, it)| it.awaits_floor)
            }
            Symptom::Narrow => {
                let is_out = |seat: Seat| self.now.unanswered_probes[usize::from(seat)];
                self.followers().filter(|(seat, _)| is_out(*seat)).count() >= MAJORITY
            }
            Symptom::CutOff => !self.better_placed.is_empty(),
            _ => self.followers().any(|(_, it)| self.does_better(it, symptom)),
        }
    }

    /// Whether the next entry would commit if it reached the followers whose disks are idle.
    fn starves_a_commit(&self) -> bool {
        let Own { seat, term, progress, .. } = &self.now;
        let next = Position { term: *term, index: progress.committed_index + 1 };
        let has_synced = |matched: &Option<u64>| *matched >= Some(next.index);
        let is_own_disk_done = progress.matched.get(usize::from(*seat)).is_some_and(has_synced);
        // One that is further behind may be fetching a snapshot, unless that waits for this disk.
        let is_due = |it: &Health| {
            !is_own_disk_done || it.last.is_some_and(|last| last.index >= progress.committed_index)
        };
        let is_starved = |it: &Health| !it.is_appending && it.last < Some(next) && is_due(it);
        let starved = self.followers().filter(|(_, it)| is_starved(it)).count();
        let synced = progress.matched.iter().filter(|it| has_synced(it)).count();
        starved > 0 && starved + synced >= MAJORITY
    }

    fn does_better(&self, follower: &Health, symptom: Symptom) -> bool {
        let (Some(own), Some(theirs)) = (self.now.vitals, follower.vitals) else {
            return self.now.vitals.is_none();
        };
        theirs.executed >= self.before.progress.committed_index
            && match symptom {
                // Until the term's first entry commits, a follower may just know of more commits.
                Symptom::Unexecuted | Symptom::Clogged => {
                    follower.applied_term == self.now.term && theirs.executed > own.executed
                }
                // A winner can cut none until its vote is synced and its first entry has committed.
                Symptom::NoBlocks => follower.applied_term == self.now.term,
                Symptom::Unreached => {
                    !follower.sits_out
                        && (theirs.has_relay_calls || (theirs.has_commands && !own.has_commands))
                }
                Symptom::Missed => theirs.has_relay_calls,
                _ => true,
            }
    }
}
