//! Ways of asking a ledger once for what many clients want.

use std::collections::HashMap;
use std::convert::Infallible;
use std::hash::Hash;
use std::ops::Deref;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

use crate::limits::FAILURE_KEPT;

/// An answer that is on its way, or has arrived.
pub(crate) type Answer<V> = Shared<BoxFuture<'static, V>>;

/// Answers that are shared while they are awaited, and for a moment afterwards.
pub(crate) struct Recent<K, V> {
    kept: Duration,
    /// A shorter time, for some answers.
    kept_max: fn(&V) -> Duration,
    answers: Arc<Mutex<HashMap<K, Answer<V>>>>,
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> Recent<K, V> {
    pub fn new(kept: Duration) -> Self {
        Self { kept, kept_max: |_| Duration::MAX, answers: Arc::default() }
    }

    pub fn find(&self, key: &K) -> Option<Answer<V>> {
        self.answers.lock().get(key).cloned()
    }

    /// The recent answer for `key`, or else `ask`'s. It runs in a task of its own, so a caller
    /// that stops waiting holds up nobody.
    pub fn get(&self, key: K, ask: impl Future<Output = V> + Send + 'static) -> Answer<V> {
        let mut answers = self.answers.lock();
        let answer = answers.entry(key.clone()).or_insert_with(|| {
            let answer = ask.boxed().shared();
            let (driven, answers, kept) = (answer.clone(), self.answers.clone(), self.kept);
            let kept_max = self.kept_max;
            tokio::spawn(async move {
                let kept = kept.min(kept_max(&driven.await));
                tokio::time::sleep(kept).await;
                answers.lock().remove(&key);
            });
            answer
        });
        answer.clone()
    }
}

impl<K, T, E> Recent<K, Result<T, E>> {
    pub fn with_brief_failures(self) -> Self {
        Self { kept_max: |it| if it.is_ok() { Duration::MAX } else { FAILURE_KEPT }, ..self }
    }
}

/// Does `work` in a task of its own, so that it keeps what it holds even if its caller stops waiting.
pub(crate) async fn to_its_end<V: Send + 'static>(
    work: impl Future<Output = V> + Send + 'static,
) -> V {
    match tokio::spawn(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task too.
        Err(_) => std::future::pending().await,
    }
}

struct Question<V, T> {
    /// Held while it is being asked.
    turn: Arc<tokio::sync::Mutex<()>>,
    next: Mutex<Option<Next<V, T>>>,
}

/// The answer that has yet to be asked for, and what each of its callers brought.
type Next<V, T> = (WeakShared<BoxFuture<'static, V>>, Vec<T>);

/// Asks each question once at a time, whether or not its callers wait. Callers who wait together share
/// the next answer, so every caller's answer was asked for after it arrived.
pub(crate) struct Batched<K: Eq + Hash, V, T = ()>(Live<K, Question<V, T>>);

impl<K: Clone + Eq + Hash + Send + Sync + 'static, V: Clone + Send + Sync + 'static> Batched<K, V> {
    pub fn get(&self, key: K, ask: impl Future<Output = V> + Send + 'static) -> Answer<V> {
        self.join(key, (), |_| ask).1
    }
}

impl<K, V, T> Batched<K, V, T>
where
    K: Clone + Eq + Hash + Send + Sync + 'static,
    V: Clone + Send + Sync + 'static,
    T: Send + 'static,
{
    pub fn new() -> Self {
        Self(Live::default())
    }

    /// Adds `item` to those that the next `ask` is given, and returns its place among them.
    pub fn join<F: Future<Output = V> + Send + 'static>(
        &self,
        key: K,
        item: T,
        ask: impl FnOnce(Vec<T>) -> F + Send + 'static,
    ) -> (usize, Answer<V>) {
        let open =
            || Ok::<_, Infallible>(Question { turn: Arc::default(), next: Mutex::default() });
        let Ok(question) = self.0.get(key, open);
        let (mut next, question) = (question.next.lock(), question.clone());
        if let Some((answer, items)) = &mut *next
            && let Some(answer) = answer.upgrade()
        {
            items.push(item);
            return (items.len() - 1, answer);
        }
        let answer = async move {
            let turn = question.turn.clone().lock_owned().await;
            let (_, items) = question.next.lock().take().expect("it stays while a caller waits");
            to_its_end(async move {
                let _held = (turn, question);
                ask(items).await
            })
            .await
        };
        let answer = answer.boxed().shared();
        *next = answer.downgrade().map(|it| (it, vec![item]));
        (0, answer)
    }
}

