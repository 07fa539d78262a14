//! Names the history that an observer's records are of, by the restores that they have followed.
//!
//! Block numbers are used again after a restore, and a state that was loaded may be older than the records,
//! or of a history that has been given up. So records go only for a block that follows a further restore, or
//! on the running ledger's word. This does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Restore;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage(pub Vec<Restore>);

/// What to do about a block that has been executed, or a state that has been loaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// It is of the records' history.
    Keep,
    /// The records must first follow another history, which has their blocks only up to `shared`.
    Follow { lineage: Lineage, shared: u64 },
    /// Only the running ledger can tell whether it or the records are out of date.
    Ask,
    /// A restore has given it up.
    Drop,
}

impl Lineage {
    /// The last block that both histories have.
    pub fn shared_with(&self, other: &Self) -> u64 {
        let common = self.0.iter().zip(&other.0).take_while(|(own, theirs)| own == theirs).count();
        let parting = self.0[common..].iter().chain(&other.0[common..]);
        parting.map(|it| it.kept).min().unwrap_or(u64::MAX)
    }

    /// Judges the block with this `number` in the history `of`. `running` is the ledger's history, if that
    /// has been asked for since the block was executed.
    pub fn step(&self, (number, of): (u64, &Self), running: Option<&Self>) -> Step {
        let has_it =
            |history: &Self| history.0.starts_with(&of.0) && number <= history.shared_with(of);
        let follow = |it: &Self| Step::Follow { lineage: it.clone(), shared: self.shared_with(it) };
        match running {
            _ if has_it(self) => Step::Keep,
            _ if of.0.starts_with(&self.0) => follow(of),
            Some(running) if has_it(running) => follow(running),
            // The ledger gave its answer before it had executed its last restore.
            Some(running) if of.0.starts_with(&running.0) && of != running => follow(of),
            Some(_) => Step::Drop,
            None => Step::Ask,
        }
    }
}
