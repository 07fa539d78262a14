//! Which of a lane's unacknowledged messages are replies. The peer causes those at will, so they
//! need a limit of their own.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Positions in the urgent lane, in rising order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Replies(imbl::Vector<u64>);

impl Replies {
    pub fn push(&mut self, position: u64) {
        self.0.push_back(position);
    }

    /// How many are left once the first `acknowledged` messages of the lane are.
    pub fn past(&self, acknowledged: u64) -> usize {
        self.0.len() - self.0.binary_search(&acknowledged).unwrap_or_else(|index| index)
    }

    pub fn prune(&mut self, acknowledged: u64) {
        if self.0.front().is_some_and(|first| *first < acknowledged) {
            self.0 = self.0.skip(self.0.len() - self.past(acknowledged));
        }
    }
}

impl BorshSerialize for Replies {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(&self.0).serialize(writer)
    }
}

impl BorshDeserialize for Replies {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self(Vec::deserialize_reader(reader)?.into()))
    }
}
