//! The state of the simulated network: who listens where, and the bytes on their way.
//!
//! It behaves as TCP does to a program. Bytes arrive in order or not at all, a cut or a dead
//! machine holds them back without a word, and a sender waits when too many are unread.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::io::ReadBuf;

use super::draw;
use super::uplink::Uplink;
use crate::Random;

/// How many unread bytes a sender may have outstanding.
const WINDOW_BYTES: usize = 256 << 10;

pub(super) type MachineId = usize;

/// One end of a connection. The other end's number differs in its lowest bit.
pub(super) type EndId = u64;

struct End {
    machine: MachineId,
    peer: MachineId,
    open: bool,
    /// With their times of arrival. An empty one is the end of the stream.
    incoming: VecDeque<(Duration, Bytes)>,
    incoming_bytes: usize,
    /// Whether the end of the stream has been sent from here.
    finished: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

#[derive(Default)]
struct Port {
    backlog: VecDeque<(EndId, String)>,
    acceptor: Option<Waker>,
}

pub(super) struct Wires {
    pub(super) delay: Range<Duration>,
    pub(super) undelayed: BTreeSet<MachineId>,
    random: Random,
    now: Duration,
    powered: Vec<bool>,
    cuts: BTreeSet<(MachineId, MachineId)>,
    /// The machines that send at a limited speed.
    uplinks: BTreeMap<MachineId, Uplink<EndId>>,
    /// Where each address leads. That outlasts listening, because only that machine can refuse a connection.
    routes: BTreeMap<String, MachineId>,
    /// The machines whose addresses lead elsewhere, whatever they listen on.
    unrouted: BTreeSet<MachineId>,
    ports: BTreeMap<(MachineId, String), Port>,
    ends: BTreeMap<EndId, End>,
    next_end: EndId,
    arrivals: BinaryHeap<Reverse<(Duration, EndId)>>,
    connecting: Vec<Waker>,
    trace: DefaultHasher,
}

fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

impl Wires {
    pub(super) fn new(random: Random) -> Self {
        Self {
            delay: Duration::from_micros(200)..Duration::from_millis(2),
            undelayed: BTreeSet::new(),
            random,
            now: Duration::ZERO,
            powered: Vec::new(),
            cuts: BTreeSet::new(),
            uplinks: BTreeMap::new(),
            routes: BTreeMap::new(),
            unrouted: BTreeSet::new(),
            ports: BTreeMap::new(),
            ends: BTreeMap::new(),
            next_end: 0,
            arrivals: BinaryHeap::new(),
            connecting: Vec::new(),
            trace: DefaultHasher::new(),
        }
    }

    pub(super) fn trace(&self) -> u64 {
        self.trace.finish()
    }

    /// The delay of one packet among these machines.
    pub(super) fn draw_delay(&self, machines: &[MachineId]) -> Duration {
        match machines.iter().any(|machine| self.undelayed.contains(machine)) {
            true => Duration::ZERO,
            false => draw(&self.random, &self.delay),
        }
    }

    pub(super) fn advance_to(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        let packets = Vec::from_iter(self.uplinks.values_mut().flat_map(|it| it.transmit(elapsed)));
        packets.into_iter().for_each(|(from, bytes)| self.carry(from, bytes));
        while let Some(&Reverse((time, end))) = self.arrivals.peek()
            && time <= now
        {
            self.arrivals.pop();
            self.ends.get_mut(&end).into_iter().for_each(|end| wake(&mut end.reader));
        }
    }

    pub(super) fn limit_uplink(&mut self, machine: MachineId, bytes_per_second: u64) {
        self.uplinks.entry(machine).or_insert_with(Uplink::new).bytes_per_second = bytes_per_second;
    }

    pub(super) fn mend_uplink(&mut self, machine: MachineId) {
        let packets = self.uplinks.remove(&machine).map(|mut it| it.transmit(Duration::MAX));
        packets.into_iter().flatten().for_each(|(from, bytes)| self.carry(from, bytes));
    }

    pub(super) fn add_machine(&mut self) -> MachineId {
        self.powered.push(true);
        self.powered.len() - 1
    }

