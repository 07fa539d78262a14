//! Commands, queries and history: straight to a replica, on the gateway's stream, and over HTTP.

use std::time::Duration;

use client::Ledger;
use futures::future::join_all;
use hyper::body::Bytes;
use tokio::time::Instant;
use wire::stream::Consistency;
use wire::*;

use crate::Meter;
use crate::harness::*;
use crate::web::{Web, through_gateway};

const EACH_FOR: Duration = Duration::from_secs(2);

#[derive(Clone)]
enum Call {
    Command(Box<SecretKey>, Action),
    /// A query, and the route that asks it.
    Query(Query, Consistency, String),
    Get(String),
}

/// A right answer, as text, has this in it so many times.
type Expected = (&'static str, usize);

enum Answer {
    Done(Done),
    View(View),
    Text(Bytes),
}

impl Answer {
    fn check(&self, (part, times): Expected) {
        let text = match self {
            Self::Done(done) => serde_json::to_string(done).unwrap(),
            Self::View(view) => serde_json::to_string(view).unwrap(),
            Self::Text(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        };
        assert_eq!(text.matches(part).count(), times, "{part} in {text:.2000}");
    }
}

enum Way {
    Stream(Ledger),
    /// With a ledger for signing.
    Http(Web, Ledger),
}

impl Way {
    async fn call(&mut self, call: &Call) -> Answer {
        let (status, body) = match (self, call) {
            (Way::Stream(venue), Call::Command(key, action)) => {
                return Answer::Done(venue.execute(key, action.clone()).await.unwrap());
            }
            (Way::Stream(venue), Call::Query(query, consistency, _)) => {
                return Answer::View(venue.query(query.clone(), *consistency).await.unwrap().value);
            }
            (Way::Stream(_), Call::Get(_)) => unreachable!("the history is served over HTTP alone"),
            (Way::Http(web, venue), Call::Command(key, action)) => {
                let signed = venue.sign(key, action.clone()).await.unwrap();
                web.send("POST", "/v1/commands", serde_json::to_vec(&signed).unwrap()).await
            }
            (Way::Http(web, _), Call::Query(.., route) | Call::Get(route)) => {
                web.send("GET", route, "").await
            }
        };
        assert_eq!(status, 200, "{body:?}");
        Answer::Text(body)
    }
}

/// Has `callers` repeat `call` for a while, by each way that can carry it. Every call must
/// succeed, and each caller's last answer is checked once the clock has stopped.
async fn time(rig: &Rig, web: &Web, name: &str, callers: usize, call: Call, expected: Expected) {
    let streams =
        [("replica", rig.client.venue().clone()), ("stream", through_gateway(rig).venue().clone())];
    for (way, venue) in streams.into_iter().filter(|_| !matches!(call, Call::Get(_))) {
        let ways = (0..callers).map(|_| Way::Stream(venue.clone())).collect();
        repeat(rig, &format!("{name}, {callers} at once, {way}"), ways, &call, expected).await;
    }
    let open = async |_| Way::Http(Web::open(&web.address).await, rig.client.venue().clone());
    let ways = join_all((0..callers).map(open)).await;
    repeat(rig, &format!("{name}, {callers} at once, HTTP"), ways, &call, expected).await;
}

async fn repeat(rig: &Rig, name: &str, ways: Vec<Way>, call: &Call, expected: Expected) {
    let (meter, end) = (Meter::start(rig), Instant::now() + EACH_FOR);
    let callers = ways.into_iter().map(|mut way| {
        let call = call.clone();
        tokio::spawn(async move {
            let (mut times, mut last) = (vec![], None);
            while let Some(start) = Some(Instant::now()).filter(|now| *now < end) {
                last = Some(way.call(&call).await);
                times.push(start.elapsed());
            }
            (times, last)
        })
    });
    let (times, last): (Vec<_>, Vec<_>) =
        join_all(callers).await.into_iter().map(Result::unwrap).unzip();
    meter.report(name, times.concat());
    last.iter().flatten().for_each(|answer| answer.check(expected));
}

/// Orders and then their cancel, so that the book stays as it was.
fn place_and_cancel(orders: usize) -> Action {
    let mut instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 99) }; orders];
    instructions.push(Instruction::CancelAll { market: None });
    Action::Trade { account: None, instructions }
}

pub async fn commands(rig: &Rig, web: &Web) {
    rig.margined("sender", 1_000_000).await;
    for (orders, callers) in [(1, 1), (1, 512), (99, 1), (99, 16)] {
        let call = Call::Command(SecretKey::from_phrase("sender").into(), place_and_cancel(orders));
        let name = format!("command of {orders} order(s) and a cancel");
        time(rig, web, &name, callers, call, (r#""open":"1""#, orders)).await;
    }
}

pub async fn queries(rig: &Rig, web: &Web) {
    let (quoter, market) = (rig.margined("quoter", 10_000_000).await.0, MarketId(1));
    for level in 0..480 {
        let order = |side, cents: u64| {
            NewOrder::new(
                market,
                side,
                Size::whole(1),
                OrderKind::Limit { price: Price(cents * 10_000) },
            )
        };
        let orders = [order(Side::Buy, 9_999 - level), order(Side::Sell, 10_001 + level)];
        quoter.trade(orders.map(|order| Instruction::Place { order }).into()).await.unwrap();
    }
    let (account, fresh) = (quoter.key(), Consistency::Linearizable);
    let (margin, route) = (Query::Margin { account }, format!("/v1/accounts/{account}"));
    let (credited, priced) = ((r#""credit":"9800000""#, 1), (r#""price""#, 960));
    let calls = [
        ("margin", credited, Call::Query(margin.clone(), fresh, format!("{route}/margin"))),
        (
            "margin, committed",
            credited,
            Call::Query(
                margin,
                Consistency::Committed,
                format!("{route}/margin?consistency=committed"),
            ),
        ),
        (
            "book of 960 levels",
            priced,
            Call::Query(
                Query::Book { market, depth: 500 },
                fresh,
                "/v1/markets/1/book?depth=500".into(),
            ),
        ),
        (
            "account of 960 orders",
            priced,
            Call::Query(Query::Account { account }, fresh, route.clone()),
        ),
        (
            "where is my collateral",
            (r#""remaining":"10000000""#, 1),
            Call::Get(format!("{route}/collateral")),
        ),
    ];
    for (name, expected, call) in calls {
        for callers in [1, 128] {
            time(rig, web, name, callers, call.clone(), expected).await;
        }
    }
}

pub async fn history(rig: &Rig, web: &Web) {
    let (maker, taker) =
        (rig.margined("maker", 100_000_000).await.0, rig.margined("taker", 100_000_000).await.0);
    let (route, mut fills) = (format!("/v1/accounts/{}", taker.key()), 0);
    for size in [100, 100_000] {
        while fills < size {
            maker.place(limit(Side::Sell, 100, 100)).await.unwrap();
            taker
                .trade(vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }; 100])
                .await
                .unwrap();
            fills += 100;
        }
        time(
            rig,
            web,
            &format!("statement of {fills} fills"),
            1,
            Call::Get(format!("{route}/statement")),
            (",fill,", fills),
        )
        .await;
        for callers in [1, 128] {
            time(
                rig,
                web,
                &format!("page of 100 of {fills} fills"),
                callers,
                Call::Get(format!("{route}/history")),
                (r#""realised""#, 100),
            )
            .await;
        }
    }
}
