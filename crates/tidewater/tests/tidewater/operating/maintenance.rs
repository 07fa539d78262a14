//! Routine work on a running ledger, with traffic arriving and a backlog waiting.

use std::os::unix::fs::PermissionsExt;

use cluster::servers_file::path_beside;

use super::*;

#[tokio::test]
async fn the_doctor_names_each_trouble_and_its_fix() {
    let rig = Rig::start().await;
    let (shell, mut section, here) =
        (&rig.shell, runbook("Find what is wrong"), machine(&rig, SALTMARSH, 0));
    let (anywhere, locally) = (section.next(), section.next());
    becomes(Ok("Nothing is wrong.\n".into()), || attempt(shell, anywhere, &[])).await;
    becomes(true, async || attempt(shell, locally, &here).await.is_ok()).await;

    let keys = rig.site().replica_keys(SALTMARSH, ReplicaId(0));
    fs::set_permissions(keys.link_path(), fs::Permissions::from_mode(0o644)).unwrap();
    rig.cluster.kill_all([RELAY, replica(VENUE, 3), replica(VENUE, 4)]);
    let expected = [
        "no_spare_replica",
        "link_stale",
        "key_exposed",
        "link_key_missing",
        "replica_down",
        "replica_down",
    ];
    let options = format!("--keys {}", keys.0.display());
    becomes(expected.map(String::from).to_vec(), || findings(shell, &options)).await;
    let fix = "backs no new risk\n  fix: start `tidewater relay`.";
    becomes(true, async || attempt(shell, locally, &here).await.unwrap_err().contains(fix)).await;
}

#[tokio::test]
async fn link_keys_rotate_on_both_ledgers_and_the_backlog_lands_under_the_new_ones() {
    let rig = Rig::start().await;
    let backlog = Backlog::begin(&rig).await;
    let mut section = runbook("Rotate link keys");
    let (make_key, propose) = (section.next(), section.next());
    for (ledger, name) in [(SALTMARSH, "saltmarsh"), (VENUE, "tidewater")] {
        for seat in 0..5 {
            run(&rig.shell, &make_key.replace("saltmarsh", name), &machine(&rig, ledger, seat))
                .await;
        }
        enact(&rig, ledger, &propose.replace("saltmarsh", name), &[]).await;
    }
    backlog.lands(&rig).await;
    let (link, founding) = (rig.link().await, &rig.site().deployment().ledgers[1].link_keys);
    assert_eq!((link.own_epoch, link.peer_epoch), (1, 1));
    assert!(link.peer_keys.0.iter().all(|key| !founding.0.contains(key)));
    rig.finish().await;
}

#[tokio::test]
async fn leadership_is_handed_over_and_replicas_restart_one_by_one() {
    let rig = Rig::start().await;
    let backlog = Backlog::begin(&rig).await;
    let may_stop = runbook("Restart replicas one by one").next();
    for seat in 0..5 {
        run(&rig.shell, may_stop, &machine(&rig, SALTMARSH, seat)).await;
        rig.cluster.stop([replica(SALTMARSH, seat)]).await;
        let another =
            format!("operator may-stop --ledger saltmarsh --replica {} --wait 0s", (seat + 1) % 5);
        let message = rig.shell.fails(&another, 1, "unsafe_to_stop").await;
        assert!(
            message.contains(&format!("saltmarsh replica {seat} does not answer")),
            "{message}"
        );
        rig.cluster.start(replica(SALTMARSH, seat)).unwrap();
    }

    let leader = rig.cluster.leader(SALTMARSH).await.unwrap().0;
    let successor = (leader + 3) % 5;
    run(&rig.shell, may_stop, &machine(&rig, SALTMARSH, leader)).await;
    let hand_over = runbook("Transfer leadership").next();
    enact(&rig, SALTMARSH, hand_over, &machine(&rig, SALTMARSH, successor)).await;
    // The log, because a starved machine may have held another election since.
    let log = rig.site().log(replica(SALTMARSH, successor));
    let since = fs::read_to_string(&log).unwrap().rfind("standing").unwrap();
    let elected = async || {
        fs::read_to_string(&log).unwrap()[since..].contains(&format!("leader={successor}"))
    };
    becomes(true, elected).await;
    backlog.lands(&rig).await;
    rig.finish().await;
}

