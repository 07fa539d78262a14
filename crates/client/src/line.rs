//! Keeps one connection open to whoever serves a ledger: its leader, a follower or a gateway.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::{Refusal, Role};

use crate::backoff::Backoff;
use crate::clock::LedgerClock;
use crate::finder::{Dialer, Finder};
use crate::{Connection, Endpoint};

/// How often a replica's connection is looked at, and the least gap between surveys.
const TICK: Duration = Duration::from_millis(25);
/// Calls that get no answer for this long start a survey. An election takes longer.
const CALLS_QUIET: Duration = Duration::from_millis(100);
/// The same for subscriptions, which are often quiet for no bad reason.
const SUBSCRIPTIONS_QUIET: Duration = Duration::from_millis(200);
/// The longest gap between surveys while something waits for an answer.
const WAITING_GAP_MAX: Duration = Duration::from_millis(250);
/// The same while only subscriptions wait.
const LISTENING_GAP_MAX: Duration = Duration::from_secs(1);
/// The gap while all is well, which keeps the roster current and connections ready.
const CALM_GAP: Duration = Duration::from_secs(10);

/// A follower is left once it has been found behind this many times in a row.
const STRIKES_MAX: u32 = 3;

/// Where a line leads.
#[derive(Clone)]
pub(crate) enum Route {
    Replicas(Arc<Finder>, Wanted),
    Gateway(Endpoint),
}

#[derive(Clone, Copy)]
pub(crate) enum Wanted {
    Leader,
    Follower,
    /// A follower, or while there is none a replica that has no leader.
    Survivor,
}

pub(crate) struct Line {
    state: Arc<State>,
    keeper: OnceLock<AbortOnDropHandle<()>>,
}

struct State {
    dialer: Dialer,
    route: Route,
    connection: watch::Sender<Option<Connection>>,
    clock: LedgerClock,
    gateway_trouble: Mutex<Option<String>>,
}

impl Line {
    pub fn new(dialer: Dialer, route: Route) -> Self {
        let state = State {
            clock: LedgerClock::new(dialer.host.clock.clone()),
            dialer,
            route,
            connection: watch::Sender::new(None),
            gateway_trouble: Mutex::default(),
        };
        Self { state: Arc::new(state), keeper: OnceLock::new() }
    }

    pub fn dialer(&self) -> &Dialer {
        &self.state.dialer
    }

    pub fn route(&self) -> &Route {
        &self.state.route
    }

    /// The open connection, however long it takes to have one.
    pub async fn connection(&self) -> Connection {
        self.keeper.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(self.state.clone().keep())));
        let open = |current: &Option<Connection>| current.clone().filter(|it| !it.is_closed());
        if let Some(connection) = open(&self.state.connection.borrow()) {
            return connection;
        }
        let mut changes = self.state.connection.subscribe();
        loop {
            if let Some(connection) = open(&changes.borrow_and_update()) {
                return connection;
            }
            changes.changed().await.expect("the line holds the sender");
        }
    }

    /// Whether `refusal` is about the server rather than the request. If so, looks for a better one.
    pub fn reroute(&self, connection: &Connection, refusal: &Refusal) -> bool {
        match (refusal, self.route()) {
            (Refusal::NotLeader { .. }, Route::Replicas(_, Wanted::Leader))
            | (
                Refusal::Unavailable { .. },
                Route::Replicas(_, Wanted::Follower | Wanted::Survivor),
            ) => connection.close(),
            (Refusal::Unavailable { .. }, Route::Replicas(finder, _)) => finder.survey(),
            (Refusal::NotLeader { .. } | Refusal::Unavailable { .. }, _) => {}
            _ => return false,
        }
        true
    }

    pub fn clock(&self) -> &LedgerClock {
        &self.state.clock
    }

    pub fn trouble(&self) -> String {
        match self.route() {
            Route::Replicas(finder, _) => finder.trouble(),
            Route::Gateway(Endpoint { address, .. }) => {
                let trouble = self.state.gateway_trouble.lock().clone();
                trouble.unwrap_or_else(|| format!("the gateway at {address} has no answer from it"))
            }
        }
    }
}

impl State {
    async fn keep(self: Arc<Self>) {
        let mut backoff = Backoff::default();
        loop {
            let began = Instant::now();
            match &self.route {
                Route::Replicas(finder, Wanted::Leader) => self.stay_with_leader(finder).await,
                Route::Replicas(finder, wanted) => self.stay_with_follower(finder, *wanted).await,
                Route::Gateway(gateway) => self.stay_with_gateway(gateway).await,
            }
            if let Some(connection) = &*self.connection.borrow() {
                connection.close();
            }
            match began.elapsed() < CALLS_QUIET {
                true => backoff.pause(&self.dialer.host.random).await,
                false => backoff = Backoff::default(),
            }
        }
    }

