//! A follower that is behind shows a new credit as soon as its leader has executed it.

use std::time::Duration;

use client::FeedItem;
use host::Random;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::{Instant, sleep, timeout};
use wire::stream::Request;
use wire::{KEYS, LedgerId, Topic};

use super::{snapshot, update};
use crate::alice;
use crate::group::Group;
use crate::notebook::{add, counted, credit};

const STALL: Duration = Duration::from_millis(200);
const PROMPT: Duration = Duration::from_micros(1);

#[tokio::test(start_paused = true)]
async fn a_stalled_follower_shows_a_credit_at_once_and_after_the_accounts_earlier_updates() {
    let group = Group::start(&World::new(1), LedgerId::VENUE, Options::default()).await;
    let (account, slow) = (alice().public(), group.ranks().await[1]);
    let mut feeds = vec![];
    for topic in [Topic::Account { account }, Topic::Collateral { account }] {
        let mut feed = group.subscribe(slow, Request::Subscribe { topic, resume: None }).await;
        snapshot(&mut feed).await;
        feeds.push(feed);
    }
    sleep(2 * STALL).await;
    let mut require_update = async |total| {
        for feed in &mut feeds {
            let (position, events) = update(feed).await;
            assert_eq!((position.sequence, &events[0]), (total, &counted(account, total)));
        }
    };

    group.seats[slow].machine.set_job_delay(STALL..STALL + PROMPT);
    for action in [add(account, 1), add(account, 1), credit()] {
        group.run(&alice(), action).await;
    }
    let answered = Instant::now();
    for total in 1..=3 {
        require_update(total).await;
    }
    assert!(answered.elapsed() < STALL / 20, "{:?}", answered.elapsed());

    group.seats[slow].machine.set_job_delay(Duration::ZERO..PROMPT);
    group.run(&alice(), add(account, 1)).await;
    require_update(4).await;
}

#[tokio::test(start_paused = true)]
async fn credits_leave_no_gap_and_come_once_amid_stalls_cuts_and_restarts() {
    const UPDATES: u64 = 600;
    for seed in 0..4 {
        let (world, random) = (World::new(seed), Random::from_seed(seed));
        let mut group = Group::start(&world, LedgerId::VENUE, Options::default()).await;
        let account = alice().public();
        let mut feed = group.client.follower().feed(Topic::Account { account });
        feed.next().await.unwrap();
        let reading = tokio::spawn(async move {
            let mut total = 0;
            while total < UPDATES {
                match feed.next().await.unwrap() {
                    FeedItem::Update { events, .. } => {
                        total += 1;
                        assert_eq!(events[0], counted(account, total), "seed {seed}");
                    }
                    FeedItem::Snapshot { view: wire::View::Holdings(it), .. } => {
                        assert!(it.balances[0].free.0 >= total, "seed {seed}");
                        total = it.balances[0].free.0;
                    }
                    other => panic!("{other:?}"),
                }
            }
        });
        for sent in 0..UPDATES {
            let seat = *random.pick(&Vec::from_iter(0..KEYS));
            match sent % 150 {
                50 => world
                    .cut(&group.seats[group.leader().await].machine, &group.seats[seat].machine),
                60 => world.heal(),
                100 => {
                    let leader = group.leader().await;
                    group.seats[leader].kill();
                    group.seats[leader].start();
                }
                _ if sent % 5 == 0 => {
                    let longest = *random.pick(&[PROMPT, PROMPT, STALL / 5]);
                    group.seats[seat].machine.set_job_delay(Duration::ZERO..longest);
                }
                _ => {}
            }
            group.run(&alice(), random.pick(&[add(account, 1), credit()]).clone()).await;
        }
        timeout(100 * STALL, reading).await.expect("the feed has stopped").unwrap();
    }
}
