//! What is left of records once they pass their bound: the part that a history needs.
//!
//! Orders leave nothing in a summary, so no flood of them pushes a fill out. Summaries go only when
//! they pass a bound of their own. No reader's word drops any, since anyone may claim to be a history.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use host::{Disk, Folder};
use wire::{Block, BlockInfo, Effects, Event, Record, Stamp, decode, encode};

use super::shelf::{self, Blocks, Bookmark, Contents, Draft, Shelf, last_in};
use super::{READ_BYTES, aside, segment};

/// Unless they are given a bound, summaries take one part in this many of their disk. Its free space
/// would not do, since a moment's shortage would delete them for good.
const DISK_ONE_IN: u64 = 10;
/// The file that names the last block which retention has dropped, so that those are not missed.
const EXPIRED: &str = "expired";

/// The only writer of one observer's summaries. Its calls block.
pub struct Summaries {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    bytes_max: Option<u64>,
    /// `None` before the first use, and after a failure.
    shelf: Option<Shelf>,
    /// The last block that had been executed when they were last cut back.
    reached: BlockInfo,
}

/// Where the summaries are to end.
enum End {
    At(u64),
    /// That block's was left out as empty. It must now say how far they reach.
    With(Box<Record>),
}

impl End {
    fn open(self, folder: Arc<dyn Folder>) -> io::Result<Shelf> {
        let last = match self {
            Self::At(last) => return Shelf::open(folder, 0, last),
            Self::With(last) => last,
        };
        let (previous, mut stored) = (last.effects.previous, vec![]);
        segment::put(&mut stored, last.number, &encode(&last));
        let mut shelf = Shelf::open(folder, u64::MAX, previous)?;
        shelf.append(previous, last.number, &stored)?;
        shelf.sync().map(|()| shelf)
    }
}

/// The summaries that are held, and their bound.
#[derive(Clone)]
pub struct Held {
    pub contents: Arc<Contents>,
    pub bytes_max: u64,
    /// Retention has dropped the blocks up to this one.
    pub expired: u64,
}

impl Summaries {
    pub fn new(disk: Arc<dyn Disk>, path: PathBuf, bytes_max: Option<u64>) -> Self {
        Self { disk, path, bytes_max, shelf: None, reached: BlockInfo::default() }
    }

    /// Durably drops those past block `last`, or puts them aside in a `set`.
    /// `reached` is the last block that was executed.
    pub fn cut_back(&mut self, last: u64, reached: BlockInfo, set: Option<u64>) -> io::Result<()> {
        (self.shelf, self.reached) = (None, reached);
        let folder = self.disk.folder(&self.path)?;
        if read_expired(&*folder)?.is_some_and(|it| it > last) {
            write_expired(&*folder, last)?;
        }
        // It needs the first summary that goes.
        let end = end_at(folder.clone(), last, reached)?;
        if let Some(set) = set.filter(|_| last_in(&*folder).is_ok_and(|it| it > Some(last))) {
            aside::keep(&*folder, last, set)?;
        }
        end.open(folder).map(drop)
    }

    /// Notes that other observers' retention has dropped the blocks up to this one.
    pub fn expire(&mut self, through: u64, records: &Contents) -> io::Result<Held> {
        write_expired(&*self.disk.folder(&self.path)?, through)?;
        self.add(records, records.oldest())
    }

    /// Makes a gap of any damage in the file that should have the summary after `block`.
    pub fn examine(&mut self, block: u64, records: &Contents) -> io::Result<Held> {
        self.shelf.as_mut().map_or(Ok(()), |shelf| shelf.examine(block))?;
        self.add(records, records.oldest())
    }

