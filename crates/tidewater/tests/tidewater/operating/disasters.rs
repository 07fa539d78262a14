//! Power cuts, lost disks, restores and repairs.

use std::os::unix::fs::{PermissionsExt, symlink};

use host::Host;
use serde_json::{Value, json};

use super::*;
use crate::gateway::web::{GATEWAY, scrape, start_gateway};

/// Kills all five replicas and erases their witnesses, as a power cut would.
fn cut_power(rig: &Rig, ledger: LedgerId) {
    rig.cluster.kill_all((0..5).map(|seat| replica(ledger, seat)));
    for seat in 0..5 {
        Host::real().disk.remove_witness_folder(&rig.site().data(replica(ledger, seat))).unwrap();
    }
}

pub fn observers(ledger: LedgerId) -> [Process; 2] {
    [0, 1].map(|index| Process::Observer(ledger, index))
}

pub fn destroy_disks(rig: &Rig, ledger: LedgerId) {
    cut_power(rig, ledger);
    (0..5).for_each(|seat| fs::remove_dir_all(rig.site().data(replica(ledger, seat))).unwrap());
}

/// Returns what the last `restore` printed.
pub async fn restore_and_start(rig: &Rig, ledger: LedgerId) -> String {
    restore_with(rig, ledger, "").await
}

pub async fn restore_with(rig: &Rig, ledger: LedgerId, options: &str) -> String {
    let block = runbook("Restore a ledger").next().replace("saltmarsh", rig.ledger(ledger).name());
    let block = format!("{} {options}", block.trim_end());
    let mut printed = String::new();
    for seat in 0..5 {
        printed = run(&rig.shell, &block, &machine(rig, ledger, seat)).await;
        rig.cluster.start(replica(ledger, seat)).unwrap();
    }
    printed
}

pub async fn back_up(rig: &Rig, ledger: LedgerId) {
    let block = runbook("Back up a ledger").next().replace("saltmarsh", rig.ledger(ledger).name());
    let leader = rig.cluster.leader(ledger).await.unwrap().0;
    run(&rig.shell, &block, &machine(rig, ledger, leader)).await;
}

/// Reopens a restored ledger by the runbook. That takes until a minute after its restore, so only
/// tests of what follows call it.
pub async fn reopen(rig: &Rig, ledger: LedgerId) {
    enact(rig, ledger, runbook("Reopen a restored ledger").next(), &machine(rig, ledger, 0)).await;
}

/// A repair by the runbook, both of whose halves have run.
pub struct Repairing {
    pub evidence: String,
    list_differences: &'static str,
}

impl Repairing {
    pub async fn begin(rig: &Rig, cash_max: u64) -> Self {
        let mut section = runbook("Repair a link");
        let evidence = run(&rig.shell, section.next(), &[]).await;
        run(&rig.shell, "rm -rf ./*.card repair", &[]).await;
        let (make_key, plan, propose) = (section.next(), section.next(), section.next());
        for ledger in [VENUE, SALTMARSH] {
            for seat in 0..5 {
                run(&rig.shell, make_key, &machine(rig, ledger, seat)).await;
            }
        }
        let incomplete = "operator plan-repair saltmarsh saltmarsh-0.card --out other";
        rig.shell.fails(incomplete, 2, "invalid").await;
        // The second party draws up its plan only after the first has run its half.
        for ledger in [SALTMARSH, VENUE] {
            run(&rig.shell, "rm -rf repair", &[]).await;
            run(&rig.shell, plan, &[("CASH_MAX", cash_max.to_string())]).await;
            enact(rig, ledger, propose, &machine(rig, ledger, 0)).await;
        }
        Self { evidence, list_differences: section.next() }
    }

    /// Waits for the statement, and returns the lines that `differences` prints, with single spaces.
    pub async fn end(&self, rig: &Rig) -> Vec<String> {
        becomes(false, async || rig.link().await.restating).await;
        let printed = run(&rig.shell, self.list_differences, &[]).await;
        printed.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")).collect()
    }
}

