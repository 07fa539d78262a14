//! The orders that were lately shed on one connection, kept until their signer's next cancel.
//!
//! Whoever sheds an order and then passes on that cancel has let one overtake the other. If the
//! refusal is lost, the order is sent again. So the cancel takes these along, and the venue bars them.
//!
//! Closes are indexed by name and by deadline, so a cancel never looks at a live one that it cannot name.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::iter;

use admission::share::Share;
use wire::{Key, OrderName, ShedOrder, Stamp};

use super::Cancel;

/// For all of a process's connections. It takes about 120 MB, and seconds of the worst overload to fill.
const KEPT_MAX: usize = 1 << 19;
const KEPT_ASSURED: usize = 64;
/// This many index entries take about as many bytes as an order.
const NAMES_PER_ORDER: usize = 3;

/// A shed order, with its place among the connection's commands.
pub type Numbered = (u64, ShedOrder);

/// The start of a signer's key.
type Signer = u64;

/// How a cancel finds an order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Label {
    OpensRisk,
    Name(OrderName),
    Deadline(Stamp),
}

pub struct ShedOrders {
    /// By number.
    orders: BTreeMap<u64, (Signer, ShedOrder)>,
    /// Each order's number, under each of its labels.
    index: BTreeSet<(Signer, Label, u64)>,
    room: Share,
}

/// What one cancel found.
#[derive(Default)]
pub struct Overtaken {
    /// Those that it bars, newest first, and then closes that have expired.
    pub orders: Vec<Numbered>,
    /// How many others it had to look at.
    pub spared: usize,
}

fn start_of(signer: &Key) -> Signer {
    u64::from_le_bytes(*signer.0.first_chunk().expect("a key is longer"))
}

fn labels_of(order: &ShedOrder) -> impl Iterator<Item = Label> {
    let first =
        if order.names.is_empty() { Label::OpensRisk } else { Label::Deadline(order.deadline) };
    iter::once(first).chain(order.names.iter().copied().map(Label::Name))
}

fn room_for(order: &ShedOrder) -> usize {
    1 + order.names.len() / NAMES_PER_ORDER
}

impl Default for ShedOrders {
    fn default() -> Self {
        Self::within(Share::new(KEPT_MAX, KEPT_ASSURED))
    }
}

impl ShedOrders {
    fn within(room: Share) -> Self {
        Self { orders: BTreeMap::new(), index: BTreeSet::new(), room }
    }

    /// Another connection's, in the same room.
    pub fn sibling(&self) -> Self {
        Self::within(self.room.sibling())
    }

    /// Keeps the connection's command of this `number`. Past its share of the room, its oldest goes.
    pub fn add(&mut self, signer: &Key, number: u64, order: ShedOrder) {
        self.remove(number);
        while !self.room.take(room_for(&order)) {
            let Some((&oldest, _)) = self.orders.first_key_value() else { return };
            self.remove(oldest);
        }
        let signer = start_of(signer);
        self.index.extend(labels_of(&order).map(|label| (signer, label, number)));
        self.orders.insert(number, (signer, order));
    }

    pub fn has_any_of(&self, signer: &Key) -> bool {
        let signer = start_of(signer);
        self.index.range((signer, Label::OpensRisk, 0)..).next().is_some_and(|it| it.0 == signer)
    }

    /// Takes the orders that the `cancel` of this `number` has overtaken. Those that it looks at
    /// have a total [weight](ShedOrder::weight) of at `most` so much.
    pub fn take(
        &mut self,
        signer: &Key,
        number: u64,
        cancel: &Cancel,
        mut most: usize,
    ) -> Overtaken {
        let signer = start_of(signer);
        let deadlines = |deadline| (signer, Label::Deadline(deadline), 0);
        let expired = self.index.range(deadlines(Stamp(0))..deadlines(cancel.runs_from));
        let (mut taken, mut spared) = (vec![], 0);
        for earlier in self.named_by(signer, number, cancel).chain(expired.map(|it| it.2)) {
            let (_, order) = &self.orders[&earlier];
            let Some(left) = most.checked_sub(order.weight()) else { break };
            most = left;
            if earlier < number && cancel.bars(order) {
                taken.push(earlier);
            } else {
                spared += 1;
            }
        }
        let orders = taken.into_iter().filter_map(|it| Some((it, self.remove(it)?))).collect();
        Overtaken { orders, spared }
    }

    /// The orders before `number` that open risk or have a name in `cancel`: newest first, each once.
    fn named_by(&self, signer: Signer, number: u64, cancel: &Cancel) -> impl Iterator<Item = u64> {
        let newest = move |label, before| {
            let found = self.index.range((signer, label, 0)..(signer, label, before)).next_back();
            found.map(|it| (it.2, label))
        };
        let labels = cancel.targets.iter().copied().map(Label::Name).chain([Label::OpensRisk]);
        let mut heads = BinaryHeap::from_iter(labels.filter_map(|it| newest(it, number)));
        iter::from_fn(move || {
            let (next, _) = *heads.peek()?;
            while let Some(&(_, label)) = heads.peek().filter(|it| it.0 == next) {
                heads.pop();
                heads.extend(newest(label, next));
            }
            Some(next)
        })
    }

