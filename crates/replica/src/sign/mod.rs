//! What a ledger's replicas tell each other outside the log: signatures, hashes and clocks.

mod comparison;
mod keys;
mod notary;
mod tally;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use consensus::Seat;
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use wire::{ReplicaId, Stamp};

use comparison::{Comparison, Fingerprint, Verdict};
pub use comparison::{EffectsHasher, StateHasher};
pub use notary::Finals;
use notary::{Notary, Signing};

use crate::execute::Executed;
use crate::lead;
use crate::node::Node;

/// What this replica's own threads report.
pub enum News {
    Block(Arc<Executed>),
    Fingerprint(Fingerprint),
    /// The state has been replaced.
    Restored,
}

/// A message between replicas. New kinds go last, and a replica ignores those it does not know.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Note {
    Signed(Vec<Signing>),
    Fingerprint(Fingerprint),
    /// From the leader of `term`, at its start and then every `pace`.
    AskClock {
        term: u64,
        /// On its boot-time clock. The answer repeats it.
        asked_at: u64,
    },
    Clock {
        term: u64,
        wall: Stamp,
        asked_at: u64,
    },
    /// To the leader: the stamp of the newest block that the sender has executed.
    Reached(Stamp),
}

impl Note {
    pub fn broadcast(&self, node: &Node) {
        node.consensus.broadcast(wire::encode(self).into());
    }
}

/// Starts the task that signs and compares, and returns where its certificates appear.
pub fn start(
    node: &Arc<Node>,
    mut notes: Receiver<consensus::Note>,
    mut news: UnboundedReceiver<News>,
    lead: UnboundedSender<lead::News>,
    tasks: &mut JoinSet<()>,
) -> Finals {
    let notary = Notary::new(node.clone(), lead.clone());
    let finals = notary.finals();
    let comparison = Comparison::new(node.config.replica);
    let mut signer = Signer { node: node.clone(), notary, comparison, lead, reported: Stamp(0) };
    tasks.spawn(async move {
        loop {
            tokio::select! {
                Some(note) = notes.recv() => signer.hear(note.from, &note.bytes),
                Some(news) = news.recv() => signer.learn(news).await,
                else => return,
            }
        }
    });
    finals
}

struct Signer {
    node: Arc<Node>,
    notary: Notary,
    comparison: Comparison,
    lead: UnboundedSender<lead::News>,
    /// What the leader was last told that this replica has reached.
    reported: Stamp,
}

impl Signer {
    async fn learn(&mut self, news: News) {
        match news {
            News::Block(block) => {
                self.notary.sign(&block).await;
                self.report(block.head.block.stamp);
            }
            News::Fingerprint(own) if self.node.require_sound().is_ok() => {
                Note::Fingerprint(own).broadcast(&self.node);
                self.compare(self.node.config.replica, own);
            }
            News::Fingerprint(_) => {}
            News::Restored => {
                self.notary.forget();
                self.comparison = Comparison::new(self.node.config.replica);
            }
        }
    }

    fn report(&mut self, reached: Stamp) {
        let leader = self.node.leader().filter(|leader| *leader != self.node.config.replica);
        if let Some(leader) = leader.filter(|_| reached.since(self.reported) >= lead::REPORT_EVERY)
        {
            self.reported = reached;
            self.node.consensus.send(leader.0, wire::encode(&Note::Reached(reached)).into());
        }
    }

    fn hear(&mut self, from: Seat, bytes: &[u8]) {
        match wire::decode(bytes) {
            Ok(Note::Signed(signings)) => {
                signings.into_iter().for_each(|it| self.notary.count(ReplicaId(from), it));
            }
            Ok(Note::Fingerprint(theirs)) => self.compare(ReplicaId(from), theirs),
            Ok(Note::AskClock { term, asked_at }) => {
                let answer =
                    Note::Clock { term, wall: Stamp(self.node.host.clock.wall_micros()), asked_at };
                self.node.consensus.send(from, wire::encode(&answer).into());
            }
            Ok(Note::Clock { term, wall, asked_at }) => {
                _ = self.lead.send(lead::News::Clock { term, from, wall, asked_at });
            }
            Ok(Note::Reached(stamp)) => _ = self.lead.send(lead::News::Reached { from, stamp }),
            Err(error) => tracing::debug!(from, %error, "ignoring a note"),
        }
    }

    fn compare(&mut self, from: ReplicaId, fingerprint: Fingerprint) {
        let node = &self.node;
        match self.comparison.add(from, fingerprint) {
            Some(Verdict::Agrees) => _ = node.metrics.state_comparisons.inc(),
            Some(Verdict::Differs) if !node.diverged.swap(true, Relaxed) => {
                tracing::error!(?fingerprint, "three peers agree on another state; rebuilding");
                node.metrics.divergences.inc();
                self.notary.forget();
                node.consensus.rebuild();
            }
            _ => {}
        }
    }
}
