//! Asking which shed orders can never run, many at a time.
//!
//! Orders that are shed together share one request, and a gateway gathers its callers' requests again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;
use super::outcomes::FATE_TIME_MAX;
use super::time::CONFIRMATION_TIME_MAX;
use crate::{Error, Result};

/// Batches that are not full are this far apart, so a gateway adds 50 questions a second to an overload.
const BATCH_GAP: Duration = Duration::from_millis(20);
/// They are a gap further apart for each so many that are under way, so slow answers make them fuller.
const BATCHES_PER_GAP: usize = 4;
/// With this many under way, a client begins no more for its own orders. That is 30,000 orders a second
/// even if each batch takes a second.
const OWN_BATCHES_MAX: usize = 128;
/// The same for its callers'. A gateway lets in as many orders, which may only half fill their batches.
const BATCHES_MAX: usize = 4 * OWN_BATCHES_MAX;

/// Lists whose signatures are good.
type Lists = Result<Arc<[SignedRevocations]>>;

pub(super) struct Batches {
    newest: Mutex<Option<Batch>>,
    room: Arc<Semaphore>,
    /// Whether the venue is known to have activated version 6.
    has_sessions: AtomicBool,
}

struct Batch {
    /// They are taken when it `starts`.
    orders: Arc<Mutex<Option<Vec<CommandId>>>>,
    starts: Instant,
    lists: Shared<BoxFuture<'static, Lists>>,
}

impl Default for Batches {
    fn default() -> Self {
        let (newest, has_sessions) = Default::default();
        Self { newest, room: Arc::new(Semaphore::new(BATCHES_MAX)), has_sessions }
    }
}

impl Ledger {
    /// The signed lists that name any of these `orders`, which can then never run. An order that is in
    /// none has run, or still can. One of `replicas` signs, if any still serves.
    pub async fn signed_lists(
        &self,
        orders: &[CommandId],
        replicas: &[Key],
    ) -> Result<Vec<SignedRevocations>> {
        Refusal::unless_within("orders", orders.len(), REVOCATIONS_MAX)?;
        Refusal::unless_within("replicas", replicas.len(), KEYS)?;
        let all = self.join_batch(orders, BATCHES_MAX)?.await?;
        let mut hashes = Vec::from_iter(orders.iter().map(CommandId::hash));
        hashes.sort_unstable();
        let names_any = |list: &&SignedRevocations| {
            list.orders.iter().any(|it| hashes.binary_search(it).is_ok())
        };
        let lists = Vec::from_iter(all.iter().filter(names_any).cloned());
        if lists.iter().all(|it| replicas.contains(&it.replica)) {
            return Ok(lists);
        }
        match self.ask_listed(&Request::Revoked { orders: orders.to_vec() }, replicas).await {
            Some(Response::Revoked(by_listed)) => Ok(by_listed),
            _ => Ok(lists),
        }
    }

    /// Whether a list can speak for this command. Under version 4 it could name a close that then ran.
    pub(super) async fn may_be_listed(&self, command: &Command) -> bool {
        if self.id() != LedgerId::VENUE || !command.action.has_orders() {
            return false;
        }
        let known = &self.0.lists.has_sessions;
        if !command.action.opens_risk()
            && !known.load(Relaxed)
            && let Ok(Ok(versions)) = timeout(CONFIRMATION_TIME_MAX, self.versions()).await
        {
            let since = Change::SessionsBarOrders.since().number();
            known.fetch_or(versions.value.active >= since, Relaxed);
        }
        command.action.opens_risk() || known.load(Relaxed)
    }

    /// Whether a replica has signed that an order which [may be listed](Self::may_be_listed) never ran,
    /// and never can.
    pub(super) async fn is_listed(&self, order: &Command) -> bool {
        let id = order.id();
        let Ok(lists) = self.join_batch(&[id], OWN_BATCHES_MAX) else { return false };
        let hash = id.hash();
        lists.await.is_ok_and(|lists| lists.iter().any(|it| it.orders.contains(&hash)))
    }

    fn join_batch(
        &self,
        orders: &[CommandId],
        most: usize,
    ) -> Result<Shared<BoxFuture<'static, Lists>>> {
        let (mut newest, now) = (self.0.lists.newest.lock(), Instant::now());
        let under_way = BATCHES_MAX - self.0.lists.room.available_permits();
        let gap = BATCH_GAP * (1 + under_way / BATCHES_PER_GAP) as u32;
        let starts = match &*newest {
            Some(batch) => match &mut *batch.orders.lock() {
                Some(gathered) if gathered.len() + orders.len() <= REVOCATIONS_MAX => {
                    gathered.extend(orders);
                    return Ok(batch.lists.clone());
                }
                Some(_) => batch.starts,
                None => now.max(batch.starts + gap),
            },
            None => now,
        };
        let room = self.0.lists.room.clone().try_acquire_owned();
        let room = room.ok().filter(|_| under_way < most).ok_or(Refusal::Overloaded)?;
        let orders = Arc::new(Mutex::new(Some(orders.to_vec())));
        let (ledger, gathered) = (self.clone(), orders.clone());
        let task = tokio::spawn(async move {
            let _room = room;
            sleep_until(starts).await;
            let orders = gathered.lock().take().unwrap_or_default();
            // A gateway soon gives up by itself. Any longer wait is in the connection, where a second
            // request would wait as long.
            let patience =
                if ledger.uses_gateway() { FATE_TIME_MAX } else { CONFIRMATION_TIME_MAX };
            let lists =
                timeout(patience.min(ledger.patience()), ledger.ask_for_lists(orders)).await;
            lists.unwrap_or_else(|_| Err(ledger.unreachable(None)))
        });
        let lists = task.map(|it| it.map_err(Refusal::unavailable)?).boxed().shared();
        Ok(newest.insert(Batch { orders, starts, lists }).lists.clone())
    }

    /// It is boxed because asking can lead back here.
    fn ask_for_lists(&self, orders: Vec<CommandId>) -> BoxFuture<'_, Lists> {
        Box::pin(async move {
            let replicas = self.believed_identities().await?;
            let answer = if self.uses_gateway() {
                let (secrets, replicas) = (vec![], replicas.clone());
                let request = Request::RevokeOwn { orders, secrets, replicas };
                self.connection().await.call(&request).await
            } else {
                Some(self.ask(&Request::Revoked { orders }).await?)
            };
            let mut lists = match answer {
                Some(Response::Revoked(lists)) => lists,
                Some(Response::Refused(refusal)) => return Err(self.error(Some(refusal))),
                Some(_) => return Err(Error::Protocol { expected: "signed lists of orders" }),
                None => return Err(self.error(None)),
            };
            let (deployment, _) = self.origin();
            lists.truncate(REVOCATIONS_MAX);
            lists
                .retain(|it| !self.uses_gateway() || it.is_signed_by_one_of(&replicas, deployment));
            Ok(lists.into())
        })
    }
}
