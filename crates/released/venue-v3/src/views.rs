//! Answers to queries. They follow the last block's bounds exactly, and change nothing.

use ledger::Context;
use wire::{
    AssetRisk, ClaimScan, Expiring, Key, LIENS_PER_PAGE, ListedAsset, ListedMarket, MICRO, Margin,
    OwnedClaim, Price, Query, Refusal, Risk, Seizure, Side, Span, Usd, View,
};

use crate::Venue;
use crate::math::mul_div_floor;
use crate::state::account::{Account, AccountId};
use crate::state::book::Book;
use crate::state::holding::Holding;
use crate::state::listings::{AssetState, MarketState};
use crate::state::orders::{Chain, List, Order};
use crate::state::stake::Position;

/// How far ahead the risk view counts expiries.
const HORIZONS: [Span; 5] =
    [Span::hours(1), Span::hours(2), Span::hours(6), Span::hours(24), Span::hours(7 * 24)];

/// The accounts on one page of claims, and the place where the next page begins.
#[derive(Default)]
pub struct Owners {
    pub accounts: Vec<(AccountId, Key, Vec<Holding>)>,
    pub next: Option<u64>,
}

impl Venue {
    pub(crate) fn view(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        Ok(match query {
            Query::Account { account } => View::Account(Box::new(self.account_view(account))),
            Query::Margin { account } => {
                let id = self.accounts.find(account);
                View::Margin(id.map(|id| self.margin_view(id)).unwrap_or_default())
            }
            Query::Room { account, asset } => {
                let holding =
                    self.accounts.find(account).and_then(|id| self.accounts[id].holding(*asset));
                let reserve = holding.map(|it| it.reserve).unwrap_or_default();
                View::Room(self.listings.asset(*asset)?.room_for_holder(reserve))
            }
            Query::Book { market, depth } => {
                book_view(&self.listings.market(*market)?.book, *depth as usize)
            }
            Query::Trades { market } => {
                View::Trades(self.listings.market(*market)?.trades.to_vec())
            }
            Query::Claims { from } => View::Claims(self.claim_page(&self.owners_from(*from))),
            Query::Listings => View::Listings(self.listings_view()),
            Query::Risk => View::Risk(Box::new(self.risk_view())),
            Query::Preview { account, action } => self.clone().preview(context, account, action)?,
            Query::Totals { peer, after } => View::Totals(self.repairs.totals(*peer, *after)?),
            Query::Statement { ledger, skip } => {
                View::Statement(self.repairs.last_statement(*ledger, *skip)?)
            }
            _ => return Err(Refusal::WrongLedger),
        })
    }

    fn margin_view(&self, id: AccountId) -> Margin {
        let mut account: Account = self.accounts[id].clone();
        self.restage_holdings(id, &mut account.holdings);
        let exposure = account.exposure(&self.listings);
        let standing = self.last_standing(&account);
        let cash = exposure.net_cash(account.cash);
        let backing = self.backing(&account.key, &account.holdings, cash, account.is_engaged());
        Margin {
            cash: account.cash,
            balance: standing.balance,
            credit: standing.credit,
            equity: standing.equity(),
            maintenance: exposure.maintenance,
            initial: exposure.required(),
            free: backing.available() - exposure.required(),
        }
    }

    pub(crate) fn account_view(&self, key: &Key) -> wire::Account {
        let Some(id) = self.accounts.find(key) else { return wire::Account::default() };
        let (account, mut view) = (&self.accounts[id], self.account_summary(id));
        self.list_claims(&mut view, id, account);
        list_orders(&mut view, account, self.listed_orders(account));
        view
    }

    /// An account's view, but for the lists that may be long.
    pub(crate) fn account_summary(&self, id: AccountId) -> wire::Account {
        let (account, margin) = (&self.accounts[id], self.margin_view(id));
        let slack = margin.equity - margin.maintenance;
        wire::Account {
            margin,
            positions: (account.positions().iter())
                .map(|position| position_view(&position, &self.listings[position.market], slack))
                .collect(),
            agents: account.agents.iter().filter(|agent| self.now < agent.until).copied().collect(),
            cancel_at: account.cancel_at,
            volume: account.volume.at(self.now),
            fee_tier: self.fee_tier(id).copied(),
            written_down: self.write_downs.owed_to(id),
            ..wire::Account::default()
        }
    }

    /// Whether an account's view would go through more than `most` orders, claims and seizures.
    pub(crate) fn has_more_than(&self, id: AccountId, most: usize) -> bool {
        let account = &self.accounts[id];
        let left = most.checked_sub((account.claims + account.open_orders) as usize);
        let others = self.seizures_view(id, account).map(drop);
        let void = self.listed_orders(account).skip(account.open_orders as usize).map(drop);
        left.is_none_or(|left| others.chain(void).nth(left).is_some())
    }

    fn listed_orders(&self, account: &Account) -> impl Iterator<Item = &Order> {
        let slots = order_lists(account).flat_map(|ends| self.orders.walk(List::Account, ends));
        slots.map(|slot| &self.orders[slot])
    }

    pub(crate) fn list_claims(&self, view: &mut wire::Account, id: AccountId, account: &Account) {
        view.claims = self.claims_view(id, &account.holdings).collect();
        view.seizures = self.seizures_view(id, account).collect();
    }

    fn seizures_view(&self, id: AccountId, account: &Account) -> impl Iterator<Item = Seizure> {
        let holdings = account.holdings.iter();
        holdings.flat_map(move |it| self.claims.seizures_of(id, it.asset, ..)).map(|it| it.1)
    }

