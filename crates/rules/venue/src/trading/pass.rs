//! A pass of the markets. Each does its own jobs in order, beside the others, and accounts then settle.
//!
//! A market stops at a job that is [`Contested`]. Those markets then go on one at a time, with accounts
//! settling after each, and nothing is contested there. So no job fails for having had company.

use std::ops::Range;

use ledger::Context;
use wire::MarketId;

use super::clearing::Grant;
use super::lookahead::Demand;
use super::matcher::{Company, Contested, Matcher, Sheet};
use super::requests::Reply;
use crate::budget::Allowance;
use crate::parts::{Shared, Traders, Treasury};
use crate::scopes::Exchange;
use crate::sorting::sort_by_number;
use crate::state::book::Book;
use crate::warm::ahead;

/// So many jobs take about as long as a trip to memory.
const WARM_GAP: usize = 3;
/// After so many of a market's jobs, both sides of its book are likely to be in the cache.
const BUSY_FROM: usize = 6;
/// The runner counts in microseconds, which are about this many of a job's steps.
const STEPS_PER_MICROSECOND: usize = 2;

/// A piece of work for one market. One that is contested is run again, so it must keep its progress.
pub(crate) trait Job: Send {
    /// How many pointers [`warm`](Self::warm) follows, one after another.
    const WARM_STAGES: usize = 0;

    /// How many of the first stages fetch only what most jobs of a market share.
    const BOOK_STAGES: usize = 0;

    fn market(&self) -> MarketId;

    /// About how long it takes, if resting an order takes one.
    fn steps(&self) -> u16;

    /// Does it ahead of its turn if it can, and returns whether it did. Only one that is routed early is asked.
    fn do_early(&mut self, _: &mut Matcher) -> bool {
        false
    }

    /// Starts fetching from memory what it will use.
    fn warm(&self, _stage: usize, _steps: u16, _: &Book, _: &Traders) {}

    /// Lists its orders that are likely to fill. Only one of several steps is asked.
    fn list_demands(&self, _: &mut Vec<Demand>) {}
}

/// Where a job goes. A market does its jobs in the order in which they are listed.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub market: MarketId,
    /// None are left once it is done.
    pub steps: u16,
    /// Whether it is offered a turn before all that are not.
    pub is_early: bool,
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

fn is_same_market<J>(one: &Routed<J>, next: &Routed<J>) -> bool {
    one.0.market == next.0.market
}

