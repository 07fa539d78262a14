//! `tidewater keeper run`. It keeps no state that matters, so it may be stopped at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{LienWhereabouts, Trader, Whereabouts};
use futures::future::OptionFuture;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};
use wire::{Amount, AssetId, Keeper, Key, LienId, LinkView, Protocol, Span, Usd};

use super::alerts::Alerts;
use super::plan::{Cover, Situation, TopUp, notice};
use crate::commands::trader::arrival::Watch;
use crate::commands::trader::{Labels, READ_WAIT, Signer, show};
use crate::failure::{Failure, Outcome};
use crate::output::Output;
use crate::printer::Printer;
use crate::service::until_stopped;

const MARGIN_EVERY: Duration = Duration::from_millis(500);
/// The liens may be many, so they are read only this often unless something needs doing.
const LIENS_EVERY_MAX: Duration = Duration::from_secs(60);
/// How long an asset is left alone once the venue has sent a top-up back, which wastes the budget.
const RETURNED_WAIT: Duration = Duration::from_secs(600);
const WARNING_EVERY: Duration = Duration::from_secs(60);
/// How long the owner gets to approve a keeper again.
const APPROVAL_NOTICE: Span = Span::hours(24);

/// As the keeper: renew the owner's liens in time, and top up its margin from its free funds
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tidewater keeper run OWNER --key keeper.key --below 2 --to 3")]
pub struct Run {
    /// The accounts that approved this key, such as a parent and its sub-accounts
    #[arg(value_name = "OWNER", required = true)]
    owners: Vec<Key>,
    #[command(flatten)]
    cover: Cover,
    /// Look once and exit. If anything needs the owner's attention the status is 1, or 4 after it has acted
    #[arg(long)]
    pub once: bool,
    /// Post margin calls, expiry warnings and the keeper's own warnings here, as JSON
    #[arg(long, value_name = "URL", env = "TIDEWATER_WEBHOOK", hide_env_values = true)]
    webhook: Option<String>,
    #[command(flatten)]
    signer: Signer,
}

struct Keeping {
    /// Signs as the keeper, for the owner.
    trader: Trader,
    key: Key,
    cover: Cover,
    printer: Printer,
    returned: BTreeMap<AssetId, Instant>,
    /// What the last look could not put right, each with its code.
    troubles: Vec<Failure>,
    next_look: Instant,
    /// Whether it has topped up or renewed anything.
    has_acted: bool,
}

impl Run {
    pub async fn run(self, output: Output) -> Outcome {
        if self.cover.to < self.cover.below {
            return Err(Failure::bad_input("invalid", "--to must be at least --below"));
        }
        let mut accounts = BTreeMap::new();
        for owner in &self.owners {
            let owner = self.signer.account_or_own(Some(*owner))?;
            let alerts = self.webhook.as_ref().map(|url| Alerts::start(url, owner)).transpose()?;
            accounts.insert(owner, alerts);
        }
        let keeper = self.signer.trader()?;
        let each = accounts
            .into_iter()
            .map(|(owner, alerts)| self.serve(keeper.clone().as_agent_of(owner), alerts, output));
        let all = async {
            let outcomes = futures::future::join_all(each).await;
            let has_acted = outcomes.iter().any(|(has_acted, _)| *has_acted);
            Failure::require_none(outcomes.into_iter().flat_map(|(_, troubles)| troubles))
                .map_err(|it| it.after(has_acted))
        };
        if self.once { all.await } else { until_stopped(all).await }
    }

    /// Keeps one account. Returns whether it acted, and what it could not put right.
    async fn serve(
        &self,
        trader: Trader,
        alerts: Option<Alerts>,
        output: Output,
    ) -> (bool, Vec<Failure>) {
        let (client, key, cover) = (trader.client().clone(), trader.signer(), self.cover);
        let (returned, troubles, next_look) = (BTreeMap::new(), vec![], Instant::now());
        let printer = Printer::for_notes(output);
        let mut keeping = Keeping {
            trader,
            key,
            cover,
            printer,
            returned,
            troubles,
            next_look,
            has_acted: false,
        };
        if !self.once {
            let following = OptionFuture::from(alerts.as_ref().map(|it| it.follow(&client)));
            let both = futures::future::join(keeping.keep(alerts.as_ref()), following);
            let failure = both.await.0.err();
            return (keeping.has_acted, Vec::from_iter(failure));
        }
        keeping.look().await;
        if let Some(alerts) = alerts {
            keeping.troubles.iter().for_each(|it| alerts.send(it.code, &it.message, Value::Null));
            keeping.troubles.extend(alerts.finish().await.err());
        }
        let unprinted = keeping.printer.finish().await.err();
        (keeping.has_acted, keeping.troubles.into_iter().chain(unprinted).collect())
    }
}