    pub(super) fn set_power(&mut self, machine: MachineId, on: bool) {
        if std::mem::replace(&mut self.powered[machine], on) == on {
            return;
        }
        if on {
            return self.wake_where(|end| end.peer == machine);
        }
        self.uplinks.get_mut(&machine).into_iter().for_each(Uplink::lose_power);
        for end in self.ends.values_mut().filter(|end| end.peer == machine) {
            end.incoming.retain(|(_, bytes)| bytes.is_empty());
            end.incoming_bytes = 0;
        }
    }

    pub(super) fn cut(&mut self, from: MachineId, to: MachineId) {
        self.cuts.insert((from, to));
    }

    pub(super) fn mend(&mut self, from: MachineId, to: MachineId) {
        self.cuts.remove(&(from, to));
        self.wake_where(|end| (end.peer, end.machine) == (from, to));
    }

    pub(super) fn heal(&mut self) {
        self.cuts.clear();
        self.wake_where(|_| true);
    }

    fn wake_where(&mut self, affected: impl Fn(&End) -> bool) {
        self.connecting.drain(..).for_each(Waker::wake);
        for end in self.ends.values_mut().filter(|end| affected(end)) {
            wake(&mut end.reader);
            wake(&mut end.writer);
        }
    }

    fn passes(&self, from: MachineId, to: MachineId) -> bool {
        self.powered[from] && self.powered[to] && !self.cuts.contains(&(from, to))
    }

    /// Returns the address, with a port chosen in place of 0.
    pub(super) fn listen(&mut self, machine: MachineId, address: &str) -> io::Result<String> {
        let address = match address.strip_suffix(":0") {
            Some(host) => format!("{host}:{}", 40_000 + self.routes.len()),
            None => address.to_owned(),
        };
        let is_routed = !self.unrouted.contains(&machine);
        let owner = self.routes.get(&address).filter(|_| is_routed).unwrap_or(&machine);
        if self.ports.contains_key(&(*owner, address.clone())) {
            let why = format!("cannot listen on {address}: it is in use");
            return Err(io::Error::new(ErrorKind::AddrInUse, why));
        }
        self.ports.insert((machine, address.clone()), Port::default());
        if is_routed {
            self.routes.insert(address.clone(), machine);
        }
        Ok(address)
    }

    pub(super) fn reroute(&mut self, from: MachineId, to: MachineId) {
        self.unrouted.insert(from);
        self.unrouted.remove(&to);
        self.routes.values_mut().filter(|it| **it == from).for_each(|it| *it = to);
        self.connecting.drain(..).for_each(Waker::wake);
    }

    pub(super) fn stop_listening(&mut self, machine: MachineId, address: &str) {
        let Some(port) = self.ports.remove(&(machine, address.to_owned())) else { return };
        port.backlog.into_iter().for_each(|(end, _)| self.close(end));
    }

    pub(super) fn poll_accept(
        &mut self,
        machine: MachineId,
        address: &str,
        waker: &Waker,
    ) -> Poll<(EndId, String)> {
        let port =
            self.ports.get_mut(&(machine, address.to_owned())).expect("a listener has a port");
        port.acceptor = Some(waker.clone());
        port.backlog.pop_front().map_or(Poll::Pending, Poll::Ready)
    }

    pub(super) fn poll_connect(
        &mut self,
        (machine, name): (MachineId, &str),
        address: &str,
        waker: &Waker,
    ) -> Poll<io::Result<EndId>> {
        let owner = self.routes.get(address).copied();
        if owner.is_some_and(|peer| !self.passes(machine, peer) || !self.passes(peer, machine)) {
            self.connecting.push(waker.clone());
            return Poll::Pending;
        }
        let port = owner.and_then(|peer| self.ports.get_mut(&(peer, address.to_owned())));
        let Some((peer, port)) = owner.zip(port) else {
            let why = format!("cannot connect to {address}: connection refused");
            return Poll::Ready(Err(io::Error::new(ErrorKind::ConnectionRefused, why)));
        };
        let end = self.next_end;
        self.next_end += 2;
        self.ends.insert(end, End::new(machine, peer));
        self.ends.insert(end ^ 1, End::new(peer, machine));
        port.backlog.push_back((end ^ 1, format!("{name}:{}", 1024 + end / 2 % 60_000)));
        wake(&mut port.acceptor);
        Poll::Ready(Ok(end))
    }

