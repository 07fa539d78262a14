//! The figures that come from the ledgers' records: proofs, drains, seizures and liquidations.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::time::Instant;
use wire::*;

use super::lanes::{Lane, between};
use super::{Hindrances, Latencies, Link, NEVER, slot_of};

/// Reads every record, and measures from the start on.
#[derive(Default)]
pub struct Watch {
    start: Option<Instant>,
    duration: Duration,
    lanes: BTreeMap<(Link, u8), Lane>,
    /// What lanes held before they started anew.
    former_lanes: Vec<((Link, u8), Lane)>,
    backlog_owners: HashSet<Key>,
    backlog_liens: HashSet<LienId>,
    /// When each of the venue's blocks arrived, and whether it moved prices.
    blocks: Vec<(u64, Duration, bool)>,
    /// When the last price report in each block was due.
    reports: BTreeMap<u64, Duration>,
    /// For each seizure in a breach or at a lapse, the block that brought that about.
    causes: HashMap<SeizureId, u64>,
    /// When each seizure was executed, or `NEVER` if it came too late.
    executed: HashMap<SeizureId, Duration>,
    liquidated: HashSet<Key>,
    seen: Seen,
}

type Prices = (BTreeMap<MarketId, Price>, BTreeMap<AssetId, Price>);

/// What the records showed.
#[derive(Clone, Debug, Default)]
pub struct Seen {
    pub proofs: Latencies,
    pub seizure_times: Latencies,
    pub drain_max: Option<Duration>,
    pub seizures: u64,
    pub missed_seizures: u64,
    pub fills: u64,
    /// Whether a link was ever stale.
    pub stale: bool,
    /// By slot: the accounts that were first liquidated, and the seizures executed.
    pub liquidations_by_slot: BTreeMap<u32, u64>,
    pub seizures_by_slot: BTreeMap<u32, u64>,
    /// By slot: the last prices.
    pub prices: BTreeMap<u32, Prices>,
    /// For each link, by slot: the age of its oldest message on the way.
    pub lags: BTreeMap<Link, Vec<Duration>>,
}

impl Watch {
    pub fn begin(&mut self, start: Instant, duration: Duration) {
        (self.start, self.duration) = (Some(start), duration);
    }

    /// Takes in no more records, so that every figure is of records that the audit has read.
    pub fn end(&mut self) {
        self.start = None;
    }

    /// Names the accounts whose operations count only toward drains. Their liens that are already
    /// locked are found by their releases.
    pub fn set_backlog_owners(&mut self, owners: impl IntoIterator<Item = Key>) {
        self.backlog_owners.extend(owners);
    }

    /// A price report that was due at `due` went into `block`.
    pub fn reported(&mut self, block: u64, due: Duration) {
        self.reports.entry(block).and_modify(|last| *last = due.max(*last)).or_insert(due);
    }

    /// The audit's model found that the account behind `seizure` was in breach from `block` on.
    pub fn caused(&mut self, seizure: SeizureId, block: u64) {
        self.causes.entry(seizure).and_modify(|known| *known = block.min(*known));
    }

    pub fn record(&mut self, ledger: LedgerId, arrived: Instant, record: &Record) {
        let Some(at) = self.start.and_then(|start| arrived.checked_duration_since(start)) else {
            return;
        };
        if ledger == LedgerId::VENUE {
            self.blocks.push((record.number, at, false));
            self.venue_events(record, at);
        }
        for Sent { destination, position, message } in &record.effects.sent {
            let backlog = match message {
                Message::Locked { owner, .. } => self.backlog_owners.contains(owner),
                Message::Drop { lien, .. } => self.backlog_liens.contains(lien),
                Message::SeizureResult { seizure, executed } => {
                    self.executed.insert(*seizure, if *executed { at } else { NEVER });
                    false
                }
                _ => false,
            };
            let name = ((ledger, *destination), message.lane());
            let lane = self.lanes.entry(name).or_default();
            if lane.is_restarted_by(*position) {
                self.former_lanes.push((name, std::mem::take(lane)));
            }
            lane.sent(*position, at, backlog);
        }
        let proofs =
            record.effects.deliveries.iter().map(|it| record.block.proofs.get(it.proof as usize));
        for Proof { certificate, run } in proofs.flatten() {
            let link = (certificate.checkpoint.source, ledger);
            self.lanes.entry((link, run.lane)).or_default().applied(run.end(), at);
        }
    }