async fn freeze_at_the_venue(rig: &Rig) -> Option<FreezeCause> {
    rig.link().await.frozen.map(|freeze| freeze.cause)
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
    becomes(true, async || findings(&rig.shell, "").await.contains(&"link_frozen".to_owned()))
        .await;
    Repairing::begin(&rig, 0).await;
    backlog.lands(&rig).await;
    rig.finish().await;
}

#[tokio::test]
async fn only_a_sound_backup_of_a_stopped_ledger_is_restored_and_only_into_an_empty_folder() {
    let rig = Rig::start().await;
    back_up(&rig, SALTMARSH).await;
    let data = text(&rig.site().data(replica(SALTMARSH, 0)));
    // A file from before a replacement may not list the leader, but its followers name it.
    let mut old = (**rig.site().deployment()).clone();
    let leader = rig.cluster.leader(SALTMARSH).await.unwrap();
    old.ledgers[1].replicas[leader.index()].client_address = "127.0.0.1:1".into();
    fs::write(rig.shell.path().join("old.toml"), old.to_toml()).unwrap();
    let beside_it =
        "operator restore backup --ledger saltmarsh --data beside --deployment old.toml";
    rig.shell.fails(beside_it, 1, "still_running").await;
    let onto_a_used_folder = format!("operator restore backup --ledger saltmarsh --data {data}");
    let refusal = rig.shell.fails(&onto_a_used_folder, 2, "file_exists").await;
    assert!(refusal.contains("Stop its replica and move its files elsewhere"), "{refusal}");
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
    // A log that has lost its newest files is the same as an earlier backup's.
    let without_logs = "cp -r backup bare; rm bare/log-* bare/last-block.json";
    let later = format!(
        "sleep 1; tidewater operator backup --ledger saltmarsh --data {data} --out later; \
         cp -r backup short; cp later/last-block.json short"
    );
    for (name, spoil) in [("bare", without_logs), ("short", &later)] {
        run(&rig.shell, spoil, &[]).await;
        let restore = format!("operator restore {name} --ledger saltmarsh --data other");
        rig.shell.fails(&restore, 1, "bad_backup").await;
    }
    rig.shell
        .fails("operator restore backup --ledger saltmarsh --data other", 1, "still_running")
        .await;
    assert!(!rig.shell.path().join("other").exists());

    // As a dedicated disk would be.
    destroy_disks(&rig, SALTMARSH);
    let path = |name| rig.shell.path().join(name);
    fs::create_dir_all(path("disk/lost+found")).unwrap();
    symlink("disk", path("link")).unwrap();
    for data in ["link", "new"] {
        rig.shell.text(&format!("operator restore backup --ledger saltmarsh --data {data}")).await;
    }
    assert!(path("link").is_symlink() && path("disk/snapshot").exists());
    let modes =
        ["backup", "new"].map(|it| fs::metadata(path(it)).unwrap().permissions().mode() & 0o777);
    assert_eq!(modes, [0o700; 2]);
}

#[tokio::test]
async fn the_mark_of_a_retired_replica_is_neither_backed_up_nor_restored() {
    let rig = Rig::start().await;
    let shell = &rig.shell;
    rig.cluster.stop((0..5).map(|seat| replica(SALTMARSH, seat))).await;
    let mut source = rig.site().data(replica(SALTMARSH, 0));
    let back_up = format!("operator backup --data {} --out backup", text(&source));
    for (command, copy) in [(&*back_up, "backup"), ("operator restore backup --data new", "new")] {
        fs::write(source.join("retired"), "").unwrap();
        shell.text(&format!("{command} --ledger saltmarsh")).await;
        source = shell.path().join(copy);
        assert!(source.join("snapshot").exists() && !source.join("retired").exists(), "{copy}");
    }
}

