//! Loopback addresses for a local cluster.
//!
//! Replicas keep their addresses for good, so each cluster takes a random host in 127.0.0.0/8, where
//! no other cluster will settle while it is stopped. Ports lie below those that the kernel hands out.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, ToSocketAddrs};
use std::ops::Range;
use std::time::{Duration, Instant};

use host::Random;
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;
use wire::{Key, ReplicaInfo};

use crate::{Error, Result};

const PORTS: Range<u64> = 10_000..30_000;
/// How many ports are tried before giving up.
const TRIES_MAX: usize = 100;
const DYING_MAX: Duration = Duration::from_secs(2);

/// Where a cluster's gateway listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayAddresses {
    pub http: String,
    pub stream: String,
}

impl GatewayAddresses {
    /// Two ports on 127.0.0.1 that are free now.
    pub fn choose() -> Result<Self> {
        let port = Random::from_system().range(PORTS) as u16;
        let mut addresses = ReplicaAddresses { host: Ipv4Addr::LOCALHOST, port };
        Ok(Self { http: addresses.next_free()?, stream: addresses.next_free()? })
    }

    pub fn require_free(&self) -> Result<()> {
        require_free(&self.http).and(require_free(&self.stream))
    }
}

pub(crate) struct ReplicaAddresses {
    host: Ipv4Addr,
    port: u16,
}

impl ReplicaAddresses {
    pub fn new(random: &Random) -> Self {
        let [a, b, c] = [(); 3].map(|()| random.range(1..255) as u8);
        Self { host: Ipv4Addr::new(127, a, b, c), port: random.range(PORTS) as u16 }
    }

    pub fn next_replica(&mut self, identity: Key) -> Result<ReplicaInfo> {
        Ok(ReplicaInfo {
            identity,
            peer_address: self.next_free()?,
            client_address: self.next_free()?,
            metrics_address: self.next_free()?,
            generation: 0,
        })
    }

    pub fn next_free(&mut self) -> Result<String> {
        let mut tries = 0;
        loop {
            (self.port, tries) = (self.port + 1, tries + 1);
            let address = format!("{}:{}", self.host, self.port);
            match require_free(&address) {
                Err(_) if tries < TRIES_MAX => {}
                free => return free.map(|()| address),
            }
        }
    }
}

/// Allows for the processes of a supervisor that was killed a moment ago, which are still dying.
pub(crate) fn await_free(address: &str) -> Result<()> {
    let deadline = Instant::now() + DYING_MAX;
    while require_free(address).is_err() && Instant::now() < deadline {
        std::thread::sleep(DYING_MAX / 100);
    }
    require_free(address)
}

/// Binds without listening. A child that another thread is starting holds a copy of the socket for
/// a moment, and a copy that listened would make the port look taken.
fn require_free(address: &str) -> Result<()> {
    let bind = || {
        let address = address.to_socket_addrs()?.next().ok_or(ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)
    };
    bind().map_err(|source| Error::PortInUse { address: address.to_owned(), source })
}
