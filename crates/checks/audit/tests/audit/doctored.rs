//! The story, with one lie in it at a time. Each check has at least one.

use tidewater_audit::{Auditor, Check, Moment, Observation, Reading, Violation};
use wire::*;

use crate::story::story;
use crate::tape::{Tape, change};
use crate::world::*;

/// The first violation of `check` once `doctor` has changed the story.
#[track_caller]
fn caught(check: Check, doctor: impl FnOnce(&mut Tape)) -> Violation {
    let mut tape = story();
    doctor(&mut tape);
    let report = tape.audit();
    let found = report.violations.iter().find(|violation| violation.check == check);
    found.unwrap_or_else(|| panic!("no {check:?} in:\n{report}")).clone()
}

fn first_lock(tape: &mut Tape) -> &mut Record {
    tape.record_with(FIRST, |event| matches!(event, Event::Lien { .. }))
}

/// The first block that receives more than a peer's version.
fn first_delivery(tape: &mut Tape, ledger: LedgerId) -> &mut Record {
    let counts = |proof: &Proof| {
        proof.run.messages.iter().any(|it| !matches!(it.message(), Ok(Message::Runs { .. })))
    };
    tape.of(ledger).find(|record| record.block.proofs.iter().any(counts)).unwrap()
}

fn reading(tape: &mut Tape, query: Query) -> &mut Reading {
    let mut readings = tape.told.iter_mut().filter_map(|told| match told {
        Observation::Read(reading) => Some(&mut **reading),
        _ => None,
    });
    readings.find(|reading| reading.query == query).unwrap()
}

fn is_trade(event: &Event) -> bool {
    matches!(event, Event::Trade { .. })
}

#[test]
fn a_missing_block() {
    let found = caught(Check::Gap, |tape| {
        tape.records.retain(|(id, _, it)| (*id, it.number) != (FIRST, 5))
    });
    assert_eq!(found.to_string(), "P1 gap on ledger1 at block 6: it follows block 5, not 4");
}

#[test]
fn a_command_without_a_receipt() {
    caught(Check::MalformedRecord, |tape| first_lock(tape).effects.receipts.clear());
}

#[test]
fn a_replica_with_another_history() {
    let found = caught(Check::ReplicasDisagree, |tape| {
        let mut other = first_lock(tape).clone();
        other.term += 1;
        tape.records.push((FIRST, Moment(0), other));
    });
    assert_eq!(found.block, 5);
}

#[test]
fn an_acknowledged_command_that_is_in_no_block() {
    for block in [5, 1_000_000] {
        caught(Check::AcknowledgementLost, |tape| {
            let record = first_lock(tape).clone();
            let lost =
                Command { request: RequestId([9; 16]), ..record.block.commands[0].command.clone() };
            let receipt = Receipt { block, ..record.effects.receipts[0].clone() };
            tape.told.push(Observation::acknowledged(&lost, Moment(0), &receipt));
        });
    }
}

#[test]
fn an_expired_command_need_be_in_no_block_but_must_have_expired_without_running() {
    let mut world = World::found(Span::seconds(3_600));
    let owner = trader("owner");
    world.mint(AssetId(0), &owner, 1_000);
    let ran = world.tape.of(FIRST).rev().find_map(|it| it.block.commands.first()).unwrap();
    let ran = ran.command.clone();
    let unsent = Command { request: RequestId([9; 16]), ..ran.clone() };
    let refusal_now = |world: &mut World| {
        let last = world.tape.of(FIRST).next_back().unwrap();
        Receipt {
            block: last.number,
            stamp: last.block.stamp,
            outcome: Err(Refusal::DeadlinePassed),
        }
    };
    let early = refusal_now(&mut world);
    while refusal_now(&mut world).stamp <= ran.deadline {
        world.pass(1);
    }
    let late = refusal_now(&mut world);
    let verdict = |command, receipt| {
        let mut tape = world.tape.clone();
        tape.told.push(Observation::acknowledged(command, Moment(0), &receipt));
        let report = tape.audit();
        assert_eq!(report.coverage.unchecked, 0);
        Vec::from_iter(report.violations.iter().map(|it| it.check))
    };

    assert_eq!(verdict(&unsent, late.clone()), []);
    for (command, receipt) in [
        (&ran, late.clone()),
        (&unsent, early.clone()),
        (&unsent, Receipt { stamp: late.stamp, ..early }),
        (&unsent, Receipt { block: 1_000_000, ..late.clone() }),
        (&unsent, Receipt { outcome: Err(Refusal::Backlogged), ..late }),
    ] {
        assert_eq!(verdict(command, receipt), [Check::AcknowledgementLost]);
    }
}

