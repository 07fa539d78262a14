//! One ledger goes back to a backup, and a repair finds what was lost.

use fixtures::key;
use wire::FreezeCause::Restored;
use wire::*;

use crate::world::*;

#[test]
fn a_restored_venue_gives_no_credit_for_a_lien_that_was_released() {
    let mut world = World::new();
    let backup = world.clone();
    world.release(ANN, ANNS, 5_000).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.repair(0);
    world.assert_sound();
    assert_eq!((world.account(ANN).margin.credit, world.free(ANN)), (usd(0), salt(15_000)));
    let lost = difference(public(ANN), Subject::Claim { lien: ANNS }, [5_000, 0], 0);
    assert_eq!(world.statement().1, [lost]);
    assert!(world.events.contains(&Event::Difference { ledger: HOME, difference: lost }));
}

#[test]
fn a_claim_that_a_restored_venue_takes_for_expired_is_cut_to_its_extended_lien() {
    let mut world = World::new();
    let lien = world.lock(ANN, 1_000, Span::hours(2)).unwrap();
    world.relay();
    let backup = world.clone();
    world.release(ANN, lien, 400).unwrap();
    world.at_home(ANN, Action::Extend { lien, life: DAY }).unwrap();
    world.relay();
    world.pass(Span::hours(3));
    world.restore_venue(&backup);
    world.repair(0);
    world.assert_sound();
    assert_eq!((world.claimed(ANN), world.locked(ANN)), (salt(5_600), salt(5_600)));
    let lost = difference(public(ANN), Subject::Claim { lien }, [1_000, 600], 0);
    assert_eq!(world.statement().1, [lost]);
}

#[test]
fn the_claims_on_a_restored_ledger_lose_its_lost_locks_and_extensions() {
    let mut world = World::new();
    let backup = world.clone();
    let lien = world.lock(ANN, 900, DAY).unwrap();
    world.at_home(BOB, Action::Extend { lien: BOBS, life: Span::hours(48) }).unwrap();
    world.relay();
    world.restore_home(&backup);
    world.repair(0);
    world.assert_sound();
    let lost = difference(public(ANN), Subject::Claim { lien }, [900, 0], 0);
    let shortened = difference(public(BOB), Subject::Claim { lien: BOBS }, [5_000, 5_000], 0);
    assert_eq!(world.statement().1, [lost, shortened]);
    assert!(world.lock(ANN, 10, DAY).unwrap().serial > lien.serial);
}

#[test]
fn a_lien_shorter_than_the_backups_age_gets_credit_after_the_repair() {
    let mut world = World::new();
    let backup = world.clone();
    world.pass(Span::hours(5));
    world.relay();
    world.restore_home(&backup);
    assert_eq!(code(world.lock(ANN, 1_000, Span::hours(2))), "paused");
    world.repair(0);
    let lien = world.lock(ANN, 1_000, Span::hours(2)).unwrap();
    world.relay();
    assert_eq!(world.account(ANN).margin.credit, usd(5_880));
    world.release(ANN, lien, 1_000).unwrap();
}

#[test]
fn a_payout_that_a_restored_venue_forgot_cannot_be_drawn_again() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    world.payout(BOB, 400).unwrap();
    world.relay();
    world.restore_venue(&backup);
    world.repair(400);
    world.assert_sound();
    assert_eq!(world.statement().1, [difference(public(BOB), Subject::Paid, [0, 400], -400)]);
    assert_eq!((code(world.payout(BOB, 400)), world.free(BOB)), ("cash_short", salt(10_400)));
}

#[test]
fn a_payout_that_a_restored_ledger_forgot_arrives_again() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    world.payout(BOB, 400).unwrap();
    world.relay();
    world.restore_home(&backup);
    assert_eq!(world.free(BOB), salt(10_000));
    world.repair(0);
    world.assert_sound();
    assert_eq!((world.cash(BOB), world.free(BOB)), (usd(0), salt(10_400)));
}

#[test]
fn a_seizure_that_a_restored_venue_forgot_goes_to_its_debtor_and_not_to_the_fund() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    world.seize();
    world.relay();
    world.restore_venue(&backup);
    assert_eq!(world.cash(ANN), usd(-400));
    world.repair(400);
    world.assert_sound();
    assert_eq!((world.cash(ANN), world.risk().fund_balance), (usd(0), usd(2_000)));
    let expected = [
        difference(public(ANN), Subject::Claim { lien: ANNS }, [5_000, 4_600], 0),
        difference(public(ANN), Subject::Seized, [0, 400], 400),
    ];
    assert_eq!(world.statement().1, expected);
}

