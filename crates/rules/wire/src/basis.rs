//! What a proposal was drawn up from, so that it cannot undo a change that it never saw.
//!
//! Most operations hold a whole value, filled in from the ledger days before they run. The operators
//! also sign a digest of the value that they replace. Whoever applies the operation compares it just
//! before, since its rival may be in the same block.
//!
//! A value can come back, so the last eight bytes of the digest give way to the number of the block
//! at which the proposal was drawn up. The ledger compares that with its [`Setting`]'s last change.
//!
//! A half of a repair overwrites no value. Under version 5, the first two bytes of the venue's half
//! count the deployment's ledgers in place of a digest. Later versions ignore them.

use borsh::BorshSerialize;

use crate::*;

/// How many bytes of a basis are of the digest. The block's number follows them.
const DIGEST_BYTES: usize = 24;

/// A value that an operation overwrites, beside the value that it writes.
pub struct Basis {
    /// The digest of the value, or of no bytes for a market or an asset that is not listed yet.
    current: Hash,
    proposed: Hash,
    /// Whether the id is another market's or asset's.
    is_taken: bool,
}

impl Basis {
    /// For the venue's terms, the operators, or the [`latest_keys`].
    pub fn of<T: BorshSerialize>(current: &T, proposed: &T) -> Self {
        Self { current: digest(Some(current)), proposed: digest(Some(proposed)), is_taken: false }
    }

    /// `current` is the market that has the id of `proposed`.
    pub fn of_market(current: Option<&Market>, proposed: &Market) -> Self {
        let is_taken = current.is_some_and(|it| it.name != proposed.name);
        Self { current: digest(current), proposed: digest(Some(proposed)), is_taken }
    }

    /// `current` is the asset that has the id of `proposed`.
    pub fn of_asset(current: Option<&Asset>, proposed: &Asset) -> Self {
        let is_taken = current.is_some_and(|it| it.name != proposed.name);
        Self { current: digest(current), proposed: digest(Some(proposed)), is_taken }
    }

    /// Fails if the value has changed since `command` was drawn up, other than to what it proposes.
    pub fn require_unchanged(&self, command: &Command, version: Version) -> Result<(), Refusal> {
        let is_same = match command.action {
            Action::Propose { basis, .. } if version.has(Change::ProposalsExpireOnChange) => {
                basis.is_some_and(|it| it.0[..DIGEST_BYTES] == self.current.0[..DIGEST_BYTES])
            }
            Action::Propose { basis, .. } => basis == Some(self.current),
            _ => match v1::basis_in(&command.request) {
                Some(start) => self.current.0.starts_with(start),
                None => return Ok(()),
            },
        };
        if self.is_taken || !(is_same || self.current == self.proposed) {
            return Err(Refusal::ProposalOutdated);
        }
        Ok(())
    }
}

fn digest<T: BorshSerialize>(value: Option<&T>) -> Hash {
    Hash::of(&[b"tidewater/basis/1\0", &value.map(encode).unwrap_or_default()])
}

impl Action {
    /// Whether a proposal was drawn up since the last of these `restores`, on this very ledger.
    pub fn is_drawn_since(&self, restores: &[Restore]) -> bool {
        let restored = if let Self::Propose { restored, .. } = self { *restored } else { None };
        restored == restores.last().map(|it| it.stamp)
    }

    /// The block at which a proposal was drawn up, on a ledger that has reached block `now`. It is 0
    /// for one that names no such block, as when its whole basis is a digest.
    pub fn drawn_at(&self, now: u64) -> u64 {
        let Self::Propose { basis: Some(Hash(basis)), .. } = self else { return 0 };
        let block = u64::from_be_bytes(*basis.last_chunk().expect("it has 32 bytes"));
        if block <= now { block } else { 0 }
    }

    /// The same action. If it is the venue's half of a repair, it says that there are `count` ledgers.
    pub fn with_ledger_count(mut self, count: usize) -> Self {
        if self.is_venues_half()
            && let Self::Propose { basis: Some(Hash(basis)), .. } = &mut self
        {
            basis[..2].copy_from_slice(&(count as u16).to_be_bytes());
        }
        self
    }

    /// How many ledgers the venue's half of a repair counts, with the venue. It is 0 if it does not
    /// say, and `None` for any other action.
    pub fn ledger_count(&self) -> Option<u16> {
        self.is_venues_half().then(|| match *self {
            Self::Propose { basis: Some(Hash([high, low, ..])), .. } => {
                u16::from_be_bytes([high, low])
            }
            _ => 0,
        })
    }

    fn is_venues_half(&self) -> bool {
        matches!(self.operation(), Some(Operation::RepairLink { repair }) if repair.peer != LedgerId::VENUE)
    }
}

