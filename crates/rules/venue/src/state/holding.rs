//! An account's claims and unconfirmed seizures in one asset, totalled by phase.

use std::io;
use std::ops::{AddAssign, Index, SubAssign};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{Amount, AssetId, Height, Overtime, Seizure, Usd};

use super::collections::Inline;
use super::links::{Links, Phase, Staging};
use super::seal::Seal;

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tally {
    pub claimed: Amount,
    /// Seized and not confirmed, and the cash that was given for it.
    pub seized: Amount,
    pub seized_value: Usd,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Holding {
    pub asset: AssetId,
    /// The upper height that its tallies are right for.
    pub staged_at: Option<Height>,
    /// No lien in it expires before this.
    pub soonest: Height,
    backing: Tally,
    /// The tallies of the later phases, unless all are empty, as they nearly always are.
    #[borsh(serialize_with = "write_later", deserialize_with = "read_later")]
    later: Option<Box<Later>>,
    /// The room under the asset's cap that is kept for it. It is never more than its claims.
    pub reserve: Amount,
    /// The part of its claims that no position or withdrawal has come to rest on.
    pub unused: Amount,
}

#[derive(Clone, Default)]
struct Later {
    tallies: [Tally; 3],
    seal: Seal,
    /// The overtime that they are right for.
    overtime: Overtime,
}

/// A tag says which follow of the tallies, the seal and the overtime.
fn write_later<W: io::Write>(later: &Option<Box<Later>>, writer: &mut W) -> io::Result<()> {
    let Some(Later { tallies, seal, overtime }) = later.as_deref() else {
        return 0_u8.serialize(writer);
    };
    if *overtime != Overtime::default() {
        (3_u8, tallies, seal, overtime).serialize(writer)
    } else if *seal != Seal::default() {
        (2_u8, tallies, seal).serialize(writer)
    } else {
        (1_u8, tallies).serialize(writer)
    }
}

fn read_later<R: io::Read>(reader: &mut R) -> io::Result<Option<Box<Later>>> {
    let mut later = Later::default();
    match u8::deserialize_reader(reader)? {
        0 => return Ok(None),
        1 => later.tallies = BorshDeserialize::deserialize_reader(reader)?,
        2 => (later.tallies, later.seal) = BorshDeserialize::deserialize_reader(reader)?,
        3 => {
            (later.tallies, later.seal, later.overtime) =
                BorshDeserialize::deserialize_reader(reader)?
        }
        _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "a holding has no such form")),
    };
    Ok(Some(Box::new(later)))
}

/// An account's holdings, in order of asset. Most accounts have one or two.
pub(crate) type Holdings = Inline<Holding, 2>;

impl Tally {
    pub fn claim(claimed: Amount) -> Self {
        Self { claimed, ..Self::default() }
    }

    pub fn seizure(seizure: &Seizure) -> Self {
        Self { claimed: Amount::ZERO, seized: seizure.amount, seized_value: seizure.value }
    }

    pub fn seizures(seizures: &[Seizure]) -> Self {
        let mut sum = Self::default();
        seizures.iter().for_each(|seizure| sum += Self::seizure(seizure));
        sum
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.claimed += other.claimed;
        self.seized += other.seized;
        self.seized_value += other.seized_value;
    }
}

impl SubAssign for Tally {
    fn sub_assign(&mut self, other: Self) {
        self.claimed -= other.claimed;
        self.seized -= other.seized;
        self.seized_value -= other.seized_value;
    }
}

impl Holding {
    fn empty(asset: AssetId, soonest: Height) -> Self {
        let (backing, reserve, unused) = Default::default();
        Self { asset, staged_at: None, soonest, backing, later: None, reserve, unused }
    }

    /// In order of phase.
    pub fn tallies(&self) -> [Tally; 4] {
        let [expiring, lapsed, overdue] =
            self.later.as_ref().map(|it| it.tallies).unwrap_or_default();
        [self.backing, expiring, lapsed, overdue]
    }

    pub fn set_tallies(&mut self, [backing, later @ ..]: [Tally; 4]) {
        self.backing = backing;
        match later == [Tally::default(); 3] {
            true => self.later = None,
            false => self.later.get_or_insert_default().tallies = later,
        }
    }

