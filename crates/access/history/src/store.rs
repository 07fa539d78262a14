//! Finds entries wherever they are: in the live file, or in a segment.

use std::ops::Deref;
use std::sync::Arc;

use foldhash::HashMap;
use rusqlite::Connection;

use crate::Error;
use crate::entry::Subject;
use crate::extent::Extent;
use crate::row::Row;
use crate::segments::absent::Absences;
use crate::segments::file::scan;
use crate::segments::item::{Item, Place, Section, digest_of, owner};
use crate::segments::{Segment, Segments};

/// Segments are not sorted by id, so entries are gathered from one this many ids at a time. That
/// takes up to 150 MB, and eight passes over a full segment.
const GATHERED_IDS: u64 = 1 << 19;

/// A connection to the live file, with the segments.
pub(crate) struct Store<'a> {
    pub database: &'a Connection,
    pub segments: &'a Segments,
    pub absent: Arc<Absences>,
}

impl Deref for Store<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.database
    }
}

/// The sealed entries that were last gathered.
#[derive(Default)]
pub(crate) struct Gathered(HashMap<u64, Row>);

impl Store<'_> {
    /// The entry with the id of `place`, which must have been given out. `None` if it is sealed, and
    /// has another place.
    pub fn entry(&self, place: Place) -> Result<Option<Row>, Error> {
        if let Some(row) = self.live(place.id)? {
            return Ok(Some(row));
        }
        let segment = self.segment_with(place.id)?;
        Ok(self.segments.get(&segment, place)?.and_then(Item::into_row))
    }

    /// Entry `id` of a list. If its segment is absent, the newest before it that is not, down to `floor`.
    pub fn entry_or_earlier(
        &self,
        subject: Subject,
        id: u64,
        floor: u64,
    ) -> Result<Option<Row>, Error> {
        let Some((mut last, _)) = self.absent.around(id).filter(|_| !subject.stays_live()) else {
            let row =
                self.entry(Place::entry(subject, id))?.filter(|it| it.label.subject == subject);
            return row.map(Some).ok_or_else(|| Row::missing(id));
        };
        while let Some(segment) = self.segment_up_to(last).filter(|it| it.last > floor) {
            let id = match owner(subject) {
                Some(_) => Some(u64::MAX),
                None => self.named(&segment, digest_of(subject), u64::MAX)?,
            };
            let found = id.map(|id| self.segments.up_to(&segment, Place::entry(subject, id)));
            let row = found.transpose()?.flatten().and_then(Item::into_row);
            if let Some(row) = row.filter(|it| it.label.subject == subject) {
                return Ok(Some(row).filter(|it| it.id > floor));
            }
            last = segment.after;
        }
        Ok(None)
    }

    /// Entry `id`, of whatever list. That is slow for a sealed one, unless it has been `gathered`.
    pub fn any_entry(&self, id: u64, gathered: &mut Gathered) -> Result<Row, Error> {
        if let Some(row) =
            gathered.0.remove(&id).map_or_else(|| self.live(id), |it| Ok(Some(it)))?
        {
            return Ok(row);
        }
        let segment = self.segment_with(id)?;
        gathered.0.clear();
        let has_entries = |section| section <= Section::Shared;
        scan(&segment, &segment.path(&self.segments.folder), has_entries, |group| {
            let is_near = |row: &usize| group.places[*row].id / GATHERED_IDS == id / GATHERED_IDS;
            let rows = (0..group.places.len()).filter(is_near);
            gathered
                .0
                .extend(rows.filter_map(|it| group.item(it).into_row()).map(|it| (it.id, it)));
            Ok(())
        })?;
        gathered.0.remove(&id).ok_or_else(|| Row::missing(id))
    }

    /// The entries with ids above `after`, oldest first, but for those of absent segments.
    pub fn entries_after<'a>(
        &'a self,
        extent: &'a Extent,
        after: u64,
    ) -> impl DoubleEndedIterator<Item = Result<Row, Error>> {
        let (ids, mut gathered) =
            (extent.ids_after(after.max(self.absent.floor())), Gathered::default());
        ids.filter(|id| self.absent.around(*id).is_none())
            .map(move |id| self.any_entry(id, &mut gathered))
    }

    /// The newest segment that is present and has an entry up to `id`.
    pub fn segment_up_to(&self, id: u64) -> Option<Arc<Segment>> {
        let id = id.min(self.segments.last_entry());
        let id = self.absent.around(id).map_or(id, |(before, _)| before);
        self.segments.holding(id).filter(|_| id > 0)
    }

    /// The newest entry below the id `below` that has this name in `segment`.
    pub fn named(&self, segment: &Segment, digest: u64, below: u64) -> Result<Option<u64>, Error> {
        let place = Place::name(digest, below - 1);
        let found = self.segments.up_to(segment, place)?.map(|item| item.place());
        Ok(found.filter(|it| it.has_key_of(place)).map(|it| it.id))
    }

    pub fn is_absent(&self, segment: &Segment) -> bool {
        self.absent.around(segment.last).is_some()
    }

    pub fn require_present(&self, segment: &Segment) -> Result<(), Error> {
        if self.is_absent(segment) { Err(Error::Absent(segment.into())) } else { Ok(()) }
    }

    /// A row of an absent segment may not have been deleted yet, and does not count.
    fn live(&self, id: u64) -> Result<Option<Row>, Error> {
        let counts = |row: &Row| row.label.subject.stays_live() || self.absent.around(id).is_none();
        Ok(Row::find(self, id)?.filter(counts))
    }

    fn segment_with(&self, id: u64) -> Result<Arc<Segment>, Error> {
        let segment = self.segments.holding(id).ok_or_else(|| Row::missing(id))?;
        self.require_present(&segment).map(|()| segment)
    }
}
