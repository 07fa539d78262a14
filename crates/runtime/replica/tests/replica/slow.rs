//! Machines that are slow and not dead. Times are simulated.

use host::simulated::Machine;
use tokio::task::JoinSet;
use tokio::time::{Duration, Instant};
use wire::{SecretKey, Span};

use crate::group::Group;
use crate::notebook::add;
use crate::overload::bulky;
use crate::{alice, pass};

/// Keeps this many commands of 40 kB waiting, with a `pause` in milliseconds after each answer.
async fn flood(group: &Group, commands: usize, pause: u64) -> JoinSet<()> {
    let command = group.sign(&SecretKey::from_phrase("flooder"), bulky()).await;
    let (client, mut senders) = (group.client.separate(), JoinSet::new());
    for (client, command) in std::iter::repeat_n((client, command), commands) {
        senders.spawn(async move {
            loop {
                _ = client.submit(command.clone()).await;
                pass(pause).await;
            }
        });
    }
    senders
}

/// The longest that a quiet trader waits for any of ten commands.
async fn longest_wait(group: &Group) -> Duration {
    let mut longest = Duration::ZERO;
    for _ in 0..10 {
        let began = Instant::now();
        group.run(&alice(), add(alice().public(), 1)).await;
        longest = longest.max(began.elapsed());
        pass(300).await;
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn long_commands_that_would_fill_any_uplink_hold_up_nobody_and_move_no_leader() {
    for (mbit_per_second, millis_max) in [(100, 350), (20, 1_000)] {
        let group = Group::home().await;
        let term = group.serving(0).await.term;
        group.seats.iter().for_each(|seat| seat.machine.limit_uplink(mbit_per_second));
        let _flood = flood(&group, 60, 1).await;
        pass(2_000).await;
        let waited = longest_wait(&group).await;
        assert!(waited.as_millis() < millis_max, "{waited:?} at {mbit_per_second} Mbit/s");
        assert_eq!(group.serving(0).await.term, term);
    }
}

/// Sends 250 small commands a second.
fn trade(group: &Group) -> JoinSet<()> {
    let client = group.client.separate();
    JoinSet::from_iter([async move {
        loop {
            let client = client.clone();
            tokio::spawn(async move { client.execute(&alice(), add(alice().public(), 1)).await });
            pass(4).await;
        }
    }])
}

/// Slows the leader of a busy ledger, and checks that another leads within 3 s and then stays.
async fn assert_replaced(slow_down: impl Fn(&Machine)) {
    let group = Group::home().await;
    let [slow, follower, ..] = group.ranks().await;
    group.set_step_time(Span(500));
    let _load = (flood(&group, 8, 100).await, trade(&group));
    pass(2_000).await;
    let term = group.serving(follower).await.term;
    slow_down(&group.seats[slow].machine);
    pass(3_000).await;
    assert_eq!(group.status(follower).await.unwrap().term, term + 1);
    assert!(longest_wait(&group).await < Duration::from_millis(100));
    assert_ne!(group.leader().await, slow);
    assert_eq!(group.serving(follower).await.term, term + 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_uplink_carries_half_of_its_load_is_replaced() {
    assert_replaced(|machine| machine.limit_uplink(50)).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_executes_much_more_slowly_than_its_followers_is_replaced() {
    assert_replaced(|machine| machine.set_step_time(Duration::from_millis(5))).await;
}

#[tokio::test(start_paused = true)]
async fn five_replicas_whose_execution_is_as_busy_keep_their_leader() {
    let group = Group::home().await;
    let term = group.serving(0).await.term;
    group.set_step_time(Span::millis(5));
    let _load = trade(&group);
    pass(6_000).await;
    assert_eq!(group.serving(0).await.term, term);
}

/// Kills a follower after two others have taken this long over each step for 20 s.
async fn assert_a_signer_is_spare(step_time: Span) {
    let mut group = Group::home().await;
    let [leader, _, quick, slow @ ..] = group.ranks().await;
    slow.iter().for_each(|&seat| group.seats[seat].machine.set_step_time(step_time.into()));
    let _load = trade(&group);
    pass(20_000).await;
    group.seats[quick].kill();
    pass(100).await;
    let before = group.metric(leader, "certificates_total").await;
    pass(2_000).await;
    assert!(group.metric(leader, "certificates_total").await > before, "no third replica signs");
}

#[tokio::test(start_paused = true)]
async fn two_followers_that_keep_up_leave_a_spare_signer() {
    assert_a_signer_is_spare(Span(500)).await;
}

/// A known issue: the leader waits for two followers, and the other two fall ever further behind.
#[tokio::test(start_paused = true)]
#[should_panic = "no third replica signs"]
async fn two_slow_followers_leave_a_spare_signer() {
    assert_a_signer_is_spare(Span::millis(10)).await;
}
