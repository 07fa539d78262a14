//! Finds the margin calls and breaches that a feed has skipped, in the venue's records.

use std::time::Duration;

use client::Ledger;
use tokio::time::timeout;
use wire::stream::Resume;
use wire::{BlockInfo, Event, Key};

/// Records hold every account's events, and all of a gateway's keepers come back at once.
const BYTES_MAX: usize = 64 << 20;
/// This outlasts a reader's search of all five replicas.
const RECORD_WAIT: Duration = Duration::from_secs(30);

/// The blocks between a feed's last position and its next snapshot.
#[derive(Clone, Copy)]
pub struct Gap {
    pub after: Resume,
    pub through: BlockInfo,
}

impl Gap {
    /// Passes on each of `owner`'s. `None` if some of the blocks could not be read.
    pub async fn search(self, venue: &Ledger, owner: Key, found: impl Fn(&Event)) -> Option<()> {
        let Self { after, through } = self;
        let is_restored = through.number < after.block && Some(through.stamp) > after.stamp;
        let (mut records, mut room) = (venue.records(after.block), BYTES_MAX);
        while records.position() < through.number {
            let (record, bytes) =
                timeout(RECORD_WAIT, records.next_with_bytes()).await.ok()?.ok()?;
            for event in &record.effects.events {
                if let Event::MarginCall { account, .. } | Event::Breach { account, .. } = event
                    && *account == owner
                {
                    found(event);
                }
            }
            room = room.checked_sub(bytes.len())?;
        }
        (!is_restored).then_some(())
    }
}
