//! The binary stream through a gateway: traders, relays, and clients that misbehave.

use client::FeedItem;
use cluster::Process;
use futures::future::try_join_all;
use host::frame::{self, FrameReader, FrameWriter};
use wire::stream::*;

use super::*;

/// A greeted connection to the venue, with nothing in between that retries or reads ahead.
async fn raw(rig: &Rig) -> (FrameReader, FrameWriter) {
    raw_to(rig, VENUE).await
}

pub async fn raw_to(rig: &Rig, ledger: LedgerId) -> (FrameReader, FrameWriter) {
    let socket = tokio::net::TcpStream::connect(rig.cluster.gateway(0).unwrap().stream).await;
    let (mut reader, mut writer) = frame::split(Box::new(socket.unwrap()), ANSWER_BYTES_MAX);
    let request =
        Request::Hello { version: VERSION, deployment: rig.site().deployment().id, ledger };
    writer.send(&encode(&Call { id: 0, request })).await.unwrap();
    assert!(matches!(read(&mut reader).await.response, Response::Welcome { .. }));
    (reader, writer)
}

async fn read(reader: &mut FrameReader) -> Answer {
    let frame = tokio::time::timeout(PATIENCE, reader.next()).await.expect("an answer comes");
    decode(&frame.unwrap().unwrap()).unwrap()
}

#[tokio::test]
async fn a_trader_behind_a_gateway_loses_nothing_when_the_leaders_die() {
    let (rig, _) = open().await;
    rig.margined("alice", 10_000).await;
    rig.funded("alice", 200).await;
    let client = through_gateway(&rig);
    let alice = client.trader(SecretKey::from_phrase("alice"));
    let mut feed = client.venue().feed(Topic::Collateral { account: alice.key() });
    assert!(matches!(feed.next().await, Ok(FeedItem::Snapshot { sequence: 0, .. })));

    let leaders = [rig.leader_first(VENUE).await[0], rig.leader_first(SALTMARSH).await[0]];
    let locks = try_join_all((0..200).map(async |count| {
        alice.lock(SALT, Amount::whole(1), DAY).await.inspect(|_| {
            if count == 0 {
                rig.cluster.kill_all(leaders);
            }
        })
    }));
    assert_eq!(locks.await.unwrap().len(), 200);
    let mut locked = 0;
    while locked < 200 {
        let FeedItem::Update { events, .. } = feed.next().await.unwrap() else { panic!("a gap") };
        locked += events
            .iter()
            .filter(|it| matches!(it, Event::Claim { change: ClaimChange::Locked, .. }))
            .count();
    }
    assert_eq!(
        (locked, claimed(&alice).await, free(&alice).await),
        (200, Amount::whole(10_200), Amount::ZERO)
    );
    assert_eq!(client.venue().records(0).next().await.unwrap().effects.previous, 0);
    rig.finish().await;
}

#[tokio::test]
async fn relays_behind_a_gateway_carry_a_link_and_share_their_deliveries() {
    let (rig, web) = open().await;
    rig.cluster.kill(RELAY);
    let alice = rig.funded("alice", 100).await;
    let lien = alice.lock(SALT, Amount::whole(100), DAY).await.unwrap().id;
    for relay in (1..=3).map(Process::Relay) {
        rig.cluster
            .set_arguments(relay, ["--gateway".to_owned(), rig.cluster.gateway(0).unwrap().stream]);
        rig.cluster.start(relay).unwrap();
    }
    becomes(Amount::whole(100), || claimed(&alice)).await;
    becomes(true, async || web.metric("shared_proofs_total").await > 0.0).await;

    rig.cluster.kill_all([rig.leader_first(VENUE).await[0], rig.leader_first(SALTMARSH).await[0]]);
    for released in 1..=5 {
        persist(|| alice.release(lien, Some(Amount::whole(1)))).await.unwrap();
        becomes(Amount::whole(released), || free(&alice)).await;
    }
    rig.finish().await;
}

