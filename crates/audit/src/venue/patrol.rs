//! Looks for what the venue did not do. Each block values a few accounts, in turn, and follows any
//! that is in breach with a debt that could be seized.

use wire::*;

use super::Venue;
use super::account::{Book, Held};
use super::prices::Priced;
use crate::Check;
use crate::report::Findings;
use crate::wide::ZERO;

const ACCOUNTS_PER_BLOCK: usize = 8;
/// Work per block is bounded, so a debtor may have to wait, but not for this many blocks in which
/// nobody else's debt is seized.
const IDLE_BLOCKS_MAX: u64 = 100;

#[derive(Default)]
pub struct Patrol {
    /// The accounts still to be valued in this round.
    round: Vec<Key>,
    /// The account being followed, and the block since which nothing has been seized.
    suspect: Option<(Key, u64)>,
    blocks: u64,
}

impl Patrol {
    pub fn note_seizure(&mut self) {
        if let Some((_, since)) = &mut self.suspect {
            *since = self.blocks;
        }
    }
}

impl Venue {
    pub(super) fn patrol(&mut self, out: &mut Findings) {
        self.patrol.blocks += 1;
        let now = self.patrol.blocks;
        self.patrol.suspect = match self.patrol.suspect {
            Some((account, _)) if !self.awaits_seizure(account) => None,
            Some((account, since)) if now - since >= IDLE_BLOCKS_MAX => {
                let owed = -self.world.now().standing(self.book(account)).balance();
                out.violate(
                    Check::MissedSeizure,
                    format_args!("{account} owes ${owed}, and has been in breach for {IDLE_BLOCKS_MAX} blocks"),
                );
                None
            }
            None => self.next_suspect().map(|account| (account, now)),
            waiting => waiting,
        };
    }

    fn next_suspect(&mut self) -> Option<Key> {
        if self.patrol.round.is_empty() {
            self.patrol.round.extend(self.accounts.keys());
        }
        let rest = self.patrol.round.len().saturating_sub(ACCOUNTS_PER_BLOCK);
        let turn = self.patrol.round.split_off(rest);
        turn.into_iter().find(|account| self.awaits_seizure(*account))
    }

    fn awaits_seizure(&self, account: Key) -> bool {
        let (book, now) = (self.book(account), self.world.now());
        account != Key::FUND
            && now.standing(book).balance() + book.rounding() < ZERO
            && now.is_in_breach(book, -book.rounding())
            && book.claims.iter().any(|claim| self.is_seizable(claim))
            && self.is_freshly_priced(book)
    }

    fn is_freshly_priced(&self, book: &Book) -> bool {
        let markets = book.positions().map(|position| Priced::Market(position.market));
        let mut all = markets.chain(book.claims.iter().map(|claim| Priced::Asset(claim.asset)));
        all.all(|priced| self.reports.is_settled(priced, &self.world.terms))
    }

    /// Whether a claim may be seized, and would fetch something.
    pub(super) fn is_seizable(&self, claim: &Held) -> bool {
        let Bound { proven, upper, .. } = self.world.scene.bound(claim.lien.ledger);
        upper.is_some()
            && proven < claim.expiry
            && self.world.fetches(claim.asset, claim.amount) > ZERO
    }
}
