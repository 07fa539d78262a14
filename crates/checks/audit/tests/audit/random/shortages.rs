//! Random histories in which a gate's reserve keeps falling short and being made whole.

use fixtures::{gate_terms, key};
use rand::RngExt;
use wire::*;

use super::{Chaos, audit_chaos, audit_seeds, overtime_of};
use crate::world::*;

impl Chaos {
    /// Nothing is minted behind a gate, so everyone gets its units first.
    fn with_gate(mut self, asset: AssetId) -> Self {
        for owner in self.traders.iter().chain([&trader("donor")]) {
            self.world.mint(asset, owner, 20_000);
        }
        let terms = gate_terms(&self.world.tape.deployment.assets[asset.index()], 1, Amount::ZERO);
        let operation = Operation::SetGate { terms: terms.into(), cursor: None };
        self.world.operate(home(asset), operation).unwrap();
        Self { gated: Some(asset), ..self }
    }

    pub(super) fn report_reserve(&mut self, asset: AssetId) {
        let view = self.world.collateral[asset.index()].query(&Query::Gate);
        let Ok(View::Gate(Some(gate))) = view else { panic!("{view:?}") };
        let percent = [0, 30, 75, 97, 99, 100, 100, 100, 100, 100][self.rng.random_range(0..10)];
        let held = Amount(gate.books[0].owed.0 * percent / 100);
        let reserves = vec![GateReserve { asset, held, payable: None }];
        let report = Box::new(GateReport { reserves, ..gate.next_report() });
        let signer = key("signer", home(asset), 0);
        self.world.run(home(asset), &signer, Action::Attest { report }).unwrap();
    }
}

#[test]
fn random_histories_are_clean_under_short_reserves() {
    audit_seeds(|seed| {
        let chaos = Chaos::with_overtime(seed, Version::CURRENT, overtime_of(seed));
        audit_chaos(seed, &mut chaos.with_gate(AssetId(seed as u16 % 2)))
    });
}
