//! A ledger with a gate, the outside books behind it, and its signers.

mod debts;
mod extremes;
mod payments;
mod queues;
mod random;
mod reports;
mod restores;

use fixtures::{Outside, Solo, gate_terms, key};
use tidewater_collateral::Collateral;
use wire::*;

use crate::world::{HOME, USD, terms, usd};

pub struct Custody {
    home: Solo<Collateral>,
    outside: Outside,
    repairs: u32,
}

fn owner(name: &str) -> SecretKey {
    SecretKey::from_phrase(name)
}

fn signer(seat: usize) -> SecretKey {
    key("signer", HOME, seat)
}

fn attest(report: &GateReport) -> Action {
    Action::Attest { report: Box::new(report.clone()) }
}

/// The allowance is 1,000, the minimum is 1, and the window is two.
fn usual_terms(signers: usize) -> GateTerms {
    gate_terms(&terms().assets[0], signers, usd(1_000))
}

impl Custody {
    fn ungated() -> Self {
        let mut home = Solo::found(&terms(), HOME);
        home.operate(Operation::SetMinimumBalance { asset: USD, amount: Amount::ZERO }).unwrap();
        Self { home, outside: Outside::default(), repairs: 0 }
    }

    fn new(signers: usize) -> Self {
        let mut custody = Self::ungated();
        custody.set(usual_terms(signers)).unwrap();
        custody
    }

    /// Alice has deposited 100.
    fn funded() -> Self {
        let mut custody = Self::new(1);
        custody.deposit("alice", 100);
        custody
    }

    fn set(&mut self, terms: GateTerms) -> Outcome {
        self.home.operate(Operation::SetGate { terms: Box::new(terms), cursor: None })
    }

    fn change(&mut self, change: impl FnOnce(&mut GateTerms)) -> Outcome {
        let mut terms = self.gate().terms;
        change(&mut terms);
        self.set(terms)
    }

    fn gate(&self) -> GateView {
        let Ok(View::Gate(Some(gate))) = self.home.query(&Query::Gate) else { panic!("no gate") };
        *gate
    }

    fn backlog(&self) -> GateBacklog {
        let view = self.home.query(&Query::GateBacklog { owner: None });
        let Ok(View::GateBacklog(backlog)) = view else { panic!("{view:?}") };
        backlog
    }

    fn holdings(&self, name: &str) -> Holdings {
        let view = self.home.query(&Query::Holdings { owner: owner(name).public() });
        let Ok(View::Holdings(holdings)) = view else { panic!("{view:?}") };
        holdings
    }

    fn free(&self, name: &str) -> Amount {
        self.holdings(name).balances.iter().map(|it| it.free).sum()
    }

    fn supply(&self) -> Supply {
        let Ok(View::Supply(supplies)) = self.home.query(&Query::Supply) else { panic!() };
        supplies[0].clone()
    }

    /// Has just enough signers send `report`.
    fn send(&mut self, report: &GateReport) -> Outcome {
        let seats = 0..usize::from(self.gate().terms.threshold);
        seats.map(|it| self.home.run(&signer(it), attest(report))).last().unwrap()
    }

    /// Reports the log to its end.
    fn report(&mut self) {
        while let Some(report) = self.outside.report(&self.gate(), GATE_ITEMS_MAX) {
            self.send(&report).unwrap();
        }
    }

    fn deposit(&mut self, name: &str, whole: u64) {
        self.outside.deposit(USD, owner(name).public(), usd(whole));
        self.report();
    }

    fn redeem(&mut self, name: &str, whole: u64) -> Outcome {
        let (to, fee_max) = (format!("{name}'s bank"), usd(1));
        self.home.run(&owner(name), Action::Redeem { asset: USD, amount: usd(whole), to, fee_max })
    }

    fn transfer(&mut self, from: &str, to: &str, whole: u64) -> Outcome {
        let transfer = Action::Transfer { asset: USD, to: owner(to).public(), amount: usd(whole) };
        self.home.run(&owner(from), transfer)
    }

    fn approve(&mut self) {
        self.gate().slots.iter().for_each(|it| self.outside.approve(it));
    }

    /// Pays and reports until nothing is left. The oldest approval of a slot wins.
    fn settle(&mut self) {
        loop {
            self.report();
            self.approve();
            if !self.outside.use_slot(0, true) {
                return;
            }
        }
    }

    fn restore(&mut self, backup: &Solo<Collateral>) {
        self.home.wait(Span::millis(1));
        self.home.restore(backup);
        self.home.commit(vec![], vec![]);
    }

    /// Confirms the backup's terms, and runs the signers.
    fn recover(&mut self) {
        self.change(|_| ()).unwrap();
        self.settle();
    }

    fn repair(&mut self) -> Result<Vec<Message>, Refusal> {
        self.repairs += 1;
        let half = self.home.plan_repair(LedgerId::VENUE, self.repairs, Usd::ZERO);
        let signed = self.home.sign_operation(half);
        let mut effects = self.home.commit(vec![], vec![signed]);
        effects.receipts.remove(0).outcome?;
        Ok(effects.sent.into_iter().map(|it| it.message).collect())
    }

    fn reopen(&mut self) -> Outcome {
        self.home.wait(self.home.wait_to_reopen().unwrap_or_default());
        self.home.operate(self.home.plan_reopening(&[LedgerId::VENUE]))
    }

    /// Checks the gate's books against the supply and the outside, and returns how short they are.
    fn short(&self) -> Amount {
        let (books, Supply { minted, free, locked, pool, .. }) =
            (self.gate().books[0], self.supply());
        assert_eq!([minted, books.credited - books.burned], [free + locked + pool; 2]);
        assert_eq!(books.owed, minted + books.parked + books.unpaid);
        assert_eq!(books.reserve, self.outside.held.get(&USD).copied().unwrap_or_default());
        assert!(books.reserve <= books.owed, "{books:?}");
        books.short()
    }
}
