//! Batches of trades whose signatures two replicas have checked, so that the other three need not.
//!
//! A batch names its attesters' keys, so it can be checked with no state. Whether those keys hold
//! their seats is for the ledger to say, when it executes the block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

/// A batch's two signatures cost about as much to check as this many commands.
const PRESENT_MIN: usize = 4;
/// A block that has less than one in this many of a batch's members leaves the batch out. The
/// hashes of the others would be longer than its own commands.
const PRESENT_SHARE_MIN: usize = 8;

/// One holder of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attester {
    pub replica: ReplicaId,
    pub generation: u64,
    pub identity: Key,
}

/// Two replicas' statements that each member has a good signature.
///
/// A block lists the members as [`Member`]s. Elsewhere each is its [`Verified::attested_hash`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedBatch<M = Member> {
    pub members: Vec<M>,
    pub signatures: [(Attester, Signature); 2],
}

/// Senders take turns at blocks, so one batch may be spread over several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Member {
    /// The command at this place in the block.
    Present(u32),
    Absent(Hash),
}

/// A command's place in an attested batch.
#[derive(Clone, Debug)]
pub(crate) struct Membership {
    batch: Arc<AttestedBatch<Hash>>,
    index: usize,
}

impl Attester {
    pub fn new(replica: ReplicaId, holder: &ReplicaInfo) -> Self {
        Self { replica, generation: holder.generation, identity: holder.identity }
    }

    /// Attests the commands that have these hashes. `identity` is this attester's secret.
    pub fn sign(self, identity: &SecretKey, members: &[Hash]) -> (Self, Signature) {
        (self, identity.sign(&self.signing_bytes(root(members))))
    }

    fn signing_bytes(&self, root: Hash) -> Vec<u8> {
        encode_tagged(b"tidewater/attested-batch/1\0", &(self, root))
    }
}

/// Refuses unless the seats' `holders` have these `identities`, in order.
pub fn require_holders(holders: &[ReplicaInfo], identities: &KeySet) -> Result<(), Refusal> {
    holders.iter().zip(identities.0).enumerate().try_for_each(|(seat, (holder, named))| {
        let held = holder.identity;
        Refusal::unless(
            held == named,
            format_args!("replica {seat} is {held}, not {named}; check the order, or replace it"),
        )
    })
}

fn root(members: &[Hash]) -> Hash {
    let mut bytes = Vec::with_capacity(size_of::<u32>() + size_of_val(members));
    append(members, &mut bytes);
    Hash::of(&[&bytes])
}

impl AttestedBatch<Hash> {
    /// Whether two different replicas have signed each. A block's batches share their few keys, so
    /// together they cost little more than one.
    fn are_signed<'a>(
        batches: impl IntoIterator<Item = &'a Self>,
        verifier: &mut Verifier,
    ) -> bool {
        let mut signed = vec![];
        for batch in batches {
            let ([(first, _), (second, _)], root) = (batch.signatures, root(&batch.members));
            if first.replica == second.replica || first.identity == second.identity {
                return false;
            }
            signed
                .extend(batch.signatures.map(|(by, it)| (by.identity, by.signing_bytes(root), it)));
        }
        verifier.all_verify(signed.iter().map(|(key, bytes, it)| (*key, &bytes[..], *it)))
    }

    /// The members of the batch that these `good` commands make.
    pub fn members_of<'a>(good: impl IntoIterator<Item = &'a Verified>) -> Vec<Hash> {
        let trades = good.into_iter().filter(|it| it.signed().may_be_attested());
        trades.map(Verified::attested_hash).collect()
    }

    /// Marks its members among the same `good` commands.
    pub fn attach<'a>(self, good: impl IntoIterator<Item = &'a mut Verified>) {
        let batch = Arc::new(self);
        let trades = good.into_iter().filter(|it| it.signed().may_be_attested());
        for (index, command) in trades.enumerate() {
            command.membership = Some(Membership { batch: batch.clone(), index });
        }
    }
}

impl AttestedBatch {
    /// The batches that are worth logging with a block of these `commands`.
    pub fn covering<'a>(commands: impl IntoIterator<Item = &'a Verified>) -> Vec<Self> {
        let mut batches: Vec<(&Arc<AttestedBatch<Hash>>, Self)> = vec![];
        for (place, command) in (0..).zip(commands) {
            let Some(Membership { batch, index }) = &command.membership else { continue };
            let known = batches.iter().rposition(|(it, _)| Arc::ptr_eq(it, batch));
            let known = known.unwrap_or_else(|| {
                let members = batch.members.iter().copied().map(Member::Absent).collect();
                batches.push((batch, Self { members, signatures: batch.signatures }));
                batches.len() - 1
            });
            batches[known].1.members[*index] = Member::Present(place);
        }
        batches.into_iter().map(|(_, logged)| logged).filter(Self::is_worth_logging).collect()
    }

    fn is_worth_logging(&self) -> bool {
        self.present_count() >= PRESENT_MIN.max(self.members.len() / PRESENT_SHARE_MIN)
    }

    /// How many of its members are in the block.
    pub fn present_count(&self) -> usize {
        self.present().count()
    }

    /// Each member that is in the block: its index in the batch, and its place in the block.
    fn present(&self) -> impl Iterator<Item = (usize, usize)> {
        self.members.iter().enumerate().filter_map(|(index, member)| match *member {
            Member::Present(place) => Some((index, place as usize)),
            Member::Absent(_) => None,
        })
    }

    /// The batch as it was signed, unless it names a place that has no hash.
    fn resolve(&self, hashes: &[Option<Hash>]) -> Option<AttestedBatch<Hash>> {
        let mut members = Vec::with_capacity(self.members.len());
        for member in &self.members {
            members.push(match *member {
                Member::Present(place) => (*hashes.get(place as usize)?)?,
                Member::Absent(hash) => hash,
            });
        }
        Some(AttestedBatch { members, signatures: self.signatures })
    }
}

