//! Checking one collateral ledger's part of a statement against the venue's state.

use certified::records::LIENS;
use certified::{Authentic, Fault, Record, State, StateProof, Valuation};
use wire::stream::Selection;
use wire::{Deployment, LedgerId, Stamp};

use crate::flight::Bracket;
use crate::liens::Liens;
use crate::{Doubt, Home};

/// What every part is checked against.
pub struct Basis<'a> {
    pub deployment: &'a Deployment,
    pub records: Selection,
    pub venue: &'a Authentic<'a>,
    pub valuation: &'a Valuation<'a>,
    /// The ledgers whose keys the caller knows to be in force.
    pub known: &'a [LedgerId],
}

pub struct Part<'a> {
    pub latest: Option<&'a State>,
    pub liens: Result<Liens, Doubt>,
    /// Of its states, and of the confirmations of their keys. Only the earlier state shows that the
    /// liens were there, since the venue's keys alone can leave out later drops.
    pub times: Vec<Stamp>,
    /// The latest time at which it shows the venue's keys to have been in force.
    pub venue_confirmed: Option<Stamp>,
}

impl Basis<'_> {
    pub fn check<'h>(&self, ledger: LedgerId, home: Option<&'h Home>) -> Result<Part<'h>, Fault> {
        let is_listed = self.deployment.ledger(ledger).is_ok();
        let (mut times, mut venue_confirmed) = (vec![], None);
        let Some(Home { before, after, messages }) = home.filter(|_| is_listed) else {
            let liens = Err(if is_listed { Doubt::Missing } else { Doubt::NotInFile });
            return Ok(Part { latest: None, liens, times, venue_confirmed });
        };
        let earlier = before.certified.verify(self.deployment, ledger)?;
        let later = after.as_ref().map(|it| it.verify(self.deployment, ledger)).transpose()?;
        let records = records_in(before, &earlier, self.records)?;
        let (lag_max, mut is_confirmed) = (self.deployment.protocol.stale_after, true);
        for state in [&earlier].into_iter().chain(&later) {
            let (time, by_venue) = (state.state().time(), state.confirmed_at(self.venue, lag_max)?);
            // The venue cannot vouch for a ledger that has other keys for it.
            let accepted = state.state().link(LedgerId::VENUE).map(|it| it.peer_keys);
            let by_venue =
                by_venue.filter(|_| accepted.is_some_and(|keys| self.venue.descends_from(&keys)));
            let confirmed = self.known.contains(&ledger).then_some(time).or(by_venue);
            is_confirmed &= confirmed.is_some();
            times.extend(confirmed.into_iter().chain([time]));
            venue_confirmed = venue_confirmed.max(self.venue.confirmed_at(state, lag_max)?);
        }
        let states = (earlier.state(), later.as_ref().unwrap_or(&earlier).state());
        let liens = match self.bracket(states) {
            Ok(_) if !is_confirmed => Err(Doubt::KeysUnconfirmed),
            Ok(bracket) => {
                let records = records.get(LIENS).map_or(&[][..], Vec::as_slice);
                let in_flight = bracket.in_flight(self.records, messages)?;
                Ok(Liens::new(states, (self.records, records), in_flight)?)
            }
            Err(doubt) => Err(doubt),
        };
        Ok(Part { latest: Some(states.1), liens, times, venue_confirmed })
    }

    fn bracket<'s>(
        &'s self,
        (before, after): (&'s State, &'s State),
    ) -> Result<Bracket<'s>, Doubt> {
        let bracket = Bracket::of(self.venue.state(), before, after)?;
        if !bracket.begins_in_time() || !bracket.ends_in_time() {
            return Err(Doubt::OutOfOrder);
        }
        // A lien that gave credit then may honestly have expired by now.
        let height = before.block.height.max(after.block.height);
        match self.valuation.last_lapsed(before.ledger) {
            Some(lapsed) if height > lapsed => Err(Doubt::FarApart),
            _ => Ok(bracket),
        }
    }
}

pub fn records_in<'a>(
    proof: &'a StateProof,
    state: &Authentic,
    records: Selection,
) -> Result<Vec<Vec<Record<'a>>>, Fault> {
    match records {
        Selection::None if proof.trees.is_empty() => Ok(vec![]),
        Selection::None => Err(Fault::malformed("a short statement has records")),
        Selection::Owner(owner) => state.records(&proof.trees, Some(&owner)),
        Selection::All => state.records(&proof.trees, None),
    }
}
