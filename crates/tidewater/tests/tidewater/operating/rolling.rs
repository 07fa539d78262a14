//! A rolling upgrade from the real previous release, under load.
//!
//! `TIDEWATER_RELEASES` names the folder of its program, which `.ci/run` builds.

use std::cell::Cell;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::Duration;

use audit::{Moment, Observation};
use cluster::Cluster;
use futures::future::join_all;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;
use tokio::time::sleep;

use super::observers::assert_all_have_every_record;
use super::standby::Standby;
use super::*;
use crate::gateway::web::{Web, scrape};
use crate::shell::{PROGRAM, signal};

const RELEASE: &str = "0d1081fe";
const GATEWAY: Process = Process::Gateway(0);
const FERROW: LedgerId = LedgerId(2);

/// A cluster that the release founded, with two traders on each collateral ledger.
struct Upgrade {
    rig: Rig,
    old: PathBuf,
    /// How often each trader has locked, traded and released.
    rounds: [Cell<u64>; 4],
}

#[tokio::test]
#[ignore = "needs the program of release 0.5.0, in TIDEWATER_RELEASES"]
async fn ledgers_of_the_previous_release_are_upgraded_and_activated_while_they_trade() {
    let upgrade = Upgrade::found().await;
    upgrade.while_trading(upgrade.conduct()).await;
    let coverage = upgrade.rig.finish().await;
    assert!(coverage.fills > 100 && coverage.seizures > 50, "{coverage:?}");
}

#[tokio::test]
#[ignore = "needs the program of release 0.5.0, in TIDEWATER_RELEASES"]
async fn a_ledger_goes_back_before_the_activation_and_loses_no_record() {
    let upgrade = Upgrade::found().await;
    let (rig, old, new) = (&upgrade.rig, &*upgrade.old, Path::new(PROGRAM));
    let _oracle = upgrade.start_oracle(new);
    rig.cluster.start_with(new, Process::Maker).unwrap();
    let conduct = async {
        upgrade.trading_begins().await;
        // The release's history and audit are away from here until the ledger has gone back.
        upgrade.succeeds(old, "audit --state audit.state").await;
        for program in [new, old] {
            for ledger in [SALTMARSH, VENUE] {
                for seat in 0..KEYS as u8 {
                    rig.cluster.stop([replica(ledger, seat)]).await;
                    upgrade.restart_whole(ledger, seat, program).await;
                }
                upgrade.replace_observers(ledger, program).await;
                upgrade.all_take_a_snapshot(ledger).await;
            }
        }
        upgrade.succeeds(old, "audit --state audit.state").await;
        rig.cluster.start_with(old, GATEWAY).unwrap();
        upgrade.both_programs_trade().await;
        let status = upgrade.history_status().await;
        assert!(status.iter().all(|it| it["gaps"] == json!([])), "{status:?}");

        // Every client is new, and its gateway too, while every leader is old.
        upgrade.upgrade(GATEWAY).await;
        upgrade.both_programs_trade().await;
        upgrade.observers_have_every_record().await;
    };
    upgrade.while_trading(conduct).await;
    assert!(upgrade.rig.finish().await.fills > 0);
}

impl Upgrade {
    async fn while_trading<T>(&self, steps: impl Future<Output = T>) -> T {
        let trading = join_all((0..self.rounds.len()).map(|it| self.keep_trading(it)));
        tokio::select! {
            result = steps => result,
            _ = trading => unreachable!("traders never stop"),
        }
    }

    async fn found() -> Self {
        let releases = std::env::var("TIDEWATER_RELEASES").expect("TIDEWATER_RELEASES");
        let old = format!("{releases}/tidewater-{RELEASE}");
        let (turn, folder, shell) = (turn().await, KeptOnFailure::new(), Shell::new());
        let mut up = shell.program(&old);
        up.args("up --json --ledgers 2 --no-oracle --no-maker --data".split(' '))
            .arg(folder.path());
        let mut up = up.stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(up.stdout.take().unwrap()).lines();
        said.next_line().await.unwrap().expect("it says where to connect");
        signal(&up, Signal::INT);
        assert!(up.wait().await.unwrap().success());
        let cluster = Cluster::open(folder.path(), old.as_ref()).unwrap();
        let rig = Rig::around(cluster, folder, turn).await;
        Self { rig, old: old.into(), rounds: Default::default() }
    }

