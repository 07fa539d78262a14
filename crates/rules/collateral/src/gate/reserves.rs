//! Telling the venue how much of each asset its reserve backs, whenever that changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Context;
use wire::{AssetId, LedgerId, Message, Rate, Version};

use crate::Collateral;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Told {
    /// The share that the venue was last told of each asset that was short.
    shares: BTreeMap<AssetId, Rate>,
    /// Whether it has been known to run version 6 since. An earlier version skips the message.
    was_read: bool,
}

impl Collateral {
    /// The backed share of each asset whose reserve is short.
    fn short_reserves(&self) -> BTreeMap<AssetId, Rate> {
        let Some(gate) = &self.gate else { return BTreeMap::new() };
        let short =
            gate.books.iter().filter(|(id, it)| it.surplus < 0 && gate.terms.of(**id).is_some());
        short.map(|(&id, books)| (id, books.backed(self.funds.minted(id)))).collect()
    }

    /// Returns a statement's part, which replaces all that the venue was told before.
    pub(crate) fn state_reserves(&mut self, context: &mut Context) -> Vec<Message> {
        let shares = self.short_reserves();
        let stated = shares.iter().map(|(&asset, &backed)| Message::Reserve { asset, backed });
        let stated = stated.collect();
        if self.gate.is_some() {
            self.change_gate(context, |it| it.gate.told = Told { shares, was_read: false });
        }
        stated
    }

    /// Ends a block. A frozen link backs no new risk, and its statement will bring the news.
    pub(crate) fn announce_reserves(&mut self, context: &mut Context) {
        let (Some(gate), shares) = (&self.gate, self.short_reserves()) else { return };
        if shares.is_empty() && gate.told.shares.is_empty()
            || context.require_open(LedgerId::VENUE).is_err()
        {
            return;
        }
        let was_read = context.peer(LedgerId::VENUE).is_some_and(|it| it.version >= Version::V6);
        let (old, new) = (&gate.told, Told { shares, was_read });
        if *old == new {
            return;
        }
        for asset in gate.terms.assets.iter().map(|it| it.asset) {
            let [was, is] = [old, &new].map(|it| it.shares.get(&asset).copied());
            if was != is || is.is_some() && new.was_read && !old.was_read {
                let backed = is.unwrap_or(Rate::ONE);
                context.send(LedgerId::VENUE, Message::Reserve { asset, backed });
            }
        }
        self.change_gate(context, |it| it.gate.told = new);
    }
}
