//! How a command fails: a stable code, a message that names the cause, and an exit status.

use std::process::ExitCode;
use std::sync::OnceLock;

use crate::output::{Output, print_aside};

pub type Outcome<T = ()> = Result<T, Failure>;

/// The exit status when the request was sound but did not succeed.
const FAILED: u8 = 1;
/// The same for a bad call or file, as for the errors that clap finds.
const BAD_INPUT: u8 = 2;
/// The same when an audit finds a broken promise.
const BROKEN: u8 = 3;
/// The same when a command may or may not have run, or ran only in part.
const UNKNOWN: u8 = 4;

/// The deployment that this process has read, whose ledgers' names go in its messages.
pub static DEPLOYMENT: OnceLock<wire::Deployment> = OnceLock::new();

#[derive(Debug)]
pub struct Failure {
    pub code: &'static str,
    pub message: String,
    pub status: u8,
}

impl Failure {
    pub fn new(code: &'static str, message: impl ToString) -> Self {
        let message =
            DEPLOYMENT.get().iter().fold(message.to_string(), |text, it| it.name_links(text));
        Self { code, message, status: FAILED }
    }

    /// The call or one of its files is wrong, so repeating it cannot help.
    pub fn bad_input(code: &'static str, message: impl ToString) -> Self {
        Self { status: BAD_INPUT, ..Self::new(code, message) }
    }

    /// Something may have changed, so a script must look before it tries again.
    pub fn unknown(code: &'static str, message: impl ToString) -> Self {
        Self { status: UNKNOWN, ..Self::new(code, message) }
    }

    pub fn promise_broken(message: impl ToString) -> Self {
        Self { status: BROKEN, ..Self::new("promise_broken", message) }
    }

    pub fn is_bad_input(&self) -> bool {
        self.status == BAD_INPUT
    }

    /// The same failure, of a command that `has_changed` something by now.
    pub fn after(self, has_changed: bool) -> Self {
        match has_changed && self.status != UNKNOWN {
            true => Self::unknown(self.code, format_args!("done in part: {}", self.message)),
            false => self,
        }
    }

    /// Several as one. It has the code and status of the first that may have run, or else of the first.
    pub fn require_none(failures: impl IntoIterator<Item = Self>) -> Outcome {
        let mut failures = Vec::from_iter(failures);
        failures.sort_by_key(|it| it.status != UNKNOWN);
        let join = |first: Self, next: Self| Self {
            message: format!("{}. Also, {}", first.message, next.message),
            ..first
        };
        failures.into_iter().reduce(join).map_or(Ok(()), Err)
    }

    /// The same failure, said to be of this `part` of a command.
    pub fn of(self, part: impl std::fmt::Display) -> Self {
        Self { message: format!("{part}: {}", self.message), ..self }
    }

    /// Writes the failure to standard error.
    pub fn report(self, output: Output) -> ExitCode {
        let Self { code, message, status } = self;
        match output.json {
            true => print_aside(serde_json::json!({ "code": code, "message": message })),
            false => print_aside(format_args!("error [{code}]: {}", message.trim_end())),
        }
        status.into()
    }
}

impl From<client::Error> for Failure {
    fn from(error: client::Error) -> Self {
        use client::Error::*;
        match error {
            Refused(_)
            | Unreachable { .. }
            | ClockAhead { .. }
            | Unproven { .. }
            | Signer { .. } => Self::new(error.code(), error),
            Unknown { .. } | Protocol { .. } => Self::unknown(error.code(), error),
        }
    }
}

impl From<wire::Refusal> for Failure {
    fn from(refusal: wire::Refusal) -> Self {
        Self::new(refusal.code(), refusal)
    }
}

impl From<cluster::Error> for Failure {
    fn from(error: cluster::Error) -> Self {
        use cluster::Error::*;
        match error {
            BadConfig { .. }
            | BadPlan(_)
            | BadKey(_)
            | KeyForFileName
            | KeyExposed(_)
            | KeyExists(_) => Self::bad_input(error.code(), error),
            _ => Self::new(error.code(), error),
        }
    }
}

impl From<operations::Error> for Failure {
    fn from(error: operations::Error) -> Self {
        use operations::Error::*;
        match error {
            File(error) => error.into(),
            Ledger(error) => error.into(),
            Invalid(_) | Exists(_) | NotEmpty(_) | NotOperator { .. } => {
                Self::bad_input(error.code(), error)
            }
            _ => Self::new(error.code(), error),
        }
    }
}

impl From<replica::Error> for Failure {
    fn from(error: replica::Error) -> Self {
        match error {
            replica::Error::Io(error) => error.into(),
            replica::Error::Replaced => {
                Self { status: cluster::REPLACED, ..Self::new(error.code(), error) }
            }
            _ => Self::new(error.code(), error),
        }
    }
}

impl From<std::io::Error> for Failure {
    fn from(error: std::io::Error) -> Self {
        Self::new(
            if error.kind() == std::io::ErrorKind::AddrInUse { "port_in_use" } else { "io" },
            error,
        )
    }
}
