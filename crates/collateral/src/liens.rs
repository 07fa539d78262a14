//! The liens, found by id, by owner or by expiry. One that has expired stays until its funds return.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, OrdSet};
use wire::{Amount, Height, Key, LIENS_PER_PAGE, LedgerId, Lien, LienId, LienScan, Stamp};

#[derive(Clone, Default)]
pub(crate) struct Liens {
    last_serial: u64,
    by_serial: OrdMap<u64, Lien>,
    by_owner: OrdSet<(Key, u64)>,
    by_expiry: OrdSet<(Height, u64)>,
    counts: OrdMap<Key, usize>,
}

impl Liens {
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
        self.by_serial.values()
    }

    pub fn owned_by(&self, owner: &Key) -> impl Iterator<Item = Lien> {
        let owned = self.by_owner.range((*owner, 0)..=(*owner, u64::MAX));
        owned.map(|(_, serial)| self.by_serial[serial])
    }

    pub fn page(&self, from: u64) -> LienScan {
        let mut rest = self.by_serial.range(from..).map(|(_, lien)| *lien);
        let liens = rest.by_ref().take(LIENS_PER_PAGE).collect();
        LienScan { liens, next: rest.next().map(|lien| lien.id.serial) }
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
        (*expiry <= height).then(|| self.by_serial[serial])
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

impl BorshSerialize for Liens {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.last_serial, self.by_serial.values().collect::<Vec<_>>()).serialize(writer)
    }
}

impl BorshDeserialize for Liens {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (last_serial, stored) = <(u64, Vec<Lien>)>::deserialize_reader(reader)?;
        if !stored.is_sorted_by(|earlier, later| earlier.id.serial < later.id.serial) {
            return Err(io::Error::other("the stored liens are out of order"));
        }
        let mut liens = Self { last_serial, ..Self::default() };
        stored.into_iter().for_each(|lien| liens.put(lien));
        Ok(liens)
    }
}
