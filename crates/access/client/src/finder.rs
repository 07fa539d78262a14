//! Finds a ledger's leader by asking its replicas, and keeps up with where they are.
//!
//! A leader is given up only when it resigns, its connection ends, or another replica leads in a
//! later term. Slowness alone starts a survey of the others, which costs a few bytes, and never a
//! resend. So a dead leader is left as soon as it has a successor, and a slow one is not flooded.
//!
//! A leader that cannot be reached directly is reached through one of its followers, until the direct
//! route opens again or that follower loses the leader.
//!
//! No replica is taken for the leader or a follower until three confirm that it holds its seat.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Once, OnceLock};
use std::time::Duration;

use host::Host;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::{Request, Response};
use wire::{DeploymentId, KEYS, LedgerId, ReplicaInfo, ReplicaStatus, Role, Span};

use crate::connection::OPENING_MAX;
use crate::directory::{Directory, KnownKeys, LIST_REPLICAS, replicas_in};
use crate::roster::{Holder, Roster};
use crate::{Connection, Endpoint};

/// The least time between two questions to one replica.
const SURVEY_GAP: Duration = Duration::from_millis(15);
/// The same for asking one where the others are.
const ROSTER_GAP: Duration = Duration::from_secs(1);
/// The gap between surveys while a holder waits to be confirmed.
const CONFIRMATION_GAP: Duration = Duration::from_millis(100);
/// With no replica serving for this long, they may all have been replaced.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// A question about a replica's status may take this much longer than two greetings. Its connection is
/// then replaced, since after a cut in the network TCP may not try it again for seconds.
const STATUS_TIME_SPARE: Duration = Duration::from_secs(1);
/// A leader that has left a survey unanswered for this long may be out of reach.
const UNANSWERED_MAX: Duration = Duration::from_millis(500);
/// A connection through a follower takes six round trips to open.
const DETOUR_TIME_MAX: Duration = Duration::from_secs(1);
/// How long a connection may wait in the queue at a port. A full one takes this long at 200 a second.
const QUEUED_MAX: Duration = Duration::from_secs(20);
/// How often it looks whether the replica still answers surveys.
const QUEUED_GAP: Duration = Duration::from_millis(100);
/// How often a connection through a follower tries the direct route.
pub(crate) const DIRECT_RETRY_GAP: Duration = Duration::from_secs(5);

/// A replica that said it leads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Leader {
    pub term: u64,
    pub endpoint: Endpoint,
}

/// Which ledger to greet, and from where.
#[derive(Clone)]
pub(crate) struct Dialer {
    pub host: Host,
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
}

impl Dialer {
    pub async fn open(&self, endpoint: &Endpoint) -> io::Result<Connection> {
        Connection::open(&self.host, endpoint, self.deployment, self.ledger).await
    }
}

pub(crate) struct Finder {
    known: Arc<Known>,
    surveys: watch::Sender<()>,
    started: Once,
}

struct Known {
    dialer: Dialer,
    leader: watch::Sender<Option<Leader>>,
    directory: Arc<Directory>,
    /// Changes whenever a replica says that it leads or follows.
    served: watch::Sender<()>,
    /// For each replica, why it is not the leader.
    troubles: Mutex<[Option<String>; KEYS]>,
    /// What each replica last said of itself.
    statuses: Mutex<[Option<ReplicaStatus>; KEYS]>,
    /// The connection on which each was asked.
    connections: Mutex<[Option<Connection>; KEYS]>,
    /// Since when each has been asked in vain.
    unanswered: Mutex<[Option<Instant>; KEYS]>,
    /// The term of a leader that answers surveys but not a caller's work, and how long that is believed.
    blocked: Mutex<Option<(u64, Instant)>>,
}

impl Finder {
    pub fn new(dialer: Dialer, directory: Arc<Directory>) -> Self {
        let known = Known {
            dialer,
            leader: watch::Sender::new(None),
            directory,
            served: watch::Sender::new(()),
            troubles: Mutex::default(),
            statuses: Mutex::default(),
            connections: Mutex::default(),
            unanswered: Mutex::default(),
            blocked: Mutex::default(),
        };
        Self { known: Arc::new(known), surveys: watch::Sender::new(()), started: Once::new() }
    }

