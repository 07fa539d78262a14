//! The parts of the venue's state, divided by what changes them.
//!
//! | Part | Holds | Changed by |
//! | --- | --- | --- |
//! | [`Shared`] | Terms, prices, links and any pause | A block's own steps, and the operators |
//! | [`Traders`] | Accounts, with their claims, orders and queues | Any rule about an account |
//! | [`Books`](crate::state::books::Books) | Each market's levels, stops and holders | Orders and fills |
//! | [`Treasury`] | Each asset's totals, the fund, and what is owed to or by the pools | Locks, seizures, releases and payouts |

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{AssetId, Deployment, LedgerId, MarketId, Pause, Stamp, VenueTerms, Version};

use crate::collateral::calls::Calls;
use crate::collateral::requests::HomeReleases;
use crate::collateral::stages::Ageing;
use crate::loss::fund::Fund;
use crate::loss::proceeds::Proceeds;
use crate::loss::review::Trouble;
use crate::loss::sweep::{Move, Swept};
use crate::loss::watch::Watch;
use crate::loss::write_down::WriteDowns;
use crate::restore::shortfalls::Shortfalls;
use crate::restore::statement::{Count, Repairs};
use crate::restore::unreturned::UnreturnedUnits;
use crate::settlement::Settlement;
use crate::state::account::{AccountId, Accounts, BadDebt};
use crate::state::awaited::AwaitedPrices;
use crate::state::claims::Claims;
use crate::state::lendable::Lendable;
use crate::state::links::Links;
use crate::state::listings::{AssetState, Listings};
use crate::state::old_prices::OldPrices;
use crate::state::orders::OrderCounts;
use crate::state::permits::Permits;
use crate::state::queue::Queue;
use crate::state::totals::AssetTotals;
use crate::trading::alarms::Alarms;
use crate::trading::missed_time::SwitchesInOutage;
use crate::trading::switches::Switches;
use crate::trading::trailing::Trails;

/// What every account is judged by. Only a rule of the whole [`Venue`](crate::Venue) can change it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shared {
    /// The version of the block being executed, or of the last. [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub version: Version,
    /// The stamp of the block being executed, or of the last.
    pub now: Stamp,
    pub terms: VenueTerms,
    pub links: Links,
    pub listings: Listings,
    pub awaited_prices: AwaitedPrices,
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub old_prices: OldPrices,
    /// The assets whose prices are still a backup's. [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub unreported_since_restore: Vec<AssetId>,
    /// The ledgers whose lapsed claims stay, since the operators may yet charge their owners for a
    /// shortfall. [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub keeps_lapsed_on: Vec<LedgerId>,
    /// [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub reserves: crate::reserves::Reserves,
    pub pause: Option<Pause>,
    pub current_move: Move,
    /// Liquidations charge no fee before this.
    pub free_until: Stamp,
}

/// All that belongs to one account or another. The fund's account is among them.
#[derive(Clone, BorshSerialize)]
pub(crate) struct Traders {
    pub accounts: Accounts,
    pub claims: Claims,
    pub orders: OrderCounts,
    pub queues: Queues,
    pub totals: AccountTotals,
}

/// The accounts that some rule has yet to get to.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Queues {
    pub trouble: Trouble,
    pub swept: Swept,
    pub ageing: Ageing,
    pub switches: Switches,
    pub alarms: Alarms,
    /// [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub switches_in_outage: Option<SwitchesInOutage>,
    pub trails: Trails,
    /// The legs that all open entries could yet open.
    #[borsh(skip)]
    pub reserved_legs: u32,
    /// If the last block had several rounds of orders: the last arrival of its first.
    /// [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub first_round_ended: Option<u64>,
    /// Those that may have void orders, or those of a cancelled group or a revoked agent, to remove.
    pub voiding: Queue,
    /// Those whose cash a write-down takes last. [`stored`](crate::stored) saves it.
    #[borsh(skip)]
    pub proceeds: Proceeds,
    #[borsh(skip)]
    pub watch: Watch,
    /// Those to review before the block ends.
    #[borsh(skip)]
    pub touched: Vec<AccountId>,
    /// Those to close when the block ends, if they are still empty.
    #[borsh(skip)]
    pub emptied: Vec<AccountId>,
}

