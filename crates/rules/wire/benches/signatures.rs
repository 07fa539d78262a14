//! Processor microseconds to make and check one order, for Zipf traffic from 180,000 keys.

use std::hint::black_box;

use cpu_time::ThreadTime;
use ed25519_zebra::{VerificationKeyBytes, batch};
use rand::SeedableRng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use tidewater_wire::*;

const TRADERS: usize = 180_000;
const ORDERS: usize = 24_576;
const ROUNDS: usize = 5;

/// The time that `run` takes for each of `count` items.
fn time(count: usize, run: impl FnOnce()) -> f64 {
    let began = ThreadTime::now();
    run();
    began.elapsed().as_secs_f64() * 1e6 / count as f64
}

fn report(what: &str, mut times: [f64; ROUNDS]) {
    times.sort_by(f64::total_cmp);
    println!("{what:32}{:6.2} ({:.2} to {:.2})", times[ROUNDS / 2], times[0], times[ROUNDS - 1]);
}

fn order(key: &SecretKey, number: u64) -> Command {
    let instructions = vec![Instruction::Cancel { order: OrderRef::Id(OrderId(number)) }];
    Command {
        deployment: DeploymentId([0; 16]),
        ledger: LedgerId::VENUE,
        signer: key.public(),
        request: RequestId([0; 16]),
        deadline: Stamp(0),
        action: Action::Trade { account: None, instructions },
    }
}

fn zebra_verifies(orders: &[(Key, Vec<u8>, Signature)]) -> bool {
    let mut verifier = batch::Verifier::new();
    for (key, bytes, signature) in orders {
        verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), bytes));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn verifies(orders: &[(Key, Vec<u8>, Signature)]) -> bool {
    all_verify(orders.iter().map(|(key, bytes, signature)| (*key, &bytes[..], *signature)))
}

/// An entry of orders that two replicas have attested, in batches of 80.
fn attested_entry(keys: &[SecretKey]) -> LogEntry {
    let signed = (0..).zip(keys).map(|(number, key)| order(key, number).sign(key));
    let mut orders = Vec::from_iter(signed.map(Verified::checked_before));
    for batch in orders.chunks_mut(80) {
        let members = AttestedBatch::members_of(&*batch);
        let signatures = [0, 1].map(|seat| {
            let (replica, key) = (ReplicaId(seat), &keys[usize::from(seat)]);
            Attester { replica, generation: 0, identity: key.public() }.sign(key, &members)
        });
        AttestedBatch { members, signatures }.attach(batch);
    }
    let Block { stamp, height, allowance, clock_offset, downtime, .. } = Block::default();
    LogEntry::new(&Block::<Proof, _> {
        version: Version::V6,
        stamp,
        height,
        allowance,
        clock_offset,
        downtime,
        handovers: vec![],
        proofs: vec![],
        commands: orders.iter().map(Verified::signed).collect(),
        attested: AttestedBatch::covering(&orders),
    })
}

fn follow(entry: &LogEntry) {
    let (_, block) = LogEntry::read(entry.bytes.clone()).unwrap();
    assert!(black_box(Sifted::new(block.commands, &block.attested)).unattested.is_empty());
}

fn time_blocks() {
    let keys = Vec::from_iter((0..2_000).map(|it| SecretKey::from_phrase(&it.to_string())));
    for size in [20, 240, 2_000] {
        let (entry, count) = (attested_entry(&keys[..size]), 240_000 / size);
        let rounds =
            [(); ROUNDS].map(|()| time(count * size, || (0..count).for_each(|_| follow(&entry))));
        report(&format!("attested blocks of {size}"), rounds);
    }
}

fn time_signatures() {
    let keys = Vec::from_iter((0..TRADERS).map(|it| SecretKey::from_phrase(&it.to_string())));
    let zipf = WeightedIndex::new((1..=TRADERS).map(|rank| 1.0 / rank as f64)).unwrap();
    let mut signers = zipf.sample_iter(StdRng::seed_from_u64(1)).map(|rank| &keys[rank]);
    let mut traffic = |count| {
        Vec::from_iter((0..count as u64).zip(&mut signers).map(|(number, key)| {
            let bytes = order(key, number).signing_bytes();
            let signature = key.sign(&bytes);
            (key.public(), bytes, signature)
        }))
    };

    // Five seconds of a peak warm the cache of keys, and every round has traffic of its own.
    assert!(traffic(400_000).chunks(2_048).all(verifies));
    for size in [3, 8, 24, 96, 256, 2_048] {
        let rounds: [_; ROUNDS] = std::array::from_fn(|_| {
            let orders = traffic(ORDERS);
            [zebra_verifies, verifies]
                .map(|it| time(ORDERS, || assert!(orders.chunks(size).all(it))))
        });
        report(&format!("batches of {size}, zebra"), rounds.map(|it| it[0]));
        report(&format!("batches of {size}"), rounds.map(|it| it[1]));
    }

    let rounds: [_; ROUNDS] = std::array::from_fn(|round| {
        let keys = &keys[round * 4_096..][..4_096];
        time(keys.len(), || keys.iter().for_each(|key| _ = black_box(order(key, 0).sign(key))))
    });
    report("signing", rounds);
}

/// The argument `blocks` leaves out the rest.
fn main() {
    time_blocks();
    if std::env::args().all(|it| it != "blocks") {
        time_signatures();
    }
}
