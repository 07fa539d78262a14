//! How many readers of a busy book one core carries, and what they cost a trader at the same gateway.
//!
//! Each row starts a gateway under `taskset`. Its readers all connect at once, as when another gateway
//! has died, and then read for a while. `GATEWAY_PROGRAM` names another build to compare, and
//! `CROWD` keeps the rows whose names contain it.

use std::process::Stdio;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, interval_at, sleep};
use tokio_rustls::{TlsConnector, rustls};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};
use wire::*;

use crate::harness::*;
use crate::web::GATEWAY;
use crate::{cpu, figure};

const MARKET: MarketId = MarketId(2);
const READ_FOR: Duration = Duration::from_secs(8);
const SECOND: Duration = Duration::from_secs(1);
/// Each replaces its five orders 50 times a second, which makes 10,000 orders and cancels a second.
const MAKERS: u64 = 20;

pub async fn on_one_core(rig: &Rig) {
    rig.cluster.stop([GATEWAY]).await;
    rig.margined("prober", 1_000_000).await;
    let mut makers = JoinSet::new();
    for number in 0..MAKERS {
        makers.spawn(quote(rig.margined(&format!("maker {number}"), 1_000_000).await.0));
    }
    let depth = json!({"type": "depth", "market": MARKET, "levels": 20});
    let book = json!({"type": "book", "market": MARKET});
    let only = std::env::var("CROWD").unwrap_or_default();
    println!("\nTimes are p50 / p99 in ms. Messages are for each reader.");
    for (topic, readers, has_tls) in [
        (&depth, 100, false),
        (&depth, 5_000, false),
        (&depth, 10_000, false),
        (&depth, 10_000, true),
        (&depth, 15_000, false),
        (&book, 500, false),
        (&book, 2_000, false),
    ] {
        let way = if has_tls { "TLS" } else { "plain" };
        let name = format!("{readers} of {}, {way}", topic["type"].as_str().unwrap());
        if name.contains(&only) {
            println!("{name:<22} {}", measure(rig, topic, readers, has_tls).await);
        }
    }
}

async fn quote(maker: client::Trader) {
    let (mut ticks, mut noise) = (interval(SECOND / 50), Hash::of(&[&maker.key().0]));
    loop {
        ticks.tick().await;
        noise = Hash::of(&[&noise.0]);
        let orders = noise.0.chunks(3).take(5).map(|noise| {
            let (away, size) = (1 + u64::from(noise[0] % 64), 1 + i64::from(noise[1]));
            let (side, cents) = match noise[2] % 2 {
                0 => (Side::Buy, 10_000 - away),
                _ => (Side::Sell, 10_000 + away),
            };
            let kind = OrderKind::Limit { price: Price(cents * 10_000) };
            Instruction::Place { order: NewOrder::new(MARKET, side, Size::whole(size), kind) }
        });
        let instructions = [Instruction::CancelAll { market: None }].into_iter().chain(orders);
        let instructions = Vec::from_iter(instructions);
        maker.trade(instructions).await.unwrap();
    }
}

/// What all the readers have seen.
#[derive(Default)]
struct Tally {
    joined: AtomicUsize,
    retries: AtomicUsize,
    messages: AtomicUsize,
    bytes: AtomicUsize,
    /// Of one reader in a hundred, from a block's stamp.
    ages: Mutex<Vec<Duration>>,
}

async fn measure(rig: &Rig, topic: &Value, readers: usize, has_tls: bool) -> String {
    let (mut gateway, door) = start_gateway(rig, has_tls).await;
    let (pid, tally) = (gateway.id().unwrap(), Arc::<Tally>::default());
    let mut trader = door.open().await.unwrap();
    time_orders(rig, &mut trader, sleep(SECOND)).await;

    // On threads of their own, so that here too the trader does not wait for them.
    let mut crowd = tokio::runtime::Builder::new_multi_thread();
    let (crowd, began) = (crowd.worker_threads(4).enable_all().build().unwrap(), Instant::now());
    let mut reading = JoinSet::new();
    for number in 0..readers {
        let reader = read(door.clone(), topic.clone(), tally.clone(), number % 100 == 0);
        reading.spawn_on(reader, crowd.handle());
    }
    let joining = becomes(readers, async || tally.joined.load(Relaxed));
    let while_joining = time_orders(rig, &mut trader, joining).await;
    let (joined, retries) = (began.elapsed().as_secs_f64(), tally.retries.load(Relaxed));

    sleep(SECOND).await;
    tally.ages.lock().unwrap().clear();
    let take_counts = || [&tally.messages, &tally.bytes].map(|it| it.swap(0, Relaxed) as f64);
    let (_, cpu_before, began) = (take_counts(), cpu(pid), Instant::now());
    let orders = time_orders(rig, &mut trader, sleep(READ_FOR)).await;
    let (seconds, [messages, bytes]) = (began.elapsed().as_secs_f64(), take_counts());
    let report = format!(
        "joined in {joined:.1} s ({retries} retries), orders meanwhile {while_joining}; then orders {orders}, \
         {:.1} messages/s of age {}, {:.0} Mbit/s, {:.0}% of the core, {} MB",
        messages / seconds / readers as f64,
        percentiles(&mut tally.ages.lock().unwrap()),
        bytes * 8e-6 / seconds,
        100.0 * (cpu(pid) - cpu_before).as_secs_f64() / seconds,
        figure(pid, "statm", 1) * 4_096 / 1_000_000,
    );
    assert!(reading.try_join_next().is_none(), "a reader failed");
    reading.shutdown().await;
    crowd.shutdown_background();
    gateway.kill().await.unwrap();
    report
}