#[test]
fn a_seizure_that_was_in_flight_at_the_backup_does_not_run_twice() {
    let mut world = World::new();
    world.ann_loses();
    world.seize();
    let backup = world.clone();
    world.relay();
    world.restore_venue(&backup);
    world.repair(400);
    world.assert_sound();
    assert_eq!((world.locked(ANN), world.cash(ANN)), (salt(4_600), usd(0)));
}

#[test]
fn a_seizure_that_a_restored_ledger_forgot_is_owed_again() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    world.seize();
    world.relay();
    world.restore_home(&backup);
    world.repair_link(400);
    world.assert_sound();
    assert_eq!((world.claimed(ANN), world.cash(ANN)), (salt(5_000), usd(-400)));
}

#[test]
fn a_lost_deposit_comes_out_of_the_fund() {
    let mut world = World::new();
    let backup = world.clone();
    world.deposit(300).unwrap();
    world.relay();
    world.restore_home(&backup);
    world.repair(300);
    world.assert_sound();
    assert_eq!(world.statement().1, [difference(Key::FUND, Subject::Pool, [2_300, 2_000], -300)]);
}

#[test]
fn a_rehearsal_signs_nothing_not_even_a_freeze() {
    let mut world = World::new();
    let mut copy = world.clone();
    copy.restore_home(&world);
    copy.outlast_old_commands();
    copy.top_up(ANN, ANNS, 900).unwrap();
    copy.suspend_at_home();
    let rotation = Operation::RotateKeys { keys: fixtures::key_set("second", HOME) };
    assert_eq!(code(copy.home.operate(rotation)), "awaiting_repair");
    copy.pass(Span::seconds(1));
    assert_eq!(copy.home.certificates, []);
    world.relay();
    world.assert_sound();
}

#[test]
fn a_rehearsal_refuses_the_repair_that_the_real_ledger_ran() {
    let mut world = World::new();
    let backup = world.clone();
    // The real ledger may itself have been restored from the same backup.
    for is_restored in [false, true] {
        if is_restored {
            world.restore_home(&backup);
        }
        let half = world.home.plan_repair(VENUE, 1, Usd::ZERO);
        let proposal = world.home.sign_operation(half);
        world.home.submit(proposal.clone()).unwrap();

        let mut copy = world.clone();
        copy.restore_home(&backup);
        assert_eq!(copy.home.submit(proposal), Err(Refusal::ProposalOutdated));
        assert_eq!((copy.freezes()[1], copy.home.certificates.len()), (Some(Restored), 0));
    }
}

#[test]
fn a_restored_ledger_mints_nothing_until_it_is_reopened() {
    let mut world = World::new();
    let backup = world.clone();
    world.restore_home(&backup);
    let grants = vec![Grant { to: public(ANN), amount: salt(10) }];
    let mint = Action::Mint { asset: SALT, grants };
    let issuer = key("issuer", HOME, 0);
    world.repair_link(0);
    assert_eq!(world.home.run(&issuer, mint.clone()), Err(Refusal::CLOSED));
    world.reopen();
    assert_eq!(world.home.run(&issuer, mint), Ok(Done::Accepted));
}

/// Ann is long 450, and topped up after the backup. At 93 she is in breach without that top-up.
fn restored_without_a_top_up(deployment: &Deployment) -> World {
    let mut world = World::of(deployment);
    world.ann_buys(450);
    let backup = world.clone();
    world.top_up(ANN, ANNS, 5_000).unwrap();
    world.relay();
    world.mark = 93;
    world.restore_venue(&backup);
    (0..60).for_each(|_| world.pass(Span::seconds(1)));
    world
}

#[test]
fn a_restored_venue_liquidates_nobody_for_want_of_the_statement() {
    let mut world = restored_without_a_top_up(&terms(1));
    assert_eq!(world.risk().pause, Some(Pause::Restored));
    assert_eq!(code(world.release(BOB, BOBS, 1)), "paused");
    assert_eq!(world.account(ANN).seizures, []);

    world.repair(0);
    (0..40).for_each(|_| world.relay());
    assert_eq!((world.risk().pause, world.claimed(ANN)), (None, salt(10_000)));
    assert_eq!(world.account(ANN).positions[0].size, Size::whole(450));
}

#[test]
fn the_grace_of_an_abandoned_link_begins_when_the_venue_is_reopened() {
    let mut world = restored_without_a_top_up(&terms(2));
    world.repair(0);
    (0..1_000).for_each(|_| world.pass(Span::seconds(1)));
    assert_eq!(world.risk().pause, Some(Pause::Restored));

    let other = LedgerId(2);
    world.reopen_venue_without(&[other]).unwrap();
    assert_eq!(world.risk().pause, None);
    let ended = Event::Grace { ledger: other, running: false };
    (0..899).for_each(|_| world.pass(Span::seconds(1)));
    assert!(!world.events.contains(&ended));
    world.pass(Span::seconds(1));
    assert!(world.events.contains(&ended));
}

