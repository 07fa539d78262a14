//! What a kind of ledger must supply, and what it is given.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use runner::Runner;
use table::Listed;
use wire::{
    BlockInfo, Bound, Command, Deployment, Downtime, Event, FreezeCause, Height, LedgerId, Message,
    Outcome, Query, Refusal, Repair, Span, Version, View,
};

use crate::recovery::survives_repair;
use crate::{Conversion, Reading};

/// The business of one kind of ledger.
///
/// Its large state must be in its [`tables`](Self::tables), and the rest cheap to clone. Equal states
/// must have equal encodings.
pub trait Rules: Clone + Send + Sync + BorshSerialize + BorshDeserialize + 'static {
    /// Whether traders here depend on what the links have just proven. The leader then hurries
    /// proofs into blocks, and a new leader holds commands for a moment until the links are fresh.
    const AWAITS_PROOFS: bool = false;

    /// The state of `ledger` before its first block. `deployment` has passed its checks.
    fn found(deployment: &Deployment, ledger: LedgerId) -> Self;

    /// Reads the rules' part of a state in format 1, which a released program wrote.
    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        Self::deserialize_reader(reader)
    }

    /// Executes one block, and returns one outcome for each command, in the same order.
    ///
    /// `inbox` holds newly proven messages with their senders. The commands are signed, new and
    /// within their deadlines, and any operator command among them has its quorum: the rules check its
    /// [`Basis`](wire::Basis) and emit `Event::Operated` at the point where they apply one.
    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome>;

    /// Whether the reporters' clocks could time an outage that began now.
    fn can_time_an_outage(&self) -> bool {
        false
    }

    /// Reads the reporters' clocks in the commands that are about to be executed. `context` does not
    /// describe the links yet, since their bounds depend on the answer.
    fn time_outage(&mut self, _context: &Context, _commands: &[&Command]) -> Uncounted {
        Uncounted::default()
    }

    /// Answers from the state after the last block. `context` is a fresh one for that block, and
    /// whatever is put in it is thrown away.
    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal>;

    /// Begins to answer as [`query`](Self::query) would, in little time, and with no lasting change.
    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        Reading::now(self.query(context, query))
    }

    /// Begins to read at least what a [part](Query::whole) asks for, if that costs less than its whole.
    fn read_part(&mut self, _query: &Query) -> Option<Reading<Self>> {
        None
    }

    /// Everyone who holds anything here, in any order, for an [`Export`](crate::Export).
    fn holders(&self) -> Vec<wire::Key> {
        vec![]
    }

    /// The keys that may report prices, even in a state that is too old to answer queries.
    fn reporters(&self) -> Vec<wire::Key> {
        vec![]
    }

    /// The open account that `signer` may trade for, which is its own unless it names one. The leader
    /// shares its turns by this, and only a [stake](Self::stake) may depend on it.
    fn trader(&self, _signer: &wire::Key, _account: Option<&wire::Key>) -> Option<Trader> {
        None
    }

    /// What the signer of a saved command has here, in any unit, or zero for a stranger. It decides whether
    /// the command gets a slot, so it must depend on the state alone.
    fn stake(&self, _command: &Command) -> u64 {
        0
    }

    /// Starts fetching from memory what [`trader`](Self::trader) reads of these accounts.
    fn warm_traders(&self, _accounts: &[wire::Key]) {}

    fn tables(&mut self) -> Vec<Listed<'_>> {
        vec![]
    }

    /// Builds afresh all that is not encoded, once the state has been decoded and its tables filled.
    fn reindex(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Does ahead of time the work that the first block after a load would. It changes no result.
    fn prepare(&mut self) {}

    /// Called on a cut's shell, to drop what neither its encoding nor its [totals](Self::totals) read. The
    /// live state must copy whatever it still shares with the shell, before it next writes to that.
    fn drop_indexes(&mut self) {}

    /// Begins to convert the state ahead of the first block of version `to`, if that has another layout.
    fn begin_conversion(&self, _to: Version) -> Option<Box<dyn Conversion<Self>>> {
        None
    }

    /// The length of the table whose length the rules read, if they have one. The hash of the rows
    /// leaves out blanks at a table's end.
    fn counted_rows(&self) -> u32 {
        0
    }

    /// From version 4: where each tree of its certified records comes from.
    fn sources(&self) -> &'static [certified::Source] {
        &[]
    }

    /// From version 4: the totals that it certifies. This is asked of a shell, whose tables are empty.
    fn totals(&self) -> certified::Totals {
        certified::Totals::Collateral(vec![])
    }

    /// Whether a restore has left the state short of what only the outside can tell it. No link is
    /// repaired meanwhile, and the ledger stays closed.
    fn is_recovering(&self) -> bool {
        false
    }

    /// Whether it may still hold units that the outside has paid out, and cannot yet tell whose they are.
    fn has_unread_payments(&self) -> bool {
        false
    }

    /// Whether the last block left work undone, so that the next should follow at once.
    fn has_work(&self) -> bool {
        false
    }
}

