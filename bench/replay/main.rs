//! Executes the venue's blocks from a saved record again, on one thread, and times them.
//!
//! `cargo bench --bench replay -- RECORD`, where `tidewater audit --save RECORD` followed a cluster
//! from its founding. Every block must do exactly what the record says that it did, so this also
//! shows that a change to the venue has changed nothing but its speed.
//!
//! A record made with `--strip` has no effects to compare. It is far smaller and outlives changes to
//! events, and two builds did the same with it if they print the same digest.
//!
//! As in a replica, other threads decode the blocks and take what execution produces.

mod record;
mod report;

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use cpu_time::ThreadTime;
use ledger::{CheckedBlock, Cutting, Ledger, Piece};
use link::Link;
use venues::Versioned;
use wire::{Effects, LedgerId, Span, Stamp, Verified};

use crate::record::{Entries, Entry};
use crate::report::Stretch;

/// As in the product.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// How many blocks may wait before execution, and after it.
const QUEUED_MAX: usize = 16;

/// The state is cut this often, as in a replica.
const CUT_PERIOD: Span = Span::seconds(2);
/// How many steps a cut takes after each block.
const CUT_STEPS: usize = 4;

#[derive(Parser)]
struct Options {
    record: PathBuf,
    /// Seconds of the venue's time to a line
    #[arg(long, default_value_t = 5)]
    every: u64,
    /// Leave the first seconds, in which a drill loads its traders, out of the totals
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// Only copy the venue's blocks, without their effects, to this new file
    #[arg(long)]
    strip: Option<PathBuf>,
    /// Passed by Cargo
    #[arg(long, hide = true)]
    bench: bool,
}

struct Checked {
    number: u64,
    term: u64,
    block: CheckedBlock,
    recorded: Option<Effects>,
}

struct Executed {
    checked: Checked,
    effects: Effects,
    took: Duration,
    /// The rows that a cut copied after the block, which are thrown away.
    _pieces: Vec<Piece>,
    copying: Duration,
}

#[derive(Default)]
struct Cuts {
    period: Option<u64>,
    chain: ledger::Chain,
    running: Option<Cutting>,
}

impl Cuts {
    fn after_block(&mut self, ledger: &mut Ledger<Versioned>) -> Vec<Piece> {
        let period = Some(ledger.last().stamp.0 / CUT_PERIOD.0);
        if self.running.is_none() && period > self.period {
            self.running = Some(ledger.begin_cut(&mut self.chain));
            self.period = period;
        }
        let step = || {
            let piece = self.running.as_mut()?.step(ledger);
            self.running.take_if(|cutting| cutting.is_finished());
            Some(piece)
        };
        std::iter::from_fn(step).take(CUT_STEPS).collect()
    }
}

/// Commands' signatures are not checked again, which would take ten times as long as executing them.
fn read(mut entries: Entries, links: &[Link], to: SyncSender<Checked>) -> Result<()> {
    while let Some(Entry { number, term, mut block, effects }) = entries.read()? {
        let signed = std::mem::take(&mut block.commands).into_iter();
        let commands = signed.map(|signed| Ok(Verified::checked_before(signed))).collect();
        let block = CheckedBlock { commands, ..CheckedBlock::check(block, links) };
        if to.send(Checked { number, term, block, recorded: effects }).is_err() {
            break;
        }
    }
    Ok(())
}

fn execute(mut ledger: Ledger<Versioned>, blocks: Receiver<Checked>, to: SyncSender<Executed>) {
    let mut cuts = Cuts::default();
    for checked in blocks {
        let start = ThreadTime::now();
        let effects = ledger.apply(checked.number, checked.term, &checked.block).effects;
        let took = start.elapsed();
        let _pieces = cuts.after_block(&mut ledger);
        let copying = start.elapsed() - took;
        if to.send(Executed { checked, effects, took, _pieces, copying }).is_err() {
            break;
        }
    }
}

/// Checks and reports each block, and returns the last line of the report.
fn report(blocks: Receiver<Executed>, options: &Options) -> Result<String> {
    let (every, from) = (Span::seconds(options.every), Span::seconds(options.from));
    let (mut first, mut until, mut stretch) = (None::<Stamp>, every, Stretch::default());
    let (mut digest, mut busy, mut all_copying) = (0_u128, Duration::ZERO, Duration::ZERO);
    for Executed { checked, effects, took, copying, .. } in blocks {
        let Checked { number, block, recorded, .. } = checked;
        ensure!(
            recorded.is_none_or(|recorded| recorded == effects),
            "block {number} did not do what the record says"
        );
        digest = digest.wrapping_add(twox_hash::XxHash3_128::oneshot(&wire::encode(&effects)));
        let age = block.stamp.since(*first.get_or_insert(block.stamp));
        if age >= until {
            std::mem::take(&mut stretch).print(until, every);
            until = Span(until.0 + every.0);
        }
        stretch.add(took, &effects);
        if age >= from {
            (busy, all_copying) = (busy + took, all_copying + copying);
        }
    }
    Ok(format!("digest {digest:032x}; executing {busy:.2?}; copying rows {all_copying:.2?}"))
}

fn main() -> Result<()> {
    let options = Options::parse();
    let (deployment, entries) = Entries::open(&options.record)?;
    if let Some(path) = &options.strip {
        return entries.strip(&deployment, path);
    }
    let ledger = Ledger::<Versioned>::found(&deployment, LedgerId::VENUE)?;
    let links = ledger.links().to_vec();
    let (to_execute, checked) = mpsc::sync_channel(QUEUED_MAX);
    let (to_report, executed) = mpsc::sync_channel(QUEUED_MAX);
    let named = |name: &str| thread::Builder::new().name(name.into());
    let reading = named("read").spawn(move || read(entries, &links, to_execute))?;
    let executing = named("execute").spawn(move || execute(ledger, checked, to_report))?;
    let totals = report(executed, &options)?;
    reading.join().expect("reading never panics")?;
    executing.join().expect("execution never panics");
    println!("{totals}");
    Ok(())
}
