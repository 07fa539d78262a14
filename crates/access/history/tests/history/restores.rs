use tidewater_history::{Coverage, *};
use wire::*;

use crate::fixture::*;
use crate::open;
use crate::statements::text;

/// Block `number` with a fill that left `cash`, stamped `seconds` after 1970.
fn filled(number: u64, seconds: u64, cash: &str) -> (LedgerId, Record) {
    let (ledger, mut record) = block(number, vec![fill(ADA, "0", "1", cash)]);
    record.block.stamp = Stamp(seconds * 1_000_000);
    (ledger, record)
}

fn restore(kept: u64, seconds: u64) -> Restore {
    Restore { kept, stamp: Stamp(seconds * 1_000_000) }
}

/// The block of each of Ada's entries, oldest first, and whether it was undone.
fn entries(writer: &Writer) -> Vec<(u64, bool)> {
    let page = writer.history().account(ADA, Filter::default(), Paging::default()).unwrap();
    page.items.iter().rev().map(|entry| (entry.block, entry.undone)).collect()
}

#[test]
fn a_restore_marks_what_it_undid_and_its_block_numbers_are_stored_again() {
    let (folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2"), filled(5, 5, "-9")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();
    drop(writer);
    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    writer.store(&[filled(2, 50, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();

    assert_eq!(entries(&writer), [(1, false), (2, true), (5, true), (2, false)]);
    let Coverage { through, gaps, undone, .. } = writer.history().coverage(LedgerId::VENUE);
    assert_eq!((through, gaps, undone), (2, vec![], vec![Blocks { after: 1, through: 5 }]));
    let expected = "\
1970-01-01T00:00:01.000000Z,1,fill,BTC,2,100,0,1,9,-1,-1
1970-01-01T00:00:02.000000Z,2,undone_fill,BTC,2,100,,,9,,-1
1970-01-01T00:00:05.000000Z,5,undone_fill,BTC,2,100,,,9,,-1
1970-01-01T00:00:50.000000Z,2,fill,BTC,2,100,0,1,9,-1,-2
1970-01-01T00:00:50.000000Z,2,cash,,,,,,,,-2
";
    assert_eq!(text(writer.history().statement(ADA, Period::default(), None)).unwrap(), expected);
}

#[test]
fn a_later_backup_of_the_first_chain_undoes_all_that_followed_the_first_restore() {
    let (_folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();
    writer.store(&[filled(2, 50, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(2, 90)], &[]).unwrap();
    writer.store(&[filled(2, 2, "-2")]).unwrap();
    assert_eq!(entries(&writer), [(1, false), (2, true), (2, true), (2, false)]);
}

#[test]
fn an_entry_stands_again_once_a_later_backup_has_brought_its_block_back() {
    let (_folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();
    // Block 2 is in this backup's snapshot, so the ledger has no record of it to send.
    writer.rewind(LedgerId::VENUE, &[restore(2, 90)], &[]).unwrap();
    writer.store(&[filled(3, 90, "-3")]).unwrap();
    assert!(entries(&writer).contains(&(2, false)), "it is still undone");
}

#[test]
fn only_the_entries_of_the_branch_that_came_back_stand_and_a_later_restore_undoes_them_again() {
    let (folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2"), filled(3, 3, "-3")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();
    writer.store(&[filled(2, 50, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(2, 90)], &[]).unwrap();
    writer.store(&[filled(3, 90, "-3")]).unwrap();
    drop(writer);
    let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    assert_eq!(entries(&writer), [(1, false), (2, false), (3, true), (2, true), (3, false)]);
    let statement = text(writer.history().statement(ADA, Period::default(), None)).unwrap();
    assert!(!statement.contains("not_recorded"), "{statement}");

    writer.rewind(LedgerId::VENUE, &[restore(1, 120)], &[]).unwrap();
    writer.store(&[filled(9, 130, "-2")]).unwrap();
    let standing = Vec::from_iter(entries(&writer).into_iter().filter(|(_, undone)| !undone));
    assert_eq!(standing, [(1, false), (9, false)]);
}

#[test]
fn an_entry_that_came_back_is_lost_again_when_the_other_branch_comes_back() {
    let (_folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50)], &[]).unwrap();
    writer.store(&[filled(2, 50, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(2, 90)], &[]).unwrap();
    writer.store(&[filled(3, 90, "-3")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(1, 50), restore(2, 120)], &[]).unwrap();
    writer.store(&[filled(3, 120, "-3")]).unwrap();
    assert_eq!(entries(&writer), [(1, false), (2, true), (2, false), (3, true), (3, false)]);
}

#[test]
fn a_statement_waits_for_a_restore_that_the_history_has_not_seen() {
    let (_folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2")]).unwrap();
    let at = BlockInfo { number: 2, stamp: restore(1, 50).stamp, ..BlockInfo::default() };
    let (margin, positions, names) = Default::default();
    let statement = writer.history().statement(
        ADA,
        Period::default(),
        Some(Closing { at, margin, positions, names }),
    );
    assert!(matches!(statement, Err(Error::Behind { .. })));
}

/// Block `number` of `term`, which follows `previous`. Each term has stamps of its own.
fn in_term(term: u64, previous: u64, number: u64, events: Vec<Event>) -> (LedgerId, Record) {
    let (ledger, mut record) = block(number, events);
    (record.term, record.effects.previous) = (term, previous);
    record.block.stamp = Stamp(term * 100 + number);
    (ledger, record)
}

/// The survivors' log ends with blocks of term 1 or 2, and the lost replicas had other blocks there.
#[test]
fn blocks_that_a_restore_kept_by_their_numbers_alone_are_undone() {
    let trade = || vec![fill(ADA, "0", "1", "-1")];
    let shared = in_term(1, 0, 1, trade());
    let old_term = [in_term(1, 1, 2, vec![]), in_term(1, 2, 3, trade()), in_term(1, 3, 4, vec![])];
    let new_term = [in_term(2, 1, 3, vec![]), in_term(2, 3, 4, trade())];
    let quiet_term = [in_term(2, 1, 3, vec![]), in_term(2, 3, 4, vec![])];
    for (lost, survived, expected) in [
        (&new_term[..], &old_term[..], &[(1, false), (4, true), (3, false)][..]),
        (&old_term, &new_term, &[(1, false), (3, true), (4, false)]),
        (&quiet_term, &old_term, &[(1, false), (3, false)]),
        (&old_term, &quiet_term, &[(1, false), (3, true)]),
        (&old_term, &old_term, &[(1, false), (3, false)]),
    ] {
        // Either side may know the blocks only from summaries, which have no terms.
        for forms in [[false, false], [true, false], [false, true]] {
            let [lost, survived] =
                [(lost, forms[0]), (survived, forms[1])].map(|(blocks, is_summary)| {
                    let all = [&shared].into_iter().chain(blocks).cloned();
                    Vec::from_iter(all.map(|it| if is_summary { summary(it) } else { it }))
                });
            let (_folder, mut writer) = open();
            writer.store(&lost).unwrap();
            let outlines = Vec::from_iter(survived.iter().map(|(_, record)| Outline::from(record)));
            writer.rewind(LedgerId::VENUE, &[restore(4, 50)], &outlines).unwrap();
            writer.store(&survived).unwrap();
            assert_eq!(entries(&writer), expected, "{forms:?}");
            assert_eq!(writer.history().coverage(LedgerId::VENUE).gaps, []);
        }
    }
}

#[test]
fn a_lost_block_that_could_not_be_compared_is_undone_or_in_a_gap() {
    let trade = || vec![fill(ADA, "0", "1", "-1")];
    let (_folder, mut writer) = open();
    // Only the lost replicas had this block 4. The survivors' own was empty.
    writer.store(&[in_term(1, 0, 1, trade()), in_term(2, 1, 4, trade())]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(4, 50)], &[]).unwrap();
    writer.store(&[in_term(3, 59, 60, vec![])]).unwrap();
    let gaps = writer.history().coverage(LedgerId::VENUE).gaps;
    assert_eq!(Vec::from_iter(gaps.iter().map(|gap| gap.through)), [59]);
    let stands = entries(&writer).contains(&(4, false));
    assert!(!stands || gaps[0].after < 4, "the lost entry stands outside every gap");
}

#[test]
fn a_gap_takes_in_only_the_kept_blocks_that_may_differ_and_could_not_be_compared() {
    let trade = |cash| vec![fill(ADA, "0", "1", cash)];
    let stored = [in_term(1, 0, 1, trade("-1")), in_term(2, 1, 5_000, trade("-2"))];
    let quiet = |term| in_term(term, 5_000, 5_001, vec![]);
    let blocks = |after, through| vec![Blocks { after, through }];
    // The last block that the restore kept, the oldest that the ledger has, and the gaps.
    for (kept, oldest, expected) in [
        (5_001, summary(in_term(2, 1, 5_000, trade("-2"))), vec![]),
        (5_001, quiet(2), vec![]),
        (5_001, in_term(3, 5_001, 5_002, vec![]), vec![]),
        (5_001, quiet(1), blocks(905, 5_000)),
        (5_001, summary(quiet(2)), blocks(905, 5_001)),
        (5_001, in_term(3, 5_999, 6_000, vec![]), blocks(905, 5_999)),
        (9_500, in_term(3, 9_999, 10_000, vec![]), blocks(5_001, 9_999)),
    ] {
        let (folder, mut writer) = open();
        writer.store(&[&stored[..], &[quiet(2)]].concat()).unwrap();
        let outlines = Vec::from_iter((oldest.1.number <= kept).then(|| Outline::from(&oldest.1)));
        writer.rewind(LedgerId::VENUE, &[restore(kept, 50)], &outlines).unwrap();
        drop(writer);
        let mut writer = Writer::open(folder.path(), &deployment(1)).unwrap();
        let last = oldest.1.number;
        writer.store(&[oldest, in_term(4, last, last + 1, vec![])]).unwrap();
        assert_eq!(writer.history().coverage(LedgerId::VENUE).gaps, expected);
        assert_eq!(entries(&writer), [(1, false), (5_000, false)]);
    }
}

#[test]
fn a_statement_takes_back_a_lost_entry_that_stands_in_a_gap() {
    let (_folder, mut writer) = open();
    writer.store(&[filled(1, 1, "-1"), filled(2, 2, "-2")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(2, 50)], &[]).unwrap();
    writer.store(&[filled(9, 60, "-2")]).unwrap();
    let statement = text(writer.history().statement(ADA, Period::default(), None)).unwrap();
    assert!(statement.contains(",9,not_recorded,,,,,,,1,-1\n"), "{statement}");
}

#[test]
fn records_that_start_just_after_an_old_restore_are_not_taken_to_start_at_its_snapshot() {
    let trade = || vec![fill(ADA, "0", "1", "-1")];
    for (age, gaps) in
        [(Span::seconds(5), vec![]), (Span::hours(5), vec![Blocks { after: 0, through: 4 }])]
    {
        let (_folder, mut writer) = open();
        writer.store(&[in_term(1, 0, 1, trade()), in_term(2, 1, 4, trade())]).unwrap();
        let restores = [restore(4, 50)];
        let in_doubt = writer.history().in_doubt(LedgerId::VENUE, &restores);
        let outlines = Vec::from_iter(Outline::of_dropped(in_doubt, age));
        writer.rewind(LedgerId::VENUE, &restores, &outlines).unwrap();
        writer.store(&[in_term(3, 4, 5, vec![])]).unwrap();
        assert_eq!(writer.history().coverage(LedgerId::VENUE).gaps, gaps);
    }
}

/// Stores `blocks`, follows a restore to block 3, and then one whose records start at block 8 of `term`.
fn restored_twice(blocks: &[u64], term: u64) -> (tempfile::TempDir, Writer) {
    let (folder, mut writer) = open();
    let paid = |number: u64| filled(number, number, &format!("-{number}"));
    writer.store(&Vec::from_iter(blocks.iter().copied().map(paid))).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(3, 50)], &[Outline::from(&paid(3).1)]).unwrap();
    writer.store(&[filled(4, 50, "-4")]).unwrap();
    writer.rewind(LedgerId::VENUE, &[restore(8, 90)], &[]).unwrap();
    writer.store(&[(LedgerId::VENUE, Record { term, ..paid(8).1 })]).unwrap();
    drop(writer);
    let writer = Writer::open(folder.path(), &deployment(1)).unwrap();
    (folder, writer)
}

fn cash_before(writer: &Writer, account: Key, second: u64) -> Option<String> {
    match text(writer.history().statement(account, seconds(0, second), None)) {
        Err(Error::NotRecorded { .. }) => None,
        lines => {
            let lines = lines.unwrap();
            let cash = lines.lines().find(|it| it.contains(",cash,")).unwrap();
            cash.rsplit(',').next().map(str::to_owned)
        }
    }
}

#[test]
fn a_range_may_end_in_or_before_blocks_that_came_back_whole() {
    let (_folder, writer) = restored_twice(&[1, 2, 3, 4, 5, 6, 7, 8], 1);
    for block in 1..8 {
        assert_eq!(cash_before(&writer, ADA, block + 1), Some(format!("-{block}")));
    }
    assert_eq!(writer.history().coverage(LedgerId::VENUE).gaps, [Blocks { after: 3, through: 7 }]);
    assert_eq!(cash_before(&writer, Key::FUND, 6), None, "its fees there are gone");
}

#[test]
fn no_range_ends_in_blocks_that_came_back_in_part_or_may_differ() {
    let all = [1, 2, 3, 4, 5, 6, 7, 8];
    for (blocks, term) in [(&all[..], 2), (&all[..7], 1), (&[1, 2, 3, 4, 7, 8], 1)] {
        let (_folder, writer) = restored_twice(blocks, term);
        assert_eq!(cash_before(&writer, ADA, 6), None, "{blocks:?}");
    }
    let (_folder, mut writer) = restored_twice(&all, 1);
    writer.rewind(LedgerId::VENUE, &[restore(8, 90), restore(3, 120)], &[]).unwrap();
    writer.store(&[filled(8, 130, "-8")]).unwrap();
    assert_eq!(cash_before(&writer, ADA, 125), None);
}

#[test]
fn a_restored_ledgers_position_ends_with_its_height_as_release_0_3_0_expects() {
    let (folder, _writer) = restored_twice(&[1, 2, 3, 4, 5, 6, 7, 8], 1);
    let database = rusqlite::Connection::open(folder.path().join("history.sqlite")).unwrap();
    let select = "SELECT sealed_progress FROM ledgers WHERE ledger = 0";
    let sealed: Vec<u8> = database.query_row(select, [], |row| row.get(0)).unwrap();
    let (position, _checksum) = sealed.split_last_chunk::<4>().unwrap();
    assert!(position.ends_with(&encode(&Some(block(8, vec![]).1.block.height))));

    database.execute("DELETE FROM branches WHERE ledger = x'0000'", []).unwrap();
    let verified = Folder::open(folder.path()).unwrap().verify(Period::default());
    assert!(verified.unwrap_err().is_damage());
}
