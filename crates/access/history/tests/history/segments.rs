//! Sealing, and reading across segments.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tidewater_history::*;
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::statements::text;
use crate::traffic::*;
use crate::upgrade::released;

/// Seals every entry.
const ALL: Sealing = Sealing { every: Span::hours(1_000_000), entries: 1 };

/// A history of 45 blocks. Four segments have blocks 1 to 9, 10 to 19 and so on.
pub fn sealed() -> (TempDir, Writer, Traffic) {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(1));
    for _ in 0..45 {
        traffic.run(1, &mut [&mut writer]);
        writer.seal(every(10)).unwrap();
    }
    (folder, writer, traffic)
}

pub fn files(folder: &TempDir) -> Vec<PathBuf> {
    let all = Folder::open(folder.path()).unwrap().list(Period::default());
    all.iter().map(|it| folder.path().join(format!("segments/{}.parquet", it.name))).collect()
}

pub fn copy_of(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    assert!(Command::new("cp").arg("-rT").args([folder, copy.path()]).status().unwrap().success());
    copy
}

pub fn live_rows(folder: &TempDir, table: &str) -> u64 {
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.query_row(&format!("SELECT count(*) FROM {table}"), [], |row| row.get(0)).unwrap()
}

/// Takes these segments out of the folder, and returns the name of each.
pub fn remove(folder: &TempDir, writer: &Writer, numbers: &[usize]) -> Vec<String> {
    let files = files(folder);
    numbers
        .iter()
        .for_each(|it| fs::rename(&files[*it], files[*it].with_extension("away")).unwrap());
    writer.history().rescan().unwrap();
    numbers.iter().map(|it| files[*it].file_stem().unwrap().to_str().unwrap().to_owned()).collect()
}

#[test]
fn every_answer_is_the_same_however_a_history_is_sealed_restarted_and_restored() {
    for seed in 0..6 {
        let ((unsealed, mut plain), (folder, mut sealing)) = (open(), open());
        let (mut traffic, mut random) = (Traffic::new(seed), ChaCha8Rng::seed_from_u64(seed));
        for round in 1..=24 {
            let entries = random.random_range(60..400);
            let rule = Sealing { entries, ..every(random.random_range(2..12)) };
            match random.random_range(0..8) {
                0 => {
                    drop((plain, sealing));
                    [plain, sealing] = [&unsealed, &folder]
                        .map(|it| Writer::open(it.path(), &deployment(1)).unwrap());
                }
                1 => {
                    let kept = traffic.venue_block().saturating_sub(random.random_range(1..20));
                    traffic.restore(kept, &mut [&mut plain, &mut sealing]).unwrap();
                }
                2..5 => (0..3).for_each(|_| sealing.seal_some(rule).unwrap()),
                _ => sealing.seal(rule).unwrap(),
            }
            traffic.run(random.random_range(1..7), &mut [&mut plain, &mut sealing]);
            if round % 12 == 0 {
                sealing.seal(rule).unwrap();
                assert_same(
                    &traffic.answers(&sealing.history()),
                    &traffic.answers(&plain.history()),
                );
            }
        }
        assert!(sealing.history().usage().present_segments >= 5, "seed {seed}");
    }
}

#[test]
fn a_list_that_spans_row_groups_reads_the_same() {
    let ((_folder, mut writer), mut traffic) = (open(), Traffic::new(2));
    traffic.run(300, &mut [&mut writer]);
    let before = traffic.answers(&writer.history());
    writer.seal(every(290)).unwrap();
    assert_eq!(writer.history().usage().present_segments, 1);
    assert_same(&traffic.answers(&writer.history()), &before);
}

#[test]
fn a_segment_has_one_period_and_its_rows_leave_the_live_file() {
    let (folder, writer, _) = sealed();
    let all = Folder::open(folder.path()).unwrap().list(Period::default());
    let seconds =
        Vec::from_iter(all.iter().map(|it| [it.start, it.end].map(|it| it.0 / 1_000_000)));
    assert_eq!(seconds, [[10, 90], [100, 190], [200, 290], [300, 390]]);
    assert_eq!(live_rows(&folder, "entries"), writer.history().usage().unsealed_entries);
    // Six blocks are left. Each table also keeps its last sealed row, or the last minute's.
    let rows = ["proofs", "fees", "marks"].map(|table| live_rows(&folder, table));
    assert!(rows[0] == 7 && rows[1] <= 8 && rows[2] <= 14, "{rows:?}");
}

