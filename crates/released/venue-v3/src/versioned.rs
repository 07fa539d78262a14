//! Runs blocks of version 1 on the frozen venue, and later ones on the live venue.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Listed, Reading, Rules};
use wire::{Command, Deployment, Event, LedgerId, Message, Outcome, Query, Refusal, Version, View};

use crate::Venue;
use crate::state::upgrade::same;

/// The venue as replicas run it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Versioned {
    /// A released state, until the first block of a later version.
    V1(Box<venue_v1::Venue>),
    Current(Box<Venue>),
}

impl Versioned {
    /// What the reporters last said of a market's price, whether or not it is the mark.
    pub fn last_reported(&self, market: wire::MarketId) -> Option<wire::Price> {
        let Self::Current(venue) = self else { return None };
        venue.listings.market(market).ok()?.pricing.last_reported()
    }

    /// The expiry of the lien that an unconfirmed seizure is on.
    pub fn expiry_under(&self, ledger: LedgerId, seizure: wire::SeizureId) -> Option<wire::Height> {
        let Self::Current(venue) = self else { return None };
        Some(venue.claims.seized_place(ledger, seizure)?.expiry)
    }
}

impl Rules for Versioned {
    const AWAITS_PROOFS: bool = Venue::AWAITS_PROOFS;

    fn found(deployment: &Deployment, ledger: LedgerId) -> Self {
        Self::Current(Box::new(Venue::found(deployment, ledger)))
    }

    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::V1)
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        match self {
            Self::Current(venue) => venue.execute(context, inbox, commands),
            Self::V1(old) if context.version == Version::V1 => {
                replay(old, context, inbox, commands)
            }
            Self::V1(old) => {
                *self = Self::Current(Box::new(Venue::upgraded(old)));
                self.execute(context, inbox, commands)
            }
        }
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        match self {
            Self::Current(venue) => venue.query(context, query),
            Self::V1(_) => {
                Err(Refusal::unavailable("the venue is replaying its log for an upgrade"))
            }
        }
    }

    fn holders(&self) -> Vec<wire::Key> {
        if let Self::Current(venue) = self { venue.holders() } else { vec![] }
    }

    fn reporters(&self) -> Vec<wire::Key> {
        match self {
            Self::Current(venue) => venue.terms.reporters.clone(),
            Self::V1(old) => old.terms.reporters.clone(),
        }
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        let Self::Current(venue) = self else { return Reading::now(self.query(context, query)) };
        venue.read(context, query).within_some(|versioned| match versioned {
            Self::Current(venue) => Some(&mut **venue),
            Self::V1(_) => None,
        })
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        if let Self::Current(venue) = self { venue.tables() } else { vec![] }
    }

    fn reindex(&mut self) -> io::Result<()> {
        if let Self::Current(venue) = self { venue.reindex() } else { Ok(()) }
    }

    fn prepare(&mut self) {
        if let Self::Current(venue) = self {
            venue.prepare();
        }
    }

    fn counted_rows(&self) -> u32 {
        if let Self::Current(venue) = self { venue.counted_rows() } else { 0 }
    }

    fn has_work(&self) -> bool {
        matches!(self, Self::Current(venue) if venue.has_work())
    }
}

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
