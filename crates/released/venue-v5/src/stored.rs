//! The venue's encoding. Version 4's is hashed, so it never changes. Later versions write their
//! number before it, and the state that they added after it.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Version;

use crate::Venue;
use crate::parts::Shared;

/// Precedes a version. Version 4 begins with a block's stamp instead, which is never this.
const VERSION_MARKER: [u8; 8] = [u8::MAX; 8];

impl BorshSerialize for Venue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            shared,
            traders,
            books,
            treasury,
            reporting,
            sweep,
            allowance,
            events: _,
            scratch: _,
        } = self;
        if shared.version >= Version::V5 {
            (VERSION_MARKER, shared.version).serialize(writer)?;
        }
        (shared, traders, books, treasury, reporting, sweep, allowance).serialize(writer)?;
        if shared.version >= Version::V5 {
            shared.keeps_lapsed_on.serialize(writer)?;
            (&treasury.shortfalls, &shared.unreported_since_restore).serialize(writer)?;
            (&shared.old_prices, &traders.queues.proceeds).serialize(writer)?;
            (&treasury.settlement.sampling, &traders.queues.switches_in_outage)
                .serialize(writer)?;
            traders.queues.has_late_stops.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Venue {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let shared = read_shared(reader)?;
        let (traders, books, treasury, reporting, sweep, allowance) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (events, scratch) = Default::default();
        let mut venue =
            Self { shared, traders, books, treasury, reporting, sweep, allowance, events, scratch };
        if venue.shared.version >= Version::V5 {
            venue.shared.keeps_lapsed_on = BorshDeserialize::deserialize_reader(reader)?;
            (venue.treasury.shortfalls, venue.shared.unreported_since_restore) =
                BorshDeserialize::deserialize_reader(reader)?;
            (venue.shared.old_prices, venue.traders.queues.proceeds) =
                BorshDeserialize::deserialize_reader(reader)?;
            (venue.treasury.settlement.sampling, venue.traders.queues.switches_in_outage) =
                BorshDeserialize::deserialize_reader(reader)?;
            venue.traders.queues.has_late_stops = bool::deserialize_reader(reader)?;
        }
        Ok(venue)
    }
}

fn read_shared(reader: &mut impl Read) -> io::Result<Shared> {
    let (version, shared) = match BorshDeserialize::deserialize_reader(reader)? {
        VERSION_MARKER => BorshDeserialize::deserialize_reader(reader)?,
        stamp => (Version::V4, Shared::deserialize_reader(&mut stamp.chain(reader))?),
    };
    Ok(Shared { version, ..shared })
}
