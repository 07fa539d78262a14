//! The keeper's fast loop. It goes on checking margin while its top-ups are in flight, and once it is
//! under way it waits for a slow collateral ledger only if that is cheaper and the margin can spare the time.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::time::Duration;

use client::{Error, Ledger, Trader, Whereabouts};
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::FuturesUnordered;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use wire::{Amount, AssetId, AssetName, Holdings, LedgerId, Lien, LienFilter, Names, Usd};

use super::links;
use super::plan::{Cover, Situation, TopUp, cost};
use super::report::Report;
use super::sent::{Progress, Sent, UNSEEN_TIME_MAX};
use crate::commands::trader::READ_WAIT;
use crate::commands::trader::arrival::Watch;
use crate::failure::{Failure, Outcome};
use crate::target::DEADLINE;

const MARGIN_EVERY: Duration = Duration::from_millis(500);
/// How long the other ledgers have to answer, once one that can pay has, unless they are worth more time.
pub const STRAGGLER_WAIT: Duration = Duration::from_millis(500);
/// How long after a top-up the liens are read even if the margin is sound, to see what became of it.
/// That outlasts its deadline.
const FOLLOW_TIME: Duration = Duration::from_secs(20);
/// How long an asset comes last once a top-up from it has failed.
const FAILED_WAIT: Duration = Duration::from_secs(30);
/// How long an asset is left alone once the venue has sent a top-up back, which wastes the budget.
const RETURNED_WAIT: Duration = Duration::from_secs(600);
/// How long withheld credit is waited for once its link has long been silent. Its grace can then be
/// as short as 30 s, or a tenth of the seizure window, and half of that is kept for the top-up.
const WITHHELD_WAIT_MAX: Duration = Duration::from_secs(15);

pub struct TopUps<'a> {
    /// Signs as the keeper, for the owner.
    trader: &'a Trader,
    cover: Cover,
    report: &'a Report,
    sent: RefCell<BTreeMap<AssetId, Sent>>,
    last_sent: Cell<Instant>,
    /// Whether a slow ledger is worth waiting for. It is if the last look found too little, if no look
    /// may follow, and at the first, when a new connection takes several round trips.
    waits_for_all: Cell<bool>,
    /// Since when each look has found credit withheld on a link that has long been silent.
    withheld_since: Cell<Option<Instant>>,
    failed: RefCell<BTreeMap<AssetId, Instant>>,
    returned: RefCell<BTreeMap<AssetId, Instant>>,
}

/// A top-up that has been decided on, and its asset's name.
type Decision = (TopUp, String);

impl<'a> TopUps<'a> {
    pub fn new(trader: &'a Trader, cover: Cover, report: &'a Report) -> Self {
        let (sent, failed, returned) = Default::default();
        Self {
            trader,
            cover,
            report,
            sent,
            last_sent: Instant::now().into(),
            waits_for_all: true.into(),
            withheld_since: None.into(),
            failed,
            returned,
        }
    }

    /// Runs for ever, or else tries each asset at most `once` and returns what it could not put right.
    pub async fn run(&self, once: bool) -> Vec<Failure> {
        let (queue, decisions) = mpsc::unbounded();
        let sending = decisions.for_each_concurrent(None, async |(top_up, name): Decision| {
            self.report.warn(Vec::from_iter(self.carry_out(top_up, &name).await.err()));
        });
        let send =
            move |decision| queue.unbounded_send(decision).expect("it is read until it closes");
        let looking = async move {
            if once {
                return self.look_until_answered(send).await;
            }
            loop {
                self.report.warn(self.act_on(self.read().await, &BTreeSet::new(), &send).await);
                sleep(MARGIN_EVERY).await;
            }
        };
        futures::future::join(looking, sending).await.0
    }

    /// Looks again only if a top-up has failed or is overdue, since another asset may then be needed.
    /// It first waits to see whether withheld credit comes back.
    async fn look_until_answered(&self, send: impl Fn(Decision)) -> Vec<Failure> {
        let mut tried = BTreeSet::new();
        let is_waiting = || self.sent.borrow().values().any(|it| it.unanswered > 0);
        loop {
            let failures = self.failed.borrow().len();
            let skipped = tried.clone();
            let try_asset = |decision: Decision| {
                tried.insert(decision.0.asset);
                send(decision);
            };
            self.waits_for_all.set(true);
            let read = self.read().await;
            if let Ok(Some(situation)) = &read
                && situation.awaits_withheld(self.cover)
            {
                sleep(MARGIN_EVERY).await;
                continue;
            }
            let troubles = self.act_on(read, &skipped, try_asset).await;
            let overdue = self.last_sent.get() + Duration::from(UNSEEN_TIME_MAX);
            let next = overdue.max(Instant::now() + MARGIN_EVERY);
            while is_waiting() && Instant::now() < next {
                sleep(MARGIN_EVERY / 10).await;
            }
            if !is_waiting() && self.failed.borrow().len() == failures {
                return troubles;
            }
        }
    }

