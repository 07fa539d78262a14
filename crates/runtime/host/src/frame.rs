//! Messages on a byte stream: a little-endian `u32` length, then that many bytes.
//!
//! A frame past the limit is refused on its length alone, and memory grows only with the bytes that
//! really arrive. Frames that are ready together leave in one write.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::task::coop::unconstrained;

use crate::Stream;

const LENGTH_BYTES: usize = 4;
/// A reader's buffer starts small, because most connections are idle, and grows with traffic.
const READ_BYTES_MIN: usize = 512;
const READ_BYTES_MAX: usize = 256 << 10;
/// How much [`FrameWriter::forward`] gathers for one write.
const COALESCE_BYTES_MAX: usize = 256 << 10;

/// Splits a connection into framed halves. Incoming frames may hold `frame_bytes_max` bytes.
pub fn split(stream: Stream, frame_bytes_max: usize) -> (FrameReader, FrameWriter) {
    let (reading, writing) = tokio::io::split(stream);
    (FrameReader::new(reading, frame_bytes_max), FrameWriter::new(writing))
}

/// Appends to `frames` the frame that `encode` writes.
pub fn append(frames: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    let start = frames.len();
    frames.extend_from_slice(&[0; LENGTH_BYTES]);
    encode(frames);
    let length = u32::try_from(frames.len() - start - LENGTH_BYTES);
    let length = length.expect("a frame is under 4 GiB").to_le_bytes();
    frames[start..start + LENGTH_BYTES].copy_from_slice(&length);
}

/// The receiving half.
pub struct FrameReader<R = ReadHalf<Stream>> {
    source: R,
    buffer: BytesMut,
    read_bytes: usize,
    frame_bytes_max: usize,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub fn new(source: R, frame_bytes_max: usize) -> Self {
        Self { source, buffer: BytesMut::new(), read_bytes: READ_BYTES_MIN, frame_bytes_max }
    }

    /// The next frame, or `None` if the peer closed between frames. Cancel-safe.
    ///
    /// A frame past the limit is [`io::ErrorKind::InvalidData`].
    pub async fn next(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            if let Some(frame) = self.buffered()? {
                return Ok(Some(frame));
            }
            if !self.read_more().await? {
                return Ok(None);
            }
        }
    }

    /// Reads until the next frame is whole or `bytes` of it have come, and gives its length if it is
    /// still unfinished. Cancel-safe.
    pub async fn unfinished_at(&mut self, bytes: usize) -> io::Result<Option<usize>> {
        loop {
            match self.length()? {
                Some(length) if self.buffer.len() >= LENGTH_BYTES + length => return Ok(None),
                Some(length) if self.buffer.len() > bytes => return Ok(Some(length)),
                _ if !self.read_more().await? => return Ok(None),
                _ => {}
            }
        }
    }

    /// Takes in what has arrived, without waiting, and says whether that was all of it. It stops once
    /// it holds as much as the longest read. A failure is left for the next read to find.
    pub fn read_ahead(&mut self) -> bool {
        while self.buffer.len() < READ_BYTES_MAX {
            if !matches!(unconstrained(self.read_more()).now_or_never(), Some(Ok(true))) {
                return true;
            }
        }
        false
    }

    /// Gives `false` if the peer closed between frames.
    async fn read_more(&mut self) -> io::Result<bool> {
        self.buffer.reserve(self.read_bytes);
        let read = self.source.read_buf(&mut self.buffer).await?;
        if read == 0 && !self.buffer.is_empty() {
            let why = "the connection closed in the middle of a frame";
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, why));
        }
        self.read_bytes = (2 * read).clamp(READ_BYTES_MIN, READ_BYTES_MAX);
        Ok(read > 0)
    }

    /// How many bytes have arrived that no frame has been returned for.
    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The next frame if it has already arrived in full, for handling frames in batches.
    pub fn buffered(&mut self) -> io::Result<Option<Bytes>> {
        let Some(length) = self.length()? else { return Ok(None) };
        if self.buffer.len() < LENGTH_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(LENGTH_BYTES);
        Ok(Some(self.buffer.split_to(length).freeze()))
    }

    fn length(&self) -> io::Result<Option<usize>> {
        let Some(length) = self.buffer.first_chunk() else { return Ok(None) };
        let length = u32::from_le_bytes(*length) as usize;
        if length > self.frame_bytes_max {
            let why =
                format!("a frame of {length} bytes is over the limit of {}", self.frame_bytes_max);
            return Err(io::Error::new(io::ErrorKind::InvalidData, why));
        }
        Ok(Some(length))
    }
}

/// The sending half.
pub struct FrameWriter<W = WriteHalf<Stream>> {
    sink: W,
    buffer: Vec<u8>,
    written: usize,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub fn new(sink: W) -> Self {
        Self { sink, buffer: Vec::new(), written: 0 }
    }

    /// Adds a frame to the next [`flush`](Self::flush).
    pub fn queue(&mut self, frame: &[u8]) {
        self.queue_with(|buffer| buffer.extend_from_slice(frame));
    }

    /// Adds the frame that `encode` appends to the buffer, which saves a copy.
    pub fn queue_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        append(&mut self.buffer, encode);
    }

    /// How many bytes wait for a flush.
    pub fn queued_bytes(&self) -> usize {
        self.buffer.len() - self.written
    }

    /// Writes everything queued. Cancel-safe: the next flush carries on where this one stopped.
    pub async fn flush(&mut self) -> io::Result<()> {
        while self.queued_bytes() > 0 {
            match self.sink.write(&self.buffer[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => self.written += written,
            }
        }
        self.written = 0;
        self.buffer.clear();
        self.buffer.shrink_to(4 * COALESCE_BYTES_MAX);
        self.sink.flush().await
    }

    /// Queues one frame and flushes.
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.queue(frame);
        self.flush().await
    }

    /// Sends what arrives on `frames` until every sender is gone, then closes this direction.
    pub async fn forward<F: AsRef<[u8]>>(
        mut self,
        mut frames: mpsc::Receiver<F>,
    ) -> io::Result<()> {
        while let Some(frame) = frames.recv().await {
            self.queue(frame.as_ref());
            while self.queued_bytes() < COALESCE_BYTES_MAX
                && let Ok(frame) = frames.try_recv()
            {
                self.queue(frame.as_ref());
            }
            self.flush().await?;
        }
        self.close().await
    }

    /// Flushes, then tells the peer that nothing more will come.
    pub async fn close(&mut self) -> io::Result<()> {
        self.flush().await?;
        self.sink.shutdown().await
    }
}
