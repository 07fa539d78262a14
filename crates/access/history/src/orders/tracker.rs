//! Follows orders through one batch of the venue's records.
//!
//! An order that never waits has no event but its fills, so orders are found in the commands, and
//! their ids in the receipts.

use foldhash::HashMap;
use wire::*;

use super::log::Changes;
use super::recent::Recent;
use super::{OrderReport, OrderStatus};

/// A fill of an order whose placing and terms the history has not seen.
pub(crate) struct Stray {
    pub account: Key,
    pub fill: Fill,
    pub block: u64,
    pub stamp: Stamp,
}

/// An amendment that left nothing open. If the order was stopped, no event has the size that it asked for.
struct LastAmendment {
    asked: Asked,
    /// What it traded at once.
    filled: Size,
}

enum Asked {
    Total(Size),
    /// The size left. From version 2 on, the total cannot pass both this and what it was.
    Left {
        size: Size,
        is_capped: bool,
    },
}

impl LastAmendment {
    /// Of an `order` whose fills have all been counted.
    fn whole_size(&self, order: &OrderReport) -> Size {
        match self.asked {
            Asked::Total(total) => total,
            Asked::Left { size, is_capped } => {
                let total = order.filled - self.filled + size;
                if is_capped { total.min(size.max(order.order.size)) } else { total }
            }
        }
    }
}

pub(crate) struct Tracker<'a> {
    recent: &'a Recent,
    /// The orders that this batch has changed. Nothing else sees them until it commits.
    changed: Vec<(Key, OrderReport)>,
    /// The place of each in `changed`, and of those that have ended, in order.
    places: HashMap<OrderId, usize>,
    ended: Vec<usize>,
    last_end: Stamp,
    strays: Vec<Stray>,
    /// The block being read, and the stamp up to which blocks were missed.
    now: (u64, Stamp),
    missed: Option<Stamp>,
}

impl<'a> Tracker<'a> {
    pub fn new(recent: &'a Recent) -> Self {
        let (changed, places, ended, strays, now, missed) = Default::default();
        Self { recent, changed, places, ended, last_end: recent.last_end, strays, now, missed }
    }

    pub fn finish(self) -> (Changes, Vec<Stray>) {
        let mut orders = Vec::with_capacity(self.changed.len());
        orders.extend(self.changed.iter().filter(|(_, order)| order.status == OrderStatus::Open));
        orders.extend(self.ended.iter().map(|place| &self.changed[*place]));
        (Changes { orders, last_end: self.last_end }, self.strays)
    }

    pub fn record(&mut self, record: &Record, missed: Option<Stamp>) {
        (self.now, self.missed) = ((record.number, record.block.stamp), missed);
        let mut immediate = vec![];
        for (account, order, left) in placements(record) {
            self.follow(account, order);
            immediate.extend((left == Size::ZERO).then_some((account, order.id)));
        }
        let last_amendments = HashMap::from_iter(last_amendments(record));
        // In a whole record, an event with the order's terms follows its fill. A summary has none.
        let (mut strays, (block, stamp)) = (vec![], self.now);
        let mut leg = None;
        for event in &record.effects.events {
            match *event {
                Event::BracketLeg { order, entry, .. } => leg = Some((order, entry)),
                Event::Fill { account, fill: ref fill @ Fill { order: Some(id), .. } } => {
                    match self.touch(account, id) {
                        Some(order) => order.count(fill, 1),
                        None => strays.push(Stray { account, fill: *fill, block, stamp }),
                    }
                }
                Event::Order { account, order, change } => {
                    // No command places a bracket's leg, so its first event is its placing.
                    if let Some((_, entry)) = leg.take().filter(|(id, _)| *id == order.id) {
                        let report = OrderReport::new(order, block, stamp);
                        let entry = keeps_options(record).then_some(entry);
                        self.follow(account, OrderReport { entry, ..report });
                    } else if self.touch(account, order.id).is_none() {
                        self.adopt(account, order, &mut strays);
                    }
                    self.change(account, order, change, last_amendments.get(&order.id));
                }
                _ => {}
            }
        }
        self.strays.extend(strays);
        for (account, id) in immediate {
            if let Some(order) = self.touch(account, id) {
                let is_filled = order.filled == order.order.size;
                self.end(id, is_filled);
            }
        }
    }

    /// Adds an order to those that have changed, and returns its place.
    fn follow(&mut self, account: Key, order: OrderReport) -> usize {
        let place = self.changed.len();
        self.places.insert(order.id, place);
        self.changed.push((account, order));
        place
    }