    async fn conduct(&self) {
        let (rig, old, new) = (&self.rig, &*self.old, Path::new(PROGRAM));
        let [from, newest] = [Version::PREVIOUS_RELEASE, Version::CURRENT].map(Version::number);
        let [upgraded, released] = [newest, from].map(|supported| [supported; KEYS]);
        let mut _oracle = self.start_oracle(old);
        [GATEWAY, Process::Maker].into_iter().for_each(|it| rig.cluster.start(it).unwrap());
        self.trading_begins().await;
        self.both_programs_trade().await;

        // The gateway, relay, oracle and maker are still the release's. So are the venue's observers.
        self.replace_observers(SALTMARSH, new).await;
        for ledger in [SALTMARSH, VENUE] {
            self.roll(ledger).await;
        }
        self.both_programs_trade().await;
        let standby = Standby::start(rig, VENUE, "standby").await;
        standby.passes(rig, "checked_block").await;
        self.succeeds(old, "audit").await;
        assert_eq!(
            self.versions().await,
            json!([[from, upgraded], [from, upgraded], [from, released]])
        );

        self.upgrade(GATEWAY).await;
        self.replace_observers(VENUE, new).await;
        self.both_programs_trade().await;
        self.upgrade(Process::Maker).await;
        _oracle = self.start_oracle(new);
        becomes(vec!["upgrade_unfinished".to_owned(); 2], || findings(&rig.shell, "")).await;

        // Each party activates alone, so Ferrow and the relay stay behind for a while.
        for ledger in [SALTMARSH, VENUE] {
            self.activate_amid_crashes(ledger).await;
        }
        assert_eq!(
            self.versions().await,
            json!([[newest, upgraded], [newest, upgraded], [from, released]])
        );
        self.upgrade(RELAY).await;
        for seat in 0..KEYS as u8 {
            self.upgrade_replica(FERROW, seat).await;
        }
        self.replace_observers(FERROW, new).await;
        self.activate_amid_crashes(FERROW).await;
        assert_eq!(self.versions().await, json!(vec![(newest, upgraded); 3]));
        standby.passes(rig, "checked_block").await;
        drop(standby);

        self.old_replica_stops_and_loses_nothing().await;
        self.old_replica_with_an_empty_disk_is_refused().await;
        let refusal = String::from_utf8(self.output(old, "audit").await.stderr).unwrap();
        assert!(refusal.contains("needs a newer Tidewater"), "{refusal}");
        self.trades(new, &self.through_gateway()).await;
        becomes(vec![], || findings(&rig.shell, "")).await;
        self.observers_have_every_record().await;
    }

    /// Restarts the observers of `ledger` with `program`, one at a time, on the same folders.
    async fn replace_observers(&self, ledger: LedgerId, program: &Path) {
        for number in 0..OBSERVERS_MIN {
            let observer = Process::Observer(ledger, number);
            self.rig.cluster.stop([observer]).await;
            self.rig.cluster.start_with(program, observer).unwrap();
            assert_all_have_every_record(self.rig.ledger(ledger)).await;
        }
    }

    async fn observers_have_every_record(&self) {
        for ledger in self.rig.client.ledgers() {
            assert_all_have_every_record(ledger).await;
        }
    }

    /// What the gateway says of its history of each ledger.
    async fn history_status(&self) -> Vec<serde_json::Value> {
        let mut web = Web::open(&self.rig.cluster.gateway(0).unwrap().http).await;
        web.get("/v1/status").await["history"].as_array().unwrap().clone()
    }

    /// Each release's command line, straight to the replicas and through the gateway.
    async fn both_programs_trade(&self) {
        for program in [&*self.old, PROGRAM.as_ref()] {
            self.trades(program, "").await;
            self.trades(program, &self.through_gateway()).await;
        }
    }

