//! An account that is kept up to date by its feed.

use std::time::Duration;

use tokio::time::timeout;
use wire::{Account, BlockInfo, Event, Key, Topic};

use crate::{At, Feed, FeedItem, Ledger, Result};

/// Prices move an account's margin with no event of its own, so a follower also looks this often.
const ACCOUNT_REFRESH: Duration = Duration::from_millis(250);

/// An account as it now is, and the events that the feed has brought since the last change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountChange {
    pub at: BlockInfo,
    pub account: Account,
    pub events: Vec<Event>,
    /// Whether some events since the last change may be missing, because the feed had to start
    /// again from a snapshot. The account is right all the same.
    pub events_lost: bool,
}

/// One account at the venue, as it changes. The venue does the arithmetic, so it is never off.
pub struct AccountFollower {
    venue: Ledger,
    key: Key,
    feed: Feed,
    events: Vec<Event>,
    events_lost: bool,
    /// Whether the feed or the reader has had the account, so that any snapshot may follow a gap.
    has_begun: bool,
    last: Option<Account>,
}

impl AccountFollower {
    pub(crate) fn new(venue: Ledger, key: Key) -> Self {
        let feed = venue.feed(Topic::Account { account: key });
        Self { venue, key, feed, events: vec![], events_lost: false, has_begun: false, last: None }
    }

    /// The account at first, and then whenever it differs or has events. Cancel-safe.
    pub async fn next(&mut self) -> Result<AccountChange> {
        loop {
            let mut wait = ACCOUNT_REFRESH;
            while let Ok(item) = timeout(wait, self.feed.next()).await {
                match item? {
                    FeedItem::Update { events, .. } => self.events.extend(events),
                    FeedItem::Snapshot { .. } => self.events_lost |= self.has_begun,
                }
                (wait, self.has_begun) = (Duration::ZERO, true);
            }
            let At { at, value: account } = self.venue.account(self.key).await?;
            self.has_begun = true;
            if !self.events.is_empty() || self.events_lost || self.last.as_ref() != Some(&account) {
                self.last = Some((*account).clone());
                let events = std::mem::take(&mut self.events);
                let events_lost = std::mem::take(&mut self.events_lost);
                return Ok(AccountChange { at, account: *account, events, events_lost });
            }
        }
    }

    /// Waits until the account is as `wanted`, however long that takes.
    pub async fn until(&mut self, mut wanted: impl FnMut(&Account) -> bool) -> Result<Account> {
        self.last = None;
        loop {
            let AccountChange { account, .. } = self.next().await?;
            if wanted(&account) {
                return Ok(account);
            }
        }
    }
}
