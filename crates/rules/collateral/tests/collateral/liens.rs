//! Liens, balances and the pool.

use fixtures::key;
use rand::{RngExt, SeedableRng};
use tidewater_collateral::LIENS_PER_OWNER_MAX;
use wire::*;

use crate::world::*;

#[test]
fn a_lock_a_top_up_and_an_extension_each_reach_the_venue() {
    let mut world = World::new();
    let lien = world.lock(300, HOUR);
    world.ask(Action::TopUp { lien, amount: usd(50), life: Some(Span::hours(2)) }).unwrap();
    world.ask(Action::TopUp { lien, amount: usd(1), life: Some(HOUR) }).unwrap();
    world.ask(Action::Extend { lien, life: Span::hours(3) }).unwrap();
    world.home.relay_to(&mut world.venue);

    let owner = world.alice.public();
    let locked = |(added, expiry)| Message::Locked {
        lien,
        owner,
        asset: USD,
        added: usd(added),
        expiry: Height(expiry),
    };
    assert_eq!(
        world.venue.received(),
        [(300, 36_000), (50, 72_000), (1, 72_000), (0, 108_000)].map(locked)
    );
    assert_eq!(world.totals(), [649, 351, 0].map(usd));
}

#[test]
fn a_key_handover_counts_the_messages_of_its_own_block() {
    let World { mut home, alice, .. } = World::new();
    let keys = fixtures::key_set("second", HOME);
    let commands = vec![
        home.sign_operation(Operation::RotateKeys { keys }),
        home.sign(&alice, Action::FundPool { asset: USD, amount: usd(1) }),
    ];
    home.commit(vec![], commands);
    let handover = &home.link(LedgerId::VENUE).outbox().unsigned_handovers()[0];
    assert_eq!(handover.checkpoint.lanes[0].size, 2, "the version, and the funding");
}

#[test]
fn asking_for_a_release_frees_nothing_until_the_drop_is_proven() {
    let mut world = World::new();
    let lien = world.lock(300, HOUR);
    world.ask(Action::Release { lien, amount: None }).unwrap();
    assert_eq!(world.totals(), [700, 300, 0].map(usd));
    world.prove([Message::Drop { lien, amount: usd(100) }]);
    assert_eq!(world.totals(), [800, 200, 0].map(usd));
    world.prove([Message::Drop { lien, amount: usd(200) }]);
    assert_eq!(world.totals(), [1_000, 0, 0].map(usd));
    assert_eq!(
        world.ask(Action::TopUp { lien, amount: usd(1), life: None }),
        Err(Refusal::UnknownLien { lien })
    );
    assert_ne!(world.lock(1, HOUR), lien);
}

#[test]
fn a_seizure_runs_once_however_often_it_is_delivered() {
    let mut world = World::new();
    let lien = world.lock(300, HOUR);
    world.venue.say(HOME, [seize(1, lien, 120)]);
    let proofs = world.venue.proofs_for(&world.home, URGENT_LANE);
    assert_eq!(
        results(&world.home.commit([proofs.clone(), proofs.clone()].concat(), vec![])),
        [true]
    );
    assert_eq!(world.home.commit(proofs, vec![]).sent, []);
    assert_eq!(world.totals(), [700, 180, 120].map(usd));
}

#[test]
fn a_seizure_is_in_time_one_height_before_expiry_and_late_at_it() {
    let mut world = World::new();
    let lien = world.lock(300, HOUR);
    world.home.now.height = Height(35_999);
    assert_eq!(results(&world.prove([seize(1, lien, 100)])), [true]);
    world.home.now.height = Height(36_000);
    assert_eq!(
        results(&world.prove([seize(2, lien, 100), Message::Drop { lien, amount: usd(100) }])),
        [false]
    );
    assert_eq!(world.totals(), [900, 0, 100].map(usd));
    assert_eq!(world.ask(Action::Extend { lien, life: HOUR }), Err(Refusal::UnknownLien { lien }));
}

