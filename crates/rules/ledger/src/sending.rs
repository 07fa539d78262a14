//! Puts a block's messages in their lanes. Most of the work is hashing, and each link's is its own.

use link::Link;
use runner::Runner;
use wire::{LedgerId, Message, Payload, Sent, Version};

use crate::versions::PeerVersions;

pub(crate) struct Sender<'a> {
    pub links: &'a mut [Link],
    pub peer_versions: &'a PeerVersions,
    pub version: Version,
}

impl Sender<'_> {
    /// Returns the messages in their order, each with its position.
    pub fn send(self, runner: &Runner, mut messages: Vec<(LedgerId, Message)>) -> Vec<Sent> {
        let Self { links, peer_versions, version } = self;
        let shared_with = |peer| peer_versions.shared_with(peer, version);
        crate::results::join(&mut messages, |peer| shared_with(peer) >= Version::V4);
        let unplaced = |(destination, message)| Sent { destination, position: 0, message };
        let mut sent = Vec::from_iter(messages.into_iter().map(unplaced));
        let is_worth_sharing = runner.shards(sent.len()) > 1;

        let mut by_link = Vec::from_iter(links.iter_mut().map(|link| (link, vec![])));
        for it in &mut sent {
            let own = by_link.iter_mut().find(|(link, _)| link.peer() == it.destination);
            own.expect("the rules send only to peers").1.push(it);
        }
        let append = |(link, sent): (&mut Link, Vec<&mut Sent>)| {
            let shared = shared_with(link.peer());
            for Sent { position, message, .. } in sent {
                let is_readable = message.since() <= shared || message.may_be_skipped();
                assert!(is_readable, "{message:?} would be lost");
                *position = match message.is_result() && version > Version::V1 {
                    true => link.reply(Payload::of(message)),
                    false => link.send(message.lane(), Payload::of(message)),
                };
            }
        };
        match is_worth_sharing {
            true => _ = runner.run(by_link, append),
            false => by_link.into_iter().for_each(append),
        }
        sent
    }
}
