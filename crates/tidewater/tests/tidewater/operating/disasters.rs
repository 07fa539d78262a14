//! Power cuts, lost disks, restores and repairs.

use host::Host;

use super::*;

/// Kills all five replicas and erases their witnesses, as a power cut would.
fn cut_power(rig: &Rig, ledger: LedgerId) {
    rig.cluster.kill_all((0..5).map(|seat| replica(ledger, seat)));
    for seat in 0..5 {
        Host::real().disk.remove_witness_folder(&rig.site().data(replica(ledger, seat))).unwrap();
    }
}

fn destroy_disks(rig: &Rig, ledger: LedgerId) {
    cut_power(rig, ledger);
    (0..5).for_each(|seat| fs::remove_dir_all(rig.site().data(replica(ledger, seat))).unwrap());
}

async fn restore_and_start(rig: &Rig, block: &str) {
    for seat in 0..5 {
        run(&rig.shell, block, &machine(rig, SALTMARSH, seat)).await;
        rig.cluster.start(replica(SALTMARSH, seat)).unwrap();
    }
}

async fn back_up(rig: &Rig) {
    let leader = rig.cluster.leader(SALTMARSH).await.unwrap().0;
    run(&rig.shell, runbook("Back up a ledger").next(), &machine(rig, SALTMARSH, leader)).await;
}

#[tokio::test]
async fn after_a_power_cut_three_replicas_wait_until_they_are_overridden() {
    let rig = Rig::start().await;
    let backlog = Backlog::begin(&rig).await;
    let block = runbook("A lost disk or a reboot").next();
    cut_power(&rig, SALTMARSH);
    let refusal = attempt(&rig.shell, block, &machine(&rig, SALTMARSH, 0)).await.unwrap_err();
    assert!(refusal.contains("[not_running]"), "{refusal}");

    (0..3).for_each(|seat| rig.cluster.start(replica(SALTMARSH, seat)).unwrap());
    let waiting = async || {
        let report = attempt(&rig.shell, "tidewater doctor", &[]).await.unwrap_err();
        report.matches("cannot vouch for its disk, and waits for replicas 3, 4").count()
    };
    becomes(3, waiting).await;
    for seat in 0..3 {
        run(&rig.shell, block, &machine(&rig, SALTMARSH, seat)).await;
    }
    backlog.lands(&rig).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_backup_with_all_that_the_venue_accepted_is_restored_and_its_backlog_lands() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    rig.funded("ann", 50).await;
    rig.cluster.kill(RELAY);
    ann.top_up(lien, Amount::whole(50), None).await.unwrap();
    back_up(&rig).await;
    let data = text(&rig.site().data(replica(SALTMARSH, 0)));
    let onto_a_used_folder = format!("operator restore backup --ledger saltmarsh --data {data}");
    rig.shell.fails(&onto_a_used_folder, 2, "file_exists").await;
    rig.shell
        .fails("operator restore backup --ledger tidewater --data other", 1, "bad_backup")
        .await;
    run(
        &rig.shell,
        "cp -r backup damaged; printf x | dd of=damaged/snapshot bs=1 seek=700 conv=notrunc",
        &[],
    )
    .await;
    rig.shell
        .fails("operator restore damaged --ledger saltmarsh --data other", 1, "bad_backup")
        .await;
    assert!(!rig.shell.path().join("other").exists());

    destroy_disks(&rig, SALTMARSH);
    let mut section = runbook("Restore a ledger");
    restore_and_start(&rig, [section.next(), section.next()][0]).await;
    rig.cluster.start(RELAY).unwrap();
    becomes(Amount::whole(150), || claimed(&ann)).await;
    rig.link_becomes_fresh(true).await;
}

#[tokio::test]
async fn the_mark_of_a_retired_replica_is_neither_backed_up_nor_restored() {
    let rig = Rig::start().await;
    let shell = &rig.shell;
    rig.cluster.stop([replica(SALTMARSH, 0)]).await;
    let mut source = rig.site().data(replica(SALTMARSH, 0));
    let back_up = format!("operator backup --data {} --out backup", text(&source));
    for (command, copy) in
        [(&*back_up, "backup"), ("operator restore backup --rewind --data new", "new")]
    {
        fs::write(source.join("retired"), "").unwrap();
        shell.text(&format!("{command} --ledger saltmarsh")).await;
        source = shell.path().join(copy);
        assert!(source.join("snapshot").exists() && !source.join("retired").exists(), "{copy}");
    }
}

