//! The two queues of a command, and the signature check between them.
//!
//! Signatures are checked on a pool of threads. But while commands are few, they wait until their
//! block is due, and are then checked as one batch on the leader's own task, which wakes nobody.
//! A follower checks the pool's batches of trades at the same time, to [attest](crate::attest) them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll};

use admission::Trader;
use foldhash::HashSet;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use host::{Pending, Priority};
use strum::VariantArray;
use wire::{Action, Command, LedgerId, Refusal, Signed, Stamp, Verified};

use super::Submission;
use super::revoking::Revoker;
use super::traders::Traders;
use crate::attest::{Asked, HalfSigned};
use crate::connection::{Connection, Reply};
use crate::limits::{CANCEL_BYTES_ASSURED, JUNK_COST};
use crate::metrics::{Metrics, Stage};
use crate::node::Node;
use admission::drain::Drain;
use admission::queue::Queue;
use admission::senders::{KINDS, Kind, Sender, Ticket};
use admission::{Turn, share};

/// A signer may hold one part in this many of the room that its connection has left.
const SIGNER_SHARE: usize = 4;
/// One part in this many of the room may be taken before senders are told apart.
const UNSORTED_ONE_IN: usize = 16;
/// The spare room is one part in this many of the usual room.
const SPARE_ONE_IN: usize = 4;
/// Another batch starts only if this much waits for each that is running: 32 single orders. So the
/// more processors the checks take, the larger and cheaper their batches are.
const BATCH_BYTES_MIN: usize = 7 << 10;
/// An attestation costs the five replicas as much as checking 20 trades. So batches are this many
/// microseconds apart, unless this many commands wait.
const BATCH_GAP: u64 = 1_000;
const BATCH_COMMANDS_ENOUGH: usize = 128;
/// While two full batches wait for blocks, the next is in no hurry. It gathers for this long, or until it
/// is full, which makes its checks about a sixth cheaper just when processors are short.
const UNHURRIED_BATCH_GAP: u64 = 3_000;
/// About 20 commands, which take less than a commit to check.
const IN_PLACE_BYTES_MAX: usize = 4 << 10;
/// A collateral ledger's blocks are three times as far apart, and none of its commands is attested.
const COLLATERAL_IN_PLACE_BYTES_MAX: usize = 12 << 10;
/// After a larger batch, or a bad command, everything goes to the pool for this many microseconds.
const POOL_TIME: u64 = 100_000;
/// A larger batch is hardly cheaper for each signature, and this one takes two milliseconds.
const BATCH_COMMANDS_MAX: usize = 256;
const BATCH_BYTES_MAX: usize = BATCH_COMMANDS_MAX * COMMAND_BYTES_PER_STEP;
/// A command counts once more for each step beyond these. So the batches that are running hold little
/// work, even while its cost is misjudged.
const SHORT_COMMAND_STEPS: usize = 12;
/// A long command counts a step for each this many bytes, which bounds a block's size. A single
/// order is just under it.
pub const COMMAND_BYTES_PER_STEP: usize = 256;
/// Two batches of each kind may always be checked ahead.
const CHECKED_STEPS_MIN: usize = 2 * BATCH_COMMANDS_MAX;
/// Turns put quiet accounts first in a batch, and so many of each kind then pass the checked commands that
/// wait. Followers may have to check these few again.
const OVERTAKING: usize = 2;
/// A check's time is believed at once if it is longer, and by this part if it is shorter.
const CHECK_TIME_GAIN: f64 = 1.0 / 32.0;

/// Commands stay boxed on the leader's task, which would otherwise copy each many times.
type Batch = Vec<Box<Signed>>;
type Verdict = Result<Box<Verified>, Refusal>;

/// A command that may go in a block.
pub struct Ready {
    pub command: Box<Verified>,
    pub reply: Reply,
    pub checked_at: u64,
    pub times: (u64, u64),
}

