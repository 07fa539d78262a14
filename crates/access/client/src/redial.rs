//! Keeps one connection open to whoever serves a ledger: its leader, a follower, a feed server or a gateway.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use wire::stream::Request;
use wire::{Refusal, Role};

use crate::backoff::Backoff;
use crate::clock::{LedgerClock, READING_TIME_MAX};
use crate::connection::LACKS_LEDGER;
use crate::driver::Activity;
use crate::feed_servers::FeedServers;
use crate::finder::{DIRECT_RETRY_GAP, Dialer, Finder};
use crate::lateness::{LAG_MAX, Moves, earlier_follower, lag_max, mark_gap};
use crate::{Connection, Endpoint, Ledger};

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
/// The gap while a follower streams proofs, which have no marks to show that it falls behind.
const STREAMING_GAP: Duration = Duration::from_millis(400);
/// The gap while all is well, which keeps the roster current and connections ready.
const CALM_GAP: Duration = Duration::from_secs(10);

/// How often a gateway is asked how far its feeds have come. It learns that no oftener itself.
const GATEWAY_MARK_GAP: Duration = Duration::from_secs(1);
/// A connection with a trader's few feeds waits this much longer, since a crowd's marks are most of a
/// gateway's packets. It then needs no ping, and leaves a silent gateway within the 10 s that can be replayed.
const GATEWAY_MARK_PAUSE: Duration = Duration::from_millis(1_500);
const FEW_FEEDS: usize = 4;
/// A connection to a gateway is replaced once a mark has waited this many gaps behind other answers.
const GATEWAY_BACKLOG_GAPS_MAX: u32 = 3;
/// How often a gateway's connection is checked for calls that get no answer.
const GATEWAY_CHECK_GAP: Duration = Duration::from_secs(1);
/// It must then show life within this long, which leaves those calls time for another gateway.
const GATEWAY_SILENCE_MAX: Duration = Duration::from_secs(4);

/// How long new connections avoid a path to the leader that carries only small calls.
const DETOUR_TIME: Duration = Duration::from_secs(5);

/// A follower is left once it has been found behind this many times in a row.
const STRIKES_MAX: u32 = 3;

/// What it dials.
#[derive(Clone)]
pub(crate) enum Access {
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

pub(crate) struct Redialer {
    state: Arc<State>,
    keeper: OnceLock<AbortOnDropHandle<()>>,
    feeds: OnceLock<Ledger>,
}

struct State {
    dialer: Dialer,
    access: Access,
    connection: watch::Sender<Option<Connection>>,
    clock: LedgerClock,
    gateway_trouble: Mutex<Option<String>>,
    /// Since when every greeting has been refused because the gateway does not know the ledger.
    lacked_since: watch::Sender<Option<Instant>>,
    /// If this prefers a feed server to a follower: the handle that lists them.
    lister: OnceLock<Ledger>,
}

impl Redialer {
    pub fn new(dialer: Dialer, access: Access) -> Self {
        let state = State {
            clock: LedgerClock::new(dialer.host.clock.clone()),
            dialer,
            access,
            connection: watch::Sender::new(None),
            gateway_trouble: Mutex::default(),
            lacked_since: watch::Sender::new(None),
            lister: OnceLock::new(),
        };
        Self { state: Arc::new(state), keeper: OnceLock::new(), feeds: OnceLock::new() }
    }

    /// The handle on which the feeds of `own`, which has this redialer, are read.
    pub fn for_feeds(&self, own: &Ledger) -> Ledger {
        let open = || {
            let follower = own.follower();
            follower.redialer().state.lister.get_or_init(|| own.separate());
            follower
        };
        if own.uses_gateway() { own.clone() } else { self.feeds.get_or_init(open).clone() }
    }

    pub fn dialer(&self) -> &Dialer {
        &self.state.dialer
    }

    pub fn access(&self) -> &Access {
        &self.state.access
    }

