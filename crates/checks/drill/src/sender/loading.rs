//! Brings planned accounts into being through real mints, locks and trades.

use std::time::Duration;

use client::{Client, Ledger};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use wire::*;

use super::plan::{Member, PlannedLien};
use super::{Post, signing};
use crate::caller::Caller;
use crate::cue::Part;
use crate::scenario::Scenario;
use crate::units::{on_tick, plain};
use crate::{Error, Result};

/// How many calls all senders together keep in flight when near, and the least for one.
const WINDOW: usize = 4_096;
const WINDOW_MIN: usize = 16;
/// A lien must back new risk until its owner's positions are open. That is taken to need this
/// long, and a second more for so many operations.
const ALLOWANCE_MIN: Duration = Duration::from_secs(8);
const OPERATIONS_PER_S: f64 = 40_000.0;
/// How many extensions all senders together are expected to get through in a second.
const EXTENSIONS_PER_S: f64 = 15_000.0;
/// A lien's life at the start may fall short of the plan by this share.
const LIFE_ERROR_MAX: f64 = 0.02;
/// How long locks may take to be proven at the venue.
const PROVEN_WITHIN: Duration = Duration::from_secs(120);
/// Orders that still rest are given up when none has filled for this long.
const UNMATCHED_AFTER: Duration = Duration::from_secs(15);

const POLL: Duration = Duration::from_millis(25);

/// An account that has been loaded.
pub struct Loaded {
    pub key: SecretKey,
    pub liens: Vec<LienId>,
}

/// A lien that may have to be extended, or left to age, to have its planned life at the start.
struct Ageing {
    key: SecretKey,
    lien: LienId,
    expires: Instant,
    life: Duration,
}

pub struct Loader<'a> {
    scenario: &'a Scenario,
    part: &'a Part,
    client: Client,
    caller: &'a Caller,
    /// For each collateral ledger.
    issuers: Vec<SecretKey>,
    is_disposable: bool,
    collateral: f64,
    ageing: Vec<Ageing>,
}

type Job<'k> = (LedgerId, &'k SecretKey, Action);

impl<'a> Loader<'a> {
    pub fn new(
        scenario: &'a Scenario,
        part: &'a Part,
        post: &Post,
        client: Client,
        caller: &'a Caller,
    ) -> Result<Self> {
        let issuer = |ledger| post.site.issuer(&part.board.asset(ledger).0.name);
        let issuers =
            scenario.population.collateral_ledgers().map(issuer).collect::<Result<_, _>>()?;
        let (is_disposable, collateral, ageing) = (post.is_disposable, 0.0, vec![]);
        Ok(Self { scenario, part, client, caller, issuers, is_disposable, collateral, ageing })
    }

    /// The worth of all that has been locked, in dollars.
    pub fn collateral(&self) -> f64 {
        self.collateral
    }

    /// Loads one group of accounts. All senders together have about `operations` to do for it.
    pub async fn load(
        &mut self,
        group: &str,
        members: &[Member],
        operations: u64,
    ) -> Result<Vec<Loaded>> {
        let secret = self.issuers[0].seed();
        let key = |place: usize| {
            let name = format!("{group} {place} of sender {}", self.part.number);
            let key = SecretKey::from_seed(Hash::of(&[&secret, &self.part.run, name.as_bytes()]).0);
            if self.is_disposable { signing::disposable(key) } else { key }
        };
        let keys: Vec<_> = (0..members.len()).map(key).collect();
        self.mint(members, &keys).await?;
        let allowance = Duration::from_secs_f64(operations as f64 / OPERATIONS_PER_S);
        let mut liens = self.lock(members, &keys, ALLOWANCE_MIN + allowance).await?.into_iter();
        for ledger in self.scenario.population.collateral_ledgers() {
            proven(self.client.ledger(ledger)?).await?;
        }
        self.trade(members, &keys).await?;
        let loaded = |(key, member): (_, &Member)| Loaded {
            key,
            liens: liens.by_ref().take(member.liens.len()).collect(),
        };
        Ok(keys.into_iter().zip(members).map(loaded).collect())
    }

    /// How long from now measuring can start, with every lien's life as planned.
    pub fn wait(&self) -> Duration {
        let now = Instant::now();
        let aged = self.ageing.iter().map(|it| (it.expires - now).saturating_sub(it.life));
        let aged = aged.max().unwrap_or_default();
        let extensions = self.short_lived(now + aged).count() as f64 * self.part.of as f64;
        aged.max(Duration::from_secs_f64(extensions / EXTENSIONS_PER_S))
    }

