//! Feeds arbitrary bytes to everything that reads a network or a disk.
//!
//! Each [`Target`] panics if its input breaks something. `cargo test` runs them on seeded mutations
//! of their examples, and `fuzz/run` runs them under libFuzzer.

mod answers;
mod attested;
mod audits;
mod cuts;
mod encodings;
mod files;
mod ledgers;
mod moves;
mod pair;
mod statements;
mod stories;

use host::Random;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Sound inputs to start from.
    pub examples: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 25] = [
    Target { name: "frames", run: encodings::frames, examples: encodings::frame_examples },
    Target { name: "stream", run: encodings::stream, examples: encodings::stream_examples },
    Target { name: "json", run: encodings::json, examples: encodings::json_examples },
    Target {
        name: "peers",
        run: consensus::fuzzing::decode_all,
        examples: consensus::fuzzing::examples,
    },
    Target { name: "commands", run: ledgers::commands, examples: moves::command_examples },
    Target { name: "messages", run: ledgers::messages, examples: ledgers::message_examples },
    Target { name: "proofs", run: ledgers::proofs, examples: ledgers::proof_examples },
    Target { name: "state", run: files::state, examples: files::state_examples },
    Target { name: "store", run: files::store, examples: files::store_examples },
    Target { name: "deployment", run: files::deployment, examples: files::deployment_examples },
    Target {
        name: "records",
        run: replica::fuzzing::read_all,
        examples: replica::fuzzing::examples,
    },
    Target {
        name: "segments",
        run: history::fuzzing::round_trip,
        examples: history::fuzzing::examples,
    },
    Target { name: "scenario", run: files::scenario, examples: files::scenario_examples },
    Target { name: "audit", run: audits::audit, examples: audits::examples },
    Target {
        name: "backing",
        run: statements::statement,
        examples: statements::statement_examples,
    },
    Target { name: "leaves", run: statements::records, examples: statements::record_examples },
    Target { name: "state-proofs", run: statements::proof, examples: statements::proof_examples },
    Target { name: "attested", run: attested::batches, examples: attested::examples },
    Target { name: "cuts", run: cuts::cuts, examples: cuts::cut_examples },
    Target { name: "rows", run: cuts::rows, examples: cuts::row_examples },
    Target { name: "results", run: cuts::results, examples: cuts::result_examples },
    Target { name: "answers", run: answers::answers, examples: answers::answer_examples },
    Target { name: "events", run: answers::events, examples: answers::event_examples },
    Target { name: "vault", run: files::vault, examples: files::vault_examples },
    Target {
        name: "catalog",
        run: history::fuzzing::read_file,
        examples: history::fuzzing::file_examples,
    },
];

/// One of `examples` with a few random changes, which favour the extremes of integers.
pub fn mutate(examples: &[Vec<u8>], random: &Random) -> Vec<u8> {
    let mut bytes = random.pick(examples).clone();
    for _ in 0..random.range(1..4) {
        let at = random.range(0..bytes.len() as u64 + 1) as usize;
        let end = bytes.len().min(at + random.pick(&[1, 1, 2, 4, 8, 16]));
        match random.range(0..12) {
            0 => bytes.truncate(at),
            1 => drop(bytes.drain(at..end)),
            2 => {
                let donor = random.pick(examples);
                let from = random.range(0..donor.len() as u64 + 1) as usize;
                bytes.splice(at..at, donor[from..].iter().copied().take(64));
            }
            3..6 => bytes[at..end].fill(*random.pick(&[0, 0x7f, 0x80, 0xff, b'9'])),
            6..9 => bytes[at..end].fill_with(|| random.bytes::<1>()[0]),
            _ => {
                bytes[at..end].iter_mut().take(1).for_each(|byte| *byte ^= 1 << random.range(0..8))
            }
        }
    }
    bytes
}
