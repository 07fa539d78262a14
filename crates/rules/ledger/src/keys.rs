//! A ledger's link keys, over all its links. Each link has its own, since a frozen one
//! keeps them until its repair.

use link::Link;
use wire::{Change, KeySet, LinkKeys, Refusal, Setting, Version};

use crate::ledger::UNSIGNED_HANDOVERS_MAX;
use crate::{Ledger, Rules};

impl<R: Rules> Ledger<R> {
    /// Refuses a key that any link has stopped using, since it may be exposed or destroyed.
    pub(crate) fn require_unretired(&self, keys: &KeySet) -> Result<(), Refusal> {
        self.links.iter().try_for_each(|link| link.outbox().require_unretired(keys))
    }

    /// Of the `usable` links' keys, those that were last put in force. A rotation gives every link
    /// that signs the same keys, so they are those of the last repair. A frozen link's come last,
    /// since it may have been suspended for their theft.
    pub(crate) fn latest_keys_of(&self, usable: impl Fn(&Link) -> bool) -> Option<KeySet> {
        let is_sound = |link: &Link| self.require_unretired(link.outbox().keys()).is_ok();
        let links = self.links.iter().filter(|link| usable(link));
        let rank = |link: &&Link| {
            // Version 2 noted only when a repair ended, and one that never did has no age.
            let ended_at = Some(link.opened_at()).filter(|block| *block <= self.last().number + 1);
            let began_at = self.changes.last_of(Setting::RepairedKeys(link.peer()));
            (is_sound(link), !link.is_frozen(), began_at, ended_at)
        };
        links.max_by_key(rank).map(|it| *it.outbox().keys())
    }

    /// Hands every open link over to `keys`, which a repair has just put in force on one, since readers
    /// follow one set of keys. A frozen link signs nothing more that matters until its own repair.
    pub(crate) fn hand_open_links_over(&mut self, keys: KeySet) {
        let (now, version) = (*self.last(), self.version);
        let is_outdated = |own: &KeySet| {
            self.require_unretired(own).is_err()
                || *own != keys && version.has(Change::KeysStayProvable)
        };
        let is_due = |link: &Link| {
            !link.is_frozen()
                && link.outbox().unsigned_handovers().len() < UNSIGNED_HANDOVERS_MAX
                && is_outdated(link.outbox().keys())
        };
        let due = Vec::from_iter(self.links.iter().map(is_due));
        let links = self.links.iter_mut().zip(due).filter(|(_, is_due)| *is_due);
        links.for_each(|(link, _)| link.rotate(keys, &now, version));
    }

    /// Before version 5, repairs with separate cards left the open links with different keys.
    pub(crate) fn unite_keys(&mut self, upgraded_from: Version) {
        if upgraded_from < Change::KeysStayProvable.since()
            && self.version >= Change::KeysStayProvable.since()
            && let Some(keys) = self.latest_keys_of(|link| !link.is_frozen())
            && self.require_unretired(&keys).is_ok()
        {
            self.hand_open_links_over(keys);
        }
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