#[tokio::test]
async fn bad_signatures_never_reach_the_leader_and_slow_only_their_sender() {
    let (rig, web) = open().await;
    rig.margined("alice", 10_000).await;
    let (mut reader, mut writer) = raw(&rig).await;
    let cancel = Action::Trade {
        account: None,
        instructions: vec![Instruction::CancelAll { market: None }],
    };
    let mut forged =
        rig.ledger(VENUE).sign(&SecretKey::from_phrase("mallory"), cancel).await.unwrap();
    forged.command.signer = SecretKey::from_phrase("alice").public();
    writer.queue(&[&1_u64.to_le_bytes()[..], b"\xff junk"].concat());
    for id in 2..=50_000 {
        writer.queue(&encode(&Call { id, request: Request::Submit(forged.clone()) }));
    }
    let flood = tokio::spawn(async move { writer.flush().await });
    assert!(matches!(
        read(&mut reader).await,
        Answer { id: 1, response: Response::Refused(Refusal::Malformed { .. }) }
    ));
    assert_eq!(read(&mut reader).await.response, Response::Refused(Refusal::BadSignature));

    let alice = through_gateway(&rig).trader(SecretKey::from_phrase("alice"));
    try_join_all((0..50).map(|_| persist(|| alice.place(limit(Side::Buy, 1, 99))))).await.unwrap();
    assert_eq!(alice.account().await.unwrap().orders.len(), 50);
    assert!(web.metric("junk_total").await < 10_000.0, "the flood is held back");
    assert!(web.metric("command_seconds_count").await < 1_000.0, "and none of it is forwarded");
    flood.abort();
    rig.finish().await;
}

#[tokio::test]
async fn a_reader_that_stops_delays_nobody_and_later_carries_on_without_a_gap() {
    let (rig, web) = open().await;
    let alice = rig.margined("alice", 1_000_000).await.0;
    let topic = Topic::Account { account: alice.key() };
    let (mut stopped, mut writer) = raw(&rig).await;
    for id in 0..100 {
        writer.queue(&encode(&Call { id, request: Request::Subscribe { topic, resume: None } }));
    }
    writer.flush().await.unwrap();
    for _ in 0..100 {
        assert!(matches!(
            read(&mut stopped).await.response,
            Response::Snapshot { sequence: 0, .. }
        ));
    }
    let mut feed = through_gateway(&rig).venue().feed(topic);
    feed.next().await.unwrap();

    // Two megabytes of events, which is twice what a topic keeps and is sent 100 times over.
    let mut instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 99) }; 99];
    instructions.push(Instruction::CancelAll { market: None });
    for _ in 0..160 {
        persist(|| alice.trade(instructions.clone())).await.unwrap();
    }
    let order = persist(|| alice.place(limit(Side::Buy, 5, 98))).await.unwrap().order;
    let is_last =
        |events: &[Event]| matches!(events, [Event::Order { order: open, .. }] if open.id == order);
    let has_last = |view: &View| matches!(view, View::Account(it) if it.orders.iter().any(|open| open.id == order));
    loop {
        match tokio::time::timeout(PATIENCE, feed.next()).await.expect("it comes").unwrap() {
            FeedItem::Update { events, .. } if is_last(&events) => break,
            FeedItem::Snapshot { view, .. } if has_last(&view) => break,
            _ => {}
        }
    }

    let (mut expected, mut snapshots, mut caught_up) = (1, 0, false);
    while !caught_up {
        let Answer { id: 0, response } = read(&mut stopped).await else { continue };
        let sequence;
        (sequence, caught_up) = match response {
            Response::Update { sequence, events, .. } => (sequence, is_last(&events)),
            Response::Snapshot { sequence, view: view @ View::Account(_), .. } => {
                snapshots += 1;
                (sequence, has_last(&view))
            }
            other => panic!("{other:?}"),
        };
        assert_eq!(sequence, expected);
        expected += 1;
    }
    assert!(snapshots > 0, "what it missed was not kept for it");
    assert_eq!(web.metric("topics").await, 1.0);
    rig.finish().await;
}

#[tokio::test]
async fn one_connection_cannot_take_every_stream() {
    let (rig, _) = open().await;
    let (mut reader, mut writer) = raw(&rig).await;
    for id in 1..=5 {
        writer.queue(&encode(&Call { id, request: Request::Records { after: u64::MAX } }));
    }
    writer.flush().await.unwrap();
    let refusal = Refusal::PastLimit { what: "streams".into(), limit: 4 };
    assert_eq!(read(&mut reader).await, Answer { id: 5, response: Response::Refused(refusal) });
    rig.finish().await;
}

#[tokio::test]
async fn questions_about_outcomes_that_nobody_answers_do_not_stop_a_connection_being_read() {
    let (rig, _) = open().await;
    let action = Action::DeadMansSwitch { account: None, after: None };
    let venue = through_gateway(&rig).venue().clone();
    let command = venue.sign(&SecretKey::from_phrase("alice"), action).await.unwrap().command.id();
    let (mut reader, mut writer) = raw(&rig).await;
    rig.cluster.kill_all(rig.leader_first(VENUE).await);
    let excess = gateway::limits::CONNECTION_OUTCOMES_MAX as u64 + 1;
    for id in 1..=excess {
        writer
            .queue(&encode(&Call { id, request: Request::Outcome { command, replicas: vec![] } }));
    }
    writer.flush().await.unwrap();
    let response = Response::Refused(Refusal::Overloaded);
    assert_eq!(read(&mut reader).await, Answer { id: excess, response });
}

