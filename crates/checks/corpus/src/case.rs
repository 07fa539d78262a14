//! The format of a case.

use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use ledger::{Context, Peer};
use wire::{
    Block, BlockInfo, Bound, Command, Deployment, Downtime, Height, LedgerId, Message, Version,
};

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
    /// For rules alone, in the cases of version 2.
    RulesV2(Input),
    /// For rules alone.
    Rules(Input, Interruption),
}

/// One block as the rules see it, with the parts of a [`Context`] that their tests set.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Input {
    block: BlockInfo,
    version: Version,
    allowance: u32,
    restored: bool,
    held: bool,
    /// Each link's bound, and whether it is backlogged.
    peers: Vec<(LedgerId, Bound, bool)>,
    pub(crate) inbox: Vec<(LedgerId, Message)>,
    pub(crate) commands: Vec<Command>,
}

/// The parts of a [`Context`] that version 3 added.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Interruption {
    interrupted: bool,
    downtime: Downtime,
    /// Each peer's greatest signed height, and its term.
    peers: Vec<(Height, u64)>,
}

impl Step {
    pub fn of_rules(
        context: &Context,
        inbox: &[(LedgerId, Message)],
        commands: &[Command],
    ) -> Self {
        let Context { block, version, allowance, restored, held, .. } = *context;
        let peers = context.peers.iter().map(|it| (it.ledger, it.bound, it.backlogged)).collect();
        let (inbox, commands) = (inbox.to_vec(), commands.to_vec());
        Self::Rules(
            Input { block, version, allowance, restored, held, peers, inbox, commands },
            Interruption {
                interrupted: context.interrupted,
                downtime: context.downtime,
                peers: context.peers.iter().map(|it| (it.seen, it.term)).collect(),
            },
        )
    }
}

impl Input {
    pub(crate) fn context(&self, interruption: &Interruption) -> Context {
        let Self { block, version, allowance, restored, held, .. } = *self;
        let Interruption { interrupted, downtime, .. } = *interruption;
        let peer = |&(ledger, bound, backlogged)| Peer {
            ledger,
            bound,
            backlogged,
            version,
            ..Peer::default()
        };
        let mut peers = Vec::from_iter(self.peers.iter().map(peer));
        for (peer, signed) in peers.iter_mut().zip(&interruption.peers) {
            (peer.seen, peer.term) = *signed;
        }
        let context = Context { interrupted, downtime, ..Context::default() };
        Context { block, version, allowance, restored, held, peers, ..context }
    }
}

impl Case {
    pub fn read(path: &Path) -> io::Result<Self> {
        borsh::from_slice(&fs::read(path)?)
    }
}
