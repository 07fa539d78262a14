//! Answers as version 1 of the stream lays them out. Calls are the same in both versions.

use super::variants::Nearest;
use crate::stream::{Response, needs_upgrade};
use crate::*;

/// Appends `response`, or a refusal if version 1 cannot say it.
pub(crate) fn write_response(response: Response, out: &mut Vec<u8>) {
    let start = out.len();
    if response.write(out).is_none() {
        out.truncate(start);
        append(&Response::Refused(needs_upgrade()), out);
    }
}

trait Layout {
    /// Appends what version 1 has of the value, or fails if that would mislead.
    fn write(self, out: &mut Vec<u8>) -> Option<()>;
}

/// Writes a variant's number, and then its fields.
macro_rules! variant {
    ($out:ident, $number:literal $(, $field:expr)*) => {{
        $out.push($number);
        $($field.write($out)?;)*
        Some(())
    }};
}

impl Layout for Response {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Welcome { leader, now, .. } => variant!(out, 0, leader, now),
            Self::Status(status) => variant!(out, 1, status),
            Self::Receipt(Receipt { block, stamp, outcome }) => {
                variant!(out, 2, block, stamp)?;
                match outcome {
                    Ok(done) => variant!(out, 1, done),
                    Err(refusal) => variant!(out, 0, refusal),
                }
            }
            Self::View { at, view } => variant!(out, 3, at, view),
            Self::Snapshot { sequence, at, view } => variant!(out, 4, sequence, at, view),
            Self::Update { sequence, at, events } => {
                let events: Vec<_> = events.into_iter().filter_map(v1::Event::of).collect();
                variant!(out, 5, sequence, at, events)
            }
            Self::Refused(refusal) => variant!(out, 9, refusal),
            Self::Mark(mark) => {
                variant!(out, 10, mark.sent_through, mark.newest, mark.replayable_after)
            }
            Self::Notices(notices) => variant!(out, 11, notices),
            _ => None,
        }
    }
}

impl Layout for View {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Ledger(ledger) => variant!(out, 0, ledger),
            Self::Handovers(handovers) => variant!(out, 1, handovers),
            Self::Holdings(holdings) => variant!(out, 3, holdings),
            Self::Supply(supplies) => variant!(out, 4, supplies),
            Self::Account(account) => variant!(out, 5, account),
            Self::Margin(margin) => variant!(out, 6, margin),
            Self::Book(book) => variant!(out, 7, book.bids, book.asks),
            Self::Trades(trades) => variant!(out, 8, trades),
            Self::Listings(listings) => variant!(out, 9, listings),
            Self::Risk(risk) => variant!(out, 10, risk),
            Self::Preview(preview) => variant!(out, 11, preview),
            Self::Unacknowledged(queued) => variant!(out, 12, queued),
            _ => None,
        }
    }
}

impl Layout for Done {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Accepted => variant!(out, 0),
            Self::Lien { lien } => variant!(out, 1, lien),
            Self::Dropped { lien, amount } | Self::Released { lien, amount, .. } => {
                variant!(out, 2, lien, amount)
            }
            Self::Traded { results } => variant!(out, 3, results),
            Self::Payout { payout } => variant!(out, 4, payout),
            Self::DebtPaid { .. } => None,
        }
    }
}

impl Layout for InstructionResult {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Placed { order, filled, notional, open } => {
                variant!(out, 0, order, filled, notional, open)
            }
            Self::Cancelled { orders } => variant!(out, 1, orders),
            Self::Refused { refusal } => variant!(out, 2, refusal),
        }
    }
}

/// Only locks and payouts are ever listed as unacknowledged.
impl Layout for Message {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Self::Locked { lien, owner, asset, added, expiry } => {
                variant!(out, 0, lien, owner, asset, added, expiry)
            }
            Self::Payout { payout, to, asset, amount } => {
                variant!(out, 6, payout, to, asset, amount)
            }
            _ => None,
        }
    }
}

