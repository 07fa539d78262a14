//! What a snapshot is made of: cuts, their short rows, and the pages of results among those.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use fixtures::Solo;
use ledger::{Ledger, Recorder, Rules};
use table::Short;
use wire::*;

use crate::ledgers::{saved, sequence, sign};
use crate::moves::venue_actions;
use crate::pair::{LONG, Pair, SHORT, trade};

/// A cut is refused, or gives the state that was saved. Its rows are decoded before its hash is known.
pub(crate) fn cuts(bytes: &[u8]) {
    fn check<R: Rules>(bytes: &[u8], original: fn(Pair) -> Solo<R>) {
        // A whole state also loads here. It has no hash, and begins no chain.
        if let Ok((loaded, recorder)) = Ledger::<R>::load_parts(vec![bytes])
            && recorder.next_number() > 0
        {
            assert!(saved(&loaded) == saved(&original(Pair::waiting()).ledger), "it has changed");
        }
    }
    check(bytes, |pair| pair.venue);
    check(bytes, |pair| pair.home);
}

pub(crate) fn cut_examples() -> Vec<Vec<u8>> {
    let Pair { mut venue, mut home } = Pair::waiting();
    vec![venue.ledger.cut(&mut Recorder::default()), home.ledger.cut(&mut Recorder::default())]
}

/// A value comes back from its short form, whether it was read from that or from plain Borsh.
pub(crate) fn rows(bytes: &[u8]) {
    fn check<T: BorshDeserialize + BorshSerialize + PartialEq + Debug>(bytes: &[u8]) {
        for value in [Short(bytes).decode::<T>().ok(), decode(bytes).ok()].into_iter().flatten() {
            assert_eq!(T::try_from_reader(&mut Short(&short(&value)[..])).ok(), Some(value));
        }
    }
    check::<Receipt>(bytes);
    check::<Event>(bytes);
}

fn short(value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    Short(&mut bytes).append(value);
    bytes
}

pub(crate) fn row_examples() -> Vec<Vec<u8>> {
    let mut venue = Pair::trading().venue;
    let commands = venue_actions().into_iter().map(|it| sign(&mut venue, LONG, it)).collect();
    let effects = venue.commit(vec![], commands);
    let receipts = effects.receipts.iter().flat_map(|it| [short(it), encode(it)]);
    receipts.chain(effects.events.iter().flat_map(|it| [short(it), encode(it)])).collect()
}

/// The input is one block's commands. After a restart, each that ran is answered with its receipt.
pub(crate) fn results(bytes: &[u8]) {
    let mut venue = Pair::trading().venue;
    let commands = Vec::from_iter(sequence(bytes).map(|(by, it)| sign(&mut venue, by, it)));
    let first = venue.commit(vec![], commands.clone()).receipts;
    let cut = venue.ledger.cut(&mut Recorder::default());
    (venue.ledger, _) = Ledger::load_parts(vec![&cut[..]]).expect("what was cut loads");
    for (first, again) in first.into_iter().zip(venue.commit(vec![], commands).receipts) {
        // A command that was refused at the gate has no stored result, and is judged afresh.
        assert!(first == again || (first.outcome.is_err() && again.block > first.block));
    }
}

pub(crate) fn result_examples() -> Vec<Vec<u8>> {
    let block = |action| encode(&[(LONG, action), (SHORT, trade(Side::Sell, 5))]);
    venue_actions().into_iter().map(block).collect()
}