    fn through_gateway(&self) -> String {
        format!("--gateway {}", self.rig.cluster.gateway(0).unwrap().stream)
    }

    /// A new trader locks, buys, sells, and finds both fills in the gateway's history.
    async fn trades(&self, program: &Path, route: &str) {
        _ = fs::remove_file(self.rig.shell.path().join("new.key"));
        self.succeeds(program, "keys new --key new.key").await;
        let run = async |line: &str| {
            self.succeeds(program, &format!("{line} --key new.key {route}")).await
        };
        run("faucet SALT 1000").await;
        run("lock SALT 1000").await;
        for side in ["buy", "sell"] {
            let order = format!("order {side} BTC 1 --slippage 0.03");
            becomes(true, async || run(&order).await.contains("1 filled")).await;
        }
        let account: serde_json::Value =
            serde_json::from_str(&run("account --json").await).unwrap();
        assert_eq!(account["account"]["claims"][0]["amount"], "1000");
        let statement = || self.succeeds(program, "statement --key new.key");
        becomes(2, async || statement().await.matches(",fill,").count()).await;
    }

    async fn upgrade(&self, process: Process) {
        self.rig.cluster.stop([process]).await;
        self.rig.cluster.start_with(PROGRAM.as_ref(), process).unwrap();
        self.trading_goes_on().await;
    }

    async fn upgrade_replica(&self, ledger: LedgerId, seat: u8) {
        self.rig.cluster.stop([replica(ledger, seat)]).await;
        self.rejoin(ledger, seat, PROGRAM.as_ref()).await;
    }

    /// Upgrades the five replicas of `ledger`, with every mixture of programs on the way.
    async fn roll(&self, ledger: LedgerId) {
        let (rig, old, new) = (&self.rig, &*self.old, Path::new(PROGRAM));
        let upgrade = |seat| self.upgrade_replica(ledger, seat);
        for seat in 0..3 {
            upgrade(seat).await;
        }
        // Each program leads, and fills an empty disk for the other.
        for (leader, emptied, program) in [(0, 4, old), (3, 1, new)] {
            self.hand_over(ledger, leader).await;
            self.all_take_a_snapshot(ledger).await;
            rig.cluster.kill(replica(ledger, emptied));
            fs::remove_dir_all(rig.site().data(replica(ledger, emptied))).unwrap();
            self.rejoin(ledger, emptied, program).await;
        }
        self.both_programs_trade().await;
        self.assert_refused(ledger, "replica 3, replica 4").await;
        for seat in 3..5 {
            upgrade(seat).await;
        }

        // One goes back, on a folder that only the new program has written.
        self.all_take_a_snapshot(ledger).await;
        rig.cluster.kill(replica(ledger, 1));
        self.restart_whole(ledger, 1, old).await;
        self.hand_over(ledger, 1).await;
        self.trading_goes_on().await;
        self.assert_refused(ledger, "replica 1;").await;
        upgrade(1).await;
    }

    async fn activate_amid_crashes(&self, ledger: LedgerId) {
        let rig = &self.rig;
        let crash = |replicas: &[Process]| {
            rig.cluster.check().unwrap();
            rig.cluster.kill_all(replicas.iter().copied());
            replicas.iter().for_each(|it| rig.cluster.start_with(PROGRAM.as_ref(), *it).unwrap());
        };
        let operators = rig.site().operators(ledger).unwrap();
        let activation = Operation::Activate { version: Version::CURRENT };
        let signed = rig.ledger(ledger).sign_operation(&operators, activation).await.unwrap();
        let replicas = rig.leader_first(ledger).await;
        let submit = async || rig.ledger(ledger).submit(signed.clone()).await.map(|it| it.outcome);
        // A leader takes up to a pace to ask its followers.
        let interrupt = async {
            sleep(Duration::from(rig.site().deployment().protocol.pace) / 2).await;
            crash(&replicas[..2]);
        };
        tokio::join!(becomes(Ok(Ok(Done::Accepted)), submit), interrupt);
        // It has committed, and is in no snapshot yet.
        crash(&replicas);
        self.all_serve(ledger).await;
        assert_eq!(submit().await, Ok(Ok(Done::Accepted)));
    }