    /// Durably puts `stored` summaries of these `blocks` in a `gap`. Returns all that is then held
    /// before the `records`.
    pub fn insert(
        &mut self,
        (blocks, stored): (Blocks, &[u8]),
        gap: Blocks,
        records: &Contents,
    ) -> io::Result<Held> {
        let folder = self.disk.folder(&self.path)?;
        let draft = Draft::write(&*folder, shelf::FETCHED, blocks, stored)?;
        self.shelf = None;
        let last = records.oldest();
        Shelf::open(folder.clone(), 0, last)?.insert(draft, gap)?;
        // Their source left out empty blocks, so they may end past the oldest record. Cutting them back must not
        // reopen the gap. Nothing tells the time of its last block, so that of the next stands in.
        if blocks.last > last
            && let Some(Record { block: Block { stamp, height, .. }, .. }) =
                first_after(records, last)
        {
            let reached = BlockInfo { number: last, stamp, height, ..self.reached };
            end_at(folder.clone(), last, reached)?.open(folder)?;
        }
        self.add(records, records.oldest())
    }

    /// Durably summarises the oldest of `records`, up to block `through`.
    pub fn add(&mut self, records: &Contents, through: u64) -> io::Result<Held> {
        let (folder, after) = (self.disk.folder(&self.path)?, records.oldest());
        let mut shelf = match self.shelf.take().filter(|shelf| shelf.last() <= after) {
            Some(shelf) => shelf,
            None => end_at(folder.clone(), after, self.reached)?.open(folder.clone())?,
        };
        let bytes_max = self.bytes_max.unwrap_or(folder.disk_bytes()? / DISK_ONE_IN);
        shelf.set_bytes_max(bytes_max);
        let (contents, noted) = (shelf.contents(), read_expired(&*folder)?);
        let start = contents.start_within(bytes_max);
        // 0.5.0 noted nothing, and took its oldest to have expired once half of the room was used.
        let has_expired =
            start > contents.oldest() || noted.is_none() && contents.bytes() > bytes_max / 2;
        let expired = noted.unwrap_or(0).max(if has_expired { start } else { 0 });
        if noted != Some(expired) {
            write_expired(&*folder, expired)?;
        }
        shelf.drop_before(start)?;
        let mut read = Ok(());
        if let Some((last, summaries)) = summarise(records, through, &mut read) {
            shelf.append(after, last, &summaries)?;
            shelf.sync()?;
        }
        // What could be read is kept first, in case the rest never can be.
        read?;
        Ok(Held { contents: self.shelf.insert(shelf).contents().into(), bytes_max, expired })
    }
}

/// Where to open the summaries, so that there are none past block `last`. `reached` is a block whose time is known.
fn end_at(folder: Arc<dyn Folder>, last: u64, reached: BlockInfo) -> io::Result<End> {
    let newest = match last_in(&*folder) {
        // That file stays, in case the error passes, and a new one follows it.
        Err(error) if error.get_ref().is_some_and(|it| it.is::<host::Unreadable>()) => last,
        newest => newest?.unwrap_or(0),
    };
    if newest <= last {
        return Ok(End::At(newest));
    }
    let next = first_after(&Contents::of(folder)?, last.saturating_sub(1));
    let Some(next) =
        next.filter(|it| it.number > last && last == reached.number && it.effects.previous < last)
    else {
        return Ok(End::At(last));
    };
    let (BlockInfo { stamp, height, .. }, previous) = (reached, next.effects.previous);
    let block = Block { version: next.block.version, stamp, height, ..Block::default() };
    let effects = Effects { previous, ..Effects::default() };
    Ok(End::With(Record { number: last, term: Record::SUMMARY_TERM, block, effects }.into()))
}

/// A damaged file is as good as none.
fn read_expired(folder: &dyn Folder) -> io::Result<Option<u64>> {
    let noted = folder.read(EXPIRED)?.and_then(|it| decode::<(u64, u64)>(&it).ok());
    Ok(noted.filter(|(block, inverse)| *block == !inverse).map(|(block, _)| block))
}

fn write_expired(folder: &dyn Folder, block: u64) -> io::Result<()> {
    folder.replace(EXPIRED, &encode(&(block, !block)))
}