    /// The open connection, however long it takes to have one.
    pub async fn connection(&self) -> Connection {
        self.keeper.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(self.state.clone().keep())));
        if let Some(connection) = self.state.current() {
            return connection;
        }
        let mut changes = self.state.connection.subscribe();
        loop {
            if let Some(connection) = self.state.current() {
                return connection;
            }
            Box::pin(changes.changed()).await.expect("the line holds the sender");
        }
    }

    /// The connection, if one is open.
    pub fn current(&self) -> Option<Connection> {
        self.state.current()
    }

    /// Whether `refusal` is about the server rather than the request. If so, looks for a better one.
    pub fn reroute(&self, connection: &Connection, refusal: &Refusal) -> bool {
        match (refusal, self.access()) {
            (Refusal::NotLeader { .. }, Access::Replicas(_, Wanted::Leader))
            | (
                Refusal::Unavailable { .. },
                Access::Replicas(_, Wanted::Follower | Wanted::Survivor),
            ) => connection.close(),
            (Refusal::Unavailable { .. }, Access::Replicas(finder, _)) => finder.survey(),
            (Refusal::NotLeader { .. } | Refusal::Unavailable { .. }, _) => {}
            _ => return false,
        }
        true
    }

    /// Returns once the gateway has said for this long that it does not know the ledger.
    pub async fn lacks_ledger_for(&self, time: Duration) {
        let mut since = self.state.lacked_since.subscribe();
        _ = since.wait_for(|it| it.is_some_and(|it| it.elapsed() >= time)).await;
    }

    /// Dials again if the server took longer than this to greet.
    pub fn leave_if_slower_than(&self, time: Duration) {
        self.state.current().filter(|it| it.greeting_time() > time).inspect(Connection::close);
    }

    /// Whether the last attempt to reach the gateway failed.
    pub fn fails_to_dial(&self) -> bool {
        self.state.gateway_trouble.lock().is_some()
    }

    pub fn clock(&self) -> &LedgerClock {
        &self.state.clock
    }

    pub fn trouble(&self) -> String {
        match self.access() {
            Access::Replicas(finder, _) => finder.trouble(),
            Access::Gateway(Endpoint { address, .. }) => {
                let trouble = self.state.gateway_trouble.lock().clone();
                trouble.unwrap_or_else(|| format!("the gateway at {address} has no answer from it"))
            }
        }
    }
}

impl State {
    async fn keep(self: Arc<Self>) {
        if let (Access::Replicas(finder, _), Some(lister)) = (&self.access, self.lister.get()) {
            return self.keep_feeds(finder, FeedServers::new(lister, finder)).await;
        }
        self.keep_dialing().await
    }

    /// Stays with a feed server, and turns to a follower only while none keeps up.
    async fn keep_feeds(&self, finder: &Finder, mut servers: FeedServers<'_>) {
        loop {
            finder.survey();
            let found = match servers.find(u64::MAX).await {
                Some(found) => found,
                None => tokio::select! {
                    found = servers.await_one(|| self.current()) => found,
                    () = self.keep_dialing() => unreachable!("it never ends"),
                },
            };
            self.hang_up();
            self.adopt(&found.connection);
            servers.stay_with(found).await;
            self.hang_up();
        }
    }

    async fn keep_dialing(&self) {
        let mut backoff = Backoff::default();
        loop {
            let began = Instant::now();
            match &self.access {
                Access::Replicas(finder, Wanted::Leader) => self.stay_with_leader(finder).await,
                Access::Replicas(finder, wanted) => self.stay_with_follower(finder, *wanted).await,
                Access::Gateway(gateway) => self.stay_with_gateway(gateway).await,
            }
            self.hang_up();
            match began.elapsed() < CALLS_QUIET {
                true => backoff.pause(&self.dialer.host.random).await,
                false => backoff = Backoff::default(),
            }
        }
    }

