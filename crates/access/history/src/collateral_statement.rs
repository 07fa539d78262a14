//! The collateral ledgers' statement. For each asset, its changes add up to what is free and locked.
//!
//! It is checked against the free balance that each transfer names, and against the holdings at the
//! end. A difference gets a `not_recorded` line if a gap can account for it, or version 1 of the
//! rules, which recorded no transfers. Any other is an error.
//!
//! What moved in a gap may show only much later. So with gaps, a first pass over all entries finds
//! the differences, and the statement then has each at the end of its gap.
//!
//! Without a ledger's holdings, its totals after a gap are unknown. The statement is then refused,
//! unless that ledger is retired and may never answer. In that case those totals are left empty.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use serde::Serialize;
use wire::*;

use crate::entry::Subject;
use crate::filter::Run;
use crate::progress::{At, Gap, Progress};
use crate::row::{Label, Row};
use crate::statement::{Book, Sheet, time};
use crate::{Error, Filter, History, Names, Period, Statement};

/// Units of an asset, with a sign. `Usd` is the signed decimal with room for them.
type Units = Usd;

#[derive(Clone, Default, Serialize)]
struct Line {
    time: String,
    block: u64,
    kind: String,
    asset: String,
    free_change: Option<Units>,
    locked_change: Option<Units>,
    free: Option<Units>,
    locked: Option<Units>,
    lien: Option<LienId>,
    counterparty: Option<Key>,
    payout: Option<u64>,
    /// The number of a deposit or the id of a redemption, and what the outside calls it.
    number: Option<u64>,
    reference: Option<String>,
}

/// What one event did to an asset.
struct Movement {
    asset: AssetId,
    free: Units,
    locked: Units,
    /// The free balance that it left, if it says.
    free_after: Option<Units>,
    line: Line,
}

/// One collateral ledger, and where the statement ends on it.
#[derive(Clone)]
struct Home {
    progress: Progress,
    end: At,
    holdings: Option<Holdings>,
    is_retired: bool,
}

/// One asset's running totals.
#[derive(Clone, Default)]
struct Totals {
    ledger: LedgerId,
    now: At,
    free: Units,
    locked: Units,
    is_open: bool,
    /// The last block with a transfer, which names the free balance.
    last_transfer: Option<u64>,
    /// What moved in the gaps that are still to come, oldest first. The first pass adds to it.
    missed: VecDeque<Missed>,
    /// Undone lines of the period that wait for its opening line.
    held: Vec<(At, Line)>,
}

/// What moved in some gaps.
#[derive(Clone, Copy)]
struct Missed {
    gap: Gap,
    free: Units,
    locked: Units,
}

#[derive(Clone)]
struct Collateral {
    is_first_pass: bool,
    homes: BTreeMap<LedgerId, Home>,
    period: Period,
    names: Names,
    totals: BTreeMap<AssetId, Totals>,
    sheet: Sheet<Line>,
}

impl History {
    /// Everything that moved an owner's units. `closings` has its holdings on each collateral ledger,
    /// in order. Without one, that ledger's part ends at the last block stored.
    pub fn collateral_statement(
        &self,
        owner: Key,
        period: Period,
        closings: Vec<Option<(BlockInfo, Holdings)>>,
        retired: &[LedgerId],
    ) -> Result<Statement, Error> {
        let history = &self.pinned();
        let home = |(ledger, closing): (LedgerId, Option<(BlockInfo, Holdings)>)| {
            let (progress, (at, holdings)) = (history.readable_entries(ledger), closing.unzip());
            let (end, is_retired) = (progress.end(ledger, at)?, retired.contains(&ledger));
            Ok((ledger, Home { end, progress, holdings, is_retired }))
        };
        let homes = (1..).map(LedgerId).zip(closings).map(home).collect::<Result<_, Error>>()?;
        let (names, (totals, sheet)) = (self.names()?, Default::default());
        let mut book = Collateral { is_first_pass: false, homes, period, names, totals, sheet };
        book.homes.retain(|_, home| !home.is_left_out_of(period));
        if book.homes.values().any(|home| !home.progress.gaps.is_empty()) {
            book.totals = book.first_pass(history, owner)?;
        }
        Statement::new(history, owner, 0, book)
    }
}

impl Book for Collateral {
    fn prepare(&mut self) -> Result<bool, Error> {
        for home in self.homes.values() {
            home.require_known_ends(self.period).and(home.require_checked(self.period))?;
        }
        Ok(false)
    }