    pub fn leader(&self) -> watch::Receiver<Option<Leader>> {
        self.known.leader.subscribe()
    }

    /// Connects to a replica, through a follower if it leads and is out of reach.
    pub async fn open(&self, replica: &Endpoint) -> io::Result<Connection> {
        self.known.open(replica).await
    }

    /// Waits until the direct route to a `replica` opens again, if `connection` is a detour to it.
    ///
    /// A route that was left for losing large packets is not tried, since a greeting would pass.
    pub async fn direct_route(&self, replica: &Endpoint, connection: &Connection) -> Connection {
        while connection.through().is_some() && !self.known.avoids(replica) {
            sleep(DIRECT_RETRY_GAP).await;
            let opening = self.known.dialer.open(replica);
            if let Ok(Ok(direct)) =
                timeout(UNANSWERED_MAX.max(connection.greeting_time()), opening).await
            {
                return direct;
            }
        }
        std::future::pending().await
    }

    /// Whether `connection` goes through a follower that no longer follows this `replica`.
    pub fn is_dead_end(&self, replica: &Endpoint, connection: &Connection) -> bool {
        let seat = self.endpoints().iter().position(|it| it == replica);
        seat.is_some_and(|seat| self.known.is_dead_end(seat, connection))
    }

    /// Whether the holder of `seat` is the leader, as far as is known.
    pub fn leads(&self, seat: usize) -> bool {
        let leader = self.known.leader.borrow();
        leader.as_ref().is_some_and(|it| it.endpoint == self.endpoints()[seat])
    }

    pub async fn consult(&self, known: Option<KnownKeys>) -> Vec<ReplicaInfo> {
        self.known.directory.consult(&self.known.dialer, known).await
    }

    pub async fn consult_all(&self) {
        self.known.directory.consult_all(&self.known.dialer).await
    }

    pub fn host(&self) -> &Host {
        &self.known.dialer.host
    }

    pub fn endpoints(&self) -> Vec<Endpoint> {
        self.roster().borrow().holders.iter().map(Endpoint::from).collect()
    }

    pub fn roster(&self) -> &watch::Sender<Roster> {
        self.known.roster()
    }

    pub fn server_list(&self) -> &crate::servers::ServerList {
        self.known.directory.server_list(self.known.dialer.ledger)
    }

    /// Surveys until the roster is as `wanted`.
    pub async fn survey_until(&self, wanted: impl Fn(&Roster) -> bool) {
        let mut roster = self.roster().subscribe();
        while !wanted(&roster.borrow_and_update()) {
            self.survey();
            _ = timeout(CONFIRMATION_GAP, roster.changed()).await;
        }
    }

    /// Waits until the replica at `endpoint` is known to have lost its seat.
    pub async fn unseated(&self, endpoint: &Endpoint) {
        let is_gone = |it: &Roster| it.holders.iter().all(|it| Endpoint::from(it) != *endpoint);
        _ = self.roster().subscribe().wait_for(is_gone).await;
    }

    /// Asks each replica who leads, unless it has yet to answer the last time.
    pub fn survey(&self) {
        self.started.call_once(|| {
            for seat in 0..self.endpoints().len() {
                tokio::spawn(self.known.clone().watch_seat(seat, self.surveys.subscribe()));
            }
            tokio::spawn(self.known.clone().watch_for_silence(self.surveys.subscribe()));
        });
        self.surveys.send_replace(());
    }

    /// Stops believing in `leader`, unless another has been found since.
    pub fn forget(&self, leader: &Leader) {
        self.known.leader.send_if_modified(|known| known.take_if(|it| it == leader).is_some());
    }

    /// Avoids the direct route to the present leader, for a `time`.
    pub fn miss_leader(&self, time: Duration) {
        let term = self.known.leader.borrow().as_ref().map(|it| it.term);
        *self.known.blocked.lock() = term.map(|term| (term, Instant::now() + time));
    }

