//! Prices that wander and crash, and the reporters who follow them. Each reports at its own times,
//! is a little off, and now and then falls silent. Fewer than half also report nonsense.

use std::time::Duration;

use futures::future::join_all;
use host::{Host, Random};
use parking_lot::Mutex;
use tokio::time::sleep;
use wire::*;

use super::user::User;
use super::{Stage, dawdle};
use crate::setup::reporter;

const REPORT_EVERY: Duration = Duration::from_millis(300);

/// Carries on after the traders stop, with true prices that no longer move.
pub(crate) async fn reporters(host: Host, stage: Stage) {
    let assets = Mutex::new(vec![Price::whole(1); stage.deployment.assets.len()]);
    let user = User::new(host, stage.clone());
    let seats = 0..stage.deployment.venue.reporters.len();
    tokio::join!(move_prices(&user, &assets), join_all(seats.map(|it| report(&user, it, &assets))));
}

async fn move_prices(user: &User, assets: &Mutex<Vec<Price>>) {
    while user.stage.is_open() {
        // Where relays lag, the first market follows the laddering trader's liens.
        let scripted = usize::from(user.stage.lags.is_some());
        for price in
            user.stage.marks.lock().iter_mut().skip(scripted).chain(&mut assets.lock()[1..])
        {
            let thousandths = if user.random.one_in(12) { 250 } else { 15 };
            *price = off_by(*price, thousandths, &user.random);
        }
        sleep(REPORT_EVERY).await;
    }
}

async fn report(user: &User, seat: usize, assets: &Mutex<Vec<Price>>) {
    let (stage, random, key) = (&user.stage, &user.random, reporter(seat));
    let may_lie = seat < stage.deployment.venue.reporters.len() / 2;
    dawdle(random, 100).await;
    loop {
        if stage.is_open() && random.one_in(30) {
            dawdle(random, 3_000).await;
        }
        let seen = |price| match stage.is_open() {
            true if may_lie && random.one_in(8) => off_by(price, 900, random),
            true => off_by(price, 2, random),
            false => price,
        };
        let markets = (0..).map(MarketId).zip(stage.marks.lock().clone().into_iter().map(seen));
        let assets = (0..).map(AssetId).zip(assets.lock().clone().into_iter().map(seen));
        let report = Action::Report {
            markets: markets.map(|(market, price)| MarketPrice { market, price }).collect(),
            assets: assets.map(|(asset, price)| AssetPrice { asset, price }).collect(),
        };
        // Not through `User`: no moment would come after the last of these receipts.
        _ = tokio::join!(user.ledger(LedgerId::VENUE).execute(&key, report), sleep(REPORT_EVERY));
    }
}

fn off_by(price: Price, thousandths_max: u64, random: &Random) -> Price {
    Price(price.0 * random.range(1_000 - thousandths_max..1_000 + thousandths_max) / 1_000)
}
