//! Trading firms among the reckless traders. They use sub-accounts, agents, order options and
//! preferences all at once, and a second replica of each ledger must agree with every block.

use std::collections::BTreeMap;

use collateral::Collateral;
use fixtures::{Follower, with_options, with_views};
use ledger::{CheckedBlock, Ledger, Rules};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_audit::Coverage;
use venues::Versioned;
use wire::*;

use super::{Chaos, audit_chaos, audit_disasters, audit_mixed, audit_seeds_of};
use crate::tape::Tape;
use crate::world::*;

const PARENTS: usize = 3;

fn agent() -> SecretKey {
    trader("agent")
}

fn account_at(venue: &Ledger<Versioned>, account: Key) -> Account {
    match with_views(venue).query(&Query::Account { account }) {
        Ok(View::Account(it)) => *it,
        other => panic!("{other:?}"),
    }
}

impl Chaos {
    fn with_firms(seed: u64, version: Version) -> Self {
        let mut chaos = Self::found(seed, version);
        for parent in &chaos.traders[..PARENTS] {
            let subs = [SubAccount::numbered(1), SubAccount::isolated(MARKET)];
            let keys = subs.map(|it| it.key(&parent.public())).into_iter().chain([parent.public()]);
            chaos.firms.extend(keys.map(|key| (parent.clone(), key)));
        }
        chaos
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }

    fn relative(&mut self, account: Key) -> Key {
        let keys = self.firms.iter().map(|it| it.1).filter(|it| it.is_related_to(&account));
        self.pick(&Vec::from_iter(keys))
    }

    /// One ledger hears nothing while prices move, so seizures and the drops of moves come late.
    fn hold_up_a_link(&mut self) {
        let index = self.pick(&[0, 1]);
        self.world.relayed[index].0 = false;
        (0..self.pick(&[10, 100])).for_each(|_| self.move_prices());
        self.world.relayed[index].0 = true;
    }

    pub(super) fn step_of_a_firm(&mut self) {
        if self.rng.random_ratio(1, 150) {
            return self.hold_up_a_link();
        }
        let (ledger, mut commands) = (self.pick(&[VENUE, VENUE, VENUE, FIRST, SECOND]), vec![]);
        let (mut parent, mut account) = self.pick(&self.firms.clone());
        for _ in 0..self.rng.random_range(1..if ledger == VENUE { 9 } else { 3 }) {
            let mut action = match ledger {
                VENUE => self.action_at_venue(account),
                _ => self.action_at_home(AssetId(ledger.0 - 1), &parent, account),
            };
            let signer = match self.rng.random_range(0..24) {
                0 => self.pick(&self.traders.clone()),
                1 | 2 => agent(),
                _ => parent.clone(),
            };
            if signer.public() != account {
                action = action.on_behalf_of(account);
            }
            commands.push(self.world.sign(ledger, &signer, action));
            if self.rng.random_ratio(2, 3) {
                (parent, account) = self.pick(&self.firms.clone());
            }
        }
        self.world.commit_at(ledger, vec![], commands);
    }

    fn action_at_home(&mut self, asset: AssetId, parent: &SecretKey, account: Key) -> Action {
        let (units, life) = (self.rng.random_range(1..800), self.life());
        let (amount, life) = (Amount::whole(units), self.pick(&[life, Span::hours(1)]));
        let home = &self.world.collateral[asset.index()].ledger;
        let Ok(View::Holdings(held)) = home.query(&Query::Holdings { owner: account }) else {
            panic!("holdings can always be read")
        };
        let lien = held.liens.choose(&mut self.rng).map(|it| it.id);
        let upkeep = match (lien, self.rng.random_range(0..8)) {
            (Some(lien), 0..3) => {
                return Action::MoveCollateral {
                    lien,
                    to: self.relative(account),
                    amount: self.pick(&[None, Some(Amount(amount.0 / 8))]),
                    life: self.pick(&[None, Some(life), Some(life)]),
                    seize_max: self.pick(&[None, None, Some(Usd::ZERO)]),
                };
            }
            (Some(lien), 3) => return Action::Release { lien, amount: Some(Amount(amount.0 / 8)) },
            (Some(lien), 4) => Upkeep::TopUp { lien, amount, life: Some(life) },
            _ => Upkeep::Lock { asset, amount, life },
        };
        self.world.mint(asset, parent, units);
        match account.is_sub_account() {
            true => Action::FundSubAccount { account, upkeep },
            false => upkeep.into(),
        }
    }

