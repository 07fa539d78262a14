//! Distance, partitions, slow uplinks and clock steps.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use host::simulated::World;
use host::{Host, Listener, Net, Stream};
use tidewater_faults::{Conditions, Slowness, Switch};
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

#[tokio::test]
async fn a_short_round_trip_is_not_rounded_up_to_milliseconds() {
    let (_switch, host) = near_an_echo(Conditions { rtt: Span(200), ..Default::default() });
    let mut stream = host.net.connect(ECHO).await.unwrap();
    // A busy machine may delay many, but a timer that rounds delays all.
    for _ in 0..2_000 {
        let began = Instant::now();
        echo(&mut stream).await;
        match began.elapsed().as_micros() {
            ..200 => panic!("it came back early"),
            200..1_000 => return,
            _ => {}
        }
    }
    panic!("each took a millisecond or more");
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

#[tokio::test(start_paused = true)]
async fn connections_share_a_limited_uplink() {
    let slowness = Slowness { uplink: 800_000.try_into().ok(), ..Slowness::default() };
    let (_switch, host) = near_an_echo(Conditions { slowness, ..Default::default() });
    let send = async || {
        let (mut from, mut to) = tokio::io::split(host.net.connect(ECHO).await.unwrap());
        let (began, mut echoed) = (Instant::now(), vec![0; 50_000]);
        tokio::try_join!(to.write_all(&[7; 50_000]), from.read_exact(&mut echoed)).unwrap();
        began.elapsed().as_millis()
    };
    let (first, second) = tokio::join!(send(), send());
    assert!((990..=1_010).contains(&first.max(second)), "{first} {second}");
}

#[test]
fn a_frame_of_conditions_may_end_without_slowness() {
    let plain = [0; 8 + 4 + 8 + 4 + 1];
    assert_eq!(wire::decode(&plain), Ok(Conditions::default()));
    assert_eq!(wire::encode(&Conditions::default()), plain);
    let slowness = Slowness { sync: Span::millis(9), ..Slowness::default() };
    let slow = Conditions { slowness, ..Conditions::default() };
    assert_eq!(wire::decode(&wire::encode(&slow)), Ok(slow));
}
