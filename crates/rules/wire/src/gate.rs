//! The gate between a collateral ledger and the outside books that back its assets.
//!
//! The outside keeps a log of deposits and payments, and pays at most once for each slot, in order.
//! That is a custodian's table, or a contract's events and nonces. Signers report the log from the
//! gate's cursor on, so each of its entries takes effect once, even after a restore.

use crate::derives::*;
use crate::*;

/// The most signers of one gate.
pub const GATE_SIGNERS_MAX: usize = 9;
/// The most payments that may wait for the outside at once. A restore spends as many slots.
pub const GATE_WINDOW_MAX: u16 = 256;
/// The most items in one [`GateReport`]. Checking a depositor's key takes about 50 µs.
pub const GATE_ITEMS_MAX: usize = 100;
/// The most bytes in a reference, a destination or any other text that the outside gives meaning to.
pub const GATE_TEXT_BYTES_MAX: usize = 160;
/// The most redemptions that may wait for a slot.
pub const GATE_QUEUE_MAX: usize = 10_000;
/// The most calls that may wait for a slot.
pub const GATE_CALLS_MAX: usize = 16;
/// The most deposits that are parked one by one. Later ones join their asset's [`PARKED_TOGETHER`].
pub const GATE_PARKED_MAX: usize = 1_000;
/// The most debts that wait for a repair. With one more, all are settled at once.
pub const GATE_DEBTS_MAX: usize = 10_000;
/// The greatest cursor or first slot, so that every JSON parser reads them and later slots exactly.
pub const GATE_POSITION_MAX: u64 = 1 << 52;
/// The number under which an asset's dust is parked, with any deposits past [`GATE_PARKED_MAX`].
pub const PARKED_TOGETHER: u64 = 0;

/// What a ledger's operators decide about its gate.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GateTerms {
    pub signers: Vec<Key>,
    /// How many signers must send the same report. It is more than half of them.
    pub threshold: u8,
    /// How many slots may be issued past the last that was reported as used. It never changes.
    pub window: u16,
    /// The outside's next slot when the gate was first set. It never changes.
    pub first_slot: u64,
    /// In order of id. These refuse `mint`, and none can be taken out again.
    pub assets: Vec<GateAsset>,
    /// Who gets the fees. It is needed if any asset has one.
    pub fees_to: Option<Key>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GateAsset {
    pub asset: AssetId,
    /// A deposit is parked if it would take the supply and the unpaid redemptions past this.
    pub allowance: Amount,
    /// A smaller deposit is parked, and a smaller redemption is refused.
    pub minimum: Amount,
    /// What each redemption costs on top of its amount. It is not refunded.
    pub fee: Amount,
}

/// A part of the outside's log. It takes effect once enough signers have sent the very same.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GateReport {
    /// The gate's `restore`, which the signer read before it read the log.
    pub restore: Stamp,
    /// The gate's cursor.
    pub after: u64,
    /// The position in the log that `items` reach, which becomes the cursor.
    pub upto: u64,
    /// Anything that names that position, such as a block's hash. The gate only keeps it.
    pub mark: String,
    /// Whether the log had nothing final after `upto`.
    pub at_end: bool,
    pub items: Vec<GateItem>,
    /// What the outside held at `upto`, for any of its assets.
    pub reserves: Vec<GateReserve>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum GateItem {
    /// Tokens arrived. `to` is what their sender named. They are parked unless it is an account.
    Deposit { asset: AssetId, to: String, amount: Amount, reference: String },
    /// The outside used its next slot, for `redemption` if for any. It `succeeded` if tokens left.
    Used { slot: u64, redemption: Option<Redemption>, succeeded: bool, reference: String },
    /// The signers want a slot for something that pays no owner, such as a change of keys.
    Call { call: String },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GateReserve {
    pub asset: AssetId,
    pub held: Amount,
    /// How much of that can be paid at once, if not all. Redemptions past it wait.
    pub payable: Option<Amount>,
}

/// Units that were burned, for the outside to pay to `to`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Redemption {
    /// Never reused, even after a restore.
    pub id: u64,
    pub owner: Key,
    pub asset: AssetId,
    pub amount: Amount,
    pub to: String,
}

