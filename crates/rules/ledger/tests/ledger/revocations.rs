//! Logs of version 5 revoked orders one by one, and replay as they ran.

use super::*;

fn pair() -> (Solo<Puppet>, Solo<Puppet>) {
    let (mut venue, mut home) = super::pair();
    (venue.version, home.version) = (Version::V5, Version::V5);
    (venue, home)
}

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

/// How a leader named an order that a cancel had overtaken. A close had a name for each of its `scopes`.
fn name_of_shed(order: &Signed, scopes: &[&[u8]]) -> Revocation {
    let Command { signer, request, deadline, .. } = order.command;
    let name = |scope: &&[u8]| OrderName(*Hash::of(&[&signer.0, scope]).0.first_chunk().unwrap());
    let mut names = Vec::from_iter(scopes.iter().map(name));
    names.sort();
    Revocation::of(
        deadline,
        Hash::of(&[&signer.0, &encode(&ShedOrder { request, deadline, names })]),
    )
}

#[test]
fn an_order_runs_only_if_it_comes_before_its_revocation_even_under_the_next_version() {
    let (mut venue, _) = pair();
    let orders = [(); 4].map(|()| order(&mut venue, false));
    let ids = orders.each_ref().map(|it| it.command.id());
    let ([early, late, withheld, other], revoke) = (orders, revocation(&mut venue, &ids[..3]));
    let receipts = venue.commit(vec![], vec![early.clone(), revoke, late.clone()]).receipts;
    let outcomes = Vec::from_iter(receipts.iter().map(|it| it.outcome.clone()));
    assert_eq!(outcomes, [Ok(Done::Accepted), Ok(Done::Accepted), Err(Refusal::Overloaded)]);

    (venue.now.term, venue.version) = (2, Version::V6);
    let revoke = revocation(&mut venue, &ids[3..]);
    assert_eq!(venue.submit(revoke), Err(Refusal::no_revoking()));
    restart(&mut venue);
    venue.wait(ids[2].deadline.since(venue.now.stamp));
    let again = venue.commit(vec![], vec![early, late]).receipts;
    assert_eq!(again, [receipts[0].clone(), receipts[2].clone()]);
    assert_eq!(venue.submit(withheld), Err(Refusal::Overloaded));
    assert_eq!(venue.submit(other), Ok(Done::Accepted));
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
    let order = order(&mut venue, false);
    let (near, deadline) = (order.command.id(), venue.now.stamp.after(Span(12_000_001)));
    let both = revocation(&mut venue, &[near, CommandId { deadline, ..near }]);
    assert_eq!(venue.submit(both).unwrap_err().code(), "invalid");
    assert_eq!(venue.submit(order), Ok(Done::Accepted));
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
    let (name, market) = (|it| name_of_shed(it, &[]), encode(&(1_u8, MarketId(0))));
    let orders = vec![name(&entry), name_of_shed(&exit, &[&[0], &market]), name(&cancel)];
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
        let orders = vec![name_of_shed(&entry, &[])];
        venue.run(&fixtures::founder(0).1, Action::Revoke { orders }).unwrap();
        venue.submit(entry).err()
    });
    assert_eq!(refusals, [Some(Refusal::Overloaded), None]);
}

#[test]
fn a_strangers_revocations_leave_room_for_a_traders() {
    let (mut venue, _) = pair();
    let id = order(&mut venue, false).command.id();
    let made_up = |it: u64| Revocation {
        deadline: id.deadline.after(Span(1)),
        digest: DigestPrefix(it.to_le_bytes()),
    };
    for orders in Vec::from_iter((0..154_000).map(made_up)).chunks(REVOCATIONS_MAX) {
        _ = venue
            .run(&SecretKey::from_phrase("stranger"), Action::Revoke { orders: orders.into() });
    }
    let own = Action::Revoke { orders: vec![fixtures::secret_of(&id)] };
    assert!(venue.run(&SecretKey::from_phrase("alice"), own).is_ok(), "the stranger left no room");
}
