//! Who pays for a payment that a restore lost, and a recovery on a ledger that is open.

use wire::*;

use super::*;
use crate::world::code;

impl Custody {
    /// The outside pays a redemption that the ledger, once restored, knows nothing of.
    fn pay_unknown(&mut self, owner: Key, asset: AssetId, whole: u64) {
        let redemption =
            Redemption { id: 1 << 60, owner, asset, amount: usd(whole), to: "".into() };
        let (slot, purpose) = (self.outside.next_slot, SlotPurpose::Pay { redemption });
        self.outside.held.entry(asset).or_insert(usd(whole));
        self.outside.approve(&GateSlot { slot, purpose, endorsements: vec![] });
        assert!(self.outside.use_slot(0, true));
    }

    fn lock(&mut self, name: &str, whole: u64, hours: u64) -> Outcome {
        let lock = Action::Lock { asset: USD, amount: usd(whole), life: Span::hours(hours) };
        self.home.run(&owner(name), lock)
    }

    fn locked(&self, name: &str) -> Vec<Amount> {
        self.holdings(name).liens.iter().map(|it| it.remaining).collect()
    }

    fn reopen_without_gate(&mut self) -> Outcome {
        self.home.wait(self.home.wait_to_reopen().unwrap_or_default());
        self.home.operate(self.home.plan_reopening(&[LedgerId::VENUE, HOME]))
    }
}

#[test]
fn a_second_restore_does_not_pay_the_same_units_twice() {
    let mut custody = Custody::funded();
    custody.deposit("bob", 500);
    custody.home.run(&owner("bob"), Action::FundPool { asset: USD, amount: usd(200) }).unwrap();
    let old = custody.home.clone();
    custody.redeem("alice", 100).unwrap();
    let newer = custody.home.clone();
    custody.restore(&old);
    custody.recover();
    custody.reopen().unwrap();
    custody.redeem("alice", 100).unwrap();
    custody.settle();

    custody.restore(&newer);
    custody.recover();
    custody.reopen().unwrap();
    custody.settle();
    assert_eq!([custody.outside.held[&USD], custody.supply().pool], [500, 200].map(usd));
    assert_eq!([custody.free("alice"), custody.short()], [usd(0); 2]);
}

#[test]
fn a_debt_takes_back_no_more_of_its_familys_redemptions_than_it_needs() {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    let account = SubAccount::numbered(1).key(&alice.public());
    custody.deposit("bob", 50);
    custody.redeem("bob", 50).unwrap();
    [60, 40].into_iter().for_each(|it| _ = custody.redeem("alice", it).unwrap());
    let backup = custody.home.clone();
    custody.pay_unknown(account, USD, 30);
    custody.restore(&backup);
    custody.recover();
    custody.repair().unwrap();
    let waiting = Vec::from_iter(custody.backlog().queued.iter().map(|it| it.amount));
    assert_eq!(waiting, [50, 60].map(usd));
    assert_eq!([custody.free("alice"), custody.short()], [10, 0].map(usd));
}

#[test]
fn a_debt_takes_the_lien_that_expires_first() {
    let mut custody = Custody::funded();
    [9, 2].into_iter().for_each(|hours| _ = custody.lock("alice", 50, hours).unwrap());
    let backup = custody.home.clone();
    custody.pay_unknown(owner("alice").public(), USD, 40);
    custody.restore(&backup);
    custody.recover();
    custody.repair().unwrap();
    assert_eq!(custody.locked("alice"), [50, 10].map(usd));
}

#[test]
fn units_that_a_debt_will_burn_leave_room_for_deposits_and_an_invented_debt_leaves_none() {
    for (debtor, credited) in [("alice", 950), ("nobody", 0)] {
        let mut custody = Custody::funded();
        custody.lock("alice", 100, 2).unwrap();
        let backup = custody.home.clone();
        custody.pay_unknown(owner(debtor).public(), USD, 100);
        custody.outside.deposit(USD, owner("bob").public(), usd(950));
        custody.restore(&backup);
        custody.recover();
        assert_eq!(custody.free("bob"), usd(credited));
    }
}

#[test]
fn a_payment_of_another_ledgers_asset_is_in_no_statement() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.pay_unknown(owner("alice").public(), AssetId(1), 10);
    custody.restore(&backup);
    custody.recover();
    assert_eq!(custody.backlog().debts, []);
    assert!(!custody.repair().unwrap().iter().any(|it| matches!(it, Message::StatedTotals { .. })));
}

