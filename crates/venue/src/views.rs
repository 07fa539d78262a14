//! Answers to queries. They follow the last block's bounds exactly, and change nothing.

use ledger::Context;
use wire::{
    AssetRisk, ClaimScan, Expiring, Key, LIENS_PER_PAGE, ListedAsset, ListedMarket, MICRO, Margin,
    OwnedClaim, Preview, Price, Query, Refusal, Risk, Side, Span, Usd, View,
};

use crate::Venue;
use crate::account::{Account, AccountId};
use crate::listings::{AssetState, MarketState};
use crate::math::mul_div_floor;
use crate::stake::Position;
use crate::trading::orders::{List, Order};

/// How far ahead the risk view counts expiries.
const HORIZONS: [Span; 5] =
    [Span::hours(1), Span::hours(2), Span::hours(6), Span::hours(24), Span::hours(7 * 24)];

impl Venue {
    pub(crate) fn view(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        Ok(match query {
            Query::Account { account } => View::Account(Box::new(self.account_view(account))),
            Query::Margin { account } => {
                let id = self.accounts.find(account);
                View::Margin(id.map(|id| self.margin_view(id)).unwrap_or_default())
            }
            Query::Book { market, depth } => {
                let book = &self.listings.market(*market)?.book;
                let best = |side| book.levels(side).take(*depth as usize).collect();
                View::Book(wire::Book { bids: best(Side::Buy), asks: best(Side::Sell) })
            }
            Query::Trades { market } => {
                View::Trades(self.listings.market(*market)?.trades.iter().copied().collect())
            }
            Query::Claims { from } => View::Claims(self.claim_page(*from)),
            Query::Listings => View::Listings(self.listings_view()),
            Query::Risk => View::Risk(Box::new(self.risk_view())),
            Query::Preview { account, action } => {
                View::Preview(Box::new(self.preview(context, account, action)?))
            }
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
        let standing = self.standing(&account);
        let cash = exposure.net_cash(account.cash);
        let backing = self.backing(&account.holdings, cash, account.is_engaged());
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

    fn account_view(&self, key: &Key) -> wire::Account {
        let Some(id) = self.accounts.find(key) else { return wire::Account::default() };
        let (account, margin) = (&self.accounts[id], self.margin_view(id));
        let slack = margin.equity - margin.maintenance;
        let assets = || account.holdings.iter().map(|holding| holding.asset);
        let orders = || {
            let quotes = account.quotes().iter().filter(|it| it.open > 0);
            let slots = quotes.flat_map(|it| self.orders.walk(List::Account, it.orders));
            let is_open =
                |it: &&Order| account.quote(it.terms.market).why_void(it.arrival).is_none();
            slots.map(|slot| &self.orders[slot]).filter(is_open)
        };
        wire::Account {
            margin,
            positions: (account.positions().iter())
                .map(|position| position_view(position, &self.listings[position.market], slack))
                .collect(),
            claims: self.claims_view(id).collect(),
            seizures: (assets().flat_map(|asset| self.claims.seizures_of(id, asset, ..)))
                .map(|(_, seizure)| seizure)
                .collect(),
            orders: orders().map(Order::view).collect(),
            fired: orders().filter(|it| it.retry_at.is_some()).map(|it| it.id).collect(),
            agents: account.agents.iter().filter(|agent| self.now < agent.until).copied().collect(),
            cancel_at: account.cancel_at,
            written_down: self.write_downs.owed_to(id),
        }
    }

    /// The claims of whole accounts, from the one in the place `from` on.
    fn claim_page(&self, from: u64) -> ClaimScan {
        let mut page = ClaimScan::default();
        for place in from..self.accounts.len().into() {
            if page.claims.len().max((place - from) as usize) >= LIENS_PER_PAGE {
                page.next = Some(place);
                break;
            }
            let id = AccountId(place as u32);
            let account = self.accounts[id].key;
            page.claims.extend(self.claims_view(id).map(|claim| OwnedClaim { account, claim }));
        }
        page
    }

    fn claims_view(&self, id: AccountId) -> impl Iterator<Item = wire::Claim> {
        let holdings = self.accounts[id].holdings.iter();
        let claims = holdings.flat_map(move |holding| self.claims.of(id, holding.asset, ..));
        claims.map(|(place, amount)| self.claim_view(place, amount))
    }

    fn listings_view(&self) -> wire::Listings {
        let market = |it: &MarketState| ListedMarket {
            market: it.terms.clone(),
            mark: it.feed.known_price(),
            fresh: !it.feed.in_doubt(),
            open_interest: it.open_interest,
            funding_rate: it.funding.rate(),
            status: it.status,
            doubt: it.feed.doubt(),
        };
        let asset = |it: &AssetState| ListedAsset {
            asset: it.terms.clone(),
            price: it.feed.known_price(),
            fresh: !it.feed.in_doubt(),
            doubt: it.feed.doubt(),
        };
        wire::Listings {
            markets: self.listings.markets.iter().map(market).collect(),
            assets: self.listings.assets.iter().map(asset).collect(),
            terms: self.terms.clone(),
            fund_total_cap: self.fund.total_cap,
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
            let last =
                bound.upper.unwrap_or(bound.proven).plus(self.links.protocol.heights_ceil(within));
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
            outflow_available: asset.outflow.tokens,
        }
    }

    /// Runs `action` on a frozen copy, so that a preview cannot differ from the real thing.
    fn preview(
        &self,
        mut context: Context,
        key: &Key,
        action: &wire::Action,
    ) -> Result<Preview, Refusal> {
        use wire::Action::{Payout, Release, ReleaseWithLimits, Trade};
        Refusal::unless(
            matches!(
                action,
                Trade { .. } | Release { .. } | ReleaseWithLimits { .. } | Payout { .. }
            ) && *key != Key::FUND,
            "only a trader's orders, releases and payouts can be previewed",
        )?;
        action.check_size()?;
        let mut trial = self.clone();
        let outcome = trial.act(&mut context, key, action);
        trial.reckon();
        let shown = if let Trade { account: Some(owner), .. } = action { owner } else { key };
        Ok(Preview {
            before: self.account_view(shown),
            after: trial.account_view(shown),
            done: outcome.clone().ok(),
            refusal: outcome.err(),
        })
    }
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
