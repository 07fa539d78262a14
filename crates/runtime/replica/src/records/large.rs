//! One copy of each large record, however many readers are in the middle of it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use wire::stream::RECORD_PART_BYTES_MAX;

/// By length and checksum.
#[derive(Default)]
pub struct LargeRecords(BTreeMap<(usize, u32), Weak<Bytes>>);

struct Owner(Arc<Bytes>);

impl AsRef<[u8]> for Owner {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl LargeRecords {
    /// `record`, or the copy of it that another reader holds.
    pub fn share(&mut self, record: Bytes) -> Bytes {
        if record.len() <= RECORD_PART_BYTES_MAX {
            return record;
        }
        self.0.retain(|_, held| held.strong_count() > 0);
        let held = self.0.entry((record.len(), crc32fast::hash(&record))).or_default();
        let shared = held.upgrade().filter(|it| **it == record).unwrap_or_else(|| record.into());
        *held = Arc::downgrade(&shared);
        Bytes::from_owner(Owner(shared))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_of_one_large_record_share_its_memory() {
        let mut large = LargeRecords::default();
        let mut read = |byte| large.share(vec![byte; RECORD_PART_BYTES_MAX + 1].into());
        let (first, second, other) = (read(1), read(1), read(2));
        assert_eq!(first.as_ptr(), second.as_ptr());
        assert_eq!((second[0], other[0]), (1, 2));
    }
}
