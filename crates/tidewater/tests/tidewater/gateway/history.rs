//! Statements and receipts, from a gateway's history.

use cluster::Process;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// Alice buys 10 at 100 and sells them at 96, which with fees leaves her owing 40.882.
pub async fn lose(rig: &Rig) -> (client::Trader, LienId) {
    let (maker, (alice, lien)) =
        (rig.margined("maker", 100_000).await.0, rig.margined("alice", 1_000).await);
    trade(&alice, &maker, limit(Side::Buy, 10, 100)).await;
    rig.cluster.kill(GATEWAY);
    trade(&alice, &maker, limit(Side::Sell, 10, 96)).await;
    start_gateway(rig).await;
    (alice, lien)
}

/// The kind, change and total of each line.
async fn statement(rig: &Rig, account: Key) -> Vec<String> {
    let csv = rig.shell.text(&format!("statement {account}")).await;
    let line = |line: &str| {
        let cells: Vec<_> = line.split(',').collect();
        [cells[2], cells[9], cells[10]].join(",")
    };
    csv.lines().skip(1).map(line).collect()
}

#[tokio::test]
async fn a_statement_adds_up_across_a_crash_of_the_gateway() {
    let (rig, web) = open().await;
    let (alice, lien) = lose(&rig).await;
    let fills = ["fill,-0.45,-0.45", "fill,-40.432,-40.882"];
    assert_eq!(
        statement(&rig, alice.key()).await,
        [&fills[..], &["cash,,-40.882", "balance,,-40.882"]].concat()
    );

    persist(|| alice.release(lien, None)).await.unwrap();
    assert_eq!(
        statement(&rig, alice.key()).await,
        [&fills[..], &["seizure,40.882,0", "cash,,0", "balance,,0"]].concat()
    );

    let route = format!("/v1/accounts/{}/history?kind=fill&limit=1", alice.key());
    let first = web.peek(&route).await;
    let second = web.peek(&format!("{route}&before={}", first["next"])).await;
    let prices = [&first, &second].map(|page| each(&page["items"], "/event/fill/price"));
    assert_eq!(
        json!([prices, second["next"], each(&first["coverage"], "/gaps")]),
        json!([[["96"], ["100"]], null, [[], []]])
    );
    rig.finish().await;
}

