//! The hash function for rows and for the trees above them.
//!
//! A cut hashes hundreds of thousands of short inputs. SHA-256 takes them one after another, while
//! BLAKE3 takes one in each lane of a vector, if they have the same length. See journal/cheaper-cuts.md.

use blake3::platform::Platform;
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};
use sha2::{Digest as _, Sha256};

pub type Digest = [u8; 32];

/// The most blocks in an input that shares a vector with others.
const BLOCKS_MAX: usize = CHUNK_LEN / BLOCK_LEN;
/// The most lanes that a processor has.
const LANES: usize = 16;
/// BLAKE3's key and flags for an unkeyed hash of one chunk, from its specification.
const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
/// An input is followed by as much of this as ends a block.
const PADDING: [u8; BLOCK_LEN] = {
    let mut padding = [0; BLOCK_LEN];
    padding[0] = 1;
    padding
};

pub fn hash_of(bytes: &[u8]) -> Digest {
    Sha256::digest(bytes).into()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Hashing {
    #[default]
    Sha256,
    /// Of the input, a byte of 1, and zeros up to a multiple of 64 bytes.
    Blake3,
}

impl Hashing {
    pub(crate) fn one(self, input: &[u8]) -> Digest {
        match self {
            Self::Sha256 => hash_of(input),
            Self::Blake3 => {
                blake3::Hasher::new().update(input).update(padding_of(input)).finalize().into()
            }
        }
    }

    /// The hash of each input. It is quickest with a hundred or more.
    pub(crate) fn each<'a>(self, inputs: impl Iterator<Item = &'a [u8]>) -> Vec<Digest> {
        if self == Self::Sha256 {
            return inputs.map(hash_of).collect();
        }
        let (mut digests, mut by_blocks) = (vec![], <[Lanes; BLOCKS_MAX]>::default());
        for (place, input) in inputs.enumerate() {
            let Some(lanes) = by_blocks.get_mut(input.len() / BLOCK_LEN) else {
                digests.push(self.one(input));
                continue;
            };
            digests.push(Digest::default());
            lanes.add(place, input);
            if lanes.count == LANES {
                lanes.hash_into(&mut digests);
            }
        }
        by_blocks.iter_mut().filter(|it| it.count > 0).for_each(|it| it.hash_into(&mut digests));
        digests
    }
}

fn padding_of(input: &[u8]) -> &'static [u8] {
    &PADDING[..BLOCK_LEN - input.len() % BLOCK_LEN]
}

/// Inputs that have the same length once they are padded.
#[derive(Default)]
struct Lanes {
    count: usize,
    /// Where each one's hash goes.
    places: [usize; LANES],
    padded: Vec<u8>,
}

impl Lanes {
    fn add(&mut self, place: usize, input: &[u8]) {
        let (start, length) = (self.padded.len(), input.len() + padding_of(input).len());
        self.padded.reserve_exact(LANES * length + BLOCK_LEN - start);
        self.padded.extend_from_slice(input);
        // A copy of fixed length needs no call.
        self.padded.extend_from_slice(&PADDING);
        self.padded.truncate(start + length);
        self.places[self.count] = place;
        self.count += 1;
    }

    fn hash_into(&mut self, digests: &mut [Digest]) {
        macro_rules! by_blocks {
            ($($blocks:literal)*) => { [$(hash_lanes::<{ $blocks * BLOCK_LEN }>),*] };
        }
        type HashLanes = fn(&[u8]) -> [Digest; LANES];
        const BY_BLOCKS: [HashLanes; BLOCKS_MAX] =
            by_blocks!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
        let hashes = BY_BLOCKS[self.padded.len() / self.count / BLOCK_LEN - 1](&self.padded);
        self.places[..self.count].iter().zip(hashes).for_each(|(at, hash)| digests[*at] = hash);
        self.padded.clear();
        self.count = 0;
    }
}

/// Hashes inputs of `N` bytes that lie end to end.
fn hash_lanes<const N: usize>(padded: &[u8]) -> [Digest; LANES] {
    let (inputs, mut hashes) = (padded.as_chunks::<N>().0, [Digest::default(); LANES]);
    let lanes: [_; LANES] = std::array::from_fn(|lane| inputs.get(lane).unwrap_or(&inputs[0]));
    // Inputs that do not fill a vector would be hashed one by one, which is slower than repeating one.
    let used = if inputs.len() == 1 { 1 } else { inputs.len().next_power_of_two().max(4) };
    Platform::detect().hash_many(
        &lanes[..used],
        &IV,
        0,
        IncrementCounter::No,
        0,
        CHUNK_START,
        CHUNK_END | ROOT,
        hashes.as_flattened_mut(),
    );
    hashes
}

#[test]
fn inputs_of_any_length_in_any_number_get_the_blake3_hash_of_their_padded_bytes() {
    let bytes = Vec::from_iter((0..=u8::MAX).flat_map(|it| hash_of(&[it])));
    let expected = |input: &&[u8]| -> Digest {
        let mut padded = [input, &[1][..]].concat();
        padded.resize(padded.len().next_multiple_of(64), 0);
        blake3::hash(&padded).into()
    };
    let mixed = Vec::from_iter((0..2_200).map(|it| &bytes[it..it + it * 37 % 2_200]));
    let alike = |count| Vec::from_iter((0..count).map(|it| &bytes[it..it + 100]));
    for inputs in (0..=2 * LANES).map(alike).chain([mixed]) {
        let expected = Vec::from_iter(inputs.iter().map(expected));
        assert_eq!(Hashing::Blake3.each(inputs.iter().copied()), expected);
        assert!(inputs.iter().map(|it| Hashing::Blake3.one(it)).eq(expected));
    }
}
