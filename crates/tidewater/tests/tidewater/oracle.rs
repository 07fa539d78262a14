//! The oracle reports what its source says now, and nothing older.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::Duration;

use cluster::Process;
use rustix::process::Signal;
use tokio::io::AsyncWriteExt;
use tokio::process::Child;
use tokio::time::sleep;
use wire::*;

use crate::harness::*;
use crate::shell::signal;

/// Longer than a price may wait.
const OUTAGE: Duration = Duration::from_secs(3);
const OPENING: Option<Price> = Some(Price::whole(100));

/// A cluster whose only reporter is the oracle that the test starts.
async fn unreported() -> Rig {
    let rig = Rig::start().await;
    rig.stop_prices();
    rig
}

fn oracle(rig: &Rig, options: &str, input: impl Into<Stdio>) -> Child {
    let key = rig.site().deployment_path().with_file_name("keys/reporter-0.key");
    let mut command = rig.shell.command(&format!("oracle --key {} {options}", key.display()));
    command.stdin(input).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

async fn write(oracle: &mut Child, lines: &str) {
    oracle.stdin.as_mut().unwrap().write_all(lines.as_bytes()).await.unwrap();
}

async fn marks(rig: &Rig) -> Vec<Option<Price>> {
    let listings = rig.client.venue().listings().await.unwrap().value;
    listings.markets.iter().map(|it| it.mark).collect()
}

/// Repeats a price for ETH until the venue has it, and gives BTC's mark.
async fn btc_once_eth_is(price: u64, rig: &Rig, oracle: &mut Child) -> Option<Price> {
    let repeat = async {
        loop {
            write(oracle, &format!("ETH {price}\n")).await;
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        () = becomes(Some(Price::whole(price)), async || marks(rig).await[1]) => marks(rig).await[0],
        never = repeat => never,
    }
}

#[tokio::test]
async fn lines_that_waited_for_a_paused_oracle_are_not_reported() {
    let rig = unreported().await;
    let mut oracle = oracle(&rig, "--stdin --price SALT=1", Stdio::piped());
    btc_once_eth_is(101, &rig, &mut oracle).await;
    signal(&oracle, Signal::STOP);
    let mut source = oracle.stdin.take().unwrap();
    let resume = async {
        sleep(OUTAGE).await;
        signal(&oracle, Signal::CONT);
    };
    // More than the pipe holds, so the source is held up as well.
    let backlog = "BTC 97\n".repeat(20_000);
    tokio::join!(source.write_all(backlog.as_bytes()), resume).0.unwrap();
    oracle.stdin = Some(source);
    // A source that was held up may be slow to go on.
    sleep(Duration::from_millis(300)).await;
    write(&mut oracle, "BTC 97\n").await;
    assert_eq!(btc_once_eth_is(102, &rig, &mut oracle).await, OPENING);
}

#[tokio::test]
async fn a_slow_pace_makes_no_price_too_old() {
    let rig = unreported().await;
    let mut slow = Deployment::clone(rig.site().deployment());
    (slow.protocol.pace, slow.protocol.stale_after) = (Span::seconds(4), Span::seconds(16));
    std::fs::write(rig.shell.path().join("slow.toml"), slow.to_toml()).unwrap();
    let is_reported = async || {
        let mut oracle = oracle(&rig, "--stdin --deployment slow.toml", Stdio::piped());
        write(&mut oracle, "BTC 101\n").await;
        oracle.wait().await.unwrap().success()
    };
    becomes(true, is_reported).await;
    assert_eq!(marks(&rig).await[0], Some(Price::whole(101)));
}

#[tokio::test]
async fn lines_from_before_the_venue_or_the_oracle_was_up_are_not_reported() {
    let rig = unreported().await;
    let majority = [0, 1, 2].map(|seat| Process::Replica(VENUE, ReplicaId(seat)));
    majority.iter().for_each(|it| rig.cluster.pause(*it));
    let mut waiting = oracle(&rig, "--stdin", Stdio::piped());
    write(&mut waiting, "BTC 97\n").await;
    let mut ending = oracle(&rig, "--stdin", Stdio::piped());
    write(&mut ending, "BTC 96\n").await;
    let ended =
        tokio::time::timeout(PATIENCE, ending.wait()).await.expect("it ends with its input");
    assert_eq!(ended.unwrap().code(), Some(2));
    sleep(OUTAGE).await;
    majority.iter().for_each(|it| rig.cluster.resume(*it));
    assert_eq!(btc_once_eth_is(101, &rig, &mut waiting).await, OPENING);

    let (pipe, socket) = (std::io::pipe().unwrap(), UnixStream::pair().unwrap());
    let ends: [(OwnedFd, OwnedFd); 2] =
        [(pipe.0.into(), pipe.1.into()), (socket.0.into(), socket.1.into())];
    let readers = ends.map(|(reader, writer)| {
        std::io::Write::write_all(&mut std::fs::File::from(writer), b"BTC 95\n").unwrap();
        reader
    });
    sleep(OUTAGE).await;
    for reader in readers {
        assert_eq!(oracle(&rig, "--stdin", reader).wait().await.unwrap().code(), Some(2));
    }
    assert_eq!(marks(&rig).await[0], OPENING);
}

#[tokio::test]
async fn a_replay_lets_a_missing_price_go_stale_even_while_others_are_held() {
    let rig = unreported().await;
    std::fs::write(rig.shell.path().join("btc.csv"), "time,BTC\n0,101\n1,\n900,102\n").unwrap();
    let _oracle = oracle(&rig, "--replay btc.csv --still", Stdio::null());
    becomes([(Some(Price::whole(101)), false), (OPENING, true)], async || {
        let markets = rig.client.venue().listings().await.unwrap().value.markets;
        [0, 1].map(|it| (markets[it].mark, markets[it].fresh))
    })
    .await;
    rig.shell.fails("oracle --key none --still --speed 2", 2, "usage").await;
}

#[tokio::test]
async fn set_price_gives_up_on_a_venue_that_stops_after_its_first_report() {
    let (rig, price) = (unreported().await, std::cell::Cell::new(Price::whole(100)));
    let venue = rig.leader_first(VENUE).await;
    // On a starved machine it may be done before the venue is stopped.
    becomes(Some(4), async || {
        price.set(Price(price.get().0 + 500_000));
        let mut command = rig.shell.command(&format!("set-price BTC {}", price.get()));
        let mut setting = command.stderr(Stdio::null()).spawn().unwrap();
        becomes(Some(price.get()), async || marks(&rig).await[0]).await;
        venue.iter().for_each(|it| rig.cluster.pause(*it));
        let ended = tokio::time::timeout(PATIENCE, setting.wait()).await;
        venue.iter().for_each(|it| rig.cluster.resume(*it));
        ended.expect("it gives up").unwrap().code()
    })
    .await;
}
