//! A receipt as a file: one lock, drop or seizure, with all that it takes to check it offline.

use std::collections::BTreeMap;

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
    /// If the link has been repaired: each change of the ledger's operators since the founding, and
    /// then the repair that they signed, which names the keys that the handovers start from.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub repair: Vec<Signed>,
}

impl ProofFile {
    /// Takes those of `handovers` that it needs, and the last one of each epoch.
    pub fn new(excerpt: Excerpt, handovers: Vec<Certificate>) -> Result<Self, Refusal> {
        let checkpoint = &excerpt.certificate.checkpoint;
        let needed = handovers.into_iter().filter(|it| {
            it.checkpoint.destination == checkpoint.destination
                && (checkpoint.lane_epoch..checkpoint.epoch).contains(&it.checkpoint.epoch)
        });
        let by_epoch = BTreeMap::from_iter(needed.map(|it| (it.checkpoint.epoch, it)));
        let (handovers, repair) = (by_epoch.into_values().collect(), vec![]);
        Ok(Self { message: excerpt.message.message()?, excerpt, handovers, repair })
    }

    /// Takes the link's repair, and the changes of operators before it, from the commands that the
    /// source's operators have run, oldest first.
    pub fn with_repair(self, operated: Vec<Signed>) -> Self {
        let Checkpoint { destination, lane_epoch, .. } = *self.checkpoint();
        let (mut operators, mut repair) = (vec![], vec![]);
        for signed in operated {
            match signed.command.action.operation() {
                Some(Operation::RepairLink { repair: it })
                    if (it.peer, it.epoch) == (destination, lane_epoch) =>
                {
                    repair = [operators.as_slice(), &[signed]].concat();
                }
                Some(Operation::SetOperators { .. }) => operators.push(signed),
                _ => {}
            }
        }
        Self { repair, ..self }
    }

    /// Whether it has one for each epoch since the founding or the link's repair.
    pub fn has_all_handovers(&self) -> bool {
        let epochs = self.handovers.iter().map(|it| it.checkpoint.epoch);
        epochs.eq(self.checkpoint().lane_epoch..self.checkpoint().epoch)
    }

    pub fn checkpoint(&self) -> &Checkpoint {
        &self.excerpt.certificate.checkpoint
    }

    /// Checks the file against the keys that its source had in some epoch, or else from the founding.
    pub fn verify(
        &self,
        deployment: &Deployment,
        keys: Option<(u32, KeySet)>,
    ) -> Result<(), Refusal> {
        let Checkpoint { source, destination, .. } = *self.checkpoint();
        let founding = (0, deployment.first_keys(source, destination)?);
        let start = keys.or(self.repaired_keys(deployment)?).unwrap_or(founding);
        self.excerpt.verify(deployment.id, source, start, &self.handovers)?;
        // A caller who starts from later keys passes over the handovers that led to them.
        self.require_only_signed(keys.is_none().then_some(start.0))?;
        let as_signed = Payload::of(&self.message) == self.excerpt.message;
        Refusal::unless(as_signed, "the readable message is not the one that was signed")?;
        self.require_right_signer(deployment)
    }

    /// The message's place in its lane. With the link, the lane and its epoch, it tells one message from
    /// another, whichever checkpoint proves it.
    pub fn position(&self) -> u64 {
        self.excerpt.before.size
    }

    /// The epoch and the keys that the source's operators gave the link, if the file has its repair.
    fn repaired_keys(&self, deployment: &Deployment) -> Result<Option<(u32, KeySet)>, Refusal> {
        let Checkpoint { source, destination, lane_epoch, .. } = *self.checkpoint();
        let (mut operators, mut commands) =
            (deployment.ledger(source)?.operators, self.repair.iter());
        while let Some(signed @ Signed { command, .. }) = commands.next() {
            let bytes = command.signing_bytes();
            let is_quorum =
                signed.signers().all(|(key, signature)| key.verifies(&bytes, &signature))
                    && operators
                        .0
                        .iter()
                        .filter(|it| signed.signers().any(|(by, _)| by == **it))
                        .count()
                        >= QUORUM;
            let is_own = (command.deployment, command.ledger) == (deployment.id, source);
            let cause = "the ledger's operators did not sign a command of the repair";
            Refusal::unless(is_quorum && is_own, cause)?;
            match (command.action.operation(), commands.len()) {
                (Some(Operation::SetOperators { operators: next }), 1..) => operators = *next,
                (Some(Operation::RepairLink { repair }), 0)
                    if (repair.peer, repair.epoch) == (destination, lane_epoch) =>
                {
                    return Ok(Some((repair.epoch, repair.own_keys)));
                }
                _ => {
                    return Err(Refusal::invalid("its commands do not lead to this link's repair"));
                }
            }
        }
        Ok(None)
    }

    /// Refuses what the signatures do not cover, since a reader would take it for proven too.
    /// The handovers have been checked from `first_epoch` on.
    fn require_only_signed(&self, first_epoch: Option<u32>) -> Result<(), Refusal> {
        let epochs = self.handovers.iter().map(|it| it.checkpoint.epoch);
        let are_checked = first_epoch.is_none_or(|first| epochs.eq(first..self.checkpoint().epoch));
        Refusal::unless(are_checked, "it has a handover that does not lead to its keys")?;
        let mut all = self.handovers.iter().map(|it| &it.checkpoint).chain([self.checkpoint()]);
        let has_unsigned =
            all.any(|it| it.version == Version::V1 && (it.lane_epoch != 0 || it.frozen));
        Refusal::unless(!has_unsigned, "version 1 does not sign lane_epoch or frozen")?;
        Refusal::unless(!self.checkpoint().frozen, "a frozen link's checkpoint proves no message")
    }

    /// A ledger's signatures count only for what the other side of its link would take from it.
    fn require_right_signer(&self, deployment: &Deployment) -> Result<(), Refusal> {
        let (signer, receiver) = match self.message {
            Message::Locked { lien, asset, .. } => {
                // An asset that was listed after the founding is only in a refreshed file.
                let home = deployment.names().assets.get(asset.index()).map(|asset| asset.ledger);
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