    fn venue_events(&mut self, record: &Record, at: Duration) {
        let measured = at < self.duration;
        for event in &record.effects.events {
            match event {
                Event::Trade { .. } => self.seen.fills += u64::from(measured),
                Event::Bound { bound, .. } => self.seen.stale |= measured && !bound.fresh,
                Event::Breach { account, .. } => self.liquidate(*account, at),
                Event::Fill { account, fill } if fill.kind != FillKind::Order && !fill.maker => {
                    self.liquidate(*account, at);
                }
                Event::Seizure { seizure, .. } => {
                    if let SeizureReason::Breach | SeizureReason::Lapse = seizure.reason {
                        self.causes.insert(seizure.id, record.number);
                    }
                }
                Event::Claim { account, claim, .. } if self.backlog_owners.contains(account) => {
                    self.backlog_liens.insert(claim.lien);
                }
                Event::Prices { markets, assets } => {
                    self.blocks.last_mut().expect("it was just added").2 = true;
                    let slot = self.seen.prices.entry(slot_of(at)).or_default();
                    slot.0.extend(markets.iter().map(|it| (it.market, it.price)));
                    slot.1.extend(assets.iter().map(|it| (it.asset, it.price)));
                }
                _ => {}
            }
        }
    }

    fn liquidate(&mut self, account: Key, at: Duration) {
        if account != Key::FUND && self.liquidated.insert(account) {
            *self.seen.liquidations_by_slot.entry(slot_of(at)).or_default() += 1;
        }
    }

    pub fn liquidated(&self) -> u64 {
        self.liquidated.len() as u64
    }

    pub fn has_liquidated(&self, account: &Key) -> bool {
        self.liquidated.contains(account)
    }

    /// How many of the messages sent by `time` have not landed.
    pub fn outstanding(&self, time: Duration) -> u64 {
        self.lanes.values().map(|lane| lane.outstanding(time)).sum()
    }

    /// The figures, for seizures issued and messages sent by `end`.
    pub fn seen(&self, hindrances: &Hindrances, end: Duration) -> Seen {
        let mut seen = self.seen.clone();
        let former = self.former_lanes.iter().map(|(name, lane)| (name, lane));
        for ((link, _), lane) in former.chain(&self.lanes) {
            let hindered = hindrances.get(link).map_or(&[][..], Vec::as_slice);
            lane.add_proof_times(hindered, self.duration, &mut seen.proofs);
            seen.drain_max = lane.drains(hindered).into_iter().max().max(seen.drain_max);
            let slots = || vec![Duration::ZERO; slot_of(self.duration) as usize];
            lane.add_lags(seen.lags.entry(*link).or_insert_with(slots));
        }
        for at in self.executed.values() {
            match *at {
                NEVER => seen.missed_seizures += 1,
                at => *seen.seizures_by_slot.entry(slot_of(at)).or_default() += 1,
            }
        }
        seen.seizures = seen.seizures_by_slot.values().sum();
        for (seizure, block) in &self.causes {
            let cause = self.time_of_cause(*block);
            let executed = self.executed.get(seizure).copied();
            if let Some(executed) = executed.or((cause <= end).then_some(NEVER)) {
                seen.seizure_times.add(between(cause, executed), 1);
            }
        }
        seen
    }

    /// When a block's price was due to be reported, or else when the block was committed.
    fn time_of_cause(&self, block: u64) -> Duration {
        let place = self.blocks.partition_point(|(number, ..)| *number < block);
        let Some(&(_, arrived, priced)) = self.blocks.get(place) else { return self.duration };
        let report = self.reports.range(..=block).next_back().filter(|_| priced);
        report.map_or(arrived, |(_, due)| arrived.min(*due))
    }
}
