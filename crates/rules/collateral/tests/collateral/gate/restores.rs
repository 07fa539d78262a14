//! Each test is a history in which a simpler rule loses money, or never reopens.

use wire::*;

use super::*;
use crate::world::code;

#[test]
fn a_lost_deposit_is_credited_again_and_a_lost_payment_is_burned_again() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.deposit("bob", 50);
    custody.redeem("alice", 30).unwrap();
    custody.settle();
    custody.restore(&backup);
    assert_eq!([custody.free("alice"), custody.free("bob")], [usd(100), usd(0)]);
    custody.recover();
    assert_eq!([custody.free("alice"), custody.free("bob"), custody.short()], [70, 50, 0].map(usd));
}

#[test]
fn a_payment_that_was_approved_in_lost_blocks_and_runs_late_is_burned_before_the_ledger_reopens() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    let Ok(Done::Redeemed { id: lost, .. }) = custody.redeem("alice", 100) else { panic!() };
    custody.approve();
    custody.restore(&backup);
    custody.change(|_| ()).unwrap();
    custody.report();
    assert_eq!(custody.gate().progress.phase, GatePhase::Spending { until: 2 });
    assert_eq!([code(custody.reopen()), custody.repair().unwrap_err().code()], ["invalid"; 2]);
    assert!(custody.home.reopening().unwrap().awaits_gate);

    custody.settle();
    custody.reopen().unwrap();
    assert_eq!(code(custody.redeem("alice", 100)), "funds_short");
    custody.deposit("alice", 1);
    assert!(matches!(custody.redeem("alice", 1), Ok(Done::Redeemed { id, .. }) if id > lost));
    assert_eq!(custody.short(), usd(0));
}

#[test]
fn a_redemption_in_the_backup_is_paid_once_whichever_approval_its_slot_takes() {
    for choice in [0, 1] {
        let mut custody = Custody::funded();
        [10, 20, 30].into_iter().for_each(|it| _ = custody.redeem("alice", it).unwrap());
        let backup = custody.home.clone();
        custody.approve();
        custody.outside.use_slot(0, true);
        custody.report();
        custody.approve();
        custody.restore(&backup);
        custody.change(|_| ()).unwrap();
        custody.report();
        custody.approve();
        while custody.outside.use_slot(choice, true) {}
        custody.report();
        custody.reopen().unwrap();
        custody.settle();
        assert_eq!(
            [custody.free("alice"), custody.outside.held[&USD], custody.short()],
            [40, 40, 0].map(usd)
        );
    }
}

#[test]
fn a_closed_ledger_takes_reports_and_endorsements_and_no_redemption() {
    let mut custody = Custody::funded();
    custody.restore(&custody.home.clone());
    custody.change(|_| ()).unwrap();
    custody.report();
    let endorse =
        Action::Endorse { slot: 0, purpose: SlotPurpose::Empty.into(), signature: "".into() };
    assert_eq!(code(custody.home.run(&signer(0), endorse)), "ok");
    custody.settle();
    assert_eq!(custody.redeem("alice", 1), Err(Refusal::CLOSED));
}

#[test]
fn signers_that_a_backup_puts_back_can_do_nothing() {
    let mut custody = Custody::funded();
    let backup = custody.home.clone();
    custody.change(|it| it.signers = vec![signer(1).public()]).unwrap();
    custody.restore(&backup);
    let report = GateReport { upto: 9, at_end: true, ..custody.gate().next_report() };
    assert_eq!(custody.home.run(&signer(0), attest(&report)), Err(Refusal::CLOSED));
    custody.change(|it| it.signers = vec![signer(1).public()]).unwrap();
    assert_eq!(code(custody.home.run(&signer(0), attest(&report))), "not_allowed");
}

#[test]
fn a_report_that_was_read_before_the_restore_cannot_end_the_log() {
    let mut custody = Custody::funded();
    let (backup, old) =
        (custody.home.clone(), GateReport { at_end: true, ..custody.gate().next_report() });
    custody.restore(&backup);
    custody.change(|_| ()).unwrap();
    assert_eq!(code(custody.send(&old)), "cursor_moved");
}

