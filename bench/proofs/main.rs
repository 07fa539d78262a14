//! `cargo bench --bench proofs`: one core checks the same 500,000 messages with Tidewater's proofs
//! and with IBC's `ics23`, from the bytes that a relay would carry.
//!
//! Tidewater is timed on the shortest runs that a backlog may use, and checks three signatures for
//! each. `ics23` is given its root for nothing, and its messages' hashes too.

mod iavl;
mod ours;

use std::time::Instant;

use wire::*;

/// The product's allocator. `ics23` allocates at every step, and takes much longer on the system's.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const MESSAGES: u64 = 500_000;
const ROUNDS: usize = 5;

/// One way of proving messages, with all its proofs made and encoded.
trait Proofs {
    fn encoded(&self) -> &[Vec<u8>];

    /// How many messages these proofs prove, stopping at the first bad one.
    fn check(&self, encoded: &[Vec<u8>]) -> u64;
}

fn main() {
    let messages: Vec<Payload> = (0..MESSAGES).map(lock).collect();
    let peers: [(&str, &dyn Proofs); 2] =
        [("tidewater", &ours::Runs::prove(&messages)), ("ics23", &iavl::Paths::prove(&messages))];
    peers.iter().for_each(|(_, proofs)| require_refusal_of_a_flipped_bit(*proofs));

    let mut seconds = [[0.0; ROUNDS]; 2];
    for round in 0..ROUNDS {
        for ((_, proofs), seconds) in peers.iter().zip(&mut seconds) {
            let began = Instant::now();
            assert_eq!(proofs.check(proofs.encoded()), MESSAGES);
            seconds[round] = began.elapsed().as_secs_f64();
        }
    }

    println!("{MESSAGES} messages on one core, {ROUNDS} alternating rounds");
    seconds.iter_mut().for_each(|seconds| seconds.sort_by(f64::total_cmp));
    for ((name, proofs), seconds) in peers.iter().zip(&seconds) {
        let (median, worst) = (seconds[ROUNDS / 2], seconds[ROUNDS - 1]);
        let bytes = proofs.encoded().iter().map(Vec::len).sum::<usize>() as u64 / MESSAGES;
        let rate = MESSAGES as f64 / median;
        println!(
            "{name:>9}: median {median:.3} s, worst {worst:.3} s, {rate:.0} messages/s, {bytes} bytes each"
        );
    }
    println!("ratio to ics23: {:.1}", seconds[1][ROUNDS / 2] / seconds[0][ROUNDS / 2]);
}

/// The commonest message.
fn lock(serial: u64) -> Payload {
    Payload::of(&Message::Locked {
        lien: LienId { ledger: LedgerId(1), serial },
        owner: Key(Hash::of(&[&serial.to_le_bytes()]).0),
        asset: AssetId(0),
        added: Amount::whole(1 + serial % 10_000),
        expiry: Height(100_000 + serial),
    })
}

/// A checker that took anything would be quick, and worthless.
fn require_refusal_of_a_flipped_bit(proofs: &dyn Proofs) {
    let mut damaged = proofs.encoded()[0].clone();
    let middle = damaged.len() / 2;
    damaged[middle] ^= 1;
    assert_eq!(proofs.check(&[damaged]), 0);
}
