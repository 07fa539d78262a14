//! Why evidence is refused.

use wire::{LedgerId, Span};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("it is malformed: {0}")]
    Malformed(String),
    #[error("a state is of another deployment or ledger")]
    Misaddressed,
    #[error("the handovers and repairs of ledger {0} do not lead from its founding keys")]
    BrokenLineage(LedgerId),
    #[error("three link keys of ledger {0} did not sign its state")]
    NoQuorum(LedgerId),
    #[error(
        "ledger {witness} has other keys for ledger {ledger} than those that signed, which may \
         have been retired"
    )]
    RetiredKeys { ledger: LedgerId, witness: LedgerId },
    #[error("the keys of ledger {0} that signed are older than some that have been seen")]
    OutdatedKeys(LedgerId),
    #[error(
        "no linked ledger confirms the keys of ledger {0} with recent news of it, nor do three of \
         its replicas"
    )]
    Unconfirmed(LedgerId),
    #[error("the records do not lead to the root that was signed")]
    WrongRoot,
    #[error("records that it needs have been left out")]
    Incomplete,
    #[error("the messages in flight with ledger {0} are not those that both ends signed for")]
    WrongMessages(LedgerId),
    #[error("it is {age} old, and the limit is {limit}")]
    TooOld { age: Span, limit: Span },
    #[error("it is dated {0} ahead of this machine's clock")]
    InTheFuture(Span),
}

impl Fault {
    pub fn malformed(cause: impl ToString) -> Self {
        Self::Malformed(cause.to_string())
    }
}
