//! Keeps the published [`Status`] in step with this replica's votes.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::format::Ballot;
use crate::{Readiness, Seat, Status};

pub(crate) struct Role {
    seat: Seat,
    status: watch::Sender<Status>,
    /// The term that this replica won and has not given up. Held while `status` changes.
    won: Mutex<Option<u64>>,
    applied_term: AtomicU64,
}

impl Role {
    pub fn new(seat: Seat) -> Self {
        Self {
            seat,
            status: watch::Sender::default(),
            won: Mutex::default(),
            applied_term: 0.into(),
        }
    }

    pub fn watch(&self) -> watch::Receiver<Status> {
        self.status.subscribe()
    }

    pub fn status(&self) -> watch::Ref<'_, Status> {
        self.status.borrow()
    }

    pub fn won(&self) -> Option<u64> {
        *self.won.lock()
    }

    /// The term of the last entry that went to the state machine since Raft started.
    pub fn applied_term(&self) -> u64 {
        self.applied_term.load(Ordering::Relaxed)
    }

    /// Raft is about to save this vote.
    pub fn voted(&self, ballot: Ballot) {
        let leader = ballot.elected.then_some(ballot.seat as Seat);
        if let Some(leader) = leader {
            tracing::info!(term = ballot.term, leader, "a leader was elected");
        }
        self.change(|status, won| {
            *won = (leader == Some(self.seat)).then_some(ballot.term);
            (status.term, status.leader, status.leading) = (ballot.term, leader, None);
        });
    }

    /// An entry of `term` went to the state machine.
    pub fn applied(&self, term: u64) {
        self.applied_term.store(term, Ordering::Relaxed);
        self.change(|status, won| {
            if *won == Some(term) {
                status.leading = Some(term);
            }
        });
    }

    /// Gives up `term` for good, and tells whether this replica still held it.
    pub fn resign(&self, term: u64) -> bool {
        self.change(|status, won| {
            let held = won.take_if(|won| *won == term).is_some();
            if held {
                (status.leader, status.leading) = (None, None);
            }
            held
        })
    }

    /// Shows `leader` as the leader of `term`, unless a later term has begun.
    pub fn heard(&self, term: u64, leader: Seat) {
        self.change(|status, _| {
            if status.term == term {
                status.leader = Some(leader);
            }
        });
    }

    /// The leader has fallen silent.
    pub fn lost(&self, leader: Seat) {
        self.change(|status, _| status.leader = status.leader.filter(|&seat| seat != leader));
    }

    pub fn stand(&self, readiness: Readiness) {
        self.change(|status, _| status.readiness = readiness);
    }

    /// Raft is not running: this replica knows only the term on its disk.
    pub fn reset(&self, readiness: Readiness, term: u64) {
        self.applied_term.store(0, Ordering::Relaxed);
        self.change(|status, won| {
            *won = None;
            *status = Status { readiness, term, leader: None, leading: None };
        });
    }

    fn change<T>(&self, edit: impl FnOnce(&mut Status, &mut Option<u64>) -> T) -> T {
        let mut won = self.won.lock();
        let mut next = self.status.borrow().clone();
        let result = edit(&mut next, &mut won);
        if next.readiness != self.status.borrow().readiness {
            tracing::info!(readiness = ?next.readiness, "this replica's standing changed");
        }
        if next != *self.status.borrow() {
            self.status.send_replace(next);
        }
        result
    }
}
