//! What a quiet trader waits for during a flood, and what each block does meanwhile.

use std::ops::Range;
use std::time::Duration;

use client::Connection;
use fixtures::key;
use ledger::{CheckedBlock, Ledger, Work};
use replica::limits::BLOCK_STEPS_MAX;
use tokio::time::{Instant, sleep};
use venue::{MAKERS_ASSURED, MAKERS_MAX};
use venues::Versioned;
use wire::stream::{Request, Response};
use wire::*;

use crate::rig::{ASSET, Rig, STEP, VENUE, millis, quiet_trader};
use crate::{CANCEL_ALL, LOW_BID, trade};

/// Messages, background work, cancels and orders. Commands count with the resting orders that they met.
type Steps = [u32; 4];

#[derive(Default)]
pub struct Watched {
    /// The longest that an order, a cancel or a price waited for its receipt.
    wait: Duration,
    /// Each block, with how long after the start it was cut.
    blocks: Vec<(Duration, Steps)>,
    events: Vec<Event>,
}

/// For that many milliseconds a quiet trader places orders and cancels them, and the reporter reports.
/// Each waits for one receipt at a time, on a connection of its own.
pub async fn watch(rig: &Rig, span: u64) -> Watched {
    let (began, until) = (rig.venue.now().await.unwrap(), Instant::now() + millis(span));
    let longest_wait = async |signer: SecretKey, action: Action| {
        let (connection, mut longest) = (rig.connect().await, Duration::ZERO);
        while Instant::now() < until {
            longest = longest.max(wait_for(rig, &connection, &signer, action.clone()).await);
            sleep(millis(3)).await;
        }
        longest
    };
    let assets = vec![AssetPrice { asset: ASSET, price: Price::whole(1) }];
    let (order, cancel, price) = tokio::join!(
        longest_wait(quiet_trader(), trade(1, LOW_BID)),
        longest_wait(quiet_trader(), trade(1, CANCEL_ALL)),
        longest_wait(key("reporter", VENUE, 0), Action::Report { markets: vec![], assets }),
    );
    let mut watched = Watched { wait: order.max(cancel).max(price), ..Watched::default() };
    watched.replay(rig, began..began.after(Span::millis(span))).await;
    watched
}

pub async fn wait_for(rig: &Rig, on: &Connection, signer: &SecretKey, action: Action) -> Duration {
    let request = Request::Submit(rig.venue.sign(signer, action).await.unwrap());
    let (sent, answer) = (Instant::now(), on.call(&request).await);
    let has_run = matches!(answer, Some(Response::Receipt(Receipt { outcome: Ok(_), .. })));
    assert!(has_run, "{answer:?}");
    sent.elapsed()
}

impl Watched {
    /// Records do not say what work a block did, so the blocks are run again.
    async fn replay(&mut self, rig: &Rig, stamps: Range<Stamp>) {
        let mut ledger = Ledger::<Versioned>::found(&rig.deployment, VENUE).unwrap();
        let mut records = rig.venue.records(0);
        while let Record { number, term, block, effects } = records.next().await.unwrap()
            && block.stamp < stamps.end
        {
            let checked = CheckedBlock::check(block.clone(), ledger.links());
            let work = ledger.apply(number, term, &checked).work;
            require_bounded(&block, &work, &effects.events);
            if block.stamp >= stamps.start {
                let after = Duration::from_micros(block.stamp.since(stamps.start).0);
                self.blocks.push((after, steps_of(&block, &effects.receipts, &work)));
                self.events.extend(effects.events);
            }
        }
    }

    fn within(&self, window: Range<u64>) -> impl Iterator<Item = Steps> {
        let window = millis(window.start)..millis(window.end);
        self.blocks.iter().filter(move |(after, _)| window.contains(after)).map(|(_, it)| *it)
    }

    /// Requires that no block in the `window` of milliseconds took more than `most` of them.
    #[track_caller]
    pub fn require_blocks(&self, window: Range<u64>, most: u64) {
        self.require_blocks_within(window, millis(most));
    }

    /// The same for 6 ms and a last proof, which is taken whole.
    #[track_caller]
    pub fn require_blocks_with_a_proof(&self, window: Range<u64>) {
        self.require_blocks_within(window, millis(6) + STEP * RUN_MESSAGES_MIN as u32);
    }

    #[track_caller]
    fn require_blocks_within(&self, window: Range<u64>, most: Duration) {
        let longest = STEP * self.within(window).map(|it| it.iter().sum()).max().unwrap();
        assert!(longest <= most, "a block took {longest:?}");
    }

    #[track_caller]
    pub fn require_waits(&self, most: u64) {
        assert!(self.wait <= millis(most), "a quiet sender waited {:?}", self.wait);
    }

    /// Requires each kind of [`Steps`] to have had at least its percentage of every 200 ms in `window`.
    #[track_caller]
    pub fn require_shares(&self, window: Range<u64>, least: Steps) {
        for start in window.step_by(200) {
            let shares = self.shares_from(start);
            let is_fair = shares.iter().zip(least).all(|(share, least)| *share >= least);
            assert!(is_fair, "the shares from {start} ms were {shares:?}");
        }
    }

    /// Each kind's percentage of the 200 ms from `start`.
    pub fn shares_from(&self, start: u64) -> Steps {
        std::array::from_fn(|kind| self.share_from(start, |it| it[kind]))
    }

    /// The percentage of those 200 ms that these `steps` of each block took, rounded down.
    pub fn share_from(&self, start: u64, steps: impl Fn(Steps) -> u32) -> u32 {
        (STEP * self.within(start..start + 200).map(steps).sum::<u32>()).as_millis() as u32 / 2
    }

    pub fn count(&self, is_wanted: impl Fn(&Event) -> bool) -> usize {
        self.events.iter().filter(|event| is_wanted(event)).count()
    }
}

/// The table of "Work in a block" in `docs/limits.md`.
fn require_bounded(block: &Block, work: &Work, events: &[Event]) {
    let runs = block.proofs.iter().map(|it| it.run.messages.len());
    let last_item = runs.max().unwrap_or(0).max(INSTRUCTIONS_MAX);
    let cut = work.commands + work.messages + block.allowance;
    assert!(cut as usize <= BLOCK_STEPS_MAX + last_item, "{work:?}");
    assert!(work.matching <= MAKERS_ASSURED * work.commands + 4 * MAKERS_MAX, "{work:?}");
    // Each of the fifteen kinds of background work gets a step, and a stop may meet ten makers.
    let mut background = block.allowance + 15 + MAKERS_ASSURED;
    if let breaches @ 1.. = events.iter().filter(|it| matches!(it, Event::Breach { .. })).count() {
        background += 576 + breaches as u32 + 4_096;
    } else if events.iter().any(|it| matches!(it, Event::Funding { .. })) {
        // A payment starts a search too. One that finds no breach takes only this much of its 576.
        background += 64;
    }
    assert!(work.background <= background, "{work:?} on an allowance of {}", block.allowance);
}

fn steps_of(block: &Block, receipts: &[Receipt], work: &Work) -> Steps {
    let commands = block.commands.iter().map(|it| &it.command).zip(receipts);
    let cancels =
        commands.filter(|(it, receipt)| it.action.reduces_risk() && receipt.outcome.is_ok());
    let cancels = cancels.map(|(command, _)| {
        let met = work.matching_by.iter().find(|(_, request, _)| *request == command.request);
        command.action.steps() as u32 + met.map_or(0, |(_, _, steps)| *steps)
    });
    let cancels = cancels.sum();
    [work.messages, work.background, cancels, work.commands + work.matching - cancels]
}