#[test]
fn an_order_that_ran_after_it_was_revoked() {
    run_after_revoking(Version::V4, |id| Revocation::of(id.deadline, id.digest));
    run_after_revoking(Version::V5, fixtures::secret_of);
}

#[test]
fn an_order_that_ran_after_a_later_cancel_of_its_session_or_any_of_the_next() {
    for count in [1, 1 << 24] {
        let (mut world, owner) =
            (crate::wrong_venues::long_and_short(Version::CURRENT, |_| {}), trader("short"));
        let order = world.sign(VENUE, &owner, bid());
        let cancel = world.sign(VENUE, &owner, Action::barrier(None));
        world.submit(vec![fixtures::counted(cancel, &owner, count)]).unwrap();
        run_although_barred(world, order);
    }
}

fn bid() -> Action {
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order = NewOrder::new(MARKET, Side::Buy, Size::whole(1), kind);
    Action::Trade { account: None, instructions: vec![Instruction::Place { order }] }
}

fn run_after_revoking(version: Version, name: fn(&CommandId) -> Revocation) {
    let (mut world, owner) = (World::found_with(version, |_| {}), trader("owner"));
    let order = fixtures::revocable(world.sign(VENUE, &owner, bid()), &owner);
    let orders = vec![name(&order.command.id())];
    world.run(VENUE, &trader("gateway"), Action::Revoke { orders }).unwrap();
    run_although_barred(world, order);
}

fn run_although_barred(mut world: World, order: Signed) {
    assert_eq!(world.submit(vec![order]), Err(Refusal::Overloaded));
    assert!(world.tape.audit().violations.is_empty());

    let last = world.tape.of(VENUE).next_back().unwrap();
    last.effects.receipts.last_mut().unwrap().outcome = Ok(Done::Traded { results: vec![] });
    assert!(world.tape.audit().violations.iter().any(|it| it.check == Check::RanLate));
}

#[test]
fn an_acknowledgement_with_another_outcome() {
    caught(Check::AcknowledgementLost, |tape| {
        first_lock(tape).effects.receipts[0].outcome = Err(Refusal::Backlogged)
    });
}

#[test]
fn a_resend_that_runs_again() {
    caught(Check::RanTwice, |tape| {
        let resend = tape.of(SECOND).rfind(|record| !record.block.commands.is_empty()).unwrap();
        resend.effects.receipts[0].block = resend.number;
    });
}

#[test]
fn a_command_that_runs_after_its_deadline() {
    let found = caught(Check::RanLate, |tape| {
        let block = &mut first_lock(tape).block;
        block.commands[0].command.deadline = Stamp(block.stamp.0 - 1_000);
    });
    assert!(found.detail.ends_with("ran 1ms too late"), "{found}");
}

#[test]
fn a_forged_command_a_false_issuer_and_two_operators() {
    caught(Check::Unauthorised, |tape| first_lock(tape).block.commands[0].signature.0[0] ^= 1);
    caught(Check::Unauthorised, |tape| tape.deployment.assets[0].issuer = trader("other").public());
    caught(Check::Unauthorised, |tape| {
        _ = tape.of(VENUE).next_back().unwrap().block.commands[0].cosignatures.pop()
    });
}

