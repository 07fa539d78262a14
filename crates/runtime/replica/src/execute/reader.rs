//! Reading the live state between blocks. No block runs meanwhile, so each visit must be short.

use std::any::Any;
use std::sync::Arc;

use host::Worker;
use ledger::{Ledger, Reading, Rules, Trader};
use tokio::sync::oneshot;
use wire::{BlockInfo, Key, Query};

use super::executor::Executor;

/// A ledger, whatever its rules are.
pub trait LiveState: Any {
    fn block(&self) -> BlockInfo;
    fn read(&mut self, query: &Query) -> Reading<dyn LiveState>;
    fn trader(&self, signer: &Key, account: Option<&Key>) -> Option<Trader>;
    fn warm_traders(&self, accounts: &[Key]);
}

impl<R: Rules> LiveState for Ledger<R> {
    fn block(&self) -> BlockInfo {
        *self.last()
    }

    fn read(&mut self, query: &Query) -> Reading<dyn LiveState> {
        Ledger::read(self, query)
            .within_some::<dyn LiveState>(|it| (it as &mut dyn Any).downcast_mut())
    }

    fn trader(&self, signer: &Key, account: Option<&Key>) -> Option<Trader> {
        self.rules().trader(signer, account)
    }

    fn warm_traders(&self, accounts: &[Key]) {
        self.rules().warm_traders(accounts);
    }
}

type Visit = Box<dyn FnOnce(Option<&mut (dyn LiveState + 'static)>) + Send>;

#[derive(Clone)]
pub struct Reader(Arc<dyn Fn(Visit) + Send + Sync>);

impl Reader {
    pub(super) fn new<R: Rules>(executor: Worker<Executor<R>>) -> Self {
        Self(Arc::new(move |visit| executor.submit(|it| visit(it.ledger().map(|it| it as _)))))
    }

    /// Runs `work` on the state after every block handed over so far, if there is a state.
    pub async fn visit<T: Send + 'static>(
        &self,
        work: impl FnOnce(Option<&mut (dyn LiveState + 'static)>) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.0(Box::new(|state| _ = sender.send(work(state))));
        result.await.expect("a visit never panics")
    }
}
