//! Checking a statement. Evidence that is not genuine is a [`Fault`], and the rest gets a [`Report`].

use certified::{AssetCount, Fault, Record, Valuation};
use wire::stream::Selection;
use wire::{AssetId, Deployment, Height, LedgerId, Rate, Stamp, Usd};

use crate::cover::{AssetSums, Sums};
use crate::home::{Basis, records_in};
use crate::liens::{Holding, Liens};
use crate::report::{Problems, amount};
use crate::{
    AccountReport, AssetReport, Doubt, Form, LedgerReport, Report, Statement, Verdict, threads,
};

struct Check<'a> {
    deployment: &'a Deployment,
    records: Selection,
    valuation: Valuation<'a>,
    /// The venue first.
    ledgers: Vec<LedgerReport>,
    homes: Vec<Option<Liens>>,
    as_of: Stamp,
    problems: Problems,
}

impl Statement {
    /// Needs no network and no clock. The caller judges the report's `as_of`.
    pub fn verify(&self, deployment: &Deployment) -> Result<Report, Fault> {
        self.verify_knowing(deployment, &[])
    }

    /// The same for a caller that has learnt elsewhere that the keys of the `known` ledgers are in force.
    pub fn verify_knowing(
        &self,
        deployment: &Deployment,
        known: &[LedgerId],
    ) -> Result<Report, Fault> {
        let venue = self.venue.certified.verify(deployment, LedgerId::VENUE)?;
        let peers = venue.state().links.iter().map(|link| link.peer.index());
        let count = self.homes.len();
        if !peers.eq(1..=count)
            || !(deployment.founders() - 1..=wire::COLLATERAL_LEDGERS_MAX).contains(&count)
        {
            return Err(Fault::malformed("it does not have a part for each collateral ledger"));
        }
        let records = records_in(&self.venue, &venue, self.records)?;
        let valuation = Valuation::of(venue.state(), deployment.protocol)?;
        let basis = Basis {
            deployment,
            records: self.records,
            venue: &venue,
            valuation: &valuation,
            known,
        };
        let lanes = self.homes.iter().flatten().flat_map(|home| &home.messages);
        let parts = threads::map(lanes, self.homes.iter().zip(1..), |(home, ledger)| {
            basis.check(LedgerId(ledger), home.as_ref())
        });
        let parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;

        let (time, by_homes) =
            (venue.state().time(), parts.iter().flat_map(|it| it.venue_confirmed));
        let confirmed = known.contains(&LedgerId::VENUE).then_some(time).or(by_homes.max());
        let times = parts.iter().flat_map(|it| &it.times).copied().chain(confirmed);
        let mut check = Check {
            deployment,
            records: self.records,
            valuation,
            ledgers: vec![],
            homes: vec![],
            as_of: times.fold(time, Stamp::min),
            problems: Problems::default(),
        };
        check.add_ledger(Some(venue.state()), Err(Doubt::KeysUnconfirmed));
        if confirmed.is_some() {
            check.ledgers[LedgerId::VENUE.index()].doubt = None;
        }
        parts.into_iter().for_each(|part| check.add_ledger(part.latest, part.liens));
        check.finish(&records)
    }
}

