//! When a seizure first became due. The account is valued again at each earlier price and bound,
//! so a venue that notices a breach late cannot hide the delay.

use std::collections::VecDeque;

use wire::*;

use super::Venue;
use super::margin::Scene;
use crate::wide::ZERO;

/// How many changes of price or bound are looked back over.
const SCENES_MAX: usize = 4_096;

/// The venue's block whose prices or lapse first called for a seizure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeizureCause {
    pub seizure: SeizureId,
    pub block: u64,
}

/// Recent prices and bounds, each with the block that brought them.
#[derive(Default)]
pub struct Past {
    scenes: VecDeque<(u64, Scene)>,
    /// Accounts cannot be valued as they were before this block.
    since: u64,
    /// The last cause found: its account, the block that found it, and the block that it names.
    found: Option<(Key, u64, u64)>,
}

impl Past {
    pub fn remember(&mut self, block: u64, scene: &Scene) {
        if self.scenes.len() == SCENES_MAX {
            self.scenes.pop_front();
        }
        self.scenes.push_back((block, scene.clone()));
    }

    pub fn start_afresh(&mut self, block: u64) {
        self.since = block;
    }
}

impl Venue {
    /// Must be called before the seizure changes the account.
    pub(super) fn note_cause(&mut self, account: Key, seizure: &Seizure) {
        if !matches!(seizure.reason, SeizureReason::Breach | SeizureReason::Lapse) {
            return;
        }
        let now = self.now.number;
        let block = match self.past.found {
            Some((last, found_in, block)) if (last, found_in) == (account, now) => block,
            _ => self.first_due(account),
        };
        self.past.found = Some((account, now, block));
        self.block.causes.push(SeizureCause { seizure: seizure.id, block });
    }

    /// The start of the unbroken run of blocks in which the account, as it is now, both owed and
    /// was in breach or had a lapsed claim.
    fn first_due(&self, account: Key) -> u64 {
        let book = self.book(account);
        let floor = book.changed_in.max(self.past.since);
        let mut first = self.now.number;
        for (since, scene) in self.past.scenes.iter().rev() {
            let then = self.world.under(scene);
            let owed = then.standing(book).balance() < ZERO;
            if first <= floor
                || !owed
                || !(then.has_lapsed_claim(book) || then.is_in_breach(book, book.rounding()))
            {
                break;
            }
            first = *since;
        }
        first.max(floor)
    }
}