/// One block as the rules see it, and the place for what they produce.
#[derive(Clone, Debug, Default)]
pub struct Context {
    pub block: BlockInfo,
    pub version: Version,
    /// The version of the block before, if this is the first of a later one.
    pub upgraded_from: Option<Version>,
    /// How many units of background work the block may do.
    pub allowance: u32,
    /// The rules add the matching and the background work that they do.
    pub work: Work,
    /// Whether this is the first block after a restore from a backup.
    pub restored: bool,
    /// How long ago the first block after the last restore was, if there has been one.
    pub since_restore: Option<Span>,
    /// Whether the ledger was restored, and its operators have yet to reopen it.
    pub closed: bool,
    /// The peers whose links are still unrepaired, if this block reopens the ledger without them.
    pub abandoned: Vec<LedgerId>,
    /// Under version 5: the ledgers that this block's repairs count, and that a restored venue has no link with.
    pub forgotten_ledgers: Vec<LedgerId>,
    /// Whether it is the first of its term, or comes over `stale_after / 2` after the last. Links
    /// may then be stale through no fault of theirs.
    pub interrupted: bool,
    /// At the venue: how far its stamp can be trusted with the time since the last block.
    pub downtime: Downtime,
    /// Before version 6: whether the ledger was restored, and some link has been neither repaired nor
    /// suspended since.
    pub held: bool,
    /// The links, after this block's proofs, in order of ledger.
    pub peers: Vec<Peer>,
    /// The halves of repairs that have run in this block, before its proofs.
    pub repairs: Vec<Repair>,
    /// Runs the shards of the block's phases. It differs between replicas, and changes no result.
    pub runner: Runner,
    pub events: Vec<Event>,
    pub sent: Vec<(LedgerId, Message)>,
}

/// What the leader knows of an account when it shares out turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trader {
    /// No other open account has this number.
    pub account: u32,
    /// The credit of the claims that may back new risk, and any cash.
    pub credit: wire::Usd,
    pub has_positions: bool,
}

/// The time that the stamps missed in the last outage, as it was known before and after a block's reports.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uncounted {
    pub before: Span,
    pub after: Span,
}

/// The steps of work in one block, by cause.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// The [`steps`](wire::Action::steps) of the commands that ran.
    pub commands: u32,
    /// Newly proven messages.
    pub messages: u32,
    /// The resting orders that instructions met or removed, and the claims that releases seized.
    pub matching: u32,
    /// Each command that caused more than one step of that, with its steps.
    pub matching_by: Vec<(wire::Key, wire::RequestId, u32)>,
    /// What nobody sent a command for. The block's allowance limits it.
    pub background: u32,
    pub arrears: Arrears,
}

/// Background work that a block has left undone, and that costs traders more the longer it waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Arrears {
    #[default]
    None,
    /// Many accounts are waiting to be judged, seized or closed.
    Liquidation,
    /// Nothing fills until it is done.
    Pause,
}

impl Work {
    pub fn steps(&self) -> u64 {
        [self.commands, self.messages, self.matching, self.background].map(u64::from).iter().sum()
    }
}

/// The state of the link with one other ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peer {
    pub ledger: LedgerId,
    pub state: LinkState,
    /// It is fresh only if the link was open as the block began.
    pub bound: Bound,
    /// The upper bound on its height, which `bound` hides once it is retired.
    pub upper: Option<wire::Height>,
    /// Whether so much is waiting on the link that new locks and releases must be refused.
    pub backlogged: bool,
    /// How many messages were waiting on the link as the block began.
    pub backlog: u64,
    /// The greatest height that the peer has signed for, even if earlier messages still wait.
    pub seen: Height,
    /// The term of its newest checkpoint that is applied in full, or 0.
    pub term: u64,
    /// The epoch of the link's last repair, or 0.
    pub lane_epoch: u32,
    /// How many urgent messages the peer has acknowledged since that repair.
    pub acknowledged: u64,
    /// The newest version that both ends are known to run. No newer kind of message may be sent. It
    /// is at most 3 until the peer has proved more, and again after each repair.
    pub version: Version,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    #[default]
    Open,
    Frozen,
    /// At the venue: its half of a repair has run, and the peer's statement has yet to end.
    Restating,
}

impl Context {
    pub fn peer(&self, ledger: LedgerId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.ledger == ledger)
    }

    /// Whether this is the first block of a restored ledger's hold, or its first under this version.
    pub fn begins_hold(&self) -> bool {
        self.restored || self.held && self.upgraded_from.is_some()
    }

    #[inline]
    pub fn emit(&mut self, event: Event) {
        self.events.push(event);
    }

    /// Queues `message` for `destination`, which must be a peer. On a link that is not open it is
    /// dropped, since the repair's statement will make up for it.
    pub fn send(&mut self, destination: LedgerId, message: Message) {
        if self.require_open(destination).is_ok() || survives_repair(&message) {
            self.sent.push((destination, message));
        }
    }

    pub fn require_open(&self, ledger: LedgerId) -> Result<(), Refusal> {
        match self.peer(ledger) {
            Some(peer) if peer.state != LinkState::Open => Err(Refusal::LinkFrozen { ledger }),
            _ => Ok(()),
        }
    }

    /// Opens the link with `ledger`, whose statement is being applied.
    pub fn accept_statement(&mut self, ledger: LedgerId) {
        self.set_state(ledger, LinkState::Open);
    }

    /// Freezes the link with `ledger` again, because its statement would move too much cash.
    pub fn refuse_statement(&mut self, ledger: LedgerId) {
        self.set_state(ledger, LinkState::Frozen);
        self.emit(Event::Frozen { peer: ledger, cause: FreezeCause::PastLimit });
    }

    fn set_state(&mut self, ledger: LedgerId, state: LinkState) {
        self.peers.iter_mut().filter(|it| it.ledger == ledger).for_each(|it| it.state = state);
    }
}