impl Operation {
    /// The query that reads what this overwrites on `ledger`, if it is of a kind that does.
    pub fn basis_query(&self, ledger: LedgerId) -> Option<Query> {
        match self {
            Self::SetAsset { .. } if ledger != LedgerId::VENUE => Some(Query::Supply),
            Self::SetMarket { .. }
            | Self::SetAsset { .. }
            | Self::SetTerms { .. }
            | Self::SetMarketStatus { .. }
            | Self::SetFeeTiers { .. }
            | Self::SetFundCap { .. } => Some(Query::Listings),
            Self::SetSupplyCap { .. } => Some(Query::Risk),
            &Self::SetMinimumBalance { asset, .. } => Some(Query::MinimumBalance { asset }),
            Self::SetGate { .. } => Some(Query::Gate),
            Self::RotateKeys { .. } | Self::SetOperators { .. } => Some(Query::Ledger),
            Self::DrawFund { .. }
            | Self::ReplaceReplica { .. }
            | Self::HandOver { .. }
            | Self::Activate { .. }
            | Self::ConfirmReplicas { .. }
            | Self::RewindLink { .. }
            | Self::SuspendLink { .. }
            | Self::RepairLink { .. }
            | Self::EndGrace
            | Self::ChargeShortfalls { .. }
            | Self::AcceptShortfalls { .. }
            | Self::Reopen { .. }
            | Self::AssignDeposit { .. }
            | Self::SetMarkets { .. }
            | Self::HaltAll
            | Self::ConfirmPrice { .. }
            | Self::Delist { .. }
            | Self::AddLedger { .. }
            | Self::RetireLedger { .. } => None,
        }
    }

    /// The action that proposes this, given the answer to its [`basis_query`](Self::basis_query),
    /// on a ledger that had had these `restores` at a `block` no later than that answer's. Ledgers
    /// before version 3 take no block.
    pub fn into_action(
        self,
        answer: Option<&View>,
        restores: &[Restore],
        block: Option<u64>,
    ) -> Action {
        let mut basis = answer.and_then(|view| self.basis_in(view)).map(|basis| basis.current);
        if let Some(block) = block {
            basis.get_or_insert(Hash([0; 32])).0[DIGEST_BYTES..]
                .copy_from_slice(&block.to_be_bytes());
        }
        let (operation, restored) = (Box::new(self), restores.last().map(|it| it.stamp));
        match (basis, restored) {
            (None, None) => Action::Operate { operation },
            _ => Action::Propose { operation, basis, restored },
        }
    }

    fn basis_in(&self, view: &View) -> Option<Basis> {
        Some(match (self, view) {
            (Self::SetMarket { market }, View::Listings(listed)) => {
                Basis::of_market(listed.markets.get(market.id.index()).map(|it| &it.market), market)
            }
            (Self::SetAsset { asset }, View::Listings(listed)) => {
                Basis::of_asset(listed.assets.get(asset.id.index()).map(|it| &it.asset), asset)
            }
            (Self::SetAsset { asset }, View::Supply(supplies)) => {
                let mut assets = supplies.iter().map(|it| &it.asset);
                Basis::of_asset(assets.find(|it| it.id == asset.id), asset)
            }
            (Self::SetTerms { terms }, View::Listings(listed)) => Basis::of(&listed.terms, terms),
            (Self::SetMarketStatus { market, status }, View::Listings(listed)) => {
                Basis::of(&listed.markets.get(market.index())?.status, status)
            }
            (Self::SetSupplyCap { asset, cap }, View::Risk(risk)) => {
                Basis::of(&risk.assets.get(asset.index())?.supply_cap, cap)
            }
            (Self::SetFundCap { total }, View::Listings(listed)) => {
                Basis::of(&listed.fund_total_cap, total)
            }
            (Self::SetFeeTiers { tiers }, View::Listings(listed)) => {
                Basis::of(&listed.fee_tiers, tiers)
            }
            (Self::SetMinimumBalance { amount, .. }, View::MinimumBalance(current)) => {
                Basis::of(current, amount)
            }
            (Self::SetGate { terms, .. }, View::Gate(gate)) => {
                Basis::of(&gate.as_ref().map(|it| &it.terms), &Some(terms))
            }
            (Self::RotateKeys { keys }, View::Ledger(ledger)) => {
                Basis::of(&latest_keys(&ledger.links), keys)
            }
            (Self::SetOperators { operators }, View::Ledger(ledger)) => {
                Basis::of(&ledger.operators, operators)
            }
            _ => return None,
        })
    }
}

/// What a rotation's digest is of. [`LinkKeys::latest`] has the keys that it should start from.
pub fn latest_keys(links: &[LinkView]) -> KeySet {
    links.iter().max_by_key(|link| link.own_epoch).expect("every ledger has a link").own_keys
}
