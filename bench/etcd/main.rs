//! `cargo bench --bench etcd`: five etcd members' best write rate, their latency at a set load, and
//! their outage when the leader is killed. Each point gets a new cluster. The last line is JSON.

mod grpc;
mod load;
mod members;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use crate::load::BATCH_MAX;
use crate::members::Members;

/// The numbers of clients, and of writes in each request, among which the best rate is sought.
const SHAPES: [(usize, u64); 4] = [(1_024, 1), (8, BATCH_MAX), (16, BATCH_MAX), (64, BATCH_MAX)];

#[derive(Parser)]
struct Options {
    /// The etcd program
    #[arg(long, env = "ETCD", default_value = "etcd")]
    etcd: PathBuf,
    /// Where the members' data goes. It should be the disk that Tidewater is measured on
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    data: PathBuf,
    /// Writes a second at which latency is measured
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    rate: u64,
    /// Measured seconds for each point
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..=60))]
    seconds: u64,
    /// Cargo passes this
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Options { etcd, data, rate, seconds, .. } = Options::parse();
    let (start, time) = (|| Members::start(&etcd, &data), Duration::from_secs(seconds));
    let millis = |time: Duration| (time.as_secs_f64() * 10_000.0).round() / 10.0;

    let mut best = 0.0f64;
    for (clients, batch) in SHAPES {
        let written = load::closed_loop(&start().await?, clients, batch, time).await?;
        println!("{clients} clients, {batch} to a request: {written:.0} writes/s");
        best = best.max(written.round());
    }

    let mut p99s = vec![];
    for batch in [1, BATCH_MAX] {
        let p99 = load::open_loop(&start().await?, rate, batch, time).await?.map(millis);
        let shown = p99.map_or("over 1% refused".to_owned(), |p99| format!("p99 {p99} ms"));
        println!("{rate} writes/s, up to {batch} to a request: {shown}");
        p99s.push(p99);
    }

    let mut members = start().await?;
    let outage = millis(load::outage(&mut members).await?);
    println!("leader killed: no write for {outage} ms");

    let figures = serde_json::json!({
        "version": members.version,
        "best_writes_per_s": best,
        "rate": rate,
        "p99_ms": p99s[0],
        "batched_p99_ms": p99s[1],
        "outage_ms": outage,
    });
    println!("{figures}");
    Ok(())
}
