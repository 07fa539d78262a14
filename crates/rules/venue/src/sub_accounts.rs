//! What the accounts of one parent have to do with each other. In all else they are strangers, so
//! the debt of one never reaches another.

use ledger::{Context, Trader};
use wire::{CashReason, Done, Key, Outcome, Refusal, SUB_ACCOUNTS_PER_PAGE, Usd};

use crate::scopes::Custody;
use crate::state::holding::Holding;
use crate::{CLAIM_VALUE_MIN, Venue};

/// Transfers cost no fee and histories keep them, so one account may send only this many in an hour.
pub const TRANSFERS_PER_HOUR: usize = 60;
/// The leader weighs a family by at most this many of its sub-accounts, which keeps that quick.
const WEIGHED_MAX: usize = 64;

impl Custody<'_> {
    /// Moves cash that `from` could have had paid out in full.
    pub(crate) fn transfer_cash(
        &mut self,
        context: &mut Context,
        from: Key,
        to: Key,
        value: Usd,
    ) -> Outcome {
        if value <= Usd::ZERO {
            return Err(Refusal::out_of_range("value"));
        }
        self.shared.require_running()?;
        self.require_no_deficit()?;
        let no_cash = Refusal::CashShort { needed: value, available: Usd::ZERO };
        let source = self.traders.accounts.find(&from).ok_or(no_cash)?;
        // A parent may have locked only for its sub-accounts.
        Refusal::unless(
            self.traders.accounts.find(&to).is_some() || !to.is_sub_account(),
            "the destination has no account here; lock collateral for it first",
        )?;
        let kept = self.kept_for_corrections(source);
        let mut owner = self.traders.account_mut(self.shared, source);
        let owner = owner.staged();
        owner.check_withdrawal(self.treasury, value)?;
        // A late seizure is reversed, which would leave the debt here and the cash elsewhere.
        let unconfirmed: Usd = owner.account.holdings.iter().map(Holding::seized_value).sum();
        let available =
            owner.last_standing().exposure.net_cash(owner.account.cash) - unconfirmed - kept;
        if value > available {
            return Err(Refusal::CashShort { needed: value, available: available.max(Usd::ZERO) });
        }
        Refusal::unless(
            value >= CLAIM_VALUE_MIN.min(owner.account.cash),
            format_args!(
                "a transfer must be at least ${CLAIM_VALUE_MIN}, or all of the account's cash"
            ),
        )?;
        let sent = owner.account.transfers.at(self.shared.now);
        Refusal::unless_within("cash transfers in an hour", sent + 1, TRANSFERS_PER_HOUR)?;

        let destination = self.traders.accounts.open(to);
        self.traders.accounts[source].transfers.add(self.shared.now);
        self.account_mut(source).prepare_to_withdraw(context);
        self.move_cash(context, source, -value, CashReason::Transfer { with: to });
        self.move_cash(context, destination, value, CashReason::Transfer { with: from });
        self.reckon();
        Ok(Done::Accepted)
    }

    /// While cash may be worth less than its face, paying a sibling's debt with it would pass the
    /// payer's share of the loss to everyone else.
    fn require_no_deficit(&mut self) -> Result<(), Refusal> {
        let (fund, share) = (self.reckon(), self.treasury.cash_share());
        if fund.deficit() > Usd::ZERO {
            return Err(match self.treasury.stale_link_in_fund(self.shared) {
                Some(ledger) if fund.value >= Usd::ZERO => Refusal::LinkStale { ledger },
                _ => Refusal::invalid("cash cannot be transferred while the fund has a deficit"),
            });
        }
        if share.has_doubt {
            return Err(self.treasury.doubt_in_fund(self.shared));
        }
        self.require_losses_known(&fund)
    }
}

impl Venue {
    pub(crate) fn sub_accounts_page(&self, parent: &Key, after: Option<Key>) -> Vec<Key> {
        let open = self.traders.accounts.sub_accounts(parent.sub_accounts_after(after));
        open.map(|(key, _)| key).take(SUB_ACCOUNTS_PER_PAGE).collect()
    }

    /// The one share of the leader's turns that a parent and its sub-accounts have, if `signer` may
    /// use it for `account`. A sub-account's key does not lead to its parent's account, so the agents of
    /// all the sub-accounts go by the first of them.
    pub(crate) fn family_trader(&self, signer: &Key, account: &Key) -> Option<Trader> {
        let accounts = &self.traders.accounts;
        let subs = accounts.sub_accounts(account.sub_accounts_after(None));
        let mut members = Vec::from_iter(subs.map(|(_, id)| id).take(WEIGHED_MAX));
        members.first()?;
        let named = accounts.find(account);
        if signer.owns(account) && !signer.is_sub_account() {
            members.splice(..0, accounts.find(signer));
        } else if !account.is_sub_account() || !self.account(named?).allows(signer) {
            return None;
        }
        members.extend(named.filter(|id| !members.contains(id)));
        let family = || members.iter().map(|id| &accounts[*id]);
        let credit = |it: &Holding| self.shared.listings[it.asset].credit(it.tallies()[0].claimed);
        let cash: Usd = family().map(|it| it.cash.max(Usd::ZERO)).sum();
        Some(Trader {
            account: members[0].0,
            credit: cash + family().flat_map(|it| it.holdings.iter()).map(credit).sum(),
            has_positions: family().any(|it| !it.positions().is_empty()),
        })
    }
}
