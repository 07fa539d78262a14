//! The locks, top-ups, extensions and releases that sensible traders would send.
//!
//! Each lock is later released whole, which keeps the number of liens level. Releases beyond
//! those take a little from a lien that the trader can spare it from.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use wire::*;

use super::crowd::Crowd;
use super::pace::Mix;
use super::plan::LIEN_STEP_MAX;
use crate::measure::{AtHome, Count, NEVER, Wait};
use crate::scenario::Scenario;
use crate::units::amount_for;

const LOCK: usize = 0;
const TOP_UP: usize = 1;
const EXTEND: usize = 2;

/// How many locks a trader sends before it has released one of them.
pub const PASSING_MAX: u32 = 16;
/// How many liens are looked at for one to release whole.
const RELEASE_TRIES: usize = 4;

/// One sender's lien operations.
pub struct Liens {
    pub mix: Mix,
    protocol: Protocol,
    /// The lives of new liens, which are at least the shortest allowed.
    life: [Duration; 2],
    /// The liens that traffic has locked, oldest first, with their owners.
    passing: VecDeque<(usize, LienId)>,
}

/// A trader, the ledger that it sends to, and what it sends.
type Operation = (usize, LedgerId, Action);

impl Liens {
    pub fn new(scenario: &Scenario) -> Self {
        let life = scenario.population.lien_life.map(|life| life.max(scenario.life_min()));
        Self { mix: Mix::default(), protocol: scenario.protocol, life, passing: VecDeque::new() }
    }

    /// The operation that is due at `due`, or `None` if nobody has any to send.
    pub fn compose(&mut self, crowd: &mut Crowd, due: Duration) -> Option<Operation> {
        self.mix.wanted().chain([TOP_UP, LOCK]).find_map(|kind| {
            let operation = match kind {
                LOCK => crowd.find(|crowd, trader| self.lock(crowd, trader)),
                TOP_UP => crowd.find(|crowd, trader| self.top_up(crowd, trader)),
                EXTEND => crowd.find(|crowd, trader| self.extend(crowd, trader)),
                _ => (0..RELEASE_TRIES)
                    .find_map(|_| self.release_whole(crowd, due))
                    .or_else(|| crowd.find(|crowd, trader| release_some(crowd, trader, due))),
            };
            operation.inspect(|_| self.mix.sent(kind))
        })
    }

    fn lock(&self, crowd: &mut Crowd, trader: usize) -> Option<Operation> {
        let own = &crowd.traders[trader];
        // Following one of its liens keeps new ones in the same shares as the old.
        let like = own.own_liens.get(crowd.random.random_range(0..own.own_liens.len().max(1)));
        let asset = like.map(|it| it.asset).or(own.funds.first().map(|it| it.asset))?;
        let (ledger, amount) = (own.locks_left > 0).then(|| spend(crowd, trader, asset))??;
        crowd.traders[trader].locks_left -= 1;
        Some((trader, ledger, Action::Lock { asset, amount, life: self.life(crowd) }))
    }

    fn top_up(&self, crowd: &mut Crowd, trader: usize) -> Option<Operation> {
        let lien = lasting(crowd, trader)?;
        let (ledger, amount) = spend(crowd, trader, lien.asset)?;
        let life =
            Some(self.life(crowd)).inspect(|life| self.note_life(crowd, trader, lien.id, *life));
        Some((trader, ledger, Action::TopUp { lien: lien.id, amount, life }))
    }

    fn extend(&self, crowd: &mut Crowd, trader: usize) -> Option<Operation> {
        let lien = lasting(crowd, trader)?;
        let expiry = crowd.traders[trader].known_stake(lien.id)?.expiry_asked.max(lien.expiry);
        let left = self.protocol.span_of(crowd.heights[lien.id.ledger.index()].until(expiry));
        let life = self.life(crowd).max(Span(left.0 + Span::seconds(1).0));
        self.note_life(crowd, trader, lien.id, life);
        let action = Action::Extend { lien: lien.id, life };
        (life <= LIEN_LIFE_MAX).then_some((trader, lien.id.ledger, action))
    }

    fn release_whole(&mut self, crowd: &mut Crowd, due: Duration) -> Option<Operation> {
        let (trader, lien) = self.passing.pop_front()?;
        let spare = crowd.standing(trader).spare();
        let own = &mut crowd.traders[trader];
        let Some(own_lien) = own.known_stake(lien).filter(|it| it.lien.is_some()) else {
            own.locks_left += 1;
            return None;
        };
        let amount = own_lien.unasked();
        if !own_lien.is_settled() || crowd.quotes.credit(own_lien.asset, amount) > spare {
            self.passing.push_back((trader, lien));
            return None;
        }
        own_lien.await_release(amount, due);
        own.locks_left += 1;
        Some((trader, lien.ledger, Action::Release { lien, amount: None }))
    }