#[test]
fn a_client_id_that_was_reused_does_not_go_back_to_a_sealed_order() {
    let (folder, mut writer) = open();
    let traded = TestOrder::new(ADA, 1, 1);
    writer.store(&[traded.takes(1).in_block(1)]).unwrap();
    writer.seal(ALL).unwrap();
    drop(writer);
    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    let flood = (3..1_003).map(|id| TestOrder::new(ADA, id, 1).is_cancelled());
    let reuse = TestOrder { id: 2, ..traded }.is_cancelled();
    writer.store(&[flood.fold(reuse, Activity::and).in_block(2)]).unwrap();
    writer.seal(ALL).unwrap();
    assert_eq!(writer.history().order(ADA, traded.client_id()).unwrap(), None);
    assert!(writer.history().order(ADA, OrderRef::Id(OrderId(1))).unwrap().is_some());
}

#[test]
fn a_crash_at_any_step_of_sealing_loses_nothing() {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(3));
    traffic.run(25, &mut [&mut writer]);
    let right = traffic.answers(&writer.history());
    let before = copy_of(folder.path());
    // It has been committed, and its rows are still in the live file.
    while writer.history().usage().present_segments == 0 {
        writer.seal_some(every(20)).unwrap();
    }
    let (committed, file) = (copy_of(folder.path()), files(&folder).remove(0));
    let (bytes, name) = (fs::read(&file).unwrap(), file.file_stem().unwrap().to_str().unwrap());
    let pending = format!("segments/.{name}.pending");
    let [half_written, written] =
        [("segments/.draft", 999), (&*pending, bytes.len())].map(|(to, length)| {
            let crashed = copy_of(before.path());
            fs::write(crashed.path().join(to), &bytes[..length]).unwrap();
            crashed
        });
    let unnamed = copy_of(committed.path());
    fs::rename(&files(&unnamed)[0], unnamed.path().join(&pending)).unwrap();
    assert_eq!(
        Folder::open(unnamed.path()).unwrap().verify(blocks(0, 9)).unwrap()[0].state,
        SegmentState::Present
    );

    for crashed in [half_written, written, unnamed, committed] {
        let mut writer = Writer::open(crashed.path(), &deployment(1)).unwrap();
        assert_same(&traffic.answers(&writer.history()), &right);
        writer.seal(every(20)).unwrap();
        assert_same(&traffic.answers(&writer.history()), &right);
        assert_eq!(crashed.path().join("segments").read_dir().unwrap().count(), 1);
        assert_eq!(live_rows(&crashed, "entries"), writer.history().usage().unsealed_entries);
    }
}

#[test]
fn reads_that_run_beside_sealing_give_the_same_answers() {
    let ((_folder, mut writer), mut traffic) = (open(), Traffic::new(4));
    traffic.run(40, &mut [&mut writer]);
    let (history, right) = (writer.history(), traffic.answers(&writer.history()));
    std::thread::scope(|scope| {
        let sealing = scope.spawn(|| writer.seal(every(2)).unwrap());
        while !sealing.is_finished() {
            assert_same(&traffic.answers(&history), &right);
        }
    });
}

