//! Executes the venue's blocks from a saved record again, on one thread, and times them.
//!
//! `cargo bench --bench replay -- RECORD`, where `tidewater audit --save RECORD` followed a cluster
//! from its founding. Every block must do exactly what the record says that it did, so this also
//! shows that a change to the venue has changed nothing but its speed.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use audit::{Observation, saved};
use clap::Parser;
use cpu_time::ThreadTime;
use ledger::{CheckedBlock, Cutting, Ledger};
use link::Link;
use venue::Versioned;
use wire::{Effects, Event, LedgerId, Record, Span, Stamp};

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How many blocks have their signatures checked ahead of execution, each on its own thread.
const CHECKED_AHEAD: usize = 8;

/// The state is cut this often, as in a replica.
const CUT_PERIOD: Span = Span::seconds(2);

#[derive(Parser)]
struct Options {
    record: PathBuf,
    /// Seconds of the venue's time to a line
    #[arg(long, default_value_t = 5)]
    every: u64,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

struct Checked {
    number: u64,
    term: u64,
    block: CheckedBlock,
    effects: Effects,
}

/// The blocks of one line of the report.
#[derive(Default)]
struct Stretch {
    times: Vec<Duration>,
    commands: usize,
    trades: usize,
    seizures: usize,
}

impl Stretch {
    fn add(&mut self, took: Duration, effects: &Effects) {
        self.times.push(took);
        self.commands += effects.receipts.len();
        for event in &effects.events {
            self.trades += usize::from(matches!(event, Event::Trade { .. }));
            self.seizures += usize::from(matches!(event, Event::Seizure { .. }));
        }
    }

    fn print(mut self, until: Span, length: Span) {
        self.times.sort();
        let busy: Duration = self.times.iter().sum();
        let at = |share: usize| self.times[(self.times.len() - 1) * share / 100];
        println!(
            "{:>4} s  busy {:>3.0}%  block p99 {:>7.2?} max {:>7.2?}  {:>7} commands {:>7} trades {:>6} seizures",
            Duration::from(until).as_secs(),
            100.0 * busy.div_duration_f64(length.into()),
            at(99),
            at(100),
            self.commands,
            self.trades,
            self.seizures,
        );
    }
}

/// Cuts, whose rows are copied between blocks and thrown away.
#[derive(Default)]
struct Cuts {
    count: u64,
    running: Option<Cutting>,
    copying: Duration,
}

impl Cuts {
    fn after_block(&mut self, age: Span, ledger: &mut Ledger<Versioned>) {
        let start = ThreadTime::now();
        if self.running.is_none() && age.0 / CUT_PERIOD.0 >= self.count {
            self.running = Some(ledger.begin_cut(self.count));
            self.count += 1;
        }
        let piece = self.running.as_mut().map(|cutting| cutting.step(ledger));
        self.running.take_if(|cutting| cutting.is_finished());
        self.copying += start.elapsed();
        drop(piece);
    }
}

/// Hands over the venue's blocks in order, once each, as their checks begin.
fn read(
    mut reader: saved::Reader<BufReader<File>>,
    links: Vec<Link>,
    checks: &SyncSender<JoinHandle<Checked>>,
) -> Result<()> {
    let mut last = 0;
    while let Some(observation) = reader.read()? {
        let Observation::Record { ledger: LedgerId::VENUE, encoded, .. } = observation else {
            continue;
        };
        let Record { number, term, block, effects } = wire::decode(&encoded)?;
        if number > last {
            ensure!(effects.previous == last, "the record lacks the blocks before {number}");
            last = number;
            let links = links.clone();
            let check = move || Checked {
                number,
                term,
                block: CheckedBlock::check(block, &links),
                effects,
            };
            checks.send(thread::spawn(check)).ok().context("execution stopped")?;
        }
    }
    Ok(())
}

fn execute(
    mut ledger: Ledger<Versioned>,
    checks: Receiver<JoinHandle<Checked>>,
    every: Span,
) -> Result<Duration> {
    let (mut stretch, mut busy) = (Stretch::default(), Duration::ZERO);
    let (mut first, mut until) = (None::<Stamp>, every);
    let mut cuts = Cuts::default();
    for check in checks {
        let Checked { number, term, block, effects } = check.join().expect("a check never panics");
        let age = block.stamp.since(*first.get_or_insert(block.stamp));
        if age >= until {
            std::mem::take(&mut stretch).print(until, every);
            until = Span(until.0 + every.0);
        }
        let start = ThreadTime::now();
        let executed = ledger.apply(number, term, &block);
        let took = start.elapsed();
        cuts.after_block(age, &mut ledger);
        ensure!(executed.effects == effects, "block {number} did not do what the record says");
        stretch.add(took, &effects);
        busy += took;
    }
    println!("{} cuts; seconds of copying: {:.2}", cuts.count, cuts.copying.as_secs_f64());
    Ok(busy)
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (deployment, reader) = saved::Reader::open(BufReader::new(File::open(&options.record)?))?;
    let ledger = Ledger::<Versioned>::found(&deployment, LedgerId::VENUE)?;
    let (links, (sender, checks)) = (ledger.links().to_vec(), mpsc::sync_channel(CHECKED_AHEAD));
    let reading = thread::Builder::new().name("check".into());
    let reading = reading.spawn(move || read(reader, links, &sender))?;
    let busy = execute(ledger, checks, Span::seconds(options.every))?;
    reading.join().expect("reading never panics")?;
    println!("every block agreed; seconds of execution: {:.2}", busy.as_secs_f64());
    Ok(())
}