/// Sends orders one after another, with short pauses, until `end`.
async fn time_orders(rig: &Rig, socket: &mut Socket, end: impl Future<Output = ()>) -> String {
    let (key, mut end, mut times) = (SecretKey::from_phrase("prober"), std::pin::pin!(end), vec![]);
    let place = Instruction::Place { order: limit(Side::Buy, 1, 99) };
    let instructions = vec![Instruction::CancelAll { market: None }, place];
    let action = Action::Trade { account: None, instructions };
    loop {
        let signed = rig.client.venue().sign(&key, action.clone()).await.unwrap();
        let (command, sent) =
            (json!({"type": "command", "id": 1, "signed": signed}), Instant::now());
        socket.send(Message::text(command.to_string())).await.unwrap();
        let answer = loop {
            if let Message::Text(text) = socket.next().await.unwrap().unwrap() {
                break text;
            }
        };
        times.push(sent.elapsed());
        assert!(answer.contains(r#""open":"1""#), "{answer}");
        if tokio::time::timeout(SECOND / 200, &mut end).await.is_ok() {
            return percentiles(&mut times);
        }
    }
}

/// Follows `topic` and checks its numbers. It asks for a mark each second, as the clients do.
async fn read(door: Door, topic: Value, tally: Arc<Tally>, is_sampled: bool) {
    // The kernel may reset a connection that found the listener's queue full.
    let mut socket = loop {
        match door.open().await {
            Ok(socket) => break socket,
            Err(_) => tally.retries.fetch_add(1, Relaxed),
        };
        sleep(SECOND / 10).await;
    };
    let subscribe = json!({"type": "subscribe", "id": 1, "topic": topic});
    socket.send(Message::text(subscribe.to_string())).await.unwrap();
    let (mut marks, mut sequence) = (interval_at(Instant::now() + SECOND, SECOND), 0);
    marks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let message = tokio::select! {
            message = socket.next() => message.unwrap().unwrap(),
            _ = marks.tick() => {
                socket.send(Message::text(r#"{"type":"mark"}"#)).await.unwrap();
                continue;
            }
        };
        let Message::Text(text) = message else { continue };
        if text.starts_with(r#"{"type":"mark""#) {
            continue;
        }
        assert_eq!(number_after(&text, r#""sequence":"#), sequence);
        tally.joined.fetch_add(usize::from(sequence == 0), Relaxed);
        tally.messages.fetch_add(1, Relaxed);
        tally.bytes.fetch_add(text.len(), Relaxed);
        sequence += 1;
        if is_sampled {
            let stamped = UNIX_EPOCH + Duration::from_micros(number_after(&text, r#""stamp":"#));
            tally.ages.lock().unwrap().push(stamped.elapsed().unwrap_or_default());
        }
    }
}

/// Parsing every message whole would take more cores than the machine has to spare.
fn number_after(text: &str, name: &str) -> u64 {
    let (_, rest) = text.split_once(name).unwrap_or_else(|| panic!("{text:.200}"));
    rest.split([',', '}']).next().unwrap().parse().unwrap()
}

fn percentiles(times: &mut [Duration]) -> String {
    times.sort_unstable();
    let at = |percent| {
        times.get(times.len() * percent / 100usize).map_or(f64::NAN, Duration::as_secs_f64)
    };
    format!("{:.0} / {:.0}", at(50) * 1e3, at(99) * 1e3)
}

type Socket = WebSocketStream<host::Stream>;

/// How to reach the gateway.
#[derive(Clone)]
struct Door {
    address: String,
    tls: Option<TlsConnector>,
}

impl Door {
    async fn open(&self) -> Result<Socket, Error> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        // Otherwise the ports of one row's readers are still in use during the next.
        stream.set_zero_linger()?;
        let stream: host::Stream = match &self.tls {
            Some(tls) => Box::new(tls.connect("localhost".try_into().unwrap(), stream).await?),
            None => Box::new(stream),
        };
        let config = WebSocketConfig::default().read_buffer_size(8 << 10);
        Ok(client_async_with_config("ws://localhost/v1/feeds", stream, Some(config)).await?.0)
    }
}

async fn start_gateway(rig: &Rig, has_tls: bool) -> (tokio::process::Child, Door) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let allowed = status.lines().find(|line| line.starts_with("Cpus_allowed_list")).unwrap();
    let last_core = allowed.rsplit(['\t', ',', '-']).next().unwrap();
    let program = std::env::var("GATEWAY_PROGRAM").unwrap_or(crate::shell::PROGRAM.into());
    let (address, folder) = (rig.cluster.gateway(0).unwrap().http, tempfile::tempdir().unwrap());
    let mut command = tokio::process::Command::new("taskset");
    command.args(["-c", last_core, &program, "gateway", "--http", &address, "--deployment"]);
    command.arg(rig.site().deployment_path()).env("XDG_STATE_HOME", folder.path());
    let tls = has_tls.then(|| {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let names = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap();
        let certificate = names.self_signed(&key).unwrap();
        for (option, text) in
            [("--tls-cert", certificate.pem()), ("--tls-key", key.serialize_pem())]
        {
            let (_, path) = tempfile::NamedTempFile::new_in(&folder).unwrap().keep().unwrap();
            std::fs::write(&path, text).unwrap();
            command.arg(option).arg(path);
        }
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.der().clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        config.resumption = rustls::client::Resumption::disabled();
        TlsConnector::from(Arc::new(config))
    });
    let gateway = command.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    becomes(true, async || TcpStream::connect(&address).await.is_ok()).await;
    (gateway, Door { address, tls })
}
