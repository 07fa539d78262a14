//! Posts JSON to a URL that the user has named.

use std::time::Duration;

use ureq::Agent;
use ureq::http::Uri;

use crate::remote::{RESOLVE_TIME_MAX, RemoteError, agent, is_private};

/// For the answer, once the receiver has been reached.
const POST_TIME_MAX: Duration = Duration::from_secs(5);

/// Parses the `url` of `what`, if nobody on the way can read or change what is sent there.
pub fn private_url(what: &str, url: &str) -> Result<(Agent, Uri), RemoteError> {
    let has_private_origin = |url: &Uri| {
        (url.scheme().zip(url.authority()))
            .is_some_and(|(scheme, host)| is_private(&format!("{scheme}://{host}")))
    };
    let rule = format!("{what} must be https://…, or http:// with a loopback address and a port");
    let url = url.parse().ok().filter(has_private_origin).ok_or(RemoteError::BadOption(rule))?;
    Ok((agent(None)?, url))
}

/// Such a URL often holds a secret, so no error repeats it.
pub struct Webhook {
    agent: Agent,
    url: Uri,
}

impl Webhook {
    pub fn new(url: &str) -> Result<Self, RemoteError> {
        private_url("a webhook", url).map(|(agent, url)| Self { agent, url })
    }

    /// Blocks until the receiver has answered with a status of 2xx, or has failed to.
    pub fn post(&self, body: &serde_json::Value) -> Result<(), String> {
        let request = self.agent.post(&self.url).content_type("application/json");
        let request = request.config().timeout_recv_response(Some(POST_TIME_MAX));
        let request = request.timeout_global(Some(RESOLVE_TIME_MAX + POST_TIME_MAX)).build();
        let status = request.send(body.to_string()).map_err(|it| it.to_string())?.status();
        status.is_success().then_some(()).ok_or_else(|| format!("it answered {status}"))
    }
}
