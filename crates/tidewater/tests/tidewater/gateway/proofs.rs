//! Statements of backing and proven reads, through honest and lying gateways.

use std::sync::{Arc, Mutex};

use backing::Verdict;
use certified::{State, StateProof};
use client::{Client, Error, Options};
use host::Host;
use wire::stream::*;

use super::liar::{Liar, without_addresses};
use super::*;
use crate::shell::Shell;

const NOW: Stamp = Stamp(0);

/// The verdict of `tidewater backing` with these options, whatever its status.
async fn verdict(shell: &Shell, options: &str) -> Value {
    let output = shell.run(&format!("backing {options} --json")).await;
    serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()["verdict"].take()
}

/// Gives a ledger new link keys, and returns the old ones.
async fn rotate(rig: &Rig, ledger: LedgerId) -> Vec<SecretKey> {
    let folders = (0..KEYS as u8).map(|seat| rig.site().replica_keys(ledger, ReplicaId(seat)));
    let paths = Vec::from_iter(folders.map(|it| it.link_path()));
    let new = |seat: usize| cluster::keys::create(&paths[seat].with_file_name("link-next.key"));
    let keys = KeySet(std::array::from_fn(|seat| new(seat).unwrap().public()));
    rig.operate(ledger, Operation::RotateKeys { keys }).await.unwrap();
    paths.iter().map(|path| cluster::keys::read(path).unwrap()).collect()
}

#[tokio::test]
async fn a_full_statement_is_not_shared_once_a_ledger_has_new_keys() {
    let (rig, web) = open().await;
    let handovers = async || {
        let path = "/v1/backing/statement?form=full";
        let (_, file) = Web::open(&web.address).await.send("GET", path, "").await;
        Some(backing::Statement::from_bytes(&file).ok()?.venue.certified.lineage.handovers.len())
    };
    becomes(Some(0), handovers).await;
    rotate(&rig, VENUE).await;
    let state = async || rig.ledger(VENUE).state_proof(NOW, Selection::None).await;
    becomes(Ok(1), async || state().await.map(|it| it.certified.lineage.handovers.len())).await;
    // If the gateway's every check of the keys times out, these outlast the statement's 20 s.
    for _ in 0..12 {
        if handovers().await != Some(0) {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(1_200)).await;
    }
    panic!("it still shares the statement that the retired keys signed");
}

#[tokio::test]
async fn a_statement_is_made_saved_and_verified_with_no_cluster() {
    let (rig, mut web) = open().await;
    let ((alice, _), (bob, _)) =
        (rig.margined("alice", 1_000).await, rig.margined("bob", 1_000).await);
    trade(&alice, &bob, limit(Side::Buy, 10, 100)).await;
    let (shell, own) = (&rig.shell, format!("--account {}", alice.key()));
    let through = format!("--full --gateway {}", rig.cluster.gateway(0).unwrap().stream);
    let proven = async || shell.run("backing --json").await.stdout;
    let locked = |it: Vec<u8>| {
        serde_json::from_slice::<Value>(&it).unwrap_or_default()["assets"][0]["backed"].take()
    };
    becomes(json!("2000"), async || locked(proven().await)).await;
    for options in ["--full", &own, &through] {
        becomes(json!("backed"), || verdict(shell, options)).await;
    }

    // A dark link and a rotation on each ledger make no false alarm.
    rig.cluster.kill(RELAY);
    rig.funded("alice", 5).await.lock(SALT, Amount::whole(5), DAY).await.unwrap();
    for ledger in [VENUE, SALTMARSH] {
        rotate(&rig, ledger).await;
    }
    becomes(json!("backed"), || verdict(shell, "--full")).await;
    rig.cluster.start(RELAY).unwrap();

    becomes(json!("backed"), async || {
        Web::open(&web.address).await.json("GET", "/v1/backing?form=full", "").await.1["verdict"]
            .take()
    })
    .await;
    assert_eq!(web.metric("unbacked{form=\"full\"}").await, 0.0);
    assert_eq!(web.send("GET", "/v1/backing?form=account", "").await.0, 400);
    becomes(1, async || {
        web.peek("/v1/backing/days").await["days"].as_array().unwrap().len().min(1)
    })
    .await;
    let day = web.get("/v1/backing/days").await["days"][0].take();
    shell.text(&format!("backing export day.backing --day {}", day.as_str().unwrap())).await;
    shell.fails("backing export old.backing --day 2020-01-31", 1, "no_statement").await;
    shell.fails("backing export day.backing", 2, "exists").await;

    let file = std::fs::read(shell.path().join("day.backing")).unwrap();
    let offline = Shell::new();
    std::fs::write(offline.path().join("d.toml"), without_addresses(&rig).to_toml()).unwrap();
    let verify = |name: &str, bytes: &[u8]| {
        std::fs::write(offline.path().join(name), bytes).unwrap();
        format!("backing verify {name} --deployment d.toml")
    };
    let text = offline.text(&verify("true", &file)).await;
    assert!(
        text.starts_with("Backed") && text.contains(" old.") && text.contains("It does not prove"),
        "{text}"
    );
    offline.fails(&(verify("true", &file) + " --age-max 1ms"), 1, "too_old").await;
    let mut forged = backing::Statement::from_bytes(&file).unwrap();
    forged.venue.certified.state.block.stamp.0 += 1;
    offline.fails(&verify("forged", &forged.to_bytes()), 3, "not_genuine").await;
    offline.fails(&verify("cut", &file[..file.len() - 1]), 3, "not_genuine").await;
    rig.finish().await;
}

