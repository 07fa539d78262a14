//! Runs a scenario through the venue's own rules, block by block on a clock of its own.
//!
//! This stands in for everyone else: the reporters, the leader, and the collateral ledgers, which
//! answer each seizure in the next block unless they are dark. A link that is not fresh at the
//! start never comes back.

use ledger::{Context, LinkState, Peer, Rules};
use venue::Versioned;
use wire::*;

use crate::copy::{listings, totals};
use crate::forecast::Tally;
use crate::scenario::Path;
use crate::{Forecast, Scenario, VenueCopy};

/// How long it runs on after the scenario. A suspect price and a write-down each wait a minute.
const AFTERMATH: Span = Span::seconds(130);
/// How much longer it waits for work that is still going on then.
const OVERTIME_MAX: Span = Span::seconds(600);
/// The most steps in which prices move.
const PRICE_STEPS_MAX: u64 = 100;
/// A block may do a step of background work for each this many microseconds, as an idle venue can.
const MICROS_PER_STEP: u64 = 2;

struct Rehearsal<'a> {
    copy: &'a VenueCopy,
    venue: Versioned,
    protocol: Protocol,
    block: BlockInfo,
    homes: Vec<Home>,
    tally: Tally,
}

/// A collateral ledger.
struct Home {
    /// Its link at the start.
    link: Peer,
    /// When it is back, counted from the start.
    dark_until: Span,
    /// The seizures that it has yet to answer, with their liens' expiries.
    seizures: Vec<(SeizureId, Height)>,
}

