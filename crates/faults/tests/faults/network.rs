//! Distance, partitions and clock steps.

use std::time::Duration;

use host::simulated::World;
use host::{Host, Stream};
use tidewater_faults::{Conditions, Switch};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use wire::Span;

use crate::switched;

const ECHO: &str = "far:7";

/// A host under `conditions`, in a world with an echo server and no delay of its own.
async fn near_an_echo(conditions: Conditions) -> (Switch, Host) {
    let world = World::new(1);
    world.set_delay(Duration::ZERO..Duration::from_nanos(1));
    let mut listener = world.machine("far").start().net.listen(ECHO).await.unwrap();
    tokio::spawn(async move {
        let (mut from, mut to) = tokio::io::split(listener.accept().await.unwrap().0);
        tokio::io::copy(&mut from, &mut to).await
    });
    let (switch, hooks) = switched(conditions);
    (switch, hooks.decorate(world.machine("near").start()))
}

async fn echo(stream: &mut Stream) -> u8 {
    stream.write_u8(7).await.unwrap();
    stream.read_u8().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_round_trip_takes_longer_by_what_was_added() {
    let round_trip = async |rtt| {
        let (_switch, host) = near_an_echo(Conditions { rtt, ..Default::default() }).await;
        let mut stream = host.net.connect(ECHO).await.unwrap();
        echo(&mut stream).await;
        let began = Instant::now();
        assert_eq!(echo(&mut stream).await, 7);
        began.elapsed()
    };
    assert_eq!(
        round_trip(Span::millis(40)).await - round_trip(Span(0)).await,
        Duration::from_millis(40)
    );
}

#[tokio::test(start_paused = true)]
async fn a_partition_holds_what_is_on_its_way_and_loses_nothing() {
    let (switch, host) = near_an_echo(Conditions::default()).await;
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
    let (switch, host) = near_an_echo(Conditions::default()).await;
    let read = || (host.clock.wall_micros(), host.clock.boot_micros());
    let (wall, boot) = read();
    switch.set(Conditions { clock_step_micros: -5_000_000, ..Default::default() });
    assert_eq!(read(), (wall - 5_000_000, boot));
}
