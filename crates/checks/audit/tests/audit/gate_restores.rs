//! A gate's traffic, with restores of either ledger from any backup. No owner gains or loses by them.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::*;

use crate::gate::Gated;
use crate::repairs::{NO_LIMIT, reports};
use crate::world::*;

/// "long" owes the venue 500, which "short" has won.
const OWNERS: [&str; 3] = ["long", "short", "ann"];

struct Copy {
    ledger: LedgerId,
    block: u64,
    backup: Backup,
    /// Whether a restore has given its blocks up.
    is_abandoned: bool,
}

struct History {
    gated: Gated,
    random: ChaCha8Rng,
    copies: Vec<Copy>,
    /// The audit's tape cannot go back to blocks that were given up.
    can_be_audited: bool,
}

impl History {
    fn home<T>(&self, query: Query, read: impl FnOnce(View) -> Option<T>) -> T {
        read(self.gated.world.collateral[0].query(&query).unwrap()).unwrap()
    }

    fn liens(&self, owner: Key) -> Vec<Lien> {
        self.home(Query::Holdings { owner }, |it| match it {
            View::Holdings(it) => Some(it.liens),
            _ => None,
        })
    }

    fn backlog(&self, owner: Option<Key>) -> GateBacklog {
        self.home(Query::GateBacklog { owner }, |it| match it {
            View::GateBacklog(it) => Some(it),
            _ => None,
        })
    }

    /// All that it has on both ledgers and has been paid, less what it has sent in. A unit is worth $1.
    fn worth(&self, owner: Key) -> i128 {
        let GateBacklog { queued, parked, .. } = self.backlog(Some(owner));
        let issued =
            self.gated.gate().slots.into_iter().flat_map(|it| it.purpose.redemption().cloned());
        let unpaid = issued.filter(|it| it.owner == owner).chain(queued).map(|it| it.amount);
        let locked = self.liens(owner).into_iter().map(|it| it.remaining);
        let units = unpaid.chain(locked).chain(parked.iter().map(|it| it.amount));
        let outside = self.gated.outside.log.iter().map(|item| match item {
            GateItem::Deposit { to, amount, .. } if *to == owner.to_string() => -amount.wide(),
            GateItem::Used { redemption: Some(it), succeeded: true, .. } if it.owner == owner => {
                it.amount.wide()
            }
            _ => 0,
        });
        let cash = match self.gated.world.venue.query(&Query::Margin { account: owner }) {
            Ok(View::Margin(margin)) => margin.cash.0 * MICRO / Usd::whole(1).0,
            _ => 0,
        };
        (self.gated.free(owner) + units.sum()).wide() + outside.sum::<i128>() + cash
    }

    fn back_up(&mut self) {
        let world = &self.gated.world;
        for (ledger, block) in
            [(VENUE, world.venue.now.number), (FIRST, world.collateral[0].now.number)]
        {
            self.copies.push(Copy {
                ledger,
                block,
                backup: world.back_up(ledger),
                is_abandoned: false,
            });
        }
    }

    fn step(&mut self) {
        let owner = trader(OWNERS[self.random.random_range(0..OWNERS.len())]);
        let (asset, whole) = (DOLLARS, self.random.random_range(1..400));
        let some = Amount::whole(whole).min(self.gated.free(owner.public()));
        let liens = self.liens(owner.public());
        let lien = liens.get(whole as usize % liens.len().max(1)).map(|it| it.id);
        let redeem =
            |amount| Action::Redeem { asset, amount, to: "a bank".into(), fee_max: Amount::ZERO };
        let (ledger, action) = match (self.random.random_range(0..20), lien) {
            (0..3, _) => {
                return self.gated.outside.deposit(asset, owner.public(), Amount::whole(whole));
            }
            (3..6, _) => return self.gated.run_bridge(whole % 5 > 0),
            (6, _) => {
                return self
                    .gated
                    .gate()
                    .slots
                    .iter()
                    .for_each(|it| self.gated.outside.approve(it));
            }
            (7, _) => return self.back_up(),
            (8..11, _) => (FIRST, redeem(some)),
            (11..13, _) => {
                (FIRST, Action::Lock { asset, amount: some, life: Span::hours(2 + whole % 5) })
            }
            (13, Some(lien)) => {
                (VENUE, Action::PayDebt { lien, value: Some(Usd::whole(whole.into())) })
            }
            (14, Some(lien)) => (VENUE, Action::Release { lien, amount: None }),
            (15 | 18, Some(lien)) => {
                _ = self.gated.world.run(VENUE, &owner, Action::Release { lien, amount: None });
                self.gated.world.pass(3);
                (FIRST, redeem(self.gated.free(owner.public())))
            }
            (16..18, _) => {
                let value = Usd::whole((whole / 8).into());
                (VENUE, Action::Payout { asset, value, cut_max: Rate::ZERO })
            }
            _ => return self.gated.world.pass(3),
        };
        _ = self.gated.world.run(ledger, &owner, action);
    }

