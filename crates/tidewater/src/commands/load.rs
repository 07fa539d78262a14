//! `tidewater load`.

use wire::Span;

use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::rehearsal::{Rehearsal, show};

/// Load a population, send it steady traffic, and report the rates and latencies reached
#[derive(clap::Args)]
#[command(after_help = "\
The defaults are full size, which wants about 32 cores.

Example:
  tidewater load
  tidewater load --scale 0.02 --duration 10s
  tidewater load --orders-per-s 200000 --orders-per-signature 10 --json")]
pub struct Load {
    /// How many traders there are
    #[arg(long, value_name = "N", default_value_t = 180_000)]
    traders: u32,
    /// How many positions they start with
    #[arg(long, value_name = "N", default_value_t = 2_400_000)]
    positions: u32,
    /// How many markets they trade
    #[arg(long, value_name = "N", default_value_t = 64)]
    markets: u32,
    /// How many ledgers hold their collateral
    #[arg(long, value_name = "N", default_value_t = 3)]
    collateral_ledgers: u32,
    /// Orders and cancels in a second
    #[arg(long, value_name = "N", default_value_t = 40_000)]
    orders_per_s: u32,
    /// How many of them one command carries
    #[arg(long, value_name = "N", default_value_t = 1)]
    orders_per_signature: u32,
    /// Locks, top-ups, extensions and releases in a second
    #[arg(long, value_name = "N", default_value_t = 3_000)]
    lien_ops_per_s: u32,
    /// How long to measure for
    #[arg(long, value_name = "DURATION", default_value = "60s")]
    duration: Span,
    #[command(flatten)]
    rehearsal: Rehearsal,
}

impl Load {
    pub async fn run(self, output: Output) -> Outcome {
        let source = self.rehearsal.source(self.scenario());
        source.read().map_err(|error| Failure::bad_input("invalid", error.cause))?;
        show(&self.rehearsal.conduct(&source, false).await?, output)
    }

    /// An ordinary day, with nothing expected of it.
    fn scenario(&self) -> String {
        let Self { traders, positions, markets, collateral_ledgers, duration, .. } = self;
        let Self { orders_per_s, orders_per_signature, lien_ops_per_s, .. } = self;
        let shares = if *collateral_ledgers == 3 { "ledger_share = [5, 3, 2]" } else { "" };
        format!(
            r#"name = "load"
            duration = "{duration}"
            [population]
            traders = {traders}
            positions = {positions}
            markets = {markets}
            collateral_ledgers = {collateral_ledgers}
            {shares}
            long_share = 0.55
            size_skew = 0.6
            [traffic]
            orders_per_s = {orders_per_s}
            orders_per_signature = {orders_per_signature}
            lien_ops_per_s = {lien_ops_per_s}"#
        )
    }
}