#[tokio::test]
async fn strangers_who_deliver_nothing_leave_room_for_a_relay() {
    let (rig, _) = open().await;
    let ask_for_cursor = async || {
        let (mut reader, mut writer) = raw(&rig).await;
        let request = Request::Cursor { source: SALTMARSH, lane: 0 };
        writer.send(&encode(&Call { id: 1, request })).await.unwrap();
        (read(&mut reader).await.response, reader, writer)
    };
    let overloaded = Response::Refused(Refusal::Overloaded);
    let strangers = (0..gateway::limits::RELAY_CONNECTIONS_MAX).map(|_| ask_for_cursor());
    let strangers = futures::future::join_all(strangers).await;
    assert!(strangers.iter().any(|(answer, ..)| *answer != overloaded));
    let (answer, ..) = ask_for_cursor().await;
    rig.finish().await;
    assert!(matches!(answer, Response::Cursor(_)), "the relay was shut out: {answer:?}");
}

#[tokio::test]
async fn strangers_who_ask_for_proofs_that_never_come_leave_room_for_a_relay_that_is_behind() {
    let (rig, _) = open().await;
    let (alice, lien) = rig.margined("alice", 100).await;
    alice.release(lien, None).await.unwrap();
    becomes(Amount::whole(100), || free(&alice)).await;
    let lane = Message::Drop { lien, amount: Amount::ZERO }.lane();
    let ask_for_proofs = async |from, streams| {
        let (mut reader, mut writer) = raw(&rig).await;
        for id in 1..=streams {
            let request = Request::Proofs { destination: SALTMARSH, lane, from };
            writer.queue(&encode(&Call { id, request }));
        }
        writer.send(&encode(&Call { id: 9, request: Request::Mark })).await.unwrap();
        let first = read(&mut reader).await;
        (
            if first.id == 9 && streams == 1 { read(&mut reader).await } else { first },
            reader,
            writer,
        )
    };
    let strangers = (0..gateway::limits::RELAY_CONNECTIONS_MAX / 4)
        .map(|_| ask_for_proofs(Cursor { epoch: 77, applied: 0 }, 4));
    let _strangers = futures::future::join_all(strangers).await;
    // A busy machine may be too slow for one attempt, but never has a reason to say `overloaded`.
    let is_served = async || {
        let (Answer { response, .. }, ..) = ask_for_proofs(Cursor::default(), 1).await;
        assert_ne!(response, Response::Refused(Refusal::Overloaded), "the relay was shut out");
        matches!(response, Response::Proof(proof) if proof.run.start == 0)
    };
    becomes(true, is_served).await;
    rig.finish().await;
}

