//! Who takes the positions that one market closes off the book in a round. This changes no account.
//!
//! Holders are ranked a few at a time, and each batch is used up before the next is ranked. In the
//! middle of a move they give up a gain. So each first takes only what leaves its whole account no
//! worse off, and hedges are broken only when every holder has had that turn.

use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;
use wire::{Amount, FillKind, FinePrice, MICRO, MarketId, Side, Size, Usd};

use super::backstop::{Cause, Closing};
use crate::budget::Budget;
use crate::math::{FINE_UNIT, fine_value_floor, lots_floor, mul_div_floor, value_floor};
use crate::parts::{Shared, Traders};
use crate::scopes::AccountRef;
use crate::standing::Standing;
use crate::state::account::{AccountId, FUND};
use crate::state::holders::{Holders, Payers, Turns};
use crate::state::listings::MarketState;

/// How many holders are ranked at a time, taken in order of profit ratio.
const CANDIDATES: usize = 16;
/// Ranking them takes about as long as this many fills.
const RANKING_STEPS: usize = 2;
/// A holder that is not hedged at all must not seem to be because of rounding.
const ROUNDING_ALLOWANCE: Usd = Usd(32);

type Candidates<T> = SmallVec<[T; CANDIDATES]>;

/// Part of a closing, and who takes it.
pub(super) struct Taking {
    /// Its place among the round's closings.
    pub closing: usize,
    pub kind: FillKind,
    pub holder: AccountId,
    pub size: Size,
    /// What the move had added to the holder's account as the round began, if it pays out of that.
    pub gain: Option<Usd>,
    /// What it costs the holder against the mark.
    pub cost: Usd,
    /// What the move has added to the contracts that the holder gives up.
    pub realised: Usd,
}

impl Taking {
    fn new(
        closing: usize,
        kind: FillKind,
        holder: AccountId,
        size: Size,
        gain: Option<Usd>,
    ) -> Self {
        Self { closing, kind, holder, size, gain, cost: Usd::ZERO, realised: Usd::ZERO }
    }

    /// Works out what it does to a holder in the middle of a move.
    fn value(&mut self, closing: &Closing, shared: &Shared) {
        self.cost =
            fine_value_floor(self.size, closing.cost_each(&shared.listings[closing.market]));
        let rise =
            closing.notional(self.size) - shared.value_before_move(closing.market, self.size);
        self.realised = if closing.side == Side::Buy { rise } else { -rise };
    }

    /// Shrinks it, if it costs more than `most`.
    pub fn limit_to(&mut self, most: Usd, closing: &Closing, shared: &Shared) {
        if self.cost > most {
            let market = &shared.listings[closing.market];
            self.size = affordable(most, closing.cost_each(market), self.size, market);
            self.value(closing, shared);
        }
    }
}

/// How much of `size` costs no more than `gain`, at a positive cost for `each` contract.
fn affordable(gain: Usd, each: FinePrice, size: Size, market: &MarketState) -> Size {
    match mul_div_floor(gain.0, FINE_UNIT, each.0).max(0) {
        most if most < size.wide() => lots_floor(Size(most as i64), market.terms.lot),
        _ => size,
    }
}

/// What a holder has taken in this market and round.
#[derive(Clone, Copy, Default)]
struct Taken {
    bought: Size,
    given: Usd,
    /// Its [`Taking::gain`], once that has been worked out.
    gain: Option<Usd>,
}

/// One market's part of a round.
pub(super) struct Pairing<'a> {
    shared: &'a Shared,
    traders: &'a Traders,
    market: &'a MarketState,
    holders: &'a mut Holders,
    /// The accounts that the round is closing, which take nothing.
    in_round: &'a HashSet<AccountId>,
    taken: HashMap<AccountId, Taken>,
    has_ranked: bool,
    /// For each side, whether it has gone back to the first holder.
    has_restarted: [bool; 2],
    payers: &'a mut Payers,
    pub budget: Budget,
    pub takings: Vec<Taking>,
}

