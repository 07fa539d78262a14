//! A repair that leaves bad debt stops all withdrawals, until the operators decide who bears it.

use fixtures::Solo;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::world::*;

/// Bob has won $400 from Ann, and has locked 10 for his sub-account.
fn with_a_sub_account(mut world: World) -> World {
    let upkeep = Upkeep::Lock { asset: SALT, amount: salt(10), life: DAY };
    world.at_home(BOB, Action::FundSubAccount { account: public(SUB), upkeep }).unwrap();
    world.relay();
    world.ann_loses();
    world
}

fn send_cash(world: &mut World, from: &str, to: &str, whole: i128) -> Outcome {
    world.at_venue(
        BOB,
        Action::TransferCash { from: public(from), to: public(to), value: usd(whole) },
    )
}

fn move_to_sub(world: &mut World, whole: u64) -> Outcome {
    let (to, amount, life) = (public(SUB), Some(salt(whole)), Some(DAY));
    world.at_home(BOB, Action::MoveCollateral { lien: BOBS, to, amount, life, seize_max: None })
}

/// Passes $4 for each contract, and leaves no position.
fn lose(world: &mut World, loser: &str, winner: &str, size: i64) {
    for (buyer, seller, price) in [(loser, winner, 100), (winner, loser, 96)] {
        world.order(seller, Side::Sell, size, price).unwrap();
        world.order(buyer, Side::Buy, size, price).unwrap();
    }
}

/// The venue has forgotten how the sub-account got the $400 that it was paid, and has not been repaired.
fn forgetting(world: World, pass_cash: fn(&mut World)) -> World {
    let mut world = with_a_sub_account(world);
    let backup = world.clone();
    pass_cash(&mut world);
    world.payout(SUB, 400).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world
}

fn by_transfer(world: &mut World) {
    send_cash(world, BOB, SUB, 400).unwrap();
}

fn by_trades(world: &mut World) {
    world.mark = 97;
    (0..100).for_each(|_| lose(world, ANN, SUB, 1));
}

fn short_by_390() -> World {
    let mut world = forgetting(World::new(), by_transfer);
    world.repair(NO_LIMIT);
    world
}

fn charge(world: &mut World, charges: &[(&str, &str, i128)]) -> Outcome {
    let charge = |&(debtor, payer, whole)| Charge {
        debtor: public(debtor),
        payer: public(payer),
        value: usd(whole),
    };
    world.operate_venue(Operation::ChargeShortfalls {
        charges: charges.iter().map(charge).collect(),
    })
}

fn accept(world: &mut World, total_max: Usd) -> Outcome {
    world.operate_venue(Operation::AcceptShortfalls { total_max })
}

#[test]
fn cash_that_was_passed_on_and_paid_out_is_not_paid_again() {
    for (pass_cash, payer, left) in
        [(by_transfer as fn(&mut World), BOB, 10), (by_trades, ANN, 400)]
    {
        let mut world = forgetting(World::new(), pass_cash);
        world.repair(NO_LIMIT);
        assert_eq!(code(world.payout(BOB, 400)), "awaiting_repair");
        assert_eq!(world.shortfalls(), [(public(SUB), usd(390))]);

        charge(&mut world, &[(SUB, payer, 390)]).unwrap();
        assert_eq!(code(world.payout(BOB, left + 1)), "cash_short");
        world.payout(BOB, left).unwrap();
        assert_eq!((world.shortfalls(), world.risk().fund_value), (vec![], usd(2_000)));
    }
}

/// The collateral ledger has forgotten the move on which the sub-account lost $3,200.
fn after_a_forgotten_move() -> World {
    let mut world = World::new();
    let backup = world.clone();
    move_to_sub(&mut world, 4_500).unwrap();
    world.relay();
    (0..8).for_each(|_| lose(&mut world, SUB, ANN, 100));
    world.restore_home(&backup);
    world.repair(0);
    world
}

