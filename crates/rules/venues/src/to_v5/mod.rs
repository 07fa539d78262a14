//! Converts a state of version 3 to the layout of versions 4 and 5. Both layouts are frozen.

mod rows;
mod state;

use self::rows::{AccountRows, ClaimRows, TotalRows};
use crate::Versioned;
use crate::rounds::{Plan, Queue, Task};

#[derive(Default)]
pub(crate) struct ToV5 {
    accounts: Queue<AccountRows>,
    claims: Queue<ClaimRows>,
    /// By link.
    totals: Vec<Queue<TotalRows>>,
}

impl Plan for ToV5 {
    fn tasks<'a>(&'a mut self, old: &'a mut Versioned) -> Vec<Box<dyn Task + 'a>> {
        let venue_v3::Venue { accounts, orders, claims, repairs, .. } = version_3(old);
        self.totals.resize_with(repairs.0.len(), Queue::default);
        let totals = self.totals.iter_mut().zip(&mut repairs.0).map(|(it, old)| it.reading(old));
        let others = [self.accounts.reading((accounts, orders)), self.claims.reading(claims)];
        others.into_iter().chain(totals).collect()
    }

    fn assemble(self, old: &mut Versioned) -> Versioned {
        let AccountRows { accounts, holders, depths, .. } = self.accounts.part;
        let totals = self.totals.into_iter().map(|it| it.part.totals).collect();
        let tables =
            state::Tables { accounts, holders, depths, claims: self.claims.part.claims, totals };
        Versioned::V5(Box::new(state::venue(version_3(old), tables)))
    }
}

fn version_3(rules: &mut Versioned) -> &mut venue_v3::Venue {
    let Versioned::V3(old) = rules else { panic!("a conversion outlived its state") };
    old
}
