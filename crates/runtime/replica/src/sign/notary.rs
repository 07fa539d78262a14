//! Signs the checkpoints of executed blocks, and gathers three signatures into certificates.
//!
//! Any replica can gather them and serve proofs, and [`Audience`] says which do. A key handover is
//! signed again every `pace` until its certificate has committed, so no crash can lose it.

use std::collections::BTreeMap;
use std::sync::Arc;

use link::{Link, Outbox, Unsigned};
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;
use wire::{Attestation, Certificate, KEYS, LedgerId, ReplicaId, Stamp};

use super::audience::{Audience, Round, round_of};
use super::keys::Keys;
use super::tally::{Name, Tally, name_of};
use crate::execute::{Executed, Head};
use crate::lead;
use crate::metrics::Stage;
use crate::node::Node;
use crate::peers::{Note, Signing};

/// A link's newest final checkpoint, and the messages that it proves.
pub struct Final {
    pub certificate: Certificate,
    links: Arc<[Link]>,
}

impl Final {
    pub fn outbox(&self) -> &Outbox {
        let destination = self.certificate.checkpoint.destination;
        let link = self.links.iter().find(|link| link.peer() == destination);
        link.expect("a checkpoint is of one of its ledger's links").outbox()
    }
}

/// By destination. It grows when the venue adds a ledger.
pub type Finals = Arc<Mutex<BTreeMap<LedgerId, watch::Receiver<Option<Arc<Final>>>>>>;

/// The last block that every link has a certificate of, or of a later one. A link that is silent
/// after a restore needs none, and nor does a retired ledger's.
pub fn certified_block(finals: &Finals, head: &Head) -> u64 {
    let block = |newest: &watch::Receiver<Option<Arc<Final>>>| {
        newest.borrow().as_ref().map_or(0, |it| it.certificate.checkpoint.block)
    };
    let finals = finals.lock();
    let links = head.links.iter().filter(|link| !link.is_silent() && !link.is_retired());
    links.map(|link| finals.get(&link.peer()).map_or(0, block)).min().unwrap_or(head.block.number)
}

pub struct Notary {
    node: Arc<Node>,
    pub keys: Keys,
    pub audience: Audience,
    links: BTreeMap<LedgerId, Gathering>,
    finals: Finals,
    handovers: Tally<()>,
    handovers_signed_at: Stamp,
    lead: UnboundedSender<lead::News>,
}

/// A checkpoint goes with the links after its block, and the time of its execution.
type Made = (Arc<[Link]>, u64);

#[derive(Default)]
struct Gathering {
    tally: Tally<Made>,
    /// That of the last certificate.
    round: Option<Round>,
    newest: watch::Sender<Option<Arc<Final>>>,
}

impl Notary {
    pub fn new(node: Arc<Node>, lead: UnboundedSender<lead::News>) -> Self {
        let peers = node.config.deployment.peers_of(node.config.ledger);
        let mut notary = Self {
            keys: Keys::new(&node.host, node.config.link_keys.clone(), node.metrics.clone()),
            audience: Audience::new(node.protocol().pace),
            links: BTreeMap::new(),
            finals: Finals::default(),
            handovers: Tally::default(),
            handovers_signed_at: Stamp::default(),
            node,
            lead,
        };
        peers.for_each(|peer| _ = notary.gathering(peer));
        notary
    }

    fn gathering(&mut self, peer: LedgerId) -> &mut Gathering {
        self.links.entry(peer).or_insert_with(|| {
            let gathering = Gathering::default();
            self.finals.lock().insert(peer, gathering.newest.subscribe());
            gathering
        })
    }

    pub fn finals(&self) -> Finals {
        self.finals.clone()
    }

    /// Forgets everything that came from the state so far.
    pub fn forget(&mut self) {
        for link in self.links.values_mut() {
            link.tally = Tally::default();
            link.newest.send_replace(None);
        }
        (self.handovers, self.handovers_signed_at) = Default::default();
    }

