//! A feed on the followers, while they stall, are cut off and restart.

use std::time::Duration;

use client::FeedItem;
use host::Random;
use host::simulated::World;
use tidewater_replica::Options;
use tokio::time::timeout;
use wire::{KEYS, LedgerId, Topic};

use crate::alice;
use crate::group::Group;
use crate::notebook::{add, counted, credit};

const STALL: Duration = Duration::from_millis(200);
const PROMPT: Duration = Duration::from_micros(1);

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
