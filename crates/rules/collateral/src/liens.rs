//! The liens, found by id, by owner or by expiry. One that has expired stays until its funds return.

use std::io;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, OrdSet};
use ledger::Reading;
use table::{Listed, Map};
use wire::{Amount, Height, Key, LIENS_PER_PAGE, LedgerId, Lien, LienId, LienScan, Stamp, View};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Liens {
    last_serial: u64,
    by_serial: Map<u64, Lien>,
    #[borsh(skip)]
    by_owner: OrdSet<(Key, u64)>,
    #[borsh(skip)]
    by_expiry: OrdSet<(Height, u64)>,
    #[borsh(skip)]
    counts: OrdMap<Key, usize>,
}

impl Liens {
    /// Reads format 1, which is a list in order of serial.
    pub fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        let (last_serial, stored) = <(u64, Vec<Lien>)>::deserialize_reader(reader)?;
        if !stored.is_sorted_by(|earlier, later| earlier.id.serial < later.id.serial) {
            return Err(io::Error::other("the stored liens are out of order"));
        }
        let mut liens = Self { last_serial, ..Self::default() };
        stored.into_iter().for_each(|lien| liens.put(lien));
        Ok(liens)
    }

    pub fn next_id(&mut self, ledger: LedgerId) -> LienId {
        self.last_serial += 1;
        LienId { ledger, serial: self.last_serial }
    }

    /// After a restore the venue may hold claims on serials that this ledger has forgotten, and must
    /// never reach a new lien through one. Fewer than one a microsecond were ever handed out.
    pub fn skip_lost_serials(&mut self, now: Stamp) {
        self.last_serial = self.last_serial.max(now.0);
    }

    /// The lien, if it is live at `height`.
    pub fn get(&self, id: LienId, height: Height) -> Option<Lien> {
        self.by_serial.get(&id.serial).filter(|it| it.id == id && height < it.expiry).copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lien> {
        self.by_serial.iter().map(|(_, lien)| lien)
    }

    pub fn owned_by(&self, owner: &Key) -> impl Iterator<Item = Lien> {
        let owned = self.by_owner.range((*owner, 0)..=(*owner, u64::MAX));
        owned.filter_map(|(_, serial)| self.by_serial.get(serial).copied())
    }

    pub fn page(&self, from: u64) -> LienScan {
        page_of(self.by_serial.range(from..).map(|(_, lien)| *lien))
    }

    /// Reads the same liens as [`owned_by`](Self::owned_by), and makes a `view` of them.
    pub fn read_owned_by(
        &mut self,
        owner: Key,
        view: impl FnOnce(Vec<Lien>) -> View + Send + 'static,
    ) -> Reading<Self> {
        let (by_owner, index) = (self.by_owner.clone(), self.by_serial.index().clone());
        let next = move |last: Option<&Option<(u64, Lien)>>| {
            let from = last.and_then(Option::as_ref).map_or(0, |(serial, _)| serial + 1);
            let (_, serial) = by_owner.range((owner, from)..=(owner, u64::MAX)).next()?;
            index.row_of(serial)
        };
        Reading::rows(self, |it| it.by_serial.table(), next, |it| view(liens_in(it).collect()))
    }

    pub fn read_page(&mut self, from: u64) -> Reading<Self> {
        let rows = self.by_serial.index().clone().into_rows(Bound::Included(from));
        let mut rows = rows.take(LIENS_PER_PAGE + 1);
        let view = |rows| View::Liens(page_of(liens_in(rows)));
        Reading::rows(self, |it| it.by_serial.table(), move |_| rows.next(), view)
    }

    pub fn listed(&mut self) -> Listed<'_> {
        self.by_serial.listed()
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.by_serial.reindex()?;
        let mut owned = Vec::from_iter(self.iter().map(|it| (it.owner, it.id.serial)));
        let mut dates = Vec::from_iter(self.iter().map(|it| (it.expiry, it.id.serial)));
        owned.sort_unstable();
        dates.sort_unstable();
        let runs = owned.chunk_by(|first, second| first.0 == second.0);
        self.counts = runs.map(|run| (run[0].0, run.len())).collect();
        (self.by_owner, self.by_expiry) =
            (owned.into_iter().collect(), dates.into_iter().collect());
        Ok(())
    }

    pub fn owners(&self) -> impl Iterator<Item = Key> {
        self.counts.keys().copied()
    }

    pub fn count_owned_by(&self, owner: &Key) -> usize {
        self.counts.get(owner).copied().unwrap_or(0)
    }

    /// A lien that is no longer live at `height`, earliest expiry first.
    pub fn first_expired(&self, height: Height) -> Option<Lien> {
        let (expiry, serial) = self.by_expiry.get_min()?;
        (*expiry <= height).then(|| self.by_serial.get(serial).copied())?
    }

    /// Stores a new or changed lien. One with nothing remaining is gone for good.
    pub fn put(&mut self, lien: Lien) {
        let (serial, live) = (lien.id.serial, lien.remaining > Amount::ZERO);
        let old =
            if live { self.by_serial.insert(serial, lien) } else { self.by_serial.remove(&serial) };
        let (old_expiry, expiry) = (old.map(|old| old.expiry), live.then_some(lien.expiry));
        if old_expiry != expiry {
            old_expiry.map(|height| self.by_expiry.remove(&(height, serial)));
            expiry.map(|height| self.by_expiry.insert((height, serial)));
        }
        if live && old.is_none() {
            self.by_owner.insert((lien.owner, serial));
            *self.counts.entry(lien.owner).or_default() += 1;
        } else if !live && old.is_some() {
            self.by_owner.remove(&(lien.owner, serial));
            match self.count_owned_by(&lien.owner) {
                1 => self.counts.remove(&lien.owner),
                count => self.counts.insert(lien.owner, count - 1),
            };
        }
    }
}

fn liens_in(rows: Vec<Option<(u64, Lien)>>) -> impl Iterator<Item = Lien> {
    rows.into_iter().flatten().map(|(_, lien)| lien)
}

fn page_of(mut liens: impl Iterator<Item = Lien>) -> LienScan {
    let page = liens.by_ref().take(LIENS_PER_PAGE).collect();
    LienScan { liens: page, next: liens.next().map(|lien| lien.id.serial) }
}