#[test]
fn a_bad_signature_outside_the_sample_is_found_when_all_are_checked() {
    let (mut world, payer) = (World::found(Span::hours(1)), trader("payer"));
    world.lock(&payer, DOLLARS, 1_000, Span::hours(1));
    world.pass(2);
    let disarm = Action::DeadMansSwitch { account: None, after: None };
    let commands = (0..60).map(|_| world.sign(VENUE, &payer, disarm.clone())).collect();
    world.submit(commands).unwrap();
    let mut tape = world.tape;
    let forged = &mut tape.of(VENUE).next_back().unwrap().block.commands[59];
    forged.signature.0[0] ^= 1;
    let request = forged.command.request;
    assert!(tape.audit().is_clean());

    let mut auditor = Auditor::new(&tape.deployment);
    auditor.check_all_signatures();
    tape.observations().into_iter().for_each(|it| _ = auditor.observe(it));
    let found = Vec::from_iter(auditor.finish().violations.into_iter().map(|it| it.to_string()));
    assert_eq!(found.len(), 1);
    assert!(found[0].ends_with(&format!("{} did not sign request {request}", payer.public())));
}

#[test]
fn a_forged_trade_is_found_although_two_replicas_attested_it_and_they_are_named() {
    let liars = [1, 4].map(fixtures::founder);
    let found = caught(Check::Unauthorised, |tape| {
        let block = &mut tape.record_with(VENUE, is_trade).block;
        block.commands[0].signature.0[0] ^= 1;
        block.attested = vec![fixtures::attest(&block.commands[..1], liars.clone())];
    });
    let [first, second] = liars.map(|(it, _)| it.identity);
    let blame = format!("which replica 1 ({first}) and replica 4 ({second}) attested");
    assert!(found.detail.ends_with(&blame), "{found}");
}

#[test]
fn a_checkpoint_that_is_unsigned_or_not_of_a_committed_block() {
    let changes: [fn(&mut Certificate); 5] = [
        |it| it.attestations[2] = it.attestations[1],
        |it| it.checkpoint.term += 1,
        |it| it.checkpoint.lanes[0].size += 1,
        |it| it.checkpoint.echo.as_mut().unwrap().stamp.0 += 1,
        |it| it.checkpoint.block += 10,
    ];
    for change in changes {
        caught(Check::FalseCheckpoint, |tape| {
            change(&mut first_delivery(tape, VENUE).block.proofs[0].certificate)
        });
    }
}

#[test]
fn a_signature_on_a_block_that_was_replaced() {
    caught(Check::FalseCheckpoint, |tape| {
        let mut checkpoint =
            first_delivery(tape, VENUE).block.proofs[0].certificate.checkpoint.clone();
        checkpoint.stamp.0 += 1;
        tape.told.push(Observation::Signed(checkpoint.into()));
    });
}

#[test]
fn a_read_from_the_past() {
    caught(Check::StaleRead, |tape| {
        let Record { number, term, block: Block { stamp, height, .. }, .. } = *first_lock(tape);
        let at = BlockInfo { number, term, stamp, height };
        let stale = Reading { at, ..reading(tape, Query::Supply).clone() };
        tape.told_last.push(Observation::Read(stale.into()));
    });
}

#[test]
fn a_stamp_that_falls() {
    caught(Check::ClockFell, |tape| first_lock(tape).block.stamp.0 -= 1);
}

#[test]
fn a_height_that_skips_or_comes_early() {
    caught(Check::HeightUnpaced, |tape| first_lock(tape).block.height.0 += 2);
    let found = caught(Check::HeightUnpaced, |tape| first_lock(tape).block.height.0 += 1);
    assert_eq!(found.detail, "height 4 came only 0s later");
}

#[test]
fn an_upper_bound_that_is_one_too_low() {
    caught(
        Check::BoundUnproven,
        |tape| change!(tape, VENUE, Event::Bound { bound: Bound { upper: Some(upper), .. }, .. } => upper.0 -= 1),
    );
}

