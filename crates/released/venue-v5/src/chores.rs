//! Upkeep that few rules read, and that a helper can therefore do while the block goes on.
//!
//! The calendar of liens and the totals by owner are large and seldom in the cache. Changes to them are
//! listed, and made before anything reads them and before the block ends.

use ledger::Context;

use crate::Venue;

impl Venue {
    pub fn do_chores(&mut self) {
        self.traders.claims.calendar.catch_up();
        self.treasury.repairs.count(&mut self.treasury.uncounted);
    }

    /// Does the chores so far beside `work`, and then those that it adds. It must read neither the
    /// calendar nor the books of the links, which are away meanwhile.
    pub fn with_chores<T>(
        &mut self,
        context: &mut Context,
        work: impl FnOnce(&mut Self, &mut Context) -> T,
    ) -> T {
        let (first_event, last_payout) = (context.events.len(), self.treasury.counts.last_payout);
        let is_alone = context.runner.threads() == 1 && context.runner.shards(0) == 1;
        // An activation reads the links' last statements, so their books must stay.
        let result = if is_alone || context.upgraded_from.is_some() {
            work(self, context)
        } else {
            let mut calendar = std::mem::take(&mut self.traders.claims.calendar);
            let mut repairs = std::mem::take(&mut self.treasury.repairs);
            let mut uncounted = std::mem::take(&mut self.treasury.uncounted);
            let chores = || {
                calendar.catch_up();
                repairs.count(&mut uncounted);
            };
            let result = context.runner.clone().beside(chores, || work(self, context));
            self.traders.claims.calendar.restore(calendar);
            self.treasury.repairs = repairs;
            result
        };
        self.do_chores();
        if self.treasury.counts.last_payout != last_payout {
            self.note_returns(&context.events[first_event..]);
        }
        result
    }
}
