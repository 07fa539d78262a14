//! Every way that a ledger says no. Each has a stable code, and a message that says what to do.

use crate::derives::*;
use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[derive(thiserror::Error, strum::IntoStaticStr, strum::VariantNames)]
#[serde(remote = "Self", tag = "code", rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Refusal {
    #[error("the request could not be read: {cause}")]
    Malformed { cause: String },
    #[error("{cause}")]
    Invalid { cause: String },
    #[error("too many {what}: the limit is {limit}")]
    PastLimit { what: String, limit: u64 },
    #[error("the signature does not match the command and its signer")]
    BadSignature,
    #[error("this is another deployment; check the deployment file and the address")]
    WrongDeployment,
    #[error("this belongs on another ledger")]
    WrongLedger,
    #[error("the signer may not do this")]
    NotAllowed,
    #[error("{signed} operators signed, and three must")]
    QuorumShort { signed: u8 },
    #[error("the deadline passed and the command never ran; sign it again with a later one")]
    DeadlinePassed,
    #[error(
        "a restore or the time since its deadline hides whether the command ran; check the account"
    )]
    OutcomeForgotten,
    #[error("the deadline is more than {limit} ahead of the ledger's clock, so it cannot run yet")]
    DeadlineTooFar { limit: Span },
    #[error("this request id was used for a different command; use a new one")]
    RequestReused,
    #[error("this replica is not the leader; send it to the leader")]
    NotLeader { leader: Option<ReplicaId> },
    #[error("not ready: {cause}; try again")]
    Unavailable { cause: String },
    #[error("the ledger is overloaded and this sender is among the busiest; try again shortly")]
    Overloaded,
    #[error("the proof is refused: {fault}")]
    BadProof { fault: ProofFault },
    #[error("too many messages are waiting on the link; try again when it has drained")]
    Backlogged,
    #[error("there is no ledger {ledger} linked to this one")]
    UnknownLedger { ledger: LedgerId },
    #[error("there is no asset {asset} on this ledger")]
    UnknownAsset { asset: AssetId },
    #[error("there is no market {market}")]
    UnknownMarket { market: MarketId },
    #[error(
        "the signer has no live lien {lien} here; it may have expired, been emptied, or not arrived yet"
    )]
    UnknownLien { lien: LienId },
    #[error("there is no such open order; it may have filled or been cancelled")]
    UnknownOrder,
    #[error("the {what} is out of range")]
    OutOfRange { what: String },
    #[error("{needed} is needed and {available} is available")]
    FundsShort { needed: Amount, available: Amount },
    #[error("the lien must have at least {minimum} left; give it a longer life")]
    LifeTooShort { minimum: Span },
    #[error("a lien may last at most {maximum}; give it a shorter life")]
    LifeTooLong { maximum: Span },
    #[error("an expiry can only move later; give the lien a longer life")]
    ExpiryNotLater,
    #[error(
        "${needed} of margin is needed and ${available} is available; add collateral or ask for less"
    )]
    MarginShort { needed: Usd, available: Usd },
    #[error("${needed} of cash is needed and ${available} is available; gains count once realised")]
    CashShort { needed: Usd, available: Usd },
    #[error(
        "the link to ledger {ledger} is stale, so the venue cannot rely on what is held there; try again"
    )]
    LinkStale { ledger: LedgerId },
    #[error("prices are too old; try again")]
    PricesStale,
    #[error("the price must be a multiple of {tick}")]
    OffTick { tick: Price },
    #[error("the size must be a multiple of {lot}")]
    OffLot { lot: Size },
    #[error("an order must be worth at least ${minimum}, unless it closes the position")]
    OrderTooSmall { minimum: Usd },
    #[error("the price must be between {low} and {high}")]
    OutsideBand { low: Price, high: Price },
    #[error(
        "a post-only order would have filled at once, or an agent's would rest across a relative's; move its price"
    )]
    WouldCross,
    #[error("a reduce-only order needs a position on the other side")]
    NothingToReduce,
    #[error("nothing on the book was within the order's price")]
    NoLiquidity,
    #[error("the market's open interest is at its cap")]
    OpenInterestCap,
    #[error("an open order already has this client id")]
    ClientIdInUse,
    #[error("the account is being liquidated; add collateral or wait")]
    InLiquidation,
    #[error("the market is busy closing bankrupt accounts or removing orders; try again")]
    MarketBusy,
    #[error("the pool holds only {available} of this asset; try again, or choose another")]
    PoolShort { available: Amount },
    #[error("the payout would be cut by {cut}; try again later, or accept that cut")]
    CutTooLarge { cut: Rate },
    #[error("this replica keeps records only after block {oldest}; ask another")]
    RecordsGone { oldest: u64 },
    #[error(
        "what this proposal sets may have changed since it was drawn up, and running it now would undo that; if it is still wanted, propose it again"
    )]
    ProposalOutdated,
    #[error("this proposal does not say what it was drawn up from; propose it again")]
    BasisMissing,
    #[error("the request may have reached the venue after its deadline; ask again if still wanted")]
    ReleaseExpired,
    #[error("the release would first seize ${owed}, which is over its limit of ${limit}")]
    SeizureTooLarge { owed: Usd, limit: Usd },
    #[error(
        "the hourly limit on outflow lets only {available} of asset {asset} leave now; ask for less, or try later"
    )]
    OutflowLimit { asset: AssetId, available: Amount },
    #[error("the amount, and anything that it leaves behind, must be at least {minimum}")]
    BelowMinimum { minimum: Amount },
    #[error("the link to ledger {ledger} is frozen until the operators of both ends repair it")]
    LinkFrozen { ledger: LedgerId },
    #[error("a ledger was restored from a backup, and the operators have yet to finish the repair")]
    AwaitingRepair,
    #[error("the price of {name} is {doubt}; try again when it is back")]
    PriceInDoubt { name: String, doubt: Doubt },
    #[error("the ledger is paused {pause}; try again")]
    Paused { pause: Pause },
    #[error("this market takes only orders that reduce a position")]
    MarketReduceOnly,
    #[error("this market has been delisted")]
    MarketDelisted,
    #[error("the account owes nothing")]
    NothingOwed,
    #[error(
        "this keeper may lock {budget} more, and leave a lien at most {lien_life_max} to live; only the owner can allow more"
    )]
    KeeperLimit { budget: Amount, lien_life_max: Span },
    #[error(
        "this needs version {needed} of the rules, and the ledger runs version {active} until its operators activate the next"
    )]
    NotActivated { needed: u16, active: u16 },
    #[error("group {group} is frozen, since its protection tripped; wait, or protect it again")]
    GroupFrozen { group: GroupId },
    #[error(
        "the report does not follow the gate's cursor, which is {cursor}, and its last restore; read the gate again"
    )]
    CursorMoved { cursor: u64 },
    #[error(
        "the reserve of this asset is {short} short, and nothing is redeemed until that is covered"
    )]
    ReserveShort { short: Amount },
}

