//! Tokens through a vault by its manual, while signers and replicas are killed and the ledger is restored.

#[path = "../../../../access/vault/tests/vault/anvil.rs"]
mod anvil;

use std::process::Stdio;
use std::time::Duration;

use chain::abi::TestToken::setBalanceCall;
use chain::abi::Token::balanceOfCall;
use chain::{Address, Bytes, Call, GWEI, Node, Sender, Simulated, U256, Wallet};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::process::Child;

use self::anvil::Anvil;
use super::disasters::{Repairing, back_up, destroy_disks, restore_with};
use super::*;
use crate::gateway::web::scrape;
use crate::up::Up;

fn manual(heading: &str) -> Section {
    Section::of(include_str!("../../../../../docs/vault.md"), heading)
}

fn connect(url: &str) -> Node {
    let (agent, url) = api::private_url("a node", url).unwrap();
    Node::http(agent, url)
}

/// Asks from another thread, since this one may have to answer.
async fn ask<T: Send + 'static>(
    node: &Node,
    work: impl FnOnce(&Node) -> chain::Result<T> + Send + 'static,
) -> T {
    let node = node.clone();
    tokio::task::spawn_blocking(move || work(&node)).await.unwrap().unwrap()
}

async fn steer(node: &Node, method: &'static str, params: Value) {
    ask(node, move |node| node.ask::<Value>(method, params)).await;
}

/// In whole tokens.
async fn balance(node: &Node, token: Address, owner: Address) -> U256 {
    let read = move |node: &Node| node.read(token, balanceOfCall { owner }, &node.latest()?);
    ask(node, read).await / U256::from(10).pow(U256::from(18))
}

/// Makes its key file, and gives it ether.
async fn new_wallet(shell: &Shell, node: &Node, name: &str) -> Wallet {
    let key = cluster::keys::create(&shell.path().join(format!("{name}.key"))).unwrap();
    let wallet = Wallet::from_secret(key.seed()).unwrap();
    steer(node, "anvil_setBalance", json!([wallet.address(), U256::from(GWEI * GWEI * 100)])).await;
    wallet
}

struct Servers<'a> {
    shell: &'a Shell,
    variables: Variables,
}

impl Servers<'_> {
    /// Each signer has a folder of its own.
    fn start(&self, block: &str, folder: &str, seat: usize) -> Child {
        let variables = [&self.variables[..], &[("SEAT", seat.to_string())]].concat();
        let mut command = script(self.shell, block, &variables);
        command.current_dir(self.shell.path().join(folder)).stdout(Stdio::null()).spawn().unwrap()
    }
}

#[tokio::test]
async fn tokens_go_in_and_out_once_through_kills_and_a_restore() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(Simulated::new().serve(listener));
    follow_the_manual(&url, Simulated::token_bytecode(), "unused".as_ref()).await;
}

#[tokio::test]
#[ignore = "skipped without anvil: run scripts/anvil/install, and pass --ignored"]
async fn tokens_go_in_and_out_once_on_anvil() {
    let anvil = Anvil::start();
    follow_the_manual(&anvil.url, anvil::token_bytecode(), &anvil::installed("node_modules")).await;
}

