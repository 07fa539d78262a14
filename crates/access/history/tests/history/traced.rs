//! What reaches the disk, and in what order, as `strace` shows it.

use std::path::Path;
use std::process::Command;

/// The calls that name or sync a file while another test runs.
fn disk_calls_of(test: &str) -> Vec<String> {
    let trace = Command::new("strace")
        .args(["-fy", "-e", "trace=/^(unlink|rename|f(data)?sync|pwrite)"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", test])
        .output()
        .expect("strace runs");
    assert!(String::from_utf8_lossy(&trace.stdout).contains("ok. 1 passed"), "{trace:?}");
    String::from_utf8_lossy(&trace.stderr).lines().map(str::to_owned).collect()
}

#[test]
#[ignore = "needs strace"]
fn the_old_files_journal_is_gone_from_the_disk_before_the_new_file_takes_its_name() {
    let calls = disk_calls_of("upgrade::a_history_of_format_1_opens_once_a_ledger_has_been_added");
    let renamed = calls.iter().position(|call| call.contains("rename")).unwrap();
    let before = &calls[renamed - 1];
    assert!(before.contains("fsync") && !before.contains("/history."), "{before}");
}

#[test]
#[ignore = "needs strace"]
fn every_batch_is_on_the_disk_before_it_is_served() {
    let calls = disk_calls_of("lists::a_trader_pages_through_its_own_entries_newest_first");
    let syncs = calls.iter().filter(|call| call.contains("sync(") && call.contains("-wal>"));
    assert!(syncs.count() >= 6, "that test stores six batches");
}

#[test]
#[ignore = "needs strace"]
fn a_segment_and_its_name_are_on_the_disk_before_the_live_file_hears_of_it() {
    let calls =
        disk_calls_of("segments::a_segment_has_one_period_and_its_rows_leave_the_live_file");
    let step = |call: &String| match call {
        _ if call.contains("sync(") && call.contains("/.draft>") => Some("file "),
        _ if call.contains("sync(") && call.contains("/segments>") => Some("folder "),
        _ if call.contains("sync(") && call.contains("-wal>") => Some("commit "),
        _ if call.contains("rename") && call.contains(".parquet") => Some("named "),
        _ if call.contains("rename") => Some("pending "),
        _ => None,
    };
    let mut steps = Vec::from_iter(calls.iter().filter_map(step));
    steps.dedup();
    assert_eq!(steps.concat().matches("file pending folder commit named folder").count(), 4);
}

#[test]
#[ignore = "needs strace"]
fn a_backup_that_another_tool_made_is_on_the_disk_before_the_first_segment_is_dropped() {
    let calls = disk_calls_of(
        "copies::a_copy_by_another_tool_counts_as_a_backup_and_a_link_to_the_original_does_not",
    );
    let dropped = calls.iter().position(|call| call.contains(".dropped")).unwrap();
    let (data, segment) =
        calls[dropped].split('"').nth(1).unwrap().split_once("/segments/").unwrap();
    let synced = calls[..dropped].iter().filter(|call| call.contains("sync("));
    let synced = synced.filter_map(|call| call.split(['<', '>']).nth(1));
    let synced = Vec::from_iter(synced.rev().take_while(|it| !it.starts_with(data)).map(Path::new));
    let copy = synced.iter().find(|it| it.ends_with(segment)).expect("the copy is synced");
    let live_file = copy.ancestors().nth(2).unwrap().join("history.sqlite");
    for needed in copy.ancestors().take(4).chain([&*live_file]) {
        assert!(synced.contains(&needed), "{needed:?} is not in {synced:?}");
    }
}

#[test]
#[ignore = "needs strace"]
fn a_backups_folder_is_on_the_disk_before_anything_is_copied_to_it() {
    let calls = disk_calls_of("folders::a_backup_takes_no_damaged_segment_and_says_so");
    let synced = calls.iter().filter(|call| call.contains("sync("));
    let synced =
        Vec::from_iter(synced.filter_map(|call| call.split(['<', '>']).nth(1)).map(Path::new));
    let draft = synced.iter().position(|it| it.ends_with(".history.copying")).unwrap();
    let folders = Vec::from_iter(synced[draft].ancestors().skip(1).take(2));
    assert!(synced[..draft].windows(2).any(|it| it == folders), "{synced:?}");
}

#[test]
#[ignore = "needs strace"]
fn a_commit_is_on_the_disk_before_the_file_of_a_failed_one_is_removed() {
    let calls = disk_calls_of(
        "copies::the_file_of_a_commit_that_failed_stays_until_a_later_commit_succeeds",
    );
    let is_removal = |call: &String| call.contains("unlink") && call.contains(".pending");
    let before = calls[..calls.iter().position(is_removal).unwrap()].iter().rev();
    let since_built = before.take_while(|call| !call.contains(".pending"));
    let commits = since_built.filter(|call| call.contains("sync(") && call.contains("-wal>"));
    assert_eq!(commits.count(), 3, "the heads, the test's own change, and the sealer's");
}
