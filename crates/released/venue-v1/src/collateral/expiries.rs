//! How much of an asset's claims expires when, in coarse steps.
//!
//! Every lock, seizure and release changes a step, so neighbours share a row, and the tree of rows
//! is small enough to stay in the cache.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;
use wire::{Amount, Height};

use crate::collections::Sorted;
use crate::math::clamp_unsigned;

/// Heights to a step.
const STEP: u64 = 128;
/// Steps to a row.
const ROW: u64 = 64;

/// It is encoded as an ordered map of the steps that have anything.
#[derive(Clone, Default)]
pub struct Expiries(Sorted<u64, Row>);

#[derive(Clone)]
struct Row {
    total: i128,
    steps: Arc<[Amount; ROW as usize]>,
}

impl Expiries {
    /// Follows a claim that goes from `old` to `new`.
    pub fn recount(&mut self, expiry: Height, old: Amount, new: Amount) {
        self.change(expiry.0 / STEP, |amount| amount - old + new);
    }

    /// All that expires by `height`, or later in the same step.
    pub fn by(&self, height: Height) -> Amount {
        let (number, column) = locate(height.0 / STEP);
        let earlier: i128 = self.0.range(..number).map(|(_, row)| row.total).sum();
        let steps = self.0.get(&number).into_iter().flat_map(|row| &row.steps[..=column]);
        Amount(clamp_unsigned(earlier + steps.map(|it| it.wide()).sum::<i128>()))
    }

    fn change(&mut self, step: u64, to: impl FnOnce(Amount) -> Amount) {
        let (number, column) = locate(step);
        let empty = || Row { total: 0, steps: Arc::new([Amount::ZERO; _]) };
        let row = match self.0.get_mut(&number) {
            Some(row) => row,
            None => self.0.entry(number).or_insert_with(empty),
        };
        let amount = &mut Arc::make_mut(&mut row.steps)[column];
        let old = std::mem::replace(amount, to(*amount));
        row.total += amount.wide() - old.wide();
        if row.total == 0 {
            self.0.remove(&number);
        }
    }
}

/// A step's row, and its column.
fn locate(step: u64) -> (u64, usize) {
    (step / ROW, (step % ROW) as usize)
}

impl BorshSerialize for Expiries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let steps = self.0.iter().flat_map(|(number, row)| {
            row.steps.iter().zip(0..).map(move |(amount, column)| (number * ROW + column, *amount))
        });
        Vec::from_iter(steps.filter(|(_, amount)| *amount > Amount::ZERO)).serialize(writer)
    }
}

impl BorshDeserialize for Expiries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut expiries = Self::default();
        for (step, amount) in Vec::<(u64, Amount)>::deserialize_reader(reader)? {
            expiries.change(step, |_| amount);
        }
        Ok(expiries)
    }
}

#[test]
fn it_totals_by_step_and_is_stored_as_a_map_of_those_with_claims() {
    let mut expiries = Expiries::default();
    let far = STEP * ROW;
    for (expiry, amount) in [(0, 1), (STEP - 1, 2), (far - 1, 4), (far, 8), (u64::MAX, 16)] {
        expiries.recount(Height(expiry), Amount::ZERO, Amount(amount));
    }
    let frozen = expiries.clone();
    expiries.recount(Height(far), Amount(8), Amount::ZERO);
    let totals = |it: &Expiries| {
        [0, far - STEP - 1, far - STEP, far, u64::MAX].map(|height| it.by(Height(height)).0)
    };
    assert_eq!((totals(&frozen), totals(&expiries)), ([3, 3, 7, 15, 31], [3, 3, 7, 7, 23]));
    assert_eq!(expiries.0.len(), 2);

    let map = std::collections::BTreeMap::from([(0, 3_u64), (63, 4), (u64::MAX / STEP, 16)]);
    let stored = borsh::to_vec(&map).unwrap();
    assert_eq!(borsh::to_vec(&expiries).unwrap(), stored);
    assert_eq!(totals(&borsh::from_slice(&stored).unwrap()), totals(&expiries));
}