    async fn old_replica_stops_and_loses_nothing(&self) {
        let (cluster, process) = (&self.rig.cluster, replica(VENUE, 2));
        self.all_take_a_snapshot(VENUE).await;
        cluster.kill(process);
        cluster.start(process).unwrap();
        becomes(None, async || cluster.pid(process)).await;
        let last_words = cluster.check().unwrap_err().to_string();
        assert!(last_words.contains("needs a newer Tidewater"), "{last_words}");
        self.restart_whole(VENUE, 2, PROGRAM.as_ref()).await;
    }

    async fn old_replica_with_an_empty_disk_is_refused(&self) {
        let (rig, process) = (&self.rig, replica(VENUE, 2));
        rig.cluster.kill(process);
        fs::remove_dir_all(rig.site().data(process)).unwrap();
        rig.cluster.start(process).unwrap();
        let log = || fs::read_to_string(rig.site().log(process)).unwrap();
        let cause = format!("it runs version {}", Version::CURRENT.number());
        becomes(true, async || log().contains(&cause)).await;
        becomes(vec!["replica_not_upgraded".to_owned()], || findings(&rig.shell, "")).await;
        rig.cluster.kill(process);
        self.rejoin(VENUE, 2, PROGRAM.as_ref()).await;
    }

    async fn assert_refused(&self, ledger: LedgerId, reason: &str) {
        convene(&self.rig, ledger);
        let propose = runbook("Upgrade a ledger").next();
        let (propose, _) = propose.rsplit_once(' ').unwrap();
        let propose = format!("{propose} {}", Version::CURRENT.number());
        run(&self.rig.shell, &propose, &machine(&self.rig, ledger, 0)).await;
        let refusal = sign_and_submit(&self.rig).await.unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }

    async fn hand_over(&self, ledger: LedgerId, seat: u8) {
        let to = ReplicaId(seat);
        becomes(to, async || {
            _ = self.rig.operate(ledger, Operation::HandOver { to }).await;
            self.rig.cluster.leader(ledger).await.unwrap()
        })
        .await;
    }

    async fn rejoin(&self, ledger: LedgerId, seat: u8, program: &Path) {
        self.rig.cluster.start_with(program, replica(ledger, seat)).unwrap();
        self.all_serve(ledger).await;
    }

    /// The same, for a replica that must be able to read all of its folder.
    async fn restart_whole(&self, ledger: LedgerId, seat: u8, program: &Path) {
        let log = || fs::read_to_string(self.rig.site().log(replica(ledger, seat))).unwrap();
        let before = log().len();
        self.rejoin(ledger, seat, program).await;
        let since = log().split_off(before);
        assert!(!since.contains("ERROR") && !since.contains("damage"), "{since}");
    }

    async fn all_serve(&self, ledger: LedgerId) {
        let serving = async || {
            self.rig.cluster.check().unwrap();
            let statuses = self.rig.ledger(ledger).statuses(PATIENCE).await.into_iter().flatten();
            let roles = Vec::from_iter(statuses.map(|it| it.role));
            assert!(!roles.contains(&Role::Diverged));
            roles.iter().filter(|it| matches!(it, Role::Leader | Role::Follower)).count()
        };
        becomes(KEYS, serving).await;
        self.trading_goes_on().await;
    }

    /// Replicas also compare their states at each.
    async fn all_take_a_snapshot(&self, ledger: LedgerId) {
        let client::At { at, value } = self.rig.ledger(ledger).overview().await.unwrap();
        for replica in &value.replicas {
            let index = || scrape(&replica.metrics_address, "snapshot_index");
            becomes(true, async || index().await > Some(at.number as f64)).await;
        }
    }

    /// A trader's round ends even if the maker has yet to quote.
    async fn trading_begins(&self) {
        let book = async || persist(|| self.rig.ledger(VENUE).book(BTC, 1)).await.unwrap().value;
        becomes(false, async || book().await.asks.is_empty()).await;
        self.trading_goes_on().await;
    }

