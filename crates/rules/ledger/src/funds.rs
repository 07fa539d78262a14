//! Finds one owner's locks and payouts among the messages that a link has yet to deliver.
//!
//! A backlog may hold millions, and every trader may ask, so each page is decoded only once. Pages go
//! by their digests, so whatever is remembered is true of any copy of the state, and is no part of it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use link::{Lane, Link};
use wire::{Hash, Key, LedgerId, Message, Queued, View};

use crate::backlog::pages_of;

/// By first position and digest: the owner and position of each lock and payout, in order.
type Pages = BTreeMap<(u64, Hash), Vec<(Key, u64)>>;

/// The pages that the last question about each link met. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct FundsIndex(Arc<Mutex<BTreeMap<LedgerId, Pages>>>);

impl FundsIndex {
    pub fn unacknowledged(&self, link: &Link, owner: Key) -> View {
        let mut links = self.0.lock().expect("indexing never panics");
        let pages = links.entry(link.peer()).or_default();
        let (mut known, mut found) = (std::mem::take(pages), vec![]);
        for lane in link.outbox().lanes() {
            for page in pages_of(lane) {
                let id = (page.start, lane.digest(page.clone()));
                let owners = known.remove(&id).unwrap_or_else(|| index(lane, page));
                let from = owners.partition_point(|(whose, _)| *whose < owner);
                let own = owners[from..].iter().take_while(|(whose, _)| *whose == owner);
                found.extend(own.flat_map(|&(_, position)| queued(lane, position..position + 1)));
                pages.insert(id, owners);
            }
        }
        View::Unacknowledged(found)
    }
}

fn index(lane: &Lane, page: Range<u64>) -> Vec<(Key, u64)> {
    let owner = |Queued { position, message }| match message {
        Message::Locked { owner, .. } | Message::Payout { to: owner, .. } => {
            Some((owner, position))
        }
        _ => None,
    };
    let mut owners = Vec::from_iter(queued(lane, page).filter_map(owner));
    owners.sort_unstable();
    owners
}

fn queued(lane: &Lane, positions: Range<u64>) -> impl Iterator<Item = Queued> {
    positions.clone().zip(lane.messages_in(positions)).filter_map(|(position, payload)| {
        Some(Queued { position, message: wire::decode(&payload.0).ok()? })
    })
}
