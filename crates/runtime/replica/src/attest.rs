//! One follower checks each batch of trades while the leader does, and both sign what they found.
//! The block carries the two signatures, which the other replicas check in place of the traders'.
//!
//! A batch that no follower has [pulled](crate::pulls), or whose answer is late, is logged without
//! them, and then every replica checks it. So nothing here bears on a verdict.

use std::sync::Arc;
use std::time::Duration;

use consensus::Seat;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use wire::{AttestedBatch, Attester, Hash, SecretKey, Signature, Signed, Verified};

use crate::node::Node;
use crate::peers::Note;
use crate::pulls::{Answer, BATCHES_MAX};

/// Attesting a batch costs the five replicas about as much as it saves them on ten trades.
const TRADES_MIN: usize = 12;
/// The longest that a batch waits for the follower once the leader has checked it. On a full machine
/// a thread may wait this long for a processor, and giving up sooner would only add four checks.
const WAIT_MAX: Duration = Duration::from_millis(15);

/// The holder of `seat`, if attestations count.
fn holder_of(node: &Node, seat: Seat) -> Option<Attester> {
    node.head.borrow().as_ref()?.attesters.get(usize::from(seat)).copied()
}

/// This replica, if its attestations count.
fn own_attester(node: &Node) -> Option<Attester> {
    holder_of(node, node.config.replica.0).filter(|it| it.identity == node.config.identity.public())
}

/// A batch that the leader has sent to a follower.
pub struct Asked {
    leader: (Attester, SecretKey),
    follower: Attester,
    answer: Answer,
}

/// A batch that the leader has signed too.
pub struct HalfSigned {
    members: Vec<Hash>,
    own: (Attester, Signature),
    follower: Attester,
    answer: Answer,
}

impl Asked {
    /// Sends the trades among `commands` to a follower, if they are enough and one has room.
    pub fn send<'a>(node: &Node, commands: impl Iterator<Item = &'a Signed>) -> Option<Self> {
        let trades = Vec::from_iter(commands.filter(|it| it.may_be_attested()));
        let attester = own_attester(node).filter(|_| trades.len() >= TRADES_MIN)?;
        let Some((seat, batch, answer)) = node.pulls.lock().take(node.now()) else {
            node.metrics.attestations_missed.inc();
            return None;
        };
        Note::Attest { batch, trades: wire::encode(&trades) }.send(node, seat);
        Some(Self {
            leader: (attester, node.config.identity.clone()),
            follower: holder_of(node, seat)?,
            answer,
        })
    }

    /// Signs for the commands that the leader found `good`.
    pub fn sign<'a>(self, good: impl Iterator<Item = &'a Verified>) -> HalfSigned {
        let (Self { leader: (attester, identity), follower, answer }, members) =
            (self, AttestedBatch::members_of(good));
        HalfSigned { own: attester.sign(&identity, &members), members, follower, answer }
    }
}

impl HalfSigned {
    /// The batch, if the follower answers in time. Its signature is not checked here, since a false
    /// one only makes every replica check the trades. The follower has no say in the key, or it could
    /// leave those checks to the thread of execution.
    pub async fn finish(self) -> Option<AttestedBatch<Hash>> {
        let theirs = timeout(WAIT_MAX, self.answer).await.ok()?.ok()?;
        Some(AttestedBatch {
            members: self.members,
            signatures: [self.own, (self.follower, theirs)],
        })
    }
}

/// A follower's side.
pub struct Follower {
    node: Arc<Node>,
    room: Arc<Semaphore>,
}

impl Follower {
    pub fn new(node: Arc<Node>) -> Self {
        // Twice what it offers, since batches may be on their way when it makes an offer.
        Self { node, room: Arc::new(Semaphore::new(2 * usize::from(BATCHES_MAX))) }
    }

    /// Tells the leader how much room there is, in answer to a question that it `asked_at`.
    pub fn pull(&self, leader: Seat, asked_at: u64) {
        if own_attester(&self.node).is_some() {
            let batches = (self.room.available_permits() as u8).saturating_sub(BATCHES_MAX);
            Note::Pull { batches, asked_at }.send(&self.node, leader);
        }
    }

    /// Checks a batch on the pool and answers, unless there is no room or it is not from the leader.
    pub fn attest(&self, from: Seat, batch: u64, trades: Vec<u8>) {
        let node = self.node.clone();
        let is_leaders = node.leader().is_some_and(|leader| leader.0 == from);
        let Some(attester) = own_attester(&node).filter(|_| is_leaders) else { return };
        let Ok(room) = self.room.clone().try_acquire_owned() else { return };
        let (identity, count) =
            (node.config.identity.clone(), node.metrics.trades_attested.clone());
        let checking = node.host.compute(move || {
            let verdicts = Verified::check_all(wire::decode(&trades).ok()?);
            count.inc_by(verdicts.len() as u64);
            Some(attester.sign(&identity, &AttestedBatch::members_of(verdicts.iter().flatten())))
        });
        tokio::spawn(async move {
            let signature = checking.await;
            drop(room);
            if let Some((_, signature)) = signature {
                Note::Attested { batch, signature }.send(&node, from);
            }
        });
    }
}
