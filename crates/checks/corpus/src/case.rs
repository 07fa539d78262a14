//! The format of a case.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Peer};
use wire::{Block, BlockInfo, Bound, Command, Deployment, LedgerId, Message, Version};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Case {
    pub deployment: Deployment,
    pub start: Start,
    pub steps: Vec<Step>,
    /// What the release made of each step, or nothing until it has run them.
    pub digests: Vec<u32>,
}

/// What the steps run on.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Start {
    /// A whole ledger, as founded.
    Ledger(LedgerId),
    /// The same as version 1 founded it, with its rules in that version's encoding.
    LedgerV1(LedgerId, Vec<u8>),
    /// The venue's rules without the ledger around them.
    VenueRules,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// For a whole ledger.
    Block { number: u64, term: u64, block: Block },
    /// For rules alone.
    Rules { context: StoredContext, inbox: Vec<(LedgerId, Message)>, commands: Vec<Command> },
}

/// The parts of a [`Context`] that tests of the rules set.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredContext {
    block: BlockInfo,
    version: Version,
    allowance: u32,
    restored: bool,
    held: bool,
    /// Each link's bound, and whether it is backlogged.
    peers: Vec<(LedgerId, Bound, bool)>,
}

impl Step {
    pub fn of_rules(
        context: &Context,
        inbox: &[(LedgerId, Message)],
        commands: &[Command],
    ) -> Self {
        let Context { block, version, allowance, restored, held, .. } = *context;
        let peers = context.peers.iter().map(|it| (it.ledger, it.bound, it.backlogged)).collect();
        let context = StoredContext { block, version, allowance, restored, held, peers };
        Self::Rules { context, inbox: inbox.to_vec(), commands: commands.to_vec() }
    }
}

impl From<&StoredContext> for Context {
    fn from(stored: &StoredContext) -> Self {
        let StoredContext { block, version, allowance, restored, held, .. } = *stored;
        let peer =
            |&(ledger, bound, backlogged)| Peer { ledger, bound, backlogged, ..Peer::default() };
        let peers = stored.peers.iter().map(peer).collect();
        Self { block, version, allowance, restored, held, peers, ..Self::default() }
    }
}

impl Case {
    pub fn read(path: &Path) -> io::Result<Self> {
        borsh::from_slice(&fs::read(path)?)
    }
}
