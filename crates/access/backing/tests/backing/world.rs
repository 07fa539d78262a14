//! A venue and two collateral ledgers, which can be certified after any block.

use std::cell::Cell;
use std::collections::BTreeMap;

use audit::{Moment, Observation};
use certified::{CertifiedState, State, StateProof, Tree};
use collateral::Collateral;
use fixtures::{Solo, key};
use ledger::{Certifiable, Recorder, Rules};
use tidewater_backing::{Home, Statement};
use wire::stream::Selection;
use wire::*;

pub const VENUE: LedgerId = LedgerId::VENUE;
pub const BTC: MarketId = MarketId(0);
pub const LIFE: Span = Span::hours(1);
pub const WINDOW: Span = Span::seconds(10);

pub fn trader(number: usize) -> SecretKey {
    key("trader", VENUE, number)
}

pub fn deployment() -> Deployment {
    let mut deployment = fixtures::deployment(2);
    deployment.protocol.seizure_window = WINDOW;
    deployment.overtime = Some(Span::seconds(1));
    deployment.venue.reporters.truncate(1);
    deployment.venue.settlement_interval = Span::seconds(10);
    deployment
}

/// A certified state, with all its records.
#[derive(Clone)]
pub struct Snapshot {
    pub certified: CertifiedState,
    pub trees: Vec<Tree>,
}

impl Snapshot {
    pub fn proof(&self, records: Selection) -> StateProof {
        let trees = self.trees.iter().filter_map(|tree| match records {
            Selection::None => None,
            Selection::Owner(owner) => Some(tree.prove(&owner).into()),
            Selection::All => Some(tree.page(0, usize::MAX).into()),
        });
        StateProof { certified: self.certified.clone(), trees: trees.collect() }
    }
}

/// Has the first three of `keys` sign `state`.
pub fn attest(state: &State, keys: impl Fn(usize) -> SecretKey) -> Vec<Attestation> {
    let bytes = State::signing_bytes(state.hash());
    let attest =
        |seat| Attestation { replica: ReplicaId(seat as u8), signature: keys(seat).sign(&bytes) };
    (0..QUORUM).map(attest).collect()
}

thread_local! {
    /// Orders the blocks of different ledgers that have one stamp.
    static COMMITS: Cell<u64> = const { Cell::new(0) };
}

pub struct Side<R> {
    pub solo: Solo<R>,
    /// For an audit, with when each committed.
    pub records: Vec<(Moment, Observation)>,
    recorder: Recorder,
    /// By peer, lane epoch, lane and position.
    sent: BTreeMap<(LedgerId, u32, u8, u64), Payload>,
}

impl<R: Rules> Side<R> {
    pub fn found(deployment: &Deployment, id: LedgerId) -> Self {
        Self {
            solo: Solo::found(deployment, id),
            records: vec![],
            recorder: Recorder::default(),
            sent: BTreeMap::new(),
        }
    }

    pub fn commit(&mut self, proofs: Vec<Proof>, commands: Vec<Signed>) -> Effects {
        let block = self.solo.block(proofs, commands);
        let effects = self.solo.commit_block(block.clone());
        let BlockInfo { number, term, stamp, .. } = self.solo.now;
        let at = Moment(stamp.0 + COMMITS.replace(COMMITS.get() + 1));
        let record = Record { number, term, block, effects: effects.clone() };
        self.records.push((at, Observation::record(self.solo.id(), at, &record)));
        for Sent { destination, position, message } in &effects.sent {
            let epoch = self.solo.link(*destination).lane_epoch();
            self.sent
                .insert((*destination, epoch, message.lane(), *position), Payload::of(message));
        }
        effects
    }

    pub fn run(&mut self, signer: &SecretKey, action: Action) -> Outcome {
        let signed = self.solo.sign(signer, action);
        self.commit(vec![], vec![signed]).receipts.remove(0).outcome
    }

    pub fn operate(&mut self, operation: Operation) {
        let signed = self.solo.sign_operation(operation);
        self.commit(vec![], vec![signed]).receipts.remove(0).outcome.unwrap();
    }

    pub fn rotate(&mut self, name: &str) {
        let id = self.solo.id();
        self.solo.key_ring.extend((0..KEYS).map(|seat| key(name, id, seat)));
        self.operate(Operation::RotateKeys { keys: fixtures::key_set(name, id) });
        self.commit(vec![], vec![]);
    }

