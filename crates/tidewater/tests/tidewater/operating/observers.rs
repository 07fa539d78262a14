//! Listing observers, and losing them.

use client::{Endpoint, Summaries, Summary};
use futures::{StreamExt, stream};

use super::founding::{Service, unused_host};
use super::*;
use crate::gateway::web::scrape;

/// Two observers that are listed beside the deployment file of `office`, and have yet to start.
pub struct Listed {
    machines: Vec<Variables>,
    start: &'static str,
    list: &'static str,
}

fn new_machine(ledger: &str, number: usize) -> Variables {
    vec![
        ("LEDGER", ledger.into()),
        ("NUMBER", number.to_string()),
        ("HOST", unused_host()),
        ("PORT", "7111".into()),
        ("KEYS", format!("{ledger}-observer-keys-{number}")),
        ("DATA", format!("{ledger}-observer-{number}")),
    ]
}

fn start(shell: &Shell, block: &str, machine: &Variables) -> Service {
    let (_, data) = machine.iter().find(|(name, _)| *name == "DATA").unwrap();
    Service::start(script(shell, block, machine), shell.path().join(data))
}

impl Listed {
    pub async fn by_the_runbook(office: &Shell, ledger: &str) -> Self {
        let mut section = runbook("Run observers");
        let [card, add, start, list] = [(); 4].map(|()| section.next());
        let mut machines = vec![new_machine(ledger, 0), new_machine(ledger, 1)];
        let own_file = Some(office.path().join("deployment.toml")).filter(|it| it.exists());
        for (number, machine) in machines.iter_mut().enumerate() {
            machine.extend(own_file.as_ref().map(|it| ("TIDEWATER_DEPLOYMENT", text(it))));
            drop(fs::remove_file(office.path().join(format!("observer-{number}.card"))));
            run(office, card, machine).await;
        }
        run(office, add, &machines[0]).await;
        Self { machines, start, list }
    }

    pub fn start(&self, office: &Shell) -> Vec<Service> {
        self.machines.iter().map(|it| start(office, self.start, it)).collect()
    }

    pub async fn both_serve(&self, office: &Shell) {
        let list = || run(office, self.list, &self.machines[0]);
        becomes(2, async || list().await.matches("serving").count()).await;
    }
}

/// The checksum of each record up to block `last`, if `server` alone has them all.
async fn records_at(ledger: &client::Ledger, server: &Endpoint, last: u64) -> Option<Vec<Hash>> {
    let mut reader = Summaries::from(ledger.records(0)).only_from(server.clone());
    let mut hashes = vec![];
    while reader.position() < last {
        let next = tokio::time::timeout(PATIENCE, reader.next()).await.ok()?.ok()?;
        let Summary::Record(_, bytes) = next else { return None };
        hashes.push(Hash::of(&[&bytes]));
    }
    Some(hashes)
}

/// Waits until each observer that the replicas list has the same record of every block so far.
pub async fn assert_all_have_every_record(ledger: &client::Ledger) {
    let (last, mut all) = (persist(|| ledger.overview()).await.unwrap().at.number, vec![]);
    for observer in ledger.observers().await {
        becomes(true, async || records_at(ledger, &observer, last).await.is_some()).await;
        all.push(records_at(ledger, &observer, last).await);
    }
    assert!(all.len() >= OBSERVERS_MIN && all.iter().all(|it| *it == all[0]));
}

#[tokio::test]
async fn losing_a_machine_with_a_replica_and_an_observer_of_each_ledger_loses_no_record() {
    let rig = Rig::start().await;
    let (ann, _) = rig.margined("ann", 100_000).await;
    let (bob, _) = rig.margined("bob", 100_000).await;
    for number in 0..2 {
        trade(&ann, &bob, limit(Side::Buy, 1, 100)).await;
        let mut machine = vec![];
        for ledger in [VENUE, SALTMARSH] {
            machine.extend([rig.leader_first(ledger).await[0], Process::Observer(ledger, number)]);
        }
        rig.cluster.kill_all(machine.clone());
        machine.iter().for_each(|it| fs::remove_dir_all(rig.site().data(*it)).unwrap());
        trade(&ann, &bob, limit(Side::Sell, 1, 100)).await;
        assert!(findings(&rig.shell, "").await.contains(&"observer_down".to_owned()));
        rig.shell.text("audit").await;

        machine.iter().for_each(|it| rig.cluster.start(*it).unwrap());
        for ledger in [VENUE, SALTMARSH] {
            assert_all_have_every_record(rig.ledger(ledger)).await;
        }
        becomes(vec![], || findings(&rig.shell, "")).await;
    }
    assert_eq!(rig.finish().await.fills, 2 * 4, "each trade has two sides");
}

