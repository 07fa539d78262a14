//! Safe resends: the results that a ledger remembers until their deadlines are well past.
//!
//! A request is named by its signer and request id, so requests may arrive in any order. A result
//! is kept for a while after its deadline, counted only while blocks flow. So a client that waited
//! out a stall can still learn whether its command ran.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::shared_ptr::DefaultSharedPtr;
use wire::{Hash, Receipt, Refusal, Span, Stamp, Verified};

/// Deadlines are grouped, and running time is counted, in steps of this length.
const STEP: Span = Span::seconds(1);
/// How many steps of running time a result outlives its deadline by.
const STEPS_KEPT: usize = 5;
/// How many more results a block may forget than it has commands, so that none pauses for long.
const FORGET_PER_BLOCK: usize = 256;

/// Half of a SHA-256 hash.
type Digest = [u8; 16];
type Entries = imbl::GenericHashMap<Digest, Entry, foldhash::fast::RandomState, DefaultSharedPtr>;

#[derive(Clone, Default)]
pub(crate) struct Receipts {
    entries: Entries,
    /// Requests by the step in which they may be forgotten. This is also the stored order.
    by_step: imbl::OrdMap<u64, imbl::Vector<Digest>>,
    /// The stamps at which the latest steps began. Deadlines before the first may be forgotten.
    steps: VecDeque<Stamp>,
}

#[derive(Clone)]
struct Entry {
    step: u64,
    slot: Arc<Slot>,
}

/// The place for one request's receipt, which is empty until its block has been executed.
pub(crate) struct Slot {
    command: Digest,
    receipt: OnceLock<Box<[u8]>>,
}

impl Slot {
    pub fn fill(&self, receipt: &Receipt) {
        self.receipt.get_or_init(|| wire::encode(receipt).as_slice().into());
    }

    pub fn receipt(&self) -> Receipt {
        wire::decode(self.bytes()).expect("a receipt decodes as it was encoded")
    }

    fn bytes(&self) -> &[u8] {
        self.receipt.get().expect("a slot is filled by the end of its block")
    }
}

impl Receipts {
    /// The slot of the same command, if it has been seen. `None` means that it may run now.
    pub fn find(&mut self, command: &Verified, now: Stamp) -> Result<Option<Arc<Slot>>, Refusal> {
        let (request, deadline) = (request_of(command), command.command().deadline);
        match self.entries.get(&request) {
            Some(entry) if entry.slot.command == half(command.digest()) => {
                Ok(Some(entry.slot.clone()))
            }
            _ if self.steps.front().is_some_and(|oldest| deadline < *oldest) => {
                Err(Refusal::OutcomeForgotten)
            }
            Some(entry) => {
                // The id stays taken until this command's deadline too, or a replay could run it.
                if entry.step < step_of(deadline) {
                    self.insert(
                        request,
                        Entry { step: step_of(deadline), slot: entry.slot.clone() },
                    );
                }
                Err(Refusal::RequestReused)
            }
            None if deadline < now => Err(Refusal::DeadlinePassed),
            None => Ok(None),
        }
    }

    /// Remembers a command that is about to run.
    pub fn reserve(&mut self, command: &Verified) -> Arc<Slot> {
        let slot = Arc::new(Slot { command: half(command.digest()), receipt: OnceLock::new() });
        let step = step_of(command.command().deadline);
        self.insert(request_of(command), Entry { step, slot: slot.clone() });
        slot
    }

    /// Moves on to a block of `commands` commands, and forgets some of what is old enough.
    pub fn advance(&mut self, now: Stamp, commands: usize) {
        if self.steps.is_empty() {
            self.steps.push_back(Stamp(0));
        }
        if self.steps.back().is_some_and(|last| now.since(*last) >= STEP) {
            self.steps.push_back(now);
        }
        if self.steps.len() > STEPS_KEPT + 1 {
            self.steps.pop_front();
        }
        let oldest = step_of(self.steps[0]);
        let Some(step) = self.by_step.get_min().map(|(step, _)| *step).filter(|it| *it < oldest)
        else {
            return;
        };
        let requests = self.by_step.get_mut(&step).expect("the step was just found");
        for request in std::iter::from_fn(|| requests.pop_front()).take(commands + FORGET_PER_BLOCK)
        {
            if let Some(kept) = self.entries.remove(&request).filter(|entry| entry.step != step) {
                self.entries.insert(request, kept);
            }
        }
        if requests.is_empty() {
            self.by_step.remove(&step);
        }
    }

    fn insert(&mut self, request: Digest, entry: Entry) {
        self.by_step.entry(entry.step).or_default().push_back(request);
        self.entries.insert(request, entry);
    }
}

fn request_of(command: &Verified) -> Digest {
    half(Hash::of(&[&command.command().signer.0, &command.command().request.0]))
}

fn half(hash: Hash) -> Digest {
    *hash.0.first_chunk().expect("a hash is longer than a digest")
}

fn step_of(stamp: Stamp) -> u64 {
    stamp.0 / STEP.0
}

/// A request as stored. One whose id was kept taken for longer has no result in its earlier step.
type StoredRequest<Bytes> = (Digest, Option<(Digest, Bytes)>);

impl BorshSerialize for Receipts {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.steps, self.by_step.len() as u32).serialize(writer)?;
        for (step, requests) in &self.by_step {
            (step, requests.len() as u32).serialize(writer)?;
            for request in requests {
                let entry = self.entries.get(request).filter(|entry| entry.step == *step);
                let stored: StoredRequest<&[u8]> =
                    (*request, entry.map(|it| (it.slot.command, it.slot.bytes())));
                stored.serialize(writer)?;
            }
        }
        Ok(())
    }
}

impl BorshDeserialize for Receipts {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (steps, count) = <(VecDeque<Stamp>, u32)>::deserialize_reader(reader)?;
        let mut receipts = Self { steps, ..Self::default() };
        for _ in 0..count {
            let (step, requests) =
                <(u64, Vec<StoredRequest<Box<[u8]>>>)>::deserialize_reader(reader)?;
            receipts.by_step.insert(step, requests.iter().map(|(request, _)| *request).collect());
            for (request, result) in requests {
                if let Some((command, receipt)) = result {
                    let slot = Arc::new(Slot { command, receipt: receipt.into() });
                    receipts.entries.insert(request, Entry { step, slot });
                }
            }
        }
        Ok(receipts)
    }
}
