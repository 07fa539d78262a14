//! Starts the model from the venue's exported state, or from a state that version 1 saved.

use std::io;

use borsh::BorshDeserialize;
use wire::*;

use super::account::{Held, UNKNOWN_EXPIRY};
use super::doubts::UNKNOWN_PRICE;
use super::limits::Bucket;
use super::orders::Untold;
use super::{Premiums, Venue};
use crate::Map;
use crate::report::Findings;
use crate::wide::{ONE, Wide, ZERO, wide};

impl Venue {
    pub fn read_v1(deployment: &Deployment, bytes: &mut &[u8]) -> io::Result<Self> {
        let (now, world, reports, agents, accounts, reserved) =
            BorshDeserialize::deserialize(bytes)?;
        let (seized_from, newest_seizure, pools, watch, next_valuation) =
            BorshDeserialize::deserialize(bytes)?;
        let mut venue = Self {
            now,
            world,
            reports,
            agents,
            accounts,
            seized_from,
            newest_seizure,
            watch,
            next_valuation,
            version: Version::V1,
            premiums: Premiums::default(),
            ..Self::new(deployment)
        };
        venue.world.refine_funding();
        venue.repairs.uncounted = deployment.peers_of(LedgerId::VENUE).collect();
        venue.orders.untold = Untold { below: OrderId(u64::MAX), reserved };
        let pools: Map<AssetId, Wide> = pools;
        pools.into_iter().for_each(|(asset, units)| venue.stocks.of_mut(asset).pool = units);
        venue.add_up();
        Ok(venue)
    }

    /// Takes one answer of an exported state.
    pub fn import(&mut self, at: BlockInfo, query: Query, view: View, out: &mut Findings) {
        (self.now, self.proceeds) = (at, Default::default());
        match (query, view) {
            (_, View::Ledger(overview)) => {
                let bounds = overview.links.iter().map(|link| link.bound.unwrap_or_default());
                self.world.scene.bounds = [Bound::default()].into_iter().chain(bounds).collect();
            }
            (Query::Overtime { ledger }, View::Overtime(it)) => self.set_overtime(ledger, it),
            (_, View::ShortReserves(short)) => self.reserves.import(short),
            (_, View::Listings(listings)) => self.import_listings(listings),
            (_, View::Risk(risk)) => self.import_risk(&risk),
            (_, View::HeldSeizures(page)) => {
                for it in page {
                    // Its lapse may still free margin, if the price is accepted lower.
                    self.lapses.carry(it.account, wide(it.raised));
                    self.hold(it);
                }
            }
            (Query::Preferences { account }, View::Preferences(chosen)) => {
                self.import_preferences(account, chosen)
            }
            (_, View::Totals(page)) => page.into_iter().for_each(|it| self.repairs.totals.set(it)),
            (Query::Statement { ledger, .. }, View::Statement(page)) => {
                let booked = page
                    .differences
                    .into_iter()
                    .filter(|_| page.statement.is_some_and(|it| it.applied));
                booked.for_each(|difference| out.lose(ledger, difference));
            }
            (Query::Account { account }, View::Account(said)) => {
                self.import_account(account, *said)
            }
            _ => {}
        }
    }

    pub fn finish_import(&mut self) {
        self.add_up();
        self.orders.forget_turns();
        self.lapses.graces_unknown = true;
        (self.interruptions, self.requests, self.breaches) = Default::default();
        self.premiums = Premiums::default();
        self.past.start_afresh(self.now.number);
        self.doubts.reports_unknown_until = self.now.stamp.after(self.world.terms.price_age_max);
        self.funding_dust = ONE + self.accounts.values().map(|book| book.rounding()).sum();
    }