#[test]
fn the_history_of_each_release_is_sealed_with_nothing_lost() {
    for commit in ["708256d", "8ab3d3f"] {
        let (folder, deployment, trader) = released(commit);
        let read = |writer: &Writer| {
            let (history, all, page) = (writer.history(), Period::default(), Paging::default());
            let receipts = history.receipts(LienId { serial: 2, ..LIEN }, page).unwrap().items;
            let orders = history.finished_orders(trader, Finished::default(), page).unwrap().items;
            assert_eq!((receipts.len(), orders.len()), (1, 4));
            let by_id = Vec::from_iter(
                orders.iter().map(|it| history.order(trader, OrderRef::Id(it.id)).unwrap()),
            );
            let second = Period { from: Some(orders[2].placed), to: Some(orders[1].placed) };
            let statements =
                [(trader, all), (Key::FUND, all), (trader, second), (Key::FUND, second)].map(
                    |(account, period)| text(history.statement(account, period, None)).unwrap(),
                );
            let proof = history.proof_file(receipts[0].id).unwrap().unwrap();
            let entries = history.account(trader, Filter::default(), page).unwrap();
            format!("{receipts:?} {proof:?} {orders:?} {by_id:?} {statements:?} {entries:?}")
        };
        let mut writer = Writer::open(folder.path(), &deployment).unwrap();
        let before = read(&writer);
        writer.seal(ALL).unwrap();
        drop(writer);
        let writer = Writer::open(folder.path(), &deployment).unwrap();
        assert_eq!((read(&writer), writer.history().usage().unsealed_entries), (before, 0));
    }
}

#[test]
fn a_large_file_shrinks_once_it_has_been_sealed() {
    let (folder, mut writer) = open();
    let entries = |number| block(number, vec![cash(ADA, CashReason::WriteDown, "0", "0"); 5_000]);
    writer.store(&Vec::from_iter((1..=50).map(entries))).unwrap();
    writer.seal(Sealing { entries: 5_000, ..ALL }).unwrap();
    drop(writer);
    assert!(folder.path().join("history.sqlite").metadata().unwrap().len() < 1 << 20);
}

#[test]
fn a_range_after_dropped_segments_has_the_same_statement_and_a_longer_one_names_them() {
    let (folder, writer, traffic) = sealed();
    let (history, late) = (writer.history(), blocks(25, 43));
    let statements = |period| {
        let cash = [ADA, BOB, Key::FUND].map(|it| traffic.statement(&history, it, period).unwrap());
        (cash, traffic.collateral(&history, period).unwrap())
    };
    let (right, (whole, _)) = (statements(late), statements(Period::default()));
    let names = remove(&folder, &writer, &[0, 1]);
    assert_eq!((statements(late), history.absent_within(late)), (right, vec![]));

    let (cash, collateral) = statements(Period::default());
    for (cut, whole) in cash.iter().zip(&whole).take(2) {
        let (first, rest) = cut.split_once('\n').unwrap().1.split_once('\n').unwrap();
        assert!(first.contains(",19,not_recorded,") && whole.ends_with(rest), "{cut}");
    }
    assert!(collateral.contains(",19,not_recorded,FERRO,19,0,19,0,"), "{collateral}");
    let [absent] = &history.absent_within(Period::default())[..] else { panic!("one run") };
    assert_eq!([&absent.first, &absent.last], [&names[0], &names[1]]);
    let error = traffic.statement(&history, ADA, blocks(3, 15)).unwrap_err();
    assert!(matches!(error, Error::NotRecorded { .. }), "{error}");
    // The history has lost no block of a ledger, so its health shows no gap.
    assert_eq!(history.coverage(LedgerId::VENUE).gaps, []);
    assert_eq!(history.gaps_within(LedgerId::VENUE, Period::default()), 1);
}

