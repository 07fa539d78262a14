//! A pass of the markets. Each does its own jobs in order, beside the others, and accounts then settle.
//!
//! A market stops at a job that is [`Contested`]. Those markets then go on one at a time, with accounts
//! settling after each, and nothing is contested there. So no job fails for having had company.

use ledger::Context;
use wire::{Event, MarketId};

use super::clearing::Grant;
use super::matcher::{Company, Contested, Matcher, Sheet};
use super::requests::Reply;
use crate::parts::{Shared, Traders};
use crate::scopes::Exchange;
use crate::state::WARM_BATCH;
use crate::state::book::Book;

/// More than this many of one market's jobs are not fetched ahead. They soon warm each other's way.
const WARM_MAX: usize = 8 * WARM_BATCH;

/// A piece of work for one market. One that is contested is run again, so it must keep its progress.
pub(crate) trait Job: Send {
    /// How many pointers [`warm`](Self::warm) follows, one after another.
    const WARM_STAGES: usize = 0;

    fn market(&self) -> MarketId;

    /// About how long it takes, if resting an order takes one.
    fn steps(&self) -> u8 {
        8
    }

    /// Starts fetching from memory what it will use.
    fn warm(&self, _stage: usize, _: &Book, _: &Traders, _: &Shared) {}
}

/// Where a job goes, and its turn there.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub market: MarketId,
    pub is_late: bool,
    pub steps: u8,
    pub place: u32,
}

type Routed<'a, J> = (Route, &'a mut J);

impl Route {
    fn key(&self) -> u64 {
        u64::from(self.market.0) << 33 | u64::from(self.is_late) << 32 | u64::from(self.place)
    }
}

fn steps_of<J>(jobs: &[Routed<J>]) -> usize {
    jobs.iter().map(|it| usize::from(it.0.steps)).sum()
}

