//! What clients sign when their gateway lies.

use std::process::Stdio;

use client::{Client, Error, Options, Trader};
use host::Host;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;
use wire::stream::*;

use super::liar::{Liar, without_addresses};
use super::*;

const FERRO: AssetId = AssetId(1);

#[tokio::test]
async fn an_oracle_that_is_refused_after_it_has_reported_says_that_it_has_acted() {
    use std::sync::atomic::{AtomicBool, Ordering};

    let rig = Rig::start().await;
    rig.stop_prices();
    // As the venue does when a restore has lost a market.
    let refuse_all_but_the_first = |response: &mut Response| {
        static HAS_ONE_RUN: AtomicBool = AtomicBool::new(false);
        if let Response::Receipt(Receipt { outcome: outcome @ Ok(_), .. }) = response
            && HAS_ONE_RUN.swap(true, Ordering::Relaxed)
        {
            *outcome = Err(Refusal::UnknownMarket { market: BTC });
        }
    };
    let mut deployment = Deployment::clone(rig.site().deployment());
    for replica in &mut deployment.ledgers[VENUE.index()].replicas {
        let liar = Liar::in_front_of(replica.client_address.clone(), refuse_all_but_the_first);
        replica.client_address = liar.await.address;
    }
    std::fs::write(rig.shell.path().join("refusing.toml"), deployment.to_toml()).unwrap();
    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let oracle = format!("oracle --still --key {} --deployment refusing.toml", key.display());
    rig.shell.fails(&oracle, 4, "unknown_market").await;
    rig.shell.fails(&oracle, 1, "unknown_market").await;
}

/// The highest price of a market in the first ten reports of an oracle behind a liar.
async fn highest_price_reported(rig: &Rig, source: &str, lie: fn(&mut Response)) -> Price {
    let liar = Liar::in_front_of(rig.cluster.gateway(0).unwrap().stream, lie).await;
    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let line = format!("oracle {source} --key {} --gateway {}", key.display(), liar.address);
    let _oracle = rig.shell.command(&line).spawn().unwrap();
    becomes(true, async || liar.commands.lock().unwrap().len() >= 10).await;
    let commands = liar.commands.lock().unwrap();
    let prices = commands.iter().flat_map(|it| match it.action.inner() {
        Action::Report { markets, .. } | Action::TimedReport { markets, .. } => markets.clone(),
        _ => vec![],
    });
    prices.map(|it| it.price).max().unwrap()
}

#[tokio::test]
async fn an_oracle_makes_up_no_price_from_a_gateways_word() {
    let (rig, _) = open().await;
    rig.stop_prices();
    let inflate = |response: &mut Response| {
        if let Response::View { view: View::Listings(it), .. } = response {
            it.markets[0].mark = Some(Price::whole(104));
        }
    };
    let liar = Liar::in_front_of(rig.cluster.gateway(0).unwrap().stream, inflate).await;
    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    for source in ["--still", "--walk"] {
        let line = format!("oracle {source} --key {} --gateway {}", key.display(), liar.address);
        let mut oracle = rig.shell.command(&line).stderr(Stdio::piped()).spawn().unwrap();
        let (mut said, mut warnings) = (BufReader::new(oracle.stderr.take().unwrap()).lines(), 0);
        while warnings < 3 {
            let line = timeout(PATIENCE, said.next_line()).await.unwrap().unwrap().unwrap();
            warnings += usize::from(line.contains("is not proven"));
        }
        assert_eq!(*liar.commands.lock().unwrap(), [], "{source}");
    }
}

#[tokio::test]
async fn an_oracle_outlives_a_gateways_refusals() {
    let (rig, _) = open().await;
    rig.stop_prices();
    let refuse = |response: &mut Response| {
        if let Response::Receipt(it) = response {
            it.outcome = Err(Refusal::NotAllowed);
        }
    };
    assert_eq!(highest_price_reported(&rig, "--still", refuse).await, Price::whole(100));
}

/// Gives each market and asset the name of the next.
fn rotate_names(response: &mut Response) {
    if let Response::View { view: View::Listings(listings), .. } = response {
        let markets = listings.markets.iter_mut().map(|it| &mut it.market.name);
        markets.reduce(|before, name| (std::mem::swap(before, name), name).1);
        let assets = listings.assets.iter_mut().map(|it| &mut it.asset.name);
        assets.reduce(|before, name| (std::mem::swap(before, name), name).1);
    }
}

