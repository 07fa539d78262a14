//! Reads from a gateway's API, for the commands that need its history. Its calls block.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gateway::HistoryStatus;
use history::Period;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::tls::{PemItem, RootCerts, TlsConfig, parse_pem};
use ureq::{Agent, Body};
use wire::Stamp;

use crate::statement::{
    ABSENT_HEADER, COMPLETE_UNTIL_HEADER, END_MARK, END_MARK_HEADER, GAPS_HEADER,
    HISTORY_ONLY_HEADER, RETIRED_HEADER,
};

/// The system waits 5 s for each silent name server, and knows up to three.
pub(crate) const RESOLVE_TIME_MAX: Duration = Duration::from_secs(15);
const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// A gateway waits for a ledger, for its history and for a turn, each for at most 10 s.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(40);

/// One gateway, at a URL such as `https://gateway.example.com`.
pub struct Remote {
    agent: Agent,
    url: String,
    was_stored_only: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
pub enum RemoteError {
    #[error("{message}")]
    Refused { code: String, message: String },
    #[error("{url} could not be read: {cause}")]
    Unreachable { url: String, cause: String },
    #[error("{0}")]
    BadOption(String),
}

/// A statement as it arrives.
pub struct RemoteStatement {
    /// Reading it fails if the gateway breaks off.
    pub csv: Box<dyn Read>,
    /// How many runs of blocks the history lacks.
    pub gaps: usize,
    /// The segments among those that it no longer has.
    pub absent: Option<String>,
    /// Whether a ledger was silent, so that it ends at the last block stored.
    pub history_only: bool,
    /// The names of the silent ledgers, if all are retired and it lacks no other.
    pub retired: Option<String>,
    /// The time up to which their lines are complete, if the statement goes past it.
    pub complete_until: Option<Stamp>,
}

/// Reads a body up to its [`END_MARK`], and fails if it ends in anything else.
struct Marked<R> {
    body: R,
    /// What has been read and not yet given out. Its last bytes may be the mark.
    held: VecDeque<u8>,
}

impl<R: Read> Read for Marked<R> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        while self.held.len() <= END_MARK.len() && !out.is_empty() {
            match self.body.read(out)? {
                0 if self.held == END_MARK => return Ok(0),
                0 => return Err(io::Error::other("it lacks its last line")),
                count => self.held.extend(&out[..count]),
            }
        }
        let count = out.len().min(self.held.len().saturating_sub(END_MARK.len()));
        self.held.read(&mut out[..count])
    }
}

#[derive(Deserialize)]
struct Status {
    history: Option<Vec<HistoryStatus>>,
}

#[derive(Deserialize)]
struct Problem {
    error: Cause,
}

#[derive(Deserialize)]
struct Cause {
    code: String,
    message: String,
}

/// Whether nobody on the way can read what is sent to `origin`.
pub(crate) fn is_private(origin: &str) -> bool {
    origin.starts_with("https://")
        || origin.strip_prefix("http://").is_some_and(wire::stream::is_loopback)
}

pub(crate) fn agent(authority: Option<&Path>) -> Result<Agent, RemoteError> {
    let roots = authority.map_or(Ok(RootCerts::WebPki), read_roots)?;
    let tls = TlsConfig::builder()
        .root_certs(roots)
        .unversioned_rustls_crypto_provider(Arc::new(crate::server::cryptography()));
    let config = Agent::config_builder()
        .tls_config(tls.build())
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_resolve(Some(RESOLVE_TIME_MAX))
        .timeout_connect(Some(CONNECT_TIME_MAX))
        .timeout_per_read(Some(ANSWER_TIME_MAX))
        .timeout_recv_response(Some(ANSWER_TIME_MAX));
    Ok(config.build().into())
}

impl Remote {
    /// Trusts the certificates in `authority`, or else the usual public authorities.
    pub fn new(url: &str, authority: Option<&Path>) -> Result<Self, RemoteError> {
        let url = url.trim_end_matches('/');
        if !is_private(url) {
            return Err(RemoteError::BadOption(format!(
                "{url} must be https://…, or http:// with a loopback address and a port"
            )));
        }
        Ok(Self { agent: agent(authority)?, url: url.to_owned(), was_stored_only: false.into() })
    }

