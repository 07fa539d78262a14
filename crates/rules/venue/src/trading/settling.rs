//! Accounts take over what the markets have done, in the order of the markets' events.

use std::mem::take;

use ledger::Context;
use wire::{Event, OrderChange, OrderRef, Side, Size, Stamp, Trade, TradeId, Usd};

use super::matcher::{Changed, Sheet};
use super::participant::Participant;
use super::scratch::KEPT_MAX;
use crate::change::Changing;
use crate::scopes::{AccountMut, Exchange};
use crate::shards::{ForAccount, Shard};
use crate::sorting::sort_by_number;
use crate::state::account::{AccountId, FUND};
use crate::state::book::Book;
use crate::state::exposure64::Exposure64;
use crate::state::orders::Purpose;
use crate::warm::ahead;

struct Settlement<'a> {
    account: AccountId,
    sheet: u32,
    participant: &'a Participant,
    /// The account's whole exposure as the pass began, if the market worked that out.
    whole: Option<&'a Exposure64>,
}

/// The cash from earlier markets that one of a sheet's events leaves out.
struct Correction {
    sheet: u32,
    event: u32,
    cash: Usd,
}

/// A sheet's events, and the places of the trades among them.
type Tape = (Vec<Event>, Vec<u32>);

/// What settling has found.
#[derive(Default)]
struct Settled {
    corrections: Vec<Correction>,
    added_orders: i64,
}

impl ForAccount for Settlement<'_> {
    fn account(&self) -> AccountId {
        self.account
    }
}

impl Exchange<'_> {
    /// Ends a pass. The first of its `sheets` has the block's earlier events. An account that has changed
    /// is left touched, unless `reviews` are due.
    pub(super) fn settle(&mut self, context: &mut Context, mut sheets: Vec<Sheet>, reviews: bool) {
        sheets.iter_mut().for_each(|sheet| self.scratch.sequels.append(&mut sheet.sequels));
        let mut tapes = Vec::from_iter(
            sheets.iter_mut().map(|it| (take(&mut it.events), take(&mut it.trades))),
        );
        let (last, now) = (self.traders.orders.trades, self.shared.now);
        self.traders.orders.trades +=
            tapes.iter().map(|(_, trades)| trades.len() as u64).sum::<u64>();
        sheets.iter().flat_map(|it| &it.holding).for_each(|market| self.books.note_stops(*market));

        // Accounts settle without the books and the markets' events, so a helper joins those meanwhile.
        let (mut books, mut starts) = (take(&mut self.books.markets), vec![]);
        let mut join = || starts = join_events(&mut tapes, &mut books, last, now);
        let corrections = if sheets.len() == 1 {
            join();
            self.settle_accounts(context, &sheets, reviews)
        } else {
            context.runner.clone().beside(join, || self.settle_accounts(context, &sheets, reviews))
        };
        self.books.markets = books;

        let events = &mut tapes[0].0;
        for Correction { sheet, event, cash: more } in corrections {
            match &mut events[starts[sheet as usize] + event as usize] {
                Event::Fill { fill, .. } => fill.cash += more,
                Event::Cash { cash, .. } => *cash += more,
                _ => unreachable!("no other event names cash"),
            }
        }
        // The first sheet gets its own list back, which has the events of the reviews.
        events.append(&mut context.events);
        std::mem::swap(events, &mut context.events);
        for (mut sheet, tape) in sheets.into_iter().zip(tapes).rev() {
            (sheet.events, sheet.trades) = tape;
            sheet.events.shrink_to(KEPT_MAX);
            self.scratch.sheets.push(sheet);
        }
    }

    fn settle_accounts(
        &mut self,
        context: &mut Context,
        sheets: &[Sheet],
        reviews: bool,
    ) -> Vec<Correction> {
        let (mut all, mut whole) = (vec![], Settled::default());
        all.reserve(sheets.iter().map(|it| it.changed.len()).sum());
        for (sheet, number) in sheets.iter().zip(0..) {
            for &Changed { account, place, start64 } in &sheet.changed {
                let participant = &sheet.participants[place as usize];
                let start = start64.map(|it| &sheet.starts64[it as usize].whole);
                let settlement = Settlement { account, sheet: number, participant, whole: start };
                match account {
                    FUND => _ = self.account_mut(FUND).settle(&[settlement], &mut whole),
                    _ => all.push(settlement),
                }
            }
            self.add_up(sheet);
        }
        sort_by_number(&mut all, |it| it.account.0);
        let settle = |shard: &mut Shard, context: &mut Context, all: &mut [Settlement]| {
            let (mut settled, mut place) = (Settled::default(), 0);
            for own in all.chunk_by(|a, b| a.account == b.account) {
                for place in place..place + own.len() {
                    ahead(
                        place,
                        all.len(),
                        3,
                        1,
                        #[inline(always)]
                        |stage, it| {
                            let is_first = it == 0 || all[it - 1].account != all[it].account;
                            shard.warm_settlement(stage, &all[it], is_first)
                        },
                    );
                }
                place += own.len();
                let mut owner = shard.account_mut(own[0].account);
                match owner.settle(own, &mut settled) {
                    true if reviews => owner.review_now(context),
                    true => owner.touch(),
                    false => {}
                }
            }
            settled
        };
        for mut settled in self.traders.in_shards(context, self.shared, &mut all, settle) {
            whole.added_orders += settled.added_orders;
            whole.corrections.append(&mut settled.corrections);
        }
        self.traders.orders.add(whole.added_orders);
        whole.corrections
    }

    /// Takes over what is no one trader's.
    fn add_up(&mut self, sheet: &Sheet) {
        if sheet.fees != Usd::ZERO {
            self.traders.accounts[FUND].cash += sheet.fees;
        }
        for (market, dust) in &sheet.funding_dust {
            self.traders.totals.funding_dust[market.index()] += dust;
        }
        for (&(_, id, group), &(fills, has_tripped)) in &sheet.tallies {
            self.account_mut(id).add_to_tally(group, fills, has_tripped);
        }
        self.allowance.count_matching(sheet.single_steps);
        sheet.charges.iter().for_each(|(id, budget)| self.allowance.charge_account(*id, budget));
    }
}