impl Check<'_> {
    fn add_ledger(&mut self, latest: Option<&certified::State>, liens: Result<Liens, Doubt>) {
        let ledger = LedgerId(self.ledgers.len() as u16);
        let listed = self.deployment.ledger(ledger);
        self.ledgers.push(LedgerReport {
            ledger,
            name: listed.map_or_else(|_| format!("ledger {ledger}"), |it| it.name.clone()),
            block: latest.map(|it| it.block.number),
            time: latest.map(|it| it.time()),
            restored: latest.and_then(|it| it.restored),
            retired: self.valuation.upper(ledger) == Some(Height::NEVER),
            doubt: liens.as_ref().err().copied(),
        });
        self.homes.push(liens.ok());
    }

    fn finish(mut self, records: &[Vec<Record>]) -> Result<Report, Fault> {
        let (form, totals) = (Form::from(self.records), self.valuation.totals);
        let sums = (form != Form::Short)
            .then(|| Sums::of(records, &self.valuation, &mut self.homes, &mut self.problems))
            .transpose()?;
        let mut assets = vec![];
        for (count, id) in totals.assets.iter().zip((0..).map(AssetId)) {
            assets.push(self.asset(id, count, sums.as_ref().map(|it| it.assets[id.index()]))?);
        }
        let claims = sums.as_ref().map_or(0, |it| it.claims);
        let cover = sums.filter(|_| form == Form::Full);
        let cover =
            cover.map(|it| it.cover(records, &self.valuation, &mut self.homes)).transpose()?;
        let mut account = None;
        if let Selection::Owner(key) = self.records {
            let proven = self.valuation.account(records)?;
            let is_exact = self.valuation.credit_in_doubt(&proven)? == wire::Usd::ZERO;
            let wire::Account { margin, positions, claims, .. } = proven;
            let wire::Margin { cash, balance, credit, .. } = margin;
            let credit = is_exact.then_some(credit);
            account = Some(AccountReport { key, cash, balance, credit, positions, claims });
        }
        let has_credit = |ledger| assets.iter().any(|it| it.ledger == ledger && it.credited.0 > 0);
        let matters = |it: &LedgerReport| match form {
            _ if has_credit(it.ledger) => true,
            Form::Account => false,
            Form::Short | Form::Full => !it.retired,
        };
        // The full form leaves out what it cannot compare, and the venue's own figure counts it.
        let unproven = self.worth_unproven()?;
        let (least, most) = match cover {
            _ if form == Form::Account => (Usd::ZERO, Usd::ZERO),
            Some(it) => (it.surplus, it.surplus + unproven),
            None => (Usd(totals.fund_value.0.saturating_sub(unproven.0)), totals.fund_value),
        };
        let verdict = match self.problems.count {
            // Retired keys must not be able to accuse the venue either.
            _ if self.ledgers[LedgerId::VENUE.index()].doubt.is_some() => Verdict::Unproven,
            1.. => Verdict::Unbacked,
            0 if self.ledgers.iter().any(|it| it.doubt.is_some() && matters(it)) => {
                Verdict::Unproven
            }
            0 if most < Usd::ZERO => Verdict::Deficit,
            0 if least < Usd::ZERO => Verdict::Unproven,
            0 => Verdict::Backed,
        };
        Ok(Report {
            form,
            verdict,
            as_of: self.as_of,
            ledgers: self.ledgers,
            assets,
            claims,
            cover,
            fund_value: totals.fund_value,
            account,
            problems: self.problems.shown,
            problem_count: self.problems.count,
            does_not_prove: form.does_not_prove(),
        })
    }

    /// What the venue counts in the pools and seizures of the ledgers that cannot be compared. Only a
    /// retired ledger gets this far, and what was owed on its claims was seized as they lapsed.
    fn worth_unproven(&self) -> Result<Usd, Fault> {
        let assets = self.valuation.totals.assets.iter();
        assets
            .filter(|it| self.ledgers[it.ledger.index()].doubt.is_some())
            .map(|it| it.worth(it.pool.wide() + it.in_flight.wide(), Rate::ZERO))
            .sum()
    }

    fn asset(
        &mut self,
        asset: AssetId,
        count: &AssetCount,
        sums: Option<AssetSums>,
    ) -> Result<AssetReport, Fault> {
        let ledger = count.ledger;
        let listed = self.deployment.names().assets.get(asset.index()).map(|it| it.ledger);
        if !(1..self.homes.len()).contains(&ledger.index()) || listed.is_some_and(|it| it != ledger)
        {
            return Err(Fault::malformed("the venue lists an asset on the wrong ledger"));
        }
        let home = self.homes[ledger.index()].as_ref();
        let held = home.map(|it| it.assets.get(&asset).copied().unwrap_or_default());
        let (credited, backed) = match sums {
            Some(sums) => (sums.credited, sums.backed),
            None => {
                (count.credited.wide(), held.map_or(0, |it| it.locked).min(count.credited.wide()))
            }
        };
        let name = count.name.escape_debug().to_string();
        if count.credit > count.worth(count.credited.wide(), count.haircut)? {
            self.problems.add(|| {
                format!("the venue gives more credit for {name} than its price and haircut allow")
            });
        }
        match (self.records, sums) {
            (Selection::None, _) => {
                held.into_iter().for_each(|it| self.compare_totals(&name, count, it))
            }
            (Selection::All, Some(sums)) => self.compare_sums(&name, count, sums, held),
            _ => {}
        }
        let credit = count.worth(credited, count.haircut)?;
        let (credited, backed) = (amount(credited), amount(backed));
        Ok(AssetReport { asset, name, ledger, credited, credit, backed, pool: count.pool })
    }

    /// A seizure only moves units from liens to the pool, so their sum can be compared without knowing of any.
    fn compare_totals(&mut self, name: &str, count: &AssetCount, held: Holding) {
        let AssetCount { credited, pool, .. } = *count;
        if credited.wide() <= held.locked
            && credited.wide() + pool.wide() <= held.locked + held.pool
        {
            return;
        }
        if self.valuation.totals.is_ageing {
            self.ledgers[count.ledger.index()].doubt = Some(Doubt::Ageing);
            return;
        }
        let (locked, pooled) = (amount(held.locked), amount(held.pool));
        self.problems.add(|| {
            format!(
                "the venue gives credit for {credited} {name} and counts {pool} in its pool, but at most {locked} is locked and {pooled} more is in the pool"
            )
        });
    }

    fn compare_sums(
        &mut self,
        name: &str,
        count: &AssetCount,
        sums: AssetSums,
        held: Option<Holding>,
    ) {
        let is_whole = (count.claimed.wide(), count.in_flight.wide())
            == (sums.claimed, sums.in_flight)
            && (count.credited.wide() <= sums.credited || self.valuation.totals.is_ageing);
        if !is_whole {
            self.problems.add(|| {
                format!("the venue's totals of {name} are not those of its claims and seizures")
            });
        }
        if let Some(held) = held.filter(|held| held.pool < count.pool.wide()) {
            let (counted, held) = (count.pool, amount(held.pool));
            self.problems.add(|| {
                format!("the venue counts {counted} {name} in its pool, which holds {held}")
            });
        }
    }
}
