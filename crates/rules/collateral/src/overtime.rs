//! Beginning overtime, and telling the venue of it.
//!
//! It begins with version 6, for expiries past all that were given before, so no earlier lien changes.
//! The venue counts on it only once it has been told, and forgets it at a statement that lacks it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::stored::{read_flag_and, write_flag_and};
use ledger::{Context, LinkState};
use wire::{
    Change, Deployment, Height, LedgerId, Message, OVERTIME_USUAL, Overtime, Refusal, Span,
};

use crate::Collateral;

/// How liens come to their end.
#[derive(Clone, Default)]
pub(crate) struct Endings {
    /// Whether the last block left ended liens to return.
    pub is_behind: bool,
    phase: Phase,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum Phase {
    /// Overtime will be this long.
    Before(Span),
    /// The venue was `told` at this height.
    Begun { overtime: Overtime, told: Option<Height> },
}

/// Every state that an earlier release stored.
impl Default for Phase {
    fn default() -> Self {
        Self::Before(OVERTIME_USUAL)
    }
}

impl BorshSerialize for Endings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        write_flag_and(self.is_behind, &self.phase, writer)
    }
}

impl BorshDeserialize for Endings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        read_flag_and(reader).map(|(is_behind, phase)| Self { is_behind, phase })
    }
}

impl Endings {
    pub fn founding(deployment: &Deployment) -> Self {
        Self { is_behind: false, phase: Phase::Before(deployment.overtime()) }
    }

    /// There is none before version 6.
    pub fn overtime(&self) -> Option<Overtime> {
        match self.phase {
            Phase::Before(_) => None,
            Phase::Begun { overtime, .. } => Some(overtime),
        }
    }

    /// Refuses to renew a lien that expired before the venue knew of overtime. The venue may have written its
    /// claim off, and would never claim the renewed lien.
    pub fn require_claimed(&self, expiry: Height, now: Height) -> Result<(), Refusal> {
        match self.phase {
            _ if expiry > now => Ok(()),
            Phase::Begun { told: Some(told), .. } => Refusal::unless(
                expiry > told,
                "this lien expired before the venue knew of its overtime; lock another",
            ),
            _ => Err(Refusal::LinkStale { ledger: LedgerId::VENUE }),
        }
    }
}

impl Collateral {
    /// Must be called before a block makes or states any lien.
    pub(crate) fn begin_overtime(&mut self, context: &Context) {
        if let Phase::Before(span) = self.endings.phase
            && context.version.has(Change::Overtime)
        {
            // The venue may still claim a lien that has just ended here.
            let from = self.liens.last_end().max(context.block.height).plus(1);
            let overtime = Overtime { from, heights: self.protocol.heights_ceil(span) };
            self.endings.phase = Phase::Begun { overtime, told: None };
        }
    }

    /// Tells the venue once it has proved that it runs version 6.
    pub(crate) fn announce_overtime(&mut self, context: &mut Context) {
        if let Phase::Begun { overtime, told } = &mut self.endings.phase {
            let was_told = told.is_some();
            // A repair's statement names the overtime and each lien in it, and no venue is repaired
            // under older rules than those that close a restored ledger.
            let knows = venue_knows_overtime(context)
                || was_told && context.version.has(Change::RepairKeepsOvertime);
            *told = knows.then(|| told.unwrap_or(context.block.height));
            let is_open = context.peers.iter().all(|it| it.state == LinkState::Open);
            if told.is_some() && !was_told && is_open && overtime.heights > 0 {
                context.send(LedgerId::VENUE, Message::Overtime { overtime: *overtime });
            }
        }
    }
}

fn venue_knows_overtime(context: &Context) -> bool {
    context.peer(LedgerId::VENUE).is_some_and(|it| it.version.has(Change::Overtime))
}
