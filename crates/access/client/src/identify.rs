//! How an observer or a feed server proves to a replica who it is.

use wire::stream::{Request, Response};
use wire::{Key, Origin, Refusal, SecretKey, ServerGreeting};

use crate::Connection;

impl Connection {
    /// Proves `own` to the replica with this identity.
    pub async fn identify(
        &self,
        own: &SecretKey,
        (deployment, ledger): Origin,
        replica: Key,
    ) -> Result<(), Refusal> {
        let challenge = match self.call(&Request::Challenge).await {
            Some(Response::Challenge(challenge)) => challenge,
            other => return Err(refusal_in(other)),
        };
        let greeting = ServerGreeting { deployment, ledger, replica, challenge };
        let signature = own.sign(&greeting.signing_bytes());
        match self.call(&Request::Identify { key: own.public(), signature }).await {
            Some(Response::Accepted) => Ok(()),
            other => Err(refusal_in(other)),
        }
    }
}

fn refusal_in(answer: Option<Response>) -> Refusal {
    match answer {
        Some(Response::Refused(refusal)) => refusal,
        _ => Refusal::unavailable("the replica did not answer the greeting"),
    }
}
