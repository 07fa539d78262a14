//! A seat is started on a new machine while its old process still runs.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use host::simulated::Machine;
use host::{Host, Listener, Net, Stream};
use tidewater_consensus::{Consensus, Readiness, Seat};
use tokio::time::sleep;

use crate::group::{Group, Replica, holder, ms};
use crate::list::List;

/// The process that was left running.
struct Old {
    machine: Machine,
    replica: Replica,
}

impl Old {
    fn readiness(&self) -> Readiness {
        self.replica.consensus.status().borrow().readiness.clone()
    }
}

/// Starts `seat` on an empty machine, which its address leads to from now on.
async fn start_elsewhere(group: &mut Group, seat: Seat) -> Old {
    let (index, new) = (usize::from(seat), group.world.machine("new"));
    group.world.reroute(group.machine(seat), &new);
    let machine = std::mem::replace(&mut group.machines[index], new);
    let replica = group.replicas[index].take().unwrap();
    group.start(seat).await;
    Old { machine, replica }
}

fn separate(group: &Group, machine: &Machine, seats: &[Seat]) {
    for seat in seats {
        group.world.cut(machine, group.machine(*seat));
        group.world.cut(group.machine(*seat), machine);
    }
}

fn has_floor(group: &Group, seat: Seat) -> bool {
    matches!(group.readiness(seat), Readiness::CatchingUp { .. } | Readiness::Sound)
}

/// The old process and two peers are on one side, and the new process and two on the other. Each
/// side is offered a block. Whatever any process is given must outlast the split.
async fn split_and_heal(group: &Group, old: Old, near: [Seat; 2], far: [Seat; 3]) {
    group.isolate(&far);
    separate(group, &old.machine, &far);
    let old_side = [group.replica(near[0]), group.replica(near[1]), &old.replica];
    let offer = |replica: &Replica, block: &'static str| {
        let leading = replica.consensus.status().borrow().leading;
        leading.inspect(|term| _ = replica.consensus.propose(*term, block.into()));
    };
    for _ in 0..60 {
        old_side.into_iter().for_each(|replica| offer(replica, "near"));
        far.into_iter().for_each(|seat| offer(group.replica(seat), "far"));
        sleep(ms(100)).await;
    }
    let everyone = old_side.into_iter().chain(far.map(|seat| group.replica(seat)));
    let given = Vec::from_iter(everyone.map(|it| it.list.0.lock().blocks.clone()));
    old.machine.power_off();
    group.heal();
    sleep(ms(5_000)).await;
    group.commit("last").await;
    let blocks = group.blocks(group.leader().await);
    given.iter().for_each(|given| assert!(blocks.starts_with(given), "{given:?} in {blocks:?}"));
    group.settle(&blocks).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_follower_does_not_count_beside_the_new_process() {
    for seed in 0..8 {
        let mut group = Group::new(seed).await;
        let [a, b, c, d, e] = group.cast().await;
        let old = start_elsewhere(&mut group, c).await;
        group.until("it has a floor", |group| has_floor(group, c)).await;
        sleep(ms(seed * 10)).await;
        split_and_heal(&group, old, [a, b], [c, d, e]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_leader_does_not_count_beside_the_new_process() {
    for seed in 0..8 {
        let mut group = Group::new(seed).await;
        let [a, b, c, d, e] = group.cast().await;
        let old = start_elsewhere(&mut group, a).await;
        group.until("it has a floor", |group| has_floor(group, a)).await;
        sleep(ms(seed * 10)).await;
        split_and_heal(&group, old, [b, c], [a, d, e]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_process_that_hears_no_news_is_fenced_all_the_same() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    // Its acknowledgement is on its way while the new process rejoins.
    group.cut(c, &[a]);
    group.cut(a, &[b, d, e]);
    group.propose(a, "second");
    sleep(ms(20)).await;
    [a, b, d, e].into_iter().for_each(|seat| group.cut(seat, &[c]));
    [b, d, e].into_iter().for_each(|seat| group.mend(a, seat));
    let old = start_elsewhere(&mut group, c).await;
    group.settle(&["first", "second"]).await;
    assert_eq!(old.readiness(), Readiness::Sound);
    group.heal();
    split_and_heal(&group, old, [a, b], [c, d, e]).await;
}

/// A network on which a process can take connections, but make none.
struct AcceptsOnly(Arc<dyn Net>);

impl Net for AcceptsOnly {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(std::future::pending())
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_process_that_only_accepts_connections_does_not_count_either() {
    let mut group = Group::new(1).await;
    let [a, b, c, d, e] = group.cast().await;
    let host = group.machine(c).start();
    group.start_on(c, Host { net: Arc::new(AcceptsOnly(host.net)), ..host }).await;
    group.settle(&["first"]).await;
    sleep(ms(1_000)).await;
    let old = start_elsewhere(&mut group, c).await;
    sleep(ms(5_000)).await;
    assert!(has_floor(&group, c));
    split_and_heal(&group, old, [a, b], [c, d, e]).await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_holder_does_not_count_beside_its_successor() {
    for seed in 0..8 {
        let mut group = Group::new(seed).await;
        let [a, b, c, d, e] = group.cast().await;
        let (seat, near) = if seed % 2 == 0 { (c, [a, b]) } else { (a, [b, c]) };
        let (config, (identity, member)) = (&mut group.configs[usize::from(seat)], holder(seat, 1));
        (config.identity, config.listen) = (identity, member.address.clone());
        config.members[usize::from(seat)] = member.clone();
        let old = start_elsewhere(&mut group, seat).await;
        [d, e].into_iter().for_each(|it| group.consensus(it).replace(seat, member.clone()));
        group.until("it has a floor", |group| has_floor(group, seat)).await;
        split_and_heal(&group, old, near, [seat, d, e]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_seat_stays_with_the_process_that_its_address_leads_to() {
    let mut group = Group::new(2).await;
    let [_, b, ..] = group.cast().await;
    let old = start_elsewhere(&mut group, b).await;
    group.settle(&["first"]).await;
    for _ in 0..1_000 {
        sleep(ms(10)).await;
        assert_eq!(group.readiness(b), Readiness::Sound);
    }
    assert!(matches!(old.readiness(), Readiness::InDoubt { .. }));

    group.world.reroute(group.machine(b), &old.machine);
    group.kill(b);
    group.commit("second").await;
    group.until("the first process rejoins", |_| old.readiness() == Readiness::Sound).await;
}

#[tokio::test(start_paused = true)]
async fn a_stray_process_does_not_stop_a_group_that_has_only_three_up() {
    let mut group = Group::new(3).await;
    let [a, b, c, d, e] = group.cast().await;
    [d, e].into_iter().for_each(|seat| group.kill(seat));
    let mut config = group.configs[usize::from(c)].clone();
    config.listen = "stray:1".into();
    let host = group.world.machine("stray").start();
    let (stray, _) = Consensus::start(host, config, List::default()).await.unwrap();
    sleep(ms(5_000)).await;
    assert_eq!([a, b, c].map(|seat| group.readiness(seat)), [const { Readiness::Sound }; 3]);
    assert!(matches!(stray.status().borrow().readiness, Readiness::InDoubt { .. }));
    group.commit("second").await;
    group.settle(&["first", "second"]).await;
}
