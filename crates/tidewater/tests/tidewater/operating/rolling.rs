//! Rolling upgrades from the real releases, under load.
//!
//! `TIDEWATER_RELEASES` names the folder of their programs, which `.ci/run` builds. Ferrow, the relay
//! and the maker run the release throughout.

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

use super::standby::Standby;
use super::*;
use crate::gateway::web::scrape;
use crate::shell::{PROGRAM, signal};

const GATEWAY: Process = Process::Gateway(0);

/// A cluster that the release founded, with two traders on each collateral ledger.
struct Upgrade {
    rig: Rig,
    old: PathBuf,
    /// The release's version of the rules, and the next to activate.
    from: Version,
    next: Cell<Version>,
    /// How often each trader has locked, traded and released.
    rounds: [Cell<u64>; 4],
}

#[tokio::test]
#[ignore = "needs the program of release 0.2.0, in TIDEWATER_RELEASES"]
async fn ledgers_of_0_2_0_are_upgraded_and_activated_while_they_trade() {
    upgrade_while_trading(Upgrade::found("8ab3d3f9", Version::V3).await).await;
}

#[tokio::test]
#[ignore = "needs the program of release 0.3.0, in TIDEWATER_RELEASES"]
async fn ledgers_of_0_3_0_are_upgraded_and_activated_while_they_trade() {
    upgrade_while_trading(Upgrade::found("7ec0a142", Version::V4).await).await;
}

async fn upgrade_while_trading(upgrade: Upgrade) {
    tokio::select! {
        () = upgrade.conduct() => {}
        _ = join_all((0..upgrade.rounds.len()).map(|it| upgrade.keep_trading(it))) => {}
    }
    let coverage = upgrade.rig.finish().await;
    assert!(coverage.fills > 100 && coverage.seizures > 50, "{coverage:?}");
}

impl Upgrade {
    async fn found(commit: &str, from: Version) -> Self {
        let releases = std::env::var("TIDEWATER_RELEASES").expect("TIDEWATER_RELEASES");
        let old = format!("{releases}/tidewater-{commit}");
        let next = Cell::new(Version::try_from(from.number() + 1).unwrap());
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
        Self { rig, old: old.into(), from, next, rounds: Default::default() }
    }

    async fn conduct(&self) {
        let (rig, old, new) = (&self.rig, &*self.old, Path::new(PROGRAM));
        let [from, newest] = [self.from, Version::CURRENT].map(Version::number);
        let [upgraded, released] = [newest, from].map(|supported| [supported; KEYS]);
        let mut _oracle = self.start_oracle(old);
        [GATEWAY, Process::Maker].into_iter().for_each(|it| rig.cluster.start(it).unwrap());
        self.trading_goes_on().await;

        for ledger in [SALTMARSH, VENUE] {
            self.roll(ledger).await;
        }
        if self.from < Version::V4 {
            rig.shell
                .fails("standby --ledger ferrow --data other", 1, "replica_not_upgraded")
                .await;
        }
        let standby = Standby::start(rig, VENUE, "standby").await;
        standby.passes(rig, "checked_block").await;
        self.succeeds(old, "audit").await;
        assert_eq!(
            self.versions().await,
            json!([[from, upgraded], [from, upgraded], [from, released]])
        );
        rig.cluster.stop([GATEWAY]).await;
        rig.cluster.start_with(new, GATEWAY).unwrap();
        becomes(vec!["upgrade_unfinished".to_owned(); 2], || findings(&rig.shell, "")).await;

        for version in from + 1..=newest {
            self.next.set(version.try_into().unwrap());
            self.activate_amid_crashes(SALTMARSH).await;
            if self.next.get().changes_reports() {
                self.assert_refused(VENUE, "a majority of the").await;
                _oracle = self.start_oracle(new);
            }
            self.activate_amid_crashes(VENUE).await;
        }
        assert_eq!(
            self.versions().await,
            json!([[newest, upgraded], [newest, upgraded], [from, released]])
        );

        standby.passes(rig, "checked_block").await;
        drop(standby);

        self.old_replica_stops_and_loses_nothing().await;
        self.old_replica_with_an_empty_disk_is_refused().await;
        let advice = match self.from {
            // 0.2.0 would ignore a refusal of its records, so there it can only fail to read one.
            Version::V3 => ["upgrade", "the same version"],
            _ => ["needs a newer Tidewater"; 2],
        };
        for (line, advice) in ["audit --from-now", "audit"].into_iter().zip(advice) {
            let refusal = String::from_utf8(self.output(old, line).await.stderr).unwrap();
            assert!(refusal.contains(advice), "{refusal}");
        }
        for line in ["keys new", "faucet SALT 1000", "lock SALT 1000", "order buy BTC 1", "account"]
        {
            self.succeeds(old, &format!("{line} --key old.key")).await;
        }
        let statement = async || self.succeeds(old, "statement --key old.key").await;
        becomes(true, async || statement().await.contains(",fill,")).await;
        becomes(vec![], || findings(&rig.shell, "")).await;
    }

    /// Upgrades the five replicas of `ledger`, with every mixture of programs on the way.
    async fn roll(&self, ledger: LedgerId) {
        let (rig, old, new) = (&self.rig, &*self.old, Path::new(PROGRAM));
        let upgrade = async |seat| {
            rig.cluster.stop([replica(ledger, seat)]).await;
            self.rejoin(ledger, seat, new).await;
        };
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
        let activation = Operation::Activate { version: self.next.get() };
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
        let [newest, next] =
            [Version::CURRENT, self.next.get()].map(|it| format!("activate {}", it.number()));
        let propose = &propose.replace(&newest, &next);
        run(&self.rig.shell, propose, &machine(&self.rig, ledger, 0)).await;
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
        let output = self.rig.shell.program(&text(program)).args(line.split(' ')).output();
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
