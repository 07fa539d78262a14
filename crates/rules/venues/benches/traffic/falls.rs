//! A fall of 35% in markets and collateral, at the brief's size: how long fills pause, and who pays.
//!
//! A pause lengthens itself, since prices fall on meanwhile. So here the clock follows the time that
//! blocks take, as on a replica, and no two runs are quite the same.

use std::time::Duration;

use ledger::Rules;
use wire::{Event, FillKind, MICRO, Pause, Usd, Version};

use crate::crowd::Population;
use crate::scenarios::{BRIEF, CALM, CRASH, STEADY};
use crate::world::{Weather, World};

const FALL: f64 = 0.35;
const PRICE_GAP_MS: usize = 200;
/// A busy leader's gap between blocks, and the steps that it gives to background work.
const GAP: Duration = Duration::from_millis(2);
const BUSY_ALLOWANCE: u32 = 2_048;

/// What forced closes have done.
#[derive(Clone, Default)]
pub struct Losses {
    bankruptcies: usize,
    /// On the book, to the fund, and against other holders.
    closed: [Usd; 3],
    sweeps: usize,
}

impl Losses {
    pub fn learn(&mut self, event: &Event) {
        match event {
            Event::Bankruptcy { .. } => self.bankruptcies += 1,
            Event::Paused { pause: Some(Pause::Sweep) } => self.sweeps += 1,
            Event::Fill { fill, .. } if !fill.maker => {
                let kinds = [FillKind::Liquidation, FillKind::Takeover, FillKind::Deleverage];
                if let Some(place) = kinds.iter().position(|it| *it == fill.kind) {
                    self.closed[place] += Usd(fill.notional.0.abs());
                }
            }
            _ => {}
        }
    }

    pub fn print(&self, fund: Usd) {
        let Self { bankruptcies, closed, sweeps } = self;
        let millions = |value: Usd| value.0 as f64 / (MICRO * MICRO) as f64;
        let ([book, taken, deleveraged], fund) = (closed.map(millions), millions(fund));
        println!(
            "{bankruptcies} bankruptcies, {sweeps} sweeps that paused; in $ millions, {book:.1} closed \
             on the book, {taken:.1} taken over, {deleveraged:.1} deleveraged, and the fund has {fund:.2}"
        );
    }
}

/// The same fall in 40 s, in 10 s, in 4 s and at once.
pub fn run(scale: f64, version: Version) {
    let loaded = World::load(Population { has_even_sides: true, ..BRIEF }, scale, version);
    for moves in [200, 50, 20, 1] {
        let mut world = loaded.clone();
        world.venue.prepare();
        world.phase("calm", 2, STEADY, CALM);
        fall(&mut world, moves);
    }
}

fn fall(world: &mut World, moves: usize) {
    let drift = (1.0 - FALL).powf(1.0 / moves as f64) - 1.0;
    let (mut moved, mut clock, mut paused) = (0, Duration::ZERO, Duration::ZERO);
    let mut queued = 0;
    world.current = Default::default();
    while moved < moves || world.venue.has_work() {
        let (now, was_paused) = (clock.as_millis() as usize, world.pause.is_some());
        // What a block of over 10 ms has kept waiting is shed.
        (0..(now - queued).min(10)).for_each(|_| world.queue_traffic(CRASH));
        world.blocks += (now - queued).saturating_sub(1);
        queued = now;
        if now >= moved * PRICE_GAP_MS {
            let drift = if moved < moves { drift } else { 0.0 };
            world.move_prices(Weather { drift, breachers_drift: drift });
            moved += 1;
        }
        world.allowance = BUSY_ALLOWANCE;
        let took = world.block();
        world.current.blocks.0.push(took);
        clock += took.max(GAP);
        if was_paused || world.pause.is_some() {
            paused += took.max(GAP);
        }
    }
    let name = format!("a fall in {moves} moves, paused for {paused:.2?} of {clock:.2?}");
    world.current.print(&name, clock.as_secs().max(1) as usize);
    world.losses.print(world.risk().fund_value);
}
