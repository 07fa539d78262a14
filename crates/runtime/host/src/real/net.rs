//! TCP, with Nagle's algorithm off and keepalive on.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use futures::future::{BoxFuture, select_ok};
use rustix::system::uname;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::Notify;
use tokio::time::timeout;

use super::explain;
use super::names::NAMES;
use crate::{Listener, Net, Stream};

/// Connections that may wait to be accepted; the kernel caps it at `net.core.somaxconn`.
const BACKLOG: u32 = 65_535;
/// How long each of a name's addresses has to itself, as RFC 8305 advises.
const ADDRESS_GAP: Duration = Duration::from_millis(250);
/// A peer that has vanished from an idle connection is noticed after two minutes. Linux sends no
/// probes while data is unacknowledged, so a protocol that streams needs pings of its own.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(10))
    .with_retries(6);

pub(crate) struct Tcp;

impl Net for Tcp {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let stream = async { connect_to_any(NAMES.resolve(address).await?).await };
            let stream = stream.await.map(|stream| Box::new(stream) as Stream);
            stream.map_err(|error| explain(error, format_args!("connect to {address}")))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            bind(address).await.map_err(|error| explain(error, format_args!("listen on {address}")))
        })
    }
}

/// Starts on each address once the one before has failed or had its time, and keeps them all going.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    if addresses.is_empty() {
        return Err(io::ErrorKind::AddrNotAvailable.into());
    }
    let failure = &Notify::new();
    let attempts = (0..).zip(addresses).map(|(place, address)| {
        Box::pin(async move {
            if place > 0 {
                _ = timeout(place * ADDRESS_GAP, failure.notified()).await;
            }
            TcpStream::connect(address).await.inspect_err(|_| failure.notify_one())
        })
    });
    configured(select_ok(attempts).await?.0)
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

fn configured(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(stream)
}

struct Port {
    listener: TcpListener,
    address: SocketAddr,
}

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>> {
        Box::pin(async {
            let (stream, from) = self.listener.accept().await?;
            Ok((Box::new(configured(stream)?) as Stream, from.to_string()))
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

#[tokio::test]
async fn an_address_that_drops_or_refuses_packets_gives_way_to_the_next() {
    let bound = || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        (socket.local_addr().unwrap(), socket)
    };
    let [(dropping, full), (refusing, _closed), (working, open)] = [(); 3].map(|()| bound());
    // A listener whose queue is full drops further packets.
    let _listeners = [full.listen(0).unwrap(), open.listen(8).unwrap()];
    let _queued = TcpStream::connect(dropping).await.unwrap();
    let connected = connect_to_any(vec![dropping, refusing, working]);
    let stream = timeout(Duration::from_secs(30), connected).await.unwrap().unwrap();
    assert_eq!(stream.peer_addr().unwrap(), working);
    assert!(connect_to_any(vec![refusing, refusing]).await.is_err());
}

#[tokio::test]
async fn a_quiet_connection_probes_its_peer() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = connect_to_any(vec![listener.local_addr().unwrap()]).await.unwrap();
    let socket = SockRef::from(&stream);
    assert!(socket.keepalive().unwrap());
    assert_eq!(socket.tcp_keepalive_time().unwrap(), Duration::from_secs(60));
}
