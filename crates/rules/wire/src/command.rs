//! What a client can ask a ledger to do, and what it is told.

use crate::derives::*;
use crate::*;

/// The most instructions in one [`Action::Trade`].
pub const INSTRUCTIONS_MAX: usize = 100;
/// The most recipients of one [`Action::Mint`].
pub const GRANTS_MAX: usize = 1_000;
/// The furthest ahead that a deadline may be. It bounds how long a ledger remembers results.
pub const DEADLINE_MAX: Span = Span::seconds(60);
/// The same for an operator command, whose signatures are collected from several people.
pub const OPERATOR_DEADLINE_MAX: Span = Span::hours(7 * 24);
const SIGNING_TAG: &[u8] = b"tidewater/command/1\0";

/// One request to one ledger. It runs at most once, and never after its deadline.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Command {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    pub signer: Key,
    pub request: RequestId,
    pub deadline: Stamp,
    pub action: Action,
}

/// What a command does. Each ledger refuses the actions that belong to the other kind.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[cfg_attr(test, derive(strum::VariantNames, strum::IntoStaticStr))]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// On a collateral ledger, signed by the asset's issuer: create new units.
    Mint { asset: AssetId, grants: Vec<Grant> },
    /// On a collateral ledger: send free funds.
    Transfer { asset: AssetId, to: Key, amount: Amount },
    /// On a collateral ledger: put free funds under a new lien that expires `life` from now.
    Lock { asset: AssetId, amount: Amount, life: Span },
    /// On a collateral ledger: add to a lien, and optionally make it last at least `life` more.
    TopUp { lien: LienId, amount: Amount, life: Option<Span> },
    /// On a collateral ledger: move a lien's expiry to `life` from now, which must be later.
    Extend { lien: LienId, life: Span },
    /// On either ledger: ask the venue to drop `amount` of its claim, or all that it can spare.
    Release { lien: LienId, amount: Option<Amount> },
    /// On a collateral ledger: give free funds to the venue's insurance fund.
    FundPool { asset: AssetId, amount: Amount },
    /// At the venue: place, amend and cancel orders. An agent names the `account` it acts for.
    Trade { account: Option<Key>, instructions: Vec<Instruction> },
    /// At the venue: take `value` of cash out as `asset`, accepting a cut of at most `cut_max`.
    Payout { asset: AssetId, value: Usd, cut_max: Rate },
    /// At the venue: cancel all orders but reduce-only stops and take-profits, unless this is sent
    /// again within `after`. `None` disarms.
    DeadMansSwitch { account: Option<Key>, after: Option<Span> },
    /// At the venue: let `agent` trade for `life`, or with `None` stop it at once.
    ApproveAgent { agent: Key, life: Option<Span> },
    /// At the venue until version 4, signed by a reporter: current prices. From then on, clients
    /// sign it as a timed report.
    Report { markets: Vec<MarketPrice>, assets: Vec<AssetPrice> },
    /// On either ledger, signed by three of its five operators: an operation that overwrites nothing.
    Operate { operation: Box<Operation> },
    /// The same with what it was drawn up from. `basis` is 24 bytes of the digest of the value that it
    /// overwrites, if any, and then a block's number. It runs only while that value has that digest,
    /// its [`Setting`] has not changed since that block, and the last [`Restore`] has the stamp
    /// `restored`.
    Propose { operation: Box<Operation>, basis: Option<Hash>, restored: Option<Stamp> },
    /// On either ledger: a release that is refused if the account owes more than `seize_max`. On a
    /// collateral ledger it must reach the venue `within` this long, or else by the deadline.
    ReleaseWithLimits {
        lien: LienId,
        amount: Option<Amount>,
        seize_max: Option<Usd>,
        within: Option<Span>,
    },
    /// At the venue: pay what the account owes, or at most `value` of it, by a seizure from `lien`.
    PayDebt { lien: LienId, value: Option<Usd> },
    /// On a collateral ledger: replace the signer's keeper for `asset`, or with `None` stop it.
    ApproveKeeper { asset: AssetId, terms: Option<KeeperTerms> },
    /// On a collateral ledger, signed by `owner`'s keeper: lock, top up or extend for the owner.
    Keep { owner: Key, upkeep: Upkeep },
    /// At the venue from version 4, signed by a reporter: current prices. Their age counts from `echo`,
    /// a block that the reporter saw first. `clock` is its wall clock, read after that block.
    TimedReport { markets: Vec<MarketPrice>, assets: Vec<AssetPrice>, echo: Echo, clock: Stamp },
    /// On either ledger from version 4, signed by the parent of the sub-account `account`: do what its
    /// own key would. A trade or a dead-man's switch names the account instead, as an agent's does.
    ActFor {
        account: Key,
        #[borsh(deserialize_with = "Action::read_inner")]
        #[serde(deserialize_with = "Action::parse_inner")]
        #[schema(no_recursion)]
        action: Box<Action>,
    },
    /// On a collateral ledger from version 4: lock or top up for a sub-account, from its parent's free funds.
    FundSubAccount { account: Key, upkeep: Upkeep },
    /// On a collateral ledger from version 4: release from a lien of the signer or a sub-account, and pass
    /// what the venue drops `to` another of them. It is locked there for `life`, or else left free.
    MoveCollateral {
        lien: LienId,
        to: Key,
        amount: Option<Amount>,
        life: Option<Span>,
        seize_max: Option<Usd>,
    },
    /// At the venue from version 4: move cash between open accounts of the signer and its sub-accounts.
    TransferCash { from: Key, to: Key, value: Usd },
    /// At the venue, from version 4: make a choice about the account. An agent names the `account` it
    /// acts for, and may choose only initial margins.
    Prefer { account: Option<Key>, preference: Preference },
    /// Bars these orders, which were shed. Only a leader logs it, and refuses anyone else's.
    Revoke { orders: Vec<Revocation> },
    /// On a collateral ledger from version 6, signed by one of its gate's signers: report a part of the
    /// outside's log.
    Attest { report: Box<GateReport> },
    /// On a collateral ledger from version 6: burn free units, for the outside to pay to `to`. The gate's
    /// fee comes on top, and may be at most `fee_max`.
    Redeem { asset: AssetId, amount: Amount, to: String, fee_max: Amount },
    /// On a collateral ledger from version 6, signed by one of its gate's signers: store its `signature`
    /// for the outside, if `slot` has this `purpose`.
    Endorse { slot: u64, purpose: Box<SlotPurpose>, signature: String },
    /// On a collateral ledger from version 6: burn free units for nothing, to make up a short reserve.
    Cover { asset: AssetId, amount: Amount },
}

