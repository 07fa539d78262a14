//! Which unchanged rows a cut saves again.

use fixtures::{Solo, deployment, saved};
use rand::{RngExt, SeedableRng};
use tidewater_ledger::{CUTS_KEPT, Context, Ledger, Listed, Recorder, Rules};
use wire::*;

const ROWS: u32 = 2_048;
/// A row is so long that all else in a cut is less.
const ROW_BYTES: usize = 4_000;

/// Rules under which each block writes the range of rows that its allowance encodes.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct Rows(table::Table<Vec<u8>>);

impl Rules for Rows {
    fn found(_: &Deployment, _: LedgerId) -> Self {
        let mut rules = Self::default();
        (0..ROWS).for_each(|_| _ = rules.0.push(vec![0; ROW_BYTES]));
        rules
    }

    fn execute(
        &mut self,
        context: &mut Context,
        _: &[(LedgerId, Message)],
        _: &[&Command],
    ) -> Vec<Outcome> {
        let (first, end) = (context.allowance / (ROWS + 1), context.allowance % (ROWS + 1));
        (first..end).for_each(|row| self.0[row].fill(context.block.number as u8));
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
}

impl Saver {
    /// It has made the first cut, which holds every row.
    fn on(version: Version) -> Self {
        let mut solo = Solo::found(&deployment(1), LedgerId(1));
        solo.version = version;
        let mut saver = Self { solo, recorder: Recorder::default(), cuts: vec![] };
        saver.write(0..0);
        saver.save();
        saver
    }

    fn write(&mut self, rows: std::ops::Range<u32>) {
        let allowance = rows.start * (ROWS + 1) + rows.end;
        self.solo.commit_block(Block { allowance, ..self.solo.block(vec![], vec![]) });
    }

    /// Returns how many rows the cut holds.
    fn save(&mut self) -> usize {
        self.cuts.push(self.solo.ledger.cut(&mut self.recorder));
        self.cuts.drain(..self.cuts.len().saturating_sub(CUTS_KEPT));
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

    /// How many rows each of the next cuts holds, while a quarter of the first half changes before each.
    fn sizes(&mut self, cuts: u32) -> Vec<usize> {
        let save = |cut| {
            self.write(cut % 4 * 256..cut % 4 * 256 + 256);
            self.save()
        };
        (0..cuts).map(save).collect()
    }
}

#[test]
fn rows_that_change_often_are_never_saved_unchanged_even_after_a_restart() {
    let mut saver = Saver::on(Version::V6);
    let quiet_half_once = [[256; 8], [256 + 128; 8]].concat();
    assert_eq!(saver.sizes(16), quiet_half_once);
    saver.restart();
    assert_eq!(saver.sizes(16), quiet_half_once);
}

/// Release 0.4.0 may fetch such a chain, and then saves each row only in its turn of sixteen.
#[test]
fn version_5_saves_a_sixteenth_of_the_rows_each_time() {
    let mut saver = Saver::on(Version::V5);
    saver.write(0..ROWS);
    saver.save();
    assert_eq!([(); 16].map(|()| saver.save()), [128; 16]);
}

#[test]
fn the_last_sixteen_cuts_hold_every_row_through_an_activation_and_restarts() {
    let (mut saver, mut random) =
        (Saver::on(Version::V5), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    for cut in 0..100 {
        if cut == 21 {
            saver.solo.version = Version::V6;
        }
        for _ in 0..random.random_range(0..3) {
            let first = random.random_range(0..ROWS - 100);
            saver.write(first..first + 100);
            if random.random_bool(0.5) {
                saver.certify();
            }
        }
        saver.save();
        assert!(saved(&saver.load().0) == saved(&saver.solo.ledger), "cut {cut}");
        if random.random_bool(0.1) {
            saver.restart();
        }
    }
}
