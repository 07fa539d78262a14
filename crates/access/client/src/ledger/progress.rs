//! Timing a read by its progress, since a large account takes many seconds on a narrow path.

use std::pin::pin;
use std::time::Duration;

use tokio::time::error::Elapsed;
use tokio::time::timeout;

use super::Ledger;

impl Ledger {
    /// Like [`timeout`], but `time` starts again whenever it has brought more of a long answer from this
    /// ledger. That may be another call's, which `work` has to wait behind.
    pub async fn within<T>(
        &self,
        time: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let mut work = pin!(work);
        loop {
            let before = self.long_answer_parts();
            match timeout(time, &mut work).await {
                Err(_) if self.long_answer_parts().is_some_and(|it| Some(it) != before) => {}
                done => return done,
            }
        }
    }

    fn long_answer_parts(&self) -> Option<u64> {
        Some(self.redialer().current()?.activity().long_answer_parts).filter(|it| *it > 0)
    }
}
