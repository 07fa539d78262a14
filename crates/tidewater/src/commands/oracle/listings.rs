//! The markets and assets to report on. What is reported rests on their ids, and a made-up price on
//! the last one, so neither is taken on a gateway's word.

use std::sync::Mutex;
use std::time::Duration;

use certified::{Authentic, State, StateProof};
use client::{Client, Ledger};
use futures::future::join_all;
use tokio::time::{Instant, timeout};
use wire::stream::Selection;
use wire::{LedgerId, Listings, Names, Price, Span, Stamp};

/// How often the replicas are asked about names that only a gateway gives.
const CONFIRM_EVERY: Duration = Duration::from_secs(5);
/// How long they have to answer, and a proof has to come.
const CONFIRM_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ListingsReader {
    /// When the replicas may next be asked. `None` before the first read.
    next_confirmation: Mutex<Option<Instant>>,
}

impl ListingsReader {
    pub async fn read(&self, client: &Client) -> client::Result<Listings> {
        let mut listings = client.venue().listings().await?.value;
        if !client.venue().uses_gateway() {
            client.adopt_names(&(&listings).into());
            return Ok(listings);
        }
        let (listed, known, now) = (Names::from(&listings), client.names(), Instant::now());
        let is_known =
            known.markets.starts_with(&listed.markets) && known.assets.starts_with(&listed.assets);
        let (is_first, asks) = {
            let mut next = self.next_confirmation.lock().expect("no holder panics");
            let is_first = next.is_none();
            let asks = *next.get_or_insert(now) <= now && !is_known;
            if asks {
                *next = Some(now + CONFIRM_EVERY);
            }
            (is_first, asks)
        };
        if asks {
            let confirming = tokio::spawn(confirm(client.clone()));
            // Later, the other prices would grow old meanwhile.
            if is_first {
                _ = confirming.await;
            }
        }
        let Names { markets, assets } = client.names();
        listings.markets.retain(|it| {
            markets.get(it.market.id.index()).is_some_and(|known| known.name == it.market.name)
        });
        listings.assets.retain(|it| {
            assets.get(it.asset.id.index()).is_some_and(|known| known.name == it.asset.name)
        });
        Ok(listings)
    }
}

/// The `told` listings, with the prices of a proven state that is no older. `None` if there is none
/// in time. A suspect price has no proof, and is left out.
pub async fn with_proven_prices(client: &Client, told: &Listings) -> Option<Listings> {
    let mut listings = told.clone();
    if !client.venue().uses_gateway() {
        return Some(listings);
    }
    let from = timeout(CONFIRM_WAIT, client.venue().listings()).await.ok()?.ok()?.at.stamp;
    let state = if let Ok(Ok(state)) =
        timeout(CONFIRM_WAIT, client.proven_state(LedgerId::VENUE, from)).await
    {
        state
    } else if let Some(state) = state_on_dark_links(client, from).await {
        Some(state)
    } else {
        tracing::warn!(
            code = "unproven",
            "the venue's prices cannot be proven, so none is made up from them"
        );
        return None;
    };
    let Some(state) = state else { return Some(listings) };
    let totals = certified::Valuation::of(&state, client.deployment().protocol).ok()?.totals;
    let reported = |price| (price > Price::ZERO).then_some(price);
    for it in &mut listings.markets {
        (it.mark, it.doubt) = (reported(totals.markets.get(it.market.id.index())?.mark), None);
    }
    for it in &mut listings.assets {
        let proven = totals.assets.get(it.asset.id.index())?;
        (it.price, it.doubt) = (reported(proven.price), None);
        it.asset.conversion_fee = proven.conversion_fee;
    }
    Some(listings)
}

/// The venue's state, if a linked ledger accepts its keys now and none contradicts them, however old
/// their news of the venue is. A thief of retired keys gains nothing by that: it could give such a
/// ledger recent news itself.
async fn state_on_dark_links(client: &Client, from: Stamp) -> Option<State> {
    let ask = async |ledger: &Ledger, from| {
        timeout(CONFIRM_WAIT, ledger.state_proof(from, Selection::None)).await.ok()?.ok()
    };
    let proof = ask(client.venue(), from).await?;
    let venue = authenticate(client, &proof, LedgerId::VENUE)?;
    let verdicts = client.ledgers()[1..].iter().map(async |home| {
        let proof = ask(home, client.earliest_provable()).await?;
        Some(venue.confirmed_at(&authenticate(client, &proof, home.id())?, Span(u64::MAX)))
    });
    let times: Result<Vec<_>, _> = join_all(verdicts).await.into_iter().flatten().collect();
    times.ok()?.iter().any(Option::is_some).then(|| venue.state().clone())
}

/// `None` unless the state is recent, and signed by keys that this client has not seen replaced.
fn authenticate<'a>(client: &Client, proof: &'a StateProof, of: LedgerId) -> Option<Authentic<'a>> {
    let authentic = proof.certified.verify(client.deployment(), of).ok()?;
    client.require_latest_keys(&authentic).ok()?;
    (authentic.state().time() >= client.earliest_provable()).then_some(authentic)
}

async fn confirm(client: Client) {
    if !matches!(timeout(CONFIRM_WAIT, client.confirm_names()).await, Ok(Ok(_))) {
        tracing::warn!(
            "no price is reported for a listing that the deployment file lacks, since the replicas \
             do not answer; use a file that `tidewater operator refresh` has brought up to date"
        );
    }
}
