//! A hub under random calls, blocks and late answers, checked against the ledger that it is fed from.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_feeds::{
    Activity, Answer, Encoder, FeedId, Hub, Opening, Outlet, Question, Ungrouped,
};
use tokio::sync::Semaphore;
use wire::stream::{Response, Resume};
use wire::*;

const CONNECTIONS: u64 = 3;

#[derive(Clone)]
struct Pipe {
    id: FeedId,
    responses: Rc<RefCell<VecDeque<Response>>>,
    room_taken: Rc<Cell<usize>>,
}

impl Outlet for Pipe {
    fn id(&self) -> FeedId {
        self.id
    }

    fn send_encoded(&self, write: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = vec![];
        write(&mut bytes);
        self.responses.borrow_mut().push_back(Response::read(&bytes).unwrap());
    }

    fn refuse(&self, refusal: Refusal) {
        self.responses.borrow_mut().push_back(Response::Refused(refusal));
    }

    fn take_room(&self, weight: usize) -> bool {
        self.room_taken.set(self.room_taken.get() + weight);
        true
    }

    fn give_back_room(&self, weight: usize) {
        self.room_taken.set(self.room_taken.get() - weight);
    }
}

struct Reader {
    pipe: Pipe,
    topic: Topic,
    position: Option<Resume>,
    /// Whether its position is of a block that the ledger has.
    is_placed: bool,
    /// Whether the hub said that it could replay from there.
    is_owed_replay: bool,
}

struct World {
    random: ChaCha8Rng,
    hub: Hub<Pipe>,
    activity: Option<Arc<Activity>>,
    ledger: Vec<(BlockInfo, Effects)>,
    restored: Stamp,
    now: u64,
    /// How many of the ledger's blocks the hub has been given.
    given: usize,
    readers: BTreeMap<FeedId, Reader>,
    /// Those whose feeds have ended, which must be sent nothing more.
    ended: Vec<Pipe>,
    connections: [u64; CONNECTIONS as usize],
    questions: Vec<Question>,
    answers: Vec<Answer>,
    last_block: Option<u64>,
    refill: Option<Vec<u64>>,
    room_taken: Rc<Cell<usize>>,
    updates: usize,
}

fn account(number: u8) -> Key {
    Key([number; 32])
}

impl World {
    fn new(seed: u64) -> Self {
        let mut world = Self {
            random: ChaCha8Rng::seed_from_u64(seed),
            hub: Hub::new(LedgerId::VENUE, Protocol::default()),
            activity: (seed % 2 == 1).then(Arc::default),
            ledger: vec![],
            restored: Stamp(0),
            now: 0,
            given: 0,
            readers: BTreeMap::new(),
            ended: vec![],
            connections: std::array::from_fn(|it| it as u64),
            questions: vec![],
            answers: vec![],
            last_block: None,
            refill: None,
            room_taken: Rc::default(),
            updates: 0,
        };
        world.activity.iter().for_each(|it| world.hub.consult(it.clone()));
        world.execute(0);
        world.catch_up();
        world
    }

    fn below(&mut self, limit: u64) -> u64 {
        self.random.random_range(0..limit)
    }

    /// Each is unique, so that one which is out of place shows.
    fn event(&mut self) -> Event {
        self.now += 1;
        let (account, amount) = (account(self.below(12) as u8), Amount(self.now));
        let (asset, market) = (AssetId(0), MarketId(self.below(2) as _));
        match self.below(5) {
            0 => Event::Balance { owner: account, asset, free: amount },
            1 => Event::GroupCancelled {
                account,
                group: GroupId(self.now as _),
                change: OrderChange::Cancelled,
            },
            2 => {
                Event::Level { market, side: Side::Buy, price: Price(1), size: Size(self.now as _) }
            }
            3 => Event::Paid { payout: PayoutId(self.now), to: account, asset, amount },
            _ => Event::Pool { asset, amount },
        }
    }

    fn topic(&mut self) -> Topic {
        let account = account(self.below(14) as u8);
        let market = MarketId(self.below(2) as _);
        [Topic::Account { account }, Topic::Collateral { account }, Topic::Book { market }]
            [self.below(5) as usize / 2]
    }

    fn execute(&mut self, events: u64) {
        let last = self.ledger.last().map(|it| it.0).unwrap_or_default();
        let events = Vec::from_iter((0..events).map(|_| self.event()));
        self.now += 1;
        let (number, height) =
            (last.number + 1 + self.below(2), Height(last.height.0 + self.below(3)));
        let at = BlockInfo { number, term: 1, stamp: Stamp(self.now), height };
        self.ledger.push((at, Effects { previous: last.number, events, ..Effects::default() }));
    }

    fn encoded(&self, index: usize) -> Ungrouped {
        let (at, effects) = &self.ledger[index];
        Encoder::default().encode(*at, self.restored, effects).clone()
    }

    fn give_block(&mut self) {
        if self.given < self.ledger.len() {
            self.activity.iter().for_each(|it| it.note(&self.encoded(self.given).group()));
            self.hub.publish(self.encoded(self.given));
            self.given += 1;
        }
    }

