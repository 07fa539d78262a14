//! Where a ledger's replicas are now, for a client that can reach none of those in its file.

use crate::derives::*;
use crate::*;

/// What one replica says, under its link key, to the replicas of a linked ledger. They keep it for
/// whoever asks. The `link` crate checks its signature, and they vouch that its key is not retired.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notice {
    pub body: NoticeBody,
    pub signer: Attestation,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoticeBody {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub replicas: Vec<ReplicaInfo>,
    /// From the founding keys to the set that signs this.
    pub handovers: Vec<Certificate>,
}

impl NoticeBody {
    /// The bytes that a replica signs.
    pub fn signing_bytes(&self) -> Vec<u8> {
        encode_tagged(b"tidewater/notice/1\0", self)
    }
}
