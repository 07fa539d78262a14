//! The venue's operators, who change the terms of markets, assets, fees and the venue while it trades,
//! and confirm suspect prices.

use client::At;
use host::Host;
use wire::*;

use super::office::send;
use super::user::User;
use super::{Stage, dawdle};

pub(crate) async fn terms(host: Host, stage: Stage) {
    let user = User::new(host, stage);
    tokio::join!(change_terms(&user), confirm_prices(&user));
}

/// A crash can halve a price, which would otherwise stay suspect for longer than a run lasts.
async fn confirm_prices(user: &User) {
    loop {
        dawdle(&user.random, 2_000).await;
        let Ok(At { value, .. }) = user.ledger(LedgerId::VENUE).listings().await else { continue };
        let markets =
            value.markets.iter().map(|it| (Priced::Market { market: it.market.id }, it.doubt));
        let assets = value.assets.iter().map(|it| (Priced::Asset { asset: it.asset.id }, it.doubt));
        for (of, doubt) in markets.chain(assets) {
            if let Some(Doubt::Suspect { reported: price }) = doubt {
                user.begin(send(
                    user.clone(),
                    LedgerId::VENUE,
                    Operation::ConfirmPrice { of, price },
                ));
            }
        }
    }
}

async fn change_terms(user: &User) {
    loop {
        dawdle(&user.random, 3_000).await;
        if !user.stage.is_open() {
            return;
        }
        user.begin(send(user.clone(), LedgerId::VENUE, change(user)));
    }
}

fn change(user: &User) -> Operation {
    let (deployment, random) = (&user.stage.deployment, &user.random);
    let rate = |most: u64| Rate(random.range(0..most) as i64);
    // The first market stays open, for the newcomer who trades once the faults have healed.
    let spare = random.pick(&deployment.markets[1..]).id;
    match random.range(0..24) {
        0..7 => {
            let maintenance_margin = Rate(10_000 + rate(60_000).0);
            let market = Market {
                tick: *random.pick(&[Price(10_000), Price(10_000), Price(50_000)]),
                maintenance_margin,
                initial_margin: Rate(2 * maintenance_margin.0),
                band: Rate(10_000 + rate(90_000).0),
                open_interest_cap: Size::whole(*random.pick(&[30, 1_000_000])),
                taker_fee: rate(2_000),
                maker_fee: rate(1_000),
                ..random.pick(&deployment.markets).clone()
            };
            match market.maintenance_margin.0 % 3 {
                0 => {
                    let reopen = MarketChange::Status { market: spare, status: MarketStatus::Open };
                    Operation::SetMarkets { changes: vec![MarketChange::Terms { market }, reopen] }
                }
                _ => Operation::SetMarket { market },
            }
        }
        7..11 => {
            let founded = random.pick(&deployment.assets);
            let haircut = Rate(founded.haircut.0 + rate(300_000).0);
            Operation::SetAsset { asset: Asset { haircut, ..founded.clone() } }
        }
        11..15 => {
            let terms = VenueTerms {
                price_age_max: Span::millis(random.range(1_000..4_000)),
                settlement_interval: Span::millis(random.range(1_000..8_000)),
                liquidation_fee: rate(10_000),
                ..deployment.venue.clone()
            };
            Operation::SetTerms { terms }
        }
        15..19 => {
            use MarketStatus::*;
            let status = *random.pick(&[Open, Open, ReduceOnly, Halted]);
            Operation::SetMarketStatus { market: spare, status }
        }
        19..23 => {
            let tier = |volume, taker_fee, maker_fee| FeeTier {
                volume: Usd::whole(volume),
                taker_fee,
                maker_fee,
            };
            let top = tier(random.range(1_000..5_000).into(), rate(300), Rate(-rate(500).0));
            Operation::SetFeeTiers { tiers: vec![tier(500, Rate(400), rate(100)), top] }
        }
        _ => Operation::Delist { market: spare, price: user.stage.marks.lock()[spare.index()] },
    }
}
