//! Waiting for an outside signer, without letting its commands overtake each other.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::Poll;

use futures::future::try_join;
use futures::poll;
use parking_lot::Mutex;
use tokio::time::timeout;
use wire::*;

use super::Ledger;
use crate::clock::Called;
use crate::in_order::InOrder;
use crate::{Error, Result, Signer, sign_command};

/// A queue for each key that is signing, so that a slow signer holds up no other.
#[derive(Default)]
pub(super) struct Queues(Mutex<BTreeMap<Key, Weak<InOrder<()>>>>);

impl Queues {
    fn of(&self, key: Key) -> Arc<InOrder<()>> {
        let mut queues = self.0.lock();
        queues.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, it| it.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(key, Arc::downgrade(&queue));
            queue
        })
    }
}

impl Ledger {
    /// An outside signer has until the command's deadline, which counts from when the user `called`.
    pub(super) async fn sign_in_time(
        &self,
        called: Called,
        command: Command,
        signer: &dyn Signer,
    ) -> Result<Signed> {
        if let Some(secret) = signer.secret() {
            return Ok(command.sign(secret));
        }
        let life = self.life_of(&command.action);
        let left = life.0.checked_sub(called.age(self.host()).0).ok_or(Refusal::DeadlinePassed)?;
        let signed = timeout(Span(left).into(), sign_command(command, signer)).await;
        let late =
            || Error::signer(format_args!("it did not answer within the deadline of {life}"));
        signed.map_err(|_| late())?
    }

    /// Has `command` signed beside its signer's others, and begins to `send` it after the earlier ones.
    pub(super) async fn sign_and_send<T, Sending: Future<Output = Result<T>>>(
        &self,
        called: Called,
        command: Command,
        signer: &dyn Signer,
        send: impl FnOnce(Signed) -> Sending,
    ) -> Result<T> {
        let queue = self.0.signing.of(command.signer);
        let signing = self.sign_in_time(called, command, signer);
        let (turn, signed) = try_join(async { Ok(queue.lock().await) }, signing).await?;
        let mut sending = Box::pin(send(signed));
        // The first poll gives it its place in the outbox.
        let first = poll!(&mut sending);
        drop(turn);
        match first {
            Poll::Ready(result) => result,
            Poll::Pending => sending.await,
        }
    }
}