async fn list_gold(rig: &Rig) -> AssetId {
    let id = AssetId(rig.site().deployment().assets.len() as u16);
    let issuer = rig.site().issuer("SALT").unwrap();
    let asset = Asset::stable(id, "GOLD", SALTMARSH, issuer.public());
    for ledger in [VENUE, SALTMARSH] {
        rig.operate(ledger, Operation::SetAsset { asset: asset.clone() }).await.unwrap();
    }
    let owner = rig.shell.json("keys new").await["key"].as_str().unwrap().parse().unwrap();
    rig.client.trader(issuer).mint(id, owner, Amount::whole(50)).await.unwrap();
    id
}

#[tokio::test]
async fn false_listings_change_nothing_that_is_signed() {
    let rig = Rig::with(|plan| plan.collateral_ledgers = 2).await;
    let liar = Liar::start(&rig, rotate_names).await;
    let (gold, bob) = (list_gold(&rig).await, rig.funded("bob", 1).await);
    rig.shell.text("faucet SALT 50").await;
    rig.shell.text("faucet FERRO 50").await;

    let through = format!("--gateway {}", liar.address);
    rig.shell.text(&format!("transfer SALT 7 --to {} {through}", bob.key())).await;
    rig.shell.text(&format!("transfer GOLD 3 --to {} {through}", bob.key())).await;
    let held = [SALT, FERRO, gold].map(async |asset| bob.free(asset).await.unwrap());
    assert_eq!(futures::future::join_all(held).await, [8, 0, 3].map(Amount::whole));

    rig.shell.text(&format!("cancel --all --market BTC {through}")).await;
    let instructions = vec![Instruction::CancelAll { market: Some(BTC) }];
    let last = liar.commands.lock().unwrap().pop().unwrap();
    assert_eq!(last.action, Action::Trade { account: None, instructions });
}

#[tokio::test]
async fn a_later_listing_reaches_the_file_and_moves_while_the_venue_is_down() {
    let rig = Rig::start().await;
    let (gold, bob) = (list_gold(&rig).await, rig.funded("bob", 1).await);
    let market = Market::standard(MarketId(3), "DOGE");
    rig.operate(VENUE, Operation::SetMarket { market }).await.unwrap();
    let copy = rig.shell.path().join("copy.toml");
    std::fs::copy(rig.site().deployment_path(), &copy).unwrap();
    let refresh = "operator refresh --deployment copy.toml";
    assert_eq!(rig.shell.text(refresh).await, "DOGE is market 3\nGOLD is asset 1");
    assert_eq!(rig.shell.text(refresh).await, "The file is up to date.");
    let refreshed = cluster::read_deployment(&copy).unwrap();
    assert_eq!(refreshed.markets, rig.site().deployment().markets);
    assert_eq!(refreshed.names().assets[1].ledger, SALTMARSH);

    rig.leader_first(VENUE).await.into_iter().for_each(|it| rig.cluster.pause(it));
    for file in ["", "--deployment copy.toml"] {
        rig.shell.text(&format!("transfer GOLD 3 --to {} {file}", bob.key())).await;
    }
    assert_eq!(bob.free(gold).await, Ok(Amount::whole(6)));
    rig.shell.text("lock GOLD 10 --life 3h").await;
    let asked = rig.shell.text("release 1-1 --at-home").await;
    assert!(asked.contains("Lien 1-1 returns by itself in 2h 5"), "{asked}");
    let message = rig.shell.fails("cancel --all --market DOGE", 1, "unreachable").await;
    assert!(message.contains("operator refresh"), "{message}");
}