#[test]
fn a_lost_payment_is_taken_from_liens_and_the_statement_says_what_is_left() {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    let lock = Action::Lock { asset: USD, amount: usd(20), life: Span::hours(2) };
    let Ok(Done::Lien { lien }) = custody.home.run(&alice, lock) else { panic!() };
    let backup = custody.home.clone();
    custody.redeem("alice", 80).unwrap();
    custody.settle();
    custody.restore(&backup);
    // The revived units cannot escape into a lien.
    custody.home.wait(Span::seconds(61));
    custody.home.run(&alice, Action::TopUp { lien: lien.id, amount: usd(75), life: None }).unwrap();
    custody.recover();
    let Lien { id, owner, asset, expiry, .. } = lien;
    let stated = Message::StatedLien { lien: id, owner, asset, remaining: usd(20), expiry };
    assert!(custody.repair().unwrap().contains(&stated));
    assert_eq!([custody.free("alice"), custody.short()], [usd(0); 2]);
}

#[test]
fn what_cannot_be_burned_is_paid_by_the_pool_and_stated_as_paid_to_its_owner() {
    for (pooled, short) in [(50, 0), (10, 20)] {
        let mut custody = Custody::funded();
        custody
            .home
            .run(&owner("alice"), Action::FundPool { asset: USD, amount: usd(pooled) })
            .unwrap();
        let backup = custody.home.clone();
        custody.transfer("alice", "bob", 35).unwrap();
        custody.redeem("bob", 35).unwrap();
        custody.settle();
        custody.deposit("bob", 5);
        custody.restore(&backup);
        custody.recover();
        let (bob, asset) = (owner("bob").public(), USD);
        assert_eq!(custody.backlog().debts, [GateDebt { owner: bob, asset, amount: usd(30) }]);
        let totals = Totals { owner: bob, asset, seized: usd(0), paid: usd(30) };
        assert!(custody.repair().unwrap().contains(&Message::StatedTotals { totals }));
        assert_eq!((custody.backlog().debts, custody.short()), (vec![], usd(short)));
        assert_eq!(custody.supply().pool, usd(pooled + short - 30));
    }
}

#[test]
fn a_gate_that_the_backup_lacks_recovers_when_it_is_set_again() {
    let mut custody = Custody::ungated();
    let backup = custody.home.clone();
    custody.set(usual_terms(1)).unwrap();
    custody.deposit("alice", 100);
    custody.redeem("alice", 30).unwrap();
    custody.settle();
    custody.restore(&backup);
    custody.repair().unwrap();
    assert_eq!(code(custody.set(usual_terms(1))), "invalid");
    custody.home.operate(Operation::SuspendLink { peer: LedgerId::VENUE }).unwrap();
    custody.set(usual_terms(1)).unwrap();
    custody.settle();
    assert_eq!([custody.free("alice"), custody.short()], [usd(70), usd(0)]);
}

#[test]
fn the_calls_in_a_log_that_is_read_again_neither_run_again_nor_stop_the_recovery() {
    for calls in [GATE_CALLS_MAX + 1, 1] {
        let mut custody = Custody::funded();
        let backup = custody.home.clone();
        for _ in 0..calls {
            custody.outside.log.push(GateItem::Call { call: "refill 70".into() });
            custody.settle();
        }
        custody.restore(&backup);
        custody.recover();
        custody.reopen().unwrap();
        assert_eq!(custody.gate().slots, []);
    }
}

/// Alice has locked all that she had. Then operators assign her 50, and she redeems that.
fn with_a_lost_assignment_made_again() -> Custody {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    let lock = Action::Lock { asset: USD, amount: usd(100), life: Span::hours(2) };
    custody.home.run(&alice, lock).unwrap();
    let backup = custody.home.clone();
    custody.outside.deposit(USD, "see invoice", usd(50));
    custody.report();
    let assign =
        Operation::AssignDeposit { asset: USD, deposit: 2, to: alice.public(), amount: usd(50) };
    custody.home.operate(assign.clone()).unwrap();
    custody.redeem("alice", 50).unwrap();
    custody.settle();
    custody.restore(&backup);
    custody.recover();
    custody.home.operate(assign.clone()).unwrap();
    assert_eq!(code(custody.home.operate(assign)), "invalid");
    custody.repair().unwrap();
    custody
}

