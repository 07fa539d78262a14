//! Redemptions and parked deposits that must get their turn, whatever their size.

use wire::*;

use super::*;

#[test]
fn small_redemptions_pass_a_large_one_for_two_days() {
    let mut custody = Custody::funded();
    let allow = |custody: &mut Custody, whole| {
        let held = custody.gate().books[0].owed;
        let reserves = vec![GateReserve { asset: USD, held, payable: Some(usd(whole)) }];
        custody.send(&GateReport { reserves, ..custody.gate().next_report() }).unwrap();
    };
    let issued = |custody: &Custody| {
        let slots = custody.gate().slots;
        Vec::from_iter(slots.iter().filter_map(|it| Some(it.purpose.redemption()?.amount)))
    };
    allow(&mut custody, 10);
    custody.redeem("alice", 50).unwrap();
    custody.home.wait(Span::hours(47));
    custody.redeem("alice", 1).unwrap();
    assert_eq!(issued(&custody), [usd(1)]);

    custody.home.wait(Span::hours(1));
    let stored = borsh::to_vec(custody.home.ledger.rules()).unwrap();
    let opened: Collateral = borsh::from_slice(&stored).unwrap();
    assert_eq!(borsh::to_vec(&opened).unwrap(), stored);
    custody.redeem("alice", 2).unwrap();
    assert_eq!(issued(&custody), [usd(1)]);
    allow(&mut custody, 51);
    assert_eq!(issued(&custody), [1, 50].map(usd));
}

#[test]
fn deposits_that_are_parked_together_lose_nothing_past_what_an_amount_counts() {
    let mut custody = Custody::new(1);
    let deposit = |amount| GateItem::Deposit {
        asset: USD,
        to: String::new(),
        amount,
        reference: String::new(),
    };
    custody.outside.log.extend(vec![deposit(usd(1)); GATE_PARKED_MAX]);
    custody.outside.log.extend(vec![deposit(Amount::MAX); 19]);
    custody.report();
    let (deposit, to, amount) = (PARKED_TOGETHER, owner("alice").public(), Amount::MAX);
    custody.home.operate(Operation::AssignDeposit { asset: USD, deposit, to, amount }).unwrap();
    assert_eq!(custody.backlog().parked[0].amount, Amount(18 * Amount::MAX.0));
}