impl Exchange<'_> {
    /// Does each of `jobs` in its market, and settles. Those of one market keep their order.
    pub(crate) fn match_markets<J: Job>(
        &mut self,
        context: &mut Context,
        jobs: &mut [J],
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync,
    ) {
        let route = |(job, place): (&J, u32)| Route {
            market: job.market(),
            is_late: true,
            steps: job.steps().max(1),
            place,
        };
        let routed = jobs.iter_mut().zip(0..).map(|(job, place)| (route((job, place)), job));
        self.run_pass(context, routed.collect(), &[], work);
    }

    /// Does `work` in one market, which is alone, and settles.
    pub(crate) fn in_market<T>(
        &mut self,
        context: &mut Context,
        market: MarketId,
        work: impl FnOnce(&mut Matcher) -> T,
    ) -> T {
        self.traders.orders.arrivals += 1;
        let mut sheet = Sheet::default();
        let mut matcher = Matcher {
            shared: self.shared,
            treasury: self.treasury,
            market: &self.shared.listings[market],
            book: &mut self.books[market],
            traders: self.traders,
            company: Company::Alone(self.allowance),
            events: &mut context.events,
            sheet: &mut sheet,
            first_participant: 0,
            arrival: self.traders.orders.arrivals,
        };
        let result = work(&mut matcher);
        matcher.finish();
        self.settle(context, &[(0, sheet)]);
        result
    }

    /// `grants` are in order of account.
    pub(super) fn run_pass<J: Job>(
        &mut self,
        context: &mut Context,
        mut jobs: Vec<Routed<J>>,
        grants: &[Grant],
        work: impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync,
    ) -> Vec<Reply> {
        jobs.sort_by_key(|it| it.0.key());
        let mut markets = Vec::from_iter(jobs.chunk_by_mut(|a, b| a.0.market == b.0.market));
        let mut replies = vec![];
        if markets.len() > 1 {
            let mut sheets = self.match_together(context, &mut markets, grants, &work);
            self.settle(context, &sheets);
            sheets.iter_mut().for_each(|(_, sheet)| replies.append(&mut sheet.replies));
        }
        for jobs in markets.into_iter().filter(|jobs| !jobs.is_empty()) {
            self.in_market(context, jobs[0].0.market, |matcher| {
                warm(jobs.iter(), |_| matcher.book, matcher.traders, matcher.shared);
                for (_, job) in jobs {
                    work(matcher, job).expect("nothing is contested in a market that is alone");
                }
                replies.append(&mut matcher.sheet.replies);
            });
        }
        replies
    }

    /// Leaves each of `markets` with the jobs from its first that is contested. Returns each shard's
    /// sheet, and what to add to the places of its events.
    fn match_together<J: Job>(
        &mut self,
        context: &mut Context,
        mut markets: &mut [&mut [Routed<J>]],
        grants: &[Grant],
        work: &(impl Fn(&mut Matcher, &mut J) -> Result<(), Contested> + Sync),
    ) -> Vec<(u32, Sheet)> {
        self.traders.orders.arrivals += 1;
        let Self { shared, treasury, .. } = *self;
        let (traders, allowance) = (&*self.traders, &*self.allowance);
        let (count, steps) = (markets.len(), markets.iter().map(|it| steps_of(it)).sum::<usize>());
        let assured = allowance.assured_left() as usize;

        let run = |markets: &mut [&mut [Routed<J>]],
                   books: &mut [Book],
                   first: usize,
                   events: &mut Vec<Event>| {
            let (mut sheet, mut warmed) = (Sheet::default(), 0);
            for place in 0..markets.len() {
                if place == warmed {
                    let mut jobs = 0;
                    let batch = markets[place..].iter().take_while(|it| {
                        jobs += it.len();
                        jobs - it.len() < WARM_BATCH
                    });
                    warmed += batch.count();
                    let batch = markets[place..warmed].iter().flat_map(|it| it.iter());
                    warm(batch, |it| &books[it.index() - first], traders, shared);
                }
                let jobs = std::mem::take(&mut markets[place]);
                let (market, quota) = (jobs[0].0.market, (assured * steps_of(jobs) / steps) as u32);
                let mut matcher = Matcher {
                    shared,
                    treasury,
                    market: &shared.listings[market],
                    book: &mut books[market.index() - first],
                    traders,
                    company: Company::Shared { markets: count, grants, allowance, quota },
                    events,
                    first_participant: sheet.participants.len(),
                    sheet: &mut sheet,
                    arrival: traders.orders.arrivals,
                };
                let done = jobs.iter_mut().position(|(_, job)| work(&mut matcher, job).is_err());
                matcher.finish();
                markets[place] = done.map_or_else(Default::default, |done| &mut jobs[done..]);
            }
            sheet
        };

        let mut books = self.books.markets.as_mut_slice();
        let runs = context.runner.split(markets, |it| steps_of(it).div_ceil(2), |_, _| false);
        // The first shard's events are next anyway, so they need not be copied.
        let (mut events, mut first) = (Some(std::mem::take(&mut context.events)), 0);
        let shards = Vec::from_iter(runs.into_iter().map(|run| {
            let markets = markets.split_off_mut(..run.len()).expect("the runs cover the markets");
            let end = markets[run.len() - 1][0].0.market.index() + 1;
            let books = books.split_off_mut(..end - first).expect("each market has a book");
            (markets, books, std::mem::replace(&mut first, end), events.take())
        }));
        let done = context.runner.run(shards, |(markets, books, first, events)| {
            let room = || 2 * markets.iter().map(|it| steps_of(it)).sum::<usize>();
            let mut events = events.unwrap_or_else(|| Vec::with_capacity(room()));
            (run(markets, books, first, &mut events), events)
        });
        let join = |(place, (sheet, mut events)): (usize, (Sheet, Vec<Event>))| {
            let offset = context.events.len() as u32;
            match place {
                0 => context.events = events,
                _ => context.events.append(&mut events),
            }
            (offset, sheet)
        };
        done.into_iter().enumerate().map(join).collect()
    }
}

fn warm<'a, 'b: 'c, 'c, J: Job + 'b>(
    jobs: impl Iterator<Item = &'c Routed<'b, J>> + Clone,
    book: impl Fn(MarketId) -> &'a Book,
    traders: &Traders,
    shared: &Shared,
) {
    for stage in 0..J::WARM_STAGES {
        for (route, job) in jobs.clone().take(WARM_MAX) {
            job.warm(stage, book(route.market), traders, shared);
        }
    }
}