#[test]
fn lists_pass_over_absent_segments_and_name_them_until_they_are_back() {
    let (folder, writer, traffic) = sealed();
    let (history, right) = (writer.history(), traffic.answers(&writer.history()));
    let liens = (0..6).map(|serial| LienId { serial, ..LIEN }).collect();
    let lists = || {
        let ids =
            |all: Vec<Vec<Entry>>| Vec::from_iter(all.concat().iter().map(|it| (it.id, it.block)));
        let receipts = pages_of(4, |it| history.receipts_of(&liens, it)).concat();
        let mut all = vec![Vec::from_iter(receipts.iter().map(|it| (it.id, it.block)))];
        all.push(ids(pages_of(3, |it| history.liquidations(it))));
        for filter in [
            Filter::default(),
            Filter::of_kind(Kind::Lien),
            Filter { period: blocks(5, 44), ..Filter::default() },
        ] {
            all.extend(TRADERS.map(|key| ids(pages_of(30, |it| history.account(key, filter, it)))));
        }
        all
    };
    let mut expected = lists();
    let lost = expected[0].iter().find(|(_, block)| *block == 35).unwrap().0;
    let middle = |history: &History| {
        let text = traffic.statement(history, ADA, blocks(20, 30)).unwrap();
        Vec::from_iter(text.lines().filter(|it| it.contains(",fill,")).map(str::to_owned))
    };
    let fills = middle(&history);

    let names = remove(&folder, &writer, &[1, 3]);
    expected.iter_mut().for_each(|it| it.retain(|(_, block)| ![1, 3].contains(&(block / 10))));
    assert_eq!((lists(), middle(&history)), (expected, fills));
    let coverage = history.receipts_of(&liens, Paging::default()).unwrap().coverage.remove(1);
    assert_eq!(
        coverage.gaps,
        [(9, 19), (29, 39)].map(|(after, through)| Blocks { after, through })
    );
    assert_eq!(Vec::from_iter(coverage.absent.into_iter().map(|it| it.first)), names);
    assert!(matches!(history.excerpt(lost), Err(Error::Absent(it)) if it.first == names[1]));
    assert_eq!(history.usage().missing_segments, 2);

    for file in files(&folder).iter().filter(|it| !it.exists()) {
        fs::rename(file.with_extension("away"), file).unwrap();
    }
    history.rescan().unwrap();
    assert_same(&traffic.answers(&history), &right);
}

#[test]
fn a_segment_that_goes_during_a_statement_breaks_it_off() {
    let (folder, writer, _) = sealed();
    let statement = writer.history().statement(ADA, Period::default(), None);
    let names = remove(&folder, &writer, &[2]);
    assert!(matches!(text(statement), Err(Error::Absent(it)) if it.first == names[0]));
}

#[test]
fn blocks_that_a_restore_undid_are_no_part_of_an_absent_segments_gap() {
    let (folder, mut writer, mut traffic) = sealed();
    remove(&folder, &writer, &[0, 2]);
    traffic.restore(38, &mut [&mut writer]).unwrap();
    traffic.run(5, &mut [&mut writer]);
    // The blocks that were undone have new numbers, so they are no part of the gap.
    remove(&folder, &writer, &[3]);
    let page = writer.history().liquidations(Paging::default()).unwrap();
    assert_eq!(page.coverage[0].gaps[1], Blocks { after: 19, through: 38 });
}

#[test]
fn no_flipped_bit_in_a_segment_changes_an_answer() {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(5));
    traffic.run(3, &mut [&mut writer]);
    writer.seal(every(3)).unwrap();
    let (right, file) = (
        traffic.statement(&writer.history(), ADA, blocks(2, 4)).unwrap(),
        files(&folder).remove(0),
    );
    drop(writer);
    let (sound, mut refused) = (fs::read(&file).unwrap(), 0);
    for at in (0..sound.len()).step_by(101) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        fs::write(&file, damaged).unwrap();
        let history = Writer::open(folder.path(), &deployment(1)).unwrap().history();
        match traffic.statement(&history, ADA, blocks(2, 4)) {
            Ok(text) => assert_eq!(text, right, "byte {at}"),
            Err(Error::SegmentDamaged { name, .. })
                if file.ends_with(format!("{name}.parquet")) =>
            {
                refused += 1
            }
            Err(error) => panic!("byte {at}: {error}"),
        }
        let verified = Folder::open(folder.path()).unwrap().verify(Period::default()).unwrap();
        assert_eq!(verified[0].state, SegmentState::Damaged);
    }
    assert!(refused > 20, "only {refused} flips struck any data");
}

#[test]
fn a_damaged_entry_is_not_sealed() {
    let ((folder, mut writer), mut traffic) = (open(), Traffic::new(6));
    traffic.run(3, &mut [&mut writer]);
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    database.execute("UPDATE entries SET block = 9 WHERE id = 2", []).unwrap();
    assert!(matches!(writer.seal(every(3)), Err(Error::Damaged(_))));
    assert_eq!(folder.path().join("segments").read_dir().unwrap().count(), 0);
}
