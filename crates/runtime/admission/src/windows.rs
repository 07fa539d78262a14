//! Sheds a busy sender's orders as they are read, before they cost the leader's thread anything.
//!
//! Only the leader's queue knows who is past a fair share, and it shows that by shedding. So a sender
//! gets a window once it has had an order shed there. As in TCP, each order that is served lets in a
//! little more than one other. The sender then keeps orders waiting, and gets its whole share, but few of
//! them are shed in the queue. A sender with no window, such as any quiet one, is never refused here.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;

use crate::senders::Sender;
use crate::shedding::{OVERLOAD_WAIT_MAX, WAIT_MAX};

/// Only the few hundred busiest senders send often enough for a window to save anything.
const PLACES: usize = 1 << 12;
/// The tokens that an order takes, and that one earns by being served. So a fifth are still shed in the queue.
const PRICE: u32 = 4;
const EARNED: u32 = 5;
/// A window begins with room for two orders, and has no more after a shedding.
const TOKENS_AT_START: u32 = 2 * PRICE;
/// A sender with no tokens is let in this often, to find out whether there is room for it again.
const PROBE_GAP: u64 = WAIT_MAX / 4;
/// Windows apply for this long after the queue was last seen crowded, unless it empties first.
const APPLY_FOR: u64 = OVERLOAD_WAIT_MAX / 2;

/// The connections' thread and the leader's share it.
pub struct Windows {
    places: Box<[Mutex<Option<Window>>]>,
    apply_until: AtomicU64,
    has_shed: AtomicBool,
}

struct Window {
    sender: Sender,
    tokens: u32,
    /// When it began, or last let an order in.
    used_at: u64,
    ends_at: u64,
}

impl Default for Windows {
    fn default() -> Self {
        let (apply_until, has_shed) = Default::default();
        Self { places: (0..PLACES).map(|_| Mutex::new(None)).collect(), apply_until, has_shed }
    }
}

impl Windows {
    /// Whether an order of this `sender` may go on to the queue.
    pub fn admits(&self, sender: Sender, now: u64) -> bool {
        if now >= self.apply_until.load(Relaxed) {
            return true;
        }
        let mut place = self.place_of(sender).lock();
        let Some(window) = place.as_mut().filter(|it| it.sender == sender && now < it.ends_at)
        else {
            return true;
        };
        if window.tokens < PRICE && now < window.used_at + PROBE_GAP {
            self.has_shed.store(true, Relaxed);
            return false;
        }
        (window.tokens, window.used_at) = (window.tokens.saturating_sub(PRICE), now);
        true
    }

    /// The queue is crowded, in lasting overload.
    pub fn apply(&self, now: u64) {
        self.apply_until.store(now + APPLY_FOR, Relaxed);
    }

    /// The queue is empty.
    pub fn lift(&self) {
        self.apply_until.store(0, Relaxed);
    }

    /// Whether any order has been refused here since the last call.
    pub fn take_has_shed(&self) -> bool {
        self.has_shed.swap(false, Relaxed)
    }

    /// The queue has shed an order of this `sender` for its wait.
    pub fn shed(&self, sender: Sender, now: u64) {
        let ends_at = now + WAIT_MAX;
        match &mut *self.place_of(sender).lock() {
            Some(own) if own.sender == sender && now < own.ends_at => {
                (own.tokens, own.ends_at) = (own.tokens.min(TOKENS_AT_START), ends_at);
            }
            // A crowd of senders that are each shed once must not displace a busy one.
            Some(other)
                if other.tokens != TOKENS_AT_START && now < other.used_at + 2 * PROBE_GAP => {}
            place => {
                *place = Some(Window { sender, tokens: TOKENS_AT_START, used_at: now, ends_at })
            }
        }
    }

    /// An order of this `sender` has gone into a block.
    pub fn served(&self, sender: Sender) {
        if let Some(own) = self.place_of(sender).lock().as_mut().filter(|it| it.sender == sender) {
            own.tokens = own.tokens.saturating_add(EARNED);
        }
    }

    /// A signer's name is secret and random but for its last bit, so nobody can choose a place.
    fn place_of(&self, (connection, signer): Sender) -> &Mutex<Option<Window>> {
        &self.places[(signer >> 1).wrapping_add(connection) as usize % PLACES]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: Sender = (1, 2);

    /// How many of a hundred orders are let in while the queue stands.
    fn admitted(windows: &Windows, sender: Sender, now: u64) -> usize {
        windows.apply(now);
        (0..100).filter(|_| windows.admits(sender, now)).count()
    }

    #[test]
    fn a_sender_that_was_shed_gets_in_a_quarter_more_than_is_served() {
        let windows = Windows::default();
        assert_eq!((admitted(&windows, BUSY, 0), windows.take_has_shed()), (100, false));
        windows.shed(BUSY, 0);
        assert_eq!((admitted(&windows, BUSY, 1), windows.take_has_shed()), (2, true));
        (0..40).for_each(|_| windows.served(BUSY));
        assert_eq!(admitted(&windows, BUSY, 2), 50);
        let later = [3, 2 + PROBE_GAP, WAIT_MAX].map(|now| admitted(&windows, BUSY, now));
        assert_eq!(later, [0, 1, 100]);
    }

    #[test]
    fn a_window_holds_back_no_other_sender_and_nobody_once_the_queue_moves() {
        let windows = Windows::default();
        let in_its_place = (1, 2 + 2 * PLACES as u64);
        windows.shed(BUSY, 0);
        admitted(&windows, BUSY, 0);
        windows.shed(in_its_place, 1);
        let senders = [BUSY, in_its_place, (2, 2), (1, 4)];
        assert_eq!(senders.map(|it| admitted(&windows, it, 1)), [0, 100, 100, 100]);
        assert!(windows.admits(BUSY, 1 + APPLY_FOR));
        windows.lift();
        assert!(windows.admits(BUSY, 2));
    }
}
