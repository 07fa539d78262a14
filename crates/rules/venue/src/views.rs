//! Answers to queries. They follow the last block's bounds exactly, and change nothing.

use ledger::Context;
use wire::{
    AssetRisk, ClaimScan, Expiring, Key, LIENS_PER_PAGE, ListedAsset, ListedMarket, MICRO, Margin,
    OwnedClaim, Price, Query, Refusal, Risk, Seizure, Side, Span, Usd, View,
};

use crate::Venue;
use crate::margin::Staged;
use crate::math::mul_div_floor;
use crate::state::account::{Account, AccountId, FUND};
use crate::state::book::Book;
use crate::state::holding::Holding;
use crate::state::listings::{AssetState, MarketState};
use crate::state::stake::Position;

/// How far ahead the risk view counts expiries.
const HORIZONS: [Span; 5] =
    [Span::hours(1), Span::hours(2), Span::hours(6), Span::hours(24), Span::hours(7 * 24)];

/// The accounts on one page of claims, and the place where the next page begins.
#[derive(Default)]
pub(crate) struct Owners {
    pub accounts: Vec<(AccountId, Key, Vec<Holding>)>,
    next: Option<u64>,
}

impl Venue {
    pub(crate) fn view(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        Ok(match query {
            Query::Account { account } => View::Account(Box::new(self.account_view(account))),
            Query::Margin { account } => {
                let id = self.traders.accounts.find(account);
                let margin = |id| self.account(id).with_staged(|it| self.margin_view(&it));
                View::Margin(id.map(margin).unwrap_or_default())
            }
            Query::Room { account, asset } => {
                let holding = self
                    .traders
                    .accounts
                    .find(account)
                    .and_then(|id| self.traders.accounts[id].holding(*asset));
                let reserve = holding.map(|it| it.reserve).unwrap_or_default();
                self.shared.listings.asset(*asset)?;
                View::Room(self.treasury[*asset].room_for_holder(reserve))
            }
            Query::Book { market, depth } => {
                self.shared.listings.market(*market)?;
                book_view(&self.books[*market], *depth as usize)
            }
            Query::Trades { market } => {
                self.shared.listings.market(*market)?;
                View::Trades(self.books[*market].trades.to_vec())
            }
            Query::Claims { from } => View::Claims(self.claim_page(&self.owners_from(*from))),
            Query::HeldSeizures { after } => {
                View::HeldSeizures(self.treasury.held_seizures_after(*after))
            }
            Query::SubAccounts { parent, after } => {
                View::SubAccounts(self.sub_accounts_page(parent, *after))
            }
            Query::Preferences { account } => {
                let found =
                    self.traders.accounts.find(account).map(|id| &self.traders.accounts[id]);
                View::Preferences(found.map(|it| it.preferences().clone()).unwrap_or_default())
            }
            Query::Reporters => View::Reporters(self.list_reporters()),
            Query::Listings => View::Listings(self.listings_view()),
            Query::Risk => View::Risk(Box::new(self.risk_view())),
            Query::Preview { account, action } => self.clone().preview(context, account, action)?,
            Query::Totals { peer, after } => {
                View::Totals(self.treasury.repairs.totals(*peer, *after)?)
            }
            Query::Statement { ledger, skip } => {
                View::Statement(self.treasury.repairs.last_statement(*ledger, *skip)?)
            }
            Query::Shortfalls { after } => View::Shortfalls(self.shortfall_page(&context, *after)),
            &Query::Overtime { ledger } if self.shared.links.ledgers().any(|it| it == ledger) => {
                View::Overtime(self.shared.links.overtimes.of(ledger))
            }
            Query::ShortReserves => View::ShortReserves(self.shared.reserves.view()),
            Query::Unreturned => View::Unreturned(self.treasury.unreturned.view()),
            Query::RepairPrices => View::RepairPrices(self.shared.repair_prices()),
            _ => return Err(Refusal::WrongLedger),
        })
    }

    fn margin_view(&self, staged: &Staged) -> Margin {
        let Account { cash, ref holdings, .. } = *staged.account;
        let (exposure, standing) =
            (staged.account.exposure(&self.shared.listings), staged.last_standing());
        let engaged = staged.account.is_engaged();
        let backing = staged.backing(&self.treasury, holdings, exposure.net_cash(cash), engaged);
        let withheld = staged.withheld_credit();
        let free = backing.available() - exposure.required();
        Margin {
            cash,
            balance: standing.balance,
            credit: standing.credit.accepted - withheld,
            equity: staged.shown_equity(&standing) - withheld,
            maintenance: exposure.maintenance,
            initial: exposure.required(),
            free: if staged.unbacked_asset().is_some() { free.min(Usd::ZERO) } else { free },
        }
    }