    fn add(&mut self, row: &Row) -> Result<(), Error> {
        let Label { ledger, block, stamp, .. } = row.label;
        let Some(home) = self.homes.get(&ledger) else { return Ok(()) };
        let undone = home.progress.is_undone(row);
        if (block > home.end.0 && !undone) || self.period.has_ended_by(stamp) {
            return Ok(());
        }
        let Some(Movement { asset, free, locked, free_after, line }) = movement(decode(&row.body)?)
        else {
            return Ok(());
        };
        self.totals.entry(asset).or_insert(Totals { ledger, ..Totals::default() });
        if undone {
            let line = Line { kind: format!("undone_{}", line.kind), ..line };
            if self.period.contains(stamp) {
                self.totals_of(asset).held.push(((block, stamp), line));
                self.write_held(asset);
            }
            return Ok(());
        }
        self.pass_to(asset, (block, stamp))?;
        let totals = self.totals_of(asset);
        totals.now = (block, stamp);
        // Where the event does not say, the least that it shows to have been there will do.
        let free_before = free_after.map_or(totals.free.max(-free), |after| after - free);
        let locked_before = totals.locked.max(-locked);
        self.reconcile(asset, free_before, locked_before)?;
        if free_after.is_some() {
            self.totals_of(asset).last_transfer = Some(block);
        }
        self.write(asset, line, Some((free, locked)));
        Ok(())
    }

    fn wants(&self, run: &Run) -> bool {
        run.has_collateral && Filter { period: self.period, ..Filter::default() }.may_match(run)
    }

    /// The ledgers' entries are interleaved, so an entry of the period may always follow.
    fn is_complete(&self) -> bool {
        false
    }

    fn close(&mut self) -> Result<(), Error> {
        let mut held = BTreeMap::<AssetId, (Units, Units)>::new();
        for (&ledger, home) in &self.homes {
            if home.unchecked_gap().is_some_and(|gap| !self.period.has_ended_by(gap.start)) {
                for asset in self.names.assets_of(ledger) {
                    self.totals.entry(asset).or_insert(Totals { ledger, ..Totals::default() });
                }
            }
            let holdings = home.holdings.iter().filter(|_| !self.period.has_ended_by(home.end.1));
            let free = holdings
                .clone()
                .flat_map(|it| &it.balances)
                .map(|it| (it.asset, it.free, Amount::ZERO));
            let locked =
                holdings.flat_map(|it| &it.liens).map(|it| (it.asset, Amount::ZERO, it.remaining));
            for (asset, free, locked) in free.chain(locked) {
                self.totals.entry(asset).or_insert(Totals { ledger, ..Totals::default() });
                let sum = held.entry(asset).or_default();
                *sum = (sum.0 + units(free), sum.1 + units(locked));
            }
        }
        for asset in Vec::from_iter(self.totals.keys().copied()) {
            let Home { end, ref holdings, .. } = self.homes[&self.totals[&asset].ledger];
            let (to, is_known) = (self.period.to.filter(|to| *to <= end.1), holdings.is_some());
            self.pass_to(asset, end)?;
            self.open(asset, end.1);
            let totals = self.totals_of(asset);
            totals.now = to.map_or(end, |to| (totals.now.0, to));
            if is_known && to.is_none() {
                let (free, locked) = held.get(&asset).copied().unwrap_or_default();
                self.reconcile(asset, free, locked)?;
            }
            self.write(asset, of_kind("closing"), None);
        }
        Ok(())
    }

    fn take_text(&mut self) -> io::Result<Vec<u8>> {
        self.sheet.take_text()
    }

    fn duplicate(&self) -> Box<dyn Book> {
        Box::new(self.clone())
    }
}

impl Collateral {
    fn totals_of(&mut self, asset: AssetId) -> &mut Totals {
        self.totals.get_mut(&asset).expect("an asset gets its totals when it is first seen")
    }

    /// Fresh totals for each asset that moved in a gap, with what did.
    fn first_pass(
        &self,
        history: &History,
        owner: Key,
    ) -> Result<BTreeMap<AssetId, Totals>, Error> {
        let mut book = Self { is_first_pass: true, period: Period::default(), ..self.clone() };
        let mut replay = history.replay(Subject::Account(owner), 0)?;
        while let Some(rows) = history.next_run(&mut replay, |run| book.wants(run))? {
            rows.iter().try_for_each(|row| book.add(row))?;
        }
        book.close()?;
        book.totals.retain(|_, totals| !totals.missed.is_empty());
        let fresh = |Totals { ledger, missed, .. }| Totals { ledger, missed, ..Totals::default() };
        Ok(book.totals.into_iter().map(|(asset, totals)| (asset, fresh(totals))).collect())
    }

