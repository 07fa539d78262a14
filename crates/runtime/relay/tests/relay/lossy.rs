//! A network that, like TCP after a long cut, does not try again what it was carrying.

use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use host::{Listener, Net, Stream};
use tokio::io::{copy_bidirectional, duplex};
use tokio::sync::watch;

pub struct Lossy {
    pub net: Arc<dyn Net>,
    /// Whatever is open or being dialled while this is true hangs for good.
    pub is_cut: watch::Receiver<bool>,
}

impl Net for Lossy {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            if *self.is_cut.borrow() {
                std::future::pending::<()>().await;
            }
            let (mut far, mut is_cut) = (self.net.connect(address).await?, self.is_cut.clone());
            let (own, mut near) = duplex(1 << 16);
            tokio::spawn(async move {
                tokio::select! {
                    _ = copy_bidirectional(&mut near, &mut far) => return,
                    _ = is_cut.wait_for(|it| *it) => {}
                }
                std::future::pending().await
            });
            Ok(Box::new(own) as Stream)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.net.listen(address)
    }
}
