//! What the story is played on: a cluster, prices that it controls, and a way to check amounts.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use client::{Client, Trader};
use cluster::{Cluster, Plan, Process};
use serde_json::json;
use tokio::time::{Instant, sleep};
use wire::{Amount, AssetId, Price, SecretKey, Span};

use crate::commands::oracle::{Prices, Reporters};
use crate::failure::{Failure, Outcome};
use crate::output::Output;

/// The stablecoin on the first collateral ledger.
pub const SALT: AssetId = AssetId(0);
pub const RELAYS: [Process; 2] = [Process::Relay(0), Process::Relay(1)];
/// Short enough that a lien can expire while someone watches.
const SEIZURE_WINDOW: Span = Span::seconds(4);
const OVERTIME: Span = Span::seconds(2);
const POLL: Duration = Duration::from_millis(20);
const REPORT_EVERY: Duration = Duration::from_millis(100);
/// How long an amount has to come right. It takes milliseconds unless the machine is very busy.
const WAIT_MAX: Duration = Duration::from_secs(60);

pub struct Stage {
    pub cluster: Cluster,
    pub client: Client,
    prices: RefCell<Prices>,
    checked: Cell<usize>,
    output: Output,
}

impl Stage {
    pub fn found(folder: &Path, output: Output) -> Outcome<Self> {
        let mut plan = Plan::default();
        plan.protocol.seizure_window = SEIZURE_WINDOW;
        plan.overtime = Some(OVERTIME);
        let cluster = Cluster::found(folder, &plan, &std::env::current_exe()?)?;
        let (prices, checked) = Default::default();
        Ok(Self { client: cluster.client(), cluster, prices, checked, output })
    }

    /// Starts the cluster, and keeps its prices fresh while `story` runs.
    pub async fn perform(&self, story: impl Future<Output = Outcome>) -> Outcome {
        self.say(format_args!(
            "Starting {} replicas and {} relays.",
            self.cluster.site().replicas().count(),
            RELAYS.len()
        ))?;
        self.cluster.start_core(RELAYS.len())?;
        self.cluster.ready().await?;
        let reporters = Reporters::new(self.client.clone(), self.cluster.site().reporters()?);
        reporters.report_all(&mut Prices::new()).await?;
        let report = async {
            loop {
                let mut prices = self.prices.borrow().clone();
                reporters.report_all(&mut prices).await?;
                self.cluster.check()?;
                sleep(REPORT_EVERY).await;
            }
        };
        tokio::select! {
            told = story => told,
            failed = report => failed,
        }
    }

    /// A new trader who holds `amount` of SALT.
    pub async fn enter(&self, name: &str, amount: Amount) -> Outcome<Trader> {
        let trader = self.client.trader(SecretKey::from_phrase(name));
        let issuer = self.client.trader(self.cluster.site().issuer("SALT")?);
        issuer.mint(SALT, trader.key(), amount).await?;
        Ok(trader)
    }

    /// Reports a new price, and waits until the venue marks `market` at it.
    pub async fn move_price(&self, market: &str, price: Price) -> Outcome {
        self.prices.borrow_mut().insert(market.to_owned(), price);
        self.expect(&format!("the mark of {market}"), price, async || {
            let markets = self.client.venue().listings().await?.value.markets;
            Ok(markets
                .iter()
                .find(|it| it.market.name == market)
                .and_then(|it| it.mark)
                .unwrap_or_default())
        })
        .await
    }

    pub fn chapter(&self, title: &str) -> Outcome {
        self.output.show(&json!({ "chapter": title }), format!("\n{title}"))
    }

    pub fn say(&self, text: impl Display) -> Outcome {
        self.output.show(&json!({ "step": text.to_string() }), text)
    }

    pub fn step(&self, text: impl Display) -> Outcome {
        self.output.show(&json!({ "step": text.to_string() }), format!("  {text}"))
    }

    /// Prints a value that is as `expected`, and fails on any other.
    pub fn check<T: PartialEq + Display>(&self, what: &str, expected: T, found: T) -> Outcome {
        if found != expected {
            return Err(Failure::new(
                "wrong_amount",
                format!("{what} is {found}, and should be {expected}"),
            ));
        }
        self.checked.set(self.checked.get() + 1);
        let data = json!({ "checked": what, "value": found.to_string() });
        self.output.show(&data, format!("    ok  {what}: {found}"))
    }

    /// The same for a value that has to wait for a proof or a price.
    pub async fn expect<T: PartialEq + Display>(
        &self,
        what: &str,
        expected: T,
        read: impl AsyncFn() -> client::Result<T>,
    ) -> Outcome {
        let deadline = Instant::now() + WAIT_MAX;
        loop {
            let found = read().await?;
            if found == expected || Instant::now() > deadline {
                return self.check(what, expected, found);
            }
            sleep(POLL).await;
        }
    }

    pub fn checked(&self) -> usize {
        self.checked.get()
    }
}

/// Repeats a command for as long as the ledger says "try again", as a sensible trader would.
pub async fn persist<T>(command: impl AsyncFn() -> client::Result<T>) -> client::Result<T> {
    let deadline = Instant::now() + WAIT_MAX;
    loop {
        match command().await {
            Err(client::Error::Refused(why)) if why.is_retryable() && Instant::now() < deadline => {
                sleep(POLL).await
            }
            result => return result,
        }
    }
}
