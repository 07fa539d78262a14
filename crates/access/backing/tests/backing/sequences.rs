//! Seeded sequences of the operators' procedures, which are interrupted and repeated.
//!
//! Each reader must accept every state that a ledger signs along the way, and an audit must find nothing.
//! Whenever no repair is due, every link must be fresh, all keys confirmed, and the credit backed.

use std::collections::BTreeMap;

use audit::{Auditor, Observation};
use certified::Authentic;
use client::SeenKeys;
use collateral::Collateral;
use fixtures::{Solo, key, key_set};
use ledger::{Export, Rules};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_backing::Verdict;
use wire::stream::Selection;
use wire::*;

use crate::world::{LIFE, Side, Snapshot, VENUE, World, trader};

/// The last is added after the founding.
const HOMES: usize = 3;
const SEEDS: u64 = 24;
const STEPS: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Step {
    Rotate(LedgerId),
    BackUp(LedgerId),
    Restore(LedgerId),
    AddLedger,
    Replace(LedgerId, ReplicaId),
    Retire(usize),
    Suspend {
        home: usize,
        at_venue: bool,
    },
    /// Plans a repair, which ends any earlier plan for that link, and runs one half.
    BeginRepair {
        home: usize,
        at_venue: bool,
    },
    FinishRepair(usize),
    /// Stops or starts a link's relays.
    ToggleRelays(usize),
}

fn id_of(home: usize) -> LedgerId {
    LedgerId(home as u16 + 1)
}

fn founding_file() -> Deployment {
    let mut file = fixtures::deployment(HOMES as u16 - 1);
    file.venue.reporters.truncate(1);
    file.protocol.stale_after = Span::millis(400);
    file
}

fn file_with_added_ledger(venue_keys: KeySet) -> Deployment {
    let (mut file, mut all) = (founding_file(), fixtures::deployment(HOMES as u16));
    file.add_ledgers(&[AddedLedger { info: all.ledgers.remove(HOMES), venue_keys }]);
    file
}

/// A client that remembers keys, and reads after every `period` steps.
struct Reader {
    period: usize,
    refreshes_its_file: bool,
    seen: BTreeMap<LedgerId, SeenKeys>,
}

impl Reader {
    /// Returns the ledgers whose keys no linked ledger confirms. Their replicas would.
    fn read(&mut self, newest_file: &Deployment, states: &[Option<Snapshot>]) -> Vec<LedgerId> {
        let file = if self.refreshes_its_file { newest_file.clone() } else { founding_file() };
        let signed = file.ledger_ids().zip(states).filter_map(|(id, it)| Some((id, it.as_ref()?)));
        let states = BTreeMap::from_iter(signed.map(|(id, it)| {
            (id, it.certified.verify(&file, id).expect("the file leads to the keys"))
        }));
        let mut unconfirmed = vec![];
        for (id, state) in &states {
            let seen = self.seen.entry(*id).or_insert_with(|| SeenKeys::of(state));
            assert!(!seen.outdate(state), "a reader takes the keys of ledger {id} for old ones");
            *seen = seen.followed_by(state);
            let confirms = |witness: &&Authentic| {
                let time = state.confirmed_at(witness, file.protocol.stale_after);
                time.expect("no ledger calls honest keys retired").is_some()
            };
            unconfirmed.extend((states.values().filter(confirms).count() == 0).then_some(*id));
        }
        unconfirmed
    }
}

struct Run {
    world: World<venues::Versioned, HOMES>,
    file: Deployment,
    backups: (Solo<venues::Versioned>, [Solo<Collateral>; HOMES]),
    /// The half of each link's repair that has yet to run, and its ledger.
    pending: [Option<(LedgerId, Repair)>; HOMES],
    is_dark: [bool; HOMES],
    /// A restore may undo a retirement after its lien has gone back.
    was_retired: [bool; HOMES],
    readers: Vec<Reader>,
    auditor: Auditor,
    steps: usize,
}

impl Run {
    fn new() -> Self {
        let (file, unadded) = (founding_file(), file_with_added_ledger(key_set("link", VENUE)));
        let homes = std::array::from_fn(|home| Side::found(&unadded, id_of(home)));
        let world = World { venue: Side::found(&file, VENUE), homes, mark: Price::whole(100) };
        let reader = |(period, refreshes_its_file)| Reader {
            period,
            refreshes_its_file,
            seen: BTreeMap::new(),
        };
        let readers = [(1, false), (1, true), (7, false)].map(reader).into();
        let backups = (world.venue.solo.clone(), world.homes.each_ref().map(|it| it.solo.clone()));
        let (pending, is_dark, was_retired) = Default::default();
        let auditor = Auditor::new(&file);
        let mut run = Self {
            world,
            file,
            backups,
            pending,
            is_dark,
            was_retired,
            readers,
            auditor,
            steps: 0,
        };
        run.relay();
        (0..HOMES - 1).for_each(|home| _ = run.world.lock(home, &trader(0), 1_000, LIFE));
        run.relay();
        run.file.ledger_ids().for_each(|id| run.take(Step::BackUp(id)));
        run
    }