    pub(crate) fn account_view(&self, key: &Key) -> wire::Account {
        let Some(id) = self.traders.accounts.find(key) else {
            return wire::Account { held: self.treasury.held_for(key), ..wire::Account::default() };
        };
        let (account, mut view) = (&self.traders.accounts[id], self.account_summary(id));
        self.list_claims(&mut view, id, account);
        list_orders(&mut view, account);
        view
    }

    /// An account's view, but for the lists that may be long.
    pub(crate) fn account_summary(&self, id: AccountId) -> wire::Account {
        let account = &self.traders.accounts[id];
        let (margin, withheld, holdings) = self.account(id).with_staged(|it| {
            (self.margin_view(&it), it.withheld_credit(), it.account.holdings.clone())
        });
        let slack = margin.equity + withheld - margin.maintenance;
        let position = |position: Position| {
            let market = &self.shared.listings[position.market];
            position_view(&position, market, slack, self.credit_in_coin_of(market, &holdings))
        };
        wire::Account {
            margin,
            positions: account.positions().iter().map(position).collect(),
            agents: account
                .agents
                .iter()
                .filter(|agent| self.shared.now < agent.until)
                .copied()
                .collect(),
            cancel_at: account
                .cancel_at
                .filter(|at| self.traders.queues.switches.is_armed(id, *at)),
            preferences: account.preferences().clone(),
            groups: self.traders.groups_view(id, self.shared.now),
            volume: account.volume.at(self.shared.now),
            fee_tier: self.account(id).fee_tier().copied(),
            written_down: self.treasury.write_downs.owed_to(id),
            held: self.treasury.held_for(&account.key),
            ..wire::Account::default()
        }
    }

    /// The credit that moves with a market's mark. Reporters give an asset of the same name the same price.
    fn credit_in_coin_of(&self, market: &MarketState, holdings: &[Holding]) -> Usd {
        let held = holdings.iter().map(|it| (&self.shared.listings[it.asset], it.live()));
        let same =
            held.filter(|(asset, _)| asset.terms.name.eq_ignore_ascii_case(&market.terms.name));
        same.map(|(asset, live)| asset.credit(live)).sum()
    }

    /// Whether an account's view would go through more than `most` orders, claims and seizures.
    pub(crate) fn has_more_than(&self, id: AccountId, most: usize) -> bool {
        let account = &self.traders.accounts[id];
        let left = most.checked_sub((account.claims + account.orders().len()) as usize);
        left.is_none_or(|left| self.seizures_view(id, account).nth(left).is_some())
    }

    pub(crate) fn list_claims(&self, view: &mut wire::Account, id: AccountId, account: &Account) {
        view.claims = self.claims_view(id, &account.holdings).collect();
        view.seizures = self.seizures_view(id, account).collect();
    }

    fn seizures_view(&self, id: AccountId, account: &Account) -> impl Iterator<Item = Seizure> {
        let holdings = account.holdings.iter();
        holdings
            .flat_map(move |it| self.traders.claims.seizures_of(id, it.asset, ..))
            .map(|it| it.1)
    }

