//! Cuts the power at every sync of an operation, checks what each cut leaves, and goes on from one.

use std::fs;

use rand::RngExt;
use tempfile::{TempDir, tempdir};
use tidewater_history::SegmentState::{self, *};
use tidewater_history::Writer;

use super::Trial;
use super::disk::{self, Cuts, Image};
use crate::fixture::deployment;
use crate::folders::{counts, folder, states};
use crate::traffic::every;

/// Those of the history's segments, and of its backup's.
type States = [Vec<SegmentState>; 2];

impl Trial {
    fn watch(&mut self, operation: impl FnOnce(&mut Self)) -> Cuts {
        disk::watch([&self.data, &self.backup].map(|it| it.path().to_owned()), || operation(self))
    }

    fn states(&self) -> States {
        [&self.data, &self.backup].map(states)
    }

    fn cut_power(&mut self) {
        self.run(3);
        let snapshot = |it: &Self| fs::read(it.backup.path().join("history.sqlite")).unwrap();
        let (before, old_snapshot, backed_up) = (self.states(), snapshot(self), self.backed_up);
        let cuts = match self.random.random_range(0..7) {
            0..2 => self.watch(|it| it.writer.as_mut().unwrap().seal(every(3)).unwrap()),
            2..4 => self.watch(|it| _ = it.retain().unwrap()),
            4..6 => self.watch(|it| _ = it.operate().unwrap()),
            _ => return self.cut_a_whole_restore(),
        };
        let after = self.states();
        for cut in &cuts.during {
            assert_nothing_lost(&mount(cut).each_ref().map(states), &before);
        }
        for cut in &cuts.after {
            assert_eq!(mount(cut).each_ref().map(states), after, "finished work was undone");
        }
        self.writer = None;
        let all = Vec::from_iter(cuts.during.iter().chain(&cuts.after));
        let [data, backup] = all[self.random.random::<u32>() as usize % all.len()];
        data.write(self.data.path());
        backup.write(self.backup.path());
        if snapshot(self) == old_snapshot {
            self.backed_up = backed_up;
        }
        self.writer = Some(Writer::open(self.data.path(), &deployment(1)).unwrap());
    }

    fn cut_a_whole_restore(&mut self) {
        folder(&self.data).restore(self.backup.path(), None).unwrap();
        self.writer = None;
        Image::Folder([].into()).write(self.data.path());
        let restore = |data: &TempDir, backup: &TempDir| {
            assert_eq!(counts(folder(backup).restore(data.path(), None))[1], 0)
        };
        let cuts = self.watch(|it| restore(&it.data, &it.backup));
        let whole = states(&self.data);
        for [data, backup] in cuts.during.iter().map(mount) {
            restore(&data, &backup);
            assert_eq!(states(&data), whole, "a repeated restore ended otherwise");
        }
        for [data, _] in cuts.after.iter().map(mount) {
            assert_eq!(states(&data), whole, "finished work was undone");
        }
        self.catch_up();
    }
}

fn mount(images: &[Image; 2]) -> [TempDir; 2] {
    images.each_ref().map(|image| tempdir().inspect(|it| image.write(it.path())).unwrap())
}

fn assert_nothing_lost(left: &States, before: &States) {
    for (left, before) in left.iter().zip(before) {
        assert!(left.len() >= before.len(), "a catalog went back");
        for (at, state) in left.iter().enumerate().filter(|it| matches!(it.1, Missing | Damaged)) {
            assert_eq!(before.get(at), Some(state), "the cut took a copy of segment {at}");
        }
    }
    for at in 0..left[0].len() {
        let is_kept = left.iter().any(|it| matches!(it.get(at), Some(Present | Restored)));
        assert!(is_kept, "segment {at} has no sound copy: {left:?}");
    }
}

#[test]
fn power_cuts_among_the_mishaps_lose_nothing_and_undo_no_finished_work() {
    super::try_seeds(0..3, 16, |trial| {
        trial.step();
        trial.cut_power();
    });
}