    /// The seats whose replicas last said that they have `role`, and were within `lag_max` of the best.
    pub fn keeping_up(&self, role: Role, lag_max: Span) -> Vec<usize> {
        let mut statuses = self.known.statuses.lock().clone();
        let roster = self.roster().borrow();
        // A follower answers linearizable reads, so its own word is never enough.
        let is_believed = |seat| {
            roster.is_credible(seat) && (role == Role::Candidate || roster.reports().count() > 1)
        };
        (0..KEYS).filter(|seat| !is_believed(*seat)).for_each(|seat| statuses[seat] = None);
        let newest =
            statuses.iter().flatten().map(|it| it.executed.stamp).max().unwrap_or_default();
        let sound = |status: &ReplicaStatus| {
            status.role == role && newest.since(status.executed.stamp) <= lag_max
        };
        (0..KEYS).filter(|seat| statuses[*seat].as_ref().is_some_and(sound)).collect()
    }

    /// A stamp that two replicas have said that they executed, so that one liar cannot raise it.
    pub fn newest(&self) -> wire::Stamp {
        let statuses = self.known.statuses.lock();
        let mut stamps = statuses.each_ref().map(|it| it.as_ref().map(|it| it.executed.stamp));
        stamps.sort_unstable();
        stamps[KEYS - 2].unwrap_or_default()
    }

    /// The connection on which `seat` was last surveyed, unless it has ended.
    pub fn connection(&self, seat: usize) -> Option<Connection> {
        self.known.connections.lock()[seat].clone().filter(|it| !it.is_closed())
    }

    /// Whether the replica at `endpoint` has left a survey unanswered for too long.
    pub fn is_silent(&self, endpoint: &Endpoint) -> bool {
        self.endpoints()
            .iter()
            .position(|it| it == endpoint)
            .is_some_and(|it| self.known.is_silent(it))
    }

    /// Passes over a follower until it has answered another survey.
    pub fn doubt(&self, seat: usize) {
        self.known.statuses.lock()[seat] = None;
    }

    /// Why calls are going unanswered, as far as is known.
    pub fn trouble(&self) -> String {
        if let Some(leader) = &*self.known.leader.borrow() {
            return format!("its leader at {} is slow or has no majority", leader.endpoint.address);
        }
        let troubles = self.known.troubles.lock();
        let failures: Vec<&String> = troubles.iter().flatten().collect();
        match failures.first() {
            Some(first) => format!("{} of its replicas are out of reach ({first})", failures.len()),
            None => "it has no leader that three replicas confirm".to_owned(),
        }
    }
}

fn follows(status: &ReplicaStatus, leader: usize) -> bool {
    status.role == Role::Follower && status.leader.is_some_and(|it| it.index() == leader)
}

impl Known {
    fn roster(&self) -> &watch::Sender<Roster> {
        self.directory.roster(self.dialer.ledger)
    }

    /// Asks the holder of one seat at each survey, until the finder is dropped.
    async fn watch_seat(self: Arc<Self>, seat: usize, mut surveys: watch::Receiver<()>) {
        let mut roster = self.roster().subscribe();
        loop {
            let holder = (seat, roster.borrow().holders[seat].clone());
            tokio::select! {
                biased;
                _ = roster.wait_for(|roster| roster.holders[seat] != holder.1) => {}
                () = self.watch_replica(&holder, &mut surveys) => return,
            }
            (self.statuses.lock()[seat], self.connections.lock()[seat]) = (None, None);
            let is_gone = |leader: &mut Leader| leader.endpoint == Endpoint::from(&holder.1);
            self.leader.send_if_modified(|leader| leader.take_if(is_gone).is_some());
            surveys.mark_changed();
        }
    }

