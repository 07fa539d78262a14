//! The orders at one price, in order of arrival.
//!
//! They are kept in short runs, so that no write moves or copies many, however long the queue is.

use std::collections::VecDeque;

use triomphe::Arc;
use wire::{OrderId, Size};

use super::account::AccountId;

/// A run is split when it is longer than this, which is 8 KB. Few levels then have a second, which is three pointers away.
const RUN_MAX: usize = 256;

/// What a book knows of an order. Its owner has the rest.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Resting {
    pub arrival: u64,
    pub id: OrderId,
    pub size: Size,
    pub account: AccountId,
    pub reduce_only: bool,
}

/// An end of a queue. Orders join at one, and mostly leave at the other.
#[derive(Clone, Copy)]
pub(crate) enum End {
    Oldest,
    Newest,
}

type Run = super::run::Run<Resting>;
/// A run, and a bound on its arrivals that is below the next run's first.
type Bounded = (u64, Arc<Run>);

#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Level {
    pub size: Size,
    newest: Run,
    /// The runs before it, which are never empty.
    older: Option<Arc<VecDeque<Bounded>>>,
}

const _: () = assert!(size_of::<Level>() == 128);

impl Level {
    #[inline]
    pub fn first(&self) -> Option<&Resting> {
        self.run(0).first()
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &Resting> {
        (0..self.older_len() + 1).flat_map(|place| self.run(place).iter())
    }

    /// The orders of one of its runs, of which the oldest is first.
    #[inline]
    pub fn orders_of_run(&self, place: usize) -> Option<&[Resting]> {
        (place <= self.older_len()).then(|| &self.run(place)[..])
    }

    /// Those that came at `arrival` or later.
    #[inline]
    pub fn from(&self, arrival: u64) -> impl Iterator<Item = &Resting> {
        let place = self.place_of(arrival);
        let run = self.run(place);
        let later = (place + 1..=self.older_len()).flat_map(|place| self.run(place).iter());
        run[run.partition_point(|it| it.arrival < arrival)..].iter().chain(later)
    }

    #[inline(always)]
    pub fn insert(&mut self, order: Resting) {
        self.size += order.size;
        let is_last = match self.newest.last() {
            Some(last) => last.arrival < order.arrival,
            None => self.older.is_none(),
        };
        if is_last && self.newest.len() < RUN_MAX {
            return self.newest.push(order);
        }
        self.insert_anywhere(order);
    }

    #[inline(never)]
    fn insert_anywhere(&mut self, order: Resting) {
        let place = self.place_of(order.arrival);
        let run = self.run_mut(place);
        let is_early = run.last().is_some_and(|last| last.arrival > order.arrival);
        let turn = is_early.then(|| run.partition_point(|it| it.arrival < order.arrival));
        run.push(order);
        turn.inspect(|turn| run[*turn..].rotate_right(1));
        if run.len() > RUN_MAX {
            let front = Run::of(&run[..RUN_MAX / 2]);
            run.remove(0..RUN_MAX / 2);
            let bound = front[front.len() - 1].arrival;
            Arc::make_mut(self.older.get_or_insert_default()).insert(place, (bound, front.into()));
        }
    }

    /// Takes `by` off the order that came at `arrival`, which is gone when nothing is left.
    #[inline(always)]
    pub fn shrink(&mut self, arrival: u64, by: Size) {
        self.size -= by;
        let place = self.place_of(arrival);
        let run = self.run_mut(place);
        let orders = &mut run[..];
        let (index, len) = (index_of(orders, arrival), orders.len());
        orders[index].size -= by;
        if orders[index].size > Size::ZERO {
            return;
        }
        run.remove(index..index + 1);
        if len == 1
            && let Some(older) = &mut self.older
        {
            Arc::make_mut(older).remove(place);
            self.older.take_if(|older| older.is_empty());
        }
    }

    /// Removes the order that came at `arrival` and those after it, as long as each `goes`.
    pub fn remove_from(&mut self, arrival: u64, mut goes: impl FnMut(&Resting) -> bool) {
        let (mut place, mut goes_on) = (self.place_of(arrival), true);
        while goes_on {
            let is_older = place < self.older_len();
            let run = self.run_mut(place);
            let start = run.partition_point(|it| it.arrival < arrival);
            let end = start + run[start..].iter().take_while(|it| goes(it)).count();
            goes_on = is_older && end == run.len();
            let removed: Size = run[start..end].iter().map(|it| it.size).sum();
            run.remove(start..end);
            let is_empty = run.is_empty();
            self.size -= removed;
            match self.older.as_mut().filter(|_| is_older && is_empty) {
                Some(older) => _ = Arc::make_mut(older).remove(place),
                None => place += 1,
            }
        }
        self.older.take_if(|older| older.is_empty());
    }

    #[inline]
    pub fn warm(&self, end: End) {
        match end {
            End::Oldest => table::prefetch(&self.run(0)[..self.run(0).len().min(2)]),
            End::Newest => self.newest.warm_end(),
        }
    }

    #[inline]
    fn older_len(&self) -> usize {
        self.older.as_ref().map_or(0, |older| older.len())
    }

    /// The run that `arrival` belongs in. The newest is last.
    #[inline]
    fn place_of(&self, arrival: u64) -> usize {
        match &self.older {
            None => 0,
            Some(older) if older[older.len() - 1].0 < arrival => older.len(),
            Some(older) => older.partition_point(|(bound, _)| *bound < arrival),
        }
    }

    #[inline]
    fn run(&self, place: usize) -> &Run {
        self.older.as_ref().and_then(|older| older.get(place)).map_or(&self.newest, |it| &it.1)
    }

    #[inline(always)]
    fn run_mut(&mut self, place: usize) -> &mut Run {
        match self.older.as_mut().filter(|older| place < older.len()) {
            Some(older) => Arc::make_mut(&mut Arc::make_mut(older)[place].1),
            None => &mut self.newest,
        }
    }
}

/// The oldest orders are the likeliest to leave, so it looks near the front first.
#[inline]
fn index_of(run: &[Resting], arrival: u64) -> usize {
    if run[0].arrival == arrival {
        return 0;
    }
    let mut end = 2;
    while end < run.len() && run[end - 1].arrival < arrival {
        end *= 2;
    }
    let (start, end) = (end / 2, end.min(run.len()));
    start + run[start..end].binary_search_by_key(&arrival, |it| it.arrival).expect("it rests here")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn it_acts_as_one_queue_as_it_splits_and_empties() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut level, mut kept, mut runs) = (Level::default(), BTreeSet::new(), vec![]);
        for share_kept in [0.02, 0.9, 0.3, 0.0] {
            for _ in 0..40_000 {
                let (arrival, keep) =
                    (random.random_range(1..2_400), random.random_bool(share_kept));
                if keep && kept.insert(arrival) {
                    let (id, size, account) = (OrderId(arrival), Size(2), AccountId(1));
                    level.insert(Resting { arrival, id, size, account, reduce_only: false });
                } else if !keep && kept.remove(&arrival) {
                    (0..2).for_each(|_| level.shrink(arrival, Size(1)));
                }
                assert_eq!(level.first().map(|it| &it.arrival), kept.first());
                assert_eq!(
                    level.from(arrival + 1).next().map(|it| &it.arrival),
                    kept.range(arrival + 1..).next()
                );
            }
            assert!(level.from(0).map(|it| &it.arrival).eq(&kept));
            assert_eq!(level.size, Size(2 * kept.len() as i64));
            runs.push(level.older_len() > 0);
        }
        assert_eq!(runs, [false, true, true, false]);
    }
}
