//! Random histories, with cuts, copies, slow reads and restarts between their blocks.

use fixtures::{Meddler, saved};
use rand::{RngExt, SeedableRng};
use wire::*;

use crate::world::*;

#[test]
fn cuts_copies_slow_reads_and_restarts_see_their_moment_and_change_no_block() {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut worlds, mut meddler) = ([World::new(), World::new()], Meddler::default());
    let (owner, amount) = (worlds[0].alice.public(), Amount(10));
    let lock = |life| Action::Lock { asset: USD, amount, life };
    for world in &mut worlds {
        let locks = (0..700).map(|_| world.home.sign(&world.alice, lock(HOUR))).collect();
        world.home.commit(vec![], locks);
    }
    for step in 0..600 {
        let lien = LienId { ledger: HOME, serial: random.random_range(1..800) };
        let (choice, to) =
            (random.random_range(0..5), SecretKey::from_phrase(&step.to_string()).public());
        let [first, second] = worlds.each_mut().map(|world| {
            world.home.wait(Span::millis(100));
            let mut ask = |action| {
                let signed = world.home.sign(&world.alice, action);
                world.home.commit(vec![], vec![signed])
            };
            match choice {
                0 => ask(lock(HOUR)),
                1 => ask(Action::TopUp { lien, amount, life: None }),
                2 => ask(Action::Transfer { to, asset: USD, amount: usd(1) }),
                3 => world.prove([Message::Seize { seizure: SeizureId(step), lien, amount }]),
                _ => world.prove([Message::Drop { lien, amount }]),
            }
        });
        assert_eq!(first, second);

        let [world, twin] = &mut worlds;
        let query = match random.random_range(0..4) {
            0 => Query::Holdings { owner },
            1 => Query::Liens { from: lien.serial },
            2 => Query::Totals { peer: LedgerId::VENUE, after: None },
            _ => Query::Unacknowledged { peer: LedgerId::VENUE, owner },
        };
        for _ in 0..2 {
            meddler.meddle(&mut world.home.ledger, &twin.home.ledger, &query, random.random());
        }
    }
    assert!(saved(&worlds[0].home.ledger) == saved(&worlds[1].home.ledger), "the states differ");
    assert_eq!(
        Vec::from_iter(meddler.checked.into_keys()).join(", "),
        "copies, cuts, cuts without the first, reads, restarts, slow reads"
    );
}
