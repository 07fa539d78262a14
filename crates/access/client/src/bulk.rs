//! One command for each of many liens. Each succeeds or fails by itself.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use wire::{Lien, LienId, Refusal, Span, Usd};

use crate::{Error, Released, Result, Trader};

/// Enough to fill blocks, and few enough that none waits out its deadline in a queue.
const IN_FLIGHT_MAX: usize = 512;

impl Trader {
    /// An outside signer may be one token, or one person at a terminal.
    fn in_flight_max(&self) -> usize {
        if self.signs_outside() { 1 } else { IN_FLIGHT_MAX }
    }

    pub async fn extend_each(&self, liens: &[LienId], life: Span) -> Vec<(LienId, Result<Lien>)> {
        each(liens, self.in_flight_max(), |lien| self.extend(lien, life)).await
    }

    /// Releases what margin can spare of each lien, in order, and seizes at most `seize_max` in all.
    pub async fn release_each(
        &self,
        mut liens: &[LienId],
        seize_max: Option<Usd>,
    ) -> Vec<(LienId, Result<Released>)> {
        let Some(limit) = seize_max else {
            return each(liens, self.in_flight_max(), |lien| {
                self.release_with_limit(lien, None, None)
            })
            .await;
        };
        // One at a time until the debt is paid. The others then share what is left of the limit.
        let (mut results, mut left, mut owes) = (vec![], limit, true);
        while owes && let [lien, rest @ ..] = liens {
            let result = self.release_with_limit(*lien, None, Some(left)).await;
            match &result {
                Ok(Released { seizures, .. }) => {
                    seizures.iter().for_each(|it| left -= it.value.max(Usd::ZERO).min(left));
                    owes = !seizures.is_empty();
                }
                Err(Error::Refused(why)) => owes = !matches!(why, Refusal::SeizureTooLarge { .. }),
                Err(_) => (left, owes) = (Usd::ZERO, false),
            }
            results.push((*lien, result));
            liens = rest;
        }
        let share = Some(Usd(left.0 / liens.len().max(1) as i128));
        results.extend(
            each(liens, self.in_flight_max(), |lien| self.release_with_limit(lien, None, share))
                .await,
        );
        results
    }
}

/// Once a ledger has been silent, its other liens fail the same way without waiting for it again.
async fn each<T, F: Future<Output = Result<T>>>(
    liens: &[LienId],
    in_flight_max: usize,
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
    stream::iter(liens.iter().copied()).map(one).buffered(in_flight_max).collect().await
}
