//! What goes wrong around the traders: feeds die, a gate's reserve falls short, and ledgers are restored,
//! repaired and reopened. Each takes a step in a block, so commands meet every state between those steps.

use collateral::Collateral;
use fixtures::{Outside, Solo, gate_terms, key};
use ledger::Rules;
use tidewater_venues::Versioned;
use wire::*;

use super::Run;
use super::values::Values;
use crate::world::VENUE;

/// The ledger that has a gate, and its asset.
const GATED: (LedgerId, AssetId) = (LedgerId(1), AssetId(0));

#[derive(Default)]
pub struct Incidents {
    /// Which of the prices the reporters leave out.
    pub dead_feeds: [bool; 4],
    outside: Outside,
    /// How much of what the outside holds the signer reports, in percent.
    reported: u64,
    venue_backup: Option<Solo<Versioned>>,
    home_backups: [Option<Solo<Collateral>>; 2],
    repairs: u32,
    /// The halves of a repair that have yet to run.
    halves: Vec<(LedgerId, Operation)>,
}

/// Takes or restores a backup now and then. Returns whether it restored one.
fn back_up_or_restore<R: Rules>(
    solo: &mut Solo<R>,
    backup: &mut Option<Solo<R>>,
    values: &mut Values,
) -> bool {
    if values.one_in(if backup.is_some() { 150 } else { 20 }) {
        *backup = Some(solo.clone());
    }
    let Some(backup) = backup.as_ref().filter(|_| values.one_in(150)) else { return false };
    let term = solo.now.term;
    solo.restore(backup);
    solo.now.term += term;
    solo.commit(vec![], vec![]);
    true
}

/// The proposal that reopens a closed ledger, and how long it must wait.
fn reopening<R: Rules>(solo: &Solo<R>, values: &mut Values) -> Option<(Operation, Span)> {
    let (unrepaired, wait) = (solo.reopening()?.unrepaired, solo.wait_to_reopen()?);
    let is_due = values.one_in(if unrepaired.is_empty() { 3 } else { 60 });
    is_due.then(|| (solo.plan_reopening(&unrepaired), wait))
}

impl Run {
    fn operate(&mut self, ledger: LedgerId, operation: Operation) {
        let name = super::name_of(&operation);
        let outcome = match ledger {
            VENUE => self.venue.operate(operation),
            _ => self.homes[ledger.index() - 1].operate(operation),
        };
        self.seen.extend(outcome.is_ok().then_some(name));
    }

    fn set_gate(&self) -> Operation {
        let terms = gate_terms(&self.deployment.assets[GATED.1.index()], 1, Amount::MAX);
        Operation::SetGate { terms: terms.into(), cursor: None }
    }

    pub(super) fn begin_incidents(&mut self) {
        let Ok(View::Supply(all)) = self.homes[0].ledger.query(&Query::Supply) else { panic!() };
        let mut incidents = Incidents { reported: 100, ..Incidents::default() };
        incidents.outside.held.insert(GATED.1, all[0].minted);
        self.incidents = Some(incidents);
        self.operate(GATED.0, self.set_gate());
    }

    pub(super) fn have_incidents(&mut self) {
        let Some(mut it) = self.incidents.take() else { return };
        for is_dead in &mut it.dead_feeds {
            *is_dead ^= self.values.one_in(if *is_dead { 40 } else { 150 });
        }
        let mut restored =
            back_up_or_restore(&mut self.venue, &mut it.venue_backup, &mut self.values);
        for (home, backup) in self.homes.iter_mut().zip(&mut it.home_backups) {
            restored |= back_up_or_restore(home, backup, &mut self.values);
        }
        self.seen.extend(restored.then(|| "Restore".into()));
        self.run_up_a_debt();
        self.run_gate(&mut it);
        self.repair(&mut it);
        self.reopen();
        if self.values.one_in(400) {
            // The liens that have expired are then about to end.
            self.wait(Span(self.deployment.overtime().0.saturating_sub(Span::seconds(30).0)));
        }
        self.incidents = Some(it);
    }

