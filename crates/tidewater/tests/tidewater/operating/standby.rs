//! A standby at another site, and the loss of all five replicas.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use tokio::process::Child;

use super::backups::{flip_a_bit_of, last_of};
use super::disasters::{Repairing, back_up, destroy_disks, reopen, restore_and_start};
use super::founding::{Service, unused_host};
use super::*;
use crate::gateway::web::scrape;

/// A standby that is started as the runbook says.
pub struct Standby {
    variables: Variables,
    ledger: LedgerId,
    address: String,
    process: Option<Child>,
}

impl Standby {
    pub async fn start(rig: &Rig, ledger: LedgerId, folder: &str) -> Self {
        let address = format!("{}:7102", unused_host());
        let variables = vec![
            ("LEDGER", rig.ledger(ledger).name().to_owned()),
            ("STANDBY", folder.to_owned()),
            ("METRICS", address.clone()),
        ];
        let mut standby = Self { variables, ledger, address, process: None };
        standby.restart(rig).await;
        standby
    }

    async fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            assert_eq!(process.try_wait().unwrap(), None, "the standby ended by itself");
            process.kill().await.unwrap();
        }
    }

    async fn restart(&mut self, rig: &Rig) {
        self.kill().await;
        let log = fs::File::options().create(true).append(true).open(self.log(rig)).unwrap();
        let mut command = script(&rig.shell, runbook("Run a standby").next(), &self.variables);
        self.process = Some(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
        becomes(true, async || tokio::net::TcpStream::connect(&self.address).await.is_ok()).await;
    }

    fn log(&self, rig: &Rig) -> PathBuf {
        rig.site().folder().join(format!("standby-{}.log", self.address))
    }

    /// Waits until it has decided to keep an old copy.
    async fn retains(&self, rig: &Rig) {
        let said = async || {
            fs::read_to_string(self.log(rig)).unwrap().contains("stays until you delete it")
        };
        becomes(true, said).await;
    }

    pub async fn metric(&self, name: &str) -> u64 {
        scrape(&self.address, &format!("standby_{name}")).await.unwrap() as u64
    }

    /// Waits until `metric` names a block that the ledger had not made before this call.
    pub async fn passes(&self, rig: &Rig, metric: &str) {
        let newest = persist(|| rig.ledger(self.ledger).overview()).await.unwrap().at.number;
        becomes(true, async || self.metric(metric).await > newest).await;
        assert_eq!(self.metric("divergences_total").await, 0);
    }
}

/// `restore` proves a folder before it asks whether the ledger runs.
async fn assert_restorable(rig: &Rig, ledger: &str, folder: &str) {
    let restore = format!("operator restore {folder} --ledger {ledger} --data unused");
    rig.shell.fails(&restore, 1, "still_running").await;
}

fn copies(rig: &Rig, folder: &str) -> Vec<String> {
    let entries = fs::read_dir(rig.shell.path().join(folder)).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let mut copies = Vec::from_iter(names.filter(|name| name.starts_with("copy-")));
    copies.sort();
    copies
}

