//! Redemptions, and the slots that pay them.

use wire::*;

use super::*;
use crate::world::code;

impl Custody {
    /// Each slot's number, and the whole units that it pays.
    fn slots(&self) -> Vec<(u64, u64)> {
        let whole = |it: &Redemption| it.amount.0 / MICRO as u64;
        self.gate()
            .slots
            .iter()
            .map(|it| (it.slot, it.purpose.redemption().map_or(0, whole)))
            .collect()
    }

    fn report_reserve(&mut self, held: u64, payable: Option<u64>) {
        let reserves = vec![GateReserve { asset: USD, held: usd(held), payable: payable.map(usd) }];
        self.send(&GateReport { reserves, ..self.gate().next_report() }).unwrap();
    }

    fn report_item(&mut self, item: GateItem) -> Outcome {
        self.outside.log.push(item);
        self.send(&self.outside.report(&self.gate(), 1).unwrap())
    }
}

#[test]
fn redemptions_burn_at_once_and_get_slots_a_window_at_a_time() {
    let mut custody = Custody::funded();
    assert_eq!(custody.redeem("alice", 10), Ok(Done::Redeemed { id: 1, fee: usd(0) }));
    let outcomes = [20, 30, 41, 0].map(|it| code(custody.redeem("alice", it)));
    assert_eq!(outcomes, ["ok", "ok", "funds_short", "invalid"]);
    assert_eq!((custody.supply().minted, custody.slots()), (usd(40), vec![(0, 10), (1, 20)]));
    custody.approve();
    custody.outside.use_slot(0, true);
    custody.report();
    assert_eq!(custody.slots(), [(1, 20), (2, 30)]);
    custody.settle();
    assert_eq!((custody.outside.held[&USD], custody.short()), (usd(40), usd(0)));
}

#[test]
fn a_payment_that_fails_is_refunded_without_its_fee() {
    let mut custody = Custody::funded();
    let charge = |it: &mut GateTerms| {
        (it.assets[0].fee, it.fees_to) = (usd(1), Some(owner("carrier").public()))
    };
    custody.change(|it| charge(it)).unwrap();
    assert_eq!(code(custody.redeem("alice", 100)), "funds_short");
    assert_eq!(custody.redeem("alice", 99), Ok(Done::Redeemed { id: 1, fee: usd(1) }));
    // The unpaid units still use the allowance, so their refund cannot pass it.
    custody.deposit("bob", 901);
    custody.approve();
    custody.outside.use_slot(0, false);
    custody.report();
    assert_eq!(["alice", "carrier", "bob"].map(|it| custody.free(it)), [99, 1, 0].map(usd));
    custody.change(|it| it.assets[0].fee = usd(2)).unwrap();
    assert_eq!((code(custody.redeem("alice", 10)), custody.short()), ("invalid", usd(0)));
}

#[test]
fn a_payment_that_the_ledger_never_issued_charges_nobody_and_stops_redemptions_until_covered() {
    let mut custody = Custody::funded();
    custody.redeem("alice", 10).unwrap();
    let stolen = Redemption {
        id: 77,
        amount: usd(30),
        ..custody.gate().slots[0].purpose.redemption().unwrap().clone()
    };
    let purpose = SlotPurpose::Pay { redemption: stolen };
    custody.outside.approve(&GateSlot { slot: 0, purpose, endorsements: vec![] });
    custody.settle();
    assert_eq!(
        (custody.free("alice"), custody.short(), custody.slots()),
        (usd(90), usd(30), vec![])
    );
    assert_eq!(custody.redeem("alice", 1), Err(Refusal::ReserveShort { short: usd(30) }));

    custody.deposit("operator", 31);
    let cover = |whole| Action::Cover { asset: USD, amount: usd(whole) };
    let outcomes = [31, 30].map(|it| code(custody.home.run(&owner("operator"), cover(it))));
    assert_eq!((outcomes, custody.slots()), (["invalid", "ok"], vec![(1, 10)]));
    custody.settle();
    assert_eq!((custody.outside.held[&USD], custody.short()), (usd(91), usd(0)));
}

#[test]
fn a_short_reserve_stops_only_redemptions() {
    let mut custody = Custody::funded();
    custody.report_reserve(99, None);
    assert_eq!(code(custody.redeem("alice", 1)), "reserve_short");
    let lock = Action::Lock { asset: USD, amount: usd(10), life: Span::hours(2) };
    assert_eq!(code(custody.home.run(&owner("alice"), lock)), "ok");
    assert!(!custody.home.link(LedgerId::VENUE).is_frozen());
    custody.report_reserve(100, None);
    assert_eq!(code(custody.redeem("alice", 1)), "ok");
}

#[test]
fn a_vault_refills_its_float_through_a_slot_while_small_payments_go_on() {
    let mut custody = Custody::new(5);
    custody.deposit("alice", 100);
    custody.report_reserve(100, Some(25));
    [60, 20, 10].into_iter().for_each(|it| _ = custody.redeem("alice", it).unwrap());
    custody.report_item(GateItem::Call { call: "refill 70".into() }).unwrap();
    let slots = custody.gate().slots;
    assert_eq!(custody.slots(), [(0, 20), (1, 0)]);
    assert_eq!(slots[1].purpose, SlotPurpose::Call { call: "refill 70".into() });

    let endorse = |slot, of: &GateSlot| Action::Endorse {
        slot,
        purpose: Box::new(of.purpose.clone()),
        signature: "ab".repeat(65),
    };
    for seat in [0, 1, 1, 2, 3] {
        custody.home.run(&signer(seat), endorse(0, &slots[0])).unwrap();
    }
    assert_eq!(code(custody.home.run(&signer(4), endorse(0, &slots[1]))), "invalid");
    assert_eq!(code(custody.home.run(&owner("alice"), endorse(0, &slots[0]))), "not_allowed");
    assert_eq!(custody.gate().slots[0].endorsements.len(), 4);

    custody.settle();
    assert_eq!(custody.backlog().queued.len(), 2);
    custody.report_reserve(80, Some(75));
    assert_eq!(custody.slots(), [(2, 60), (3, 10)]);
}

#[test]
fn slots_are_reported_in_order() {
    let mut custody = Custody::funded();
    let used = GateItem::Used { slot: 1, redemption: None, succeeded: true, reference: "".into() };
    assert_eq!(code(custody.report_item(used)), "invalid");
}

#[test]
fn a_destination_is_short_and_printable() {
    let mut custody = Custody::funded();
    let outcomes = [" ".into(), "a\nb".into(), "x".repeat(161), "x".repeat(160)].map(|to| {
        let redeem = Action::Redeem { asset: USD, amount: usd(1), to, fee_max: usd(0) };
        code(custody.home.run(&owner("alice"), redeem))
    });
    assert_eq!(outcomes, ["invalid", "invalid", "past_limit", "ok"]);
}