#[tokio::test]
async fn a_restore_that_rewinds_is_refused_and_if_forced_freezes_the_link_until_it_is_repaired() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    let (bob, cyd) = (rig.funded("bob", 70).await, rig.funded("cyd", 9).await);
    rig.funded("ann", 5).await;
    rig.cluster.kill(RELAY);
    // The backup has this message, and the venue has not yet acknowledged it.
    ann.top_up(lien, Amount::whole(5), None).await.unwrap();
    back_up(&rig).await;
    rig.cluster.start(RELAY).unwrap();
    // It will lack this message to the venue, and this one from it.
    let lost = cyd.lock(SALT, Amount::whole(9), DAY).await.unwrap().id;
    persist(|| ann.release(lien, Some(Amount::whole(30)))).await.unwrap();
    becomes((3, 1), async || {
        let link = rig.link().await;
        (link.inbound[0].size, link.outbound[1].acknowledged)
    })
    .await;

    destroy_disks(&rig, SALTMARSH);
    // A relay that still remembered the lost message would simply deliver it again.
    rig.cluster.kill(RELAY);
    rig.cluster.start(RELAY).unwrap();
    let mut restore = runbook("Restore a ledger");
    let refusal =
        attempt(&rig.shell, restore.next(), &machine(&rig, SALTMARSH, 0)).await.unwrap_err();
    let why = "[would_rewind]: nothing was restored: tidewater has accepted 3 messages on lane 0, and \
               the backup has sent 2; tidewater has delivered 1 messages on lane 1, and the backup has applied 0";
    assert!(refusal.contains(why), "{refusal}");
    restore_and_start(&rig, restore.next()).await;
    becomes(vec!["link_frozen".to_owned()], || findings(&rig.shell, "")).await;
    assert_eq!(free(&ann).await, Amount::ZERO);
    // A lien made before the repair must not take the id of the lost one, which the venue still claims.
    assert!(bob.lock(SALT, Amount::whole(69), DAY).await.unwrap().id.serial > lost.serial);

    let mut repair = runbook("Repair a link");
    let evidence = run(&rig.shell, repair.next(), &[]).await;
    assert!(evidence.starts_with("saltmarsh froze the link. Replicas "), "{evidence}");
    let verdicts: Vec<_> =
        evidence.lines().rev().take(3).map(|it| it.split(' ').next_back().unwrap()).collect();
    assert_eq!(verdicts, ["forked", "behind", "sound"]);
    let (make_key, plan, propose) = (repair.next(), repair.next(), repair.next());
    for (ledger, seat) in
        [VENUE, SALTMARSH].into_iter().flat_map(|it| (0..5).map(move |seat| (it, seat)))
    {
        run(&rig.shell, make_key, &machine(&rig, ledger, seat)).await;
    }
    let incomplete = "operator plan-repair saltmarsh saltmarsh-0.card --out other";
    rig.shell.fails(incomplete, 2, "invalid").await;
    let summary = run(&rig.shell, plan, &[]).await;
    assert!(summary.contains("It goes back to position 2,"), "{summary}");
    for ledger in [SALTMARSH, VENUE] {
        enact(&rig, ledger, propose, &machine(&rig, ledger, 0)).await;
    }

    // The lost drop is sent again, the top-up is not applied twice, the new lock gets through, and
    // dropping the claim on the lost lien frees nobody else's.
    rig.link_becomes_fresh(true).await;
    becomes(Amount::whole(30), || free(&ann)).await;
    becomes(Amount::whole(69), || claimed(&bob)).await;
    assert_eq!(claimed(&ann).await, Amount::whole(75));
    assert_eq!(persist(|| cyd.release(lost, None)).await.unwrap(), Amount::whole(9));
    becomes(2, async || rig.link().await.outbound[1].acknowledged).await;
    assert_eq!([free(&bob).await, free(&cyd).await], [1, 9].map(Amount::whole));
}
