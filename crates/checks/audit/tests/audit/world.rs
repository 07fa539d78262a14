//! The real venue and two real collateral ledgers, stepped a pace at a time and taped.

use collateral::Collateral;
use fixtures::{Solo, deployment, key};
use ledger::{Export, Rules};
use tidewater_audit::{Moment, Observation, Reading};
use venues::Versioned;
use wire::*;

use crate::tape::Tape;

pub const VENUE: LedgerId = LedgerId::VENUE;
/// Holds `DOLLARS`, with a haircut of 2%.
pub const FIRST: LedgerId = LedgerId(1);
/// Holds `COINS`, with a haircut of 20%.
pub const SECOND: LedgerId = LedgerId(2);
pub const DOLLARS: AssetId = AssetId(0);
pub const COINS: AssetId = AssetId(1);
pub const MARKET: MarketId = MarketId(0);

pub struct World {
    pub tape: Tape,
    pub venue: Solo<Versioned>,
    pub collateral: [Solo<Collateral>; 2],
    /// For each collateral ledger, whether relays carry proofs to it and from it.
    pub relayed: [(bool, bool); 2],
    pub reporting: bool,
    /// The assets that the reporters leave out.
    pub unreported: Vec<AssetId>,
    pub marks: [Price; 2],
    pub coin_price: Price,
    /// How much background work each of the venue's blocks may do.
    pub allowance: u32,
    /// What an audit that followed all along had seen by the last restore, lost blocks included.
    followed: Vec<Observation>,
    /// How many of the tape's records that covers.
    followed_records: usize,
    repairs: u32,
    moment: Moment,
}

/// One ledger as it was.
#[derive(Clone)]
pub enum Backup {
    Venue(Box<Solo<Versioned>>),
    Collateral(Box<Solo<Collateral>>),
}

pub fn trader(name: &str) -> SecretKey {
    SecretKey::from_phrase(name)
}

pub fn home(asset: AssetId) -> LedgerId {
    LedgerId(asset.0 + 1)
}

impl World {
    /// The seizure window is 4 s, or 40 heights, and debts are settled every `settlement`.
    pub fn found(settlement: Span) -> Self {
        Self::found_with(Version::CURRENT, |it| it.venue.settlement_interval = settlement)
    }

    pub fn found_with(version: Version, change: impl FnOnce(&mut Deployment)) -> Self {
        let mut world = Self::unstarted(version, change);
        world.pass(3);
        world
    }

    /// Before any block.
    pub fn unstarted(version: Version, change: impl FnOnce(&mut Deployment)) -> Self {
        let mut deployment = deployment(2);
        deployment.protocol.seizure_window = Span::seconds(4);
        // Most stories are about what happens as a lien ends. Version 1 stored no such term.
        deployment.overtime = (version > Version::V1).then_some(Span(0));
        deployment.venue.price_age_max = Span::seconds(2);
        deployment.venue.reporters.truncate(3);
        deployment.markets.push(Market::standard(MarketId(1), "ETH"));
        change(&mut deployment);
        let (venue, collateral) = match version {
            Version::V1 => found_v1(&deployment),
            _ => (
                Solo::found(&deployment, VENUE),
                [FIRST, SECOND].map(|id| Solo::found(&deployment, id)),
            ),
        };
        let mut world = Self {
            venue,
            collateral,
            allowance: Block::ALLOWANCE_USUAL,
            tape: Tape { deployment, records: vec![], told: vec![], told_last: vec![] },
            relayed: [(true, true); 2],
            reporting: true,
            unreported: vec![],
            marks: [Price::whole(100); 2],
            coin_price: Price::whole(10),
            followed: vec![],
            followed_records: 0,
            repairs: 0,
            moment: Moment(0),
        };
        world.venue.version = version;
        world.collateral.iter_mut().for_each(|solo| solo.version = version);
        // No two clocks agree, and nothing may depend on that.
        world.collateral[0].now.stamp.0 -= Span::hours(30).0;
        world.collateral[1].now.stamp.0 += Span::hours(7).0;
        world
    }

