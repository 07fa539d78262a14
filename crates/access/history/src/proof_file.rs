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
        let Checkpoint { source, destination, .. } = *self.checkpoint();
        let keys = keys.unwrap_or((0, deployment.first_keys(source, destination)?));
        self.excerpt.verify(deployment.id, source, keys, &self.handovers)?;
        let as_signed = Payload::of(&self.message) == self.excerpt.message;
        Refusal::unless(as_signed, "the readable message is not the one that was signed")?;
        self.require_right_signer(deployment)
    }

    /// The message's place in its lane. With the link, the lane and its epoch, it tells one message from
    /// another, whichever checkpoint proves it.
    pub fn position(&self) -> u64 {
        self.excerpt.before.size
    }

    /// A ledger's signatures count only for what the other side of its link would take from it.
    fn require_right_signer(&self, deployment: &Deployment) -> Result<(), Refusal> {
        let (signer, receiver) = match self.message {
            Message::Locked { lien, asset, .. } => {
                // An asset that was listed after the founding is not in the deployment.
                let home = deployment.assets.get(asset.index()).map(|asset| asset.ledger);
                let cause = format_args!("asset {asset} is not of the ledger of lien {lien}");
                Refusal::unless(home.is_none_or(|home| home == lien.ledger), cause)?;
                (lien.ledger, LedgerId::VENUE)
            }
            Message::Drop { lien, .. } | Message::Seize { lien, .. } => {
                (LedgerId::VENUE, lien.ledger)
            }
            _ => return Err(Refusal::invalid("a receipt is of a lock, a drop or a seizure")),
        };
        let Checkpoint { source, destination, .. } = *self.checkpoint();
        let name = |ledger| deployment.ledger(ledger).map(|it| it.name.as_str());
        let cause = format!(
            "{} signed this for {}, and it counts only from {} to {}",
            name(source)?,
            name(destination)?,
            name(signer)?,
            name(receiver)?
        );
        Refusal::unless((source, destination) == (signer, receiver) && signer != receiver, cause)?;
        let in_its_lane = self.excerpt.lane == self.message.lane();
        Refusal::unless(in_its_lane, "the message is not in the lane that carries its kind")
    }
}