    async fn stay_with_gateway(&self, gateway: &Endpoint) {
        let opened = self.dialer.open(gateway).await;
        *self.gateway_trouble.lock() = opened.as_ref().err().map(ToString::to_string);
        let is_lacking = opened.as_ref().is_err_and(|it| it.kind() == LACKS_LEDGER);
        self.lacked_since
            .send_modify(|it| *it = is_lacking.then(|| it.unwrap_or_else(Instant::now)));
        if let Ok(connection) = opened {
            self.adopt(&connection);
            tokio::select! {
                () = connection.closed() => {}
                () = mark_until_backlogged(&connection) => {}
                never = probe_while_calls_wait(&connection) => never,
            }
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
        let mut seat = loop {
            finder.survey();
            let mut seats = finder.keeping_up(Role::Follower, LAG_MAX);
            if seats.is_empty() && matches!(wanted, Wanted::Survivor) {
                seats = finder.keeping_up(Role::Candidate, LAG_MAX);
            }
            match seats.as_slice() {
                [] => sleep(survey_gap(began.elapsed(), WAITING_GAP_MAX)).await,
                seats => break *self.dialer.host.random.pick(seats),
            }
        };
        let activity = || self.current().map(|it| it.activity()).unwrap_or_default();
        let (in_use, mut moves) = (|| self.current(), Moves::NONE);
        loop {
            let endpoint = finder.endpoints().swap_remove(seat);
            (seat, moves) = tokio::select! {
                () = self.stay_with(&endpoint, finder) => return finder.doubt(seat),
                () = outpaced(finder, seat, activity) => return,
                earlier = earlier_follower(finder, (seat, moves), in_use) => earlier,
            };
            self.hang_up();
        }
    }

    fn current(&self) -> Option<Connection> {
        self.connection.borrow().clone().filter(|it| !it.is_closed())
    }

    fn hang_up(&self) {
        self.current().iter().for_each(Connection::close);
    }

    /// Serves calls through one replica until its connection ends.
    async fn stay_with(&self, replica: &Endpoint, finder: &Finder) {
        let opened = tokio::select! {
            opened = finder.open(replica) => opened,
            never = survey_meanwhile(finder) => never,
        };
        let Ok(mut connection) = opened else { return };
        loop {
            self.adopt(&connection);
            let direct = tokio::select! {
                () = watch_over(finder, &connection) => break,
                () = finder.unseated(replica) => break,
                never = probe_after_cuts(finder, replica, &connection) => never,
                never = survey_directly(finder, replica, &connection) => never,
                direct = finder.direct_route(replica, &connection) => direct,
            };
            std::mem::replace(&mut connection, direct).close();
        }
        // A path that loses large packets stalls each connection in turn, while surveys pass.
        let leads = finder.leader().borrow().as_ref().is_some_and(|it| it.endpoint == *replica);
        let has_stalled = connection.activity().is_pinged && connection.through().is_none();
        if leads && has_stalled && !finder.is_silent(replica) {
            finder.miss_leader(DETOUR_TIME);
        }
    }

    fn adopt(&self, connection: &Connection) {
        self.clock.set(connection.welcomed_at());
        if connection.greeting_time() > READING_TIME_MAX.into() {
            self.clock.doubt();
        }
        self.connection.send_replace(Some(connection.clone()));
    }
}

/// Keeps the mark of a gateway's feeds fresh, and returns if they run late. A new connection has no
/// backlog, and behind a load balancer it may reach another gateway.
async fn mark_until_backlogged(connection: &Connection) {
    loop {
        let has_few = (1..=FEW_FEEDS).contains(&connection.activity().feeds);
        sleep(GATEWAY_MARK_GAP + GATEWAY_MARK_PAUSE * has_few.into()).await;
        let Activity { feeds: 1.., mut progress, .. } = connection.activity() else { continue };
        let (mut mark, mut late_gaps) = (pin!(connection.call(&Request::Mark)), 0);
        while timeout(GATEWAY_MARK_GAP, &mut mark).await.is_err() {
            // One large snapshot is no backlog, and a new connection would only start it again.
            let before = std::mem::replace(&mut progress, connection.activity().progress);
            if progress == before {
                connection.probe_within(GATEWAY_SILENCE_MAX);
            }
            late_gaps += u32::from(progress != before && connection.is_drained());
            if late_gaps == GATEWAY_BACKLOG_GAPS_MAX {
                return tracing::warn!("the gateway's feeds run late, so this client reconnects");
            }
        }
    }
}

/// Ends a gateway's connection if it stalls. A gateway that only waits for its ledger answers probes.
async fn probe_while_calls_wait<T>(connection: &Connection) -> T {
    loop {
        let before = connection.activity();
        sleep(GATEWAY_CHECK_GAP).await;
        let now = connection.activity();
        if before.calls > 0 && now.calls > 0 && now.progress == before.progress {
            connection.probe_within(GATEWAY_SILENCE_MAX);
        }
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

/// A survey that had to dial its replica again shows that the network was cut. TCP may then not try
/// `connection` again for seconds, so it must show life or make way for a new one. So must one
/// that goes through a follower which has fallen silent. If that follower has lost the leader, it ends at once.
async fn probe_after_cuts<T>(finder: &Finder, replica: &Endpoint, connection: &Connection) -> T {
    let seat = finder.endpoints().iter().position(|it| it == replica);
    let (mut surveyed_on, mut was_silent) = (None::<Connection>, false);
    loop {
        if finder.is_dead_end(replica, connection) {
            connection.close();
        }
        let is_silent = connection.through().is_some_and(|it| finder.is_silent(it));
        if is_silent && !was_silent {
            connection.probe(connection);
        }
        was_silent = is_silent;
        if let Some(fresh) = seat.and_then(|seat| finder.connection(seat))
            && surveyed_on.replace(fresh.clone()).is_some_and(|last| !last.is(&fresh))
        {
            connection.probe(&fresh);
        }
        sleep(CALLS_QUIET).await;
    }
}

/// While `connection` is direct, brings surveys back from any detour, where they would notice no cut.
async fn survey_directly<T>(finder: &Finder, replica: &Endpoint, connection: &Connection) -> T {
    let seat = finder.endpoints().iter().position(|it| it == replica);
    let seat = seat.filter(|_| connection.through().is_none());
    // By then `probe_after_cuts` has seen the survey's connection, and so will notice the next.
    sleep(TICK).await;
    loop {
        let surveyed_on = seat.and_then(|seat| finder.connection(seat));
        surveyed_on.filter(|it| it.through().is_some()).inspect(Connection::close);
        sleep(DIRECT_RETRY_GAP).await;
    }
}

/// Returns when other followers have been doing better than `seat` for a whole survey and more.
async fn outpaced(finder: &Finder, seat: usize, activity: impl Fn() -> Activity) {
    let (mut strikes, mut surveyed_at) = (0, Instant::now());
    while strikes < STRIKES_MAX {
        sleep(CALLS_QUIET).await;
        let Activity { feeds, subscriptions, .. } = activity();
        if subscriptions > feeds && surveyed_at.elapsed() >= STREAMING_GAP {
            surveyed_at = Instant::now();
            finder.survey();
        }
        let sound = finder.keeping_up(Role::Follower, lag_max(feeds));
        strikes = if sound.is_empty() || sound.contains(&seat) { 0 } else { strikes + 1 };
        if strikes > 0 {
            finder.survey();
        }
    }
}

/// Until `connection` ends, keeps its feeds' mark fresh, and looks for a better replica whenever
/// this one makes no progress.
async fn watch_over(finder: &Finder, connection: &Connection) {
    let (mut progress, mut progress_at, mut surveyed_at) = (0, Instant::now(), Instant::now());
    let (mut calls, mut marked_at) = (0, Instant::now());
    while timeout(TICK, connection.closed()).await.is_err() {
        let activity = connection.activity();
        if activity.feeds > 0 && marked_at.elapsed() >= mark_gap(activity.feeds) {
            marked_at = Instant::now();
            connection.ask_for_mark();
        }
        if activity.progress != progress || (calls == 0 && activity.calls > 0) {
            progress_at = Instant::now();
        }
        (progress, calls) = (activity.progress, activity.calls);
        let quiet = progress_at.elapsed();
        let gap = if calls > 0 && quiet >= CALLS_QUIET {
            survey_gap(quiet, WAITING_GAP_MAX)
        } else if activity.subscriptions > 0 && quiet >= SUBSCRIPTIONS_QUIET || activity.is_pinged {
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
