//! What a statement that verifies has to say.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::stream::Selection;
use wire::{Amount, AssetId, Key, LedgerId, Stamp, Usd};

/// How many problems are spelled out.
const PROBLEMS_SHOWN: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = BackingReport)]
pub struct Report {
    pub form: Form,
    pub verdict: Verdict,
    /// The time of the oldest state in the statement, or of the oldest confirmation of keys.
    pub as_of: Stamp,
    pub ledgers: Vec<LedgerReport>,
    pub assets: Vec<AssetReport>,
    /// How many claims were compared with their liens.
    pub claims: u64,
    /// In the full form.
    pub cover: Option<Cover>,
    /// The venue's own figure for the full form's `surplus`.
    pub fund_value: Usd,
    /// In an account's form.
    pub account: Option<AccountReport>,
    /// The first 20 things that are not backed, and how many there are.
    pub problems: Vec<String>,
    pub problem_count: u64,
    pub does_not_prove: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = BackingForm)]
pub enum Form {
    /// Each asset's totals.
    Short,
    /// One account's claims.
    Account,
    /// Every claim, lien and account.
    Full,
}

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = BackingVerdict)]
pub enum Verdict {
    Backed,
    /// All credit is backed, and winners are owed more than can be collected.
    Deficit,
    /// Nothing is shown to be wrong, but a ledger has a `doubt`.
    Unproven,
    /// The venue counts on collateral that is not there.
    Unbacked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = BackingLedger)]
pub struct LedgerReport {
    pub ledger: LedgerId,
    pub name: String,
    /// Of its latest state in the statement.
    pub block: Option<u64>,
    pub time: Option<Stamp>,
    /// When it was last restored from a backup. A statement from before may be of blocks that were lost.
    pub restored: Option<Stamp>,
    /// Whether the venue has retired it. Its claims then give no credit.
    pub retired: bool,
    /// Why it could not be compared.
    pub doubt: Option<Doubt>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = BackingDoubt)]
pub enum Doubt {
    Missing,
    NotInFile,
    Frozen,
    UnderRepair,
    OutOfOrder,
    FarApart,
    Ageing,
    KeysUnconfirmed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = BackingAsset)]
pub struct AssetReport {
    pub asset: AssetId,
    pub name: String,
    pub ledger: LedgerId,
    /// The units that give credit, and that credit. In an account's form, they are that account's.
    pub credited: Amount,
    pub credit: Usd,
    /// How many of those units are proven to be locked.
    pub backed: Amount,
    /// The venue's count of its pool.
    pub pool: Amount,
}

/// At the venue's prices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = BackingCover)]
pub struct Cover {
    /// The traders' positive balances.
    pub owed: Usd,
    pub pools: Usd,
    /// Seizures in flight that have run, or still can.
    pub seizures: Usd,
    /// Each debt, as far as its owner's liens can pay it.
    pub debts: Usd,
    /// What those three leave after `owed`.
    pub surplus: Usd,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(as = BackingAccount)]
pub struct AccountReport {
    pub key: Key,
    pub cash: Usd,
    pub balance: Usd,
    /// Null while the price of any of its collateral is in doubt, since the records do not then prove it.
    pub credit: Option<Usd>,
    pub positions: Vec<wire::Position>,
    pub claims: Vec<wire::Claim>,
}

impl From<Selection> for Form {
    fn from(records: Selection) -> Self {
        match records {
            Selection::None => Self::Short,
            Selection::Owner(_) => Self::Account,
            Selection::All => Self::Full,
        }
    }
}

impl Form {
    pub(crate) fn does_not_prove(self) -> Vec<String> {
        let own: &[_] = match self {
            Self::Short => &[
                "That each claim fits its own lien. Only totals are compared, and collateral that is being released still counts.",
                "What winners are owed. The fund's value is the venue's own figure.",
            ],
            Self::Account => {
                &["Anything about other accounts, or that the venue can pay this one's gains."]
            }
            Self::Full => &[],
        };
        let all = [
            "That the rules were followed. Three of a ledger's five keys can sign any state.",
            "That prices are true, that an asset has value, or that seizures will land before their liens end.",
            "Anything after its time.",
        ];
        own.iter().chain(&all).map(|it| it.to_string()).collect()
    }
}

impl std::fmt::Display for Doubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Missing => "the statement has no state of it",
            Self::NotInFile => "the deployment file does not list it",
            Self::Frozen => "its link is frozen, so its liens and their claims may have parted",
            Self::UnderRepair => "its link is being repaired",
            Self::OutOfOrder => "its states do not bracket the venue's",
            Self::FarApart => "it is over a seizure window past the venue's bound on its height",
            Self::Ageing => "the venue is still taking credit off its lapsed claims",
            Self::KeysUnconfirmed => {
                "no linked ledger has recent news of it, so its keys may have been retired"
            }
        })
    }
}

#[derive(Default)]
pub(crate) struct Problems {
    pub shown: Vec<String>,
    pub count: u64,
}

impl Problems {
    pub fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.shown.len() < PROBLEMS_SHOWN {
            self.shown.push(describe());
        }
    }
}

/// So many millionths, for showing.
pub(crate) fn amount(units: i128) -> Amount {
    Amount(units.clamp(0, u64::MAX.into()) as u64)
}
