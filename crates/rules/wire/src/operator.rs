//! What three of a ledger's five operators can do together.

use crate::derives::*;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    /// At the venue: add a market, or change its terms.
    SetMarket { market: Market },
    /// Add an asset, or change its terms. Its own ledger and the venue each need this.
    SetAsset { asset: Asset },
    /// At the venue: change the reporters or the venue-wide rules.
    SetTerms { terms: VenueTerms },
    /// At the venue: pay `value` of the insurance fund to `to`, as `asset`.
    DrawFund { asset: AssetId, value: Usd, to: Key },
    /// Sign this ledger's checkpoints with new keys from now on.
    RotateKeys { keys: KeySet },
    /// Replace the operators themselves.
    SetOperators { operators: KeySet },
    /// Put another machine in a replica's place.
    ReplaceReplica { replica: ReplicaId, with: ReplicaInfo },
    /// Ask the leader to hand over.
    HandOver { to: ReplicaId },
    /// Version 1's repair, which only its blocks can run.
    RewindLink { rewind: Box<Rewind> },
    /// Freeze the link with `peer` until it is repaired.
    SuspendLink { peer: LedgerId },
    /// Restart a link with new keys and empty lanes. The peer's operators must do the same.
    RepairLink { repair: Box<Repair> },
    /// At the venue: count at most `cap` units of an asset.
    SetSupplyCap { asset: AssetId, cap: Amount },
    /// At the venue: end the grace that follows an outage.
    EndGrace,
    /// On a collateral ledger: set the smallest holding of an asset that it must keep.
    SetMinimumBalance { asset: AssetId, amount: Amount },
    /// At the venue: accept a suspect price, if it is reported within a factor of 2 of `price`.
    ConfirmPrice { of: Priced, price: Price },
    /// At the venue: halt a market, make it reduce-only, or open it again.
    SetMarketStatus { market: MarketId, status: MarketStatus },
    /// At the venue: close every position in a market at `price`, and end its trading for good.
    Delist { market: MarketId, price: Price },
    /// At the venue: the share of its value that the fund may put at risk in all markets together.
    SetFundCap { total: Rate },
    /// At the venue: link a new collateral ledger, which must have the next id.
    AddLedger { ledger: LedgerId, info: Box<LedgerInfo> },
    /// At the venue: make every claim on a collateral ledger lapse, now and for good.
    RetireLedger { ledger: LedgerId },
    /// At the venue: replace the fee tiers of all markets, lowest volume first.
    SetFeeTiers { tiers: Vec<FeeTier> },
    /// Run the next version of the rules from now on. It cannot be undone.
    Activate { version: Version },
    /// At a restored venue: confirm who holds the five seats, so that they may attest trades again.
    ConfirmReplicas { identities: KeySet },
    /// At the venue: pay [`Shortfall`]s from the accounts that a restore gave the money back to.
    ChargeShortfalls { charges: Vec<Charge> },
    /// At the venue: let the fund bear every [`Shortfall`], if they come to at most `total_max`.
    AcceptShortfalls { total_max: Usd },
    /// Open a restored ledger again. Each of its links must be repaired, unless that peer is `abandoned`.
    /// `ledgers` counts the deployment's ledgers, venue included, since a venue may have forgotten some.
    Reopen { ledgers: u16, abandoned: Vec<LedgerId> },
    /// On a collateral ledger: set its gate's terms, or confirm them after a restore. A `cursor` says where
    /// in the outside's log to go on from. It is 0 for a new gate unless given.
    SetGate { terms: Box<GateTerms>, cursor: Option<u64> },
    /// On a collateral ledger: credit `amount` of a parked deposit.
    AssignDeposit { asset: AssetId, deposit: u64, to: Key, amount: Amount },
    /// At the venue: list markets, and change their terms or statuses, in order. All happen, or none does.
    SetMarkets { changes: Vec<MarketChange> },
    /// At the venue: halt every market that is listed when this runs.
    HaltAll,
}

/// One ledger's half of a repair under version 1.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rewind {
    pub peer: LedgerId,
    /// The key epoch of both directions from now on, above any that either has used.
    pub epoch: u32,
    pub own_keys: KeySet,
    pub peer_keys: KeySet,
    /// For each lane from the peer that holds false messages: the last point that both sides agree
    /// on. A sound lane has `None`, since it may move on while the repair is being signed, and
    /// setting it back would apply messages twice.
    pub inbound: Vec<Option<Frontier>>,
    /// For each lane to the peer whose pruned messages the peer needs again, or else `None`.
    pub outbound: Vec<Option<LaneRewind>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LaneRewind {
    /// The last point that both sides agree on.
    pub agreed: Frontier,
    /// The messages from there on, as far as this ledger has pruned them.
    pub pruned: Vec<Payload>,
}
