//! A receipt as a file: one lock, drop or seizure, with all that it takes to check it offline.

use link::Excerpt;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wire::*;

/// Shows that a ledger's quorum signed for one message. It need not come from anyone trusted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ProofFile {
    /// What is proven, in readable form.
    pub message: Message,
    /// The message's bytes, their place in a lane, and the signed checkpoint that covers them.
    #[schema(value_type = Object)]
    pub excerpt: Excerpt,
    /// The checkpoints that lead from the ledger's earlier keys to those that signed.
    pub handovers: Vec<Certificate>,
}

impl ProofFile {
    pub fn new(excerpt: Excerpt, mut handovers: Vec<Certificate>) -> Result<Self, Refusal> {
        handovers.retain(|it| it.checkpoint.epoch < excerpt.certificate.checkpoint.epoch);
        Ok(Self { message: excerpt.message.message()?, excerpt, handovers })
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.excerpt.certificate.checkpoint
    }

    /// Checks the file against the keys that its source had in some epoch, or else at founding.
    pub fn verify(
        &self,
        deployment: &Deployment,
        keys: Option<(u32, KeySet)>,
    ) -> Result<(), Refusal> {
        let source = self.checkpoint().source;
        let keys = keys.unwrap_or((0, deployment.ledger(source)?.link_keys));
        self.excerpt.verify(deployment.id, source, keys, &self.handovers)?;
        let as_signed = Payload::of(&self.message) == self.excerpt.message;
        Refusal::unless(as_signed, "the readable message is not the one that was signed")
    }
}
