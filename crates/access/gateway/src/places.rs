//! The limit on clients' connections, which no one address can use to shut out another.
//!
//! While there is room, any address may have any number. Once there is none, a newcomer takes the
//! place of the newest connection from the address that has the most, if that has more than its own.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

/// How long a newcomer waits for the connection that it replaces to close.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(1);

/// An IPv4 address, or the first 64 bits of an IPv6 address, which one machine may have all of.
type Source = Option<IpAddr>;

pub(crate) struct Places {
    size: usize,
    free: Arc<Semaphore>,
    holders: Mutex<Holders>,
}

#[derive(Default)]
struct Holders {
    /// What ends each connection, oldest first.
    by_source: BTreeMap<Source, BTreeMap<u64, CancellationToken>>,
    by_count: BTreeSet<(usize, Source)>,
    last_id: u64,
}

/// One connection's place, until this is dropped.
pub(crate) struct Place {
    places: Arc<Places>,
    source: Source,
    id: u64,
    _taken: OwnedSemaphorePermit,
}

fn source_of(address: &str) -> Source {
    Some(match address.parse::<SocketAddr>().ok()?.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    })
}

impl Places {
    pub fn new(size: usize) -> Arc<Self> {
        Arc::new(Self { size, free: Arc::new(Semaphore::new(size)), holders: Mutex::default() })
    }

    pub fn taken(&self) -> usize {
        self.size - self.free.available_permits()
    }

    /// A place for a connection from `address`, which cancelling `cut_off` ends.
    pub async fn take(
        self: &Arc<Self>,
        address: &str,
        cut_off: CancellationToken,
    ) -> Option<Place> {
        let source = source_of(address);
        let _taken = match self.free.clone().try_acquire_owned() {
            Ok(taken) => taken,
            Err(_) => {
                self.holders.lock().displaced_by(source)?.cancel();
                timeout(CLOSING_TIME_MAX, self.free.clone().acquire_owned()).await.ok()?.ok()?
            }
        };
        let mut holders = self.holders.lock();
        holders.last_id += 1;
        let id = holders.last_id;
        holders.change(source, |own| own.insert(id, cut_off));
        Some(Place { places: self.clone(), source, id, _taken })
    }
}

impl Holders {
    fn displaced_by(&mut self, newcomer: Source) -> Option<CancellationToken> {
        let own = self.by_source.get(&newcomer).map_or(0, BTreeMap::len);
        let &(_, busiest) = self.by_count.last().filter(|(most, _)| *most > own + 1)?;
        Some(self.change(busiest, BTreeMap::pop_last)?.1)
    }

    fn change<T>(
        &mut self,
        source: Source,
        change: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let mut own = self.by_source.remove(&source).unwrap_or_default();
        self.by_count.remove(&(own.len(), source));
        let result = change(&mut own);
        if !own.is_empty() {
            self.by_count.insert((own.len(), source));
            self.by_source.insert(source, own);
        }
        result
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.places.holders.lock().change(self.source, |own| own.remove(&self.id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_gateway_is_shared_evenly_between_addresses() {
    let places = Places::new(6);
    let connect = async |address: &str| {
        let cut_off = CancellationToken::new();
        let place = places.take(address, cut_off.clone()).await?;
        let ended = cut_off.clone().cancelled_owned();
        tokio::spawn(async move {
            ended.await;
            drop(place);
        });
        Some(cut_off)
    };
    let mut flood = vec![];
    for host in 0..9 {
        flood.extend(connect(&format!("[2001:db8::{host}]:1")).await);
    }
    let mut others = vec![];
    for address in ["192.0.2.1:1", "[::ffff:192.0.2.1]:2", "192.0.2.1:3", "192.0.2.1:4"] {
        others.extend(connect(address).await);
    }
    let ended = |all: &[CancellationToken]| Vec::from_iter(all.iter().map(|it| it.is_cancelled()));
    assert_eq!(ended(&flood), [false, false, false, true, true, true]);
    assert_eq!(ended(&others), [false; 3]);
    assert_eq!(places.taken(), 6);
}