/// One recipient of newly minted units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    pub to: Key,
    pub amount: Amount,
}

/// What a command that was accepted did.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Done {
    /// There is nothing more to say.
    Accepted,
    /// The lien as a lock, top-up or extension left it.
    Lien { lien: Lien },
    /// What version 1 of the rules said in place of [`Released`](Self::Released).
    #[serde(skip_deserializing)]
    Dropped { lien: LienId, amount: Amount },
    /// One result for each instruction, in order.
    Traded { results: Vec<InstructionResult> },
    /// The venue issued this payout.
    Payout { payout: Payout },
    /// The venue dropped this much of its claim, after these seizures for what was owed.
    #[serde(rename = "dropped")]
    Released {
        lien: LienId,
        amount: Amount,
        #[serde(default)]
        seizures: Vec<Seizure>,
    },
    /// The venue issued this seizure, after which the account still has `owed` to pay.
    DebtPaid { seizure: Seizure, owed: Usd },
    /// The venue took a report's prices, except for these, which are unlisted, out of range or overtaken.
    PartlyReported { skipped: Vec<Priced> },
    /// So many signers have sent this report, which has been `applied` if they are enough.
    Attested { votes: u8, applied: bool },
    /// The units are burned, and the redemption with this `id` waits to be paid.
    Redeemed { id: u64, fee: Amount },
}

/// A ledger's final word on a command. A refusal changes nothing.
pub type Outcome = Result<Done, Refusal>;

/// An outcome and the committed block that decided it. A resend gets the very same receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    pub block: u64,
    pub stamp: Stamp,
    #[serde(flatten, with = "OutcomeInJson")]
    pub outcome: Outcome,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Outcome")]
enum OutcomeInJson {
    #[serde(rename = "done")]
    Ok(Done),
    #[serde(rename = "error")]
    Err(Refusal),
}

impl Command {
    /// The bytes that the signer and any cosigners sign.
    pub fn signing_bytes(&self) -> Vec<u8> {
        encode_tagged(SIGNING_TAG, self)
    }

    pub(crate) fn append_signing_bytes(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(SIGNING_TAG);
        append(self, out);
    }

    /// Signs the command. `key` must be the secret of `self.signer`.
    pub fn sign(self, key: &SecretKey) -> Signed {
        let signature = key.sign(&self.signing_bytes());
        Signed { command: self, signature, cosignatures: vec![] }
    }
}

