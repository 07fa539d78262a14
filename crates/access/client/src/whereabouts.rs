//! "Where is my collateral?": each lien as its own ledger and the venue see it, side by side.
//!
//! The ledgers are read at about the same moment, and share no clock. So what is in flight is
//! exact whenever nothing about the lien changed during the reads.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all, join4};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;
use wire::*;

use crate::stages::not_in_file;
use crate::survey::{link_to, read};
use crate::{AssetTotals, At, Client, Ledger, Reading};

/// How long a ledger is silent before it is asked whether it is gone: several round trips between
/// continents, and less than any caller waits.
const GONE_AFTER: Duration = Duration::from_millis(750);

/// One trader's collateral on every ledger. What depends on a silent ledger is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Whereabouts {
    pub account: Key,
    pub margin: Option<Margin>,
    pub ledgers: Vec<Reading>,
    pub free: Vec<Balance>,
    pub liens: Vec<LienWhereabouts>,
    /// Issued by the venue, and not yet paid by the asset's ledger.
    pub payouts: Vec<PayoutInFlight>,
    pub keepers: Vec<Keeper>,
    pub totals: Vec<AssetTotals>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PayoutInFlight {
    pub id: PayoutId,
    pub asset: AssetId,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LienWhereabouts {
    pub id: LienId,
    pub asset: AssetId,
    pub expiry: Height,
    /// When it returns by itself. If its own ledger is silent, this is as far as the venue knows.
    pub end: Height,
    /// Its own ledger's record, until it ends or is emptied.
    pub lien: Option<Lien>,
    /// The venue's, from when the lock is proven there.
    pub claim: Option<Claim>,
    pub link_fresh: Option<bool>,
    /// The least time before it expires.
    pub time_left: Option<Span>,
    /// The least time before it ends.
    pub time_to_end: Option<Span>,
    /// How long it will go on backing new risk, by the expiry that has been proven to the venue.
    pub renew_within: Option<Span>,
    pub in_flight: Option<InFlight>,
}

/// What one ledger has done to a lien and the other has not yet confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InFlight {
    /// Seized by the venue, with no result yet.
    pub seizing: Amount,
    /// Locked, and on its way to the venue.
    pub locking: Amount,
    /// Released by the venue, and on its way back.
    pub releasing: Amount,
    /// Whether a later expiry is on its way to the venue.
    pub extension: bool,
}

/// Reads the collateral ledgers and then the venue, and gives up on one that is silent for `within`. A retired
/// ledger that seems to be switched off is [left out](Reading::is_left_out), which does not show that
/// it holds nothing. Any other that is not in the deployment file has an `error`, and only the venue's
/// side of its liens.
pub async fn whereabouts(client: &Client, account: Key, within: Duration) -> Whereabouts {
    whereabouts_on(client, &client.ledgers()[1..], account, within).await
}

/// [`whereabouts`] for only these collateral ledgers, so that it does not wait for any other.
/// The others are left out, but for the venue's side of their liens.
pub async fn whereabouts_on(
    client: &Client,
    homes: &[Ledger],
    account: Key,
    within: Duration,
) -> Whereabouts {
    whereabouts_of_liens(client, homes, account, LienFilter::ALL, within).await
}

/// [`whereabouts_on`] its own ledger, with only one lien, which is all that its totals count.
pub async fn whereabouts_of(
    client: &Client,
    account: Key,
    lien: LienId,
    within: Duration,
) -> Whereabouts {
    let homes = Vec::from_iter(client.ledger(lien.ledger).cloned());
    whereabouts_of_liens(client, &homes, account, LienFilter::only(lien), within).await
}

