//! Feeds: the time from sending an order to each reader seeing it, and the memory of a reader.

use std::time::Duration;

use client::Feed;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;
use wire::*;

use crate::harness::*;
use crate::web::{GATEWAY, Socket, Web, start_gateway, through_gateway};
use crate::{Meter, gateway_memory};

const ORDERS: usize = 30;
const MARKET: MarketId = MarketId(2);

/// A connection of its own that follows one book, and an account that is its alone.
enum Reader {
    Stream(Box<[Feed; 2]>),
    Socket(Box<Socket>),
}

impl Reader {
    async fn open(rig: &Rig, web: Option<&Web>, number: usize) -> Self {
        let account = Key(Hash::of(&[&number.to_le_bytes()]).0);
        let topics = [Topic::Book { market: MARKET }, Topic::Account { account }];
        let Some(web) = web else {
            let client = through_gateway(rig);
            let mut feeds = topics.map(|topic| client.venue().feed(topic));
            for feed in &mut feeds {
                feed.next().await.unwrap();
            }
            return Self::Stream(Box::new(feeds));
        };
        let request = |id: usize| json!({"type": "subscribe", "id": id, "topic": topics[id]});
        let mut socket = web.socket(request(0)).await;
        socket.send(request(1)).await;
        for _ in topics {
            assert_eq!(socket.next().await["type"], "snapshot");
        }
        Self::Socket(Box::new(socket))
    }

    async fn relay(mut self, arrivals: mpsc::UnboundedSender<Instant>) {
        loop {
            match &mut self {
                Self::Stream(feeds) => drop(feeds[0].next().await.unwrap()),
                Self::Socket(socket) => drop(socket.next().await),
            }
            let _ = arrivals.send(Instant::now());
        }
    }
}

pub async fn fan_out(rig: &Rig) {
    let trader = rig.margined("bidder", 1_000_000).await.0;
    for (way, readers) in ["stream", "WebSocket"]
        .into_iter()
        .flat_map(|way| [1, 1_000, 15_000].map(|readers| (way, readers)))
    {
        // A new process, whose allocator has nothing to spare.
        rig.cluster.stop([GATEWAY]).await;
        let web = start_gateway(rig).await;
        web.peek("/v1/status").await;
        let (before, start) = (gateway_memory(rig), Instant::now());
        let (arrived, mut arrivals) = mpsc::unbounded_channel();
        let open = |number| Reader::open(rig, (way == "WebSocket").then_some(&web), number);
        let opened: Vec<_> =
            stream::iter(0..readers).map(open).buffer_unordered(256).collect().await;
        let opening = start.elapsed();
        let _readers: JoinSet<_> =
            opened.into_iter().map(|reader| reader.relay(arrived.clone())).collect();

        let (meter, mut times) = (Meter::start(rig), Vec::<Duration>::new());
        for _ in 0..ORDERS {
            let sent = Instant::now();
            persist(|| trader.place(NewOrder { market: MARKET, ..limit(Side::Buy, 1, 99) }))
                .await
                .unwrap();
            for _ in 0..readers {
                times.push(arrivals.recv().await.unwrap() - sent);
            }
        }
        meter.report(&format!("order to book update, {readers} readers, {way}"), times);
        if readers >= 1_000 {
            let each = gateway_memory(rig).saturating_sub(before) / readers as u64;
            println!("    opened in {opening:.1?}; {each} bytes of the gateway's memory each");
        }
    }
}
