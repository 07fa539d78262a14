//! One ledger's end of a link: receiving, checkpointing, freezing and repair.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{
    BlockInfo, Bound, Certificate, Checkpoint, Deployment, Frontier, KeySet, LaneRewind, LaneView,
    LedgerId, LinkView, Payload, Proof, ProofFault, Protocol, RUN_MESSAGES_MIN, Refusal, Rewind,
    Stamp, Version, lanes_from,
};

use crate::bound::HeightBound;
use crate::certificate::CheckedProof;
use crate::lane::Lane;
use crate::light_client::LightClient;
use crate::merkle::Tree;
use crate::outbox::{Outbox, Unsigned};

/// A repair may not name an epoch or a position so high that counting on from it could overflow.
const REPAIR_EPOCH_MAX: u32 = u32::MAX / 2;
const REPAIR_POSITION_MAX: u64 = u64::MAX / 2;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Link {
    protocol: Protocol,
    outbox: Outbox,
    inbox: LightClient,
    bound: HeightBound,
    /// The evidence, if the peer has signed for something that this ledger never sent.
    frozen: Option<Arc<Certificate>>,
    /// The stamp of the last checkpoint, and what else would have to change to call for another.
    last_checkpoint: Option<(Stamp, Occasion)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Occasion {
    sent: u64,
    epoch: u32,
    term: u64,
    echo_term: Option<u64>,
}

/// What a proof in a committed block did.
#[derive(Debug, PartialEq, Eq)]
pub enum Received<'a> {
    /// These messages, of which there may be none, now follow `before` in their lane.
    Messages { before: Frontier, messages: &'a [Payload] },
    /// It contradicted this ledger's own lanes, and the link is now frozen.
    Contradiction,
}

impl Link {
    /// `own`'s end of its link with `peer`, at founding.
    pub fn new(deployment: &Deployment, own: LedgerId, peer: LedgerId) -> Self {
        Self {
            protocol: deployment.protocol,
            outbox: Outbox::new(deployment.ledgers[own.index()].link_keys, lanes_from(own)),
            inbox: LightClient::new(deployment, peer, own),
            bound: HeightBound::default(),
            frozen: None,
            last_checkpoint: None,
        }
    }

    pub fn peer(&self) -> LedgerId {
        self.inbox.source
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// A leader clones this at the start of its term, and after a repair, as the `proposed` that
    /// it passes to [`wants`](Self::wants) and [`admit`](Self::admit).
    pub fn inbox(&self) -> &LightClient {
        &self.inbox
    }

    /// Whether a relay's proof is worth checking the signatures of, counting what is `proposed`.
    pub fn wants(&self, proposed: &LightClient, proof: &Proof) -> Result<bool, ProofFault> {
        self.require_thawed()?;
        require_version(proof, Version::CURRENT)?;
        proposed.check_shape(proof)?;
        let (checkpoint, run) = (&proof.certificate.checkpoint, &proof.run);
        let reaches = run.end() == checkpoint.lanes[usize::from(run.lane)].size;
        if !reaches && (1..RUN_MESSAGES_MIN).contains(&run.messages.len()) {
            return Err(ProofFault::ShortRun);
        }
        match proposed.is_news(proof) {
            Ok(true) => Ok(true),
            _ if self.outbox.is_contradicted_by(checkpoint) => Ok(true),
            verdict => verdict,
        }
    }

    /// Checks a proof in full and advances `proposed`. What it returns belongs in the next block,
    /// and has been cut down to what is new, so that nothing unchecked enters the log.
    pub fn admit(
        &self,
        proposed: &mut LightClient,
        checked: CheckedProof,
    ) -> Result<Option<CheckedProof>, ProofFault> {
        if !self.wants(proposed, checked.proof())? {
            return Ok(None);
        }
        // Before the run is hashed, so that a forgery costs no more, and cannot pass for evidence.
        checked.require_quorum(proposed.keys())?;
        let new = proposed.unapplied(checked.proof()).map(<[_]>::len);
        let checked = checked.cut_to(new.unwrap_or(0)).hashed();
        let checkpoint = &checked.proof().certificate.checkpoint;
        match new.and_then(|_| proposed.accept(proposed.authenticate(&checked)?).map(drop)) {
            Ok(()) => Ok(Some(checked)),
            Err(_) if self.outbox.is_contradicted_by(checkpoint) => {
                Ok(Some(checked.without_messages()))
            }
            Err(fault) => Err(fault),
        }
    }

    /// Applies a proof from the block `now`. A fault changes nothing.
    pub fn receive<'a>(
        &mut self,
        checked: &'a CheckedProof,
        now: &BlockInfo,
        version: Version,
    ) -> Result<Received<'a>, ProofFault> {
        self.require_thawed()?;
        require_version(checked.proof(), version)?;
        let authentic = self.inbox.authenticate(checked)?;
        let Proof { certificate, run } = checked.proof();
        let checkpoint = &certificate.checkpoint;
        if self.outbox.is_contradicted_by(checkpoint) {
            self.frozen = Some(Arc::new(certificate.clone()));
            return Ok(Received::Contradiction);
        }
        let before = self.inbox.lanes[usize::from(run.lane)].frontier().clone();
        let accepted = self.inbox.accept(authentic)?;
        self.outbox.prune_to(checkpoint);
        self.bound.see(checkpoint);
        if accepted.is_newest {
            self.bound.complete(checkpoint, now, &self.protocol);
        }
        Ok(Received::Messages { before, messages: accepted.messages })
    }

    /// Appends a message to a lane, and returns its position.
    pub fn send(&mut self, lane: u8, message: Payload) -> u64 {
        self.outbox.push(lane, message)
    }

    /// What is known of the peer's height at the block `now`.
    pub fn bound(&self, now: &BlockInfo) -> Bound {
        let bound = self.bound.at(now, &self.protocol);
        Bound { fresh: bound.fresh && self.frozen.is_none(), ..bound }
    }

    /// Ends the block `now`, and returns its checkpoint if it gets one.
    pub fn finish_block(&mut self, now: &BlockInfo, version: Version) -> Option<Unsigned> {
        // A handover is made in the middle of its block, but like any checkpoint describes the end.
        for waiting in 0..self.outbox.unsigned_handovers.len() {
            if self.outbox.unsigned_handovers[waiting].checkpoint.block == now.number {
                self.outbox.unsigned_handovers[waiting].checkpoint.lanes = self.outbox.heads();
            }
        }
        let occasion = Occasion {
            sent: self.outbox.lanes.iter().map(Lane::size).sum(),
            epoch: self.outbox.epoch,
            term: now.term,
            echo_term: self.inbox.echo().map(|echo| echo.term),
        };
        let due = self.last_checkpoint.is_none_or(|(stamp, last)| {
            last != occasion || now.stamp.since(stamp) >= self.protocol.pace
        });
        due.then(|| {
            self.last_checkpoint = Some((now.stamp, occasion));
            self.checkpoint(now, version, None)
        })
    }

    /// Starts signing with `keys`. The old ones still have to sign the handover.
    pub fn rotate(&mut self, keys: KeySet, now: &BlockInfo, version: Version) {
        let handover = self.checkpoint(now, version, Some(keys));
        self.outbox.unsigned_handovers.push(handover);
        self.outbox.epoch += 1;
        self.outbox.keys = keys;
    }

    /// Keeps a signed handover of this ledger's keys, and ignores any other certificate.
    pub fn keep_handover(&mut self, certificate: &Certificate) {
        self.outbox.keep_handover(certificate);
    }

    /// Gives both directions new keys and restarts them from the points that both sides agree on.
    pub fn repair(&mut self, repair: &Rewind) -> Result<(), Refusal> {
        repair.own_keys.check()?;
        repair.peer_keys.check()?;
        let used = self.outbox.epoch.max(self.inbox.epoch);
        Refusal::unless(
            used < repair.epoch && repair.epoch <= REPAIR_EPOCH_MAX,
            format_args!("the epoch must be above {used}"),
        )?;
        Refusal::unless(
            repair.own_keys != self.outbox.keys && repair.peer_keys != self.inbox.keys,
            "both directions need new keys",
        )?;
        Refusal::unless(
            repair.inbound.len() == self.inbox.lanes.len()
                && repair.outbound.len() == self.outbox.lanes.len(),
            "the repair must name every lane once",
        )?;
        let inbound = (self.inbox.lanes.iter().zip(&repair.inbound))
            .map(|(tree, to)| to.as_ref().map_or_else(|| Ok(tree.clone()), agreed_tree))
            .collect::<Result<_, _>>()?;
        let outbound = self.outbox.lanes.iter().zip(&repair.outbound);
        self.outbox.lanes = outbound
            .map(|(lane, to)| to.as_ref().map_or_else(|| Ok(lane.clone()), |to| rewind(lane, to)))
            .collect::<Result<_, _>>()?;
        (self.outbox.epoch, self.outbox.keys) = (repair.epoch, repair.own_keys);
        (self.inbox.epoch, self.inbox.keys) = (repair.epoch, repair.peer_keys);
        (self.inbox.lanes, self.inbox.newest) = (inbound, None);
        self.outbox.unsigned_handovers.clear();
        self.bound.forget_proven();
        self.frozen = None;
        Ok(())
    }

    pub fn view(&self, now: &BlockInfo) -> LinkView {
        let at_venue = self.inbox.destination == LedgerId::VENUE;
        let lane_view = |lane: &Lane| LaneView {
            sent: lane.size(),
            acknowledged: lane.pruned(),
            oldest_age: None,
        };
        LinkView {
            peer: self.peer(),
            own_epoch: self.outbox.epoch,
            own_keys: self.outbox.keys,
            peer_epoch: self.inbox.epoch,
            peer_keys: self.inbox.keys,
            outbound: self.outbox.lanes.iter().map(lane_view).collect(),
            inbound: self.inbox.lanes.iter().map(|tree| tree.frontier().clone()).collect(),
            lag: self.bound.lag(now).filter(|_| at_venue),
            bound: at_venue.then(|| self.bound(now)),
            frozen: self.frozen.as_deref().cloned().map(|it| wire::Freeze {
                cause: wire::FreezeCause::Contradiction,
                evidence: Some(it),
            }),
            restating: false,
            lane_epoch: 0,
        }
    }

    fn require_thawed(&self) -> Result<(), ProofFault> {
        if self.frozen.is_some() { Err(ProofFault::Frozen) } else { Ok(()) }
    }

    fn checkpoint(&self, now: &BlockInfo, version: Version, next_keys: Option<KeySet>) -> Unsigned {
        let checkpoint = Checkpoint {
            version,
            deployment: self.inbox.deployment,
            source: self.inbox.destination,
            destination: self.peer(),
            epoch: self.outbox.epoch,
            next_keys,
            block: now.number,
            height: now.height,
            term: now.term,
            stamp: now.stamp,
            lanes: self.outbox.heads(),
            cursors: self.inbox.lanes.iter().map(Tree::head).collect(),
            echo: self.inbox.echo(),
            lane_epoch: 0,
            frozen: false,
        };
        Unsigned { checkpoint, keys: self.outbox.keys }
    }
}