pub struct Pipeline {
    /// For each [`Kind`], over `unchecked` and `ready`.
    capacity: usize,
    batches_max: usize,
    revoker: Arc<Revoker>,
    pub unchecked: Queue<Unchecked>,
    /// Those that took spare room, and whose accounts are being read.
    unproven: HashSet<Sender>,
    /// Connections whose commands are not checked until they have waited for their junk.
    paused: Vec<Arc<Connection>>,
    /// In order, so that one signer's commands stay in order.
    batches: FuturesOrdered<Pending<(Vec<Verdict>, Option<HalfSigned>)>>,
    /// The checked batches that wait for an attestation, or behind one that does.
    attesting: FuturesOrdered<BoxFuture<'static, Vec<Verdict>>>,
    checking: VecDeque<Checking>,
    /// The steps in `checking`, by the kind that they were served as.
    checking_steps: [usize; KINDS],
    /// The microseconds that batches have been taking.
    pub check_time: f64,
    /// No more is checked while this many steps are in `checking` and `ready`. If that takes turns,
    /// each kind may have as many.
    steps_ahead: usize,
    /// The same for `ready` alone.
    ready_steps_max: usize,
    drain: Drain,
    /// But one more is after a block has taken some, lest a quiet sender wait for a slow queue to shrink.
    was_taken: [bool; KINDS],
    pub ready: Queue<Ready>,
    /// The ledger's clock at the last look.
    stamp: Stamp,
    /// Until then, nothing is checked in place.
    pool_until: u64,
    /// Whether `unchecked` has commands that wait to be checked in place.
    has_deferred: bool,
    /// The end of the gap after the last batch, until that has passed.
    pub gathers_until: Option<u64>,
}

pub struct Unchecked {
    pub call: Submission,
    /// When its deadline passes, so that it is no longer worth its check.
    pub expires_at: Stamp,
}

struct Checking {
    ticket: Ticket,
    turn: Option<Turn>,
    reply: Reply,
    began: u64,
    arrived_at: u64,
}

impl AsRef<Command> for Unchecked {
    fn as_ref(&self) -> &Command {
        &self.call.signed.command
    }
}

impl AsRef<Command> for Ready {
    fn as_ref(&self) -> &Command {
        self.command.command()
    }
}

/// The checks that are too costly for the leader's own task.
fn check_all(commands: Batch) -> Vec<Verdict> {
    let check_keys = |it: Verified| it.command().action.check_recipients().map(|()| Box::new(it));
    let commands = commands.into_iter().map(|it| *it).collect();
    Verified::check_all(commands).into_iter().map(|it| it.and_then(check_keys)).collect()
}

/// The same verdicts, once their attestation has come or is late.
async fn attested(
    mut verdicts: Vec<Verdict>,
    half: Option<HalfSigned>,
    metrics: Arc<Metrics>,
) -> Vec<Verdict> {
    if let Some(half) = half {
        match half.finish().await {
            Some(batch) => batch.attach(verdicts.iter_mut().flatten().map(|it| &mut **it)),
            None => _ = metrics.attestations_missed.inc(),
        }
    }
    verdicts
}

impl Pipeline {
    pub fn new(capacity: usize, batches_max: usize, revoker: Arc<Revoker>) -> Self {
        Self {
            capacity,
            batches_max,
            revoker,
            unchecked: Queue::default(),
            unproven: HashSet::default(),
            paused: vec![],
            batches: FuturesOrdered::new(),
            attesting: FuturesOrdered::new(),
            checking: VecDeque::new(),
            checking_steps: [0; KINDS],
            check_time: 0.0,
            steps_ahead: usize::MAX,
            ready_steps_max: usize::MAX,
            drain: Drain::default(),
            was_taken: [false; KINDS],
            ready: Queue::default(),
            stamp: Stamp(0),
            pool_until: 0,
            has_deferred: false,
            gathers_until: None,
        }
    }

    pub fn has_commands(&self, wanted: impl Fn(Kind) -> bool) -> bool {
        self.has_deferred || self.ready.has_next(wanted)
    }

    /// What waits for room in blocks, as against for a processor to check it.
    pub fn bytes_awaiting_blocks(&self) -> usize {
        self.ready.bytes() + if self.has_checks() { 0 } else { self.unchecked.bytes() }
    }

