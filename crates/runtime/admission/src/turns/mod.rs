//! A pool of turns that callers with no key share fairly.
//!
//! A free turn goes to the waiting address that holds fewest, and there to the connection that holds
//! fewest. Equals take turns. So asking more often gains nothing, and nor do more connections, except
//! against callers at the same address. A turn whose length the caller decides has a [lease](Turn::lease).

mod order;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use order::Order;

/// How often a waiting caller looks for a lease that has ended.
const RECALL_GAP: Duration = Duration::from_millis(250);

/// An IPv4 address, or the first 64 bits of an IPv6 address, which one machine may have all of.
pub type Source = Option<IpAddr>;

pub fn source_of(address: &str) -> Source {
    Some(match address.parse::<SocketAddr>().ok()?.ip().to_canonical() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    })
}

/// One connection.
#[derive(Clone)]
pub struct Caller {
    source: Source,
    connection: u64,
    cut_off: Arc<dyn Fn() + Send + Sync>,
}

impl Caller {
    /// `cut_off` tells the connection to end. It runs under a lock, so it must drop no turn itself.
    pub fn new(address: &str, cut_off: impl Fn() + Send + Sync + 'static) -> Self {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let connection = CONNECTIONS.fetch_add(1, Relaxed);
        Self { source: source_of(address), connection, cut_off: Arc::new(cut_off) }
    }

    pub fn source(&self) -> Source {
        self.source
    }
}

pub struct Turns(Arc<Mutex<Pool>>);

/// One turn, or several that were taken together, until this is dropped.
pub struct Turn {
    pool: Arc<Mutex<Pool>>,
    caller: Caller,
    number: u64,
    count: isize,
}

/// A connection's calls that wait, oldest first.
type Calls = BTreeMap<u64, Call>;

#[derive(Default)]
struct Pool {
    free: usize,
    calls: u64,
    sources: Order<Source, Order<u64, Calls>>,
    /// The holder and the end of each lease, by the number of its turn.
    leases: BTreeMap<u64, (Caller, Instant)>,
    /// The turn whose holder has been cut off, until it comes back.
    recalled: Option<u64>,
}

impl Turns {
    pub fn new(size: usize) -> Self {
        Self(Arc::new(Mutex::new(Pool { free: size, ..Pool::default() })))
    }

    /// Waits for a turn, for `patience` at most. Cancel-safe.
    pub async fn take(&self, caller: &Caller, patience: Duration) -> Option<Turn> {
        self.take_many(caller, 1, patience).await
    }

    /// The same for so many turns at once. Later callers wait until that many are free.
    pub async fn take_many(&self, caller: &Caller, count: u16, patience: Duration) -> Option<Turn> {
        self.wait(caller, count as isize, patience, None).await
    }

    /// The same for a turn that is on a [lease](Turn::lease) of that `length` from when it is given,
    /// even if this is never polled again.
    pub async fn take_on_lease(
        &self,
        caller: &Caller,
        patience: Duration,
        length: Duration,
    ) -> Option<Turn> {
        self.wait(caller, 1, patience, Some(length)).await
    }

    async fn wait(
        &self,
        caller: &Caller,
        count: isize,
        patience: Duration,
        lease: Option<Duration>,
    ) -> Option<Turn> {
        let (grant, mut granted) = oneshot::channel();
        let number = self.0.lock().enqueue(Call { caller: caller.clone(), count, lease, grant });
        let turn = Turn { pool: self.0.clone(), caller: caller.clone(), number, count };
        let waiting = async {
            while timeout(RECALL_GAP, &mut granted).await.is_err() {
                self.0.lock().recall();
            }
        };
        timeout(patience, waiting).await.ok().map(|()| turn)
    }
}

struct Call {
    caller: Caller,
    count: isize,
    lease: Option<Duration>,
    grant: oneshot::Sender<()>,
}

impl Turn {
    /// Renews its lease until `end`. A holder on lease is cut off for a waiting caller that holds two
    /// turns fewer, or after the end, one fewer.
    pub fn lease(&self, end: Instant) {
        self.pool.lock().leases.insert(self.number, (self.caller.clone(), end));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.pool.lock().leave(&self.caller, self.number, self.count);
    }
}

impl Pool {
    fn enqueue(&mut self, call: Call) -> u64 {
        self.calls += 1;
        let (number, caller) = (self.calls, call.caller.clone());
        self.count(&caller, 0, 1, |calls| _ = calls.insert(number, call));
        self.hand_out();
        number
    }

    fn leave(&mut self, caller: &Caller, number: u64, count: isize) {
        let calls = self.sources.get(&caller.source).1.get(&caller.connection).1;
        let (held, waiting) = if calls.contains_key(&number) { (0, -1) } else { (-count, 0) };
        self.count(caller, held, waiting, |calls| _ = calls.remove(&number));
        self.leases.remove(&number);
        self.recalled.take_if(|recalled| *recalled == number);
        self.hand_out();
    }

    /// Adds to the turns that `caller` holds and waits for, and makes that `change` to its calls.
    fn count<T>(
        &mut self,
        caller: &Caller,
        held: isize,
        waiting: isize,
        change: impl FnOnce(&mut Calls) -> T,
    ) -> T {
        self.free = self.free.strict_sub_signed(held);
        self.sources.count(caller.source, held, waiting, |connections| {
            connections.count(caller.connection, held, waiting, change)
        })
    }

    fn next(&self) -> Option<(u64, Caller, isize)> {
        let (number, call) = self.sources.first()?.first()?.first_key_value()?;
        Some((*number, call.caller.clone(), call.count))
    }

    fn hand_out(&mut self) {
        while let Some((number, caller, count)) = self.next()
            && count.unsigned_abs() <= self.free
        {
            let call =
                self.count(&caller, count, -1, |calls| calls.remove(&number).expect("it waits"));
            self.leases
                .extend(call.lease.map(|length| (number, (caller, Instant::now() + length))));
            _ = call.grant.send(());
        }
        self.recall();
    }

    /// What the address of `caller` holds, and what its connection does.
    fn held_by(&self, caller: &Caller) -> [usize; 2] {
        let (by_source, connections) = self.sources.get(&caller.source);
        [by_source, connections.get(&caller.connection).0]
    }

    /// Cuts off the largest holder that must give way to the next caller.
    fn recall(&mut self) {
        let Some((_, next, _)) = self.next().filter(|_| self.recalled.is_none()) else { return };
        let (now, own) = (Instant::now(), self.held_by(&next));
        let liable = self.leases.iter().filter(|(_, (holder, end))| {
            let level = usize::from(holder.source == next.source);
            self.held_by(holder)[level] > own[level] + usize::from(now < *end)
        });
        let largest = liable.max_by_key(|(_, (holder, end))| (self.held_by(holder), Reverse(*end)));
        if let Some((number, (holder, _))) = largest {
            (holder.cut_off)();
            self.recalled = Some(*number);
        }
    }
}
