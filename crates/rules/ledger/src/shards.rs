//! Running the shards of a phase, each with a [`Context`] of its own.
//!
//! What they emit, send and count is joined in their order, whichever of them ran first.

use crate::{Context, Work};

impl Context {
    /// Does `work` on each of `shards`, and returns the results in their order.
    pub fn in_shards<S: Send, R: Send>(
        &mut self,
        shards: Vec<S>,
        work: impl Fn(&mut Self, S) -> R + Sync,
    ) -> Vec<R> {
        if shards.len() <= 1 {
            return shards.into_iter().map(|shard| work(self, shard)).collect();
        }
        let done = self.runner.run(shards, |shard| {
            let mut own = self.fork();
            let result = work(&mut own, shard);
            (own.events, own.sent, own.work, result)
        });
        let join = |(mut events, mut sent, mut work, result): (Vec<_>, Vec<_>, Work, R)| {
            self.events.append(&mut events);
            self.sent.append(&mut sent);
            self.work.matching += work.matching;
            self.work.matching_by.append(&mut work.matching_by);
            result
        };
        done.into_iter().map(join).collect()
    }

    /// Does `work` on runs of `items`, which are independent and take about so many `steps` each.
    pub fn in_runs<T: Send>(
        &mut self,
        mut items: &mut [T],
        steps: impl Fn(&T) -> usize,
        work: impl Fn(&mut Self, &mut [T]) + Sync,
    ) {
        if !self.runner.may_split() {
            return work(self, items);
        }
        let runs = self.runner.split(items, steps, |_, _| false).into_iter();
        let runs = runs.map(|run| items.split_off_mut(..run.len()).expect("the runs cover them"));
        self.in_shards(runs.collect(), work);
    }

    /// The same block, with nothing done yet. A shard has no shards of its own.
    fn fork(&self) -> Self {
        Self {
            work: Work::default(),
            peers: self.peers.clone(),
            repairs: self.repairs.clone(),
            abandoned: self.abandoned.clone(),
            forgotten_ledgers: self.forgotten_ledgers.clone(),
            runner: Default::default(),
            events: vec![],
            sent: vec![],
            ..*self
        }
    }
}
