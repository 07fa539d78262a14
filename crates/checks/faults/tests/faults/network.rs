//! Distance, partitions and clock steps.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use host::simulated::World;
use host::{Host, Listener, Net, Stream};
use tidewater_faults::{Conditions, Switch};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use wire::Span;

use crate::switched;

const ECHO: &str = "far:7";

/// A network with no delay of its own, on which every address echoes.
struct Echoes;

impl Net for Echoes {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        let (near, far) = tokio::io::duplex(64);
        let (mut from, mut to) = tokio::io::split(far);
        tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        Box::pin(async { Ok(Box::new(near) as Stream) })
    }

    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

fn near_an_echo(conditions: Conditions) -> (Switch, Host) {
    let (switch, hooks) = switched(conditions);
    let host = Host { net: Arc::new(Echoes), ..World::new(1).machine("near").start() };
    (switch, hooks.decorate(host))
}

async fn echo(stream: &mut Stream) -> u8 {
    stream.write_u8(7).await.unwrap();
    stream.read_u8().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_round_trip_takes_the_time_that_was_added() {
    let (_switch, host) = near_an_echo(Conditions { rtt: Span::millis(40), ..Default::default() });
    let mut stream = host.net.connect(ECHO).await.unwrap();
    let began = Instant::now();
    assert_eq!(echo(&mut stream).await, 7);
    assert_eq!(began.elapsed(), Duration::from_millis(40));
}

#[tokio::test(start_paused = true)]
async fn a_partition_holds_what_is_on_its_way_and_loses_nothing() {
    let (switch, host) = near_an_echo(Conditions::default());
    let mut stream = host.net.connect(ECHO).await.unwrap();
    stream.write_u8(3).await.unwrap();
    switch.set(Conditions { unreachable: [ECHO.to_owned()].into(), ..Default::default() });
    let wait = Duration::from_secs(10);
    assert!(timeout(wait, stream.read_u8()).await.is_err());
    assert!(timeout(wait, stream.write_u8(4)).await.is_err());
    assert!(timeout(wait, host.net.connect(ECHO)).await.is_err());
    switch.set(Conditions::default());
    assert_eq!((stream.read_u8().await.unwrap(), echo(&mut stream).await), (3, 7));
}

#[tokio::test(start_paused = true)]
async fn a_clock_step_moves_the_wall_clock_and_not_the_boot_clock() {
    let (switch, host) = near_an_echo(Conditions::default());
    let read = || (host.clock.wall_micros(), host.clock.boot_micros());
    let (wall, boot) = read();
    switch.set(Conditions { clock_step_micros: -5_000_000, ..Default::default() });
    assert_eq!(read(), (wall - 5_000_000, boot));
}
