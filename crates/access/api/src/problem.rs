//! The one shape of every error: a stable code, a message, and what the caller should do next.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use history::AbsentSegments;
use serde::Serialize;
use utoipa::ToSchema;
use wire::{Refusal, Stamp};

pub type Answer<T> = Result<Json<T>, Problem>;

#[derive(Debug, Serialize, ToSchema)]
pub struct Problem {
    error: Box<Cause>,
    retry: Retry,
    /// The committed block that refused a command. With it, the refusal is final.
    #[serde(skip_serializing_if = "Option::is_none")]
    block: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    stamp: Option<Stamp>,
}

#[derive(Debug, Serialize, ToSchema)]
#[serde(untagged)]
enum Cause {
    Refusal(Refusal),
    Fault { code: Fault, message: String },
}

/// What is wrong with a request that no ledger was asked about.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    NoSuchRoute,
    WrongMethod,
    BodyTooLarge,
    TooSlow,
    UnknownReceipt,
    UnknownLedger,
    UnknownMarket,
    NothingToExplain,
    HistoryOff,
    HistoryDamaged,
    OtherSite,
    RiskOff,
    NoSuchOrder,
    NotRecorded,
    SegmentAbsent,
    NoStatement,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Retry {
    /// Wait a moment, and send the very same request.
    Resend,
    /// The command never ran and never will. A new one may succeed.
    SignAgain,
    /// The command may have run, and the ledger can no longer say. Look at the account first.
    Check,
    No,
}

impl Problem {
    /// A ledger's final refusal of a command.
    pub fn decided(refusal: Refusal, block: u64, stamp: Stamp) -> Self {
        // These decide nothing: a caller that took one for a refusal might run the command twice.
        if matches!(refusal, Refusal::OutcomeForgotten | Refusal::DeadlineTooFar { .. }) {
            return refusal.into();
        }
        let retry = if refusal.is_retryable() { Retry::SignAgain } else { Retry::No };
        Self {
            error: Box::new(Cause::Refusal(refusal)),
            retry,
            block: Some(block),
            stamp: Some(stamp),
        }
    }

    /// The answer to one copy of a command, which no block has decided.
    pub fn undecided(refusal: Refusal) -> Self {
        match refusal {
            // No refusal: any copy can run once the version is activated.
            Refusal::NotActivated { .. } => Self { retry: Retry::Resend, ..refusal.into() },
            _ => refusal.into(),
        }
    }

    /// Says that what the history did not find may be in these segments.
    pub fn given_absent(mut self, absent: &[AbsentSegments]) -> Self {
        if let (Cause::Fault { message, .. }, [_, ..]) = (&mut *self.error, absent) {
            *message += &format!(". This history no longer has {}", AbsentSegments::list(absent));
        }
        self
    }

    pub(crate) fn is_segment_absent(&self) -> bool {
        matches!(*self.error, Cause::Fault { code: Fault::SegmentAbsent, .. })
    }

    pub fn malformed(cause: impl ToString) -> Self {
        malformed(cause).into()
    }

    pub fn status(&self) -> StatusCode {
        match &*self.error {
            _ if self.block.is_some() => StatusCode::CONFLICT,
            Cause::Fault { code, .. } => code.explained().0,
            Cause::Refusal(Refusal::UnknownLedger { .. } | Refusal::UnknownMarket { .. }) => {
                StatusCode::NOT_FOUND
            }
            Cause::Refusal(Refusal::OutcomeForgotten) => StatusCode::GONE,
            Cause::Refusal(Refusal::DeadlineTooFar { .. }) => StatusCode::TOO_EARLY,
            Cause::Refusal(Refusal::NotActivated { .. }) if matches!(self.retry, Retry::Resend) => {
                StatusCode::TOO_EARLY
            }
            Cause::Refusal(Refusal::Overloaded) => StatusCode::TOO_MANY_REQUESTS,
            Cause::Refusal(refusal) if refusal.is_retryable() => StatusCode::SERVICE_UNAVAILABLE,
            Cause::Refusal(_) => StatusCode::BAD_REQUEST,
        }
    }
}

/// Parsers quote their input, which may be long.
pub fn malformed(cause: impl ToString) -> Refusal {
    Refusal::Malformed { cause: cause.to_string().chars().take(500).collect() }
}

pub fn unexpected_view() -> Refusal {
    Refusal::unavailable("a replica gave another view than was asked for")
}