#[test]
fn a_lost_gate_that_is_set_only_after_the_reopening_credits_nothing_that_was_paid() {
    let mut custody = Custody::ungated();
    let backup = custody.home.clone();
    custody.set(usual_terms(1)).unwrap();
    custody.deposit("alice", 100);
    custody.redeem("alice", 30).unwrap();
    custody.settle();
    custody.restore(&backup);
    custody.repair().unwrap();
    custody.reopen().unwrap();

    custody.set(usual_terms(1)).unwrap();
    let deposit = custody.outside.report(&custody.gate(), 1).unwrap();
    custody.send(&deposit).unwrap();
    let pool = Action::FundPool { asset: USD, amount: usd(100) };
    let escapes = [
        custody.transfer("alice", "bob", 100),
        custody.lock("alice", 100, 2),
        custody.redeem("alice", 100),
        custody.home.run(&owner("alice"), pool),
    ];
    assert_eq!(escapes, [const { Err(Refusal::CLOSED) }; 4]);
    custody.settle();
    custody.redeem("alice", 70).unwrap();
    custody.settle();
    assert_eq!([custody.free("alice"), custody.outside.held[&USD], custody.short()], [usd(0); 3]);
}

#[test]
fn a_ledger_can_reopen_while_its_slots_cannot_be_spent_and_then_pays_nothing_until_they_are() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.redeem("alice", 30).unwrap();
    custody.approve();
    custody.restore(&backup);
    custody.change(|_| ()).unwrap();
    custody.report();
    assert_eq!(code(custody.reopen()), "invalid");
    custody.reopen_without_gate().unwrap();
    custody.repair().unwrap();
    custody.lock("alice", 10, 2).unwrap();
    assert_eq!(custody.redeem("alice", 90), Err(Refusal::CLOSED));

    custody.settle();
    custody.redeem("alice", 60).unwrap();
    custody.settle();
    assert_eq!([custody.outside.held[&USD], custody.short()], [10, 0].map(usd));
}

#[test]
fn a_ledger_stays_closed_until_its_gate_has_read_of_every_lost_payment() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.redeem("alice", 100).unwrap();
    custody.settle();
    custody.restore(&backup);
    assert_eq!(code(custody.reopen_without_gate()), "invalid");
    custody.change(|_| ()).unwrap();
    assert_eq!(code(custody.reopen_without_gate()), "invalid");
    custody.report();
    custody.reopen_without_gate().unwrap();
    assert_eq!(custody.free("alice"), usd(0));
}

#[test]
fn a_debt_on_an_open_ledger_takes_no_lien_until_a_repair_and_holds_its_familys_units() {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    custody.lock("alice", 90, 2).unwrap();
    let backup = custody.home.clone();
    custody.restore(&backup);
    custody.change(|_| ()).unwrap();
    custody.report();
    custody.reopen_without_gate().unwrap();
    custody.repair().unwrap();
    // Lost blocks had approved it, and it runs only now.
    custody.pay_unknown(SubAccount::numbered(1).key(&alice.public()), USD, 40);
    custody.settle();
    custody.deposit("bob", 5);
    assert_eq!(custody.transfer("alice", "bob", 10), Err(Refusal::AwaitingRepair));
    custody.transfer("bob", "cyd", 5).unwrap();
    assert_eq!(
        (custody.gate().progress.phase, custody.locked("alice")),
        (GatePhase::Open, vec![usd(90)])
    );

    custody.home.operate(Operation::SuspendLink { peer: LedgerId::VENUE }).unwrap();
    custody.repair().unwrap();
    assert_eq!((custody.locked("alice"), custody.short()), (vec![usd(60)], usd(0)));
}

/// A known issue: the ledger does not know whose payments lost blocks approved.
#[test]
#[should_panic = "she had the units and the payment"]
fn units_whose_lost_payment_may_still_run_do_not_move_on_an_open_ledger() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.redeem("alice", 100).unwrap();
    custody.approve();
    custody.restore(&backup);
    custody.change(|_| ()).unwrap();
    custody.report();
    custody.reopen_without_gate().unwrap();
    custody.repair().unwrap();
    _ = custody.transfer("alice", "bob", 100);
    custody.settle();
    assert_eq!(custody.short(), usd(0), "she had the units and the payment");
}

/// A known issue: the ledger cannot tell which liens the venue has released since the backup.
#[test]
#[should_panic = "the lien that was kept paid"]
fn a_debt_takes_the_lien_that_lost_blocks_released() {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    custody.lock("alice", 50, 9).unwrap();
    let account = SubAccount::numbered(1).key(&alice.public());
    let upkeep = Upkeep::Lock { asset: USD, amount: usd(50), life: Span::hours(9) };
    custody.home.run(&alice, Action::FundSubAccount { account, upkeep }).unwrap();
    let backup = custody.home.clone();
    // She redeems what her sub-account's lien has released to her.
    custody.pay_unknown(owner("alice").public(), USD, 40);
    custody.restore(&backup);
    custody.recover();
    custody.repair().unwrap();
    assert_eq!(custody.locked("alice"), [usd(50)], "the lien that was kept paid");
}

/// A known issue: the log does not tell a theft from a lost payment.
#[test]
#[should_panic = "a bystander paid"]
fn a_theft_that_is_read_again_is_charged_to_nobody() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.pay_unknown(owner("alice").public(), USD, 40);
    custody.report();
    assert_eq!(custody.free("alice"), usd(100));
    custody.restore(&backup);
    custody.recover();
    assert_eq!(custody.free("alice"), usd(100), "a bystander paid");
}