    fn note_life(&self, crowd: &mut Crowd, trader: usize, lien: LienId, life: Span) {
        let expiry = crowd.heights[lien.ledger.index()].plus(self.protocol.heights_ceil(life));
        if let Some(own_lien) = crowd.traders[trader].known_stake(lien) {
            own_lien.expiry_asked = expiry.max(own_lien.expiry_asked);
        }
    }

    fn life(&self, crowd: &mut Crowd) -> Span {
        crowd.random.random_range(self.life[0]..=self.life[1]).into()
    }

    /// Counts the home ledger's answer, and starts waiting for what should follow from it.
    pub fn answered(
        &mut self,
        crowd: &mut Crowd,
        trader: usize,
        sent: &Action,
        home: AtHome,
        result: &client::Result<Outcome>,
    ) {
        let (now, own, tally) = (crowd.moment(), &mut crowd.traders[trader], &mut crowd.tally);
        tally.count(Count::LienOpsAnswered, result.is_ok().into());
        let (code, unfinished) = match result {
            Ok(Ok(Done::Lien { lien })) => {
                tally.count(Count::LienOpsAccepted, 1);
                let own_lien = own.own_lien(lien.id, lien.asset);
                if let Action::Lock { .. } = sent {
                    own_lien.passing = true;
                    self.passing.push_back((trader, lien.id));
                }
                if let Action::Lock { amount, .. } | Action::TopUp { amount, .. } = *sent {
                    own_lien.await_credit(*lien, amount, home, now, tally);
                }
                return;
            }
            Ok(Ok(_)) => return,
            Ok(Err(refusal)) => (refusal.code(), refusal.is_retryable()),
            Err(error) => (error.code(), true),
        };
        tally.refused(code, 1);
        tally.count(Count::LienOpsRefused, (!unfinished).into());
        let wait = match *sent {
            Action::Lock { .. } => {
                own.locks_left += 1;
                Some(Wait::Credit)
            }
            Action::TopUp { .. } => Some(Wait::Credit),
            Action::Release { lien, .. } => own
                .known_stake(lien)
                .and_then(|own_lien| own_lien.forget_release(Some(home.due)))
                .map(|_| Wait::Release),
            _ => None,
        };
        // A lock that is refused gives no margin, whatever the reason.
        if let Some(wait) = wait.filter(|it| unfinished || *it == Wait::Credit) {
            tally.waited(wait, home.due, NEVER, 1);
        }
    }
}

fn release_some(crowd: &mut Crowd, trader: usize, due: Duration) -> Option<Operation> {
    let lien = lasting(crowd, trader)?;
    let amount = step(crowd, lien.asset);
    let spared = crowd.quotes.credit(lien.asset, amount) <= crowd.standing(trader).spare();
    let own_lien = crowd.traders[trader].known_stake(lien.id)?;
    (spared && amount.0 <= own_lien.unasked().0 / 2).then(|| {
        own_lien.await_release(amount, due);
        (trader, lien.id.ledger, Action::Release { lien: lien.id, amount: Some(amount) })
    })
}

/// One of the trader's liens, preferring those that are not about to be released whole.
fn lasting(crowd: &mut Crowd, trader: usize) -> Option<Lien> {
    let settled = || crowd.traders[trader].own_liens.iter().filter(|it| it.is_settled());
    let lasting = settled().filter(|it| !it.passing);
    let place = crowd.random.random_range(0..lasting.clone().count().max(1));
    lasting.skip(place).chain(settled()).next()?.lien
}

/// Sets aside some of the trader's free funds.
fn spend(crowd: &mut Crowd, trader: usize, asset: AssetId) -> Option<(LedgerId, Amount)> {
    let amount = step(crowd, asset);
    let funds = crowd.traders[trader].funds.iter_mut().find(|it| it.asset == asset)?;
    funds.free = Amount(funds.free.0.checked_sub(amount.0)?);
    Some((funds.ledger, amount))
}

fn step(crowd: &mut Crowd, asset: AssetId) -> Amount {
    amount_for(LIEN_STEP_MAX * crowd.random.random_range(0.3..1.0), crowd.quotes.price(asset))
}