impl<'a> Pairing<'a> {
    pub fn new(
        shared: &'a Shared,
        traders: &'a Traders,
        market: &'a MarketState,
        holders: &'a mut Holders,
        payers: &'a mut Payers,
        in_round: &'a HashSet<AccountId>,
        budget: Budget,
    ) -> Self {
        let at_mark = (!market.is_moving()).then_some(shared.now);
        let is_current = match (payers.at_mark, at_mark) {
            (Some(then), Some(now)) => now.since(then) < shared.links.protocol.pace,
            (then, now) => then == now,
        };
        if !is_current {
            *payers = Payers { at_mark, ..Payers::default() };
        }
        let (taken, has_ranked, has_restarted, takings) = Default::default();
        Self {
            shared,
            traders,
            market,
            holders,
            in_round,
            taken,
            has_ranked,
            has_restarted,
            payers,
            budget,
            takings,
        }
    }

    /// Starts fetching the holders that so many `closings` are likely to need, if an earlier round ranked them.
    pub fn warm(&self, closings: usize) {
        for id in self.payers.sides.iter().flat_map(|it| it.ranked.iter().rev().take(closings + 1))
        {
            self.traders.accounts.warm_row(*id);
            self.traders.queues.swept.realised.warm(*id);
        }
    }

    /// Makes room for so many `closings`, most of which have one or two takers.
    pub fn reserve(&mut self, closings: usize) {
        self.takings.reserve(2 * closings);
        self.taken.reserve(closings + 1);
    }

    /// Finds takers for the closing at `place`, of which the fund has been allotted `taken_over`.
    pub fn close(&mut self, place: usize, closing: &Closing, taken_over: Size) {
        let (side, each) = (closing.side.opposite(), closing.cost_each(self.market));
        if taken_over > Size::ZERO {
            self.taken.entry(FUND).or_default().bought += side.signed(taken_over);
            self.takings.push(Taking::new(place, FillKind::Takeover, FUND, taken_over, None));
            self.budget.spend(1);
        }
        let is_delisting = closing.cause == Cause::Delisting;
        let kind = if is_delisting { FillKind::Delisting } else { FillKind::Deleverage };
        let mut wanted = closing.size - taken_over;
        while wanted > Size::ZERO
            && let Some(holder) = self.next_holder(side)
        {
            let turns = &mut self.payers.sides[side as usize];
            let (account, taken) =
                (self.traders.account(self.shared, holder), self.taken.entry(holder).or_default());
            let mut position = account.account.net(closing.market);
            position.size += taken.bought;
            let is_excused = self.in_round.contains(&holder);
            let mut most = if is_excused { Size::ZERO } else { position.reducible(side) };
            let is_spared = !turns.are_repeating && each.0 > 0 && holder != FUND;
            let gain = (is_spared && most > Size::ZERO).then(|| {
                let realised = || self.traders.queues.swept.realised.get(holder);
                *taken.gain.get_or_insert_with(|| {
                    account.gain_in_move() + realised().unwrap_or_default() + ROUNDING_ALLOWANCE
                })
            });
            if let Some(gain) = gain {
                most = affordable(gain - taken.given, each, most, self.market);
            }
            let size = most.min(wanted);
            if size > Size::ZERO {
                taken.bought += side.signed(size);
                let mut taking = Taking::new(place, kind, holder, size, gain);
                if self.shared.current_move.has_begun {
                    taking.value(closing, self.shared);
                    taken.given += gain.map_or(Usd::ZERO, |_| taking.cost);
                }
                self.takings.push(taking);
                self.budget.spend(1);
                wanted -= size;
            }
            turns.ranked.pop_if(|_| size == most);
        }
    }

