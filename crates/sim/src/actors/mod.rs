//! Everyone outside the replicas. They use only the public client, as anybody could.

mod examiner;
mod hostile;
mod observer;
mod office;
mod traders;
mod user;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use host::{Host, Random};
use parking_lot::Mutex;
use wire::{Deployment, Price};

pub(crate) use examiner::examiner;
pub(crate) use hostile::hostile_relay;
pub(crate) use observer::observer;
pub(crate) use office::office;
pub(crate) use traders::traders;

use crate::logbook::Logbook;
use crate::setup::Setup;

/// What the actors share. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Stage {
    deployment: Arc<Deployment>,
    logbook: Logbook,
    /// Each market's true price, which the reporter follows and traders quote around.
    marks: Arc<Mutex<Vec<Price>>>,
    closed: Arc<AtomicBool>,
    /// Commands and queries that traders and operators still wait for.
    calls_open: Arc<AtomicU64>,
}

impl Stage {
    pub(crate) fn new(setup: &Setup, logbook: &Logbook) -> Self {
        let marks = vec![Price::whole(100); setup.deployment.markets.len()];
        Self {
            deployment: setup.deployment.clone(),
            logbook: logbook.clone(),
            marks: Arc::new(Mutex::new(marks)),
            closed: Arc::default(),
            calls_open: Arc::default(),
        }
    }

    /// Traders and operators begin nothing more.
    pub(crate) fn close(&self) {
        self.closed.store(true, Ordering::Relaxed);
    }

    fn is_open(&self) -> bool {
        !self.closed.load(Ordering::Relaxed)
    }
}

pub(crate) async fn relay(host: Host, stage: Stage) {
    let stopped = relay::run(host, relay::Config::new(stage.deployment)).await;
    stage.logbook.fail(format_args!("a relay stopped: {stopped:?}"));
}

async fn dawdle(random: &Random, millis_max: u64) {
    tokio::time::sleep(Duration::from_millis(random.range(1..millis_max))).await;
}