impl Action {
    /// What the operators ask for, if this is their command.
    pub fn operation(&self) -> Option<&Operation> {
        match self {
            Action::Operate { operation } | Action::Propose { operation, .. } => Some(operation),
            _ => None,
        }
    }

    /// Only a trade has any.
    pub fn instructions(&self) -> &[Instruction] {
        if let Action::Trade { instructions, .. } = self { instructions } else { &[] }
    }

    /// The steps of work that it takes, apart from the resting orders that it meets.
    pub fn steps(&self) -> usize {
        let items = match self {
            Action::Mint { grants, .. } => grants.len(),
            Action::Attest { report } => report.items.len(),
            Action::Trade { instructions, .. } => instructions.len(),
            Action::Revoke { orders } => orders.len().div_ceil(REVOCATIONS_PER_STEP),
            _ => 1,
        };
        items.max(1)
    }

    /// Whether it can only make its signer safer: it cancels, reduces a position or adds collateral.
    pub fn reduces_risk(&self) -> bool {
        match self {
            Action::Trade { instructions, .. } => instructions.iter().all(|it| match it {
                Instruction::Cancel { .. }
                | Instruction::CancelAll { .. }
                | Instruction::CancelGroup { .. }
                | Instruction::GroupSwitch { .. } => true,
                Instruction::Place { order } | Instruction::PlaceWith { order, .. } => {
                    order.reduce_only
                }
                Instruction::Amend { .. }
                | Instruction::Modify { .. }
                | Instruction::ProtectGroup { .. } => false,
            }),
            Action::DeadMansSwitch { .. }
            | Action::Revoke { .. }
            | Action::Lock { .. }
            | Action::TopUp { .. }
            | Action::Extend { .. }
            | Action::Keep { .. }
            | Action::FundSubAccount { .. } => true,
            Action::ActFor { action, .. } => action.reduces_risk(),
            _ => false,
        }
    }

    /// Whether it places or changes an order that may add to a position. It is worth little once late.
    /// Only such a command could be revoked, so a change here changes how old logs replay.
    pub fn opens_risk(&self) -> bool {
        matches!(self, Action::Trade { .. }) && !self.reduces_risk()
    }

    /// Whether it is a trade that does more than cancel. A change here changes the rules.
    pub fn has_orders(&self) -> bool {
        let Action::Trade { instructions, .. } = self else { return false };
        instructions.iter().any(|it| it.new_order().is_some()) || self.opens_risk()
    }

    /// Whether it cancels or changes orders, and so raises its [`Session`]'s number.
    pub fn takes_orders_back(&self) -> bool {
        use Instruction::{Amend, Cancel, CancelAll, CancelGroup, Modify};
        let Action::Trade { instructions, .. } = self else { return false };
        instructions.iter().any(|it| {
            matches!(
                it,
                Cancel { .. }
                    | CancelAll { .. }
                    | CancelGroup { .. }
                    | Amend { .. }
                    | Modify { .. }
            )
        })
    }

    /// Refuses lists that are empty or past their limit.
    pub fn check_size(&self) -> Result<(), Refusal> {
        let (what, count, limit) = match self {
            Action::Mint { grants, .. } => ("grants", grants.len(), GRANTS_MAX),
            Action::Trade { instructions, .. } => {
                ("instructions", instructions.len(), INSTRUCTIONS_MAX)
            }
            Action::Report { markets, assets } | Action::TimedReport { markets, assets, .. } => {
                ("prices", markets.len() + assets.len(), MARKETS_MAX + ASSETS_MAX)
            }
            Action::Revoke { orders } => ("orders", orders.len(), REVOCATIONS_MAX),
            Action::ActFor { action, .. } => return action.check_inner(),
            _ if let Some(Operation::SetMarkets { changes }) = self.operation() => {
                return check_market_changes(changes);
            }
            Action::Attest { report } => return report.check(),
            Action::Redeem { to, .. } => return gate::check_destination(to),
            Action::Endorse { purpose, signature, .. } => {
                let text = match &**purpose {
                    SlotPurpose::Empty => "",
                    SlotPurpose::Pay { redemption } => &redemption.to,
                    SlotPurpose::Call { call } => call,
                };
                gate::check_gate_text("purpose", text)?;
                return gate::check_gate_text("signature", signature);
            }
            _ => return Ok(()),
        };
        if count == 0 {
            return Err(Refusal::invalid(format!("the list of {what} is empty")));
        }
        Refusal::unless_within(what, count, limit)
    }
}
