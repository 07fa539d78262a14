//! Chains of cuts: what they hold, and which are refused.

use std::io::ErrorKind::{self, InvalidData, Unsupported};

use fixtures::{Puppet, Solo, deployment, saved};
use tidewater_ledger::{CUTS_KEPT, Context, Ledger, Listed, Recorder, Rules};
use wire::*;

const CUTS: usize = CUTS_KEPT + 2;

/// Cuts, with a remembered result before each.
fn chain() -> (Solo<Puppet>, Vec<Vec<u8>>) {
    let (mut solo, mut recorder) = (Solo::found(&deployment(1), LedgerId(1)), Recorder::default());
    let cut = |_| {
        let action = Action::DeadMansSwitch { account: None, after: None };
        solo.run(&SecretKey::from_phrase("anyone"), action).unwrap();
        solo.ledger.cut(&mut recorder)
    };
    let cuts = (0..CUTS).map(cut).collect();
    (solo, cuts)
}

fn load(cuts: &[Vec<u8>]) -> Result<(Vec<u8>, u64), ErrorKind> {
    let loaded = Ledger::<Puppet>::load_parts(cuts.iter().map(Vec::as_slice).collect());
    loaded
        .map(|(ledger, recorder)| (saved(&ledger), recorder.next_number()))
        .map_err(|it| it.kind())
}

#[test]
fn the_last_cuts_are_the_state_and_fewer_are_refused() {
    let (solo, mut cuts) = chain();
    assert_eq!(load(&cuts[2..]), Ok((saved(&solo.ledger), CUTS as u64)));
    assert_eq!(load(&[saved(&solo.ledger)]), Ok((saved(&solo.ledger), 0)));
    assert_eq!(load(&cuts[3..]), Err(InvalidData));
    cuts.remove(5);
    assert_eq!(load(&cuts), Err(InvalidData));
}

#[test]
fn a_cut_with_any_bit_flipped_or_cut_short_is_refused() {
    let whole = &chain().1[0];
    for place in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[place] ^= 1 << (place % 8);
        assert!(load(&[damaged]).is_err(), "byte {place}");
        assert!(load(&[whole[..place].to_vec()]).is_err(), "{place} bytes");
    }
}

#[test]
fn a_newer_format_is_not_taken_for_damage() {
    for newer in [9, CUTS - 1] {
        let (_, mut cuts) = chain();
        cuts[newer][0] = 5;
        assert_eq!(load(&cuts), Err(Unsupported));
    }
}

#[test]
fn a_cut_saves_only_the_new_part_of_a_backlog_and_the_chain_holds_it_all() {
    let ((mut venue, mut home), mut recorder) = (crate::pair(), Recorder::default());
    home.say(crate::VENUE, crate::notes(0..40_000));
    let mut cuts = vec![home.ledger.cut(&mut recorder)];
    for round in 0..3 {
        home.say(crate::VENUE, crate::notes(0..1));
        cuts.push(home.ledger.cut(&mut recorder));
        assert_eq!(load(&cuts), Ok((saved(&home.ledger), cuts.len() as u64)), "round {round}");
    }
    // Each result takes 14 bytes, and 8 more in the list of replies. The last page has 3,139.
    assert_eq!([0, 3].map(|cut| cuts[cut].len() / 10_000), [88, 36]);

    let mut proofs = home.proofs_for(&venue, URGENT_LANE);
    proofs.truncate(5);
    venue.commit(proofs, vec![]);
    venue.wait(Span::seconds(1));
    venue.commit(vec![], vec![]);
    venue.relay_to(&mut home);
    let backlog = home.link(crate::VENUE).outbox().backlog();
    // The ledger has also named its version twice.
    assert_eq!(backlog, 40_005 - 5 * 1_024);
    cuts.push(home.ledger.cut(&mut recorder));
    assert_eq!(load(&cuts), Ok((saved(&home.ledger), 5)));
}

/// Rules that read the length of a table.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Counting<const ROWS: u32>(table::Table<u32>);

impl<const ROWS: u32> Rules for Counting<ROWS> {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        let mut rules = Self::default();
        (0..ROWS).for_each(|_| _ = rules.0.push(0));
        rules
    }

    fn execute(
        &mut self,
        _: &mut Context,
        _: &[(LedgerId, Message)],
        _: &[&Command],
    ) -> Vec<Outcome> {
        vec![]
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        Err(Refusal::WrongLedger)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        vec![Listed::stored(&mut self.0)]
    }

    fn counted_rows(&self) -> u32 {
        self.0.len()
    }
}

#[test]
fn blank_rows_that_the_rules_count_change_the_hash() {
    fn hash<const ROWS: u32>() -> Hash {
        let mut solo = Solo::<Counting<ROWS>>::found(&deployment(1), LedgerId(1));
        solo.commit(vec![], vec![]);
        let cut = solo.ledger.cut(&mut Recorder::default());
        Ledger::<Counting<ROWS>>::load_parts(vec![&cut[..]]).unwrap().1.hash()
    }
    assert_ne!(hash::<1>(), hash::<2>());
}

#[test]
fn a_chain_loads_though_a_table_was_replaced_with_a_shorter_one() {
    use table::{Changes, Part, RowHashes, Table};

    let mut hashes = RowHashes::default();
    let saved = [vec![1u64; 100], vec![2; 3]].map(|rows| {
        let mut table: Table<u64> = decode(&encode(&rows)).unwrap();
        let (mut changes, contents) = Changes::begin(vec![Listed::stored(&mut table)], Part::WHOLE);
        let (batch, mut bytes) = (changes.step(vec![Listed::stored(&mut table)], 1_000), vec![]);
        batch.store(&mut hashes, &mut bytes).unwrap();
        (contents, bytes)
    });
    let (mut table, mut readers) = (Table::<u64>::default(), saved.each_ref().map(|it| &it.1[..]));
    let chain = saved.iter().map(|it| &it.0).zip(&mut readers).collect();
    let loaded =
        table::load(vec![Listed::stored(&mut table)], hashes.hashing(), chain, |_| Ok(())).unwrap();
    assert_eq!(Vec::from_iter(table.iter().copied()), [2; 3]);
    assert_eq!(loaded.digest([0; 32]), hashes.digest([0; 32]));
}