    fn catch_up(&mut self) {
        (self.given..self.ledger.len()).for_each(|_| self.give_block());
    }

    /// Undoes the last blocks, whose numbers are then used again. Gives a position among them.
    fn restore(&mut self) -> Resume {
        let undone = Resume::after(3, self.ledger.last().unwrap().0);
        self.ledger.truncate(self.ledger.len().saturating_sub(5).max(1));
        self.given = self.ledger.len();
        self.execute(0);
        self.restored = Stamp(self.now);
        self.give_block();
        self.read();
        assert!(self.readers.is_empty(), "a feed outlived a restore");
        undone
    }

    fn open(&mut self, position: Option<Resume>, is_placed: bool) {
        let (slot, topic) = (self.below(CONNECTIONS) as usize, self.topic());
        let id = (self.connections[slot], self.below(30));
        self.open_as(id, topic, position, is_placed);
    }

    fn open_as(&mut self, id: FeedId, topic: Topic, position: Option<Resume>, is_placed: bool) {
        self.leave(id);
        let replayable_after = self.hub.mark(id.0).unwrap().replayable_after;
        let is_owed_replay = is_placed
            && position
                .is_some_and(|it| it.block >= replayable_after && !it.is_before(self.restored));
        let pipe = Pipe { id, responses: Rc::default(), room_taken: self.room_taken.clone() };
        let turn = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        self.hub.open(Opening { outlet: pipe.clone(), topic, resume: position, turn });
        self.readers.insert(id, Reader { pipe, topic, position, is_placed, is_owed_replay });
    }

    fn leave(&mut self, id: FeedId) {
        self.hub.leave(id);
        self.ended.extend(self.readers.remove(&id).map(|it| it.pipe));
    }

    /// The first update of `topic` after `block`.
    fn next_update(
        ledger: &[(BlockInfo, Effects)],
        topic: Topic,
        block: u64,
    ) -> Option<(BlockInfo, Vec<Event>)> {
        ledger[ledger.partition_point(|it| it.0.number <= block)..].iter().find_map(
            |(at, effects)| {
                let events = effects.events.iter().filter(|it| it.topics().any(|it| it == topic));
                Some((*at, Vec::from_iter(events.cloned()))).filter(|it| !it.1.is_empty())
            },
        )
    }

    /// Checks every response against the ledger.
    fn read(&mut self) {
        assert!(
            self.ended.iter().all(|it| it.responses.borrow().is_empty()),
            "an ended feed went on"
        );
        self.ended.retain(|it| Rc::strong_count(&it.responses) > 1);
        self.readers.retain(|_, reader| {
            while let Some(response) = reader.pipe.responses.borrow_mut().pop_front() {
                let expected = reader.position.map_or(0, |it| it.sequence + 1);
                let (sequence, at) = match response {
                    Response::Snapshot { sequence, at, .. } => {
                        assert!(!reader.is_owed_replay, "a snapshot took the place of a replay");
                        assert!(self.ledger.iter().any(|it| it.0 == at), "a false snapshot");
                        (sequence, at)
                    }
                    Response::Update { sequence, at, events } => {
                        assert!(reader.is_placed, "an update followed nothing");
                        let block = reader.position.unwrap().block;
                        assert_eq!(
                            Some((at, events)),
                            Self::next_update(&self.ledger, reader.topic, block)
                        );
                        self.updates += 1;
                        (sequence, at)
                    }
                    Response::Refused(Refusal::Unavailable { .. }) => {
                        self.ended.push(reader.pipe.clone());
                        return false;
                    }
                    other => panic!("{other:?}"),
                };
                assert_eq!(sequence, expected);
                reader.position = Some(Resume::after(sequence, at));
                (reader.is_placed, reader.is_owed_replay) = (true, true);
            }
            true
        });
    }

    /// No feed of the connection may lack an update up to its mark. Gives that block.
    fn check_mark(&self, connection: u64) -> u64 {
        let through = self.hub.mark(connection).unwrap().sent_through;
        for reader in self.readers.values().filter(|it| it.pipe.id.0 == connection && it.is_placed)
        {
            let next =
                Self::next_update(&self.ledger, reader.topic, reader.position.unwrap().block);
            assert!(next.is_none_or(|(at, _)| at.number > through), "a mark passed an update");
        }
        through
    }

    fn note_needs(&mut self) {
        let needs = self.hub.needs();
        self.questions.extend(needs.questions.into_iter().map(|it| it.0));
        self.last_block =
            self.last_block.or(needs.last_block.then(|| self.ledger.last().unwrap().0.number));
        self.refill = self.refill.take().or(needs.blocks_after);
    }

    /// Reads the ledger for one question. The answer is `stray` if its server has another history.
    fn answer_one(&mut self, stray: bool) {
        let Some(question) = self.questions.pop() else { return };
        let mut at = self.ledger.last().unwrap().0;
        (at.stamp.0, at.number) =
            (at.stamp.0 + u64::from(stray), at.number + u64::from(stray) * 900 * self.below(2));
        self.answers.insert(0, question.answer(Ok((at, View::Margin(Margin::default())))));
    }

