//! A set of accounts that are served in turn, so that none can hold up the others.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use triomphe::Arc;

use super::account::AccountId;

const WORD: usize = u64::BITS as usize;

/// It is encoded as an ordered list, and then the turn.
#[derive(Clone, Default)]
pub(crate) struct Queue {
    /// A bit for each account at most, so a clone shares it whole.
    waiting: Arc<Bitmap>,
    len: u64,
    next: AccountId,
}

#[derive(Clone, Default)]
struct Bitmap {
    words: Vec<u64>,
    /// A bit for each word that is not zero, so that a search skips 4,096 accounts at a time.
    summary: Vec<u64>,
}

impl Bitmap {
    #[cold]
    fn grow(&mut self, words: usize) {
        self.words.resize(words, 0);
        self.summary.resize(words.div_ceil(WORD), 0);
    }

    #[inline]
    fn flip(&mut self, bit: usize) {
        let word = bit / WORD;
        if word >= self.words.len() {
            self.grow(word + 1);
        }
        let was_zero = self.words[word] == 0;
        self.words[word] ^= 1 << (bit % WORD);
        self.summary[word / WORD] ^= u64::from(was_zero || self.words[word] == 0) << (word % WORD);
    }

    fn first_from(&self, bit: usize) -> Option<usize> {
        let word = bit / WORD;
        first_from(self.words.get(..=word)?, bit)
            .or_else(|| first_from(&self.words, first_from(&self.summary, word + 1)? * WORD))
    }
}

/// The first bit that is set, from `bit` on.
fn first_from(words: &[u64], bit: usize) -> Option<usize> {
    let mut mask = u64::MAX << (bit % WORD);
    (bit / WORD..words.len()).find_map(|place| {
        let word = words[place] & std::mem::replace(&mut mask, u64::MAX);
        (word != 0).then(|| place * WORD + word.trailing_zeros() as usize)
    })
}

impl Queue {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    #[inline]
    pub fn contains(&self, id: AccountId) -> bool {
        let bit = id.0 as usize;
        self.len > 0
            && self.waiting.words.get(bit / WORD).is_some_and(|it| it >> (bit % WORD) & 1 == 1)
    }

    pub fn add(&mut self, id: AccountId) {
        if !self.contains(id) {
            Arc::make_mut(&mut self.waiting).flip(id.0 as usize);
            self.len += 1;
        }
    }

    pub fn remove(&mut self, id: AccountId) {
        if self.contains(id) {
            Arc::make_mut(&mut self.waiting).flip(id.0 as usize);
            self.len -= 1;
        }
    }

    pub fn pop(&mut self) -> Option<AccountId> {
        let id = self.from(self.next).next().or_else(|| self.from(AccountId(0)).next())?;
        self.serve(id);
        Some(id)
    }

    /// Up to `most` of those that [`pop`](Self::pop) would give next, as far as they are in order.
    pub fn run(&self, most: usize) -> Vec<AccountId> {
        let first = if self.from(self.next).next().is_some() { self.next } else { AccountId(0) };
        let mut run = Vec::with_capacity(most.min(self.len as usize));
        run.extend(self.from(first).take(most));
        run
    }

    /// Removes an account, and passes the turn to those after it.
    pub fn serve(&mut self, id: AccountId) {
        self.remove(id);
        self.next = AccountId(id.0 + 1);
    }

    fn from(&self, first: AccountId) -> impl Iterator<Item = AccountId> {
        let mut next = first.0 as usize;
        std::iter::from_fn(move || {
            let found = self.waiting.first_from(next)?;
            next = found + 1;
            Some(AccountId(found as u32))
        })
    }
}

impl BorshSerialize for Queue {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (Vec::from_iter(self.from(AccountId(0))), self.next).serialize(writer)
    }
}

impl BorshDeserialize for Queue {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (waiting, next) = <(Vec<AccountId>, _)>::deserialize_reader(reader)?;
        let mut queue = Self { next, ..Self::default() };
        waiting.into_iter().for_each(|id| queue.add(id));
        Ok(queue)
    }
}

#[test]
fn accounts_are_served_in_turn_across_words_and_gaps() {
    let mut queue = Queue::default();
    [9_000, 4_096, 0, 63, 64, 4_095, 63, 70]
        .map(AccountId)
        .into_iter()
        .for_each(|id| queue.add(id));
    [70, 71, 1_000_000].map(AccountId).into_iter().for_each(|id| queue.remove(id));
    assert_eq!([(); 3].map(|()| queue.pop().unwrap().0), [0, 63, 64]);
    queue.add(AccountId(63));

    let mut queue: Queue = borsh::from_slice(&borsh::to_vec(&queue).unwrap()).unwrap();
    assert_eq!((queue.len(), queue.run(9).pop()), (4, Some(AccountId(9_000))));
    let rest = Vec::from_iter(std::iter::from_fn(|| Some(queue.pop()?.0)));
    assert_eq!((rest, queue.is_empty()), (vec![4_095, 4_096, 9_000, 63], true));
}
