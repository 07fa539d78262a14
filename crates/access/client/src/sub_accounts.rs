//! What a parent does with its sub-accounts.

use wire::{Action, Amount, Key, LienId, SUB_ACCOUNTS_PER_PAGE, Span, SubAccount, Usd};

use crate::{Error, Ledger, Result, Trader};

impl Trader {
    /// The same key, acting for one of its sub-accounts. Locks and top-ups then draw on the parent's
    /// free funds, and all else is the sub-account's own.
    pub fn sub_account(&self, sub: SubAccount) -> Self {
        self.clone().as_agent_of(sub.key(&self.key()))
    }

    /// Releases `amount` of a lien, or all that can be spared, and passes it `to` the parent or another
    /// sub-account, locked for `life` or else free. It returns once the lien's ledger has asked the venue.
    pub async fn move_collateral(
        &self,
        lien: LienId,
        to: Key,
        amount: Option<Amount>,
        life: Option<Span>,
        seize_max: Option<Usd>,
    ) -> Result<()> {
        self.execute(Action::MoveCollateral { lien, to, amount, life, seize_max }).await.map(drop)
    }

    /// Sends cash from this account `to` the parent or another sub-account.
    pub async fn transfer_cash(&self, to: Key, value: Usd) -> Result<()> {
        self.execute(Action::TransferCash { from: self.key(), to, value }).await.map(drop)
    }
}

impl Ledger {
    /// All of `parent`'s sub-accounts that hold or owe anything here, in order.
    pub async fn all_sub_accounts(&self, parent: Key) -> Result<Vec<Key>> {
        let mut all = vec![];
        loop {
            let after = all.last().copied();
            let page = self.sub_accounts(parent, after).await?.value;
            all.extend(&page);
            if page.len() < SUB_ACCOUNTS_PER_PAGE {
                return Ok(all);
            }
            if page.last().copied() <= after {
                return Err(Error::Protocol { expected: "the next page of sub-accounts" });
            }
        }
    }
}