async fn follow_the_manual(url: &str, bytecode: Bytes, modules: &Path) {
    let rig = Rig::steady(|plan| {
        plan.markets.iter_mut().for_each(|it| (it.maker_fee, it.taker_fee) = Default::default())
    })
    .await;
    let (shell, node) = (&rig.shell, connect(url));
    let mut wallets = vec![];
    for name in ["founder", "wallet", "carrier", "guardian", "operators"] {
        wallets.push(new_wallet(shell, &node, name).await);
    }
    let (founder, own) = (wallets[0].clone(), wallets[1].address());
    let token = ask(&node, move |node| {
        let sender = Sender::new(node.clone(), founder, node.chain_id()?, 100 * GWEI);
        let token =
            sender.deploy(&[&bytecode[..], &U256::from(18).to_be_bytes::<32>()].concat().into())?.0;
        let balance = U256::from(5_000 * GWEI * GWEI);
        sender.run(&Call::new(token, &setBalanceCall { owner: own, balance })).map(|_| token)
    })
    .await;

    let mut setup = manual("Set up a vault");
    let (make_keys, mut keys, mut addresses) = (setup.next(), vec![], vec![]);
    for seat in 0..5 {
        let printed = run(shell, &format!("mkdir {seat}; cd {seat}\n{make_keys}"), &[]).await;
        let key = cluster::keys::read(&shell.path().join(format!("{seat}/signer.key"))).unwrap();
        keys.push(key.public().to_string());
        addresses.push(printed.lines().last().unwrap().to_owned());
    }
    shell.text("keys new").await;
    let loser = rig.client.trader(cluster::keys::read(&shell.path().join("trader.key")).unwrap());
    let [winner, treasury] =
        ["winner", "treasury"].map(|it| rig.client.trader(SecretKey::from_phrase(it)));
    let variables = vec![
        ("TIDEWATER_NODE", url.to_owned()),
        ("TIDEWATER_VAULT", text(&shell.path().join("vault.toml"))),
        ("NODE_MODULES", text(modules)),
        ("TOKEN", token.to_string()),
        ("SIGNER_ADDRESSES", addresses.join(",")),
        ("SIGNER_KEYS", keys.join(",")),
        ("GUARDIAN", wallets[3].address().to_string()),
        ("OPERATORS", wallets[4].address().to_string()),
        ("TREASURY", treasury.key().to_string()),
        ("WINDOW", "3".to_owned()),
        ("ADDRESS", own.to_string()),
        ("BLOCK", "1000000".to_owned()),
    ];
    run(shell, setup.next(), &variables).await;
    enact(&rig, SALTMARSH, setup.next(), &variables).await;

    let (mut section, servers) =
        (manual("Run its servers"), Servers { shell, variables: variables.clone() });
    let sign = section.next();
    let start = |seat: usize| servers.start(sign, &seat.to_string(), seat);
    let mut signers = Vec::from_iter((0..5).map(start));
    let _others = [section.next(), section.next()].map(|block| servers.start(block, ".", 0));
    let miner = node.clone();
    tokio::spawn(async move {
        loop {
            steer(&miner, "anvil_mine", json!([2])).await;
            tokio::time::sleep(Duration::from_millis(400)).await;
        }
    });
    let gate = async || rig.ledger(SALTMARSH).gate().await.ok().and_then(|it| it.value);
    let with_node = |line: &str| format!("{line} --node {url}");
    shell.fails(&with_node("deposit SALT 5 --wallet wallet.key"), 1, "not_ready").await;
    steer(&node, "evm_increaseTime", json!([5 * 86_400])).await;
    becomes(true, async || gate().await.is_some_and(|it| it.progress.cursor > 0)).await;
    shell.fails(&with_node("deposit SALT 5001 --wallet wallet.key"), 2, "invalid").await;
    shell.fails("withdraw SALT 5 --to 0x1234", 2, "invalid").await;

    let for_winner = format!("deposit SALT 2000 --wallet wallet.key --account {}", winner.key());
    shell.text(&with_node(&for_winner)).await;
    run(shell, manual("Deposit and withdraw").next(), &variables).await;
    let requests = async || {
        let shown = shell.run(&with_node("vault show --json")).await.stdout;
        serde_json::from_slice::<Value>(&shown).unwrap()["requests"].as_array().unwrap().len()
    };
    becomes(1, requests).await;
    assert_eq!(balance(&node, token, own).await, 2_000);
    steer(&node, "evm_increaseTime", json!([86_400])).await;
    becomes(U256::from(2_250), || balance(&node, token, own)).await;

    // What is seized from the loser reaches the winner's wallet.
    winner.lock(SALT, Amount::whole(2_000), DAY).await.unwrap();
    becomes([600, 2_000].map(Amount::whole), async || {
        [claimed(&loser).await, claimed(&winner).await]
    })
    .await;
    rig.report_is_read().await;
    trade(&loser, &winner, limit(Side::Buy, 20, 100)).await;
    trade(&loser, &winner, limit(Side::Sell, 20, 97)).await;
    let lien = loser.account().await.unwrap().claims[0].lien;
    persist(|| loser.release(lien, None)).await.unwrap();
    becomes(true, async || winner.payout(SALT, Usd::whole(60), Rate::ZERO).await.is_ok()).await;
    becomes([688, 60].map(Amount::whole), async || [free(&loser).await, free(&winner).await]).await;
    let payee = Address::repeat_byte(7);
    winner.redeem(SALT, Amount::whole(58), &payee.to_string(), Amount::whole(2)).await.unwrap();
    let accept = format!("{} --accept", sign.trim_end());
    let refused = servers.start(&accept, "0", 0).wait().await.unwrap();
    assert_eq!(refused.code(), Some(2), "the running signer would undo it");
    let leader = rig.leader_first(SALTMARSH).await[0];
    rig.cluster.kill(leader);
    (signers[1], signers[3]) = (start(1), start(3));
    rig.cluster.start(leader).unwrap();
    becomes(U256::from(58), || balance(&node, token, payee)).await;

    let host = super::founding::unused_host();
    let spares = [0, 1, 2, 3, 4].map(|seat| format!("{host}:{}", 7_200 + 10 * seat)).join(" ");
    shell
        .text(&format!("operator plan-rehearsal --ledger saltmarsh --out copy.toml {spares}"))
        .await;
    for server in ["signer --replica 0 --key 0/signer.key", "carrier", "guardian"] {
        let words = with_node(&format!("{server} --wallet guardian.key --deployment copy.toml"));
        assert!(shell.fails(&words, 2, "bad_config").await.contains("rehearsal"));
    }

    back_up(&rig, SALTMARSH).await;
    shell.text(&with_node("deposit SALT 30 --wallet wallet.key --wait")).await;

    // Two signers now wait for a standby, which is not running yet.
    let (standby, metrics) = (format!("{host}:7102"), format!("{host}:7122"));
    let waiting = format!("{} --standby {standby}", sign.trim_end());
    signers[0] = servers.start(&format!("{waiting} --metrics {metrics}"), "0", 0);
    signers[2] = servers.start(&waiting, "2", 2);
    becomes(true, async || TcpStream::connect(&metrics).await.is_ok()).await;
    shell.text(&format!("withdraw SALT 100 --to {own}")).await;
    becomes(Some(1.0), || scrape(&metrics, "vault_problem{code=\"not_ready\"}")).await;
    let signatures =
        async || gate().await.map(|it| it.slots.last().map(|it| it.endorsements.len()));
    becomes(Some(Some(3)), signatures).await;
    let copy = format!("standby --ledger saltmarsh --data standby --metrics {standby}");
    let _standby = shell.command(&copy).spawn().unwrap();
    becomes(U256::from(2_320), || balance(&node, token, own)).await;
    destroy_disks(&rig, SALTMARSH);
    restore_with(&rig, SALTMARSH, "--accept-debts 1").await;
    let phase = async || gate().await.map(|it| it.progress.phase);
    becomes(Some(GatePhase::Unconfirmed), phase).await;
    let confirm = Section::of(include_str!("../../../../../docs/gate.md"), "Recover a gate").next();
    enact(&rig, SALTMARSH, confirm, &[]).await;
    becomes(Some(GatePhase::Recovered), phase).await;
    Repairing::begin(&rig, 0).await.end(&rig).await;
    // The restore undid the last withdrawal's fee.
    assert_eq!([free(&loser).await, free(&treasury).await], [618, 4].map(Amount::whole));
    assert_eq!(balance(&node, token, own).await, 2_320);

    rig.link_becomes_fresh(true).await;
    let check = manual("Check a vault").next();
    becomes(Ok(()), async || attempt(shell, check, &variables).await.map(drop)).await;
    let held =
        shell.json(&with_node("backing --vault vault.toml")).await["vaults"][0]["assets"][0].take();
    assert_eq!([&held["owed"], &held["held"]], ["2622"; 2]);
    let unchanged = run(shell, manual("Change a vault").next(), &variables).await;
    assert_eq!(unchanged, "The reserve is as the file says.\n");
    let mut theft = manual("If keys are stolen or lost");
    assert!(run(shell, theft.next(), &variables).await.starts_with("To stop the float, call 0x"));
    assert!(run(shell, theft.next(), &variables).await.contains("as a payer, call 0x"));
    shell.text(&with_node("vault stop --wallet operators.key")).await;
    shell.fails(&with_node("vault show"), 1, "vault_unsound").await;

    let (founder, reserve) =
        (wallets[0].clone(), fs::read_to_string(shell.path().join("vault.toml")).unwrap());
    let burn = setBalanceCall {
        owner: ::vault::Vault::from_toml(&reserve).unwrap().reserve,
        balance: U256::ZERO,
    };
    ask(&node, move |node| {
        Sender::new(node.clone(), founder, node.chain_id()?, 100 * GWEI)
            .run(&Call::new(token, &burn))
    })
    .await;
    let status = async || shell.run(&with_node("backing --vault vault.toml")).await.status.code();
    becomes(Some(3), status).await;
    // The signers have reported it, so no node is needed.
    let shown = shell.run("backing").await;
    assert!(shown.stdout.starts_with(b"NOT BACKED") && shown.status.code() == Some(3), "{shown:?}");
    rig.finish().await;
}

