//! Bad input gets an error with a stable code, changes nothing, and stops no replica.

use std::fs;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use wire::stream::{Call, Request, VERSION};
use wire::*;

use crate::harness::*;
use crate::shell::Shell;

fn frame(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

#[tokio::test]
async fn malformed_bytes_cost_only_their_own_connection() {
    let rig = Rig::start().await;
    let deployment = rig.site().deployment();
    let hello = Request::Hello { version: VERSION, deployment: deployment.id, ledger: VENUE };
    let hello = frame(&encode(&Call { id: 0, request: hello }));
    let inputs = [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        frame(b""),
        [&hello[..], &frame(&[0xff; 200])].concat(),
        [&hello[..], &u32::MAX.to_le_bytes()].concat(),
        hello[..hello.len() - 1].to_vec(),
    ];
    for replica in &deployment.ledgers[0].replicas {
        for input in &inputs {
            let mut socket = TcpStream::connect(&replica.client_address).await.unwrap();
            socket.write_all(input).await.unwrap();
            _ = socket.shutdown().await;
            _ = socket.read_to_end(&mut vec![]).await;
        }
    }
    let (alice, _) = rig.margined("alice", 1_000).await;
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    rig.finish().await;
}

#[tokio::test]
async fn bad_commands_are_refused_by_name_and_change_nothing() {
    let rig = Rig::start().await;
    let (alice, lien) = rig.margined("alice", 1_000).await;
    let (saltmarsh, key) = (rig.ledger(SALTMARSH), SecretKey::from_phrase("alice"));
    let before = (alice.account().await.unwrap(), alice.holdings(SALTMARSH).await.unwrap());

    let release = saltmarsh.sign(&key, Action::Release { lien, amount: None }).await.unwrap();
    let altered = |change: fn(&mut Command)| {
        let mut command = release.command.clone();
        change(&mut command);
        command.sign(&key)
    };
    for (signed, code) in [
        (release.command.clone().sign(&SecretKey::from_phrase("mallory")), "bad_signature"),
        (altered(|it| it.deployment = DeploymentId([0; 16])), "wrong_deployment"),
        (altered(|it| it.ledger = VENUE), "wrong_ledger"),
    ] {
        let outcome = async { Ok::<_, client::Error>(saltmarsh.submit(signed).await?.outcome?) };
        assert_eq!(outcome.await.unwrap_err().code(), code);
    }
    // No refusal, since it comes within range in time. But the ledger must have said why.
    let early = saltmarsh.submit(altered(|it| it.deadline = Stamp(u64::MAX))).await;
    let Err(client::Error::Unknown { cause, .. }) = early else { panic!("{early:?}") };
    assert_eq!(cause, Refusal::DeadlineTooFar { limit: SAVED_DEADLINE_MAX }.to_string());

    let order = |order| alice.place(order);
    let huge = Amount(u64::MAX);
    let issuer = rig.client.trader(rig.site().issuer("SALT").unwrap());
    let codes = [
        order(NewOrder { market: MarketId(99), ..limit(Side::Buy, 1, 99) }).await.unwrap_err(),
        order(NewOrder { size: Size(i64::MAX), ..limit(Side::Buy, 1, 99) }).await.unwrap_err(),
        issuer.mint(SALT, alice.key(), huge).await.unwrap_err(),
        alice.mint(SALT, alice.key(), Amount::whole(1)).await.unwrap_err(),
        alice.lock(SALT, Amount::whole(1), DAY).await.unwrap_err(),
        alice.extend(lien, Span(u64::MAX)).await.unwrap_err(),
        alice.trade(vec![Instruction::CancelAll { market: None }; 101]).await.unwrap_err(),
    ];
    assert_eq!(
        codes.map(|error| error.code()),
        [
            "unknown_market",
            "out_of_range",
            "out_of_range",
            "not_allowed",
            "funds_short",
            "life_too_long",
            "past_limit"
        ]
    );
    assert_eq!((alice.account().await.unwrap(), alice.holdings(SALTMARSH).await.unwrap()), before);
    rig.finish().await;
}

#[tokio::test]
async fn the_command_line_names_what_is_wrong() {
    let rig = Rig::start().await;
    let shell = &rig.shell;
    shell.fails("account", 2, "no_key").await;
    shell.text("keys new").await;
    shell.fails("keys new", 2, "key_exists").await;
    let unknown = shell.fails("order buy DOGE 1", 2, "unknown_market").await;
    assert_eq!(unknown, "there is no market \"DOGE\"; choose from BTC, ETH, SOL");
    shell.fails("lock GOLD 1", 2, "unknown_asset").await;
    shell.fails("lock SALT 1", 1, "funds_short").await;
    shell.fails("lock SALT 99999999999999999999", 2, "usage").await;
    shell.fails("lock SALT 1,000", 2, "usage").await;
    shell.fails("lock SALT 1 --life soon", 2, "usage").await;
    shell.fails("release 9-1 --at-home", 1, "unknown_ledger").await;
    shell.fails("relay --ledger nowhere", 2, "unknown_ledger").await;
    shell.fails("oracle --key trader.key", 2, "usage").await;
    shell.fails("oracle --key trader.key --walk", 2, "not_allowed").await;

    let (keys, data) = (rig.site().replica_keys(VENUE, ReplicaId(0)).0, shell.path().join("data"));
    let twin = format!(
        "replica --ledger tidewater --replica 0 --keys {} --data {}",
        keys.display(),
        data.display()
    );
    shell.fails(&twin, 1, "port_in_use").await;
    rig.finish().await;
}

#[tokio::test]
async fn a_bad_deployment_file_is_refused_with_its_cause() {
    let shell = Shell::new();
    shell.fails("status", 2, "no_deployment").await;
    let good = fixtures::deployment(1).to_toml();
    for (text, cause) in [
        (good.replace("pace =", "pase ="), "unknown field `pase`"),
        (good.replace("\"100ms\"", "\"quick\""), "\"quick\" is not a duration"),
        (good.replace("ledger1-0:2", "nowhere"), "\"nowhere\" is not host:port"),
        (good.replace("\"0.02\"", "\"1.5\""), "the haircut must be from 0 to 1"),
        (String::new(), "missing field `id`"),
    ] {
        fs::write(shell.path().join("bad.toml"), text).unwrap();
        let message = shell.fails("status --deployment bad.toml", 2, "bad_config").await;
        assert!(message.starts_with("bad.toml: ") && message.contains(cause), "{message}");
    }
    let from_windows = format!("\u{feff}{}", good.replace('\n', "\r\n"));
    fs::write(shell.path().join("good.toml"), from_windows).unwrap();
    assert_eq!(cluster::read_deployment(&shell.path().join("good.toml")).unwrap().to_toml(), good);
}

#[tokio::test]
async fn an_exchanges_bars_load_with_the_option_that_the_message_names() {
    let shell = Shell::new();
    let bars = "1760128200000,116000.00000000,117000.00000000,115000.00000000,116955.00000000,5.1\n\
                1760128260000,116955.00000000,116955.00000000,116800.00000000,116896.50000000,2.4\n";
    std::fs::write(shell.path().join("bars.csv"), bars).unwrap();
    let check = "oracle --replay bars.csv --check";
    assert!(shell.fails(check, 2, "bad_price_file").await.contains("--market NAME"));
    let rows = shell.text(&format!("{check} --market btc")).await;
    assert_eq!(rows, "0s           BTC=116955\n1m           BTC=116896.5");
}