impl Keeping {
    async fn keep(&mut self, alerts: Option<&Alerts>) -> Outcome {
        let mut warned = BTreeMap::<&str, Instant>::new();
        loop {
            if Instant::now() >= self.next_look || self.is_margin_thin().await {
                self.look().await;
                warned.retain(|_, at| at.elapsed() < WARNING_EVERY);
                self.troubles.retain(|it| !warned.contains_key(it.code));
                for Failure { code, message, .. } in self.troubles.drain(..) {
                    tracing::warn!(code, "{message}");
                    alerts.inspect(|it| it.send(code, &message, Value::Null));
                    warned.insert(code, Instant::now());
                }
            }
            sleep(MARGIN_EVERY).await;
        }
    }

    async fn is_margin_thin(&self) -> bool {
        let margin = timeout(READ_WAIT, self.trader.client().venue().margin(self.trader.key()));
        let Ok(Ok(client::At { value, .. })) = margin.await else { return false };
        self.cover.shortfall(value.equity, value.maintenance) > Usd::ZERO
    }

    /// Does all that needs doing now.
    async fn look(&mut self) {
        let client = self.trader.client().clone();
        let (venue, protocol) = (client.venue(), client.deployment().protocol);
        let (mut all, labels, at_venue) = tokio::join!(
            client::whereabouts(&client, self.trader.key(), READ_WAIT),
            Labels::read(&client),
            timeout(READ_WAIT, async { tokio::try_join!(venue.listings(), venue.overview()) }),
        );
        let unrenewable = unrenewable(&all, protocol, &labels);
        all.keepers.retain(|it| it.key == self.key);
        self.check_approvals(&all, &labels);
        self.troubles.extend(unrenewable);
        let every = all.keepers.iter().map(|it| Duration::from(notice(it, protocol)) / 4);
        let every = every.min().unwrap_or(READ_WAIT).min(LIENS_EVERY_MAX);
        self.next_look = Instant::now() + every;

        let (Some(margin), Ok(Ok((listings, overview)))) = (all.margin, at_venue) else {
            self.troubles.insert(0, venue_silent(&all));
            return;
        };
        client.adopt_names(&(&listings.value).into());
        let fresh = overview.value.links.iter().filter(|it| gives_credit(it));
        let (assets, fresh) = (&listings.value.assets, fresh.map(|it| it.peer).collect());
        let situation = Situation { all: &all, margin, assets, fresh, protocol };
        let topped_up = self.top_up(&situation, &labels).await;
        let mut renewed = BTreeSet::new();
        for keeper in &all.keepers {
            let mut due = situation.due_for_renewal(keeper);
            due.retain(|lien| !topped_up.contains(lien));
            renewed.extend(self.renew(keeper, &due, &labels).await);
        }
        self.has_acted |= !topped_up.is_empty() || !renewed.is_empty();
        self.check_renewals(&all, &renewed);
    }

    fn check_approvals(&mut self, all: &Whereabouts, labels: &Labels) {
        for home in all.ledgers[1..].iter().filter(|it| it.error.is_some()) {
            let why = format!("{} does not answer, so its liens are left alone", home.name);
            self.troubles.push(Failure::new("unreachable", why));
        }
        if all.keepers.is_empty() {
            let why = "no ledger that answers has the owner's approval of this key; see `tidewater keeper approve`";
            self.troubles.push(Failure::new("not_allowed", why));
        }
        let now = all.ledgers.iter().find_map(|it| it.at).unwrap_or_default().stamp;
        for it in all
            .keepers
            .iter()
            .filter(|it| it.until.since(now) < APPROVAL_NOTICE.min(it.lien_life_max))
        {
            let (asset, time) = (labels.asset_name(it.asset), show::time(it.until));
            let why = format!("the approval for {asset} ends at {time}");
            self.troubles.push(Failure::new("approval_ending", why));
        }
    }

    /// A renewal counts only once it is proven to the venue. `all` is from before those just `renewed`.
    fn check_renewals(&mut self, all: &Whereabouts, renewed: &BTreeSet<LienId>) {
        let is_stuck = |it: &&LienWhereabouts| {
            it.link_fresh == Some(false)
                && (renewed.contains(&it.id) || it.in_flight.is_some_and(|it| it.extension))
        };
        if let Some(lien) = all.liens.iter().filter(is_stuck).min_by_key(|it| it.renew_within) {
            let why = format!(
                "the venue has not heard that lien {} was renewed, so it backs new risk for {} at most; see `tidewater relay --once`",
                lien.id,
                show::roughly(lien.renew_within.unwrap_or_default())
            );
            self.troubles.push(Failure::new("renewal_unproven", why));
        }
    }