#[tokio::test]
async fn a_restored_ledger_names_its_keys_and_its_repair_lists_the_lost_lien() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    let (bob, cyd) = (rig.funded("bob", 70).await, rig.funded("cyd", 9).await);
    back_up(&rig, SALTMARSH).await;
    let lost = cyd.lock(SALT, Amount::whole(9), DAY).await.unwrap().id;
    persist(|| ann.release(lien, Some(Amount::whole(30)))).await.unwrap();
    becomes([30, 9].map(Amount::whole), async || [free(&ann).await, claimed(&cyd).await]).await;

    destroy_disks(&rig, SALTMARSH);
    let printed = restore_and_start(&rig, SALTMARSH).await;
    let issuer = rig.site().issuer("SALT").unwrap().public().to_string();
    assert!(
        printed.lines().any(|it| it.starts_with("issuer of SALT") && it.contains(&issuer)),
        "{printed}"
    );
    let expected = ["ledger_closed", "link_frozen", "claim_unbacked"].map(String::from).to_vec();
    becomes(expected, || findings(&rig.shell, "")).await;
    let unbacked = format!("on {lost} of {} (9 claimed, 0 locked", cyd.key());
    assert!(String::from_utf8(rig.shell.run("doctor").await.stdout).unwrap().contains(&unbacked));
    let refused = bob.lock(SALT, Amount::whole(69), DAY).await.unwrap_err();
    assert_eq!(refused, Refusal::CLOSED.into());
    rig.shell.fails("audit", 1, "awaiting_repair").await;
    convene(&rig, SALTMARSH);
    run(&rig.shell, runbook("Reopen a restored ledger").next(), &machine(&rig, SALTMARSH, 0)).await;
    let too_soon = sign_and_submit(&rig).await.unwrap_err();
    assert!(too_soon.contains("the link with tidewater is not repaired"), "{too_soon}");
    run(&rig.shell, "mv change.json reopen.json", &[]).await;

    let repair = Repairing::begin(&rig, 0).await;
    assert!(repair.evidence.contains("saltmarsh froze the link, because it was restored"));
    let lines = repair.end(&rig).await;
    assert_eq!(lines[3..], [format!("{} SALT claim on {lost} 9 0 0", cyd.key())], "{lines:?}");
    assert_eq!([claimed(&ann).await, claimed(&cyd).await], [100, 0].map(Amount::whole));
    assert_eq!(bob.lock(SALT, Amount::whole(69), DAY).await.unwrap_err(), Refusal::CLOSED.into());
    let status = String::from_utf8(rig.shell.run("status").await.stdout).unwrap();
    assert!(status.contains("saltmarsh is closed after a restore"), "{status}");
    let metrics = &rig.client.deployment().ledgers[1].replicas[0].metrics_address;
    becomes(Some(1.0), || scrape(metrics, "closed")).await;
    run(&rig.shell, "tidewater operator submit reopen.json", &[]).await;
    becomes(Some(0.0), || scrape(metrics, "closed")).await;
    assert!(bob.lock(SALT, Amount::whole(69), DAY).await.unwrap().id.serial > lost.serial);
    becomes(Amount::whole(69), || claimed(&bob)).await;
    rig.link_becomes_fresh(true).await;
    becomes(vec!["repair_differences".to_owned()], || findings(&rig.shell, "")).await;
    let audit = rig.shell.text("audit").await;
    let loss = format!("{}'s claim on lien {lost} was 9 of asset 0, and is 0.", cyd.key());
    assert!(audit.contains(&loss) && audit.ends_with("The audit is clean."), "{audit}");
    rig.finish().await;
}

