//! Whether an account may have its side of a fill.
//!
//! A fill must leave initial margin covered, or else reduce the position without giving away what the
//! rest of the account needs. Other markets may be filling the same account at the same time, so a
//! market is sure of that only within its share of the spare margin. The shares add up to no more than
//! the whole. A fill that needs more than its share is not refused, but contested.

use wire::{MarketStatus, NewOrder, Price, Rate, Refusal, Side, Usd};

use super::fills::{Deal, Party};
use super::form::needs_margin;
use super::matcher::{Company, Matcher};
use super::participant::Participant;
use crate::math::{divide, magnitude, mul_div_ceil, share_floor, value_floor};
use crate::parts::Treasury;
use crate::scopes::AccountRef;
use crate::state::account::AccountId;
use crate::state::collections::push_with;
use crate::state::listings::is_within;
use crate::state::stake::{Exposure, Stake};

/// Ordinary bids lie a little under the mark. So an account whose worth is unsure may still close
/// this far from it.
pub(crate) const NEAR_MARK: Rate = Rate(2_500);

/// What admission has kept back for an account's incoming orders, and at most how many markets they
/// are in beside those where it has orders.
pub(super) struct Grant {
    pub account: AccountId,
    pub markets: usize,
    pub total: Usd,
}

/// An account as the pass found it.
pub(super) struct Start {
    /// Its exposure in this market, and in all the others.
    here: Exposure,
    elsewhere: Exposure,
    /// There is none if no other market can change it.
    share: Option<Share>,
}

/// One market's part of an account's spare margin, and of its net unrealised result.
struct Share {
    spare: Usd,
    unrealised: Usd,
}

/// One side of a deal, and what it would leave its participant with.
#[derive(Clone, Copy)]
struct Cleared<'a> {
    deal: &'a Deal,
    side: Side,
    place: usize,
    after: &'a Stake,
    cash: Usd,
    reduces: bool,
    pays_rebate: bool,
}

impl Share {
    /// Whether it covers a change in `cash`, and one in exposure from `before` to `after`. Gains count
    /// only against this share of a net loss, and cash that comes in bears any deficit's cut.
    fn covers(&self, treasury: &Treasury, cash: Usd, before: &Exposure, after: &Exposure) -> bool {
        let moved = after.unrealised - after.at_risk - (before.unrealised - before.at_risk);
        let loss = (self.unrealised + moved).min(Usd::ZERO) - self.unrealised.min(Usd::ZERO);
        let change = treasury.cash_share().of(cash + after.funding - before.funding + loss);
        self.spare + change >= after.required() - before.required()
    }
}

