//! A pass of the markets. Each does its own jobs in order, beside the others, and accounts then settle.
//!
//! A market stops at a job that is [`Contested`]. Those markets then go on one at a time, with accounts
//! settling after each, and nothing is contested there. So no job fails for having had company.

use std::ops::Range;

use ledger::Context;
use wire::MarketId;

use super::clearing::Grant;
use super::matcher::{Company, Contested, Matcher, Sheet};
use super::requests::Reply;
use crate::budget::Allowance;
use crate::parts::{Shared, Traders, Treasury};
use crate::scopes::Exchange;
use crate::state::WARM_BATCH;
use crate::state::book::Book;

/// More than this many of one market's jobs are not fetched ahead. They soon warm each other's way.
const WARM_MAX: usize = 8 * WARM_BATCH;
/// How many stages of fetching reach a level's queue.
const LEVEL_STAGES: usize = 4;
/// The runner counts in microseconds, which are about this many of a job's steps.
const STEPS_PER_MICROSECOND: usize = 2;

/// A piece of work for one market. One that is contested is run again, so it must keep its progress.
pub(crate) trait Job: Send {
    /// How many pointers [`warm`](Self::warm) follows, one after another.
    const WARM_STAGES: usize = 0;

    fn market(&self) -> MarketId;

    /// About how long it takes, if resting an order takes one.
    fn steps(&self) -> u8;

    /// Starts fetching from memory what it will use.
    fn warm(&self, _stage: usize, _: &Book, _: &Traders, _: &Shared) {}
}

/// Where a job goes, and its turn there, which no other job of the pass has.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub market: MarketId,
    /// None are left once it is done.
    pub steps: u8,
    pub turn: u32,
}

type Routed<'a, J> = (Route, &'a mut J);
/// A range of markets, and their jobs.
type Shard<'a, J> = (Range<usize>, Vec<Routed<'a, J>>);

/// What every market of a pass reads.
struct Pass<'a> {
    shared: &'a Shared,
    treasury: &'a Treasury,
    traders: &'a Traders,
    allowance: &'a Allowance,
    grants: &'a [Grant],
    markets: usize,
    steps: usize,
}

fn steps_of<J>(jobs: &[Routed<J>]) -> usize {
    jobs.iter().map(|it| usize::from(it.0.steps)).sum()
}

fn sort<J>(jobs: &mut [Routed<J>]) {
    jobs.sort_unstable_by_key(|(route, _)| u64::from(route.market.0) << 32 | u64::from(route.turn));
}

fn is_same_market<J>(one: &Routed<J>, next: &Routed<J>) -> bool {
    one.0.market == next.0.market
}

impl Exchange<'_> {
    /// Does each of `jobs` in its market, and settles. Those of one market keep their order.
    pub(crate) fn match_markets<J: Job>(
        &mut self,
        context: &mut Context,
        jobs: &mut [J],
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync,
    ) {
        let routed = jobs.iter_mut().zip(0..).map(|(job, turn)| {
            (Route { market: job.market(), steps: job.steps().max(1), turn }, job)
        });
        self.run_pass(context, routed.collect(), None, work);
    }

    /// Does `work` in one market, which is alone, and settles.
    pub(crate) fn in_market<T>(
        &mut self,
        context: &mut Context,
        market: MarketId,
        work: impl FnOnce(&mut Matcher) -> T,
    ) -> T {
        self.traders.orders.arrivals += 1;
        let mut sheet = Sheet::new(market.index()..market.index() + 1);
        sheet.events = std::mem::take(&mut context.events);
        let mut matcher = Matcher {
            shared: self.shared,
            treasury: self.treasury,
            market: &self.shared.listings[market],
            book: &mut self.books[market],
            traders: self.traders,
            company: Company::Alone(self.allowance),
            sheet: &mut sheet,
            first_participant: 0,
            arrival: self.traders.orders.arrivals,
        };
        let result = work(&mut matcher);
        matcher.finish();
        self.settle(context, vec![sheet], false);
        result
    }

    /// Traders' orders come with their accounts' `grants`, in order of account. Those accounts are
    /// reviewed as they settle, while their rows are at hand.
    pub(super) fn run_pass<J: Job>(
        &mut self,
        context: &mut Context,
        mut jobs: Vec<Routed<J>>,
        grants: Option<&[Grant]>,
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync,
    ) -> Vec<Reply> {
        let mut replies = vec![];
        if jobs.iter().any(|it| !is_same_market(it, &jobs[0])) {
            let mut sheets;
            (sheets, jobs) = self.match_together(context, jobs, grants.unwrap_or_default(), &work);
            sheets.iter_mut().for_each(|sheet| replies.append(&mut sheet.replies));
            self.settle(context, sheets, grants.is_some() && jobs.is_empty());
        } else {
            sort(&mut jobs);
        }
        for jobs in jobs.chunk_by_mut(is_same_market) {
            self.in_market(context, jobs[0].0.market, |matcher| {
                warm(jobs, |_| matcher.book, matcher.traders, matcher.shared);
                for (_, job) in jobs {
                    work(matcher, job).expect("nothing is contested in a market that is alone");
                }
                replies.append(&mut matcher.sheet.replies);
            });
        }
        replies
    }

    /// Returns each shard's sheet, and each market's jobs from its first that is contested.
    fn match_together<'j, J: Job>(
        &mut self,
        context: &mut Context,
        jobs: Vec<Routed<'j, J>>,
        grants: &[Grant],
        work: &(impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync),
    ) -> (Vec<Sheet>, Vec<Routed<'j, J>>) {
        self.traders.orders.arrivals += 1;
        let steps = steps_of(&jobs);
        let (shards, markets) = divide(context, jobs, steps, self.books.markets.len());
        let Self { shared, treasury, .. } = *self;
        let (traders, allowance) = (&*self.traders, &*self.allowance);
        let pass = Pass { shared, treasury, traders, allowance, grants, markets, steps };

        // The first shard's events are next anyway, so they need not be copied.
        let (mut books, mut events) =
            (&mut self.books.markets[..], std::mem::take(&mut context.events));
        let shards = shards.into_iter().map(|(markets, jobs)| {
            let books = books.split_off_mut(..markets.len()).expect("each market has a book");
            (markets, books, jobs, std::mem::take(&mut events))
        });
        let done = context.runner.run(shards.collect(), |(markets, books, mut jobs, events)| {
            let mut sheet = Sheet::new(markets);
            sheet.events = events;
            pass.run(books, &mut jobs, &mut sheet, work);
            (sheet, jobs)
        });
        let (sheets, contested) = done.into_iter().unzip();
        (sheets, runner::concat(contested))
    }
}

