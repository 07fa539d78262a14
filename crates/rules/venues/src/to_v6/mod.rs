//! Converts a state of version 5 to the live venue's layout.
//!
//! The live venue keeps its layout private. So `fields.rs` writes the old state in the new encoding, and the
//! live venue imports those bytes. This file only decides which rows are converted when.

mod fields;

use table::Follower;
use venue::{AccountImport, ClaimImport, Venue};
use venue_v5::state::account::{AccountId, Accounts};
use venue_v5::state::claims::{Claims, Place};
use wire::{AssetId, Height, SeizureId, encode};

use crate::Versioned;
use crate::rounds::{PIECE_CLAIMS, Part, Plan, Queue, Task};

#[derive(Default)]
pub(crate) struct ToV6 {
    accounts: Queue<AccountRows>,
    claims: Queue<ClaimRows>,
}

impl Plan for ToV6 {
    fn tasks<'a>(&'a mut self, old: &'a mut Versioned) -> Vec<Box<dyn Task + 'a>> {
        let traders = &mut version_5(old).traders;
        vec![self.accounts.reading(&mut traders.accounts), self.claims.reading(&mut traders.claims)]
    }

    fn assemble(self, old: &mut Versioned) -> Versioned {
        let old = version_5(old);
        // Both venues keep the totals in one type, and as their last tables, so they move as they are.
        let totals = old.treasury.repairs.all_totals().map(std::mem::take).collect();
        let shell = encode(&fields::venue(old));
        let (accounts, claims) = (self.accounts.part.import, self.claims.part.import);
        Versioned::V6(Box::new(Venue::imported(&shell, accounts, claims, totals)))
    }
}

fn version_5(rules: &mut Versioned) -> &mut venue_v5::Venue {
    let Versioned::V5(old) = rules else { panic!("a conversion outlived its state") };
    old
}

#[derive(Default)]
struct AccountRows {
    follower: Follower,
    import: AccountImport,
}

impl Part for AccountRows {
    type Old<'a> = &'a mut Accounts;
    type Row = u32;

    fn written(&mut self, old: &mut Self::Old<'_>) -> Vec<u32> {
        self.follower.written(&mut old.list)
    }

    fn weight(&self, old: &Self::Old<'_>, row: &u32) -> usize {
        1 + old.list[*row].open_orders as usize / 8
    }

    fn convert(&mut self, old: &mut Self::Old<'_>, row: u32) -> Option<u32> {
        self.import.replace(row, &encode(&fields::account(&old.list[row])));
        None
    }
}

#[derive(Default)]
struct ClaimRows {
    claimed: Follower,
    seized: Follower,
    import: ClaimImport,
}

impl Part for ClaimRows {
    type Old<'a> = &'a mut Claims;
    /// An account's claims and seizures from this place on.
    type Row = Place;

    fn written(&mut self, old: &mut Self::Old<'_>) -> Vec<Place> {
        let mut accounts = self.claimed.written(&mut old.claimed.0);
        accounts.extend(self.seized.written(&mut old.seized.0));
        accounts.sort_unstable();
        accounts.dedup();
        accounts.into_iter().map(|row| Place::span(AccountId(row), AssetId(0), ..).0).collect()
    }

    fn convert(&mut self, old: &mut Self::Old<'_>, first: Place) -> Option<Place> {
        let end = Place { asset: AssetId(u16::MAX), expiry: Height(u64::MAX), ..first };
        let piece_end = old.claimed.range(first..=end).nth(PIECE_CLAIMS).map(|it| it.0);
        let last = piece_end.unwrap_or(end);
        let claims = old.claimed.range(first..=last);
        let seizures = old.seized.range((first, SeizureId(0))..=(last, SeizureId(u64::MAX)));
        self.import.replace(&encode(&(
            (fields::place(first), fields::place(last)),
            Vec::from_iter(claims.map(|(at, it)| (fields::place(at), fields::claimed(it)))),
            Vec::from_iter(seizures.map(|((at, _), it)| (fields::place(at), it))),
        )));
        piece_end
    }
}
