//! The liens, found by id, by owner or by end. One that has ended stays until its funds return.

use std::io;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdSet;
use ledger::Reading;
use table::{Listed, Map, Unordered};
use wire::{Amount, Height, Key, LIENS_PER_PAGE, LedgerId, Lien, LienId, LienScan, Stamp, View};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Liens {
    last_serial: u64,
    by_serial: Map<u64, Lien>,
    /// Each owner's serials, in order. No list is empty.
    #[borsh(skip)]
    by_owner: Unordered<Key, Vec<u64>>,
    #[borsh(skip)]
    by_end: OrdSet<(Height, u64)>,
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
        self.by_serial.get(&id.serial).filter(|it| it.id == id && height < it.ends_at()).copied()
    }

    pub fn warm(&self, ids: impl Iterator<Item = LienId> + Clone) {
        self.by_serial.warm(ids.map(|id| id.serial));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Lien> {
        self.by_serial.iter().map(|(_, lien)| lien)
    }

    pub fn owned_by(&self, owner: &Key) -> impl Iterator<Item = Lien> {
        self.serials_of(owner).iter().filter_map(|serial| self.by_serial.get(serial).copied())
    }

    fn serials_of(&self, owner: &Key) -> &[u64] {
        self.by_owner.get(owner).map_or(&[], Vec::as_slice)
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
        let mut serials = self.serials_of(&owner).to_vec().into_iter();
        let index = self.by_serial.index().clone();
        let next = move |_: Option<&_>| index.row_of(&serials.next()?);
        Reading::rows(self, |it| it.by_serial.table(), next, |it| view(liens_in(it).collect()))
    }

    pub fn read_page(&mut self, from: u64) -> Reading<Self> {
        let rows = self.by_serial.index().clone().into_rows(Bound::Included(from));
        let mut rows = rows.take(LIENS_PER_PAGE + 1);
        let view = |rows| View::Liens(page_of(liens_in(rows)));
        Reading::rows(self, |it| it.by_serial.table(), move |_| rows.next(), view)
    }

    pub fn tables(&mut self) -> [Listed<'_>; 2] {
        [self.by_serial.listed(), self.by_owner.listed_as_index()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.by_serial.reindex()?;
        let (mut by_owner, mut dates) = (Unordered::<_, Vec<_>>::default(), vec![]);
        for lien in self.iter() {
            by_owner.get_or_default(lien.owner).push(lien.id.serial);
            dates.push((lien.ends_at(), lien.id.serial));
        }
        dates.sort_unstable();
        (self.by_owner, self.by_end) = (by_owner, dates.into_iter().collect());
        Ok(())
    }

    /// In any order.
    pub fn owners(&self) -> impl Iterator<Item = Key> {
        self.by_owner.unordered().map(|(owner, _)| *owner)
    }

    pub fn count_owned_by(&self, owner: &Key) -> usize {
        self.serials_of(owner).len()
    }

    /// A lien that is no longer live at `height`, earliest end first.
    pub fn first_ended(&self, height: Height) -> Option<Lien> {
        let (end, serial) = self.by_end.get_min()?;
        (*end <= height).then(|| self.by_serial.get(serial).copied())?
    }

    pub fn last_end(&self) -> Height {
        self.by_end.get_max().map_or(Height(0), |(end, _)| *end)
    }

    /// Stores a new or changed lien. One with nothing remaining is gone for good.
    pub fn put(&mut self, lien: Lien) {
        let (serial, live) = (lien.id.serial, lien.remaining > Amount::ZERO);
        let old =
            if live { self.by_serial.insert(serial, lien) } else { self.by_serial.remove(&serial) };
        let (old_end, end) = (old.map(|old| old.ends_at()), live.then_some(lien.ends_at()));
        if old_end != end {
            old_end.map(|height| self.by_end.remove(&(height, serial)));
            end.map(|height| self.by_end.insert((height, serial)));
        }
        if live && old.is_none() {
            // Serials only rise.
            self.by_owner.get_or_default(lien.owner).push(serial);
        } else if !live && old.is_some() {
            let serials = self.by_owner.get_or_default(lien.owner);
            serials.remove(serials.binary_search(&serial).expect("its owner lists it"));
            if serials.is_empty() {
                self.by_owner.remove(&lien.owner);
            }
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
