//! Proofs between their arrival and their block.
//!
//! Each is checked in full against a light client that counts what is already proposed, so only
//! sound proofs that bring something new enter the log. Every link gets a bounded share of each
//! block, and within it seizures go first.

use std::collections::VecDeque;

use link::{CheckedProof, LightClient, Link};
use wire::{Cursor, LedgerId, Proof, Refusal, URGENT_LANE};

use crate::fair::{self, Fifo, Line};
use crate::limits::{BLOCK_LINK_BYTES_MAX, BLOCK_PROOF_BYTES_MAX, LANE_WAITING_BYTES_MAX};

/// About the size of a proof that has no messages.
const CERTIFICATE_BYTES: usize = 512;

pub struct Inboxes {
    /// In the order in which they are next served.
    inboxes: VecDeque<Inbox>,
}

struct Inbox {
    source: LedgerId,
    proposed: LightClient,
    urgent: Fifo<CheckedProof>,
    ordinary: Fifo<CheckedProof>,
    /// The last certificate whose signatures were good. A backlog's runs share one.
    last_good: Option<CheckedProof>,
    /// How many blocks had been cut when one last took a proof from here.
    last_block: u64,
}

impl Inboxes {
    pub fn new(links: &[Link]) -> Self {
        Self { inboxes: links.iter().map(Inbox::new).collect() }
    }

    /// Where a relay should resume.
    pub fn cursor(&mut self, source: LedgerId, lane: u8) -> Result<Cursor, Refusal> {
        self.of(source)?.proposed.cursor(lane).ok_or_else(|| Refusal::out_of_range("lane"))
    }

    /// Checks and queues a proof, and says whether it brought anything new.
    pub fn admit(&mut self, links: &[Link], proof: Proof) -> Result<bool, Refusal> {
        let source = proof.certificate.checkpoint.source;
        self.of(source)?.admit(link_of(links, source), proof)
    }

    pub fn waiting_bytes(&self) -> usize {
        self.inboxes.iter().map(Inbox::weight).sum()
    }

    /// The proofs for the term's block number `block`.
    pub fn take(&mut self, block: u64) -> Vec<CheckedProof> {
        let (mut proofs, mut bytes) = (vec![], 0);
        for inbox in self.inboxes.iter_mut().filter(|inbox| inbox.weight() > 0) {
            if bytes >= BLOCK_PROOF_BYTES_MAX {
                break;
            }
            let before = inbox.weight();
            proofs.extend(fair::take(&mut inbox.urgent, BLOCK_LINK_BYTES_MAX));
            let left = BLOCK_LINK_BYTES_MAX.saturating_sub(before - inbox.weight());
            proofs.extend(fair::take(&mut inbox.ordinary, left));
            bytes += before - inbox.weight();
            inbox.last_block = block;
        }
        self.inboxes.rotate_left(1);
        proofs
    }

    /// Follows `links` as they are after the term's block number `block`. A freeze or a repair
    /// makes proposed proofs come to nothing, so a link with none outstanding starts afresh.
    pub fn executed(&mut self, block: u64, links: &[Link]) {
        for inbox in &mut self.inboxes {
            let link = link_of(links, inbox.source);
            let settled = inbox.weight() == 0 && inbox.last_block <= block;
            let repaired = link.inbox().epoch() > inbox.proposed.epoch();
            if repaired || (settled && inbox.proposed != *link.inbox()) {
                *inbox = Inbox::new(link);
            }
        }
    }

    fn of(&mut self, source: LedgerId) -> Result<&mut Inbox, Refusal> {
        let inbox = self.inboxes.iter_mut().find(|inbox| inbox.source == source);
        inbox.ok_or(Refusal::UnknownLedger { ledger: source })
    }
}

fn link_of(links: &[Link], peer: LedgerId) -> &Link {
    links.iter().find(|link| link.peer() == peer).expect("a ledger's links never change")
}

impl Inbox {
    fn new(link: &Link) -> Self {
        Self {
            source: link.peer(),
            proposed: link.inbox().clone(),
            urgent: Fifo::default(),
            ordinary: Fifo::default(),
            last_good: None,
            last_block: 0,
        }
    }

    fn weight(&self) -> usize {
        self.urgent.weight() + self.ordinary.weight()
    }

    fn admit(&mut self, link: &Link, proof: Proof) -> Result<bool, Refusal> {
        if !link.wants(&self.proposed, &proof)? {
            return Ok(false);
        }
        let hands_over = proof.certificate.checkpoint.next_keys.is_some();
        let is_urgent = proof.run.lane == URGENT_LANE || hands_over;
        if (if is_urgent { &self.urgent } else { &self.ordinary }).weight() > LANE_WAITING_BYTES_MAX
        {
            return Err(Refusal::Overloaded);
        }
        let keys = self.proposed.keys();
        let checked = match &self.last_good {
            Some(earlier) => CheckedProof::check_after(proof, keys, earlier),
            None => CheckedProof::check(proof, keys),
        };
        let Some(admitted) = link.admit(&mut self.proposed, checked)? else { return Ok(false) };
        self.last_good = Some(admitted.without_messages());
        // What the old keys signed proves nothing once they are retired, so it cannot be overtaken.
        while hands_over && let Some((earlier, bytes)) = self.ordinary.pop() {
            self.urgent.push((), earlier, bytes);
        }
        let messages = admitted.proof().run.messages.iter();
        let bytes = CERTIFICATE_BYTES + messages.map(|it| 4 + it.0.len()).sum::<usize>();
        (if is_urgent { &mut self.urgent } else { &mut self.ordinary }).push((), admitted, bytes);
        Ok(true)
    }
}
