//! The limit on clients' connections, of which no one address can take the last.
//!
//! The last places are kept for addresses that have few, such as a relay's. No connection is ever ended
//! to make room, since all the clients behind a proxy have one address.

use std::collections::BTreeMap;
use std::sync::Arc;

use admission::turns::{Source, source_of};
use parking_lot::Mutex;

use crate::limits::{CONNECTIONS_KEPT_MAX, CONNECTIONS_KEPT_ONE_IN, FEW_CONNECTIONS};

pub(crate) struct Places {
    size: usize,
    holders: Mutex<Holders>,
}

#[derive(Default)]
struct Holders {
    by_source: BTreeMap<Source, usize>,
    total: usize,
}

/// One connection's place, until this is dropped.
pub(crate) struct Place(Arc<Places>, Source);

impl Places {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, holders: Mutex::default() })
    }

    pub fn taken(&self) -> usize {
        self.holders.lock().total
    }

    /// A place for a connection from `address`, if it may have one.
    pub fn take(self: &Arc<Self>, address: &str) -> Option<Place> {
        let (source, mut holders) = (source_of(address), self.holders.lock());
        let own = holders.by_source.get(&source).copied().unwrap_or(0);
        let kept = CONNECTIONS_KEPT_MAX.min(self.size / CONNECTIONS_KEPT_ONE_IN);
        let free = self.size - holders.total;
        (free > kept || own < free.min(FEW_CONNECTIONS)).then(|| {
            holders.by_source.insert(source, own + 1);
            holders.total += 1;
            Place(self.clone(), source)
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut holders = self.0.holders.lock();
        holders.total -= 1;
        if let Some(own @ 2..) = holders.by_source.remove(&self.1) {
            holders.by_source.insert(self.1, own - 1);
        }
    }
}

#[test]
fn the_last_places_go_to_addresses_that_have_few() {
    let places = Places::new(2_048);
    let flood = |address: fn(usize) -> String| {
        Vec::from_iter((0..3_000).filter_map(|number| places.take(&address(number))))
    };
    let held = [
        flood(|number| format!("[2001:db8::{number}]:1")),
        flood(|port| format!("192.0.2.1:{port}")),
        flood(|port| format!("[::ffff:192.0.2.1]:{port}")),
        flood(|port| format!("192.0.2.2:{port}")),
        flood(|port| format!("192.0.2.3:{port}")),
        flood(|port| format!("192.0.2.4:{port}")),
    ];
    assert_eq!(held.each_ref().map(Vec::len), [1_792, 64, 0, 64, 64, 32]);
    drop(held);
    assert_eq!((places.taken(), places.holders.lock().by_source.len()), (0, 0));
}

/// An open bug: `journal/bugs/gateways-and-feeds/strangers-shut-relays-out-of-a-gateway.md`.
#[test]
#[should_panic(expected = "the relay was shut out")]
fn a_flood_from_many_addresses_leaves_room_for_a_relay() {
    let places = Places::new(128);
    let _flood = Vec::from_iter((0..128).map(|host| places.take(&format!("192.0.2.{host}:1"))));
    assert!(places.take("198.51.100.1:1").is_some(), "the relay was shut out");
}

/// The same bug.
#[test]
#[should_panic(expected = "the relay was shut out")]
fn a_flood_from_its_own_address_leaves_room_for_a_relay() {
    let places = Places::new(128);
    let _flood = Vec::from_iter((1..=128).map(|port| places.take(&format!("192.0.2.1:{port}"))));
    assert!(places.take("192.0.2.1:1000").is_some(), "the relay was shut out");
}
