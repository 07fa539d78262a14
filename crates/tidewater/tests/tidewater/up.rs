//! `tidewater up`, and the tutorial that is followed on it.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::harness::*;
use crate::shell::Shell;

/// A running `up`, and what it announced.
pub struct Up(Child, pub Value);

impl Up {
    pub async fn start(shell: &Shell, options: &str) -> Self {
        let mut child =
            shell.command(&format!("up --json {options}")).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next_line().await.unwrap();
        Self(child, serde_json::from_str(&line.expect("it says where to connect")).unwrap())
    }

    /// The ids of the processes that it has started.
    fn children(&self) -> Vec<i32> {
        let threads =
            fs::read_dir(format!("/proc/{}/task", self.0.id().unwrap())).unwrap().flatten();
        let lists: String =
            threads.flat_map(|it| fs::read_to_string(it.path().join("children"))).collect();
        lists.split_whitespace().map(|id| id.parse().unwrap()).collect()
    }

    /// Signals it, and waits until it and all its children have gone.
    pub async fn end(mut self, signal: Signal) -> Option<i32> {
        // A busy machine reuses an id within seconds, but each command line names this test's folder.
        let children = Vec::from_iter(
            self.children().into_iter().filter_map(|id| Some((id, command_line(id)?))),
        );
        assert!(children.len() > 10, "{children:?}");
        send(self.0.id().unwrap() as i32, signal);
        let status = self.0.wait().await.unwrap();
        let is_running = |(id, line): &&(i32, String)| command_line(*id).as_ref() == Some(line);
        becomes(vec![], async || Vec::from_iter(children.iter().filter(is_running))).await;
        status.code()
    }
}

/// On a busy machine a link or the prices may be stale for a moment. Such a refusal changes nothing
/// and says to try again, so this does, 120 times in all. So it does if a keeper finds the link stale.
/// It also waits for credit before an order, and for history to show the seizure before reading it.
const PATIENT_USER: &str = r#"
trap 'jobs -pr | xargs -r kill 2>/dev/null || true' EXIT
shows() {
    for _ in $(seq 120); do
        command tidewater "${@:2}" | grep -E "$1" >&2 && return
        sleep 0.5
    done
    return 1
}
tidewater() {
    case $1 in
        relay) exec tidewater "$@" ;;
        order) shows ' backing .* -$' collateral ;;
        statement) shows ,seizure, statement; shows ' seizure ' proof list "$LIEN" ;;
    esac
    for _ in $(seq 120); do
        command tidewater "$@" 2>refusal && return
        cat refusal >&2
        grep -qE '^error \[(link_stale|prices_stale|renewal_unproven|pool_short|unhealthy)\]' refusal || return 1
        if grep -qE '^error \[(link_stale|prices_stale|renewal_unproven)\]' refusal; then
            echo >>stale-retries
            [ "$(wc -l <stale-retries)" -le 120 ] || return 1
        fi
        sleep 0.5
    done
    return 1
}
"#;

