//! A report's encoding. One with no options has the bytes that 0.3.0 writes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::OrderReport;

const IS_PARTIAL: u8 = 1;
const HAS_OPTIONS: u8 = 2;

impl BorshSerialize for OrderReport {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let options = Some((self.options, self.entry)).filter(|it| *it != (None, None));
        let flags = if self.partial { IS_PARTIAL } else { 0 } | options.map_or(0, |_| HAS_OPTIONS);
        (self.id, self.order, self.status, self.change, self.filled).serialize(writer)?;
        (self.notional, self.fee, self.placed, self.updated, self.block).serialize(writer)?;
        (flags, self.origin).serialize(writer)?;
        options.map_or(Ok(()), |it| it.serialize(writer))
    }
}

impl BorshDeserialize for OrderReport {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, order, status, change, filled) = BorshDeserialize::deserialize_reader(reader)?;
        let (notional, fee, placed, updated, block) = BorshDeserialize::deserialize_reader(reader)?;
        let (flags, origin): (u8, _) = BorshDeserialize::deserialize_reader(reader)?;
        let (options, entry) = match flags & !IS_PARTIAL {
            0 => (None, None),
            HAS_OPTIONS => BorshDeserialize::deserialize_reader(reader)?,
            _ => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "a report has no such flags",
                ));
            }
        };
        let partial = flags & IS_PARTIAL != 0;
        Ok(Self {
            id,
            order,
            status,
            change,
            filled,
            notional,
            fee,
            placed,
            updated,
            block,
            partial,
            options,
            entry,
            origin,
        })
    }
}
