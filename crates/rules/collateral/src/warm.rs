//! Fetches a block's rows from memory before it runs, so that their cache misses overlap. It changes no result.

use wire::{Action, AssetId, Command, Height, Key, LedgerId, LienId, Message};

use crate::Collateral;

/// How many messages or commands are fetched for at once. Their rows fit in the first cache.
pub(crate) const WARM_BATCH: usize = 32;

impl Collateral {
    pub(crate) fn warm_messages(&self, messages: &[(LedgerId, Message)]) {
        let liens = messages.iter().filter_map(|(_, message)| match *message {
            Message::Seize { lien, .. } | Message::Drop { lien, .. } => Some(lien),
            _ => None,
        });
        let holdings = self.holdings_behind(liens);
        self.funds.holders.warm(&holdings);
        self.totals.by_owner.warm(holdings.iter().copied());
    }

    pub(crate) fn warm_commands(&self, commands: &[&Command]) {
        let liens = commands.iter().filter_map(|command| match command.action {
            Action::TopUp { lien, .. }
            | Action::Extend { lien, .. }
            | Action::Release { lien, .. } => Some(lien),
            _ => None,
        });
        let mut holdings = self.holdings_behind(liens);
        holdings.extend(commands.iter().filter_map(|command| match command.action {
            Action::Lock { asset, .. } => Some((command.signer, asset)),
            _ => None,
        }));
        self.funds.holders.warm(&holdings);
        self.funds.warm_balances(&holdings);
    }

    fn holdings_behind(&self, liens: impl Iterator<Item = LienId> + Clone) -> Vec<(Key, AssetId)> {
        self.liens.warm(liens.clone());
        liens
            .filter_map(|id| self.liens.get(id, Height(0)))
            .map(|it| (it.owner, it.asset))
            .collect()
    }
}