/// Refuses a checkpoint from before `version`, unless it is a handover, which is kept for good.
fn require_version(proof: &Proof, version: Version) -> Result<(), ProofFault> {
    let checkpoint = &proof.certificate.checkpoint;
    let is_usable = checkpoint.version >= version || checkpoint.next_keys.is_some();
    if is_usable { Ok(()) } else { Err(ProofFault::OldVersion) }
}

fn agreed_tree(agreed: &Frontier) -> Result<Tree, Refusal> {
    let tree = Tree::try_from(agreed.clone()).ok().filter(|it| it.size() <= REPAIR_POSITION_MAX);
    tree.ok_or_else(|| Refusal::invalid("an agreed point's roots do not fit its size"))
}

/// `lane` with its pruned messages put back from the agreed point on, if that point is its own.
fn rewind(lane: &Lane, repair: &LaneRewind) -> Result<Lane, Refusal> {
    let agreed = agreed_tree(&repair.agreed)?;
    let own = lane.tree_at(agreed.size());
    let rewound = match own {
        Some(_) => lane.clone(),
        None => Lane::resume(agreed.clone(), repair.pruned.iter().chain(lane.messages()).cloned()),
    };
    Refusal::unless(
        rewound.head() == lane.head() && own.is_none_or(|own| own == agreed),
        "the agreed point and the pruned messages do not lead to what this ledger sent",
    )?;
    Ok(rewound)
}
