//! The routes' way into the history: on threads that may block, a few short reads at a time.

use std::sync::Arc;

use gateway::Gateway;
use gateway::limits::PATIENCE;
use history::History;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use wire::Refusal;

use crate::problem::{Fault, Problem};

/// Pages and pieces of statements that are read at once. Others wait their turn, in order.
const READS_MAX: usize = 8;

#[derive(Clone)]
pub struct Archive {
    pub gateway: Gateway,
    history: Option<History>,
    turns: Arc<Semaphore>,
}

impl Archive {
    pub fn new(gateway: Gateway, history: Option<History>) -> Self {
        Self { gateway, history, turns: Arc::new(Semaphore::new(READS_MAX)) }
    }

    pub fn history(&self) -> Result<&History, Fault> {
        self.history.as_ref().ok_or(Fault::HistoryOff)
    }

    pub async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&History) -> Result<T, history::Error> + Send + 'static,
    ) -> Result<T, Problem> {
        let history = self.history()?.clone();
        let turn = timeout(PATIENCE, self.turns.clone().acquire_owned()).await;
        let turn = turn.map_err(|_| Refusal::Overloaded)?;
        let done = tokio::task::spawn_blocking(move || (work(&history), turn).0).await;
        let done = done.map_err(Refusal::unavailable)?;
        if let Err(history::Error::Damaged(_) | history::Error::Unbalanced { .. }) = done {
            self.gateway.metrics().history_damaged.inc();
        }
        Ok(done?)
    }
}
