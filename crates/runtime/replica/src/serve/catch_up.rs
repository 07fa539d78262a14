//! Replays blocks on the pool, for feeds that have missed too many to replay beside the live ones.

use std::collections::VecDeque;
use std::sync::Arc;

use host::Host;
use wire::{BlockInfo, Effects, Record, Refusal, Topic, decode};

use super::subscribers::{Subscriber, Subscribers};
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

fn advanced(subscribers: Subscribers, sent_through: u64) -> Vec<(Topic, Subscriber)> {
    let mut list = subscribers.into_list();
    list.iter_mut().for_each(|(_, it)| it.seen = it.seen.max(sent_through));
    list
}
