//! How ledgers, links and replicas are doing.

use crate::derives::*;
use crate::*;

/// A ledger's replicated configuration and the state of its links.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct LedgerView {
    pub replicas: Vec<ReplicaInfo>,
    pub operators: KeySet,
    pub links: Vec<LinkView>,
    /// The timing that it was founded with.
    pub protocol: Protocol,
    /// Oldest first.
    pub restores: Vec<Restore>,
    /// At the venue: the collateral ledgers that joined after the founding, in order.
    pub added: Vec<AddedLedger>,
}

/// Both directions between a ledger and one peer, as that ledger sees them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct LinkView {
    pub peer: LedgerId,
    pub own_epoch: u32,
    pub own_keys: KeySet,
    pub peer_epoch: u32,
    pub peer_keys: KeySet,
    pub outbound: Vec<LaneView>,
    /// What has been applied of each lane from the peer.
    pub inbound: Vec<Frontier>,
    /// The age of the newest echo, which is a full round trip of the link.
    pub lag: Option<Span>,
    /// At the venue: what it knows of the peer's height.
    pub bound: Option<Bound>,
    pub frozen: Option<Freeze>,
    /// At the venue: whether its half of a repair has run, and the statement has yet to end.
    pub restating: bool,
    /// The epoch of the last repair, or 0. The ends differ while only one half of a repair has run.
    pub lane_epoch: u32,
    /// At the venue: whether its operators have retired the peer.
    pub retired: bool,
}

impl LinkView {
    /// The venue's keys on this open link, if its repair of another may have handed it over to them.
    /// A repair of this one may keep them. `links` are all this ledger's, and only the venue can be sure.
    pub fn shared_keys(&self, links: &[Self]) -> Option<KeySet> {
        let is_source = |it: &Self| {
            it.own_keys == self.own_keys && it.lane_epoch > 0 && it.own_epoch == it.lane_epoch
        };
        match self.peer {
            _ if self.frozen.is_some() => None,
            LedgerId::VENUE => (self.peer_epoch > self.lane_epoch).then_some(self.peer_keys),
            _ => (self.own_epoch > self.lane_epoch && links.iter().any(is_source))
                .then_some(self.own_keys),
        }
    }
}

/// What a ledger knows of link keys, over all its links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct LinkKeys {
    /// Its keys that were last put in force, unless none of its links signs.
    pub latest: Option<KeySet>,
    /// Its own keys that any link has stopped using.
    pub retired: Vec<Key>,
    /// Its peers' keys that were handed over, since each link's last repair.
    pub retired_by_peers: Vec<Key>,
    /// The peers for which it signs nothing, because it was restored.
    pub silent: Vec<LedgerId>,
}

impl LedgerView {
    pub fn has_retired(&self, peer: LedgerId) -> bool {
        self.links.iter().any(|link| link.peer == peer && link.retired)
    }
}

impl LinkView {
    /// How many messages have been sent and not acknowledged.
    pub fn backlog(&self) -> u64 {
        self.outbound.iter().map(|lane| lane.sent.saturating_sub(lane.acknowledged)).sum()
    }

    /// Whether a round trip of the link has ended lately. At the venue, only then does it back new risk.
    pub fn is_fresh(&self, protocol: &Protocol) -> bool {
        let is_echoed = || self.lag.is_some_and(|lag| lag <= protocol.stale_after);
        self.bound.map_or_else(is_echoed, |bound| bound.fresh)
    }

    /// At the venue: what it claims on the peer, holds in its pools, or has yet to tell it, in words.
    pub fn left_on_peer(&self, risk: &Risk, listings: &Listings) -> Vec<String> {
        let mut left = vec![];
        let assets = risk.assets.iter().zip(&listings.assets);
        for (held, listed) in assets.filter(|it| it.1.asset.ledger == self.peer) {
            let parts = [
                (held.claimed + held.seizures_in_flight, "claimed"),
                (held.pool, "in the pool"),
                (held.deposits_waiting, "waiting for a higher supply cap"),
            ];
            let parts = parts.into_iter().filter(|(amount, _)| *amount > Amount::ZERO);
            left.extend(
                parts.map(|(amount, place)| format!("{amount} {} {place}", listed.asset.name)),
            );
        }
        if let waiting @ 1.. = self.backlog() {
            left.push(format!("{waiting} messages to deliver"));
        }
        left
    }

    /// At the venue: whether the peer is retired and nothing is left there, so that it may be off.
    pub fn has_left(&self, risk: &Risk, listings: &Listings) -> bool {
        self.retired && self.left_on_peer(risk, listings).is_empty()
    }

    /// At the venue: whether a restore or a repair has left the link unfinished. A restored venue
    /// stays paused for such a link, even if the peer has left.
    pub fn is_unsettled(&self) -> bool {
        let cause = self.frozen.as_ref().map(|it| it.cause);
        self.restating || matches!(cause, Some(FreezeCause::Restored | FreezeCause::PastLimit))
    }

    /// How long the oldest unacknowledged message has waited.
    pub fn oldest_age(&self) -> Span {
        self.outbound.iter().filter_map(|lane| lane.oldest_age).max().unwrap_or(Span(0))
    }
}

/// The backlog is `sent` − `acknowledged`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct LaneView {
    pub sent: u64,
    pub acknowledged: u64,
    /// How long the oldest unacknowledged message has waited, if there is one.
    pub oldest_age: Option<Span>,
}

/// What one replica says of itself. It answers this even when it may answer nothing else.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub ledger: LedgerId,
    pub replica: ReplicaId,
    pub role: Role,
    pub term: u64,
    pub leader: Option<ReplicaId>,
    /// The newest block that it has executed.
    pub executed: BlockInfo,
    /// While it is in doubt: the replicas that it has not heard from. It names itself while its disk has stalled.
    pub waiting_for: Vec<ReplicaId>,
    /// It should sign with a link key that it does not hold.
    pub lacks_link_key: bool,
    /// It found its data folder empty, damaged or old, and has not caught up since.
    #[serde(default)]
    pub lost_data: bool,
    /// The files in that folder that it has set aside.
    #[serde(default)]
    pub damaged_files: Vec<String>,
}

impl ReplicaStatus {
    /// Whether its log has waited seconds for its disk, so that it helps to commit nothing.
    pub fn is_disk_stalled(&self) -> bool {
        self.waiting_for.contains(&self.replica)
    }

    /// How far it is behind the newest of `all`, if that is too far to count as keeping up.
    pub fn lag_behind<'a>(&self, all: impl Iterator<Item = &'a Self>) -> Option<Span> {
        const LAG_MAX: Span = Span::seconds(2);
        let lag = all.map(|it| it.executed.stamp).max()?.since(self.executed.stamp);
        (lag > LAG_MAX).then_some(lag)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    /// Its disk may be old, so it takes no part until its peers give it a floor.
    InDoubt,
    /// It has a floor, and its log has not reached it yet.
    CatchingUp,
    /// Its state differs from its peers', so it has stopped signing and answering.
    Diverged,
}
