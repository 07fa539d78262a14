//! Units that were just locked pay no debt until their asset's next report, so commands wait a moment for it.

use std::time::Duration;

use client::{Error, Released, Result, Trader};
use tokio::time::{sleep, timeout};
use wire::{Action, LienId, Refusal, Usd};

use super::READ_WAIT;

const POLL: Duration = Duration::from_millis(50);

fn is_stale<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Refused(Refusal::PricesStale)))
}

/// Whether `action` soon stops being refused for want of a report. It previews, so nothing more is signed.
pub async fn comes(trader: &Trader, action: &Action) -> bool {
    let wait = async {
        while trader.preview_part(action.clone()).await?.refusal == Some(Refusal::PricesStale) {
            sleep(POLL).await;
        }
        Ok::<_, Error>(())
    };
    matches!(timeout(READ_WAIT, wait).await, Ok(Ok(())))
}

/// Runs `send`, which sends `action`, and once more if it lacked only a report that then comes.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    trader: &Trader,
    action: Action,
    send: impl Fn() -> F,
) -> Result<T> {
    let result = send().await;
    if is_stale(&result) && comes(trader, &action).await { send().await } else { result }
}

/// The same for [`Trader::release_each`]. Both tries together keep within `seize_max`.
pub async fn release_each(
    trader: &Trader,
    liens: &[LienId],
    seize_max: Option<Usd>,
) -> Vec<(LienId, Result<Released>)> {
    let mut results = trader.release_each(liens, seize_max).await;
    let seize_max = seize_max.map(|limit| {
        results.iter().fold(limit, |left, (_, result)| match result {
            Ok(done) => left - done.seizures.iter().map(|it| it.value).sum::<Usd>().min(left),
            Err(Error::Refused(_)) => left,
            // It may have run, and seized anything up to the limit.
            Err(_) => Usd::ZERO,
        })
    });
    let stale = Vec::from_iter(results.iter_mut().filter(|(_, it)| is_stale(it)));
    let liens = Vec::from_iter(stale.iter().map(|(lien, _)| *lien));
    if let Some(&lien) = liens.first()
        && comes(trader, &Action::Release { lien, amount: None }).await
    {
        for (first, second) in stale.into_iter().zip(trader.release_each(&liens, seize_max).await) {
            *first = second;
        }
    }
    results
}