pub(crate) fn run(copy: &VenueCopy, scenario: &Scenario) -> Result<Forecast, Refusal> {
    scenario.check()?;
    let paths = scenario.paths(&listings(&copy.venue)?)?;
    let mut rehearsal = Rehearsal::new(copy, &scenario.darkness(&copy.deployment)?)?;
    rehearsal.prepare(scenario)?;

    let (terms, Protocol { pace, stale_after, .. }) =
        (listings(&rehearsal.venue)?.terms, rehearsal.protocol);
    // The venue would take any longer gap between two blocks for an outage.
    let idle = stale_after.min(terms.price_age_max).max(pace);
    let end = Span(scenario.duration().0 + AFTERMATH.0);
    let is_over =
        |it: &Rehearsal| it.passed().0 >= end.0 + OVERTIME_MAX.0 * u64::from(it.is_busy());
    while !is_over(&rehearsal) {
        let step = match rehearsal.passed() {
            passed if passed <= scenario.over => {
                Span(scenario.over.0 / PRICE_STEPS_MAX).clamp(pace, idle)
            }
            _ if rehearsal.is_busy() => pace,
            _ => idle,
        };
        let report = report(&paths, Span(rehearsal.passed().0 + step.0), scenario.over);
        rehearsal.execute(step, terms.reporters.iter().map(|key| (*key, report.clone())))?;
    }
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
    fn new(copy: &'a VenueCopy, darkness: &[Span]) -> Result<Self, Refusal> {
        let home = |link: &Peer| {
            let seizing = copy.seizing.iter().filter(|(ledger, _)| *ledger == link.ledger);
            Home {
                link: *link,
                dark_until: if link.bound.fresh {
                    darkness[link.ledger.index()]
                } else {
                    Span(u64::MAX)
                },
                seizures: seizing.map(|(_, seizure)| (*seizure, Height::NEVER)).collect(),
            }
        };
        Ok(Self {
            copy,
            tally: Tally::new(&*totals(&copy.venue)?),
            venue: copy.venue.clone(),
            protocol: copy.deployment.protocol,
            block: copy.context.block,
            homes: copy.context.peers.iter().map(home).collect(),
        })
    }

    /// Runs the operations and cancels, in a block before any price moves.
    fn prepare(&mut self, scenario: &Scenario) -> Result<(), Refusal> {
        let mut actions = vec![];
        for operation in &scenario.operations {
            match *operation {
                Operation::RetireLedger { ledger } => {
                    let bound = &mut self.home(ledger)?.link.bound;
                    *bound = bound.retired();
                }
                Operation::SuspendLink { peer } => {
                    let home = self.home(peer)?;
                    (home.link.state, home.dark_until) = (LinkState::Frozen, Span(u64::MAX));
                }
                _ => actions
                    .push((Key::FUND, Action::Operate { operation: operation.clone().into() })),
            }
        }
        if scenario.cancel_orders {
            let instructions = vec![Instruction::CancelAll { market: None }];
            let cancel = Action::Trade { account: None, instructions };
            actions.extend(self.copy.traders().map(|key| (key, cancel.clone())));
        }
        self.execute(Span(0), actions.into_iter())
    }

    fn home(&mut self, ledger: LedgerId) -> Result<&mut Home, Refusal> {
        let home = self.homes.iter_mut().find(|it| it.link.ledger == ledger);
        home.ok_or(Refusal::UnknownLedger { ledger })
    }

    fn passed(&self) -> Span {
        self.block.stamp.since(self.copy.context.block.stamp)
    }

    fn is_busy(&self) -> bool {
        let answers = |home: &Home| !home.seizures.is_empty() && home.dark_until <= self.passed();
        self.venue.has_work() || self.homes.iter().any(answers)
    }

    /// Executes a block `step` after the last. It fails if an operation is refused.
    fn execute(
        &mut self,
        step: Span,
        actions: impl Iterator<Item = (Key, Action)>,
    ) -> Result<(), Refusal> {
        self.block.number += 1;
        self.block.stamp = self.block.stamp.after(step);
        let (passed, mut inbox) = (self.passed(), vec![]);
        let heights = passed.0 / self.protocol.pace.0;
        let mut context = Context {
            block: self.block,
            allowance: (step.0 / MICROS_PER_STEP) as u32,
            peers: self
                .homes
                .iter_mut()
                .map(|it| it.advance(passed, heights, &mut inbox))
                .collect(),
            ..self.copy.context.clone()
        };
        let commands = Vec::from_iter(actions.map(|(signer, action)| Command {
            deployment: self.copy.deployment.id,
            ledger: LedgerId::VENUE,
            signer,
            request: RequestId([0; 16]),
            deadline: self.block.stamp,
            action,
        }));
        let outcomes = self.venue.execute(&mut context, &inbox, &Vec::from_iter(&commands));
        let mut operations =
            commands.iter().zip(outcomes).filter(|it| it.0.action.operation().is_some());
        operations.try_for_each(|(_, outcome)| outcome.map(drop))?;

        let mut issued = None;
        for event in &context.events {
            match *event {
                Event::Seizure { seizure, .. } => issued = Some(seizure.id),
                Event::Claim { claim, change: ClaimChange::Seized, .. } => {
                    let sent = issued.take().map(|seizure| (seizure, claim.expiry));
                    self.home(claim.lien.ledger)?.seizures.extend(sent);
                }
                _ => {}
            }
        }
        self.tally.add(&context.events, &*totals(&self.venue)?, self.venue.has_work());
        Ok(())
    }
}

impl Home {
    /// Its link after `passed`, in which it has risen by `heights`. Its answers go in `inbox`.
    fn advance(
        &mut self,
        passed: Span,
        heights: u64,
        inbox: &mut Vec<(LedgerId, Message)>,
    ) -> Peer {
        let Peer { ledger, bound, seen, .. } = self.link;
        let upper = bound.upper.map(|it| it.plus(heights));
        if passed < self.dark_until {
            return Peer { bound: Bound { upper, fresh: false, ..bound }, ..self.link };
        }
        let height = seen.plus(heights);
        inbox.extend(self.seizures.drain(..).map(|(seizure, expiry)| {
            (ledger, Message::SeizureResult { seizure, executed: height < expiry })
        }));
        Peer { bound: Bound { proven: height, upper, fresh: true }, seen: height, ..self.link }
    }
}
