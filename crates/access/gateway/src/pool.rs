//! Connections to a ledger that relays borrow for one call at a time.
//!
//! Anyone may relay, so nobody may keep one while others need it. Calls take turns in the order that
//! they came. Between calls a connection stays with its last user, until the pool is full. Then it is
//! closed to make room, first if its last call achieved nothing, and otherwise oldest first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

pub(crate) struct Pool<T> {
    turns: Arc<Semaphore>,
    /// By user. There are no more of them than free turns.
    idle: Mutex<BTreeMap<u64, Idle<T>>>,
    users: AtomicU64,
}

struct Idle<T> {
    connection: T,
    was_useful: bool,
    since: Instant,
}

/// One relay. Its idle connection is closed when this is dropped.
pub(crate) struct User<T>(Arc<Pool<T>>, u64);

/// A connection for one call. It is closed unless it is given back.
pub(crate) struct Borrowed<'a, T> {
    pub connection: T,
    user: &'a User<T>,
    _turn: OwnedSemaphorePermit,
}

impl<T> Pool<T> {
    pub fn new(size: usize) -> Arc<Self> {
        let (idle, users) = Default::default();
        Arc::new(Self { turns: Arc::new(Semaphore::new(size)), idle, users })
    }

    pub fn user(self: &Arc<Self>) -> User<T> {
        User(self.clone(), self.users.fetch_add(1, Ordering::Relaxed))
    }
}

impl<T> User<T> {
    /// Waits for a turn, and takes its own connection, or one that `open` makes. Poll it in a task
    /// of its own if the caller may set it aside, since it then keeps its turn.
    pub async fn borrow(&self, open: impl FnOnce() -> T) -> Borrowed<'_, T> {
        let Self(pool, id) = self;
        let turn = pool.turns.clone().acquire_owned().await.expect("it is never closed");
        let mut idle = pool.idle.lock();
        let own = idle.remove(id);
        while idle.len() > pool.turns.available_permits()
            && let Some((&other, _)) = idle.iter().min_by_key(|(_, it)| (it.was_useful, it.since))
        {
            idle.remove(&other);
        }
        drop(idle);
        Borrowed { connection: own.map_or_else(open, |it| it.connection), user: self, _turn: turn }
    }
}

impl<T> Borrowed<'_, T> {
    pub fn give_back(self, was_useful: bool) {
        let (User(pool, id), since) = (self.user, Instant::now());
        pool.idle.lock().insert(*id, Idle { connection: self.connection, was_useful, since });
    }
}

impl<T> Drop for User<T> {
    fn drop(&mut self) {
        self.0.idle.lock().remove(&self.1);
    }
}

#[tokio::test]
async fn strangers_take_turns_with_a_relay_and_lose_their_connections_first() {
    use futures::FutureExt;

    let (pool, open) = (Pool::new(2), Arc::new(()));
    let (relay, strangers) = (pool.user(), [(); 9].map(|()| pool.user()));
    relay.borrow(|| open.clone()).await.give_back(true);
    for stranger in &strangers {
        stranger.borrow(|| open.clone()).await.give_back(false);
        assert_eq!(Arc::strong_count(&open) - 1, 2);
    }
    relay.borrow(|| panic!("the relay lost its connection")).await.give_back(true);

    let first = strangers[0].borrow(|| open.clone()).await;
    let _second = strangers[1].borrow(|| open.clone()).await;
    let mut waiting = Box::pin(relay.borrow(|| open.clone()));
    assert!((&mut waiting).now_or_never().is_none());
    first.give_back(false);
    assert!(strangers[0].borrow(|| open.clone()).now_or_never().is_none());
    let _third = waiting.await;
    assert_eq!(Arc::strong_count(&open) - 1, 2);
}