#[test]
fn credit_from_the_last_height_seen_while_relays_are_silent() {
    let found = caught(Check::BoundBelowRealHeight, |tape| {
        for event in tape.events(VENUE) {
            if let Event::Bound { bound, .. } = event {
                bound.upper = bound.upper.map(|_| bound.proven);
            }
        }
    });
    assert_eq!(
        found.detail,
        "credit was judged as if ledger1 were at most at height 13, and 14 was already final"
    );
}

#[test]
fn a_stale_link_that_counts_as_fresh() {
    caught(
        Check::StaleLink,
        |tape| change!(tape, VENUE, Event::Bound { bound: Bound { upper: Some(_), fresh: fresh @ false, .. }, .. } => *fresh = true),
    );
}

#[test]
fn new_risk_on_a_stale_link() {
    let found = caught(Check::StaleLink, |tape| {
        let bound = Bound { proven: Height(5), upper: Some(Height(20)), fresh: false };
        tape.record_with(VENUE, is_trade)
            .effects
            .events
            .insert(0, Event::Bound { ledger: FIRST, bound });
    });
    assert!(found.detail.ends_with("needing $1000, with $-4.5 on fresh links"), "{found}");
}

#[test]
fn a_claim_that_was_never_locked_or_never_credited() {
    caught(
        Check::WrongClaim,
        |tape| change!(tape, VENUE, Event::Claim { claim, .. } => claim.amount.0 += 1),
    );
    caught(Check::WrongClaim, |tape| {
        first_delivery(tape, VENUE).effects.events.retain(|it| !matches!(it, Event::Claim { .. }))
    });
}

#[test]
fn a_lapsed_claim_that_still_counts() {
    caught(
        Check::WrongStage,
        |tape| change!(tape, VENUE, Event::Claim { claim, .. } if claim.stage == Stage::Lapsed => claim.stage = Stage::Expiring),
    );
}

#[test]
fn a_lapse_that_never_comes() {
    let found = caught(Check::WrongStage, |tape| {
        let is_lapse = |event: &Event| matches!(event, Event::Claim { claim, .. } if claim.stage == Stage::Lapsed);
        tape.of(VENUE).for_each(|record| record.effects.events.retain(|event| !is_lapse(event)));
    });
    assert!(
        found
            .detail
            .ends_with("expires at 83 and its ledger may be at 62, yet its claim gives credit"),
        "{found}"
    );
}

#[test]
fn credit_without_the_haircut() {
    let found = caught(
        Check::WrongCredit,
        |tape| change!(tape, VENUE, Event::Claim { claim, .. } => claim.credit = Usd::whole(1_100)),
    );
    assert!(
        found.detail.ends_with("gives $1100 of credit, and after the haircut it is worth $1078"),
        "{found}"
    );
}

#[test]
fn new_risk_beyond_the_credit() {
    let found =
        caught(Check::UncoveredRisk, |tape| tape.deployment.assets[0].haircut = Rate(100_000));
    assert!(found.detail.ends_with("needing $1000, with $985.5"), "{found}");
}

#[test]
fn a_release_without_its_proof_and_an_early_expiry() {
    let found = caught(Check::ReleasedWithoutProof, |tape| {
        first_delivery(tape, SECOND).effects.deliveries.clear()
    });
    assert!(found.detail.ends_with("has released 100, and drops of 0 are proven"), "{found}");
    caught(Check::ReleasedWithoutProof, |tape| {
        let events = &mut first_lock(tape).effects.events;
        let Some(&Event::Lien { lien, amount, .. }) =
            events.iter().find(|it| matches!(it, Event::Lien { .. }))
        else {
            unreachable!()
        };
        let expiry = Event::Lien { lien, change: LienChange::Expired, amount };
        tape.of(FIRST).next_back().unwrap().effects.events.push(expiry);
    });
}

#[test]
fn a_lock_too_short_to_be_seized() {
    let found =
        caught(Check::WrongLien, |tape| tape.deployment.protocol.seizure_window = Span::seconds(6));
    assert!(found.detail.contains("has 80 heights left, outside 90..="), "{found}");
}

