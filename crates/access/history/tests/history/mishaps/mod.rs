//! Seals, backs up, drops, damages, restores and crashes a history in any order, beside one that
//! keeps everything. No mishap takes a segment's last sound copy, so all must be there in the end.
//!
//! A crash falls between two steps of an operation, and leaves torn drafts. A power cut also discards
//! what was not synced.

mod comparing;
mod disk;
mod power_cuts;

use std::fs;
use std::ops::Range;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::{TempDir, tempdir};
use tidewater_history::SegmentState::*;
use tidewater_history::{Error, Folder, Outcome, Period, Sealing, Writer};
use wire::{LedgerId, Stamp};

use crate::fixture::deployment;
use crate::folders::{backup_of, counts, folder, states};
use crate::open;
use crate::segments::files;
use crate::traffic::*;

struct Trial {
    random: ChaCha8Rng,
    traffic: Traffic,
    plain: Writer,
    /// `None` only while it is down.
    writer: Option<Writer>,
    data: TempDir,
    backup: TempDir,
    /// How many of the traffic's inputs the backup's live file has had.
    backed_up: usize,
    _plain_data: TempDir,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let ((_plain_data, plain), (data, writer)) = (open(), open());
        let (random, traffic) = (ChaCha8Rng::seed_from_u64(seed), Traffic::new(seed));
        let (backup, writer) = (backup_of(&data), Some(writer));
        Self { random, traffic, plain, writer, data, backup, backed_up: 0, _plain_data }
    }

    fn run(&mut self, blocks: u64) {
        let mut writers = [&mut self.plain, self.writer.as_mut().unwrap()];
        writers.iter_mut().for_each(|it| it.number_from(first_id(self.traffic.inputs.len())));
        self.traffic.run(blocks, &mut writers);
    }

    fn step(&mut self) {
        let blocks = self.random.random_range(1..5);
        self.run(blocks);
        let (writer, random) = (self.writer.as_mut().unwrap(), &mut self.random);
        let rule =
            Sealing { entries: random.random_range(60..400), ..every(random.random_range(2..9)) };
        if random.random_ratio(2, 3) {
            writer.seal(rule).unwrap();
        }
        match self.random.random_range(0..16) {
            0..6 => _ = self.operate().unwrap(),
            6..9 => self.crash(),
            9..11 => self.damage(),
            11 => self.lose_live_file(),
            12 => self.unmount(),
            13 => self.restore_venue(),
            _ => _ = self.retain().unwrap(),
        }
        self.writer.as_ref().unwrap().history().rescan().unwrap();
    }

    /// Its ends are blocks' stamps, as those of segments are, or halfway between two.
    fn period(&mut self) -> Period {
        let step = BLOCK_SECONDS * 500_000;
        let last = self.traffic.now().0 / step;
        let from = self.random.random_range(0..last);
        let [from, to] = [from, self.random.random_range(from + 1..=last)]
            .map(|it| self.random.random_ratio(4, 5).then_some(Stamp(it * step)));
        Period { from, to }
    }

    fn operate(&mut self) -> Result<Outcome, Error> {
        let (data, backup, period) = (folder(&self.data), folder(&self.backup), self.period());
        match self.random.random_range(0..5) {
            0 => data
                .back_up(self.backup.path())
                .inspect(|_| self.backed_up = self.traffic.inputs.len()),
            1 => backup.restore(self.data.path(), None),
            2 => backup.restore(self.data.path(), Some(period)),
            _ => data.drop_segments(period, Some(&backup), |_| true),
        }
    }

    /// A gateway's round of upkeep.
    fn retain(&mut self) -> Result<Outcome, Error> {
        folder(&self.data).keep_backup(self.backup.path(), 1)?;
        self.backed_up = self.traffic.inputs.len();
        let (old, backup) =
            (Period { from: None, ..self.period() }, Folder::open(self.backup.path())?);
        folder(&self.data).drop_segments(old, Some(&backup), |it| it == Present)
    }

    /// A folder in a draft's place stops an operation at the step that would write it.
    fn crash(&mut self) {
        let names = folder(&self.data).list(Period::default()).into_iter().map(|it| it.name);
        let drafts = names.map(|it| format!("segments/.{it}.copying"));
        let drafts = drafts.chain([".history.copying", "segments/.tombstone"].map(String::from));
        let drafts =
            drafts.flat_map(|it| [&self.data, &self.backup].map(|root| root.path().join(&it)));
        let drafts =
            Vec::from_iter(drafts.filter(|it| self.random.random_ratio(1, 3) && !it.exists()));
        drafts.iter().for_each(|it| fs::create_dir(it).unwrap());
        _ = self.operate();
        for draft in drafts {
            fs::remove_dir(&draft).and_then(|()| fs::write(draft, "torn")).unwrap();
        }
        self.writer = None;
        self.writer = Some(Writer::open(self.data.path(), &deployment(1)).unwrap());
    }

    fn damage(&mut self) {
        let both = states(&self.data).into_iter().zip(states(&self.backup)).enumerate();
        let doubled =
            Vec::from_iter(both.filter(|(_, it)| matches!(it, (Present | Restored, Present))));
        let Some(&(number, _)) = doubled.choose(&mut self.random) else { return };
        let file =
            files(if self.random.random() { &self.data } else { &self.backup }).remove(number);
        match self.random.random() {
            true => fs::remove_file(file).unwrap(),
            false => fs::write(&file, vec![0; file.metadata().unwrap().len() as usize]).unwrap(),
        }
    }

    /// With or without the rest of its disk. The replicas still have what the backup lacks.
    fn lose_live_file(&mut self) {
        folder(&self.data).restore(self.backup.path(), None).unwrap();
        self.writer = None;
        match self.random.random() {
            true => fs::remove_dir_all(self.data.path()).unwrap(),
            false => fs::write(self.data.path().join("history.sqlite"), "").unwrap(),
        }
        assert_eq!(counts(folder(&self.backup).restore(self.data.path(), None))[1], 0);
        self.catch_up();
    }

    /// Starts the history that has just been restored, and gives it what its backup lacked.
    fn catch_up(&mut self) {
        let writer = self.writer.insert(Writer::open(self.data.path(), &deployment(1)).unwrap());
        for (number, input) in self.traffic.inputs.iter().enumerate().skip(self.backed_up) {
            writer.number_from(first_id(number));
            input.give_to(writer).unwrap();
        }
    }

    fn unmount(&mut self) {
        let disk = tempdir().unwrap();
        fs::rename(self.backup.path(), disk.path()).unwrap();
        folder(&self.data).back_up(self.backup.path()).unwrap();
        self.retain().unwrap_err();
        _ = crate::copies::drop_all(&self.data, Some(&self.backup));
        fs::remove_dir_all(self.backup.path()).unwrap();
        fs::rename(disk.path(), self.backup.path()).unwrap();
    }

    fn restore_venue(&mut self) {
        // It reads what it undoes, and waits for a segment that is there and damaged.
        if states(&self.data).contains(&Damaged) {
            folder(&self.backup).restore(self.data.path(), None).unwrap();
        }
        let kept = self.traffic.venue_block().saturating_sub(self.random.random_range(1..25));
        let writers = &mut [&mut self.plain, self.writer.as_mut().unwrap()];
        self.traffic.restore(kept, writers).unwrap();
        self.run(1);
    }

    fn compare(&mut self) {
        let histories = [self.writer.as_ref().unwrap(), &self.plain].map(Writer::history);
        let (period, is_damaged) = (self.period(), states(&self.data).contains(&Damaged));
        comparing::assert_right_or_lacking(&self.traffic, &histories, period, is_damaged);
    }

    fn finish(mut self) {
        assert_eq!(counts(folder(&self.data).back_up(self.backup.path()))[1], 0);
        folder(&self.backup).restore(self.data.path(), Some(Period::default())).unwrap();
        for it in [&self.data, &self.backup] {
            assert!(states(it).iter().all(|it| matches!(it, Present | Restored)));
            let all = it.path().join("segments").read_dir().unwrap().map(|it| it.unwrap().path());
            let segments = all.filter(|it| it.extension().is_some_and(|it| it == "parquet"));
            assert_eq!(segments.count(), files(it).len());
        }
        let history = self.writer.as_ref().unwrap().history();
        history.rescan().unwrap();
        match history.coverage(LedgerId::VENUE).gaps.is_empty() {
            true => assert_same(
                &self.traffic.answers(&history),
                &self.traffic.answers(&self.plain.history()),
            ),
            false => (0..10).for_each(|_| self.compare()),
        }
    }
}

/// Keeps the two histories' ids in step. One that lacks a segment files more notes of client ids.
fn first_id(batch: usize) -> Stamp {
    Stamp(batch as u64 * 1_000)
}

/// `SEED` runs one seed in place of the usual ones.
fn try_seeds(seeds: Range<u64>, steps: u32, take_step: fn(&mut Trial)) {
    let only = std::env::var("SEED").map(|it| it.parse().unwrap());
    for seed in only.map_or(seeds, |it| it..it + 1) {
        let mut trial = Trial::new(seed);
        for step in 0..steps {
            println!("seed {seed}, step {step}");
            take_step(&mut trial);
            trial.compare();
        }
        trial.finish();
    }
}

#[test]
fn after_any_mishaps_each_answer_is_right_or_says_what_it_lacks_and_nothing_is_lost() {
    try_seeds(0..6, 40, Trial::step);
}
