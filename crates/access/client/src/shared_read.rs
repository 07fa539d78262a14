//! A read that many calls need. It belongs to the client, so no caller's deadline ends it.

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::task::AbortHandle;

use crate::Result;

type Ending = Shared<BoxFuture<'static, Result<()>>>;

/// At most one is under way, in a task of its own, and its end wakes all who wait. It stores what it finds.
#[derive(Default)]
pub(crate) struct SharedRead(Mutex<Option<(AbortHandle, Ending)>>);

impl SharedRead {
    /// Begins to `read` unless one is under way.
    pub fn begin<F>(&self, read: impl Fn() -> F)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        drop(self.join(read));
    }

    /// Waits for a `read`. One that was already under way may be about to give up, so it gets a successor.
    pub async fn finish<F>(&self, read: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (ending, is_new) = self.join(&read);
        match ending.await {
            Err(_) if !is_new => self.join(&read).0.await,
            result => result,
        }
    }

    fn join<F>(&self, read: impl Fn() -> F) -> (Ending, bool)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let mut last = self.0.lock();
        if let Some((_, ending)) = last.as_ref().filter(|(task, _)| !task.is_finished()) {
            return (ending.clone(), false);
        }
        let task = tokio::spawn(read());
        let handle = task.abort_handle();
        // It is cancelled only with its runtime. Its callers then find nothing stored, and ask again.
        let ending = task.map(|ended| match ended {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            ended => ended.unwrap_or(Ok(())),
        });
        (last.insert((handle, ending.boxed().shared())).1.clone(), true)
    }
}