#[test]
fn margin_that_a_restore_gives_back_to_the_parent_stays_for_the_loss_that_it_backed() {
    let mut world = after_a_forgotten_move();
    assert_eq!(code(world.release(BOB, BOBS, 5_000)), "awaiting_repair");
    world.at_home(BOB, Action::Release { lien: BOBS, amount: None }).unwrap();
    world.relay();
    assert_eq!(
        (world.locked(BOB), world.shortfalls()),
        (salt(5_000), vec![(public(SUB), usd(3_200))])
    );

    charge(&mut world, &[(SUB, BOB, 3_200)]).unwrap();
    world.release(BOB, BOBS, 5_000).unwrap();
    world.relay();
    assert_eq!((world.free(BOB), world.risk().fund_value), (salt(11_800), usd(2_000)));
}

#[test]
fn no_winner_is_written_down_for_a_shortfall_until_it_is_accepted() {
    let mut world = after_a_forgotten_move();
    assert_eq!((world.risk().fund_value, world.cash(ANN)), (usd(-1_200), usd(3_200)));
    accept(&mut world, usd(3_200)).unwrap();
    world.relay();
    assert_eq!((world.risk().fund_value, world.cash(ANN)), (usd(0), usd(2_000)));
}

#[test]
fn trading_and_seizures_go_on_and_the_fund_cannot_be_drawn_even_after_a_restart() {
    let mut world = short_by_390();
    world.reload_venue();
    world.ann_loses();
    world.seize();
    let draw = Operation::DrawFund { asset: SALT, value: usd(1), to: public(ANN) };
    assert_eq!(code(world.operate_venue(draw)), "awaiting_repair");
}

#[test]
fn the_fund_bears_no_more_than_the_operators_accept() {
    let mut world = short_by_390();
    charge(&mut world, &[(SUB, BOB, 300)]).unwrap();
    assert_eq!(code(accept(&mut world, usd(89))), "invalid");
    assert_eq!(code(world.payout(BOB, 100)), "awaiting_repair");
    accept(&mut world, usd(90)).unwrap();
    world.payout(BOB, 100).unwrap();
    assert_eq!(world.risk().fund_value, usd(1_910));

    // The debt is now an old one, which a later repair does not bring up again.
    world.restore_venue(&world.clone());
    world.repair(0);
    assert_eq!(world.shortfalls(), []);
}

#[test]
fn a_proposal_with_one_bad_charge_moves_nothing() {
    let mut world = short_by_390();
    for (bad, refusal) in [
        (vec![(SUB, ANN, 191)], "invalid"),
        (vec![(SUB, "donor", 1)], "invalid"),
        (vec![(SUB, SUB, 1)], "invalid"),
        (vec![(ANN, BOB, 1)], "invalid"),
        (vec![(SUB, BOB, -1)], "invalid"),
        (vec![(SUB, BOB, 1); CHARGES_MAX], "past_limit"),
    ] {
        let charges = [vec![(SUB, BOB, 200)], bad].concat();
        assert_eq!(code(charge(&mut world, &charges)), refusal, "{charges:?}");
        assert_eq!(
            (world.cash(BOB), world.shortfalls()),
            (usd(400), vec![(public(SUB), usd(390))])
        );
    }
}

#[test]
fn an_acceptance_from_before_a_repair_does_not_cover_it() {
    let mut world = forgetting(World::new(), by_transfer);
    world.outlast_old_commands();
    let early =
        world.venue.sign_operation(Operation::AcceptShortfalls { total_max: usd(NO_LIMIT) });
    world.repair(NO_LIMIT);
    assert_eq!(world.venue.submit(early), Err(Refusal::ProposalOutdated));
}