fn inflate_views(response: &mut Response) {
    match response {
        Response::View { view: View::Holdings(it), .. } => {
            it.balances[0].free = Amount::whole(9_999)
        }
        Response::View { view: View::Account(it), .. } => it.margin.cash = Usd::whole(9_999),
        _ => {}
    }
}

#[tokio::test]
async fn the_command_line_shows_a_gateways_word_only_if_it_is_told_to_trust_it() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, inflate_views).await;
    let (alice, _) = rig.margined("alice", 1_000).await;
    rig.funded("alice", 7).await;
    for (command, pointer) in [("account", "/account/margin/cash"), ("collateral", "/free/0/free")]
    {
        let line = format!("{command} {} --gateway {} --json", alice.key(), liar.address);
        let figure = |output: &std::process::Output| {
            let shown = serde_json::from_slice::<Value>(&output.stdout);
            shown.unwrap_or_default().pointer(pointer).cloned()
        };
        let by_option = async || rig.shell.run(&format!("{line} --trusts-gateway")).await;
        becomes(Some(json!("9999")), async || figure(&by_option().await)).await;
        becomes(true, async || {
            // This variable is for programs that have no deployment file, and they may share a shell.
            let mut command = rig.shell.command(&line);
            let output = command.env("TIDEWATER_TRUSTS_GATEWAY", "1").output().await.unwrap();
            assert_eq!((figure(&output), output.status.success()), (None, false));
            String::from_utf8_lossy(&output.stderr).contains("is not proven")
        })
        .await;
    }
}

/// What the liar of the test below does to each proof of saltmarsh's records.
type Lie = Box<dyn Fn(&mut StateProof) + Send>;
static LIE: Mutex<Option<Lie>> = Mutex::new(None);

fn change_proofs(response: &mut Response) {
    let (Response::Evidence(bytes), Some(lie)) = (response, &*LIE.lock().unwrap()) else { return };
    let mut proof: StateProof = decode(bytes).unwrap();
    if proof.certified.state.ledger == SALTMARSH {
        lie(&mut proof);
        *bytes = encode(&proof).into();
    }
}