    fn deliver(&mut self, kind: u64) {
        match kind {
            0 => self.last_block.take().into_iter().for_each(|it| self.hub.confirmed(Ok(it))),
            1 => {
                let Some(positions) = self.refill.take() else { return };
                let first = self.ledger.partition_point(|it| it.0.number <= positions[0]);
                self.hub.refilled((first..self.given).map(|it| self.encoded(it).group()).collect());
            }
            _ => self.answers.pop().into_iter().for_each(|it| self.hub.answered(it)),
        }
    }

    fn act(&mut self) {
        match self.below(200) {
            0..30 => {
                let events = [0, 3, 40][self.below(3) as usize];
                self.execute(events);
            }
            30..65 => self.give_block(),
            65..75 => self.open(None, false),
            75..105 => {
                let back = [3, 30, 150][self.below(3) as usize].min(self.ledger.len() as u64);
                let index = self.ledger.len() - 1 - self.below(back) as usize;
                self.open(Some(Resume::after(7, self.ledger[index].0)), true);
            }
            105 => {
                let last = self.ledger.last().unwrap().0;
                self.open(
                    Some(Resume::after(7, BlockInfo { number: last.number + 900, ..last })),
                    false,
                );
            }
            106..116 => {
                let id = (self.connections[0], self.below(30));
                self.leave(id);
            }
            116 => {
                let closed = self.connections[1];
                self.connections[1] += CONNECTIONS;
                self.hub.close(closed);
                self.readers.retain(|id, _| id.0 != closed);
            }
            117 if self.below(8) == 0 => {
                let undone = self.restore();
                self.open(Some(undone), false);
            }
            118 if self.below(8) == 0 => {
                self.given = self.ledger.len() + 1;
                (0..2).for_each(|_| self.execute(40));
                self.give_block();
            }
            119..140 => {
                let stray = self.below(10) == 0;
                self.answer_one(stray);
            }
            140..175 => {
                let kind = self.below(6);
                self.deliver(kind);
            }
            175..185 => self.hub.step(),
            _ => {
                let slot = self.below(CONNECTIONS) as usize;
                self.check_mark(self.connections[slot]);
            }
        }
        self.note_needs();
        self.read();
    }

    /// With no more calls or blocks, every feed must come up to the last block.
    fn settle(&mut self) {
        self.catch_up();
        for _ in 0..1_000 {
            self.note_needs();
            self.answer_one(false);
            (0..3).for_each(|kind| self.deliver(kind));
            self.hub.step();
        }
        self.read();
        assert!(!self.hub.has_work() && self.readers.values().all(|it| it.is_placed));
        for connection in self.connections {
            assert_eq!(self.check_mark(connection), self.ledger.last().unwrap().0.number);
        }
        assert_eq!(self.hub.feeds(), self.readers.len());
    }
}

#[test]
fn no_feed_has_a_gap_a_repeat_or_a_false_event() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..3 {
            (0..1_500).for_each(|_| world.act());
            world.settle();
        }
        assert!(world.updates > 1_000, "{}", world.updates);
        world.hub.end_all(&Refusal::unavailable("the test is over"));
        assert_eq!(world.room_taken.get(), 0);
    }
}

#[test]
fn only_a_feed_whose_topic_has_been_active_waits_for_a_replay() {
    let mut world = World::new(1);
    (0..3).for_each(|_| world.execute(40));
    world.catch_up();
    let from = Resume::after(0, world.ledger[0].0);
    for (call, account) in [(0, account(200)), (1, account(0))] {
        world.open_as((0, call), Topic::Account { account }, Some(from), true);
        assert_eq!(world.hub.has_work(), call == 1);
    }
    world.settle();
}

#[test]
fn more_feeds_of_one_topic_than_a_replay_takes_all_start_and_can_leave_while_they_wait() {
    let mut world = World::new(0);
    (0..3).for_each(|_| world.execute(40));
    world.catch_up();
    let (topic, from) =
        (Topic::Account { account: account(0) }, Resume::after(0, world.ledger[0].0));
    (0..1_500).for_each(|call| world.open_as((0, call), topic, Some(from), true));
    (0..1_500).step_by(3).for_each(|call| world.leave((0, call)));
    world.settle();
    assert!(world.hub.feeds() == 1_000 && world.updates >= 1_000);
}

#[test]
fn a_crowd_that_resumes_from_far_back_is_replayed_in_short_steps_between_blocks() {
    let mut world = World::new(0);
    (0..80).for_each(|_| world.execute(200));
    world.catch_up();
    let from = Resume::after(0, world.ledger[0].0);
    for connection in 1..50 {
        world.connections = [0, 1, 2].map(|it| it + CONNECTIONS * connection);
        (0..20).for_each(|_| world.open(Some(from), true));
    }
    let mut steps = 0;
    while world.hub.has_work() {
        let before = world.updates;
        world.hub.step();
        world.read();
        assert!(world.updates - before < 2_500, "{} updates in one step", world.updates - before);
        world.execute(20);
        world.give_block();
        world.read();
        steps += 1;
    }
    assert!(steps > 20 && world.hub.feeds() > 800, "{steps} steps, {} feeds", world.hub.feeds());
    world.settle();
}
