//! Parents and sub-accounts, who pass cash and collateral to each other whenever the venue lets them.

use rand::seq::IndexedRandom;
use wire::*;

use super::{History, LIFE_LONG, LIFE_MIN};

/// New traders join these families in turn, so the two sides of a trade are seldom related.
const FAMILIES: usize = 3;

impl History {
    pub(super) fn begin_families(&mut self) {
        self.has_families = true;
    }

    /// The signer and the account of the trader with this number.
    pub(super) fn new_keys(&self, number: usize) -> (SecretKey, Key) {
        let parent = if self.has_families { number % FAMILIES } else { number };
        let signer = SecretKey::from_phrase(&format!("trader {parent}"));
        let market = number.is_multiple_of(5).then_some(MarketId(0));
        let account = match parent == number {
            true => signer.public(),
            false => SubAccount { number: number as u16, market }.key(&signer.public()),
        };
        (signer, account)
    }

    fn relatives(&self, trader: usize) -> Vec<usize> {
        let keys = &self.world.accounts;
        (0..keys.len())
            .filter(|it| *it != trader && keys[*it].is_related_to(&keys[trader]))
            .collect()
    }

    /// Each winner sends cash to its poorest relative, as one would to dodge a write-down.
    pub(super) fn pay_relatives(&mut self) {
        let mut actions = vec![];
        for trader in 0..self.world.traders.len() {
            let Margin { cash, free, .. } = self.account(trader).margin;
            let relatives = self.relatives(trader).into_iter();
            let poorest = relatives.min_by_key(|it| self.account(*it).margin.balance);
            if let Some(poorest) = poorest.filter(|_| cash > Usd::ZERO) {
                let [from, to] = [trader, poorest].map(|it| self.world.accounts[it]);
                let value = self.pick(&[cash, cash.min(free), Usd(cash.0 / 2)]);
                actions.push((trader, Action::TransferCash { from, to, value }));
            }
        }
        self.world.act(actions);
    }

    /// Moves collateral out of an account that is at risk, as one would to leave a debt behind.
    pub(super) fn move_to_a_relative(&mut self) {
        let trader = self.anyone();
        let (claims, relatives) = (self.account(trader).claims, self.relatives(trader));
        let (Some(claim), Some(to)) =
            (claims.choose(&mut self.rng), relatives.choose(&mut self.rng))
        else {
            return;
        };
        let action = Action::MoveCollateral {
            lien: claim.lien,
            to: self.world.accounts[*to],
            amount: self.pick(&[None, None, Some(claim.amount), Some(Amount(claim.amount.0 / 3))]),
            life: self.pick(&[None, Some(LIFE_MIN), Some(LIFE_LONG)]),
            seize_max: self.pick(&[None, None, Some(Usd::ZERO)]),
        };
        self.world.act_at_home(claim.lien.ledger, vec![self.world.signed_by(trader, action)]);
        self.pick(&[Self::jump, Self::wait])(self);
    }
}
