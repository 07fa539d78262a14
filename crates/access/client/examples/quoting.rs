//! Replaces a maker's quotes again and again, for `bench/quoting/run.py`, which says what its arguments are.

use std::error::Error;
use std::time::Instant;

use futures::future::try_join_all;
use tidewater_client::{Client, Options};
use wire::*;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [gateway, file, key, markets, levels, rounds] = &arguments[..] else {
        return Err("give GATEWAY DEPLOYMENT KEY MARKETS LEVELS ROUNDS".into());
    };
    let (markets, levels): (usize, u64) = (markets.parse()?, levels.parse()?);
    let deployment = Deployment::from_toml(&std::fs::read_to_string(file)?)?;
    // A key file has the same form as a hash.
    let Hash(seed) = std::fs::read_to_string(key)?.trim().parse()?;
    let options = Options { gateway: Some(gateway.parse()?), ..Options::default() };
    let client = Client::with_options(host::Host::real(), deployment, options);
    let ids = Vec::from_iter(client.names().markets.iter().take(markets).map(|it| it.id));
    let trader = client.trader(SecretKey::from_seed(seed));

    for round in 0..rounds.parse::<u64>()? {
        let began = Instant::now();
        let quotes = |&market: &MarketId| {
            let prices = (0..levels).flat_map(move |level| {
                let away = (10 + 20 * level + (round + u64::from(market.0)) % 20) * 10_000;
                [(Side::Buy, 100_000_000 - away), (Side::Sell, 100_000_000 + away)]
            });
            let places = prices.map(move |(side, price)| {
                let kind = OrderKind::PostOnly { price: Price(price) };
                Instruction::Place { order: NewOrder::new(market, side, Size::whole(10), kind) }
            });
            [Instruction::CancelAll { market: Some(market) }].into_iter().chain(places)
        };
        let batches = ids.chunks(INSTRUCTIONS_MAX / (1 + 2 * levels as usize));
        let sent = batches.map(|it| trader.trade(it.iter().flat_map(quotes).collect()));
        let results = try_join_all(sent).await?.concat();
        assert!(!results.iter().any(|it| matches!(it, InstructionResult::Refused { .. })));
        println!("{}", began.elapsed().as_secs_f64() * 1e3);
    }
    Ok(())
}