async fn whereabouts_of_liens(
    client: &Client,
    homes: &[Ledger],
    account: Key,
    liens: LienFilter,
    within: Duration,
) -> Whereabouts {
    let venue = client.venue();
    let ask = async |home: &Ledger| {
        let early = async {
            tokio::time::sleep(GONE_AFTER).await;
            // A client of a gateway may have no way to the replicas, and so cannot tell slow from off.
            let gone = if home.uses_gateway() { None } else { found_gone(client, home).await };
            let Some(gone) = gone else { return std::future::pending().await };
            gone
        };
        let answer = tokio::select! {
            biased;
            answer = ask_home(venue, home, account, liens, within) => answer,
            gone = early => return gone,
        };
        if !home.uses_gateway() || answer.reading.at.is_some() || answer.venue.at.is_none() {
            return answer;
        }
        timeout(within, found_gone(client, home)).await.ok().flatten().unwrap_or(answer)
    };
    let mut at_homes = join_all(homes.iter().map(ask)).await;
    // The venue comes second, so that a lock which its ledger no longer lists is in the claim.
    // If it has just been silent, it is not waited for again.
    let silence = at_homes.iter().map(|it| &it.venue).max_by_key(|it| it.at.is_some());
    let ((listing, overview), (reading, at_venue)) = match silence.filter(|it| it.at.is_none()) {
        Some(silence) => ((silence.clone(), None), (silence.clone(), None)),
        None => {
            let claims = || venue.account_part(account, OrderFilter::NONE, liens);
            let read_account = || read(venue, within, claims());
            let (links, claims) = join(read(venue, within, venue.overview()), read_account()).await;
            // A lock that the link has applied and an older claim lacks would look like a release.
            let is_older =
                claims.0.at.zip(links.0.at).is_some_and(|(it, links)| it.number < links.number);
            (links, if is_older { read_account().await } else { claims })
        }
    };
    // Without the overview, a ledger that is not in the file would be left out unnoticed.
    let (reading, at_venue) =
        if overview.is_some() { (reading, at_venue) } else { (listing, None) };
    let unreachable = not_in_file(client.deployment(), overview.as_deref());
    let unasked = client.ledgers()[1..]
        .iter()
        .filter(|it| homes.iter().all(|home| home.id() != it.id()))
        .map(|it| Reading { ledger: it.id(), name: it.name().into(), at: None, error: None });
    at_homes.extend(unasked.chain(unreachable).map(|it| Home::unread(it, reading.clone())));
    let margin = at_venue.as_ref().map(|account| account.margin);
    let (free, liens, payouts, keepers, totals) = Default::default();
    let mut all = Whereabouts {
        account,
        margin,
        ledgers: vec![reading],
        free,
        liens,
        payouts,
        keepers,
        totals,
    };
    for Home { reading, holdings, locks, payouts, is_frozen, lane_epoch, .. } in at_homes {
        let link = overview.as_deref().and_then(|view| link_to(view, reading.ledger));
        let locks = unapplied(locks, link);
        let is_between_halves =
            link.zip(lane_epoch).is_some_and(|(it, home)| it.lane_epoch != home);
        let mut claims = at_venue.iter().flat_map(|it| &it.claims);
        let mut overtime = None;
        if holdings.is_none() && claims.any(|it| it.lien.ledger == reading.ledger) {
            overtime = read(venue, within, venue.overtime(reading.ledger)).await.1;
        }
        let sides = Sides {
            ledger: reading.ledger,
            overtime: overtime.unwrap_or_default(),
            protocol: client.deployment().protocol,
            height: reading.at.map(|at| at.height),
            holdings: holdings.as_ref(),
            bound: link.and_then(|link| link.bound),
            account: at_venue.as_deref(),
            locks: locks.as_deref(),
            is_frozen: is_frozen
                || is_between_halves
                || link.is_some_and(|it| it.frozen.is_some() || it.restating),
        };
        all.liens.extend(sides.liens());
        let Holdings { balances, keepers, .. } = holdings.unwrap_or_default();
        all.free.extend(balances);
        all.keepers.extend(keepers);
        all.payouts.extend(payouts);
        all.ledgers.push(reading);
    }
    all.totals = all.add_up();
    all
}

