//! One account's commands in a block, and how far they have got.
//!
//! A command is authorised once, as it starts, and then gets exactly one result for each instruction.

use wire::{Action, Instruction, Key, Refusal};

use crate::scopes::AccountRef;
use crate::shards::ForAccount;
use crate::state::account::AccountId;

/// A command of an open account.
#[derive(Clone, Copy)]
pub(crate) struct Queued<'a> {
    pub account: AccountId,
    pub command: u32,
    /// The place of its first instruction among all those of the block.
    pub place: u32,
    pub signer: &'a Key,
    pub action: &'a Action,
}

/// The commands of one account that have yet to run.
#[derive(Clone, Copy)]
pub(crate) struct Backlog<'a> {
    account: AccountId,
    commands: &'a [Queued<'a>],
    /// How many instructions of the first have run.
    done: usize,
    steps: u32,
}

impl ForAccount for Backlog<'_> {
    fn account(&self) -> AccountId {
        self.account
    }

    fn steps(&self) -> usize {
        self.steps as usize
    }
}

pub(super) fn instruction_count(action: &Action) -> u32 {
    if let Action::Trade { instructions, .. } = action { instructions.len() as u32 } else { 0 }
}

impl<'a> Backlog<'a> {
    /// There must be at least one command, and all must be for one account.
    pub fn new(commands: &'a [Queued<'a>]) -> Self {
        let steps = commands.iter().map(|it| 1 + instruction_count(it.action)).sum();
        Self { account: commands[0].account, commands, done: 0, steps }
    }

    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    /// Refuses commands until the next has started, or has a signer that `owner` allows. Returns
    /// whether it refused any.
    #[inline]
    pub fn refuse_strangers(
        &mut self,
        owner: &AccountRef,
        mut refuse: impl FnMut(u32, Refusal),
    ) -> bool {
        let before = self.commands.len();
        while let [next, rest @ ..] = self.commands
            && !matches!(next.action, Action::Trade { account: None, .. })
            && !owner.allows(next.signer)
            && self.done == 0
        {
            refuse(next.command, Refusal::NotAllowed);
            self.commands = rest;
        }
        self.commands.len() < before
    }

    /// The next command if it is a trade, its instructions, and how many of those have run.
    #[inline]
    pub fn next_trade(&mut self) -> Option<(&'a Queued<'a>, &'a [Instruction], usize)> {
        let next = self.commands.first()?;
        let Action::Trade { instructions, .. } = next.action else { return None };
        Some((next, instructions, self.done))
    }

    /// Counts so many `more` instructions of the next trade as run, and returns whether that finishes it.
    #[inline]
    pub fn advance(&mut self, more: usize) -> bool {
        self.done += more;
        let is_finished = self.done == instruction_count(self.commands[0].action) as usize;
        if is_finished {
            (self.commands, self.done) = (&self.commands[1..], 0);
        }
        is_finished
    }

    /// Takes the next command, unless it is a trade.
    pub fn take_other(&mut self) -> Option<&'a Queued<'a>> {
        self.commands.first().filter(|it| !matches!(it.action, Action::Trade { .. }))?;
        self.commands.split_off_first()
    }

    /// Each command's instructions, and the place of the first.
    #[inline]
    pub fn batches(&self) -> impl Iterator<Item = (&'a [Instruction], u32)> {
        self.commands.iter().map(|it| (it.action.instructions(), it.place))
    }

    /// After a round, in which it has run some of its steps. Counting them again could take long.
    pub fn shortened(&self) -> Self {
        Self { steps: self.steps.div_ceil(2), ..*self }
    }
}
