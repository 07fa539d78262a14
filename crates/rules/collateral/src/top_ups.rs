//! The top-ups since a restore. One could hide a top-up that the restore lost, so statements give
//! them apart from their liens, until the venue has applied a statement.
//!
//! This ledger learns of that only from an acknowledgement, which a second repair may overtake. So a
//! sum that may have reached the venue names the first repair that could have brought it, and the
//! venue decides whether it still counts.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use ledger::stored::{read_map, write_map};
use ledger::{Context, LinkState, Peer};
use wire::{Amount, Change, LedgerId, Lien, Message, Version};

#[derive(Clone, Default)]
pub(crate) struct TopUps {
    /// What each lien, by serial, has added since the last restore, if no statement has followed.
    pub unstated: OrdMap<u64, Amount>,
    /// It stays empty before version 4.
    pub unacknowledged: Unacknowledged,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Unacknowledged {
    phase: Phase,
    /// By serial, and by the least epoch in which the venue could have heard of them.
    #[borsh(serialize_with = "write_map", deserialize_with = "read_map")]
    sums: OrdMap<(u64, u32), Amount>,
    /// Whether the venue has ever proved that it runs version 4. The link forgets that in the very
    /// block of a statement. A venue of version 3 safely skips the sums, so version 5 always sends them.
    venue_reads_sums: bool,
}

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
enum Phase {
    #[default]
    Settled,
    Restored,
    /// The last statement is within this many messages of the lane.
    Stated {
        end: u64,
    },
}

fn venue(context: &Context) -> Peer {
    *context.peer(LedgerId::VENUE).expect("every collateral ledger is linked to the venue")
}

impl TopUps {
    pub fn begin_block(&mut self, context: &Context) {
        if !context.version.has(Change::TopUpsAwaitAcknowledgement) {
            if context.restored {
                self.unstated.clear();
            }
            return;
        }
        let venue = venue(context);
        if context.restored {
            // The lost blocks may have stated them, in any later repair.
            self.mark_stated(venue.lane_epoch + 1);
        }
        let Unacknowledged { phase, sums, venue_reads_sums } = &mut self.unacknowledged;
        *venue_reads_sums |= venue.version >= Version::V4;
        if context.held || context.restored || !self.unstated.is_empty() {
            *phase = Phase::Restored;
        } else if let Phase::Stated { end } = *phase
            // A venue that refuses a statement freezes, and so never acknowledges its end.
            && venue.state == LinkState::Open
            && venue.acknowledged >= end
        {
            *phase = Phase::Settled;
            sums.clear();
        }
    }

    pub fn count(&mut self, context: &Context, lien: &Lien, amount: Amount) {
        let (serial, Unacknowledged { phase, sums, .. }) =
            (lien.id.serial, &mut self.unacknowledged);
        let is_held = context.held && context.repairs.is_empty();
        if let Phase::Stated { .. } = phase {
            *sums.entry((serial, venue(context).lane_epoch)).or_default() += amount;
        } else if *phase == Phase::Restored
            || is_held && context.version.has(Change::RepairListsTopUps)
        {
            *self.unstated.entry(serial).or_default() += amount;
        }
    }

    /// What follows `lien` in a statement.
    pub fn of(&self, lien: &Lien, version: Version) -> impl Iterator<Item = Message> {
        let Lien { id: lien, owner, asset, expiry, .. } = *lien;
        let Unacknowledged { sums, venue_reads_sums, .. } = &self.unacknowledged;
        let unstated = self.unstated.get(&lien.serial);
        let unstated = unstated.map(|&added| Message::Locked { lien, owner, asset, added, expiry });
        let sums = sums.range((lien.serial, 0)..=(lien.serial, u32::MAX));
        let sums =
            sums.map(move |(&(_, epoch), &added)| Message::StatedTopUps { lien, added, epoch });
        let is_sent =
            move |_: &Message| *venue_reads_sums || version.has(Change::RepairChecksVersions);
        unstated.into_iter().chain(sums.filter(is_sent))
    }

    /// Notes that a statement has just been sent. Its lane began in this block.
    pub fn end_statement(&mut self, context: &Context) {
        if self.unacknowledged.phase == Phase::Settled {
            return self.unstated.clear();
        }
        self.mark_stated(venue(context).lane_epoch);
        self.unacknowledged.phase = Phase::Stated { end: context.sent.len() as u64 };
    }

    fn mark_stated(&mut self, epoch: u32) {
        for (serial, added) in std::mem::take(&mut self.unstated) {
            *self.unacknowledged.sums.entry((serial, epoch)).or_default() += added;
        }
    }
}
