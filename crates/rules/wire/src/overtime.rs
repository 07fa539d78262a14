//! A lien's two dates.
//!
//! Its owner chooses the *expiry*. Credit stops by then, and a healthy venue has freed the lien. Its
//! *end* comes a fixed overtime later. Until then it can still be seized, dropped or extended, so the
//! venue can wait out a doubt about a price or an outage. At its end it returns with nobody's consent.

use std::io;

use crate::derives::*;
use crate::*;

/// The overtime of a deployment whose file names none. It leaves operators a day to mend a feed or a link.
pub const OVERTIME_USUAL: Span = Span::hours(24);
/// The longest overtime, which bounds what owners wait if the venue vanishes.
pub const OVERTIME_MAX: Span = Span::hours(7 * 24);

/// Which of a collateral ledger's liens have overtime, and how much. The default gives none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Overtime {
    /// The least expiry that has it. Every lien from before version 6 of the rules expires earlier.
    pub from: Height,
    /// How many heights after its expiry such a lien ends.
    pub heights: u64,
}

impl Overtime {
    /// The end of a lien with this `expiry`. A later expiry never has an earlier end.
    #[inline]
    pub fn end(self, expiry: Height) -> Height {
        if expiry >= self.from { expiry.plus(self.heights) } else { expiry }
    }

    /// The latest expiry of a lien that has ended at `height`.
    #[inline]
    pub fn ended_by(self, height: Height) -> Height {
        if height == Height::NEVER {
            return height;
        }
        let last_without = self.from.0.saturating_sub(1);
        height.min(Height(height.0.saturating_sub(self.heights).max(last_without)))
    }
}

impl Lien {
    /// The lien is live at heights below this.
    pub fn ends_at(&self) -> Height {
        self.end.unwrap_or(self.expiry)
    }

    /// The same lien with this `expiry`, and the end that goes with it.
    pub fn expiring(self, expiry: Height, overtime: Overtime) -> Self {
        Self { expiry, end: Some(overtime.end(expiry)).filter(|end| *end > expiry), ..self }
    }
}

/// Begins a lien that has overtime, and is followed by its end. Any other begins with its ledger's id.
const HAS_END: LedgerId = LedgerId(u16::MAX);

impl BorshSerialize for Lien {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, owner, asset, expiry, end, locked, remaining, seized, dropped } = self;
        if let Some(end) = end {
            BorshSerialize::serialize(&(HAS_END, end), writer)?;
        }
        let released = (id, owner, asset, expiry, locked, remaining, seized, dropped);
        BorshSerialize::serialize(&released, writer)
    }
}

impl BorshDeserialize for Lien {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (end, ledger) = match LedgerId::deserialize_reader(reader)? {
            HAS_END => {
                let (end, ledger) = BorshDeserialize::deserialize_reader(reader)?;
                (Some(end), ledger)
            }
            ledger => (None, ledger),
        };
        let (serial, owner, asset, expiry, locked, remaining, seized, dropped) =
            BorshDeserialize::deserialize_reader(reader)?;
        let id = LienId { ledger, serial };
        Ok(Self { id, owner, asset, expiry, end, locked, remaining, seized, dropped })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_liens_that_have_ended_are_those_up_to_one_expiry() {
        for (from, heights) in (1..12).flat_map(|from| (0..6).map(move |it| (Height(from), it))) {
            let overtime = Overtime { from, heights };
            for (expiry, height) in (1..20).flat_map(|it| (0..25).map(move |height| (it, height))) {
                let (expiry, height) = (Height(expiry), Height(height));
                assert_eq!(overtime.end(expiry) <= height, expiry <= overtime.ended_by(height));
            }
            assert_eq!(overtime.ended_by(Height::NEVER), Height::NEVER);
        }
        assert_eq!(Overtime::default().ended_by(Height(7)), Height(7));
    }

    #[test]
    fn only_a_lien_with_overtime_leaves_the_released_forms() {
        let (id, owner, asset) = (LienId { ledger: LedgerId(2), serial: 5 }, Key::FUND, AssetId(1));
        let (expiry, [locked, remaining, seized, dropped]) =
            (Height(90), [10, 7, 2, 1].map(Amount));
        let old = Lien { id, owner, asset, expiry, end: None, locked, remaining, seized, dropped };
        let released = encode(&(id, owner, asset, expiry, locked, remaining, seized, dropped));
        let new = old.expiring(expiry, Overtime { from: expiry, heights: 10 });
        assert_eq!(old.expiring(expiry, Overtime { from: Height(91), heights: 10 }), old);
        assert_eq!(encode(&old), released);
        assert_eq!(encode(&new), [&[255, 255, 100, 0, 0, 0, 0, 0, 0, 0], &released[..]].concat());
        for (lien, end) in [(old, None), (new, Some(100))] {
            assert_eq!(decode::<Lien>(&encode(&lien)), Ok(lien));
            let json = serde_json::to_value(lien).unwrap();
            assert_eq!(json.get("end").map(|it| it.as_u64().unwrap()), end);
            assert_eq!(serde_json::from_value::<Lien>(json).unwrap(), lien);
        }
    }
}
