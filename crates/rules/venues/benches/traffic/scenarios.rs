//! Who trades, and what happens to them. `cascade` and `worst_day` follow the drills of those names.

use wire::Version;

use crate::crowd::{Population, Traffic};
use crate::world::{Weather, World};

pub const BRIEF: Population = Population {
    traders: 180_000,
    breachers: 20_000,
    resting_orders: 48_000,
    markets: 64,
    positions_each: 13.34,
    liens_each: 2.0,
    ledger_tenths: [5, 3, 2],
    size_skew: 0.6,
    trader_skew: 1.0,
    orders_per_signature: 1,
    has_even_sides: false,
};

pub const STEADY: Traffic =
    Traffic { orders_per_s: 40e3, order_mix: [48, 38, 10, 4], lien_ops_per_s: 3e3, releases: 0.45 };
pub const CRASH: Traffic = Traffic {
    orders_per_s: 80e3,
    order_mix: [35, 35, 15, 15],
    lien_ops_per_s: 6e3,
    releases: 0.15,
};

pub const CALM: Weather = Weather { drift: 0.0, breachers_drift: 0.0 };
/// 12% in 40 seconds.
pub const SLIDE: Weather = Weather { drift: -0.00064, ..CALM };
/// Enough to put every breacher in breach within a second.
const BREACHING_DRIFT: f64 = -0.0175;

/// Each kind of load in turn, at the size of `cascade`.
pub fn tour(scale: f64, version: Version) {
    let mut world = World::load(BRIEF, scale, version);
    let fivefold = Traffic { orders_per_s: 200e3, lien_ops_per_s: 15e3, ..STEADY };
    world.phase("steady", 20, STEADY, CALM);
    world.phase("fivefold", 5, fivefold, CALM);
    world.charge_funding();
    world.phase("a settlement", 5, STEADY, CALM);
    world.phase("unpaid funding", 5, fivefold, CALM);
    world.reload();
    world.stale_link = true;
    world.phase("a stale link", 5, STEADY, CALM);
    world.stale_link = false;
    world.backlog();
    world.phase("slide", 20, CRASH, SLIDE);
    world.phase("mass breach", 1, CRASH, Weather { breachers_drift: BREACHING_DRIFT, ..SLIDE });
    world.phase("slide, further", 19, CRASH, SLIDE);
    world.print_totals();
}

pub fn cascade(scale: f64, version: Version) {
    let mut world = World::load(BRIEF, scale, version);
    world.phase("calm", 5, STEADY, CALM);
    world.phase("slide", 5, STEADY, SLIDE);
    world.phase("rush", 15, CRASH, SLIDE);
    world.phase("mass breach", 1, CRASH, Weather { breachers_drift: BREACHING_DRIFT, ..SLIDE });
    world.phase("crash", 19, CRASH, SLIDE);
    world.phase("bottom", 5, CRASH, CALM);
    world.phase("after", 10, STEADY, CALM);
    world.print_totals();
}

pub const WORST_DAY: Population = Population {
    traders: 1_000_000,
    breachers: 30_000,
    resting_orders: 187_500,
    markets: 500,
    positions_each: 5.0,
    liens_each: 1.6,
    ledger_tenths: [6, 3, 1],
    size_skew: 0.8,
    trader_skew: 1.1,
    orders_per_signature: 10,
    has_even_sides: false,
};
pub const WORST_CRASH: Traffic =
    Traffic { orders_per_s: 500e3, order_mix: [46, 44, 5, 5], lien_ops_per_s: 15e3, ..CRASH };

/// 12% in 80 seconds.
pub const GENTLE_SLIDE: Weather = Weather { drift: SLIDE.drift / 2.0, ..CALM };
const WORST_STEADY: Traffic = Traffic { orders_per_s: 150e3, order_mix: [50, 46, 3, 1], ..STEADY };

pub fn worst_day(scale: f64, version: Version) {
    whole_day(WORST_DAY, scale, version);
}

/// The same day, with four orders in five from ten accounts.
pub fn ten_makers(scale: f64, version: Version) {
    whole_day(Population { trader_skew: 1.7, ..WORST_DAY }, scale, version);
}

/// Runs `worst-day` up to the last 24 s of its crash.
pub fn reach_late_crash(population: Population, scale: f64, version: Version) -> World {
    let mut world = World::load(population, scale, version);
    let breaching = Weather { breachers_drift: BREACHING_DRIFT, ..GENTLE_SLIDE };
    world.phase("calm", 5, WORST_STEADY, CALM);
    world.phase("slide", 20, WORST_STEADY, GENTLE_SLIDE);
    world.phase("rush", 20, WORST_CRASH, GENTLE_SLIDE);
    world.phase("mass breach", 1, WORST_CRASH, breaching);
    world.phase("early crash", 15, WORST_CRASH, GENTLE_SLIDE);
    world
}

fn whole_day(population: Population, scale: f64, version: Version) {
    let mut world = reach_late_crash(population, scale, version);
    world.phase("late crash", 24, WORST_CRASH, GENTLE_SLIDE);
    world.phase("bottom", 5, WORST_CRASH, CALM);
    world.phase("after", 10, WORST_STEADY, CALM);
    let none = Traffic { orders_per_s: 0.0, lien_ops_per_s: 0.0, ..WORST_STEADY };
    world.phase("prices alone", 10, none, CALM);
    world.print_totals();
}
