//! What a statement may say that liens have added since a restore.

use std::collections::BTreeMap;

use wire::*;

use crate::Map;
use crate::wide::{Wide, wide};

/// It is not saved or exported. Sums that are `None` are not known, so anything is allowed.
#[derive(Default)]
pub struct TopUps {
    phase: Phase,
    lane_epoch: u32,
    /// Since the last restore, if no statement has followed.
    unstated: Option<Map<LienId, Wide>>,
    /// All the others since the first restore, by the least epoch in which the venue could hear of them.
    stated: Option<Map<LienId, BTreeMap<u32, Wide>>>,
}

#[derive(Default, PartialEq)]
enum Phase {
    #[default]
    NeverRestored,
    Restored,
    Stated,
}

impl TopUps {
    pub fn founded() -> Self {
        Self { unstated: Some(Map::default()), stated: Some(Map::default()), ..Self::default() }
    }

    pub fn follow(&mut self, record: &Record) {
        for event in &record.effects.events {
            match event {
                Event::Restored { .. } => {
                    self.mark_stated(self.lane_epoch.saturating_add(1));
                    self.phase = Phase::Restored;
                }
                Event::Operated { operation } => {
                    let Operation::RepairLink { repair } = &**operation else { continue };
                    self.lane_epoch = repair.epoch;
                    self.mark_stated(repair.epoch);
                    if self.phase == Phase::Restored {
                        self.phase = Phase::Stated;
                    }
                }
                Event::Lien { lien, change: LienChange::ToppedUp, amount }
                    if record.block.version >= Version::V3 =>
                {
                    self.count(lien.id, wide(*amount));
                }
                Event::Lien { lien, .. } if lien.remaining == Amount::ZERO => {
                    self.stated.iter_mut().for_each(|sums| _ = sums.remove(&lien.id));
                }
                _ => {}
            }
        }
    }

    fn count(&mut self, lien: LienId, added: Wide) {
        match (&self.phase, &mut self.unstated) {
            (Phase::Restored, Some(sums)) => *sums.entry(lien).or_default() += added,
            (Phase::Stated, _) => self.add_stated(lien, added, self.lane_epoch),
            _ => {}
        }
    }

    fn mark_stated(&mut self, epoch: u32) {
        for (lien, added) in self.unstated.replace(Map::default()).unwrap_or_default() {
            self.add_stated(lien, added, epoch);
        }
    }

    fn add_stated(&mut self, lien: LienId, added: Wide, epoch: u32) {
        if let Some(sums) = &mut self.stated {
            *sums.entry(lien).or_default().entry(epoch).or_default() += added;
        }
    }

    /// Whether the first statement after a restore may give this sum.
    pub fn allows(&self, lien: LienId, added: Amount) -> bool {
        self.unstated.as_ref().is_none_or(|it| it.get(&lien).is_some_and(|sum| wide(added) <= *sum))
    }

    /// Whether a later statement may.
    pub fn allows_again(&self, lien: LienId, added: Amount, epoch: u32) -> bool {
        let Some(sums) = &self.stated else { return true };
        sums.get(&lien).and_then(|it| it.get(&epoch)).is_some_and(|sum| wide(added) <= *sum)
    }
}
