//! A lock that commands take in the order of their calls, and that a whole queue can pass at once.
//!
//! An ordinary lock wakes one waiter at each release, who then waits behind every other task of its thread.
//! On a busy thread the queue then never drains, and all later commands expire in it. This one wakes all
//! that wait, in order. One that runs out of turn waits again, for the one before it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::ops::{Deref, DerefMut};
use std::task::{Poll, Waker};

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct InOrder<T> {
    line: Mutex<Line>,
    /// Only the first in line takes it.
    value: tokio::sync::Mutex<T>,
}

#[derive(Default)]
struct Line {
    /// By ticket. The first has the lock, or is about to.
    places: BTreeSet<u64>,
    /// Those that wait and have not been woken. They are kept apart, so that leaving never walks the whole line.
    asleep: BTreeMap<u64, Waker>,
    next_ticket: u64,
    /// Those with earlier tickets have been woken together once.
    woken_below: u64,
}

struct Place<'a>(&'a Mutex<Line>, u64);

pub(crate) struct Turn<'a, T> {
    value: tokio::sync::MutexGuard<'a, T>,
    place: Place<'a>,
}

impl<T> InOrder<T> {
    /// What `look` finds, unless anybody has the lock or waits for it.
    pub fn if_free<R>(&self, look: impl FnOnce(&mut T) -> R) -> Option<R> {
        let line = self.line.lock();
        line.places.is_empty().then(|| look(&mut self.value.try_lock().expect("nobody is in line")))
    }

    pub async fn lock(&self) -> Turn<'_, T> {
        let place = {
            let line = &mut *self.line.lock();
            line.places.insert(line.next_ticket);
            line.next_ticket += 1;
            Place(&self.line, line.next_ticket - 1)
        };
        poll_fn(|context| {
            let Line { places, asleep, .. } = &mut *self.line.lock();
            if places.first() == Some(&place.1) {
                asleep.remove(&place.1);
                return Poll::Ready(());
            }
            asleep.insert(place.1, context.waker().clone());
            Poll::Pending
        })
        .await;
        Turn { value: self.value.try_lock().expect("it is first in line"), place }
    }
}

impl<T> Turn<'_, T> {
    /// Call this before waiting with the lock. Those who find it held meanwhile are woken together again.
    pub fn prolong(&self) {
        self.place.0.lock().woken_below = 0;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut wakers = vec![];
        {
            let Line { places, asleep, next_ticket, woken_below } = &mut *self.0.lock();
            places.remove(&self.1);
            asleep.remove(&self.1);
            let Some(next) = places.first().filter(|it| **it > self.1) else { return };
            wakers.extend(asleep.remove(next));
            let unwoken = asleep.split_off(&std::mem::replace(woken_below, *next_ticket));
            wakers.extend(unwoken.into_values());
        }
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl<T> Deref for Turn<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Turn<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn a_long_queue_passes_in_order_within_a_few_rounds_of_a_busy_thread() {
        let lock = Arc::new(InOrder::<Vec<u32>>::default());
        let first = lock.lock().await;
        for number in 0..1_000 {
            let lock = lock.clone();
            tokio::spawn(async move {
                let mut turn = lock.lock().await;
                if number == 10 {
                    turn.prolong();
                    yield_now().await;
                }
                turn.push(number);
            });
        }
        tokio::spawn(async {}).await.unwrap();
        drop(first);
        // Each of these tasks goes to the back of the thread's queue.
        for _ in 0..5 {
            tokio::spawn(async {}).await.unwrap();
        }
        assert_eq!(lock.if_free(|it| it.clone()), Some(Vec::from_iter(0..1_000)));
    }

    /// This would take hours if each walked the line as it left.
    #[test]
    fn a_million_that_each_begin_a_wait_and_give_up_leave_the_lock_free() {
        let lock = InOrder::<()>::default();
        let first = lock.lock().now_or_never().unwrap();
        let mut line = Vec::from_iter((0..1_000_000).map(|_| Box::pin(lock.lock())));
        assert!(line.iter_mut().all(|it| it.now_or_never().is_none()));
        drop(first);
        line.into_iter().for_each(|it| it.now_or_never().unwrap().prolong());
        assert!(lock.if_free(|()| ()).is_some());
    }

    #[test]
    fn nobody_passes_one_that_has_yet_to_run_and_one_that_gives_up_holds_nobody_up() {
        let lock = InOrder::<()>::default();
        let first = lock.lock().now_or_never().unwrap();
        let [mut second, mut third] = [(); 2].map(|()| Box::pin(lock.lock()));
        assert!((&mut second).now_or_never().is_none() && (&mut third).now_or_never().is_none());
        drop(first);
        assert!((&mut third).now_or_never().is_none() && lock.if_free(|()| ()).is_none());
        drop(second);
        assert!(third.now_or_never().is_some() && lock.if_free(|()| ()).is_some());
    }
}
