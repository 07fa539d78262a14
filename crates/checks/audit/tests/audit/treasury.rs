//! Keepers, chosen payments and recorded figures: an honest history, and one lie at a time.

use tidewater_audit::Check;
use wire::*;

use crate::tape::{Tape, change};
use crate::world::*;

/// A keeper adds 40 to the second of its owner's liens, from which the owner then pays $60.
fn history() -> Tape {
    let mut world = World::found(Span::hours(1));
    let [owner, other, keeper] = ["owner", "other", "keeper"].map(trader);
    world.lock(&owner, COINS, 1_000, Span::hours(1));
    let lien = world.lock(&owner, DOLLARS, 1_000, Span::hours(2));
    world.lock(&other, DOLLARS, 5_000, Span::hours(1));
    world.mint(DOLLARS, &owner, 100);
    let (life, amount) = (Span::hours(2), Amount::whole(40));
    let terms =
        Some(KeeperTerms { key: keeper.public(), life, lien_life_max: life, budget: amount });
    world.run(FIRST, &owner, Action::ApproveKeeper { asset: DOLLARS, terms }).unwrap();
    let upkeep = Upkeep::TopUp { lien, amount, life: None };
    world.run(FIRST, &keeper, Action::Keep { owner: owner.public(), upkeep }).unwrap();
    world.pass(2);
    world.trade(&owner, &other, 100);
    world.marks[0] = Price::whole(99);
    world.pass(2);
    world.run(VENUE, &owner, Action::PayDebt { lien, value: Some(Usd::whole(60)) }).unwrap();
    world.pass(3);
    world.read_all(&[owner.public()]);
    world.tape
}

/// Makes the owner have asked for something else.
fn reword(tape: &mut Tape, change: impl Fn(&mut Action)) {
    let owner = trader("owner");
    let commands = tape.records.iter_mut().flat_map(|(.., record)| &mut record.block.commands);
    for signed in commands.filter(|signed| signed.command.signer == owner.public()) {
        change(&mut signed.command.action);
        signed.signature = owner.sign(&signed.command.signing_bytes());
    }
}

fn change_terms(tape: &mut Tape, change: fn(&mut KeeperTerms)) {
    reword(tape, |action| {
        if let Action::ApproveKeeper { terms: Some(terms), .. } = action {
            change(terms)
        }
    });
}

fn change_payment(tape: &mut Tape, change: fn(&mut LienId, &mut Usd)) {
    reword(tape, |action| {
        if let Action::PayDebt { lien, value: Some(value) } = action {
            change(lien, value)
        }
    });
}

#[test]
fn the_honest_history_is_clean_and_each_lie_is_caught() {
    use Check::*;
    type Lie = fn(&mut Tape);
    let honest = history();
    assert!(honest.audit().is_clean(), "{}", honest.audit());
    let lies: [(Check, Lie); 9] = [
        (Unauthorised, |tape| change_terms(tape, |terms| terms.budget.0 -= 1)),
        (Unauthorised, |tape| change_terms(tape, |terms| terms.lien_life_max = Span::hours(1))),
        (Unauthorised, |tape| change_terms(tape, |terms| terms.life = Span(0))),
        (Unauthorised, |tape| change_terms(tape, |terms| terms.key = trader("other").public())),
        (SeizedTooMuch, |tape| change_payment(tape, |_, value| *value = Usd::whole(59))),
        (SeizedTooMuch, |tape| change_payment(tape, |lien, _| lien.serial += 1)),
        (
            WrongView,
            |tape| change!(tape, VENUE, Event::Seizure { figures: Some(it), .. } => it.debt += Usd(100)),
        ),
        (
            WrongView,
            |tape| change!(tape, VENUE, Event::Seizure { figures: Some(it), .. } => it.markets[0].price.0 += 1),
        ),
        (
            NotConserved,
            |tape| change!(tape, FIRST, Event::Transfer { amount, .. } => amount.0 += 1),
        ),
    ];
    for (number, (check, lie)) in lies.into_iter().enumerate() {
        let mut tape = honest.clone();
        lie(&mut tape);
        let report = tape.audit();
        assert!(report.violations.iter().any(|it| it.check == check), "lie {number}:\n{report}");
    }
}
