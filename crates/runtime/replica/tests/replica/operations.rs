//! Handing over, replacing, stopping, healing and watching replicas.

use std::io;
use std::sync::Arc;

use client::Client;
use fixtures::{deployment, key, key_set};
use futures::future::BoxFuture;
use host::simulated::World;
use host::{Host, Listener, Net, Stream};
use tidewater_replica::Options;
use wire::stream::{Consistency, Request, Response};
use wire::*;

use crate::group::{Group, Seat};
use crate::held::Held;
use crate::notebook::{CURSED, add, counter};
use crate::{HOME, VENUE, alice, pass, until};

#[tokio::test(start_paused = true)]
async fn the_operators_move_the_leadership() {
    let group = Group::home().await;
    let [_, _, chosen, ..] = group.ranks().await;
    let outcome = group.operate(Operation::HandOver { to: ReplicaId(chosen as u8) }).await;
    assert_eq!(outcome, Ok(Done::Accepted));
    until("the chosen one leads", async || (group.leader().await == chosen).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_stopped_hands_over_first_and_can_start_again_at_once() {
    let mut group = Group::home().await;
    let [leader, other, ..] = group.ranks().await;
    let term = group.serving(other).await.term;
    let (task, stop) = group.seats[leader].running.take().unwrap();
    stop.send(()).unwrap();
    task.await.unwrap().unwrap();
    assert_eq!(group.status(other).await.unwrap().term, term + 1);
    group.seats[leader].machine.kill();
    group.seats[leader].start();
    assert_eq!(group.serving(leader).await.role, Role::Follower);
}

/// Gives a seat to a new machine, and returns the operation that did.
pub async fn replace(group: &mut Group, place: usize) -> Operation {
    let name = format!("new{}-{place}", group.client.id());
    let identity = SecretKey::from_phrase(&name);
    let [peer_address, client_address, metrics_address] =
        [1, 2, 3].map(|port| format!("{name}:{port}"));
    let with = ReplicaInfo {
        identity: identity.public(),
        peer_address,
        client_address,
        metrics_address,
        generation: 1,
    };
    let replace = Operation::ReplaceReplica { replica: ReplicaId(place as u8), with: with.clone() };
    assert_eq!(group.operate(replace.clone()).await, Ok(Done::Accepted));
    let (old, _keep_running) = group.seats[place].running.take().unwrap();
    assert_eq!(old.await.unwrap().unwrap_err().code(), "replaced");

    for seat in &mut group.seats {
        let listed =
            &mut Arc::make_mut(&mut seat.config.deployment).ledgers[seat.config.ledger.index()];
        listed.replicas[place] = with.clone();
    }
    let seat = &mut group.seats[place];
    (seat.config.identity, seat.machine) = (identity, group.world.machine(&name));
    seat.start();
    group.serving(place).await;
    replace
}

/// Gives the operators the current deployment file, which they need while no linked ledger has a majority.
fn refresh_file(group: &mut Group) {
    let client = Client::new(group.host.clone(), group.seats[4].config.deployment.clone());
    group.client = client.ledger(group.client.id()).unwrap().clone();
}

#[tokio::test(start_paused = true)]
async fn a_replica_is_replaced_on_a_new_address_and_the_old_one_stops() {
    let (mut group, me) = (Group::home().await, alice().public());
    group.run(&alice(), add(me, 3)).await;
    let [_, place, ..] = group.ranks().await;
    let operation = replace(&mut group, place).await;
    let again = group.operate(operation).await;
    assert_eq!(again, Err(Refusal::invalid("the generation must be above 1")));
    assert_eq!(group.read(place, me, Consistency::Linearizable).await, Ok(counter(3)));
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_file_lists_only_replaced_replicas_asks_a_linked_ledger() {
    let (mut home, me) = (Group::home().await, alice().public());
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    home.run(&alice(), add(me, 3)).await;
    for seat in 0..KEYS {
        home.seats[seat].ring.0.lock().unwrap().push(key("second", HOME, seat));
    }
    let rotation = Operation::RotateKeys { keys: key_set("second", HOME) };
    assert_eq!(home.operate(rotation).await, Ok(Done::Accepted));
    for seat in 0..KEYS {
        replace(&mut home, seat).await;
    }
    let latecomer = Client::new(home.world.machine("latecomer").start(), deployment(1));
    let query = Query::Holdings { owner: me };
    let read = latecomer.ledger(HOME).unwrap().query(query, Consistency::Linearizable).await;
    assert_eq!(read.unwrap().value, counter(3));
}

#[tokio::test(start_paused = true)]
async fn a_gateways_client_with_the_founding_file_follows_every_replacement() {
    let (mut home, me) = (Group::home().await, alice().public());
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    let (_machine, gateway) = crate::feeds::backlogs::start_gateway(&home).await;
    let connect = |world: &host::simulated::World, name| {
        let mut file = deployment(1);
        let replicas = file.ledgers.iter_mut().flat_map(|it| &mut it.replicas);
        replicas.for_each(|it| it.client_address = "nowhere:2".into());
        let options = client::Options { gateway: Some(gateway.clone()), ..Default::default() };
        Client::with_options(world.machine(name).start(), file, options).ledgers()[1].clone()
    };
    let count = async |ledger: &client::Ledger| {
        ledger.execute(&alice(), add(me, 1)).await.unwrap();
        ledger.query(Query::Holdings { owner: me }, Consistency::Linearizable).await.unwrap().value
    };
    let early = connect(&home.world, "early");
    assert_eq!(count(&early).await, counter(1));
    for seat in 0..KEYS {
        replace(&mut home, seat).await;
        assert_eq!(count(&early).await, counter(2 + seat as u64));
    }
    assert_eq!(count(&connect(&home.world, "late")).await, counter(7));
}

/// A known issue: a liar with retired keys could give the same answers as those two.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the ledger was not found: Unreachable")]
async fn a_client_finds_a_ledger_through_one_listed_replica_of_it_and_one_of_a_linked_ledger() {
    let mut home = Group::home().await;
    let mut venue = Group::start(&home.world, VENUE, Options::default()).await;
    for group in [&mut home, &mut venue] {
        for seat in 0..KEYS - 1 {
            replace(group, seat).await;
            refresh_file(group);
        }
    }
    let latecomer = Client::new(home.world.machine("latecomer").start(), deployment(1));
    let read = latecomer.ledger(HOME).unwrap().query(Query::Ledger, Consistency::Linearizable);
    read.await.expect("the ledger was not found");
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_was_away_finds_its_new_peers_with_a_good_or_a_damaged_snapshot() {
    for is_damaged in [false, true] {
        let mut home = Group::home().await;
        let _venue = Group::start(&home.world, VENUE, Options::default()).await;
        home.seats[0].power_off();
        for seat in 1..KEYS {
            replace(&mut home, seat).await;
        }
        let founder = &mut home.seats[0];
        if is_damaged {
            founder.machine.flip_bit("data/snapshot".as_ref(), 1_000);
        }
        founder.config.deployment = Arc::new(deployment(1));
        founder.start();
        home.serving(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_founder_gets_past_three_replaced_replicas_that_still_run() {
    let mut home = Group::home().await;
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    let copy = |it: &Seat| {
        let (machine, config, ring) = (it.machine.clone(), it.config.clone(), it.ring.clone());
        (machine.disk_image(), Seat { machine, config, ring, running: None })
    };
    let mut replaced = Vec::from_iter(home.seats[1..4].iter().map(copy));
    for seat in 1..KEYS {
        replace(&mut home, seat).await;
    }
    let founder = &mut home.seats[0];
    founder.kill();
    founder.machine.restore_disk(&Default::default());
    founder.config.deployment = Arc::new(deployment(1));
    // With these disks, they do not know that they have been replaced.
    for (disk, seat) in &mut replaced {
        seat.power_off();
        seat.machine.restore_disk(disk);
        seat.start();
    }
    founder.start();
    home.serving(0).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_founder_finds_its_new_peers_after_losing_its_disk() {
    let mut home = Group::home().await;
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    for seat in 1..KEYS {
        replace(&mut home, seat).await;
    }
    let founder = &mut home.seats[0];
    founder.kill();
    founder.machine.restore_disk(&Default::default());
    founder.config.deployment = Arc::new(deployment(1));
    founder.start();
    home.serving(0).await;
}

#[tokio::test(start_paused = true)]
async fn an_empty_replica_that_knows_one_signer_rejoins_though_no_linked_ledger_answers() {
    let (home, _second) = wipe_a_founder_that_two_listed_replicas_answer(deployment(1)).await;
    home.serving(0).await;
    assert_eq!(home.read(0, alice().public(), Consistency::Linearizable).await, Ok(counter(3)));
}

#[tokio::test(start_paused = true)]
async fn an_empty_replica_takes_no_peers_word_for_who_signed_a_snapshot() {
    // To a replica that knows other operators, true replacements look as made-up ones would.
    let mut file = deployment(1);
    file.ledgers[HOME.index()].operators = key_set("other", HOME);
    let (home, _second) = wipe_a_founder_that_two_listed_replicas_answer(file).await;
    pass(30_000).await;
    assert_eq!(home.status(0).await.unwrap().executed.number, 0);
}

/// A known issue: one peer could be a replaced machine, so its word is not enough.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waits for a second peer")]
async fn an_empty_replica_rejoins_although_only_one_listed_peer_answers() {
    let home = wipe_a_founder_after_three_replacements(deployment(1)).await;
    pass(30_000).await;
    assert!(home.status(0).await.unwrap().executed.number > 0, "it waits for a second peer");
}

/// A known issue: version 2 kept no signed change of operators, so the file's are not the signers.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waits for a newer file")]
async fn an_empty_replica_rejoins_alone_although_version_2_replaced_the_operators() {
    let mut file = deployment(1);
    file.ledgers[HOME.index()].operators = key_set("replaced under version 2", HOME);
    let (home, _second) = wipe_a_founder_that_two_listed_replicas_answer(file).await;
    pass(30_000).await;
    assert!(home.status(0).await.unwrap().executed.number > 0, "it waits for a newer file");
}

/// A network on which this address is reached through another.
struct Bridged(Arc<dyn Net>, &'static str, Arc<dyn Net>);

impl Net for Bridged {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        if address == self.1 { &self.2 } else { &self.0 }.connect(address)
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

/// Restarts the first replica of `group`, which then finds `address` in the world of `other`.
fn bridge_founder(group: &mut Group, address: &'static str, other: &Group) {
    let founder = &mut group.seats[0];
    founder.kill();
    let host = founder.machine.start();
    let net = Arc::new(Bridged(host.net, address, other.host.net.clone()));
    founder.start_on(Host { net, ..host });
}

/// The second to answer is a founder that has not heard of the replacements.
async fn wipe_a_founder_that_two_listed_replicas_answer(file: Deployment) -> (Group, Group) {
    let unaware = Group::home().await;
    let mut home = wipe_a_founder_after_three_replacements(file).await;
    bridge_founder(&mut home, "ledger1-2:2", &unaware);
    (home, unaware)
}

fn secrets(name: &str) -> [SecretKey; KEYS] {
    std::array::from_fn(|index| key(name, HOME, index))
}

/// The last three of the `old` operators sign, and so does each newcomer.
async fn set_operators(group: &Group, old: &[SecretKey; KEYS], new: &[SecretKey; KEYS]) {
    let operators = KeySet(new.each_ref().map(SecretKey::public));
    let action = group.client.propose(Operation::SetOperators { operators }).await.unwrap();
    let newcomers = new.iter().filter(|it| old.iter().all(|old| old.public() != it.public()));
    let first = group.sign(&old[2], action).await;
    let signed = old[3..].iter().chain(newcomers).fold(first, |it, signer| it.cosign(signer));
    assert_eq!(group.client.submit(signed).await.unwrap().outcome, Ok(Done::Accepted));
}

/// The true ledger has replaced its operators. With their old keys, the replica in seat 4 has made up
/// another history, in which it holds three more seats. An empty founder can reach `true_address`.
async fn assert_retired_operators_seat_nobody(true_address: &'static str, file: Deployment) {
    let truth = Group::home().await;
    set_operators(&truth, &secrets("operator"), &secrets("heirs")).await;

    let mut made_up = wipe_a_founder_after_three_replacements(file).await;
    bridge_founder(&mut made_up, true_address, &truth);
    pass(30_000).await;
    assert_eq!(made_up.status(0).await.unwrap().executed.number, 0, "it took the made-up state");
}

#[tokio::test(start_paused = true)]
async fn one_true_replica_keeps_retired_operators_from_misleading_an_empty_one() {
    assert_retired_operators_seat_nobody("ledger1-2:2", deployment(1)).await;
}

#[tokio::test(start_paused = true)]
async fn retired_operators_mislead_no_empty_replica_that_only_a_liar_answers() {
    assert_retired_operators_seat_nobody("nowhere:2", deployment(1)).await;
}

#[tokio::test(start_paused = true)]
async fn retired_operators_mislead_no_empty_replica_whose_file_was_refreshed() {
    let mut file = deployment(1);
    file.later_operators.insert(file.ledgers[HOME.index()].name.clone(), key_set("heirs", HOME));
    let (made_up, _second) = wipe_a_founder_that_two_listed_replicas_answer(file).await;
    pass(30_000).await;
    assert_eq!(made_up.status(0).await.unwrap().executed.number, 0, "it took the made-up state");
}

/// A known limit: nothing that it hears differs from what follows three true replacements.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it took the made-up state")]
async fn retired_operators_mislead_no_empty_replica_that_two_outdated_replicas_answer() {
    let truth = Group::home().await;
    set_operators(&truth, &secrets("operator"), &secrets("heirs")).await;
    let (made_up, _second) = wipe_a_founder_that_two_listed_replicas_answer(deployment(1)).await;
    pass(30_000).await;
    assert_eq!(made_up.status(0).await.unwrap().executed.number, 0, "it took the made-up state");
}

#[tokio::test(start_paused = true)]
async fn an_empty_replica_follows_the_operators_that_a_refresh_recorded() {
    let mut file = deployment(1);
    let home = &mut file.ledgers[HOME.index()];
    let present = std::mem::replace(&mut home.operators, key_set("retired", HOME));
    file.later_operators.insert(home.name.clone(), present);
    let (home, _second) = wipe_a_founder_that_two_listed_replicas_answer(file).await;
    home.serving(0).await;
    assert_eq!(home.read(0, alice().public(), Consistency::Linearizable).await, Ok(counter(3)));
}

#[tokio::test(start_paused = true)]
async fn an_old_change_that_the_present_operators_signed_does_not_bring_retired_ones_back() {
    let group = Group::home().await;
    let [first, mut second, mut third] = [(); 3].map(|()| secrets("operator"));
    second[..2].clone_from_slice(&secrets("second")[..2]);
    third[..2].clone_from_slice(&secrets("third")[..2]);
    set_operators(&group, &first, &second).await;
    set_operators(&group, &second, &third).await;

    let with = deployment(1).ledgers[HOME.index()].replicas[0].clone();
    let operation = Box::new(Operation::ReplaceReplica { replica: ReplicaId(1), with });
    let forged = group.sign(&second[0], Action::Operate { operation }).await;
    let old_change = group.client.mandates().await.unwrap().value.swap_remove(0);
    let mandates = [old_change, forged.cosign(&second[1]).cosign(&second[2])];
    let seated_from = |known: [SecretKey; KEYS]| {
        let known = KeySet(known.map(|it| it.public()));
        mandated_holders(&mandates, (deployment(1).id, HOME), known).len()
    };
    assert_eq!([first, third].map(seated_from), [1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_replacement_brings_a_snapshot_that_needs_no_former_holders_signature() {
    let mut group = Group::home().await;
    // The more a ledger has done, the rarer its snapshots are when it is idle.
    for _ in 0..100 {
        group.run(&alice(), crate::overload::bulky()).await;
    }
    let [leader, place, ..] = group.ranks().await;
    pass(2_000).await;
    let before = group.metric(leader, "executed_index").await;
    replace(&mut group, place).await;
    pass(2_000).await;
    assert!(group.metric(leader, "snapshot_index").await > before);
}

/// The founder in seat 0 starts again with `file`, and only the one in seat 4 is left of its peers.
async fn wipe_a_founder_after_three_replacements(file: Deployment) -> Group {
    let (mut home, me) = (Group::home().await, alice().public());
    home.seats[0].kill();
    for seat in 1..KEYS - 1 {
        replace(&mut home, seat).await;
        refresh_file(&mut home);
    }
    let replaced_at = home.metric(4, "executed_index").await;
    while home.metric(4, "snapshot_index").await <= replaced_at {
        home.run(&alice(), add(me, 0)).await;
    }
    home.run(&alice(), add(me, 3)).await;
    let founder = &mut home.seats[0];
    founder.machine.restore_disk(&Default::default());
    founder.config.deployment = Arc::new(file);
    founder.start();
    home
}

#[tokio::test(start_paused = true)]
async fn a_client_with_the_founding_file_finds_a_ledger_that_has_moved_since_a_repair() {
    find_after_a_repair_and_replacements(KEYS - 1, &[HOME, VENUE]).await;
}

#[tokio::test(start_paused = true)]
async fn it_does_so_even_if_all_five_have_moved() {
    find_after_a_repair_and_replacements(KEYS, &[HOME, VENUE]).await;
}

#[tokio::test(start_paused = true)]
async fn it_does_so_even_between_the_repairs_halves() {
    find_after_a_repair_and_replacements(KEYS, &[VENUE]).await;
}

#[tokio::test(start_paused = true)]
async fn it_does_so_if_the_ledgers_own_half_came_first() {
    find_after_a_repair_and_replacements(KEYS, &[HOME]).await;
}

async fn find_after_a_repair_and_replacements(replaced: usize, halves: &[LedgerId]) {
    let (mut home, me) = (Group::home().await, alice().public());
    let venue = Group::start(&home.world, VENUE, Options::default()).await;
    let ends = [(&home, HOME, VENUE), (&venue, VENUE, HOME)];
    // Either half names both ledgers' new keys, so the replicas make those first.
    for (group, own, _) in ends {
        (0..KEYS)
            .for_each(|seat| group.seats[seat].ring.0.lock().unwrap().push(key("new", own, seat)));
    }
    for (group, own, peer) in ends.into_iter().filter(|(_, own, _)| halves.contains(own)) {
        let (own_keys, peer_keys) = (key_set("new", own), key_set("new", peer));
        let repair = Box::new(Repair { peer, epoch: 1, own_keys, peer_keys, cash_max: Usd::ZERO });
        assert_eq!(group.operate(Operation::RepairLink { repair }).await, Ok(Done::Accepted));
    }
    home.run(&alice(), add(me, 3)).await;
    for seat in 0..replaced {
        replace(&mut home, seat).await;
        if halves.len() == 1 {
            refresh_file(&mut home);
        }
    }
    let latecomer = Client::new(home.world.machine("latecomer").start(), deployment(1));
    let query = Query::Holdings { owner: me };
    let read = latecomer.ledger(HOME).unwrap().query(query, Consistency::Linearizable).await;
    assert_eq!(read.expect("the ledger was not found").value, counter(3));
}

#[tokio::test(start_paused = true)]
async fn a_ledger_whose_replicas_have_all_moved_is_not_taken_to_be_switched_off() {
    let mut home = Group::home().await;
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    for seat in 0..KEYS {
        replace(&mut home, seat).await;
    }
    pass(5_000).await;
    let is_off = async |home: &Group, machine| {
        let client = Client::new(home.world.machine(machine).start(), deployment(1));
        client.ledger(HOME).unwrap().is_switched_off().await
    };
    assert!(!is_off(&home, "first").await);
    home.seats.iter_mut().for_each(Seat::kill);
    assert!(is_off(&home, "second").await);
}

#[tokio::test(start_paused = true)]
async fn a_ledger_whose_replicas_have_all_moved_gives_its_state_at_the_first_try() {
    let mut home = Group::home().await;
    let _venue = Group::start(&home.world, VENUE, Options::default()).await;
    for seat in 0..KEYS {
        replace(&mut home, seat).await;
    }
    let latecomer = Client::new(home.world.machine("latecomer").start(), deployment(1));
    assert!(!latecomer.ledger(HOME).unwrap().state().await.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn one_search_finds_a_venue_that_has_moved_although_most_linked_ledgers_are_off() {
    let home = Group::home().await;
    let mut venue = Group::start(&home.world, VENUE, Options::default()).await;
    for seat in 0..KEYS {
        replace(&mut venue, seat).await;
    }
    pass(5_000).await;
    for machine in ["first", "second", "third"] {
        let client = Client::new(home.world.machine(machine).start(), deployment(8));
        client.venue().search_everywhere().await;
        assert!(client.venue().endpoints().iter().all(|it| it.address.starts_with("new")));
    }
}

/// Has the set of `keys` for `HOME` tell the `venue` that a stranger holds the seat `place`.
async fn announce_a_stranger(venue: &Group, place: usize, keys: &str) {
    let deployment = deployment(1);
    let mut replicas = deployment.ledgers[HOME.index()].replicas.clone();
    replicas[place].identity = SecretKey::from_phrase("stranger").public();
    replicas[place].generation = 1;
    let body = NoticeBody { deployment: deployment.id, ledger: HOME, replicas, handovers: vec![] };
    for keeper in 0..KEYS {
        for seat in 0..QUORUM {
            let signature = key(keys, HOME, seat).sign(&body.signing_bytes());
            let signer = Attestation { replica: ReplicaId(seat as u8), signature };
            let request = Request::Announce(Box::new(Notice { body: body.clone(), signer }));
            let answer = venue.connect(keeper).await.call(&request).await;
            assert_eq!(answer, Some(Response::Notices(vec![])));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_linked_ledger_that_makes_up_a_repair_leads_no_client_astray() {
    let mut home = Group::home().await;
    let venue = Group::start(&home.world, VENUE, Options::default()).await;
    home.seats[2..].iter_mut().for_each(Seat::kill);
    let (own_keys, peer_keys) = (key_set("new", VENUE), key_set("made up", HOME));
    (0..KEYS)
        .for_each(|seat| venue.seats[seat].ring.0.lock().unwrap().push(key("new", VENUE, seat)));
    let repair =
        Box::new(Repair { peer: HOME, epoch: 1, own_keys, peer_keys, cash_max: Usd::ZERO });
    assert_eq!(venue.operate(Operation::RepairLink { repair }).await, Ok(Done::Accepted));
    pass(500).await;
    announce_a_stranger(&venue, 4, "made up").await;
    let (file, host) = (deployment(1), home.world.machine("latecomer").start());
    let founders = client::KnownKeys::founding(&file, HOME);
    let found =
        Client::new(host, file.clone()).ledgers()[HOME.index()].announced_replicas(founders).await;
    assert_eq!(found, file.ledgers[HOME.index()].replicas);
}

#[tokio::test(start_paused = true)]
async fn two_replicas_of_a_linked_ledger_and_retired_keys_lead_no_client_astray() {
    let mut home = Group::home().await;
    let mut venue = Group::start(&home.world, VENUE, Options::default()).await;
    home.seats[2..].iter_mut().for_each(Seat::kill);
    // To a client with the founding file, three newcomers look as three impostors would.
    for seat in 0..QUORUM {
        replace(&mut venue, seat).await;
        refresh_file(&mut venue);
    }
    announce_a_stranger(&venue, 4, "link").await;
    let (file, host) = (deployment(1), home.world.machine("latecomer").start());
    let founders = client::KnownKeys::founding(&file, HOME);
    let found =
        Client::new(host, file.clone()).ledgers()[HOME.index()].announced_replicas(founders).await;
    assert_eq!(found, file.ledgers[HOME.index()].replicas);
}

#[tokio::test(start_paused = true)]
async fn retired_keys_cannot_unseat_a_replica_that_is_slow_to_load() {
    let options = crate::frequent_snapshots();
    let mut home = Group::start(&World::new(1), HOME, options).await;
    // With no relay, the venue never hears that the founding keys are retired.
    let venue = Group::start(&home.world, VENUE, Options::default()).await;
    for seat in 0..KEYS {
        home.seats[seat].ring.0.lock().unwrap().push(key("second", HOME, seat));
    }
    let rotation = Operation::RotateKeys { keys: key_set("second", HOME) };
    assert_eq!(home.operate(rotation).await, Ok(Done::Accepted));
    let rotated = home.client.overview().await.unwrap().at.number as f64;
    let [_, slow, ..] = home.ranks().await;
    while home.metric(slow, "snapshot_index").await < rotated {
        home.run(&alice(), add(alice().public(), 1)).await;
    }
    announce_a_stranger(&venue, slow, "link").await;

    // It loads as a sound replica after the first, and in doubt after the second.
    for stop in [Seat::kill, Seat::power_off] {
        stop(&mut home.seats[slow]);
        let loading = Held::restart(&mut home.seats[slow], "execute");
        loading.hold();
        pass(10_000).await;
        assert!(loading.has_work());
        loading.release();
        assert_eq!(home.serving(slow).await.role, Role::Follower);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_is_rebuilt_from_its_peers() {
    let (group, me) = (Group::home().await, alice().public());
    pass(2_000).await;
    group.run(&alice(), add(me, CURSED)).await;
    pass(5_000).await;
    let mut divergences = 0.0;
    for seat in 0..KEYS {
        group.serving(seat).await;
        assert_eq!(group.read(seat, me, Consistency::Linearizable).await, Ok(counter(CURSED)));
        divergences += group.metric(seat, "divergences_total").await;
    }
    assert_eq!(divergences, 1.0);
}

#[tokio::test(start_paused = true)]
async fn readiness_follows_the_replicas_touch_with_its_leader() {
    let group = Group::home().await;
    let [leader, follower, ..] = group.ranks().await;
    group.run(&alice(), add(alice().public(), 1)).await;
    assert_eq!(group.get(follower, "/readyz").await, (200, "ready\n".into()));
    assert_eq!(group.metric(leader, "is_leader").await, 1.0);
    assert_eq!(group.metric(leader, "commands_total").await, 1.0);
    assert_eq!(group.metric(leader, "stage_seconds_count{stage=\"signature_check\"}").await, 1.0);
    // No relay has carried the ledger's version.
    assert_eq!(group.metric(leader, "link_backlog{peer=\"ledger0\"}").await, 1.0);

    group.isolate(follower);
    pass(3_000).await;
    assert_eq!(group.get(follower, "/readyz").await.0, 503);
    assert_eq!(group.get(follower, "/healthz").await, (200, "ok\n".into()));
}

#[tokio::test(start_paused = true)]
async fn a_follower_is_not_ready_while_it_replays_its_leaders_term() {
    let mut group = Group::home().await;
    let [leader, follower, ..] = group.ranks().await;
    let left_at = group.serving(follower).await.executed.number;
    group.seats[follower].kill();
    pass(30_000).await;
    let ahead = group.serving(leader).await;
    let execution = Held::restart(&mut group.seats[follower], "execute");
    execution.hold();
    let replaying = until("it has executed a block of this term", async || {
        execution.step();
        let status = group.status(follower).await?;
        let has_replayed = status.executed.term == ahead.term && status.executed.number > left_at;
        (status.role == Role::Follower && has_replayed).then_some(status)
    })
    .await;
    assert!(replaying.executed.number < ahead.executed.number);
    let (code, cause) = group.get(follower, "/readyz").await;
    assert!(code == 503 && cause.contains("is behind"), "{code} {cause}");

    execution.release();
    until("it is ready", async || (group.get(follower, "/readyz").await.0 == 200).then_some(()))
        .await;
    assert!(group.serving(follower).await.executed.number >= ahead.executed.number);
}

#[tokio::test(start_paused = true)]
async fn a_taken_port_and_a_second_founding_are_named() {
    let mut group = Group::home().await;
    let (seat, host) = (&mut group.seats[0], group.host.clone());
    let config = seat.config.clone();
    let started = tidewater_replica::run::<crate::notebook::Notebook>(host, config, async {}).await;
    assert!(started.unwrap_err().to_string().contains("ledger1-0:2"));
    seat.kill();
    let host = seat.machine.start();
    let founded = tidewater_replica::found::<crate::notebook::Notebook>(&host, &seat.config).await;
    assert_eq!(founded.unwrap_err().code(), "already_founded");
}

#[tokio::test(start_paused = true)]
async fn a_resend_gets_its_first_receipt_after_its_signers_have_been_replaced() {
    let group = Group::home().await;
    let [first, second, third] = [0, 1, 2].map(|index| key("operator", HOME, index));
    let operation = Operation::SetOperators { operators: key_set("heirs", HOME) };
    let signed = group.sign(&first, group.client.propose(operation).await.unwrap()).await;
    let heirs = (0..KEYS).map(|index| key("heirs", HOME, index));
    let signed = heirs.fold(signed.cosign(&second).cosign(&third), |it, heir| it.cosign(&heir));
    let receipt = group.client.submit(signed.clone()).await.unwrap();
    assert_eq!(receipt.outcome, Ok(Done::Accepted));
    assert_eq!(group.client.submit(signed).await.unwrap(), receipt);

    // Their new commands get no receipt, which would be final: the heirs may yet sign one.
    let operation = Box::new(Operation::HandOver { to: ReplicaId(0) });
    let anew = group.sign(&first, Action::Operate { operation }).await;
    let anew = anew.cosign(&second).cosign(&third);
    let answer = group.connect(group.leader().await).await.call(&Request::Submit(anew)).await;
    assert_eq!(answer, Some(Response::Refused(Refusal::QuorumShort { signed: 0 })));
}

#[tokio::test(start_paused = true)]
async fn a_follower_says_when_its_disk_has_stalled() {
    let mut group = Group::home().await;
    let [_, follower, ..] = group.ranks().await;
    let disk = Held::restart(&mut group.seats[follower], "log");
    group.serving(follower).await;
    let is_ready = async || (group.get(follower, "/readyz").await.0 == 200).then_some(());
    until("it is ready", is_ready).await;
    disk.hold();
    pass(2_500).await;
    assert!(group.status(follower).await.unwrap().is_disk_stalled());
    assert!(group.get(follower, "/metrics").await.1.contains("tidewater_disk_stalled 1"));
    assert_eq!(group.get(follower, "/readyz").await.0, 503);

    disk.release();
    until("it is ready", is_ready).await;
    assert!(!group.status(follower).await.unwrap().is_disk_stalled());
}