    fn restore(&mut self) {
        let chosen = self.random.random_range(0..self.copies.len());
        let Copy { ledger, block, ref backup, is_abandoned } = self.copies[chosen];
        let world = &mut self.gated.world;
        // The new machines' clocks may be a day ahead, or no later than the backup.
        match (backup, self.random.random_range(0..3)) {
            (Backup::Collateral(_), 0) => world.collateral[0].now.stamp.0 += Span::hours(24).0,
            (Backup::Collateral(old), _) => {
                let stamp = &mut world.collateral[0].now.stamp;
                *stamp = if chosen % 4 == 1 {
                    old.now.stamp.after(Span(self.random.random_range(1..99_999)))
                } else {
                    old.now.stamp.max(*stamp)
                };
            }
            _ => {}
        }
        world.restore(backup);
        self.can_be_audited &= !is_abandoned;
        for copy in self.copies.iter_mut().filter(|it| it.ledger == ledger) {
            copy.is_abandoned |= copy.block > block;
        }
        if ledger == FIRST {
            self.gated.confirm();
        }
    }

    fn repair(&mut self) {
        self.gated.run_bridge(true);
        self.gated.world.pass(3);
        if self.gated.world.venue.reopening().is_some() {
            self.gated.world.repair_link(SECOND, NO_LIMIT);
        }
        self.gated.world.repair_link(FIRST, NO_LIMIT);
        // That is far quicker than making a minute's blocks.
        self.gated.world.stop_for(DEADLINE_MAX);
        self.gated.world.reopen();
    }
}

/// `GATE_SEEDS` sets how many histories there are.
#[test]
fn restores_change_no_owners_worth_and_the_fund_gets_whatever_the_reserve_lacks() {
    let mut with_debts = 0;
    for seed in 0..std::env::var("GATE_SEEDS").map_or(12, |it| it.parse().unwrap()) {
        let (mut gated, random) = (Gated::new(), ChaCha8Rng::seed_from_u64(seed));
        gated.fee = Amount::ZERO;
        gated.confirm();
        OWNERS.iter().for_each(|it| _ = gated.deposit_and_lock(it, 300));
        gated.world.pass(3);
        let mut history = History { gated, random, copies: vec![], can_be_audited: true };
        let owners = OWNERS.map(|it| trader(it).public());
        let (before, fund) = (owners.map(|it| history.worth(it)), history.gated.cash(Key::FUND));
        history.back_up();
        for is_last in [false, true].into_iter().skip((seed % 3 == 0).into()) {
            (0..80).for_each(|_| history.step());
            history.restore();
            (0..5).for_each(|_| history.step());
            history.gated.run_bridge(true);
            with_debts += history.backlog(None).debts.len();
            if is_last || seed % 4 > 0 {
                history.repair();
            }
        }
        history.gated.world.pass(10);
        history.gated.run_bridge(true);

        assert_eq!(owners.map(|it| history.worth(it)), before, "seed {seed}");
        let (gated, books) = (&history.gated, history.gated.gate().books[0]);
        assert_eq!(books.reserve, gated.outside.held[&DOLLARS], "seed {seed}");
        let gained = (gated.cash(Key::FUND) - fund).0 * MICRO / Usd::whole(1).0;
        assert_eq!(books.owed.wide() - books.reserve.wide(), gained, "seed {seed}");
        for report in history.can_be_audited.then(|| reports(&gated.world)).into_iter().flatten() {
            assert_eq!(report.violations, [], "seed {seed}");
        }
    }
    assert!(with_debts > 0);
}
