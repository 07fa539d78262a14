//! Rules whose state can go wrong in one machine's memory, with no effect on what they answer.
//!
//! Only a comparison of whole states can notice that, and the run fails if such a state is ever
//! loaded from a snapshot.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Conversion, Listed, Progress, Reading, Rules, Uncounted};
use wire::{Command, Deployment, Key, LedgerId, Message, Outcome, Query, Refusal, Version, View};

use crate::spotlight;

thread_local! {
    /// By machine, the bits that flip at its next block.
    static FLIPS: RefCell<BTreeMap<String, u64>> = RefCell::default();
}

/// Flips `bits` in the state of the replica on `machine`, or calls that off if there are none.
pub(crate) fn flip(machine: &str, bits: u64) {
    FLIPS.with_borrow_mut(|flips| flips.insert(machine.to_owned(), bits));
}

/// Calls off every flip that an earlier run on this thread has left.
pub(crate) fn reset() {
    FLIPS.take();
}

#[derive(Clone, BorshSerialize)]
pub(crate) struct InFaultyMemory<R> {
    flipped: u64,
    rules: R,
}

impl<R: Rules> BorshDeserialize for InFaultyMemory<R> {
    fn deserialize_reader<Reader: io::Read>(reader: &mut Reader) -> io::Result<Self> {
        let (flipped, rules) = BorshDeserialize::deserialize_reader(reader)?;
        assert!(flipped == 0, "a state that had gone wrong was loaded from a snapshot");
        Ok(Self { flipped, rules })
    }
}

#[deny(clippy::missing_trait_methods)]
impl<R: Rules> Rules for InFaultyMemory<R> {
    const AWAITS_PROOFS: bool = R::AWAITS_PROOFS;

    fn found(deployment: &Deployment, ledger: LedgerId) -> Self {
        Self { flipped: 0, rules: R::found(deployment, ledger) }
    }

    fn load_v1(reader: &mut impl io::Read) -> io::Result<Self> {
        Ok(Self { flipped: 0, rules: R::load_v1(reader)? })
    }

    fn execute(
        &mut self,
        context: &mut Context,
        inbox: &[(LedgerId, Message)],
        commands: &[&Command],
    ) -> Vec<Outcome> {
        let due = |machine: &str| FLIPS.with_borrow_mut(|flips| flips.remove(machine));
        self.flipped ^= spotlight::with_machine_name(due).unwrap_or(0);
        self.rules.execute(context, inbox, commands)
    }

    fn can_time_an_outage(&self) -> bool {
        self.rules.can_time_an_outage()
    }

    fn time_outage(&mut self, context: &Context, commands: &[&Command]) -> Uncounted {
        self.rules.time_outage(context, commands)
    }

    fn query(&self, context: Context, query: &Query) -> Result<View, Refusal> {
        self.rules.query(context, query)
    }

    fn reporters(&self) -> Vec<Key> {
        self.rules.reporters()
    }

    fn warm_traders(&self, accounts: &[Key]) {
        self.rules.warm_traders(accounts);
    }

    fn stake(&self, command: &wire::Command) -> u64 {
        self.rules.stake(command)
    }

    fn trader(&self, signer: &Key, account: Option<&Key>) -> Option<ledger::Trader> {
        self.rules.trader(signer, account)
    }

    fn holders(&self) -> Vec<Key> {
        self.rules.holders()
    }

    fn read(&mut self, context: Context, query: &Query) -> Reading<Self> {
        self.rules.read(context, query).within(|it| &mut it.rules)
    }

    fn read_part(&mut self, query: &Query) -> Option<Reading<Self>> {
        Some(self.rules.read_part(query)?.within(|it| &mut it.rules))
    }

    fn tables(&mut self) -> Vec<Listed<'_>> {
        self.rules.tables()
    }

    fn reindex(&mut self) -> io::Result<()> {
        self.rules.reindex()
    }

    fn drop_indexes(&mut self) {
        self.rules.drop_indexes();
    }

    fn prepare(&mut self) {
        self.rules.prepare();
    }

    fn begin_conversion(&self, to: Version) -> Option<Box<dyn Conversion<Self>>> {
        Some(Box::new(self.rules.begin_conversion(to)?))
    }

    fn counted_rows(&self) -> u32 {
        self.rules.counted_rows()
    }

    fn sources(&self) -> &'static [certified::Source] {
        self.rules.sources()
    }

    fn totals(&self) -> certified::Totals {
        self.rules.totals()
    }

    fn is_recovering(&self) -> bool {
        self.rules.is_recovering()
    }

    fn has_unread_payments(&self) -> bool {
        self.rules.has_unread_payments()
    }

    fn has_work(&self) -> bool {
        self.rules.has_work()
    }
}

impl<R> Conversion<InFaultyMemory<R>> for Box<dyn Conversion<R>> {
    fn step(&mut self, memory: &mut InFaultyMemory<R>) -> Progress {
        (**self).step(&mut memory.rules)
    }

    fn finish(self: Box<Self>, memory: &mut InFaultyMemory<R>) -> InFaultyMemory<R> {
        let rules = Conversion::<R>::finish(*self, &mut memory.rules);
        InFaultyMemory { flipped: memory.flipped, rules }
    }
}
