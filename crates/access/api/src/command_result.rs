//! What a command is answered with, over HTTP and on a WebSocket alike.

use axum::http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;
use wire::{Done, Receipt, Refusal, Stamp};

use crate::problem::Problem;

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
    Failed(Problem),
}

impl CommandResult {
    pub fn of(answer: Result<Receipt, Refusal>) -> Self {
        match answer {
            Ok(Receipt { block, stamp, outcome: Ok(done) }) => {
                Self::Ran(Accepted { block, stamp, done })
            }
            Ok(Receipt { block, stamp, outcome: Err(refusal) }) => {
                Self::Failed(Problem::decided(refusal, block, stamp))
            }
            Err(refusal) => Self::Failed(Problem::undecided(refusal)),
        }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Ran(_) => StatusCode::OK,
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
