//! Each client's part of the commands that a gateway has waiting at one ledger.
//!
//! The leader sees a gateway as one connection, and keys cost nothing, so it cannot tell a flood from
//! a quiet trader there. The gateway can. It sends less than the leader has room for, refuses its
//! busiest connections first, and assures each a little. Each kind of command has room of its own.

use admission::share::Share;
use wire::{CommandKind, Refusal};

use crate::limits::{CANCEL_BYTES_MAX, COMMAND_BYTES_ASSURED, ORDER_BYTES_MAX};

/// One connection's part.
pub struct Quota {
    orders: Share,
    closes: Share,
    cancels: Share,
}

/// The room for one command, until this is dropped.
pub(crate) struct Taken<'a>(&'a Share, usize);

impl Quota {
    pub(crate) fn new() -> Self {
        let share = |capacity| Share::new(capacity, COMMAND_BYTES_ASSURED);
        Self {
            orders: share(ORDER_BYTES_MAX),
            closes: share(CANCEL_BYTES_MAX),
            cancels: share(CANCEL_BYTES_MAX),
        }
    }

    /// Another connection's part of the same room.
    pub(crate) fn sibling(&self) -> Self {
        Self {
            orders: self.orders.sibling(),
            closes: self.closes.sibling(),
            cancels: self.cancels.sibling(),
        }
    }

    pub(crate) fn take(&self, kind: CommandKind, bytes: usize) -> Result<Taken<'_>, Refusal> {
        let share = match kind {
            CommandKind::Cancel => &self.cancels,
            CommandKind::Close => &self.closes,
            CommandKind::Order => &self.orders,
        };
        share.take(bytes).then(|| Taken(share, bytes)).ok_or(Refusal::Overloaded)
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        self.0.give_back(self.1);
    }
}

#[test]
fn floods_of_cancels_and_orders_leave_a_quiet_connection_room_here_and_at_the_leader() {
    let quiet = Quota::new();
    let flooders = Vec::from_iter((0..1_000).map(|_| quiet.sibling()));
    for (kind, flooded_kib) in [(CommandKind::Cancel, 8_074), (CommandKind::Order, 12_169)] {
        let flood = |it| std::iter::from_fn(move || Quota::take(it, kind, 256).ok());
        let taken = Vec::from_iter(flooders.iter().flat_map(flood));
        // A leader takes 13,107 KiB of each kind from one connection.
        assert_eq!(taken.len() / 4, flooded_kib);
        assert_eq!(Vec::from_iter(flood(&quiet)).len(), 16);
        drop(taken);
        assert!(quiet.take(kind, 1 << 20).is_ok());
    }
}

#[test]
fn a_flood_of_closes_takes_no_room_from_cancels() {
    let maker = Quota::new();
    let flooders = Vec::from_iter((0..2_000).map(|_| maker.sibling()));
    let _taken = Vec::from_iter(flooders.iter().map(|it| it.take(CommandKind::Close, 4 << 10)));
    assert!(maker.take(CommandKind::Close, 8 << 10).is_err());
    assert!(maker.take(CommandKind::Cancel, 1 << 20).is_ok());
}
