//! Making the shedding of orders final, many at a time.
//!
//! Orders that are shed together share one request to a gateway. A gateway, or a client without one,
//! has the venue revoke all that it has gathered with one command, and a replica then signs for them.
//!
//! That takes each order's secret, which a client derives from the start of its request id.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};
use wire::stream::{Consistency, Request, Response};
use wire::*;

use super::Ledger;
use super::outcomes::FATE_TIME_MAX;
use super::time::CONFIRMATION_TIME_MAX;
use crate::{Error, Result};

/// Batches that are not full are this far apart, so a gateway adds 50 commands a second to an overload.
const BATCH_GAP: Duration = Duration::from_millis(20);
/// They are a gap further apart for each so many that are under way, so slow answers make them fuller.
const BATCHES_PER_GAP: usize = 4;
/// With this many under way, a client begins no more for its own orders. That is 30,000 orders a second
/// even if the venue revokes none.
const OWN_BATCHES_MAX: usize = 128;
/// The same for its callers'. A gateway lets in as many orders, which may only half fill their batches.
const BATCHES_MAX: usize = 4 * OWN_BATCHES_MAX;
/// How long a batch waits for its command. Those of its orders that have expired need none.
const COMMAND_TIME_MAX: Duration = Duration::from_secs(1);
/// One deadline past a limit of the venue's fails a whole command, so this much is allowed for the clock.
const CLOCK_ERROR: Span = Span::millis(500);

/// Lists whose signatures are good.
type Lists = Result<Arc<[SignedRevocations]>>;

type Wanted = (CommandId, OrderSecret);

pub(super) struct Batches {
    newest: Mutex<Option<Batch>>,
    room: Arc<Semaphore>,
    /// Whether the venue is known to have activated version 5.
    takes_secrets: AtomicBool,
}

struct Batch {
    /// They are taken when it `starts`.
    orders: Arc<Mutex<Option<Vec<Wanted>>>>,
    starts: Instant,
    lists: Shared<BoxFuture<'static, Lists>>,
}

impl Default for Batches {
    fn default() -> Self {
        let (newest, takes_secrets) = Default::default();
        Self { newest, room: Arc::new(Semaphore::new(BATCHES_MAX)), takes_secrets }
    }
}

impl Ledger {
    /// Has the venue revoke `orders` by their `secrets`, and gives the signed lists that name any of them. An order that
    /// is in none has run, or could not be revoked in time. One of `replicas` signs, if any still serves.
    pub async fn revoke(
        &self,
        orders: &[CommandId],
        secrets: &[OrderSecret],
        replicas: &[Key],
    ) -> Result<Vec<SignedRevocations>> {
        Refusal::unless_within("orders", orders.len(), REVOCATIONS_MAX)?;
        Refusal::unless_within("replicas", replicas.len(), KEYS)?;
        Refusal::unless(secrets.len() == orders.len(), "give one secret for each order")?;
        let wanted = Vec::from_iter(orders.iter().copied().zip(secrets.iter().copied()));
        let all = self.join_batch(&wanted, BATCHES_MAX)?.await?;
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

    /// Revokes an order, and says whether a replica has signed that it never ran and never can.
    pub(super) async fn is_revoked(&self, order: &Command) -> bool {
        if !order.action.opens_risk() || self.id() != LedgerId::VENUE {
            return false;
        }
        let id = order.id();
        let Ok(lists) = self.join_batch(&[(id, self.secret_of(id.request))], OWN_BATCHES_MAX)
        else {
            return false;
        };
        let hash = id.hash();
        lists.await.is_ok_and(|lists| lists.iter().any(|it| it.orders.contains(&hash)))
    }

    fn join_batch(
        &self,
        orders: &[Wanted],
        most: usize,
    ) -> Result<Shared<BoxFuture<'static, Lists>>> {
        let (mut newest, now) = (self.0.revocations.newest.lock(), Instant::now());
        let under_way = BATCHES_MAX - self.0.revocations.room.available_permits();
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
        let room = self.0.revocations.room.clone().try_acquire_owned();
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
            let lists = timeout(patience.min(ledger.patience()), ledger.settle_batch(orders)).await;
            lists.unwrap_or_else(|_| Err(ledger.unreachable(None)))
        });
        let lists = task.map(|it| it.map_err(Refusal::unavailable)?).boxed().shared();
        Ok(newest.insert(Batch { orders, starts, lists }).lists.clone())
    }

    /// It is boxed because sending a command can lead back here.
    fn settle_batch(&self, wanted: Vec<Wanted>) -> BoxFuture<'_, Lists> {
        Box::pin(async move {
            let orders = Vec::from_iter(wanted.iter().map(|it| it.0));
            let replicas = self.believed_identities().await?;
            let answer = if self.uses_gateway() {
                let secrets = wanted.iter().map(|it| it.1).collect();
                let request = Request::RevokeOwn { orders, secrets, replicas: replicas.clone() };
                self.connection().await.call(&request).await
            } else {
                _ = timeout(COMMAND_TIME_MAX, self.send_revocations(&wanted)).await;
                Some(self.ask(&Request::Revoked { orders }).await?)
            };
            let mut lists = match answer {
                Some(Response::Revoked(lists)) => lists,
                Some(Response::Refused(refusal)) => return Err(self.error(Some(refusal))),
                Some(_) => return Err(Error::Protocol { expected: "lists of revoked orders" }),
                None => return Err(self.error(None)),
            };
            let (deployment, _) = self.origin();
            lists.truncate(REVOCATIONS_MAX);
            lists
                .retain(|it| !self.uses_gateway() || it.is_signed_by_one_of(&replicas, deployment));
            Ok(lists.into())
        })
    }

    async fn takes_secrets(&self) -> bool {
        let known = &self.0.revocations.takes_secrets;
        let request =
            Request::Query { query: Query::Versions, consistency: Consistency::Committed };
        if !known.load(Relaxed)
            && let Ok(Response::View { view: View::Versions(it), .. }) = self.ask(&request).await
        {
            known.fetch_or(it.active >= Version::V5.number(), Relaxed);
        }
        known.load(Relaxed)
    }

    /// The results do not matter, since only a replica's list says which orders were stopped. Orders
    /// with distant deadlines go apart, as the venue has less room for them.
    async fn send_revocations(&self, orders: &[Wanted]) {
        let takes_secrets = self.takes_secrets().await;
        let Ok(now) = self.now().await else { return };
        let is_within = |it: &Revocation, life| it.deadline.after(CLOCK_ERROR) <= now.after(life);
        let (near, far): (Vec<_>, Vec<_>) = orders
            .iter()
            .map(|(order, secret)| match takes_secrets {
                true => secret.revocation(order.deadline),
                false => Revocation::of(order.deadline, order.digest),
            })
            .filter(|it| it.deadline >= now && is_within(it, REVOCATION_LIFE_MAX))
            .partition(|it| is_within(it, REVOCATION_LIFE_SHORT));
        let commands = [near, far].into_iter().filter(|it| !it.is_empty()).map(|orders| {
            let key = SecretKey::from_seed(self.host().random.bytes());
            self.forward_command(
                self.draft(None, key.public(), Action::Revoke { orders }, now).sign(&key),
            )
        });
        join_all(commands).await;
    }
}