/// Divides `jobs` among shards. Also returns how many markets have any.
fn divide<'j, J>(
    context: &Context,
    mut jobs: Vec<Routed<'j, J>>,
    steps: usize,
    markets: usize,
) -> (Vec<Shard<'j, J>>, usize) {
    if context.runner.shards(steps / STEPS_PER_MICROSECOND) == 1 {
        sort(&mut jobs);
        let busy = jobs.chunk_by(is_same_market).count();
        return (vec![(0..markets, jobs)], busy);
    }
    let mut by_market = vec![0; markets];
    jobs.iter().for_each(|(route, _)| by_market[route.market.index()] += usize::from(route.steps));
    let busy = by_market.iter().filter(|steps| **steps > 0).count();
    let time = |steps: &usize| steps.div_ceil(STEPS_PER_MICROSECOND);
    let runs = context.runner.split(&by_market, time, |_, next| *next == 0);
    let mut shards = Vec::with_capacity(runs.len());
    for run in runs {
        let room = by_market[run.clone()].iter().sum::<usize>().min(jobs.len());
        // From here on it gives each market's shard.
        by_market[run.clone()].fill(shards.len());
        shards.push((run, Vec::with_capacity(room)));
    }
    jobs.into_iter().for_each(|job| shards[by_market[job.0.market.index()]].1.push(job));
    (shards, busy)
}

impl Pass<'_> {
    /// Does one shard's `jobs`, and leaves those that must wait until their market is alone.
    fn run<J: Job>(
        &self,
        books: &mut [Book],
        jobs: &mut Vec<Routed<J>>,
        sheet: &mut Sheet,
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested>,
    ) {
        let Self { shared, treasury, traders, allowance, grants, markets, .. } = *self;
        sort(jobs);
        sheet.make_room(jobs.len(), steps_of(jobs));
        let (first, mut rest) = (sheet.markets.start, &mut jobs[..]);
        while !rest.is_empty() {
            let ends = |place: &usize| !is_same_market(&rest[place - 1], &rest[*place]);
            let count = (WARM_BATCH..rest.len()).find(ends).unwrap_or(rest.len());
            let batch = rest.split_off_mut(..count).expect("they were just counted");
            warm(batch, |market| &books[market.index() - first], traders, shared);
            for jobs in batch.chunk_by_mut(is_same_market) {
                let market = jobs[0].0.market;
                let quota =
                    (allowance.assured_left() as usize * steps_of(jobs) / self.steps) as u32;
                let mut matcher = Matcher {
                    shared,
                    treasury,
                    market: &shared.listings[market],
                    book: &mut books[market.index() - first],
                    traders,
                    company: Company::Shared { markets, grants, allowance, quota },
                    first_participant: sheet.participants.len(),
                    sheet,
                    arrival: traders.orders.arrivals,
                };
                for (route, job) in jobs {
                    let Ok(()) = work(&mut matcher, job) else { break };
                    route.steps = 0;
                }
                matcher.finish();
            }
        }
        jobs.retain(|(route, _)| route.steps > 0);
    }
}

fn warm<'a, J: Job>(
    jobs: &[Routed<J>],
    book: impl Fn(MarketId) -> &'a Book,
    traders: &Traders,
    shared: &Shared,
) {
    let jobs = &jobs[..jobs.len().min(WARM_MAX)];
    for (route, job) in jobs {
        table::prefetch::<J>(job);
        table::prefetch(&book(route.market).depth);
    }
    for stage in 0..J::WARM_STAGES {
        // Only a job of several steps goes beyond its own level of the book.
        for (route, job) in jobs.iter().filter(|it| it.0.steps > 1 || stage < LEVEL_STAGES) {
            job.warm(stage, book(route.market), traders, shared);
        }
    }
}