#[tokio::test]
async fn a_venue_that_loses_all_five_replicas_under_load_is_restored_from_its_standby() {
    let mut rig = Rig::start().await;
    let (ann, _) = rig.margined("ann", 1_000_000).await;
    let (bob, _) = rig.margined("bob", 1_000_000).await;
    let cyd = rig.funded("cyd", 1_000_000).await;
    let lien = cyd.lock(SALT, Amount::whole(1), DAY).await.unwrap().id;
    // The live audit could not read records that are lost with the disks, so `audit` takes over.
    assert!(rig.verdict().await.is_clean());
    let (rig, bought) = (&rig, Cell::new(0));
    let mut standby = Standby::start(rig, VENUE, "standby").await;

    let load = async {
        loop {
            _ = cyd.top_up(lien, Amount::whole(1), None).await;
            _ = bob.place(limit(Side::Sell, 1, 100)).await;
            let placed = ann.place(limit(Side::Buy, 1, 100)).await;
            bought
                .set(bought.get() + i64::from(placed.is_ok_and(|it| it.filled == Size::whole(1))));
        }
    };
    let disaster = async {
        standby.passes(rig, "checked_block").await;
        // Whichever replica it reads from is killed once, and so is a leader.
        for process in rig.leader_first(VENUE).await {
            rig.cluster.kill(process);
            standby.passes(rig, "block").await;
            rig.cluster.start(process).unwrap();
            let Process::Replica(_, ReplicaId(seat)) = process else { unreachable!() };
            let next = (seat + 1) % 5;
            rig.shell.text(&format!("operator may-stop --ledger tidewater --replica {next}")).await;
        }
        assert_restorable(rig, "tidewater", "standby").await;
        standby.kill().await;
        assert_restorable(rig, "tidewater", "standby").await;
        standby.restart(rig).await;
        standby.passes(rig, "checked_block").await;

        let earlier = bought.get();
        becomes(true, async || bought.get() > earlier + 10).await;
        let safe = bought.get();
        standby.passes(rig, "block").await;
        let held = standby.metric("block").await;
        destroy_disks(rig, VENUE);
        (safe, held)
    };
    let (safe, held) = tokio::select! {
        before = disaster => before,
        _ = load => unreachable!(),
    };

    let mut section = runbook("Restore from a standby");
    run(&rig.shell, section.next(), &standby.variables).await;
    restore_and_start(rig, VENUE).await;
    let pause = async || rig.client.venue().risk().await.ok().and_then(|risk| risk.value.pause);
    becomes(Some(Pause::Restored), pause).await;
    let restores = rig.client.venue().overview().await.unwrap().value.restores;
    assert!(restores[0].kept >= held, "{restores:?} lacks block {held}");
    assert!(ann.account().await.unwrap().positions[0].size >= Size::whole(safe));

    Repairing::begin(rig, 1_000).await.end(rig).await;
    reopen(rig, VENUE).await;
    becomes(None, pause).await;
    rig.link_becomes_fresh(true).await;
    persist(|| bob.place(limit(Side::Buy, 1, 99))).await.unwrap();
    let audit = rig.shell.text("audit").await;
    assert!(audit.ends_with("The audit is clean."), "{audit}");

    // The ledger goes on from this very log, so the standby needs no new copy.
    standby.passes(rig, "checked_block").await;
    assert_eq!(copies(rig, "standby"), ["copy-1"]);
}

#[tokio::test]
async fn a_standby_keeps_its_copy_until_a_new_one_has_passed_it() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    back_up(rig, SALTMARSH).await;
    let mut standby = Standby::start(rig, SALTMARSH, "standby").await;
    rig.funded("ann", 7).await;
    standby.passes(rig, "checked_block").await;
    let held = standby.metric("block").await;

    // The ledger goes back to before the mint. The standby is killed whenever it has begun a new copy.
    destroy_disks(rig, SALTMARSH);
    standby.kill().await;
    restore_and_start(rig, SALTMARSH).await;
    let is_restored = async || {
        rig.ledger(SALTMARSH).overview().await.is_ok_and(|it| !it.value.restores.is_empty())
    };
    becomes(true, is_restored).await;
    for _ in 0..2 {
        standby.restart(rig).await;
        becomes(true, async || copies(rig, "standby").len() > 1).await;
        standby.kill().await;
        assert_restorable(rig, "saltmarsh", "standby").await;
    }
    standby.restart(rig).await;
    let current = || fs::read_link(shell.path().join("standby/current")).unwrap();
    becomes(true, async || current() != Path::new("copy-1")).await;
    standby.passes(rig, "checked_block").await;
    assert_eq!(copies(rig, "standby").len(), 2);

    let last = async |folder: &str, out: &str| {
        let words = format!("operator backup --ledger saltmarsh --data {folder} --out {out}");
        serde_json::from_value::<BlockInfo>(shell.json(&words).await["last"].take()).unwrap()
    };
    let (old, new) = (last("standby/copy-1", "old").await, last("standby", "new").await);
    assert!(old.number >= held && Restore::is_between(old.term, new.term), "{old:?} {new:?}");

    let run_in = |ledger, folder| format!("standby --ledger {ledger} --data {folder}");
    shell.fails(&run_in("saltmarsh", "standby"), 1, "data_folder_in_use").await;
    standby.kill().await;
    for (ledger, folder) in [("tidewater", "standby"), ("saltmarsh", "backup")] {
        shell.fails(&run_in(ledger, folder), 1, "foreign_folder").await;
        assert_restorable(rig, "saltmarsh", folder).await;
    }
}