    /// Writes what comes before block `at`: the opening line, and what moved in gaps. A range that
    /// starts within such a gap opens where the gap starts. One cannot end within it.
    fn pass_to(&mut self, asset: AssetId, at: At) -> Result<(), Error> {
        let (period, is_first_pass) = (self.period, self.is_first_pass);
        let is_due = |it: &Missed| !is_first_pass && it.gap.next.0 <= at.0;
        while let Some(&Missed { gap, free, locked }) =
            self.totals[&asset].missed.front().filter(|it| is_due(it))
        {
            self.totals_of(asset).missed.pop_front();
            if period.has_ended_by(gap.start) {
                continue;
            }
            if period.has_ended_by(gap.next.1) {
                return Err(gap.not_recorded());
            }
            if !period.starts_after(gap.next.1) {
                self.open_before(asset, gap)?;
            }
            self.totals_of(asset).now = gap.next;
            self.write(asset, of_kind("not_recorded"), Some((free, locked)));
        }
        if !period.starts_after(at.1) {
            // What showed only after several gaps may have moved in one that has passed.
            let totals = &self.totals[&asset];
            let missed = totals.missed.front().map(|it| it.gap);
            let gaps = self.homes[&totals.ledger].progress.gaps.iter().copied();
            let around = gaps.filter(|gap| period.from.is_some_and(|from| gap.holds(from)));
            match around.chain(missed).min_by_key(|it| it.start).filter(|_| !is_first_pass) {
                Some(gap) => self.open_before(asset, gap)?,
                None => self.open(asset, at.1),
            }
        }
        Ok(())
    }

    /// Opens the range no later than where `gap` starts, which takes the totals of that time.
    fn open_before(&mut self, asset: AssetId, gap: Gap) -> Result<(), Error> {
        let totals = &self.totals[&asset];
        if !totals.is_open && totals.now.0 > gap.blocks.after {
            return Err(gap.not_recorded());
        }
        self.open(asset, gap.start);
        Ok(())
    }

    /// Writes what came before the period as one line, dated no later than `latest`.
    fn open(&mut self, asset: AssetId, latest: Stamp) {
        let (from, totals) = (self.period.from, self.totals_of(asset));
        if let (false, Some(from)) = (std::mem::replace(&mut totals.is_open, true), from) {
            totals.now.1 = from.min(latest);
            let brought_forward =
                (std::mem::take(&mut totals.free), std::mem::take(&mut totals.locked));
            self.write(asset, of_kind("opening"), Some(brought_forward));
        }
        self.write_held(asset);
    }

    fn write_held(&mut self, asset: AssetId) {
        let totals = self.totals_of(asset);
        if totals.is_open {
            let before = totals.now;
            for (at, line) in std::mem::take(&mut totals.held) {
                self.totals_of(asset).now = at;
                self.write(asset, line, None);
            }
            self.totals_of(asset).now = before;
        }
    }

    /// Checks the lines so far against what the ledger says that they came to.
    fn reconcile(&mut self, asset: AssetId, free: Units, locked: Units) -> Result<(), Error> {
        let totals = &self.totals[&asset];
        if (free, locked) == (totals.free, totals.locked) {
            return Ok(());
        }
        let (free_missed, locked_missed) = (free - totals.free, locked - totals.locked);
        let progress = &self.homes[&totals.ledger].progress;
        // The last transfer showed the free units to be right. Only the holdings show the locked ones.
        let since = totals.last_transfer.filter(|_| locked_missed == Usd::ZERO);
        let gap = progress.gaps_between(since.unwrap_or(0), totals.now.0);
        let is_from_version_1 = totals.last_transfer.is_none() && locked_missed == Usd::ZERO;
        if gap.is_none() && !is_from_version_1 {
            return Err(Error::Damaged(format!(
                "at block {} of ledger {}, its entries leave {} of asset {asset} free and {} locked, \
                 and the ledger had {free} and {locked}",
                totals.now.0, totals.ledger, totals.free, totals.locked
            )));
        }
        if let Some(gap) = gap.filter(|_| self.is_first_pass) {
            self.totals_of(asset).miss(Missed { gap, free: free_missed, locked: locked_missed });
        }
        self.write(asset, of_kind("not_recorded"), Some((free_missed, locked_missed)));
        Ok(())
    }

    fn write(&mut self, asset: AssetId, line: Line, change: Option<(Units, Units)>) {
        let ((free_change, locked_change), totals) = (change.unzip(), self.totals_of(asset));
        totals.free += free_change.unwrap_or_default();
        totals.locked += locked_change.unwrap_or_default();
        if let Totals { is_open: true, ledger, now: (block, stamp), free, locked, .. } = *totals
            && !self.is_first_pass
        {
            let (time, asset) = (time(stamp), self.names.asset(asset));
            let (free, locked) = (Some(free), Some(locked));
            let line =
                Line { time, block, asset, free_change, locked_change, free, locked, ..line };
            let gap = self.homes[&ledger].unchecked_gap();
            let is_known = gap.is_none_or(|gap| block <= gap.blocks.after && stamp <= gap.start);
            self.sheet.lines.push(if is_known { line } else { line.without_totals() });
        }
    }
}

