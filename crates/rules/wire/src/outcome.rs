//! A replica's signed word on what became of a command, which no gateway can change.

use crate::derives::*;
use crate::*;

/// What a ledger needs to find a command's receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandId {
    pub signer: Key,
    pub request: RequestId,
    pub deadline: Stamp,
    /// The SHA-256 hash of its signed bytes.
    pub digest: Hash,
}

impl Command {
    pub fn id(&self) -> CommandId {
        let Self { signer, request, deadline, .. } = *self;
        CommandId { signer, request, deadline, digest: Hash::of(&[&self.signing_bytes()]) }
    }
}

impl CommandId {
    /// The hash of the signer and the request id, which names the request.
    #[inline]
    pub fn request_hash(&self) -> Hash {
        Hash::of(&[&self.signer.0, &self.request.0])
    }
}

/// One replica's answer to [`Query::Outcome`], under its identity key.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedOutcome {
    /// Of the last block that the replica had executed.
    pub stamp: Stamp,
    /// The receipt as JSON text, or `null` while the command may still run. It is signed as text,
    /// so that a client needs no binary encoder for every result and refusal.
    pub receipt: String,
    /// The replica's identity.
    pub replica: Key,
    pub signature: Signature,
}

/// A command on one ledger of one deployment.
type Subject = (DeploymentId, LedgerId, CommandId);

impl SignedOutcome {
    pub fn new(of: &Subject, stamp: Stamp, receipt: Option<&Receipt>, key: &SecretKey) -> Self {
        let receipt = serde_json::to_string(&receipt).expect("a receipt is plain data");
        let signature = key.sign(&signing_bytes(of, stamp, &receipt));
        Self { stamp, receipt, replica: key.public(), signature }
    }

    /// The command's receipt, if it has one and one of these `replicas` has signed it.
    pub fn verified_receipt(&self, of: &Subject, replicas: &[Key]) -> Option<Receipt> {
        let bytes = signing_bytes(of, self.stamp, &self.receipt);
        let is_good =
            replicas.contains(&self.replica) && self.replica.verifies(&bytes, &self.signature);
        is_good.then(|| self.unverified_receipt())?
    }

    pub(crate) fn unverified_receipt(&self) -> Option<Receipt> {
        serde_json::from_str(&self.receipt).ok()?
    }
}

fn signing_bytes(of: &Subject, stamp: Stamp, receipt: &str) -> Vec<u8> {
    encode_tagged(b"tidewater/outcome/1\0", &(of, stamp, receipt))
}

#[test]
fn a_signed_outcome_holds_only_for_its_command_its_text_and_a_listed_replica() {
    let replica = SecretKey::from_phrase("replica");
    let (signer, request) = (Key([1; 32]), RequestId([2; 16]));
    let command = CommandId { signer, request, deadline: Stamp(9), digest: Hash([3; 32]) };
    let of @ (deployment, ledger, _) = (DeploymentId([4; 16]), LedgerId(1), command);
    let receipt = Receipt { block: 7, stamp: Stamp(8), outcome: Err(Refusal::MarketBusy) };
    let (signed, listed) =
        (SignedOutcome::new(&of, Stamp(8), Some(&receipt), &replica), [replica.public()]);
    assert_eq!(signed.verified_receipt(&of, &listed), Some(receipt));
    assert_eq!(signed.verified_receipt(&of, &[signer]), None);
    for other in [
        (DeploymentId([5; 16]), ledger, command),
        (deployment, LedgerId(2), command),
        (deployment, ledger, CommandId { deadline: Stamp(1), ..command }),
        (deployment, ledger, CommandId { request: RequestId([5; 16]), ..command }),
        (deployment, ledger, CommandId { digest: Hash([5; 32]), ..command }),
    ] {
        assert_eq!(signed.verified_receipt(&other, &listed), None);
    }
    let receipt = signed.receipt.replace("market_busy", "not_allowed");
    assert_eq!(SignedOutcome { receipt, ..signed }.verified_receipt(&of, &listed), None);
}