#[tokio::test]
async fn a_standby_goes_on_checking_hashes_when_only_one_founder_is_left() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, shell) = (&rig, &rig.shell);
    let standby = Standby::start(rig, SALTMARSH, "standby").await;
    let mut section = runbook("Replace a replica");
    let [card, propose, start, _, refresh] = [(); 5].map(|()| section.next());
    let mut newcomers = vec![];
    for seat in 0..4 {
        standby.passes(rig, "block").await;
        let data = shell.path().join(format!("data-{seat}"));
        let machine = [
            ("KEYS", format!("keys-{seat}")),
            ("HOST", unused_host()),
            ("PORT", "7100".to_owned()),
            ("SEAT", seat.to_string()),
            ("DATA", text(&data)),
        ];
        run(shell, "rm -f ./*.card", &[]).await;
        run(shell, card, &machine).await;
        convene(rig, SALTMARSH);
        run(shell, &format!("{propose}cp change.json seat-$SEAT.json"), &machine).await;
        let start = start.replace("change.json", "seat-$SEAT.json");
        newcomers.push(Service::start(script(shell, &start, &machine), data));
        sign_and_submit(rig).await.unwrap();
        let all_vote = async || {
            let statuses = rig.ledger(SALTMARSH).current_statuses(Duration::from_secs(5)).await;
            let votes = |it: &ReplicaStatus| matches!(it.role, Role::Leader | Role::Follower);
            statuses[seat].0.address.starts_with(&machine[1].1)
                && statuses.iter().all(|(_, status)| status.as_ref().is_ok_and(votes))
        };
        becomes(true, all_vote).await;
        run(shell, refresh, &machine).await;
    }
    // An idle ledger seldom takes a snapshot.
    let newest = rig.ledger(SALTMARSH).overview().await.unwrap().at.number;
    let checked = async || {
        rig.funded("ann", 1).await;
        standby.metric("checked_block").await > newest
    };
    becomes(true, checked).await;
}

#[tokio::test]
async fn a_standby_keeps_the_blocks_that_five_old_disks_have_lost() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, all) = (&rig, || (0..5).map(|seat| replica(SALTMARSH, seat)));
    let each_disk = async |script: &str| {
        for seat in 0..5 {
            run(&rig.shell, script, &machine(rig, SALTMARSH, seat)).await;
        }
        all().for_each(|it| rig.cluster.start(it).unwrap());
    };
    rig.cluster.kill_all(all());
    each_disk("cp -r $DATA $DATA.image").await;
    let mut standby = Standby::start(rig, SALTMARSH, "standby").await;
    standby.passes(rig, "block").await;
    standby.kill().await;
    let held = last_of(rig, "standby --out held").await;

    destroy_disks(rig, SALTMARSH);
    each_disk("mv $DATA.image $DATA").await;
    // A new client has seen none of the lost blocks.
    let term = async || {
        let ledger = rig.cluster.client().ledger(SALTMARSH).unwrap().clone();
        persist(|| ledger.overview()).await.unwrap().at.term
    };
    while term().await <= held.term {
        rig.cluster.kill_all(all());
        each_disk("true").await;
    }
    standby.restart(rig).await;
    standby.retains(rig).await;
    becomes(1, || standby.metric("retained_copies")).await;
    assert_eq!(last_of(rig, "standby/copy-1 --out old").await, held);
}

#[tokio::test]
async fn a_standby_replaces_a_damaged_copy_and_neither_shows_nor_changes_one_that_it_cannot() {
    let mut rig = Rig::start().await;
    assert!(rig.verdict().await.is_clean());
    let (rig, current) = (&rig, rig.shell.path().join("standby/current"));
    let mut standby = Standby::start(rig, SALTMARSH, "standby").await;
    let mint = async |standby: &Standby, name| {
        standby.passes(rig, "block").await;
        let owner = rig.funded(name, 7).await.key();
        standby.passes(rig, "block").await;
        standby.passes(rig, "block").await;
        owner
    };
    flip_a_bit_of(mint(&standby, "ann").await, &current);
    becomes(vec!["copy-2".to_owned()], async || copies(rig, "standby")).await;
    assert_eq!(standby.metric("damaged_total").await, 1);
    assert_restorable(rig, "saltmarsh", "standby").await;

    // Without its link, nothing says what a copy holds.
    standby.kill().await;
    fs::remove_file(&current).unwrap();
    standby.restart(rig).await;
    let bob = mint(&standby, "bob").await;
    assert_eq!(copies(rig, "standby"), ["copy-2", "copy-3"]);

    destroy_disks(rig, SALTMARSH);
    // No new block comes to have the note written again. The last one could only mend it once.
    let note = current.join("last-block.json");
    for _ in 0..2 {
        fs::write(&note, "?").unwrap();
        becomes(true, async || fs::read(&note).unwrap() != b"?").await;
    }
    standby.kill().await;
    let held = last_of(rig, "standby --out held").await;
    let (file, sound) = flip_a_bit_of(bob, &current);
    standby.restart(rig).await;
    becomes(1, || standby.metric("damaged_total")).await;
    assert_eq!(standby.metric("block").await, 0);
    rig.shell
        .fails("operator backup --ledger saltmarsh --data standby --out cut", 1, "bad_backup")
        .await;
    fs::write(file, sound).unwrap();
    assert_eq!(last_of(rig, "standby --out mended").await, held);
}
