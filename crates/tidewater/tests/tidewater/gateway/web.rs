//! Plain HTTP and WebSocket clients for a cluster's gateway.

use client::{Client, Options};
use cluster::Process;
use futures::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::body::{Bytes, Incoming};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::harness::{PATIENCE, Rig, becomes};

pub const GATEWAY: Process = Process::Gateway(0);

/// Starts the gateway, and waits until it says that it is ready.
pub async fn start_gateway(rig: &Rig) -> Web {
    rig.cluster.start(GATEWAY).unwrap();
    let address = rig.cluster.gateway(0).unwrap().http;
    becomes(true, async || TcpStream::connect(&address).await.is_ok()).await;
    becomes(200, async || Web::open(&address).await.send("GET", "/ready", "").await.0).await;
    Web::open(&address).await
}

/// A client whose every call goes through the gateway's binary stream.
pub fn through_gateway(rig: &Rig) -> Client {
    let gateway = Some(rig.cluster.gateway(0).unwrap().stream.parse().unwrap());
    let options = Options { gateway, ..Options::default() };
    Client::with_options(host::Host::real(), rig.site().deployment().clone(), options)
}

/// The metric that is called `name` after `tidewater_`, labels included, if `address` has it.
pub async fn scrape(address: &str, name: &str) -> Option<f64> {
    let (_, text) = Web::open(address).await.send("GET", "/metrics", "").await;
    let name = format!("tidewater_{name} ");
    str::from_utf8(&text).unwrap().lines().find_map(|line| line.strip_prefix(&name)?.parse().ok())
}

async fn connect(address: &str) -> TcpStream {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

/// One HTTP connection, opened again if the gateway has closed it.
pub struct Web {
    pub address: String,
    sender: SendRequest<Full<Bytes>>,
}

impl Web {
    pub async fn open(address: &str) -> Self {
        let (sender, connection) = handshake(TokioIo::new(connect(address).await)).await.unwrap();
        tokio::spawn(connection);
        Self { address: address.to_owned(), sender }
    }

    pub async fn send(
        &mut self,
        method: &str,
        route: &str,
        body: impl Into<Bytes>,
    ) -> (u16, Bytes) {
        let request = Request::builder().method(method).uri(route).header("host", &self.address);
        let response = self.ask(request.body(Full::new(body.into())).unwrap()).await;
        (response.status().as_u16(), response.collect().await.unwrap().to_bytes())
    }

    /// The answer to `request`, with its body still to be read.
    pub async fn ask(&mut self, request: Request<Full<Bytes>>) -> Response<Incoming> {
        if self.sender.ready().await.is_err() {
            *self = Self::open(&self.address).await;
        }
        self.sender.send_request(request).await.unwrap()
    }

    pub async fn json(&mut self, method: &str, route: &str, body: impl ToString) -> (u16, Value) {
        let (status, body) = self.send(method, route, body.to_string()).await;
        (status, serde_json::from_slice(&body).unwrap_or_else(|_| panic!("{route}: {body:?}")))
    }

    /// The answer to a request that must succeed.
    pub async fn get(&mut self, route: &str) -> Value {
        let (status, body) = self.json("GET", route, "").await;
        assert_eq!(status, 200, "{route}: {body}");
        body
    }

    /// The same on a new connection, for polling.
    pub async fn peek(&self, route: &str) -> Value {
        Self::open(&self.address).await.get(route).await
    }

    pub async fn metric(&self, name: &str) -> f64 {
        scrape(&self.address, &format!("gateway_{name}")).await.expect(name)
    }

    /// A new WebSocket that has sent `request`.
    pub async fn socket(&self, request: Value) -> Socket {
        let mut socket = self.socket_at("/v1/feeds").await;
        socket.send(request).await;
        socket
    }

    pub async fn socket_at(&self, route: &str) -> Socket {
        let (url, stream) = (format!("ws://{}{route}", self.address), connect(&self.address).await);
        let config = WebSocketConfig::default().read_buffer_size(4_096);
        Socket(client_async_with_config(url, stream, Some(config)).await.unwrap().0)
    }
}

pub struct Socket(pub WebSocketStream<TcpStream>);

impl Socket {
    pub async fn send(&mut self, text: impl ToString) {
        self.0.send(Message::text(text.to_string())).await.unwrap();
    }

    pub async fn next(&mut self) -> Value {
        let text = async {
            loop {
                if let Message::Text(text) = self.0.next().await.unwrap().unwrap() {
                    return text;
                }
            }
        };
        serde_json::from_str(&timeout(PATIENCE, text).await.expect("a message comes")).unwrap()
    }
}
