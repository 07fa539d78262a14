//! Replays records from disk, for feeds that resume from before the blocks that are in memory.

use std::sync::Arc;

use host::Host;
use wire::{BlockInfo, Record, Refusal, Topic, decode};

use super::subscribers::{Subscriber, Subscribers};
use crate::records::{Archive, Bookmark};

/// Feeds that have been sent their updates as far as the records allowed.
pub struct CaughtUp {
    pub subscribers: Vec<(Topic, Subscriber)>,
    pub outcome: Result<(), Refusal>,
}

/// Sends each of `behind` what it has missed, up to block `through` or a little further.
pub async fn run(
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
    let moved_on = |(topic, it): (_, Subscriber)| {
        (topic, Subscriber { seen: it.seen.max(sent_through), ..it })
    };
    CaughtUp { subscribers: subscribers.into_list().into_iter().map(moved_on).collect(), outcome }
}