    /// The steps of those `kinds` that wait for their check or their block.
    pub fn steps(&self, kinds: &[Kind]) -> usize {
        kinds.iter().map(|kind| self.unchecked.steps(*kind) + self.ready.steps(*kind)).sum()
    }

    /// Queues a command, or refuses it for want of room. Says whether there was room.
    pub fn admit(&mut self, ticket: Ticket, command: Unchecked, accounts: &mut Traders) -> bool {
        let arrived_at = command.call.arrived_at;
        // Only commands that take turns count against their sender's room.
        let unsorted_max = (self.capacity / UNSORTED_ONE_IN).saturating_sub(ticket.bytes);
        self.unchecked.sort_beyond(unsorted_max, arrived_at, accounts);
        if !self.has_room(&ticket, self.capacity) {
            if !self.has_spare_room(&ticket) {
                self.revoker.shed(&command.call.signed.command, command.call.reply);
                return false;
            }
            if accounts.get(&ticket.sender).is_none() {
                accounts.ask(ticket.sender, command.as_ref());
                self.unproven.insert(ticket.sender);
            }
        }
        self.unchecked.push(ticket, command, arrived_at, accounts);
        true
    }

    /// A sender's account has been read. With none, it loses any spare room that it took.
    pub fn identify(&mut self, sender: &Sender, trader: Option<Trader>) {
        self.unchecked.senders.identify(sender, trader);
        self.ready.senders.identify(sender, trader);
        if self.unproven.remove(sender) && trader.is_none() {
            while let Some(command) = self.unchecked.senders.take_newest(sender) {
                command.call.reply.shed();
            }
        }
    }

    pub fn take(&mut self, wanted: impl Fn(Kind) -> bool) -> Option<(Ticket, Ready)> {
        let (ticket, turn, ready) = self.ready.pop(wanted)?;
        turn.inspect(|turn| self.ready.senders.confirm(&ticket, *turn));
        self.was_taken[ticket.served_as as usize] = true;
        self.drain.count(ticket.steps);
        Some((ticket, ready))
    }

    /// Whether the commands that wait are so long that turns and checks add little to their cost.
    pub fn has_long_commands(&self) -> bool {
        self.steps(Kind::VARIANTS) > SHORT_COMMAND_STEPS * (self.unchecked.len() + self.ready.len())
    }

    pub fn takes_turns(&self) -> bool {
        self.unchecked.takes_turns() || self.ready.takes_turns()
    }

    pub fn is_sorting(&self) -> bool {
        self.unchecked.is_sorting() || self.ready.is_sorting()
    }

    pub fn is_gathering(&self) -> bool {
        !self.batches.is_empty() || self.gathers_until.is_some()
    }

    pub fn into_replies(self) -> impl Iterator<Item = Reply> {
        let ready = self.ready.into_commands().map(|it| it.reply);
        let checking = self.checking.into_iter().map(|it| it.reply);
        ready.chain(checking).chain(self.unchecked.into_commands().map(|it| it.call.reply))
    }

    /// Keeps as much checked as would execute in `time`, at `step_time` for a step. Traders may have only
    /// a part of the thread, so short commands are also held to what blocks have lately taken in that time.
    pub fn check_ahead(&mut self, time: f64, step_time: f64, now: u64) {
        let steps = |rate: f64| CHECKED_STEPS_MIN.max(((time + self.check_time) * rate) as usize);
        let (ahead, ready) = (steps(1.0 / step_time), steps(self.drain.rate(now)));
        self.steps_ahead = ahead;
        self.ready_steps_max = if self.has_long_commands() { ahead } else { ready };
    }

    /// Which kinds blocks will soon need more of.
    fn wanted(&self) -> impl Fn(Kind) -> bool + use<> {
        let is_short = |kinds: &[Kind]| {
            let ready: usize = kinds.iter().map(|it| self.ready.steps(*it)).sum();
            let checking: usize = kinds.iter().map(|it| self.checking_steps[*it as usize]).sum();
            ready < self.ready_steps_max && ready + checking < self.steps_ahead
        };
        let wanted = match self.ready.takes_turns() {
            true => std::array::from_fn(|it| is_short(&[Kind::VARIANTS[it]]) || self.was_taken[it]),
            false => [is_short(Kind::VARIANTS); KINDS],
        };
        move |kind| wanted[kind as usize]
    }