    fn links(&self) -> usize {
        self.world.venue.solo.ledger.links().len()
    }

    fn ends(&self, home: usize) -> [LinkView; 2] {
        let (venue, own) = (&self.world.venue.solo, &self.world.homes[home].solo);
        [venue.link(id_of(home)).view(&venue.now), own.link(VENUE).view(&own.now)]
    }

    fn needs_repair(&self, home: usize) -> bool {
        let [near, far] = self.ends(home);
        near.frozen.is_some() || far.frozen.is_some() || near.lane_epoch != far.lane_epoch
    }

    /// Lets dark links go stale, and carries everything on the others.
    fn relay(&mut self) {
        for _ in 0..5 {
            self.world.pass(Span::millis(100));
            for home in (0..self.links()).filter(|home| !self.is_dark[*home]) {
                // A leader admits no proof to a frozen end.
                let [near, far] = self.ends(home);
                if far.frozen.is_none() {
                    self.world.relay_to(home, URGENT_LANE);
                    self.world.relay_to(home, ORDINARY_LANE);
                }
                if near.frozen.is_none() {
                    self.world.relay_from(home);
                }
            }
        }
    }

    fn operate(&mut self, ledger: LedgerId, operation: Operation) -> Outcome {
        fn on<R: Rules>(side: &mut Side<R>, operation: Operation) -> Outcome {
            let signed = side.solo.sign_operation(operation);
            side.commit(vec![], vec![signed]).receipts.remove(0).outcome
        }
        match ledger {
            VENUE => on(&mut self.world.venue, operation),
            _ => on(&mut self.world.homes[ledger.index() - 1], operation),
        }
    }

    fn new_keys(&mut self, ledger: LedgerId) -> KeySet {
        let ring = match ledger {
            VENUE => &mut self.world.venue.solo.key_ring,
            _ => &mut self.world.homes[ledger.index() - 1].solo.key_ring,
        };
        let name = format!("step {}", self.steps);
        ring.extend((0..KEYS).map(|seat| key(&name, ledger, seat)));
        key_set(&name, ledger)
    }

    fn run_half(&mut self, (ledger, half): (LedgerId, Repair)) {
        self.operate(ledger, Operation::RepairLink { repair: Box::new(half) }).unwrap();
    }

    fn begin_repair(&mut self, home: usize, at_venue: bool) {
        let used = self.ends(home).map(|it| it.own_epoch.max(it.peer_epoch));
        let (epoch, cash_max) = (used[0].max(used[1]) + 100, Usd::whole(1_000_000));
        let mut ends = [id_of(home), VENUE].map(|id| (id, self.new_keys(id)));
        ends.rotate_left(at_venue.into());
        let half = |(ledger, own_keys), (peer, peer_keys)| {
            (ledger, Repair { peer, epoch, own_keys, peer_keys, cash_max })
        };
        self.run_half(half(ends[0], ends[1]));
        self.pending[home] = Some(half(ends[1], ends[0]));
    }

    fn add_ledger(&mut self) {
        let (home, mut all) = (HOMES - 1, fixtures::deployment(HOMES as u16));
        let (ledger, info) = (id_of(home), all.ledgers.remove(HOMES).into());
        match self.operate(VENUE, Operation::AddLedger { ledger, info }) {
            Err(Refusal::ProposalOutdated | Refusal::AwaitingRepair) => return,
            outcome => drop(outcome.unwrap()),
        }
        self.file = file_with_added_ledger(self.world.venue.solo.ledger.added()[0].venue_keys);
        self.world.homes[home] = Side::found(&self.file, ledger);
        self.world.homes[home].solo.now.stamp = self.world.venue.solo.now.stamp;
        self.relay();
        self.restart_audit();
        [VENUE, ledger].into_iter().for_each(|id| self.apply(Step::BackUp(id)));
    }

