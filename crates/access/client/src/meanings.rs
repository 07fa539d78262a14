//! What a program means by the number of a market or an asset that was listed after the founding.
//!
//! A restored ledger gives out the numbers that it has forgotten again. A number means what it did
//! when this client first met it, until the program asks for its name again.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use wire::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Number {
    Market(MarketId),
    Asset(AssetId),
}

pub(crate) type Named = BTreeMap<Number, String>;

/// Shared by all of a client's ledgers.
pub(crate) struct Meanings {
    founding_markets: usize,
    founding_assets: usize,
    meant: Mutex<Named>,
}

impl Meanings {
    pub fn new(deployment: &Deployment) -> Self {
        Self {
            founding_markets: deployment.markets.len(),
            founding_assets: deployment.assets.len(),
            meant: named(&deployment.names()).into(),
        }
    }

    /// The program has been given these names.
    pub fn adopt(&self, names: &Names) {
        self.meant.lock().extend(named(names));
    }

    /// The program may keep a number from `view`. That changes no meaning, since it may only be
    /// reading prices.
    pub fn note(&self, view: &View) {
        for (number, name) in named_in(view) {
            self.meant.lock().entry(number).or_insert(name);
        }
    }

    /// The numbers in `action` that a restore could have given to something else.
    pub fn later_numbers(&self, action: &Action) -> Vec<Number> {
        let mut later = vec![];
        for_each_number(action, |number| match number {
            Number::Market(id) if id.index() < self.founding_markets => {}
            Number::Asset(id) if id.index() < self.founding_assets => {}
            _ => later.push(number),
        });
        later
    }

    /// Refuses a number to which its ledger now gives another `name`.
    pub fn check(&self, number: Number, name: &str) -> Result<(), Refusal> {
        match (self.meant.lock().get(&number), number) {
            (Some(meant), Number::Market(market)) if meant != name => {
                Err(Refusal::UnknownMarket { market })
            }
            (Some(meant), Number::Asset(asset)) if meant != name => {
                Err(Refusal::UnknownAsset { asset })
            }
            _ => Ok(()),
        }
    }
}

fn named(names: &Names) -> Named {
    let markets = names.markets.iter().map(|it| (Number::Market(it.id), it.name.clone()));
    markets.chain(names.assets.iter().map(|it| (Number::Asset(it.id), it.name.clone()))).collect()
}

pub(crate) fn named_in(view: &View) -> Named {
    match view {
        View::Listings(listings) => named(&listings.into()),
        View::Supply(supplies) => {
            supplies.iter().map(|it| (Number::Asset(it.asset.id), it.asset.name.clone())).collect()
        }
        _ => Named::new(),
    }
}

/// Operators' commands are left out, since a ledger refuses those from before a restore. So is
/// the revocation of a keeper, which must never be held up.
fn for_each_number(action: &Action, mut visit: impl FnMut(Number)) {
    match action.inner() {
        Action::Mint { asset, .. }
        | Action::Transfer { asset, .. }
        | Action::Lock { asset, .. }
        | Action::FundPool { asset, .. }
        | Action::Redeem { asset, .. }
        | Action::Cover { asset, .. }
        | Action::Payout { asset, .. }
        | Action::ApproveKeeper { asset, terms: Some(_) }
        | Action::FundSubAccount { upkeep: Upkeep::Lock { asset, .. }, .. }
        | Action::Keep { upkeep: Upkeep::Lock { asset, .. }, .. } => visit(Number::Asset(*asset)),
        Action::Trade { instructions, .. } => {
            for instruction in instructions {
                if let Instruction::Place { order: NewOrder { market, .. } }
                | Instruction::PlaceWith { order: NewOrder { market, .. }, .. }
                | Instruction::CancelAll { market: Some(market) } = instruction
                {
                    visit(Number::Market(*market));
                }
            }
        }
        Action::Attest { report } => {
            for item in &report.items {
                if let GateItem::Deposit { asset, .. } = item {
                    visit(Number::Asset(*asset));
                }
            }
        }
        Action::Report { markets, assets } | Action::TimedReport { markets, assets, .. } => {
            markets.iter().for_each(|it| visit(Number::Market(it.market)));
            assets.iter().for_each(|it| visit(Number::Asset(it.asset)));
        }
        _ => {}
    }
}