    async fn watch_replica(&self, holder: &Holder, surveys: &mut watch::Receiver<()>) {
        let (seat, at) = (holder.0, &Endpoint::from(&holder.1));
        let mut connection: Option<Connection> = None;
        let (mut roster_due, mut status_time_max) = (Instant::now(), STATUS_TIME_SPARE);
        while surveys.changed().await.is_ok() {
            self.unanswered.lock()[seat].get_or_insert_with(Instant::now);
            if connection.as_ref().is_none_or(Connection::is_closed) {
                let began = Instant::now();
                let opened = self.open(at).await;
                status_time_max = STATUS_TIME_SPARE + 2 * began.elapsed();
                self.troubles.lock()[seat] = opened.as_ref().err().map(ToString::to_string);
                connection = opened.ok();
                if connection.is_none() {
                    self.roster().send_if_modified(|roster| roster.forget_report(seat));
                }
                roster_due = Instant::now();
                self.connections.lock()[seat].clone_from(&connection);
            }
            if let Some(connection) = &connection {
                let asked_at = Instant::now();
                let list = (asked_at >= roster_due).then(|| connection.call(&LIST_REPLICAS));
                let learning = async {
                    let listed = replicas_in(list?.await?)?;
                    roster_due = asked_at + ROSTER_GAP;
                    Some(self.roster().send_if_modified(|roster| roster.hear(holder, listed)))
                };
                let asking = self.ask_status(connection, holder, status_time_max, surveys.clone());
                tokio::join!(learning, asking);
            }
            sleep(SURVEY_GAP).await;
        }
    }

    /// Believes the answer once its author is confirmed, unless the next survey comes first.
    async fn ask_status(
        &self,
        connection: &Connection,
        (seat, holder): &Holder,
        time_max: Duration,
        mut surveys: watch::Receiver<()>,
    ) {
        let answer = timeout(time_max, connection.call(&Request::Status)).await;
        let Ok(Some(Response::Status(status))) = answer.inspect_err(|_| connection.close()) else {
            return;
        };
        self.statuses.lock()[*seat] = Some(status.clone());
        self.unanswered.lock()[*seat] = None;
        self.close_dead_ends();
        if self.misses_leader_of(&status) {
            // Only a leader can answer this, so the follower checks that its leader can be reached.
            drop(connection.call(&Request::Cursor { source: LedgerId::VENUE, lane: 0 }));
        }
        let mut roster = self.roster().subscribe();
        let is_confirmed = |it: &Roster| it.holders[*seat] == *holder && it.is_confirmed(*seat);
        tokio::select! {
            biased;
            _ = roster.wait_for(is_confirmed) => {}
            _ = surveys.changed() => return,
        }
        self.believe(&holder.into(), &status);
    }

    /// Whether someone here needs the leader that this follower names, and that does not answer.
    fn misses_leader_of(&self, follower: &ReplicaStatus) -> bool {
        let is_silent = follower.leader.is_some_and(|it| self.is_silent(it.index()));
        self.leader.receiver_count() > 0 && (is_silent || self.is_blocked(follower.term))
    }

    fn is_silent(&self, seat: usize) -> bool {
        let since = self.unanswered.lock().get(seat).copied().flatten();
        since.is_some_and(|it| it.elapsed() >= UNANSWERED_MAX)
    }

    fn is_blocked(&self, term: u64) -> bool {
        self.blocked.lock().is_some_and(|(of, until)| of == term && Instant::now() < until)
    }

    fn avoids(&self, replica: &Endpoint) -> bool {
        let is_blocked = |it: &Leader| it.endpoint == *replica && self.is_blocked(it.term);
        self.leader.borrow().as_ref().is_some_and(is_blocked)
    }

    fn is_dead_end(&self, seat: usize, connection: &Connection) -> bool {
        let Some(through) = connection.through() else { return false };
        let follower =
            self.roster().borrow().holders.iter().position(|it| Endpoint::from(it) == *through);
        follower
            .is_none_or(|it| self.statuses.lock()[it].as_ref().is_some_and(|it| !follows(it, seat)))
    }

    /// Surveys must not wait behind a follower that has lost its leader either.
    fn close_dead_ends(&self) {
        let connections = self.connections.lock().clone();
        for (seat, connection) in connections.into_iter().enumerate() {
            connection.filter(|it| self.is_dead_end(seat, it)).inspect(Connection::close);
        }
    }

    /// Whether `replica` answers surveys, and not through a follower.
    fn answers_directly(&self, replica: &Endpoint) -> bool {
        let seat =
            self.roster().borrow().holders.iter().position(|it| Endpoint::from(it) == *replica);
        let surveyed_on = seat.and_then(|seat| self.connections.lock()[seat].clone());
        surveyed_on.is_some_and(|it| !it.is_closed() && it.through().is_none())
    }