    /// Lets `paces` pass, with a block on each ledger in each.
    pub fn pass(&mut self, paces: usize) {
        let pace = self.tape.deployment.protocol.pace;
        for _ in 0..paces {
            self.moment.0 += pace.0;
            self.venue.now.stamp = self.venue.now.stamp.after(pace);
            let mut to_venue = vec![];
            for (solo, (to, from)) in self.collateral.iter_mut().zip(self.relayed) {
                solo.wait(pace);
                if self.venue.ledger.links().len() < solo.id().index() {
                    continue;
                }
                let lanes = [URGENT_LANE, ORDINARY_LANE].into_iter().filter(|_| to);
                let proofs = lanes.flat_map(|lane| self.venue.proofs_for(solo, lane)).collect();
                commit(solo, solo.block(proofs, vec![]), &mut self.moment, &mut self.tape);
                to_venue
                    .extend(solo.proofs_for(&self.venue, URGENT_LANE).into_iter().filter(|_| from));
            }
            let reporters = 0..if self.reporting { 3 } else { 0 };
            let report = self.report();
            let reports = reporters
                .map(|it| self.venue.sign(&key("reporter", VENUE, it), report.clone()))
                .collect();
            self.commit_at_venue(to_venue, reports);
        }
    }

    /// Stops every ledger for `span`, and then runs them until their links and prices are back.
    pub fn stop_for(&mut self, span: Span) {
        self.moment.0 += span.0;
        self.venue.now.stamp = self.venue.now.stamp.after(span);
        self.collateral.iter_mut().for_each(|it| it.now.stamp = it.now.stamp.after(span));
        self.pass(10);
    }

    pub fn commit_at_venue(&mut self, proofs: Vec<Proof>, commands: Vec<Signed>) {
        let block = Block { allowance: self.allowance, ..self.venue.block(proofs, commands) };
        commit(&mut self.venue, block, &mut self.moment, &mut self.tape);
    }

    pub fn commit_at(&mut self, ledger: LedgerId, proofs: Vec<Proof>, commands: Vec<Signed>) {
        match ledger {
            VENUE => self.commit_at_venue(proofs, commands),
            _ => {
                let solo = &mut self.collateral[ledger.index() - 1];
                commit(solo, solo.block(proofs, commands), &mut self.moment, &mut self.tape)
            }
        }
    }

    /// From now on, `ledger` runs the current rules.
    pub fn upgrade(&mut self, ledger: LedgerId) {
        self.upgrade_to(ledger, Version::CURRENT);
    }

    pub fn upgrade_to(&mut self, ledger: LedgerId, version: Version) {
        match ledger {
            VENUE => self.venue.version = version,
            _ => self.collateral[ledger.index() - 1].version = version,
        }
    }

    pub fn operate(&mut self, ledger: LedgerId, operation: Operation) -> Outcome {
        let signed = match ledger {
            VENUE => self.venue.sign_operation(operation),
            _ => self.collateral[ledger.index() - 1].sign_operation(operation),
        };
        self.submit(vec![signed])
    }

    /// Mints, and gives it all to the insurance fund.
    pub fn fund(&mut self, asset: AssetId, units: u64) {
        self.mint(asset, &trader("donor"), units);
        _ = self.run(
            home(asset),
            &trader("donor"),
            Action::FundPool { asset, amount: Amount::whole(units) },
        );
    }

    pub fn back_up(&self, ledger: LedgerId) -> Backup {
        match ledger {
            VENUE => Backup::Venue(self.venue.clone().into()),
            _ => Backup::Collateral(self.collateral[ledger.index() - 1].clone().into()),
        }
    }

    /// Restores a ledger, whose lost blocks leave the tape.
    pub fn restore(&mut self, backup: &Backup) {
        self.followed = self.as_followed();
        let (ledger, kept) = match backup {
            Backup::Venue(old) => {
                self.venue.restore(old);
                (VENUE, old.now.number)
            }
            Backup::Collateral(old) => {
                self.collateral[old.id().index() - 1].restore(old);
                (old.id(), old.now.number)
            }
        };
        self.tape.records.retain(|(id, _, record)| *id != ledger || record.number <= kept);
        self.tape.told.clear();
        self.followed_records = self.tape.records.len();
        self.pass(1);
        self.followed = [self.as_followed(), self.export(ledger)].concat();
        self.followed_records = self.tape.records.len();
    }

    /// What an audit sees that follows all along, and takes an exported state after each restore.
    pub fn as_followed(&self) -> Vec<Observation> {
        let later = self.tape.records[self.followed_records..].iter();
        let later = later.map(|(id, at, record)| Observation::record(*id, *at, record));
        self.followed.iter().cloned().chain(later).collect()
    }