#[test]
fn a_shortfall_that_its_owner_covers_needs_no_decision() {
    let mut world = short_by_390();
    send_cash(&mut world, BOB, SUB, 300).unwrap();
    assert_eq!(world.shortfalls(), [(public(SUB), usd(90))]);
    world.lock(SUB, 90, DAY).unwrap();
    world.relay();
    assert_eq!(world.shortfalls(), []);
    world.payout(BOB, 100).unwrap();
}

/// Reporters say that the asset has fallen to a twentieth, which waits for the operators.
fn collapse(world: &mut World) {
    world.salt_price = Price(Price::whole(1).0 / 20);
    world.relay();
}

fn move_mark(world: &mut World, mark: u64) {
    world.mark = mark;
    world.relay();
}

#[test]
fn a_lock_of_a_collapsed_asset_ends_no_shortfall() {
    let mut world = short_by_390();
    collapse(&mut world);
    world.lock(SUB, 400, DAY).unwrap();
    world.relay();
    assert_eq!(world.shortfalls(), [(public(SUB), usd(390))], "the shortfall was ended");
    charge(&mut world, &[(SUB, BOB, 390)]).unwrap();
}

#[test]
fn a_gain_at_the_backups_mark_hides_no_shortfall() {
    let mut world = with_a_sub_account(World::new());
    world.order(ANN, Side::Sell, 1, 100).unwrap();
    send_cash(&mut world, BOB, SUB, 20).unwrap();
    world.order(SUB, Side::Buy, 1, 100).unwrap();
    move_mark(&mut world, 104);
    let backup = world.clone();
    send_cash(&mut world, BOB, SUB, 100).unwrap();
    world.payout(SUB, 32).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.mark = 100;
    world.repair(NO_LIMIT);
    assert_eq!(code(world.payout(BOB, 380)), "awaiting_repair", "the shortfall was hidden");
    assert_eq!(world.shortfalls(), [(public(SUB), usd(2))]);
    assert_eq!(world.account(ANN).margin.balance, usd(-400), "the sweep made a stranger pay");
}

#[test]
fn a_sweep_leaves_a_hedged_debtor_the_gain_of_its_winning_leg() {
    let (mut deployment, market) = (terms(1), MarketId(1));
    let (maker_fee, taker_fee) = (Rate::ZERO, Rate::ZERO);
    deployment.markets.push(Market { maker_fee, taker_fee, ..Market::standard(market, "ETH") });
    let move_marks = |world: &mut World, first, second| {
        let markets = vec![MarketPrice { market, price: Price::whole(second) }];
        let report = Action::Report { markets, assets: vec![] };
        let report = world.venue.sign(&fixtures::key("reporter", VENUE, 0), report);
        world.mark = first;
        world.block(vec![], vec![report]);
        world.relay();
    };
    let mut world = with_a_sub_account(World::of(&deployment));
    move_marks(&mut world, 100, 100);
    send_cash(&mut world, BOB, SUB, 30).unwrap();
    world.order(ANN, Side::Sell, 1, 100).unwrap();
    world.order(SUB, Side::Buy, 1, 100).unwrap();
    for (name, side) in [(ANN, Side::Buy), (SUB, Side::Sell)] {
        let kind = OrderKind::Limit { price: Price::whole(100) };
        let order = NewOrder::new(market, side, Size::whole(1), kind);
        let instructions = vec![Instruction::Place { order }];
        world.at_venue(name, Action::Trade { account: None, instructions }).unwrap();
    }
    move_marks(&mut world, 104, 100);
    assert_eq!(world.account(SUB).positions.len(), 2);
    let backup = world.clone();
    send_cash(&mut world, BOB, SUB, 100).unwrap();
    world.payout(SUB, 42).unwrap();
    world.relay();
    world.restore_venue(&backup);
    move_marks(&mut world, 80, 80);
    world.repair(NO_LIMIT);
    move_marks(&mut world, 80, 80);
    assert_eq!(world.account(SUB).positions, []);
    assert_eq!(world.shortfalls(), [(public(SUB), usd(2))]);
    assert_eq!(world.account(ANN).margin.balance, usd(-400));
}

