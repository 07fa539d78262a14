//! Followers' checks of their leader's stamps: what a liar gains, and that no honest ledger stalls.

use futures::future::join_all;
use host::Random;
use host::simulated::World;
use wire::*;

use crate::group::{Group, Seat};
use crate::lies::{Liar, metrics};
use crate::{HOME, VENUE, pass, until};

const PACE: Span = Span::millis(100);
const REFUSED: &str = "leaders_refused_total";
const HOUR: i64 = 3_600_000_000;

/// So many blocks after `last`, each a pace later and a height higher.
fn paced(last: BlockInfo, count: u64) -> impl Iterator<Item = (Stamp, Height)> {
    (1..=count).map(move |it| (last.stamp.after(Span(it * PACE.0)), last.height.plus(it)))
}

/// The most heights that any of `seats` has executed past the liar's first.
async fn gain(group: &Group, liar: &Liar, seats: &[usize]) -> u64 {
    let mut most = 0;
    for &seat in seats {
        most = most.max(group.status(seat).await.unwrap().executed.height.0 - liar.last.height.0);
    }
    most
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_asks_for_a_month_of_heights_gets_one() {
    let mut group = Group::home().await;
    let liar = Liar::take_over(&mut group).await;
    let lie = (liar.last.stamp.after(PACE), liar.last.height.plus(30_000_000));
    liar.log_times([lie; 50]).await;
    assert_eq!(gain(&group, &liar, &liar.honest).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_races_its_stamps_gains_the_tolerance_and_is_replaced_even_with_a_replica_down()
 {
    for down in 0..=1 {
        let mut group = Group::home().await;
        let liar = Liar::take_over(&mut group).await;
        let (lost, running) = liar.honest.split_at(down);
        lost.iter().for_each(|seat| group.seats[*seat].kill());
        liar.log_times(paced(liar.last, 3_000)).await;
        pass(5_000).await;
        let leader = group.leader().await;
        assert!(running.contains(&leader) && makes_certificates(&group).await);
        let gain = gain(&group, &liar, running).await;
        assert!(gain <= 300 + 100, "30 s, and those that have passed, but not {gain}");
        let refusals = metrics(&group, running, REFUSED).await;
        assert!(refusals.iter().filter(|it| **it > 0).count() >= QUORUM, "{refusals:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn heights_that_a_leader_has_saved_up_get_no_signature_until_they_are_current() {
    let mut group = Group::home().await;
    let mut liar = Liar::take_over(&mut group).await;
    // It keeps its place with blocks that stand still.
    for _ in 0..120 {
        liar.log_times([(liar.last.stamp, liar.last.height)]).await;
    }
    liar.count_signatures();
    let mut blocks = paced(liar.last, 600);
    liar.log_times(blocks.by_ref().take(250)).await;
    assert_eq!((gain(&group, &liar, &liar.honest).await, liar.count_signatures()), (250, 0));
    liar.log_times(blocks.skip(349)).await;
    assert_eq!(liar.count_signatures(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_sets_two_followers_back_after_each_block_gains_one_tolerance() {
    let mut group = Group::home().await;
    let liar = Liar::take_over(&mut group).await;
    let (start, (near, far)) = (tokio::time::Instant::now(), liar.honest.split_at(2));
    let time = || liar.last.stamp.after(Span(start.elapsed().as_micros() as u64));
    // In ten minutes, two followers' clocks follow it over a second ahead of the others'.
    for _ in 0..120 {
        liar.tell_time(near, time().after(Span::seconds(10)));
        liar.tell_time(far, time());
        pass(5_000).await;
    }
    far.iter()
        .for_each(|it| group.world.cut(&group.seats[liar.seat].machine, &group.seats[*it].machine));
    let mut stamp = time().after(Span::seconds(1));
    for _ in (0..20).take_while(|_| liar.leads()) {
        stamp = stamp.after(Span::seconds(30));
        liar.log_times([(stamp, liar.last.height)]).await;
        for _ in 0..3 {
            liar.tell_time(near, Stamp(time().0 - Span::seconds(29).0));
            pass(100).await;
        }
    }
    let lead = group.status(near[0]).await.unwrap().executed.stamp.since(time());
    assert!(lead > Span(0) && lead <= Span::seconds(32), "{lead}");
}

#[tokio::test(start_paused = true)]
async fn two_followers_that_join_a_liar_with_empty_disks_do_not_take_its_clock() {
    let mut group = Group::home().await;
    let liar = Liar::take_over(&mut group).await;
    pass(10_000).await;
    let lie = liar.last.stamp.after(Span::hours(48));
    for &seat in &liar.honest[..2] {
        group.seats[seat].kill();
        group.seats[seat].machine.restore_disk(&Default::default());
        group.seats[seat].start();
        for _ in 0..700 {
            liar.tell_time(&[seat], lie);
            pass(1).await;
        }
    }
    liar.log_times([(lie, liar.last.height)]).await;
    pass(3_000).await;
    let executed = group.status(liar.honest[0]).await.unwrap().executed.stamp;
    assert!(liar.last.stamp < executed && executed < lie, "{executed:?}, {lie:?}");
}

/// Whether some replica gathers a new certificate within a second.
async fn makes_certificates(group: &Group) -> bool {
    let count = async || {
        let mut sum = 0.0;
        for seat in 0..KEYS {
            if group.status(seat).await.is_some() {
                sum += group.metric(seat, "certificates_total").await;
            }
        }
        sum
    };
    let before = count().await;
    pass(1_000).await;
    count().await > before
}

#[tokio::test(start_paused = true)]
async fn a_term_that_starts_from_two_wrong_clocks_of_three_stalls_nobody_who_joins_it() {
    let mut group = Group::home().await;
    let [leader, first, second, far @ ..] = group.ranks().await;
    [first, second].iter().for_each(|it| group.seats[*it].machine.set_wall_error(HOUR));
    // Only the old leader's clock is heard beside theirs, and only it votes with them.
    far.iter().for_each(|it| group.isolate(*it));
    group.seats[leader].kill();
    group.seats[leader].start();
    pass(1_500).await;
    group.world.heal();
    until("the ledger signs", async || makes_certificates(&group).await.then_some(())).await;
}

#[tokio::test(start_paused = true)]
async fn a_step_that_was_refused_is_not_handed_to_the_next_leader() {
    for phase in [0, 25, 50, 75] {
        let mut group = Group::home().await;
        let [_, stays_wrong, set_right @ .., _] = group.ranks().await;
        pass(1_000 + phase).await;
        // The leader hears each clock once in that time.
        group.seats[stays_wrong].machine.set_wall_error(HOUR);
        set_right.iter().for_each(|it| group.seats[*it].machine.set_wall_error(HOUR));
        pass(100).await;
        set_right.iter().for_each(|it| group.seats[*it].machine.set_wall_error(0));
        pass(5_000).await;
        assert!(makes_certificates(&group).await, "it stalls at phase {phase}");
        group.seats.iter_mut().for_each(Seat::kill);
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_have_lost_their_clocks_do_not_refuse_the_stamps_in_their_own_logs() {
    let mut group = Group::home().await;
    let [leader, first, second, late @ ..] = group.ranks().await;
    // An older ledger saves snapshots rarely, so the last blocks are only in the logs.
    pass(100_000).await;
    late.iter().for_each(|it| group.seats[*it].kill());
    for error in [HOUR, 0] {
        group.seats.iter().for_each(|it| it.machine.set_wall_error(error));
        pass(1_000).await;
    }
    group.seats.iter_mut().for_each(Seat::kill);
    for seat in [first, second] {
        let mut folder = group.seats[seat].machine.disk_image();
        folder.retain(|path, _| !path.ends_with("clock"));
        group.seats[seat].machine.restore_disk(&folder);
    }
    (0..KEYS).filter(|it| *it != leader).for_each(|it| group.seats[it].start());
    pass(10_000).await;
    assert!(makes_certificates(&group).await);
}

#[tokio::test(start_paused = true)]
async fn followers_whose_clocks_are_ahead_sign_at_a_slow_pace() {
    let mut deployment = fixtures::with_observers(fixtures::deployment(1));
    (deployment.protocol.pace, deployment.protocol.stale_after) =
        (Span::seconds(4), Span::seconds(40));
    let mut group = Group::start_in(&World::new(1), deployment, HOME, Default::default()).await;
    let [leader, down, _, ahead @ ..] = group.ranks().await;
    group.seats[down].kill();
    ahead.iter().for_each(|it| group.seats[*it].machine.set_wall_error(HOUR));
    pass(12_000).await;
    let before = group.metric(leader, "certificates_total").await;
    pass(12_000).await;
    assert!(group.metric(leader, "certificates_total").await > before);
}

/// Draws one fault. Some leave wrong clocks, or replicas down, for later ones to meet.
async fn strike(group: &mut Group, random: &Random) {
    let mut seats = Vec::from_iter(0..KEYS);
    seats.sort_by_cached_key(|_| random.u64());
    let victims = &seats[..*random.pick(&[1, 1, 2, 2, 3, 5])];
    let error = random.pick(&[-HOUR, -40_000_000, 0, 0, 20_000_000, 40_000_000, HOUR]);
    let stop: fn(&mut Seat) = match random.range(0..8) {
        0..4 => {
            return victims.iter().for_each(|it| group.seats[*it].machine.set_wall_error(*error));
        }
        4 => return victims.iter().for_each(|it| group.isolate(*it)),
        5 => return group.world.set_delay(Span::millis(1).into()..Span::millis(60).into()),
        6 => Seat::kill,
        _ => Seat::power_off,
    };
    victims.iter().for_each(|it| stop(&mut group.seats[*it]));
}

/// Real replicas meet drift, wrong wall clocks, partitions, slow networks, kills and power cuts, a few at
/// a time and in the middle of elections. Then any three or more run, and the clocks stay as wrong as they are.
#[tokio::test(start_paused = true)]
async fn no_fault_of_clocks_stalls_an_honest_ledger() {
    let seeds = std::env::var("STAMP_SEEDS").map_or(6, |it| it.parse().unwrap());
    let (mut slowest, mut refused) = (0, 0);
    for seed in 0..seeds {
        let (world, random) = (World::new(seed), Random::from_seed(!seed));
        let ledger = [HOME, VENUE][seed as usize % 2];
        let mut deployment = fixtures::with_observers(fixtures::deployment(1));
        // The tolerance is then at its least, and catching up takes no long replay.
        deployment.protocol.seizure_window = Span::seconds(10);
        let mut group = Group::start_in(&world, deployment, ledger, Default::default()).await;
        group.observers.iter_mut().for_each(|it| it.kill());
        group.seats.iter().for_each(|it| it.machine.set_drift(random.range(0..1_000) as i64 - 500));
        for round in 0..10 {
            for _ in 0..random.range(1..5) {
                strike(&mut group, &random).await;
                pass(random.range(0..*random.pick(&[50, 400, 3_000, 12_000]))).await;
            }
            world.heal();
            world.set_delay(Span(100).into()..Span::millis(1).into());
            let (first, down) = (random.range(0..5) as usize, random.range(0..3) as usize);
            for (place, seat) in (0..KEYS).map(|it| (it, (first + it) % KEYS)) {
                match &mut group.seats[seat] {
                    seat if seat.running.is_none() && place >= down => seat.start(),
                    _ => {}
                }
            }
            let mut seconds = 1;
            while !(makes_certificates(&group).await && makes_certificates(&group).await) {
                seconds += 1;
                let statuses = join_all((0..KEYS).map(|it| group.status(it))).await;
                // After several power cuts, replicas may have to hear all their peers to rejoin.
                if statuses.iter().flatten().any(|it| it.role == Role::InDoubt) {
                    group.seats.iter_mut().filter(|it| it.running.is_none()).for_each(Seat::start);
                }
                if seconds > 10 {
                    let errors =
                        Vec::from_iter(group.seats.iter().map(|it| it.machine.wall_error()));
                    panic!("seed {seed} stalls in round {round}: {errors:?} {statuses:?}");
                }
            }
            slowest = slowest.max(seconds);
            let running = Vec::from_iter((0..KEYS).filter(|it| group.seats[*it].running.is_some()));
            refused += u64::from(metrics(&group, &running, REFUSED).await.iter().any(|it| *it > 0));
        }
        group.seats.iter_mut().for_each(Seat::kill);
    }
    println!("{slowest} tries at most; in {refused} rounds a running replica had refused a leader");
}
