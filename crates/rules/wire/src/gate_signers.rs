//! What lets a gate's signers, and their operators, check on one another.

use crate::derives::*;
use crate::*;

/// A signer with nothing to report sends an empty report this often.
pub const GATE_HEARTBEAT: Span = Span::seconds(60);
/// A signer is silent once it has not been heard for this long, which allows for a restart.
pub const GATE_SILENCE: Span = Span::seconds(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateSigner {
    pub signer: Key,
    /// When it last sent a report that followed the cursor, or else when the terms were set.
    pub heard_at: Stamp,
}

impl GateView {
    /// `now` is by the ledger's clock.
    pub fn silent_signers(&self, now: Stamp) -> Vec<Key> {
        // A lone signer need not send empty reports, and a vault's send none before it opens.
        let latest = match self.heard.len() > 1 && self.progress.cursor > 0 {
            true => now,
            false => self.heard.iter().map(|it| it.heard_at).max().unwrap_or_default(),
        };
        let silent = self.heard.iter().filter(|it| latest.since(it.heard_at) > GATE_SILENCE);
        silent.map(|it| it.signer).collect()
    }
}

impl GateItem {
    /// The gate's `digest` once this item has followed those that made `digest`. It starts as zeros, and
    /// does not depend on how the log was cut into reports. Calls are no part of the log.
    pub fn extend(&self, digest: Hash) -> Hash {
        match self {
            Self::Call { .. } => digest,
            _ => Hash::of(&[&digest.0, &encode_tagged(b"tidewater/gate-item/1\0", self)]),
        }
    }
}
