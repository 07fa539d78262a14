//! Every block's events for a feed server, read from two replicas at once.
//!
//! One is the leader, which hears of a commit first. Each replica falls behind now and then, at different
//! moments, so the earlier copy is seldom late. One that stays behind is replaced while the other carries
//! on. Either may repeat or skip blocks, and the reader puts them in order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, select_all};
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, timeout};
use wire::stream::{BlockEvents, Request, Response};
use wire::{KEYS, Refusal, Role, SecretKey, Stamp};

use crate::finder::{Finder, Leader};
use crate::lateness::LAG_MAX;
use crate::redial::Access;
use crate::{Connection, Ledger, Overflow, Subscription};

const SOURCES: usize = 2;
const TICK: Duration = Duration::from_millis(50);
/// A source is replaced once a block is this overdue. Most stalls in a crash end sooner.
const OVERDUE_MAX: Duration = Duration::from_millis(250);
/// A replica that takes longer than this to greet has another tried beside it.
const OPENING_TIME_USUAL: Duration = Duration::from_millis(250);
const OPENING_TIME_MAX: Duration = Duration::from_secs(5);
/// How long a replica that failed or fell behind is passed over.
const REST: Duration = Duration::from_millis(250);
/// How long a leader that did so is passed over while others serve, unless it is elected again.
const LEADER_REST: Duration = Duration::from_secs(3);
const SURVEY_GAP: Duration = Duration::from_secs(1);

pub struct EventStreams {
    ledger: Ledger,
    finder: Arc<Finder>,
    leader: watch::Receiver<Option<Leader>>,
    identity: SecretKey,
    sources: Vec<Source>,
    openings: FuturesUnordered<BoxFuture<'static, (usize, Result<Connection, Refusal>)>>,
    seats: [Seat; KEYS],
    /// The stamp of each recent block, and when its first copy came.
    arrivals: VecDeque<(Stamp, Instant)>,
    ticks: Interval,
    surveyed_at: Instant,
    /// How many sources have been given up.
    replaced: u64,
}

struct Source {
    seat: usize,
    subscription: Subscription,
    /// The stamp of its last block, and when that came. It is asked for at this time, until one has.
    last: (Option<Stamp>, Instant),
    /// Whether it was told which block to follow.
    is_placed: bool,
}

#[derive(Clone, Default)]
struct Seat {
    opening_since: Option<Instant>,
    /// When it was last given up, and the leader's term then.
    left: Option<(Instant, Option<u64>)>,
    refusal: Option<Refusal>,
}

impl Ledger {
    /// For the listed feed server with this `identity`. There are none through a gateway.
    pub fn event_streams(&self, identity: SecretKey) -> Option<EventStreams> {
        let Access::Replicas(finder, _) = self.redialer().access() else { return None };
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Some(EventStreams {
            ledger: self.clone(),
            leader: finder.leader(),
            finder: finder.clone(),
            identity,
            sources: vec![],
            openings: FuturesUnordered::new(),
            seats: Default::default(),
            arrivals: VecDeque::new(),
            ticks,
            surveyed_at: Instant::now(),
            replaced: 0,
        })
    }
}

impl EventStreams {
    /// The next block from any source, and that one's seat. New sources begin `after` the reader's
    /// newest block. Cancel-safe.
    pub async fn next(&mut self, after: Option<u64>) -> (usize, BlockEvents) {
        loop {
            let has_sources = !self.sources.is_empty();
            let reads = self.sources.iter_mut().map(|it| Box::pin(it.subscription.next()));
            let read = async {
                let (response, index, _) = select_all(reads).await;
                (index, response.map(|(_, response)| response))
            };
            // A block that has arrived is never overdue, however late this task is.
            tokio::select! {
                biased;
                (index, response) = read, if has_sources => match response {
                    Some(Response::Events(block)) => return (self.note(index, &block), block),
                    Some(Response::Refused(refusal)) => self.fail(self.sources[index].seat, refusal),
                    _ => self.leave(self.sources[index].seat),
                },
                Some((seat, opened)) = self.openings.next() => self.adopt(seat, opened, after),
                _ = self.ticks.tick() => self.review(),
            }
        }
    }

    /// Replaces the source in `seat`, whose last block did not fit the reader's.
    pub fn reject(&mut self, seat: usize) {
        match self.sources.iter().any(|it| it.seat == seat && it.is_placed) {
            true => self.leave(seat),
            false => self.sources.retain(|it| it.seat != seat),
        }
    }

    /// Replaces every source.
    pub fn reject_all(&mut self) {
        while let Some(source) = self.sources.last() {
            self.leave(source.seat);
        }
    }

    /// The seats of the replicas that send blocks.
    pub fn sources(&self) -> impl Iterator<Item = usize> {
        self.sources.iter().filter(|it| it.last.0.is_some()).map(|it| it.seat)
    }

    pub fn replaced(&self) -> u64 {
        self.replaced
    }

    fn note(&mut self, index: usize, block: &BlockEvents) -> usize {
        let (stamp, now, source) = (block.at.stamp, Instant::now(), &mut self.sources[index]);
        source.last = (Some(stamp), now);
        self.seats[source.seat].refusal = None;
        if self.arrivals.back().is_none_or(|(newest, _)| *newest < stamp) {
            while self.arrivals.pop_front_if(|(_, at)| now - *at > 2 * OVERDUE_MAX).is_some() {}
            self.arrivals.push_back((stamp, now));
        }
        source.seat
    }

