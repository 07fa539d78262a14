//! Reading a tree that has been written out, whole or with parts pruned.

use wire::{Hash, Key};

use crate::Fault;

/// The tags of a written node. The first two also begin what is hashed.
pub(crate) const LEAF: u8 = 0;
pub(crate) const BRANCH: u8 = 1;
pub(crate) const PRUNED: u8 = 2;
pub(crate) const CHILDREN: usize = 4;
/// A path has this many digits of its owner's, and then as many of its id's.
pub(crate) const OWNER_DEPTH: u32 = 32;
pub(crate) const DEPTH_MAX: u32 = 2 * OWNER_DEPTH;

/// A record's owner, its id, and the length of its numbers.
pub(crate) const RECORD_HEADER_BYTES: usize = 32 + 8 + 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub owner: Key,
    pub id: u64,
    pub(crate) numbers: &'a [u8],
}

impl<'a> Record<'a> {
    /// Takes the first record off `bytes`.
    #[inline]
    pub(crate) fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let (owner, id) = (Key(take(bytes)?), u64::from_le_bytes(take(bytes)?));
        Some(Self { owner, id, numbers: take_counted(bytes)? })
    }

    #[inline]
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.owner.0);
        out.extend_from_slice(&self.id.to_le_bytes());
        write_counted(self.numbers, out);
    }

    /// What a leaf's records are in order of. The owner's halves compare as its bytes do, without a call.
    #[inline]
    pub(crate) fn key(&self) -> (u128, u128, u64) {
        let halves = self.owner.0.as_chunks().0;
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]), self.id)
    }
}

/// Where an owner's records are. It is hashed so that nobody can crowd another owner's leaf.
pub(crate) fn prefix_of(owner: &Key) -> u64 {
    u64::from_be_bytes(*Hash::of(&[&owner.0]).0.first_chunk().expect("32 bytes"))
}

/// Ids count up, so their low bits come first.
pub(crate) fn path_of(prefix: u64, id: u64) -> u128 {
    u128::from(prefix) << u64::BITS | u128::from(id.reverse_bits())
}

/// Which child `path` goes to from a branch at `depth`.
#[inline]
pub(crate) fn digit(path: u128, depth: u32) -> usize {
    (path >> (2 * (DEPTH_MAX - 1 - depth))) as usize % CHILDREN
}

pub(crate) fn leaf_hash(records: &[u8]) -> Hash {
    Hash::of(&[&[LEAF], records])
}

pub(crate) fn branch_hash(children: [Hash; CHILDREN]) -> Hash {
    Hash::of(&[&[BRANCH], children.map(|it| it.0).as_flattened()])
}

pub(crate) fn write_counted(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&u32::try_from(bytes.len()).expect("under 4 GiB").to_le_bytes());
    out.extend_from_slice(bytes);
}

#[inline]
fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline]
fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u32::from_le_bytes(take(bytes)?);
    bytes.split_off(..length as usize)
}

/// All of `owner`'s records in a written tree that has this `root`, or with no owner all its records.
pub fn read_tree<'a>(
    written: &'a [u8],
    root: Hash,
    owner: Option<&Key>,
) -> Result<Vec<Record<'a>>, Fault> {
    let path = owner.map(|owner| path_of(prefix_of(owner), 0));
    let mut reader = Reader { rest: written, owner, path, records: vec![] };
    let found = reader.node(0, true)?;
    if !reader.rest.is_empty() {
        return Err(Fault::malformed("bytes follow a tree"));
    }
    if found == root { Ok(reader.records) } else { Err(Fault::WrongRoot) }
}

struct Reader<'a, 'b> {
    rest: &'a [u8],
    owner: Option<&'b Key>,
    path: Option<u128>,
    records: Vec<Record<'a>>,
}

impl Reader<'_, '_> {
    fn node(&mut self, depth: u32, is_needed: bool) -> Result<Hash, Fault> {
        let cut_short = || Fault::malformed("a tree is cut short");
        match *self.rest.split_off_first().ok_or_else(cut_short)? {
            PRUNED if is_needed => Err(Fault::Incomplete),
            PRUNED => take(&mut self.rest).map(Hash).ok_or_else(cut_short),
            // Otherwise a record that is off its owner's path could be shown or not, at will.
            _ if !is_needed => Err(Fault::malformed("a tree has a part that should be pruned")),
            LEAF => {
                let mut leaf = take_counted(&mut self.rest).ok_or_else(cut_short)?;
                let hash = leaf_hash(leaf);
                while !leaf.is_empty() {
                    let record = Record::take(&mut leaf).ok_or_else(cut_short)?;
                    if self.owner.is_none_or(|owner| *owner == record.owner) {
                        self.records.push(record);
                    }
                }
                Ok(hash)
            }
            BRANCH if depth < DEPTH_MAX => {
                let only = self.path.filter(|_| depth < OWNER_DEPTH).map(|it| digit(it, depth));
                let mut children = [Hash([0; 32]); CHILDREN];
                for (place, child) in children.iter_mut().enumerate() {
                    *child = self.node(depth + 1, only.is_none_or(|only| only == place))?;
                }
                Ok(branch_hash(children))
            }
            _ => Err(Fault::malformed("a tree has an unknown node, or is too deep")),
        }
    }
}
