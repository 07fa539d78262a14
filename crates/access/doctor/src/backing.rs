//! Compares every claim of the venue's with its lien.
//!
//! The ledgers cannot be read at one moment, and liens change meanwhile. So anything that differs is
//! read again, and counts only if its lien stood still from before that read until after it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{At, Client, Ledger};
use tokio::time::{sleep, timeout};
use wire::*;

use crate::{Facts, Finding, listed};

const POLL: Duration = Duration::from_millis(20);

type Claims = BTreeMap<LienId, OwnedClaim>;

/// One ledger's live liens, and a height that it had reached once they had all been read.
#[derive(Default)]
struct Liens {
    live: BTreeMap<LienId, Lien>,
    height: Height,
}

enum Mismatch {
    /// The venue counts on collateral that is not locked.
    Unbacked { claim: OwnedClaim, locked: Amount },
    /// Collateral is locked that the venue neither counts nor releases.
    Unclaimed { lien: Lien, claimed: Amount },
}

/// Reads every lien and claim on the ledgers that answer. `wait` is for each link to drain.
pub async fn check_backing(client: &Client, facts: &Facts, wait: Duration) -> Vec<Finding> {
    let answers = |ledger: &&Ledger| facts.ledgers[ledger.id().index()].view.is_some();
    let (venue, mut findings) = (client.venue(), vec![]);
    let homes = client.ledgers()[1..].iter().filter(answers).filter(|_| answers(&venue));
    for home in homes.filter(|home| !facts.is_forgotten(home.id())) {
        match compare(venue, home, wait).await {
            Ok(mismatches) => findings.extend(describe(home.name(), &mismatches)),
            Err(error) => findings.push(Finding::warning(
                "claims_not_compared",
                format!(
                    "the liens of {} could not be compared with their claims: {error}",
                    home.name()
                ),
                "run `tidewater doctor` again",
            )),
        }
    }
    findings
}

async fn compare(venue: &Ledger, home: &Ledger, wait: Duration) -> client::Result<Vec<Mismatch>> {
    let (claims, before) = (read_claims(venue, home.id()).await?, read_liens(home).await?);
    let ids = BTreeSet::from_iter(claims.keys().chain(before.live.keys()).copied());
    let differs = |id: &LienId| mismatch(*id, &claims, &before).is_some();
    let suspects: Vec<_> = ids.into_iter().filter(differs).collect();
    if suspects.is_empty() {
        return Ok(vec![]);
    }
    let locks_arrived = drain(home, venue, wait).await?;
    let claims = read_claims(venue, home.id()).await?;
    let drops_arrived = drain(venue, home, wait).await?;
    let after = read_liens(home).await?;
    let still = suspects.into_iter().filter(|id| before.live.get(id) == after.live.get(id));
    // A lien exceeds its claim by whatever is on its way, so that proves nothing on a blocked link.
    let is_proven =
        |it: &Mismatch| matches!(it, Mismatch::Unbacked { .. }) || (locks_arrived && drops_arrived);
    Ok(still.filter_map(|id| mismatch(id, &claims, &before)).filter(is_proven).collect())
}

fn mismatch(id: LienId, claims: &Claims, liens: &Liens) -> Option<Mismatch> {
    let lien = liens.live.get(&id).copied();
    let Some(&owned @ OwnedClaim { account, claim }) = claims.get(&id) else {
        return lien.map(|lien| Mismatch::Unclaimed { lien, claimed: Amount::ZERO });
    };
    let fits = |lien: &Lien| (lien.owner, lien.asset) == (account, claim.asset);
    match lien.filter(fits) {
        Some(lien) if claim.amount < lien.remaining => {
            Some(Mismatch::Unclaimed { lien, claimed: claim.amount })
        }
        Some(lien) if claim.amount == lien.remaining && claim.expiry <= lien.expiry => None,
        // The venue keeps a claim, for no credit, until it has proof that the lien ended.
        None if claim.expiry <= liens.height && claim.credit == Usd::ZERO => None,
        lien => {
            let locked = lien.map_or(Amount::ZERO, |lien| lien.remaining);
            Some(Mismatch::Unbacked { claim: owned, locked })
        }
    }
}

async fn read_claims(venue: &Ledger, home: LedgerId) -> client::Result<Claims> {
    let (mut claims, mut next) = (Claims::new(), Some(0));
    while let Some(from) = next {
        let page = venue.claims(from).await?.value;
        let own = page.claims.into_iter().filter(|it| it.claim.lien.ledger == home);
        claims.extend(own.map(|it| (it.claim.lien, it)));
        next = page.next;
    }
    Ok(claims)
}

async fn read_liens(home: &Ledger) -> client::Result<Liens> {
    let (mut liens, mut next) = (Liens::default(), Some(0));
    while let Some(from) = next {
        let At { at, value: page } = home.liens(from).await?;
        liens.live.extend(page.liens.into_iter().map(|lien| (lien.id, lien)));
        (liens.height, next) = (at.height, page.next);
    }
    Ok(liens)
}

