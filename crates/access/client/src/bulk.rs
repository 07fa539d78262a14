//! One command for each of many liens. Each succeeds or fails by itself.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wire::{Lien, LienId, Span, Usd};

use crate::{Error, Released, Result, Trader};

/// Enough to fill blocks, and few enough that none waits out its deadline in a queue.
const IN_FLIGHT_MAX: usize = 512;

impl Trader {
    pub async fn extend_each(&self, liens: &[LienId], life: Span) -> Vec<(LienId, Result<Lien>)> {
        each(liens, |lien| self.extend(lien, life)).await
    }

    /// Releases what margin can spare of each lien, in order, and seizes at most `seize_max` in all.
    pub async fn release_each(
        &self,
        mut liens: &[LienId],
        seize_max: Option<Usd>,
    ) -> Vec<(LienId, Result<Released>)> {
        let Some(limit) = seize_max else {
            return each(liens, |lien| self.release_with_limit(lien, None, None)).await;
        };
        // The first pays the debt. The others share what it leaves of the limit.
        let (mut results, mut left) = (vec![], limit);
        if let [first, rest @ ..] = liens {
            let result = self.release_with_limit(*first, None, Some(limit)).await;
            left -= match &result {
                Ok(released) => released.seizures.iter().map(|it| it.value).sum::<Usd>().min(limit),
                Err(Error::Refused(_)) => Usd::ZERO,
                Err(_) => limit,
            };
            results.push((*first, result));
            liens = rest;
        }
        let share = Some(Usd(left.0 / liens.len().max(1) as i128));
        results.extend(each(liens, |lien| self.release_with_limit(lien, None, share)).await);
        results
    }
}

/// Once a ledger has been silent, its other liens fail the same way without waiting for it again.
async fn each<T, F: Future<Output = Result<T>>>(
    liens: &[LienId],
    send: impl Fn(LienId) -> F,
) -> Vec<(LienId, Result<T>)> {
    let silent = Mutex::new(BTreeMap::new());
    let one = async |lien: LienId| {
        if let Some(error) = silent.lock().get(&lien.ledger).cloned() {
            return (lien, Err(error));
        }
        let result = send(lien).await;
        if let Err(error @ Error::Unreachable { .. }) = &result {
            silent.lock().insert(lien.ledger, error.clone());
        }
        (lien, result)
    };
    stream::iter(liens.iter().copied()).map(one).buffered(IN_FLIGHT_MAX).collect().await
}