#[tokio::test]
async fn the_leader_is_replaced_by_a_machine_with_a_new_address_and_keys() {
    let rig = Rig::start().await;
    let (shell, mut section) = (&rig.shell, runbook("Replace a replica"));
    let backlog = Backlog::begin(&rig).await;
    let seat = rig.cluster.leader(SALTMARSH).await.unwrap().0;
    let new_machine = [
        ("KEYS", "new-keys".to_owned()),
        ("HOST", founding::unused_host()),
        ("PORT", "7100".to_owned()),
        ("SEAT", seat.to_string()),
    ];
    run(shell, section.next(), &new_machine).await;
    convene(&rig, SALTMARSH);
    run(shell, section.next(), &new_machine).await;

    // The new machine keeps its own copies, of which only the deployment file is ever rewritten.
    let own = Shell::new();
    let own_file = own.path().join("deployment.toml");
    fs::copy(rig.site().deployment_path(), &own_file).unwrap();
    let [list, own_list] = [&rig.site().deployment_path(), &own_file].map(|it| path_beside(it));
    fs::copy(list, own_list).unwrap();
    fs::copy(shell.path().join("change.json"), own.path().join("change.json")).unwrap();
    let data = own.path().join("data");
    let there = [
        ("TIDEWATER_DEPLOYMENT", text(&own_file)),
        ("KEYS", text(&shell.path().join("new-keys"))),
        ("DATA", text(&data)),
        ("SEAT", seat.to_string()),
    ];
    let _newcomer = founding::Service::start(script(&own, section.next(), &there), data);
    sign_and_submit(&rig).await.unwrap();
    becomes(None, async || rig.cluster.pid(replica(SALTMARSH, seat))).await;
    rig.cluster.check().expect("a replica that was replaced has not died, and is not restarted");
    let expected = ["link_stale", "link_key_missing", "replica_not_signing", "deployment_outdated"]
        .map(String::from)
        .to_vec();
    becomes(expected, || findings(shell, "--keys new-keys")).await;
    enact(&rig, SALTMARSH, section.next(), &[]).await;
    let handovers = async || rig.ledger(SALTMARSH).handovers(VENUE).await.unwrap().value.len();
    becomes(1, handovers).await;
    let generation = || {
        cluster::read_deployment(&own_file).unwrap().ledgers[1].replicas[seat as usize].generation
    };
    assert_eq!(generation(), 0);
    run(&own, section.next(), &there).await;
    assert_eq!(generation(), 1);

    // A file that leads to no running replica does not let a restore join them.
    let mut lost = Deployment::clone(rig.site().deployment());
    lost.ledgers[1].replicas.iter_mut().for_each(|it| it.client_address = "127.0.0.1:1".into());
    fs::write(shell.path().join("lost.toml"), lost.to_toml()).unwrap();
    let running = text(&rig.site().data(replica(SALTMARSH, (seat + 1) % 5)));
    shell.text(&format!("operator backup --ledger saltmarsh --data {running} --out copy")).await;
    let is_refused = async || {
        _ = fs::remove_dir_all(shell.path().join("other"));
        let restore =
            "operator restore copy --ledger saltmarsh --data other --deployment lost.toml";
        String::from_utf8_lossy(&shell.run(restore).await.stderr).contains("still_running")
    };
    becomes(true, is_refused).await;

    // With two more gone, nothing commits or is signed without the newcomer.
    rig.cluster.kill_all([1, 2].map(|after| replica(SALTMARSH, (seat + after) % 5)));
    backlog.lands(&rig).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_replacement_that_has_not_run_reaches_no_file_and_no_sitting_replica() {
    let rig = Rig::start().await;
    let (shell, file) = (&rig.shell, rig.site().deployment_path());
    let before = fs::read(&file).unwrap();
    let keys = |seat| text(&rig.site().replica_keys(SALTMARSH, ReplicaId(seat)).0);
    convene(&rig, SALTMARSH);
    let host = founding::unused_host();
    shell.text(&format!("init replica --keys new-keys --host {host} --out new.card")).await;
    shell.text(&format!("operator new-link-key --keys {} --out same.card", keys(0))).await;
    for card in ["new", "same"] {
        let propose = "operator propose --ledger saltmarsh --key ann.key";
        shell.text(&format!("{propose} --out {card}.json replace-replica 0 {card}.card")).await;
    }

    assert!(!shell.run("operator refresh --proposal new.json").await.status.success());
    for (ledger, seat, keys, proposal) in [
        ("saltmarsh", 1, keys(1), "new"),
        ("saltmarsh", 0, keys(0), "new"),
        ("saltmarsh", 0, keys(0), "same"),
        ("saltmarsh", 1, "new-keys".into(), "new"),
        ("tidewater", 0, "new-keys".into(), "new"),
    ] {
        let start = format!("replica --ledger {ledger} --replica {seat} --keys {keys} --data data");
        let why = shell.fails(&format!("{start} --proposal {proposal}.json"), 2, "invalid").await;
        assert!(why.contains("proposal"), "{why}");
    }
    assert_eq!(fs::read(&file).unwrap(), before);
    rig.finish().await;
}
