//! Replicas have different numbers of threads and shards, and must agree on everything.

use std::sync::Arc;
use std::thread;

use ledger::Rules;
use runner::{Runner, Threads};
use table::{Changes, Digest, Part, RowHashes};
use tidewater_venue::Venue;
use wire::*;

use crate::desk::{Desk, key, reload};
use crate::histories::{History, TRADERS};

const SEEDS: u64 = 3;
const BLOCKS: usize = 60;
/// How many blocks' worth of actions and messages are drawn for each block.
const DRAWS: usize = 12;
/// A cut copies this many rows after each block, so that shards write to rows that it is owed.
const ROWS_PER_BLOCK: usize = 5;

/// What each trader has at stake in `venue`, for its own account and for each other's.
fn stakes(desk: &Desk, venue: &Venue) -> Vec<u64> {
    let stake = |signer, account| {
        let action = Action::DeadMansSwitch { account: Some(key(account)), after: None };
        venue.stake(&desk.command((key(signer), action)))
    };
    TRADERS.iter().flat_map(|signer| TRADERS.map(|account| stake(*signer, account))).collect()
}

/// For each block, a hash of all that it did, the state, the stakes, and the rows that cuts have saved.
fn digests(runner: &Runner, seed: u64) -> Vec<Digest> {
    let mut history = History::new(seed, false);
    (history.desk.shadow, history.desk.runner) = (None, runner.clone());
    let (mut cut, mut hashes) = (None, RowHashes::default());
    // With more threads a cut would end in an earlier block.
    let shards = Runner::default().with_shards(runner.shards(0));
    let mut block = || {
        let (after, mut actions) = history.draw();
        actions.extend((0..DRAWS).filter_map(|_| history.act()));
        let desk = &mut history.desk;
        let outcomes = desk.block_after(after, actions);

        let begin = || Changes::begin(desk.venue.tables(), Part::WHOLE).0;
        let mut saved = vec![];
        let batch =
            cut.get_or_insert_with(begin).step_on(&shards, desk.venue.tables(), ROWS_PER_BLOCK);
        batch.store(&mut hashes, &mut saved).unwrap();
        let rows = cut.take_if(|it| it.is_finished()).map(|_| hashes.digest(Digest::default()));

        let (steps, state) = (desk.work.steps(), (&desk.venue, stakes(desk, &desk.venue)));
        table::hash_of(&encode(&(outcomes, &desk.events, &desk.sent, steps, state, rows)))
    };
    (0..BLOCKS).map(|_| block()).collect()
}

#[test]
fn every_number_of_threads_and_shards_gives_the_same_blocks_states_and_cuts() {
    let expected = Vec::from_iter((0..SEEDS).map(|seed| digests(&Runner::default(), seed)));
    let check = |threads: usize| {
        let runner = match threads {
            1 => Runner::default(),
            _ => Runner::on(Arc::new(Threads::start(threads).unwrap())),
        };
        for (seed, shards) in (0..SEEDS).flat_map(|seed| [2, 5, 64].map(|shards| (seed, shards))) {
            let found = digests(&runner.clone().with_shards(shards), seed);
            let differs = found.iter().zip(&expected[seed as usize]).position(|(a, b)| a != b);
            assert_eq!(differs, None, "seed {seed}, {threads} threads, {shards} shards");
        }
    };
    thread::scope(|scope| [1, 2, 3, 7].map(|threads| _ = scope.spawn(move || check(threads))));
}

#[test]
fn a_restart_changes_no_stake() {
    let mut seen = std::collections::BTreeSet::new();
    for seed in crate::histories::seeds() {
        let mut history = History::new(seed, seed % 3 == 0);
        history.desk.shadow = None;
        for _ in 0..BLOCKS {
            let (after, actions) = history.draw();
            let desk = &mut history.desk;
            desk.block_after(after, actions);
            let before = stakes(desk, &desk.venue);
            assert_eq!(stakes(desk, &reload(&desk.venue)), before);
            seen.extend(before);
        }
    }
    assert!(seen.len() > BLOCKS, "the stakes hardly moved");
}
