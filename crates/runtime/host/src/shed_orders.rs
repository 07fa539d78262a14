//! The orders that were lately shed on one connection, kept until their signer's next cancel.
//!
//! Whoever sheds an order and then passes on that cancel has let one overtake the other. If the
//! refusal is lost, the order is sent again. So the cancel takes these along, and the venue bars them.

use std::collections::{BTreeMap, VecDeque};

use crate::share::Share;

/// For all of a process's connections. It takes about 85 MB, and seconds of the worst overload to fill.
const KEPT_MAX: usize = 1 << 19;
const KEPT_ASSURED: usize = 64;

/// The start of a signer's key, and an order's place among the connection's commands.
type Place = (u64, u64);

pub struct ShedOrders<T> {
    /// Each with its weight, which is how many orders it counts as.
    orders: BTreeMap<Place, (usize, T)>,
    /// Oldest first. Each holds room, even if its order has been taken.
    places: VecDeque<(Place, usize)>,
    room: Share,
}

fn place(signer: &[u8; 32], number: u64) -> Place {
    (u64::from_le_bytes(*signer.first_chunk().expect("a key is longer")), number)
}

impl<T> Default for ShedOrders<T> {
    fn default() -> Self {
        Self::within(Share::new(KEPT_MAX, KEPT_ASSURED))
    }
}

impl<T> ShedOrders<T> {
    fn within(room: Share) -> Self {
        Self { orders: BTreeMap::new(), places: VecDeque::new(), room }
    }

    /// Another connection's, in the same room.
    pub fn sibling(&self) -> Self {
        Self::within(self.room.sibling())
    }

    /// Keeps the connection's command of this `number`. Past its share of the room, its oldest goes.
    pub fn add(&mut self, signer: &[u8; 32], number: u64, weight: usize, order: T) {
        while !self.room.take(weight) {
            let Some((oldest, held)) = self.places.pop_front() else { return };
            self.orders.remove(&oldest);
            self.room.give_back(held);
        }
        self.orders.insert(place(signer, number), (weight, order));
        self.places.push_back((place(signer, number), weight));
    }

    /// Looks at the orders that came before the command of this `number`, newest first and at `most` so
    /// many, and takes those that it `bars`.
    pub fn take_before(
        &mut self,
        signer: &[u8; 32],
        number: u64,
        mut most: usize,
        bars: impl Fn(&T) -> bool,
    ) -> Vec<T> {
        let earlier = self.orders.range(place(signer, 0)..place(signer, number));
        let seen = earlier.rev().map_while(|(place, (weight, order))| {
            most = most.checked_sub(*weight)?;
            Some(bars(order).then_some(*place))
        });
        let newest = Vec::from_iter(seen.flatten());
        let taken = newest.iter().filter_map(|it| Some(self.orders.remove(it)?.1)).collect();
        while let Some((_, held)) = self.places.pop_front_if(|it| !self.orders.contains_key(&it.0))
        {
            self.room.give_back(held);
        }
        taken
    }
}

#[test]
fn a_cancel_takes_only_its_signers_earlier_orders_and_a_flood_displaces_only_its_own() {
    let (mut quiet, [ann, bob]) = (ShedOrders::default(), [[1; 32], [2; 32]]);
    let mut flooder = quiet.sibling();
    let last = KEPT_MAX as u64;
    (0..=last).for_each(|number| flooder.add(&ann, number, 1, number));
    for (signer, number) in [(ann, 2), (ann, 1), (bob, 3), (ann, 5)] {
        quiet.add(&signer, number, 1, number);
    }
    assert_eq!(
        [4, 4, 6].map(|it| quiet.take_before(&ann, it, 9, |_| true)),
        [vec![2, 1], vec![], vec![5]]
    );
    assert!(flooder.take_before(&ann, 1, 9, |_| true).is_empty());
    assert_eq!(flooder.take_before(&ann, u64::MAX, 2, |_| true), [last, last - 1]);
    assert_eq!(flooder.take_before(&ann, u64::MAX, 99, |it| *it <= last - 100), [last - 100]);
}

#[test]
fn a_heavy_order_counts_as_several() {
    let (mut orders, ann) = (ShedOrders::default(), [1; 32]);
    (0..3).for_each(|number| orders.add(&ann, number, 4, number));
    assert_eq!(orders.take_before(&ann, 9, 11, |_| true), [2, 1]);
    orders.add(&ann, 3, KEPT_MAX + 1, 3);
    assert!(orders.take_before(&ann, 9, usize::MAX, |_| true).is_empty());
}
