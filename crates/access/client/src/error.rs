//! The three things that a failed call can mean: no, nothing was sent, and nobody knows yet.

use wire::{Refusal, Signed, Span};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The ledger said no, and nothing changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The ledger could not be reached in time, and nothing changed.
    #[error("{ledger} did not answer: {cause}")]
    Unreachable { ledger: String, cause: String },
    /// A gateway's clock would have given the command a late deadline, so nothing was signed.
    #[error(
        "the gateway says that the clock of {ledger} is {ahead} ahead of this machine's, so nothing \
         was signed; set this machine's clock, or allow more skew if the ledger truly runs ahead"
    )]
    ClockAhead { ledger: String, ahead: Span },
    /// The command may have run, or may yet. Submit `signed` again to find out: it cannot run twice.
    #[error("the command may or may not have run ({cause}); check before sending a new one")]
    Unknown { signed: Box<Signed>, cause: String },
    /// The server's answer does not fit the question, so nothing can be concluded from it.
    #[error("the server did not answer with {expected}; check that it runs the same version")]
    Protocol { expected: &'static str },
    /// What was read came with no signature or proof, or with a bad or old one. Nothing changed.
    #[error("the answer from {ledger} is not proven: {cause}")]
    Unproven { ledger: String, cause: String },
    /// An outside signer failed, took too long or gave a wrong signature.
    #[error("the signer failed, so nothing was sent: {cause}")]
    Signer { cause: String },
}

impl Error {
    pub fn signer(cause: impl ToString) -> Self {
        Self::Signer { cause: cause.to_string() }
    }

    /// What to tell someone on whose behalf the call was made.
    pub fn into_refusal(self) -> Refusal {
        match self {
            Error::Refused(refusal) => refusal,
            other => Refusal::unavailable(other),
        }
    }

    /// The stable name, such as `margin_short` or `unreachable`.
    pub fn code(&self) -> &'static str {
        match self {
            Error::Refused(refusal) => refusal.code(),
            Error::Unreachable { .. } => "unreachable",
            Error::ClockAhead { .. } => "clock_ahead",
            Error::Unknown { .. } => "outcome_unknown",
            Error::Protocol { .. } => "protocol",
            Error::Unproven { .. } => "unproven",
            Error::Signer { .. } => "signer_failed",
        }
    }
}
