//! The short path of [`clearing`](super::clearing), for a fill that plainly leaves initial margin covered.
//!
//! It works in 64 bits and can only say yes. Any other fill is judged in full, and debug builds judge every fill both ways.

use wire::Usd;

use super::matcher::Matcher;
use crate::scopes::AccountRef;
use crate::state::collections::push_with;
use crate::state::exposure64::{Exposure64, narrow};
use crate::state::stake::Stake;

/// An account with this many positions and quotes takes far longer to add up than to look up.
const LARGE: usize = 24;

/// An account as the pass found it.
pub(super) struct Start64 {
    /// If the account had not remembered this, it does so as it settles.
    pub whole: Exposure64,
    /// What its stake in this market had, and needed.
    worse_result: i64,
    funding: i64,
    required: i64,
    /// This market's part of its spare margin, and of its net unrealised result.
    spare: i64,
    result: i64,
    /// Whether other markets have parts too. If not, `spare` includes what was kept back for its orders.
    is_shared: bool,
}

impl Matcher<'_> {
    /// Whether the participant at `place` surely has initial margin with this stake and `cash`, whatever other markets do.
    #[inline(always)]
    pub(super) fn is_covered(&mut self, place: usize, after: &Stake, cash: Usd) -> bool {
        self.margin_left(place, after, cash).is_some_and(|left| left >= 0)
    }

    #[inline(always)]
    fn margin_left(&mut self, place: usize, after: &Stake, cash: Usd) -> Option<i64> {
        // A deficit cuts what cash counts for.
        self.treasury.cash_share().is_whole().then_some(())?;
        let start = self.sheet.participants[place].start64.or_else(|| self.add_start(place))?;
        let (participant, start) =
            (&self.sheet.participants[place], &self.sheet.starts64[start as usize]);
        let here = Exposure64::of_stake(&after.position, &after.quote, self.market)?;
        let result = start.result + here.worse_result() - start.worse_result;
        let granted = if start.is_shared { narrow(participant.granted)? } else { 0 };
        let gained = narrow(cash - participant.cash_before)? + here.funding - start.funding
            + result.min(0)
            - start.result.min(0);
        Some(start.spare + granted + gained - (here.required() - start.required))
    }

    #[inline(never)]
    fn add_start(&mut self, place: usize) -> Option<u32> {
        let participant = &self.sheet.participants[place];
        // One that has been judged only in full does not fit 64 bits.
        participant.start.is_none().then_some(())?;
        let owner = self.account(participant.id);
        let whole = self.whole_exposure(owner)?;
        let here = owner.account.exposure64_in(self.market)?;
        let net_cash =
            owner.account.cash + Usd((whole.funding + whole.worse_result().min(0)).into());
        let available = narrow(owner.with_staged(|it| it.available_with(self.treasury, net_cash)))?;
        let (mut spare, mut result) = (available - whole.required(), whole.worse_result());
        let (count, granted) = self.sharers(&owner);
        if count > 1 {
            // Each market bears a shortfall whole.
            spare -= narrow(granted)?;
            (spare, result) = (spare.min(spare / count as i64), result / count as i64);
        }
        let number = self.sheet.starts64.len() as u32;
        push_with(&mut self.sheet.starts64, || Start64 {
            whole,
            worse_result: here.worse_result(),
            funding: here.funding,
            required: here.required(),
            spare,
            result,
            is_shared: count > 1,
        });
        self.sheet.participants[place].start64 = Some(number);
        Some(number)
    }

    /// Just after prices move, a large maker has forgotten this, and is met in many markets.
    #[inline(always)]
    fn whole_exposure(
        &mut self,
        AccountRef { id, account, shared, .. }: AccountRef,
    ) -> Option<Exposure64> {
        let whole = || account.exposure64(&shared.listings);
        if account.remembers_exposure(&shared.listings)
            || account.positions().len() + account.quote_count() < LARGE
        {
            return whole();
        }
        *self.sheet.large_exposures.entry(id).or_insert_with(whole)
    }
}
