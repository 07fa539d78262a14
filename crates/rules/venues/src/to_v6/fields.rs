//! Writes the state of version 5 in the live venue's encoding.
//!
//! Each function lists the stored fields of the live type of its name, in that type's order. To add a field,
//! list its first value in its place. To drop one, delete its line. A type that has no function here is encoded
//! alike in both versions, and needs one as soon as it changes.
//!
//! Accounts and claims are converted ahead of the activation, so each may depend only on itself.

use std::io;

use borsh::BorshSerialize;
use venue_v5::Venue;
use venue_v5::loss::fund::{Fund, Survey};
use venue_v5::loss::proceeds::Proceeds;
use venue_v5::parts::{Queues, Shared, Traders, Treasury};
use venue_v5::state::account::Account;
use venue_v5::state::book::Book;
use venue_v5::state::books::Books;
use venue_v5::state::claim_rows::Rare;
use venue_v5::state::claims::{Claimed, Place};
use wire::{LedgerId, Version};

/// The encodings of some fields, one after another, which is how Borsh encodes a struct.
pub(super) struct Fields(Vec<u8>);

impl BorshSerialize for Fields {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

macro_rules! fields {
    ($($field:expr),* $(,)?) => {{
        let mut bytes = vec![];
        $(BorshSerialize::serialize(&$field, &mut bytes).expect("writing to memory cannot fail");)*
        Fields(bytes)
    }};
}

/// Stands for a table, whose rows are imported separately.
const NO_ROWS: &[u8] = &[];

/// All but the rows of its tables. Orders wait for this, so it must walk no table.
pub(super) fn venue(old: &Venue) -> Fields {
    fields![
        [u8::MAX; 8],
        Version::V6,
        shared(&old.shared),
        traders(&old.traders),
        books(&old.books),
        treasury(&old.treasury),
        old.reporting,
        old.sweep,
        old.allowance,
        // No ledger has announced its overtime yet, nor a short reserve.
        NO_ROWS,
        NO_ROWS,
        old.shared.keeps_lapsed_on,
        old.treasury.shortfalls,
        old.shared.unreported_since_restore,
        old.shared.old_prices,
        proceeds(&old.traders.queues.proceeds),
        old.treasury.settlement.sampling,
        old.traders.queues.switches_in_outage,
        None::<u64>, // first_round_ended
    ]
}

fn shared(old: &Shared) -> Fields {
    fields![
        old.now,
        old.terms,
        old.links,
        old.listings,
        old.awaited_prices,
        old.pause,
        old.current_move,
        old.free_until,
    ]
}

fn traders(old: &Traders) -> Fields {
    let (accounts, claims) = (NO_ROWS, (NO_ROWS, NO_ROWS, rare(&old.claims.rare)));
    fields![accounts, claims, old.orders, queues(&old.queues), old.totals]
}

fn rare(old: &Rare) -> Fields {
    fields![Vec::from_iter(old.before_falls.0.iter().map(|(owner, it)| (owner, it.units)))]
}

fn queues(old: &Queues) -> Fields {
    fields![old.trouble, old.swept, old.ageing, old.switches, old.alarms, old.trails, old.voiding]
}

fn books(old: &Books) -> Fields {
    fields![Vec::from_iter(old.markets.iter().map(book)), old.next_to_fire]
}

fn book(old: &Book) -> Fields {
    let family_runs: &[u8] = &[];
    fields![
        old.depth,
        old.stops,
        old.open_interest,
        old.payers,
        old.trades,
        old.fund_risk,
        family_runs
    ]
}

fn fund(Fund { booked, total_cap, survey, reckoning, unlisted }: &Fund) -> Fields {
    let Survey { aim, next, this_round, last_round } = survey;
    // Version 5 has a bit for each collateral ledger.
    let stale =
        Vec::from_iter((1..=64).filter(|id| aim.ledgers >> (id - 1) & 1 == 1).map(LedgerId));
    fields![booked, total_cap, stale, aim.prices, next, this_round, last_round, reckoning, unlisted]
}

fn treasury(old: &Treasury) -> Fields {
    fields![
        old.assets,
        fund(&old.fund),
        old.write_downs,
        corrections(),
        old.settlement,
        old.calls,
        old.home_releases,
        old.repairs,
        old.counts,
        // Version 5 did not count what frozen links kept.
        NO_ROWS,
    ]
}

/// No write-down is pending. One that is under way finishes by the new rule, and is corrected among
/// the accounts that it has yet to visit.
fn corrections() -> Fields {
    let (pending, last_number, is_noting, correction) = (NO_ROWS, 0_u64, None::<bool>, None::<()>);
    fields![pending, last_number, is_noting, NO_ROWS, correction]
}

fn proceeds(old: &Proceeds) -> Fields {
    fields![old.by_account, old.are_taken]
}

pub(super) fn account(old: &Account) -> Fields {
    fields![
        old.key,
        old.cash,
        old.positions,
        old.quotes,
        old.exits,
        old.orders,
        old.options,
        old.holdings,
        old.choices,
        old.open_orders,
        old.claims,
        old.agents,
        old.cancel_at,
        old.breached,
        old.bankrupt,
        old.waiting,
        old.breaches,
        old.bad_debt,
        old.lapse_carry,
        old.volume,
        old.transfers,
    ]
}

/// It must keep places in the same order.
pub(super) fn place(old: Place) -> Fields {
    fields![old.account, old.asset, old.expiry, old.ledger, old.serial]
}

pub(super) fn claimed(old: Claimed) -> Fields {
    fields![old.amount, old.told]
}
