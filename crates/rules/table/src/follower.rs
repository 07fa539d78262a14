//! Finding which rows have been written, to keep something that is derived from them up to date.

use crate::table::Ticket;
use crate::{Row, Table};

/// Follows the writes to one table. It has no row copied, and leaves the rows to be saved as they are.
#[derive(Default)]
pub struct Follower(Ticket);

impl Follower {
    /// The rows written since the last call, in order. The first call gives every row.
    pub fn written<T: Row>(&self, table: &mut Table<T>) -> Vec<u32> {
        let mut written = table.take_written(&self.0);
        let mut rows = Vec::from_iter(std::iter::from_fn(|| written.pop()));
        rows.reverse();
        rows
    }
}

#[test]
fn each_write_is_reported_once_and_a_row_that_a_trial_added_never() {
    let (mut table, follower) = (Table::<u8>::default(), Follower::default());
    (0..3).for_each(|item| _ = table.push(item));
    assert_eq!(follower.written(&mut table), [0, 1, 2]);
    for _ in 0..2 {
        table[1] += 1;
        assert_eq!(follower.written(&mut table), [1]);
    }
    crate::trial(&mut table, |it| vec![crate::Listed::stored(it)], |it| it.push(7));
    assert_eq!(follower.written(&mut table), []);
    (0..1_000).for_each(|_| _ = table.push(0));
    assert_eq!(follower.written(&mut table), Vec::from_iter(3..1_003));
}