    /// The accounts whose claims make a page, from the one in the place `from` on.
    pub(crate) fn owners_from(&self, from: u64) -> Owners {
        let (mut owners, mut claims) = (Owners::default(), 0);
        for place in from..self.traders.accounts.len().into() {
            if claims.max((place - from) as usize) >= LIENS_PER_PAGE {
                owners.next = Some(place);
                break;
            }
            let id = AccountId(place as u32);
            if let account @ Account { claims: 1.., .. } = &self.traders.accounts[id] {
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
        let claims = holdings.iter().flat_map(move |it| self.traders.claims.of(id, it.asset, ..));
        claims.map(|(place, amount)| self.shared.claim_view(place, amount))
    }

    fn listings_view(&self) -> wire::Listings {
        let market = |it: &MarketState| ListedMarket {
            market: it.terms.clone(),
            mark: it.pricing.known_price(),
            fresh: !it.pricing.in_doubt(),
            open_interest: self.books[it.terms.id].open_interest,
            funding_rate: it.funding.rate(),
            status: it.status,
            fund_risk: self.books[it.terms.id].fund_risk,
            doubt: it.pricing.doubt(),
        };
        let asset = |it: &AssetState| ListedAsset {
            asset: it.terms.clone(),
            price: it.pricing.known_price(),
            fresh: !it.pricing.in_doubt(),
            doubt: it.pricing.doubt(),
        };
        wire::Listings {
            markets: self.shared.listings.markets.iter().map(market).collect(),
            assets: self.shared.listings.assets.iter().map(asset).collect(),
            terms: self.shared.terms.clone(),
            fee_tiers: self.shared.listings.fee_tiers.clone(),
            fund_total_cap: self.treasury.fund.total_cap,
            next_settlement: self.next_settlement(),
        }
    }

    fn risk_view(&self) -> Risk {
        Risk {
            accounts: self.traders.accounts.traders(),
            positions: self.traders.totals.positions,
            open_orders: self.traders.orders.kept,
            in_breach: self.traders.queues.trouble.in_breach,
            breaches: self.traders.totals.breaches,
            seizures: self.treasury.counts.seizures,
            late_seizures: self.treasury.counts.late_seizures,
            fund_balance: self.account(FUND).last_standing().balance,
            fund_value: self.treasury.fund.reckoning.value,
            deficit: self.treasury.fund.reckoning.deficit(),
            pause: self.shared.pause,
            written_down: self.treasury.write_downs.total(),
            assets: self
                .shared
                .listings
                .assets
                .iter()
                .map(|asset| self.asset_risk(asset))
                .collect(),
        }
    }

    fn asset_risk(&self, asset: &AssetState) -> AssetRisk {
        let (bound, totals) =
            (self.shared.links.bound(asset.terms.ledger), &self.treasury[asset.terms.id]);
        let expiring = |within: Span| {
            let last = bound
                .upper
                .unwrap_or(bound.proven)
                .estimate()
                .plus(self.shared.links.protocol.heights_ceil(within));
            Expiring { within, amount: totals.expiries.by(last) }
        };
        AssetRisk {
            asset: asset.terms.id,
            claimed: totals.claimed,
            credit: self.shared.shown_credit(asset, totals.credited),
            pool: totals.pool,
            seizures_in_flight: totals.in_flight,
            expiries: HORIZONS.map(expiring).to_vec(),
            supply_cap: totals.supply.cap.unwrap_or_default(),
            room: totals.room(),
            deposits_waiting: totals.supply.deposits_waiting,
            outflow_limit: totals.outflow.size,
            outflow_available: totals.outflow.available(totals.own_pool(), asset.pricing.price),
        }
    }
}

pub(crate) fn list_orders(view: &mut wire::Account, account: &Account) {
    let mut open =
        Vec::from_iter(account.orders().iter().filter(|it| account.why_void(it).is_none()));
    open.sort_by_key(|order| (order.terms.market, order.arrival));
    for order in open {
        view.orders.push(order.view());
        view.order_options.extend(account.options_view(order));
        view.fired.extend(order.retry_at.map(|_| order.id));
    }
}

pub(crate) fn book_view(book: &Book, depth: usize) -> View {
    let best = |side| book.depth.levels(side).take(depth).collect();
    View::Book(wire::Book { bids: best(Side::Buy), asks: best(Side::Sell) })
}

fn position_view(
    position: &Position,
    market: &MarketState,
    slack: Usd,
    moving_credit: Usd,
) -> wire::Position {
    let (exposure, size) = (position.exposure(market), position.size.wide());
    // A rise of one dollar adds this much slack, in millionths of a micro-dollar.
    let slope = size * MICRO - size.abs() * market.terms.maintenance_margin.wide()
        + mul_div_floor(moving_credit.0, MICRO * MICRO, market.mark().wide());
    let distance = (slope != 0).then(|| mul_div_floor(slack.0, MICRO * MICRO, slope.abs()));
    let price = distance.map_or(0, |it| market.mark().wide().saturating_sub(it * slope.signum()));
    wire::Position {
        market: position.market,
        size: position.size,
        cost: position.cost,
        unrealised: exposure.unrealised,
        funding: exposure.funding,
        liquidation_price: (1..=Price::MAX.wide()).contains(&price).then_some(Price(price as u64)),
    }
}
