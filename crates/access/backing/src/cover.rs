//! The venue's records against the liens: whether each claim is backed, and what winners are owed.

use certified::records::{self, ACCOUNTS, CLAIMS, SEIZURES};
use certified::{Fault, Record, Valuation, bounded};
use foldhash::HashMap;
use wire::{Key, LedgerId, Rate, Usd};

use crate::liens::Liens;
use crate::report::{Cover, Problems, amount};

/// What the records add up to.
pub struct Sums {
    /// By asset.
    pub assets: Vec<AssetSums>,
    pub claims: u64,
    by_owner: HashMap<Key, Debtor>,
}

/// In millionths.
#[derive(Clone, Copy, Default)]
pub struct AssetSums {
    pub claimed: i128,
    pub credited: i128,
    /// The part of `credited` that liens are proven to hold.
    pub backed: i128,
    pub in_flight: i128,
    /// The part of `in_flight` that has been seized, or still can be.
    collectable: i128,
}

#[derive(Clone, Copy, Default)]
struct Debtor {
    /// What seizing all its claims would raise.
    seizable: Usd,
    /// The cash that it was given for seizures which will not run.
    late: Usd,
}

/// By ledger: its liens, if they can be compared.
pub type Homes = [Option<Liens>];

fn home(homes: &mut Homes, ledger: LedgerId) -> Option<&mut Liens> {
    homes.get_mut(ledger.index())?.as_mut()
}

impl Sums {
    pub fn of(
        records: &[Vec<Record>],
        valuation: &Valuation,
        homes: &mut Homes,
        problems: &mut Problems,
    ) -> Result<Self, Fault> {
        let assets = vec![AssetSums::default(); valuation.totals.assets.len()];
        let mut sums = Self { assets, claims: 0, by_owner: HashMap::default() };
        sums.by_owner.reserve(records[CLAIMS].len());
        for record in &records[SEIZURES] {
            for unconfirmed in record.seizures() {
                sums.add_seizure(record.owner, &unconfirmed?.0, valuation, homes)?;
            }
        }
        for record in &records[CLAIMS] {
            let mut seizable = Usd::ZERO;
            for claim in record.claims() {
                seizable += sums.add_claim(&record.owner, &claim?, valuation, homes, problems)?;
            }
            sums.by_owner.entry(record.owner).or_default().seizable += seizable;
        }
        Ok(sums)
    }

    fn add_seizure(
        &mut self,
        owner: Key,
        seizure: &wire::Seizure,
        valuation: &Valuation,
        homes: &mut Homes,
    ) -> Result<(), Fault> {
        let ledger = valuation.asset(seizure.asset)?.ledger;
        let sums = &mut self.assets[seizure.asset.index()];
        sums.in_flight += seizure.amount.wide();
        match home(homes, ledger).is_some_and(|liens| liens.can_collect(seizure)) {
            true => sums.collectable += seizure.amount.wide(),
            false => self.by_owner.entry(owner).or_default().late += bounded(seizure.value)?,
        }
        Ok(())
    }

    /// Returns what seizing it would raise.
    fn add_claim(
        &mut self,
        owner: &Key,
        claim: &records::Claim,
        valuation: &Valuation,
        homes: &mut Homes,
        problems: &mut Problems,
    ) -> Result<Usd, Fault> {
        let (asset, gives_credit) = (valuation.asset(claim.asset)?, valuation.gives_credit(claim));
        let (sums, units) = (&mut self.assets[claim.asset.index()], claim.amount.wide());
        let records::Claim { lien, amount: claimed, expiry, .. } = *claim;
        self.claims += 1;
        sums.claimed += units;
        sums.credited += if gives_credit { units } else { 0 };
        if lien.ledger != asset.ledger {
            problems
                .add(|| format!("{owner} has a claim on lien {lien}, of another ledger's asset"));
            return Ok(Usd::ZERO);
        }
        let Some(liens) = home(homes, lien.ledger) else { return Ok(Usd::ZERO) };
        let (held, until) = liens.take(owner, claim);
        if gives_credit {
            sums.backed += held;
            if held < units {
                let (name, held) = (asset.name.escape_debug(), amount(held));
                problems.add(|| format!("{owner} has credit for {claimed} {name} on lien {lien}, which holds {held} for it"));
            } else if until < expiry {
                problems.add(|| format!("{owner} has credit until height {expiry} on lien {lien}, which expires at {until}"));
            }
        }
        asset.worth(held, asset.conversion_fee)
    }

    /// A pool counts only as far as its own ledger bears it out.
    pub fn cover(
        mut self,
        records: &[Vec<Record>],
        valuation: &Valuation,
        homes: &mut Homes,
    ) -> Result<Cover, Fault> {
        let mut cover = Cover::default();
        for record in records[ACCOUNTS].iter().filter(|it| it.owner != Key::FUND) {
            let Debtor { seizable, late } = self.by_owner.remove(&record.owner).unwrap_or_default();
            let balance = valuation.balance(record)? - late;
            cover.owed += balance.max(Usd::ZERO);
            cover.debts += (-balance).clamp(Usd::ZERO, seizable);
        }
        for ((asset, sums), id) in valuation.totals.assets.iter().zip(&self.assets).zip(0..) {
            let held = home(homes, asset.ledger).and_then(|it| it.assets.get(&wire::AssetId(id)));
            let pool = held.map_or(0, |it| it.pool).clamp(0, asset.pool.wide());
            // Units that are held for their owners are not the venue's to pay with.
            let pooled = pool - asset.held.wide().min(pool);
            let in_all = (pool + sums.collectable - asset.held.wide()).max(0);
            cover.pools += asset.worth(pooled, Rate::ZERO)?;
            cover.seizures += asset.worth(in_all, Rate::ZERO)? - asset.worth(pooled, Rate::ZERO)?;
        }
        cover.surplus = cover.pools + cover.seizures + cover.debts - cover.owed;
        Ok(cover)
    }
}
