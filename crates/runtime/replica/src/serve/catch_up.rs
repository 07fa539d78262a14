//! Replays blocks on the pool, for feeds that have missed too many to replay beside the live ones.

use std::collections::VecDeque;
use std::sync::Arc;

use host::Host;
use wire::{BlockInfo, Effects, Height, Record, Refusal, Topic, decode};

use super::recent::is_old;
use super::subscribers::{Subscriber, Subscribers};
use crate::node::Node;
use crate::records::{Archive, Bookmark};

/// Replaying this many events takes a few milliseconds, which is as long as other work should wait.
pub const EVENTS_PER_TURN: usize = 8_192;

/// Feeds that have been sent their updates as far as the records allowed.
pub struct CaughtUp {
    pub subscribers: Vec<(Topic, Subscriber)>,
    pub outcome: Result<(), Refusal>,
}

/// Sends `subscribers` their updates from these consecutive `blocks`.
pub async fn from_memory(
    host: Host,
    mut subscribers: Subscribers,
    mut blocks: VecDeque<(BlockInfo, Arc<Effects>)>,
) -> Vec<(Topic, Subscriber)> {
    let through = blocks.back().map_or(0, |(at, _)| at.number);
    while !blocks.is_empty() {
        let replay = move || {
            let mut events = 0;
            while events < EVENTS_PER_TURN
                && let Some((at, effects)) = blocks.pop_front()
            {
                subscribers.send(at, &effects.events);
                events += effects.events.len();
            }
            (subscribers, blocks)
        };
        (subscribers, blocks) = host.compute(replay).await;
    }
    advanced(subscribers, through)
}

/// Sends each of `behind` what it has missed, up to block `through` or a little further.
pub async fn from_records(
    host: Host,
    archive: Arc<Archive>,
    behind: Vec<(Topic, Subscriber)>,
    through: u64,
) -> CaughtUp {
    let oldest = behind.iter().map(|(_, subscriber)| subscriber.seen).fold(through, u64::min);
    let (mut bookmark, mut sent_through) = (Bookmark::new(oldest), oldest);
    let (mut subscribers, mut outcome) = (Subscribers::default(), Ok(()));
    behind.into_iter().for_each(|(topic, subscriber)| subscribers.add(topic, subscriber));
    while sent_through < through && outcome.is_ok() {
        let records = archive.read(&mut bookmark).await;
        let replay = move || {
            let outcome = records.and_then(|records| {
                records.iter().try_for_each(|bytes| {
                    let Record { number, term, block, effects } = decode(bytes)?;
                    let at = BlockInfo { number, term, stamp: block.stamp, height: block.height };
                    subscribers.send(at, &effects.events);
                    sent_through = number;
                    Ok(())
                })
            });
            (subscribers, sent_through, outcome)
        };
        (subscribers, sent_through, outcome) = host.compute(replay).await;
    }
    CaughtUp { subscribers: advanced(subscribers, sent_through), outcome }
}

/// The earliest of these sorted `blocks` that the records follow with a young one, and that one's height.
pub async fn earliest_replayable(
    node: &Node,
    archive: &Archive,
    mut blocks: &[u64],
) -> Option<(u64, Height)> {
    let (newest, mut earliest) = (node.head.borrow().as_ref()?.block.height, None);
    while let (earlier, [block, later @ ..]) = blocks.split_at(blocks.len() / 2) {
        let height = height_after(&node.host, archive, *block).await;
        match height.filter(|it| !is_old(*it, newest, node.protocol())) {
            Some(height) => (blocks, earliest) = (earlier, Some((*block, height))),
            None => blocks = later,
        }
    }
    earliest
}

async fn height_after(host: &Host, archive: &Archive, block: u64) -> Option<Height> {
    let mut bookmark = Bookmark::new(block);
    loop {
        if let Some(bytes) = archive.read(&mut bookmark).await.ok()?.into_iter().next() {
            return host.compute(move || Some(decode::<Record>(&bytes).ok()?.block.height)).await;
        }
    }
}

fn advanced(subscribers: Subscribers, sent_through: u64) -> Vec<(Topic, Subscriber)> {
    let mut list = subscribers.into_list();
    list.iter_mut().for_each(|(_, it)| it.seen = it.seen.max(sent_through));
    list
}
