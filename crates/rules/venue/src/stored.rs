//! The venue's encoding: a marker and the version, the four parts, and the fields that those skip.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use wire::Version;

use crate::Venue;

/// Precedes the version. No encoding without a version begins with it.
const VERSION_MARKER: [u8; 8] = [u8::MAX; 8];

impl BorshSerialize for Venue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { shared, traders, books, treasury, reporting, sweep, allowance, scratch: _ } =
            self;
        (VERSION_MARKER, shared.version).serialize(writer)?;
        (shared, traders, books, treasury, reporting, sweep, allowance).serialize(writer)?;
        (&shared.links.overtimes, &shared.reserves).serialize(writer)?;
        shared.keeps_lapsed_on.serialize(writer)?;
        (&treasury.shortfalls, &shared.unreported_since_restore).serialize(writer)?;
        (&shared.old_prices, &traders.queues.proceeds).serialize(writer)?;
        (&treasury.settlement.sampling, &traders.queues.switches_in_outage).serialize(writer)?;
        traders.queues.first_round_ended.serialize(writer)?;
        if shared.version >= Version::V7 {
            (shared.links.retired_uppers(), &traders.claims.rare.unreported).serialize(writer)?;
            treasury.write_downs.passing.serialize(writer)?;
        }
        Ok(())
    }
}

impl BorshDeserialize for Venue {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (marker, version) = <([u8; 8], Version)>::deserialize_reader(reader)?;
        table::require(marker == VERSION_MARKER, "the venue's state names no version")?;
        let (shared, traders, books, treasury, reporting, sweep, allowance) =
            BorshDeserialize::deserialize_reader(reader)?;
        let scratch = Default::default();
        let mut venue =
            Self { shared, traders, books, treasury, reporting, sweep, allowance, scratch };
        venue.shared.version = version;
        (venue.shared.links.overtimes, venue.shared.reserves) =
            BorshDeserialize::deserialize_reader(reader)?;
        venue.shared.copy_reserves();
        venue.shared.keeps_lapsed_on = BorshDeserialize::deserialize_reader(reader)?;
        (venue.treasury.shortfalls, venue.shared.unreported_since_restore) =
            BorshDeserialize::deserialize_reader(reader)?;
        (venue.shared.old_prices, venue.traders.queues.proceeds) =
            BorshDeserialize::deserialize_reader(reader)?;
        (venue.treasury.settlement.sampling, venue.traders.queues.switches_in_outage) =
            BorshDeserialize::deserialize_reader(reader)?;
        venue.traders.queues.first_round_ended = Option::deserialize_reader(reader)?;
        if version >= Version::V7 {
            venue.shared.links.load_retired_uppers(Vec::deserialize_reader(reader)?);
            venue.traders.claims.rare.unreported = BorshDeserialize::deserialize_reader(reader)?;
            venue.treasury.write_downs.passing = BorshDeserialize::deserialize_reader(reader)?;
        }
        Ok(venue)
    }
}