    async fn act_on(
        &self,
        read: Outcome<Option<Situation>>,
        skipped: &BTreeSet<AssetId>,
        send: impl FnMut(Decision),
    ) -> Vec<Failure> {
        match read {
            Ok(Some(situation)) => self.decide(&situation, skipped, send).await,
            Ok(None) => vec![],
            Err(failure) => vec![failure],
        }
    }

    /// `None` if the margin is sound, and no top-up needs following.
    async fn read(&self) -> Outcome<Option<Situation>> {
        let (client, owner) = (self.trader.client(), self.trader.key());
        let margin = from_venue(client, client.venue().margin(owner)).await?.value;
        let follows =
            !self.sent.borrow().is_empty() && self.last_sent.get().elapsed() < FOLLOW_TIME;
        if !follows && self.cover.shortfall(margin.equity, margin.maintenance) == Usd::ZERO {
            self.waits_for_all.set(false);
            self.withheld_since.set(None);
            return Ok(None);
        }
        let links::Links { stamp, fresh, recent } = links::live(client).await?;
        let read_at = Instant::now();
        let (mut all, listings) =
            tokio::join!(self.survey(&fresh), from_venue(client, client.venue().listings()));
        let venue = &all.ledgers[0];
        let Some((margin, at)) = all.margin.zip(venue.at) else {
            return Err(venue_silent(venue.error.as_deref().unwrap_or_default()));
        };
        let assets = listings?.value.assets;
        let names = assets.iter().map(|it| AssetName::from(&it.asset)).collect();
        client.adopt_names(&Names { markets: vec![], assets: names });
        all.keepers.retain(|it| it.key == self.trader.signer());

        let mut sent = self.sent.borrow_mut();
        let own = BTreeMap::from_iter(sent.iter().map(|(asset, it)| (*asset, it.progress(&all))));
        sent.retain(|asset, it| it.unanswered > 0 || own[asset] != Progress::default());
        let now = stamp.after(read_at.elapsed().into()).max(at.stamp);
        let protocol = client.deployment().protocol;
        let mut situation = Situation {
            all,
            margin,
            assets,
            fresh,
            protocol,
            now,
            own,
            recent,
            expects_withheld: false,
        };
        let since = self.withheld_since.get().unwrap_or(read_at);
        self.withheld_since.set((situation.long_withheld() > Usd::ZERO).then_some(since));
        let wait = WITHHELD_WAIT_MAX.min(Duration::from(protocol.seizure_window) / 20);
        situation.expects_withheld = read_at - since < wait;
        Ok(Some(situation))
    }

    /// The liens and claims.
    async fn survey(&self, fresh: &[LedgerId]) -> Whereabouts {
        let homes = self.responsive(fresh).await;
        client::whereabouts_on(self.trader.client(), &homes, self.trader.key(), READ_WAIT).await
    }

    /// Those of the `fresh` ledgers that answer in time.
    async fn responsive(&self, fresh: &[LedgerId]) -> Vec<Ledger> {
        let homes =
            self.trader.client().ledgers()[1..].iter().filter(|it| fresh.contains(&it.id()));
        let mut answers: FuturesUnordered<_> =
            homes.map(async |home| (home, self.holdings(home).await)).collect();
        let (mut answered, payable) = (vec![], RefCell::new(vec![]));
        let gather = async {
            while let Some((home, answer)) = answers.next().await {
                let Some(holdings) = answer else { continue };
                payable.borrow_mut().extend(self.payable(&holdings));
                answered.push(home.clone());
            }
        };
        let give_up = async {
            loop {
                let earlier = payable.borrow().clone();
                sleep(if earlier.is_empty() { STRAGGLER_WAIT / 10 } else { STRAGGLER_WAIT }).await;
                if !earlier.is_empty() && !self.is_worth_waiting(fresh, &earlier).await {
                    break;
                }
            }
        };
        tokio::select! {
            () = gather => {}
            () = give_up, if !self.waits_for_all.get() => {}
        }
        answered
    }

    /// The owner's free funds and keepers on one ledger, if it answers.
    async fn holdings(&self, home: &Ledger) -> Option<Holdings> {
        let read = self.trader.holdings_part(home.id(), LienFilter::NONE);
        home.within(READ_WAIT, read).await.ok()?.ok()
    }

    /// Whether a `fresh` ledger has a cheaper asset than those known to be `payable`, and the margin
    /// leaves time to hear from it.
    async fn is_worth_waiting(&self, fresh: &[LedgerId], payable: &[AssetId]) -> bool {
        let venue = self.trader.client().venue();
        let read = tokio::try_join!(venue.listings(), venue.margin(self.trader.key()));
        read.is_ok_and(|(listings, margin)| {
            let assets = listings.value.assets.iter().map(|it| &it.asset);
            let usable = assets.filter(|it| fresh.contains(&it.ledger));
            let cheapest = usable.min_by_key(|it| (cost(it), !payable.contains(&it.id)));
            cheapest.is_some_and(|it| !payable.contains(&it.id))
                && !self.cover.is_urgent(margin.value)
        })
    }

