//! `tidewater set-price`: stages a gain or a loss on a local cluster.

use std::time::Duration;

use client::Client;
use serde_json::json;
use tokio::time::{sleep, timeout};
use wire::{LedgerId, Listings, MarketId, MarketStatus, Operation, Price, SecretKey, VenueTerms};

use super::{Prices, REPORT_EVERY, Reporters, listed_price, replay, walk};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::target::{PATIENCE, Target};

/// A report that the oracle had already drawn up can undo ours, but not this many times over.
const TRIES_MAX: usize = 8;
/// A price that no walk moves counts as set after this many looks, which take five seconds.
const STILL_LOOKS: usize = 10;
/// Meanwhile the walk moves the price by less than one part in this many.
const NEAR: u64 = 1_000;
/// How long a market's quotes are given to follow its price.
const QUOTES_WAIT: Duration = Duration::from_secs(5);

/// Move a price on a cluster that `up` started on this machine. It wanders on from there
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater set-price BTC 90000")]
pub struct SetPrice {
    /// A market or an asset
    name: String,
    /// Its new price, in dollars
    #[arg(value_parser = replay::parse_price)]
    price: Price,
    #[command(flatten)]
    target: Target,
}

impl SetPrice {
    pub async fn run(self, output: Output) -> Outcome {
        let client = self.target.connect()?;
        let keys = self.target.deployment.local_secret(|site| site.reporters())?;
        // Unlike an oracle, this gives up on a venue that is silent.
        let Listings { markets, terms, .. } = client.venue().listings().await?.value;
        if !are_reporters(&keys, &terms) {
            let why = "operators have replaced this cluster's own reporters, so prices now come only from the new ones";
            return Err(Failure::new("not_allowed", why));
        }
        let (name, price) = (self.name.to_ascii_uppercase(), self.price);
        let market = markets.iter().find(|it| it.market.name.eq_ignore_ascii_case(&name));
        if market
            .is_some_and(|it| matches!(it.status, MarketStatus::Halted | MarketStatus::Delisted))
        {
            return Err(Failure::new("price_held", format!("{name} is halted or delisted")));
        }
        let operators =
            self.target.deployment.local_secret(|site| site.operators(LedgerId::VENUE))?;
        let reporters = Reporters::new(client.clone(), keys);
        listed_price(&walk::opening_prices(&or_give_up(reporters.listings()).await?), &name)?;
        // Whatever fails from here on, some reports may have moved the price.
        impose(&reporters, &operators, &name, price).await.map_err(|it| it.after(true))?;
        if let Some(listed) = market {
            let followed = quotes_follow(&client, listed.market.id, price);
            _ = timeout(QUOTES_WAIT, followed).await;
        }
        output.show(&json!({ "name": name, "price": price }), format!("{name} is at ${price}."))
    }
}

pub fn are_reporters(keys: &[SecretKey], terms: &VenueTerms) -> bool {
    keys.iter().all(|key| terms.reporters.contains(&key.public()))
}

/// Reports `price` until it has outlasted the oracle's next reports. If the step is so large that
/// the venue holds it back, the cluster's `operators` confirm it.
async fn impose(
    reporters: &Reporters,
    operators: &[SecretKey],
    name: &str,
    price: Price,
) -> Outcome {
    let (venue, prices) = (reporters.client.venue(), Prices::from([(name.to_owned(), price)]));
    let mut listings = or_give_up(reporters.listings()).await?;
    let mut looks = Looks::default();
    while looks.undone < TRIES_MAX {
        if let Some((_, of, _)) = listings.suspects().find(|it| it.0.eq_ignore_ascii_case(name)) {
            let confirm = venue.sign_operation(operators, Operation::ConfirmPrice { of, price });
            // It is refused if another price is being held, which the next report replaces.
            venue.submit(confirm.await?).await?;
        }
        or_give_up(reporters.report(&listings, &prices)).await?;
        sleep(REPORT_EVERY * 5 / 2).await;
        listings = or_give_up(reporters.listings()).await?;
        if looks.is_set(price, walk::opening_prices(&listings)[name]) {
            return Ok(());
        }
    }
    let why = format!("an oracle keeps putting {name} back; run it without --still or --replay");
    Err(Failure::new("price_held", why))
}

/// Ends a step that an oracle would repeat for ever.
async fn or_give_up<T>(step: impl Future<Output = Outcome<T>>) -> Outcome<T> {
    let silent =
        |_| Failure::new("unreachable", "the venue has stopped answering, or takes no report");
    timeout(PATIENCE, step).await.map_err(silent)?
}

/// What has become of a price after each report of it.
#[derive(Default)]
struct Looks {
    undone: usize,
    still: usize,
}

impl Looks {
    /// Only a step from `wanted` shows that the walk has read it, and has no older report left to send.
    fn is_set(&mut self, wanted: Price, seen: Price) -> bool {
        if seen.0.abs_diff(wanted.0) > wanted.0 / NEAR {
            (self.undone, self.still) = (self.undone + 1, 0);
            return false;
        }
        self.still += 1;
        seen != wanted || self.still >= STILL_LOOKS
    }
}

/// Waits until a market order would find quotes around `price`, unless the book is empty.
async fn quotes_follow(client: &Client, market: MarketId, price: Price) -> client::Result<()> {
    loop {
        let book = client.venue().book(market, 1).await?.value;
        let mut best = book.bids.iter().chain(&book.asks);
        if best.all(|level| level.price.0.abs_diff(price.0) <= price.0 / 100) {
            return Ok(());
        }
        sleep(REPORT_EVERY / 4).await;
    }
}

#[test]
fn a_price_is_set_only_once_the_walk_goes_on_from_it_or_it_has_long_stood() {
    let looks_until_set = |seen: &[u64]| {
        let mut looks = Looks::default();
        seen.iter().position(|it| looks.is_set(Price::whole(110_000), Price::whole(*it)))
    };
    assert_eq!(looks_until_set(&[110_000, 110_000, 99_000, 110_000, 110_007]), Some(4));
    assert_eq!(looks_until_set(&[110_000; 20]), Some(STILL_LOOKS - 1));
}
