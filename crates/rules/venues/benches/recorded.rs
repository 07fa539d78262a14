//! Executes the records of a real cluster again, with cold caches, and checks their effects.
//!
//! `save DEPLOYMENT RECORDS LEDGER FROM_BLOCK TO_BLOCK FILE`, and then `run FILE [CSV]`.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{BufReader, BufWriter, Write};
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use cpu_time::ThreadTime;
use ledger::{CheckedBlock, Ledger, Rules};
use wire::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn records(folder: &str) -> impl Iterator<Item = Record> + use<> {
    let mut files = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    files.retain(|it| it.extension().is_some_and(|it| it == "records"));
    files.sort();
    files.into_iter().flat_map(|path| {
        let (bytes, mut at) = (fs::read(path).unwrap(), 8);
        std::iter::from_fn(move || {
            let length = u32::from_le_bytes(bytes.get(at + 8..at + 12)?.try_into().unwrap());
            let stored = bytes.get(at + 16..at + 16 + length as usize)?;
            at += 16 + length as usize;
            Some(decode(&lz4_flex::block::decompress_size_prepended(stored).unwrap()).unwrap())
        })
    })
}

fn check<R: Rules>(mut block: Block, ledger: &[link::Link]) -> CheckedBlock {
    let commands = std::mem::take(&mut block.commands);
    block.attested.clear();
    let commands = commands.into_iter().map(|it| Ok(Verified::checked_before(it))).collect();
    CheckedBlock { commands, ..CheckedBlock::check(block, ledger) }
}

fn digest(effects: &Effects) -> u64 {
    u64::from_le_bytes(*table::hash_of(&encode(effects)).first_chunk().unwrap())
}

fn save<R: Rules>(it: &[String], id: LedgerId) {
    let deployment = Deployment::from_toml(&fs::read_to_string(&it[1]).unwrap()).unwrap();
    let (from, to): (u64, u64) = (it[4].parse().unwrap(), it[5].parse().unwrap());
    let mut ledger = Ledger::<R>::found(&deployment, id).unwrap();
    let mut file = BufWriter::new(File::create(&it[6]).unwrap());
    id.serialize(&mut file).unwrap();
    let mut kept = vec![];
    for Record { number, term, block, effects } in records(&it[2]).take_while(|it| it.number < to) {
        if number < from {
            let done = ledger.apply(number, term, &check::<R>(block, ledger.links()));
            assert!(done.effects == effects, "block {number} differs");
        } else {
            kept.push((number, term, encode(&block), digest(&effects)));
        }
    }
    ledger.save(&mut file).unwrap();
    kept.serialize(&mut file).unwrap();
}

#[inline(never)]
fn evict(junk: &[u64]) {
    black_box(junk.iter().step_by(8).fold(0u64, |sum, it| sum.wrapping_add(*it)));
}

fn run<R: Rules>(mut file: BufReader<File>, csv: Option<&String>) {
    let mut ledger = Ledger::<R>::load(&mut file).unwrap();
    ledger.prepare();
    let blocks = Vec::<(u64, u64, Vec<u8>, u64)>::deserialize_reader(&mut file).unwrap();
    let (links, warming) = (ledger.links().to_vec(), blocks.len() / 10);
    let (checked, to_run) = sync_channel(4);
    let (executed, to_drop) = sync_channel::<(CheckedBlock, Effects, u64)>(64);
    std::thread::spawn(move || {
        for (number, term, bytes, sum) in blocks {
            checked.send((number, term, check::<R>(decode(&bytes).unwrap(), &links), sum)).unwrap();
        }
    });
    let differing =
        std::thread::spawn(move || to_drop.iter().filter(|it| digest(&it.1) != it.2).count());
    let junk = vec![1u64; if std::env::var("WARM").is_ok() { 0 } else { 3 << 17 }];
    let executing = std::thread::Builder::new().name("execute".into()).spawn(move || {
        let (mut rows, mut times, mut commands) = (String::new(), vec![], 0);
        for (place, (number, term, block, sum)) in to_run.iter().enumerate() {
            evict(&junk);
            let start = ThreadTime::now();
            let ledger::Executed { effects, work, .. } = ledger.apply(number, term, &block);
            let took = start.elapsed();
            if place >= warming {
                let count =
                    |is: fn(&Event) -> bool| effects.events.iter().filter(|it| is(it)).count();
                rows += &format!(
                    "{number},{},{},{},{},{},{},{},{},{},{},{},{}\n",
                    block.stamp.0,
                    took.as_micros(),
                    work.commands,
                    work.messages,
                    work.background,
                    work.matching,
                    block.allowance,
                    count(|it| matches!(it, Event::Prices { .. })),
                    count(|it| matches!(it, Event::Breach { .. })),
                    count(|it| matches!(it, Event::Seizure { .. })),
                    count(|it| matches!(it, Event::Trade { .. })),
                    effects.events.len(),
                );
                times.push(took);
                commands += work.commands;
            }
            executed.send((block, effects, sum)).unwrap();
        }
        std::mem::forget(ledger);
        (rows, times, commands)
    });
    let (rows, mut times, commands) = executing.unwrap().join().unwrap();
    times.sort();
    let (all, at) =
        (times.iter().sum::<Duration>(), |it: usize| times[(times.len() - 1) * it / 1000]);
    println!(
        "{} blocks, {all:.3?}, {:.3} µs a command, p50 {:.2?} p99 {:.2?} p99.9 {:.2?} max {:.2?}, {} differ",
        times.len(),
        all.as_secs_f64() * 1e6 / f64::from(commands),
        at(500),
        at(990),
        at(999),
        at(1000),
        differing.join().unwrap()
    );
    csv.inspect(|it| File::create(it).unwrap().write_all(rows.as_bytes()).unwrap());
}

fn main() {
    let it = Vec::from_iter(std::env::args().skip(1).filter(|it| it != "--bench"));
    match it[0].as_str() {
        "list" => {
            let mut last = 0;
            for it in records(&it[1]) {
                if it.block.stamp.0 / 1_000_000
                    != std::mem::replace(&mut last, it.block.stamp.0 / 1_000_000)
                {
                    println!("{last} {} {}", it.number, it.block.commands.len());
                }
            }
        }
        "save" => match LedgerId(it[3].parse().unwrap()) {
            LedgerId::VENUE => save::<tidewater_venues::Versioned>(&it, LedgerId::VENUE),
            id => save::<collateral::Collateral>(&it, id),
        },
        _ => {
            let mut file = BufReader::new(File::open(&it[1]).unwrap());
            match LedgerId::deserialize_reader(&mut file).unwrap() {
                LedgerId::VENUE => run::<tidewater_venues::Versioned>(file, it.get(2)),
                _ => run::<collateral::Collateral>(file, it.get(2)),
            }
        }
    }
}
