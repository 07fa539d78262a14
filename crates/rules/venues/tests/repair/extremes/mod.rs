//! Random commands, reports and proofs with extreme values, on a venue and two collateral ledgers. One search
//! adds the operators' changes, restores and repairs.
//!
//! `VENUE_SEEDS=5000 cargo test -p tidewater-venues extremes` runs more of them.

mod commands;
mod incidents;
mod operators;
mod values;

use std::collections::BTreeSet;

use collateral::Collateral;
use fixtures::{Solo, key, saved};
use ledger::{Ledger, Rules};
use tidewater_venues::Versioned;
use wire::*;

use self::commands::Parties;
use self::incidents::Incidents;
use self::values::Values;
use crate::world::{VENUE, secret};

const BLOCKS: usize = 200;

/// The names of the commands that were accepted, of the events, and of the kinds of fill.
type Seen = BTreeSet<String>;

fn name_of(it: &impl std::fmt::Debug) -> String {
    format!("{it:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

struct Run {
    values: Values,
    deployment: Deployment,
    venue: Solo<Versioned>,
    homes: [Solo<Collateral>; 2],
    traders: [SecretKey; 3],
    /// Two of each trader's sub-accounts, whose keys are slow to derive.
    subs: [[Key; 2]; 3],
    /// Those of the two markets, and then of the two assets.
    prices: [Price; 4],
    /// Whether each link's relay is stopped, and whether the reporters are.
    is_stopped: [bool; 3],
    /// With these, the operators act too.
    incidents: Option<Incidents>,
    seen: Seen,
}

/// Commits a block, now and then also on a copy that has restarted from a snapshot.
fn commit<R: Rules>(solo: &mut Solo<R>, mut block: Block, values: &mut Values, seen: &mut Seen) {
    block.allowance = values.pick(&[0, 3, 50, Block::ALLOWANCE_USUAL]);
    let restarted = values.one_in(values.restart_odds).then(|| {
        let mut twin = solo.clone();
        twin.ledger = Ledger::load(&mut &saved(&solo.ledger)[..]).unwrap();
        (twin.commit_block(block.clone()), saved(&twin.ledger))
    });
    let effects = solo.commit_block(block.clone());
    assert_eq!(effects.receipts.len(), block.commands.len());
    for (Signed { command, .. }, receipt) in block.commands.iter().zip(&effects.receipts) {
        if let Ok(Done::Traded { results }) = &receipt.outcome {
            assert_eq!(results.len(), command.action.steps());
        }
        seen.extend(receipt.outcome.is_ok().then(|| name_of(&command.action)));
    }
    seen.extend(effects.events.iter().map(|event| match event {
        Event::Trade { kind, .. } => name_of(kind),
        Event::Operated { operation } => name_of(operation),
        Event::Doubt { doubt: Some(doubt @ Doubt::ReserveShort { .. }), .. } => name_of(doubt),
        _ => name_of(event),
    }));
    if let Some((twins, state)) = restarted {
        let place = format!("{:?} of ledger {} in {:?}", solo.now, solo.id(), block.version);
        assert_eq!(twins, effects, "a restart changed {place}");
        assert!(state == saved(&solo.ledger), "a restart changed the state after {place}");
    }
}

/// What a relay carries: the true proofs, some of them after a false copy or twice.
fn carry<A: Rules, B: Rules>(from: &Solo<A>, to: &Solo<B>, values: &mut Values) -> Vec<Proof> {
    let mut proofs = vec![];
    for proof in (0..lanes_from(from.id()) as u8).flat_map(|lane| from.proofs_for(to, lane)) {
        proofs.extend(values.one_in(4).then(|| values.mutated(proof.clone())));
        proofs.push(proof);
    }
    proofs
}

impl Run {
    fn new(version: Version, mut values: Values, overtime: Span) -> Self {
        let deployment = Deployment { overtime: Some(overtime), ..values.deployment() };
        let traders = ["ann", "bob", "cat"].map(secret);
        let homes = [0, 1].map(|asset| {
            let mut home = Solo::found(&deployment, LedgerId(asset + 1));
            home.version = version;
            let amount = values.wealth();
            let grants = traders.iter().map(|it| Grant { to: it.public(), amount }).collect();
            let mint = Action::Mint { asset: AssetId(asset), grants };
            home.run(&key("issuer", home.id(), 0), mint).unwrap();
            home
        });
        let mut venue = Solo::found(&deployment, VENUE);
        venue.version = version;
        venue.commit(vec![], vec![]);
        for asset in [0, 1].map(AssetId).into_iter().filter(|_| !values.one_in(6)) {
            venue.operate(Operation::SetSupplyCap { asset, cap: Amount::MAX }).unwrap();
        }
        let (prices, is_stopped) = ([(); 4].map(|()| values.price()), [false; 3]);
        let (incidents, seen) = Default::default();
        let subs = [SubAccount::numbered(u16::MAX), SubAccount::isolated(MarketId(0))];
        let subs = traders.each_ref().map(|owner| subs.map(|it| it.key(&owner.public())));
        Self {
            values,
            deployment,
            venue,
            homes,
            traders,
            subs,
            prices,
            is_stopped,
            incidents,
            seen,
        }
    }

    fn parties(&mut self) -> (SecretKey, Parties) {
        let place = self.values.below(3);
        let [owner, other] = [place, (place + 1) % 3].map(|it| self.traders[it].public());
        let sub = self.values.pick(&self.subs[place]);
        let (account, relative) = if self.values.one_in(3) { (sub, owner) } else { (owner, sub) };
        let other = self.values.pick(&[other, self.traders[(place + 2) % 3].public()]);
        (self.traders[place].clone(), Parties { account, relative, other })
    }

    fn account(&self, account: Key) -> Account {
        let view = self.venue.ledger.query(&Query::Account { account });
        let Ok(View::Account(account)) = view else { panic!("{view:?}") };
        *account
    }

    fn maybe_mutated(&mut self, action: Action) -> Action {
        if self.values.one_in(8) { self.values.mutated(action) } else { action }
    }

    fn wait(&mut self, span: Span) {
        self.venue.wait(span);
        self.homes.iter_mut().for_each(|it| it.wait(span));
    }

    /// Returns what the venue knows of the time that has passed.
    fn pass_time(&mut self) -> Downtime {
        let span = match self.values.below(150) {
            0 => self.values.pick(&[Span::seconds(12), Span::hours(1), LIEN_LIFE_MAX]),
            _ => Span::millis(self.values.pick(&[100, 300, 600])),
        };
        self.wait(span);
        for is_stopped in &mut self.is_stopped {
            *is_stopped ^= self.values.one_in(if *is_stopped { 20 } else { 150 });
        }
        if !self.values.one_in(150) {
            return Downtime::Measured;
        }
        self.venue.now.term += 1;
        self.values.pick(&[Downtime::Measured, Downtime::Estimated, Downtime::Unknown])
    }

    /// The operators confirm most jumps.
    fn reports(&mut self) -> Vec<Signed> {
        let mut signed = vec![];
        for (place, price) in (0..).zip(&mut self.prices) {
            let of = match place {
                0..2 => Priced::Market { market: MarketId(place) },
                _ => Priced::Asset { asset: AssetId(place - 2) },
            };
            if self.values.one_in(8) {
                signed
                    .push(self.venue.sign_operation(Operation::ConfirmPrice { of, price: *price }));
            } else if self.values.one_in(80) {
                *price = self.values.price();
            } else if self.values.one_in(4) {
                *price = self.values.near(*price, 4);
            }
        }
        for seat in 0..if self.is_stopped[2] { 1 } else { 3 } {
            let is_live =
                |place: usize| self.incidents.as_ref().is_none_or(|it| !it.dead_feeds[place]);
            let markets = (0..2).map(MarketId).zip(self.prices).filter(|it| is_live(it.0.index()));
            let assets = (0..2).map(AssetId).zip(self.prices.into_iter().skip(2));
            let assets = assets.filter(|it| is_live(2 + it.0.index()));
            let is_wrong = self.values.one_in(10);
            let report = Action::TimedReport {
                markets: markets.map(|(market, price)| MarketPrice { market, price }).collect(),
                assets: assets.map(|(asset, price)| AssetPrice { asset, price }).collect(),
                echo: self.venue.now.echo(),
                clock: if is_wrong {
                    Stamp(self.values.pick(&[0, u64::MAX]))
                } else {
                    self.venue.now.stamp
                },
            };
            let report = self.maybe_mutated(report);
            signed.push(self.venue.sign(&key("reporter", VENUE, seat), report));
        }
        signed
    }

    /// An instruction, and often another account's order that could meet it.
    fn trades(&mut self) -> Vec<(SecretKey, Action)> {
        let sides = [(); 2].map(|()| self.parties());
        let held = sides.each_ref().map(|it| self.account(it.1.account));
        let market = self.values.pick(&self.deployment.markets);
        let (mark, now) = (self.prices[market.id.index()], self.venue.now.stamp);
        let free = held[0].margin.free.min(held[1].margin.free);
        let mut order = commands::order(&mut self.values, &market, mark, free);
        let mut trades = vec![];
        for ((signer, parties), held) in
            sides.into_iter().zip(held).take(self.values.pick(&[1, 2, 2]))
        {
            let instructions =
                vec![commands::instruction(&mut self.values, order, &held, mark, now)];
            trades.push((signer, Action::Trade { account: Some(parties.account), instructions }));
            order.side = order.side.opposite();
        }
        trades
    }

    fn venue_block(&mut self, downtime: Downtime) {
        let (mut signed, mut actions) = (self.reports(), [self.trades(), self.trades()].concat());
        for _ in 0..2 {
            let (signer, parties) = self.parties();
            let held = self.account(parties.account);
            actions.push((signer, commands::at_venue(&mut self.values, parties, &held)));
        }
        for (signer, action) in actions {
            let action = self.maybe_mutated(action);
            self.preview(signer.public(), action.clone());
            signed.push(self.venue.sign(&signer, action));
        }
        if self.incidents.is_some() && self.values.one_in(4) {
            let change = self.change_at_venue();
            let change = if self.values.one_in(8) { self.values.mutated(change) } else { change };
            signed.insert(self.values.below(signed.len() + 1), self.venue.sign_operation(change));
        }
        let running = self.homes.iter().zip(self.is_stopped).filter(|it| !it.1);
        let proofs = running.flat_map(|(home, _)| carry(home, &self.venue, &mut self.values));
        let block = Block { downtime, ..self.venue.block(proofs.collect(), signed) };
        commit(&mut self.venue, block, &mut self.values, &mut self.seen);
        let room = Query::Room { account: self.parties().1.account, asset: AssetId(1) };
        let book = Query::Book { market: MarketId(0), depth: u32::MAX };
        for query in [Query::Risk, Query::Listings, Query::Claims { from: 0 }, room, book] {
            _ = self.venue.ledger.query(&query);
        }
        if self.incidents.is_some() {
            self.preview_withdrawals();
        }
    }

    /// On the live state, as a replica answers it.
    fn preview(&mut self, account: Key, action: Action) {
        let ledger = &mut self.venue.ledger;
        _ = ledger.read(&Query::Preview { account, action }).finish(ledger);
    }

    /// What anyone may ask about one account between two blocks.
    fn preview_withdrawals(&mut self) {
        let (signer, Parties { account, .. }) = self.parties();
        for Claim { lien, .. } in self.account(account).claims.into_iter().take(4) {
            for action in
                [Action::PayDebt { lien, value: None }, Action::Release { lien, amount: None }]
            {
                self.preview(signer.public(), commands::for_account(account, action));
            }
        }
    }

    fn home_block(&mut self, place: usize) {
        let mut signed = vec![];
        for _ in 0..2 {
            let (signer, parties) = self.parties();
            let view = self.homes[place].ledger.query(&Query::Holdings { owner: parties.account });
            let Ok(View::Holdings(held)) = view else { panic!("{view:?}") };
            let action = commands::at_home(&mut self.values, parties, AssetId(place as u16), &held);
            let action = self.maybe_mutated(action);
            signed.push(self.homes[place].sign(&signer, action));
        }
        if self.incidents.is_some() && self.values.one_in(40) {
            let change = self.change_at_home(place);
            signed.insert(self.values.below(3), self.homes[place].sign_operation(change));
        }
        let home = &mut self.homes[place];
        let proofs = (!self.is_stopped[place]).then(|| carry(&self.venue, home, &mut self.values));
        let block = home.block(proofs.unwrap_or_default(), signed);
        commit(home, block, &mut self.values, &mut self.seen);
        let Ok(View::Supply(all)) = home.ledger.query(&Query::Supply) else { panic!() };
        let has_gate = self.incidents.is_some() && place == 0;
        assert!(has_gate || all[0].minted == all[0].free + all[0].locked + all[0].pool);
    }

    fn blocks(&mut self, count: usize) {
        for _ in 0..count {
            self.have_incidents();
            let downtime = self.pass_time();
            self.venue_block(downtime);
            (0..2).for_each(|place| self.home_block(place));
        }
    }
}

fn seeds(usual: u64) -> std::ops::Range<u64> {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let first = setting("VENUE_FIRST_SEED", 0);
    first..first + setting("VENUE_SEEDS", usual)
}

#[track_caller]
fn assert_all_seen(seen: &Seen, expected: &str) {
    assert_eq!(Vec::from_iter(expected.split(' ').filter(|it| !seen.contains(*it))), [""; 0]);
}

/// Runs most blocks on `version`, and the rest on the newest.
fn run_from(version: Version, values: fn(u64) -> Values) {
    let mut seen = Seen::new();
    for seed in seeds(12) {
        println!("seed {seed}");
        let mut run = Run::new(version, values(seed), Span(0));
        run.blocks(BLOCKS);
        run.venue.version = Version::CURRENT;
        run.blocks(BLOCKS / 8);
        run.homes.iter_mut().for_each(|it| it.version = Version::CURRENT);
        run.blocks(BLOCKS / 8);
        seen.append(&mut run.seen);
    }
    let expected = "Transfer Lock TopUp Extend Release ReleaseWithLimits FundPool ApproveKeeper Keep ActFor \
        FundSubAccount MoveCollateral TransferCash PayDebt Payout Paid Prefer ApproveAgent DeadMansSwitch \
        Funding Bankruptcy Liquidation Lapse Takeover Deleverage SeizureSettled WriteDown Doubt";
    assert_all_seen(&seen, expected);
}

/// A stopped venue must replay its block before it can be upgraded, so this begins on each version that
/// a ledger may still run. A short overtime lets more liens end within a history.
fn run_with_operators(seed: u64) -> Seen {
    println!("seed {seed}");
    let mut values = match seed % 4 {
        0 => Values::new(seed),
        1 => Values::around_narrow_bounds(seed),
        _ => Values::ordinary(seed),
    };
    let version =
        values.pick(&[Version::V5, Version::V6, Version::V6, Version::CURRENT, Version::CURRENT]);
    // Restarts would be most of its time. After an outage they change version 5's bytes, which is a known issue.
    values.restart_odds = if version == Version::V5 { usize::MAX } else { 64 };
    let overtime = values.pick(&[OVERTIME_USUAL, Span::seconds(2)]);
    let mut run = Run::new(version, values, overtime);
    run.begin_incidents();
    run.blocks(BLOCKS);
    run.venue.version = Version::CURRENT;
    run.homes.iter_mut().for_each(|it| it.version = Version::CURRENT);
    run.blocks(BLOCKS / 4);
    run.seen
}

#[test]
fn operators_restores_and_traders_together_stop_no_ledger() {
    let mut histories = std::collections::BTreeMap::<String, u64>::new();
    // Few histories have a repair that loses held units, as 260 does.
    seeds(24)
        .chain([260])
        .flat_map(run_with_operators)
        .for_each(|it| *histories.entry(it).or_default() += 1);
    println!("In how many histories each happened: {histories:?}");
    let seen = histories.into_keys().collect();
    let expected = "SetMarket SetAsset SetTerms SetSupplyCap SetFundCap SetFeeTiers SetMarketStatus HaltAll \
        ConfirmPrice EndGrace Delist RetireLedger RotateKeys SetMinimumBalance SetGate SuspendLink RepairLink \
        Reopen Restore Restated Difference ReserveShort HeldSettled PayDebt Liquidation";
    assert_all_seen(&seen, expected);
}

#[test]
fn extreme_values_stop_no_ledger() {
    run_from(Version::CURRENT, Values::new);
}

/// Debug builds compare each result of a 64-bit path with the one in 128 bits.
#[test]
fn accounts_that_cross_the_bounds_of_the_64_bit_paths_stop_no_ledger() {
    run_from(Version::CURRENT, Values::around_narrow_bounds);
}

#[test]
fn extreme_values_stop_no_ledger_on_version_4_or_after_its_upgrade() {
    run_from(Version::V4, Values::new);
}
