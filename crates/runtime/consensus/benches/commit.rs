//! Commit latency and CPU per block, for five replicas in one process on real sockets and files.
//!
//! `cargo bench -p tidewater-consensus` offers blocks at fixed rates, whether or not earlier ones
//! have committed, and then stops the leader.

use std::io;
use std::net::TcpListener;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use host::Host;
use host::tls::Identity;
use rustix::time::{ClockId, clock_gettime};
use tidewater_consensus::{self as consensus, Config, Consensus, Cuts, Entry, Member, Saved};
use tidewater_consensus::{StateMachine, Tuning};
use tokio::runtime::{Builder, Runtime};

/// Blocks a second, and bytes a block.
const LOADS: [(u32, usize); 5] =
    [(10, 100), (500, 1_000), (2_000, 4_000), (2_000, 30_000), (500, 500_000)];
const SECONDS: u32 = 4;

static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Reports how long each block took to arrive, from the time written at its start.
struct Stopwatch(Sender<(usize, Duration)>, usize);

impl StateMachine for Stopwatch {
    fn apply(&mut self, entries: Vec<Entry>) -> BoxFuture<'_, ()> {
        for block in entries.into_iter().filter_map(|entry| entry.block) {
            let sent = Duration::from_nanos(u64::from_le_bytes(*block.first_chunk().unwrap()));
            self.0.send((self.1, BEGAN.elapsed() - sent)).unwrap();
        }
        future::ready(()).boxed()
    }

    fn restore(&mut self, _: Saved, _: Cuts) -> BoxFuture<'_, io::Result<()>> {
        future::ok(()).boxed()
    }
}

fn start(folder: &Path, arrivals: &Sender<(usize, Duration)>) -> Vec<(Runtime, Consensus)> {
    let identity = |seat: usize| Identity::from_seed(&[seat as u8; 32]);
    let ports = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = ports.map(|port| port.local_addr().unwrap().to_string());
    let members: [Member; 5] = std::array::from_fn(|seat| Member {
        generation: 0,
        address: addresses[seat].clone(),
        key: identity(seat).public_key(),
    });
    let start_one = |seat: usize| {
        let config = Config {
            group: "bench".into(),
            is_rehearsal: false,
            is_drill: false,
            seat: seat as u8,
            identity: identity(seat),
            members: members.clone(),
            listen: addresses[seat].clone(),
            folder: folder.join(seat.to_string()),
            observers: tidewater_consensus::Observers::default(),
            tuning: Tuning::default(),
        };
        let threads = std::env::var("THREADS").map_or(1, |threads| threads.parse().unwrap());
        let runtime =
            Builder::new_multi_thread().worker_threads(threads).enable_all().build().unwrap();
        runtime.block_on(consensus::found(&Host::real(), &config, Vec::new())).unwrap();
        let started = Consensus::start(Host::real(), config, Stopwatch(arrivals.clone(), seat));
        let (consensus, _) = runtime.block_on(started).unwrap();
        (runtime, consensus)
    };
    (0..5).map(start_one).collect()
}

fn leader(replicas: &[(Runtime, Consensus)]) -> (usize, u64) {
    loop {
        let leading = |seat: usize| Some((seat, replicas[seat].1.status().borrow().leading?));
        match (0..replicas.len()).find_map(leading) {
            Some(found) => return found,
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn quantiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() - 1) * percent / 100].as_secs_f64() * 1e3;
    format!("{:5.2} /{:6.2} ms", at(50), at(99))
}

fn main() {
    let folder = tempfile::tempdir().unwrap();
    let (sender, arrivals) = mpsc::channel();
    let mut replicas = start(folder.path(), &sender);
    let (seat, term) = leader(&replicas);

    println!("blocks/s    bytes  leader p50 / p99  follower p50 / p99  cores  CPU/block/replica");
    for (rate, bytes) in LOADS {
        let (began, cpu_before, count) = (Instant::now(), cpu(), rate * SECONDS);
        for number in 0..count {
            let due = began + Duration::from_secs(1) * number / rate;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let mut block = vec![7; bytes];
            block[..8].copy_from_slice(&(BEGAN.elapsed().as_nanos() as u64).to_le_bytes());
            replicas[seat].1.propose(term, block.into()).expect("the leader stays");
        }
        let all: Vec<_> = arrivals.iter().take(5 * count as usize).collect();
        let used = cpu() - cpu_before;
        let times =
            |leads: bool| all.iter().filter(|it| (it.0 == seat) == leads).map(|it| it.1).collect();
        let (own, others) = (quantiles(times(true)), quantiles(times(false)));
        let cores = used.as_secs_f64() / began.elapsed().as_secs_f64();
        println!("{rate:8} {bytes:8}  {own}    {others}  {cores:5.2}  {:.0?}", used / count / 5);
    }

    let (runtime, stopped) = replicas.remove(seat);
    let failed = Instant::now();
    runtime.block_on(stopped.stop());
    leader(&replicas);
    println!("a new leader {:.1?} after the old one's connections closed", failed.elapsed());
    replicas.iter().for_each(|(runtime, consensus)| runtime.block_on(consensus.stop()));
    for seat in 0..5 {
        Host::real().disk.remove_witness_folder(&folder.path().join(seat.to_string())).unwrap();
    }
}
