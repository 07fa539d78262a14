//! The figures that come from the ledgers' records: proofs, drains, seizures and liquidations.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::time::Instant;
use wire::*;

use super::causes::Causes;
use super::lanes::{Lane, between};
use super::{Claimed, Hindrances, Latencies, Link, NEVER, slot_of};

/// Reads every record, and measures from the start on.
#[derive(Default)]
pub struct Watch {
    start: Option<Instant>,
    /// The same moment on the wall clock.
    start_stamp: Stamp,
    duration: Duration,
    lanes: BTreeMap<(Link, u8), Lane>,
    /// What lanes held before they started anew.
    former_lanes: Vec<((Link, u8), Lane)>,
    backlog_owners: HashSet<Key>,
    backlog_liens: HashSet<LienId>,
    pub causes: Causes,
    /// Each amount that the venue claimed, and when the block that did so was cut.
    pub claims: Vec<(Claimed, Span)>,
    /// When each seizure was executed, or `NEVER` if it came after its lien's expiry. Overtime is for
    /// faults, so it excuses no seizure in a drill.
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
    pub fn begin(&mut self, start: Instant, start_stamp: Stamp, duration: Duration) {
        (self.start, self.start_stamp, self.duration) = (Some(start), start_stamp, duration);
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

    pub fn record(&mut self, ledger: LedgerId, committed: Instant, record: &Record) {
        let Some(at) = self.start.and_then(|start| committed.checked_duration_since(start)) else {
            return;
        };
        if ledger == LedgerId::VENUE {
            self.causes.block(record.number, at, &record.effects.events);
            self.venue_events(record, at);
        }
        // A ledger's events and its results give the executed seizures in the same order.
        let mut landed = record.effects.events.iter().filter_map(|event| match event {
            Event::Lien { lien, change: LienChange::Seized, .. } => {
                Some(if record.block.height < lien.expiry { at } else { NEVER })
            }
            _ => None,
        });
        let mut time_of = |executed| if executed { landed.next().unwrap_or(at) } else { NEVER };
        for Sent { destination, position, message } in &record.effects.sent {
            let weight = match message {
                Message::Locked { owner, .. } => u64::from(!self.backlog_owners.contains(owner)),
                Message::Drop { lien, .. } => u64::from(!self.backlog_liens.contains(lien)),
                Message::SeizureResult { seizure, executed } => {
                    self.executed.insert(*seizure, time_of(*executed));
                    1
                }
                Message::SeizuresExecuted { seizures } => {
                    self.executed.extend(seizures.iter().map(|seizure| (*seizure, time_of(true))));
                    seizures.len() as u64
                }
                _ => 1,
            };
            let name = ((ledger, *destination), message.lane());
            let lane = self.lanes.entry(name).or_default();
            if lane.is_restarted_by(*position) {
                self.former_lanes.push((name, std::mem::take(lane)));
            }
            lane.sent(*position, at, weight);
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
                Event::Claim { account, claim, .. } if self.backlog_owners.contains(account) => {
                    self.backlog_liens.insert(claim.lien);
                }
                Event::Claim { claim, change: ClaimChange::Locked, amount, .. } => {
                    let cut = record.block.stamp.since(self.start_stamp);
                    self.claims.push(((claim.lien, *amount), cut));
                }
                Event::Prices { markets, assets } => {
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
        for (seizure, cause) in self.causes.times() {
            let executed = self.executed.get(&seizure).copied();
            if let Some(executed) = executed.or((cause <= end).then_some(NEVER)) {
                seen.seizure_times.add(between(cause, executed), 1);
            }
        }
        seen
    }
}