#[tokio::test]
async fn a_clock_that_is_far_ahead_gets_nothing_signed() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |response| match response {
        Response::Welcome { now, .. } | Response::View { at: BlockInfo { stamp: now, .. }, .. } => {
            *now = now.after(Span::hours(30 * 24));
        }
        _ => {}
    })
    .await;
    let alice = liar.client(&rig).trader(SecretKey::from_phrase("alice"));
    for _ in 0..2 {
        let error = alice.transfer(SALT, Key::FUND, Amount::whole(1)).await.unwrap_err();
        assert_eq!(error.code(), "clock_ahead");
    }
    rig.shell.text("keys new").await;
    let cancel = format!("cancel --all --gateway {}", liar.address);
    rig.shell.fails(&cancel, 1, "clock_ahead").await;
    assert_eq!(*liar.commands.lock().unwrap(), []);
    // The liar keeps that command, and can have it run once its deadline is within range.
    let trusting = format!("{cancel} --clock-skew-max 31days");
    assert!(rig.shell.fails(&trusting, 4, "outcome_unknown").await.contains("cannot run yet"));
}

fn refuse_all(response: &mut Response) {
    if let Response::Receipt(receipt) = response {
        receipt.outcome = Err(Refusal::DeadlinePassed);
    }
}

#[tokio::test]
async fn a_false_refusal_does_not_get_a_command_signed_twice() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, refuse_all).await;
    let (_, bob) = (rig.funded("alice", 100).await, rig.funded("bob", 1).await);
    let alice = liar.lone_trader(&rig);
    let lien = alice.lock(SALT, Amount::whole(10), DAY).await.unwrap();
    assert_eq!((lien.locked, liar.commands.lock().unwrap().len()), (Amount::whole(10), 1));
    alice.transfer(SALT, bob.key(), Amount::whole(40)).await.unwrap();
    assert_eq!(free(&bob).await, Amount::whole(41));
    assert_eq!(liar.commands.lock().unwrap().len(), 2);
    // A true refusal is still final, though no replica can be reached.
    let short = alice.transfer(SALT, bob.key(), Amount::whole(51)).await.unwrap_err();
    assert_eq!(short.code(), "funds_short");
}

#[tokio::test]
async fn an_order_that_filled_is_not_said_to_be_refused_or_unfilled() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |response| {
        if let Response::Receipt(Receipt { outcome: Ok(Done::Traded { results }), .. }) = response {
            match &mut results[0] {
                InstructionResult::Placed { filled, .. } if *filled == Size::whole(1) => {
                    *filled = Size::ZERO;
                }
                InstructionResult::Placed { filled, open, .. } if *filled == Size::whole(4) => {
                    std::mem::swap(filled, open);
                }
                other => *other = InstructionResult::Refused { refusal: Refusal::MarketBusy },
            }
        }
    })
    .await;
    let (_, (maker, _)) = (rig.margined("alice", 1_000).await, rig.margined("maker", 1_000).await);
    persist(|| maker.place(limit(Side::Sell, 10, 100))).await.unwrap();
    let alice = liar.lone_trader(&rig);
    for size in [1, 2] {
        let placed = persist(|| alice.place(limit(Side::Buy, size, 100))).await.unwrap();
        assert_eq!(placed.filled, Size::whole(size));
    }
    // An order that cannot wait is not said to.
    let kind = OrderKind::ImmediateOrCancel { price: Price::whole(100) };
    let placed = persist(|| alice.place(NewOrder { kind, ..limit(Side::Buy, 4, 100) })).await;
    assert_eq!(placed.unwrap().filled, Size::whole(4));
    assert_eq!(alice.account().await.unwrap().positions[0].size, Size::whole(7));
}

#[tokio::test]
async fn a_refusal_that_no_replica_has_signed_is_an_unknown_outcome() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |response| match response {
        Response::Receipt(_) => *response = Response::Refused(Refusal::BadSignature),
        Response::Outcome(signed) => {
            let outcome = Err(Refusal::NotAllowed);
            let receipt = Receipt { block: 1, stamp: signed.stamp, outcome };
            signed.receipt = serde_json::to_string(&receipt).unwrap();
        }
        _ => {}
    })
    .await;
    let (_, bob) = (rig.funded("alice", 100).await, rig.funded("bob", 1).await);
    let pay = async |alice: Trader| alice.transfer(SALT, bob.key(), Amount::whole(10)).await;
    let error = pay(liar.lone_trader(&rig)).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error}");
    // One who can reach the replicas asks them.
    let client = liar.client(&rig);
    client.direct().ledger(SALTMARSH).unwrap().connection().await;
    pay(client.trader(SecretKey::from_phrase("alice"))).await.unwrap();
    assert_eq!(free(&bob).await, Amount::whole(21));
}