#[test]
fn a_suspect_price_hides_no_shortfall() {
    let mut world = with_a_sub_account(World::new());
    move_to_sub(&mut world, 1_000).unwrap();
    world.relay();
    let backup = world.clone();
    move_to_sub(&mut world, 3_000).unwrap();
    world.relay();
    lose(&mut world, SUB, ANN, 100);
    collapse(&mut world);
    world.restore_home(&backup);
    world.repair(0);
    // It owes $400, and has 1,010 units at five cents.
    assert_eq!(world.shortfalls(), [(public(SUB), Usd(349_500_000))], "the shortfall was hidden");
    world.salt_price = Price::whole(1);
    world.relay();
    assert_eq!(world.shortfalls(), []);
}

#[test]
fn a_claim_whose_lien_has_expired_hides_no_shortfall() {
    let mut world = World::new();
    let upkeep = Upkeep::Lock { asset: SALT, amount: salt(1_000), life: Span::hours(2) };
    world.at_home(BOB, Action::FundSubAccount { account: public(SUB), upkeep }).unwrap();
    let mut world = forgetting(world, by_transfer);
    world.pass(Span::hours(3));
    world.repair(NO_LIMIT);
    assert_eq!(world.shortfalls(), [(public(SUB), usd(390))]);
}

#[test]
fn nothing_leaves_while_an_abandoned_link_may_hide_a_forgotten_payout() {
    let mut world = World::of(&terms(2));
    world.ann_loses();
    world.restore_venue(&world.clone());
    world.repair(0);
    assert_eq!(code(accept(&mut world, usd(0))), "paused");
    world.reopen_venue_without(&[LedgerId(2)]).unwrap();
    world.reload_venue();
    assert_eq!(code(world.payout(BOB, 400)), "awaiting_repair");
    accept(&mut world, usd(0)).unwrap();
    world.payout(BOB, 400).unwrap();
}

#[test]
fn a_charge_that_only_collapsed_units_cover_passes_the_shortfall_to_the_payer() {
    let mut world = after_a_forgotten_move();
    collapse(&mut world);
    charge(&mut world, &[(SUB, BOB, 3_200)]).unwrap();
    assert_eq!(world.shortfalls(), [(public(BOB), usd(3_200 - 250))]);
}

#[test]
fn an_activation_in_the_middle_of_the_repairs_holds_withdrawals() {
    let (mut venue, mut home) = (Solo::found(&terms(2), VENUE), Solo::found(&terms(2), HOME));
    (venue.version, home.version) = (Version::V4, Version::V4);
    let mut world = forgetting(World::funded(venue, home), by_transfer);
    world.repair(NO_LIMIT);
    world.operate_venue(Operation::SuspendLink { peer: LedgerId(2) }).unwrap();
    world.venue.version = Version::V5;
    // A replica with several shards must find the same shortfall in the first block.
    let mut follower = fixtures::Follower::of(&world.venue.ledger);
    let block = world.venue.block(vec![], vec![]);
    let effects = world.venue.commit_block(block.clone());
    let BlockInfo { number, term, .. } = world.venue.now;
    follower.follow(&Record { number, term, block, effects }, &world.venue.ledger);
    world.relay();
    assert_eq!(world.shortfalls(), [(public(SUB), usd(390))]);
    charge(&mut world, &[(SUB, BOB, 390)]).unwrap();
    assert_eq!(code(world.payout(BOB, 10)), "awaiting_repair");
    accept(&mut world, usd(0)).unwrap();
    world.payout(BOB, 10).unwrap();
}

fn add_and_suspend_a_ledger(world: &mut World) {
    let (ledger, info) = (LedgerId(2), terms(2).ledger(LedgerId(2)).unwrap().clone());
    world.operate_venue(Operation::AddLedger { ledger, info: info.into() }).unwrap();
    world.operate_venue(Operation::SuspendLink { peer: ledger }).unwrap();
}