/// Whether all that `sender` has sent to `receiver` so far is acknowledged within `wait`.
async fn drain(sender: &Ledger, receiver: &Ledger, wait: Duration) -> client::Result<bool> {
    let link = async || {
        let links = sender.overview().await?.value.links;
        let link = links.into_iter().find(|link| link.peer == receiver.id());
        link.ok_or(client::Error::from(Refusal::UnknownLedger { ledger: receiver.id() }))
    };
    let start = link().await?;
    if start.frozen.is_some() || start.restating {
        return Ok(false);
    }
    let drained = async {
        let is_behind = |(now, then): (&LaneView, &LaneView)| now.acknowledged < then.sent;
        while link().await?.outbound.iter().zip(&start.outbound).any(is_behind) {
            sleep(POLL).await;
        }
        Ok(true)
    };
    timeout(wait, drained).await.unwrap_or(Ok(false))
}

fn describe(home: &str, mismatches: &[Mismatch]) -> Vec<Finding> {
    let (mut unbacked, mut unclaimed) = (vec![], vec![]);
    for mismatch in mismatches {
        match mismatch {
            Mismatch::Unbacked { claim: OwnedClaim { account, claim }, locked } => {
                let Claim { lien, amount, credit, .. } = claim;
                unbacked.push(format!(
                    "{lien} of {account} ({amount} claimed, {locked} locked, ${credit} of credit)"
                ));
            }
            Mismatch::Unclaimed { lien: Lien { id, owner, remaining, .. }, claimed } => {
                unclaimed.push(format!("{id} of {owner} ({claimed} claimed, {remaining} locked)"));
            }
        }
    }
    let repair =
        format!("follow the runbook's \"Repair a link\", which restates the liens of {home}");
    let unbacked = listed(&unbacked).map(|liens| {
        Finding::error(
            "claim_unbacked",
            format!("the venue claims more than {home} has locked, on {liens}"),
            format!("suspend the link unless it is frozen, and {repair}"),
        )
    });
    let unclaimed = listed(&unclaimed).map(|liens| {
        Finding::warning(
            "lien_unclaimed",
            format!("{home} has locked more than the venue knows of, on {liens}"),
            format!("if this lasts, {repair}"),
        )
    });
    unbacked.into_iter().chain(unclaimed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: LienId = LienId { ledger: LedgerId(1), serial: 7 };

    /// The findings for a lien of 100 and an equal claim, at height 50, after `spoil`.
    fn codes(spoil: impl FnOnce(&mut Option<Lien>, &mut Option<Claim>)) -> Vec<&'static str> {
        let (owner, asset, expiry) = (Key::FUND, AssetId(0), Height(90));
        let (amount, none) = (Amount::whole(100), Amount::ZERO);
        let (locked, remaining, seized, dropped) = (amount, amount, none, none);
        let mut lien = Some(Lien {
            id: ID,
            owner,
            asset,
            expiry,
            end: None,
            locked,
            remaining,
            seized,
            dropped,
        });
        let (stage, credit) = (Stage::Backing, Usd::whole(98));
        let mut claim = Some(Claim { lien: ID, asset, amount, expiry, stage, credit });
        spoil(&mut lien, &mut claim);
        let claims = claim.into_iter().map(|claim| (ID, OwnedClaim { account: owner, claim }));
        let liens =
            Liens { live: lien.into_iter().map(|it| (ID, it)).collect(), height: Height(50) };
        let found = Vec::from_iter(mismatch(ID, &claims.collect(), &liens));
        describe("ferrow", &found).into_iter().map(|finding| finding.code).collect()
    }

    #[test]
    fn a_claim_must_equal_its_lien() {
        let (unbacked, unclaimed) = (["claim_unbacked"], ["lien_unclaimed"]);
        assert_eq!(codes(|_, _| ()), [""; 0]);
        assert_eq!(codes(|lien, _| *lien = None), unbacked);
        assert_eq!(codes(|lien, _| lien.as_mut().unwrap().remaining.0 -= 1), unbacked);
        assert_eq!(codes(|lien, _| lien.as_mut().unwrap().expiry.0 -= 1), unbacked);
        assert_eq!(codes(|lien, _| lien.as_mut().unwrap().asset = AssetId(1)), unbacked);
        assert_eq!(codes(|lien, _| lien.as_mut().unwrap().remaining.0 += 1), unclaimed);
        assert_eq!(codes(|_, claim| *claim = None), unclaimed);
    }

    #[test]
    fn a_claim_may_outlast_its_lien_only_without_credit() {
        for (credit, expected) in [(0, &[][..]), (1, &["claim_unbacked"])] {
            let expired = |lien: &mut Option<_>, claim: &mut Option<Claim>| {
                *lien = None;
                *claim = claim.map(|it| Claim { expiry: Height(50), credit: Usd(credit), ..it });
            };
            assert_eq!(codes(expired), expected);
        }
    }
}
