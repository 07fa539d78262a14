//! `tidewater audit`, on a live cluster and on saved records.

use std::fs;
use std::process::Stdio;

use audit::Observation;
use audit::saved::{Reader, Writer};
use cluster::Process;
use rustix::process::Signal;
use serde_json::{Value, json};
use wire::*;

use crate::harness::*;
use crate::operating::disasters::{back_up, destroy_disks, restore_and_start};
use crate::shell::signal;

/// The saved record, with one micro-dollar added to the cash of each fill.
fn doctored(saved: &[u8]) -> Vec<u8> {
    let (deployment, mut reader) = Reader::open(saved).unwrap();
    let mut writer = Writer::start(vec![], &deployment).unwrap();
    while let Some(mut observation) = reader.read().unwrap() {
        if let Observation::Record { encoded, .. } = &mut observation {
            let mut record: Record = decode(encoded).unwrap();
            for event in &mut record.effects.events {
                if let Event::Fill { fill, .. } = event {
                    fill.cash.0 += 1;
                }
            }
            *encoded = encode(&record).into();
        }
        writer.write(&observation).unwrap();
    }
    writer.finish().unwrap()
}

#[tokio::test]
async fn a_live_audit_is_saved_and_gives_the_same_report_again() {
    let rig = Rig::start().await;
    let ((buyer, _), (seller, _)) =
        (rig.margined("buyer", 500).await, rig.margined("seller", 500).await);
    trade(&buyer, &seller, limit(Side::Buy, 10, 100)).await;
    let (shell, file) = (&rig.shell, |name| rig.shell.path().join(name));

    let live = shell.json("audit --save today").await;
    assert_eq!((&live["violations"], &live["coverage"]["fills"]), (&json!([]), &2.into()));
    assert_eq!(shell.json("audit today").await, live);
    assert!(shell.text("audit today").await.ends_with("The audit is clean."));

    let saved = fs::read(file("today")).unwrap();
    assert!(shell.fails("audit --save today", 2, "io").await.starts_with("today: "));
    assert_eq!(fs::read(file("today")).unwrap(), saved);

    fs::write(file("doctored"), doctored(&saved)).unwrap();
    let message = shell.fails("audit doctored", 3, "promise_broken").await;
    assert!(message.starts_with("P6 not_conserved on tidewater at block "), "{message}");
    assert!(message.ends_with("has $-0.449999 of cash, and should have $-0.45"), "{message}");

    fs::write(file("cut"), &saved[..saved.len() / 2]).unwrap();
    shell.fails("audit cut", 2, "record_cut_short").await;
    fs::write(file("text"), "not a record\n").unwrap();
    shell.fails("audit text", 2, "not_a_record").await;
    shell.fails("audit missing", 2, "io").await;
    rig.finish().await;
}

#[tokio::test]
async fn an_audit_starts_from_the_state_that_three_replicas_give() {
    let rig = Rig::start().await;
    let ((buyer, _), (seller, _)) =
        (rig.margined("buyer", 500).await, rig.margined("seller", 500).await);
    trade(&buyer, &seller, limit(Side::Buy, 10, 100)).await;
    rig.cluster.kill_all([3, 4].map(|seat| Process::Replica(SALTMARSH, ReplicaId(seat))));

    let first = rig.shell.json("audit --from-now --state state").await;
    let ledgers = rig.client.ledgers().len() - first["gone"].as_array().unwrap().len();
    assert_eq!(
        (first["states"].as_array().unwrap().len(), &first["coverage"]["fills"]),
        (ledgers, &0.into())
    );
    trade(&seller, &buyer, limit(Side::Buy, 4, 100)).await;
    let next = rig.shell.json("audit --state state").await;
    assert_eq!((&next["states"], &next["coverage"]["fills"]), (&json!([]), &2.into()));
    rig.finish().await;
}

#[tokio::test]
async fn a_retired_ledger_that_runs_again_is_audited_again() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let shell = &rig.shell;
    let ann = rig.funded("ann", 10).await;
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    let replicas = [0, 1, 2, 3, 4].map(|seat| Process::Replica(SALTMARSH, ReplicaId(seat)));
    rig.cluster.kill_all(replicas);
    let is_gone = |report: &Value| report["gone"].as_array().unwrap().contains(&json!("saltmarsh"));
    assert!(is_gone(&shell.json("audit --state state").await));

    let (log, followed) = (shell.path().join("log"), shell.path().join("followed"));
    fs::copy(shell.path().join("state"), &followed).unwrap();
    let mut following = shell.command("audit --follow --state followed --json");
    following.stdout(Stdio::piped()).stderr(fs::File::create(&log).unwrap());
    let following = following.spawn().unwrap();
    let has_logged = async |words| fs::read_to_string(&log).unwrap().contains(words);
    becomes(true, || has_logged("saltmarsh is retired and switched off")).await;
    replicas.into_iter().for_each(|it| rig.cluster.start(it).unwrap());
    becomes(true, || has_logged("saltmarsh runs again")).await;
    ann.transfer(SALT, ann.key(), Amount(1)).await.unwrap();
    signal(&following, Signal::INT);
    let followed = following.wait_with_output().await.unwrap();
    assert!(followed.status.success(), "{}", fs::read_to_string(&log).unwrap());
    let followed = serde_json::from_slice(&followed.stdout).unwrap();
    for report in [followed, shell.json("audit --state state").await] {
        assert!(!is_gone(&report), "{report}");
        assert_eq!(report["states"][0]["ledger"], "saltmarsh");
    }
}

/// The second restore keeps a block with the number that the audit has reached, and it is another block.
#[tokio::test]
async fn an_audit_goes_on_after_a_later_backup_replaces_an_earlier_one() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (shell, backup) = (&rig.shell, rig.shell.path().join("backup"));
    back_up(&rig, SALTMARSH).await;
    fs::rename(&backup, backup.with_extension("early")).unwrap();
    let ann = rig.funded("ann", 1_000).await;
    for _ in 0..400 {
        ann.transfer(SALT, ann.key(), Amount(1)).await.unwrap();
    }
    back_up(&rig, SALTMARSH).await;
    fs::rename(&backup, backup.with_extension("late")).unwrap();
    for which in ["early", "late"] {
        destroy_disks(&rig, SALTMARSH);
        fs::rename(backup.with_extension(which), &backup).unwrap();
        restore_and_start(&rig, SALTMARSH).await;
        fs::remove_dir_all(&backup).unwrap();
        becomes(true, async || rig.ledger(SALTMARSH).overview().await.is_ok()).await;
        shell.fails("audit --state state", 1, "awaiting_repair").await;
    }
}