    /// An open order that is about to change.
    fn touch(&mut self, account: Key, id: OrderId) -> Option<&mut OrderReport> {
        let place = match self.places.get(&id) {
            Some(place) => *place,
            None => self.follow(account, self.recent.open(account, id)?),
        };
        let (_, order) = &mut self.changed[place];
        if order.status != OrderStatus::Open {
            return None;
        }
        order.partial = order.given(self.missed).partial;
        (order.block, order.updated) = self.now;
        Some(order)
    }

    /// Starts to follow an order whose placing was missed.
    fn adopt(&mut self, account: Key, open: OpenOrder, strays: &mut Vec<Stray>) {
        let mut order =
            OrderReport { partial: true, ..OrderReport::new(open, self.now.0, self.now.1) };
        strays
            .extract_if(.., |stray| stray.fill.order == Some(open.id))
            .for_each(|stray| order.count(&stray.fill, 1));
        self.follow(account, order);
    }

    fn change(
        &mut self,
        account: Key,
        OpenOrder { id, order: terms }: OpenOrder,
        change: OrderChange,
        last_amendment: Option<&LastAmendment>,
    ) {
        let Some(order) = self.touch(account, id) else { return };
        let is_over = terms.size == Size::ZERO;
        let is_filled = matches!(change, OrderChange::Filled | OrderChange::Triggered);
        let size = match is_over && !is_filled {
            true => (last_amendment.map(|it| it.whole_size(order)))
                .filter(|size| *size > order.filled)
                .unwrap_or(order.order.size.max(order.filled)),
            false => order.filled + terms.size,
        };
        if size != order.order.size {
            order.origin.resize(order.block, order.order.size);
        }
        // The venue drops the trigger of a stop that has fired.
        order.order = NewOrder { size, trigger: terms.trigger.or(order.order.trigger), ..terms };
        order.change = Some(change);
        if is_over {
            self.end(id, is_filled);
        }
    }

    /// Gives each order an end of its own, so that a stamp marks a place in a list of them.
    fn end(&mut self, id: OrderId, is_filled: bool) {
        self.last_end = self.now.1.max(self.last_end.after(Span(1)));
        let place = self.places[&id];
        let (_, order) = &mut self.changed[place];
        order.status = if is_filled { OrderStatus::Filled } else { OrderStatus::Cancelled };
        order.updated = self.last_end;
        self.ended.push(place);
    }
}

/// 0.3.0 cannot read a report with options, and a gateway may go back to it until version 5.
fn keeps_options(record: &Record) -> bool {
    record.block.version >= Version::V5
}

/// The orders that a block accepted: whose each is, as it was sent, and how much of it was left open.
fn placements(record: &Record) -> impl Iterator<Item = (Key, OrderReport, Size)> {
    instructions(record).filter_map(|(account, instruction, result)| {
        let InstructionResult::Placed { order: id, open, .. } = *result else { return None };
        let (order, options) = match *instruction {
            Instruction::Place { order } => (order, None),
            Instruction::PlaceWith { order, options } => {
                (order, keeps_options(record).then_some(options))
            }
            _ => return None,
        };
        let report = OrderReport::new(OpenOrder { id, order }, record.number, record.block.stamp);
        Some((account, OrderReport { options, ..report }, open))
    })
}

fn last_amendments(record: &Record) -> impl Iterator<Item = (OrderId, LastAmendment)> {
    let is_capped = record.block.version > Version::V1;
    instructions(record).filter_map(move |(_, instruction, result)| {
        let InstructionResult::Placed { order, filled, open: Size::ZERO, .. } = *result else {
            return None;
        };
        let asked = match *instruction {
            Instruction::Modify { total, .. } => Asked::Total(total?),
            Instruction::Amend { size, .. } => Asked::Left { size, is_capped },
            _ => return None,
        };
        Some((order, LastAmendment { asked, filled }))
    })
}

/// The instructions that a block ran, each with its account and its result.
fn instructions(record: &Record) -> impl Iterator<Item = (Key, &Instruction, &InstructionResult)> {
    let commands = record.block.commands.iter().zip(&record.effects.receipts);
    // A command that is sent again gets the receipt of the block that ran it.
    let batches = commands.filter(|(_, receipt)| receipt.block == record.number).filter_map(
        |(Signed { command, .. }, receipt)| match (&command.action, &receipt.outcome) {
            (Action::Trade { account, instructions }, Ok(Done::Traded { results })) => {
                Some((account.unwrap_or(command.signer), instructions.iter().zip(results)))
            }
            _ => None,
        },
    );
    batches.flat_map(|(account, batch)| batch.map(move |(asked, result)| (account, asked, result)))
}
