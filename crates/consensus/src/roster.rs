//! Who holds each seat, as far as this replica knows.
//!
//! Knowledge only grows: for each seat the highest generation wins, whether it comes from the
//! configuration, the ledger, the log or a peer. A replaced holder is never listened to again.
//! Peers are told only what a restart would not forget.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use host::tls::{Identity, PublicKey};
use tokio::sync::watch;

use crate::net::protocol::{Hello, VERSION};
use crate::{Config, Member, SEATS, Seat};

#[derive(Clone)]
pub(crate) struct Roster {
    config: Arc<Config>,
    members: watch::Sender<[Member; SEATS]>,
    /// As much of that as is on disk or in the configuration.
    recorded: watch::Sender<[Member; SEATS]>,
    /// The seats that have said that this replica's own belongs to another.
    aware: watch::Sender<BTreeSet<Seat>>,
}

impl Roster {
    pub fn new(config: Arc<Config>) -> Self {
        let [members, recorded] = [(); 2].map(|()| watch::Sender::new(config.members.clone()));
        Self { members, recorded, aware: watch::Sender::default(), config }
    }

    pub fn seat(&self) -> Seat {
        self.config.seat
    }

    pub fn identity(&self) -> &Identity {
        &self.config.identity
    }

    pub fn members(&self) -> [Member; SEATS] {
        self.members.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<[Member; SEATS]> {
        self.members.subscribe()
    }

    pub fn holder(&self, seat: Seat) -> Member {
        self.members.borrow()[usize::from(seat)].clone()
    }

    pub fn recorded(&self) -> [Member; SEATS] {
        self.recorded.borrow().clone()
    }

    pub fn set_recorded(&self, members: [Member; SEATS]) {
        self.recorded.send_replace(members);
    }

    /// Waits until all that is known now has been recorded.
    pub async fn all_recorded(&self) {
        let known = self.members().map(|member| member.generation);
        let covers =
            |all: &[Member; SEATS]| all.iter().zip(known).all(|(it, at)| it.generation >= at);
        drop(self.recorded.subscribe().wait_for(covers).await);
    }

    /// Waits until a greeting would name a later holder of this replica's own seat than it does now.
    pub async fn own_seat_passes(&self) {
        let own = |members: &[Member; SEATS]| members[usize::from(self.seat())].generation;
        let before = own(&self.recorded());
        drop(self.recorded.subscribe().wait_for(|members| own(members) > before).await);
    }

    /// Waits until a majority has recorded that this replica is replaced.
    pub async fn replacement_known(&self) {
        drop(self.aware.subscribe().wait_for(|seats| seats.len() > SEATS / 2).await);
    }

    pub fn learn(&self, seat: Seat, member: &Member) {
        self.members.send_if_modified(|members| match members.get_mut(usize::from(seat)) {
            Some(holder) if holder.generation < member.generation => {
                tracing::info!(seat, member.generation, member.address, "a seat has a new holder");
                *holder = member.clone();
                true
            }
            _ => false,
        });
    }

    /// Waits until `seat` has a holder later than `generation`.
    pub async fn replaced(&self, seat: Seat, generation: u64) {
        let mut members = self.watch();
        drop(members.wait_for(|members| members[usize::from(seat)].generation > generation).await);
    }

    /// Waits until this replica's own seat belongs to another key.
    pub async fn unseated(&self) {
        let (seat, key) = (usize::from(self.seat()), self.identity().public_key());
        drop(self.watch().wait_for(|members| members[seat].key != key).await);
    }

    /// Fails unless `key` holds `seat`.
    pub fn confirm(&self, seat: Seat, key: PublicKey) -> io::Result<()> {
        match self.members.borrow().get(usize::from(seat)) {
            Some(holder) if holder.key == key => Ok(()),
            _ => Err(denied(format!("its key does not hold seat {seat}"))),
        }
    }

    pub fn hello(&self) -> Hello {
        let group = self.config.group.clone();
        Hello { version: VERSION, group, seat: self.seat(), members: self.recorded() }
    }

    /// Checks the greeting of whoever proved `key`, and learns from it.
    pub fn greeted(&self, hello: &Hello, key: PublicKey) -> io::Result<()> {
        if hello.version != VERSION {
            return Err(denied(format!("it speaks version {}, not {VERSION}", hello.version)));
        }
        if hello.group != self.config.group {
            return Err(denied(format!("it belongs to {:?}", hello.group)));
        }
        self.confirm(hello.seat, key)?;
        (0..).zip(&hello.members).for_each(|(seat, member)| self.learn(seat, member));
        let own = usize::from(self.seat());
        if hello.members[own].generation > self.config.members[own].generation {
            self.aware.send_if_modified(|seats| seats.insert(hello.seat));
        }
        Ok(())
    }
}

fn denied(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}
