//! Keepers: keys that may renew and add to an owner's liens, within limits, and do nothing else.

use crate::derives::*;
use crate::*;

/// The longest that a keeper may be approved for.
pub const KEEPER_LIFE_MAX: Span = Span::hours(366 * 24);

/// What an owner allows a keeper to do with one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct KeeperTerms {
    pub key: Key,
    /// How long the approval lasts.
    pub life: Span,
    /// A lien that the keeper changes may then have at most this long left.
    pub lien_life_max: Span,
    /// How much it may lock in all. With none, it can only renew.
    pub budget: Amount,
}

/// An owner's keeper for one asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Keeper {
    pub asset: AssetId,
    pub key: Key,
    pub until: Stamp,
    pub lien_life_max: Span,
    /// How much it may still lock.
    pub budget: Amount,
}

/// What a keeper can do. Each is the owner's [`Action`] of the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Upkeep {
    Lock { asset: AssetId, amount: Amount, life: Span },
    TopUp { lien: LienId, amount: Amount, life: Option<Span> },
    Extend { lien: LienId, life: Span },
}

impl From<Upkeep> for Action {
    fn from(upkeep: Upkeep) -> Self {
        match upkeep {
            Upkeep::Lock { asset, amount, life } => Self::Lock { asset, amount, life },
            Upkeep::TopUp { lien, amount, life } => Self::TopUp { lien, amount, life },
            Upkeep::Extend { lien, life } => Self::Extend { lien, life },
        }
    }
}

impl KeeperTerms {
    /// The keeper that these terms make at `now`.
    pub fn starting(self, asset: AssetId, now: Stamp) -> Keeper {
        let Self { key, life, lien_life_max, budget } = self;
        Keeper { asset, key, until: now.after(life), lien_life_max, budget }
    }
}