    pub fn restore(&mut self, backup: &Solo<R>) {
        self.solo.restore(backup);
        self.recorder = Recorder::default();
        self.commit(vec![], vec![]);
    }

    pub fn try_to_certify(&mut self) -> Result<Snapshot, Refusal> {
        let ledger = &mut self.solo.ledger;
        let mut cutting = ledger.begin_cut(&mut self.recorder.chain());
        let mut step = || self.recorder.add(cutting.step(ledger), &mut std::io::sink());
        let cut = std::iter::repeat_with(&mut step).flatten().next().unwrap();
        let Certifiable { state, trees, signers } = cut.certifiable.unwrap();
        let (keys, lineage) = signers?;
        let ring = &self.solo.key_ring;
        let attestations = attest(&state, |seat| {
            ring.iter().find(|it| it.public() == keys.0[seat]).unwrap().clone()
        });
        Ok(Snapshot { certified: CertifiedState { state, attestations, lineage }, trees })
    }

    pub fn certify(&mut self) -> Snapshot {
        self.try_to_certify().unwrap()
    }

    fn messages(&self, (peer, epoch, lane): (LedgerId, u32, u8), sizes: &[u64]) -> Vec<Payload> {
        let [start, end] =
            [sizes.iter().min(), sizes.iter().max()].map(|it| (peer, epoch, lane, *it.unwrap()));
        self.sent.range(start..end).map(|(_, message)| message.clone()).collect()
    }
}

pub struct World<V = venues::Versioned, const HOMES: usize = 2> {
    pub venue: Side<V>,
    pub homes: [Side<Collateral>; HOMES],
    pub mark: Price,
}

impl<V: Rules, const HOMES: usize> World<V, HOMES> {
    /// Lets time pass, with a block on each ledger.
    pub fn pass(&mut self, span: Span) {
        self.venue.solo.now.stamp = self.venue.solo.now.stamp.after(span);
        let markets = vec![MarketPrice { market: BTC, price: self.mark }];
        let assets = [(0, 1), (1, 2)]
            .map(|(id, price)| AssetPrice { asset: AssetId(id), price: Price::whole(price) });
        _ = self
            .venue
            .run(&key("reporter", VENUE, 0), Action::Report { markets, assets: assets.into() });
        for home in &mut self.homes {
            home.solo.wait(span);
            home.commit(vec![], vec![]);
        }
    }

    pub fn relay_to(&mut self, home: usize, lane: u8) {
        let proofs = self.venue.solo.proofs_for(&self.homes[home].solo, lane);
        self.homes[home].commit(proofs, vec![]);
    }

    pub fn relay_from(&mut self, home: usize) {
        self.venue.commit(self.homes[home].solo.proofs_for(&self.venue.solo, URGENT_LANE), vec![]);
    }

    /// Carries everything, and its replies.
    pub fn settle(&mut self) {
        for _ in 0..3 {
            self.pass(Span::millis(100));
            for home in 0..HOMES {
                [URGENT_LANE, ORDINARY_LANE].into_iter().for_each(|lane| self.relay_to(home, lane));
                self.relay_from(home);
            }
        }
    }

    pub fn mint(&mut self, home: usize, to: Key, units: u64) {
        let (asset, grants) =
            (AssetId(home as u16), vec![Grant { to, amount: Amount::whole(units) }]);
        let issuer = key("issuer", self.homes[home].solo.id(), 0);
        _ = self.homes[home].run(&issuer, Action::Mint { asset, grants });
    }

    pub fn lock(&mut self, home: usize, owner: &SecretKey, units: u64, life: Span) -> LienId {
        self.mint(home, owner.public(), units + 100);
        let lock = Action::Lock { asset: AssetId(home as u16), amount: Amount::whole(units), life };
        let Ok(Done::Lien { lien }) = self.homes[home].run(owner, lock) else { panic!("no lien") };
        lien.id
    }

    pub fn trade(&mut self, buyer: &SecretKey, seller: &SecretKey, size: i64) {
        for (trader, side) in [(seller, wire::Side::Sell), (buyer, wire::Side::Buy)] {
            let order =
                NewOrder::new(BTC, side, Size::whole(size), OrderKind::Limit { price: self.mark });
            let instructions =
                vec![Instruction::CancelAll { market: None }, Instruction::Place { order }];
            _ = self.venue.run(trader, Action::Trade { account: None, instructions });
        }
    }

