//! The state's encoding. A ledger with no gate has the bytes that earlier releases stored.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Collateral;
use crate::gate::Gate;
use crate::overtime::Endings;

/// Precedes the gate. It stands where the endings' flag would, which is never this.
const HAS_GATE: u8 = 6;
/// The same for the gate's waits, which follow it.
const HAS_WAITS: u8 = 7;

impl BorshSerialize for Collateral {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { id, protocol, funds, liens, keepers, totals, backlog, endings, gate } = self;
        (id, protocol, funds, liens, keepers, totals, backlog).serialize(writer)?;
        gate.iter().try_for_each(|gate| (HAS_GATE, gate).serialize(writer))?;
        let mut waits = gate.iter().map(|it| &it.waits).filter(|it| !it.is_empty());
        waits.try_for_each(|waits| (HAS_WAITS, waits).serialize(writer))?;
        endings.serialize(writer)
    }
}

impl BorshDeserialize for Collateral {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (id, protocol, funds, liens, keepers, totals, backlog) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (gate, flag) = match u8::deserialize_reader(reader)? {
            HAS_GATE => {
                let (mut gate, mut flag): (Gate, u8) =
                    BorshDeserialize::deserialize_reader(reader)?;
                if flag == HAS_WAITS {
                    (gate.waits, flag) = BorshDeserialize::deserialize_reader(reader)?;
                }
                (Some(gate.into()), flag)
            }
            flag => (None, flag),
        };
        let endings = Endings::deserialize_reader(&mut [flag].chain(reader))?;
        Ok(Self { id, protocol, funds, liens, keepers, totals, backlog, endings, gate })
    }
}