#[test]
fn a_release_that_nobody_asked_for_and_a_drop_before_the_lapse() {
    caught(
        Check::UncoveredRelease,
        |tape| change!(tape, VENUE, Event::Claim { change: change @ ClaimChange::Lapsed, .. } => *change = ClaimChange::Released),
    );
    caught(
        Check::UncoveredRelease,
        |tape| change!(tape, VENUE, Event::Claim { change: change @ ClaimChange::Released, .. } => *change = ClaimChange::Lapsed),
    );
}

#[test]
fn a_message_that_was_never_sent_or_is_applied_twice() {
    caught(Check::FalseMessage, |tape| {
        let forged = Message::PoolFunded { asset: DOLLARS, amount: Amount::MAX };
        first_delivery(tape, VENUE).block.proofs[0].run.messages[0] = Payload::of(&forged);
    });
    caught(Check::FalseMessage, |tape| {
        let deliveries = &mut first_delivery(tape, FIRST).effects.deliveries;
        deliveries.push(deliveries[0].clone());
    });
}

#[test]
fn a_seizure_that_is_not_sent() {
    caught(Check::WrongMessages, |tape| {
        tape.record_with(VENUE, |it| matches!(it, Event::Seizure { .. })).effects.sent.clear()
    });
}

#[test]
fn a_seizure_that_runs_twice_or_whose_result_is_misread() {
    let found = caught(
        Check::SeizureMisapplied,
        |tape| change!(tape, FIRST, Event::Lien { lien, change: LienChange::Seized, amount } => lien.seized += *amount),
    );
    assert!(
        found.detail.ends_with("has had 1609 seized, and seizures of 804.5 are proven"),
        "{found}"
    );
    caught(
        Check::SeizureMisapplied,
        |tape| change!(tape, VENUE, Event::SeizureSettled { executed, .. } => *executed = false),
    );
}

#[test]
fn a_seizure_of_a_cent_more_than_is_owed() {
    let found = caught(
        Check::SeizedTooMuch,
        |tape| change!(tape, VENUE, Event::Seizure { seizure, .. } => seizure.amount.0 += 10_000),
    );
    assert!(found.detail.ends_with("owes $804.5"), "{found}");
}

#[test]
fn a_debtor_in_breach_that_is_left_alone() {
    let mut world = World::found(Span::hours(1));
    let [debtor, other] = ["debtor", "other"].map(trader);
    world.lock(&debtor, DOLLARS, 1_100, Span::hours(1));
    world.lock(&other, DOLLARS, 5_000, Span::hours(1));
    world.pass(2);
    world.trade(&debtor, &other, 100);
    world.marks[0] = Price::whole(96);
    world.pass(150);
    assert_eq!(world.tape.audit().violations, []);

    world.tape.deployment.markets[0].maintenance_margin = Rate(80_000);
    let found = world.tape.audit().violations;
    assert!(found.iter().all(|it| it.check == Check::MissedSeizure));
    assert!(found[0].detail.contains("owes $404.5"), "{}", found[0]);
}

#[test]
fn a_fee_above_its_rate_and_a_close_below_the_mark() {
    let found = caught(Check::Overcharged, |tape| tape.deployment.markets[0].taker_fee = Rate(400));
    assert!(found.detail.ends_with("paid a fee of $4.5, and the most is $4.000001"), "{found}");
    caught(
        Check::Overcharged,
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } if fill.kind == FillKind::Deleverage => fill.notional.0 += 2),
    );
}

#[test]
fn a_solvent_account_that_is_liquidated() {
    caught(Check::FalseBreach, |tape| tape.deployment.markets[0].maintenance_margin = Rate(10_000));
}

#[test]
fn a_price_that_nobody_reported_and_a_trade_on_an_old_one() {
    caught(
        Check::BadPrice,
        |tape| change!(tape, VENUE, Event::Prices { markets, .. } => markets[0].price.0 += 1),
    );
    let found = caught(Check::BadPrice, |tape| {
        tape.record_with(VENUE, is_trade).block.stamp.0 += Span::seconds(3).0
    });
    assert_eq!(found.detail, "a trade went ahead while the price of market 0 was too old");
}