    fn apply(&mut self, step: Step) {
        let links = self.links();
        let World { venue, homes, .. } = &mut self.world;
        match step {
            Step::BackUp(VENUE) => self.backups.0 = venue.solo.clone(),
            Step::BackUp(id) => self.backups.1[id.index() - 1] = homes[id.index() - 1].solo.clone(),
            Step::Restore(id) => {
                match id {
                    VENUE => venue.restore(&self.backups.0),
                    _ => homes[id.index() - 1].restore(&self.backups.1[id.index() - 1]),
                }
                let spoilt = (0..HOMES).filter(|home| [VENUE, id_of(*home)].contains(&id));
                spoilt.for_each(|home| self.pending[home] = None);
                if self.links() < links {
                    return self.restart_audit();
                }
                self.audit_records();
                self.audit_state(id);
            }
            Step::Rotate(id) => {
                let keys = self.new_keys(id);
                let outcome = self.operate(id, Operation::RotateKeys { keys });
                assert!(matches!(outcome, Ok(_) | Err(Refusal::AwaitingRepair)), "{outcome:?}");
            }
            Step::AddLedger => self.add_ledger(),
            Step::Replace(id, replica) => {
                let mut with = self.file.ledgers[id.index()].replicas[replica.index()].clone();
                with.generation = self.steps as u64;
                with.identity = key("newcomer", id, self.steps).public();
                self.operate(id, Operation::ReplaceReplica { replica, with }).unwrap();
            }
            Step::Retire(home) => {
                self.operate(VENUE, Operation::RetireLedger { ledger: id_of(home) }).unwrap();
                self.was_retired[home] = true;
            }
            Step::Suspend { home, at_venue } => {
                let mut ends = [id_of(home), VENUE];
                ends.rotate_left(at_venue.into());
                self.operate(ends[0], Operation::SuspendLink { peer: ends[1] }).unwrap();
            }
            Step::BeginRepair { home, at_venue } => self.begin_repair(home, at_venue),
            Step::FinishRepair(home) => {
                self.pending[home].take().into_iter().for_each(|half| self.run_half(half))
            }
            Step::ToggleRelays(home) => self.is_dark[home] ^= true,
        }
    }

    fn take(&mut self, step: Step) {
        println!("{step:?}");
        self.steps += 1;
        self.world.pass(Span::millis(100));
        self.apply(step);
        self.relay();
        self.check();
    }

    fn audit_records(&mut self) {
        let links = self.links();
        let homes = self.world.homes[..links].iter_mut().flat_map(|it| it.records.drain(..));
        for (_, record) in BTreeMap::from_iter(self.world.venue.records.drain(..).chain(homes)) {
            self.auditor.observe(record);
        }
    }

    fn audit_state(&mut self, ledger: LedgerId) {
        fn export<R: Rules>(solo: &Solo<R>) -> (BlockInfo, Vec<Vec<u8>>) {
            let pages = Export::of(solo.ledger.clone()).map(Result::unwrap).chain([vec![]]);
            (*solo.ledger.last(), pages.collect())
        }
        let (at, pages) = match ledger {
            VENUE => export(&self.world.venue.solo),
            _ => export(&self.world.homes[ledger.index() - 1].solo),
        };
        for page in pages {
            self.auditor.observe(Observation::State { ledger, at, page: page.into() });
        }
    }

    /// With another file, since the venue has gained or forgotten a ledger.
    fn restart_audit(&mut self) {
        let file = if self.links() == HOMES { self.file.clone() } else { founding_file() };
        self.world.venue.records.clear();
        self.world.homes.iter_mut().for_each(|it| it.records.clear());
        let report = std::mem::replace(&mut self.auditor, Auditor::new(&file)).finish();
        assert!(report.is_clean(), "{report}");
        file.ledger_ids().for_each(|id| self.audit_state(id));
    }

    fn check(&mut self) {
        self.audit_records();
        assert!(self.auditor.report().is_clean(), "{}", self.auditor.report());
        let is_whole = (0..self.links()).all(|it| !self.is_dark[it] && !self.needs_repair(it));
        let mut states = vec![self.world.venue.try_to_certify().ok()];
        states.extend(self.world.homes.iter_mut().map(|it| it.try_to_certify().ok()));
        for reader in self.readers.iter_mut().filter(|it| self.steps.is_multiple_of(it.period)) {
            let unconfirmed = reader.read(&self.file, &states);
            assert!(!is_whole || unconfirmed.is_empty(), "nobody confirms {unconfirmed:?}");
        }
        if !is_whole {
            return;
        }
        for [link, _] in (0..self.links()).map(|home| self.ends(home)) {
            assert!(link.bound.unwrap().fresh, "the link with ledger {} is stale", link.peer);
        }
        let mut states = states.into_iter().map(|it| it.expect("every ledger signs its state"));
        let venue = states.next().unwrap();
        let homes = std::array::from_fn(|_| states.next().unwrap());
        let statement = self.world.statement(Selection::All, &homes, &venue, &homes);
        let report = statement.verify(&self.file).unwrap();
        assert_eq!(report.verdict, Verdict::Backed, "{report:?}");
        let kept = self.was_retired[..HOMES - 1].iter().filter(|it| !**it).count();
        assert!((kept..HOMES).contains(&(report.claims as usize)), "{report:?}");
        let by_founding_file = statement.verify(&founding_file()).unwrap();
        assert_eq!(by_founding_file.assets, report.assets);
        assert!(by_founding_file.ledgers[..HOMES].iter().all(|it| it.doubt.is_none()));
    }