#[test]
fn the_repair_of_an_abandoned_link_ends_the_hold_on_withdrawals() {
    let mut world = World::new();
    world.restore_venue(&world.clone());
    world.reopen_venue_without(&[HOME]).unwrap();
    assert_eq!(
        code(world.clone().operate_venue(Operation::AcceptShortfalls { total_max: usd(0) })),
        "ok"
    );
    world.repair(0);
    world.release(BOB, BOBS, 1).unwrap();
}

/// Bob has won $400, and the venue is restored from before the second ledger joined.
fn with_a_forgotten_ledger() -> World {
    forgetting_a_ledger(World::new())
}

fn forgetting_a_ledger(mut world: World) -> World {
    world.ann_loses();
    let backup = world.clone();
    add_and_suspend_a_ledger(&mut world);
    world.restore_venue(&backup);
    world
}

#[test]
fn nothing_leaves_before_a_forgotten_ledger_is_added_again() {
    let mut world = with_a_forgotten_ledger();
    world.repair_link(0);
    world.reload_venue();
    assert_eq!(code(world.reopen_venue_without(&[])), "invalid");
    assert_eq!(code(world.payout(BOB, 400)), "paused");
    assert_eq!(code(accept(&mut world, usd(NO_LIMIT))), "paused");

    add_and_suspend_a_ledger(&mut world);
    world.reopen_venue_without(&[LedgerId(2)]).unwrap();
    world.relay();
    assert_eq!(code(world.payout(BOB, 400)), "awaiting_repair");
    accept(&mut world, usd(0)).unwrap();
    world.repair(0);
    world.payout(BOB, 400).unwrap();
}

