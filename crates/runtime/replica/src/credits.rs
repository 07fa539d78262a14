//! Shows a new credit as soon as the leader has executed it, even on a follower that is behind.
//!
//! A follower that has feeds tells its leader which committed blocks it has yet to execute. For each
//! account that gained a claim in those, the leader sends the account's updates up to that block, and the
//! follower passes them on. So a feed stays in order, and the leader's work does not grow with the readers.
//! Any of these notes may be lost, since the follower's own execution gives the same updates.
//! See journal/early-credits.md.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;

use consensus::Seat;
use foldhash::HashMap;
use tokio::sync::mpsc::UnboundedReceiver;
use wire::{BlockInfo, ClaimChange, Effects, Event, KEYS, Key, ReplicaId, Topic, Version};

use crate::node::Node;
use crate::peers::{EarlyUpdates, Note};

/// About half a second of a busy venue. Feeds leave a follower that is further behind.
const BLOCKS_KEPT: usize = 192;
/// A follower that is behind by fewer blocks would have caught up before a note reached it.
const BEHIND_MIN: u64 = 2;
/// Nor does it ask until a committed block has waited this many microseconds. Most wait less.
const WAIT_MIN: u64 = 5_000;
/// This keeps a note to about 50 KB, since heartbeats wait behind it. The busiest accounts are left out.
const EVENTS_MAX: usize = 512;

pub enum News {
    Committed(u64),
    Executed(BlockInfo, Arc<Effects>),
    Waiting { from: Seat, executed: BlockInfo, committed: u64 },
    Early { from: Seat, accounts: Vec<EarlyUpdates> },
}

/// Asks as a follower and answers as a leader. The leader's answers go to `feed`.
pub async fn run(
    node: Arc<Node>,
    mut news: UnboundedReceiver<News>,
    feed: impl Fn(Vec<EarlyUpdates>),
) {
    let (mut credits, mut arrived) = (Credits::default(), vec![]);
    // The committed blocks that wait for execution here, and since when.
    let mut waiting = VecDeque::new();
    while news.recv_many(&mut arrived, BLOCKS_KEPT).await > 0 {
        let (now, mut newly_committed) = (node.now(), None);
        for news in arrived.drain(..) {
            match news {
                News::Committed(block) => {
                    waiting.push_back((block, now));
                    newly_committed = Some(block);
                }
                News::Executed(at, effects) => {
                    while waiting.pop_front().is_some_and(|(block, _)| block != at.number) {}
                    credits.executed(at, effects);
                }
                News::Waiting { from, executed, committed } => {
                    credits.followers[usize::from(from)].waits = Some((executed, committed));
                }
                News::Early { from, accounts } => {
                    let committed = waiting.back().map_or(0, |(block, _)| *block);
                    let mut updates = accounts.iter().flat_map(|it| &it.updates);
                    if node.leader() == Some(ReplicaId(from))
                        && updates.all(|(at, _)| at.number <= committed)
                    {
                        feed(accounts);
                    }
                }
            }
        }
        if node.require_sound().is_err() {
            credits = Credits::default();
        }
        if let Some((newest, committed)) = credits.blocks.back().zip(newly_committed)
            && waiting.front().is_some_and(|(_, since)| now - since >= WAIT_MIN)
        {
            ask(&node, newest.at, committed);
        }
        for seat in 0..KEYS {
            if let Some(updates) = credits.answer(seat) {
                Note::Early(updates).send(&node, seat as Seat);
            }
        }
    }
}

fn ask(node: &Node, executed: BlockInfo, committed: u64) {
    if (BEHIND_MIN..BLOCKS_KEPT as u64).contains(&committed.saturating_sub(executed.number))
        && node.metrics.feeds.get() > 0
        && node.runs(Version::V4)
        && let Some(leader) = node.leader().filter(|leader| *leader != node.config.replica)
    {
        Note::Waiting { executed, committed }.send(node, leader.0);
    }
}

#[derive(Default)]
struct Credits {
    /// The newest that were executed here, with no gap.
    blocks: VecDeque<Block>,
    followers: [Follower; KEYS],
}

struct Block {
    at: BlockInfo,
    effects: Arc<Effects>,
    index: OnceCell<Index>,
}

#[derive(Default)]
struct Index {
    /// The account of each event that has one, and the event's place.
    events: Vec<(Key, usize)>,
    credited: Vec<Key>,
}

#[derive(Default)]
struct Follower {
    /// The last block that it has executed, and the last that it knows to be committed.
    waits: Option<(BlockInfo, u64)>,
    /// It has been sent the credits up to this block.
    answered: u64,
    /// How far it has been sent each account's updates.
    sent: HashMap<Key, u64>,
}

impl Block {
    fn index(&self) -> &Index {
        self.index.get_or_init(|| {
            let mut index = Index::default();
            for (place, event) in self.effects.events.iter().enumerate() {
                let Some(Topic::Account { account }) = event.topics().next() else { continue };
                index.events.push((account, place));
                if let Event::Claim { change: ClaimChange::Locked, .. } = event {
                    index.credited.push(account);
                }
            }
            index
        })
    }
}

impl Credits {
    fn executed(&mut self, at: BlockInfo, effects: Arc<Effects>) {
        let follows = |last: &Block| (last.at.number, last.at.term) == (effects.previous, at.term);
        if !self.blocks.back().is_some_and(follows) {
            *self = Self::default();
        }
        if self.blocks.len() == BLOCKS_KEPT {
            self.blocks.pop_front();
        }
        self.blocks.push_back(Block { at, effects, index: OnceCell::new() });
    }