    pub(super) fn poll_read(
        &mut self,
        id: EndId,
        buffer: &mut ReadBuf<'_>,
        waker: &Waker,
    ) -> Poll<()> {
        let passes = self.passes(self.ends[&id].peer, self.ends[&id].machine);
        let end = self.ends.get_mut(&id).expect("an open end exists");
        let before = end.incoming_bytes;
        let mut ended = false;
        while let Some((arrival, bytes)) = end.incoming.front_mut()
            && passes
            && *arrival <= self.now
        {
            ended = bytes.is_empty();
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            bytes.advance(length);
            end.incoming_bytes -= length;
            if ended || !bytes.is_empty() {
                break;
            }
            end.incoming.pop_front();
        }
        if end.incoming_bytes == before && !ended && buffer.remaining() > 0 {
            end.reader = Some(waker.clone());
            return Poll::Pending;
        }
        wake(&mut self.end(id ^ 1).writer);
        Poll::Ready(())
    }

    pub(super) fn poll_write(
        &mut self,
        id: EndId,
        bytes: &[u8],
        waker: &Waker,
    ) -> Poll<io::Result<usize>> {
        let (end, peer) = (&self.ends[&id], &self.ends[&(id ^ 1)]);
        if end.finished || !peer.open && self.passes(end.peer, end.machine) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let room = WINDOW_BYTES - peer.incoming_bytes;
        if room == 0 {
            self.end(id).writer = Some(waker.clone());
            return Poll::Pending;
        }
        let bytes = &bytes[..bytes.len().min(room)];
        if !bytes.is_empty() {
            self.send(id, Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    /// Sends the end of the stream.
    pub(super) fn finish(&mut self, id: EndId) {
        if !std::mem::replace(&mut self.end(id).finished, true) {
            self.send(id, Bytes::new());
        }
    }

    pub(super) fn close(&mut self, id: EndId) {
        if !self.ends.get(&id).is_some_and(|end| end.open) {
            return;
        }
        self.finish(id);
        self.end(id).open = false;
        wake(&mut self.end(id).reader);
        wake(&mut self.end(id).writer);
        wake(&mut self.end(id ^ 1).writer);
        if !self.end(id ^ 1).open {
            self.ends.remove(&id);
            self.ends.remove(&(id ^ 1));
        }
    }

    pub(super) fn close_all(&mut self, machine: MachineId) {
        self.ports.retain(|(owner, _), _| *owner != machine);
        let ends = self.ends.iter().filter(|(_, end)| end.machine == machine).map(|(id, _)| *id);
        ends.collect::<Vec<_>>().into_iter().for_each(|id| self.close(id));
    }

    fn send(&mut self, from: EndId, bytes: Bytes) {
        (self.now, from, &bytes).hash(&mut self.trace);
        tracing::trace!(connection = from / 2, bytes = hex::encode(&bytes), "sent");
        self.end(from ^ 1).incoming_bytes += bytes.len();
        match self.uplinks.get_mut(&self.ends[&from].machine) {
            Some(uplink) => uplink.push(from, bytes),
            None => self.carry(from, bytes),
        }
    }

    /// Takes bytes that have left their machine to the other end, unless both ends have closed.
    fn carry(&mut self, from: EndId, bytes: Bytes) {
        let Some(end) = self.ends.get(&from) else { return };
        let arrival = self.now + self.draw_delay(&[end.machine, end.peer]);
        self.end(from ^ 1).incoming.push_back((arrival, bytes));
        self.arrivals.push(Reverse((arrival, from ^ 1)));
    }

    fn end(&mut self, id: EndId) -> &mut End {
        self.ends.get_mut(&id).expect("both ends exist while either is open")
    }
}

impl End {
    fn new(machine: MachineId, peer: MachineId) -> Self {
        Self {
            machine,
            peer,
            open: true,
            incoming: VecDeque::new(),
            incoming_bytes: 0,
            finished: false,
            reader: None,
            writer: None,
        }
    }
}