#[tokio::test]
async fn a_statement_that_a_proxy_cuts_short_does_not_pass_for_a_whole_one() {
    let (rig, web) = open().await;
    let (maker, alice) =
        (rig.margined("maker", 100_000).await.0, rig.margined("alice", 100_000).await.0);
    for _ in 0..24 {
        place_many(&maker, limit(Side::Sell, 1, 100), 64).await;
        persist(|| alice.place(limit(Side::Buy, 64, 100))).await.unwrap();
    }
    let ask = async |header: &str| {
        let (mut socket, mut answer) =
            (TcpStream::connect(&web.address).await.unwrap(), String::new());
        let (key, host) = (alice.key(), &web.address);
        let request =
            format!("GET /v1/accounts/{key}/statement HTTP/1.0\r\nhost: {host}\r\n{header}\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.read_to_string(&mut answer).await.unwrap();
        answer
    };
    let plain = ask("").await;
    let (head, body) = plain.split_once("\r\n\r\n").unwrap();
    assert!(body.len() > 64 << 10, "a short statement is sent whole");
    assert!(head.contains(&format!("content-length: {}", body.len())), "{head}");
    let mistyped = ask("tidewater-end-mark: yes\r\n").await;
    assert!(mistyped.contains(" 400 ") && mistyped.contains("true or false"), "{mistyped}");

    // This proxy ends the answer by closing, after a whole line.
    let marked = ask("tidewater-end-mark: true\r\n").await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let command = format!("statement {} --api http://{}", alice.key(), proxy.local_addr().unwrap());
    let pass_on = async |answer: &str| {
        let mut socket = proxy.accept().await.unwrap().0;
        assert!(socket.read(&mut [0; 4_096]).await.unwrap() > 0);
        socket.write_all(answer.as_bytes()).await.unwrap();
    };
    let (whole, ()) = tokio::join!(rig.shell.text(&command), pass_on(&marked));
    assert_eq!(whole.lines().count(), body.lines().count());
    let cut = marked.strip_suffix("#end\n").unwrap();
    tokio::join!(rig.shell.fails(&command, 1, "incomplete"), pass_on(cut));
    rig.finish().await;
}

#[tokio::test]
async fn orders_that_never_trade_add_nothing_to_the_history() {
    let (rig, web) = open().await;
    let (alice, _) = rig.margined("alice", 1_000).await;
    persist(|| alice.place(limit(Side::Buy, 1, 99))).await.unwrap();
    assert_eq!(alice.cancel_all(None).await.unwrap(), 1);
    statement(&rig, alice.key()).await;
    let page = web.peek(&format!("/v1/accounts/{}/history", alice.key())).await;
    let kinds = each(&page["items"], "/kind");
    assert!(kinds.as_array().unwrap().iter().all(|kind| kind == "lien"), "{kinds}");
    rig.finish().await;
}

#[tokio::test]
async fn with_the_venue_down_a_statement_ends_at_the_cash() {
    let (rig, web) = open().await;
    let (alice, _) = lose(&rig).await;
    let mut lines = statement(&rig, alice.key()).await;
    assert_eq!(lines.pop().unwrap(), "balance,,-40.882");
    rig.cluster.kill_all(rig.leader_first(LedgerId::VENUE).await);
    assert_eq!(statement(&rig, alice.key()).await, lines);
    // Only the venue knows whether the gateway's file has every ledger.
    let collateral = format!("/v1/accounts/{}/collateral-statement", alice.key());
    assert_eq!(super::silence::reach(&web, &collateral).await, (200, true));
}

#[tokio::test]
async fn a_history_that_cannot_store_says_why_and_a_damaged_one_gives_no_statement() {
    let (rig, mut web) = open().await;
    let (alice, _) = lose(&rig).await;
    statement(&rig, alice.key()).await;
    let database =
        rusqlite::Connection::open(rig.site().data(GATEWAY).join("history.sqlite")).unwrap();
    database.execute("UPDATE entries SET stamp = stamp + 1 WHERE kind = 0", []).unwrap();
    rig.shell.fails(&format!("statement {}", alice.key()), 1, "history_damaged").await;
    assert_eq!(web.metric("history_damaged_total").await, 1.0);

    let full =
        "CREATE TRIGGER no_room BEFORE INSERT ON ledgers BEGIN SELECT RAISE(FAIL, 'full'); END";
    database.execute_batch(full).unwrap();
    let state = async || web.peek("/v1/status").await["history"][0]["state"].clone();
    becomes(json!("stuck"), state).await;
    assert_eq!(web.metric("history_stuck{ledger=\"tidewater\"}").await, 1.0);
    let status = web.get("/v1/status").await;
    assert_eq!(status["healthy"], false);
    assert_eq!(status["history"][0]["error"], "the history database failed: full");
    let entries = format!("/v1/accounts/{}/history?kind=cash", Key::FUND);
    assert_eq!(super::silence::reach(&web, &entries).await, (200, true));
    database.execute_batch("DROP TRIGGER no_room").unwrap();
    becomes(json!("current"), async || web.peek("/v1/status").await["history"][0]["state"].clone())
        .await;
    becomes((200, false), || super::silence::reach(&web, &entries)).await;
    rig.finish().await;
}

#[tokio::test]
async fn a_lock_a_seizure_and_a_drop_are_each_proven_offline() {
    let (rig, _) = open().await;
    let (alice, lien) = lose(&rig).await;
    persist(|| alice.release(lien, None)).await.unwrap();
    let list = async || rig.shell.json(&format!("proof list {lien}")).await;
    becomes(3, async || list().await.as_array().unwrap().len()).await;
    for receipt in list().await.as_array().unwrap() {
        let file = rig.shell.text(&format!("proof export {}", receipt["id"])).await;
        assert!(file.len() < 4_096, "a receipt is small");
        std::fs::write(rig.shell.path().join(receipt["message"]["type"].as_str().unwrap()), file)
            .unwrap();
    }
    let (folder, shell) = (rig.shell.path(), crate::shell::Shell::new());
    for name in ["locked", "seize", "drop"] {
        std::fs::copy(folder.join(name), shell.path().join(name)).unwrap();
    }
    std::fs::copy(rig.site().deployment_path(), shell.path().join("keys.toml")).unwrap();
    rig.finish().await;

    let verify = |name: &str| format!("proof verify {name} --deployment keys.toml");
    for (name, field, amount) in
        [("locked", "added", "1000"), ("seize", "amount", "40.882"), ("drop", "amount", "959.118")]
    {
        let proven = shell.json(&verify(name)).await;
        assert_eq!(proven["message"][field], amount);
        assert_eq!(proven["lane"], u8::from(name == "drop"));
        assert!(proven["position"].is_u64());
    }
    let honest: Value =
        serde_json::from_slice(&std::fs::read(shell.path().join("drop")).unwrap()).unwrap();
    let greedy = Message::Drop { lien, amount: Amount::whole(1_000) };
    let mut relabelled = honest.clone();
    relabelled["message"] = json!(greedy);
    let mut rewritten = relabelled.clone();
    rewritten["excerpt"]["message"] = json!(Payload::of(&greedy));
    let mut short = honest;
    short["excerpt"]["certificate"]["attestations"].as_array_mut().unwrap().pop();
    for (file, status, code) in [
        (relabelled, 1, "invalid"),
        (rewritten, 1, "bad_proof"),
        (short, 1, "bad_proof"),
        (json!({}), 2, "bad_proof_file"),
    ] {
        std::fs::write(shell.path().join("forged"), file.to_string()).unwrap();
        shell.fails(&verify("forged"), status, code).await;
    }
}

#[tokio::test]
async fn a_receipt_signed_by_new_keys_is_had_without_its_ledger_and_checked_from_the_founding_ones()
{
    let (rig, web) = open().await;
    let new_key = |seat: usize| {
        let folder = rig.site().replica_keys(SALTMARSH, ReplicaId(seat as u8));
        cluster::keys::create(&folder.0.join("link-1.key")).unwrap().public()
    };
    rig.operate(SALTMARSH, Operation::RotateKeys { keys: KeySet(std::array::from_fn(new_key)) })
        .await
        .unwrap();
    becomes(1, async || rig.link().await.peer_epoch).await;
    let (_, lien) = rig.margined("alice", 100).await;
    let locked_by = rig.ledger(SALTMARSH).overview().await.unwrap().at.number;
    let list = async || rig.shell.json(&format!("proof list {lien}")).await;
    becomes(true, async || list().await[0].is_object()).await;
    let stopped = rig.leader_first(SALTMARSH).await;
    let has_caught_up = async || {
        let stored = web.peek("/v1/status").await["history"][1]["through"].as_u64().unwrap();
        stored >= locked_by
    };
    becomes(true, has_caught_up).await;
    rig.cluster.kill_all(stopped.clone());
    let file = rig.shell.json(&format!("proof export {}", list().await[0]["id"])).await;
    stopped.into_iter().for_each(|replica| rig.cluster.start(replica).unwrap());
    assert_eq!(file["excerpt"]["certificate"]["checkpoint"]["epoch"], 1);
    std::fs::write(rig.shell.path().join("lock.json"), file.to_string()).unwrap();
    assert_eq!(rig.shell.json("proof verify lock.json").await["source"], "saltmarsh");
    rig.finish().await;
}

#[tokio::test]
async fn a_gateway_without_history_says_so() {
    let rig = Rig::start().await;
    rig.cluster.start(Process::Gateway(1)).unwrap();
    rig.cluster.ready().await.unwrap();
    let (api, account) = (rig.cluster.gateway(1).unwrap().http, Key::FUND);
    rig.shell.fails(&format!("statement {account} --api http://{api}"), 1, "history_off").await;
    rig.finish().await;
}