    /// Plans both halves of a repair, the venue's first.
    pub fn plan_repair(&mut self, ledger: LedgerId, cash_max: Usd) -> [(LedgerId, Operation); 2] {
        self.repairs += 1;
        let home = &mut self.collateral[ledger.index() - 1];
        [
            (VENUE, self.venue.plan_repair(ledger, self.repairs, cash_max)),
            (ledger, home.plan_repair(VENUE, self.repairs, cash_max)),
        ]
    }

    /// Repairs a link, and then reopens each restored ledger that has nothing left to repair.
    pub fn repair(&mut self, ledger: LedgerId, cash_max: Usd) {
        self.repair_link(ledger, cash_max);
        self.reopen();
    }

    pub fn reopen(&mut self) {
        let is_ready = |it: Option<Reopening>| {
            it.is_some_and(|it| it.unrepaired.is_empty() && !it.needs_activation)
        };
        if self.collateral.iter().map(Solo::reopening).chain([self.venue.reopening()]).any(is_ready)
        {
            self.outlast_old_commands();
        }
        for place in 0..self.collateral.len() {
            if is_ready(self.collateral[place].reopening()) {
                let home = &self.collateral[place];
                self.operate(home.id(), home.plan_reopening(&[])).unwrap();
            }
        }
        if is_ready(self.venue.reopening()) {
            self.reopen_venue_without(&[]);
        }
    }

    pub fn reopen_venue_without(&mut self, abandoned: &[LedgerId]) {
        self.outlast_old_commands();
        self.operate(VENUE, self.venue.plan_reopening(abandoned)).unwrap();
        self.pass(4);
    }

    /// Waits until no command from before a restore can run.
    pub fn outlast_old_commands(&mut self) {
        let waits = |it: &Self| {
            let homes = it.collateral.iter().map(Solo::wait_to_reopen);
            homes.chain([it.venue.wait_to_reopen()]).any(|wait| wait > Some(Span(0)))
        };
        while waits(self) {
            self.pass(1);
        }
    }

    pub fn repair_link(&mut self, ledger: LedgerId, cash_max: Usd) {
        for (ledger, half) in self.plan_repair(ledger, cash_max) {
            self.operate(ledger, half).unwrap();
        }
        self.pass(4);
    }

    /// A ledger's present state, as the audit is given it.
    pub fn export(&self, ledger: LedgerId) -> Vec<Observation> {
        match ledger {
            VENUE => export(&self.venue),
            _ => export(&self.collateral[ledger.index() - 1]),
        }
    }

    /// The venue's first block after an outage, of which its stamps count three seconds and miss the rest.
    pub fn power_cut(&mut self, downtime: Downtime, missed: Span) {
        let counted = Span::seconds(3);
        self.moment.0 += counted.0 + missed.0;
        self.venue.now.stamp = self.venue.now.stamp.after(counted);
        self.venue.now.term += 1;
        let block = Block { downtime, ..self.venue.block(vec![], vec![]) };
        commit(&mut self.venue, block, &mut self.moment, &mut self.tape);
    }

    pub fn report(&self) -> Action {
        let markets =
            (0..).zip(self.marks).map(|(id, price)| MarketPrice { market: MarketId(id), price });
        let assets = [(DOLLARS, Price::whole(1)), (COINS, self.coin_price)];
        let assets = assets.into_iter().filter(|(asset, _)| !self.unreported.contains(asset));
        Action::Report {
            markets: markets.collect(),
            assets: assets.map(|(asset, price)| AssetPrice { asset, price }).collect(),
        }
    }

    pub fn sign(&mut self, ledger: LedgerId, signer: &SecretKey, action: Action) -> Signed {
        match ledger {
            VENUE => self.venue.sign(signer, action),
            _ => self.collateral[ledger.index() - 1].sign(signer, action),
        }
    }

    /// Commits commands of one ledger in a block of their own, and gives the last one's outcome.
    pub fn submit(&mut self, commands: Vec<Signed>) -> Outcome {
        self.commit_at(commands[0].command.ledger, vec![], commands);
        self.tape.records.last().unwrap().2.effects.receipts.last().unwrap().outcome.clone()
    }

    pub fn run(&mut self, ledger: LedgerId, signer: &SecretKey, action: Action) -> Outcome {
        let signed = self.sign(ledger, signer, action);
        self.submit(vec![signed])
    }

    pub fn mint(&mut self, asset: AssetId, to: &SecretKey, units: u64) {
        let grants = vec![Grant { to: to.public(), amount: Amount::whole(units) }];
        _ = self.run(home(asset), &key("issuer", home(asset), 0), Action::Mint { asset, grants });
    }

