//! Checking a statement. Evidence that is not genuine is a [`Fault`], and the rest gets a [`Report`].

use certified::records::LIENS;
use certified::{AssetCount, Authentic, Fault, Record, StateProof, Valuation};
use wire::stream::Selection;
use wire::{AssetId, Deployment, Height, LedgerId, Stamp, Usd};

use crate::cover::{AssetSums, Sums};
use crate::flight::Bracket;
use crate::liens::{Holding, Liens};
use crate::report::{Problems, amount};
use crate::{
    AccountReport, AssetReport, Doubt, Form, Home, LedgerReport, Report, Statement, Verdict,
};

struct Check<'a> {
    deployment: &'a Deployment,
    records: Selection,
    venue: &'a Authentic<'a>,
    valuation: Valuation<'a>,
    /// The ledgers whose keys the caller knows to be in force.
    known: &'a [LedgerId],
    /// The latest time at which the venue's keys are shown to have been in force.
    venue_confirmed: Option<Stamp>,
    /// The venue first.
    ledgers: Vec<LedgerReport>,
    homes: Vec<Option<Liens>>,
    /// The time of the oldest state or confirmation of keys so far. Only the earlier state of a home
    /// shows that its liens were there, since the venue's keys alone can leave out later drops.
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
        let mut check = Check {
            deployment,
            records: self.records,
            venue: &venue,
            valuation: Valuation::of(venue.state(), deployment.protocol)?,
            known,
            venue_confirmed: known.contains(&LedgerId::VENUE).then(|| venue.state().time()),
            ledgers: vec![],
            homes: vec![],
            as_of: venue.state().time(),
            problems: Problems::default(),
        };
        check.add_ledger(Some(venue.state()), Err(Doubt::KeysUnconfirmed));
        self.homes.iter().try_for_each(|home| check.add_home(home.as_ref()))?;
        if let Some(time) = check.venue_confirmed {
            check.ledgers[LedgerId::VENUE.index()].doubt = None;
            check.as_of = check.as_of.min(time);
        }
        check.finish(&records)
    }
}

fn records_in<'a>(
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

impl Check<'_> {
    fn next_ledger(&self) -> LedgerId {
        LedgerId(self.ledgers.len() as u16)
    }

    fn add_ledger(&mut self, latest: Option<&certified::State>, liens: Result<Liens, Doubt>) {
        let ledger = self.next_ledger();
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

    fn add_home(&mut self, home: Option<&Home>) -> Result<(), Fault> {
        let ledger = self.next_ledger();
        let is_listed = self.deployment.ledger(ledger).is_ok();
        let Some(Home { before, after, messages }) = home.filter(|_| is_listed) else {
            self.add_ledger(None, Err(if is_listed { Doubt::Missing } else { Doubt::NotInFile }));
            return Ok(());
        };
        let earlier = before.certified.verify(self.deployment, ledger)?;
        let later = after.as_ref().map(|it| it.verify(self.deployment, ledger)).transpose()?;
        let records = records_in(before, &earlier, self.records)?;
        let (lag_max, mut is_confirmed) = (self.deployment.protocol.stale_after, true);
        for state in [&earlier].into_iter().chain(&later) {
            let (time, by_venue) = (state.state().time(), state.confirmed_at(self.venue, lag_max)?);
            let confirmed = self.known.contains(&ledger).then_some(time).or(by_venue);
            is_confirmed &= confirmed.is_some();
            self.as_of = self.as_of.min(time).min(confirmed.unwrap_or(time));
            self.venue_confirmed =
                self.venue_confirmed.max(self.venue.confirmed_at(state, lag_max)?);
        }
        let states = (earlier.state(), later.as_ref().unwrap_or(&earlier).state());
        let liens = match self.bracket(states) {
            Ok(_) if !is_confirmed => Err(Doubt::KeysUnconfirmed),
            Ok(bracket) => {
                let records = records.get(LIENS).map_or(&[][..], Vec::as_slice);
                Ok(Liens::new(states, records, bracket.in_flight(self.records, messages)?)?)
            }
            Err(doubt) => Err(doubt),
        };
        self.add_ledger(Some(states.1), liens);
        Ok(())
    }

    fn bracket<'s>(
        &'s self,
        (before, after): (&'s certified::State, &'s certified::State),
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
            let wire::Account { margin, positions, claims, .. } =
                self.valuation.account(records)?;
            let wire::Margin { cash, balance, credit, .. } = margin;
            account = Some(AccountReport { key, cash, balance, credit, positions, claims });
        }
        let has_credit = |ledger| assets.iter().any(|it| it.ledger == ledger && it.credited.0 > 0);
        let matters = |it: &LedgerReport| match form {
            _ if has_credit(it.ledger) => true,
            Form::Account => false,
            Form::Short | Form::Full => !it.retired,
        };
        let surplus = cover.map_or(totals.fund_value, |it| it.surplus);
        let verdict = match self.problems.count {
            // Retired keys must not be able to accuse the venue either.
            _ if self.venue_confirmed.is_none() => Verdict::Unproven,
            1.. => Verdict::Unbacked,
            0 if self.ledgers.iter().any(|it| it.doubt.is_some() && matters(it)) => {
                Verdict::Unproven
            }
            0 if form != Form::Account && surplus < Usd::ZERO => Verdict::Deficit,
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
