//! A local cluster that was stopped for a day. Yesterday's run is played in this process, on the
//! same folder and a clock that is a day behind. Today's is `tidewater up` itself.

use std::sync::Arc;

use client::Client;
use cluster::{Cluster, Plan, Process, Site, keys};
use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use host::{Clock, Host};
use rustix::process::Signal;
use tokio::sync::watch;
use wire::*;

use crate::gateway::web::Web;
use crate::harness::*;
use crate::shell::{PROGRAM, Shell};
use crate::up::Up;

/// A wall clock that is wrong by so many seconds.
pub struct Skewed(pub Arc<dyn Clock>, pub i64);

impl Clock for Skewed {
    fn wall_micros(&self) -> u64 {
        self.0.wall_micros().saturating_add_signed(self.1 * 1_000_000)
    }

    fn boot_micros(&self) -> u64 {
        self.0.boot_micros()
    }

    fn boot_id(&self) -> std::io::Result<String> {
        self.0.boot_id()
    }
}

async fn run_replica(site: &Site, process: Process, mut stop: watch::Receiver<()>) {
    let Process::Replica(ledger, replica) = process else { unreachable!() };
    let host = Host { clock: Arc::new(Skewed(Host::real().clock, -24 * 3_600)), ..Host::real() };
    let key_folder = site.replica_keys(ledger, replica);
    let config = replica::Config {
        deployment: site.deployment().clone(),
        ledger,
        replica,
        identity: keys::read(&key_folder.identity_path()).unwrap(),
        server_updates: None,
        link_keys: Arc::new(key_folder),
        folder: site.data(process),
        options: replica::Options::default(),
    };
    let stop = async move { _ = stop.changed().await };
    let run = match ledger {
        VENUE => tokio::spawn(replica::run::<venues::Versioned>(host, config, stop)),
        _ => tokio::spawn(replica::run::<collateral::Collateral>(host, config, stop)),
    };
    run.unwrap_or_else(|error| panic!("{error}")).await.unwrap();
}

/// Two traders with two hours left on their liens, opposite positions, and a resting order.
async fn trade_yesterday(site: &Site, client: &Client) -> Vec<client::Trader> {
    // A lock gives no credit before its asset's first price.
    becomes(true, async || client.venue().listings().await.unwrap().value.assets[0].fresh).await;
    let mut traders = vec![];
    for name in ["long", "short"] {
        let (trader, amount) = (client.trader(SecretKey::from_phrase(name)), Amount::whole(1_000));
        client.trader(site.issuer("SALT").unwrap()).mint(SALT, trader.key(), amount).await.unwrap();
        trader.lock(SALT, amount, Span::hours(2)).await.unwrap();
        becomes(amount, || claimed(&trader)).await;
        traders.push(trader);
    }
    trade(&traders[0], &traders[1], limit(Side::Buy, 50, 100)).await;
    persist(|| traders[0].place(limit(Side::Buy, 1, 97))).await.unwrap();
    traders
}

/// What must not have changed. Cash may, since a settlement falls due.
async fn standing(
    trader: &client::Trader,
) -> (Vec<(Size, Usd)>, Vec<OpenOrder>, Vec<(LienId, Height, Stage)>) {
    let Account { positions, orders, claims, .. } = trader.account().await.unwrap();
    let claims = claims.iter().map(|it| (it.lien, it.expiry, it.stage)).collect();
    (positions.iter().map(|it| (it.size, it.cost)).collect(), orders, claims)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_stopped_for_a_day_comes_back_with_its_traders_as_they_were() {
    let (_turn, shell) = (turn().await, Shell::new());
    let plan = Plan { collateral_ledgers: 1, ..Plan::default() };
    let founded =
        Cluster::found(&shell.path().join("tidewater-data"), &plan, PROGRAM.as_ref()).unwrap();
    let (site, client) = (founded.site().clone(), founded.client());
    drop(founded);

    let (running, stop) = watch::channel(());
    let replicas =
        join_all(site.replicas().map(|replica| run_replica(&site, replica, stop.clone())));
    let yesterday = async {
        let (_mark, marks) = watch::channel(Some(Price::whole(100)));
        let traders = tokio::select! {
            traders = trade_yesterday(&site, &client) => traders,
            () = report_prices(client.clone(), site.reporters().unwrap(), marks) => unreachable!(),
            () = relay::run(Host::real(), relay::Config::new(site.deployment().clone())).map(drop) => unreachable!(),
        };
        let (before, at) =
            (join_all(traders.iter().map(standing)).await, client.venue().now().await.unwrap());
        drop(running);
        (traders, before, at)
    };
    let (_, (traders, before, stopped_at)) = tokio::join!(replicas, yesterday);

    let up = Up::start(&shell, "--no-maker").await;
    let mut web = Web::open(&site.gateway().unwrap().http).await;
    let clock = web.get("/v1/ledgers/0/clock").await;
    assert!(Stamp(clock["now"].as_u64().unwrap()).since(stopped_at) >= DAY);
    assert!(client.venue().overview().await.unwrap().at.stamp.since(stopped_at) >= DAY);
    assert_eq!(join_all(traders.iter().map(standing)).await, before);
    persist(|| traders[1].place(limit(Side::Sell, 1, 103))).await.unwrap();
    let whole = shell.json("audit --state audit.state").await;
    let resumed = shell.json("audit --state audit.state").await;
    let fills = |report: &serde_json::Value| report["coverage"]["fills"].as_u64().unwrap();
    assert_eq!((fills(&whole) > 0, fills(&resumed)), (true, 0));
    assert_eq!(up.end(Signal::INT).await, Some(0));
}
