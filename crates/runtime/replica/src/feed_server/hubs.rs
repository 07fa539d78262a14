//! Spreads a feed server's connections over a few threads, each with a hub of its own.
//!
//! The hubs share each block's bytes. The first runs where the blocks arrive, so a small deployment's
//! updates wait for no other thread.

use std::sync::Arc;

use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::task::JoinSet;
use wire::Refusal;
use wire::stream::BlockEvents;

use crate::serve::feeds::{Entrance, Feeds};

/// Those of the hubs after the first. Each reads every update's topic, so more would gain little.
pub const OTHER_THREADS: [&str; 3] = ["feeds-1", "feeds-2", "feeds-3"];
/// A hub takes this many connections before the next takes any. Each is a gateway's, as a rule.
const CONNECTIONS_BEFORE_NEXT: usize = 4;
/// A hub that is this many blocks behind misses the next, and so ends its feeds.
const BLOCKS_WAITING_MAX: usize = 4_096;

/// Where a connection is served. It counts there for as long as it holds this.
pub struct Place {
    pub feeds: Entrance,
    pub runtime: Handle,
}

/// The next block, or why none of those so far can be trusted.
type News = Result<BlockEvents, Refusal>;

/// The hubs after the first.
#[derive(Default)]
pub struct Others(Vec<Sender<News>>);

impl Others {
    pub fn start(&mut self, feeds: Feeds, runtime: &Handle, tasks: &mut JoinSet<()>) {
        let (sender, news) = mpsc::channel(BLOCKS_WAITING_MAX);
        tasks.spawn_on(serve(feeds, news), runtime);
        self.0.push(sender);
    }

    pub fn tell(&self, news: Result<&BlockEvents, &Refusal>) {
        self.0.iter().for_each(|it| _ = it.try_send(news.cloned().map_err(Refusal::clone)));
    }
}

async fn serve(mut feeds: Feeds, mut news: Receiver<News>) {
    loop {
        tokio::select! {
            biased;
            Some(news) = news.recv() => match news {
                Ok(block) => feeds.publish(block),
                Err(refusal) => feeds.hub.clear(&refusal),
            },
            () = feeds.take_turn() => {}
        }
    }
}

/// The first that has room, or else the one with the fewest connections.
pub fn choose<T>(places: &[Arc<T>]) -> Arc<T> {
    let load = |it: &&Arc<T>| Arc::strong_count(it).max(CONNECTIONS_BEFORE_NEXT);
    places.iter().min_by_key(load).expect("there is a first hub").clone()
}

#[test]
fn connections_fill_each_hub_in_turn_and_then_spread_evenly() {
    let places = [0, 1, 2].map(Arc::new);
    let mut held = Vec::from_iter((0..15).map(|_| choose(&places)));
    assert_eq!(
        Vec::from_iter(held.iter().map(|it| **it)),
        [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 0, 1, 2]
    );
    held.remove(4);
    assert_eq!(*choose(&places), 1);
}
