//! Whose command of one kind goes next.
//!
//! Keys and connections cost nothing, so shares go to accounts. Half of the turns are shared by credit,
//! which no crowd of small accounts can take. The other half is shared equally, so the smallest account
//! is served beside the largest. Signers with no known account have one small share between them. In
//! it, connections take turns, and so do the signers on each.
//!
//! A command that is unchecked may name anyone. So it waits by its connection, and its account pays for
//! the turn only when that is [confirmed](Weights::confirm).

use foldhash::HashMap;
use slab::Slab;
use wire::Usd;

use crate::fair::{STEP, Schedule, Slot, VirtualTime};

/// Signers without an account together weigh this much for each account that waits, and at least 1.
/// Accounts weigh 2 on average, so that is a seventeenth of the turns.
const COMMON_WEIGHT: f64 = 1.0 / 8.0;
/// Any order may turn out to sweep the book. So each waits as if it were this much longer, which puts
/// credit first among equally quiet accounts. It pays only for what it does.
const MATCHING_ASSUMED: VirtualTime = 16 * STEP;
/// Payers that are idle and owe nothing are forgotten once there are this many, or twice the rest.
const PAYERS_KEPT: usize = 1_024;

/// The account that a sender acts for.
#[derive(Clone, Copy)]
pub struct Trader {
    /// No other open account has this number.
    pub account: u32,
    pub credit: Usd,
    pub has_positions: bool,
}

/// Whose share a command uses.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Payer {
    Account(u32),
    Connection(u64),
}

/// A sender is known here by a number of the caller's.
#[derive(Default)]
pub struct Weights {
    /// It has places in `flows`.
    schedule: Schedule<u32>,
    flows: Slab<Flow>,
    /// By connection and place in `usages`, the flows that began while their payer had another.
    other_flows: HashMap<(u64, usize), usize>,
    usages: Slab<Usage>,
    usage_of: HashMap<Payer, usize>,
    payers_max: usize,
    waiting: Totals,
}

/// One payer on one connection.
struct Flow {
    connection: u64,
    payer: Payer,
    /// Its payer's place in `usages`.
    usage: usize,
    /// Each with the steps of its next command.
    signers: Schedule<(u32, u32)>,
    slot: Option<Slot>,
    /// Where its last turn ended.
    finish: VirtualTime,
}

struct Usage {
    payer: Payer,
    /// Where its confirmed turns end, over all connections.
    finish: VirtualTime,
    flows: usize,
    /// Most payers have only this one, which is then found without a search.
    first_flow: Option<usize>,
    credit: u64,
}

/// Sums over the payers that are waiting.
#[derive(Default)]
struct Totals {
    accounts: usize,
    connections: usize,
    credit: u128,
}

/// Where a sender waits.
#[derive(Clone, Copy)]
pub struct Place {
    flow: usize,
    slot: Slot,
}

/// A turn that a sender has had.
#[derive(Clone, Copy)]
pub struct Turn {
    payer: Payer,
    /// Its payer's place in `usages`, unless that payer has been forgotten since.
    usage: usize,
    start: VirtualTime,
    length: VirtualTime,
}

impl Turn {
    pub fn is_accounts(self) -> bool {
        matches!(self.payer, Payer::Account(_))
    }
}

impl Payer {
    fn of(connection: u64, trader: Option<Trader>) -> Self {
        trader.map_or(Self::Connection(connection), |it| Self::Account(it.account))
    }
}

fn credit_of(trader: Option<Trader>) -> u64 {
    trader.map_or(0, |it| it.credit.0.clamp(0, u64::MAX.into()) as u64)
}

fn divide(time: VirtualTime, weight: f64) -> VirtualTime {
    (time as u64 as f64 / weight) as u64 as VirtualTime
}

impl Totals {
    fn common_weight(&self) -> f64 {
        (self.accounts as f64 * COMMON_WEIGHT).max(1.0)
    }

    fn weight_of(&self, payer: Payer, credit: u64) -> f64 {
        match payer {
            Payer::Account(_) => {
                1.0 + self.accounts as f64 * credit as f64
                    / self.credit.max(credit.into()).max(1) as f64
            }
            Payer::Connection(_) => self.common_weight() / self.connections.max(1) as f64,
        }
    }

    fn weight(&self) -> f64 {
        let common = if self.connections > 0 { self.common_weight() } else { 0.0 };
        (2.0 * self.accounts as f64 + common).max(1.0)
    }

    fn count_of(&mut self, payer: Payer) -> &mut usize {
        match payer {
            Payer::Account(_) => &mut self.accounts,
            Payer::Connection(_) => &mut self.connections,
        }
    }
}

impl Weights {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// The sender whose turn it is, and then the first of each later flow.
    pub fn first_senders(&self) -> impl Iterator<Item = usize> {
        self.schedule.senders().filter_map(|id| Some(self.flows[id as usize].signers.first()?.0 as usize))
    }

    /// Queues a sender for a command of that many `steps`. It gives up its `old` place here, if it has one.
    /// If it has just been served there, the new turn starts where that one ended.
    pub fn join(
        &mut self,
        (connection, sender): (u64, usize),
        trader: Option<Trader>,
        steps: usize,
        old: Option<(Place, bool)>,
    ) -> Place {
        let payer = Payer::of(connection, trader);
        let stays = old.filter(|(place, _)| self.flows[place.flow].payer == payer);
        let id = stays.map_or_else(|| self.flow_for(connection, trader), |(place, _)| place.flow);
        let signers = &mut self.flows[id].signers;
        let was_next = stays.is_some_and(|(place, _)| signers.remove(place.slot));
        let after = stays.filter(|(_, was_served)| *was_served).map_or(0, |it| it.0.slot.finish());
        let slot = signers.insert((sender as u32, steps as u32), after, steps as VirtualTime * STEP);
        if was_next || signers.is_first(slot) {
            self.reschedule(id);
        }
        old.filter(|_| stays.is_none()).inspect(|(place, _)| self.leave(*place));
        Place { flow: id, slot }
    }

