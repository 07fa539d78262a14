//! A machine's outgoing link of limited speed. Its connections take turns, as TCP's do over time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

/// The payload and the headers of a full TCP packet on Ethernet.
const PAYLOAD_BYTES: usize = 1_448;
const HEADER_BYTES: usize = 66;

pub(super) struct Uplink<Id> {
    pub(super) bytes_per_second: u64,
    /// What may still be sent now. It is negative while a packet is partly sent.
    credit: f64,
    /// The connections that have unsent writes, in the order of their next turns.
    waiting: VecDeque<(Id, VecDeque<Bytes>)>,
}

impl<Id: Copy + PartialEq> Uplink<Id> {
    pub(super) fn new() -> Self {
        Self { bytes_per_second: 0, credit: 0.0, waiting: VecDeque::new() }
    }

    pub(super) fn push(&mut self, connection: Id, bytes: Bytes) {
        match self.waiting.iter_mut().find(|(id, _)| *id == connection) {
            Some((_, writes)) => writes.push_back(bytes),
            None => self.waiting.push_back((connection, [bytes].into())),
        }
    }

    /// Loses all unsent bytes. An empty write, which ends its stream, is kept.
    pub(super) fn lose_power(&mut self) {
        self.waiting.iter_mut().for_each(|(_, writes)| writes.retain(Bytes::is_empty));
    }

    /// The packets that leave in the next `time`.
    pub(super) fn transmit(&mut self, time: Duration) -> Vec<(Id, Bytes)> {
        self.credit = self.credit.min(0.0) + self.bytes_per_second as f64 * time.as_secs_f64();
        let mut packets = vec![];
        while self.credit > 0.0
            && let Some((connection, mut writes)) = self.waiting.pop_front()
        {
            let Some(mut packet) = writes.pop_front() else { continue };
            if packet.len() > PAYLOAD_BYTES {
                writes.push_front(packet.split_off(PAYLOAD_BYTES));
            }
            self.credit -= (packet.len() + HEADER_BYTES) as f64;
            packets.push((connection, packet));
            self.waiting.push_back((connection, writes));
        }
        packets
    }
}
