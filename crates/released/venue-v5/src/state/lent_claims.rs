//! The claims of one shard's accounts.

use std::borrow::Cow;

use table::{Lent, Writes};

use super::account::AccountId;
use super::claim_rows::{Amendment, ClaimRows, ClaimedRow, IndexChange, Rare, SeizedRow};
use super::claims::Claims;

pub struct LentClaims<'a> {
    pub claimed: Lent<'a, ClaimedRow>,
    pub seized: Lent<'a, SeizedRow>,
    /// An account must see its own amendments, so the first makes a copy.
    pub rare: Cow<'a, Rare>,
    pub amendments: Vec<Amendment>,
    pub index_changes: Vec<IndexChange>,
}

/// What a shard hands back.
pub struct ClaimWrites {
    pub claimed: Writes<ClaimedRow>,
    pub seized: Writes<SeizedRow>,
    pub amendments: Vec<Amendment>,
    pub index_changes: Vec<IndexChange>,
}

impl Claims {
    /// Lends the rows of all the accounts that it [covers](Self::cover).
    pub fn lend(&mut self, parts: usize) -> LentClaims<'_> {
        LentClaims::of(
            self.claimed.0.lend(parts),
            self.seized.0.lend(parts),
            Cow::Borrowed(&self.rare),
        )
    }

    pub fn take_back(&mut self, writes: ClaimWrites) {
        self.claimed.0.take_back(writes.claimed);
        self.seized.0.take_back(writes.seized);
        writes.amendments.into_iter().for_each(|it| self.amend(it));
        writes.index_changes.into_iter().for_each(|it| self.index(it));
    }
}

impl<'a> LentClaims<'a> {
    fn of(claimed: Lent<'a, ClaimedRow>, seized: Lent<'a, SeizedRow>, rare: Cow<'a, Rare>) -> Self {
        Self { claimed, seized, rare, amendments: vec![], index_changes: vec![] }
    }

    pub fn split_before(&mut self, end: u32) -> Self {
        Self::of(self.claimed.split_before(end), self.seized.split_before(end), self.rare.clone())
    }

    pub fn writes(self) -> ClaimWrites {
        let Self { claimed, seized, amendments, index_changes, .. } = self;
        ClaimWrites {
            claimed: claimed.writes(),
            seized: seized.writes(),
            amendments,
            index_changes,
        }
    }
}

impl ClaimRows for LentClaims<'_> {
    fn claimed(&self, id: AccountId) -> Option<&ClaimedRow> {
        Some(&self.claimed[id.0])
    }

    fn seized(&self, id: AccountId) -> Option<&SeizedRow> {
        Some(&self.seized[id.0])
    }

    fn rare(&self) -> &Rare {
        &self.rare
    }

    fn claimed_mut(&mut self, id: AccountId) -> &mut ClaimedRow {
        &mut self.claimed[id.0]
    }

    fn seized_mut(&mut self, id: AccountId) -> &mut SeizedRow {
        &mut self.seized[id.0]
    }

    fn amend(&mut self, amendment: Amendment) {
        self.rare.to_mut().amend(amendment);
        self.amendments.push(amendment);
    }

    fn index(&mut self, change: IndexChange) {
        self.index_changes.push(change);
    }
}
