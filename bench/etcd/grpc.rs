//! The three calls of etcd's gRPC API that the benchmark needs, straight on HTTP/2.
//!
//! The messages are declared here with the field numbers of etcd's `rpc.proto`, so nothing needs
//! `protoc`. Only the fields that are used are declared.

use anyhow::{Context, Result, ensure};
use bytes::{BufMut, Bytes};
use prost::Message;
use tokio::net::TcpStream;

/// A message follows a compression flag and a length.
const FRAME_HEADER: usize = 5;

#[derive(Message)]
pub struct Put {
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

#[derive(Message)]
struct Operation {
    #[prost(message, required, tag = "2")]
    put: Put,
}

#[derive(Message)]
struct Transaction {
    #[prost(message, repeated, tag = "2")]
    success: Vec<Operation>,
}

#[derive(Message)]
pub struct Status {
    #[prost(message, required, tag = "1")]
    header: Header,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "4")]
    leader: u64,
}

#[derive(Message)]
struct Header {
    #[prost(uint64, tag = "2")]
    member: u64,
}

impl Status {
    pub fn has_leader(&self) -> bool {
        self.leader != 0
    }

    pub fn is_leader(&self) -> bool {
        self.leader == self.header.member
    }
}

/// One connection, which carries any number of calls at once.
#[derive(Clone)]
pub struct Connection(h2::client::SendRequest<Bytes>);

impl Connection {
    pub async fn open(port: u16) -> Result<Self> {
        let socket = TcpStream::connect(("127.0.0.1", port)).await?;
        socket.set_nodelay(true)?;
        let (sender, driver) = h2::client::Builder::new()
            .initial_connection_window_size(1 << 24)
            .handshake(socket)
            .await?;
        tokio::spawn(driver);
        Ok(Self(sender))
    }

    pub async fn status(&self) -> Result<Status> {
        self.call("Maintenance/Status", ()).await
    }

    /// Commits the puts in one request. Their keys must differ.
    pub async fn write(&self, mut puts: Vec<Put>) -> Result<()> {
        if puts.len() == 1 {
            return self.call("KV/Put", puts.remove(0)).await;
        }
        let success = puts.into_iter().map(|put| Operation { put }).collect();
        self.call("KV/Txn", Transaction { success }).await
    }

    async fn call<T: Message + Default>(&self, method: &str, message: impl Message) -> Result<T> {
        let mut frame = Vec::with_capacity(FRAME_HEADER + message.encoded_len());
        frame.put_u8(0);
        frame.put_u32(message.encoded_len() as u32);
        message.encode(&mut frame)?;
        let request = http::Request::post(format!("http://127.0.0.1/etcdserverpb.{method}"))
            .header("content-type", "application/grpc")
            .header("te", "trailers")
            .body(())?;
        let (response, mut body) = self.0.clone().ready().await?.send_request(request, false)?;
        body.send_data(frame.into(), true)?;

        let (head, mut body) = response.await?.into_parts();
        let mut answer = vec![];
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            answer.extend_from_slice(&chunk);
        }
        let verdict = body.trailers().await?.unwrap_or(head.headers);
        let succeeded = verdict.get("grpc-status").is_some_and(|status| status == "0");
        ensure!(succeeded, "etcd refused {method}: {:?}", verdict.get("grpc-message"));
        Ok(T::decode(answer.get(FRAME_HEADER..).context("an empty answer")?)?)
    }
}
