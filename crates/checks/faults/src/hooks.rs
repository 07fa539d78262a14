//! One process's conditions, and the line on which a drill changes them.

use std::collections::BTreeSet;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use host::frame::{self, FrameReader};
use host::{Clock, Host, Stream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use wire::{Deployment, Span, decode, encode};

use crate::disk::Slowed;
use crate::net::Shaped;
use crate::uplink::Uplink;
use crate::{Hindered, Hostility, hindrance, run_hostile};

const CONDITIONS_BYTES_MAX: usize = 1 << 20;

/// Everything that is being done to one process.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Conditions {
    /// Added to the round trip of each connection that it opens from now on.
    pub rtt: Span,
    /// Nothing passes, either way, on connections that it opens or has opened to these addresses.
    pub unreachable: BTreeSet<String>,
    /// Added to its wall clock.
    pub clock_step_micros: i64,
    /// For a relay: what holds up its links.
    pub hindered: Vec<Hindered>,
    /// For a relay, when it starts: how it misbehaves.
    pub hostility: Option<Hostility>,
    /// A frame may end without this.
    #[borsh(serialize_with = "write_if_any", deserialize_with = "read_if_any")]
    pub slowness: Slowness,
}

/// What makes a process's machine slow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Slowness {
    /// A limit on all that it sends, in bits a second.
    pub uplink: Option<NonZeroU64>,
    /// Added to each sync.
    pub sync: Span,
}

fn write_if_any(slowness: &Slowness, writer: &mut impl io::Write) -> io::Result<()> {
    if *slowness == Slowness::default() { Ok(()) } else { slowness.serialize(writer) }
}

fn read_if_any(reader: &mut impl io::Read) -> io::Result<Slowness> {
    let mut rest = vec![];
    if reader.read_to_end(&mut rest)? == 0 {
        Ok(Slowness::default())
    } else {
        borsh::from_slice(&rest)
    }
}

/// A process's end of the line.
#[derive(Clone)]
pub struct Hooks(watch::Receiver<Conditions>);

/// The drill's end of the line to one process, across its restarts.
pub struct Switch {
    conditions: watch::Sender<Conditions>,
    serving: JoinSet<()>,
}

impl Hooks {
    /// Calls the drill at `address`, and follows what it says from then on.
    pub async fn dial(host: &Host, deployment: &Deployment, address: &str) -> io::Result<Self> {
        require_drill(deployment)?;
        let (mut line, _) = frame::split(host.net.connect(address).await?, CONDITIONS_BYTES_MAX);
        let (changes, conditions) = watch::channel(next_conditions(&mut line).await?);
        tokio::spawn(async move {
            while let Ok(next) = next_conditions(&mut line).await {
                changes.send_replace(next);
            }
            changes.send_replace(Conditions::default());
        });
        Ok(Self(conditions))
    }

    /// `host`, with its network, disk and wall clock under these conditions.
    pub fn decorate(&self, host: Host) -> Host {
        let clock = Arc::new(Stepped { clock: host.clock, conditions: self.0.clone() });
        let net = Arc::new(Uplink::new(host.net, self.0.clone()));
        let net = Arc::new(Shaped { net, conditions: self.0.clone() });
        let disk = Arc::new(Slowed(host.disk, self.0.clone()));
        Host { clock, net, disk, ..host }
    }

    /// Runs a relay under these conditions, until it is dropped.
    pub async fn run_relay(&self, host: Host, config: relay::Config) -> client::Result<()> {
        let config = relay::Config { passage: self.passage(), ..config };
        let (host, hostility) = (self.decorate(host), self.0.borrow().hostility);
        match hostility {
            Some(hostility) => run_hostile(host, config, hostility).await,
            None => relay::run(host, config).await,
        }
    }

    /// What a relay's proofs pass through under these conditions.
    pub fn passage(&self) -> relay::Passage {
        hindrance::passage(self.0.clone())
    }
}

impl Switch {
    pub fn new(conditions: Conditions) -> Self {
        Self { conditions: watch::Sender::new(conditions), serving: JoinSet::new() }
    }

    pub fn set(&self, conditions: Conditions) {
        self.conditions.send_if_modified(|old| std::mem::replace(old, conditions) != *old);
    }

    /// The hooks of something that runs in this same process.
    pub fn hooks(&self, deployment: &Deployment) -> io::Result<Hooks> {
        require_drill(deployment).map(|()| Hooks(self.conditions.subscribe()))
    }

    /// Listens on loopback, and returns the address for [`Hooks::dial`].
    pub async fn listen(&mut self, host: &Host) -> io::Result<String> {
        let mut listener = host.net.listen("127.0.0.1:0").await?;
        let (address, conditions) = (listener.address(), self.conditions.subscribe());
        self.serving.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(tell(stream, conditions.clone()));
            }
        });
        Ok(address)
    }
}

fn require_drill(deployment: &Deployment) -> io::Result<()> {
    let refusal = "this deployment was not founded for a drill, so its processes take no faults";
    match deployment.drill {
        true => Ok(()),
        false => Err(io::Error::new(io::ErrorKind::PermissionDenied, refusal)),
    }
}

async fn tell(stream: Stream, mut conditions: watch::Receiver<Conditions>) -> io::Result<()> {
    let (_, mut line) = frame::split(stream, 0);
    conditions.mark_changed();
    while conditions.changed().await.is_ok() {
        let frame = encode(&*conditions.borrow_and_update());
        line.send(&frame).await?;
    }
    Ok(())
}

async fn next_conditions(line: &mut FrameReader) -> io::Result<Conditions> {
    decode(&line.next().await?.ok_or(io::ErrorKind::UnexpectedEof)?).map_err(io::Error::other)
}

/// Waits until the conditions change, which is never once their switch has gone.
pub(crate) async fn changed(conditions: &mut watch::Receiver<Conditions>) {
    if conditions.changed().await.is_err() {
        std::future::pending().await
    }
}

struct Stepped {
    clock: Arc<dyn Clock>,
    conditions: watch::Receiver<Conditions>,
}

impl Clock for Stepped {
    fn wall_micros(&self) -> u64 {
        self.clock.wall_micros().saturating_add_signed(self.conditions.borrow().clock_step_micros)
    }

    fn boot_micros(&self) -> u64 {
        self.clock.boot_micros()
    }

    fn boot_id(&self) -> std::io::Result<String> {
        self.clock.boot_id()
    }
}