    /// Random commands seldom leave a debt on nothing but a short lien. So now and then two newcomers
    /// lock one each, and trade.
    fn run_up_a_debt(&mut self) {
        let (place, turn) = (self.values.below(2), self.venue.now.number / 10);
        let (asset, amount) = (AssetId(place as u16), Amount::whole(200));
        let [buyer, seller] = ["buyer", "seller"].map(|name| key(name, VENUE, turn as usize % 8));
        if self.venue.now.number.is_multiple_of(10) {
            for newcomer in [&buyer, &seller] {
                let gift = Action::Transfer { asset, to: newcomer.public(), amount };
                _ = self.homes[place].run(&self.traders[place], gift);
                _ = self.homes[place]
                    .run(newcomer, Action::Lock { asset, amount, life: Span::seconds(18) });
            }
        } else if self.venue.now.number % 10 == 4 {
            let (market, mark) = (&self.deployment.markets[place], self.prices[place]);
            let order = |side| {
                NewOrder::new(market.id, side, Size::whole(20), OrderKind::Limit { price: mark })
            };
            for (trader, side) in [(&seller, Side::Sell), (&buyer, Side::Buy)] {
                let instructions = vec![Instruction::Place { order: order(side) }];
                _ = self.venue.run(trader, Action::Trade { account: None, instructions });
            }
        }
    }

    fn run_gate(&mut self, it: &mut Incidents) {
        let gate = match self.homes[0].ledger.query(&Query::Gate) {
            Ok(View::Gate(Some(gate))) if gate.progress.phase != GatePhase::Unconfirmed => gate,
            _ if self.values.one_in(4) => return self.operate(GATED.0, self.set_gate()),
            _ => return,
        };
        if self.values.one_in(30) {
            let owner = self.parties().1.account.to_string();
            let to = self.values.pick(&[owner.as_str(), "nobody"]);
            it.outside.deposit(GATED.1, to, self.values.amount(Amount::whole(1_000)));
        }
        if self.values.one_in(20) {
            let (signer, amount) = (self.parties().0, self.values.amount(Amount::whole(1_000)));
            let redeem =
                Action::Redeem { asset: GATED.1, amount, to: "a bank".into(), fee_max: amount };
            _ = self.homes[0].run(
                &signer,
                self.values.pick(&[redeem, Action::Cover { asset: GATED.1, amount }]),
            );
        }
        let next = it.outside.next_slot;
        gate.slots
            .iter()
            .filter(|slot| slot.slot >= next)
            .for_each(|slot| it.outside.approve(slot));
        it.outside.use_slot(self.values.below(2), !self.values.one_in(4));
        let is_new = self.values.one_in(if it.reported < 100 { 120 } else { 60 });
        if is_new {
            it.reported = self.values.pick(&[0, 50, 50, 99, 100, 100]);
        }
        let report = it.outside.report(&gate, 5).or(is_new.then(|| gate.next_report()));
        let Some(mut report) = report else { return };
        if report.upto == it.outside.log.len() as u64 {
            let held =
                Amount((it.outside.held[&GATED.1].wide() * i128::from(it.reported) / 100) as u64);
            report.reserves = vec![GateReserve { asset: GATED.1, held, payable: None }];
        }
        _ = self.homes[0].run(&key("signer", GATED.0, 0), Action::Attest { report: report.into() });
    }

    fn repair(&mut self, it: &mut Incidents) {
        let home = &mut self.homes[self.values.below(2)];
        let (id, is_frozen) =
            (home.id(), home.link(VENUE).is_frozen() || self.venue.link(home.id()).is_frozen());
        if it.halves.is_empty() && self.values.one_in(if is_frozen { 4 } else { 300 }) {
            it.repairs += 1;
            let cash_max = self.values.pick(&[Usd::ZERO, Usd(1 << 90), Usd(1 << 90), Usd(1 << 90)]);
            it.halves = vec![
                (VENUE, self.venue.plan_repair(id, it.repairs, cash_max)),
                (id, home.plan_repair(VENUE, it.repairs, cash_max)),
            ];
            it.halves.rotate_left(self.values.below(2));
        } else if let Some((ledger, half)) = it.halves.pop_if(|_| self.values.one_in(2)) {
            self.operate(ledger, half);
        } else if self.values.one_in(400) {
            let (ledger, peer) = self.values.pick(&[(VENUE, id), (id, VENUE)]);
            self.operate(ledger, Operation::SuspendLink { peer });
        }
    }

    fn reopen(&mut self) {
        let ledger = LedgerId(self.values.below(3) as u16);
        let planned = match ledger {
            VENUE => reopening(&self.venue, &mut self.values),
            _ => reopening(&self.homes[ledger.index() - 1], &mut self.values),
        };
        if let Some((operation, wait)) = planned {
            self.wait(wait);
            self.operate(ledger, operation);
        }
    }
}
