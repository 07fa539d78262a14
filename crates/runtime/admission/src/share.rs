//! Sharing a server's space between connections that may be greedy.
//!
//! It uses dynamic thresholds (Choudhury and Hahne, 1998): what one connection may hold is a multiple
//! of what is still free. So the busiest are refused first, and nobody needs to know how many there
//! are. A few can still use up what is free between them, so each is also assured a little.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A connection may hold this many times what is free, which is four fifths when it is alone.
const CONNECTION_SHARE: usize = 4;

/// How much more a connection that holds `held` may take, while `free` is left over.
pub fn room(held: usize, free: usize) -> usize {
    free.min((CONNECTION_SHARE * free).saturating_sub(held))
}

/// One connection's part of a limit that all connections share.
pub struct Share {
    capacity: usize,
    /// What it may hold whatever the others do.
    assured: usize,
    total: Arc<AtomicUsize>,
    held: AtomicUsize,
}

impl Share {
    pub fn new(capacity: usize, assured: usize) -> Self {
        Self { capacity, assured, total: Arc::default(), held: AtomicUsize::new(0) }
    }

    /// Another connection's part of the same limit.
    pub fn sibling(&self) -> Self {
        Self { total: self.total.clone(), held: AtomicUsize::new(0), ..*self }
    }

    /// Takes `amount`, unless that is more than this connection may.
    pub fn take(&self, amount: usize) -> bool {
        let (held, free) = (self.held(), self.capacity.saturating_sub(self.total()));
        let fits = held + amount <= self.assured || amount <= room(held, free);
        if fits {
            self.total.fetch_add(amount, Relaxed);
            self.held.fetch_add(amount, Relaxed);
        }
        fits
    }

    pub fn give_back(&self, amount: usize) {
        self.total.fetch_sub(amount, Relaxed);
        self.held.fetch_sub(amount, Relaxed);
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    /// What all connections hold.
    pub fn total(&self) -> usize {
        self.total.load(Relaxed)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.give_back(self.held());
    }
}

#[test]
fn greedy_connections_always_leave_room_for_a_quiet_one() {
    let quiet = Share::new(1_000, 0);
    let greedy: Vec<Share> = (0..3).map(|_| quiet.sibling()).collect();
    let held = greedy.iter().map(|share| (0..).take_while(|_| share.take(1)).count());
    assert_eq!(held.collect::<Vec<_>>(), [800, 160, 32]);
    assert!(quiet.take(8));
    drop(greedy);
    assert_eq!(quiet.total(), 8);
}