#[tokio::test]
async fn a_local_cluster_keeps_its_vault_and_its_chain_over_a_crash() {
    let (_turn, shell) = (turn().await, Shell::new());
    let up = Up::start(&shell, "--ledgers 1 --no-oracle --vault SALT").await;
    let place = |up: &Up| {
        ["file", "node", "wallet"].map(|it| up.1["vault"][it].as_str().unwrap().to_owned())
    };
    let [file, url, wallet] = place(&up);
    shell.text("keys new").await;
    shell
        .text(&format!("deposit SALT 70 --wallet {wallet} --vault {file} --node {url} --wait"))
        .await;
    let payee = Address::repeat_byte(7);
    shell.text(&format!("withdraw SALT 70 --to {payee}")).await;
    up.end(Signal::KILL).await;

    let up = Up::start(&shell, "--no-oracle").await;
    let (node, file) = (connect(&place(&up)[1]), fs::read_to_string(file).unwrap());
    let token = ::vault::Vault::from_toml(&file).unwrap().tokens[0].address;
    becomes(U256::from(70), || balance(&node, token, payee)).await;
    assert_eq!(up.end(Signal::TERM).await, Some(0));
}

#[tokio::test]
async fn a_float_that_is_left_half_made_exits_with_4() {
    let (listener, shell) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), Shell::new());
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(Simulated::new().serve(listener));
    let file = include_str!("../../../../checks/fuzzing/src/vault.toml");
    let file = ::vault::Vault::from_toml(file).unwrap();
    let file =
        ::vault::Vault { chain_id: Simulated::CHAIN_ID, start: 0, later_floats: vec![], ..file };
    fs::write(shell.path().join("vault.toml"), file.to_toml()).unwrap();
    new_wallet(&shell, &connect(&url), "founder").await;
    // Its own transactions take the chain past that block.
    let done =
        shell.run(&format!("vault new-float --since 2 --wallet founder.key --node {url}")).await;
    assert_eq!(done.status.code(), Some(4), "{done:?}");
}
