//! Converts a state of version 1, at the start of the first block of a later one.

use ledger::Rules;

use crate::Venue;
use crate::collateral::stages::Ageing;
use crate::collateral::statement::Repairs;
use crate::loss::fund::Fund;
use crate::loss::review::Trouble;
use crate::settlement::Settlement;
use crate::state::account::Accounts;
use crate::state::claims::Claims;
use crate::state::links::Links;
use crate::state::listings::Listings;
use crate::state::reporting::Reporting;
use crate::state::upgrade::same;

impl Venue {
    pub fn upgraded(old: &venue_v1::Venue) -> Self {
        let mut venue = Self {
            now: old.now,
            version: wire::Version::V2,
            terms: old.terms.clone(),
            links: Links::upgraded(&old.links),
            listings: Listings::upgraded(old),
            reporting: Reporting { moved: old.prices_moved, ..Reporting::default() },
            accounts: Accounts::upgraded(old),
            claims: Claims::read(&mut &wire::encode(&old.claims)[..], u32::MAX)
                .expect("the same encoding"),
            repairs: Repairs::upgraded(old.links.bounds.len()),
            ageing: Ageing::upgraded(&old.sweeps),
            orders: Default::default(),
            timers: Default::default(),
            trouble: Trouble::upgraded(&old.trouble),
            sweep: Default::default(),
            write_downs: Default::default(),
            pause: None,
            fund: Fund::upgraded(&old.fund),
            settlement: Settlement::upgraded(&old.settlement),
            calls: Default::default(),
            counts: same(&old.counts),
            allowance: Default::default(),
            watch: Default::default(),
            touched: vec![],
            events: vec![],
        };
        venue.reindex().expect("version 1 repeats no key");
        venue.upgrade_orders(old);
        venue
    }
}