    /// How long ago `source` should have sent a block: when another did, or a pace after its last.
    fn overdue(&self, source: &Source) -> Duration {
        let (stamp, heard_at) = source.last;
        let by_pace = heard_at.elapsed().saturating_sub(self.ledger.pace());
        let lacking = stamp.map(|own| self.arrivals.partition_point(|(it, _)| *it <= own));
        let by_others = lacking.and_then(|it| self.arrivals.get(it)).map(|(_, at)| at.elapsed());
        by_pace.max(by_others.unwrap_or_default())
    }

    fn review(&mut self) {
        let leader = (0..KEYS).find(|seat| self.finder.leads(*seat));
        let is_overdue = |it: &&Source| self.overdue(it) > OVERDUE_MAX;
        let overdue = Vec::from_iter(self.sources.iter().filter(is_overdue).map(|it| it.seat));
        for seat in &overdue {
            if self.next_follower().is_some() {
                self.leave(*seat);
            }
        }
        if let Some(seat) = leader.filter(|seat| self.is_free(*seat, self.rest_of_leader(*seat))) {
            self.open(seat);
        }
        let wanted = SOURCES - usize::from(self.sources().any(|seat| Some(seat) == leader));
        let followers = self.sources.iter().filter(|it| Some(it.seat) != leader);
        let opening = (0..KEYS).filter(|seat| {
            let since = self.seats[*seat].opening_since;
            Some(*seat) != leader && since.is_some_and(|it| it.elapsed() < OPENING_TIME_USUAL)
        });
        let (count, opening) = (followers.clone().count(), opening.count());
        if count > wanted {
            let latest = followers.min_by_key(|it| it.last.0).expect("there are some").seat;
            self.sources.retain(|it| it.seat != latest);
        } else if count + opening < wanted {
            self.next_follower().into_iter().for_each(|seat| self.open(seat));
        }
        if count < wanted || !overdue.is_empty() || self.surveyed_at.elapsed() >= SURVEY_GAP {
            self.surveyed_at = Instant::now();
            self.finder.survey();
        }
    }

    fn term(&self) -> Option<u64> {
        self.leader.borrow().as_ref().map(|it| it.term)
    }

    fn rest_of_leader(&self, seat: usize) -> Duration {
        let has_led = self.seats[seat].left.is_some_and(|(_, term)| term == self.term());
        if has_led { LEADER_REST } else { Duration::ZERO }
    }

    fn is_free(&self, seat: usize, rest: Duration) -> bool {
        let Seat { opening_since, left, .. } = &self.seats[seat];
        opening_since.is_none()
            && left.is_none_or(|(at, _)| at.elapsed() >= rest)
            && self.sources.iter().all(|it| it.seat != seat)
    }

    /// Of the free followers that keep up, one that was given up longest ago, or never.
    fn next_follower(&self) -> Option<usize> {
        let mut seats = self.finder.keeping_up(Role::Follower, LAG_MAX);
        seats.retain(|seat| self.is_free(*seat, REST));
        let longest = seats.iter().map(|seat| self.seats[*seat].left).min()?;
        seats.retain(|seat| self.seats[*seat].left == longest);
        Some(*self.finder.host().random.pick(&seats))
    }

    fn open(&mut self, seat: usize) {
        self.seats[seat].opening_since = Some(Instant::now());
        let (dialer, own) = (self.ledger.redialer().dialer().clone(), self.identity.clone());
        let replica = self.finder.endpoints().swap_remove(seat);
        let greeting = async move {
            let connection = dialer.open(&replica).await.map_err(Refusal::unavailable)?;
            let identity = replica.identity.expect("every replica has one");
            connection.identify(&own, (dialer.deployment, dialer.ledger), identity).await?;
            Ok(connection)
        };
        self.openings.push(Box::pin(async move {
            let opened = timeout(OPENING_TIME_MAX, greeting).await;
            (seat, opened.unwrap_or_else(|_| Err(Refusal::unavailable("it is silent"))))
        }));
    }

    fn adopt(&mut self, seat: usize, opened: Result<Connection, Refusal>, after: Option<u64>) {
        self.seats[seat].opening_since = None;
        match opened {
            Ok(connection) => self.sources.push(Source {
                seat,
                subscription: connection.subscribe(0, &Request::Events { after }, Overflow::Wait),
                last: (None, Instant::now() + connection.greeting_time()),
                is_placed: after.is_some(),
            }),
            Err(refusal) => self.fail(seat, refusal),
        }
    }

    fn fail(&mut self, seat: usize, refusal: Refusal) {
        if self.seats[seat].refusal.replace(refusal.clone()).is_none() {
            let hint = matches!(refusal, Refusal::Malformed { .. }).then_some("upgrade it");
            tracing::warn!(replica = seat, %refusal, hint, "a replica sends no events");
        }
        self.leave(seat);
    }

    fn leave(&mut self, seat: usize) {
        self.replaced += self.sources.extract_if(.., |it| it.seat == seat).count() as u64;
        self.seats[seat].left = Some((Instant::now(), self.term()));
    }
}
