//! Finds the intact writes in each segment of the log. Whether they belong there is for
//! [`Replay`](crate::replay::Replay) to say.
//!
//! A restart waits for hundreds of megabytes to be read and checked, so several threads share them.

use std::ops::Range;
use std::sync::Arc;
use std::thread;

use borsh::BorshDeserialize;
use host::Folder;

use crate::Result;
use crate::batch::{HEADER_BYTES, Header, Record};
use crate::segment::{Place, Segment};

/// Each holds one segment in memory.
const THREADS_MAX: usize = 4;

pub(crate) struct Scan {
    pub(crate) segment: Arc<Segment>,
    /// From its start, up to the first that does not check out.
    pub(crate) writes: Vec<Write>,
    /// The highest write number on any intact header after those.
    pub(crate) stray_write: Option<u64>,
}

pub(crate) struct Write {
    pub(crate) header: Header,
    /// Where it lies in its segment.
    pub(crate) range: Range<usize>,
    /// Each entry has the place of its payload. It is `None` if they cannot be decoded.
    pub(crate) records: Option<Vec<(Record, Option<Place>)>>,
}

/// The segments with these numbers, in the same order.
pub(crate) fn scan_all(folder: &dyn Folder, numbers: &[u64]) -> Vec<Result<Scan>> {
    let scan_each = |numbers: &[u64]| {
        let mut buffer = vec![];
        Vec::from_iter(numbers.iter().map(|it| scan(Segment::open(folder, *it)?, &mut buffer)))
    };
    thread::scope(|scope| {
        let shares = numbers.chunks(numbers.len().div_ceil(THREADS_MAX).max(1));
        let threads = Vec::from_iter(shares.map(|it| scope.spawn(move || scan_each(it))));
        threads.into_iter().flat_map(|it| it.join().expect("scanning never panics")).collect()
    })
}

fn scan(segment: Segment, bytes: &mut Vec<u8>) -> Result<Scan> {
    bytes.resize(segment.capacity as usize, 0);
    segment.file.read_at(0, bytes)?;
    let (salt, mut offset) = (segment.salt, segment.start as usize);
    let (segment, mut writes) = (Arc::new(segment), vec![]);
    while let Some(header) = Header::parse(salt, &bytes[offset..])
        && let Some(body) = header.body(&bytes[offset..])
    {
        let range = offset..offset + HEADER_BYTES + body.len();
        offset = range.end;
        writes.push(Write { header, records: decode(body, &segment, range.end), range });
    }
    let rest = &bytes[offset..];
    let strays = memchr::memmem::find_iter(rest, &salt)
        .filter_map(|at| Header::parse(salt, &rest[at..]))
        .map(|header| header.mark().writes);
    Ok(Scan { stray_write: strays.max(), segment, writes })
}

/// The records in the body of a write, which ends at `end` in its `segment`.
fn decode(
    mut rest: &[u8],
    segment: &Arc<Segment>,
    end: usize,
) -> Option<Vec<(Record, Option<Place>)>> {
    let mut records = Vec::new();
    while !rest.is_empty() {
        let record = Record::deserialize(&mut rest).ok()?;
        let offset = (end - rest.len()) as u64;
        let place = match record {
            Record::Entry { id, .. } if id.index == u64::MAX => return None,
            Record::Entry { length, .. } => {
                Some(Place::of(rest.split_off(..length as usize)?, segment, offset))
            }
            _ => None,
        };
        records.push((record, place));
    }
    Some(records)
}
