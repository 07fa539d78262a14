//! A command runs at most once, only where and when it says, and only on the right signatures.

use fixtures::{key, key_set};

use super::*;

fn alice() -> SecretKey {
    SecretKey::from_phrase("alice")
}

fn deposit(amount: u64) -> Action {
    Action::FundPool { asset: AssetId(0), amount: Amount(amount) }
}

fn changed(signed: &Signed, change: impl Fn(&mut Command)) -> Signed {
    let mut command = signed.command.clone();
    change(&mut command);
    command.sign(&alice())
}

fn run_for(solo: &mut Solo<Puppet>, seconds: u64) {
    for _ in 0..seconds * 10 {
        solo.wait(Span::millis(100));
        solo.commit(vec![], vec![]);
    }
}

#[test]
fn shuffled_requests_all_land_and_resends_get_the_first_receipt() {
    let (_, mut home) = pair();
    let mut commands: Vec<_> =
        (0..100).map(|amount| home.sign(&alice(), deposit(amount))).collect();
    commands.sort_by_key(|signed| signed.signature);
    let first = home.commit(vec![], [&commands[..], &commands[..]].concat()).receipts;
    assert_eq!(first[..100], first[100..]);

    home.now.term += 1;
    restart(&mut home);
    run_for(&mut home, 9);
    assert_eq!(home.commit(vec![], commands).receipts, first[..100]);
    assert_eq!(home.ledger.rules().commands_run, 100);
}

#[test]
fn the_venue_knows_the_outcome_of_a_command_with_a_short_deadline_for_25_seconds() {
    let (mut venue, _) = pair();
    run_for(&mut venue, 30);
    let deadline = venue.now.stamp.after(Span::seconds(3));
    let [ran, lost] = [1, 2].map(|amount| {
        Command { deadline, ..venue.sign(&alice(), deposit(amount)).command }.sign(&alice())
    });
    let outcome = venue.submit(ran.clone());

    run_for(&mut venue, 25);
    assert_eq!(venue.submit(ran.clone()), outcome);
    assert_eq!(venue.submit(lost), Err(Refusal::DeadlinePassed));
    run_for(&mut venue, 6);
    assert_eq!(venue.submit(ran), Err(Refusal::OutcomeForgotten));
}

#[test]
fn after_a_stall_a_client_still_learns_whether_its_command_ran() {
    let (_, mut home) = pair();
    run_for(&mut home, 10);
    let [ran, lost] = [1, 2].map(|amount| home.sign(&alice(), deposit(amount)));
    home.submit(ran.clone()).unwrap();

    home.wait(Span::hours(8));
    run_for(&mut home, 4);
    assert_eq!(home.submit(ran.clone()), Ok(Done::Accepted));
    assert_eq!(home.submit(lost.clone()), Err(Refusal::DeadlinePassed));

    run_for(&mut home, 3);
    assert_eq!(home.submit(ran), Err(Refusal::OutcomeForgotten));
    assert_eq!(home.submit(lost), Err(Refusal::OutcomeForgotten));
    assert_eq!(home.ledger.rules().commands_run, 1);
}

#[test]
fn remembered_results_do_not_pile_up() {
    let (_, mut home) = pair();
    run_for(&mut home, 10);
    let idle_bytes = saved(&home).len();
    let commands = (0..2_000).map(|amount| home.sign(&alice(), deposit(amount))).collect();
    home.commit(vec![], commands);
    run_for(&mut home, 20);
    assert_eq!(saved(&home).len(), idle_bytes);
}

#[test]
fn a_command_refused_for_reusing_an_id_cannot_be_replayed_later() {
    let (_, mut home) = pair();
    let first = home.sign(&alice(), deposit(1));
    let second = changed(&first, |it| it.deadline = it.deadline.after(Span::seconds(40)));
    home.submit(first).unwrap();
    assert_eq!(home.submit(second.clone()), Err(Refusal::RequestReused));
    for _ in 0..3 {
        run_for(&mut home, 25);
        restart(&mut home);
        assert!(home.submit(second.clone()).is_err());
    }
    assert_eq!(home.ledger.rules().commands_run, 1);
}

#[test]
fn a_bad_command_is_refused_and_its_neighbours_run() {
    let (_, mut home) = pair();
    let good = home.sign(&alice(), deposit(1));
    let mut forged = good.clone();
    forged.command.action = deposit(2);
    let trade = |count| Action::Trade {
        account: None,
        instructions: vec![Instruction::CancelAll { market: None }; count],
    };
    let commands = vec![
        forged,
        changed(&good, |it| it.deployment = DeploymentId([8; 16])),
        changed(&good, |it| it.ledger = VENUE),
        changed(&good, |it| it.deadline = Stamp(u64::MAX)),
        changed(&good, |it| it.deadline = Stamp(it.deadline.0 - 10_000_001)),
        changed(&good, |it| it.action = trade(101)),
        changed(&good, |it| it.action = trade(0)),
        good,
    ];
    let receipts = home.commit(vec![], commands).receipts;
    let codes: Vec<_> = receipts
        .iter()
        .map(|it| it.outcome.as_ref().map_or_else(Refusal::code, |_| "ok"))
        .collect();
    let expected = "bad_signature wrong_deployment wrong_ledger deadline_too_far deadline_passed past_limit invalid ok";
    assert_eq!(codes.join(" "), expected);
}

#[test]
fn an_operator_command_needs_three_different_operators_of_this_ledger() {
    let (_, mut home) = pair();
    let full = home.sign_operation(Operation::SetOperators { operators: key_set("heirs", HOME) });
    let mut two = full.clone();
    two.cosignatures.pop();
    let unproven = full.clone();
    let full = (0..KEYS).fold(full, |signed, heir| signed.cosign(&key("heirs", HOME, heir)));
    for short in [
        two.clone(),
        two.clone().cosign(&key("operator", HOME, 2)),
        two.cosign(&key("operator", VENUE, 1)),
    ] {
        assert_eq!(home.submit(short), Err(Refusal::QuorumShort { signed: 2 }));
    }
    assert_eq!(home.submit(unproven).unwrap_err().code(), "invalid", "each heir must sign");
    assert_eq!(home.submit(full.clone()), Ok(Done::Accepted));
    assert_eq!(
        home.submit(full),
        Ok(Done::Accepted),
        "a resend outlives the operators who signed it"
    );
    let by_the_old = home.operate(Operation::HandOver { to: ReplicaId(1) });
    assert_eq!(by_the_old, Err(Refusal::QuorumShort { signed: 0 }));
}