#[test]
fn a_payout_from_an_unconfirmed_seizure() {
    let found = caught(Check::UnbackedPayout, |tape| {
        let is_result = |event: &Event| matches!(event, Event::SeizureSettled { .. });
        tape.record_with(VENUE, is_result).effects.events.retain(|event| !is_result(event));
    });
    assert!(found.detail.ends_with("takes 300 of asset 0, and the proven pool is 0"), "{found}");
}

#[test]
fn a_micro_dollar_from_nowhere() {
    let doctors: [fn(&mut Tape); 6] = [
        |tape| change!(tape, FIRST, Event::Balance { free, .. } => free.0 += 1),
        |tape| change!(tape, FIRST, Event::Pool { amount, .. } => amount.0 += 1),
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } => fill.cash.0 += 1),
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } => fill.notional.0 -= 1),
        |tape| change!(tape, VENUE, Event::Fill { fill, .. } => fill.position.0 += 1),
        |tape| change!(tape, VENUE, Event::Cash { change, cash, .. } => (change.0, cash.0) = (change.0 + 1, cash.0 + 1)),
    ];
    for doctor in doctors {
        caught(Check::NotConserved, doctor);
    }
}

#[test]
fn a_lien_that_holds_less_than_the_venue_claims() {
    let found = caught(Check::NotConserved, |tape| {
        let released =
            |event: &Event| matches!(event, Event::Claim { change: ClaimChange::Released, .. });
        tape.record_with(VENUE, released).effects.events.retain(|event| !released(event));
    });
    assert!(
        found.detail.ends_with("holds 900, against a claim of 1000 and 0 in flight"),
        "{found}"
    );
}

#[test]
fn a_view_that_differs_from_the_records() {
    let account = trader("winner").public();
    for query in
        [Query::Supply, Query::Holdings { owner: account }, Query::Account { account }, Query::Risk]
    {
        caught(Check::WrongView, |tape| match &mut reading(tape, query).view {
            View::Supply(supplies) => supplies[0].minted.0 += 1,
            View::Holdings(holdings) => holdings.balances.clear(),
            View::Account(account) => account.margin.cash.0 += 1,
            View::Risk(risk) => risk.assets[0].pool.0 += 1,
            _ => unreachable!(),
        });
    }
}

#[test]
fn an_order_from_a_key_that_is_not_the_accounts_agent() {
    let found = caught(Check::Unauthorised, |tape| {
        let signed = &mut tape.record_with(VENUE, is_trade).block.commands[0];
        let Action::Trade { account, .. } = &mut signed.command.action else { panic!() };
        *account = Some(trader("idler").public());
        let mut signers = ["loser", "winner"].map(trader).into_iter();
        let key = signers.find(|key| key.public() == signed.command.signer).unwrap();
        signed.signature = key.sign(&signed.command.signing_bytes());
    });
    assert!(found.detail.ends_with("is not its agent"), "{found}");
}

#[test]
fn a_payout_that_is_cut_when_there_is_no_deficit() {
    let found = caught(Check::Overcharged, |tape| {
        let record = tape.record_with(VENUE, |event| matches!(event, Event::Payout { .. }));
        let Action::Payout { cut_max, .. } = &mut record.block.commands[0].command.action else {
            panic!()
        };
        *cut_max = Rate::ONE;
        change!(tape, VENUE, Event::Payout { payout, .. } => {
            (payout.value, payout.cut) = (Usd::whole(200), Usd::whole(100))
        });
    });
    assert_eq!(found.detail, "payout 1 pays $200, and $300 was due");
}

#[test]
fn a_fund_that_is_shown_as_worth_a_cent_more() {
    let found = caught(Check::WrongView, |tape| {
        let View::Risk(risk) = &mut reading(tape, Query::Risk).view else { panic!() };
        risk.fund_value += Usd(10_000);
    });
    assert!(found.detail.starts_with("the fund is shown"), "{found}");
}