    /// Extends the liens that would have too little left at `start`.
    pub async fn set_lives(self, start: Instant) -> Result<()> {
        let jobs = self.short_lived(start).map(|it| {
            let life = Span::from(start + it.life - Instant::now()).min(LIEN_LIFE_MAX);
            (it.lien.ledger, &it.key, Action::Extend { lien: it.lien, life })
        });
        // Heights run a little slow, so a lien may turn out to have enough, or it may have lapsed.
        let harmless = |refusal: &Refusal| {
            matches!(refusal, Refusal::ExpiryNotLater | Refusal::UnknownLien { .. })
        };
        self.all("extension", jobs, harmless).await.map(drop)
    }

    fn short_lived(&self, start: Instant) -> impl Iterator<Item = &Ageing> {
        self.ageing
            .iter()
            .filter(move |it| it.expires < start + it.life.mul_f64(1.0 - LIFE_ERROR_MAX))
    }

    async fn mint(&self, members: &[Member], keys: &[SecretKey]) -> Result<()> {
        let mut grants = vec![vec![]; self.issuers.len()];
        for (member, key) in members.iter().zip(keys) {
            let locked = member.liens.iter().map(|lien| (lien.ledger, lien.amount));
            for (ledger, amount) in locked.chain(member.spare.iter().copied()) {
                let grants: &mut Vec<Grant> = &mut grants[ledger.index() - 1];
                match grants.last_mut().filter(|last| last.to == key.public()) {
                    Some(last) => last.amount += amount,
                    None => grants.push(Grant { to: key.public(), amount }),
                }
            }
        }
        let ledgers = self.scenario.population.collateral_ledgers().zip(&self.issuers).zip(&grants);
        let jobs = ledgers.flat_map(|((ledger, issuer), grants)| {
            let asset = self.part.board.asset(ledger).0.id;
            grants
                .chunks(GRANTS_MAX)
                .map(move |it| (ledger, issuer, Action::Mint { asset, grants: it.to_vec() }))
        });
        self.all("mint", jobs, |_| false).await.map(drop)
    }

    async fn lock(
        &mut self,
        members: &[Member],
        keys: &[SecretKey],
        allowance: Duration,
    ) -> Result<Vec<LienId>> {
        let least = self.scenario.life_min() + allowance;
        let life = |lien: &PlannedLien| lien.life.max(least).min(LIEN_LIFE_MAX.into());
        let planned = || {
            members
                .iter()
                .zip(keys)
                .flat_map(|(it, key)| it.liens.iter().map(move |lien| (key, lien)))
        };
        let jobs = planned().map(|(key, lien)| {
            let asset = self.part.board.asset(lien.ledger).0.id;
            (lien.ledger, key, Action::Lock { asset, amount: lien.amount, life: life(lien).into() })
        });
        let mut ids = vec![];
        for ((key, plan), (sent, done)) in planned().zip(self.all("lock", jobs, |_| false).await?) {
            let Done::Lien { lien } = done else {
                return Err(client::Error::Protocol { expected: "a lien" }.into());
            };
            self.collateral +=
                plain(plan.amount.wide()) * plain(self.part.board.asset(plan.ledger).1.wide());
            if plan.life < least || plan.life.mul_f64(LIFE_ERROR_MAX) < allowance {
                let (key, expires) = (key.clone(), sent + life(plan));
                self.ageing.push(Ageing { key, lien: lien.id, expires, life: plan.life });
            }
            ids.push(lien.id);
        }
        Ok(ids)
    }

    /// Both sides bid and offer at the mark, so whichever comes second fills the first. A link
    /// that is stale for a moment cancels makers, so orders that rested are followed up.
    async fn trade(&self, members: &[Member], keys: &[SecretKey]) -> Result<()> {
        let mut open = vec![];
        let mut wanted: Vec<_> =
            members.iter().map(|it| it.positions.clone()).enumerate().collect();
        let mut progress = (usize::MAX, Instant::now());
        while progress.1.elapsed() < UNMATCHED_AFTER {
            open.extend(self.place(&wanted, keys).await?);
            open.sort_unstable();
            open.dedup();
            let look = async |&trader: &usize| {
                let account = self.client.venue().account(keys[trader].public()).await?.value;
                let missing = members[trader].missing_from(&account);
                Ok::<_, client::Error>((trader, missing, account.orders.len()))
            };
            let mut found: Vec<_> =
                stream::iter(&open).map(look).buffered(self.window()).try_collect().await?;
            found.retain(|(_, missing, resting)| missing.len() + resting > 0);
            open = found.iter().map(|(trader, ..)| *trader).collect();
            wanted = found.into_iter().map(|(trader, missing, _)| (trader, missing)).collect();
            if open.is_empty() {
                return Ok(());
            } else if open.len() < progress.0 {
                progress = (open.len(), Instant::now());
            }
            sleep(POLL).await;
        }
        // Somebody else took the other side, as may happen on a cluster that is in use.
        let instructions = vec![Instruction::CancelAll { market: None }];
        let cancel = Action::Trade { account: None, instructions };
        let jobs = open.iter().map(|trader| (LedgerId::VENUE, &keys[*trader], cancel.clone()));
        self.all("cancel", jobs, |_| false).await.map(drop)
    }

