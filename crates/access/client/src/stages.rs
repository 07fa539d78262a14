//! Every collateral ledger that a tool must account for: those in its deployment file, and those
//! that the venue has added since.

use wire::{Amount, Deployment, LedgerId, LedgerView, LinkView, Listings, Risk, Supply};

use crate::survey::link_to;
use crate::{Client, Reading};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedLedger {
    pub id: LedgerId,
    pub name: String,
    pub stage: LedgerStage,
}

/// Where a collateral ledger is in its life, as the venue sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LedgerStage {
    Live,
    /// Nothing crosses its link until a repair has ended.
    Frozen,
    /// It is retired, and the venue still has what is `left` there. That is empty if it is not known.
    Retiring {
        left: Vec<String>,
    },
    /// It is retired with nothing left, so its party may have switched it off for good.
    Gone,
    /// The venue has added it since the deployment file was written, so it cannot be reached.
    NotInFile,
    /// The file has it and the venue does not, as after a restore from before it joined.
    NotAtVenue,
}

/// The collateral ledgers in order of id. Without what the venue `holds`, none is known to be gone.
pub fn list_ledgers(
    deployment: &Deployment,
    venue: &LedgerView,
    holds: Option<(&Risk, &Listings)>,
) -> Vec<ListedLedger> {
    let in_file = deployment.peers_of(LedgerId::VENUE).map(|id| {
        let stage = match link_to(venue, id) {
            None => LedgerStage::NotAtVenue,
            Some(link) if link.retired => {
                match holds.map(|(risk, listings)| link.left_on_peer(risk, listings)) {
                    Some(left) if left.is_empty() => LedgerStage::Gone,
                    left => LedgerStage::Retiring { left: left.unwrap_or_default() },
                }
            }
            Some(link) if link.frozen.is_some() || link.restating => LedgerStage::Frozen,
            Some(_) => LedgerStage::Live,
        };
        ListedLedger { id, name: deployment.ledgers[id.index()].name.clone(), stage }
    });
    let ids = (0..=u16::MAX).map(LedgerId).skip(deployment.ledgers.len());
    let added =
        ids.zip(venue.added.iter().skip(deployment.added_links.len())).map(|(id, added)| {
            ListedLedger { id, name: added.info.name.clone(), stage: LedgerStage::NotInFile }
        });
    in_file.chain(added).collect()
}

/// What a retired ledger still holds for the venue behind a frozen link, in words. Its own
/// `supplies` show that exactly, and under any version of the venue.
pub fn unreturned(ends: [Option<&LinkView>; 2], supplies: &[Supply]) -> Vec<String> {
    if ends.into_iter().flatten().all(|link| link.frozen.is_none()) {
        return vec![];
    }
    let parts = supplies.iter().flat_map(|it| {
        [(it.locked, &it.asset.name, "locked"), (it.pool, &it.asset.name, "in the pool")]
    });
    let held = parts.filter(|(amount, ..)| *amount > Amount::ZERO);
    held.map(|(amount, name, place)| format!("{amount} {name} {place}")).collect()
}

impl Client {
    /// Whether `home` is retired, and neither the `venue` nor this client hears from it. It may only
    /// be cut off, so whoever goes on without it must say so.
    pub async fn seems_gone(&self, home: LedgerId, venue: &LedgerView) -> bool {
        is_retired_and_unheard(venue, home)
            && self.direct().ledgers()[home.index()].is_switched_off().await
    }
}

fn is_retired_and_unheard(venue: &LedgerView, home: LedgerId) -> bool {
    link_to(venue, home).is_some_and(|it| it.retired && !it.bound.is_some_and(|it| it.fresh))
}

/// A reading for each ledger that is not in the file. It is an error unless the ledger is retired, and
/// the venue no longer hears from it.
pub(crate) fn not_in_file(deployment: &Deployment, venue: Option<&LedgerView>) -> Vec<Reading> {
    let Some(venue) = venue else { return vec![] };
    let reading = |ListedLedger { id, name, .. }| {
        let error = (!is_retired_and_unheard(venue, id)).then(|| {
            format!(
                "{name} was added after this deployment file was written; run `tidewater operator \
                 refresh`, and restart whatever uses the file"
            )
        });
        Reading { ledger: id, name, at: None, error }
    };
    let listed = list_ledgers(deployment, venue, None).into_iter();
    listed.filter(|it| it.stage == LedgerStage::NotInFile).map(reading).collect()
}