impl Line {
    /// Leaves out the totals, and any change that was worked out from them.
    fn without_totals(mut self) -> Self {
        let is_bound = matches!(self.kind.as_str(), "opening" | "closing");
        if is_bound || self.kind == "not_recorded" {
            (self.free_change, self.locked_change) = (None, None);
        }
        if is_bound {
            self.kind += "_unknown";
        }
        Self { free: None, locked: None, ..self }
    }
}

impl Home {
    /// Nothing shows a lien that was both locked and released in gaps. So the totals are unknown from
    /// the start of the first to the end of the last. A range that starts in the first opens before it.
    fn require_known_ends(&self, Period { from, to }: Period) -> Result<(), Error> {
        let Some(all) = self.progress.gaps_between(0, self.end.0) else { return Ok(()) };
        let from = from.filter(|it| !self.progress.gaps[0].holds(*it));
        match [from, to].into_iter().flatten().any(|it| all.holds(it)) {
            true => Err(all.not_recorded()),
            false => Ok(()),
        }
    }

    /// Its gaps as one, if there are no holdings to show what moved in them.
    fn unchecked_gap(&self) -> Option<Gap> {
        self.progress.gaps_between(0, self.end.0).filter(|_| self.holdings.is_none())
    }

    fn require_checked(&self, period: Period) -> Result<(), Error> {
        match self.unchecked_gap() {
            Some(gap) if !self.is_retired && !period.has_ended_by(gap.start) => {
                Err(gap.not_recorded())
            }
            _ => Ok(()),
        }
    }

    /// Whether it was gone before `period`, and has neither a line nor a total to give.
    fn is_left_out_of(&self, period: Period) -> bool {
        self.is_retired && self.unchecked_gap().is_some() && period.starts_after(self.end.1)
    }
}

impl Totals {
    /// Differences that show one after another may all be of the same gap.
    fn miss(&mut self, more: Missed) {
        match self.missed.back_mut().filter(|last| last.gap.next == more.gap.next) {
            Some(last) => {
                last.gap.start = last.gap.start.min(more.gap.start);
                (last.free, last.locked) = (last.free + more.free, last.locked + more.locked);
            }
            None => self.missed.push_back(more),
        }
    }
}

/// `None` if the event is about no free or locked units.
fn movement(event: Event) -> Option<Movement> {
    let (asset, amount, [free, locked], free_after, line) = match event {
        Event::Transfer { asset, kind, amount, free, .. } => {
            let (name, counterparty) = match kind {
                TransferKind::Minted => ("mint", None),
                TransferKind::Received { from } => ("transfer_in", Some(from)),
                TransferKind::Sent { to } => ("transfer_out", Some(to)),
                TransferKind::PoolFunded => ("pool_funded", None),
            };
            (
                asset,
                amount,
                [kind.sign(), 0],
                Some(units(free)),
                Line { counterparty, ..of_kind(name) },
            )
        }
        Event::Lien { lien, change, amount } => {
            let (name, signs) = match change {
                LienChange::Locked => ("lock", [-1, 1]),
                LienChange::ToppedUp => ("top_up", [-1, 1]),
                LienChange::Extended => ("extension", [0, 0]),
                LienChange::Released => ("release", [1, -1]),
                LienChange::Expired => ("expiry", [1, -1]),
                LienChange::Seized => ("seizure", [0, -1]),
            };
            (lien.asset, amount, signs, None, Line { lien: Some(lien.id), ..of_kind(name) })
        }
        Event::Paid { payout, asset, amount, .. } => {
            (asset, amount, [1, 0], None, Line { payout: Some(payout.0), ..of_kind("payout") })
        }
        Event::Gate { entry } if entry.kind != GateEntryKind::RedemptionIssued => {
            let GateEntry { kind, asset, amount, free, number, reference, .. } = *entry;
            let line = Line { number, reference: Some(inert(reference)), ..of_kind(kind.into()) };
            (asset, amount, [kind.sign(), 0], Some(units(free)), line)
        }
        _ => return None,
    };
    let [free, locked] = [free, locked].map(|sign| Usd(sign * amount.wide()));
    Some(Movement { asset, free, locked, free_after, line })
}

/// Strangers choose references. A terminal must not obey one, nor a spreadsheet take it for a formula.
fn inert(reference: String) -> String {
    let text = reference.replace(char::is_control, " ");
    if text.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{text}") } else { text }
}

fn units(amount: Amount) -> Units {
    Usd(amount.wide())
}

fn of_kind(kind: &str) -> Line {
    Line { kind: kind.to_owned(), ..Line::default() }
}
