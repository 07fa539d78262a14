//! A backup holds every block that its source had saved, and is refused if the ledger has replaced any.

use std::path::PathBuf;

use super::*;

/// The last block of a backup of Saltmarsh that is taken with these words after `--data`.
pub async fn last_of(rig: &Rig, words: &str) -> BlockInfo {
    let words = format!("operator backup --ledger saltmarsh --data {words}");
    serde_json::from_value(rig.shell.json(&words).await["last"].take()).unwrap()
}

/// Damages the log in `folder` where it names `key`. Returns the file, and what it held before.
pub fn flip_a_bit_of(key: Key, folder: &Path) -> (PathBuf, Vec<u8>) {
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let mut logs = files.filter(|it| it.file_name().to_str().unwrap().starts_with("log-"));
    let found = logs.find_map(|log| {
        let bytes = fs::read(log.path()).unwrap();
        Some((bytes.windows(32).position(|it| it == key.0)?, log.path(), bytes))
    });
    let (at, path, bytes) = found.expect("the log names the key");
    let file = fs::File::options().write(true).open(&path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[bytes[at] ^ 1], at as u64).unwrap();
    (path, bytes)
}

fn data(rig: &Rig, seat: u8) -> String {
    text(&rig.site().data(replica(SALTMARSH, seat)))
}

#[tokio::test]
async fn a_folder_that_has_lost_blocks_is_backed_up_only_as_it_is_and_its_restore_warns() {
    let rig = &Rig::start().await;
    let ann = rig.funded("ann", 7).await.key();
    rig.funded("bob", 7).await;
    let saved = rig.ledger(SALTMARSH).overview().await.unwrap().at.number;
    let status = async || rig.ledger(SALTMARSH).statuses(PATIENCE).await.swap_remove(0).ok();
    becomes(true, async || status().await.is_some_and(|it| it.executed.number > saved)).await;
    rig.cluster.stop((0..5).map(|seat| replica(SALTMARSH, seat))).await;
    let folder = data(rig, 0);
    let whole = last_of(rig, &format!("{folder} --out short")).await;
    let later = serde_json::to_string(&BlockInfo { number: whole.number + 1, ..whole }).unwrap();
    fs::write(rig.shell.path().join("short/last-block.json"), later).unwrap();

    flip_a_bit_of(ann, folder.as_ref());
    rig.cluster.start(replica(SALTMARSH, 0)).unwrap();
    becomes(true, async || status().await.is_some_and(|it| it.lost_data)).await;
    for (number, source) in [&*folder, "short"].into_iter().enumerate() {
        let back_up =
            format!("operator backup --ledger saltmarsh --data {source} --out cut-{number}");
        assert!(rig.shell.fails(&back_up, 1, "bad_backup").await.contains("--as-is"));
        rig.shell.text(&format!("{back_up} --as-is")).await;
        let restore =
            format!("operator restore cut-{number} --ledger saltmarsh --data new-{number}");
        let warning = rig.shell.json(&restore).await["warning"].to_string();
        assert!(warning.contains("may lack saved blocks"), "{warning}");
    }
}

/// Leaves a leader stopped with blocks that the ledger has replaced. Returns its seat and its last block.
async fn depose_a_leader(rig: &Rig) -> (u8, BlockInfo) {
    let newest = async || persist(|| rig.ledger(SALTMARSH).overview()).await.unwrap().at;
    let (old, logged) = loop {
        newest().await;
        let old = rig.cluster.leader(SALTMARSH).await.unwrap().0;
        let others = || (0..5).filter(|seat| *seat != old).map(|seat| replica(SALTMARSH, seat));
        rig.cluster.kill_all(others());
        let status =
            async || rig.ledger(SALTMARSH).statuses(PATIENCE).await.swap_remove(old.into());
        becomes(true, async || status().await.is_ok_and(|it| it.role != Role::Leader)).await;
        rig.cluster.kill(replica(SALTMARSH, old));
        let mut ends = vec![];
        for seat in 0..5 {
            ends.push(last_of(rig, &format!("{} --out end --as-is", data(rig, seat))).await);
            fs::remove_dir_all(rig.shell.path().join("end")).unwrap();
        }
        others().for_each(|it| rig.cluster.start(it).unwrap());
        let logged = ends.remove(old.into());
        // The leader may have stepped down before it cut another block.
        if ends.iter().all(|it| it.number < logged.number) {
            break (old, logged);
        }
        rig.cluster.start(replica(SALTMARSH, old)).unwrap();
    };
    becomes(true, async || newest().await.term > logged.term).await;
    (old, logged)
}

async fn assert_refused_as_replaced(rig: &Rig, folder: &str) {
    let back_up = format!("operator backup --ledger saltmarsh --data {folder} --out refused");
    let refusal = rig.shell.fails(&back_up, 1, "bad_backup").await;
    assert!(refusal.contains("other blocks") && refusal.contains("--as-is"), "{refusal}");
    assert!(!rig.shell.path().join("refused").exists());
}

/// The folder would look the same if its blocks were confirmed, and the others had gone back to old disks.
#[tokio::test]
async fn a_folder_with_blocks_that_the_ledger_replaced_is_backed_up_whole_or_not_at_all() {
    let rig = &Rig::start().await;
    let (old, logged) = depose_a_leader(rig).await;
    assert_refused_as_replaced(rig, &data(rig, old)).await;
    assert_eq!(last_of(rig, &format!("{} --out all --as-is", data(rig, old))).await, logged);
    assert_eq!(last_of(rig, "all --out again").await, logged);
    assert!(rig.shell.path().join("again/warning.txt").exists());
}

#[tokio::test]
async fn a_replica_is_not_taken_for_the_backup_that_it_once_started_from() {
    let rig = &Rig::start().await;
    let first = persist(|| rig.ledger(SALTMARSH).overview()).await.unwrap().at;
    let folder = data(rig, depose_a_leader(rig).await.0);
    // A backup that is put in place by hand leaves this behind.
    let note = Path::new(&folder).join("last-block.json");
    fs::write(note, serde_json::to_string(&first).unwrap()).unwrap();
    assert_refused_as_replaced(rig, &folder).await;
}

#[tokio::test]
async fn a_lone_survivors_backup_is_refused_if_an_observer_has_other_blocks() {
    let rig = &Rig::start().await;
    let (old, logged) = depose_a_leader(rig).await;
    let mut records = rig.ledger(SALTMARSH).records(logged.number - 1);
    assert!(records.next().await.unwrap().term > logged.term);
    rig.cluster.kill_all((0..5).filter(|seat| *seat != old).map(|seat| replica(SALTMARSH, seat)));
    assert_refused_as_replaced(rig, &data(rig, old)).await;
}

/// A known issue: with all the others down, the folder looks like the last copy of confirmed blocks.
#[tokio::test]
#[should_panic = "it kept a block that never committed"]
async fn with_no_observer_a_lone_survivors_backup_keeps_no_block_that_the_ledger_replaced() {
    let rig = &Rig::start().await;
    let (old, logged) = depose_a_leader(rig).await;
    rig.cluster.kill_all((0..5).filter(|seat| *seat != old).map(|seat| replica(SALTMARSH, seat)));
    rig.cluster.kill_all([0, 1].map(|it| Process::Observer(SALTMARSH, it)));
    let last = last_of(rig, &format!("{} --out alone", data(rig, old))).await;
    assert_ne!(last, logged, "it kept a block that never committed");
}