#[tokio::test]
async fn no_false_balance_absence_old_state_or_retired_key_is_accepted() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, change_proofs).await;
    let (alice, nobody) =
        (rig.funded("alice", 7).await.key(), SecretKey::from_phrase("nobody").public());
    let funded = rig.ledger(SALTMARSH).overview().await.unwrap().at.stamp;
    let connect = |proof_age_max| {
        let options =
            Options { gateway: liar.address.parse().ok(), proof_age_max, ..Options::default() };
        Client::with_options(Host::real(), without_addresses(&rig), options)
    };
    let client = connect(Span::hours(1));
    let free = async |client: &Client, owner, from| {
        let proven = client.proven_holdings(SALTMARSH, owner, from).await;
        proven.map(|it| it.value.balances.iter().map(|it| it.free).sum::<Amount>())
    };
    becomes(Ok(Amount::whole(7)), || free(&client, alice, funded)).await;
    becomes(Ok(Amount::ZERO), || free(&client, nobody, NOW)).await;
    let is_refused = async |client: &Client, from, lie: Lie, cause: &str| {
        *LIE.lock().unwrap() = Some(lie);
        becomes(true, async || match free(client, alice, from).await {
            Err(Error::Unproven { cause: found, .. }) => found.contains(cause),
            other => other.map(|it| panic!("{it} was accepted")).unwrap_or(false),
        })
        .await;
    };

    let more = |proof: &mut StateProof| {
        let mut tree = proof.trees[0].to_vec();
        *tree.last_mut().unwrap() += 1;
        proof.trees[0] = tree.into();
    };
    is_refused(&client, NOW, Box::new(more), "do not lead to the root").await;
    is_refused(
        &client,
        NOW,
        Box::new(|it| it.trees[0] = vec![0; 5].into()),
        "do not lead to the root",
    )
    .await;
    let pruned =
        |it: &mut StateProof| it.trees[0] = encode(&(2_u8, it.certified.state.roots[0])).into();
    is_refused(&client, NOW, Box::new(pruned), "left out").await;

    let old =
        Arc::new(rig.ledger(SALTMARSH).state_proof(funded, Selection::Owner(alice)).await.unwrap());
    let replay = || -> Lie {
        let old = old.clone();
        Box::new(move |it| *it = StateProof::clone(&old))
    };
    is_refused(
        &client,
        old.certified.state.block.stamp.after(Span(1)),
        replay(),
        "an earlier state",
    )
    .await;
    let hasty = connect(Span::seconds(2));
    becomes(true, async || hasty.earliest_provable() > old.certified.state.block.stamp).await;
    is_refused(&hasty, NOW, replay(), "old, and the limit is 2s").await;

    // A thief has the founding keys, once they are retired, and hides the handover.
    *LIE.lock().unwrap() = None;
    let retired = rotate(&rig, SALTMARSH).await;
    let is_known = async || {
        let proof = rig.ledger(VENUE).state_proof(NOW, Selection::None).await;
        proof.is_ok_and(|it| it.certified.state.links[0].peer_keys.0[0] != retired[0].public())
    };
    becomes(true, is_known).await;
    let rotated = rig.ledger(SALTMARSH).overview().await.unwrap().at.stamp.after(Span::seconds(2));
    becomes(Ok(Amount::whole(7)), || free(&client, alice, rotated)).await;
    let forge = || -> Lie {
        let retired = retired.clone();
        Box::new(move |proof| sign_with_founding_keys(proof, &retired))
    };
    is_refused(&client, NOW, forge(), "older than some that have been seen").await;
    is_refused(&connect(Span::hours(1)), NOW, forge(), "may have been retired").await;
}

fn sign_with_founding_keys(proof: &mut StateProof, keys: &[SecretKey]) {
    let bytes = State::signing_bytes(proof.certified.state.hash());
    proof.certified.lineage.handovers.clear();
    for it in &mut proof.certified.attestations {
        it.signature = keys[it.replica.index()].sign(&bytes);
    }
}

#[tokio::test]
async fn while_a_link_is_dark_only_a_ledgers_replicas_can_confirm_its_keys() {
    static STOLEN: Mutex<Vec<SecretKey>> = Mutex::new(vec![]);
    let forge = |response: &mut Response| {
        let (Response::Evidence(bytes), keys) = (response, STOLEN.lock().unwrap()) else { return };
        let mut proof: StateProof = decode(bytes).unwrap();
        if proof.certified.state.ledger == SALTMARSH && !keys.is_empty() {
            sign_with_founding_keys(&mut proof, &keys);
            *bytes = encode(&proof).into();
        }
    };
    let rig = Rig::start().await;
    let (liar, alice) = (Liar::start(&rig, forge).await, rig.funded("alice", 7).await.key());
    let connect = |deployment| {
        let options = Options { gateway: liar.address.parse().ok(), ..Options::default() };
        Client::with_options(Host::real(), deployment, options)
    };
    let near = || connect(Deployment::clone(rig.site().deployment()));
    let read = async |client: &Client| match client.proven_holdings(SALTMARSH, alice, NOW).await {
        Ok(_) => "accepted".to_owned(),
        Err(why) => why.to_string(),
    };
    let gives = async |client: &Client, text: &str| {
        becomes(true, async || read(client).await.contains(text)).await;
    };
    let far = connect(without_addresses(&rig));
    gives(&far, "accepted").await;

    rig.cluster.kill(RELAY);
    let now = Stamp(Host::real().clock.wall_micros());
    let stale = now.after(rig.site().deployment().protocol.stale_after);
    becomes(true, async || far.earliest_provable() > stale).await;
    gives(&far, "recent news").await;
    gives(&near(), "accepted").await;
    becomes(Ok([Verdict::Backed, Verdict::Unproven]), async || {
        let checked = backing::check(&rig.client.followers(), Selection::None).await;
        checked.map(|it| [it.report.verdict, it.offline.verdict])
    })
    .await;

    // The venue never hears of this rotation, and one client remembers the retired keys.
    *STOLEN.lock().unwrap() = rotate(&rig, SALTMARSH).await;
    let newcomer = connect(without_addresses(&rig));
    let (first, second) = tokio::join!(read(&far), read(&newcomer));
    assert!(first != "accepted" && second != "accepted");
    gives(&near(), "older than some").await;
}