/// The stored summaries of the oldest file of `records`, if it ends by block `through`, and the
/// last block that they cover. They stop short at any damage, and at a `read` that fails.
fn summarise(
    records: &Contents,
    through: u64,
    read: &mut io::Result<()>,
) -> Option<(u64, Vec<u8>)> {
    let (mut bookmark, mut stored) = (Bookmark::new(records.oldest()), vec![]);
    let batches = std::iter::from_fn(|| {
        let batch = (bookmark.after < through)
            .then(|| records.read_or_explain(&mut bookmark, READ_BYTES))?;
        batch.map_err(|(_, error)| *read = error.map_or(Ok(()), Err)).ok()
    });
    let mut blocks = batches.flatten().map_while(|bytes| decode(&bytes).ok()).peekable();
    let mut previous = records.oldest();
    while let Some(record) = blocks.next() {
        let summary = summary_of(record, previous);
        // The last is kept even if it is empty, because it says how far the summaries reach.
        if !is_empty(&summary) || blocks.peek().is_none() {
            previous = summary.number;
            segment::put(&mut stored, previous, &encode(&summary));
        }
    }
    (!stored.is_empty()).then_some((previous, stored))
}

pub fn is_empty(Record { block, effects, .. }: &Record) -> bool {
    effects.events.is_empty()
        && block.proofs.is_empty()
        && block.handovers.is_empty()
        && block.commands.is_empty()
}

/// `record` without its commands but what operators did, the proofs that brought no message, and the events that no
/// history keeps. It names block `previous` as the one before it.
pub fn summary_of(mut record: Record, previous: u64) -> Record {
    let Record { block, effects, .. } = &mut record;
    let proofs = std::mem::take(&mut block.proofs);
    for (number, delivery) in (0..).zip(&mut effects.deliveries) {
        block.proofs.extend(proofs.get(delivery.proof as usize).cloned());
        delivery.proof = number;
    }
    let commands =
        std::mem::take(&mut block.commands).into_iter().zip(std::mem::take(&mut effects.receipts));
    (block.commands, effects.receipts) = commands
        .filter(|(signed, receipt)| {
            signed.command.action.operation().is_some() && receipt.outcome.is_ok()
        })
        .unzip();
    (effects.previous, effects.sent, block.attested) = (previous, vec![], vec![]);
    effects.events.retain(Event::is_history);
    record.term = Record::SUMMARY_TERM;
    record
}

/// The stamp of the oldest block in `contents`.
pub fn oldest_stamp(contents: &Contents) -> Option<Stamp> {
    Some(first_after(contents, contents.oldest())?.block.stamp)
}

/// The next record after `block`, unless there is a gap there.
fn first_after(contents: &Contents, block: u64) -> Option<Record> {
    let mut bookmark = Bookmark::new(block);
    let mut batches = std::iter::from_fn(|| contents.read(&mut bookmark, 1).ok());
    decode(&batches.find_map(|batch| batch.into_iter().next())?).ok()
}

#[cfg(test)]
mod tests {
    use fixtures::{Puppet, Solo};
    use wire::{Action, Key, LedgerId, Operation, SecretKey};

    use super::*;

    #[test]
    fn fetched_summaries_that_end_past_the_oldest_record_close_the_gap_before_it() {
        let disk = host::simulated::World::stepped(1).machine("observer").start().disk;
        let stored = |previous, number, term| {
            let block = Block { stamp: Stamp(number), ..Block::default() };
            let (effects, mut stored) = (Effects { previous, ..Effects::default() }, vec![]);
            segment::put(&mut stored, number, &encode(&Record { number, term, block, effects }));
            stored
        };
        let mut records =
            Shelf::open(disk.folder("records".as_ref()).unwrap(), u64::MAX, 10).unwrap();
        records.append(10, 11, &stored(10, 11, 1)).unwrap();

        let mut summaries = Summaries::new(disk, "summaries".into(), Some(1 << 20));
        let fetched = (Blocks { after: 0, last: 15 }, &stored(0, 15, Record::SUMMARY_TERM)[..]);
        let held = summaries.insert(fetched, Blocks { after: 0, last: 10 }, &records.contents());
        let contents = held.unwrap().contents;
        assert_eq!(Vec::from_iter(contents.held().iter().map(|it| (it.after, it.last))), [(0, 10)]);
        let last = first_after(&contents, 0).unwrap();
        assert_eq!((last.number, last.block.stamp), (10, Stamp(11)));
    }