    /// What its tallies are right for. No overtime matters while all its liens back new risk.
    pub fn staging(&self) -> Staging {
        let overtime = self.later.as_ref().map(|it| it.overtime).unwrap_or_default();
        Staging { upper: self.staged_at, overtime }
    }

    /// Must be called after its tallies are set.
    pub fn set_staging(&mut self, Staging { upper, overtime }: Staging) {
        self.staged_at = upper;
        if let Some(later) = &mut self.later {
            later.overtime = overtime;
        }
    }

    /// There is none while all its liens back new risk.
    pub fn seal(&self) -> Option<&Seal> {
        self.later.as_ref().map(|it| &it.seal)
    }

    pub fn seal_mut(&mut self) -> Option<&mut Seal> {
        self.later.as_mut().map(|it| &mut it.seal)
    }

    /// Its claims that expire below this height are sealed.
    pub fn sealed_below(&self) -> Height {
        self.seal().map_or(Height(0), |it| it.below)
    }

    /// The unconfirmed cash from sealed claims whose liens cannot have ended yet.
    #[inline]
    pub fn sealed_cash(&self) -> Usd {
        self.seal().map_or(Usd::ZERO, |it| it.cash - it.overdue_cash)
    }

    /// Whether any of its liens is past backing new risk.
    #[inline]
    pub fn is_ageing(&self) -> bool {
        self.later.is_some()
    }

    /// Whether its link has never had a fresh echo.
    pub fn is_pending(&self) -> bool {
        self.staged_at.is_none()
    }

    /// The claims that give credit.
    #[inline]
    pub fn live(&self) -> Amount {
        self[Phase::Backing].claimed + self[Phase::Expiring].claimed
    }

    #[inline]
    pub fn lapsed(&self) -> Amount {
        self[Phase::Lapsed].claimed + self[Phase::Overdue].claimed
    }

    pub fn seized_value(&self) -> Usd {
        let later = self.later.iter().flat_map(|later| &later.tallies);
        later.fold(self.backing.seized_value, |sum, tally| sum + tally.seized_value)
    }

    /// Whether the tallies are right for `staging` too. Usually every lien is far from expiry.
    #[inline]
    pub fn is_staged_for(&self, staging: Staging, links: &Links) -> bool {
        let Staging { upper, overtime } = staging;
        self.staged_at == upper && self.later.as_ref().is_none_or(|it| it.overtime == overtime)
            || (self.staged_at.is_some() && upper.is_some())
                && self.soonest
                    >= links.thresholds(Staging { upper: upper.max(self.staged_at), overtime })[0]
    }
}

/// Puts `added` in, and takes `removed` out of, the tally for a lien that expires at `expiry`.
/// `holdings` must be staged for `staging`.
pub(crate) fn retally(
    holdings: &mut Holdings,
    (asset, expiry): (AssetId, Height),
    (staging, links): (Staging, &Links),
    added: Tally,
    removed: Tally,
) {
    let index = holdings.binary_search_by_key(&asset, |it| it.asset).unwrap_or_else(|index| {
        holdings.insert(index, Holding::empty(asset, expiry));
        index
    });
    let holding = &mut holdings[index];
    holding.soonest = holding.soonest.min(expiry);
    let mut tallies = holding.tallies();
    let tally = &mut tallies[links.phase(expiry, staging) as usize];
    *tally += added;
    *tally -= removed;
    holding.set_tallies(tallies);
    holding.set_staging(staging);
    if holding.backing == Tally::default() && holding.later.is_none() {
        holdings.remove(index);
    }
}

impl Index<Phase> for Holding {
    type Output = Tally;

    #[inline]
    fn index(&self, phase: Phase) -> &Tally {
        match (phase, &self.later) {
            (Phase::Backing, _) => &self.backing,
            (_, Some(later)) => &later.tallies[phase as usize - 1],
            (_, None) => {
                &Tally { claimed: Amount::ZERO, seized: Amount::ZERO, seized_value: Usd::ZERO }
            }
        }
    }
}
