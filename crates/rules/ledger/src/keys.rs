//! A ledger's link keys, over all its links. Each link has its own, since a repair changes only one.

use link::Link;
use wire::{KeySet, LinkKeys, Refusal};

use crate::{Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// Refuses a key that any link has stopped using, since it may be exposed or destroyed.
    pub(crate) fn require_unretired(&self, keys: &KeySet) -> Result<(), Refusal> {
        self.links.iter().try_for_each(|link| link.outbox().require_unretired(keys))
    }

    /// Of the `usable` links' keys, those that were last put in force. A rotation gives every link
    /// that signs the same keys, so they are those of the last repair.
    pub(crate) fn latest_keys_of(&self, usable: impl Fn(&Link) -> bool) -> Option<KeySet> {
        let is_sound = |link: &Link| self.require_unretired(link.outbox().keys()).is_ok();
        let links = self.links.iter().filter(|link| usable(link));
        links.max_by_key(|link| (is_sound(link), link.opened_at())).map(|it| *it.outbox().keys())
    }

    pub(crate) fn link_keys(&self) -> LinkKeys {
        let links = || self.links.iter();
        LinkKeys {
            latest: self.latest_keys_of(|link| !link.is_silent()),
            retired: links().flat_map(|link| link.outbox().retired()).collect(),
            retired_by_peers: links().flat_map(|link| link.inbox().retired()).collect(),
            silent: links().filter(|link| link.is_silent()).map(Link::peer).collect(),
        }
    }
}