    /// Whose turn it is to trade on `side`, unless the budget or the holders have run out.
    fn next_holder(&mut self, side: Side) -> Option<AccountId> {
        loop {
            let turns = &self.payers.sides[side as usize];
            if let Some(holder) = turns.ranked.last() {
                return Some(*holder);
            }
            if self.budget.is_spent() && self.has_ranked {
                return None;
            }
            if !self.rank(side) {
                if std::mem::replace(&mut self.has_restarted[side as usize], true) {
                    return None;
                }
                self.payers.sides[side as usize] =
                    Turns { are_repeating: true, ..Turns::default() };
            }
        }
    }

    /// Orders the next few holders by profit ratio × leverage, and returns whether there were any.
    fn rank(&mut self, side: Side) -> bool {
        let (turns, market) = (&mut self.payers.sides[side as usize], self.market.terms.id);
        // Collecting would ask a bitmap for its size, which it must count.
        let mut ids = Candidates::new();
        for place in self.holders.closing_from(side, turns.unranked).take(CANDIDATES) {
            ids.push(place.account);
            turns.unranked = place.next();
        }
        if ids.is_empty() {
            return false;
        }
        self.budget.spend(RANKING_STEPS);
        self.has_ranked = true;
        let accounts = &self.traders.accounts;
        accounts.warm(&ids, &self.shared.listings);
        ids.iter().for_each(|id| accounts[*id].warm_position(market));
        ids.iter().for_each(|id| self.traders.queues.swept.realised.warm(*id));
        let score = |id| (self.traders.account(self.shared, id).score(market), id);
        let mut ranked = Candidates::from_iter(ids.into_iter().map(score));
        ranked.sort_by_key(|(score, _)| -score);
        turns.ranked.extend(ranked.iter().rev().map(|(_, id)| *id));
        true
    }
}

impl Shared {
    /// What `size` was worth where its market's anchor began this move, funding included.
    fn value_before_move(&self, market: MarketId, size: Size) -> Usd {
        let funding = self.current_move.funding.get(&market);
        value_floor(size, self.listings[market].pricing.before)
            + funding.map_or(Usd::ZERO, |funding| fine_value_floor(size, *funding))
    }
}

impl AccountRef<'_> {
    /// The profit ratio of its position in `market`, times its leverage.
    fn score(&self, market: MarketId) -> i128 {
        let (position, standing) = (self.account.position(market), self.last_standing());
        let gain = value_floor(position.size, self.shared.listings[market].mark()) - position.cost;
        let ratio = mul_div_floor(gain.0, MICRO * MICRO, position.cost.0.abs().max(1));
        mul_div_floor(ratio, standing.exposure.notional.0, standing.equity().0.max(1))
    }

    /// The loss that is not seized until the sweep ends, since deleveraging may yet undo it. An ending
    /// claim cannot wait.
    ///
    /// A bankrupt account pays what it has lost up to the anchors, which never go back. That must take
    /// half of its claims or more, or every step of the anchors would cost a seizure.
    pub(super) fn unsettled_loss(&self, standing: &Standing) -> Usd {
        if self.account.holdings.iter().any(|it| self.ending_claims(it) > Amount::ZERO) {
            return Usd::ZERO;
        }
        let loss = |gain: Usd| (-gain).max(Usd::ZERO);
        let ahead: Usd =
            self.account.positions().nets().map(|it| loss(self.gain_from_anchor(it))).sum();
        let owed = standing.sure_debt() - ahead;
        match standing.shortfall() > Usd::ZERO && owed + owed >= standing.fetch {
            true => ahead,
            false => self.gains_of_positions().map(loss).sum(),
        }
    }

    /// What the move that is being swept adds to each of its positions.
    fn gains_of_positions(&self) -> impl Iterator<Item = Usd> {
        self.account.positions().nets().map(|it| {
            value_floor(it.size, self.shared.listings[it.market].mark())
                - self.shared.value_before_move(it.market, it.size)
        })
    }

    /// The same for its whole solvency.
    fn gain_in_move(&self) -> Usd {
        let claims = (self.account.holdings.iter().filter(|it| !it.is_pending()))
            .map(|it| self.asset(it).gain_in_move(it.live() + it.lapsed()));
        self.gains_of_positions().chain(claims).sum()
    }
}
