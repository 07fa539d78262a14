//! Sends a block's receipts, and signs one root over those whose senders asked for a signature.

use wire::stream::Response;
use wire::{EncodedReceipt, Hash, Receipt, Refusal, Verified};

use crate::Config;
use crate::connection::Reply;

/// Who waits for each of a block's commands, in order.
pub struct Waiting {
    replies: Vec<Reply>,
    /// Of only those commands whose receipts are to be signed.
    digests: Vec<Hash>,
}

impl Waiting {
    pub fn with_capacity(commands: usize) -> Self {
        Self { replies: Vec::with_capacity(commands), digests: vec![] }
    }

    pub fn add(&mut self, reply: Reply, command: &Verified) {
        self.digests.extend(reply.signed_as.map(|_| command.digest()));
        self.replies.push(reply);
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    pub fn into_replies(self) -> impl Iterator<Item = Reply> {
        self.replies.into_iter()
    }

    pub fn answer(self, config: &Config, receipts: &[Receipt]) {
        let (mut to_sign, mut digests) =
            (Vec::with_capacity(self.digests.len()), self.digests.iter());
        for (reply, receipt) in self.replies.into_iter().zip(receipts) {
            let wanted = reply.signed_as.map(|it| (it, *digests.next().expect("it was added")));
            match (&receipt.outcome, wanted) {
                // A receipt is final, and this command can still run once more operators have signed.
                (Err(refusal @ Refusal::QuorumShort { .. }), _) => reply.refuse(refusal.clone()),
                (_, Some((encoding, digest))) => {
                    let reword = |text| config.deployment.name_links(text);
                    to_sign.push((reply, EncodedReceipt::new(digest, receipt, encoding, reword)));
                }
                (_, None) => reply.send(Response::Receipt(receipt.clone())),
            }
        }
        send_signed(config, to_sign);
    }
}

/// Sends the `receipts` under one signature.
pub fn send_signed(config: &Config, mut receipts: Vec<(Reply, EncodedReceipt)>) {
    if receipts.is_empty() {
        return;
    }
    // Neighbours in the tree share most of their paths, which a connection then carries only once.
    receipts.sort_by_key(|(reply, _)| reply.connection.id);
    let (replies, encoded): (Vec<_>, Vec<_>) = receipts.into_iter().unzip();
    let signed = EncodedReceipt::sign_all(encoded, config.origin(), &config.identity);
    for (reply, receipt) in replies.into_iter().zip(signed) {
        reply.connection.outbox.send_signed_receipt(reply.call, receipt);
    }
}
