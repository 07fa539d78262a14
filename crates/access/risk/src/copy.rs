//! The venue's whole state after one block, loaded away from the replicas.

use std::cmp::Reverse;
use std::sync::{Arc, OnceLock};

use ledger::{Context, Ledger, Rules};
use serde::Serialize;
use utoipa::ToSchema;
use venues::Versioned;
use wire::*;

use crate::{ACCOUNTS_MAX, Forecast, Scenario, ratio, worker};

pub struct VenueCopy {
    deployment: Arc<Deployment>,
    /// As a replica encodes it.
    pub(crate) state: Vec<u8>,
    /// Every account that needs margin or owes, nearest a breach first.
    ranking: OnceLock<Result<Nearest, Refusal>>,
}

/// A copy, decoded.
pub(crate) struct Loaded {
    pub deployment: Arc<Deployment>,
    pub venue: Versioned,
    /// Its last block, and the links as that left them.
    pub context: Context,
    /// The seizures that their ledgers are not known to have received.
    pub seizing: Vec<(LedgerId, SeizureId)>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Nearest {
    pub at: BlockInfo,
    /// Nearest first.
    pub accounts: Vec<NearBreach>,
}

#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct NearBreach {
    pub account: Key,
    pub equity: Usd,
    pub maintenance: Usd,
    /// `maintenance` ÷ `equity`. Above 1 is a breach, and with no equity there is none.
    pub margin_ratio: Option<Rate>,
}

impl VenueCopy {
    /// Fetches a state that has all that was acknowledged before this call.
    pub async fn fetch(client: &client::Client) -> client::Result<Self> {
        let (state, deployment) = (client.venue().state().await?, client.deployment().clone());
        Ok(Self { deployment, state, ranking: OnceLock::new() })
    }

    /// The `limit` accounts with the highest margin ratios. The first call is slow, and is for a thread
    /// that may block.
    pub fn nearest(&self, limit: usize) -> Result<Nearest, Refusal> {
        Refusal::unless_within("accounts in a list", limit, ACCOUNTS_MAX)?;
        let rank = || Ok(Loaded::read(self.deployment.clone(), &self.state)?.rank());
        let Nearest { at, accounts } =
            self.ranking.get_or_init(rank).as_ref().map_err(Refusal::clone)?;
        Ok(Nearest { at: *at, accounts: accounts.iter().take(limit).copied().collect() })
    }

    /// Runs `scenario` in a [worker](crate::run_worker), which stops if the future is dropped.
    pub async fn what_if(&self, scenario: &Scenario) -> Result<Forecast, Refusal> {
        scenario.check()?;
        let answer = worker::ask(&self.deployment, &self.state, scenario).await;
        answer.map_err(|why| Refusal::unavailable(format_args!("the what-if failed: {why}")))?
    }
}

impl Loaded {
    pub fn read(mut deployment: Arc<Deployment>, mut state: &[u8]) -> Result<Self, Refusal> {
        let ledger = Ledger::<Versioned>::load(&mut state).map_err(|error| {
            let advice = "the venue's state cannot be read; use the release that its replicas run";
            Refusal::invalid(format_args!("{advice} ({error})"))
        })?;
        Arc::make_mut(&mut deployment).add_ledgers(ledger.added());
        let lanes = ledger.links().iter().flat_map(|link| link.outbox().lane(URGENT_LANE));
        let sent = lanes.flat_map(|lane| lane.messages()).flat_map(Payload::message);
        let seizing = Vec::from_iter(sent.filter_map(|message| match message {
            Message::Seize { seizure, lien, .. } => Some((lien.ledger, seizure)),
            _ => None,
        }));
        let (context, venue) = ledger.into_rules();
        Ok(Self { deployment, venue, context, seizing })
    }

    pub fn stale_links(&self) -> Vec<String> {
        let stale =
            self.context.peers.iter().filter(|it| !it.bound.fresh && !it.bound.is_retired());
        stale.map(|it| self.deployment.ledgers[it.ledger.index()].name.clone()).collect()
    }

    pub fn traders(&self) -> impl Iterator<Item = Key> {
        self.venue.holders().into_iter().filter(|key| *key != Key::FUND)
    }

    fn rank(&self) -> Nearest {
        let judge = |account| {
            let Margin { equity, maintenance, .. } = margin(&self.venue, account);
            let margin_ratio = ratio(maintenance.0, equity.0);
            let is_at_risk = maintenance > Usd::ZERO || equity < Usd::ZERO;
            is_at_risk.then_some(NearBreach { account, equity, maintenance, margin_ratio })
        };
        let mut accounts = Vec::from_iter(self.traders().filter_map(judge));
        accounts.sort_unstable_by_key(|it| (it.margin_ratio.map(Reverse), it.equity, it.account));
        Nearest { at: self.context.block, accounts }
    }
}

pub(crate) fn margin(venue: &Versioned, account: Key) -> Margin {
    match venue.query(Context::default(), &Query::Margin { account }) {
        Ok(View::Margin(margin)) => margin,
        _ => Margin::default(),
    }
}

pub(crate) fn listings(venue: &Versioned) -> Result<Listings, Refusal> {
    match venue.query(Context::default(), &Query::Listings)? {
        View::Listings(listings) => Ok(listings),
        other => unreachable!("{other:?} answers another query"),
    }
}

pub(crate) fn totals(venue: &Versioned) -> Result<Box<Risk>, Refusal> {
    match venue.query(Context::default(), &Query::Risk)? {
        View::Risk(risk) => Ok(risk),
        other => unreachable!("{other:?} answers another query"),
    }
}
