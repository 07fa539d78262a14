//! Who holds each seat, and in which incarnation, as far as this replica knows.
//!
//! Knowledge only grows: for each seat the highest generation wins, whether it comes from the
//! configuration, the ledger, the log or a peer. A replaced holder is never listened to again.
//! Peers are told only what a restart would not forget.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use host::tls::{Identity, PublicKey};
use tokio::sync::watch;
use tokio::time::Instant;

use super::KEEPALIVE;
use super::protocol::{ActiveVersion, Hello};
use crate::disk::memo::Memo;
use crate::format::{Claim, Incarnation, Incarnations};
use crate::{Config, Member, SEATS, Seat};

#[derive(Clone)]
pub(crate) struct Roster {
    config: Arc<Config>,
    known: watch::Sender<Memo>,
    /// As much of that as is on disk or in the configuration.
    recorded: watch::Sender<Memo>,
    /// What peers are told. It changes before `recorded` does.
    greeting: watch::Sender<Hello>,
    /// The seats that have said that this replica's own belongs to another.
    aware: watch::Sender<BTreeSet<Seat>>,
    /// When each peer last greeted this replica.
    greeted_at: watch::Sender<BTreeMap<Seat, Instant>>,
}

impl Roster {
    pub fn new(config: Arc<Config>, mut recalled: Memo) -> Self {
        for (holder, listed) in recalled.members.iter_mut().zip(&config.members) {
            if holder.generation <= listed.generation {
                holder.clone_from(listed);
            }
        }
        let [known, recorded] = [(); 2].map(|()| watch::Sender::new(recalled.clone()));
        let greeting = watch::Sender::new(Hello {
            version: ActiveVersion::OLDEST,
            group: config.running_group(),
            seat: config.seat,
            claim: None,
            members: recalled.members,
            incarnations: recalled.incarnations,
            admitted: recalled.admitted,
        });
        let (aware, greeted_at) = Default::default();
        Self { known, recorded, greeting, aware, greeted_at, config }
    }

    pub fn seat(&self) -> Seat {
        self.config.seat
    }

    pub fn identity(&self) -> &Identity {
        &self.config.identity
    }

    pub fn members(&self) -> [Member; SEATS] {
        self.known.borrow().members.clone()
    }

    pub fn watch(&self) -> watch::Receiver<Memo> {
        self.known.subscribe()
    }

    pub fn holder(&self, seat: Seat) -> Member {
        self.known.borrow().members[usize::from(seat)].clone()
    }

    pub fn recorded(&self) -> Memo {
        self.recorded.borrow().clone()
    }

    pub fn set_recorded(&self, memo: Memo) {
        self.greeting.send_modify(|hello| {
            (hello.members, hello.incarnations) = (memo.members.clone(), memo.incarnations);
            hello.admitted = memo.admitted;
        });
        self.recorded.send_replace(memo);
    }

    /// Waits until all that is known now has been recorded.
    pub async fn all_recorded(&self) {
        let known = self.known.borrow().clone();
        drop(self.recorded.subscribe().wait_for(|recorded| recorded.covers(&known)).await);
    }

    /// Waits until a majority has recorded that this replica is replaced.
    pub async fn replacement_known(&self) {
        drop(self.aware.subscribe().wait_for(|seats| seats.len() > SEATS / 2).await);
    }

