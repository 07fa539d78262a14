//! What each kind of proposal is about. A proposal runs only if that has not changed since it was
//! drawn up, so one that was left over cannot undo a later decision.

use crate::derives::*;
use crate::*;

/// Something that operators decide. Ledgers store these, so new ones go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Setting {
    MarketTerms(MarketId),
    MarketStatus(MarketId),
    /// Whether to accept the step that is being held as suspect.
    Suspicion(Priced),
    AssetTerms(AssetId),
    SupplyCap(AssetId),
    MinimumBalance(AssetId),
    VenueTerms,
    FeeTiers,
    FundCap,
    /// What the fund pays to one key, so that a corrected draw ends the one that it corrects.
    Draw(Key),
    /// Whether to end the grace that is running.
    Grace,
    LinkKeys,
    Operators,
    Seat(ReplicaId),
    Leader,
    /// Whether the link with a peer is suspended or repaired.
    Link(LedgerId),
    /// Whether a collateral ledger is added or retired.
    Membership(LedgerId),
    /// Which machines sign, and with what, as a rotation or a replacement leaves it.
    Signers,
    /// The same for a peer, as far as its handovers show.
    PeerSigners(LedgerId),
    /// The keys that a repair gave one link.
    RepairedKeys(LedgerId),
    /// Whether a version of the rules has been activated.
    Activation(Version),
    /// Whether the seats' holders have been confirmed since a restore.
    ConfirmedHolders,
    /// Who bears the shortfalls that repairs have left.
    Shortfalls,
    /// Whether a restored ledger has been reopened.
    Reopening,
    Gate,
    /// Who gets a parked deposit.
    Parked(AssetId, u64),
    /// Whether every market has been halted at once.
    AllMarkets,
}

impl Operation {
    /// One for each of its parts.
    fn settings(&self) -> Vec<Setting> {
        vec![match *self {
            Self::SetMarkets { ref changes } => {
                return changes.iter().flat_map(|it| it.operation().settings()).collect();
            }
            Self::HaltAll => Setting::AllMarkets,
            Self::SetMarket { ref market } => Setting::MarketTerms(market.id),
            Self::SetMarketStatus { market, .. } | Self::Delist { market, .. } => {
                Setting::MarketStatus(market)
            }
            Self::ConfirmPrice { of, .. } => Setting::Suspicion(of),
            Self::SetAsset { ref asset } => Setting::AssetTerms(asset.id),
            Self::SetSupplyCap { asset, .. } => Setting::SupplyCap(asset),
            Self::SetMinimumBalance { asset, .. } => Setting::MinimumBalance(asset),
            Self::SetTerms { .. } => Setting::VenueTerms,
            Self::SetFeeTiers { .. } => Setting::FeeTiers,
            Self::SetFundCap { .. } => Setting::FundCap,
            Self::DrawFund { to, .. } => Setting::Draw(to),
            Self::EndGrace => Setting::Grace,
            Self::ChargeShortfalls { .. } | Self::AcceptShortfalls { .. } => Setting::Shortfalls,
            Self::Reopen { .. } => Setting::Reopening,
            Self::SetGate { .. } => Setting::Gate,
            Self::AssignDeposit { asset, deposit, .. } => Setting::Parked(asset, deposit),
            Self::Activate { version } => Setting::Activation(version),
            Self::ConfirmReplicas { .. } => Setting::ConfirmedHolders,
            Self::RotateKeys { .. } => Setting::LinkKeys,
            Self::SetOperators { .. } => Setting::Operators,
            Self::ReplaceReplica { replica, .. } => Setting::Seat(replica),
            Self::HandOver { .. } => Setting::Leader,
            Self::SuspendLink { peer } => Setting::Link(peer),
            Self::RepairLink { ref repair } => Setting::Link(repair.peer),
            Self::RewindLink { ref rewind } => Setting::Link(rewind.peer),
            Self::AddLedger { ledger, .. } | Self::RetireLedger { ledger } => {
                Setting::Membership(ledger)
            }
        }]
    }

    /// Its own settings, and any others that it would undo a change to.
    pub fn rests_on(&self) -> Vec<Setting> {
        let sets_status = |it: &MarketChange| matches!(it, MarketChange::Status { .. });
        let others = match self {
            Self::RepairLink { repair } => {
                vec![Setting::Signers, Setting::PeerSigners(repair.peer)]
            }
            Self::SetMarketStatus { .. } => vec![Setting::AllMarkets],
            Self::SetMarkets { changes } if changes.iter().any(sets_status) => {
                vec![Setting::AllMarkets]
            }
            _ => vec![],
        };
        [self.settings(), others].concat()
    }

    /// Its own settings, and those whose earlier proposals were drawn up on grounds that it removes.
    pub fn outdates(&self) -> Vec<Setting> {
        let others = match self {
            Self::RepairLink { repair } => vec![
                Setting::LinkKeys,
                Setting::Membership(repair.peer),
                Setting::RepairedKeys(repair.peer),
            ],
            Self::ReplaceReplica { .. } => vec![Setting::LinkKeys, Setting::Signers],
            Self::RotateKeys { .. } => vec![Setting::Signers],
            _ => vec![],
        };
        [self.settings(), others].concat()
    }
}

impl Event {
    /// The settings whose earlier proposals must not run after this.
    pub fn outdates(&self) -> Vec<Setting> {
        match *self {
            Self::Operated { ref operation } => operation.outdates(),
            Self::Doubt { of, doubt: None } => vec![Setting::Suspicion(of)],
            Self::Grace { running: true, .. } => vec![Setting::Grace],
            _ => vec![],
        }
    }
}
