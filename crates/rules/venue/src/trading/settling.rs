//! Accounts take over what the markets have done, in the order of the markets' events.

use ledger::Context;
use wire::{Event, OrderChange, Side, Size, Trade, TradeId, Usd};

use super::matcher::Sheet;
use super::participant::Participant;
use crate::change::Changing;
use crate::scopes::{AccountMut, Exchange};
use crate::shards::{ForAccount, Shard};
use crate::state::WARM_BATCH;
use crate::state::account::{AccountId, FUND};
use crate::state::orders::Purpose;

struct Settlement<'a> {
    account: AccountId,
    /// What to add to the places of its events.
    offset: u32,
    participant: &'a Participant,
}

/// What settling has found.
#[derive(Default)]
struct Settled {
    /// The places of events, and the cash from earlier markets that they leave out.
    corrections: Vec<(u32, Usd)>,
    added_orders: i64,
}

impl ForAccount for Settlement<'_> {
    fn account(&self) -> AccountId {
        self.account
    }
}

impl Exchange<'_> {
    /// Each sheet comes with what to add to the places of its events.
    pub(super) fn settle(&mut self, context: &mut Context, sheets: &[(u32, Sheet)]) {
        let (mut all, mut of_fund) = (vec![], Settled::default());
        all.reserve(sheets.iter().map(|it| it.1.changed.len()).sum());
        for (offset, sheet) in sheets {
            for &(account, place) in &sheet.changed {
                let participant = &sheet.participants[place as usize];
                let settlement = Settlement { account, offset: *offset, participant };
                match account {
                    FUND => self.account_mut(FUND).settle(&[settlement], &mut of_fund),
                    _ => all.push(settlement),
                }
            }
            if sheet.fees != Usd::ZERO {
                self.traders.accounts[FUND].cash += sheet.fees;
            }
            for (market, dust) in &sheet.funding_dust {
                self.traders.totals.funding_dust[market.index()] += dust;
            }
            sheet
                .charges
                .iter()
                .for_each(|(id, budget)| self.allowance.charge_account(*id, budget));
            sheet.trades.iter().for_each(|place| self.number_trade(context, offset + place));
        }
        all.sort_by_key(|it| it.account);
        let settle = |shard: &mut Shard, _: &mut Context, all: &mut [Settlement]| {
            let (mut settled, mut warmed, mut place) = (Settled::default(), 0, 0);
            for own in all.chunk_by(|a, b| a.account == b.account) {
                if place >= warmed {
                    warmed = all.len().min(place + WARM_BATCH);
                    shard.warm_participants(all[place..warmed].iter().map(|it| it.participant));
                }
                place += own.len();
                shard.account_mut(own[0].account).settle(own, &mut settled);
            }
            settled
        };
        let shards = self.traders.in_shards(context, self.shared, &mut all, settle);
        for Settled { corrections, added_orders } in shards.into_iter().chain([of_fund]) {
            self.traders.orders.add(added_orders);
            for (place, earlier) in corrections {
                match &mut context.events[place as usize] {
                    Event::Fill { fill, .. } => fill.cash += earlier,
                    Event::Cash { cash, .. } => *cash += earlier,
                    _ => unreachable!("no other event names cash"),
                }
            }
        }
    }

    /// Gives the next id to the trade whose event is at `place`, and to its two fills.
    fn number_trade(&mut self, context: &mut Context, place: u32) {
        let [
            Event::Trade { id, market, side, price, size, kind },
            Event::Fill { fill: taker, .. },
            Event::Fill { fill: maker, .. },
            ..,
        ] = &mut context.events[place as usize..]
        else {
            unreachable!("a trade is followed by its fills")
        };
        self.traders.orders.trades += 1;
        *id = Some(TradeId(self.traders.orders.trades));
        (taker.trade, maker.trade) = (*id, *id);
        let (id, stamp, side, price, size, kind) =
            (*id, self.shared.now, *side, *price, *size, *kind);
        self.books[*market].trades.push(Trade { id, stamp, side, price, size, kind });
    }
}

impl Shard<'_, '_> {
    fn warm_participants<'a>(&self, all: impl Iterator<Item = &'a Participant> + Clone) {
        all.clone().for_each(table::prefetch);
        all.clone().for_each(|it| self.warm_row(it.id));
        for Participant { id, stake, .. } in all {
            let account = self.account(*id).account;
            account.warm_standing(&self.shared.listings);
            account.warm_position(stake.position.market);
        }
    }
}

impl AccountMut<'_> {
    fn settle(&mut self, own: &[Settlement], settled: &mut Settled) {
        settled.added_orders -= i64::from(self.account.orders().len());
        let has_filled = own.iter().any(|it| it.participant.has_filled());
        let mut settle = |owner: &mut Changing| {
            for Settlement { offset, participant, .. } in own {
                let earlier = owner.account.cash - participant.cash_before;
                if earlier != Usd::ZERO {
                    let places = participant.cash_events.iter();
                    settled.corrections.extend(places.map(|place| (offset + place, earlier)));
                }
                owner.take_over(participant);
            }
        };
        if has_filled || self.account.claims == 0 {
            self.change(settle);
        } else {
            settle(&mut self.neutral());
        }
        settled.added_orders += i64::from(self.account.orders().len());
    }
}

impl Changing<'_> {
    fn take_over(&mut self, participant: &Participant) {
        let AccountMut { shared, account, totals, .. } = self.reborrow();
        let position = participant.stake.position;
        if participant.has_filled() {
            totals.positions += u64::from(position.size != Size::ZERO);
            totals.positions -= u64::from(account.net(position.market).size != Size::ZERO);
            account.set_position(position, &shared.listings);
            account.cash += participant.cash - participant.cash_before;
        }
        if participant.traded > Usd::ZERO {
            account.volume.add(participant.traded, shared.now);
        }
        participant.orders.iter().for_each(|order| account.put_order(*order, &shared.listings));

        // The exits that have ended are removed later, as any void order is.
        let mut voided = 0;
        for (side, before) in
            [Side::Buy, Side::Sell].map(|it| (it, participant.exits_ended[it as usize]))
        {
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
        if participant.has_added_risk {
            self.use_credit();
        }
    }
}
