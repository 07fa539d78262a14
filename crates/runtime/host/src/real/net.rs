//! TCP, with Nagle's algorithm off.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use futures::future::BoxFuture;
use rustix::system::uname;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::explain;
use crate::{Listener, Net, Stream};

/// Connections that may wait to be accepted; the kernel caps it at `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;

pub(crate) struct Tcp;

impl Net for Tcp {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = TcpStream::connect(address).await.and_then(without_delay);
            stream.map_err(|error| explain(error, format_args!("connect to {address}")))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            bind(address).await.map_err(|error| explain(error, format_args!("listen on {address}")))
        })
    }
}

async fn bind(address: &str) -> io::Result<Box<dyn Listener>> {
    let resolved = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let address = reachable(address, resolved, &uname().nodename().to_string_lossy());
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let listener = socket.listen(BACKLOG)?;
    Ok(Box::new(Port { address: listener.local_addr()?, listener }))
}

/// What to bind for `address`. Many systems resolve the machine's own name to loopback, where no
/// other machine could reach it by that name, so it then stands for every interface.
fn reachable(address: &str, resolved: SocketAddr, own_name: &str) -> SocketAddr {
    let first_label = |name: &str| name.split(['.', ':']).next().map(str::to_ascii_lowercase);
    let is_own = first_label(address).filter(|it| it != "localhost") == first_label(own_name);
    match resolved {
        _ if !is_own || !resolved.ip().is_loopback() => resolved,
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, resolved.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, resolved.port()).into(),
    }
}

fn without_delay(stream: TcpStream) -> io::Result<Stream> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

struct Port {
    listener: TcpListener,
    address: SocketAddr,
}

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>> {
        Box::pin(async {
            let (stream, from) = self.listener.accept().await?;
            Ok((without_delay(stream)?, from.to_string()))
        })
    }

    fn address(&self) -> String {
        self.address.to_string()
    }
}

#[test]
fn only_the_machines_own_name_on_loopback_stands_for_every_interface() {
    let bound = |address, resolved: &str, own_name| {
        reachable(address, resolved.parse().unwrap(), own_name).to_string()
    };
    assert_eq!(bound("venue-0:7100", "127.0.1.1:7100", "venue-0"), "0.0.0.0:7100");
    assert_eq!(bound("Venue-0.example.com:7100", "[::1]:7100", "venue-0"), "[::]:7100");
    assert_eq!(bound("venue-0:7100", "10.0.0.7:7100", "venue-0"), "10.0.0.7:7100");
    assert_eq!(bound("venue-1:7100", "127.0.1.2:7100", "venue-0"), "127.0.1.2:7100");
    assert_eq!(bound("127.0.0.1:7100", "127.0.0.1:7100", "venue-0"), "127.0.0.1:7100");
    assert_eq!(
        bound("localhost:7100", "127.0.0.1:7100", "localhost.localdomain"),
        "127.0.0.1:7100"
    );
}