    fn remove(&mut self, number: u64) -> Option<ShedOrder> {
        let (signer, order) = self.orders.remove(&number)?;
        labels_of(&order).for_each(|label| _ = self.index.remove(&(signer, label, number)));
        self.room.give_back(room_for(&order));
        Some(order)
    }
}

#[cfg(test)]
mod tests {
    use wire::RequestId;

    use super::*;

    const ANN: Key = Key([1; 32]);
    const BOB: Key = Key([2; 32]);
    const NOW: Stamp = Stamp(100);

    fn names(numbers: impl IntoIterator<Item = u32>) -> Vec<OrderName> {
        numbers.into_iter().map(|it| wire::decode(&it.to_be_bytes()).unwrap()).collect()
    }

    fn order(names: Vec<OrderName>) -> ShedOrder {
        ShedOrder { request: RequestId([0; 16]), deadline: NOW, names }
    }

    /// The numbers that Ann's cancel of these `targets` takes, and how many it spares.
    fn cancel(
        shed: &mut ShedOrders,
        number: u64,
        targets: &[u32],
        most: usize,
    ) -> (Vec<u64>, usize) {
        let targets = names(targets.iter().copied());
        let cancel = Cancel { own: (RequestId([9; 16]), NOW), targets, runs_from: NOW };
        let Overtaken { orders, spared } = shed.take(&ANN, number, &cancel, most);
        (orders.into_iter().map(|it| it.0).collect(), spared)
    }

    #[test]
    fn a_cancel_takes_only_its_signers_earlier_orders_and_a_flood_displaces_only_its_own() {
        let mut quiet = ShedOrders::within(Share::new(100, 4));
        let mut flooder = quiet.sibling();
        (0..=100).for_each(|number| flooder.add(&ANN, number, order(vec![])));
        for (signer, number) in [(ANN, 2), (ANN, 1), (BOB, 3), (ANN, 5)] {
            quiet.add(&signer, number, order(vec![]));
        }
        let taken = [4, 4, 6].map(|it| cancel(&mut quiet, it, &[], 9).0);
        assert_eq!(taken, [vec![2, 1], vec![], vec![5]]);
        assert_eq!([ANN, BOB].map(|it| quiet.has_any_of(&it)), [false, true]);
        assert_eq!(cancel(&mut flooder, 1, &[], 9), (vec![], 0));
        assert_eq!(cancel(&mut flooder, u64::MAX, &[], 2), (vec![100, 99], 0));
    }

    #[test]
    fn a_heavy_order_counts_as_several() {
        let mut shed = ShedOrders::within(Share::new(100, 0));
        (0..3).for_each(|number| shed.add(&ANN, number, order(names(0..24))));
        assert_eq!(cancel(&mut shed, 9, &[0], 11).0, [2, 1]);
        shed.add(&ANN, 3, order(names(0..300)));
        assert_eq!(cancel(&mut shed, 9, &[0], usize::MAX), (vec![], 0));
    }

    #[test]
    fn a_cancel_does_not_look_at_closes_that_it_cannot_name() {
        let mut shed = ShedOrders::default();
        (0..5_000).for_each(|it| shed.add(&ANN, it.into(), order(names([0, 10 + it]))));
        assert_eq!(cancel(&mut shed, 5_000, &[1], 9), (vec![], 0));
        assert_eq!(cancel(&mut shed, 5_000, &[10], 1), (vec![0], 0));
    }

    #[test]
    fn a_close_is_taken_once_whichever_of_its_names_are_cancelled() {
        let mut shed = ShedOrders::default();
        for (number, its_names) in (0..).zip([vec![1, 2, 3], vec![], vec![2], vec![1, 2]]) {
            shed.add(&ANN, number, order(names(its_names)));
        }
        assert_eq!(cancel(&mut shed, 9, &[1, 2, 1], 4), (vec![3, 2, 1, 0], 0));
        assert_eq!((shed.index.len(), shed.room.held()), (0, 0));
    }

    #[test]
    fn any_cancel_clears_expired_closes_even_behind_live_ones() {
        let mut shed = ShedOrders::default();
        for (number, deadline) in (0..).zip([NOW, Stamp(99), NOW, Stamp(98)]) {
            shed.add(&ANN, number, ShedOrder { deadline, ..order(names([1, 2])) });
        }
        assert_eq!(cancel(&mut shed, 9, &[], 2), (vec![3, 1], 0));
        assert_eq!((shed.index.len(), shed.room.held()), (6, 2));
    }
}
