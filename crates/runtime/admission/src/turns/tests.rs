use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const WORK: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(60);
const QUIET: u8 = 200;

/// A connection from `host`, and what tells it to end.
fn connect(host: u8) -> (Caller, Arc<Notify>) {
    let cut = Arc::new(Notify::new());
    let own = cut.clone();
    (Caller::new(&format!("192.0.2.{host}:1"), move || own.notify_waiters()), cut)
}

/// A connection from each of `hosts` keeps so many `calls` going. With a `lease` a turn is kept until
/// it is recalled, and otherwise for `WORK`.
async fn flood(
    turns: &Arc<Turns>,
    hosts: impl IntoIterator<Item = u8>,
    calls: usize,
    lease: Option<Duration>,
) -> JoinSet<()> {
    let mut flood = JoinSet::new();
    for (caller, cut) in hosts.into_iter().flat_map(|host| vec![connect(host); calls]) {
        let turns = turns.clone();
        flood.spawn(async move {
            loop {
                let recalled = cut.notified();
                match turns.wait(&caller, 1, PATIENCE, lease).await {
                    Some(_turn) if lease.is_some() => recalled.await,
                    _turn => sleep(WORK).await,
                }
            }
        });
    }
    sleep(SECOND).await;
    flood
}

async fn quiet_wait(turns: &Turns) -> Duration {
    let asked = Instant::now();
    turns.take(&connect(QUIET).0, PATIENCE).await.expect("the quiet caller gets a turn");
    asked.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_quiet_caller_gets_the_next_turn_beside_a_busy_address_or_busy_connections() {
    for (size, host, connections, calls) in [(1, 1, 100, 1), (64, 1, 1_000, 1), (64, QUIET, 16, 64)]
    {
        let turns = Arc::new(Turns::new(size));
        let _flood = flood(&turns, vec![host; connections], calls, None).await;
        assert!(quiet_wait(&turns).await < WORK);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_of_more_than_its_share_gives_way_at_once() {
    for (host, connections, calls) in [(1, 64, 1), (QUIET, 16, 4)] {
        let turns = Arc::new(Turns::new(64));
        let _flood = flood(&turns, vec![host; connections], calls, Some(WORK)).await;
        assert_eq!(quiet_wait(&turns).await, Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_of_one_turn_gives_way_when_its_lease_ends() {
    for hosts in [[1, 2], [QUIET; 2]] {
        let turns = Arc::new(Turns::new(2));
        let _flood = flood(&turns, hosts, 1, Some(WORK)).await;
        assert_eq!(quiet_wait(&turns).await, WORK - SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn an_address_that_has_its_share_cuts_nobody_else_off() {
    let (turns, (quiet, cut)) = (Arc::new(Turns::new(2)), connect(QUIET));
    let _turn = turns.take_on_lease(&quiet, PATIENCE, SECOND).await.unwrap();
    let recalled = cut.notified();
    let _flood = flood(&turns, [1; 10], 1, Some(WORK)).await;
    assert!(timeout(PATIENCE, recalled).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_renewed_lease_is_not_recalled() {
    let (turns, (holder, cut)) = (Turns::new(1), connect(1));
    let turn = turns.take_on_lease(&holder, PATIENCE, SECOND).await.unwrap();
    turn.lease(Instant::now() + PATIENCE);
    let recalled = cut.notified();
    assert!(turns.take(&connect(2).0, WORK).await.is_none());
    assert!(timeout(SECOND, recalled).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_more_work_than_there_are_turns_and_those_who_give_up_hold_nobody_up() {
    let turns = Turns::new(1);
    let first = turns.take(&connect(1).0, PATIENCE).await.unwrap();
    for host in [1, 2] {
        assert!(turns.take(&connect(host).0, PATIENCE).await.is_none());
    }
    drop(first);
    for host in [1, 2] {
        assert!(turns.take(&connect(host).0, PATIENCE).await.is_some());
    }
}

/// An open bug: `journal/shared-pools.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it was shut out")]
async fn a_quiet_caller_gets_a_turn_beside_far_more_addresses_than_turns() {
    let turns = Arc::new(Turns::new(2));
    let _flood = flood(&turns, 1..=100, 1, Some(WORK)).await;
    assert!(turns.take(&connect(QUIET).0, 2 * WORK).await.is_some(), "it was shut out");
}
