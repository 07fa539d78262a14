//! The keeper's slow loop: it renews liens, and warns of approvals and ledgers that need attention.

use std::collections::BTreeSet;
use std::time::Duration;

use client::{Error, LienWhereabouts, Reading, Trader, Whereabouts};
use futures::future::join_all;
use serde_json::json;
use wire::{AssetId, Keeper, LienId, Protocol, Refusal, Span};

use super::plan::{due_for_renewal, notice};
use super::report::Report;
use crate::commands::trader::{Labels, READ_WAIT, show};
use crate::failure::Failure;

/// The liens may be many, so they are read no more often than their life needs, within these limits.
const EVERY_MIN: Duration = Duration::from_millis(500);
const EVERY_MAX: Duration = Duration::from_secs(60);
/// How long the owner gets to approve a keeper again.
const APPROVAL_NOTICE: Span = Span::hours(24);

pub struct Renewals<'a> {
    /// Signs as the keeper, for the owner.
    pub trader: &'a Trader,
    pub report: &'a Report,
}

impl Renewals<'_> {
    /// Renews what is due, and returns how long the next look can wait.
    pub async fn look(&self) -> Duration {
        let client = self.trader.client();
        let protocol = client.deployment().protocol;
        let (mut all, labels) = tokio::join!(
            client::whereabouts(client, self.trader.key(), READ_WAIT),
            Labels::read(client),
        );
        let unrenewable = unrenewable(&all, protocol, &labels);
        all.keepers.retain(|it| it.key == self.trader.signer());
        let mut troubles = Vec::from_iter(all.ledgers.iter().filter_map(|it| unread(it, &all)));
        check_approvals(&all, &labels, &mut troubles);
        let lacks_approval = unrenewable.is_some();
        troubles.extend(unrenewable);

        // Expiry is the only way out of a venue that never returns, and renewing would put it off.
        if all.margin.is_some() {
            let each = all
                .keepers
                .iter()
                .map(|it| self.renew(it, due_for_renewal(&all, it, protocol), &labels));
            let mut renewed = BTreeSet::new();
            for (liens, failure) in join_all(each).await {
                renewed.extend(liens);
                troubles.extend(failure.map(Failure::from));
            }
            check_renewals(&all, &renewed, &mut troubles);
            // An approval may allow too short a life, so only the liens show that renewals are working.
            if !lacks_approval && overdue(&all, protocol).is_some() {
                let after = client::whereabouts(client, self.trader.key(), READ_WAIT).await;
                troubles.extend(overdue(&after, protocol));
            }
        }
        self.report.warn(troubles);
        let every = all.keepers.iter().map(|it| Duration::from(notice(it, protocol)) / 4);
        every.min().unwrap_or(READ_WAIT).clamp(EVERY_MIN, EVERY_MAX)
    }

    /// Returns the liens that it renewed, and the first failure.
    async fn renew(
        &self,
        keeper: &Keeper,
        due: Vec<LienId>,
        labels: &Labels,
    ) -> (Vec<LienId>, Option<Error>) {
        let (life, mut renewed, mut failure) = (keeper.lien_life_max, vec![], None);
        for (lien, result) in self.trader.extend_each(&due, life).await {
            match result {
                Ok(_) => renewed.push(lien),
                // A top-up has just renewed it.
                Err(Error::Refused(Refusal::ExpiryNotLater)) => {}
                Err(error) => _ = failure.get_or_insert(error),
            }
        }
        if !renewed.is_empty() {
            let (count, asset) = (show::liens(renewed.len()), labels.asset_name(keeper.asset));
            let data = json!({ "renewed": renewed, "life": life });
            self.report.acted(&data, format!("Renewed {count} on {asset} to {life}."));
        }
        (renewed, failure)
    }
}

/// The warning for a ledger that was not read.
fn unread(reading: &Reading, all: &Whereabouts) -> Option<Failure> {
    let cause = reading.error.as_ref()?;
    if reading.ledger != wire::LedgerId::VENUE {
        let why = format!("{} does not answer, so its liens are left alone: {cause}", reading.name);
        return Some(Failure::new("unreachable", why));
    }
    let mut why = format!("nothing is renewed or topped up, since {cause}");
    if let Some(last) = all.liens.iter().filter_map(|it| it.time_to_end).max() {
        why += &format!("; the last lien returns by itself in {}", show::roughly(last));
    }
    Some(Failure::new("venue_silent", why))
}

fn check_approvals(all: &Whereabouts, labels: &Labels, troubles: &mut Vec<Failure>) {
    if all.keepers.is_empty() {
        let why = "no ledger that answers has the owner's approval of this key; see `tidewater keeper approve`";
        troubles.push(Failure::new("not_allowed", why));
    }
    let now = all.ledgers.iter().find_map(|it| it.at).unwrap_or_default().stamp;
    for it in
        all.keepers.iter().filter(|it| it.until.since(now) < APPROVAL_NOTICE.min(it.lien_life_max))
    {
        let (asset, time) = (labels.asset_name(it.asset), show::time(it.until));
        let why = format!("the approval for {asset} ends at {time}");
        troubles.push(Failure::new("approval_ending", why));
    }
}

/// A renewal counts only once it is proven to the venue. `all` is from before those just `renewed`.
fn check_renewals(all: &Whereabouts, renewed: &BTreeSet<LienId>, troubles: &mut Vec<Failure>) {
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
        troubles.push(Failure::new("renewal_unproven", why));
    }
}

/// The lien that first stops backing new risk, among the assets that `count`, and how soon.
fn most_urgent(
    all: &Whereabouts,
    protocol: Protocol,
    count: impl Fn(AssetId) -> bool,
) -> Option<(Span, &LienWhereabouts)> {
    let window = protocol.span_of(protocol.backing_window());
    (all.liens.iter())
        .filter(|it| it.lien.is_some() && count(it.asset))
        .filter_map(|it| Some((Span(it.time_left?.0.saturating_sub(window.0)), it)))
        .min_by_key(|(left, _)| *left)
}

/// Names a lien that stops backing new risk within half a seizure window, whatever its approval says.
fn overdue(all: &Whereabouts, protocol: Protocol) -> Option<Failure> {
    let (left, lien) = most_urgent(all, protocol, |_| true)
        .filter(|(left, _)| left.0 < protocol.seizure_window.0 / 2)?;
    let why = format!(
        "lien {} backs new risk for {} at most, and no renewal has put that off; check the approval's --lien-life-max",
        lien.id,
        show::roughly(left)
    );
    Some(Failure::new("renewal_overdue", why))
}

/// Names the most urgent lien that will soon stop backing new risk, and that no keeper may renew.
fn unrenewable(all: &Whereabouts, protocol: Protocol, labels: &Labels) -> Option<Failure> {
    let has_keeper = |asset| all.keepers.iter().any(|it| it.asset == asset);
    let (left, lien) = most_urgent(all, protocol, |asset| !has_keeper(asset))
        .filter(|(left, _)| *left < APPROVAL_NOTICE)?;
    let why = format!(
        "no keeper is approved for {}, and lien {} backs new risk for {} at most; see `tidewater keeper approve` or `tidewater extend`",
        labels.asset_name(lien.asset),
        lien.id,
        show::roughly(left)
    );
    Some(Failure::new("approval_missing", why))
}
