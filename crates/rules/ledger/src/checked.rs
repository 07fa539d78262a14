//! A block with its signatures checked, which is the only kind that a ledger executes.

use link::{CheckedProof, Link};
use wire::{
    AttestedBatch, Block, Certificate, Downtime, Height, LogEntry, Refusal, Sifted, Span, Stamp,
    Verified, Verifier, Version,
};

/// The costly part of a block's checking needs no state, so it can be done early and in parallel.
#[derive(Clone, Debug, Default)]
pub struct CheckedBlock {
    pub version: Version,
    pub stamp: Stamp,
    pub height: Height,
    pub allowance: u32,
    pub clock_offset: Span,
    pub downtime: Downtime,
    pub handovers: Vec<Certificate>,
    pub proofs: Vec<CheckedProof>,
    pub commands: Vec<Result<Verified, Refusal>>,
}

impl CheckedBlock {
    /// Checks `block`'s signatures and hashes its runs. `links` may be from any earlier block: a
    /// proof under keys that they do not have yet is checked when it is executed.
    pub fn check(mut block: Block, links: &[Link]) -> Self {
        let commands = Sifted::new(std::mem::take(&mut block.commands), &block.attested);
        Self::check_proofs(block, commands.check_rest(), links, &mut Verifier::default())
    }

    /// The same, for a block whose `commands` have been taken out and checked.
    pub fn check_proofs(
        block: Block,
        commands: Vec<Result<Verified, Refusal>>,
        links: &[Link],
        verifier: &mut Verifier,
    ) -> Self {
        let mut proofs: Vec<CheckedProof> = Vec::with_capacity(block.proofs.len());
        for proof in block.proofs {
            let source = proof.certificate.checkpoint.source;
            let keys = links.iter().find(|link| link.peer() == source).map(|it| it.inbox().keys());
            let checked = match keys {
                Some(keys) => CheckedProof::check_after(proof, keys, proofs.last(), verifier),
                None => CheckedProof::unchecked(proof),
            };
            proofs.push(checked.hashed());
        }
        Self {
            version: block.version,
            stamp: block.stamp,
            height: block.height,
            allowance: block.allowance,
            clock_offset: block.clock_offset,
            downtime: block.downtime,
            handovers: block.handovers,
            proofs,
            commands,
        }
    }

    /// The entry that proposes this block, made without copying its parts.
    pub fn to_entry(&self) -> LogEntry {
        let Self { version, stamp, height, allowance, clock_offset, downtime, .. } = *self;
        LogEntry::new(&Block {
            version,
            stamp,
            height,
            allowance,
            clock_offset,
            downtime,
            handovers: self.handovers.clone(),
            proofs: self.proofs.iter().map(CheckedProof::proof).collect(),
            commands: self.commands.iter().flatten().map(Verified::signed).collect(),
            attested: AttestedBatch::covering(self.commands.iter().flatten()),
        })
    }
}