    pub fn json<T: DeserializeOwned>(&self, route: &str) -> Result<T, RemoteError> {
        self.parse(self.get(route)?)
    }

    /// An answer of any size, as it arrives.
    pub fn reader(&self, route: &str) -> Result<impl Read + use<>, RemoteError> {
        Ok(self.get(route)?.into_body().into_reader())
    }

    /// Whether any answer so far was given while a ledger was silent, and so may lack its latest blocks.
    pub fn was_stored_only(&self) -> bool {
        self.was_stored_only.load(Ordering::Relaxed)
    }

    /// How the gateway's history of each ledger is doing, if it keeps one.
    pub fn history(&self) -> Result<Option<Vec<HistoryStatus>>, RemoteError> {
        self.json("/v1/status").map(|Status { history }| history)
    }

    pub fn statement(&self, route: &str, period: Period) -> Result<RemoteStatement, RemoteError> {
        let ends = [("from", period.from), ("to", period.to)];
        let query = ends.iter().filter_map(|(end, at)| Some(format!("{end}={}", at.as_ref()?.0)));
        let response = self.get(&format!("{route}?{}", Vec::from_iter(query).join("&")))?;
        let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
        let gaps = header(GAPS_HEADER).and_then(|gaps| gaps.parse().ok());
        let gaps = gaps.ok_or_else(|| self.unreachable("its answer is not a statement"))?;
        let [retired, absent] =
            [RETIRED_HEADER, ABSENT_HEADER].map(|it| header(it).map(str::to_owned));
        let complete_until = header(COMPLETE_UNTIL_HEADER).and_then(|time| time.parse().ok());
        let (is_marked, body) =
            (header(END_MARK_HEADER).is_some(), response.into_body().into_reader());
        let csv: Box<dyn Read> = match is_marked {
            true => Box::new(Marked { body, held: VecDeque::new() }),
            false => Box::new(body),
        };
        Ok(RemoteStatement {
            csv,
            gaps,
            absent,
            history_only: self.was_stored_only(),
            retired,
            complete_until,
        })
    }

    fn get(&self, route: &str) -> Result<Response<Body>, RemoteError> {
        let response = self
            .agent
            .get(format!("{}{route}", self.url))
            .header(END_MARK_HEADER, "true")
            .call()
            .map_err(|why| self.unreachable(why))?;
        if response.status().is_success() {
            let mark = response.headers().get(HISTORY_ONLY_HEADER);
            self.was_stored_only.fetch_or(mark.is_some_and(|it| it == "true"), Ordering::Relaxed);
            return Ok(response);
        }
        let Problem { error: Cause { code, message } } = self.parse(response)?;
        Err(RemoteError::Refused { code, message })
    }

    fn parse<T: DeserializeOwned>(&self, response: Response<Body>) -> Result<T, RemoteError> {
        let bytes = response.into_body().read_to_vec().map_err(|why| self.unreachable(why))?;
        serde_json::from_slice(&bytes).map_err(|why| {
            self.unreachable(format_args!("it does not answer as a gateway does ({why})"))
        })
    }

    fn unreachable(&self, cause: impl ToString) -> RemoteError {
        RemoteError::Unreachable { url: self.url.clone(), cause: cause.to_string() }
    }
}

fn read_roots(path: &Path) -> Result<RootCerts, RemoteError> {
    let unusable =
        |why: &dyn std::fmt::Display| RemoteError::BadOption(format!("{}: {why}", path.display()));
    let pem = std::fs::read(path).map_err(|why| unusable(&why))?;
    let mut roots = vec![];
    for item in parse_pem(&pem) {
        // The parser's own errors quote the file, which may be a key.
        let item = item.map_err(|_| unusable(&"it is not in PEM, or is damaged"))?;
        if let PemItem::Certificate(certificate) = item {
            roots.push(certificate);
        }
    }
    if roots.is_empty() { Err(unusable(&"it holds no certificate")) } else { Ok(roots.into()) }
}