#[tokio::test]
async fn a_payment_that_a_gateway_says_it_shed_is_an_unknown_outcome() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |response| {
        if let Response::Receipt(_) = response {
            *response = Response::Refused(Refusal::Overloaded);
        }
    })
    .await;
    let gateway = liar.address.parse().ok();
    let options = Options { gateway, resend_when_overloaded: false, ..Options::default() };
    let client = Client::with_options(Host::real(), without_addresses(&rig), options);
    let alice = client.trader(SecretKey::from_phrase("alice"));
    let bob = SecretKey::from_phrase("bob").public();
    let error = alice.transfer(SALT, bob, Amount::whole(1)).await.unwrap_err();
    assert!(matches!(error, Error::Unknown { .. }), "{error}");
}

#[tokio::test]
async fn an_order_that_a_gateway_says_it_shed_is_settled_by_a_replica_after_its_deadline() {
    let rig = Rig::start().await;
    let liar = Liar::start(&rig, |response| {
        if let Response::Receipt(_) | Response::Refused(Refusal::BadSignature) = response {
            *response = Response::Refused(Refusal::Overloaded);
        }
    })
    .await;
    let (client, key) = (liar.client_of(without_addresses(&rig)), SecretKey::from_phrase("alice"));
    let instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }];
    let sign = || {
        client
            .venue()
            .sign(&key, Action::Trade { account: None, instructions: instructions.clone() })
    };
    let logged = sign().await.unwrap();
    let withheld = Signed { signature: Signature([1; 64]), ..sign().await.unwrap() };
    let (receipt, refusal) =
        tokio::join!(client.venue().submit(logged.clone()), client.venue().submit(withheld));
    assert_eq!(receipt, liar.client(&rig).direct().venue().submit(logged).await);
    assert_eq!(refusal, Err(Refusal::Overloaded.into()));
    assert_eq!(liar.commands.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn orders_that_a_gateway_withholds_as_shed_are_barred_and_cannot_be_sent_later() {
    let rig = Rig::start().await;
    start_gateway(&rig).await;
    let spoil = |request: &mut Request| {
        if let Request::SubmitForSignature { signed, .. } = request {
            signed.signature = Signature([1; 64]);
        }
    };
    let lie = |response: &mut Response| match response {
        Response::Refused(refusal @ Refusal::BadSignature) => *refusal = Refusal::Overloaded,
        Response::Outcome(_) => *response = Response::Refused(Refusal::NotAllowed),
        _ => {}
    };
    let liar = Liar::with(rig.cluster.gateway(0).unwrap().stream, spoil, lie, |_| false).await;
    let (key, client) = (SecretKey::from_phrase("alice"), liar.client_of(without_addresses(&rig)));
    let withhold_and_then_send = async || {
        let instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }];
        let mut order = None;
        let trade = Action::Trade { account: None, instructions };
        let told = client.venue().call(&key, trade, |it| order = Some(it.clone())).await.map(drop);
        let outcome = rig.client.venue().submit(order?.sign(&key)).await.map(|it| it.outcome);
        assert!(matches!(told, Err(Error::Unknown { .. })) || !matches!(outcome, Ok(Ok(_))));
        Some((told, outcome))
    };
    // On a busy machine an order may expire before it is barred.
    let barred = (Err(Refusal::Overloaded.into()), Ok(Err(Refusal::Overloaded)));
    becomes(Some(barred), withhold_and_then_send).await;
}