    /// The flow of a trader on a connection, which begins if there is none.
    fn flow_for(&mut self, connection: u64, trader: Option<Trader>) -> usize {
        let payer = Payer::of(connection, trader);
        let at = self.usage_for(payer);
        let usage = &mut self.usages[at];
        let other = || self.other_flows.get(&(connection, at)).copied();
        let own = usage.first_flow.filter(|id| self.flows[*id].connection == connection);
        if let Some(id) = own.or_else(|| (usage.flows > 0).then(other)?) {
            return id;
        }
        let signers = Schedule::default();
        let id = (self.flows)
            .insert(Flow { connection, payer, usage: at, signers, slot: None, finish: 0 });
        usage.flows += 1;
        if usage.flows == 1 {
            (usage.first_flow, usage.credit) = (Some(id), credit_of(trader));
            self.waiting.credit += u128::from(usage.credit);
            *self.waiting.count_of(payer) += 1;
        } else {
            self.other_flows.insert((connection, at), id);
        }
        id
    }

    fn usage_for(&mut self, payer: Payer) -> usize {
        let new = Usage { payer, finish: 0, flows: 0, first_flow: None, credit: 0 };
        *self.usage_of.entry(payer).or_insert_with(|| self.usages.insert(new))
    }

    pub fn leave(&mut self, place: Place) {
        if self.flows[place.flow].signers.remove(place.slot) {
            self.reschedule(place.flow);
        }
    }

    /// The sender whose turn it is.
    pub fn next(&mut self) -> Option<usize> {
        loop {
            let id = self.schedule.first()? as usize;
            let flow = &self.flows[id];
            let slot = flow.slot.expect("every flow is scheduled");
            if self.usages[flow.usage].finish <= slot.start {
                return flow.signers.first().map(|(sender, _)| sender as usize);
            }
            // Its payer has since been charged for work on another connection, or for matching.
            self.reschedule(id);
        }
    }

    /// Gives the [next](Self::next) sender its turn. It must then [leave](Self::leave) its `place`.
    pub fn serve(&mut self, place: Place) -> Turn {
        let flow = &mut self.flows[place.flow];
        let slot = flow.slot.expect("every flow is scheduled");
        let (start, finish) = (slot.start, slot.finish());
        let work = place.slot.finish() - place.slot.start;
        let signers = flow.signers.len() as VirtualTime;
        flow.signers.advance(place.slot.start, work / signers);
        let length = (finish - start) * work / (work + MATCHING_ASSUMED);
        flow.finish = start + length;
        self.schedule.advance(start, divide(work, self.waiting.weight()));
        Turn { payer: flow.payer, usage: flow.usage, start, length }
    }

    /// Counts a turn against its payer, on all connections.
    pub fn confirm(&mut self, Turn { payer, usage, start, length }: Turn) {
        let is_kept = self.usages.get(usage).is_some_and(|it| it.payer == payer);
        let at = if is_kept { usage } else { self.usage_for(payer) };
        let usage = &mut self.usages[at];
        usage.finish = usage.finish.max(start) + length;
    }

    /// Moves the clock on for `steps` that were served while nobody waited.
    pub fn pass(&mut self, steps: usize) {
        self.schedule.advance(0, 2 * steps as VirtualTime * STEP);
    }

    /// Counts further `steps` that a command turned out to cause.
    pub fn charge(&mut self, connection: u64, trader: Option<Trader>, steps: usize) {
        let (payer, work) = (Payer::of(connection, trader), steps as VirtualTime * STEP);
        let length = divide(work, self.waiting.weight_of(payer, credit_of(trader)));
        let usage = self.usage_for(payer);
        self.confirm(Turn { payer, usage, start: self.schedule.earliest(), length });
    }

    /// Gives a flow the slot for its next signer, or ends it if it has none.
    fn reschedule(&mut self, id: usize) {
        let flow = &mut self.flows[id];
        let (connection, payer, at) = (flow.connection, flow.payer, flow.usage);
        let usage = &mut self.usages[at];
        flow.slot.take().inspect(|slot| _ = self.schedule.remove(*slot));
        if let Some((_, steps)) = flow.signers.first() {
            let length = divide(
                VirtualTime::from(steps) * STEP + MATCHING_ASSUMED,
                self.waiting.weight_of(payer, usage.credit),
            );
            flow.slot = Some(self.schedule.insert(id as u32, flow.finish.max(usage.finish), length));
            return;
        }
        self.flows.remove(id);
        if usage.first_flow.take_if(|first| *first == id).is_none() {
            self.other_flows.remove(&(connection, at));
        }
        usage.flows -= 1;
        if usage.flows == 0 {
            self.waiting.credit -= u128::from(usage.credit);
            *self.waiting.count_of(payer) -= 1;
        }
        if self.usages.len() > self.payers_max {
            self.usage_of.retain(|_, at| {
                let usage = &self.usages[*at];
                let is_kept = usage.flows > 0 || usage.finish > self.schedule.earliest();
                if !is_kept {
                    self.usages.remove(*at);
                }
                is_kept
            });
            self.payers_max = PAYERS_KEPT.max(2 * self.usages.len());
        }
    }
}