#[test]
fn a_lost_assignment_that_is_made_again_counts_once() {
    let custody = with_a_lost_assignment_made_again();
    assert_eq!([custody.supply().minted, custody.short()], [usd(100), usd(0)]);
}

#[test]
fn a_lost_assignment_that_was_redeemed_leaves_its_owners_lien_whole() {
    let custody = with_a_lost_assignment_made_again();
    assert_eq!(custody.supply().locked, usd(100), "her lien was cut");
}

#[test]
fn what_a_parent_redeemed_of_its_sub_accounts_units_is_burned_again() {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    let account = SubAccount::numbered(1).key(&alice.public());
    let to = |to| Action::Transfer { asset: USD, to, amount: usd(100) };
    custody.home.run(&alice, to(account)).unwrap();
    let backup = custody.home.clone();
    custody
        .home
        .run(&alice, Action::ActFor { account, action: to(alice.public()).into() })
        .unwrap();
    custody.redeem("alice", 100).unwrap();
    custody.settle();
    custody.restore(&backup);
    custody.recover();
    custody.repair().unwrap();
    assert_eq!(custody.short(), usd(0), "the same key kept the units and the payment");
}

/// Alice's sub-account redeems 60 that a lost transfer brought it. The pool has `pooled`. Returns
/// what is then free and locked for her and for her isolated account, which had locked 30 and 50.
fn after_a_sub_accounts_lost_redemption(pooled: u64) -> [Amount; 4] {
    let (mut custody, alice) = (Custody::funded(), owner("alice"));
    let [debtor, isolated] = [SubAccount::numbered(1), SubAccount::isolated(MarketId(0))]
        .map(|it| it.key(&alice.public()));
    let (asset, life) = (USD, Span::hours(2));
    let upkeep = Upkeep::Lock { asset, amount: usd(50), life };
    custody.home.run(&alice, Action::FundSubAccount { account: isolated, upkeep }).unwrap();
    custody.home.run(&alice, Action::Lock { asset, amount: usd(30), life }).unwrap();
    custody.deposit("bob", 40 + pooled);
    _ = custody.home.run(&owner("bob"), Action::FundPool { asset, amount: usd(pooled) });
    let backup = custody.home.clone();
    for (from, whole) in [(&alice, 20), (&owner("bob"), 40)] {
        custody.home.run(from, Action::Transfer { asset, to: debtor, amount: usd(whole) }).unwrap();
    }
    let redeem = Action::Redeem { asset, amount: usd(60), to: "a bank".into(), fee_max: usd(0) };
    custody.home.run(&alice, redeem.on_behalf_of(debtor)).unwrap();
    custody.settle();
    custody.restore(&backup);
    custody.recover();
    custody.repair().unwrap();
    assert_eq!(custody.short(), usd(0));
    let [own, other] = [alice.public(), isolated].map(|owner| {
        let Ok(View::Holdings(it)) = custody.home.query(&Query::Holdings { owner }) else {
            panic!()
        };
        [it.balances.iter().map(|it| it.free).sum(), it.liens.iter().map(|it| it.remaining).sum()]
    });
    [own[0], own[1], other[0], other[1]]
}

#[test]
fn relatives_liens_pay_only_what_the_pool_cannot_and_an_isolated_accounts_pay_last() {
    assert_eq!(after_a_sub_accounts_lost_redemption(40), [0, 30, 0, 50].map(usd));
    assert_eq!(after_a_sub_accounts_lost_redemption(25), [0, 15, 0, 50].map(usd));
    assert_eq!(after_a_sub_accounts_lost_redemption(0), [0, 0, 0, 40].map(usd));
}
