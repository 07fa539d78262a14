//! Runs a scenario through the venue's own rules, block by block on a clock of its own.
//!
//! This stands in for everyone else: the reporters, the leader, and the collateral ledgers, which
//! answer each seizure in the next block unless they are dark. The venue takes `stale_after` to
//! notice that. A link that is not fresh at the start never comes back.

use ledger::{Context, LinkState, Peer, Rules};
use venues::Versioned;
use wire::*;

use crate::copy::{Loaded, listings, totals};
use crate::forecast::Tally;
use crate::scenario::Path;
use crate::{Forecast, Scenario};

/// How long it runs on after the scenario. A suspect price and a write-down each wait a minute.
const AFTERMATH: Span = Span::seconds(130);
/// How much longer it waits for work that is still going on then.
const OVERTIME_MAX: Span = Span::seconds(600);
/// The most steps in which prices move.
const PRICE_STEPS_MAX: u64 = 100;
/// A busy block may do a step of background work for each this many microseconds, as a leader allows.
const MICROS_PER_STEP: u64 = 2;
/// A block with fewer events only looked at accounts that wait. Those that follow it are far apart
/// and get the usual allowance, or hours of waiting would take minutes to run.
const BUSY_EVENTS_MIN: usize = 64;
/// In a block of this length, the venue's round for the deficit visits this many accounts.
const ROUND_BLOCK: (Span, u64) = (Span::millis(8), 2_000);

struct Rehearsal<'a> {
    copy: &'a Loaded,
    scenario: &'a Scenario,
    paths: Vec<Path>,
    venue: Versioned,
    terms: VenueTerms,
    block: BlockInfo,
    homes: Vec<Home>,
    /// Whether the last block did much, and left more to do.
    is_behind: bool,
    tally: Tally,
}

/// A collateral ledger.
struct Home {
    /// Its link at the start.
    link: Peer,
    /// While it is dark: when it is due back, counted from the start.
    dark_until: Option<Span>,
    /// The seizures that it has yet to answer, with their liens' expiries.
    seizures: Vec<(SeizureId, Height)>,
    overtime: Overtime,
}

const FOR_GOOD: Option<Span> = Some(Span(u64::MAX));

pub(crate) fn run(copy: &Loaded, scenario: &Scenario) -> Result<Forecast, Refusal> {
    let mut rehearsal = Rehearsal::new(copy, scenario)?;
    rehearsal.prepare()?;
    let end = scenario.duration().0 + AFTERMATH.0;
    while rehearsal.passed().0 < end + OVERTIME_MAX.0 * u64::from(rehearsal.is_busy()) {
        rehearsal.bring_ledgers_back()?;
        rehearsal.next_block()?;
    }
    rehearsal.measure_deficit()?;
    let lasted = rehearsal.passed();
    rehearsal.tally.finish(copy, &rehearsal.venue, lasted, scenario.limit)
}

fn report(paths: &[Path], passed: Span, over: Span) -> Action {
    let (mut markets, mut assets) = (vec![], vec![]);
    for path in paths {
        let price = path.at(passed, over);
        match path.of {
            Priced::Market { market } => markets.push(MarketPrice { market, price }),
            Priced::Asset { asset } => assets.push(AssetPrice { asset, price }),
        }
    }
    Action::Report { markets, assets }
}

