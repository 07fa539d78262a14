//! The three measurements. Each writes 120-byte values over 180,000 keys.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use hdrhistogram::Histogram;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep_until};

use crate::grpc::{Connection, Put};
use crate::members::Members;

/// The most operations in a transaction, by etcd's default.
pub const BATCH_MAX: u64 = 128;
const KEYS: u64 = 180_000;
const VALUE: Bytes = Bytes::from_static(&[b'v'; 120]);
const CONNECTIONS: usize = 16;
const WARM_UP: Duration = Duration::from_secs(1);
/// How often a write is tried while the leader is dead, and for how long.
const RETRY_EVERY: Duration = Duration::from_millis(5);
const OUTAGE_MAX: Duration = Duration::from_secs(30);

/// Writes a second, with `clients` that each send `batch` and wait for the answer.
pub async fn closed_loop(
    members: &Members,
    clients: usize,
    batch: u64,
    time: Duration,
) -> Result<f64> {
    let connections = connect(members).await?;
    let measured = Instant::now() + WARM_UP..Instant::now() + WARM_UP + time;
    let mut tasks = JoinSet::new();
    for connection in connections.into_iter().cycle().take(clients) {
        let measured = measured.clone();
        tasks.spawn(async move {
            let mut written = 0;
            while Instant::now() < measured.end {
                connection.write(puts(batch)).await?;
                written += if measured.contains(&Instant::now()) { batch } else { 0 };
            }
            anyhow::Ok(written)
        });
    }
    let written = tasks.join_all().await.into_iter().sum::<Result<u64>>()?;
    Ok(written as f64 / time.as_secs_f64())
}

/// The 99th percentile of a write's latency, counted from when it was sent, with `rate` sent each
/// second whatever the answers. Those due in one millisecond go in requests of up to `batch`.
/// `None` if over one in a hundred was refused.
pub async fn open_loop(
    members: &Members,
    rate: u64,
    batch: u64,
    time: Duration,
) -> Result<Option<Duration>> {
    let mut connections = connect(members).await?.into_iter().cycle();
    let (began, mut sent, mut tasks) = (Instant::now(), 0, JoinSet::new());
    for millis in 1..=(WARM_UP + time).as_millis() as u64 {
        sleep_until(began + Duration::from_millis(millis)).await;
        let (now, due) = (Instant::now(), rate * millis / 1_000);
        while sent < due {
            let (count, connection) =
                (batch.min(due - sent), connections.next().context("no connection")?);
            sent += count;
            let counted = if now < began + WARM_UP { 0 } else { count };
            tasks.spawn(async move {
                let written = connection.write(puts(count)).await;
                (written.map(|()| now.elapsed().as_micros() as u64), counted)
            });
        }
    }
    let never = OUTAGE_MAX.as_micros() as u64;
    let mut micros = Histogram::<u64>::new_with_max(2 * never, 3)?;
    let answers = tasks.join_all().await;
    for (latency, count) in &answers {
        micros.record_n(*latency.as_ref().unwrap_or(&never), *count)?;
    }
    if let Some(refusal) = answers.iter().find_map(|(latency, _)| latency.as_ref().err()) {
        eprintln!("{refusal}");
    }
    let p99 = micros.value_at_quantile(0.99);
    Ok((p99 < never).then(|| Duration::from_micros(p99)))
}

/// From killing the leader until a write that was sent after that succeeds. A new one goes to
/// every follower each few milliseconds, so none waits out a timeout on the dead leader.
pub async fn outage(members: &mut Members) -> Result<Duration> {
    closed_loop(members, 1, 1, WARM_UP).await?;
    let followers = members.connect_to_followers().await?;
    let (mut tries, mut tick) = (JoinSet::new(), interval(RETRY_EVERY));
    members.kill_leader()?;
    let killed = Instant::now();
    while killed.elapsed() < OUTAGE_MAX {
        tokio::select! {
            _ = tick.tick() => for follower in followers.clone() {
                tries.spawn(async move { follower.write(puts(1)).await });
            },
            Some(Ok(Ok(()))) = tries.join_next() => return Ok(killed.elapsed()),
        }
    }
    anyhow::bail!("etcd took no write for {OUTAGE_MAX:?}")
}

async fn connect(members: &Members) -> Result<Vec<Connection>> {
    try_join_all((0..CONNECTIONS).map(|_| members.connect_to_leader())).await
}

/// Keys are taken in order, which suits etcd's B+ tree best.
fn puts(count: u64) -> Vec<Put> {
    static NEXT: AtomicU64 = AtomicU64::new(0);
    let first = NEXT.fetch_add(count, Ordering::Relaxed);
    let put = |index| Put { key: format!("{:06}", index % KEYS).into_bytes(), value: VALUE };
    (first..first + count).map(put).collect()
}