/// Why a light client would not take a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[derive(thiserror::Error, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ProofFault {
    #[error("it names another deployment, source or destination")]
    Misaddressed,
    #[error("its keys are retired or not yet known")]
    WrongEpoch,
    #[error("it lacks three good signatures from distinct replicas")]
    NoQuorum,
    #[error("its lanes, positions or hashes do not fit its checkpoint")]
    Misshapen,
    #[error("its run is short and does not reach the checkpoint")]
    ShortRun,
    #[error("it starts beyond the receiver's cursor")]
    Gap,
    #[error("its messages do not lead to the signed root")]
    WrongRoot,
    #[error("the link is frozen until its operators repair it")]
    Frozen,
    #[error(
        "its ledger has not heard enough from this one; relay the other way, and bring a newer checkpoint"
    )]
    Backlogged,
    #[error("its ledger still runs version 1 of the rules, and must be upgraded")]
    OldVersion,
}

/// In JSON a refusal carries its `message`, and `retryable` if it is, wherever it is nested.
impl Serialize for Refusal {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Explained<'a> {
            #[serde(flatten, serialize_with = "Refusal::serialize")]
            refusal: &'a Refusal,
            message: String,
            #[serde(skip_serializing_if = "std::ops::Not::not")]
            retryable: bool,
        }
        Explained { refusal: self, message: self.to_string(), retryable: self.is_retryable() }
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Refusal {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Refusal::deserialize(from)
    }
}

impl From<ProofFault> for Refusal {
    fn from(fault: ProofFault) -> Self {
        Refusal::BadProof { fault }
    }
}

impl Refusal {
    /// The stable name, such as `margin_short`.
    pub fn code(&self) -> &'static str {
        self.into()
    }

    /// Every code there is.
    pub fn codes() -> &'static [&'static str] {
        <Self as strum::VariantNames>::VARIANTS
    }

    /// Whether asking again later may succeed with nothing changed on the caller's side. A
    /// refusal inside a [`Receipt`] is that request's result, so asking again takes a new one.
    pub fn is_retryable(&self) -> bool {
        use Refusal::*;
        matches!(
            self,
            DeadlinePassed
                | NotLeader { .. }
                | Unavailable { .. }
                | Overloaded
                | Backlogged
                | LinkStale { .. }
                | PricesStale
                | PriceInDoubt { .. }
                | Paused { .. }
                | MarketBusy
                | PoolShort { .. }
                | CutTooLarge { .. }
                | OutflowLimit { .. }
                | ReleaseExpired
        )
    }

    pub fn invalid(cause: impl ToString) -> Self {
        Refusal::Invalid { cause: cause.to_string() }
    }

    pub fn unavailable(cause: impl ToString) -> Self {
        Refusal::Unavailable { cause: cause.to_string() }
    }

    pub fn out_of_range(what: &str) -> Self {
        Refusal::OutOfRange { what: what.to_owned() }
    }

    /// Refuses as invalid, for `cause`, unless the condition holds.
    pub fn unless(holds: bool, cause: impl ToString) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self::invalid(cause)) }
    }

    /// Refuses a `count` of `what` that is past `limit`.
    pub fn unless_within(what: &str, count: usize, limit: usize) -> Result<(), Self> {
        if count > limit {
            return Err(Refusal::PastLimit { what: what.to_owned(), limit: limit as u64 });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_has_the_code_its_fields_and_the_message() {
        let refusal = Refusal::OffLot { lot: Size(1_000) };
        let json =
            r#"{"code":"off_lot","lot":"0.001","message":"the size must be a multiple of 0.001"}"#;
        assert_eq!(serde_json::to_string(&refusal).unwrap(), json);
        assert_eq!(serde_json::from_str::<Refusal>(json).unwrap(), refusal);
    }
}
