//! Everyone outside the replicas. They use only the public client, as anybody could.

mod activators;
mod custody;
mod examiner;
mod families;
mod impostor;
mod laddering;
mod latecomer;
mod office;
mod readers;
mod reopeners;
mod repairers;
mod reporters;
mod terms;
mod traders;
mod treasurer;
mod user;
mod vandal;
mod verifier;
mod watcher;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use faults::{Conditions, Hostility};
use host::{Host, Random};
use parking_lot::Mutex;
use tokio::sync::watch;
use wire::{Deployment, Price};

pub(crate) use activators::activators;
pub(crate) use custody::custody;
pub(crate) use examiner::examiner;
pub(crate) use impostor::impostor;
pub(crate) use laddering::laddering_trader;
pub(crate) use latecomer::latecomer;
pub(crate) use office::{ask_to_hand_over, office};
pub(crate) use readers::readers;
pub(crate) use repairers::repairers;
pub(crate) use reporters::reporters;
pub(crate) use terms::terms;
pub(crate) use traders::traders;
pub(crate) use treasurer::treasurer;
pub(crate) use vandal::vandal;
pub(crate) use verifier::verifier;
pub(crate) use watcher::watcher;

use crate::logbook::{Logbook, Seat, variant_name};
use crate::setup::Setup;

/// What the actors share. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Stage {
    setup: Setup,
    deployment: Arc<Deployment>,
    logbook: Logbook,
    /// Each market's true price, which the reporters follow and traders quote around.
    marks: Arc<Mutex<Vec<Price>>>,
    /// Seats that the operators are yet to be asked to give to their next holder.
    seats_to_replace: Arc<Mutex<Vec<Seat>>>,
    closed: Arc<AtomicBool>,
    /// What holds up every relay, in a seed whose links lag.
    lags: Option<watch::Sender<Conditions>>,
    /// The venue must keep its first link keys meanwhile, since the latecomer was founded with them.
    awaits_latecomer: Arc<AtomicBool>,
    /// Commands and queries that traders and operators still wait for.
    calls_open: Arc<AtomicU64>,
    /// How long the operators have just found that they must wait to reopen a restored ledger.
    reopening_wait: Arc<Mutex<Duration>>,
    /// The outside books, in a seed that has a gate.
    custody: Option<Arc<custody::Custody>>,
}

impl Stage {
    pub(crate) fn new(setup: &Setup, logbook: &Logbook) -> Self {
        let marks = vec![Price::whole(100); setup.deployment.markets.len()];
        Self {
            setup: setup.clone(),
            deployment: setup.deployment.clone(),
            logbook: logbook.clone(),
            marks: Arc::new(Mutex::new(marks)),
            seats_to_replace: Arc::default(),
            closed: Arc::default(),
            lags: setup
                .lags()
                .map(|hindered| watch::Sender::new(Conditions { hindered, ..Default::default() })),
            awaits_latecomer: Arc::new(setup.has_latecomer.into()),
            calls_open: Arc::default(),
            reopening_wait: Arc::default(),
            custody: custody::Custody::of(setup),
        }
    }

    pub(crate) fn ask_to_replace(&self, seat: Seat) {
        self.seats_to_replace.lock().push(seat);
    }

    pub(crate) fn take_reopening_wait(&self) -> Duration {
        std::mem::take(&mut self.reopening_wait.lock())
    }

    /// Traders and operators begin nothing more, and relays catch up.
    pub(crate) fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
        if let Some(lags) = &self.lags {
            lags.send_replace(Conditions::default());
        }
    }

    fn relay_config(&self) -> relay::Config {
        let mut config = relay::Config::new(self.deployment.clone());
        if let Some(lags) = &self.lags {
            config.passage = faults::passage(lags.subscribe());
        }
        config
    }

    fn is_open(&self) -> bool {
        !self.closed.load(Ordering::Relaxed)
    }
}

pub(crate) async fn relay(host: Host, stage: Stage) {
    let stopped = relay::run(host, stage.relay_config()).await;
    stage.logbook.fail(format_args!("a relay stopped: {stopped:?}"));
}

/// Misbehaves in one way, on one link.
pub(crate) async fn hostile_relay(host: Host, stage: Stage) {
    let mut config = stage.relay_config();
    config.ledgers = vec![*host.random.pick(&config.ledgers)];
    let hostility = *host.random.pick(&Hostility::ALL);
    stage.logbook.count(&variant_name("hostile relay", &hostility));
    let stopped = faults::run_hostile(host, config, hostility).await;
    stage.logbook.fail(format_args!("a hostile relay stopped: {stopped:?}"));
}

async fn dawdle(random: &Random, millis_max: u64) {
    tokio::time::sleep(Duration::from_millis(random.range(1..millis_max))).await;
}
