//! Who signed what. Checking every signature would cost the audit as many cores as a replica, so
//! unless asked to, it checks every operator command and a steady sample of the other commands and
//! certificates. It takes no attestation for a signature, and reads them only to say who lied.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::*;

use crate::commands::Accepted;
use crate::report::{Findings, require};

/// The sample: this many commands and this many certificates in each second of a ledger's stamps.
const SAMPLED_PER_SECOND: u32 = 50;

/// One ledger's keys.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Signers {
    deployment: DeploymentId,
    ledger: LedgerId,
    operators: KeySet,
    /// Every key set that the ledger has had, newest last.
    link_keys: Vec<KeySet>,
    commands: Sample,
    certificates: Sample,
    #[borsh(skip)]
    pub checks_all: bool,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Sample {
    second: u64,
    taken: u32,
}

impl Sample {
    fn takes(&mut self, stamp: Stamp) -> bool {
        let second = stamp.0 / Span::seconds(1).0;
        if second > self.second {
            *self = Sample { second, taken: 0 };
        }
        self.taken = self.taken.saturating_add(1);
        self.taken <= SAMPLED_PER_SECOND
    }
}

impl Signers {
    pub fn new(deployment: &Deployment, ledger: LedgerId) -> Self {
        let info = &deployment.ledgers[ledger.index()];
        Self {
            deployment: deployment.id,
            ledger,
            operators: info.operators,
            link_keys: vec![info.link_keys],
            commands: Sample::default(),
            certificates: Sample::default(),
            checks_all: false,
        }
    }

    /// Takes the keys of an exported state.
    pub fn import(&mut self, overview: &LedgerView) {
        self.operators = overview.operators;
        self.link_keys.extend(overview.links.iter().map(|link| link.own_keys));
    }

    /// Takes a set of link keys that a peer has accepted.
    pub fn learn(&mut self, keys: KeySet) {
        self.link_keys.push(keys);
    }

    /// Checks that a block's commands were meant for this ledger, and signed.
    pub fn check_commands(&mut self, accepted: &[Accepted], block: &Block, out: &mut Findings) {
        let mut taken = vec![];
        for (signed, _) in accepted {
            let Command { deployment, ledger, request, action, .. } = &signed.command;
            let addressed = (*deployment, *ledger) == (self.deployment, self.ledger);
            require!(
                out,
                addressed,
                Unauthorised,
                "request {request} was meant for another ledger"
            );
            if self.checks_all || action.operation().is_some() || self.commands.takes(block.stamp) {
                taken.push((signed, signed.command.signing_bytes()));
            }
        }
        let are_good = |commands: &[(&&Signed, Vec<u8>)]| {
            all_verify(commands.iter().flat_map(|(signed, bytes)| {
                signed.signers().map(|(key, signature)| (key, &bytes[..], signature))
            }))
        };
        let are_all_good = are_good(&taken);
        let attesters = if are_all_good { BTreeMap::new() } else { attesters_in(block) };
        for command in taken.chunks(1) {
            let Command { signer, request, .. } = &command[0].0.command;
            let good = are_all_good || are_good(command);
            let blame = attesters.get(&(*signer, request.0)).map_or("", String::as_str);
            require!(out, good, Unauthorised, "{signer} did not sign request {request}{blame}");
            out.count().signatures += 1;
        }
    }

    /// Checks that three operators were behind each operation, and follows changes of keys.
    pub fn check_operations(&mut self, accepted: &[Accepted], out: &mut Findings) {
        for (signed, _) in accepted {
            let Some(operation) = signed.command.action.operation() else { continue };
            let signed_by = |operator: &&Key| signed.signers().any(|(key, _)| key == **operator);
            let count = self.operators.0.iter().filter(signed_by).count();
            require!(out, count >= QUORUM, Unauthorised, "{count} operators signed {operation:?}");
            match operation {
                Operation::SetOperators { operators } => self.operators = *operators,
                Operation::RotateKeys { keys } => self.link_keys.push(*keys),
                Operation::RewindLink { rewind } => self.link_keys.push(rewind.own_keys),
                Operation::RepairLink { repair } => self.link_keys.push(repair.own_keys),
                _ => {}
            }
        }
    }

    /// Checks that three keys of one of this ledger's sets signed.
    pub fn check_certificate(&mut self, certificate: &Certificate, out: &mut Findings) {
        let Certificate { checkpoint, attestations } = certificate;
        let is_routine = !self.checks_all && checkpoint.next_keys.is_none();
        if is_routine && !self.certificates.takes(checkpoint.stamp) {
            return;
        }
        let bytes = checkpoint.signing_bytes();
        let has_quorum = |keys: &KeySet| {
            let signed = |(seat, key): &(usize, &Key)| {
                let mut theirs = attestations.iter().filter(|it| it.replica.index() == *seat);
                theirs.any(|it| key.verifies(&bytes, &it.signature))
            };
            keys.0.iter().enumerate().filter(signed).count() >= QUORUM
        };
        let is_final = self.link_keys.iter().rev().any(has_quorum);
        let block = checkpoint.block;
        require!(
            out,
            is_final,
            FalseCheckpoint,
            "block {block}'s checkpoint lacks three signatures"
        );
        out.count().signatures += 1;
    }
}

/// For each attested request of a block, the words that name its attesters.
fn attesters_in(block: &Block) -> BTreeMap<(Key, [u8; 16]), String> {
    let attested = Sifted::new(block.commands.clone(), &block.attested).verdicts;
    let name = |it: Attester| format!("replica {} ({})", it.replica.0, it.identity);
    let blame = |it: Verified| {
        let ([first, second], command) = (it.attesters()?.map(name), it.command());
        Some((
            (command.signer, command.request.0),
            format!(", which {first} and {second} attested"),
        ))
    };
    attested.into_iter().flatten().filter_map(blame).collect()
}