impl Fault {
    /// The problem, with `cause` before its advice.
    fn because(self, cause: impl std::fmt::Display) -> Problem {
        let message = format!("{cause} {}", self.explained().1);
        Problem { error: Box::new(Cause::Fault { code: self, message }), ..self.into() }
    }

    fn explained(self) -> (StatusCode, &'static str) {
        match self {
            Fault::NoSuchRoute => {
                (StatusCode::NOT_FOUND, "there is no such route; see /openapi.json")
            }
            Fault::WrongMethod => {
                (StatusCode::METHOD_NOT_ALLOWED, "use a method from the Allow header")
            }
            Fault::BodyTooLarge => {
                (StatusCode::PAYLOAD_TOO_LARGE, "the body is over 1 MiB; split the batch")
            }
            Fault::TooSlow => {
                (StatusCode::REQUEST_TIMEOUT, "the body took over 10 s to arrive; send it again")
            }
            Fault::UnknownReceipt => (
                StatusCode::NOT_FOUND,
                "this gateway has no such receipt; list the lien's receipts here first",
            ),
            Fault::UnknownLedger => {
                (StatusCode::NOT_FOUND, "no ledger has this id or name; see /v1/deployment")
            }
            Fault::UnknownMarket => {
                (StatusCode::NOT_FOUND, "no market has this id or name; see /v1/listings")
            }
            Fault::NothingToExplain => (
                StatusCode::NOT_FOUND,
                "this gateway's history has no such seizure or breach of this account's",
            ),
            Fault::NoSuchOrder => (
                StatusCode::NOT_FOUND,
                "the account has no such order: it was refused or never sent, or it ended with no fill too long ago",
            ),
            Fault::NoStatement => (
                StatusCode::NOT_FOUND,
                "this gateway's history has no statement of that day; see /v1/backing/days",
            ),
            Fault::HistoryOff => (
                StatusCode::NOT_FOUND,
                "this gateway keeps no history; ask one that runs with --history",
            ),
            Fault::HistoryDamaged => (StatusCode::INTERNAL_SERVER_ERROR, "ask another gateway"),
            Fault::NotRecorded => {
                (StatusCode::UNPROCESSABLE_ENTITY, "give another range, or ask another gateway")
            }
            Fault::SegmentAbsent => (
                StatusCode::UNPROCESSABLE_ENTITY,
                "ask its operators to restore that, or ask another gateway",
            ),
            Fault::RiskOff => (
                StatusCode::NOT_FOUND,
                "this gateway loads no copy of the venue; ask one that runs with --risk",
            ),
            Fault::OtherSite => (
                StatusCode::FORBIDDEN,
                "the Host or Origin is not this gateway's; if it should be, give it --allow-host",
            ),
        }
    }
}

impl From<Fault> for Problem {
    fn from(code: Fault) -> Self {
        let error = Box::new(Cause::Fault { code, message: code.explained().1.into() });
        let retry = if matches!(code, Fault::TooSlow) { Retry::Resend } else { Retry::No };
        Self { error, retry, block: None, stamp: None }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let retry = match &refusal {
            Refusal::OutcomeForgotten => Retry::Check,
            // No refusal: the deadline comes within range, and any copy can then run.
            Refusal::DeadlineTooFar { .. } => Retry::Resend,
            refusal if refusal.is_retryable() => Retry::Resend,
            _ => Retry::No,
        };
        Self { error: Box::new(Cause::Refusal(refusal)), retry, block: None, stamp: None }
    }
}

impl From<history::Error> for Problem {
    fn from(error: history::Error) -> Self {
        match error {
            history::Error::UnknownPage => Refusal::invalid(error),
            history::Error::Behind { .. } => Refusal::unavailable(error),
            _ if error.is_damage() => {
                tracing::error!(%error, "the history is wrong");
                return Fault::HistoryDamaged.because(format_args!("{error}. Meanwhile,"));
            }
            history::Error::NotRecorded { .. } => {
                return Fault::NotRecorded.because(format_args!("{error};"));
            }
            history::Error::Absent(_) => {
                return Fault::SegmentAbsent.because(format_args!("{error};"));
            }
            _ => {
                tracing::error!(%error, "the history could not be read");
                Refusal::unavailable("the history could not be read")
            }
        }
        .into()
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (self.status(), Json(self)).into_response()
    }
}
