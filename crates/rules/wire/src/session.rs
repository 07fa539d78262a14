//! The order in which a client asked for its trades, which their request ids show.
//!
//! A client counts its calls, from a random start, in the first eight bytes of each id. The first five
//! name a session of that signer, and the next three are a number in it. From version 6, no order runs
//! after a cancel with a higher number has. So whoever sheds an order need remember nothing of it.

use crate::derives::*;
use crate::*;

const NUMBER_BITS: u32 = 24;
/// No order has this id.
const NO_ORDER: Instruction = Instruction::Cancel { order: OrderRef::Id(OrderId(0)) };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Session {
    /// The first half of its key.
    signer: [u8; 16],
    prefix: [u8; 5],
}

impl Session {
    /// The session of a request, and its number in that.
    pub fn of(signer: &Key, request: RequestId) -> (Self, u32) {
        let signer = *signer.0.first_chunk().expect("a key is longer");
        let prefix = *request.0.first_chunk().expect("an id is longer");
        (Self { signer, prefix }, (request.count() % (1 << NUMBER_BITS)) as u32)
    }

    /// Each session whose cancels bar this request, with the least number that does. A count that
    /// outgrows its session goes on in the next.
    pub fn barring(signer: &Key, request: RequestId) -> [(Self, u32); 2] {
        let (own, number) = Self::of(signer, request);
        let later = request.with_count(request.count().wrapping_add(1 << NUMBER_BITS));
        [(own, number + 1), (Self::of(signer, later).0, 0)]
    }
}

impl RequestId {
    /// Its first eight bytes: a session and a number.
    pub fn count(&self) -> u64 {
        u64::from_be_bytes(*self.0.first_chunk().expect("an id is longer"))
    }

    pub fn with_count(mut self, count: u64) -> Self {
        self.0[..8].copy_from_slice(&count.to_be_bytes());
        self
    }
}

impl Action {
    /// A trade that only raises its session's number, so that earlier orders which were shed can never run.
    pub fn barrier(account: Option<Key>) -> Self {
        Self::Trade { account, instructions: vec![NO_ORDER] }
    }

    pub fn is_barrier(&self) -> bool {
        self.instructions() == [NO_ORDER]
    }
}