    /// Places an order for each position, and returns the traders whose orders did not all fill.
    async fn place(
        &self,
        wanted: &[(usize, Vec<(MarketId, Size)>)],
        keys: &[SecretKey],
    ) -> Result<Vec<usize>> {
        let order = |(market, size): &(MarketId, Size)| {
            let (terms, mark) = self.part.board.market(*market);
            let kind = OrderKind::Limit { price: on_tick(terms, plain(mark.wide())) };
            let side = if size.0 > 0 { Side::Buy } else { Side::Sell };
            Instruction::Place { order: NewOrder::new(*market, side, Size(size.0.abs()), kind) }
        };
        let batches = || {
            wanted
                .iter()
                .flat_map(|(trader, all)| all.chunks(INSTRUCTIONS_MAX).map(|it| (*trader, it)))
        };
        let jobs = batches().map(|(trader, positions)| {
            let instructions = positions.iter().map(order).collect();
            (LedgerId::VENUE, &keys[trader], Action::Trade { account: None, instructions })
        });
        let done =
            self.all("trade", jobs, |it| matches!(it, Refusal::OrderTooSmall { .. })).await?;
        let unfilled = batches().zip(done).filter(|((_, sent), (_, done))| !is_filled(sent, done));
        Ok(unfilled.map(|((trader, _), _)| trader).collect())
    }

    fn window(&self) -> usize {
        let window = WINDOW + (self.scenario.rtt.as_secs_f64() * OPERATIONS_PER_S * 4.0) as usize;
        (window.min(4 * WINDOW) / self.part.of as usize).max(WINDOW_MIN)
    }

    /// Carries out every job, and says when each was sent and what it did.
    async fn all<'k>(
        &self,
        what: &str,
        jobs: impl Iterator<Item = Job<'k>>,
        harmless: fn(&Refusal) -> bool,
    ) -> Result<Vec<(Instant, Done)>> {
        let start = |(ledger, key, action): Job| {
            let (caller, key) = (self.caller.clone(), key.clone());
            let ledger = self.client.ledgers()[ledger.index()].clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                (Instant::now(), caller.insist(&ledger, &key, action).await)
            }))
        };

        let ended = stream::iter(jobs).map(start).buffered(self.window()).map(|ended| match ended
            .map_err(std::io::Error::from)?
        {
            (sent, Ok(done)) => Ok((sent, done)),
            (sent, Err(client::Error::Refused(why))) if harmless(&why) => {
                Ok((sent, Done::Accepted))
            }
            (_, Err(why)) => Err(Error::Stopped(format!("while loading, a {what} failed: {why}"))),
        });
        ended.try_collect().await
    }
}

/// Whether every order filled in full. One that met its limit of makers has nothing open either.
fn is_filled(sent: &[(MarketId, Size)], done: &Done) -> bool {
    let Done::Traded { results } = done else { return false };
    let filled = results.iter().map(|result| match result {
        InstructionResult::Placed { filled, .. } => filled.0,
        _ => 0,
    });
    filled.eq(sent.iter().map(|(_, size)| size.0.abs()))
}

/// Waits until the venue has applied all that a collateral ledger has sent so far.
pub async fn proven(ledger: &Ledger) -> Result<()> {
    let lane = async || Ok::<_, client::Error>(ledger.overview().await?.value.links[0].outbound[0]);
    let (sent, deadline) = (lane().await?.sent, Instant::now() + PROVEN_WITHIN);
    while lane().await?.acknowledged < sent {
        if Instant::now() > deadline {
            let name = ledger.name();
            return Err(Error::Stopped(format!(
                "locks on {name} do not reach the venue; is a relay running?"
            )));
        }
        sleep(POLL).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_order_that_stopped_at_its_limit_of_makers_is_followed_up() {
        let is_filled_by = |filled| {
            let (order, notional, open) = Default::default();
            let results = vec![InstructionResult::Placed { order, filled, notional, open }];
            is_filled(&[(MarketId(0), Size(-20))], &Done::Traded { results })
        };
        assert_eq!([Size(10), Size(20)].map(is_filled_by), [false, true]);
    }
}
