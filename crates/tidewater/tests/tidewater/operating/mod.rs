//! The operator's procedures. Each test runs the shell blocks of one section of the docs, as written.

mod audited;
mod backups;
mod changes;
pub mod disasters;
mod founding;
mod gate;
mod maintenance;
mod membership;
pub mod observers;
mod restored;
mod rolling;
mod segments;
mod shortfalls;
mod signers;
mod standby;
mod statements;
mod vault;

use std::collections::VecDeque;
use std::fs;
use std::path::Path;

use cluster::Process;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use wire::*;

use crate::harness::*;
use crate::shell::Shell;

const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");

/// The shell blocks under one heading, all of which must be taken.
struct Section(VecDeque<&'static str>);

impl Section {
    fn of(page: &'static str, heading: &str) -> Self {
        let text = page.split("\n## ").find(|text| text.starts_with(&format!("{heading}\n")));
        let blocks = text.expect(heading).split("```sh\n").skip(1);
        Self(blocks.map(|block| block.split_once("```").unwrap().0).collect())
    }

    fn next(&mut self) -> &'static str {
        self.0.pop_front().expect("the section has another block")
    }
}

impl Drop for Section {
    fn drop(&mut self) {
        assert!(self.0.is_empty() || std::thread::panicking(), "never run: {:?}", self.0);
    }
}

fn runbook(heading: &str) -> Section {
    Section::of(RUNBOOK, heading)
}

type Variables = Vec<(&'static str, String)>;

fn script(shell: &Shell, block: &str, variables: &[(&str, String)]) -> tokio::process::Command {
    let mut command = shell.program("bash");
    command.args(["-euc", block]).envs(variables.iter().cloned());
    command
}

/// What a block prints, or else what it complains of.
async fn attempt(
    shell: &Shell,
    block: &str,
    variables: &[(&str, String)],
) -> Result<String, String> {
    let output = script(shell, block, variables).output().await.unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stdout + &stderr) }
}

async fn run(shell: &Shell, block: &str, variables: &[(&str, String)]) -> String {
    attempt(shell, block, variables).await.unwrap_or_else(|error| panic!("{block}{error}"))
}

fn text(path: &Path) -> String {
    path.to_str().unwrap().to_owned()
}

/// The variables on one replica's machine.
fn machine(rig: &Rig, ledger: LedgerId, seat: u8) -> Variables {
    vec![
        ("LEDGER", rig.ledger(ledger).name().to_owned()),
        ("SEAT", seat.to_string()),
        ("KEYS", text(&rig.site().replica_keys(ledger, ReplicaId(seat)).0)),
        ("DATA", text(&rig.site().data(replica(ledger, seat)))),
    ]
}

fn replica(ledger: LedgerId, seat: u8) -> Process {
    Process::Replica(ledger, ReplicaId(seat))
}

/// Gives Ann, Bob and Cyd three of `ledger`'s operator keys, and clears away the last proposal.
fn convene(rig: &Rig, ledger: LedgerId) {
    for (name, key) in
        ["ann.key", "bob.key", "cyd.key"].iter().zip(rig.site().operator_paths(ledger))
    {
        fs::copy(key, rig.shell.path().join(name)).unwrap();
    }
    drop(fs::remove_file(rig.shell.path().join("change.json")));
}

async fn sign_and_submit(rig: &Rig) -> Result<String, String> {
    attempt(&rig.shell, runbook("Sign and submit a change").next(), &[]).await
}

/// Runs a block that proposes a change, and then has it signed and submitted.
async fn enact(rig: &Rig, ledger: LedgerId, block: &str, variables: &[(&str, String)]) {
    convene(rig, ledger);
    run(&rig.shell, block, variables).await;
    sign_and_submit(rig).await.unwrap();
}

/// The codes of what the doctor finds.
async fn findings(shell: &Shell, options: &str) -> Vec<String> {
    let output = shell.run(&format!("doctor --json {options}")).await;
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let codes =
        report["findings"].as_array().unwrap().iter().map(|it| it["code"].as_str().unwrap());
    // The machine that runs the tests may really be short of room.
    codes.filter(|code| *code != "disk_low").map(str::to_owned).collect()
}

/// A trader who keeps locking while no relay runs, so that a backlog waits and grows.
struct Backlog {
    trader: client::Trader,
    stop: watch::Sender<bool>,
    acknowledged: JoinHandle<u64>,
}

impl Backlog {
    async fn begin(rig: &Rig) -> Self {
        let (trader, lien) = rig.margined("backlog", 1).await;
        rig.funded("backlog", 1_000_000).await;
        rig.cluster.kill(RELAY);
        trader.top_up(lien, Amount::whole(1), None).await.unwrap();
        let (stop, stopped) = watch::channel(false);
        let locker = trader.clone();
        let acknowledged = tokio::spawn(async move {
            let mut locked = 2;
            while !*stopped.borrow() {
                let top_up = Action::TopUp { lien, amount: Amount::whole(1), life: None };
                let home = locker.client().ledger(SALTMARSH).unwrap();
                let signed = match home.sign(&SecretKey::from_phrase("backlog"), top_up).await {
                    Err(client::Error::Unreachable { .. }) => continue,
                    signed => signed.unwrap(),
                };
                // Resending the same bytes until there is a receipt keeps the count exact.
                let receipt = loop {
                    match home.submit(signed.clone()).await {
                        Ok(receipt) => break receipt.outcome.ok(),
                        Err(client::Error::Refused(Refusal::DeadlinePassed)) => break None,
                        // Only an override may hide a result, and then the kept blocks lack the command.
                        Err(client::Error::Unknown { cause, .. })
                            if cause == Refusal::OutcomeForgotten.to_string() =>
                        {
                            assert_ne!(home.overview().await.unwrap().value.restores, []);
                            break None;
                        }
                        Err(_) => {}
                    }
                };
                locked += u64::from(receipt.is_some());
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
            locked
        });
        Self { trader, stop, acknowledged }
    }

    /// Starts the relay, and checks that exactly what was acknowledged reaches the venue.
    async fn lands(self, rig: &Rig) {
        self.stop.send_replace(true);
        let acknowledged = Amount::whole(self.acknowledged.await.unwrap());
        assert_eq!(claimed(&self.trader).await, Amount::whole(1));
        rig.cluster.start(RELAY).unwrap();
        becomes(acknowledged, || claimed(&self.trader)).await;
        rig.link_becomes_fresh(true).await;
    }
}

#[test]
fn every_section_of_the_runbook_with_commands_has_a_test() {
    let tests = [
        include_str!("mod.rs"),
        include_str!("changes.rs"),
        include_str!("disasters.rs"),
        include_str!("maintenance.rs"),
        include_str!("membership.rs"),
        include_str!("observers.rs"),
        include_str!("rolling.rs"),
        include_str!("segments.rs"),
        include_str!("shortfalls.rs"),
        include_str!("standby.rs"),
    ];
    for section in RUNBOOK.split("\n## ").filter(|section| section.contains("```sh")) {
        let call = format!("runbook({:?})", section.lines().next().unwrap());
        assert!(tests.concat().contains(&call), "no test calls {call}");
    }
}
