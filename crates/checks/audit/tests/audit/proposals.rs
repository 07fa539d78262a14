//! Two proposals drawn up from the same state, on real ledgers and under the audit.

use fixtures::{key, key_set};
use wire::*;

use crate::world::*;

/// One of two rival changes to each thing that a proposal overwrites.
fn changes(deployment: &Deployment, rival: u8) -> Vec<(LedgerId, Operation)> {
    let (name, step) = (["ONE", "TWO"][usize::from(rival)], u32::from(rival) + 1);
    let market = |market| (VENUE, Operation::SetMarket { market });
    let asset = |ledger, asset| (ledger, Operation::SetAsset { asset });
    let (btc, dollars) = (&deployment.markets[0], &deployment.assets[0]);
    let issuer = key(name, FIRST, 0).public();
    let reissued = Asset { issuer, ..dollars.clone() };
    let new = Asset::volatile(AssetId(2), name, FIRST, issuer);
    let terms = VenueTerms {
        price_age_max: Span::seconds(30 * u64::from(step)),
        ..deployment.venue.clone()
    };
    let founded = &deployment.ledgers[FIRST.index()];
    // Each replaces one key, so the second would bring back the key that the first retired.
    let (mut keys, mut operators, seat) =
        (founded.link_keys, founded.operators, [1, 3][usize::from(rival)]);
    keys.0[seat] = key_set(name, FIRST).0[seat];
    operators.0.swap(0, seat);
    vec![
        market(Market::standard(MarketId(deployment.markets.len() as u16), name)),
        market(Market { band: Rate((10_000 * step).into()), ..btc.clone() }),
        asset(VENUE, new.clone()),
        asset(FIRST, new),
        asset(VENUE, reissued.clone()),
        asset(FIRST, reissued),
        (VENUE, Operation::SetTerms { terms }),
        (FIRST, Operation::RotateKeys { keys }),
        (FIRST, Operation::SetOperators { operators }),
    ]
}

/// Runs each pair of rivals, and requires that every second one ends as `expected`.
fn check(in_one_block: bool, expected: Outcome) {
    let mut world = World::found(Span::hours(1));
    let [firsts, seconds] = [0, 1].map(|rival| changes(&world.tape.deployment, rival));
    for pair in firsts.into_iter().zip(seconds) {
        let ledger = pair.0.0;
        let [first, second] = [pair.0, pair.1].map(|(ledger, operation)| match ledger {
            VENUE => world.venue.sign_operation(operation),
            _ => world.collateral[0].sign_operation(operation),
        });
        let mut blocks = vec![vec![first.clone()], vec![second.clone()]];
        if in_one_block {
            blocks = vec![blocks.concat()];
        }
        // A resend has the first answer, whatever has run since.
        blocks.push(vec![first, second.clone()]);
        let mut outcomes = vec![];
        for block in blocks {
            drop(world.submit(block));
            let receipts = &world.tape.of(ledger).last().unwrap().effects.receipts;
            outcomes.extend(receipts.iter().map(|receipt| receipt.outcome.clone()));
        }
        let once = [Ok(Done::Accepted), expected.clone()];
        assert_eq!(outcomes, [once.clone(), once].concat(), "{:?}", second.command.action);
    }
    assert_eq!(world.tape.audit().violations, []);
}

#[test]
fn a_ledger_refuses_a_proposal_that_another_has_overtaken() {
    check(false, Err(Refusal::ProposalOutdated));
}

#[test]
fn of_two_rival_proposals_in_one_block_only_the_first_runs() {
    check(true, Err(Refusal::ProposalOutdated));
}

#[test]
fn a_proposal_without_a_basis_is_refused() {
    let mut world = World::found(Span::hours(1));
    for (ledger, operation) in changes(&world.tape.deployment, 0) {
        let action = Action::Operate { operation: Box::new(operation) };
        let signed = match ledger {
            VENUE => world.venue.sign_as_operators(action),
            _ => world.collateral[0].sign_as_operators(action),
        };
        drop(world.submit(vec![signed]));
        let receipts = &world.tape.of(ledger).last().unwrap().effects.receipts;
        assert_eq!(receipts[0].outcome, Err(Refusal::BasisMissing));
    }
    assert_eq!(world.tape.audit().violations, []);
}
