//! The one test for whether money may move.
//!
//! While the venue is paused, marks stand still, nothing fills, and nothing is seized, released or
//! paid out. Reports, proven messages and cancels go on.

use ledger::Context;
use wire::{Event, Pause, Refusal};

use crate::Venue;

impl Venue {
    #[inline]
    pub(crate) fn pause(&self) -> Option<Pause> {
        self.pause
    }

    #[inline]
    pub(crate) fn require_running(&self) -> Result<(), Refusal> {
        match self.pause {
            None => Ok(()),
            Some(Pause::Sweep) => Err(Refusal::MarketBusy),
            Some(pause) => Err(Refusal::Paused { pause }),
        }
    }

    /// Ends a pause whose cause has gone. That waits for the start of a block, so that the prices
    /// accepted meanwhile are in force before anything fills.
    pub(crate) fn resume(&mut self, context: &mut Context) {
        self.set_pause(context, self.cause_for_pause(context));
    }

    /// Pauses the venue if this block has left a sweep or a write-down unfinished.
    pub(crate) fn pause_if_unfinished(&mut self, context: &mut Context) {
        self.set_pause(context, self.cause_for_pause(context).or(self.pause));
    }

    fn cause_for_pause(&self, context: &Context) -> Option<Pause> {
        if context.held {
            Some(Pause::Restored)
        } else if self.sweep.is_unfinished() {
            Some(Pause::Sweep)
        } else {
            self.write_downs.is_unfinished().then_some(Pause::WriteDown)
        }
    }

    fn set_pause(&mut self, context: &mut Context, pause: Option<Pause>) {
        if std::mem::replace(&mut self.pause, pause) != pause {
            context.emit(Event::Paused { pause });
        }
    }
}