    /// The accounts whose claims make a page, from the one in the place `from` on.
    pub(crate) fn owners_from(&self, from: u64) -> Owners {
        let (mut owners, mut claims) = (Owners::default(), 0);
        for place in from..self.accounts.len().into() {
            if claims.max((place - from) as usize) >= LIENS_PER_PAGE {
                owners.next = Some(place);
                break;
            }
            let id = AccountId(place as u32);
            if let account @ Account { claims: 1.., .. } = &self.accounts[id] {
                claims += account.claims as usize;
                owners.accounts.push((id, account.key, account.holdings.to_vec()));
            }
        }
        owners
    }

    pub(crate) fn claim_page(&self, owners: &Owners) -> ClaimScan {
        let claims = owners.accounts.iter().flat_map(|&(id, account, ref holdings)| {
            self.claims_view(id, holdings).map(move |claim| OwnedClaim { account, claim })
        });
        ClaimScan { claims: claims.collect(), next: owners.next }
    }

    fn claims_view(
        &self,
        id: AccountId,
        holdings: &[Holding],
    ) -> impl Iterator<Item = wire::Claim> {
        let claims = holdings.iter().flat_map(move |it| self.claims.of(id, it.asset, ..));
        claims.map(|(place, amount)| self.claim_view(place, amount))
    }

    fn listings_view(&self) -> wire::Listings {
        let market = |it: &MarketState| ListedMarket {
            market: it.terms.clone(),
            mark: it.pricing.known_price(),
            fresh: !it.pricing.in_doubt(),
            open_interest: it.open_interest,
            funding_rate: it.funding.rate(),
            status: it.status,
            fund_risk: it.fund_risk,
            doubt: it.pricing.doubt(),
        };
        let asset = |it: &AssetState| ListedAsset {
            asset: it.terms.clone(),
            price: it.pricing.known_price(),
            fresh: !it.pricing.in_doubt(),
            doubt: it.pricing.doubt(),
        };
        wire::Listings {
            markets: self.listings.markets.iter().map(market).collect(),
            assets: self.listings.assets.iter().map(asset).collect(),
            terms: self.terms.clone(),
            fee_tiers: self.listings.fee_tiers.clone(),
            fund_total_cap: self.fund.total_cap,
            next_settlement: self.next_settlement(),
        }
    }

    fn risk_view(&self) -> Risk {
        Risk {
            accounts: self.accounts.traders(),
            positions: self.counts.positions,
            open_orders: self.orders.len() as u64,
            in_breach: self.trouble.in_breach,
            breaches: self.counts.breaches,
            seizures: self.counts.seizures,
            late_seizures: self.counts.late_seizures,
            fund_balance: self.fund_balance(),
            fund_value: self.fund.reckoning.value,
            deficit: self.fund.reckoning.deficit(),
            pause: self.pause(),
            written_down: self.write_downs.total(),
            assets: self.listings.assets.iter().map(|asset| self.asset_risk(asset)).collect(),
        }
    }

    fn asset_risk(&self, asset: &AssetState) -> AssetRisk {
        let bound = self.links.bound(asset.terms.ledger);
        let expiring = |within: Span| {
            let last = bound
                .upper
                .unwrap_or(bound.proven)
                .estimate()
                .plus(self.links.protocol.heights_ceil(within));
            Expiring { within, amount: asset.expiries.by(last) }
        };
        AssetRisk {
            asset: asset.terms.id,
            claimed: asset.claimed,
            credit: asset.credit(asset.credited),
            pool: asset.pool,
            seizures_in_flight: asset.in_flight,
            expiries: HORIZONS.map(expiring).to_vec(),
            supply_cap: asset.supply.cap.unwrap_or_default(),
            room: asset.room(),
            deposits_waiting: asset.supply.deposits_waiting,
            outflow_limit: asset.outflow.size,
            outflow_available: asset.outflow.available(
                asset.pool,
                asset.pricing.price,
                self.version,
            ),
        }
    }
}

/// An account's lists of orders that have any open.
pub(crate) fn order_lists(account: &Account) -> impl Iterator<Item = Chain> {
    account.quotes().iter().filter(|quote| quote.open > 0).map(|quote| quote.orders)
}

pub(crate) fn list_orders<'a>(
    view: &mut wire::Account,
    account: &Account,
    listed: impl Iterator<Item = &'a Order>,
) {
    for order in listed.filter(|it| account.quote(it.terms.market).why_void(it.arrival).is_none()) {
        view.orders.push(order.view());
        view.fired.extend(order.retry_at.map(|_| order.id));
    }
}

pub(crate) fn book_view(book: &Book, depth: usize) -> View {
    let best = |side| book.levels(side).take(depth).collect();
    View::Book(wire::Book { bids: best(Side::Buy), asks: best(Side::Sell) })
}

fn position_view(position: &Position, market: &MarketState, slack: Usd) -> wire::Position {
    let (exposure, size) = (position.exposure(market), position.size.wide());
    // A rise of one dollar adds this much slack, in millionths of a micro-dollar.
    let slope = size * MICRO - size.abs() * market.terms.maintenance_margin.wide();
    let distance = mul_div_floor(slack.0, MICRO * MICRO, slope.abs());
    let price = market.mark().wide().saturating_sub(distance * slope.signum());
    wire::Position {
        market: position.market,
        size: position.size,
        cost: position.cost,
        unrealised: exposure.unrealised,
        funding: exposure.funding,
        liquidation_price: (1..=Price::MAX.wide()).contains(&price).then_some(Price(price as u64)),
    }
}