/// What there is to say of `home`, if it seems to be gone.
async fn found_gone(client: &Client, home: &Ledger) -> Option<Home> {
    let venue = client.venue();
    let At { at, value: overview } = venue.overview().await.ok()?;
    let reading =
        |of: &Ledger, at| Reading { ledger: of.id(), name: of.name().into(), at, error: None };
    let gone = Home::unread(reading(home, None), reading(venue, Some(at)));
    client.seems_gone(home.id(), &overview).await.then_some(gone)
}

/// What one collateral ledger holds of a trader's, and what is on its link.
struct Home {
    reading: Reading,
    holdings: Option<Holdings>,
    locks: Option<Vec<Queued>>,
    payouts: Vec<PayoutInFlight>,
    /// Whether its own end of the link is frozen.
    is_frozen: bool,
    /// The epoch of the last repair that it has run its half of.
    lane_epoch: Option<u32>,
    /// Whether the venue answered the question about payouts.
    venue: Reading,
}

impl Home {
    fn unread(reading: Reading, venue: Reading) -> Self {
        let (holdings, locks, payouts, is_frozen, lane_epoch) = Default::default();
        Self { reading, holdings, locks, payouts, is_frozen, lane_epoch, venue }
    }
}

async fn ask_home(
    venue: &Ledger,
    home: &Ledger,
    account: Key,
    liens: LienFilter,
    within: Duration,
) -> Home {
    let ((of_links, overview), (reading, holdings), (of_locks, locks), (at_venue, payouts)) =
        join4(
            read(home, within, home.overview()),
            read(home, within, home.holdings_part(account, liens)),
            read(home, within, home.unacknowledged(LedgerId::VENUE, account)),
            read(venue, within, venue.unacknowledged(home.id(), account)),
        )
        .await;
    // A gateway that withheld only the locks could otherwise have a top-up made twice.
    let (reading, holdings) = match [of_links, of_locks].into_iter().find(|it| it.at.is_none()) {
        Some(failed) if holdings.is_some() => (failed, None),
        _ => (reading, holdings),
    };
    let link = overview.as_deref().and_then(|view| link_to(view, LedgerId::VENUE));
    // Without the ledger's word, none that the venue lists is known to have been paid.
    let payouts = match link {
        Some(_) => unapplied(payouts, link),
        None => payouts.map(|sent| sent.into_iter().map(|it| it.message).collect()),
    };
    let payouts = payouts.into_iter().flatten().filter_map(|it| match it {
        Message::Payout { payout: id, asset, amount, .. } => {
            Some(PayoutInFlight { id, asset, amount })
        }
        _ => None,
    });
    let is_frozen = link.is_some_and(|it| it.frozen.is_some());
    let (payouts, lane_epoch) = (payouts.collect(), link.map(|it| it.lane_epoch));
    Home { reading, holdings, locks, payouts, is_frozen, lane_epoch, venue: at_venue }
}

/// The messages that their receiver has not applied, by its own account of the link.
fn unapplied(sent: Option<Vec<Queued>>, receiver: Option<&LinkView>) -> Option<Vec<Message>> {
    let cursors = &receiver?.inbound;
    let is_ahead = |it: &Queued| {
        cursors.get(usize::from(it.message.lane())).is_some_and(|cursor| it.position >= cursor.size)
    };
    Some(sent?.into_iter().filter(is_ahead).map(|it| it.message).collect())
}

/// What one collateral ledger and the venue each said, if they did.
struct Sides<'a> {
    ledger: LedgerId,
    protocol: Protocol,
    /// What the venue counts on, if the ledger itself is silent.
    overtime: Overtime,
    height: Option<Height>,
    holdings: Option<&'a Holdings>,
    bound: Option<Bound>,
    account: Option<&'a Account>,
    /// The trader's locks that the venue has not applied.
    locks: Option<&'a [Message]>,
    /// Whether either end of the link waits for a repair.
    is_frozen: bool,
}