    /// Starts on the second route once the first has had its time, and takes whichever opens first.
    ///
    /// A connection that has reached the port of a replica which answers is only waiting behind a crowd.
    /// It keeps its place, since a detour or another try would join the same queue and lengthen it.
    async fn open(&self, replica: &Endpoint) -> io::Result<Connection> {
        if self.avoids(replica)
            && let Some(connection) = self.open_through_follower(replica).await
        {
            return Ok(connection);
        }
        let connected_at = &OnceLock::<Instant>::new();
        let wait_for_turn = |least| async move {
            sleep(least).await;
            while connected_at.get().is_some_and(|it| it.elapsed() < QUEUED_MAX)
                && self.answers_directly(replica)
            {
                sleep(QUEUED_GAP).await;
            }
        };
        let Dialer { host, deployment, ledger } = &self.dialer;
        let (connected, deadline) =
            (|| _ = connected_at.set(Instant::now()), wait_for_turn(OPENING_MAX));
        let direct =
            Connection::open_until(host, replica, None, *deployment, *ledger, connected, deadline);
        let (mut direct, mut wait) = (pin!(direct), UNANSWERED_MAX);
        loop {
            let detour = async {
                wait_for_turn(wait).await;
                self.open_through_follower(replica).await
            };
            tokio::select! {
                biased;
                opened = &mut direct => return match opened {
                    Err(error) => self.open_through_follower(replica).await.ok_or(error),
                    opened => opened,
                },
                opened = detour => match opened {
                    Some(connection) => return Ok(connection),
                    None => wait *= 2,
                },
            }
        }
    }

    async fn open_through_follower(&self, leader: &Endpoint) -> Option<Connection> {
        let (statuses, Dialer { host, deployment, ledger }) =
            (self.statuses.lock().clone(), &self.dialer);
        let follower = {
            let roster = self.roster().borrow();
            let wanted = roster.holders.iter().position(|it| Endpoint::from(it) == *leader)?;
            let is_able = |seat: &usize| {
                roster.is_confirmed(*seat)
                    && statuses[*seat].as_ref().is_some_and(|it| follows(it, wanted))
            };
            let seats =
                Some(Vec::from_iter((0..KEYS).filter(is_able))).filter(|it| !it.is_empty())?;
            Endpoint::from(&roster.holders[*host.random.pick(&seats)])
        };
        let opening =
            Connection::open_through(host, &follower, leader.identity, *deployment, *ledger);
        timeout(DETOUR_TIME_MAX, opening).await.ok()?.ok()
    }

    fn believe(&self, endpoint: &Endpoint, status: &ReplicaStatus) {
        if matches!(status.role, Role::Leader | Role::Follower) {
            self.served.send_replace(());
        }
        self.leader.send_if_modified(|known| {
            if status.role != Role::Leader {
                let resigned = |it: &mut Leader| it.endpoint == *endpoint && it.term <= status.term;
                return known.take_if(resigned).is_some();
            }
            let newer = known.as_ref().is_none_or(|known| known.term < status.term);
            if newer {
                *known = Some(Leader { term: status.term, endpoint: endpoint.clone() });
            }
            newer
        });
    }

    /// Turns to a linked ledger whenever a survey finds no replica that is serving, or hears of a
    /// replacement from too few.
    async fn watch_for_silence(self: Arc<Self>, mut surveys: watch::Receiver<()>) {
        let (mut served, mut roster) = (self.served.subscribe(), self.roster().subscribe());
        while surveys.changed().await.is_ok() {
            let rest = tokio::select! {
                biased;
                _ = roster.wait_for(|roster| !roster.rumoured().is_empty()) => ROSTER_GAP,
                served = timeout(SILENCE_MAX, served.changed()) => match served {
                    Ok(_) => continue,
                    Err(_) => Duration::ZERO,
                },
            };
            self.directory.consult(&self.dialer, None).await;
            self.roster().send_modify(|roster| roster.is_searched |= rest.is_zero());
            sleep(rest).await;
        }
    }
}
