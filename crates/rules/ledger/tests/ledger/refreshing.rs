//! Which rows a cut saves whole, and which as differences.

use fixtures::{Solo, deployment, saved};
use rand::{RngExt, SeedableRng};
use tidewater_ledger::{CUTS_KEPT, Context, Ledger, Listed, Recorder, Rules};
use wire::*;

const ROWS: u32 = 2_048;
/// A row is so long that all else in a cut is less.
const ROW_BYTES: usize = 4_000;

/// Rules under which each block edits the range of rows that its allowance encodes.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Rows(table::Table<Vec<u8>>);

impl Rules for Rows {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        let mut rules = Self::default();
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        (0..ROWS).for_each(|_| _ = rules.0.push((0..ROW_BYTES).map(|_| random.random()).collect()));
        rules
    }

    fn execute(
        &mut self,
        context: &mut Context,
        _: &[(LedgerId, Message)],
        _: &[&Command],
    ) -> Vec<Outcome> {
        let (first, end) = (context.allowance / (ROWS + 1), context.allowance % (ROWS + 1));
        for row in first..end {
            let (row, place) = (&mut self.0[row], context.block.number as usize * 37 % ROW_BYTES);
            row.insert(place, place as u8);
            row.remove(place * 11 % ROW_BYTES);
        }
        vec![]
    }

    fn query(&self, _: Context, _: &Query) -> Result<View, Refusal> {
        Err(Refusal::WrongLedger)
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        vec![Listed::stored(&mut self.0)]
    }
}

struct Saver {
    solo: Solo<Rows>,
    recorder: Recorder,
    cuts: Vec<Vec<u8>>,
    kept_max: usize,
}

impl Saver {
    /// It has made the first cut, which holds every row.
    fn on(version: Version) -> Self {
        let mut solo = Solo::found(&deployment(1), LedgerId(1));
        solo.version = version;
        let mut saver =
            Self { solo, recorder: Recorder::default(), cuts: vec![], kept_max: CUTS_KEPT };
        saver.write(0..0);
        saver.save();
        saver
    }

    fn write(&mut self, rows: std::ops::Range<u32>) {
        let allowance = rows.start * (ROWS + 1) + rows.end;
        self.solo.commit_block(Block { allowance, ..self.solo.block(vec![], vec![]) });
    }

    /// Keeps only the cuts that the new one needs, and returns how many whole rows it is as long as.
    fn save(&mut self) -> usize {
        let (ledger, mut bytes) = (&mut self.solo.ledger, vec![]);
        let mut cutting = ledger.begin_cut_within(&mut self.recorder.chain(), self.kept_max);
        let mut steps =
            std::iter::repeat_with(|| self.recorder.add(cutting.step(ledger), &mut bytes));
        let needs = steps.find_map(|cut| cut).unwrap().needs;
        self.cuts.drain(..self.cuts.len() - needs);
        self.cuts.push(bytes);
        self.cuts.last().unwrap().len() / (ROW_BYTES + 14)
    }

    fn certify(&mut self) {
        let mut cutting = self.solo.ledger.begin_unsaved_cut(self.recorder.chain()).unwrap();
        while self.recorder.add(cutting.step(&mut self.solo.ledger), &mut vec![]).is_none() {}
    }

    fn load(&self) -> (Ledger<Rows>, Recorder) {
        Ledger::load_parts(self.cuts.iter().map(Vec::as_slice).collect()).unwrap()
    }

    fn restart(&mut self) {
        (self.solo.ledger, self.recorder) = self.load();
    }
}

#[test]
fn a_busy_row_is_saved_whole_only_in_its_turn_and_after_a_restart() {
    let mut saver = Saver::on(Version::V6);
    let edit_half = |saver: &mut Saver| {
        saver.write(0..ROWS / 2);
        saver.save()
    };
    for _ in 0..2 {
        assert!(edit_half(&mut saver) >= 1_024);
        // Rows whose turn came first are saved whole once more.
        edit_half(&mut saver);
        let sizes = [(); CUTS_KEPT].map(|()| edit_half(&mut saver));
        assert!(sizes.iter().all(|it| (64..64 + 16).contains(it)), "{sizes:?}");
        saver.restart();
    }
}

#[test]
fn a_result_is_saved_again_only_if_it_outlives_the_chain() {
    let (mut recorder, key) = (Recorder::default(), SecretKey::from_phrase("anyone"));
    let mut solo = Solo::<fixtures::Puppet>::found(&deployment(1), LedgerId(1));
    solo.commit(vec![], vec![]);
    solo.ledger.cut(&mut recorder);
    let command = solo.sign(&key, Action::DeadMansSwitch { account: None, after: None });
    let digest = Verified::check(command.clone()).unwrap().digest();
    solo.commit(vec![], vec![command]);
    let has_it =
        |_: &usize| solo.ledger.cut(&mut recorder).windows(16).any(|it| it == &digest.0[..16]);
    assert_eq!(Vec::from_iter((0..40).filter(has_it)), [0, CUTS_KEPT]);
}

/// Release 0.4.0 may fetch such a chain, and then saves each row only in its turn of sixteen.
#[test]
fn version_5_saves_a_sixteenth_of_the_rows_each_time() {
    let mut saver = Saver::on(Version::V5);
    saver.write(0..ROWS);
    saver.save();
    assert_eq!([(); 16].map(|()| saver.save()), [128; 16]);
    assert_eq!(saver.cuts.len(), 16);
}

#[test]
fn the_last_cuts_hold_every_row_through_an_activation_restarts_and_changes_of_their_number() {
    let (mut saver, mut random) =
        (Saver::on(Version::V5), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for cut in 0..100 {
        if cut == 21 {
            saver.solo.version = Version::V6;
        }
        saver.kept_max = if (60..75).contains(&cut) { 8 } else { CUTS_KEPT };
        for _ in 0..random.random_range(0..3) {
            let first = random.random_range(0..ROWS - 100);
            saver.write(first..first + 100);
            if random.random_bool(0.5) {
                saver.certify();
            }
        }
        saver.save();
        assert!(saver.cuts.len() <= saver.kept_max);
        assert!(saved(&saver.load().0) == saved(&saver.solo.ledger), "cut {cut}");
        if random.random_bool(0.1) {
            saver.restart();
        }
    }
}

/// An observer's chain is the shorter.
#[test]
fn version_7_hashes_every_row_again_before_it_certifies_and_the_chain_goes_on() {
    for kept_max in [8, CUTS_KEPT] {
        let mut saver = Saver { kept_max, ..Saver::on(Version::V6) };
        for first in 0..20 {
            saver.write(first..first + 10);
            saver.save();
        }
        saver.write(100..200);
        saver.certify();
        saver.solo.version = Version::V7;
        saver.write(150..250);
        assert!(saver.solo.ledger.begin_unsaved_cut(saver.recorder.chain()).is_none());
        assert_eq!(saver.save(), ROWS as usize);
        for first in 0..10 {
            let (mut loaded, mut afresh) = (saver.load().0, Recorder::default());
            loaded.cut(&mut afresh);
            assert_eq!(afresh.hash(), saver.recorder.hash());
            saver.write(first..first + 10);
            saver.certify();
            assert!(saver.save() < ROWS as usize / 4);
        }
    }
}