    fn payable(&self, Holdings { balances, keepers, .. }: &Holdings) -> Vec<AssetId> {
        let is_free = |asset| balances.iter().any(|it| it.asset == asset && it.free > Amount::ZERO);
        let own = keepers.iter().filter(|it| it.key == self.trader.signer());
        own.filter(|it| it.budget > Amount::ZERO && is_free(it.asset)).map(|it| it.asset).collect()
    }

    /// Meets the shortfall from the assets that are not `skipped`, and says why if it cannot.
    async fn decide(
        &self,
        situation: &Situation,
        skipped: &BTreeSet<AssetId>,
        mut send: impl FnMut(Decision),
    ) -> Vec<Failure> {
        let (mut short, mut troubles) = (situation.shortfall(self.cover), vec![]);
        self.returned.borrow_mut().retain(|_, at| at.elapsed() < RETURNED_WAIT);
        let mut keepers = situation.cheapest_first();
        keepers.retain(|it| {
            !skipped.contains(&it.asset) && !self.returned.borrow().contains_key(&it.asset)
        });
        keepers.sort_by_cached_key(|it| {
            self.failed.borrow().get(&it.asset).copied().filter(|at| at.elapsed() < FAILED_WAIT)
        });
        for keeper in &keepers {
            let Some(wanted) = situation.top_up(keeper, short, Amount(u64::MAX)) else { continue };
            let (id, asset) = (keeper.asset, &situation.assets[keeper.asset.index()].asset);
            let fitting = situation.top_up(keeper, short, self.room(id).await);
            if fitting.is_none_or(|it| it.amount < wanted.amount) {
                let why = format!(
                    "the supply cap is full, so the venue would send back more {}",
                    asset.name
                );
                troubles.push(Failure::new("lock_returned", why));
            }
            let Some(top_up) = fitting else { continue };
            let first = || Sent::new(&situation.all, id, asset.ledger, situation.arriving(id));
            self.sent
                .borrow_mut()
                .entry(id)
                .or_insert_with(first)
                .add(top_up.amount, situation.now);
            self.last_sent.set(Instant::now());
            short -= top_up.credit;
            send((top_up, asset.name.clone()));
        }
        self.waits_for_all.set(short > Usd::ZERO);
        if short <= Usd::ZERO {
            return vec![];
        }
        let why = format!(
            "equity is ${short} short of its target, and no more is free, within the budget and on a ledger that answers over a fresh link"
        );
        troubles.push(Failure::new("margin_short", why));
        troubles
    }

    /// Without the venue's word there is no limit, since the margin matters more than the budget.
    async fn room(&self, asset: AssetId) -> Amount {
        let client = self.trader.client();
        let room = from_venue(client, client.venue().room(self.trader.key(), asset));
        room.await.map_or(Amount(u64::MAX), |it| it.value)
    }

    async fn carry_out(&self, top_up @ TopUp { asset, amount, .. }: TopUp, name: &str) -> Outcome {
        let watch = Watch::start(self.trader, top_up.lien).await;
        let lien = self.submit(top_up).await.inspect_err(|_| {
            self.failed.borrow_mut().insert(asset, Instant::now());
        })?;
        let text = format!("Added {amount} {name} to lien {}.", lien.id);
        self.report.acted(&json!({ "added": amount, "lien": lien }), text);
        if timeout(READ_WAIT, watch.returned(lien, amount)).await.ok().flatten()
            > Some(Amount::ZERO)
        {
            self.returned.borrow_mut().insert(asset, Instant::now());
            let why = format!("the venue sent back what was added to {}", lien.id);
            return Err(Failure::new("lock_returned", why));
        }
        Ok(())
    }

    /// Sends the command, and notes until when it may run.
    async fn submit(&self, TopUp { asset, lien, amount, life, .. }: TopUp) -> client::Result<Lien> {
        let (trader, mut deadline) = (self.trader.clone().starting_now(), None);
        let sending = async {
            deadline = Some(trader.client().home_of(asset).await?.now().await?.after(DEADLINE));
            match lien {
                Some(lien) => trader.top_up(lien, amount, Some(life)).await,
                None => trader.lock(asset, amount, life).await,
            }
        };
        let result = sending.await;
        let deadline = match &result {
            Ok(_) | Err(Error::Protocol { .. }) => deadline,
            Err(Error::Unknown { signed, .. }) => Some(signed.command.deadline),
            Err(_) => None,
        };
        self.sent.borrow_mut().entry(asset).and_modify(|sent| match deadline {
            Some(deadline) => sent.may_run_until(deadline),
            None => sent.never_runs(amount),
        });
        result
    }
}

pub async fn from_venue<T>(
    client: &client::Client,
    read: impl Future<Output = client::Result<T>>,
) -> Outcome<T> {
    let silent = |_| venue_silent("the venue does not answer");
    client.venue().within(READ_WAIT, read).await.map_err(silent)?.map_err(venue_silent)
}

fn venue_silent(cause: impl Display) -> Failure {
    Failure::new("venue_silent", format!("the margin cannot be checked, since {cause}"))
}