    fn has_checks(&self) -> bool {
        self.unchecked.has_next(self.wanted())
    }

    /// Keys and connections are free, so strangers can fill the usual room, and a gateway's part of it.
    /// There is more for each account's first cancel or close.
    fn has_spare_room(&self, ticket @ Ticket { sender, kind, .. }: &Ticket) -> bool {
        *kind != Kind::Order
            && self.unchecked.senders.held(sender, *kind).by_signer == 0
            && self.has_room(ticket, self.capacity + self.capacity / SPARE_ONE_IN)
    }

    fn has_room(&self, Ticket { sender, kind, bytes, .. }: &Ticket, capacity: usize) -> bool {
        let (early, late) =
            (self.unchecked.senders.held(sender, *kind), self.ready.senders.held(sender, *kind));
        let free = capacity.saturating_sub(early.in_all + late.in_all);
        let by_connection = early.by_connection + late.by_connection;
        let by_signer = early.by_signer + late.by_signer;
        bytes + SIGNER_SHARE * by_signer <= share::room(by_connection, free)
            || (*kind != Kind::Order && by_connection + bytes <= CANCEL_BYTES_ASSURED)
    }

    pub fn start_checks(&mut self, node: &Arc<Node>, stamp: Stamp) {
        self.stamp = stamp;
        let restored = self.paused.extract_if(.., |it| !it.junk.is_spent());
        self.unchecked.senders.resume(restored.map(|it| it.id));
        let now = node.now();
        self.gathers_until.take_if(|until| *until <= now);
        let in_place_max = match node.config.ledger {
            LedgerId::VENUE => IN_PLACE_BYTES_MAX,
            _ => COLLATERAL_IN_PLACE_BYTES_MAX,
        };
        if self.unchecked.bytes() > in_place_max {
            self.pool_until = now + POOL_TIME;
        }
        let is_idle = self.batches.is_empty() && self.attesting.is_empty();
        self.has_deferred = now >= self.pool_until && is_idle && self.has_checks();
        while !self.has_deferred
            && self.has_checks()
            && self.has_gathered_enough()
            && self.batches.len() < self.batches_max
        {
            let Some(commands) = self.next_batch(node) else { continue };
            let gap = if self.is_unhurried() { UNHURRIED_BATCH_GAP } else { BATCH_GAP };
            self.gathers_until = Some(now + gap);
            // On a machine that is short of processors, new orders wait for the work already taken on.
            let has_orders =
                commands.iter().any(|it| matches!(it.command.action, Action::Trade { .. }));
            let priority = if has_orders { Priority::Low } else { Priority::Normal };
            let own = node.clone();
            self.batches.push_back(node.host.compute_at(priority, move || {
                let asked = Asked::send(&own, commands.iter().map(|it| &**it));
                let verdicts = check_all(commands);
                let half = asked.map(|it| it.sign(verdicts.iter().flatten().map(|it| &**it)));
                (verdicts, half)
            }));
        }
    }

    /// Commands that take turns may overtake those that wait, so their check is always urgent.
    fn is_unhurried(&self) -> bool {
        self.ready.len() >= 2 * BATCH_COMMANDS_MAX && !self.takes_turns()
    }

    fn has_gathered_enough(&self) -> bool {
        let bytes = self.unchecked.bytes();
        let enough = if self.is_unhurried() { BATCH_COMMANDS_MAX } else { BATCH_COMMANDS_ENOUGH };
        let is_due = self.gathers_until.is_none() || self.unchecked.len() >= enough;
        bytes >= BATCH_BYTES_MAX || is_due && bytes >= self.batches.len() * BATCH_BYTES_MIN
    }

    pub fn check_deferred(&mut self, node: &Node, accounts: &mut Traders) -> bool {
        let had_deferred = std::mem::take(&mut self.has_deferred);
        if had_deferred && let Some(commands) = self.next_batch(node) {
            self.judge(check_all(commands), node, accounts);
        }
        had_deferred
    }

