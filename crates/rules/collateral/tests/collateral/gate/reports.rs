//! Reports, and the deposits in them.

use fixtures::key;
use wire::*;

use super::*;
use crate::world::{code, mint};

#[test]
fn a_deposit_is_credited_once_however_late_it_is_reported_again() {
    let mut custody = Custody::new(1);
    custody.outside.deposit(USD, Address(owner("alice").public()), usd(100));
    let report = custody.outside.report(&custody.gate(), 1).unwrap();
    assert_eq!(custody.send(&report), Ok(Done::Attested { votes: 1, applied: true }));
    for wait in [Span(0), Span::seconds(17), Span::hours(48)] {
        custody.home.wait(wait);
        assert_eq!(custody.send(&report), Err(Refusal::CursorMoved { cursor: 1 }));
    }
    assert_eq!(code(custody.send(&GateReport { after: 1, ..report })), "invalid");
    assert_eq!((custody.free("alice"), custody.short()), (usd(100), usd(0)));
}

#[test]
fn two_of_five_signers_mint_nothing_and_do_not_stop_the_other_three() {
    let mut custody = Custody::new(5);
    let mut false_books = Outside::default();
    false_books.deposit(USD, owner("thief").public(), usd(500));
    custody.outside.deposit(USD, owner("alice").public(), usd(100));
    let [lie, truth] = [&false_books, &custody.outside].map(|it| it.report(&custody.gate(), 1));
    let (lie, truth) = (attest(&lie.unwrap()), attest(&truth.unwrap()));
    assert_eq!(code(custody.home.run(&owner("thief"), lie.clone())), "not_allowed");
    let sent = [(3, &lie, 1), (4, &lie, 2), (4, &lie, 2), (0, &truth, 1), (1, &truth, 2)];
    for (seat, report, votes) in sent {
        let told = custody.home.run(&signer(seat), report.clone());
        assert_eq!(told, Ok(Done::Attested { votes, applied: false }));
    }
    assert_eq!(custody.home.run(&signer(2), truth), Ok(Done::Attested { votes: 3, applied: true }));
    assert_eq!([custody.free("alice"), custody.free("thief")], [usd(100), usd(0)]);
}

#[test]
fn a_replaced_signers_vote_does_not_count() {
    let mut custody = Custody::new(3);
    custody.outside.deposit(USD, owner("alice").public(), usd(100));
    let report = attest(&custody.outside.report(&custody.gate(), 1).unwrap());
    custody.home.run(&signer(2), report.clone()).unwrap();
    custody.change(|terms| terms.signers[2] = signer(7).public()).unwrap();
    assert_eq!(code(custody.home.run(&signer(2), report.clone())), "not_allowed");
    assert_eq!(
        custody.home.run(&signer(0), report),
        Ok(Done::Attested { votes: 1, applied: false })
    );
}

#[test]
fn what_cannot_be_credited_is_parked_and_holds_up_nothing() {
    let (mut custody, alice) = (Custody::new(1), owner("alice").public());
    custody.outside.deposit(USD, alice, usd(1_001));
    custody.outside.deposit(USD, "für Alice\n", usd(20));
    custody.outside.deposit(USD, Key::FUND, usd(30));
    custody.outside.deposit(AssetId(9), alice, usd(40));
    for dust in [0, 1, 999_999] {
        custody.outside.deposit(USD, alice, Amount(dust));
    }
    custody.deposit("alice", 1_000);
    let parked =
        Vec::from_iter(custody.backlog().parked.iter().map(|it| (it.deposit, it.amount, it.cause)));
    use ParkingCause::*;
    let expected = [
        (0, 1, Together),
        (1, 1_001, PastAllowance),
        (2, 20, NoAccount),
        (3, 30, NoAccount),
        (4, 40, UngatedAsset),
    ];
    assert_eq!(parked, expected.map(|(number, whole, cause)| (number, usd(whole), cause)));
    assert_eq!((custody.free("alice"), custody.short()), (usd(1_000), usd(0)));
}

#[test]
fn operators_assign_a_parked_deposit_once() {
    let mut custody = Custody::new(1);
    custody.deposit("alice", 1_500);
    let to = owner("alice").public();
    let assign =
        |whole| Operation::AssignDeposit { asset: USD, deposit: 1, to, amount: usd(whole) };
    let [first, rival] = [1_000, 400].map(|it| custody.home.sign_operation(assign(it)));
    custody.home.submit(first).unwrap();
    assert_eq!(code(custody.home.submit(rival)), "proposal_outdated");
    let outcomes = [501, 500, 1].map(|it| code(custody.home.operate(assign(it))));
    assert_eq!(outcomes, ["funds_short", "ok", "invalid"]);
    assert_eq!((custody.free("alice"), custody.short()), (usd(1_500), usd(0)));
}

#[test]
fn a_flood_of_the_largest_deposits_stays_in_bounded_state() {
    let mut custody = Custody::new(1);
    let (to, reference) = Default::default();
    let flood = GateItem::Deposit { asset: USD, to, amount: Amount::MAX, reference };
    custody.outside.log = vec![flood; GATE_PARKED_MAX + 50];
    custody.deposit("alice", 100);
    assert_eq!(custody.backlog().parked.len(), GATE_PARKED_MAX + 1);
    assert_eq!((custody.free("alice"), code(custody.redeem("alice", 5))), (usd(100), "ok"));
}

#[test]
fn a_gated_asset_keeps_its_supply_and_refuses_mints() {
    let (mut custody, issuer) = (Custody::ungated(), key("issuer", HOME, 0));
    custody.home.run(&issuer, mint(owner("alice").public(), usd(70))).unwrap();
    assert_eq!(code(custody.redeem("alice", 5)), "invalid");
    custody.set(usual_terms(1)).unwrap();
    assert_eq!(code(custody.home.run(&issuer, mint(issuer.public(), usd(1)))), "invalid");
    let GateBooks { owed, reserve, .. } = custody.gate().books[0];
    assert_eq!(([owed, reserve], code(custody.redeem("alice", 70))), ([usd(70); 2], "ok"));
}

#[test]
fn unsound_terms_are_refused() {
    let mut custody = Custody::new(4);
    let changes: [fn(&mut GateTerms); 8] = [
        |it| it.threshold = 2,
        |it| it.threshold = 5,
        |it| it.signers[1] = it.signers[0],
        |it| it.window = 3,
        |it| it.first_slot = 1,
        |it| it.assets.clear(),
        |it| it.assets[0].fee = usd(1),
        |it| it.assets.push(it.assets[0]),
    ];
    assert_eq!(changes.map(|it| code(custody.change(it))), ["invalid"; 8]);
    let foreign =
        |it: &mut GateTerms| it.assets.push(GateAsset { asset: AssetId(1), ..it.assets[0] });
    assert_eq!(code(custody.change(foreign)), "unknown_asset");
}

#[test]
fn version_5_has_no_gate() {
    let mut home = Solo::<Collateral>::found(&terms(), HOME);
    home.version = Version::V5;
    let set = Operation::SetGate { terms: Box::new(usual_terms(1)), cursor: None };
    assert_eq!(code(home.operate(set)), "not_activated");
}