    fn action_at_venue(&mut self, key: Key) -> Action {
        let account = account_at(&self.world.venue.ledger, key);
        let (asset, market) = (self.pick(&[DOLLARS, COINS]), self.pick(&[MARKET, MarketId(1)]));
        let value = Usd(account.margin.cash.0 / self.pick(&[1, 3]));
        let prefer = |preference| Action::Prefer { account: None, preference };
        match self.rng.random_range(0..40) {
            0..6 if value > Usd::ZERO => {
                Action::TransferCash { from: key, to: self.relative(key), value }
            }
            6 => Action::Payout { asset, value, cut_max: Rate::ONE },
            7 if let Some(claim) = account.claims.choose(&mut self.rng) => {
                let amount = self.pick(&[None, Some(Amount(claim.amount.0 / 4))]);
                Action::Release { lien: claim.lien, amount }
            }
            8 | 9 => {
                let rate = self.pick(&[None, Some(Rate(200_000)), Some(Rate::ONE)]);
                prefer(Preference::InitialMargin { market, rate })
            }
            10 | 11 => {
                let level = self.pick(&[None, Some(2), Some(6), Some(30)]).map(Rate::whole);
                prefer(Preference::MarginCall { level })
            }
            12 => prefer(Preference::SeizeFirst { asset: Some(asset) }),
            13 => {
                let life = self.rng.random_bool(0.7).then(|| self.life());
                Action::ApproveAgent { agent: agent().public(), life }
            }
            14 => Action::DeadMansSwitch { account: None, after: Some(Span::seconds(5)) },
            _ => {
                let count = self.rng.random_range(1..5);
                let instructions = (0..count).map(|_| self.instruction(&account)).collect();
                Action::Trade { account: None, instructions }
            }
        }
    }

    fn instruction(&mut self, account: &Account) -> Instruction {
        let open = account.orders.choose(&mut self.rng).filter(|_| self.rng.random_ratio(1, 3));
        let market = open.map_or(self.pick(&[MARKET, MarketId(1)]), |it| it.order.market);
        let marks = self.world.marks;
        let [price, mark] = [(); 2].map(|()| {
            let near = marks[market.index()].0 * self.rng.random_range(985..1_016) / 1_000;
            Price(near / 10_000 * 10_000)
        });
        let held = account.positions.iter().find(|it| it.market == market);
        let held = held.map(|it| Size(it.size.0.abs())).filter(|_| self.rng.random_ratio(1, 4));
        let size =
            held.unwrap_or(Size(self.rng.random_range(1..5) * self.pick(&[1, 8, 64]) * 500_000));
        let instruction = match (open.map(|it| OrderRef::Id(it.id)), self.rng.random_range(0..12)) {
            (Some(_), 0) => Instruction::CancelAll { market: self.pick(&[None, Some(market)]) },
            (Some(order), 1..4) => Instruction::Cancel { order },
            (Some(order), 4..6) => Instruction::Amend { order, price, size },
            (Some(order), part) => Instruction::Modify {
                order,
                price: (part % 3 == 0).then_some(price),
                total: (part % 3 == 1).then_some(size),
                trigger: (part % 3 == 2).then_some(mark),
            },
            (None, roll) => {
                let kind = self.pick(&[
                    OrderKind::Limit { price },
                    OrderKind::Limit { price },
                    OrderKind::PostOnly { price },
                    OrderKind::ImmediateOrCancel { price },
                    OrderKind::Market { slippage: Rate(30_000) },
                ]);
                let order = NewOrder {
                    reduce_only: self.rng.random_ratio(1, 8),
                    trigger: [Trigger::Stop { mark }, Trigger::TakeProfit { mark }]
                        .get(roll)
                        .copied(),
                    client_id: self
                        .rng
                        .random_ratio(1, 4)
                        .then_some(ClientOrderId([roll as u8; 16])),
                    ..NewOrder::new(market, self.pick(&[Side::Buy, Side::Sell]), size, kind)
                };
                Instruction::Place { order }
            }
        };
        let now = self.world.venue.now.stamp;
        with_options(instruction, |it| marks[it.index()], now, |end| self.rng.random_range(0..end))
    }
}

/// Runs a ledger's blocks again on two replicas, and lets `check` see the state after each.
fn replay<R: Rules>(tape: &Tape, id: LedgerId, mut check: impl FnMut(&Record, &Ledger<R>)) {
    let mut leader = Ledger::<R>::found(&tape.deployment, id).unwrap();
    let mut follower = Follower::of(&leader);
    for (.., record) in tape.records.iter().filter(|it| it.0 == id) {
        let block = CheckedBlock::check(record.block.clone(), leader.links());
        leader.apply_at(Default::default(), (record.number, record.term), &block, block.height);
        follower.follow_checked(record, &block, &leader);
        check(record, &leader);
    }
}