/// What the script prints.
async fn run_patiently(shell: &Shell, script: &str) -> String {
    let script = [PATIENT_USER, script].concat();
    let output =
        shell.program("bash").args(["-euxo", "pipefail", "-c", &script]).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn operate(site: &cluster::Site, operation: wire::Operation) {
    let client = client::Client::new(host::Host::real(), site.deployment().clone());
    let operators = site.operators(VENUE).unwrap();
    let signed = client.venue().sign_operation(&operators, operation).await.unwrap();
    client.venue().submit(signed).await.unwrap().outcome.unwrap();
}

fn send(id: i32, signal: Signal) {
    kill_process(Pid::from_raw(id).unwrap(), signal).unwrap();
}

/// `None` once the process has ended.
fn command_line(id: i32) -> Option<String> {
    fs::read_to_string(format!("/proc/{id}/cmdline")).ok().filter(|line| !line.is_empty())
}

#[tokio::test]
async fn every_command_of_the_tutorial_runs() {
    let (_turn, shell) = (turn().await, Shell::new());
    let tutorial = include_str!("../../../../docs/tutorial.md");
    let mut blocks =
        tutorial.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    assert_eq!(blocks.next(), Some("tidewater up\n"));
    let up = Up::start(&shell, "").await;
    let printed = run_patiently(&shell, &blocks.collect::<String>()).await;
    let account = shell.json("account").await["account"].take();
    assert_eq!(
        (&account["positions"], &account["claims"]),
        (&json!([]), &json!([])),
        "the trader has left"
    );
    for expected in [
        "1500 SALT is on its way",
        ",payout,",
        ",seizure,",
        "Proven: seizure",
        "You now owe $",
        "Renewed 1 lien",
        "The account was in breach, and",
        ",closing,",
    ] {
        assert!(printed.contains(expected), "no {expected:?} in:\n{printed}");
    }
    assert_eq!(shell.text("set-price ETH 100").await, "ETH is at $100.", "however large the step");
    shell.fails("set-price DOGE 1", 2, "unknown_market").await;
    assert_eq!(up.end(Signal::INT).await, Some(0));
}

#[tokio::test]
async fn a_folder_is_reused_and_no_process_outlives_up_however_it_ends() {
    let (_turn, shell) = (turn().await, Shell::new());
    let first = Up::start(&shell, "--ledgers 1").await;
    shell.fails("up", 1, "folder_in_use").await;
    for line in ["keys new", "faucet SALT 10000", "lock SALT 9000", "order buy BTC 0.1"] {
        run_patiently(&shell, &format!("tidewater {line}")).await;
    }
    let state = async || {
        let (account, held) = (shell.json("account").await, shell.json("collateral").await);
        let position = &account["account"]["positions"][0];
        json!([position["size"], position["cost"], held["free"], held["liens"][0]["lien"]])
    };
    let (before, announced) = (state().await, first.1.clone());
    assert_eq!(before[0], "0.1");
    send(first.children()[0], Signal::STOP);
    assert_eq!(first.end(Signal::KILL).await, None);
    shell.fails("up --ledgers 2", 2, "bad_config").await;

    let second = Up::start(&shell, "").await;
    assert_eq!((state().await, &second.1["deployment"]), (before, &announced["deployment"]));
    let (children, victim) = (second.children().len(), second.children()[0]);
    send(victim, Signal::KILL);
    becomes((children, false), async || {
        (second.children().len(), second.children().contains(&victim))
    })
    .await;
    let log = shell.path().join("tidewater-data/logs/relay-0.log");
    fs::write(&log, vec![b'\n'; 5 << 20]).unwrap();
    let mebibytes = |path: &Path| path.metadata().map_or(0, |it| it.len() >> 20);
    becomes([0, 5], async || [mebibytes(&log), mebibytes(&log.with_extension("log.1"))]).await;
    assert_eq!(second.end(Signal::TERM).await, Some(0));
}

#[tokio::test]
async fn two_clusters_run_side_by_side() {
    let (_turn, shells) = (turn().await, [Shell::new(), Shell::new()]);
    let options = "--ledgers 1 --relays 1 --no-maker";
    let (one, other) = tokio::join!(Up::start(&shells[0], options), Up::start(&shells[1], options));
    let account = shells[0].json("keys new").await["key"].as_str().unwrap().to_owned();
    shells[0].text("faucet SALT 5").await;
    assert_eq!(shells[0].json("collateral").await["free"], json!([{ "asset": 0, "free": "5" }]));
    assert_eq!(shells[1].json(&format!("collateral {account}")).await["free"], json!([]));
    assert_eq!((one.end(Signal::INT).await, other.end(Signal::INT).await), (Some(0), Some(0)));
}

#[tokio::test]
async fn up_refuses_a_taken_port_a_bad_file_and_a_folder_that_is_not_its_own() {
    let (_turn, shell) = (turn().await, Shell::new());
    shell.fails("up --ledgers 0", 2, "bad_config").await;
    shell.fails("up --seizure-window 1ms", 2, "bad_config").await;
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    shell
        .fails(&format!("up --ledgers 1 --http {}", taken.local_addr().unwrap()), 1, "port_in_use")
        .await;

    let file = shell.path().join("tidewater-data/deployment.toml");
    let address =
        cluster::read_deployment(&file).unwrap().ledgers[1].replicas[3].peer_address.clone();
    let _taken = TcpListener::bind(&address).unwrap();
    assert!(shell.fails("up", 1, "port_in_use").await.contains(&address));
    fs::write(&file, "id = 7").unwrap();
    shell.fails("up", 2, "bad_config").await;

    fs::remove_file(&file).unwrap();
    shell.fails("up", 1, "folder_not_empty").await;
    assert!(Path::exists(&shell.path().join("tidewater-data/keys/issuer-SALT.key")));
}

#[tokio::test]
async fn with_other_reporters_up_runs_no_oracle_and_the_toys_say_why_they_fail() {
    let (_turn, shell) = (turn().await, Shell::new());
    let first = Up::start(&shell, "--ledgers 1 --no-maker").await;
    let (site, count) = (
        cluster::Site::open(&shell.path().join("tidewater-data")).unwrap(),
        first.children().len(),
    );
    let reporters = vec![wire::SecretKey::from_phrase("reporter").public()];
    let terms = wire::VenueTerms { reporters, ..site.deployment().venue.clone() };
    operate(&site, wire::Operation::SetTerms { terms }).await;
    becomes(count - 1, async || first.children().len()).await;
    let why = shell.fails("set-price BTC 1", 1, "not_allowed").await;
    assert!(why.starts_with("operators have replaced this cluster's own reporters"), "{why}");
    assert_eq!(first.end(Signal::INT).await, Some(0));

    let second = Up::start(&shell, "--no-maker").await;
    assert_eq!(second.children().len(), count - 1);
    fs::remove_file(shell.path().join("tidewater-data/keys/issuer-SALT.key")).unwrap();
    shell.text("keys new").await;
    let why = shell.fails("faucet SALT 1", 1, "no_issuer").await;
    assert!(why.ends_with("use `tidewater mint` with that key"), "{why}");
    assert_eq!(second.end(Signal::INT).await, Some(0));
}

#[tokio::test]
async fn up_starts_with_a_frozen_link_so_that_it_can_be_repaired() {
    let (_turn, shell) = (turn().await, Shell::new());
    let first = Up::start(&shell, "--ledgers 1 --no-maker").await;
    let site = cluster::Site::open(&shell.path().join("tidewater-data")).unwrap();
    operate(&site, wire::Operation::SuspendLink { peer: SALTMARSH }).await;
    assert_eq!(first.end(Signal::INT).await, Some(0));

    let second = Up::start(&shell, "--no-maker").await;
    let evidence = shell.text("operator evidence saltmarsh").await;
    assert!(evidence.starts_with("tidewater froze the link, because its operators"), "{evidence}");
    assert_eq!(second.end(Signal::INT).await, Some(0));
}
