//! A simulated process's sockets.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use parking_lot::MutexGuard;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::machine::Process;
use super::wires::{EndId, Wires};
use crate::{Listener, Net, Stream};

impl Process {
    fn wires(&self) -> io::Result<MutexGuard<'_, Wires>> {
        self.check_alive()?;
        Ok(self.machine.0.world.wires.lock())
    }

    fn stream(&self, end: EndId) -> Stream {
        Box::new(Socket { process: self.clone(), end })
    }
}

pub(super) struct SimulatedNet(pub(super) Process);

impl Net for SimulatedNet {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            let one_way = self.0.machine.0.world.wires.lock().draw_delay(&[self.0.machine.id()]);
            tokio::time::sleep(2 * one_way).await;
            let from = (self.0.machine.id(), self.0.machine.name());
            let end =
                poll_fn(|context| self.0.wires()?.poll_connect(from, address, context.waker()));
            Ok(self.0.stream(end.await?))
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        Box::pin(async move {
            let address = self.0.wires()?.listen(self.0.machine.id(), address)?;
            Ok(Box::new(Port { process: self.0.clone(), address }) as Box<dyn Listener>)
        })
    }
}

struct Port {
    process: Process,
    address: String,
}

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Stream, String)>> {
        Box::pin(poll_fn(|context| {
            let Ok(mut wires) = self.process.wires() else { return Poll::Pending };
            let accepted =
                wires.poll_accept(self.process.machine.id(), &self.address, context.waker());
            accepted.map(|(end, from)| Ok((self.process.stream(end), from)))
        }))
    }

    fn address(&self) -> String {
        self.address.clone()
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        if let Ok(mut wires) = self.process.wires() {
            wires.stop_listening(self.process.machine.id(), &self.address);
        }
    }
}

struct Socket {
    process: Process,
    end: EndId,
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.process.wires()?.poll_read(self.end, buffer, context.waker()).map(Ok)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.process.wires()?.poll_write(self.end, bytes, context.waker())
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.process.wires()?.finish(self.end);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if let Ok(mut wires) = self.process.wires() {
            wires.close(self.end);
        }
    }
}
