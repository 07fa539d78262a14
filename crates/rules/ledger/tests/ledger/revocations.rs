//! An order that the venue lists as revoked has not run, and never does.

use super::*;

fn order(venue: &mut Solo<Puppet>, reduce_only: bool) -> Signed {
    let kind = OrderKind::Limit { price: Price::whole(100) };
    let order =
        NewOrder { reduce_only, ..NewOrder::new(MarketId(0), Side::Buy, Size::whole(1), kind) };
    let trade = Action::Trade { account: None, instructions: vec![Instruction::Place { order }] };
    let alice = SecretKey::from_phrase("alice");
    fixtures::revocable(venue.sign(&alice, trade), &alice)
}

fn revocation(ledger: &mut Solo<Puppet>, orders: &[CommandId]) -> Signed {
    let orders = orders.iter().map(fixtures::secret_of).collect();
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
fn only_its_signer_can_revoke_an_order() {
    let (mut venue, _) = pair();
    let order = order(&mut venue, false);
    let CommandId { request, deadline, digest, .. } = order.command.id();
    let orders = vec![Revocation::of(deadline, digest), Revocation::by_request(deadline, request)];
    venue.run(&SecretKey::from_phrase("stranger"), Action::Revoke { orders }).unwrap();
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
        let any = ShedOrder { request, deadline, names: vec![] };
        ShedOrder::of(&signed.command).unwrap_or(any).revocation(signer)
    };
    let orders = [&entry, &exit, &cancel].map(name).into();
    venue.run(&fixtures::founder(0).1, Action::Revoke { orders }).unwrap();
    let by_stranger = Action::Revoke { orders: vec![name(&later)] };
    venue.run(&SecretKey::from_phrase("stranger"), by_stranger).unwrap();
    restart(&mut venue);
    let refusals = [entry, exit, cancel, later].map(|it| venue.submit(it).err());
    assert_eq!(refusals, [Some(Refusal::Overloaded), Some(Refusal::Overloaded), None, None]);
}

#[test]
fn a_replaced_leader_bars_orders_in_its_last_blocks_and_not_later() {
    let (mut venue, _) = pair();
    let identity = SecretKey::from_phrase("successor").public();
    let with = ReplicaInfo { identity, generation: 1, ..venue.ledger.replicas()[0].clone() };
    venue.operate(Operation::ReplaceReplica { replica: ReplicaId(0), with }).unwrap();
    restart(&mut venue);
    let refusals = [Span::seconds(1), DEADLINE_MAX].map(|wait| {
        venue.wait(wait);
        let entry = order(&mut venue, false);
        let orders = vec![ShedOrder::of(&entry.command).unwrap().revocation(entry.command.signer)];
        venue.run(&fixtures::founder(0).1, Action::Revoke { orders }).unwrap();
        venue.submit(entry).err()
    });
    assert_eq!(refusals, [Some(Refusal::Overloaded), None]);
}

#[test]
fn a_strangers_revocations_leave_room_for_a_traders() {
    let (mut venue, _) = pair();
    let id = order(&mut venue, false).command.id();
    let made_up = |it: u64| OrderSecret(it.to_le_bytes()).revocation(id.deadline.after(Span(1)));
    for orders in Vec::from_iter((0..154_000).map(made_up)).chunks(REVOCATIONS_MAX) {
        _ = venue
            .run(&SecretKey::from_phrase("stranger"), Action::Revoke { orders: orders.into() });
    }
    let own = Action::Revoke { orders: vec![fixtures::secret_of(&id)] };
    assert!(venue.run(&SecretKey::from_phrase("alice"), own).is_ok(), "the stranger left no room");
}