/// Runs one piece of work at a time for each key, so a crowd that wakes together occupies one thread.
/// The work of a caller that leaves before its turn is never done.
pub(crate) struct Serial<K: Eq + Hash>(Live<K, tokio::sync::Mutex<()>>);

impl<K: Clone + Eq + Hash> Serial<K> {
    pub fn new() -> Self {
        Self(Live::default())
    }

    pub async fn run<T>(&self, key: K, work: impl FnOnce() -> T) -> T {
        let Ok(queue) = self.0.get(key, || Ok::<_, Infallible>(Default::default()));
        let _turn = queue.lock().await;
        work()
    }
}

type Table<K, V> = Mutex<HashMap<K, Weak<Held<K, V>>>>;

/// Values that live as long as somebody holds them.
pub(crate) struct Live<K: Eq + Hash, V>(Arc<Table<K, V>>);

pub(crate) struct Held<K: Eq + Hash, V> {
    key: K,
    value: V,
    table: Arc<Table<K, V>>,
}

impl<K: Eq + Hash, V> Default for Live<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash, V> Live<K, V> {
    pub fn get<E>(
        &self,
        key: K,
        open: impl FnOnce() -> Result<V, E>,
    ) -> Result<Arc<Held<K, V>>, E> {
        let mut table = self.0.lock();
        if let Some(held) = table.get(&key).and_then(Weak::upgrade) {
            return Ok(held);
        }
        let held = Arc::new(Held { key: key.clone(), value: open()?, table: self.0.clone() });
        table.insert(key, Arc::downgrade(&held));
        Ok(held)
    }
}

impl<K: Eq + Hash, V> Deref for Held<K, V> {
    type Target = V;

    fn deref(&self) -> &V {
        &self.value
    }
}

impl<K: Eq + Hash, V> Drop for Held<K, V> {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        // A successor may already have taken this key.
        if table.get(&self.key).is_some_and(|held| held.strong_count() == 0) {
            table.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_is_shared_until_it_is_old() {
        let recent = Recent::new(Duration::from_millis(100));
        let (first, second) = (recent.get("key", async { 1 }), recent.get("key", async { 2 }));
        assert_eq!((first.await, second.await, recent.get("other", async { 3 }).await), (1, 1, 3));
        tokio::time::sleep(Duration::from_millis(101)).await;
        assert_eq!(recent.get("key", async { 4 }).await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_failure_is_not_shared_for_as_long_as_an_answer() {
        let recent = Recent::new(10 * FAILURE_KEPT).with_brief_failures();
        for (made, told) in [(Err(()), Err(())), (Ok(1), Ok(1)), (Ok(2), Ok(1))] {
            assert_eq!(recent.get((), async move { made }).await, told);
            tokio::time::sleep(2 * FAILURE_KEPT).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_an_answer_only_if_it_was_asked_for_after_they_arrived() {
        let batched = Batched::new();
        let call = async |arrival: u64| {
            tokio::time::sleep(Duration::from_millis(arrival)).await;
            batched
                .get("key", tokio::time::sleep(Duration::from_millis(10)).map(move |()| arrival))
                .await
        };
        assert_eq!(futures::future::join_all([0, 2, 4, 9, 12].map(call)).await, [0, 2, 2, 2, 12]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_question_is_not_asked_again_because_its_caller_has_gone() {
        let (batched, asked) = (Batched::new(), Arc::new(Mutex::new(0)));
        for _ in 0..50 {
            let asked = asked.clone();
            let ask = async move {
                *asked.lock() += 1;
                tokio::time::sleep(Duration::from_secs(1)).await
            };
            tokio::time::timeout(Duration::from_millis(10), batched.get("key", ask))
                .await
                .unwrap_err();
        }
        assert_eq!(*asked.lock(), 1);
    }

    #[test]
    fn work_waits_only_for_its_own_key_and_is_dropped_with_its_caller() {
        let serial = Serial::new();
        let meanwhile = || ["key", "other"].map(|key| serial.run(key, || key).now_or_never());
        assert_eq!(serial.run("key", meanwhile).now_or_never(), Some([None, Some("other")]));
        assert_eq!(meanwhile(), [Some("key"), Some("other")]);
    }

    #[test]
    fn a_value_goes_with_its_last_holder() {
        let live = Live::default();
        let get = |value| live.get("key", || Ok::<_, ()>(value)).unwrap();
        let holders = [get(1), get(2)];
        assert_eq!((**holders[0], **holders[1]), (1, 1));
        drop(holders);
        assert!(live.0.lock().is_empty());
        assert_eq!(**get(3), 3);
    }
}
