//! When a gateway asks for clients, and how it lets them go.

use std::cell::Cell;

use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;
use wire::stream::{Answer, Call, Request, Response};

use super::*;

#[tokio::test]
async fn readiness_depends_on_the_venue_alone() {
    let (rig, mut web) = open().await;
    let address = web.address.clone();
    let ready = async || Web::open(&address).await.send("GET", "/ready", "").await.0;
    let (saltmarsh, venue) = (rig.leader_first(SALTMARSH).await, rig.leader_first(VENUE).await);
    rig.cluster.kill_all(saltmarsh.clone());
    becomes(200, ready).await;

    rig.cluster.kill_all(venue.clone());
    let (status, problem) = web.json("GET", "/ready", "").await;
    assert_eq!((status, problem["retry"].as_str()), (503, Some("resend")));

    saltmarsh.into_iter().chain(venue).for_each(|it| rig.cluster.start(it).unwrap());
    becomes(200, ready).await;
    rig.finish().await;
}

/// A trader who locks one unit after another, and counts the locks that it is told of.
struct Locker {
    trader: client::Trader,
    ledger: client::Ledger,
    key: SecretKey,
    confirmed: Cell<u64>,
}

impl Locker {
    const FUNDS: u64 = 1_000_000;
    /// How many commands it leaves unanswered.
    const WINDOW: u64 = 16;

    async fn new(rig: &Rig, name: &str) -> Self {
        let (trader, ledger) = (rig.funded(name, Self::FUNDS).await, rig.ledger(SALTMARSH).clone());
        Self { trader, ledger, key: SecretKey::from_phrase(name), confirmed: Cell::new(0) }
    }

    async fn lock(&self) -> Signed {
        let action = Action::Lock { asset: SALT, amount: Amount::whole(1), life: DAY };
        self.ledger.sign(&self.key, action).await.unwrap()
    }

    fn count(&self, is_done: bool) {
        self.confirmed.update(|it| it + u64::from(is_done));
    }

    async fn by_http(&self, address: &str) -> std::io::Result<()> {
        loop {
            let (body, mut answer) = (json!(self.lock().await).to_string(), String::new());
            let request = format!(
                "POST /v1/commands HTTP/1.1\r\nhost: {address}\r\nconnection: close\r\n\
                 content-length: {}\r\n\r\n{body}",
                body.len()
            );
            let mut stream = TcpStream::connect(address).await?;
            stream.write_all(request.as_bytes()).await?;
            stream.read_to_string(&mut answer).await?;
            self.count(answer.starts_with("HTTP/1.1 200"));
        }
    }

    async fn by_socket(&self, web: &Web) {
        let mut socket = web.socket_at("/v1/feeds").await.0;
        for id in 1.. {
            let command = json!({"type": "command", "id": id, "signed": self.lock().await});
            socket.send(Message::text(command.to_string())).await.unwrap();
            if id < Self::WINDOW {
                continue;
            }
            match socket.next().await.unwrap().unwrap() {
                Message::Close(frame) => return assert_eq!(u16::from(frame.unwrap().code), 1001),
                other => self.count(other.to_text().unwrap().contains(r#""status":200"#)),
            }
        }
    }

    async fn by_stream(&self, rig: &Rig) {
        let (mut reader, mut writer) = super::stream::raw_to(rig, SALTMARSH).await;
        for id in 1.. {
            let request = Request::Submit(self.lock().await);
            writer.send(&encode(&Call { id, request })).await.unwrap();
            if id < Self::WINDOW {
                continue;
            }
            let Some(frame) = reader.next().await.unwrap() else { return };
            let Answer { response, .. } = decode(&frame).unwrap();
            self.count(matches!(response, Response::Receipt(it) if it.outcome.is_ok()));
        }
    }
}

#[tokio::test]
async fn a_gateway_that_is_asked_to_stop_answers_every_command_that_ran() {
    let rig = Rig::steady(|_| {}).await;
    let web = start_gateway(&rig).await;
    let lockers = join_all(["alice", "bob", "carol"].map(|name| Locker::new(&rig, name))).await;
    let stop = async {
        becomes(true, async || lockers.iter().all(|it| it.confirmed.get() >= 50)).await;
        rig.cluster.stop([GATEWAY]).await;
    };
    tokio::join!(
        join_all((0..Locker::WINDOW).map(|_| lockers[0].by_http(&web.address))),
        lockers[1].by_socket(&web),
        lockers[2].by_stream(&rig),
        stop
    );
    for Locker { trader, confirmed, .. } in &lockers {
        assert_eq!(free(trader).await, Amount::whole(Locker::FUNDS - confirmed.get()));
    }
    rig.finish().await;
}