    /// Moves commands from `unchecked` to `checking`.
    fn next_batch(&mut self, node: &Node) -> Option<Batch> {
        let began = node.now();
        let (mut commands, mut oldest, mut count, mut bytes) = (vec![], began, 0, 0);
        // A batch that only topped up the queue would often be too small to attest.
        let least = if self.ready.takes_turns() { 0 } else { BATCH_COMMANDS_ENOUGH };
        while count < BATCH_COMMANDS_MAX
            && bytes < BATCH_BYTES_MAX
            && let wanted = self.wanted()
            && let Some((ticket, turn, Unchecked { call, expires_at })) =
                self.unchecked.pop(|kind| count < least || wanted(kind))
        {
            if self.stamp > expires_at {
                // Only the log could say that it never ran, since it may be a resend.
                self.revoker.shed(&call.signed.command, call.reply);
                continue;
            }
            oldest = oldest.min(call.arrived_at);
            bytes += ticket.bytes;
            count += 1 + ticket.steps.saturating_sub(SHORT_COMMAND_STEPS);
            self.checking_steps[ticket.served_as as usize] += ticket.steps;
            self.was_taken[ticket.served_as as usize] = false;
            let Submission { signed, reply, arrived_at, .. } = call;
            self.checking.push_back(Checking { ticket, turn, reply, began, arrived_at });
            commands.push(signed);
        }
        if commands.is_empty() {
            return None;
        }
        node.metrics.time(Stage::Queue, oldest, began);
        Some(commands)
    }

    /// Takes the verdicts of the batches that have finished, and says whether any batch has moved on.
    pub fn collect(
        &mut self,
        node: &Node,
        accounts: &mut Traders,
        context: &mut Context<'_>,
    ) -> bool {
        let mut has_news = false;
        while let Poll::Ready(Some((verdicts, half))) = self.batches.poll_next_unpin(context) {
            self.attesting.push_back(attested(verdicts, half, node.metrics.clone()).boxed());
            has_news = true;
        }
        while let Poll::Ready(Some(verdicts)) = self.attesting.poll_next_unpin(context) {
            self.judge(verdicts, node, accounts);
            has_news = true;
        }
        has_news
    }

    /// Takes the verdicts of the oldest batch.
    fn judge(&mut self, verdicts: Vec<Verdict>, node: &Node, accounts: &mut Traders) {
        let checked_at = node.now();
        node.metrics.time(Stage::SignatureCheck, self.checking[0].began, checked_at);
        let took = (checked_at - self.checking[0].began) as f64;
        self.check_time = took.max(self.check_time + (took - self.check_time) * CHECK_TIME_GAIN);
        let mut judged = [0; KINDS];
        for verdict in verdicts {
            let Checking { ticket, turn, reply, began, arrived_at } = self.checking.pop_front().expect("one each");
            self.checking_steps[ticket.served_as as usize] -= ticket.steps;
            match verdict {
                Ok(command) => {
                    turn.inspect(|turn| self.unchecked.senders.confirm(&ticket, *turn));
                    let ready = Ready { command, reply, checked_at, times: (arrived_at, began) };
                    let earlier = &mut judged[ticket.served_as as usize];
                    match turn.is_some_and(Turn::is_accounts) && *earlier < OVERTAKING {
                        true => self.ready.push_ahead(ticket, ready, checked_at, accounts),
                        false => self.ready.push(ticket, ready, checked_at, accounts),
                    }
                    *earlier += 1;
                }
                Err(refusal) => {
                    self.pool_until = checked_at + POOL_TIME;
                    self.refuse(reply, refusal);
                }
            }
        }
    }

    fn refuse(&mut self, reply: Reply, refusal: Refusal) {
        let connection = &reply.connection;
        if refusal == Refusal::BadSignature {
            connection.junk.charge_junk(JUNK_COST);
            if connection.junk.is_spent() && self.unchecked.senders.pause(connection.id) {
                self.paused.push(connection.clone());
            }
        }
        reply.refuse(refusal);
    }
}
