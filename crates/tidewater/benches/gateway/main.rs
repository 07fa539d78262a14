//! Times each of a gateway's interfaces at a small and a large size, on a real, audited cluster.
//!
//! `cargo bench --bench gateway -- [commands] [queries] [feeds] [history] [crowd]`. The cluster has
//! the venue and one collateral ledger. Each caller waits for its answer before it asks again.

#[allow(dead_code)]
#[path = "../../tests/tidewater/harness.rs"]
mod harness;
#[allow(dead_code)]
#[path = "../../tests/tidewater/shell.rs"]
mod shell;
#[allow(dead_code)]
#[path = "../../tests/tidewater/gateway/web.rs"]
mod web;

mod calls;
mod crowd;
mod feeds;

use std::time::Duration;

use harness::Rig;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[tokio::main(worker_threads = 8)]
async fn main() {
    let named: Vec<_> = std::env::args().skip(1).filter(|arg| !arg.starts_with('-')).collect();
    let wanted = |part: &str| named.is_empty() || named.iter().any(|name| name == part);
    let rig = Rig::start().await;
    let web = web::start_gateway(&rig).await;
    println!(
        "{:<58} {:>9} {:>8} {:>8} {:>14}",
        "", "a second", "p50 ms", "p99 ms", "gateway CPU µs"
    );
    if wanted("commands") {
        calls::commands(&rig, &web).await;
    }
    if wanted("queries") {
        calls::queries(&rig, &web).await;
    }
    if wanted("history") {
        calls::history(&rig, &web).await;
    }
    if wanted("feeds") {
        feeds::fan_out(&rig).await;
    }
    if wanted("crowd") {
        crowd::on_one_core(&rig).await;
    }
    rig.finish().await;
}

/// A stretch of time, and what the gateway spends in it.
struct Meter<'a> {
    rig: &'a Rig,
    start: tokio::time::Instant,
    cpu: Duration,
}

impl<'a> Meter<'a> {
    fn start(rig: &'a Rig) -> Self {
        Self { rig, start: tokio::time::Instant::now(), cpu: gateway_cpu(rig) }
    }

    fn report(self, name: &str, mut times: Vec<Duration>) {
        let count = times.len() as f64;
        let rate = count / self.start.elapsed().as_secs_f64();
        let cpu = (gateway_cpu(self.rig) - self.cpu).as_secs_f64() * 1e6 / count;
        times.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64() * 1e3);
        println!("{name:<58} {rate:>9.0} {p50:>8.2} {p99:>8.2} {cpu:>14.0}");
    }
}

/// A numbered field of one of Linux's files about a process.
fn figure(pid: u32, file: &str, field: usize) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap();
    text.split_whitespace().nth(field).unwrap().parse().unwrap()
}

fn cpu(pid: u32) -> Duration {
    Duration::from_millis(10 * (figure(pid, "stat", 13) + figure(pid, "stat", 14)))
}

fn gateway_cpu(rig: &Rig) -> Duration {
    cpu(rig.cluster.pid(web::GATEWAY).unwrap())
}

fn gateway_memory(rig: &Rig) -> u64 {
    figure(rig.cluster.pid(web::GATEWAY).unwrap(), "statm", 1) * 4_096
}