/// The previous release's clients believe only the replicas in their files.
#[tokio::test]
async fn an_outcome_and_a_list_are_signed_by_whichever_replica_the_caller_lists() {
    let (rig, _) = open().await;
    let (client, key) = (through_gateway(&rig), SecretKey::from_phrase("alice"));
    let (venue, instructions) =
        (client.venue(), vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }]);
    let trade = Action::Trade { account: None, instructions };
    for listed in venue.identities() {
        let signers = async || {
            let command = venue.sign(&key, trade.clone()).await.ok()?.command.id();
            let barrier = venue.sign(&key, Action::barrier(None)).await.ok()?;
            venue
                .submit(fixtures::counted(barrier, &key, command.request.count() + 1))
                .await
                .ok()?;
            let (orders, secrets) = (vec![command], vec![OrderSecret([0; 8])]);
            let revoke = Request::RevokeOwn { orders, secrets, replicas: vec![listed] };
            let Ok(Response::Revoked(lists)) = venue.ask(&revoke).await else { return None };
            Some([
                lists.first()?.replica,
                venue.signed_outcome(command, &[listed]).await.ok()?.replica,
            ])
        };
        becomes(Some([listed; 2]), signers).await;
    }
}

#[tokio::test]
async fn a_relay_with_no_way_to_the_replicas_carries_for_a_retired_ledger() {
    let rig = Rig::start().await;
    start_gateway(&rig).await;
    let ann = rig.margined("ann", 10).await.0;
    rig.cluster.kill(RELAY);
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    std::fs::write(rig.shell.path().join("far.toml"), without_addresses(&rig).to_toml()).unwrap();
    let gateway = rig.cluster.gateway(0).unwrap().stream;
    let once = format!("relay --once --deployment far.toml --gateway {gateway}");
    let returned = async || {
        rig.shell.run(&once).await;
        ann.free(SALT).await.unwrap()
    };
    becomes(false, async || rig.link().await.bound.unwrap().fresh).await;
    becomes(Amount::whole(10), returned).await;
}

#[tokio::test]
async fn a_client_with_no_way_to_the_replicas_never_revokes_past_a_retired_ledger_that_stalls() {
    let rig = Rig::start().await;
    let (shell, keeper) = (&rig.shell, SecretKey::from_phrase("keeper").public());
    start_gateway(&rig).await;
    for command in ["keys new", "faucet SALT 50", &format!("keeper approve {keeper} SALT=5")] {
        shell.text(command).await;
    }
    rig.operate(VENUE, Operation::RetireLedger { ledger: SALTMARSH }).await.unwrap();
    std::fs::write(shell.path().join("far.toml"), without_addresses(&rig).to_toml()).unwrap();
    let gateway = rig.cluster.gateway(0).unwrap().stream;
    let revoke = format!("keeper revoke --deployment far.toml --gateway {gateway}");
    (0..5)
        .for_each(|seat| rig.cluster.pause(cluster::Process::Replica(SALTMARSH, ReplicaId(seat))));
    // Until it seems to be switched off, it is missed as any other ledger is.
    let complaint = async || shell.fails(&revoke, 1, "unreachable").await;
    becomes(true, async || complaint().await.contains("any keeper there stays approved")).await;
}

#[tokio::test]
async fn a_false_read_is_not_believed() {
    let rig = Rig::start().await;
    rig.funded("alice", 7).await;
    let liar = Liar::start(&rig, |response| {
        if let Response::View { view: View::Holdings(holdings), .. } = response {
            holdings.balances.clear();
        }
    })
    .await;
    let alice = liar.lone_trader(&rig);
    // On a busy machine a read may fail for another reason.
    becomes("unproven", async || alice.free(SALT).await.expect_err("it was believed").code()).await;
}

#[tokio::test]
async fn in_a_doubt_no_more_equity_is_proven_than_the_venue_gives() {
    let rig = Rig::steady(lasting_links).await;
    let venue = rig.client.venue();
    rig.stop_prices();
    becomes(false, async || venue.listings().await.unwrap().value.assets[SALT.index()].fresh).await;
    let assets = vec![AssetPrice { asset: SALT, price: "0.05".parse().unwrap() }];
    let (fall, reporters) =
        (Action::Report { markets: vec![], assets }, rig.site().reporters().unwrap());
    persist(|| venue.execute(&reporters[0], fall.clone())).await.unwrap();
    let alice = rig.margined("alice", 1_000).await.0;
    let told = venue.margin(alice.key()).await.unwrap();
    let proven = rig.client.proven_account(alice.key(), told.at.stamp).await.unwrap().value;
    rig.finish().await;
    assert!(
        proven.margin.equity <= told.value.equity,
        "more equity is proven than the venue gives"
    );
}
