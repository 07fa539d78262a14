//! How a request id names its ledger's *timeline*: the blocks since the last restore.
//!
//! A restore loses results along with their blocks. A command that names an earlier timeline never runs
//! afterwards, and gets `OutcomeForgotten`, whatever any clock says.
//!
//! | Form | Bytes | Name |
//! | --- | --- | --- |
//! | Saved | 6 random, `saved:`, a `u32` | Zero if never restored. Odd: the last restore's stamp. Even: a term since it |
//! | Counted | 8 of a count, `term`, a `u32` | A term since the last restore |

use std::ops::RangeInclusive;

use crate::*;

const SAVED: [u8; 6] = *b"saved:";
/// A random id has it once in four billion.
const TERM: [u8; 4] = *b"term";

/// What a client has read of a ledger, and names in its request ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeline {
    /// The number of the active version.
    pub version: u16,
    pub term: u64,
    /// Only version 6 needs it.
    pub last_restore: Option<Stamp>,
}

impl Timeline {
    /// Version 6 tells restores apart by their stamps, which two can share.
    pub fn goes_by_stamp(version: u16) -> bool {
        version == SAVED_SINCE.number()
    }
}

fn name_of_stamp(last_restore: Option<Stamp>) -> u32 {
    last_restore.map_or(0, |stamp| stamp.0 as u32 | 1)
}

/// Whether some term in `terms`, shifted left by `shift`, has these low 32 bits.
fn is_name_in(name: u32, shift: u32, terms: &RangeInclusive<u64>) -> bool {
    let past_first = name.wrapping_sub((*terms.start() as u32) << shift) >> shift;
    u64::from(past_first) <= terms.end() - terms.start()
}

impl RequestId {
    /// The same id for `action`, with as much of `timeline` as its version can check.
    pub fn naming(self, timeline: Timeline, action: &Action) -> Self {
        let Timeline { version, term, last_restore } = timeline;
        let knows_terms = version > SAVED_SINCE.number();
        match action.can_be_saved() {
            true if knows_terms => self.saved_as((term as u32) << 1),
            true if Timeline::goes_by_stamp(version) => self.saved_after(last_restore),
            false if knows_terms || term < u32::MAX.into() => self.naming_term(term),
            _ => self,
        }
    }

    /// The same id in the saved form, on a ledger whose last restore has this stamp.
    pub fn saved_after(self, last_restore: Option<Stamp>) -> Self {
        self.saved_as(name_of_stamp(last_restore))
    }

    fn saved_as(mut self, name: u32) -> Self {
        self.0[6..12].copy_from_slice(&SAVED);
        self.0[12..].copy_from_slice(&name.to_be_bytes());
        self
    }

    /// The same id in the counted form, with the low 32 bits of `term`.
    pub fn naming_term(mut self, term: u64) -> Self {
        self.0[8..].copy_from_slice([TERM, (term as u32).to_be_bytes()].as_flattened());
        self
    }

    fn name(&self) -> u32 {
        u32::from_be_bytes(*self.0.last_chunk().expect("an id is longer"))
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.0[6..12] == SAVED
    }

    /// Whether it has the saved form, and names a term and not a stamp.
    pub fn is_saved_by_term(&self) -> bool {
        self.is_saved() && self.name() != 0 && self.name().is_multiple_of(2)
    }

    /// The counted form's name. Clients of release 0.5.0 write `u32::MAX` for a term that does not fit.
    pub fn named_term(&self) -> Option<u64> {
        (self.0[8..12] == TERM && self.name() < u32::MAX).then_some(self.name().into())
    }

    /// Under version 6: whether it has the saved form, and does not name the restore with this stamp.
    pub fn misses_restore(&self, last_restore: Option<Stamp>) -> bool {
        self.is_saved() && self.name() != name_of_stamp(last_restore)
    }

    /// From version 7: whether it names some other timeline than the one with these `terms`, which began
    /// at the restore with this stamp.
    pub fn misses_timeline(
        &self,
        last_restore: Option<Stamp>,
        terms: &RangeInclusive<u64>,
    ) -> bool {
        if self.is_saved_by_term() {
            !is_name_in(self.name(), 1, terms)
        } else if self.named_term().is_some() {
            last_restore.is_some() && !is_name_in(self.name(), 0, terms)
        } else {
            self.misses_restore(last_restore)
        }
    }
}

impl Action {
    /// Whether it does no harm if it runs again after a restore, so that its id need name no timeline.
    /// Those are what a closed ledger runs at once, except a trade that does more than cancel.
    pub fn may_cross_a_restore(&self) -> bool {
        self.while_closed() == WhileClosed::Always
            && self.instructions().iter().all(Instruction::cancels)
    }
}

#[test]
fn a_name_holds_for_the_terms_of_its_own_timeline_even_where_its_bits_wrap() {
    let payment = Action::FundPool { asset: AssetId(0), amount: Amount(1) };
    let first = (419_095 << 32) - 2;
    let (restore, terms) = (Some(Stamp(9)), first..=first + 4);
    for action in [payment, Action::barrier(None)] {
        let misses = |term| {
            let timeline = Timeline { version: 7, term, last_restore: None };
            RequestId([1; 16]).naming(timeline, &action).misses_timeline(restore, &terms)
        };
        assert!([first, first + 3, first + 4].iter().all(|it| !misses(*it)));
        assert!([3, first - 1, first + 5, first + 2_000_000].into_iter().all(misses));
        // A name has only the low bits, which term 1 shares with `first + 3`.
        assert!(!misses(1));
    }
}