/// No leg may outlive its position. Once the venue has no work, no order that has ended may be left,
/// and each trailing stop must have followed a mark that is better than the `best` that it had seen.
fn check_orders(venue: &Ledger<Versioned>, account: &Account, best: &mut BTreeMap<OrderId, i128>) {
    let (at, is_idle) = (venue.last(), !venue.rules().has_work());
    let Ok(View::Listings(listings)) = venue.query(&Query::Listings) else { panic!() };
    for &OpenOptions { order: id, options, entry } in &account.order_options {
        let order = account.orders.iter().find(|it| it.id == id).unwrap().order;
        let context = format!("order {id} in block {}", at.number);
        let sign = if order.side == Side::Sell { 1 } else { -1 };
        let held = account.positions.iter().find(|it| it.market == order.market);
        assert!(entry.is_none() || held.is_some_and(|it| it.size.wide() * sign > 0), "{context}");

        let is_frozen = account.groups.iter().any(|it| Some(it.id) == options.group && it.frozen);
        let has_ended = is_frozen || options.expires_at.is_some_and(|it| it <= at.stamp);
        assert!(!(is_idle && has_ended), "{context}");

        if let (Some(trail), Some(Trigger::Stop { mark: level })) = (options.trail, order.trigger) {
            let mark = listings.markets[order.market.index()].mark.unwrap().wide();
            let best = best.entry(id).or_insert(mark * sign);
            let must_follow = mark * sign > *best && is_idle && !account.fired.contains(&id);
            let is_near = (mark - level.wide()) * sign * MICRO <= mark * trail.wide();
            assert!(is_near || !must_follow, "{context}");
            *best = (mark * sign).max(*best);
        }
    }
}

/// An account that is under its level must have been `called` in the last minute.
fn check_margin_call(venue: &Ledger<Versioned>, account: &Account, called: Option<&Stamp>) {
    let (Margin { equity, maintenance, .. }, at) = (account.margin, venue.last());
    let level = account.preferences.margin_call.filter(|_| !account.positions.is_empty());
    let is_low = level.is_some_and(|level| equity.0 * MICRO < maintenance.0 * level.wide());
    let was_called = called.is_some_and(|it| at.stamp.since(*it) <= MARGIN_CALL_INTERVAL);
    assert!(was_called || !is_low || venue.rules().has_work(), "no call in block {}", at.number);
}

/// Histories take turns at plain running, restores, and each order of activating the newest version.
fn audit_firms(seed: u64) -> Result<Coverage, String> {
    let version = match (seed % 24, seed % 6) {
        (18.., _) => Version::V4,
        (_, ..4) => Version::CURRENT,
        _ => Version::V3,
    };
    let chaos = &mut Chaos::with_firms(seed, version);
    let coverage = match seed % 6 {
        0 | 1 => audit_chaos(seed, chaos),
        2 | 3 => audit_disasters(seed, chaos),
        4 => audit_mixed(seed, chaos, Version::CURRENT, &[VENUE, FIRST], &[SECOND]),
        _ => audit_mixed(seed, chaos, Version::CURRENT, &[FIRST, SECOND], &[VENUE]),
    }?;
    let (tape, mut best, mut calls) = (&chaos.world.tape, BTreeMap::new(), BTreeMap::new());
    replay(tape, VENUE, |record, venue| {
        let venue = &*with_views(venue);
        for event in &record.effects.events {
            if let Event::MarginCall { account, .. } = event {
                calls.insert(*account, record.block.stamp);
            }
        }
        for (_, key) in &chaos.firms {
            let account = account_at(venue, *key);
            check_orders(venue, &account, &mut best);
            check_margin_call(venue, &account, calls.get(key));
        }
    });
    [FIRST, SECOND].into_iter().for_each(|id| replay::<Collateral>(tape, id, |_, _| {}));
    Ok(coverage)
}

#[test]
fn histories_of_firms_that_use_every_feature_are_clean_and_the_same_on_every_replica() {
    audit_seeds_of(24, audit_firms);
}

#[test]
fn a_lien_that_was_seized_whole_before_an_export_may_expire_before_a_repair() {
    audit_disasters(75, &mut Chaos::with_firms(75, Version::V4)).unwrap();
}