    fn repair(&mut self, home: usize) {
        self.take(Step::BeginRepair { home, at_venue: true });
        self.take(Step::FinishRepair(home));
    }

    /// Finishes what was interrupted, and repairs each link that still needs it.
    fn recover(&mut self) {
        for home in 0..self.links() {
            if self.is_dark[home] {
                self.take(Step::ToggleRelays(home));
            }
            if self.pending[home].is_some() {
                self.take(Step::FinishRepair(home));
            }
            if self.needs_repair(home) {
                self.repair(home);
            }
        }
        assert!(!(0..self.links()).any(|home| self.needs_repair(home)));
    }

    fn draw(&self, random: &mut ChaCha8Rng) -> Step {
        let (home, at_venue) = (random.random_range(0..self.links()), random.random());
        let ledger = if at_venue { VENUE } else { id_of(home) };
        match random.random_range(0..13) {
            0..2 => Step::Rotate(ledger),
            2 => Step::BackUp(ledger),
            3..5 => Step::Restore(ledger),
            5 => Step::AddLedger,
            6 => Step::Suspend { home, at_venue },
            7 => Step::ToggleRelays(home),
            8..12 if self.pending[home].is_some() => Step::FinishRepair(home),
            _ => Step::BeginRepair { home, at_venue },
        }
    }

    fn draw_with_membership(&self, random: &mut ChaCha8Rng) -> Step {
        let home = random.random_range(0..self.links());
        let ledger = if random.random() { VENUE } else { id_of(home) };
        match random.random_range(0..16) {
            0 => Step::Retire(home),
            1..4 => Step::Replace(ledger, ReplicaId(random.random_range(0..KEYS as u8))),
            _ => self.draw(random),
        }
    }
}

#[test]
fn any_sequence_of_procedures_leaves_links_fresh_and_keys_provable() {
    check_sequences(Run::draw);
}

#[test]
fn so_does_one_that_also_replaces_replicas_and_retires_ledgers() {
    check_sequences(Run::draw_with_membership);
}

fn check_sequences(draw: fn(&Run, &mut ChaCha8Rng) -> Step) {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (mut run, mut random) = (Run::new(), ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..STEPS {
            run.take(draw(&run, &mut random));
            if random.random_ratio(1, 8) {
                run.recover();
            }
        }
        run.recover();
        let report = run.auditor.finish();
        assert!(report.is_clean(), "{report}");
    }
}

#[test]
fn a_restored_venue_whose_links_are_repaired_with_separate_cards_has_one_set_of_keys() {
    let mut run = Run::new();
    run.take(Step::Restore(VENUE));
    run.recover();
    assert_eq!(run.ends(0)[0].own_keys, run.ends(1)[0].own_keys);
}

#[test]
fn readers_follow_a_repair_that_uses_a_forgotten_epoch_again() {
    let mut run = Run::new();
    run.take(Step::Suspend { home: 1, at_venue: true });
    run.repair(0);
    let (epoch, lost) = (run.ends(0)[0].lane_epoch, run.world.homes[0].certify().certified);
    [VENUE, id_of(0)].into_iter().for_each(|id| run.take(Step::Restore(id)));
    run.recover();
    assert_eq!(run.ends(0)[0].lane_epoch, epoch);
    let lost = lost.verify(&run.file, id_of(0)).unwrap();
    assert!(run.readers[0].seen[&id_of(0)].outdate(&lost));
}

#[test]
fn the_founding_file_serves_after_a_repair_and_an_added_ledger() {
    let mut run = Run::new();
    [0, 1].into_iter().for_each(|home| run.repair(home));
    run.take(Step::AddLedger);
    assert_eq!(run.links(), HOMES);
}

#[test]
fn an_added_ledger_that_has_missed_every_repair_calls_no_keys_retired() {
    let mut run = Run::new();
    run.take(Step::AddLedger);
    run.take(Step::ToggleRelays(2));
    [0, 1].into_iter().for_each(|home| run.repair(home));
    let report = run.world.statement_now(Selection::All).verify(&run.file).unwrap();
    assert_eq!(report.verdict, Verdict::Unproven);
}
