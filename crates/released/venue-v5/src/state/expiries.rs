//! How much of an asset's claims expires when, in coarse steps.
//!
//! Every lock, seizure and release changes a step, and the totals are seldom read. So neighbours share a
//! row, and changes are made a batch at a time.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;
use wire::{Amount, Height};

use super::collections::Sorted;
use crate::math::clamp_unsigned;

/// Heights to a step.
const STEP: u64 = 128;
/// Steps to a row.
const ROW: u64 = 64;
/// Enough changes for many to share a row, and few enough to make in some tens of microseconds.
const BATCH: usize = 512;

/// It is encoded as an ordered map of the steps that have anything.
#[derive(Clone, Default)]
pub struct Expiries {
    pub rows: Sorted<u64, Row>,
    /// The changes that the rows do not have yet, each with its step.
    pub changes: Vec<(u64, Change)>,
}

#[derive(Clone)]
pub struct Row {
    pub total: i128,
    pub steps: Arc<[Amount; ROW as usize]>,
}

#[derive(Clone, Copy)]
pub struct Change {
    pub old: Amount,
    pub new: Amount,
}

fn net<'a>(changes: impl IntoIterator<Item = &'a (u64, Change)>) -> i128 {
    changes.into_iter().map(|(_, it)| it.new.wide() - it.old.wide()).sum()
}

impl Expiries {
    /// Follows a claim that goes from `old` to `new`.
    #[inline]
    pub fn recount(&mut self, expiry: Height, old: Amount, new: Amount) {
        self.changes.push((expiry.0 / STEP, Change { old, new }));
        if self.changes.len() == BATCH {
            self.catch_up();
        }
    }

    /// All that expires by `height`, or later in the same step.
    pub fn by(&self, height: Height) -> Amount {
        let (number, column) = locate(height.0 / STEP);
        let earlier: i128 = self.rows.range(..number).map(|(_, row)| row.total).sum();
        let steps = self.rows.get(&number).into_iter().flat_map(|row| &row.steps[..=column]);
        let changed = net(self.changes.iter().filter(|(step, _)| *step <= height.0 / STEP));
        Amount(clamp_unsigned(earlier + changed + steps.map(|it| it.wide()).sum::<i128>()))
    }

    fn catch_up(&mut self) {
        self.changes.sort_unstable_by_key(|(step, _)| *step);
        for changes in self.changes.chunk_by(|one, next| one.0 / ROW == next.0 / ROW) {
            let (number, _) = locate(changes[0].0);
            let empty = || Row { total: 0, steps: Arc::new([Amount::ZERO; _]) };
            let row = self.rows.entry(number).or_insert_with(empty);
            let steps = Arc::make_mut(&mut row.steps);
            for changes in changes.chunk_by(|one, next| one.0 == next.0) {
                let (amount, change) = (&mut steps[locate(changes[0].0).1], net(changes));
                amount.0 = (amount.wide() + change).try_into().expect("an asset's claims fit");
                row.total += change;
            }
            if row.total == 0 {
                self.rows.remove(&number);
            }
        }
        self.changes.clear();
    }
}

/// A step's row, and its column.
fn locate(step: u64) -> (u64, usize) {
    (step / ROW, (step % ROW) as usize)
}

impl BorshSerialize for Expiries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut all = self.clone();
        all.catch_up();
        let steps = all.rows.iter().flat_map(|(number, row)| {
            row.steps.iter().zip(0..).map(move |(amount, column)| (number * ROW + column, *amount))
        });
        Vec::from_iter(steps.filter(|(_, amount)| *amount > Amount::ZERO)).serialize(writer)
    }
}

impl BorshDeserialize for Expiries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let steps = BTreeMap::<u64, Amount>::deserialize_reader(reader)?.into_iter();
        let changes = steps.map(|(step, new)| (step, Change { old: Amount::ZERO, new })).collect();
        let mut expiries = Self { changes, ..Self::default() };
        expiries.catch_up();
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
    for change in 0..BATCH as u64 {
        expiries.recount(Height(far), Amount(change % 2), Amount(1 - change % 2));
    }
    assert_eq!((totals(&expiries), expiries.rows.len()), ([3, 3, 7, 7, 23], 2));

    let map = BTreeMap::from([(0, 3_u64), (63, 4), (u64::MAX / STEP, 16)]);
    let stored = borsh::to_vec(&map).unwrap();
    assert_eq!(borsh::to_vec(&expiries).unwrap(), stored);
    assert_eq!(totals(&borsh::from_slice(&stored).unwrap()), totals(&expiries));
}
