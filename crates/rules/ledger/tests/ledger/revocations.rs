//! An order that the venue lists as revoked has not run, and never does.

use super::*;

fn order(venue: &mut Solo<Puppet>, reduce_only: bool) -> Signed {
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order =
        NewOrder { reduce_only, ..NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind) };
    let trade = Action::Trade { account: None, instructions: vec![Instruction::Place { order }] };
    venue.sign(&SecretKey::from_phrase("alice"), trade)
}

fn revocation(ledger: &mut Solo<Puppet>, orders: &[CommandId]) -> Signed {
    let orders = orders.iter().map(|it| Revocation::of(it.deadline, it.digest)).collect();
    ledger.sign(&SecretKey::from_phrase("stranger"), Action::Revoke { orders })
}

fn listed(venue: &Solo<Puppet>, orders: &[CommandId]) -> Vec<CommandId> {
    match venue.ledger.query(&Query::Revoked { orders: orders.to_vec() }) {
        Ok(View::Revoked(listed)) => listed,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_order_runs_if_it_comes_before_its_revocation_and_is_listed_if_not() {
    let (mut venue, _) = pair();
    let orders = [(); 4].map(|()| order(&mut venue, false));
    let ids = orders.each_ref().map(|it| it.command.id());
    let ([early, late, withheld, other], revocation) = (orders, revocation(&mut venue, &ids[..3]));
    assert_eq!(listed(&venue, &ids), []);

    let receipts = venue.commit(vec![], vec![early.clone(), revocation, late.clone()]).receipts;
    let outcomes = Vec::from_iter(receipts.iter().map(|it| it.outcome.clone()));
    assert_eq!(outcomes, [Ok(Done::Accepted), Ok(Done::Accepted), Err(Refusal::Overloaded)]);
    assert_eq!(listed(&venue, &ids), ids[1..3]);

    venue.now.term += 1;
    restart(&mut venue);
    venue.wait(ids[2].deadline.since(venue.now.stamp));
    let again = venue.commit(vec![], vec![early, late]).receipts;
    assert_eq!(again, [receipts[0].clone(), receipts[2].clone()]);
    assert_eq!(venue.submit(withheld), Err(Refusal::Overloaded));
    assert_eq!(venue.submit(other), Ok(Done::Accepted));
    assert_eq!((venue.ledger.rules().commands_run, &listed(&venue, &ids)[..]), (2, &ids[1..3]));
}

#[test]
fn an_expired_order_is_listed_only_while_the_venue_knows_that_it_did_not_run() {
    let (mut venue, _) = pair();
    let [ran, lost] = [(); 2].map(|()| order(&mut venue, false));
    let ids = [ran.command.id(), lost.command.id()];
    venue.submit(ran).unwrap();
    let mut answers = Vec::from_iter((0..40).map(|_| {
        venue.wait(Span::seconds(1));
        venue.commit(vec![], vec![]);
        listed(&venue, &ids)
    }));
    answers.dedup();
    assert_eq!(answers, [vec![], vec![ids[1]], vec![]]);
    let too_late = revocation(&mut venue, &ids);
    venue.submit(too_late).unwrap();
    assert_eq!(listed(&venue, &ids), []);
}

#[test]
fn an_order_that_may_have_run_in_blocks_that_a_restore_lost_is_not_listed() {
    let (mut venue, _) = pair();
    venue.commit(vec![], vec![]);
    let (backup, ran) = (venue.clone(), order(&mut venue, false));
    venue.submit(ran.clone()).unwrap();
    venue.wait(Span::seconds(11));
    venue.restore(&backup);
    venue.commit(vec![], vec![]);
    assert_eq!(listed(&venue, &[ran.command.id()]), []);
}

#[test]
fn nobody_can_revoke_a_cancel_an_exit_or_a_payout() {
    let ((mut venue, _), alice) = (pair(), SecretKey::from_phrase("alice"));
    let instructions = vec![Instruction::CancelAll { market: None }];
    let payout = Action::Payout { asset: AssetId(0), value: Usd(1), cut_max: Rate::ZERO };
    let commands = [
        venue.sign(&alice, Action::Trade { account: None, instructions }),
        order(&mut venue, true),
        venue.sign(&alice, payout),
    ];
    let revocation = revocation(&mut venue, &commands.each_ref().map(|it| it.command.id()));
    venue.submit(revocation).unwrap();
    assert_eq!(commands.map(|it| venue.submit(it)), [const { Ok(Done::Accepted) }; 3]);
}

#[test]
fn a_revocation_is_refused_whole_if_it_reaches_too_far_or_is_not_at_the_venue() {
    let (mut venue, mut home) = pair();
    let near = order(&mut venue, false).command.id();
    let deadline = venue.now.stamp.after(REVOCATION_LIFE_MAX).after(Span(1));
    let both = revocation(&mut venue, &[near, CommandId { deadline, ..near }]);
    assert_eq!(venue.submit(both).unwrap_err().code(), "invalid");
    assert_eq!(listed(&venue, &[near]), []);
    let astray = revocation(&mut home, &[near]);
    assert_eq!(home.submit(astray), Err(Refusal::WrongLedger));
    assert_eq!(
        home.ledger.query(&Query::Revoked { orders: vec![near] }),
        Err(Refusal::WrongLedger)
    );
}

#[test]
#[should_panic = "a stranger stopped the order"]
fn only_its_signer_can_revoke_an_order() {
    let (mut venue, _) = pair();
    let order = order(&mut venue, false);
    let by_stranger = revocation(&mut venue, &[order.command.id()]);
    _ = venue.submit(by_stranger);
    assert!(venue.submit(order).is_ok(), "a stranger stopped the order");
}

#[test]
fn a_leader_bars_the_orders_and_exits_that_a_cancel_overtook_and_nothing_else() {
    let ((mut venue, _), alice) = (pair(), SecretKey::from_phrase("alice"));
    let instructions = vec![Instruction::CancelAll { market: None }];
    let cancel = venue.sign(&alice, Action::Trade { account: None, instructions });
    let [entry, exit, later] = [false, true, false].map(|it| order(&mut venue, it));
    let name = |signed: &Signed| {
        let Command { signer, request, deadline, .. } = signed.command;
        ShedOrder { request, deadline }.revocation(signer)
    };
    let orders = [&entry, &exit, &cancel].map(name).into();
    venue.run(&fixtures::founder(0).1, Action::Revoke { orders }).unwrap();
    let by_stranger = Action::Revoke { orders: vec![name(&later)] };
    venue.run(&SecretKey::from_phrase("stranger"), by_stranger).unwrap();
    restart(&mut venue);
    let refusals = [entry, exit, cancel, later].map(|it| venue.submit(it).err());
    assert_eq!(refusals, [Some(Refusal::Overloaded), Some(Refusal::Overloaded), None, None]);
}