impl<'a> Rehearsal<'a> {
    fn new(copy: &'a Loaded, scenario: &'a Scenario) -> Result<Self, Refusal> {
        let (mut listings, darkness) =
            (listings(&copy.venue)?, scenario.darkness(&copy.deployment)?);
        // A halt holds the mark still, and the reporters go on from where they are.
        for listed in listings.markets.iter_mut().filter(|it| it.status == MarketStatus::Halted) {
            listed.mark = copy.venue.last_reported(listed.market.id).or(listed.mark);
        }
        let expiry = |ledger, id| copy.venue.expiry_under(ledger, id).unwrap_or(Height::NEVER);
        let home = |link: &Peer| {
            let seizing = copy.seizing.iter().filter(|(ledger, _)| *ledger == link.ledger);
            Home {
                link: *link,
                overtime: match copy
                    .venue
                    .query(Context::default(), &Query::Overtime { ledger: link.ledger })
                {
                    Ok(View::Overtime(overtime)) => overtime,
                    _ => Overtime::default(),
                },
                dark_until: if link.bound.fresh { darkness[link.ledger.index()] } else { FOR_GOOD },
                seizures: seizing
                    .map(|&(ledger, seizure)| (seizure, expiry(ledger, seizure)))
                    .collect(),
            }
        };
        Ok(Self {
            copy,
            scenario,
            paths: scenario.paths(&listings)?,
            terms: listings.terms,
            tally: Tally::new(&*totals(&copy.venue)?),
            venue: copy.venue.clone(),
            block: copy.context.block,
            homes: copy.context.peers.iter().map(home).collect(),
            is_behind: false,
        })
    }

    /// Runs the operations and cancels, in a block before any price moves.
    fn prepare(&mut self) -> Result<(), Refusal> {
        let mut actions = vec![];
        for operation in &self.scenario.operations {
            match *operation {
                Operation::RetireLedger { ledger } => {
                    let bound = &mut self.home(ledger)?.link.bound;
                    *bound = bound.retired();
                }
                Operation::SuspendLink { peer } => {
                    let home = self.home(peer)?;
                    (home.link.state, home.dark_until) = (LinkState::Frozen, FOR_GOOD);
                }
                _ => actions
                    .push((Key::FUND, Action::Operate { operation: operation.clone().into() })),
            }
        }
        if self.scenario.cancel_orders {
            let instructions = vec![Instruction::CancelAll { market: None }];
            let cancel = Action::Trade { account: None, instructions };
            actions.extend(self.copy.traders().map(|key| (key, cancel.clone())));
        }
        self.execute(Span(0), 0, actions)?;
        self.terms = listings(&self.venue)?.terms;
        Ok(())
    }

    fn home(&mut self, ledger: LedgerId) -> Result<&mut Home, Refusal> {
        let home = self.homes.iter_mut().find(|it| it.link.ledger == ledger);
        home.ok_or(Refusal::UnknownLedger { ledger })
    }

    fn passed(&self) -> Span {
        self.block.stamp.since(self.copy.context.block.stamp)
    }

    fn is_busy(&self) -> bool {
        let answers = |home: &Home| home.dark_until.is_none() && !home.seizures.is_empty();
        self.is_behind || self.homes.iter().any(answers)
    }

    /// Whether a ledger has just gone dark, so that the venue still seizes from it as from any other.
    fn is_darkness_unnoticed(&self) -> bool {
        !self.scenario.dark.is_empty() && self.passed() < self.copy.deployment.protocol.stale_after
    }

    fn next_block(&mut self) -> Result<(), Refusal> {
        let Protocol { pace, stale_after, .. } = self.copy.deployment.protocol;
        // The venue would take any longer gap between two blocks for an outage.
        let idle = stale_after.min(self.terms.price_age_max).max(pace);
        let step = match self.scenario.over {
            over if self.passed() <= over => Span(over.0 / PRICE_STEPS_MAX).clamp(pace, idle),
            _ if self.is_busy() || self.is_darkness_unnoticed() => pace,
            _ => return self.report(idle, Block::ALLOWANCE_USUAL),
        };
        self.report(step, (step.0 / MICROS_PER_STEP) as u32)
    }

    /// Ends the darkness of the ledgers that are due back, once the deficit has been measured.
    fn bring_ledgers_back(&mut self) -> Result<(), Refusal> {
        let passed = self.passed();
        let is_due = |home: &Home| home.dark_until.is_some_and(|until| until <= passed);
        if self.homes.iter().any(is_due) {
            self.measure_deficit()?;
            self.homes.iter_mut().filter(|it| is_due(it)).for_each(|it| it.dark_until = None);
        }
        Ok(())
    }

