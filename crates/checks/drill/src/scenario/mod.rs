//! A scenario: a population, open-loop traffic, timed events and what must hold.
//!
//! A [`Scenario`] has been checked in full, so a drill never stops halfway over its file.

mod event;
mod outline;
mod read;
mod script;
mod table;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use faults::Hostility;
use wire::{LedgerId, Protocol, Span};

pub use event::{Disk, Event, Happening, Links, Moved, Outage, Replicas};
pub use script::{Backlog, Breach, Stretch};
pub use table::ScenarioError;

/// A scenario file and the options that change it. Every machine of a drill reads the same one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Source {
    pub text: String,
    /// Multiplies the population, the rates, the sizes of events and the bounds on liquidations.
    pub scale: f64,
    /// Replaces the file's seed.
    pub seed: Option<u64>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    /// The measured time. Loading comes before it.
    pub duration: Duration,
    pub population: Population,
    pub protocol: Protocol,
    /// See [`wire::Deployment::overtime`].
    pub overtime: Option<Span>,
    /// The round trip added between any two processes.
    pub rtt: Duration,
    pub traffic: Traffic,
    pub honest_relays: usize,
    pub hostile_relays: Vec<Hostility>,
    /// In order of time, and none lasts beyond `duration`.
    pub events: Vec<Event>,
    pub expect: Expect,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Population {
    pub traders: u64,
    pub positions: u64,
    pub markets: usize,
    /// A weight for each collateral ledger.
    pub ledger_share: Vec<f64>,
    pub liens_per_trader: f64,
    pub leverage: [f64; 2],
    pub long_share: f64,
    pub size_skew: f64,
    pub lien_life: [Duration; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Traffic {
    pub orders_per_s: f64,
    pub lien_ops_per_s: f64,
    pub trader_skew: f64,
    pub market_skew: f64,
    pub orders_per_signature: usize,
    /// Weights of limit, cancel, market and reduce-only orders.
    pub order_mix: [f64; 4],
    /// Weights of locks, top-ups, extensions and releases.
    pub lien_mix: [f64; 4],
    pub price_updates_per_s: f64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Expect {
    pub times: Vec<(Timing, Duration)>,
    pub served_min: Option<f64>,
    pub liquidated_min: Option<u64>,
    pub liquidated_max: Option<u64>,
    pub missed_seizures: u64,
}

/// The figures that are times. `--untimed` skips the expectations on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(strum::IntoStaticStr, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Timing {
    LockToCreditP99,
    ReleaseP99,
    OrderP99,
    CancelP99,
    ProofP99,
    SeizureMax,
    DrainMax,
    OutageMax,
}

impl Timing {
    /// Its name under `[expect]`.
    pub fn key(self) -> &'static str {
        self.into()
    }
}

impl Source {
    /// The file as written.
    pub fn new(text: impl Into<String>) -> Self {
        Self { text: text.into(), scale: 1.0, seed: None }
    }

    pub fn read(&self) -> Result<Scenario, ScenarioError> {
        read::scenario(self)
    }
}

impl Population {
    pub fn collateral_ledgers(&self) -> impl Iterator<Item = LedgerId> + use<> {
        (1..=self.ledger_share.len() as u16).map(LedgerId)
    }
}
