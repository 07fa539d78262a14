//! Activating a version, and learning which one each linked ledger runs.
//!
//! Each party activates alone, and a ledger skips a link message that its version does not know. So
//! each ledger names its version in its lanes, and the rules send a peer only what it has proved
//! that it reads. A message is the only place for this that relays of 0.2.0 carry unread.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wire::{LedgerId, Message, Refusal, Version};

use crate::{Context, Ledger, Rules};

/// What the two ends of each link have said of their versions, since the link's last repair.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PeerVersions {
    /// The version that this ledger has named to each peer.
    told: BTreeMap<LedgerId, Version>,
    /// The highest that each peer has named. This program may not know it.
    proved: BTreeMap<LedgerId, u16>,
}

impl PeerVersions {
    /// The newest version that both `peer` and a ledger of version `own` are known to run.
    pub fn shared_with(&self, peer: LedgerId, own: Version) -> Version {
        let known = |number: &u16| Version::try_from(own.number().min(*number)).ok();
        self.proved.get(&peer).and_then(known).unwrap_or(own.min(Version::LAST_AUTOMATIC))
    }

    /// Returns a proven `message` if it is for the rules of a ledger of version `own`.
    pub fn receive(&mut self, peer: LedgerId, message: Message, own: Version) -> Option<Message> {
        match message {
            _ if message.since() > own => None,
            Message::Runs { version } => {
                let proved = self.proved.entry(peer).or_insert_with(|| {
                    // The peer may have skipped this ledger's message before its own activation.
                    self.told.remove(&peer);
                    Version::V4.number()
                });
                *proved = version.max(*proved);
                None
            }
            message => Some(message),
        }
    }

    /// Starts afresh at a repair, since either end may have been restored to before its activation.
    pub fn forget(&mut self, peer: LedgerId) {
        self.told.remove(&peer);
        self.proved.remove(&peer);
    }
}

impl<R: Rules> Ledger<R> {
    /// The block's own version is what changes the rules. A leader raises that only in the block
    /// in which it logs the operators' proposal.
    pub(crate) fn activate(&self, context: &Context, version: Version) -> Result<(), Refusal> {
        let is_first_block = context.upgraded_from.is_some() && version == self.version;
        let cause = format_args!("this ledger already runs version {}", self.version.number());
        Refusal::unless(is_first_block, cause)
    }

    /// Names this ledger's version to each peer that may not know it.
    pub(crate) fn announce_version(&mut self, context: &mut Context) {
        let message = Message::Runs { version: self.version.number() };
        if self.version < message.since() {
            return;
        }
        for link in self.links.iter().filter(|link| !link.is_frozen()) {
            let told = self.peer_versions.told.insert(link.peer(), self.version);
            // A retired ledger may be off for good, and would leave the message waiting for ever.
            if told != Some(self.version) && !link.view(self.last()).retired {
                context.sent.push((link.peer(), message.clone()));
            }
        }
    }
}
