//! What reaches the disk, and in what order, as `strace` shows it.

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
