//! What a cut has for three link keys to sign, from version 4.

use std::cmp::Reverse;

use certified::{Lineage, LinkEnd, State, Tree};
use link::Link;
use wire::{Hash, KeySet, Operation, Refusal, Signed};

use crate::{Ledger, Rules};

pub struct Certifiable {
    pub state: State,
    pub trees: Vec<Tree>,
    /// The keys that must sign it and how a reader comes by them, or why none can.
    pub signers: Result<(KeySet, Lineage), Refusal>,
}

impl<R: Rules> Ledger<R> {
    /// All that can be read from a shell. The recorder adds the trees and the roots.
    pub(crate) fn describe(&self) -> Certifiable {
        let state = State {
            deployment: self.gate().deployment,
            ledger: self.gate().ledger,
            block: self.last,
            clock_offset: self.clock_offset(),
            restored: self.restores.last().map(|it| it.stamp),
            links: self.links.iter().map(|link| self.end_of(link)).collect(),
            totals: self.rules.totals(),
            roots: vec![],
            rest: Hash([0; 32]),
        };
        Certifiable { state, trees: vec![], signers: self.signers() }
    }

    fn end_of(&self, link: &Link) -> LinkEnd {
        let view = link.view(&self.last);
        let whole = |lane: &link::Lane| lane.tree_at(lane.size()).expect("its own size");
        LinkEnd {
            peer: view.peer,
            frozen: link.is_frozen(),
            restating: view.restating,
            lane_epoch: view.lane_epoch,
            peer_keys: view.peer_keys,
            lag: view.lag,
            upper: view.bound.and_then(|bound| bound.upper),
            sent: link.outbox().lanes().iter().map(|it| whole(it).frontier().clone()).collect(),
            applied: view.inbound,
        }
    }

    /// The latest keys sign, with the lineage of one link that has them. In order of importance, it:
    ///
    /// 1. leads through the last repair's keys, which a reader may remember and a frozen link skips;
    /// 2. starts from what the founding file has, as an added link's does only once it is repaired;
    /// 3. leads through the most earlier keys, which a peer that lags may still have.
    fn signers(&self) -> Result<(KeySet, Lineage), Refusal> {
        let keys = self.latest_keys_of(|link| !link.is_silent()).ok_or(Refusal::AwaitingRepair)?;
        let links = self.links.iter().filter(|it| !it.is_silent() && *it.outbox().keys() == keys);
        let repaired = self.mandates().to_vec().iter().rev().find_map(keys_of_repair);
        let founding_links = self.links.len() - self.added.len();
        let rank = |lineage: &Lineage| {
            let first = lineage.repair.last().and_then(keys_of_repair);
            let mut later = lineage.handovers.iter().map(|it| it.checkpoint.next_keys);
            (
                first == repaired || later.any(|keys| keys == repaired),
                first.is_some() || lineage.peer.index() <= founding_links,
                lineage.handovers.len(),
                Reverse(lineage.peer),
            )
        };
        let lineages = links.filter_map(|link| self.lineage_of(link));
        let lineage = lineages.max_by_key(rank).ok_or_else(|| {
            Refusal::unavailable(
                "nothing signed leads to this ledger's link keys: a handover awaits its \
                 signatures, or the link was last repaired before version 3",
            )
        })?;
        Ok((keys, lineage))
    }

    fn lineage_of(&self, link: &Link) -> Option<Lineage> {
        let (outbox, epochs) = (link.outbox(), link.lane_epoch()..link.outbox().epoch());
        let handovers =
            outbox.handovers().iter().filter(|it| epochs.contains(&it.checkpoint.epoch));
        let handovers = Vec::from_iter(handovers.cloned());
        let repair = if link.lane_epoch() == 0 { vec![] } else { self.last_repair_of(link)? };
        (handovers.len() == epochs.len()).then(|| Lineage { peer: link.peer(), repair, handovers })
    }

    /// That command, after each change of operators before it.
    fn last_repair_of(&self, link: &Link) -> Option<Vec<Signed>> {
        let mut commands = vec![];
        for signed in self.mandates().to_vec() {
            match signed.command.action.operation() {
                Some(Operation::SetOperators { .. }) => commands.push(signed),
                Some(Operation::RepairLink { repair })
                    if (repair.peer, repair.epoch) == (link.peer(), link.lane_epoch()) =>
                {
                    commands.push(signed);
                    return Some(commands);
                }
                _ => {}
            }
        }
        None
    }
}

fn keys_of_repair(signed: &Signed) -> Option<KeySet> {
    match signed.command.action.operation()? {
        Operation::RepairLink { repair } => Some(repair.own_keys),
        _ => None,
    }
}