#[test]
fn a_lost_top_up_is_listed_even_if_a_later_one_makes_up_for_it() {
    for is_lost in [true, false] {
        let mut world = World::new();
        let earlier = world.clone();
        world.top_up(ANN, ANNS, 500).unwrap();
        world.relay();
        let (backup, booked) = (if is_lost { earlier } else { world.clone() }, world.claimed(ANN));
        world.restore_home(&backup);
        world.outlast_old_commands();
        [200, 400].into_iter().for_each(|whole| _ = world.top_up(ANN, ANNS, whole).unwrap());
        world.repair(0);
        world.assert_sound();
        let listed = world.statement().1.into_iter().map(|it| (it.subject, it.booked, it.stated));
        let lost = is_lost.then_some((Subject::Claim { lien: ANNS }, booked, booked - salt(500)));
        assert_eq!(
            (Vec::from_iter(listed), world.statement().0.agreed),
            (Vec::from_iter(lost), !is_lost)
        );
        assert_eq!(world.claimed(ANN), world.locked(ANN));
    }
}

#[test]
fn a_lost_top_up_is_listed_even_if_a_seizure_in_flight_makes_up_for_it() {
    let mut world = World::new();
    let backup = world.clone();
    world.top_up(ANN, ANNS, 1).unwrap();
    world.relay();
    let booked = world.claimed(ANN);
    world.ann_loses();
    world.seize();
    world.restore_home(&backup);
    world.repair(0);
    world.assert_sound();
    let listed = world.statement().1.into_iter().map(|it| (it.subject, it.booked, it.stated));
    assert_eq!(Vec::from_iter(listed), [(Subject::Claim { lien: ANNS }, booked, booked - salt(1))]);
}

#[test]
fn a_payout_that_was_delivered_from_lost_blocks_is_not_said_never_to_have_run() {
    let mut world = World::new();
    world.ann_loses();
    let backup = world.clone();
    let payout = Action::Payout { asset: SALT, value: usd(400), cut_max: Rate::ZERO };
    let payout = world.venue.sign(&secret(BOB), payout);
    world.block(vec![], vec![payout.clone()]);
    world.relay();
    world.pass(Span::seconds(60));
    world.restore_venue(&backup);
    assert_eq!(world.free(BOB), salt(10_400));
    assert_eq!(world.venue.submit(payout), Err(Refusal::OutcomeForgotten));
}

#[test]
fn the_units_of_a_lost_lien_cannot_leave_while_they_back_new_risk() {
    let mut world = World::new();
    let backup = world.clone();
    world.lock("donor", 5_000, DAY).unwrap();
    world.relay();
    world.restore_home(&backup);
    let transfer = Action::Transfer { asset: SALT, to: public(ANN), amount: salt(98_000) };
    let mut outcomes = vec![];
    for _ in 0..610 {
        _ = world.home.operate(world.home.plan_reopening(&[VENUE]));
        let mut trial = world.clone();
        let sent = code(trial.at_home("donor", transfer.clone()));
        outcomes.push((sent, code(trial.order("donor", Side::Buy, 1, 100))));
        world.pass(Span::millis(100));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [("paused", "ok"), ("paused", "link_stale"), ("ok", "link_stale")]);
}

#[test]
fn a_sub_account_gets_cash_for_a_payout_that_a_ledger_of_version_3_forgot() {
    for activates_again in [false, true] {
        let mut world = World::of_versions(Version::CURRENT, Version::V3);
        world.ann_loses();
        let backup = world.clone();
        world.home.version = Version::V4;
        let upkeep = Upkeep::Lock { asset: SALT, amount: salt(10), life: DAY };
        world.at_home(BOB, Action::FundSubAccount { account: public(SUB), upkeep }).unwrap();
        world.relay();
        world
            .at_venue(
                BOB,
                Action::TransferCash { from: public(BOB), to: public(SUB), value: usd(300) },
            )
            .unwrap();
        world.payout(SUB, 300).unwrap();
        world.release(SUB, world.account(SUB).claims[0].lien, 10).unwrap();
        world.relay();

        world.home.version = if activates_again { Version::V4 } else { Version::V3 };
        world.restore_home(&backup);
        world.repair(300);
        let expected = if activates_again { (salt(300), usd(0)) } else { (salt(0), usd(300)) };
        assert_eq!((world.free(SUB), world.cash(SUB)), expected);
    }
}
