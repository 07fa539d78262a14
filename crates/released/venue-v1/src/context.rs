//! One block as these rules see it, and the messages that they know.

use borsh::{BorshDeserialize, BorshSerialize};
use wire::v1::Event;
use wire::{
    Amount, AssetId, BlockInfo, Bound, Height, Key, LedgerId, LienId, PayoutId, Refusal, SeizureId,
};

pub struct Context {
    pub block: BlockInfo,
    /// Whether this is the first block after a restore from a backup.
    pub restored: bool,
    pub peers: Vec<Peer>,
    pub events: Vec<Event>,
    pub sent: Vec<(LedgerId, Message)>,
}

pub struct Peer {
    pub ledger: LedgerId,
    pub bound: Bound,
    pub backlogged: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Message {
    Locked { lien: LienId, owner: Key, asset: AssetId, added: Amount, expiry: Height },
    ReleaseAsked { lien: LienId, owner: Key, amount: Option<Amount> },
    SeizureResult { seizure: SeizureId, executed: bool },
    PoolFunded { asset: AssetId, amount: Amount },
    Seize { seizure: SeizureId, lien: LienId, amount: Amount },
    Drop { lien: LienId, amount: Amount },
    Payout { payout: PayoutId, to: Key, asset: AssetId, amount: Amount },
    ReleaseRefused { lien: LienId, owner: Key, refusal: Refusal },
}

impl Context {
    pub fn peer(&self, ledger: LedgerId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.ledger == ledger)
    }

    pub fn emit(&mut self, event: Event) {
        self.events.push(event);
    }

    pub fn send(&mut self, destination: LedgerId, message: Message) {
        self.sent.push((destination, message));
    }
}