    /// Mints and locks.
    pub fn lock(&mut self, owner: &SecretKey, asset: AssetId, units: u64, life: Span) -> LienId {
        self.mint(asset, owner, units);
        match self.run(
            home(asset),
            owner,
            Action::Lock { asset, amount: Amount::whole(units), life },
        ) {
            Ok(Done::Lien { lien }) => lien.id,
            other => panic!("{other:?}"),
        }
    }

    pub fn place(&mut self, owner: &SecretKey, order: NewOrder) -> Outcome {
        self.run(
            VENUE,
            owner,
            Action::Trade { account: None, instructions: vec![Instruction::Place { order }] },
        )
    }

    /// `seller` rests an order at the mark, and `buyer` takes it.
    pub fn trade(&mut self, buyer: &SecretKey, seller: &SecretKey, contracts: i64) {
        let kind = OrderKind::Limit { price: self.marks[0] };
        for (owner, side) in [(seller, Side::Sell), (buyer, Side::Buy)] {
            match self.place(owner, NewOrder::new(MARKET, side, Size::whole(contracts), kind)) {
                Ok(Done::Traded { results })
                    if matches!(results[0], InstructionResult::Placed { .. }) => {}
                other => panic!("{other:?}"),
            }
        }
    }

    /// Reads these traders' accounts and holdings, and each ledger's totals.
    pub fn read_all(&mut self, traders: &[Key]) {
        let accounts =
            traders.iter().chain([&Key::FUND]).map(|&account| Query::Account { account });
        let is_readable = self.venue.ledger.version() != Version::V1;
        for query in accounts.chain([Query::Risk]).filter(|_| is_readable) {
            read(&self.venue, query, self.moment, &mut self.tape);
        }
        for solo in &self.collateral {
            for query in
                traders.iter().map(|&owner| Query::Holdings { owner }).chain([Query::Supply])
            {
                read(solo, query, self.moment, &mut self.tape);
            }
        }
    }
}

fn found_v1(deployment: &Deployment) -> (Solo<Versioned>, [Solo<Collateral>; 2]) {
    let old = decode(&encode(deployment)).unwrap();
    let venue = Solo::found_v1(deployment, VENUE, &encode(&venue_v1::Venue::found(&old)));
    let collateral = [DOLLARS, COINS].map(|id| {
        let [minted, free, locked, pool] = [Amount::ZERO; 4];
        let asset = deployment.assets[id.index()].clone();
        let supplies = vec![(id, Supply { asset, minted, free, locked, pool })];
        let (balances, last_serial, liens) = (0u32, 0u64, 0u32);
        let state = (home(id), deployment.protocol, supplies, balances, last_serial, liens);
        Solo::found_v1(deployment, home(id), &encode(&state))
    });
    (venue, collateral)
}

fn export<R: Rules>(solo: &Solo<R>) -> Vec<Observation> {
    let pages = Export::of(fixtures::with_views(&solo.ledger).into_owned())
        .map(Result::unwrap)
        .chain([vec![]]);
    let (ledger, at) = (solo.id(), *solo.ledger.last());
    pages.map(|page| Observation::State { ledger, at, page: page.into() }).collect()
}

fn commit<R: Rules>(solo: &mut Solo<R>, block: Block, moment: &mut Moment, tape: &mut Tape) {
    let effects = solo.commit_block(block.clone());
    let BlockInfo { number, term, .. } = solo.now;
    for (signed, receipt) in block.commands.iter().zip(&effects.receipts) {
        // A client takes these for unknown outcomes.
        let is_open = matches!(
            receipt.outcome,
            Err(Refusal::OutcomeForgotten | Refusal::DeadlineTooFar { .. })
        );
        if is_open && signed.command.is_saved() {
            continue;
        }
        tape.told.push(Observation::acknowledged(&signed.command, Moment(moment.0 + 1), receipt));
    }
    moment.0 += 2;
    tape.records.push((solo.id(), *moment, Record { number, term, block, effects }));
}

fn read<R: Rules>(solo: &Solo<R>, query: Query, moment: Moment, tape: &mut Tape) {
    let view = solo.query(&query).unwrap();
    let reading =
        Reading { ledger: solo.id(), query, asked: Some(Moment(moment.0 + 1)), at: solo.now, view };
    tape.told.push(Observation::Read(reading.into()));
}