    pub async fn sign(&mut self, block: &Executed) {
        let head = &block.head;
        // Every term starts with checkpoints of its own, so a replayed log needs no signing.
        if self.node.require_sound().is_err() || head.block.term < self.node.status.borrow().term {
            return;
        }
        let has_led = self.node.status.borrow().leading == Some(head.block.term);
        if !has_led && !self.node.stamps.may_sign(head.position, head.block.stamp) {
            return;
        }
        let (mut signings, mut for_all) = (vec![], false);
        for unsigned in &block.checkpoints {
            let (checkpoint, name) = (&unsigned.checkpoint, name_of(&unsigned.checkpoint));
            let node = self.node.clone();
            let link = self.gathering(checkpoint.destination);
            let made = (head.links.clone(), head.executed_at);
            match link.tally.made(name, checkpoint.clone(), made) {
                Some(certified) => link.publish(&node, certified),
                None if link.tally.is_outdated(checkpoint.block) => {}
                None => signings.extend(self.signing(head, unsigned, name).await),
            }
        }
        let waiting: Vec<_> =
            head.links.iter().flat_map(|link| link.outbox().unsigned_handovers()).collect();
        if waiting.is_empty() {
            self.handovers_signed_at = Stamp::default();
        } else if head.block.stamp.since(self.handovers_signed_at) >= self.node.protocol().pace {
            (self.handovers_signed_at, for_all) = (head.block.stamp, true);
            for unsigned in waiting {
                let name = name_of(&unsigned.checkpoint);
                let certified = self.handovers.made(name, unsigned.checkpoint.clone(), ());
                self.offer(certified);
                signings.extend(self.signing(head, unsigned, name).await);
            }
        }
        self.ask_for_signatures();
        if !signings.is_empty() {
            self.share(Note::Signed(signings.clone()), for_all);
            signings.into_iter().for_each(|signing| self.count(self.node.config.replica, signing));
        }
    }

    fn share(&self, note: Note, for_all: bool) {
        let (leader, now) = (self.node.leader(), self.node.now());
        let peers = (0..KEYS as u8).map(ReplicaId).filter(|it| *it != self.node.config.replica);
        for peer in peers.filter(|peer| for_all || self.audience.includes(*peer, leader, now)) {
            note.send(&self.node, peer.0);
        }
    }

    fn ask_for_signatures(&mut self) {
        // One receiver is in `Finals`, and each stream of proofs has another.
        let has_readers = self.links.values().any(|link| link.newest.receiver_count() > 1);
        let follows = self.node.leader() != Some(self.node.config.replica);
        if has_readers && follows && self.audience.should_ask(self.node.now()) {
            Note::Gathering.broadcast(&self.node);
        }
    }

    pub fn count(&mut self, replica: ReplicaId, signing: Signing) {
        let attestation = Attestation { replica, signature: signing.signature };
        if signing.hands_over {
            let certified = self.handovers.signed(signing.name, attestation);
            self.offer(certified);
        } else if let Some(link) = self.links.get_mut(&signing.destination)
            && let Some(certified) = link.tally.signed(signing.name, attestation)
        {
            link.publish(&self.node, certified);
        }
    }

    /// Offers a handover's certificate for the log, in case this replica leads.
    fn offer(&self, certified: Option<(Certificate, ())>) {
        if let Some((certificate, ())) = certified {
            _ = self.lead.send(lead::News::Handover(Box::new(certificate)));
        }
    }

    async fn signing(&mut self, head: &Head, unsigned: &Unsigned, name: Name) -> Option<Signing> {
        let (checkpoint, own) = (&unsigned.checkpoint, self.node.config.replica);
        let (now, public) = (self.node.now(), unsigned.keys.0[own.index()]);
        // A ledger that is off for good can take part in no repair, so its link keeps old keys for ever.
        let is_retired = |it: &Link| it.is_retired() && it.peer() == checkpoint.destination;
        let key = match head.links.iter().any(is_retired) {
            true => self.keys.try_to_find(now, public).await?,
            false => self.keys.find(now, public).await?,
        };
        Some(Signing::new(checkpoint, name, link::attest(checkpoint, own, key).signature))
    }
}

fn signings_of(
    Certificate { checkpoint, attestations }: &Certificate,
) -> Vec<(ReplicaId, Signing)> {
    let name = name_of(checkpoint);
    attestations
        .iter()
        .map(|it| (it.replica, Signing::new(checkpoint, name, it.signature)))
        .collect()
}

impl Gathering {
    fn publish(&mut self, node: &Node, (certificate, (links, executed_at)): (Certificate, Made)) {
        node.metrics.time(Stage::Signing, executed_at, node.now());
        node.metrics.certificates.inc();
        self.tally.close(certificate.checkpoint.block);
        let round = round_of(&certificate.checkpoint, node.protocol().pace);
        let is_new_round = self.round.replace(round) != Some(round);
        if node.leader() == Some(node.config.replica) {
            // A follower that is quick to sync may still be slow to sign, or lack its key.
            let signers = &certificate.attestations;
            node.consensus.rely_on(|seat| signers.iter().any(|it| it.replica.0 == seat));
            if is_new_round {
                Note::Certified(signings_of(&certificate)).broadcast(node);
            }
        }
        self.newest.send_replace(Some(Arc::new(Final { certificate, links })));
    }
}