    pub fn repair(&mut self, home: usize, epoch: u32) {
        let id = self.homes[home].solo.id();
        let half = self.venue.solo.plan_repair(id, epoch, Usd::whole(1_000_000));
        self.venue.operate(half);
        let half = self.homes[home].solo.plan_repair(VENUE, epoch, Usd::ZERO);
        self.homes[home].operate(half);
    }

    /// Reopens a collateral ledger if it is closed, after a wait in which no block is cut.
    pub fn reopen(&mut self, home: usize) {
        let Some(wait) = self.homes[home].solo.wait_to_reopen() else { return };
        self.venue.solo.wait(wait);
        self.homes.iter_mut().for_each(|it| it.solo.wait(wait));
        let reopening = self.homes[home].solo.plan_reopening(&[]);
        self.homes[home].operate(reopening);
    }

    pub fn certify_homes(&mut self) -> [Snapshot; HOMES] {
        self.homes.each_mut().map(Side::certify)
    }

    /// A statement of three states of each, in which nothing happens between them.
    pub fn statement_now(&mut self, records: Selection) -> Statement {
        let (homes, venue) = (self.certify_homes(), self.venue.certify());
        self.statement(records, &homes, &venue, &homes)
    }

    pub fn statement(
        &self,
        records: Selection,
        before: &[Snapshot; HOMES],
        venue: &Snapshot,
        after: &[Snapshot; HOMES],
    ) -> Statement {
        let home = |home: usize| {
            let (id, near) = (LedgerId(home as u16 + 1), &venue.certified.state.links[home]);
            let [early, late] = [before, after].map(|it| &it[home].certified.state.links[0]);
            let (sent, applied) = (early.sent[0].size, near.applied[0].size);
            let is_short = records == Selection::None;
            let inbound =
                [sent, late.sent[0].size, if is_short { applied.max(sent) } else { applied }];
            let outbound = |lane: u8| {
                let sizes = [&early.applied, &near.sent].map(|it| it[usize::from(lane)].size);
                if is_short {
                    vec![]
                } else {
                    self.venue.messages((id, near.lane_epoch, lane), &sizes)
                }
            };
            let inbound = self.homes[home].messages((VENUE, near.lane_epoch, 0), &inbound);
            let later =
                Some(after[home].certified.clone()).filter(|it| *it != before[home].certified);
            Some(Home {
                before: before[home].proof(records),
                after: later,
                messages: [inbound, outbound(0), outbound(1)],
            })
        };
        let homes = (0..venue.certified.state.links.len()).map(home).collect();
        Statement { records, venue: venue.proof(records), homes }
    }
}

impl<V: Rules> World<V> {
    pub fn new() -> Self {
        Self::on(Version::CURRENT)
    }

    pub fn on(version: Version) -> Self {
        Self::found(version, &deployment())
    }

    pub fn found(version: Version, deployment: &Deployment) -> Self {
        let homes = [1, 2].map(|id| Side::found(deployment, LedgerId(id)));
        let mut world =
            Self { venue: Side::found(deployment, VENUE), homes, mark: Price::whole(100) };
        world.venue.solo.version = version;
        world.homes.iter_mut().for_each(|it| it.solo.version = version);
        world.settle();
        world
    }

    /// Two traders with a position and two liens each, after a fall that leaves one in debt.
    pub fn traded() -> Self {
        let mut world = Self::new();
        for (home, number) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
            world.lock(home, &trader(number), 1_000, LIFE);
        }
        world.settle();
        world.trade(&trader(0), &trader(1), 100);
        world.mark = Price::whole(98);
        world.settle();
        world
    }

    /// The same, with locks, a release and a seizure under way between the statement's states.
    pub fn busy(records: Selection) -> Statement {
        let mut world = Self::traded();
        let before = world.certify_homes();
        let lien = world.lock(0, &trader(0), 500, LIFE);
        world.relay_from(0);
        world.venue.run(&trader(0), Action::PayDebt { lien, value: None }).unwrap();
        world
            .venue
            .run(&trader(0), Action::Release { lien, amount: Some(Amount::whole(50)) })
            .unwrap();
        let venue = world.venue.certify();
        world.lock(0, &trader(2), 300, LIFE);
        world.settle();
        let after = world.certify_homes();
        world.statement(records, &before, &venue, &after)
    }
}

pub fn forms() -> [Selection; 3] {
    [Selection::None, Selection::Owner(trader(0).public()), Selection::All]
}