#[tokio::test]
async fn losing_every_observer_stops_no_trading_and_loses_no_record() {
    let rig = Rig::steady(lasting_links).await;
    let observers = Vec::from_iter(rig.site().observers());
    rig.cluster.kill_all(observers.clone());
    let (ann, _) = rig.margined("ann", 100_000).await;
    let (bob, _) = rig.margined("bob", 100_000).await;
    trade(&ann, &bob, limit(Side::Buy, 1, 100)).await;
    let found = findings(&rig.shell, "").await;
    assert_eq!(found.iter().filter(|it| *it == "no_observer").count(), 2, "{found:?}");

    // Large commands, until the log has been purged past all that the observers have.
    let (home, issuer) = (rig.ledger(SALTMARSH), rig.site().issuer("SALT").unwrap());
    let metrics = &rig.site().deployment().ledgers[SALTMARSH.index()].replicas[0].metrics_address;
    let held = async || scrape(metrics, "held_bytes").await.unwrap() as u64;
    // Neighbours share no recipient, so that the log cannot compress them.
    let grant =
        |it| Grant { to: fixtures::key("payee", SALTMARSH, it).public(), amount: Amount(1) };
    let grants = Vec::from_iter((0..10 * GRANTS_MAX).map(grant));
    let mint = |grants: &[Grant]| Action::Mint { asset: AssetId(99), grants: grants.to_vec() };
    let mints = Vec::from_iter(grants.chunks(GRANTS_MAX).map(mint));
    while held().await <= consensus::Tuning::default().log_kept_bytes * 3 / 2 {
        let sent = stream::iter(0..100).map(|it| home.execute(&issuer, mints[it % 10].clone()));
        sent.buffer_unordered(8).count().await;
    }
    trade(&ann, &bob, limit(Side::Sell, 1, 100)).await;

    observers.iter().for_each(|it| rig.cluster.start(*it).unwrap());
    becomes(0, held).await;
    assert_all_have_every_record(home).await;
    assert_eq!(rig.finish().await.fills, 2 * 2, "each trade has two sides");
}

#[tokio::test]
async fn an_observer_is_replaced_with_no_replica_restarted() {
    let rig = Rig::start().await;
    let (shell, lost) = (&rig.shell, Process::Observer(SALTMARSH, 0));
    rig.margined("ann", 1_000).await;
    rig.cluster.kill(lost);
    let old = rig.site().deployment().servers_of(SALTMARSH).observers[0].identity;
    let remove = format!("operator servers remove --ledger saltmarsh {old}");
    assert!(shell.fails(&remove, 2, "invalid").await.contains("successor"));

    let mut section = runbook("Run observers");
    let [card, _, serve, _] = [(); 4].map(|()| section.next());
    let mut machine = new_machine("saltmarsh", 2);
    machine.extend([("CARD", "observer-2.card".into()), ("OLD_IDENTITY", old.to_string())]);
    run(shell, card, &machine).await;
    run(shell, runbook("Replace an observer").next(), &machine).await;
    let _successor = start(shell, serve, &machine);
    let home = rig.ledger(SALTMARSH);
    becomes(false, async || home.servers().await.has_observer(old)).await;
    assert_all_have_every_record(home).await;
    becomes(vec![], || findings(shell, "")).await;

    // Without the list, nothing would keep the records.
    let (process, list) =
        (replica(SALTMARSH, 0), rig.site().folder().join("deployment.servers.toml"));
    rig.cluster.stop([process]).await;
    fs::remove_file(list).unwrap();
    let start = r#"tidewater replica --ledger saltmarsh --replica 0 --keys "$KEYS" --data "$DATA""#;
    let refusal = attempt(shell, start, &super::machine(&rig, SALTMARSH, 0)).await.unwrap_err();
    assert!(refusal.contains("too_few_observers"), "{refusal}");
    rig.finish().await;
}