impl Matcher<'_> {
    /// Refuses a party's side of `deal`, or returns whether it is contested: it could be too much together
    /// with other markets' fills. `is_reserved` says whether the party's order reserves margin.
    pub(super) fn clear(
        &mut self,
        deal: &Deal,
        party: &Party,
        side: Side,
        is_reserved: bool,
    ) -> Result<bool, Refusal> {
        let (market, place) = (self.market, self.join(party.id));
        let held = self.sheet.participants[place].stake.position.net();
        let reduces = magnitude(deal.size) <= held.reducible(side);
        if !reduces && market.status == MarketStatus::ReduceOnly {
            return Err(Refusal::MarketReduceOnly);
        }
        // A rebate is cut to what the taker can pay, and other markets may be spending that.
        let pays_rebate = party.id == deal.taker.id && deal.maker.fee < Usd::ZERO;
        // Closing at the mark or better is always allowed, so the account need not be valued.
        if reduces && !pays_rebate && is_within(side, deal.price, market.mark()) {
            return Ok(false);
        }
        let participant = &self.sheet.participants[place];
        let mut after = participant.stake;
        let funding = after.position.take_funding(market);
        let realised = after.position.trade(side.signed(deal.size), deal.cost(side));
        if is_reserved {
            after.quote.reserve(side, -deal.size, deal.price);
        }
        let cash = participant.cash + funding + realised - party.fee;
        let fill = Cleared { deal, side, place, after: &after, cash, reduces, pays_rebate };
        if self.is_covered(place, &after, cash) {
            debug_assert_eq!(self.clear_in_full(fill), Ok(false));
            return Ok(false);
        }
        self.clear_in_full(fill)
    }

    #[inline(never)]
    fn clear_in_full(&mut self, fill: Cleared) -> Result<bool, Refusal> {
        let Cleared { deal, side, place, after, cash, reduces, pays_rebate } = fill;
        let (market, treasury, id) =
            (self.market, self.treasury, self.sheet.participants[place].id);
        let (account, here) = (self.account(id), after.exposure(market));
        let (participant, start) = self.judged(place);
        if let Some(share) = &start.share {
            let share = Share { spare: share.spare + participant.granted, ..*share };
            if share.covers(treasury, cash - participant.cash_before, &start.here, &here) {
                return Ok(false);
            }
        }
        let (then, is_shared) = (start.elsewhere + here, start.share.is_some());
        let margin = account.with_staged(|it| match reduces {
            true => it.check_initial_margin(treasury, cash, &then),
            false => it.check_new_risk(treasury, cash, &then),
        });
        if !reduces || margin.is_ok() && !is_shared {
            return margin.map(|()| is_shared);
        }

        let may_overpay = is_shared && pays_rebate;
        let size = side.signed(deal.size);
        let loss = value_floor(size, deal.price) - value_floor(size, market.mark());
        if loss <= Usd::ZERO {
            return Ok(may_overpay);
        }
        let standing = self.standing(id);
        let withheld = account.with_staged(|it| it.withheld_credit());
        let (equity, now) = (standing.worse_equity() - withheld, &standing.exposure);
        let change = cash + then.funding + then.unrealised - standing.balance;
        let keeps_ratio =
            (equity + change).0 >= mul_div_ceil(equity.0, then.maintenance.0, now.maintenance.0);
        let is_unsure = standing.is_unsure() || withheld > Usd::ZERO;
        let is_near = is_unsure && loss <= share_floor(deal.notional, NEAR_MARK);
        if !(keeps_ratio || is_near && standing.solvency() + change >= Usd::ZERO) {
            margin?;
        }
        // Another market may be spending all that is above initial margin.
        let frees_its_loss = keeps_ratio && -change <= now.initial - then.initial;
        Ok(may_overpay || is_shared && !frees_its_loss)
    }

    /// Checks an order that admission has not, or that has filled since. It needs no share, as it adds
    /// no risk until it fills.
    pub(super) fn check_margin(
        &mut self,
        id: AccountId,
        order: &NewOrder,
        limit: Price,
    ) -> Result<(), Refusal> {
        let (market, treasury, account) = (self.market, self.treasury, self.account(id));
        let place = self.join(id);
        let (participant, start) = self.judged(place);
        let Stake { position, mut quote } = participant.stake;
        if !needs_margin(order, limit, &mut quote, position.net(), market)? {
            return Ok(());
        }
        let then = start.elsewhere + Stake { position, quote }.exposure(market);
        account.with_staged(|it| it.check_new_risk(treasury, participant.cash, &then))
    }

    #[inline]
    fn judged(&mut self, place: usize) -> (&Participant, &Start) {
        let start = self.sheet.participants[place].start.unwrap_or_else(|| {
            let start = self.start_of(&self.sheet.participants[place]);
            push_with(&mut self.sheet.starts, || start);
            self.sheet.starts.len() as u32 - 1
        });
        self.sheet.participants[place].start = Some(start);
        (&self.sheet.participants[place], &self.sheet.starts[start as usize])
    }

    fn start_of(&self, &Participant { id, start64, .. }: &Participant) -> Start {
        let owner = self.account(id);
        let whole = match start64 {
            Some(place) => self.sheet.starts64[place as usize].whole.wide(),
            None => owner.account.exposure(&self.shared.listings),
        };
        let here = owner.account.exposure_in(self.market);
        let mut start = Start { here, elsewhere: whole - here, share: None };
        let (count, granted) = self.sharers(&owner);
        if count > 1 {
            let available = owner.with_staged(|it| it.available(self.treasury, &whole));
            // Each market bears a shortfall whole.
            let spare = available - whole.required() - granted;
            let unrealised = divide(whole.unrealised - whole.at_risk, count);
            start.share = Some(Share { spare: spare.min(divide(spare, count)), unrealised });
        }
        start
    }

    /// At most how many markets of this pass may change an account, and what admission has kept back for them.
    #[inline(always)]
    pub(super) fn sharers(&self, owner: &AccountRef) -> (usize, Usd) {
        let Company::Shared { markets, grants, .. } = self.company else { return (1, Usd::ZERO) };
        let grant = grants.binary_search_by_key(&owner.id, |it| it.account).ok();
        let (incoming, granted) =
            grant.map_or((0, Usd::ZERO), |it| (grants[it].markets, grants[it].total));
        (markets.min(owner.account.quote_count() + incoming), granted)
    }
}