    async fn trading_goes_on(&self) {
        let before = self.rounds.clone();
        becomes(true, async || self.rounds.iter().zip(&before).all(|(now, was)| now > was)).await;
    }

    /// Locks, buys from the maker, sells, and releases, which seizes the fees. The audit looks for
    /// each receipt in the final history.
    async fn keep_trading(&self, index: usize) {
        let (rig, key) = (&self.rig, SecretKey::from_phrase(&format!("trader {index}")));
        let asset = &rig.site().deployment().assets[index % 2];
        let issuer = rig.client.trader(rig.site().issuer(&asset.name).unwrap());
        issuer.mint(asset.id, key.public(), Amount::whole(100_000)).await.unwrap();
        let run = async |ledger, action| {
            let signed = rig.ledger(ledger).sign(&key, action).await.ok()?;
            let receipt = rig.ledger(ledger).submit(signed.clone()).await.ok()?;
            rig.observe(Observation::acknowledged(&signed.command, Moment(0), &receipt)).await;
            receipt.outcome.ok()
        };
        let place = |side| {
            let kind = OrderKind::Market { slippage: Rate(30_000) };
            Instruction::Place { order: NewOrder::new(BTC, side, Size::whole(1), kind) }
        };
        let trader = rig.client.trader(key.clone());
        loop {
            let lock = Action::Lock { asset: asset.id, amount: Amount::whole(500), life: DAY };
            let Some(Done::Lien { lien }) = run(asset.ledger, lock).await else { continue };
            let is_claimed = |it: Account| it.claims.iter().any(|claim| claim.lien == lien.id);
            becomes(true, async || trader.account().await.is_ok_and(is_claimed)).await;
            let instructions = [Side::Buy, Side::Sell].map(place).into();
            run(VENUE, Action::Trade { account: None, instructions }).await;
            let is_released = async || {
                run(VENUE, Action::Release { lien: lien.id, amount: None }).await;
                let held = trader.holdings(asset.ledger).await;
                held.is_ok_and(|held| held.liens.iter().all(|it| it.id != lien.id))
            };
            becomes(true, is_released).await;
            self.rounds[index].update(|rounds| rounds + 1);
        }
    }

    fn start_oracle(&self, program: &Path) -> Child {
        let mut oracle = self.rig.shell.program(&text(program));
        oracle.args(["oracle", "--still", "--price", "BTC=100"]).stderr(Stdio::null());
        self.rig.site().reporter_paths().iter().for_each(|key| _ = oracle.arg("--key").arg(key));
        oracle.spawn().unwrap()
    }

    /// By ledger, as `status` gives them: the active version, and what each replica supports.
    async fn versions(&self) -> serde_json::Value {
        let printed = self.succeeds(PROGRAM.as_ref(), "status --json").await;
        let survey: client::Survey = serde_json::from_str(&printed).unwrap();
        let of = |it: client::LedgerSurvey| {
            json!([it.version, Vec::from_iter(it.replicas.iter().map(|it| it.supported_version))])
        };
        survey.ledgers.into_iter().map(of).collect()
    }

    async fn output(&self, program: &Path, line: &str) -> Output {
        let output = self.rig.shell.program(&text(program)).args(line.split_whitespace()).output();
        tokio::time::timeout(PATIENCE, output).await.expect(line).unwrap()
    }

    /// What a command prints. A link may be stale for a moment after an election.
    async fn succeeds(&self, program: &Path, line: &str) -> String {
        let printed = Cell::new(String::new());
        let is_refused = async || {
            let Output { status, stdout, stderr } = self.output(program, line).await;
            let [stdout, stderr] = [stdout, stderr].map(|it| String::from_utf8(it).unwrap());
            let may_pass = ["_stale", "unhealthy"].iter().any(|code| stderr.contains(code));
            assert!(status.success() || may_pass, "`{line}`: {stdout}{stderr}");
            printed.set(stdout);
            !status.success()
        };
        becomes(false, is_refused).await;
        printed.take()
    }
}