/// What the outside is to use a slot for.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum SlotPurpose {
    /// Nothing, so that no payment from before a restore can have it.
    Empty,
    Pay {
        redemption: Redemption,
    },
    Call {
        call: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateSlot {
    pub slot: u64,
    pub purpose: SlotPurpose,
    pub endorsements: Vec<Endorsement>,
}

/// A signer's signature for the outside. The ledger does not check it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Endorsement {
    pub signer: Key,
    pub signature: String,
}

/// Where a gate is in its recovery from a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum GatePhase {
    Open,
    /// The operators must set its terms again, since the backup's signers may have been replaced.
    Unconfirmed,
    /// The signers must report the outside's log to its end.
    Reading,
    /// The outside must use every slot below `until`, since lost blocks may have issued those.
    Spending {
        until: u64,
    },
    /// It is done, and waits for the ledger to be reopened.
    Recovered,
}

/// How far a gate has followed the outside.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateProgress {
    pub phase: GatePhase,
    /// The stamp of the ledger's last restore, or 0.
    pub restore: Stamp,
    pub cursor: u64,
    pub mark: String,
    /// The first slot that has not been reported as used.
    pub next_slot: u64,
    /// How many deposits have been reported. They are numbered from 1.
    pub deposits: u64,
}

/// One asset's totals at the gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateBooks {
    pub asset: AssetId,
    /// The units that the gate has ever minted and burned. They wrap around at 2⁶⁴ millionths.
    pub credited: Amount,
    pub burned: Amount,
    pub parked: Amount,
    /// Redemptions that the outside has not been reported to have paid.
    pub unpaid: Amount,
    /// The supply, with what is parked and unpaid.
    pub owed: Amount,
    /// What the outside holds, going by the reports. While it is under `owed`, nothing is redeemed.
    pub reserve: Amount,
    pub payable: Option<Amount>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateVote {
    pub signer: Key,
    /// The digest of its last report.
    pub report: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateView {
    pub terms: GateTerms,
    pub progress: GateProgress,
    /// The reports that wait for more signers.
    pub votes: Vec<GateVote>,
    pub books: Vec<GateBooks>,
    /// From `next_slot` on, in order.
    pub slots: Vec<GateSlot>,
    /// The calls that wait for a slot.
    pub calls: Vec<String>,
    /// A running hash of every deposit and used slot that it has taken.
    pub digest: Hash,
    /// In the order of the terms' signers.
    pub heard: Vec<GateSigner>,
}

/// What waits at a gate.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateBacklog {
    /// The redemptions that have no slot yet, oldest first.
    pub queued: Vec<Redemption>,
    pub parked: Vec<ParkedDeposit>,
    pub debts: Vec<GateDebt>,
}

/// Tokens that arrived and could not be credited. Operators assign them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ParkedDeposit {
    /// The deposit's number. Dust, and deposits that found the list full, are together under 0.
    pub deposit: u64,
    pub asset: AssetId,
    /// What has not been assigned yet.
    pub amount: Amount,
    pub to: String,
    pub reference: String,
    pub cause: ParkingCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ParkingCause {
    UngatedAsset,
    TooSmall,
    NoAccount,
    PastAllowance,
    /// It stands for several deposits.
    Together,
}

/// What the outside paid `owner` in blocks that a restore lost, and the gate could not burn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateDebt {
    pub owner: Key,
    pub asset: AssetId,
    pub amount: Amount,
}

/// An asset whose gate holds less than is owed, as the venue last heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ShortReserve {
    pub ledger: LedgerId,
    pub asset: AssetId,
    /// The share that it holds.
    pub backed: Rate,
}