#[test]
fn a_late_or_oversized_seizure_in_mid_run_is_answered_and_later_ones_run() {
    let mut world = World::new();
    let [brief, long] = [HOUR, Span::hours(2)].map(|life| world.lock(100, life));
    let foreign = LienId { ledger: LedgerId(2), ..long };
    world.home.wait(HOUR);
    let run = [
        seize(1, long, 10),
        seize(2, brief, 10),
        seize(3, long, 91),
        seize(4, foreign, 1),
        seize(5, long, 20),
    ];
    assert_eq!(results(&world.prove(run)), [true, false, false, false, true]);
    assert_eq!(world.totals(), [900, 70, 30].map(usd));
}

#[test]
fn a_release_that_overtakes_a_seizure_never_frees_the_seized_part() {
    for lanes in [[ORDINARY_LANE, URGENT_LANE], [URGENT_LANE, ORDINARY_LANE]] {
        for (expires, after) in [(false, [880, 0, 120]), (true, [1_000, 0, 0])] {
            let mut world = World::new();
            let lien = world.lock(300, HOUR);
            world.venue.say(HOME, [seize(1, lien, 120), Message::Drop { lien, amount: usd(180) }]);
            world.home.now.height = Height(35_999 + u64::from(expires));
            let proofs = lanes.map(|lane| world.venue.proofs_for(&world.home, lane)).concat();
            assert_eq!(results(&world.home.commit(proofs, vec![])), [!expires]);
            assert_eq!(world.totals(), after.map(usd));
        }
    }
}

#[test]
fn only_a_proven_payout_moves_the_pool_and_never_more_than_it_holds() {
    let mut world = World::new();
    world.ask(Action::FundPool { asset: USD, amount: usd(400) }).unwrap();
    let to = world.alice.public();
    let payout =
        |whole| Message::Payout { payout: PayoutId(whole), to, asset: USD, amount: usd(whole) };
    world.prove([payout(401), payout(150)]);
    assert_eq!(world.totals(), [750, 0, 250].map(usd));
}

#[test]
fn a_refused_command_changes_nothing_and_leaves_nothing_provable() {
    let mut world = World::new();
    let lien = world.lock(300, HOUR);
    world.home.wait(Span::seconds(16 * 60));
    let lock = |asset, amount, life| Action::Lock { asset, amount, life };
    let (alice, bob, issuer) =
        (world.alice.clone(), SecretKey::from_phrase("bob"), key("issuer", HOME, 0));
    for (signer, action, code) in [
        (&alice, lock(USD, usd(701), HOUR), "funds_short"),
        (&alice, lock(USD, Amount(u64::MAX), HOUR), "funds_short"),
        (&alice, lock(USD, usd(0), HOUR), "invalid"),
        (&alice, lock(AssetId(1), usd(1), HOUR), "unknown_asset"),
        (&alice, lock(USD, usd(1), Span::millis(45 * 60_000 - 100)), "life_too_short"),
        (&alice, lock(USD, usd(1), Span(u64::MAX)), "life_too_long"),
        (&alice, Action::TopUp { lien, amount: usd(1), life: None }, "life_too_short"),
        (&alice, Action::Extend { lien, life: Span::seconds(60) }, "expiry_not_later"),
        (&alice, Action::Release { lien, amount: Some(usd(301)) }, "funds_short"),
        (&alice, Action::Transfer { asset: USD, to: Key::FUND, amount: usd(1) }, "invalid"),
        (&alice, Action::ApproveAgent { agent: bob.public(), life: None }, "wrong_ledger"),
        (&alice, mint(alice.public(), usd(1)), "not_allowed"),
        (&issuer, mint(alice.public(), Amount::MAX), "out_of_range"),
        (&issuer, Action::Release { lien, amount: None }, "unknown_lien"),
        (&bob, Action::Extend { lien, life: Span::hours(9) }, "unknown_lien"),
    ] {
        let signed = world.home.sign(signer, action);
        let effects = world.home.commit(vec![], vec![signed]);
        assert_eq!(effects.receipts[0].outcome.as_ref().map_err(Refusal::code), Err(code));
        assert_eq!((effects.events, effects.sent), (vec![], vec![]));
    }
    assert_eq!(world.totals(), [700, 300, 0].map(usd));
}