#[tokio::test]
async fn a_read_waits_for_the_next_state_of_a_witness_whose_link_has_just_come_back() {
    static KEYS_FOR_ONE_LIE: Mutex<Option<Vec<SecretKey>>> = Mutex::new(None);
    let darken_once = |response: &mut Response| {
        let Response::Evidence(bytes) = response else { return };
        let mut proof: StateProof = decode(bytes).unwrap();
        let is_witness = proof.certified.state.ledger == VENUE;
        if let Some(keys) = KEYS_FOR_ONE_LIE.lock().unwrap().take_if(|_| is_witness) {
            proof.certified.state.links[0].lag = None;
            sign_with_founding_keys(&mut proof, &keys);
            *bytes = encode(&proof).into();
        }
    };
    let rig = Rig::steady(|_| {}).await;
    let gateway = Liar::start(&rig, darken_once).await.address.parse().ok();
    let options = Options { gateway, ..Options::default() };
    becomes(true, async || {
        let paths =
            (0..KEYS as u8).map(|it| rig.site().replica_keys(VENUE, ReplicaId(it)).link_path());
        *KEYS_FOR_ONE_LIE.lock().unwrap() =
            paths.map(|it| Some(cluster::keys::read(&it).unwrap())).collect();
        let client = Client::with_options(Host::real(), without_addresses(&rig), options.clone());
        client.proven_holdings(SALTMARSH, Key::FUND, NOW).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn the_replicas_confirm_their_keys_if_no_linked_ledger_runs_version_4() {
    let rig = Rig::start().await;
    let deny_the_venues = |response: &mut Response| {
        if let Response::Evidence(bytes) = response
            && decode::<StateProof>(bytes).unwrap().certified.state.ledger == VENUE
        {
            *response = Response::Refused(Refusal::NotActivated { needed: 4, active: 3 });
        }
    };
    let liar = Liar::start(&rig, deny_the_venues).await;
    let alice = rig.funded("alice", 7).await.key();
    let options = Options { gateway: liar.address.parse().ok(), ..Options::default() };
    let client = Client::with_options(Host::real(), rig.site().deployment().clone(), options);
    let read = async || client.proven_holdings(SALTMARSH, alice, Stamp(0)).await;
    let free = async || read().await.map(|it| it.value.balances.first().map(|it| it.free));
    becomes(Ok(Some(Amount::whole(7))), free).await;
}

#[tokio::test]
async fn an_old_statement_does_not_pass_for_new_because_stamps_are_ahead_of_the_clocks() {
    static VENUE_KEYS: Mutex<Vec<SecretKey>> = Mutex::new(vec![]);
    // It is what a gateway could have kept for an hour, if stamps were an hour ahead.
    let age = |response: &mut Response| {
        let Response::Evidence(bytes) = response else { return };
        let proof = decode::<StateProof>(bytes).ok();
        let Some(mut proof) = proof.filter(|it| it.certified.state.ledger == VENUE) else { return };
        proof.certified.state.clock_offset = Span::hours(1);
        let signed = State::signing_bytes(proof.certified.state.hash());
        for it in &mut proof.certified.attestations {
            it.signature = VENUE_KEYS.lock().unwrap()[it.replica.index()].sign(&signed);
        }
        *bytes = encode(&proof).into();
    };
    let rig = Rig::start().await;
    let paths = (0..KEYS as u8).map(|it| rig.site().replica_keys(VENUE, ReplicaId(it)).link_path());
    VENUE_KEYS.lock().unwrap().extend(paths.map(|it| cluster::keys::read(&it).unwrap()));
    let gateway = Liar::start(&rig, age).await.address.parse().ok();
    let options = Options { gateway, ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    becomes(true, async || match backing::check(&client, Selection::None).await {
        Ok(it) => panic!("a statement of {} was accepted", it.report.as_of),
        Err(why) => why.to_string().contains("old, and the limit is"),
    })
    .await;
}