    /// The credits that the follower in `seat` waits for and has not been sent, if there are any.
    fn answer(&mut self, seat: usize) -> Option<Vec<EarlyUpdates>> {
        let follower = &mut self.followers[seat];
        let (executed, committed) = follower.waits?;
        let through = self.blocks.back()?.at.number.min(committed);
        let is_due =
            through > follower.answered && through.saturating_sub(executed.number) >= BEHIND_MIN;
        is_due.then_some(())?;
        let place_after = |number| self.blocks.partition_point(|it| it.at.number <= number);
        let first = place_after(executed.number);
        (self.blocks.get(first.checked_sub(1)?)?.at == executed).then_some(())?;
        let lacking = self.blocks.range(first..place_after(through));

        let answered = std::mem::replace(&mut follower.answered, through);
        follower.sent.retain(|_, block| *block > executed.number);
        let mut runs = HashMap::<Key, Run>::default();
        for block in lacking.clone().filter(|it| it.at.number > answered) {
            for account in &block.index().credited {
                let after = follower.sent.get(account).copied().unwrap_or(executed.number);
                runs.insert(*account, Run { after, through: block.at.number, events: vec![] });
            }
        }
        (!runs.is_empty()).then_some(())?;
        for block in lacking {
            for (account, place) in &block.index().events {
                if let Some(run) = runs.get_mut(account)
                    && (run.after + 1..=run.through).contains(&block.at.number)
                {
                    run.events.push((&block.at, &block.effects.events[*place]));
                }
            }
        }

        let (mut runs, mut room) = (Vec::from_iter(runs), EVENTS_MAX);
        runs.sort_unstable_by_key(|(account, run)| (run.events.len(), *account));
        let updates = Vec::from_iter(runs.into_iter().map_while(|(account, run)| {
            room = room.checked_sub(run.events.len())?;
            follower.sent.insert(account, run.through);
            Some(run.of(account))
        }));
        (!updates.is_empty()).then_some(updates)
    }
}

/// One account's events in the blocks `after` one and `through` another.
struct Run<'a> {
    after: u64,
    through: u64,
    events: Vec<(&'a BlockInfo, &'a Event)>,
}

impl Run<'_> {
    fn of(self, account: Key) -> EarlyUpdates {
        let updates = (self.events.chunk_by(|a, b| a.0.number == b.0.number))
            .map(|events| (*events[0].0, events.iter().map(|it| it.1.clone()).collect()));
        EarlyUpdates { account, after: self.after, updates: updates.collect() }
    }
}

#[cfg(test)]
mod tests {
    use wire::{Amount, AssetId, Claim, Height, LedgerId, LienId, Stage, Stamp, Usd};

    use super::*;

    const ANN: Key = Key([1; 32]);
    const BOB: Key = Key([2; 32]);

    fn at(number: u64) -> BlockInfo {
        BlockInfo { number, ..BlockInfo::default() }
    }

    fn other(account: Key) -> Event {
        Event::Breach { account, figures: None }
    }

    fn credit(account: Key) -> Event {
        let (lien, asset) = (LienId { ledger: LedgerId(1), serial: 0 }, AssetId(0));
        let (amount, expiry, stage) = (Amount(1), Height(0), Stage::Backing);
        let claim = Claim { lien, asset, amount, expiry, stage, credit: Usd(1) };
        Event::Claim { account, claim, change: ClaimChange::Locked, amount }
    }

    /// A replica that has executed an empty block 1, and then these.
    fn after(blocks: Vec<Vec<Event>>) -> Credits {
        let mut credits = Credits::default();
        for (previous, events) in (0..).zip([vec![]].into_iter().chain(blocks)) {
            let effects = Effects { previous, events, ..Effects::default() };
            credits.executed(at(previous + 1), Arc::new(effects));
        }
        credits
    }

    /// Each account in the answer, the block that its updates follow, and their blocks.
    fn ask(
        credits: &mut Credits,
        executed: BlockInfo,
        committed: u64,
    ) -> Vec<(Key, u64, Vec<u64>)> {
        credits.followers[0].waits = Some((executed, committed));
        let blocks = |it: &EarlyUpdates| it.updates.iter().map(|(at, _)| at.number).collect();
        credits.answer(0).iter().flatten().map(|it| (it.account, it.after, blocks(it))).collect()
    }

    #[test]
    fn a_follower_is_sent_each_update_once_and_only_those_up_to_a_credit_that_it_waits_for() {
        let mut credits = after(vec![
            vec![other(ANN), other(BOB)],
            vec![credit(ANN)],
            vec![other(ANN)],
            vec![credit(ANN)],
        ]);
        assert_eq!(ask(&mut credits, at(1), 4), [(ANN, 1, vec![2, 3])]);
        assert_eq!(ask(&mut credits, at(1), 4), []);
        assert_eq!(ask(&mut credits, at(2), 5), [(ANN, 3, vec![4, 5])]);
    }

    #[test]
    fn a_follower_of_another_history_is_sent_nothing() {
        let mut credits = after(vec![vec![credit(ANN)]; 3]);
        assert_eq!(ask(&mut credits, BlockInfo { stamp: Stamp(7), ..at(1) }, 4), []);
        assert_eq!(ask(&mut credits, at(0), 4), []);
    }

    #[test]
    fn an_account_with_too_many_events_keeps_out_no_other() {
        let mut credits = after(vec![vec![other(ANN); EVENTS_MAX], vec![credit(ANN), credit(BOB)]]);
        assert_eq!(ask(&mut credits, at(1), 3), [(BOB, 1, vec![3])]);
    }
}
