//! A state with its signatures, and the keys that they must be under.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use link::Signers;
use wire::{Attestation, Certificate, Deployment, Key, KeySet, LedgerId, Signed, Span, Stamp};

use crate::records::trees_of;
use crate::{Fault, Record, State, read_tree};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedState {
    pub state: State,
    /// Three, in rising order of replica.
    pub attestations: Vec<Attestation>,
    pub lineage: Lineage,
}

/// What leads from the deployment file to the keys of one of a ledger's links.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The ledger at the link's other end.
    pub peer: LedgerId,
    /// If the link has been repaired: each change of operators before its last repair, and then that.
    pub repair: Vec<Signed>,
    /// One for each epoch since.
    pub handovers: Vec<Certificate>,
}

/// A certified state, with none of its trees or with each of them, whole or pruned.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateProof {
    pub certified: CertifiedState,
    pub trees: Vec<Bytes>,
}

/// A state that three keys signed which the ledger has had at some time. Only its peers' states, or
/// later keys that are known, can show that they have been retired.
pub struct Authentic<'a> {
    state: &'a State,
    lineage: &'a Lineage,
    /// Oldest first. The last ones signed.
    signers: Vec<Signers>,
    /// Whether those begin with the founding keys, and not with a repair's or an added link's.
    is_from_founding: bool,
    stale_after: Span,
}

impl CertifiedState {
    pub fn verify(
        &self,
        deployment: &Deployment,
        ledger: LedgerId,
    ) -> Result<Authentic<'_>, Fault> {
        let Self { state, attestations, lineage } = self;
        if (state.deployment, state.ledger) != (deployment.id, ledger) {
            return Err(Fault::Misaddressed);
        }
        let signers = lineage.follow(deployment, ledger).ok_or(Fault::BrokenLineage(ledger))?;
        let is_from_founding = signers[0] == Signers::founding(deployment, ledger);
        let stale_after = deployment.protocol.stale_after;
        let authentic = Authentic { state, lineage, signers, is_from_founding, stale_after };
        let bytes = State::signing_bytes(state.hash());
        match link::is_quorum(&bytes, attestations, &authentic.signers().keys) {
            true => Ok(authentic),
            false => Err(Fault::NoQuorum(ledger)),
        }
    }
}

impl Lineage {
    fn follow(&self, deployment: &Deployment, ledger: LedgerId) -> Option<Vec<Signers>> {
        let mut last = Signers::of_link(deployment, (ledger, self.peer), &self.repair).ok()?;
        let mut all = vec![last];
        for handover in &self.handovers {
            last = last.next(handover).ok()?;
            all.push(last);
        }
        Some(all)
    }
}

impl<'a> Authentic<'a> {
    pub fn state(&self) -> &'a State {
        self.state
    }

    pub fn signers(&self) -> Signers {
        *self.signers.last().expect("a lineage has a start")
    }

    /// The ledger at the other end of the link whose epochs its lineage counts.
    pub fn peer(&self) -> LedgerId {
        self.lineage.peer
    }

    pub fn is_from_founding(&self) -> bool {
        self.is_from_founding
    }

    /// Whether the ledger was restored after `time`, and its operators signed the repair that its
    /// lineage begins with for a deadline after it.
    pub fn is_repaired_after_restore(&self, time: Stamp) -> bool {
        let deadline = self.lineage.repair.last().map(|it| it.command.deadline);
        self.state.restored.min(deadline) > Some(time)
    }

    /// The keys that handed over to those that signed, oldest first.
    pub fn predecessors(&self) -> impl Iterator<Item = KeySet> {
        self.signers[..self.signers.len() - 1].iter().map(|it| it.keys)
    }

    /// Whether `keys` signed it, or handed over to those that did.
    pub fn descends_from(&self, keys: &KeySet) -> bool {
        self.signers.iter().any(|it| it.keys == *keys)
    }

    /// A time when its keys had not been retired, if a linked ledger had news of it that was no older
    /// than `lag_max`. Only the witness's own clock counts, since a forger chooses this state's date.
    ///
    /// A frozen link's end says nothing either way, since it may have been frozen for their theft. Nor
    /// do the other keys of a witness that this ledger has cut off, or while only one of them has made
    /// a repair. A witness whose link is dark may have keys from before another link's lineage begins.
    /// A forger gains no more from saying so than from leaving that witness out.
    pub fn confirmed_at(&self, witness: &Authentic, lag_max: Span) -> Result<Option<Stamp>, Fault> {
        let (ledger, witness) = (self.state.ledger, witness.state);
        let own = self.state.link(witness.ledger);
        let is_lineage_whole = self.is_from_founding || self.peer() == witness.ledger;
        match witness.link(ledger).filter(|link| !link.frozen) {
            None => Ok(None),
            Some(link) if self.descends_from(&link.peer_keys) => {
                let lag = link.lag.filter(|lag| *lag <= lag_max);
                Ok(lag.map(|lag| Stamp(witness.time().0.saturating_sub(lag.0))))
            }
            Some(link) if own.is_some_and(|it| it.frozen || it.lane_epoch != link.lane_epoch) => {
                Ok(None)
            }
            Some(link) if !is_lineage_whole && link.lag.is_none_or(|it| it > self.stale_after) => {
                Ok(None)
            }
            Some(_) => Err(Fault::RetiredKeys { ledger, witness: witness.ledger }),
        }
    }

    /// All of `owner`'s records in each of its `trees`, or with no owner all records.
    pub fn records<'t>(
        &self,
        trees: &'t [Bytes],
        owner: Option<&Key>,
    ) -> Result<Vec<Vec<Record<'t>>>, Fault> {
        if [trees.len(), self.state.roots.len()] != [trees_of(self.state.ledger); 2] {
            return Err(Fault::Incomplete);
        }
        trees.iter().zip(&self.state.roots).map(|(it, root)| read_tree(it, *root, owner)).collect()
    }
}
