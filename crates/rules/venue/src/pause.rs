//! The one test for whether money may move.
//!
//! While the venue is paused, marks stand still, nothing fills, and nothing is released or paid out.
//! Reports, proven messages and cancels go on, and in a sweep so do seizures. A restored venue is
//! paused for as long as its ledger is closed.

use ledger::Context;
use wire::{Event, Pause, Refusal};

use crate::Venue;
use crate::parts::Shared;

impl Shared {
    /// Whether the venue was restored, and has not been reopened.
    #[inline]
    pub(crate) fn is_closed(&self) -> bool {
        self.pause == Some(Pause::Restored)
    }

    #[inline]
    pub(crate) fn require_running(&self) -> Result<(), Refusal> {
        match self.pause {
            None => Ok(()),
            Some(Pause::Sweep) => Err(Refusal::MarketBusy),
            Some(pause) => Err(Refusal::Paused { pause }),
        }
    }
}

impl Venue {
    /// Whether the venue is paused for a sweep that has accounts left to find or close.
    pub(crate) fn is_sweeping(&self) -> bool {
        self.shared.pause == Some(Pause::Sweep) && self.shared.current_move.is_unfinished
    }

    /// Ends a pause whose cause has gone. That waits for the start of a block, so that the prices
    /// accepted meanwhile are in force before anything fills.
    pub(crate) fn resume(&mut self, context: &mut Context) {
        self.set_pause(context, self.cause_for_pause(context));
    }

    /// Pauses the venue if this block has left a sweep or a write-down unfinished.
    pub(crate) fn pause_if_unfinished(&mut self, context: &mut Context) {
        self.set_pause(context, self.cause_for_pause(context).or(self.shared.pause));
    }

    fn cause_for_pause(&self, context: &Context) -> Option<Pause> {
        if context.closed {
            Some(Pause::Restored)
        } else if self.shared.current_move.is_unfinished {
            Some(Pause::Sweep)
        } else {
            self.treasury.write_downs.is_unfinished().then_some(Pause::WriteDown)
        }
    }

    fn set_pause(&mut self, context: &mut Context, pause: Option<Pause>) {
        if std::mem::replace(&mut self.shared.pause, pause) != pause {
            context.emit(Event::Paused { pause });
            if pause == Some(Pause::Sweep) {
                // Debts may be waiting for closes that the pause now holds up.
                self.traders.queues.trouble.revisit_all();
                self.allowance.pause();
            }
        }
    }
}
