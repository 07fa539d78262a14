//! Runs blocks of version 1 on its frozen venue.

use ledger::Context;
use wire::{Command, Event, LedgerId, Message, Outcome};

use crate::state::upgrade::same;

pub fn replay(
    venue: &mut venue_v1::Venue,
    context: &mut Context,
    inbox: &[(LedgerId, Message)],
    commands: &[&Command],
) -> Vec<Outcome> {
    let peers = context.peers.iter();
    let mut old = venue_v1::Context {
        block: context.block,
        restored: context.restored,
        peers: peers
            .map(|it| venue_v1::Peer {
                ledger: it.ledger,
                bound: it.bound,
                backlogged: it.backlogged,
            })
            .collect(),
        events: vec![],
        sent: vec![],
    };
    // Version 1 passed over a message that it could not read.
    let inbox: Vec<_> = inbox.iter().flat_map(|it| wire::decode(&wire::encode(it))).collect();
    let outcomes = venue.execute(&mut old, &inbox, commands);
    context.events.extend(old.events.into_iter().map(Event::from));
    context.sent.extend(old.sent.iter().map(same::<(LedgerId, Message)>));
    outcomes
}