#[tokio::test]
async fn so_do_strangers_who_ask_again_each_time_that_they_are_refused() {
    let (rig, _) = open().await;
    let (alice, lien) = rig.margined("alice", 100).await;
    alice.release(lien, None).await.unwrap();
    becomes(Amount::whole(100), || free(&alice)).await;
    let lane = Message::Drop { lien, amount: Amount::ZERO }.lane();
    let call = move |id, from| {
        encode(&Call { id, request: Request::Proofs { destination: SALTMARSH, lane, from } })
    };
    let (mut strangers, never) = (tokio::task::JoinSet::new(), Cursor { epoch: 77, applied: 0 });
    for _ in 0..300 {
        let (mut reader, mut writer) = raw(&rig).await;
        (1..=4).for_each(|id| writer.queue(&call(id, never)));
        writer.flush().await.unwrap();
        strangers.spawn(async move {
            while let Ok(Some(frame)) = reader.next().await {
                let Answer { id, .. } = decode(&frame).unwrap();
                _ = writer.send(&call(id, never)).await;
            }
        });
        // Spread out, so that they are never all refused at once.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
    let is_served = async |turn| {
        tokio::time::sleep(std::time::Duration::from_millis(100) * turn).await;
        let (mut reader, mut writer) = raw(&rig).await;
        writer.send(&call(1, Cursor::default())).await.unwrap();
        // Behind the strangers it would wait for nine seconds.
        let soon = tokio::time::timeout(std::time::Duration::from_secs(4), read(&mut reader)).await;
        soon.is_ok_and(|it| matches!(it.response, Response::Proof(proof) if proof.run.start == 0))
    };
    becomes(vec![true; 20], || futures::future::join_all((0..20).map(is_served))).await;
    drop(strangers);
    rig.finish().await;
}

#[tokio::test]
async fn one_address_that_has_filled_a_gateway_leaves_room_for_another() {
    use tokio::io::AsyncReadExt;

    let host = host::Host::real();
    let listener = host.net.listen("127.0.0.1:0").await.unwrap();
    let address = listener.address().parse().unwrap();
    // Half of these files are for clients.
    let gateway = gateway::Gateway::new(host, fixtures::deployment(1), 16);
    let greet_and_hold = |mut stream: host::Stream, _| async move {
        tokio::io::AsyncWriteExt::write_u8(&mut stream, 1).await?;
        stream.read_u8().await.map(drop)
    };
    tokio::spawn(async move { gateway.accept(listener, greet_and_hold).await });
    let connect = async |from: &str| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(from.parse().unwrap()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        let greeting = tokio::time::timeout(PATIENCE, stream.read_u8()).await.ok()?;
        greeting.ok().map(|_| stream)
    };
    let mut flood = vec![];
    for _ in 0..8 {
        flood.extend(connect("127.0.0.1:0").await);
    }
    let relay = connect("127.0.0.2:0").await;
    assert!(relay.is_some(), "the relay was shut out");
    assert_eq!(flood.len(), 7);
    let is_open = |it: &tokio::net::TcpStream| it.try_read(&mut [0]).is_err();
    assert!(flood.iter().all(is_open), "an open connection was ended");
}

#[tokio::test]
async fn a_set_of_feeds_may_be_larger_than_one_connection_takes() {
    let (rig, _web) = open().await;
    let alice = rig.margined("alice", 10_000).await.0;
    let (mut feeds, last) = (through_gateway(&rig).venue().feeds(), 4_200);
    for tag in 0..last {
        feeds.add(tag, Topic::Account { account: Key(Hash::of(&[&tag.to_le_bytes()]).0) });
    }
    feeds.add(last, Topic::Account { account: alice.key() });
    let mut started = vec![];
    for _ in 0..=last {
        let (tag, item) = feeds.next().await;
        assert!(matches!(item, Ok(client::FeedItem::Snapshot { .. })), "{tag}: {item:?}");
        started.push(tag);
    }
    started.sort_unstable();
    assert!(started.into_iter().eq(0..=last));

    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    let (tag, item) = feeds.next().await;
    assert!(matches!(item, Ok(client::FeedItem::Update { sequence: 1, .. })), "{item:?}");
    assert_eq!(tag, last);
    rig.finish().await;
}

#[tokio::test]
async fn no_cancel_overtakes_its_order_at_a_new_gateway_or_in_an_election() {
    let (rig, _web) = open().await;
    let alice = rig.margined("alice", 100_000).await.0;
    let (key, (mut reader, mut writer)) = (SecretKey::from_phrase("alice"), raw(&rig).await);
    for is_in_election in [false, true] {
        let mut sent = 0;
        for name in (0..50).map(|it| ClientOrderId([it; 16])) {
            let order = NewOrder { client_id: Some(name), ..limit(Side::Buy, 1, 99) };
            let cancel = Instruction::Cancel { order: OrderRef::ClientId(name) };
            for instruction in [Instruction::Place { order }, cancel] {
                let action = Action::Trade { account: None, instructions: vec![instruction] };
                let request = Request::Submit(rig.ledger(VENUE).sign(&key, action).await.unwrap());
                sent += 1;
                writer
                    .queue(&encode(&Call { id: sent + 100 * u64::from(is_in_election), request }));
            }
        }
        if is_in_election {
            rig.cluster.kill(rig.leader_first(VENUE).await[0]);
        }
        writer.flush().await.unwrap();
        for _ in 0..sent {
            assert!(matches!(read(&mut reader).await.response, Response::Receipt(_)));
        }
        assert_eq!(alice.account().await.unwrap().orders, []);
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_program_of_another_version_is_told_what_to_upgrade() {
    let (rig, _web) = open().await;
    let deployment = rig.site().deployment();
    let replica = deployment.ledgers[0].replicas[0].client_address.to_string();
    for address in [replica, rig.cluster.gateway(0).unwrap().stream] {
        for (version, step) in [(2, "0.2.0 or older; upgrade it"), (4, "upgrade the server")] {
            let socket = tokio::net::TcpStream::connect(&address).await.unwrap();
            let (mut reader, mut writer) = frame::split(Box::new(socket), ANSWER_BYTES_MAX);
            let request = Request::Hello { version, deployment: deployment.id, ledger: VENUE };
            writer.send(&encode(&Call { id: 0, request })).await.unwrap();
            let answer = read(&mut reader).await.response;
            assert!(
                matches!(&answer, Response::Refused(why) if why.to_string().contains(step)),
                "{answer:?}"
            );
        }
    }
}