/// What they said of one lien.
#[derive(Clone, Copy, Default)]
struct Parts {
    lien: Option<Lien>,
    claim: Option<Claim>,
    seizing: Amount,
    locking: Amount,
}

impl Sides<'_> {
    fn liens(&self) -> Vec<LienWhereabouts> {
        let mut liens = BTreeMap::<LienId, Parts>::new();
        for lien in self.holdings.iter().flat_map(|holdings| &holdings.liens) {
            liens.entry(lien.id).or_default().lien = Some(*lien);
        }
        let claims = self.account.iter().flat_map(|account| &account.claims);
        for claim in claims.filter(|claim| claim.lien.ledger == self.ledger) {
            liens.entry(claim.lien).or_default().claim = Some(*claim);
        }
        for seizure in self.account.iter().flat_map(|account| &account.seizures) {
            liens.entry(seizure.lien).and_modify(|parts| {
                parts.seizing = Amount(parts.seizing.0.saturating_add(seizure.amount.0))
            });
        }
        for message in self.locks.into_iter().flatten() {
            if let Message::Locked { lien, added, .. } = *message {
                liens.entry(lien).and_modify(|parts| {
                    parts.locking = Amount(parts.locking.0.saturating_add(added.0))
                });
            }
        }
        liens.into_values().filter_map(|parts| self.join(parts)).collect()
    }

    fn join(&self, parts: Parts) -> Option<LienWhereabouts> {
        let Parts { lien, claim, .. } = parts;
        let claimed = claim.map(|claim| (claim.lien, claim.asset, claim.expiry));
        let (id, asset, expiry) =
            lien.map(|lien| (lien.id, lien.asset, lien.expiry)).or(claimed)?;
        let end = lien.map_or(self.overtime.end(expiry), |lien| lien.ends_at());
        let upper = self.bound.and_then(|bound| bound.upper);
        let proven_expiry = claim.map_or(expiry, |claim| claim.expiry);
        let backing_ends = Height(proven_expiry.0.saturating_sub(self.protocol.backing_window()));
        let renew_within = match claim.map(|claim| claim.stage) {
            Some(Stage::Expiring | Stage::Lapsed) => Some(Span(0)),
            _ => self
                .account
                .and(upper.or(self.height))
                .map(|now| self.seconds_between(now, backing_ends)),
        };
        // A frozen link queues no lock, and its repair claims all that is left of each lien.
        let locking = match self.is_frozen {
            true => Amount(unclaimed(parts).saturating_sub(parts.seizing.0)),
            false => parts.locking,
        };
        Some(LienWhereabouts {
            id,
            asset,
            expiry,
            end,
            lien,
            claim,
            link_fresh: self.bound.map(|bound| bound.fresh),
            time_left: self.height.or(upper).map(|now| self.seconds_between(now, expiry)),
            time_to_end: self.height.or(upper).map(|now| self.seconds_between(now, end)),
            renew_within,
            in_flight: self
                .holdings
                .and(self.account)
                .and(self.locks)
                .map(|_| in_flight(Parts { locking, ..parts })),
        })
    }

    fn seconds_between(&self, now: Height, then: Height) -> Span {
        Span::seconds(Duration::from(self.protocol.span_of(now.until(then))).as_secs())
    }
}

fn unclaimed(Parts { lien, claim, .. }: Parts) -> u64 {
    lien.map_or(0, |lien| lien.remaining.0.saturating_sub(claim.map_or(0, |it| it.amount.0)))
}

