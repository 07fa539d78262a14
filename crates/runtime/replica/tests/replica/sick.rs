//! A leader that answers heartbeats, but cannot do a leader's work, loses its place. Others keep it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use host::simulated::World;
use host::{Host, Listener, Net, Stream};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinSet;
use tokio::time::{Duration, Instant, timeout};
use wire::stream::Request;
use wire::{KEYS, Operation, ReplicaId, Role};

use crate::group::Group;
use crate::held::Held;
use crate::notebook::add;
use crate::overload::bulky;
use crate::snapshots::ledger_holding;
use crate::{HOME, VENUE, alice, pass, until};

async fn assert_served(running: impl Future<Output = client::Result<impl std::fmt::Debug>>) {
    let ran = timeout(Duration::from_secs(20), running).await;
    assert!(matches!(ran, Ok(Ok(_))), "the sick leader kept its place: {ran:?}");
}

async fn hand_over(group: &Group, to: usize) {
    group.operate(Operation::HandOver { to: ReplicaId(to as u8) }).await.unwrap();
    until("it leads", async || (group.leader().await == to).then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_hashing_hangs_early_in_its_term_is_replaced() {
    let mut group = Group::home().await;
    let [_, sick, ..] = group.ranks().await;
    Held::restart(&mut group.seats[sick], "effects").hold();
    group.serving(sick).await;
    hand_over(&group, sick).await;
    let command = group.sign(&alice(), bulky()).await;
    for _ in 0..900 {
        assert_served(group.client.submit(command.clone())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_hashing_cannot_keep_up_hands_over() {
    let mut group = Group::start(&World::new(2), HOME, Default::default()).await;
    let [_, slow, ..] = group.ranks().await;
    Held::restart(&mut group.seats[slow], "effects").hold();
    group.serving(slow).await;
    hand_over(&group, slow).await;
    pass(10_000).await;

    let command = group.sign(&alice(), bulky()).await;
    for _ in 0..900 {
        group.client.submit(command.clone()).await.unwrap().outcome.unwrap();
    }
    assert_ne!(group.leader().await, slow);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_cannot_reach_the_leader_is_served() {
    let mut group = Group::home().await;
    let (sick, clients) = (group.leader().await, group.world.machine("other clients"));
    group.world.cut(&clients, &group.seats[sick].machine);
    let client = client::Client::new(clients.start(), group.seats[0].config.deployment.clone());
    group.client = client.ledger(HOME).unwrap().clone();
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}

/// A network on which this address is bound where nobody dials.
struct Undialled(Arc<dyn Net>, String);

impl Net for Undialled {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        self.0.connect(address)
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(if address == self.1 { "nowhere:1" } else { address })
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_its_peers_cannot_dial_is_replaced() {
    let mut group = Group::home().await;
    // It has the longest log, and stands first.
    hand_over(&group, 0).await;
    group.seats.iter_mut().for_each(crate::group::Seat::kill);
    let (seat, others) = group.seats.split_first_mut().unwrap();
    let (host, address) = (seat.machine.start(), seat.config.for_consensus().unwrap().listen);
    seat.start_on(Host { net: Arc::new(Undialled(host.net, address)), ..host });
    others.iter_mut().for_each(crate::group::Seat::start);
    pass(2_000).await;
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}

async fn terms(group: &Group) -> Vec<u64> {
    let term = async |seat| group.status(seat).await.unwrap().term;
    futures::future::join_all((0..KEYS).map(term)).await
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_execution_hangs_is_replaced_within_three_seconds() {
    let mut group = Group::home().await;
    let [_, sick, ..] = group.ranks().await;
    let execution = Held::restart(&mut group.seats[sick], "execute");
    group.serving(sick).await;
    hand_over(&group, sick).await;
    let (command, began) = (group.sign(&alice(), bulky()).await, Instant::now());
    execution.hold();
    assert_served(group.client.submit(command)).await;
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
}

/// A network on which each connection that is dialled gets stuck at its first write of more than 3 kB.
struct Narrow(Arc<dyn Net>);

struct NarrowStream(Stream);

impl Net for Narrow {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(
            async move { Ok(Box::new(NarrowStream(self.0.connect(address).await?)) as Stream) },
        )
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for NarrowStream {
    fn poll_read(mut self: Pin<&mut Self>, task: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.0).poll_read(task, into)
    }
}

impl AsyncWrite for NarrowStream {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context, bytes: &[u8]) -> Polled<usize> {
        if bytes.len() > 3_000 {
            Poll::Pending
        } else {
            Pin::new(&mut self.0).poll_write(task, bytes)
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.0).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context) -> Polled<()> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}

async fn lose_large_packets(group: &mut Group, seat: usize) {
    group.seats[seat].kill();
    let host = group.seats[seat].machine.start();
    group.seats[seat].start_on(Host { net: Arc::new(Narrow(host.net)), ..host });
    group.serving(seat).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_loses_large_packets_is_replaced_and_sits_out_the_next_election() {
    let mut group = Group::home().await;
    let [_, sick, ..] = group.ranks().await;
    lose_large_packets(&mut group, sick).await;
    hand_over(&group, sick).await;
    assert_served(group.client.execute(&alice(), bulky())).await;

    // The seat after a leader would stand first.
    let before = (sick + KEYS - 1) % KEYS;
    hand_over(&group, before).await;
    pass(250).await;
    group.seats[before].kill();
    assert_ne!(group.leader().await, sick);
}

#[tokio::test(start_paused = true)]
async fn five_replicas_that_all_lose_large_packets_soon_stop_taking_turns() {
    let mut group = Group::home().await;
    for seat in 0..KEYS {
        lose_large_packets(&mut group, seat).await;
    }
    let mut elections = vec![];
    for _minute in 0..6 {
        let before = terms(&group).await[0];
        let keep_sending = async {
            loop {
                let command = Request::Submit(group.sign(&alice(), bulky()).await);
                group.connect(group.leader().await).await.call(&command).await;
                pass(100).await;
            }
        };
        _ = timeout(Duration::from_secs(60), keep_sending).await;
        elections.push(terms(&group).await[0] - before);
    }
    assert!(elections[3..].iter().sum::<u64>() <= 12, "{elections:?}");
}

#[tokio::test(start_paused = true)]
async fn a_thread_that_hangs_on_all_five_deposes_nobody() {
    for thread in ["log", "execute", "effects"] {
        let (group, held) = ledger_holding(thread).await;
        let (before, command) = (terms(&group).await, group.sign(&alice(), bulky()).await);
        let keep_sending = async {
            loop {
                group.client.submit(command.clone()).await.unwrap();
            }
        };
        _ = timeout(Duration::from_secs(20), keep_sending).await;
        held.iter().for_each(Held::release);
        group.run(&alice(), add(alice().public(), 1)).await;
        assert_eq!(terms(&group).await, before, "with {thread} held");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_keeps_its_place_while_syncs_take_five_seconds_on_one_disk_or_on_more() {
    for slow in [1, 3, 5] {
        let (group, logs) = ledger_holding("log").await;
        let (before, ranks) = (terms(&group).await, group.ranks().await);
        ranks[slow..].iter().for_each(|&seat| logs[seat].release());
        for _ in 0..6 {
            pass(5_000).await;
            logs.iter().for_each(Held::step);
        }
        assert_eq!(terms(&group).await, before, "with {slow} slow disks");
    }
}

#[tokio::test(start_paused = true)]
async fn a_winner_whose_first_entry_waits_for_slow_disks_is_not_deposed_for_its_execution() {
    let (group, logs) = ledger_holding("log").await;
    let (before, ranks) = (terms(&group).await[0], group.ranks().await);
    let [leader, winner, second, third, informed] = ranks;
    let sync_slowly = async |times| {
        for _ in 0..times {
            logs.iter().for_each(Held::step);
            pass(1_000).await;
        }
    };
    sync_slowly(5).await;
    // The winner gets more blocks than its voters, and does not hear that they have committed.
    cut_off(&group, leader, &[second, third]);
    cut_off(&group, informed, &[winner, second, third]);
    sync_slowly(1).await;
    group.world.cut(&group.seats[leader].machine, &group.seats[winner].machine);
    sync_slowly(1).await;
    group.isolate(leader);
    let executed = async |seat| group.status(seat).await.unwrap().executed.number;
    assert!(executed(winner).await < executed(informed).await);
    while terms(&group).await[second] == before {
        sync_slowly(1).await;
    }
    for (from, to) in [(winner, informed), (informed, winner)] {
        group.world.mend(&group.seats[from].machine, &group.seats[to].machine);
    }
    sync_slowly(20).await;
    let status = group.status(winner).await.unwrap();
    assert_eq!((status.role, status.term), (Role::Leader, before + 1));
}

#[tokio::test(start_paused = true)]
async fn a_winner_whose_vote_waits_for_a_slow_disk_is_not_deposed_for_cutting_no_blocks() {
    let (mut group, logs) = ledger_holding("log").await;
    logs.iter().for_each(Held::release);
    let [leader, mut followers @ ..] = group.ranks().await;
    followers.sort();
    // The last seat is the successor, and nobody else can win.
    let [first, second, third, winner] = followers;
    cut_off(&group, first, &[second, third]);
    cut_off(&group, second, &[third]);
    let executed = group.status(winner).await.unwrap().executed;
    until("a block", async || group.status(winner).await.filter(|it| it.executed != executed))
        .await;
    pass(20).await;
    group.seats[leader].running.take().unwrap().1.send(()).unwrap();
    let own = Some(ReplicaId(winner as u8));
    logs[winner].hold();
    let term = loop {
        pass(3_000).await;
        logs[winner].step();
        pass(20).await;
        if let Some(won) = group.status(winner).await.filter(|it| it.leader == own) {
            break won.term;
        }
    };
    pass(3_000).await;
    logs[winner].release();
    pass(1_000).await;
    let status = group.status(winner).await.unwrap();
    assert_eq!((status.role, status.term), (Role::Leader, term));
}

fn cut_off(group: &Group, seat: usize, from: &[usize]) {
    for other in from {
        group.world.cut(&group.seats[seat].machine, &group.seats[*other].machine);
        group.world.cut(&group.seats[*other].machine, &group.seats[seat].machine);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_disks_that_it_needs_is_replaced() {
    // By rank: those that it cannot reach, and those whose disks hang.
    let cases: [(&[usize], &[usize]); 4] =
        [(&[1, 2], &[0]), (&[1, 2], &[3]), (&[1, 2], &[4]), (&[1], &[0, 2])];
    for (unreached, hung) in cases {
        let (group, logs) = ledger_holding("log").await;
        let ranks = group.ranks().await;
        (0..KEYS).filter(|it| !hung.contains(it)).for_each(|rank| logs[ranks[rank]].release());
        cut_off(&group, ranks[0], &Vec::from_iter(unreached.iter().map(|rank| ranks[*rank])));
        pass(5_000).await;
        assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_is_replaced_even_if_no_follower_reaches_more_replicas() {
    let (group, logs) = ledger_holding("log").await;
    let [leader, hung, unreached, a, b] = group.ranks().await;
    [unreached, a, b].iter().for_each(|&seat| logs[seat].release());
    cut_off(&group, leader, &[unreached]);
    cut_off(&group, hung, &[unreached, a, b]);
    pass(5_000).await;
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_replicas_that_it_does_not_need_waits_for_slow_disks() {
    let (group, logs) = ledger_holding("log").await;
    let (before, [leader, unreached, ..]) = (terms(&group).await, group.ranks().await);
    for sync in 0..12 {
        if sync == 2 {
            cut_off(&group, leader, &[unreached]);
        }
        pass(4_000).await;
        logs.iter().for_each(Held::step);
    }
    assert_eq!(terms(&group).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_one_follower_waits_out_a_hang_that_all_five_share() {
    let (group, logs) = ledger_holding("log").await;
    let (before, [leader, unreached, ..]) = (terms(&group).await, group.ranks().await);
    cut_off(&group, leader, &[unreached]);
    pass(20_000).await;
    logs.iter().for_each(Held::release);
    pass(2_000).await;
    assert_eq!(terms(&group).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_link_keys_that_it_needs_is_replaced() {
    let mut group = Group::home().await;
    let [leader, first, second, keyless, _] = group.ranks().await;
    let before = terms(&group).await;
    cut_off(&group, leader, &[first, second]);
    pass(20_000).await;
    assert_eq!(terms(&group).await, before, "it needs neither yet");

    group.world.heal();
    group.seats[keyless].kill();
    group.seats[keyless].ring.0.lock().unwrap().clear();
    group.seats[keyless].start();
    group.serving(keyless).await;
    cut_off(&group, leader, &[first, second]);
    pass(5_000).await;
    let successor = group.leader().await;
    let certified = group.metric(successor, "certificates_total").await;
    pass(20_000).await;
    assert!(group.metric(successor, "certificates_total").await > certified, "nothing is final");
    assert_eq!(terms(&group).await[successor], before[leader] + 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_link_keys_makes_way_for_a_busy_follower() {
    let mut group = Group::home().await;
    let [leader, first, second, keyless, busy] = group.ranks().await;
    group.seats[keyless].kill();
    group.seats[keyless].ring.0.lock().unwrap().clear();
    group.seats[keyless].start();
    group.serving(keyless).await;
    let delay = Duration::from_millis(150)..Duration::from_millis(151);
    [keyless, busy].iter().for_each(|&it| group.seats[it].machine.set_job_delay(delay.clone()));
    pass(2_000).await;
    cut_off(&group, leader, &[first, second]);
    pass(15_000).await;
    assert_ne!(group.leader().await, leader, "it kept its place");
}

#[tokio::test(start_paused = true)]
async fn a_restored_ledger_keeps_its_leader_through_partial_cuts() {
    let mut group = Group::home().await;
    group.seats.iter_mut().for_each(crate::group::Seat::power_off);
    for seat in &mut group.seats {
        seat.start_restored().await;
    }
    let before = group.serving(0).await.term;
    cut_off(&group, 0, &[1, 4]);
    cut_off(&group, 2, &[3]);
    pass(60_000).await;
    assert!(terms(&group).await.into_iter().max() <= Some(before + 1), "the leadership goes round");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_from_one_follower_outlasts_a_shared_hang_that_ends_unevenly() {
    let (group, logs) = ledger_holding("log").await;
    let (before, [leader, unreached, a, b, _]) = (terms(&group).await, group.ranks().await);
    cut_off(&group, leader, &[unreached]);
    pass(20_000).await;
    [unreached, a, b].iter().for_each(|&seat| logs[seat].release());
    pass(1_500).await;
    logs.iter().for_each(Held::release);
    pass(2_000).await;
    assert_eq!(terms(&group).await, before, "it lost its place");
}

#[tokio::test(start_paused = true)]
async fn a_leader_keeps_its_place_if_nobody_reaches_the_replicas_that_it_needs() {
    let (group, logs) = ledger_holding("log").await;
    let (before, [leader, first, second, _, last]) = (terms(&group).await, group.ranks().await);
    [leader, last].iter().for_each(|&seat| logs[seat].release());
    [first, second].iter().for_each(|&seat| group.isolate(seat));
    pass(30_000).await;
    assert_eq!((group.leader().await, terms(&group).await), (leader, before));
}

#[tokio::test(start_paused = true)]
async fn calls_at_a_follower_depose_no_leader_that_has_callers_or_is_merely_idle() {
    let group = Group::home().await;
    let (before, follower) = (terms(&group).await, group.connect(group.ranks().await[1]).await);
    for _ in 0..100 {
        follower.call(&Request::Status).await.unwrap();
        pass(100).await;
    }
    for _ in 0..100 {
        let command = group.sign(&alice(), add(alice().public(), 1)).await;
        follower.call(&Request::Submit(command.clone())).await.unwrap();
        group.client.submit(command).await.unwrap();
        pass(100).await;
    }
    assert_eq!(terms(&group).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_loses_large_packets_is_replaced_although_its_blocks_are_small() {
    let mut group = Group::home().await;
    let [_, sick, ..] = group.ranks().await;
    lose_large_packets(&mut group, sick).await;
    hand_over(&group, sick).await;
    pass(10_000).await;
    assert_ne!(group.leader().await, sick);
}

async fn assert_rejoins(group: &Group, seat: usize) {
    let rejoined = timeout(Duration::from_secs(10), group.serving(seat)).await;
    assert!(rejoined.is_ok(), "the sick leader kept its place");
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_hangs_makes_way_when_a_follower_must_rejoin() {
    let mut group = Group::home().await;
    let [_, sick, rebooted, ..] = group.ranks().await;
    // This thread writes down the rejoining replica's incarnation.
    let disk = Held::restart(&mut group.seats[sick], "transfer");
    group.serving(sick).await;
    hand_over(&group, sick).await;
    disk.hold();
    group.seats[rebooted].power_off();
    group.seats[rebooted].start();
    assert_rejoins(&group, rebooted).await;
}

#[tokio::test(start_paused = true)]
async fn a_follower_rejoins_through_three_peers_whose_syncs_take_over_two_seconds() {
    let (mut group, logs) = ledger_holding("log").await;
    let (before, [leader, dead, rebooted, a, b]) = (terms(&group).await, group.ranks().await);
    let mut disks = JoinSet::new();
    disks.spawn(async move {
        // In turn, so that no entry reaches all three within two seconds.
        for seat in [leader, a, b].into_iter().cycle() {
            pass(1_100).await;
            logs[seat].step();
        }
    });
    group.seats[dead].kill();
    group.seats[rebooted].power_off();
    pass(6_000).await;
    group.seats[rebooted].start();
    pass(30_000).await;
    let status = group.status(rebooted).await.unwrap();
    assert_eq!((status.role, status.term), (Role::Follower, before[leader]));
}

/// A network on which no new connection reaches this address.
struct Firewalled(Arc<dyn Net>, String);

impl Net for Firewalled {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        if address == self.1 { Box::pin(std::future::pending()) } else { self.0.connect(address) }
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_takes_no_new_connections_makes_way_when_a_follower_must_rejoin() {
    let mut group = Group::home().await;
    let [sick, rebooted, ..] = group.ranks().await;
    let address = group.seats[sick].config.for_consensus().unwrap().listen;
    group.seats[rebooted].power_off();
    let host = group.seats[rebooted].machine.start();
    let net = Arc::new(Firewalled(host.net, address));
    group.seats[rebooted].start_on(Host { net, ..host });
    assert_rejoins(&group, rebooted).await;
}

/// Calls each of `seats` as a relay does, for ever.
fn keep_calling(group: &Group, seats: impl IntoIterator<Item = usize>) -> JoinSet<()> {
    let mut callers = JoinSet::new();
    for seat in seats {
        let (host, file) = (group.host.clone(), group.seats[seat].config.deployment.clone());
        callers.spawn(async move {
            let at = (&file.ledgers[HOME.index()].replicas[seat]).into();
            let connection = client::Connection::open(&host, &at, file.id, HOME).await.unwrap();
            while connection.call(&Request::Cursor { source: VENUE, lane: 0 }).await.is_some() {
                pass(100).await;
            }
        });
    }
    callers
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_one_relay_reaches_serves_clients_that_cannot() {
    let mut group = Group::home().await;
    let (sick, clients) = (group.leader().await, group.world.machine("other clients"));
    let _relay = keep_calling(&group, [sick]);
    pass(30_000).await;
    group.world.cut(&clients, &group.seats[sick].machine);
    let client = client::Client::new(clients.start(), group.seats[0].config.deployment.clone());
    group.client = client.ledger(HOME).unwrap().clone();
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
}

#[tokio::test(start_paused = true)]
async fn clients_that_each_miss_another_replica_are_all_served_by_one_leader() {
    let group = Group::home().await;
    let before = terms(&group).await;
    for seat in &group.seats {
        let machine = group.world.machine(&format!("cut off from {}", seat.machine.name()));
        let client = client::Client::new(machine.start(), seat.config.deployment.clone());
        for _ in 0..2 {
            let began = Instant::now();
            assert_served(client.ledger(HOME).unwrap().execute(&alice(), bulky())).await;
            assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
            group.world.cut(&machine, &seat.machine);
        }
    }
    pass(10_000).await;
    assert_eq!(terms(&group).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_port_for_clients_nobody_reaches_is_replaced() {
    let mut group = Group::home().await;
    let [old, sick, ..] = group.ranks().await;
    let seat = &mut group.seats[sick];
    seat.kill();
    let host = seat.machine.start();
    let address =
        seat.config.deployment.ledgers[HOME.index()].replicas[sick].client_address.clone();
    seat.start_on(Host { net: Arc::new(Undialled(host.net, address)), ..host });
    pass(2_000).await;
    let to = ReplicaId(sick as u8);
    group.operate(Operation::HandOver { to }).await.unwrap();
    until("it leads", async || group.status(old).await.filter(|it| it.leader == Some(to))).await;
    let began = Instant::now();
    assert_served(group.client.execute(&alice(), add(alice().public(), 1))).await;
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_stranger_cannot_move_the_leadership() {
    let group = Group::home().await;
    let (before, ranks) = (terms(&group).await, group.ranks().await);
    for called in [&ranks[..], &ranks[1..]] {
        let _stranger = keep_calling(&group, called.iter().copied());
        pass(60_000).await;
        assert_eq!(terms(&group).await, before);
    }
}

/// A known issue: to its followers, such a leader is as silent as a dead one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it lost its place")]
async fn a_leader_that_stands_still_for_half_a_second_keeps_its_place() {
    let group = Group::home().await;
    let (before, leader) = (terms(&group).await, group.leader().await);
    group.isolate(leader);
    pass(500).await;
    group.world.heal();
    pass(500).await;
    assert_eq!(terms(&group).await, before, "it lost its place");
}

/// Keeps the machines of `seats` so slow that each job takes 400 ms, and calls for half a minute.
async fn crawl(group: &Group, seats: impl IntoIterator<Item = usize>) {
    let delay = Duration::from_millis(400)..Duration::from_millis(401);
    seats.into_iter().for_each(|seat| group.seats[seat].machine.set_job_delay(delay.clone()));
    let keep_sending = async {
        loop {
            _ = group.client.execute(&alice(), bulky()).await;
            pass(50).await;
        }
    };
    _ = timeout(Duration::from_secs(30), keep_sending).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_slow_but_never_stands_still_is_replaced() {
    let group = Group::home().await;
    let slow = group.leader().await;
    crawl(&group, [slow]).await;
    assert_ne!(group.leader().await, slow);
}

#[tokio::test(start_paused = true)]
async fn five_replicas_that_are_all_as_slow_keep_their_leader() {
    let group = Group::home().await;
    let before = terms(&group).await;
    crawl(&group, 0..KEYS).await;
    assert_eq!(terms(&group).await, before);
}

#[tokio::test(start_paused = true)]
async fn whichever_paths_are_cut_a_ledger_that_commits_also_certifies() {
    let paths = Vec::from_iter((0..5).flat_map(|from| (0..from).map(move |to| (from, to))));
    let step = std::env::var("TOPOLOGY_STEP").map_or(97, |step| step.parse().unwrap());
    let mut committing = 0;
    for cuts in (0..1 << paths.len()).step_by(step) {
        let mut group = Group::home().await;
        let cut = paths.iter().enumerate().filter(|(bit, _)| cuts >> bit & 1 == 1);
        cut.for_each(|(_, &(from, to))| cut_off(&group, from, &[to]));
        let sum = async |name| {
            let each = futures::future::join_all((0..5).map(|seat| group.metric(seat, name)));
            each.await.into_iter().sum::<f64>()
        };
        pass(5_000).await;
        let (blocks, certificates) = (sum("blocks_total").await, sum("certificates_total").await);
        pass(2_000).await;
        if sum("blocks_total").await > blocks {
            committing += 1;
            assert!(sum("certificates_total").await > certificates, "cuts {cuts:#b}");
        }
        group.seats.iter_mut().for_each(crate::group::Seat::kill);
    }
    assert!(committing > 0);
    println!("{committing} topologies committed blocks");
}