    #[test]
    fn records_that_cannot_be_read_do_not_count_as_summarised_but_damaged_ones_do() {
        for is_unreadable in [true, false] {
            let machine = host::simulated::World::stepped(1).machine("replica");
            let disk = machine.start().disk;
            let folder = disk.folder("records".as_ref()).unwrap();
            let (mut records, mut stored) = (Shelf::open(folder, u64::MAX, 0).unwrap(), vec![]);
            let (block, effects) = Default::default();
            segment::put(&mut stored, 1, &encode(&Record { number: 1, term: 1, block, effects }));
            records.append(0, 1, &stored).unwrap();
            records.sync().unwrap();
            let path = PathBuf::from("records").join(segment::name(0));
            match is_unreadable {
                true => machine.make_unreadable(&path),
                false => {
                    machine.flip_bit(&path, 8 * (segment::MAGIC.len() + stored.len() - 1) as u64)
                }
            }
            let added = Summaries::new(disk, "summaries".into(), None).add(&records.contents(), 1);
            assert_eq!(added.is_err(), is_unreadable);
        }
    }

    #[test]
    fn summaries_that_cannot_be_read_are_kept_and_stop_no_others() {
        let machine = host::simulated::World::stepped(1).machine("replica");
        let disk = machine.start().disk;
        let folder = disk.folder("summaries".as_ref()).unwrap();
        let append = |shelf: &mut Shelf, number| {
            let (block, effects, mut stored) = Default::default();
            segment::put(&mut stored, number, &encode(&Record { number, term: 1, block, effects }));
            shelf.append(number - 1, number, &stored).unwrap();
        };
        let mut shelf = Shelf::open(folder, 0, 0).unwrap();
        (1..=2).for_each(|number| append(&mut shelf, number));
        let newest = PathBuf::from("summaries").join(segment::name(1));
        machine.make_unreadable(&newest);

        let mut records = Shelf::open(disk.folder("records".as_ref()).unwrap(), 0, 2).unwrap();
        append(&mut records, 3);
        let added = Summaries::new(disk, "summaries".into(), None).add(&records.contents(), 3);
        let held = added.unwrap().contents;
        let served = || [0, 1, 2].map(|after| first_after(&held, after).map(|it| it.number));
        assert_eq!(served(), [Some(1), None, Some(3)]);
        machine.make_readable(&newest);
        assert_eq!(served(), [1, 2, 3].map(Some));
    }

    #[test]
    fn a_summary_keeps_the_marks() {
        let prices = |markets| Event::Prices { markets, assets: vec![] };
        let mark = wire::MarketPrice { market: wire::MarketId(0), price: wire::Price(1) };
        let effects =
            Effects { events: vec![prices(vec![]), prices(vec![mark])], ..Effects::default() };
        let summary =
            summary_of(Record { number: 1, term: 1, block: Block::default(), effects }, 0);
        assert_eq!(summary.effects.events, [prices(vec![mark])]);
    }

    #[test]
    fn a_summary_keeps_the_commands_that_operators_ran_and_no_others() {
        let mut ledger = Solo::<Puppet>::found(&fixtures::deployment(1), LedgerId(1));
        let suspend = |peer| Operation::SuspendLink { peer: LedgerId(peer) };
        let approve = Action::ApproveAgent { agent: Key::FUND, life: None };
        let traders = ledger.sign(&SecretKey::from_phrase("trader"), approve);
        let [refused, ran] = [9, 0].map(|peer| ledger.sign_operation(suspend(peer)));
        let block = ledger.block(vec![], vec![traders, refused, ran.clone()]);
        let effects = ledger.commit_block(block.clone());
        let summary = summary_of(Record { number: 1, term: 1, block, effects }, 0);
        assert_eq!((summary.block.commands, summary.effects.receipts.len()), (vec![ran], 1));
    }
}
