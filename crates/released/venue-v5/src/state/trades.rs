//! A market's latest trades.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;
use wire::Trade;

const KEPT: usize = 64;

/// Oldest first. A clone shares them. The standard `Arc` would fence memory at every trade.
#[derive(Clone, Default)]
pub struct Trades(pub Arc<VecDeque<Trade>>);

impl Trades {
    pub fn push(&mut self, trade: Trade) {
        let trades = Arc::make_mut(&mut self.0);
        if trades.len() == KEPT {
            trades.pop_front();
        }
        trades.push_back(trade);
    }

    /// One of two stages of warming what a push changes.
    #[inline]
    pub fn warm(&self, stage: usize) {
        match stage {
            0 => table::prefetch::<VecDeque<_>>(&self.0),
            _ => self.0.front().into_iter().for_each(table::prefetch),
        }
    }

    pub fn to_vec(&self) -> Vec<Trade> {
        self.0.iter().copied().collect()
    }
}

impl FromIterator<Trade> for Trades {
    fn from_iter<I: IntoIterator<Item = Trade>>(trades: I) -> Self {
        Self(Arc::new(trades.into_iter().collect()))
    }
}

impl BorshSerialize for Trades {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize(writer)
    }
}

impl BorshDeserialize for Trades {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::from_iter)
    }
}