/// What remains of a lien is its claim plus the locks, seizures and drops not yet applied.
fn in_flight(parts @ Parts { lien, claim, seizing, locking }: Parts) -> InFlight {
    let unclaimed = unclaimed(parts);
    let locking = locking.min(Amount(unclaimed));
    InFlight {
        seizing,
        locking,
        releasing: Amount((unclaimed - locking.0).saturating_sub(seizing.0)),
        extension: lien.zip(claim).is_some_and(|(lien, claim)| lien.expiry > claim.expiry),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: LienId = LienId { ledger: LedgerId(1), serial: 42 };

    /// At height 1,000, of 1,200 locked: the venue is seizing 50, has released 30, and has not yet heard of a top-up
    /// of 200 that also extended the lien.
    fn seen_by(home: bool, venue: bool) -> LienWhereabouts {
        seen_on_link(home, venue, false)
    }

    fn seen_on_link(home: bool, venue: bool, is_frozen: bool) -> LienWhereabouts {
        let (asset, whole, none) = (AssetId(0), Amount::whole(1_200), Amount::ZERO);
        let lien = Lien {
            id: ID,
            owner: Key::FUND,
            asset,
            expiry: Height(73_000),
            end: Some(Height(109_000)),
            locked: whole,
            remaining: whole,
            seized: none,
            dropped: none,
        };
        let claim = Claim {
            lien: ID,
            asset,
            amount: Amount::whole(920),
            expiry: Height(37_000),
            stage: Stage::Backing,
            credit: Usd::whole(931),
        };
        let seizure = Seizure {
            id: SeizureId(1),
            lien: ID,
            asset,
            amount: Amount::whole(50),
            value: Usd::whole(50),
            reason: SeizureReason::Breach,
        };
        let holdings = Holdings { liens: vec![lien], ..Holdings::default() };
        let account =
            Account { claims: vec![claim], seizures: vec![seizure], ..Account::default() };
        let (owner, expiry) = (lien.owner, lien.expiry);
        let locks = [Message::Locked { lien: ID, owner, asset, added: Amount::whole(200), expiry }];
        let sides = Sides {
            locks: (home && venue).then_some(if is_frozen { &[] } else { &locks }),
            is_frozen,
            ledger: ID.ledger,
            protocol: Protocol::default(),
            overtime: Overtime { from: Height(1), heights: 36_000 },
            height: home.then_some(Height(1_000)),
            holdings: home.then_some(&holdings),
            bound: venue.then_some(Bound {
                proven: Height(999),
                upper: Some(Height(1_010)),
                fresh: true,
            }),
            account: venue.then_some(&account),
        };
        sides.liens().remove(0)
    }

    #[test]
    fn the_difference_between_lien_and_claim_is_in_flight() {
        let lien = seen_by(true, true);
        let [seizing, locking, releasing] = [50, 200, 30].map(Amount::whole);
        let expected = InFlight { seizing, locking, releasing, extension: true };
        assert_eq!(lien.in_flight, Some(expected));
        assert_eq!(lien.time_left, Some(Span::hours(2)));
        assert_eq!(lien.time_to_end, Some(Span::hours(3)));
    }

    #[test]
    fn an_extension_puts_off_renewal_only_once_it_is_proven() {
        assert_eq!(seen_by(true, true).renew_within, Some(Span::seconds(15 * 60 - 1)));
        assert_eq!(seen_by(true, false).renew_within, None);
    }

    #[test]
    fn on_a_frozen_link_what_is_unclaimed_waits_to_be_claimed() {
        let InFlight { locking, releasing, .. } = seen_on_link(true, true, true).in_flight.unwrap();
        assert_eq!((locking, releasing), (Amount::whole(230), Amount::ZERO));
    }

    #[test]
    fn a_silent_ledger_leaves_its_part_unknown() {
        let without_home = seen_by(false, true);
        assert_eq!((without_home.lien, without_home.in_flight), (None, None));
        assert_eq!(without_home.time_left, Some(Span::seconds(3_599)));
        assert_eq!(without_home.time_to_end, Some(Span::seconds(7_199)));

        let without_venue = seen_by(true, false);
        assert_eq!((without_venue.claim, without_venue.in_flight), (None, None));
        assert_eq!(without_venue.link_fresh, None);
    }
}