/// A released client could not check the signatures on a later checkpoint.
impl Layout for Certificate {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        (self.checkpoint.version == Version::V1).then(|| append(&self, out))
    }
}

impl Layout for LinkView {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        append(&(self.peer, self.own_epoch, self.own_keys, self.peer_epoch, self.peer_keys), out);
        self.outbound.write(out)?;
        // Clients read only whether the link is frozen, which takes a certificate of any kind.
        let frozen = self.frozen.map(|_| Certificate {
            checkpoint: Checkpoint {
                version: Version::V1,
                deployment: DeploymentId([0; 16]),
                source: self.peer,
                destination: self.peer,
                epoch: self.peer_epoch,
                next_keys: None,
                block: 0,
                height: Height(0),
                term: 0,
                stamp: Stamp(0),
                lanes: vec![],
                cursors: vec![],
                echo: None,
                lane_epoch: 0,
                frozen: false,
            },
            attestations: vec![],
        });
        append(&(self.inbound, self.lag, self.bound, frozen), out);
        Some(())
    }
}

/// Lists the fields that version 1 has of each struct.
macro_rules! fields {
    ($($name:ident: $($field:ident),+;)+) => {$(
        impl Layout for $name {
            fn write(self, out: &mut Vec<u8>) -> Option<()> {
                $(self.$field.write(out)?;)+
                Some(())
            }
        }
    )+};
}

fields! {
    Account: margin, positions, claims, seizures, orders, agents, cancel_at;
    AssetRisk: asset, claimed, credit, pool, seizures_in_flight, expiries;
    Holdings: balances, liens;
    LaneView: sent, acknowledged;
    LedgerView: replicas, operators, links;
    ListedAsset: asset, price, fresh;
    ListedMarket: market, mark, fresh, open_interest, funding_rate;
    Listings: markets, assets, terms;
    Margin: cash, balance, credit, equity, maintenance, initial, free;
    Notice: body, signer;
    NoticeBody: deployment, ledger, replicas, handovers;
    Position: market, size, cost, unrealised, funding, liquidation_price;
    Preview: before, after, done, refusal;
    Queued: position, message;
    ReplicaStatus: ledger, replica, role, term, leader, executed, waiting_for, lacks_link_key;
    Risk: accounts, positions, open_orders, in_breach, breaches, seizures, late_seizures,
        fund_balance, fund_value, deficit, assets;
    Supply: asset, minted, free, locked, pool;
    Trade: stamp, side, price, size, kind;
}

macro_rules! written_as {
    ($convert:path: $($name:ty),+) => {$(
        impl Layout for $name {
            fn write(self, out: &mut Vec<u8>) -> Option<()> {
                append(&$convert(self), out);
                Some(())
            }
        }
    )+};
}

written_as!(Nearest::nearest: FillKind, Refusal, Role, Seizure);
written_as!(std::convert::identity:
    bool, u32, u64, Agent, Amount, Asset, AssetId, Attestation, Balance, BlockInfo, Claim,
    DeploymentId, Expiring, Height, Key, KeySet, LedgerId, Level, Lien, LienId, Market, MarketId,
    OpenOrder, OrderId, Payout, PayoutId, Price, Rate, ReplicaId, ReplicaInfo, Side, Size, Stamp, Usd,
    VenueTerms, v1::Event
);

impl<T: Layout> Layout for Box<T> {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        (*self).write(out)
    }
}

impl<T: Layout> Layout for Option<T> {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        match self {
            None => variant!(out, 0),
            Some(value) => variant!(out, 1, value),
        }
    }
}

impl<T: Layout> Layout for Vec<T> {
    fn write(self, out: &mut Vec<u8>) -> Option<()> {
        u32::try_from(self.len()).ok()?.write(out)?;
        self.into_iter().try_for_each(|item| item.write(out))
    }
}
