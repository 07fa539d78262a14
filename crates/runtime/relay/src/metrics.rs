//! What a relay counts. `docs/reference.md` is generated from the help strings.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use client::{Client, LaneSurvey, Route};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use wire::stream::Response;
use wire::{Delivered, Refusal};

/// A scrape goes without a ledger's figures rather than wait longer.
const SURVEY_TIME: Duration = Duration::from_secs(1);

type Labels = Vec<(&'static str, String)>;

/// Clones share their counts.
#[derive(Clone, Default)]
pub struct Metrics {
    first: Family<Labels, Counter>,
    duplicates: Family<Labels, Counter>,
    refusals: Family<Labels, Counter>,
}

/// One lane's part of them.
#[derive(Clone)]
pub(crate) struct Counts {
    first: Counter,
    duplicates: Counter,
    refusals: Family<Labels, Counter>,
    lane: Labels,
}

impl Metrics {
    pub(crate) fn of(&self, client: &Client, route: Route) -> client::Result<Counts> {
        let lane = labels(client, route)?;
        let [first, duplicates] =
            [&self.first, &self.duplicates].map(|family| family.get_or_create_owned(&lane));
        Ok(Counts { first, duplicates, refusals: self.refusals.clone(), lane })
    }

    /// The counts, and what now waits on `routes`, in the OpenMetrics text format.
    pub async fn render(&self, client: &Client, routes: &[Route]) -> String {
        let [waiting, oldest] =
            [(); 2].map(|()| Family::<Labels, Gauge<f64, AtomicU64>>::default());
        for lane in client::survey_lanes(client, routes, SURVEY_TIME).await {
            let LaneSurvey { route, waiting: messages, oldest_ms, .. } = lane;
            let Ok(labels) = labels(client, route) else { continue };
            messages.map(|count| waiting.get_or_create(&labels).set(count as f64));
            oldest_ms.map(|age| oldest.get_or_create(&labels).set(age as f64 / 1e3));
        }
        let Self { first, duplicates, refusals } = self.clone();
        let mut registry = Registry::with_prefix("tidewater_relay");
        registry.register("first", "Proofs that this relay brought first", first);
        registry.register("duplicates", "Proofs that brought nothing new", duplicates);
        registry.register(
            "refusals",
            "Calls that the destination refused, by the refusal's code or the proof's fault",
            refusals,
        );
        registry.register("waiting", "Messages that the destination lacks", waiting);
        registry.register(
            "oldest_seconds",
            "How long the oldest message has waited. It reads high while acknowledgements are late",
            oldest,
        );
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to memory cannot fail");
        text
    }
}

impl Counts {
    /// Counts the destination's answer, and turns that to a delivery into its cursor.
    pub fn count(&self, answer: Response) -> Response {
        match &answer {
            Response::Delivered(delivered) => {
                self.delivered(*delivered);
                return Response::Cursor(delivered.cursor);
            }
            Response::Refused(refusal) => self.refused(refusal),
            _ => {}
        }
        answer
    }

    pub fn delivered(&self, Delivered { is_news, .. }: Delivered) {
        (if is_news { &self.first } else { &self.duplicates }).inc();
    }

    /// How many proofs this relay has brought first, and how many it has not.
    pub fn deliveries(&self) -> [u64; 2] {
        [self.first.get(), self.duplicates.get()]
    }

    pub fn refused(&self, refusal: &Refusal) {
        let code = match refusal {
            Refusal::BadProof { fault } => fault.into(),
            other => other.code(),
        };
        self.refusals.get_or_create(&[&self.lane[..], &[("code", code.to_owned())]].concat()).inc();
    }
}

fn labels(client: &Client, Route { source, destination, lane }: Route) -> client::Result<Labels> {
    let name = |id| client.ledger(id).map(|ledger| ledger.name().to_owned());
    Ok(vec![
        ("source", name(source)?),
        ("destination", name(destination)?),
        ("lane", lane.to_string()),
    ])
}