/// Sums over all accounts. A rule about one account adds its difference, and never reads them.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountTotals {
    /// Those open now.
    pub positions: u64,
    /// Since founding.
    pub breaches: u64,
    pub bad_debt: BadDebt,
    /// By market: the funding that rounding has kept from traders and the fund has not had yet, over
    /// [`FINE_UNIT`](crate::math::FINE_UNIT).
    pub funding_dust: Vec<i128>,
}

/// The collateral that the venue counts, and what it owes and is owed across the links.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Treasury {
    pub assets: Vec<AssetTotals>,
    pub fund: Fund,
    pub write_downs: WriteDowns,
    pub settlement: Settlement,
    pub calls: Calls,
    pub home_releases: HomeReleases,
    pub repairs: Lendable<Repairs>,
    /// What this block has yet to add to the totals in `repairs`.
    #[borsh(skip)]
    pub uncounted: Vec<Count>,
    pub counts: Counts,
    pub unreturned: UnreturnedUnits,
    /// [`stored`](crate::stored) saves them.
    #[borsh(skip)]
    pub shortfalls: Shortfalls,
}

/// Since founding.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Counts {
    pub seizures: u64,
    pub late_seizures: u64,
    /// The ids last given out, which a restore from a backup moves on.
    pub last_seizure: u64,
    pub last_payout: u64,
}

impl Shared {
    pub fn new(deployment: &Deployment) -> Self {
        Self {
            version: deployment.founding_version.unwrap_or(Version::V6),
            now: Stamp(0),
            terms: deployment.venue.clone(),
            links: Links::new(deployment.protocol, deployment.founders() - 1),
            listings: Listings::new(&deployment.markets, &deployment.assets),
            awaited_prices: AwaitedPrices::default(),
            old_prices: OldPrices::default(),
            unreported_since_restore: vec![],
            keeps_lapsed_on: vec![],
            reserves: Default::default(),
            pause: None,
            current_move: Move::default(),
            free_until: Stamp(0),
        }
    }

    #[inline]
    pub fn permits(&self) -> &Permits {
        self.links.permits()
    }
}

impl Traders {
    pub fn with_fund() -> Self {
        let (claims, orders, queues, totals) = Default::default();
        Self { accounts: Accounts::with_fund(), claims, orders, queues, totals }
    }
}

impl BorshDeserialize for Traders {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let accounts = Accounts::deserialize_reader(reader)?;
        let claims = Claims::read(reader, accounts.len())?;
        let (orders, queues, totals) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { accounts, claims, orders, queues, totals })
    }
}

impl AccountTotals {
    pub fn add_funding_dust(&mut self, market: MarketId, dust: i128) {
        if self.funding_dust.len() <= market.index() {
            self.funding_dust.resize(market.index() + 1, 0);
        }
        self.funding_dust[market.index()] += dust;
    }

    /// The totals that a shard starts from. It has no dust, which is long and seldom changes.
    pub fn for_shard(&self) -> Self {
        Self { funding_dust: vec![], ..*self }
    }

    /// Adds the differences that a shard has made.
    pub fn follow_shard(&mut self, before: &Self, after: &Self) {
        self.positions = self.positions + after.positions - before.positions;
        self.breaches += after.breaches - before.breaches;
        self.bad_debt.certain += after.bad_debt.certain - before.bad_debt.certain;
        self.bad_debt.doubtful += after.bad_debt.doubtful - before.bad_debt.doubtful;
        self.bad_debt.unpriced += after.bad_debt.unpriced - before.bad_debt.unpriced;
        self.funding_dust.iter_mut().zip(&after.funding_dust).for_each(|(all, own)| *all += own);
    }
}

impl Treasury {
    /// Each asset's listing and totals.
    pub fn listed<'a>(
        &'a self,
        shared: &'a Shared,
    ) -> impl Iterator<Item = (&'a AssetState, &'a AssetTotals)> {
        shared.listings.assets.iter().zip(&self.assets)
    }
}

crate::state::indexed_by!(Treasury, AssetId, assets, AssetTotals);