    /// The venue overstates a deficit until it has been round all accounts since prices last moved.
    /// Two rounds' worth of blocks hold a whole one.
    fn measure_deficit(&mut self) -> Result<(), Refusal> {
        let (step, visits) = ROUND_BLOCK;
        for _ in 0..2 * (totals(&self.venue)?.accounts / visits + 1) {
            self.report(step, Block::ALLOWANCE_USUAL)?;
        }
        self.tally.add_deficit(totals(&self.venue)?.deficit);
        Ok(())
    }

    /// Executes a block in which every reporter gives the prices of that moment.
    fn report(&mut self, step: Span, allowance: u32) -> Result<(), Refusal> {
        let report = report(&self.paths, Span(self.passed().0 + step.0), self.scenario.over);
        let reports = self.terms.reporters.iter().map(|key| (*key, report.clone())).collect();
        self.execute(step, allowance, reports)
    }

    /// Executes a block `step` after the last. It fails if an operation is refused.
    fn execute(
        &mut self,
        step: Span,
        allowance: u32,
        actions: Vec<(Key, Action)>,
    ) -> Result<(), Refusal> {
        self.block.number += 1;
        self.block.stamp = self.block.stamp.after(step);
        let (heights, mut inbox) = (self.passed().0 / self.copy.deployment.protocol.pace.0, vec![]);
        let is_unnoticed = self.is_darkness_unnoticed();
        let advance = |home: &mut Home| home.advance(heights, is_unnoticed, &mut inbox);
        let peers = self.homes.iter_mut().map(advance).collect();
        let mut context =
            Context { block: self.block, allowance, peers, ..self.copy.context.clone() };
        let commands = Vec::from_iter(actions.into_iter().map(|(signer, action)| Command {
            deployment: self.copy.deployment.id,
            ledger: LedgerId::VENUE,
            signer,
            request: RequestId([0; 16]),
            deadline: self.block.stamp,
            action: action.timed_for(context.version, self.block.echo(), self.block.stamp),
        }));
        let outcomes = self.venue.execute(&mut context, &inbox, &Vec::from_iter(&commands));
        let mut operations =
            commands.iter().zip(outcomes).filter(|it| it.0.action.operation().is_some());
        operations.try_for_each(|(_, outcome)| outcome.map(drop))?;

        self.is_behind = self.venue.has_work() && context.events.len() >= BUSY_EVENTS_MIN;
        self.tally.add(&context.events, totals(&self.venue)?.fund_value);
        self.send_seizures(&context.events)
    }

    /// Each seizure's event is followed by its claim's, which has the lien's expiry.
    fn send_seizures(&mut self, events: &[Event]) -> Result<(), Refusal> {
        let mut issued = None;
        for event in events {
            match *event {
                Event::Seizure { seizure, .. } => issued = Some(seizure.id),
                Event::Claim { claim, change: ClaimChange::Seized, .. } => {
                    let sent = issued.take().map(|seizure| (seizure, claim.expiry));
                    self.home(claim.lien.ledger)?.seizures.extend(sent);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl Home {
    /// Its link once it has risen by `heights` since the start. Its answers go in `inbox`.
    fn advance(
        &mut self,
        heights: u64,
        is_unnoticed: bool,
        inbox: &mut Vec<(LedgerId, Message)>,
    ) -> Peer {
        let Peer { ledger, bound, seen, .. } = self.link;
        let [upper, real] = [bound.upper, self.link.upper].map(|it| it.map(|it| it.plus(heights)));
        let link = Peer { upper: real, ..self.link };
        if self.dark_until.is_some() {
            let fresh = is_unnoticed && self.dark_until != FOR_GOOD;
            return Peer { bound: Bound { upper, fresh, ..bound }, ..link };
        }
        let height = seen.plus(heights);
        inbox.extend(self.seizures.drain(..).map(|(seizure, expiry)| {
            (
                ledger,
                Message::SeizureResult { seizure, executed: height < self.overtime.end(expiry) },
            )
        }));
        Peer { bound: Bound { proven: height, upper, fresh: true }, seen: height, ..link }
    }
}