    /// Returns the liens that it added to, which that also renews.
    async fn top_up(&mut self, situation: &Situation<'_>, labels: &Labels) -> Vec<LienId> {
        let (mut short, mut sent, mut full) = (situation.shortfall(self.cover), vec![], vec![]);
        self.returned.retain(|_, at| at.elapsed() < RETURNED_WAIT);
        for keeper in
            situation.cheapest_first().iter().filter(|it| !self.returned.contains_key(&it.asset))
        {
            let Some(wanted) = situation.top_up(keeper, short, Amount(u64::MAX)) else { continue };
            let (room, watch) =
                tokio::join!(self.room(wanted.asset), Watch::start(&self.trader, wanted.lien));
            let fitting = situation.top_up(keeper, short, room);
            if fitting.as_ref().is_none_or(|it| it.amount < wanted.amount) {
                full.push(labels.asset_name(wanted.asset));
            }
            let Some(TopUp { asset, lien, amount, life, credit }) = fitting else { continue };
            let result = match lien {
                Some(lien) => self.trader.top_up(lien, amount, Some(life)).await,
                None => self.trader.lock(asset, amount, life).await,
            };
            let Ok(lien) = result.map_err(|error| self.troubles.push(error.into())) else {
                continue;
            };
            let text = format!("Added {amount} {} to lien {}.", labels.asset_name(asset), lien.id);
            self.printer.note(&json!({ "added": amount, "lien": lien }), text);
            short -= credit;
            sent.push((lien, amount, watch));
        }
        let topped_up = sent.iter().map(|(lien, ..)| lien.id).collect();
        for (lien, amount, watch) in sent {
            if watch.arrival(&self.trader, lien, amount).await.returned > Some(Amount::ZERO) {
                self.returned.insert(lien.asset, Instant::now());
                let why = format!("the venue sent back what was added to {}", lien.id);
                self.troubles.push(Failure::new("lock_returned", why));
            }
        }
        if short > Usd::ZERO {
            self.troubles.extend(full.iter().map(|asset| {
                let why =
                    format!("the supply cap is full, so the venue would send back more {asset}");
                Failure::new("lock_returned", why)
            }));
            let why = format!(
                "equity is ${short} short of its target, and no more is free, within the budget and on a fresh link"
            );
            self.troubles.push(Failure::new("margin_short", why));
        }
        topped_up
    }

    /// Without the venue's word there is no limit, since the margin matters more than the budget.
    async fn room(&self, asset: AssetId) -> Amount {
        let room = self.trader.client().venue().room(self.trader.key(), asset);
        let room = timeout(READ_WAIT, room).await.ok().and_then(Result::ok);
        room.map_or(Amount(u64::MAX), |it| it.value)
    }

    async fn renew(&mut self, keeper: &Keeper, due: &[LienId], labels: &Labels) -> Vec<LienId> {
        let (life, mut renewed, mut failure) = (keeper.lien_life_max, vec![], None);
        for (lien, result) in self.trader.extend_each(due, life).await {
            match result {
                Ok(_) => renewed.push(lien),
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        self.troubles.extend(failure.map(Failure::from));
        if renewed.is_empty() {
            return renewed;
        }
        let (count, asset) = (show::liens(renewed.len()), labels.asset_name(keeper.asset));
        let data = json!({ "renewed": renewed, "life": life });
        self.printer.note(&data, format!("Renewed {count} on {asset} to {life}."));
        renewed
    }
}

/// Names the most urgent lien that will soon stop backing new risk, and that no keeper may renew.
fn unrenewable(all: &Whereabouts, protocol: Protocol, labels: &Labels) -> Option<Failure> {
    let window = protocol.span_of(protocol.backing_window());
    let has_keeper = |asset| all.keepers.iter().any(|it| it.asset == asset);
    let (left, lien) = (all.liens.iter())
        .filter(|it| it.lien.is_some() && !has_keeper(it.asset))
        .filter_map(|it| Some((Span(it.time_left?.0.saturating_sub(window.0)), it)))
        .filter(|(left, _)| *left < APPROVAL_NOTICE)
        .min_by_key(|(left, _)| *left)?;
    let why = format!(
        "no keeper is approved for {}, and lien {} backs new risk for {} at most; see `tidewater keeper approve` or `tidewater extend`",
        labels.asset_name(lien.asset),
        lien.id,
        show::roughly(left)
    );
    Some(Failure::new("approval_missing", why))
}

fn gives_credit(link: &LinkView) -> bool {
    link.bound.is_some_and(|it| it.fresh)
        && !link.retired
        && link.frozen.is_none()
        && !link.restating
}

/// Expiry is the only way out of a venue that never returns, and renewing would put it off.
fn venue_silent(all: &Whereabouts) -> Failure {
    let mut why = "the venue does not answer, so nothing is renewed or topped up".to_owned();
    if let Some(last) = all.liens.iter().filter_map(|it| it.time_left).max() {
        why += &format!(", and the last lien returns by itself in {}", show::roughly(last));
    }
    Failure::new("venue_silent", why)
}