/// A block's commands, sorted by whether their own signatures must be checked.
pub struct Sifted {
    /// One for each command. It counts as badly signed until it is shown not to be.
    pub verdicts: Vec<Result<Verified, Refusal>>,
    /// Those that no good batch has, each with its place in the block.
    pub unattested: Vec<(usize, Signed)>,
}

impl Sifted {
    /// A batch with any fault is ignored, so it can never cause a refusal.
    pub fn new(commands: Vec<Signed>, batches: &[AttestedBatch]) -> Self {
        Self::with(commands, batches, &mut Verifier::default())
    }

    pub fn with(commands: Vec<Signed>, batches: &[AttestedBatch], verifier: &mut Verifier) -> Self {
        let mut is_listed = vec![false; commands.len()];
        for (_, place) in batches.iter().flat_map(AttestedBatch::present) {
            is_listed.get_mut(place).into_iter().for_each(|it| *it = true);
        }
        let (mut verdicts, mut unattested) = (Vec::with_capacity(commands.len()), vec![]);
        let mut bytes = vec![];
        for (place, signed) in commands.into_iter().enumerate() {
            if is_listed[place] && signed.may_be_attested() {
                bytes.clear();
                signed.command.append_signing_bytes(&mut bytes);
                verdicts.push(Ok(Verified::new(signed, &bytes)));
            } else {
                verdicts.push(Err(Refusal::BadSignature));
                unattested.push((place, signed));
            }
        }

        let hashes = verdicts.iter().map(|it| it.as_ref().ok().map(Verified::attested_hash));
        let hashes = Vec::from_iter(hashes);
        let resolved = Vec::from_iter(batches.iter().map(|it| it.resolve(&hashes)));
        let are_all_signed = AttestedBatch::are_signed(resolved.iter().flatten(), verifier);
        for (logged, batch) in batches.iter().zip(resolved) {
            let signed =
                batch.filter(|it| are_all_signed || AttestedBatch::are_signed([it], verifier));
            let Some(batch) = signed.map(Arc::new) else { continue };
            for (index, place) in logged.present() {
                let command = verdicts[place].as_mut().expect("it has a hash");
                command.membership = Some(Membership { batch: batch.clone(), index });
            }
        }

        for (place, verdict) in verdicts.iter_mut().enumerate() {
            if verdict.as_ref().is_ok_and(|it| it.membership.is_none()) {
                let listed = std::mem::replace(verdict, Err(Refusal::BadSignature));
                unattested.extend(listed.map(|it| (place, it.into_signed())));
            }
        }
        Self { verdicts, unattested }
    }

    /// Checks the unattested commands, and returns every verdict.
    pub fn check_rest(self) -> Vec<Result<Verified, Refusal>> {
        let Self { mut verdicts, unattested } = self;
        let (places, commands): (Vec<_>, Vec<_>) = unattested.into_iter().unzip();
        for (place, verdict) in places.into_iter().zip(Verified::check_all(commands)) {
            verdicts[place] = verdict;
        }
        verdicts
    }
}

impl Signed {
    /// Only trades may. Every replica checks whatever pays out, sets a price or changes a key.
    pub fn may_be_attested(&self) -> bool {
        matches!(self.command.action, Action::Trade { .. }) && self.check_size().is_ok()
    }
}

impl Verified {
    /// What stands for it in a batch. It covers the signature, or a leader alone could log one that
    /// fails the audit.
    pub fn attested_hash(&self) -> Hash {
        Hash::of(&[&self.digest().0, &self.signed().signature.0])
    }

    /// The replicas on whose word it is taken, if any.
    pub fn attesters(&self) -> Option<[Attester; 2]> {
        self.membership.as_ref().map(|it| it.batch.signatures.map(|(attester, _)| attester))
    }

    /// Checks its own signature after all, if it was attested by anyone who is not `trusted`.
    pub fn require_genuine(&self, trusted: &[Attester]) -> Result<(), Refusal> {
        let Signed { command, signature, .. } = self.signed();
        let is_good = self.attesters().iter().flatten().all(|it| trusted.contains(it))
            || command.signer.verifies(&command.signing_bytes(), signature);
        if is_good { Ok(()) } else { Err(Refusal::BadSignature) }
    }
}