/// Moves the events of all sheets to the first's list, and returns where each sheet's begin. Trades and
/// their fills get the ids after `last`.
fn join_events(tapes: &mut [Tape], books: &mut [Book], mut last: u64, stamp: Stamp) -> Vec<usize> {
    let mut all = take(&mut tapes[0].0);
    let join = |(sheet, (events, trades)): (usize, &mut Tape)| {
        let start = if sheet == 0 { 0 } else { all.len() };
        all.append(events);
        for place in trades.drain(..) {
            let [
                Event::Trade { id, market, side, price, size, kind },
                Event::Fill { fill: taker, .. },
                Event::Fill { fill: maker, .. },
                ..,
            ] = &mut all[start + place as usize..]
            else {
                unreachable!("a trade is followed by its fills")
            };
            last += 1;
            [*id, taker.trade, maker.trade] = [Some(TradeId(last)); 3];
            let trade =
                Trade { id: *id, stamp, side: *side, price: *price, size: *size, kind: *kind };
            books[market.index()].trades.push(trade);
        }
        start
    };
    let starts = tapes.iter_mut().enumerate().map(join).collect();
    tapes[0].0 = all;
    starts
}

impl Shard<'_, '_> {
    /// The first of an account's settlements fetches what they all read.
    #[inline(always)]
    fn warm_settlement(&self, stage: usize, settlement: &Settlement, is_first: bool) {
        let &Settlement { account: id, participant, whole, .. } = settlement;
        if stage == 0 {
            table::prefetch(participant);
            if is_first {
                whole.into_iter().for_each(table::prefetch);
                self.warm(0, id);
            }
            return;
        }
        let order = participant.orders.first().map(|it| OrderRef::Id(it.id));
        if stage == 1 {
            let account = self.account(id).account;
            if is_first {
                match whole {
                    Some(_) => account.holdings.warm(),
                    None => account.warm_standing(&self.shared.listings),
                }
                self.warm_owed(id);
            }
            account.warm_change(participant.stake.position.net());
            account.warm_quote_alone(participant.stake.position.market);
            if let Some(name) = order {
                account.orders().warm_index(name);
            }
        } else if let Some(name) = order {
            let orders = self.account(id).account.orders();
            orders.find(name).inspect(|it| orders.warm_removal(*it));
        }
    }
}

impl AccountMut<'_> {
    /// Returns whether it must be touched.
    #[must_use]
    fn settle(&mut self, own: &[Settlement], settled: &mut Settled) -> bool {
        let listings = &self.shared.listings;
        if !self.account.remembers_exposure(listings)
            && self.id != FUND
            && let Some(whole) = own.iter().find_map(|it| it.whole)
        {
            self.account.remember(*whole, listings);
        }
        settled.added_orders -= i64::from(self.account.orders().len());
        for &Settlement { sheet, participant, .. } in own {
            let cash = self.account.cash - participant.cash_before;
            if cash != Usd::ZERO {
                let stale = participant.cash_events.iter();
                settled.corrections.extend(stale.map(|&event| Correction { sheet, event, cash }));
            }
            self.neutral().take_over(participant);
        }
        settled.added_orders += i64::from(self.account.orders().len());
        self.account.claims == 0 || own.iter().any(|it| it.participant.has_filled())
    }

    /// In place of a touch, while its row is at hand.
    fn review_now(&mut self, context: &mut Context) {
        self.queues.touched().push(self.id);
        self.review_if_touched(context);
    }
}

impl Changing<'_> {
    fn take_over(&mut self, participant: &Participant) {
        let AccountMut { shared, account, totals, .. } = self.reborrow();
        let (position, listings) = (&participant.stake.position, &shared.listings);
        let held = account.change_stake(
            &listings[position.market],
            position,
            &participant.orders,
            listings,
        );
        totals.positions += u64::from(position.size != Size::ZERO);
        totals.positions -= u64::from(held != Size::ZERO);
        account.cash += participant.cash - participant.cash_before;
        if participant.traded > Usd::ZERO {
            account.volume.add(participant.traded, shared.now);
        }

        // The exits that have ended are removed later, as any void order is.
        let mut voided = 0;
        let sides = if account.has_exits() { &[Side::Buy, Side::Sell][..] } else { &[] };
        for (side, before) in sides.iter().map(|it| (*it, participant.exits_ended[*it as usize])) {
            for is_protective in [false, true].into_iter().filter(|_| before > 0) {
                let quote =
                    account.quote_for(position.market, Purpose::Exit { side, is_protective });
                let change = OrderChange::NothingToReduce;
                voided += account.void_quote(quote, before, change, &shared.listings);
            }
        }
        if voided > 0 {
            self.note(|queues, id| queues.voiding.add(id));
        }
        if participant.has_filled() {
            self.note(|queues, id| queues.proceeds.note_cash_change(id));
        }
        if participant.has_added_risk {
            self.use_credit();
        }
    }
}
