//! The slots that bound how many results are kept for saved commands.
//!
//! A result is kept until its deadline, which for a saved command may be a day away. So one that comes
//! before its last minute takes a slot until then. Keys cost nothing and funds can be passed from key to
//! key, so the stake that a slot needs doubles as the table fills. Only those who hold more than a signer
//! can crowd it out.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use table::{Listed, Map};
use wire::{Command, Key, RequestId, Stamp};

pub const SLOTS_PER_KEY: usize = 64;
/// A stake has 64 bits, so there are never more than 2²⁰ slots.
const SLOTS_PER_DOUBLING: u32 = 1 << 14;
/// How many more slots a block may free than it has commands, so that none pauses for long.
const FREE_PER_BLOCK: usize = 256;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slots {
    by_signer: Map<(Key, Stamp, RequestId), ()>,
    by_deadline: Map<(Stamp, Key, RequestId), ()>,
    count: u32,
}

impl Slots {
    pub fn listed(&mut self) -> [Listed<'_>; 2] {
        [self.by_signer.listed(), self.by_deadline.listed()]
    }

    pub fn reindex(&mut self) -> io::Result<()> {
        self.by_signer.reindex().and(self.by_deadline.reindex())
    }

    /// Moves on to a block of so many `commands`, and frees some of the slots whose deadlines have passed.
    pub fn advance(&mut self, now: Stamp, commands: usize) {
        for _ in 0..commands + FREE_PER_BLOCK {
            let Some(key @ (deadline, signer, request)) =
                self.by_deadline.first_key().filter(|it| it.0 < now)
            else {
                return;
            };
            self.by_deadline.remove(&key);
            self.by_signer.remove(&(signer, deadline, request));
            self.count -= 1;
        }
    }

    /// Gives `command` a slot, if its signer has one left and enough of a `stake`. Commands with one id
    /// and deadline share a slot, since only one of them is remembered.
    pub fn take(&mut self, command: &Command, stake: u64) -> bool {
        let Command { signer, deadline, request, .. } = *command;
        if self.by_signer.get(&(signer, deadline, request)).is_some() {
            return true;
        }
        let from_first = self.by_signer.range((signer, Stamp(0), RequestId([0; 16]))..);
        let own = from_first.take_while(|(it, ())| it.0 == signer).count();
        let needed = 1u64.checked_shl(self.count / SLOTS_PER_DOUBLING);
        let has_room = own < SLOTS_PER_KEY && needed.is_some_and(|it| stake >= it);
        if has_room {
            self.by_signer.insert((signer, deadline, request), ());
            self.by_deadline.insert((deadline, signer, request), ());
            self.count += 1;
        }
        has_room
    }
}

#[test]
fn a_stake_that_is_passed_from_key_to_key_crowds_out_no_larger_one() {
    let command = |number: u64| {
        let request = RequestId([0; 16]).with_count(number);
        Command {
            deployment: wire::DeploymentId([0; 16]),
            ledger: wire::LedgerId(1),
            signer: Key(wire::Hash::of(&[&request.0]).0),
            request,
            deadline: Stamp(5),
            action: wire::Action::barrier(None),
        }
    };
    let mut slots = Slots::default();
    let taken = (0..100_000).filter(|it| slots.take(&command(*it), 3)).count();
    assert_eq!(taken, 2 * SLOTS_PER_DOUBLING as usize);
    assert!(slots.take(&command(100_000), 4));
    slots.advance(Stamp(5), taken);
    assert!(!slots.take(&command(100_001), 3));
    slots.advance(Stamp(6), taken);
    assert_eq!((slots.count, slots.by_signer.first_key()), (0, None));
}