/// One thing that the gate did with `amount` of an asset.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GateEntry {
    pub kind: GateEntryKind,
    pub owner: Option<Key>,
    pub asset: AssetId,
    pub amount: Amount,
    /// The owner's free balance afterwards.
    pub free: Amount,
    /// The deposit's number or the redemption's id, if it is about one.
    pub number: Option<u64>,
    pub slot: Option<u64>,
    /// The outside's reference. Until a redemption has one, this is its destination.
    pub reference: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum GateEntryKind {
    Deposit,
    DepositParked,
    /// Operators credited a parked deposit, or part of one.
    DepositAssigned,
    Redemption,
    RedemptionFee,
    FeeEarned,
    /// The redemption has a slot.
    RedemptionIssued,
    RedemptionPaid,
    /// The outside could not pay, so the units are minted again.
    RedemptionRefunded,
    /// The outside paid a redemption that a restore lost, so its owner owes the units.
    RedemptionForgotten,
    /// The owner's units are burned for that debt, or for that of the relative in `reference`.
    DebtBurned,
    /// The rest of that debt counts as a payout, which the venue's repair takes from the owner's cash.
    DebtPassed,
    /// The outside paid something that this ledger never issued.
    UnknownPayment,
    /// The owner burned units to make up for a short reserve.
    ReserveCovered,
}

impl GateEntryKind {
    /// 1 if free units came to the owner, -1 if they left, and otherwise 0.
    pub fn sign(self) -> i128 {
        use GateEntryKind::*;
        match self {
            Deposit | DepositAssigned | FeeEarned | RedemptionRefunded => 1,
            Redemption | RedemptionFee | DebtBurned | ReserveCovered => -1,
            DepositParked | RedemptionIssued | RedemptionPaid => 0,
            RedemptionForgotten | DebtPassed | UnknownPayment => 0,
        }
    }
}

impl GatePhase {
    /// Whether payments from lost blocks may still turn up. Nothing is repaired or reopened meanwhile.
    pub fn is_recovering(self) -> bool {
        !matches!(self, Self::Open | Self::Recovered)
    }
}

impl GateBooks {
    /// By how much the reserve is under what is owed.
    pub fn short(&self) -> Amount {
        self.owed - self.owed.min(self.reserve)
    }
}

impl SlotPurpose {
    pub fn redemption(&self) -> Option<&Redemption> {
        if let Self::Pay { redemption } = self { Some(redemption) } else { None }
    }
}

impl GateTerms {
    pub fn of(&self, asset: AssetId) -> Option<&GateAsset> {
        self.assets.iter().find(|it| it.asset == asset)
    }

    /// Refuses terms that are unsound, or that cannot follow the `current` ones.
    pub fn check(&self, current: Option<&Self>) -> Result<(), Refusal> {
        let (count, threshold) = (self.signers.len(), usize::from(self.threshold));
        Refusal::unless_within("signers", count, GATE_SIGNERS_MAX)?;
        for (place, signer) in self.signers.iter().enumerate() {
            signer.check_genuine()?;
            Refusal::unless(!signer.is_sub_account(), "a sub-account cannot sign")?;
            Refusal::unless(!self.signers[..place].contains(signer), "a signer is listed twice")?;
        }
        let cause = "the threshold must be more than half of the signers, and at most all";
        Refusal::unless(count / 2 < threshold && threshold <= count, cause)?;
        let cause = format_args!("the window must be from 1 to {GATE_WINDOW_MAX}");
        Refusal::unless((1..=GATE_WINDOW_MAX).contains(&self.window), cause)?;
        check_gate_position("first slot", self.first_slot)?;

        Refusal::unless(!self.assets.is_empty(), "a gate needs an asset")?;
        let is_in_order = self.assets.is_sorted_by(|one, next| one.asset < next.asset);
        Refusal::unless(is_in_order, "list each asset once, in order of id")?;
        for &GateAsset { asset, allowance, minimum, fee } in &self.assets {
            check_units(asset, allowance.max(minimum).max(fee))?;
            let cause = "a fee needs an account to be paid to";
            Refusal::unless(fee == Amount::ZERO || self.fees_to.is_some(), cause)?;
        }
        self.fees_to.iter().try_for_each(Key::check_genuine)?;

        let Some(current) = current else { return Ok(()) };
        // Recovery goes by the backup's window, so lost blocks must not have had a larger one.
        let is_kept = (self.window, self.first_slot) == (current.window, current.first_slot);
        Refusal::unless(is_kept, "a gate's window and first slot cannot change")?;
        let keeps_assets = current.assets.iter().all(|it| self.of(it.asset).is_some());
        Refusal::unless(keeps_assets, "an asset cannot leave the gate; set its allowance to zero")
    }
}