#[test]
fn a_backlog_stops_locks_and_releases_but_not_top_ups_extensions_or_replies() {
    let mut deployment = terms();
    // The ledger's version waits too.
    deployment.protocol.backlog_max = 3;
    let mut world = World::of(&deployment);
    let [lien, _] = [1, 2].map(|_| world.lock(100, HOUR));
    assert_eq!(
        world.ask(Action::Lock { asset: USD, amount: usd(1), life: HOUR }),
        Err(Refusal::Backlogged)
    );
    assert_eq!(world.ask(Action::Release { lien, amount: None }), Err(Refusal::Backlogged));
    world.ask(Action::TopUp { lien, amount: usd(1), life: None }).unwrap();
    world.ask(Action::Extend { lien, life: Span::hours(2) }).unwrap();
    assert_eq!(results(&world.prove([seize(1, lien, 5)])), [true]);

    world.home.relay_to(&mut world.venue);
    world.venue.wait(Span::millis(100));
    world.prove([]);
    world.lock(1, HOUR);
}

#[test]
fn operators_add_an_asset_to_their_own_ledger_only() {
    let mut world = World::new();
    let gold = |ledger| {
        Asset::volatile(AssetId(2), "GOLD", ledger, SecretKey::from_phrase("alice").public())
    };
    assert_eq!(
        world.home.operate(Operation::SetAsset { asset: gold(LedgerId(2)) }),
        Err(Refusal::WrongLedger)
    );
    world.home.operate(Operation::SetAsset { asset: gold(HOME) }).unwrap();
    let grants = vec![Grant { to: world.alice.public(), amount: usd(7) }];
    world.ask(Action::Mint { asset: AssetId(2), grants }).unwrap();
    assert_eq!(world.holdings().balances[1], Balance { asset: AssetId(2), free: usd(7) });
}

#[test]
fn supply_is_conserved_over_random_histories_with_restarts() {
    for seed in 0..8 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, mut newest) = (World::new(), 1_u64);
        for step in 0..300 {
            let lien =
                LienId { ledger: HOME, serial: newest.saturating_sub(random.random_range(0..4)) };
            let (whole, life) =
                (random.random_range(1..40), Span::seconds(random.random_range(2_000..9_000)));
            let (amount, to) = (usd(whole), world.alice.public());
            match random.random_range(0..8) {
                0 | 1 => {
                    newest +=
                        u64::from(world.ask(Action::Lock { asset: USD, amount, life }).is_ok())
                }
                2 => drop(world.ask(Action::TopUp { lien, amount, life: Some(life) })),
                3 => drop(world.ask(Action::Extend { lien, life })),
                4 => drop(world.prove([seize(step, lien, whole), Message::Drop { lien, amount }])),
                5 => drop(world.prove([Message::Payout {
                    payout: PayoutId(step),
                    to,
                    asset: USD,
                    amount,
                }])),
                6 => world.home.wait(Span(life.0 / 8)),
                _ => {
                    let (before, mut bytes) = (world.holdings(), vec![]);
                    world.home.ledger.save(&mut bytes).unwrap();
                    world.home.ledger = ledger::Ledger::load(&mut &bytes[..]).unwrap();
                    assert_eq!(world.holdings(), before);
                }
            }
            assert_eq!(world.totals().into_iter().sum::<Amount>(), usd(1_000), "seed {seed}");
        }
        world.home.wait(Span::hours(3));
        world.home.commit(vec![], vec![]);
        assert_eq!(world.holdings().liens, [], "seed {seed}");
    }
}

#[test]
fn an_owner_at_the_limit_of_liens_can_top_up_and_can_lock_again_once_one_is_gone() {
    let mut world = World::new();
    let first = world.lock(1, HOUR);
    let lock = Action::Lock { asset: USD, amount: Amount(1), life: HOUR };
    let rest = (1..LIENS_PER_OWNER_MAX).map(|_| world.home.sign(&world.alice, lock.clone()));
    let rest = rest.collect();
    world.home.commit(vec![], rest);
    assert_eq!(world.holdings().liens.len(), 50_000);

    let before = world.totals();
    assert_eq!(world.ask(lock.clone()).unwrap_err().code(), "past_limit");
    assert_eq!(world.totals(), before);
    world.ask(Action::TopUp { lien: first, amount: usd(1), life: None }).unwrap();
    world.prove([Message::Drop { lien: first, amount: usd(2) }]);
    world.ask(lock).unwrap();
}