#[tokio::test]
async fn two_survivors_go_on_as_restored_from_a_backup_of_an_earlier_term() {
    let rig = Rig::start().await;
    back_up(&rig, SALTMARSH).await;
    let all = || (0..5).map(|seat| replica(SALTMARSH, seat));
    for _ in 0..3 {
        let seat = rig.cluster.leader(SALTMARSH).await.unwrap().0;
        let leader = replica(SALTMARSH, seat);
        rig.cluster.kill(leader);
        rig.shell.text(&format!("operator may-stop --ledger saltmarsh --replica {seat}")).await;
        rig.cluster.start(leader).unwrap();
    }

    cut_power(&rig, SALTMARSH);
    let block = runbook("Restore a ledger").next();
    for seat in 0..3 {
        fs::remove_dir_all(rig.site().data(replica(SALTMARSH, seat))).unwrap();
        run(&rig.shell, block, &machine(&rig, SALTMARSH, seat)).await;
    }
    all().for_each(|process| rig.cluster.start(process).unwrap());
    becomes(true, async || findings(&rig.shell, "").await.contains(&"link_frozen".to_owned()))
        .await;
    let repair = Repairing::begin(&rig, 0).await;
    assert!(repair.evidence.contains("saltmarsh froze the link, because it was restored"));
    repair.end(&rig).await;
    rig.link_becomes_fresh(true).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_backup_of_a_history_that_the_survivors_gave_up_yields_to_them() {
    let rig = Rig::start().await;
    back_up(&rig, SALTMARSH).await;
    for name in ["given-up", "kept"] {
        destroy_disks(&rig, SALTMARSH);
        restore_and_start(&rig, SALTMARSH).await;
        for seat in 0..5 {
            rig.shell.text(&format!("operator may-stop --ledger saltmarsh --replica {seat}")).await;
        }
        let leader = rig.cluster.leader(SALTMARSH).await.unwrap().0;
        let data = rig.site().data(replica(SALTMARSH, leader));
        let words =
            format!("operator backup --ledger saltmarsh --data {} --out {name}", data.display());
        rig.shell.text(&words).await;
    }
    let restores =
        async || rig.ledger(SALTMARSH).separate().overview().await.unwrap().value.restores;
    let kept = restores().await;
    rig.cluster.kill_all((0..3).map(|seat| replica(SALTMARSH, seat)));
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    rig.shell.text("operator restore kept --ledger saltmarsh --data new").await;
    for seat in 0..3 {
        let data = rig.site().data(replica(SALTMARSH, seat));
        fs::remove_dir_all(&data).unwrap();
        let words = format!("operator restore given-up --ledger saltmarsh --data {}", text(&data));
        rig.shell.text(&words).await;
    }
    (0..3).for_each(|seat| rig.cluster.start(replica(SALTMARSH, seat)).unwrap());
    rig.shell.text("operator may-stop --ledger saltmarsh --replica 4").await;
    let after = restores().await;
    assert_eq!((&after[..1], after.len()), (&kept[..], 2));
}

#[tokio::test]
async fn a_restored_venue_holds_until_a_statement_is_within_its_limit() {
    let rig = Rig::start().await;
    let ((ann, lien), (bob, _)) = (rig.margined("ann", 100).await, rig.margined("bob", 100).await);
    back_up(&rig, VENUE).await;
    persist(|| ann.release(lien, None)).await.unwrap();
    becomes(Amount::whole(100), || free(&ann)).await;
    ann.fund_pool(SALT, Amount::whole(25)).await.unwrap();
    destroy_disks(&rig, VENUE);
    restore_and_start(&rig, VENUE).await;
    let pause = async || rig.client.venue().risk().await.ok().and_then(|risk| risk.value.pause);
    becomes(Some(Pause::Restored), pause).await;
    becomes(1, async || rig.client.venue().repair_prices().await.map_or(0, |it| it.value.len()))
        .await;

    let first = Repairing::begin(&rig, 24).await;
    assert!(
        first.evidence.contains("a repair would move at most $25 of cash"),
        "{}",
        first.evidence
    );
    assert!(first.end(&rig).await[0].starts_with("The statement was not applied"));
    assert_eq!(freeze_at_the_venue(&rig).await, Some(FreezeCause::PastLimit));
    assert_eq!((pause().await, claimed(&ann).await), (Some(Pause::Restored), Amount::whole(100)));

    // Every replica of both ledgers restarts before the second statement is carried.
    rig.cluster.kill(RELAY);
    let second = Repairing::begin(&rig, 25).await;
    let all =
        || [VENUE, SALTMARSH].into_iter().flat_map(|it| (0..5).map(move |seat| replica(it, seat)));
    rig.cluster.kill_all(all());
    all().chain([RELAY]).for_each(|process| rig.cluster.start(process).unwrap());
    let lines = second.end(&rig).await;
    let lost = format!("{} SALT claim on {lien} 100 0 0", ann.key());
    assert_eq!(lines[3..], [lost, "fund SALT pool 0 25 25".to_owned()], "{lines:?}");
    reopen(&rig, VENUE).await;
    becomes(None, pause).await;
    assert_eq!(claimed(&ann).await, Amount::ZERO);
    persist(|| bob.place(limit(Side::Buy, 1, 99))).await.unwrap();
    for audit in ["audit", "audit --from-now"] {
        let losses = &rig.shell.json(audit).await["losses"];
        assert_eq!([&losses[0]["booked"], &losses[1]["cash"]], ["100", "25"], "{losses}");
    }
    rig.finish().await;
}

#[tokio::test]
async fn a_history_and_feeds_go_on_by_themselves_after_the_venue_is_restored() {
    let rig = Rig::start().await;
    let web = start_gateway(&rig).await;
    let ((ann, _), (bob, _)) = (rig.margined("ann", 500).await, rig.margined("bob", 500).await);
    let subscribe = |resume| {
        let topic = json!({"type": "account", "account": ann.key()});
        web.socket(json!({"type": "subscribe", "id": 1, "topic": topic, "resume": resume}))
    };
    let lines = async || {
        let csv = rig.shell.text(&format!("statement {}", ann.key())).await;
        let cells = csv.lines().map(|line| Vec::from_iter(line.split(',')));
        let fills = cells.skip(1).take_while(|cells| cells[2] != "cash");
        fills.map(|cells| format!("{} {}", cells[2], cells[4])).collect::<Vec<_>>()
    };
    trade(&ann, &bob, limit(Side::Buy, 1, 100)).await;
    back_up(&rig, VENUE).await;
    trade(&ann, &bob, limit(Side::Buy, 2, 100)).await;
    assert_eq!(lines().await, ["fill 1", "fill 2"]);
    let mut open = subscribe(json!(null)).await;
    let at = open.next().await["at"].take();
    let from = json!({"sequence": 0, "block": at["number"], "stamp": at["stamp"]});

    let outage = std::time::Instant::now();
    destroy_disks(&rig, VENUE);
    restore_and_start(&rig, VENUE).await;
    let restored = |message: &Value| message["at"]["term"].as_u64() > Some(1_000_000);
    let first = loop {
        let message = open.next().await;
        if restored(&message) || message["type"] == "snapshot" {
            break message;
        }
        // On a starved machine the restore takes so long that the gateway ends the feed.
        if message["error"]["code"] == "unavailable" {
            assert!((gateway::limits::SILENCE_GRACE..PATIENCE).contains(&outage.elapsed()));
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            open = subscribe(from.clone()).await;
        }
    };
    assert_eq!(first["view"]["value"]["positions"][0]["size"], "1");
    Repairing::begin(&rig, 0).await.end(&rig).await;
    let fills = rig.shell.json(&format!("fills --limit 1 --account {}", ann.key())).await;
    assert_eq!(fills[0]["event"]["fill"]["size"], "1", "the limit counts only fills that stand");
    reopen(&rig, VENUE).await;
    trade(&ann, &bob, limit(Side::Sell, 3, 100)).await;
    assert_eq!(lines().await, ["fill 1", "undone_fill 2", "fill -3"]);

    // By now the undone block's number has been used again.
    let newest = async || rig.client.venue().overview().await.unwrap().at.number;
    becomes(true, async || Some(newest().await) > at["number"].as_u64()).await;
    let resumed = subscribe(from).await.next().await;
    assert_eq!(resumed["view"]["value"]["positions"][0]["size"], "-2");
}

#[tokio::test]
async fn a_repair_with_a_party_on_version_2_is_planned_as_that_version_does() {
    use operations::repair::{self, End};
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let make_key = r#"tidewater operator new-link-key --keys "$KEYS" --out "$LEDGER-$SEAT.card""#;
    let mut cards = vec![];
    for (ledger, seat) in [VENUE, SALTMARSH].into_iter().flat_map(|it| (0..5).map(move |n| (it, n)))
    {
        run(&rig.shell, make_key, &machine(&rig, ledger, seat)).await;
        let card = rig.shell.path().join(format!("{}-{seat}.card", rig.ledger(ledger).name()));
        cards.push(operations::files::read_toml(&card).unwrap());
    }
    let ends = End::both(rig.ledger(VENUE), rig.ledger(SALTMARSH)).await.unwrap();
    let [own, home] = repair::plan(&ends, &cards, Usd::ZERO).await.unwrap();
    assert_eq!(own.epoch, 100);
    let old = Repair { epoch: 1, ..home };

    for (ledger, repair) in [(VENUE, own), (SALTMARSH, old)] {
        rig.operate(ledger, Operation::RepairLink { repair: Box::new(repair) }).await.unwrap();
    }
    let evidence = rig.shell.text("operator evidence saltmarsh").await;
    assert!(evidence.contains("ran halves of different plans"), "{evidence}");
}

#[tokio::test]
async fn a_receipt_from_after_a_repair_is_checked_with_the_deployment_file_alone() {
    export_a_receipt_after_a_repair(false).await;
}

#[tokio::test]
async fn so_is_one_from_a_history_that_has_the_repair_in_a_gap() {
    export_a_receipt_after_a_repair(true).await;
}

async fn export_a_receipt_after_a_repair(is_in_a_gap: bool) {
    let rig = Rig::start().await;
    enact(&rig, SALTMARSH, runbook("Suspend a link").next(), &[]).await;
    becomes(Some(FreezeCause::Peer), || freeze_at_the_venue(&rig)).await;
    Repairing::begin(&rig, 0).await.end(&rig).await;
    if is_in_a_gap {
        let BlockInfo { number, term, stamp, .. } =
            rig.ledger(SALTMARSH).overview().await.unwrap().at;
        let effects = Effects { previous: number - 1, ..Effects::default() };
        let first = Record { number, term, block: Block { stamp, ..Block::default() }, effects };
        let writer = history::Writer::open(&rig.site().data(GATEWAY), rig.site().deployment());
        writer.unwrap().store(&[(SALTMARSH, first)]).unwrap();
    }
    start_gateway(&rig).await;
    let (_, lien) = rig.margined("ann", 100).await;
    let is_exported = async || {
        let Some(id) = rig.shell.json(&format!("proof list {lien}")).await[0]["id"].as_u64() else {
            return false;
        };
        let file = rig.shell.json(&format!("proof export {id}")).await;
        fs::write(rig.shell.path().join("lock.json"), file.to_string()).unwrap();
        file["repair"].is_array()
    };
    becomes(true, is_exported).await;
    assert_eq!(rig.shell.json("proof verify lock.json").await["lane_epoch"], 100);
    rig.finish().await;
}

#[tokio::test]
async fn a_suspension_reaches_the_venue_past_a_rotation_and_its_repair_loses_nothing() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    rig.funded("ann", 5).await;
    let watching = runbook("Watch the venue").next();
    becomes(true, async || attempt(&rig.shell, watching, &[]).await.is_ok()).await;
    rig.cluster.kill(RELAY);
    let folders = [0, 1, 2, 3, 4].map(|seat| rig.site().replica_keys(SALTMARSH, ReplicaId(seat)).0);
    let keys = folders.map(|it| cluster::keys::create(&it.join("link-1.key")).unwrap().public());
    rig.operate(SALTMARSH, Operation::RotateKeys { keys: KeySet(keys) }).await.unwrap();
    enact(&rig, SALTMARSH, runbook("Suspend a link").next(), &[]).await;
    rig.cluster.start(RELAY).unwrap();
    becomes(Some(FreezeCause::Peer), || freeze_at_the_venue(&rig)).await;
    assert_eq!(ann.release(lien, None).await.unwrap_err().code(), "link_frozen");
    ann.top_up(lien, Amount::whole(5), None).await.unwrap();

    let lines = Repairing::begin(&rig, 0).await.end(&rig).await;
    assert_eq!(lines, ["The statement agreed with the venue's books, so nothing was corrected."]);
    assert_eq!(claimed(&ann).await, Amount::whole(105));
    rig.link_becomes_fresh(true).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_rehearsal_runs_beside_the_real_ledger_and_leaves_it_alone() {
    let rig = Rig::start().await;
    let (ann, lien) = rig.margined("ann", 100).await;
    rig.funded("ann", 900).await;
    let key = SecretKey::from_phrase("keeper").public();
    let terms = KeeperTerms { key, budget: Amount::whole(1), life: DAY, lien_life_max: DAY };
    ann.approve_keeper(SALT, Some(terms)).await.unwrap();
    let keepers = async |it: &client::Trader| {
        let home = it.client().ledger(SALTMARSH).unwrap();
        home.holdings(it.key()).await.unwrap().value.keepers.len()
    };
    back_up(&rig, SALTMARSH).await;
    let real = &rig.client.deployment().ledgers[1].replicas[0].peer_address;
    let plan =
        format!("operator plan-rehearsal --ledger saltmarsh --out x.toml {real} a:1 b:1 c:1 d:1");
    rig.shell.fails(&plan, 2, "invalid").await;

    let (mut section, host) = (runbook("Rehearse a restore"), founding::unused_host());
    let spares = [0, 1, 2, 3, 4].map(|seat| format!("{host}:{}", 7_100 + 10 * seat)).join(" ");
    run(&rig.shell, section.next(), &[("SPARES", spares)]).await;
    let block = section.next();
    let _copies = [0, 1, 2, 3, 4].map(|seat| {
        let data = rig.shell.path().join(format!("spare-{seat}"));
        let there = [machine(&rig, SALTMARSH, seat), vec![("DATA", text(&data))]].concat();
        founding::Service::start(script(&rig.shell, block, &there), data)
    });
    run(&rig.shell, section.next(), &[]).await;

    let spare = cluster::read_deployment(&rig.shell.path().join("rehearsal.toml")).unwrap();
    let copy = client::Client::new(Host::real(), spare).trader(SecretKey::from_phrase("ann"));
    assert_eq!(
        copy.top_up(lien, Amount::whole(900), None).await.unwrap_err(),
        Refusal::CLOSED.into()
    );
    copy.revoke_keeper(SALTMARSH, SALT).await.unwrap();
    assert_eq!([keepers(&copy).await, keepers(&ann).await], [0, 1]);
    ann.top_up(lien, Amount::whole(1), None).await.unwrap();
    becomes(Amount::whole(101), || claimed(&ann)).await;
    assert_eq!(rig.ledger(SALTMARSH).overview().await.unwrap().value.restores, []);

    // A gateway could otherwise have the copy vouch that a real command never ran.
    let action = Action::TopUp { lien, amount: Amount::whole(1), life: None };
    let ran = rig.ledger(SALTMARSH).sign(&SecretKey::from_phrase("ann"), action).await.unwrap();
    rig.ledger(SALTMARSH).submit(ran.clone()).await.unwrap().outcome.unwrap();
    let rehearsal = &copy.client().ledgers()[SALTMARSH.index()];
    let vouched = rehearsal.signed_outcome(ran.command.id(), &[]).await;
    assert!(vouched.unwrap_err().to_string().contains("a rehearsal signs no outcome"));

    let rehearsed = "tidewater operator backup --ledger saltmarsh --data spare-0 --out rehearsed";
    run(&rig.shell, rehearsed, &[]).await;
    let restore = "operator restore rehearsed --ledger saltmarsh --data other";
    rig.shell.fails(restore, 1, "bad_backup").await;
    let for_real =
        r#"tidewater replica --ledger saltmarsh --replica 0 --keys "$KEYS" --data rehearsed"#;
    let refusal = attempt(&rig.shell, for_real, &machine(&rig, SALTMARSH, 0)).await.unwrap_err();
    assert!(refusal.contains("is from a rehearsal"), "{refusal}");
    rig.finish().await;
}
