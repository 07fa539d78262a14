//! What a command is answered with, over HTTP and on a WebSocket alike.

use axum::http::StatusCode;
use client::Forwarded;
use serde::Serialize;
use utoipa::ToSchema;
use wire::{Deployment, Done, Receipt, Refusal, Stamp};

use crate::problem::Problem;
use crate::signed::SignedAnswer;

/// A command that ran, and the committed block that it ran in.
#[derive(Serialize, ToSchema)]
pub struct Accepted {
    block: u64,
    stamp: Stamp,
    done: Done,
}

#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum CommandResult {
    Ran(Accepted),
    /// Any receipt, even of a refusal, for a caller that asked for a signature.
    Signed(SignedAnswer),
    Failed(Problem),
}

impl CommandResult {
    pub fn of(answer: Result<Forwarded, Refusal>) -> Self {
        match answer {
            Ok(Forwarded::Receipt(Receipt { block, stamp, outcome })) => match outcome {
                Ok(done) => Self::Ran(Accepted { block, stamp, done }),
                Err(refusal) => Self::Failed(Problem::decided(refusal, block, stamp)),
            },
            Ok(Forwarded::Signed(receipt)) => Self::Signed(receipt.into()),
            Err(refusal) => Self::Failed(Problem::undecided(refusal)),
        }
    }

    /// The JSON of what `wrap` makes of it, with ledgers named in its messages. The replica has named
    /// those in a signed text, which must not change.
    pub fn into_json<T: Serialize>(
        self,
        names: &Deployment,
        wrap: impl FnOnce(Self) -> T,
    ) -> String {
        let is_signed = matches!(self, Self::Signed(_));
        let text = serde_json::to_string(&wrap(self)).expect("a receipt is plain data");
        if is_signed { text } else { names.name_links(text) }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Ran(_) | Self::Signed(_) => StatusCode::OK,
            Self::Failed(problem) => problem.status(),
        }
    }
}

#[test]
fn a_command_that_is_too_new_is_not_called_refused() {
    let result = CommandResult::of(Err(Refusal::NotActivated { needed: 5, active: 4 }));
    assert_eq!(result.status(), StatusCode::TOO_EARLY);
    assert_eq!(serde_json::to_value(result).unwrap()["retry"], "resend");
}
