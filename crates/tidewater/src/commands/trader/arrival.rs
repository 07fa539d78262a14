//! What the venue made of a lock, a top-up or an extension.

use std::time::Duration;

use client::{Feed, FeedItem, LienWhereabouts, Trader};
use tokio::time::{sleep, timeout};
use wire::{Amount, Claim, ClaimChange, Event, LedgerId, Lien, LienId, Message, Topic};

use super::READ_WAIT;

const POLL: Duration = Duration::from_millis(20);
/// How long a venue that has just been silent is waited for again.
const SECOND_WAIT: Duration = Duration::from_millis(500);

/// The account's feed, from before a lock was sent. Only it tells what the venue sent back from
/// what was released or seized meanwhile.
pub struct Watch(Option<(Feed, Start)>);

/// Where a lien stood before it was added to. The venue keeps or returns its units in the order that
/// they were locked, so these tell one top-up's events from another's.
#[derive(Default)]
struct Start {
    /// A block of the venue's, and the units that it had yet to hear of then.
    block: u64,
    unheard: Amount,
    locked: Amount,
}

pub struct Arrival {
    pub claim: Option<Claim>,
    /// How much the venue has sent back, unless it has heard and what it did was not seen.
    pub returned: Option<Amount>,
    /// What the lien holds, once nothing about it is in flight.
    pub remaining: Option<Amount>,
}

impl Watch {
    /// For a top-up of `lien`, or for a new lien.
    pub async fn start(trader: &Trader, lien: Option<LienId>) -> Self {
        let mut feed = trader.client().venue().feed(Topic::Collateral { account: trader.key() });
        let starting = async {
            feed.next().await.ok()?;
            match lien {
                Some(lien) => Start::read(trader, lien).await,
                None => Some(Start::default()),
            }
        };
        let start = timeout(READ_WAIT, starting).await.ok().flatten();
        Self(start.map(|start| (feed, start)))
    }

    /// Waits a moment for the venue to hear of what was `added`, which left the `lien` as it is.
    pub async fn arrival(self, trader: &Trader, lien: Lien, added: Amount) -> Arrival {
        let wait = if self.0.is_some() { READ_WAIT } else { SECOND_WAIT };
        let (returned, arrival) = tokio::join!(
            timeout(wait, self.returned(lien, added)),
            Arrival::within(wait, trader, lien.id)
        );
        let unheard = arrival.remaining.is_none().then_some(Amount::ZERO);
        Arrival { returned: returned.ok().flatten().or(unheard), ..arrival }
    }

    /// How much of it the venue sends back, however long that takes to see.
    pub async fn returned(self, lien: Lien, added: Amount) -> Option<Amount> {
        let (mut feed, Start { block, unheard: mut earlier, locked }) = self.0?;
        // Otherwise someone else has added to it meanwhile.
        (lien.locked.0.checked_sub(added.0) == Some(locked.0)).then_some(())?;
        let (mut left, mut returned) = (added, Amount::ZERO);
        while left > Amount::ZERO {
            let Ok(FeedItem::Update { at, events, .. }) = feed.next().await else { return None };
            for event in events.iter().filter(|_| at.number > block) {
                let (claim, amount, is_returned) = match *event {
                    Event::LockReturned { claim, amount, .. } => (claim, amount, true),
                    Event::Claim { claim, change: ClaimChange::Locked, amount, .. } => {
                        (claim, amount, false)
                    }
                    _ => continue,
                };
                if claim.lien == lien.id {
                    let skipped = amount.min(earlier);
                    let own = (amount - skipped).min(left);
                    (earlier, left) = (earlier - skipped, left - own);
                    returned += if is_returned { own } else { Amount::ZERO };
                }
            }
        }
        Some(returned)
    }
}

impl Start {
    /// In this order, a top-up that comes between two reads shows as a change in `locked`.
    async fn read(trader: &Trader, id: LienId) -> Option<Self> {
        let (client, owner) = (trader.client(), trader.key());
        let locked = trader.lien(id).await.ok()??.locked;
        let home = client.ledger(id.ledger).ok()?;
        let sent = home.unacknowledged(LedgerId::VENUE, owner).await.ok()?.value;
        let venue = client.venue().overview().await.ok()?;
        let heard = venue.value.links.iter().find(|it| it.peer == id.ledger)?.inbound.first()?.size;
        let unheard = sent.iter().filter(|it| it.position >= heard).map(|it| match it.message {
            Message::Locked { lien, added, .. } if lien == id => added,
            _ => Amount::ZERO,
        });
        let unheard = Amount(unheard.map(|it| it.0).try_fold(0, u64::checked_add)?);
        Some(Self { block: venue.at.number, unheard, locked })
    }
}

impl Arrival {
    /// Waits a moment for the venue to hear of a change that adds nothing to `lien`.
    pub async fn of(trader: &Trader, lien: LienId) -> Self {
        Self::within(READ_WAIT, trader, lien).await
    }

    async fn within(wait: Duration, trader: &Trader, lien: LienId) -> Self {
        let settled = timeout(wait, settled(trader, lien)).await.ok();
        Self {
            claim: settled.as_ref().and_then(|it| it.as_ref()?.claim),
            returned: Some(Amount::ZERO),
            remaining: settled
                .map(|it| it.and_then(|it| it.lien).map_or(Amount::ZERO, |it| it.remaining)),
        }
    }
}

/// Waits until nothing about a lien is in flight. It is `None` if it has been emptied.
pub async fn settled(trader: &Trader, id: LienId) -> Option<LienWhereabouts> {
    let client = trader.client();
    loop {
        let all = client::whereabouts_of(client, trader.key(), id, READ_WAIT / 2).await;
        let home_answered = all.ledgers.iter().any(|it| it.ledger == id.ledger && it.at.is_some());
        let lien = all.liens.into_iter().find(|lien| lien.id == id);
        if home_answered && lien.as_ref().is_none_or(|it| it.in_flight == Some(Default::default()))
        {
            return lien;
        }
        sleep(POLL).await;
    }
}
