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
    /// Which of the account's prices moved the most in that block, if any did.
    pub price: Option<Priced>,
}

/// Recent prices and bounds, each with the block that brought them.
#[derive(Default)]
pub struct Past {
    scenes: VecDeque<(u64, Scene)>,
    /// Accounts cannot be valued as they were before this block.
    since: u64,
    /// The last cause found: its account, the block that found it, and the cause itself.
    found: Option<(Key, u64, SeizureCause)>,
}

impl Past {
    pub fn remember(&mut self, block: u64, scene: &Scene) {
        if self.scenes.len() == SCENES_MAX {
            self.scenes.pop_front();
        }
        self.scenes.push_back((block, scene.clone()));
    }

    /// The scene with which `block` began.
    fn before(&self, block: u64) -> Option<&Scene> {
        let earlier = self.scenes.partition_point(|(since, _)| *since < block);
        Some(&self.scenes[earlier.checked_sub(1)?].1)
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
        let cause = match self.past.found {
            Some((last, found_in, cause)) if (last, found_in) == (account, now) => {
                SeizureCause { seizure: seizure.id, ..cause }
            }
            _ => {
                let block = self.first_due(account);
                SeizureCause {
                    seizure: seizure.id,
                    block,
                    price: self.largest_move(account, block),
                }
            }
        };
        self.past.found = Some((account, now, cause));
        self.block.causes.push(cause);
    }

    fn largest_move(&self, account: Key, block: u64) -> Option<Priced> {
        let (before, after) =
            (self.past.before(block)?, self.past.before(block.saturating_add(1))?);
        let change = |priced| {
            let [old, new] = [before, after].map(|scene| match priced {
                Priced::Market { market } => scene.mark(market).wide(),
                Priced::Asset { asset } => scene.price(asset).wide(),
            });
            (old != new).then(|| ((new - old).abs() * Rate::ONE.wide() / old.max(new), priced))
        };
        self.book(account).prices().filter_map(change).max().map(|(_, priced)| priced)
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
