//! Draws up both halves of a link's repair, from public information alone.

use client::Ledger;
use ledger::{TotalsByOwner, count_between};
use wire::*;

use crate::{Card, Error, Result};

/// One ledger's end of the link.
pub struct End {
    pub ledger: Ledger,
    pub view: Box<LedgerView>,
    pub link: LinkView,
}

impl End {
    /// Reads both ends of the link between `venue` and `home`.
    pub async fn both(venue: &Ledger, home: &Ledger) -> Result<[Self; 2]> {
        Refusal::unless(home.id() != LedgerId::VENUE, "name a link by its collateral ledger")?;
        Ok([Self::read(venue, home.id()).await?, Self::read(home, venue.id()).await?])
    }

    async fn read(ledger: &Ledger, peer: LedgerId) -> Result<Self> {
        let view = ledger.overview().await?.value;
        let link = view.links.iter().find(|link| link.peer == peer).cloned();
        let link = link.ok_or(Refusal::UnknownLedger { ledger: peer })?;
        Ok(Self { ledger: ledger.clone(), view, link })
    }

    async fn totals(&self) -> Result<TotalsByOwner> {
        let (mut totals, mut after) = (TotalsByOwner::default(), None);
        loop {
            let page = self.ledger.totals(self.link.peer, after).await?.value;
            page.iter().for_each(|it| totals.set(*it));
            if page.len() < PAGE_MAX {
                return Ok(totals);
            }
            after = page.last().copied();
        }
    }

    fn new_keys(&self, cards: &[Card]) -> Result<KeySet> {
        let (view, old) = (&self.view, self.link.own_keys);
        let own = Vec::from_iter(cards.iter().filter(|it| it.seat_in(view).is_some()).cloned());
        let keys = Card::seat_keys(&own, view, old)?;
        let Some(seat) = keys.0.iter().position(|key| old.0.contains(key)) else {
            return Ok(keys);
        };
        let (name, how) = (self.ledger.name(), "`tidewater operator new-link-key` makes one");
        Err(Error::invalid(format!(
            "{name} replica {seat} needs a card with a new link key; {how}"
        )))
    }
}

/// The venue's half and the collateral ledger's. `cards` hold a new link key for all ten replicas.
pub fn plan([venue, home]: &[End; 2], cards: &[Card], cash_max: Usd) -> Result<[Repair; 2]> {
    Refusal::unless(cash_max >= Usd::ZERO, "the limit on cash cannot be negative")?;
    let (venue_keys, home_keys) = (venue.new_keys(cards)?, home.new_keys(cards)?);
    let epochs = [venue, home].map(|end| end.link.own_epoch.max(end.link.peer_epoch));
    let epoch = epochs[0].max(epochs[1]).saturating_add(1);
    let half = |end: &End, own_keys, peer_keys| Repair {
        peer: end.link.peer,
        epoch,
        own_keys,
        peer_keys,
        cash_max,
    };
    Ok([half(venue, venue_keys, home_keys), half(home, home_keys, venue_keys)])
}

/// The most cash that a statement would move, going by both ends' totals and pools at present
/// prices. It is too high by any results and payouts in flight, which a repair only sends again.
///
/// It is [`Error::Invalid`] if the venue has no price for units that differ, as after a restore from
/// before their listing. A repair would book those at nothing.
pub async fn cash_at_stake([venue, home]: &[End; 2]) -> Result<Usd> {
    let differences = venue.totals().await?.differences(&home.totals().await?);
    let (listings, risk) = (venue.ledger.listings().await?, venue.ledger.risk().await?);
    let mut cash = 0_i128;
    for Supply { asset, pool, .. } in home.ledger.supply().await?.value {
        let listed = listings.value.assets.iter().find(|it| it.asset.id == asset.id);
        let booked = risk.value.assets.iter().find(|it| it.asset == asset.id);
        let (mut units, mut unexplained) = (0, pool.wide() - booked.map_or(0, |it| it.pool.wide()));
        for (own, stated) in differences.iter().filter(|(own, _)| own.asset == asset.id) {
            let seized = count_between(own.seized, stated.seized);
            let unpaid = count_between(stated.paid, own.paid);
            units += seized.abs() + unpaid.abs();
            unexplained -= seized + unpaid;
        }
        let price = listed.and_then(|it| it.price);
        let cause = format_args!(
            "the venue has no price for {}, so a repair would value its lost seizures and payouts \
             at nothing; list it, suspend any link that keeps the venue paused, and report its price",
            asset.name
        );
        Refusal::unless(price.is_some() || units == 0, cause)?;
        let price = price.unwrap_or_default().wide();
        cash = cash.saturating_add((units + unexplained.abs()).saturating_mul(price) / MICRO);
    }
    Ok(Usd(cash))
}

/// The last statement of `ledger` that `venue` received, with all its differences.
pub async fn last_statement(venue: &Ledger, ledger: LedgerId) -> Result<StatementPage> {
    let mut whole = venue.statement(ledger, 0).await?.value;
    while whole.statement.is_some_and(|it| it.differences > whole.differences.len() as u64) {
        let page = venue.statement(ledger, whole.differences.len() as u64).await?.value;
        let is_same = page.statement == whole.statement && !page.differences.is_empty();
        Refusal::unless(is_same, "another repair ended meanwhile; ask again")?;
        whole.differences.extend(page.differences);
    }
    Ok(whole)
}
