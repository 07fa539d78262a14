//! Opens a WebSocket, and sends text on it without copying the whole of a long message.

use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::response::Response;
use futures::{SinkExt, StreamExt};
use gateway::limits::{LINGER_TIME_MAX, UNSENT_BYTES_PAUSE};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
pub use tokio_tungstenite::tungstenite::{Error, Message};

use crate::problem::Problem;

/// The largest message that a client may send. It holds a trade of 100 instructions, and needs no room
/// under the bound on large requests that are still arriving.
const MESSAGE_BYTES_MAX: usize = UNSENT_BYTES_PAUSE;
/// The most that one read takes, and the buffer that every idle socket keeps. One order fits.
const READ_BYTES: usize = 1_024;
/// How much gathers for one write. A longer message leaves in fragments of this size.
const WRITE_BYTES: usize = 16 << 10;

pub type WebSocket = WebSocketStream<TokioIo<Upgraded>>;

/// The answer that accepts `request`, and the socket that opens once it has been sent.
pub fn accept(
    request: Request,
) -> Result<(Response, impl Future<Output = hyper::Result<WebSocket>>), Problem> {
    let response = create_response_with_body(&request, Body::empty)
        .map_err(|why| Problem::malformed(format_args!("open this as a WebSocket ({why})")))?;
    let config = WebSocketConfig::default()
        .max_message_size(Some(MESSAGE_BYTES_MAX))
        .max_frame_size(Some(MESSAGE_BYTES_MAX))
        .read_buffer_size(READ_BYTES)
        .write_buffer_size(WRITE_BYTES);
    let upgrade = hyper::upgrade::on(request);
    Ok((response, async move {
        Ok(WebSocket::from_raw_socket(TokioIo::new(upgrade.await?), Role::Server, Some(config))
            .await)
    }))
}

/// Queues the one message that is `start` followed by `rest`.
pub async fn feed_text(socket: &mut WebSocket, start: String, rest: &str) -> Result<(), Error> {
    let (mut fragment, mut rest, mut kind) = (start.into_bytes(), rest, Data::Text);
    loop {
        let piece;
        (piece, rest) = rest.split_at(rest.floor_char_boundary(WRITE_BYTES));
        fragment.extend_from_slice(piece.as_bytes());
        let payload = Bytes::from(std::mem::take(&mut fragment));
        let frame = Frame::message(payload, OpCode::Data(kind), rest.is_empty());
        socket.feed(Message::Frame(frame)).await?;
        if rest.is_empty() {
            return Ok(());
        }
        kind = Data::Continue;
    }
}

/// Closes because the gateway is stopping, and discards what comes until the client has closed too.
pub async fn go_away(socket: &mut WebSocket) -> Result<(), Error> {
    let reason = "this gateway is stopping".into();
    socket.close(Some(CloseFrame { code: CloseCode::Away, reason })).await?;
    let discarding = async { while let Some(Ok(_)) = socket.next().await {} };
    _ = tokio::time::timeout(LINGER_TIME_MAX, discarding).await;
    Ok(())
}

/// Closes with the code that RFC 6455 gives for the client's `mistake`.
pub async fn close_for(socket: &mut WebSocket, mistake: &Error) -> Result<(), Error> {
    let code = match mistake {
        Error::Capacity(_) => CloseCode::Size,
        Error::Utf8(_) => CloseCode::Invalid,
        _ => CloseCode::Protocol,
    };
    socket.close(Some(CloseFrame { code, reason: Default::default() })).await
}