    fn import_listings(&mut self, listings: Listings) {
        self.operate(&Operation::SetTerms { terms: listings.terms });
        self.operate(&Operation::SetFundCap { total: listings.fund_total_cap });
        self.operate(&Operation::SetFeeTiers { tiers: listings.fee_tiers });
        for ListedMarket { market, mark, status, doubt, .. } in listings.markets {
            let (id, price) = (market.id, mark.unwrap_or_default());
            self.world.operate(&Operation::SetMarket { market });
            self.import_price(Priced::Market { market: id }, price, doubt);
            // A market that is delisted and in doubt has yet to move to its final price.
            match (status, doubt) {
                (MarketStatus::Delisted, None) => {
                    self.operate(&Operation::Delist { market: id, price })
                }
                (MarketStatus::Delisted, Some(_)) => {
                    self.operate(&Operation::Delist { market: id, price: UNKNOWN_PRICE })
                }
                _ => self.operate(&Operation::SetMarketStatus { market: id, status }),
            }
        }
        for ListedAsset { asset, price, doubt, .. } in listings.assets {
            self.import_price(Priced::Asset { asset: asset.id }, price.unwrap_or_default(), doubt);
            self.world.operate(&Operation::SetAsset { asset });
        }
    }

    fn import_price(&mut self, priced: Priced, price: Price, doubt: Option<Doubt>) {
        *self.world.scene.price_mut(priced) = price;
        self.doubts.declare(priced, doubt, Stamp(0));
        if !matches!(doubt, None | Some(Doubt::ReserveShort { .. })) {
            self.doubts.operate(&Operation::ConfirmPrice { of: priced, price: UNKNOWN_PRICE });
        }
    }

    fn import_risk(&mut self, risk: &Risk) {
        (self.sweep.pause, self.sweep.imported) = (risk.pause, risk.pause.is_some());
        // What is available may be only what the last hour's payouts leave, and far below the tokens.
        let sizes_hidden = if self.is_v3() { Wide(2) } else { ZERO };
        for said in &risk.assets {
            let (stock, filled_at) = (self.stocks.of_mut(said.asset), self.now.stamp);
            let [size, available] = [said.outflow_limit, said.outflow_available].map(wide);
            let tokens = available + size * sizes_hidden;
            (stock.pool, stock.cap) = (wide(said.pool), wide(said.supply_cap));
            stock.bucket =
                (size > ZERO).then_some(Bucket { size, tokens: tokens + Wide(1), filled_at });
            if let Some(home) = self.world.home(said.asset) {
                self.deposits.insert((home, said.asset), wide(said.deposits_waiting));
            }
        }
    }

    fn import_account(&mut self, account: Key, said: Account) {
        let book = self.accounts.entry(account).or_default();
        (book.cash, book.changed_in) = (wide(said.margin.cash), self.now.number);
        for Position { market, size, cost, funding, .. } in said.positions {
            book.change_holding(&self.world, market, |it| {
                (it.size, it.cost, it.funding_basis) = (size, wide(cost), wide(funding))
            });
        }
        book.claims =
            said.claims.iter().filter(|it| it.amount > Amount::ZERO).map(Held::from).collect();
        for seizure in said.seizures {
            let claim = said.claims.iter().find(|claim| claim.lien == seizure.lien);
            self.book_mut(account)
                .seizures
                .push((seizure, claim.map_or(UNKNOWN_EXPIRY, |it| it.expiry)));
            self.seized_from.insert(seizure.id, account);
            self.newest_seizure = self.newest_seizure.max(Some(seizure.id));
        }
        said.claims.iter().for_each(|claim| self.watch.announce(None, claim, ClaimChange::Locked));
        for order in &said.orders {
            let fired = said.fired.contains(&order.id);
            self.set_order(
                account,
                order,
                if fired { OrderChange::Triggered } else { OrderChange::Opened },
            );
        }
        self.fees.import(account, said.volume, self.now.stamp);
        self.agents.import(account, said.agents);
        if said.written_down > Usd::ZERO {
            self.write_downs.given.insert(account, wide(said.written_down));
        }
        // The margin that earlier lapses may still free is not given either.
        if self.has_gap(self.book(account), self.book(account).rounding())
            || self.book(account).is_uncertain()
        {
            self.lapses.carry(account, wide(said.margin.initial));
        }
        self.forget_if_empty(account);
    }

    /// Works out the running totals from the accounts.
    fn add_up(&mut self) {
        for book in self.accounts.values() {
            self.booked += self.world.now().standing(book).balance();
            book.claims
                .iter()
                .for_each(|it| self.stocks.of_mut(it.asset).claimed += wide(it.amount));
            book.seizures
                .iter()
                .for_each(|(it, _)| self.stocks.of_mut(it.asset).seizing += wide(it.amount));
        }
    }
}
