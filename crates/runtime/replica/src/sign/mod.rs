//! Signs checkpoints and states, gathers certificates, and compares this replica's state with its peers'.

mod audience;
mod comparison;
mod evidence;
mod keys;
mod notary;
mod states;
mod tally;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use wire::{ReplicaId, Signature};

use comparison::{Comparison, Verdict};
pub use evidence::{Certified, Evidence, Newest};
use notary::Notary;
pub use notary::{Finals, certified_block};
use states::States;

use crate::execute::Executed;
use crate::fingerprint::{Fingerprint, Recent};
use crate::lead;
use crate::node::Node;
use crate::peers::{Note, Signing};

/// What execution and the peers report.
pub enum News {
    Block(Arc<Executed>),
    Fingerprint(Fingerprint),
    /// The state has been replaced.
    Restored,
    Signed(Vec<(ReplicaId, Signing)>),
    PeerFingerprint(ReplicaId, Fingerprint),
    /// This peer has readers of proofs.
    Gathering(ReplicaId),
    Cut(Box<ledger::Certifiable>),
    /// This peer has signed the state after this block.
    SignedState(ReplicaId, u64, Signature),
}

/// Starts the task that signs and compares, and returns where its certificates appear.
pub fn start(
    node: &Arc<Node>,
    mut news: UnboundedReceiver<News>,
    lead: UnboundedSender<lead::News>,
    tasks: &mut JoinSet<()>,
) -> (Finals, Arc<Evidence>) {
    let notary = Notary::new(node.clone(), lead);
    let finals = notary.finals();
    let comparison = Comparison::new(node.config.replica);
    let evidence = Arc::new(Evidence::new(node.host.clone()));
    let states = States::new(node.clone(), evidence.clone());
    let mut signer =
        Signer { node: node.clone(), notary, states, evidence: evidence.clone(), comparison };
    tasks.spawn(async move {
        while let Some(news) = news.recv().await {
            signer.learn(news).await;
        }
    });
    (finals, evidence)
}

struct Signer {
    node: Arc<Node>,
    notary: Notary,
    states: States,
    evidence: Arc<Evidence>,
    comparison: Comparison,
}

impl Signer {
    async fn learn(&mut self, news: News) {
        match news {
            News::Block(block) => {
                self.notary.sign(&block).await;
                self.evidence.follow(&block.head.links, self.node.now());
            }
            News::Cut(state) => self.states.sign(*state, &mut self.notary.keys).await,
            News::SignedState(from, block, signature) => self.states.count(from, block, signature),
            News::Signed(signings) => {
                signings.into_iter().for_each(|(from, signing)| self.notary.count(from, signing));
            }
            News::Gathering(peer) => self.notary.audience.add(peer, self.node.now()),
            News::PeerFingerprint(from, theirs) => self.compare(from, theirs),
            News::Fingerprint(own) if self.node.require_sound().is_ok() => {
                Note::Fingerprint(own).broadcast(&self.node);
                self.node.fingerprints.send_modify(|recent| recent.add(own));
                self.compare(self.node.config.replica, own);
            }
            News::Fingerprint(_) => {}
            News::Restored => {
                self.notary.forget();
                self.states.forget();
                self.node.fingerprints.send_modify(Recent::forget);
                self.comparison = Comparison::new(self.node.config.replica);
            }
        }
    }

    fn compare(&mut self, from: ReplicaId, fingerprint: Fingerprint) {
        let node = &self.node;
        match self.comparison.add(from, fingerprint) {
            Some(Verdict::Agrees) => _ = node.metrics.state_comparisons.inc(),
            Some(Verdict::Differs) if node.given_up.load(Relaxed) => {}
            Some(Verdict::Differs) if !node.diverged.swap(true, Relaxed) => {
                tracing::error!(?fingerprint, "three peers agree on another state; rebuilding");
                node.metrics.divergences.inc();
                self.notary.forget();
                self.states.forget();
                node.consensus.rebuild();
            }
            _ => {}
        }
    }
}