    pub fn learn(&self, seat: Seat, member: &Member) {
        self.known.send_if_modified(|known| match known.members.get_mut(usize::from(seat)) {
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
        let is_replaced = |known: &Memo| known.members[usize::from(seat)].generation > generation;
        drop(self.watch().wait_for(is_replaced).await);
    }

    /// Waits until this replica's own seat belongs to another key.
    pub async fn unseated(&self) {
        let (seat, key) = (usize::from(self.seat()), self.identity().public_key());
        drop(self.watch().wait_for(|known| known.members[seat].key != key).await);
    }

    /// This replica's generation. It never answers once the seat belongs to another key.
    pub async fn own_generation(&self) -> u64 {
        let holder = self.holder(self.seat());
        if holder.key != self.identity().public_key() {
            std::future::pending().await
        }
        holder.generation
    }

    /// The latest incarnation of `seat`.
    pub fn incarnation(&self, seat: Seat) -> Incarnation {
        self.known.borrow().incarnations[usize::from(seat)]
    }

    pub fn incarnations(&self) -> Incarnations {
        self.known.borrow().incarnations
    }

    /// Whether a process that makes this claim speaks for `seat`.
    pub fn is_latest(&self, seat: Seat, claim: Claim) -> bool {
        claim == Some(self.incarnation(seat))
    }

    /// Waits until it does not.
    pub async fn fenced(&self, seat: Seat, claim: Claim) {
        let is_fenced = |known: &Memo| claim != Some(known.incarnations[usize::from(seat)]);
        drop(self.watch().wait_for(is_fenced).await);
    }

    /// Sets the incarnation that this process speaks for.
    pub fn claim(&self, claim: Claim) {
        self.greeting.send_modify(|hello| hello.claim = claim);
    }

    pub fn learn_incarnation(&self, seat: Seat, incarnation: Incarnation) {
        self.known.send_if_modified(|known| {
            let latest = &mut known.incarnations[usize::from(seat)];
            std::mem::replace(latest, incarnation.max(*latest)) < incarnation
        });
    }

    /// Learns what a peer or an earlier memo knows of all five seats.
    pub fn learn_seats(
        &self,
        members: &[Member; SEATS],
        latest: Incarnations,
        admitted: Incarnations,
    ) {
        (0..).zip(members).for_each(|(seat, member)| self.learn(seat, member));
        (0..).zip(latest).for_each(|(seat, incarnation)| self.learn_incarnation(seat, incarnation));
        self.known.send_if_modified(|known| {
            let merged = std::array::from_fn(|seat| known.admitted[seat].max(admitted[seat]));
            std::mem::replace(&mut known.admitted, merged) != merged
        });
    }

    /// Learns that `incarnation` had its floor in this folder.
    pub fn learn_own_admitted(&self, incarnation: Incarnation) {
        self.known.send_modify(|known| known.own_admitted = known.own_admitted.max(incarnation));
    }

    /// Makes this folder that of `incarnation`, and waits until that is recorded.
    pub async fn become_incarnation(&self, incarnation: Incarnation) {
        self.known.send_modify(|known| known.own = Some(incarnation));
        drop(self.recorded.subscribe().wait_for(|memo| memo.own == Some(incarnation)).await);
    }

    /// Notes that this folder's incarnation has a floor, and waits until that is recorded.
    pub async fn admit(&self) {
        self.known.send_modify(|known| {
            known.own_admitted = known.own.expect("a floor follows an incarnation");
            let latest = &mut known.admitted[usize::from(self.seat())];
            *latest = known.own_admitted.max(*latest);
        });
        self.all_recorded().await;
    }

    /// Whether this replica has had a floor in another folder since it last had one in this.
    pub fn is_admitted_elsewhere(&self) -> bool {
        let known = self.known.borrow();
        known.admitted[usize::from(self.seat())] > known.own_admitted
    }

    /// Whether this folder, which is superseded, may lack what the replica acknowledged from another.
    ///
    /// It does not if it has only forgotten its incarnation, or if the other never got a floor. A
    /// folder whose own floor was never recorded, as before version 3, cannot tell the latter.
    pub fn may_lack_writes(&self) -> bool {
        let Memo { own, own_admitted, .. } = self.recorded();
        own.is_some_and(|own| {
            own == Incarnation::default() || own != own_admitted || self.is_admitted_elsewhere()
        })
    }

    /// Whether this replica has rejoined with another folder since it last did with this one.
    pub fn is_superseded(&self) -> bool {
        self.known.borrow().is_superseded(self.seat())
    }

    pub async fn superseded(&self) {
        drop(self.watch().wait_for(|known| known.is_superseded(self.seat())).await);
    }

    /// Fails unless `key` holds `seat`.
    pub fn confirm(&self, seat: Seat, key: PublicKey) -> io::Result<()> {
        match self.known.borrow().members.get(usize::from(seat)) {
            Some(holder) if holder.key == key => Ok(()),
            _ => Err(denied(format!("its key does not hold seat {seat}"))),
        }
    }

    /// The version that this replica greets with.
    pub fn version(&self) -> ActiveVersion {
        self.greeting.borrow().version
    }

    pub fn set_version(&self, version: ActiveVersion) {
        self.greeting
            .send_if_modified(|hello| std::mem::replace(&mut hello.version, version) != version);
    }

    pub fn greetings(&self) -> Greetings {
        Greetings(self.greeting.subscribe())
    }

    /// Waits until this many peers are in touch at once. Each greets once a `KEEPALIVE`.
    pub async fn greeted_by(&self, peers: usize) {
        let is_recent = |at: &&Instant| at.elapsed() < 2 * KEEPALIVE;
        let mut greetings = self.greeted_at.subscribe();
        drop(greetings.wait_for(|at| at.values().filter(is_recent).count() >= peers).await);
    }

    /// Checks the greeting of whoever proved `key`, and learns from it.
    pub fn greeted(&self, hello: &Hello, key: PublicKey) -> io::Result<()> {
        if hello.group != self.greeting.borrow().group {
            return Err(denied(format!("it belongs to {:?}", hello.group)));
        }
        self.confirm(hello.seat, key)?;
        self.learn_seats(&hello.members, hello.incarnations, hello.admitted);
        hello.claim.into_iter().for_each(|claim| self.learn_incarnation(hello.seat, claim));
        if hello.seat != self.seat() {
            self.greeted_at.send_modify(|at| _ = at.insert(hello.seat, Instant::now()));
        }
        let own = usize::from(self.seat());
        if hello.members[own].generation > self.config.members[own].generation {
            self.aware.send_if_modified(|seats| seats.insert(hello.seat));
        }
        Ok(())
    }
}

/// The greetings for one connection.
pub(crate) struct Greetings(watch::Receiver<Hello>);

impl Greetings {
    pub fn current(&mut self) -> Box<Hello> {
        Box::new(self.0.borrow_and_update().clone())
    }

    /// The greeting, if it has changed since it was last taken. It must precede any other frame.
    pub fn news(&mut self) -> Option<Box<Hello>> {
        self.0.has_changed().is_ok_and(|changed| changed).then(|| self.current())
    }

    /// Waits until it has changed.
    pub async fn next(&mut self) -> Box<Hello> {
        self.0.changed().await.expect("each connection holds the roster");
        self.current()
    }
}

pub(crate) fn denied(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}
