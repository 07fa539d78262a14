//! How long the activation of version 6 holds up orders, with and without preparation.
//!
//! Background work is scheduled as on a replica: it gets the rest of each millisecond, and at least a
//! quarter of the block's time. The pause is wall time, since several threads share it.

use std::io;
use std::time::{Duration, Instant};

use ledger::{Conversion, Progress, Rules};
use table::{Changes, Part, RowHashes};
use tidewater_venues::Versioned;
use wire::*;

use crate::crowd::{Traffic, key};
use crate::scenarios::{BRIEF, CALM, CRASH, SLIDE, STEADY};
use crate::timings::{Times, resident_megabytes, timed};
use crate::world::{Weather, World};

const BLOCK_GAP: Duration = Duration::from_millis(1);

/// A venue under one kind of traffic.
struct Run {
    world: World,
    traffic: Traffic,
    weather: Weather,
    blocks: Vec<Duration>,
    /// The time that a replica would have taken.
    elapsed: Duration,
    /// How much of that the background work has had, and how much it was allowed.
    worked: Duration,
    allowed: Duration,
}

pub fn run(scale: f64) {
    let mut world = World::load(BRIEF, scale, Version::V5);
    place_stops(&mut world);
    for (name, traffic, weather) in [("steady", STEADY, CALM), ("slide", CRASH, SLIDE)] {
        world.phase(name, 10, traffic, weather);
        for is_prepared in [true, false].repeat(3) {
            let (blocks, elapsed, worked, allowed) = Default::default();
            let world = world.clone();
            Run { world, traffic, weather, blocks, elapsed, worked, allowed }.activate(is_prepared);
        }
    }
}

/// Every third trader protects a position, since reduce-only orders take longer to convert.
fn place_stops(world: &mut World) {
    for account in (1..world.crowd.population.traders).step_by(3).map(key) {
        let view = world.venue.query(world.context(), &Query::Account { account });
        let Ok(View::Account(view)) = view else { unreachable!() };
        let Some(position) = view.positions.first() else { continue };
        let (side, mark) =
            if position.size > Size::ZERO { (Side::Sell, 60) } else { (Side::Buy, 140) };
        let kind = OrderKind::Market { slippage: Rate(20_000) };
        let order = NewOrder {
            reduce_only: true,
            trigger: Some(Trigger::Stop { mark: Price::whole(mark) }),
            ..NewOrder::new(position.market, side, Size::whole(1), kind)
        };
        let instructions = vec![Instruction::Place { order }];
        world.send(account, Action::Trade { account: None, instructions });
    }
    world.report();
    world.block();
}

impl Run {
    /// Runs blocks, with `step` between them until it returns false.
    fn beside_blocks(&mut self, mut step: impl FnMut(&mut Versioned) -> bool) {
        (self.blocks, self.elapsed, self.worked, self.allowed) = Default::default();
        loop {
            let took = self.block();
            let share = BLOCK_GAP.saturating_sub(took).max(took / 4);
            self.elapsed += took + share;
            self.allowed += share;
            while self.worked < self.allowed {
                let (has_more, took) = timed(|| step(&mut self.world.venue));
                self.worked += took;
                if !has_more {
                    return;
                }
            }
        }
    }

    fn block(&mut self) -> Duration {
        let took = self.world.busy_block(self.traffic, self.weather);
        self.blocks.push(took);
        took
    }

    /// Converts until the rounds stop shrinking.
    fn prepare(&mut self, conversion: &mut dyn Conversion<Versioned>) {
        let (mut rounds, mut steps) = (vec![], vec![]);
        self.beside_blocks(|venue| {
            let (progress, took) = timed(|| conversion.step(venue));
            steps.push(took);
            if let Progress::NewRound { rows } = progress {
                rounds.push(rows);
            }
            rounds.is_sorted_by(|earlier, later| earlier > later)
        });
        println!(
            "  prepared in {:.2?} with {:.2?} of work, steps {}, {} MB, rounds {rounds:?}",
            self.elapsed,
            self.worked,
            Times(steps),
            resident_megabytes(),
        );
    }

    fn activate(mut self, is_prepared: bool) {
        let mut conversion = self.world.venue.begin_conversion(Version::V6).expect("version 5");
        if is_prepared {
            self.prepare(&mut *conversion);
        }
        // The worst moment is just after prices have moved, and just before they move again.
        self.world.move_prices(self.weather);
        self.block();
        self.world.version = Version::V6;
        self.world.move_prices(self.weather);

        let began = Instant::now();
        let converted = conversion.finish(&mut self.world.venue);
        let old = std::mem::replace(&mut self.world.venue, converted);
        let converting = began.elapsed();
        let first_block = self.block();
        let (mut cut, _) = Changes::begin(self.world.venue.tables(), Part::WHOLE);
        let shell = table::shell(&mut self.world.venue, Rules::tables);
        let pause = began.elapsed();
        drop((old, shell));

        let mut batches = vec![];
        self.beside_blocks(|venue| {
            batches.push(cut.step(venue.tables(), 256));
            !cut.is_finished()
        });
        let (mut hashes, sink) = (RowHashes::default(), &mut io::sink());
        let (stored, hashing) =
            timed(|| batches.into_iter().try_for_each(|it| it.store(&mut hashes, sink)));
        stored.expect("a sink takes anything");
        println!(
            "  {:<10} pause {pause:.1?} (conversion {converting:.1?}, block {first_block:.1?}); \
             first cut {:.2?} and {hashing:.2?} of hashing, blocks meanwhile {}",
            if is_prepared { "prepared" } else { "unprepared" },
            self.elapsed,
            Times(self.blocks),
        );
    }
}