impl GateView {
    /// The report that follows the cursor and says nothing yet.
    pub fn next_report(&self) -> GateReport {
        let GateProgress { restore, cursor, ref mark, .. } = self.progress;
        let (mark, items, reserves) = (mark.clone(), vec![], vec![]);
        GateReport { restore, after: cursor, upto: cursor, mark, at_end: false, items, reserves }
    }
}

impl GateReport {
    pub fn digest(&self) -> Hash {
        Hash::of(&[&encode_tagged(b"tidewater/gate-report/1\0", self)])
    }

    /// Refuses what is wrong whatever the gate's state.
    pub fn check(&self) -> Result<(), Refusal> {
        Refusal::unless_within("items", self.items.len(), GATE_ITEMS_MAX)?;
        check_gate_position("cursor", self.upto)?;
        // Otherwise the same items could be reported again.
        let least = self.after.saturating_add(u64::from(!self.items.is_empty()));
        Refusal::unless(self.upto >= least, "`upto` must be past `after`, or equal with no items")?;
        check_gate_text("mark", &self.mark)?;
        let is_in_order = self.reserves.is_sorted_by(|one, next| one.asset < next.asset);
        Refusal::unless(is_in_order, "list each reserve once, in order of asset")?;
        for &GateReserve { asset, held, payable } in &self.reserves {
            check_units(asset, Amount::ZERO)?;
            Refusal::unless(payable <= Some(held), "no more can be payable than is held")?;
        }
        self.items.iter().try_for_each(|item| match item {
            GateItem::Deposit { asset, to, amount, reference } => {
                check_units(*asset, *amount)?;
                check_gate_text("depositor's account", to)?;
                check_gate_text("reference", reference)
            }
            GateItem::Used { redemption, reference, .. } => {
                if let Some(Redemption { owner, asset, amount, to, .. }) = redemption {
                    Refusal::unless(*owner != Key::FUND, "the fund redeems nothing")?;
                    check_units(*asset, *amount)?;
                    check_gate_text("destination", to)?;
                }
                check_gate_text("reference", reference)
            }
            GateItem::Call { call } => check_gate_text("call", call),
        })
    }
}

/// Refuses a cursor or a slot that is past [`GATE_POSITION_MAX`].
pub fn check_gate_position(what: &str, position: u64) -> Result<(), Refusal> {
    if position > GATE_POSITION_MAX { Err(Refusal::out_of_range(what)) } else { Ok(()) }
}

fn check_units(asset: AssetId, amount: Amount) -> Result<(), Refusal> {
    if asset.index() >= ASSETS_MAX {
        return Err(Refusal::UnknownAsset { asset });
    }
    if amount > Amount::MAX { Err(Refusal::out_of_range("amount")) } else { Ok(()) }
}

pub(crate) fn check_gate_text(what: &str, text: &str) -> Result<(), Refusal> {
    match text.len() {
        ..=GATE_TEXT_BYTES_MAX => Ok(()),
        length => {
            Refusal::unless_within(&format!("bytes in the {what}"), length, GATE_TEXT_BYTES_MAX)
        }
    }
}

/// An owner chooses this, and a custodian's programs and people read it.
pub(crate) fn check_destination(to: &str) -> Result<(), Refusal> {
    check_gate_text("destination", to)?;
    let is_plain = !to.trim().is_empty() && to.bytes().all(|it| (b' '..=b'~').contains(&it));
    Refusal::unless(is_plain, "the destination must be printable ASCII, and not blank")
}
