//! What a cut has for three link keys to sign, from version 4.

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

    /// The latest keys sign. Of the links that have them, the one repaired longest ago leads through
    /// the most earlier keys, which a peer that lags may still have.
    fn signers(&self) -> Result<(KeySet, Lineage), Refusal> {
        let keys = self.latest_keys_of(|link| !link.is_silent()).ok_or(Refusal::AwaitingRepair)?;
        let links = self.links.iter().filter(|it| !it.is_silent() && *it.outbox().keys() == keys);
        let lineages = links.filter_map(|link| Some((link.lane_epoch(), self.lineage_of(link)?)));
        let (_, lineage) = lineages.min_by_key(|(repaired, _)| *repaired).ok_or_else(|| {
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