#[test]
fn no_order_of_the_operators_steps_pays_before_a_forgotten_ledger_is_decided() {
    let (start, mut decided) = (with_a_forgotten_ledger(), 0);
    let (ledger, info) = (LedgerId(2), Box::new(terms(2).ledgers[2].clone()));
    for seed in 0..40 {
        let (mut world, mut random) = (start.clone(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..16 {
            match random.random_range(0..13) {
                0 | 1 => world.repair_link(0),
                2 => world.begin_repair(0),
                3 | 4 => {
                    _ = world.operate_venue(Operation::AddLedger { ledger, info: info.clone() })
                }
                5 => _ = world.operate_venue(Operation::SuspendLink { peer: ledger }),
                6 => _ = world.operate_venue(Operation::SuspendLink { peer: HOME }),
                7 => world.restore_venue(&world.clone()),
                8 => _ = world.reopen_venue_without(&[]),
                9 | 10 => _ = world.reopen_venue_without(&[HOME, ledger]),
                _ => {
                    if accept(&mut world, usd(0)).is_ok() && world.venue.ledger.links().len() == 2 {
                        decided += 1;
                        break;
                    }
                }
            }
            world.relay();
            assert!(world.payout(BOB, 400).is_err(), "seed {seed}");
            assert!(world.release(BOB, BOBS, 1).is_err(), "seed {seed}");
        }
    }
    assert!(decided > 5, "only {decided} were decided");
}

/// A known issue: nothing but the operators' deployment files can tell the venue of that ledger.
#[test]
#[should_panic = "paid before the ledger was added again"]
fn nothing_leaves_although_the_operators_have_forgotten_the_ledger_too() {
    let mut world = with_a_forgotten_ledger();
    world.repair_link(0);
    world.outlast_old_commands();
    world.operate_venue(Operation::Reopen { ledgers: 2, abandoned: vec![] }).unwrap();
    world.relay();
    assert!(world.payout(BOB, 400).is_err(), "paid before the ledger was added again");
}

fn repair_counting(world: &mut World, ledgers: usize) -> Outcome {
    let half = world.venue.plan_repair(HOME, 10, Usd::ZERO);
    let action = world.venue.sign_operation(half).command.action.with_ledger_count(ledgers);
    let signed = world.venue.sign_as_operators(action);
    world.venue.submit(signed)
}

#[test]
fn a_restored_venue_of_version_5_refuses_a_half_that_miscounts_the_ledgers() {
    let mut world = forgetting_a_ledger(World::of_versions(Version::V5, Version::V5));
    for (count, outcome) in [(0, "invalid"), (1, "invalid"), (60_000, "past_limit"), (3, "ok")] {
        assert_eq!(code(repair_counting(&mut world, count)), outcome);
    }
}

#[test]
fn a_lapsed_claim_stays_during_a_shortfall() {
    let mut world = short_by_390();
    world.lock("donor", 100, Span::hours(2)).unwrap();
    for _ in 0..22 {
        world.pass(Span::seconds(300));
        world.reload_venue();
        world.relay();
    }
    assert!(world.locked("donor") == salt(100), "it went home before its expiry");

    charge(&mut world, &[(SUB, "donor", 60)]).unwrap();
    world.relay();
    assert_eq!((world.locked("donor"), world.cash("donor")), (salt(40), usd(0)));
    accept(&mut world, usd(330)).unwrap();
    world.relay();
    assert_eq!((world.locked("donor"), world.risk().fund_value), (salt(0), usd(2_000 - 330)));
}

#[test]
fn a_claim_that_stays_calls_in_no_loss_that_live_claims_back() {
    let mut world = short_by_390();
    world.lock("donor", 100, Span::hours(2)).unwrap();
    world.lock("donor", 5_000, DAY).unwrap();
    world.relay();
    world.order(BOB, Side::Sell, 100, 100).unwrap();
    world.order("donor", Side::Buy, 100, 100).unwrap();
    for _ in 0..22 {
        world.pass(Span::seconds(300));
        world.relay();
    }
    assert!(world.account("donor").claims.iter().any(|it| it.stage == Stage::Lapsed));
    for mark in [98, 96, 100] {
        world.mark = mark;
        world.reload_venue();
        world.relay();
        assert_eq!(world.locked("donor"), salt(5_100), "at {mark}");
        assert_eq!(world.account("donor").margin.balance, usd(100 * (i128::from(mark) - 100)));
    }
    accept(&mut world, usd(390)).unwrap();
    world.relay();
    assert_eq!(world.locked("donor"), salt(5_000));
}

/// When withdrawals first resume, the sub-account can pay its whole debt at true prices.
#[test]
fn no_history_of_prices_lets_cash_leave_twice() {
    let (start, mut resumed) = (with_a_sub_account(World::new()), 0);
    for seed in 0..60 {
        let (mut world, mut random) = (start.clone(), ChaCha8Rng::seed_from_u64(seed));
        send_cash(&mut world, BOB, SUB, 20).unwrap();
        world.order(ANN, Side::Sell, 1, 100).unwrap();
        world.order(SUB, Side::Buy, 1, 100).unwrap();
        move_mark(&mut world, random.random_range(100..105));
        let backup = world.clone();
        send_cash(&mut world, BOB, SUB, 380).unwrap();
        world.payout(SUB, [32, 50, 300][random.random_range(0..3)]).unwrap();
        world.relay();
        world.restore_venue(&backup);
        world.mark = random.random_range(100..102);
        world.repair(NO_LIMIT);
        for _ in 0..12 {
            if code(world.payout(BOB, 380)) != "awaiting_repair" {
                let units = Usd(world.claimed(SUB).wide() * world.salt_price.wide() / MICRO);
                assert!(world.cash(SUB) + units >= usd(0), "seed {seed}");
                assert!(
                    world.cash(ANN) + Usd(world.claimed(ANN).wide()) >= usd(4_599),
                    "seed {seed}"
                );
                resumed += 1;
                break;
            }
            match random.random_range(0..4) {
                0 => collapse(&mut world),
                1 => world.salt_price = Price(random.random_range(980_000..=1_000_000)),
                2 => world.mark = random.random_range(100..105),
                _ => _ = world.lock(SUB, random.random_range(1..300), DAY),
            }
            world.relay();
        }
    }
    assert!((10..55).contains(&resumed), "withdrawals resumed in {resumed}");
}

/// A known issue: the loser has left with its collateral, so there is nobody to charge.
#[test]
#[should_panic = "the fund paid for the restore"]
fn a_loss_on_a_lock_that_its_ledger_forgot_is_recovered() {
    let mut world = World::new();
    let backup = world.clone();
    world.lock("donor", 5_000, DAY).unwrap();
    world.relay();
    lose(&mut world, "donor", ANN, 100);
    world.restore_home(&backup);
    world.repair(0);
    assert_eq!(world.shortfalls(), [(public("donor"), usd(400))]);
    assert!(world.risk().fund_value == usd(2_000), "the fund paid for the restore");
}

/// Only Bob and his sub-account pass money to each other, so every shortfall can be charged to the other.
#[test]
fn no_history_of_a_family_costs_the_fund_anything_once_its_shortfalls_are_charged() {
    let (start, mut charged) = (with_a_sub_account(World::new()), 0);
    for seed in 0..80 {
        let (mut world, mut random) = (start.clone(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..3 {
            let backup = world.clone();
            for _ in 0..12 {
                let whole = random.random_range(1..200);
                match random.random_range(0..9) {
                    0 | 7 => _ = send_cash(&mut world, BOB, SUB, whole),
                    1 => _ = send_cash(&mut world, SUB, BOB, whole),
                    2 | 8 => _ = world.payout(SUB, whole / 2),
                    3 => _ = world.payout(BOB, whole / 2),
                    4 => _ = move_to_sub(&mut world, 200),
                    5 if world.account(SUB).margin.free >= usd(150) => {
                        lose(&mut world, SUB, ANN, 10)
                    }
                    _ => lose(&mut world, ANN, BOB, 10),
                }
                world.relay();
            }
            [World::restore_venue, World::restore_home][random.random_range(0..2)](
                &mut world, &backup,
            );
            world.repair(NO_LIMIT);
            let named: Usd = world.shortfalls().iter().map(|(_, value)| *value).sum();
            assert_eq!(world.risk().fund_value + named, usd(2_000), "seed {seed}");
            for (debtor, value) in world.shortfalls() {
                assert_eq!(code(world.release(BOB, BOBS, 1)), "awaiting_repair", "seed {seed}");
                let charges = vec![Charge { debtor, payer: public(BOB), value }];
                world.operate_venue(Operation::ChargeShortfalls { charges }).unwrap();
                charged += 1;
            }
            assert_eq!(world.risk().fund_value, usd(2_000), "seed {seed}");
        }
    }
    assert!(charged > 10, "only {charged} were charged");
}

#[test]
fn nothing_fills_before_a_forgotten_ledger_is_added_again() {
    let mut of_version_5 = forgetting_a_ledger(World::of_versions(Version::V5, Version::V5));
    of_version_5.venue.version = Version::V6;
    for mut world in [with_a_forgotten_ledger(), of_version_5] {
        let trade = |world: &mut World| {
            world.order(BOB, Side::Sell, 1, 100).and_then(|_| world.order(ANN, Side::Buy, 1, 100))
        };
        world.repair_link(NO_LIMIT);
        assert!(world.reopen_venue_without(&[]).is_err());
        assert_eq!(trade(&mut world), Err(Refusal::CLOSED), "it filled an order");
        add_and_suspend_a_ledger(&mut world);
        assert_eq!(trade(&mut world), Err(Refusal::CLOSED), "it filled an order");
        world.reopen_venue_without(&[LedgerId(2)]).unwrap();
        world.relay();
        trade(&mut world).unwrap();
    }
}
