//! The first seconds of `worst-day`'s late crash, from a file. Reaching them takes minutes, and this takes seconds.
//!
//! No generator runs between its blocks, so a profile shows little but the venue. The file holds for as long as the
//! rules and the stored form stay the same.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::Rules;
use wire::{Command, LedgerId, Message, Version};

use crate::crowd::Population;
use crate::scenarios::{GENTLE_SLIDE, WORST_CRASH, WORST_DAY, reach_late_crash};
use crate::world::World;

const SECONDS: usize = 6;

/// What the venue is given for one block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Input {
    pub millis: u64,
    pub allowance: u32,
    pub inbox: Vec<(LedgerId, Message)>,
    pub commands: Vec<Command>,
}

pub fn save(path: &str, scale: f64, version: Version) -> io::Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    let mut world = reach_late_crash(WORST_DAY, scale, version);
    (version, &world.venue).serialize(&mut file)?;
    world.inputs = Some(vec![]);
    world.phase("late crash", SECONDS, WORST_CRASH, GENTLE_SLIDE);
    world.inputs.expect("they were kept").serialize(&mut file)?;
    file.flush()
}

pub fn run(path: &str) -> io::Result<()> {
    let mut file = BufReader::new(File::open(path)?);
    let nobody = Population { traders: 0, breachers: 0, ..WORST_DAY };
    let mut world = World::new(nobody, 1.0, Version::deserialize_reader(&mut file)?);
    world.venue = BorshDeserialize::deserialize_reader(&mut file)?;
    world.venue.reindex()?;
    world.venue.prepare();
    let inputs = Vec::<Input>::deserialize_reader(&mut file)?;
    let (each_second, mut inputs) = (inputs.len() / SECONDS, inputs.into_iter());
    // The first cut after a load copies every row, and no account remembers its value yet.
    world.cut();
    for (name, seconds) in [("warming up", 1), ("late crash", SECONDS - 1)] {
        world.phase_of(name, seconds, each_second, |it| {
            it.replay(inputs.next().expect("they were counted"))
        });
    }
    world.print_totals();
    Ok(())
}