impl Exchange<'_> {
    /// Does each of `jobs` in its market, and settles. Those of one market keep their order. If `reviews` are
    /// due, most accounts have theirs as they settle, and the rest are left touched.
    pub(crate) fn match_markets<J: Job>(
        &mut self,
        context: &mut Context,
        jobs: &mut [J],
        reviews: bool,
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync,
    ) {
        let routed = jobs.iter_mut().map(|job| {
            (Route { market: job.market(), steps: job.steps().max(1), is_early: false }, job)
        });
        self.run_pass(context, routed.collect(), reviews.then_some(&[]), work);
    }

    /// Does `work` in one market, which is alone, and settles.
    pub(crate) fn in_market<T>(
        &mut self,
        context: &mut Context,
        market: MarketId,
        work: impl FnOnce(&mut Matcher) -> T,
    ) -> T {
        self.traders.orders.arrivals += 1;
        let mut sheet = self.scratch.sheet_for(market.index()..market.index() + 1);
        sheet.clear();
        std::mem::swap(&mut sheet.events, &mut context.events);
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
        }
        for jobs in jobs.chunk_by_mut(is_same_market) {
            self.in_market(context, jobs[0].0.market, |matcher| {
                do_jobs(matcher, jobs, 0..jobs.len(), &[], &work)
                    .expect("nothing is contested in a market that is alone");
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

        let mut books = &mut self.books.markets[..];
        let mut shards = Vec::from_iter(shards.into_iter().map(|(markets, jobs)| {
            let books = books.split_off_mut(..markets.len()).expect("each market has a book");
            (self.scratch.sheet_for(markets), books, jobs)
        }));
        // The first shard's events are next anyway, so they need not be copied.
        std::mem::swap(&mut shards[0].0.events, &mut context.events);
        let done = context.runner.run(shards, |(mut sheet, books, mut jobs)| {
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
        sort_by_number(&mut jobs, |(route, _)| route.market.0);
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
        sheet.clear();
        sort_by_number(jobs, |(route, _)| route.market.0);
        let (mut later, mut first, mut start) = (books, sheet.markets.start, 0);
        while let Some((Route { market, .. }, _)) = jobs.get(start) {
            let (market, count) =
                (*market, jobs[start..].iter().take_while(|it| it.0.market == *market).count());
            let (own, steps) = (start..start + count, steps_of(&jobs[start..start + count]));
            let quota = (allowance.assured_left() as usize * steps / self.steps) as u32;
            let passed = later.split_off_mut(..=market.index() - first);
            (first, start) = (market.index() + 1, own.end);
            let mut matcher = Matcher {
                shared,
                treasury,
                market: &shared.listings[market],
                book: passed.and_then(<[_]>::last_mut).expect("each market has a book"),
                traders,
                company: Company::Shared { markets, grants, allowance, quota },
                first_participant: sheet.participants.len(),
                sheet,
                arrival: traders.orders.arrivals,
            };
            _ = do_jobs(&mut matcher, jobs, own, later, &work);
            matcher.finish();
        }
        jobs.retain(|(route, _)| route.steps > 0);
    }
}

/// Does a market's `own` jobs up to the first that is contested. `later` has the books of the markets after it.
fn do_jobs<J: Job>(
    matcher: &mut Matcher,
    jobs: &mut [Routed<J>],
    own: Range<usize>,
    later: &[Book],
    work: &impl Fn(&mut Matcher, &mut J) -> Result<(), Contested>,
) -> Result<(), Contested> {
    if own.start == 0 {
        let (lookahead, takers) =
            (&mut matcher.sheet.lookahead, jobs.iter().filter(|it| it.0.steps > 1));
        let depth = |market| &book_of(market, (matcher.market.terms.id, matcher.book), later).depth;
        takers.clone().for_each(|(_, job)| table::prefetch::<J>(job));
        takers.for_each(|(_, job)| job.list_demands(&mut lookahead.demands));
        lookahead.list(depth);
    }
    // Jobs are fetched ahead while the early ones run, unless there are none.
    let has_early = jobs[own.clone()].iter().any(|it| it.0.is_early);
    for is_early in [true, false].into_iter().skip(usize::from(!has_early)) {
        for place in own.clone() {
            if is_early == has_early {
                warm_ahead(jobs, place, matcher, later);
            }
            let (route, job) = &mut jobs[place];
            if is_early && !(std::mem::take(&mut route.is_early) && job.do_early(matcher)) {
                continue;
            } else if !is_early && route.steps > 0 {
                work(matcher, job)?;
            }
            route.steps = 0;
        }
    }
    Ok(())
}

#[inline(always)]
fn warm_ahead<J: Job>(jobs: &[Routed<J>], place: usize, matcher: &Matcher, later: &[Book]) {
    ahead(
        place,
        jobs.len(),
        1 + J::WARM_STAGES,
        WARM_GAP,
        #[inline(always)]
        |stage, place| {
            let (route, job) = &jobs[place];
            let book = || book_of(route.market, (matcher.id(), matcher.book), later);
            let is_busy = || place >= BUSY_FROM && jobs[place - BUSY_FROM].0.market == route.market;
            match stage {
                0 => {
                    table::prefetch::<J>(job);
                    table::prefetch(&book().depth);
                    if route.steps > 1 {
                        book().warm_for_trade();
                        table::prefetch(&matcher.shared.listings[route.market]);
                    }
                }
                _ if stage <= J::BOOK_STAGES && route.steps == 1 && is_busy() => {}
                _ => job.warm(stage - 1, route.steps, book(), matcher.traders),
            }
        },
    );
}

/// The book of the `current` market, or of one of the `later` ones.
#[inline(always)]
fn book_of<'a>(market: MarketId, current: (MarketId, &'a Book), later: &'a [Book]) -> &'a Book {
    market.index().checked_sub(current.0.index() + 1).map_or(current.1, |it| &later[it])
}
