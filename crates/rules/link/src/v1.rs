//! What replaying version 1 needs: its encoding of a link, and its repair, which set lanes back.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use wire::{Certificate, Freeze, FreezeCause, Frontier, LaneRewind, Refusal, Rewind};

use crate::lane::Lane;
use crate::light_client::LightClient;
use crate::link::Link;
use crate::merkle::Tree;
use crate::outbox::Outbox;

/// A rewind may not name a position so high that counting on from it could overflow.
const POSITION_MAX: u64 = u64::MAX / 2;

impl Link {
    /// Reads a link from a state in format 1.
    pub fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        let (protocol, epoch, keys, lanes, unsigned_handovers, handovers) =
            BorshDeserialize::deserialize_reader(reader)?;
        let outbox = Outbox { epoch, unsigned_handovers, handovers, ..Outbox::new(keys, lanes) };
        let (deployment, source, destination, epoch, keys, lanes, newest) =
            BorshDeserialize::deserialize_reader(reader)?;
        let retired = Arc::default();
        let inbox =
            LightClient { deployment, source, destination, epoch, keys, lanes, newest, retired };
        let (bound, evidence, last_checkpoint): (_, Option<Certificate>, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        let cause = FreezeCause::Contradiction;
        let frozen = evidence.map(|it| Arc::new(Freeze { cause, evidence: Some(it) }));
        Ok(Self { bound, frozen, last_checkpoint, ..Self::of(protocol, outbox, inbox) })
    }

    /// Gives both directions new keys and restarts them from the points that both sides agree on.
    pub fn rewind(&mut self, repair: &Rewind) -> Result<(), Refusal> {
        self.check_restart(repair.epoch, &repair.own_keys, &repair.peer_keys, None)?;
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
}

fn agreed_tree(agreed: &Frontier) -> Result<Tree, Refusal> {
    let tree = Tree::try_from(agreed.clone()).ok().filter(|it| it.size() <= POSITION_MAX);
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