    async fn stay_with_gateway(&self, gateway: &Endpoint) {
        let opened = self.dialer.open(gateway).await;
        *self.gateway_trouble.lock() = opened.as_ref().err().map(ToString::to_string);
        if let Ok(connection) = opened {
            self.adopt(&connection);
            connection.closed().await;
        }
    }

    /// Finds the leader and serves calls through it, until it is lost or has a successor.
    async fn stay_with_leader(&self, finder: &Finder) {
        let mut leaders = finder.leader();
        let began = Instant::now();
        let leader = loop {
            if let Some(leader) = leaders.borrow_and_update().clone() {
                break leader;
            }
            finder.survey();
            let _ = timeout(survey_gap(began.elapsed(), WAITING_GAP_MAX), leaders.changed()).await;
        };
        tokio::select! {
            () = self.stay_with(&leader.endpoint, finder) => finder.forget(&leader),
            _ = leaders.wait_for(|it| it.as_ref().is_some_and(|it| *it != leader)) => {}
        }
    }

    /// Picks a follower and serves calls through it, until it is lost or falls behind.
    async fn stay_with_follower(&self, finder: &Finder, wanted: Wanted) {
        let began = Instant::now();
        let seat = loop {
            finder.survey();
            let mut seats = finder.keeping_up(Role::Follower);
            if seats.is_empty() && matches!(wanted, Wanted::Survivor) {
                seats = finder.keeping_up(Role::Candidate);
            }
            match seats.as_slice() {
                [] => sleep(survey_gap(began.elapsed(), WAITING_GAP_MAX)).await,
                seats => break *self.dialer.host.random.pick(seats),
            }
        };
        let endpoint = finder.endpoints().swap_remove(seat);
        tokio::select! {
            () = self.stay_with(&endpoint, finder) => finder.doubt(seat),
            () = outpaced(finder, seat) => {}
        }
    }

    /// Serves calls through one replica until its connection ends.
    async fn stay_with(&self, replica: &Endpoint, finder: &Finder) {
        let opened = tokio::select! {
            opened = self.dialer.open(replica) => opened,
            never = survey_meanwhile(finder) => never,
        };
        if let Ok(connection) = opened {
            self.adopt(&connection);
            survey_when_quiet(finder, &connection).await;
        }
    }

    fn adopt(&self, connection: &Connection) {
        self.clock.set(connection.welcomed_at());
        self.connection.send_replace(Some(connection.clone()));
    }
}

/// Surveys are frequent while an election may be about to end, and rarer in a long outage.
fn survey_gap(waited: Duration, gap_max: Duration) -> Duration {
    (waited / 16).clamp(TICK, gap_max)
}

async fn survey_meanwhile<T>(finder: &Finder) -> T {
    loop {
        sleep(CALLS_QUIET).await;
        finder.survey();
    }
}

/// Returns when other followers have been doing better than `seat` for a whole survey and more.
async fn outpaced(finder: &Finder, seat: usize) {
    let mut strikes = 0;
    while strikes < STRIKES_MAX {
        sleep(CALLS_QUIET).await;
        let sound = finder.keeping_up(Role::Follower);
        strikes = if sound.is_empty() || sound.contains(&seat) { 0 } else { strikes + 1 };
        if strikes > 0 {
            finder.survey();
        }
    }
}

/// Looks for a better replica whenever this one makes no progress, until `connection` ends.
async fn survey_when_quiet(finder: &Finder, connection: &Connection) {
    let (mut progress, mut progress_at, mut surveyed_at) = (0, Instant::now(), Instant::now());
    let mut calls = 0;
    while timeout(TICK, connection.closed()).await.is_err() {
        let activity = connection.activity();
        if activity.progress != progress || (calls == 0 && activity.calls > 0) {
            progress_at = Instant::now();
        }
        (progress, calls) = (activity.progress, activity.calls);
        let quiet = progress_at.elapsed();
        let gap = if calls > 0 && quiet >= CALLS_QUIET {
            survey_gap(quiet, WAITING_GAP_MAX)
        } else if activity.subscriptions > 0 && quiet >= SUBSCRIPTIONS_QUIET {
            survey_gap(2 * quiet, LISTENING_GAP_MAX)
        } else {
            CALM_GAP
        };
        if surveyed_at.elapsed() >= gap {
            surveyed_at = Instant::now();
            finder.survey();
        }
    }
}
