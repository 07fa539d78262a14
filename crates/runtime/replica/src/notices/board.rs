//! What linked ledgers have said of where their replicas are.

use std::collections::BTreeMap;

use link::Signers;
use parking_lot::Mutex;
use wire::{LedgerId, Notice, Refusal, ReplicaId};

use crate::node::Node;

/// A later notice has later keys, or else later holders.
type Age = (u32, u128);

struct Posted {
    notice: Notice,
    age: Age,
    /// The keys that it was checked from. It is void once this ledger accepts others.
    under: Signers,
}

/// The latest notice from each seat of each linked ledger.
#[derive(Default)]
pub struct Noticeboard(Mutex<BTreeMap<(LedgerId, ReplicaId), Posted>>);

impl Noticeboard {
    /// Keeps `notice` if it is good under the keys that this ledger accepts, or their successors.
    pub fn post(&self, node: &Node, notice: Notice) -> Result<(), Refusal> {
        let ledger = notice.body.ledger;
        let signers = peer_signers(node, ledger).ok_or(Refusal::UnknownLedger { ledger })?;
        let generations = notice.body.replicas.iter().map(|it| u128::from(it.generation));
        let age = (signers.check_notice(&notice)?, generations.sum());
        let (mut board, seat) = (self.0.lock(), (ledger, notice.signer.replica));
        if board.get(&seat).is_none_or(|kept| kept.age <= age || kept.under != signers) {
            board.insert(seat, Posted { notice, age, under: signers });
        }
        Ok(())
    }

    pub fn read(&self, node: &Node, ledger: LedgerId) -> Vec<Notice> {
        let (signers, board) = (peer_signers(node, ledger), self.0.lock());
        let seats = board.range((ledger, ReplicaId(0))..=(ledger, ReplicaId(u8::MAX)));
        let current = seats.filter(|(_, posted)| Some(posted.under) == signers);
        current.map(|(_, posted)| posted.notice.clone()).collect()
    }
}

/// The keys that this ledger accepts from `ledger`.
fn peer_signers(node: &Node, ledger: LedgerId) -> Option<Signers> {
    let head = node.head.borrow();
    let inbox = head.as_ref()?.links.iter().find(|link| link.peer() == ledger)?.inbox();
    let deployment = node.config.deployment.id;
    Some(Signers { deployment, ledger, epoch: inbox.epoch(), keys: *inbox.keys() })
}
