//! Relays that lag, stop or have little bandwidth.
//!
//! Proofs pass a cap, then a delay, then a gate. When a hindrance ends, what it held moves at once.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use relay::{Passage, ProofStream, Route};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use wire::{LedgerId, Proof, Span, encode};

use crate::Conditions;
use crate::hooks::changed;

/// Lanes share a cap as connections share a wire: by taking turns, a packet or so at a time.
const PACKET_BITS: u64 = 1_500 * 8;
/// Timers are coarse, so a turn lasts at least this long, and one that starts late catches up.
const TURN: Duration = Duration::from_millis(4);

/// A hindrance, and the one-way links that it applies to, each as its source and destination.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Hindered {
    pub links: Vec<(LedgerId, LedgerId)>,
    pub by: Hindrance,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Hindrance {
    /// Everything arrives this much later. Of several, the longest applies.
    Lag(Span),
    Stop,
    /// The links share this many bits a second.
    Throttle(u64),
}

/// One route's view of its relay's conditions.
#[derive(Clone)]
struct Way {
    route: Route,
    conditions: watch::Receiver<Conditions>,
    /// When each cap is next free.
    caps: Arc<Mutex<BTreeMap<Hindered, Instant>>>,
}

/// Hinders a relay's proofs as `conditions` say from moment to moment.
pub fn passage(conditions: watch::Receiver<Conditions>) -> Passage {
    let caps = Arc::default();
    Arc::new(move |route, proofs| {
        let way = Way { route, conditions: conditions.clone(), caps: Arc::clone(&caps) };
        gated(way.clone(), delayed(way.clone(), capped(way, proofs)))
    })
}

impl Way {
    fn hindered(&mut self) -> Vec<Hindered> {
        let link = (self.route.source, self.route.destination);
        let all = &self.conditions.borrow_and_update().hindered;
        all.iter().filter(|it| it.links.contains(&link)).cloned().collect()
    }

    fn lag(&mut self) -> Duration {
        let lag = |it: Hindered| if let Hindrance::Lag(lag) = it.by { lag } else { Span(0) };
        self.hindered().into_iter().map(lag).max().unwrap_or_default().into()
    }

    async fn open(&mut self) {
        while self.hindered().iter().any(|it| it.by == Hindrance::Stop) {
            changed(&mut self.conditions).await;
        }
    }

    async fn transmit(&mut self, proof: &Proof) {
        for cap in self.hindered() {
            let Hindrance::Throttle(bits_per_s @ 1..) = cap.by else { continue };
            let turn_bits = PACKET_BITS.max(bits_per_s / 1_000 * TURN.as_millis() as u64);
            let mut bits = 8 * encode(proof).len() as u64;
            while bits > 0 && self.hindered().contains(&cap) {
                let turn = bits.min(turn_bits);
                bits -= turn;
                let done = self.book(&cap, Duration::from_nanos(turn * 1_000_000_000 / bits_per_s));
                tokio::select! {
                    () = sleep_until(done), if done > Instant::now() => {}
                    _ = self.conditions.wait_for(|it| !it.hindered.contains(&cap)), if done > Instant::now() => {}
                    else => {}
                }
            }
        }
    }

    /// Takes the next `time` of a cap, and says when that is over.
    fn book(&self, cap: &Hindered, time: Duration) -> Instant {
        let (mut caps, now) = (self.caps.lock(), Instant::now());
        let free = caps.entry(cap.clone()).or_insert(now);
        *free = if *free + TURN < now { now } else { *free } + time;
        *free
    }
}

fn capped(way: Way, proofs: ProofStream) -> ProofStream {
    let next = async |(mut way, mut proofs): (Way, ProofStream)| {
        let proof = proofs.next().await?;
        way.transmit(&proof).await;
        Some((proof, (way, proofs)))
    };
    stream::unfold((way, proofs), next).fuse().boxed()
}

fn delayed(way: Way, proofs: ProofStream) -> ProofStream {
    type Held = VecDeque<(Instant, Proof)>;
    let next = async |(mut way, mut proofs, mut held): (Way, ProofStream, Held)| loop {
        let (lag, now) = (way.lag(), Instant::now());
        if let Some((_, proof)) = held.pop_front_if(|(taken, _)| *taken + lag <= now) {
            return Some((proof, (way, proofs, held)));
        }
        let due = held.front().map(|(taken, _)| *taken + lag);
        tokio::select! {
            proof = proofs.next() => held.push_back((Instant::now(), proof?)),
            () = async { sleep_until(due.unwrap_or(now)).await }, if due.is_some() => {}
            () = changed(&mut way.conditions) => {}
        }
    };
    stream::unfold((way, proofs, Held::new()), next).boxed()
}

fn gated(way: Way, proofs: ProofStream) -> ProofStream {
    let next = async |(mut way, mut proofs): (Way, ProofStream)| {
        let proof = proofs.next().await?;
        way.open().await;
        Some((proof, (way, proofs)))
    };
    stream::unfold((way, proofs), next).boxed()
}
