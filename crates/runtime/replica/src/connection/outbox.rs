//! The answers that wait for one connection.
//!
//! Adding an answer never waits, so nobody is held up by a slow reader. A reader that falls too far
//! behind is cut off, and never sees a gap.

use std::io;

use admission::share::Share;
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::timeout;
use wire::stream::Response;
use wire::{LastAnswer, SignedAnswer};

use crate::limits::{UNREAD_TIME_MAX, UNSENT_BYTES_PAUSE};

pub struct Outbox {
    /// Whole frames, or `None` once the connection has been cut off.
    frames: Mutex<Option<Vec<u8>>>,
    /// Locked before `frames`, so that it sees signed receipts in the order of their frames.
    last_signed: Mutex<LastAnswer>,
    unsent: Share,
    filled: Notify,
    drained: Notify,
    cut: Notify,
}

impl Outbox {
    pub fn new(unsent: Share) -> Self {
        let frames = Mutex::new(Some(Vec::new()));
        let (last_signed, filled, drained, cut) = Default::default();
        Self { frames, last_signed, unsent, filled, drained, cut }
    }

    pub fn send(&self, id: u64, response: Response) {
        self.send_frame(|frame| {
            wire::append(&id, frame);
            response.write(frame);
        });
    }

    pub fn send_signed_receipt(&self, id: u64, receipt: SignedAnswer) {
        let mut last = self.last_signed.lock();
        self.send(id, Response::SignedReceipt(last.abridge(receipt)));
    }

    pub fn send_frame(&self, encode: impl FnOnce(&mut Vec<u8>)) {
        let mut guard = self.frames.lock();
        let Some(frames) = guard.as_mut() else { return };
        let start = frames.len();
        host::frame::append(frames, encode);
        let fits = self.unsent.take(frames.len() - start);
        if !fits {
            *guard = None;
        }
        drop(guard);
        if !fits {
            self.cut.notify_waiters();
        } else if start == 0 {
            self.filled.notify_waiters();
        }
    }

    /// Ends the connection, dropping what it has not been sent.
    pub fn cut_off(&self) {
        *self.frames.lock() = None;
        self.cut.notify_waiters();
    }

    /// Waits until the reader has nearly caught up.
    pub async fn room(&self) {
        self.unsent_at_most(UNSENT_BYTES_PAUSE).await;
    }

    /// Waits until at most `bytes` are unsent.
    pub async fn unsent_at_most(&self, bytes: usize) {
        while self.unsent.held() > bytes {
            let drained = self.drained.notified();
            if self.unsent.held() > bytes {
                drained.await;
            }
        }
    }

    pub fn is_open(&self) -> bool {
        self.frames.lock().is_some()
    }

    /// Completes once the connection has been cut off.
    pub async fn is_cut_off(&self) {
        let cut = self.cut.notified();
        if self.is_open() {
            cut.await;
        }
    }

    /// Writes answers as they come, until the connection fails.
    pub async fn pump(&self, mut sink: impl AsyncWrite + Unpin) -> io::Result<()> {
        let mut batch = Vec::new();
        loop {
            let filled = self.filled.notified();
            if let Some(frames) = self.frames.lock().as_mut() {
                std::mem::swap(frames, &mut batch);
            }
            if batch.is_empty() {
                filled.await;
                continue;
            }
            for piece in batch.chunks(UNSENT_BYTES_PAUSE) {
                let written = async { sink.write_all(piece).await.and(sink.flush().await) };
                timeout(UNREAD_TIME_MAX, written).await??;
                self.unsent.give_back(piece.len());
                self.drained.notify_waiters();
            }
            batch.shrink_to(2 * batch.len().min(UNSENT_BYTES_PAUSE));
            batch.clear();
        }
    }
}
