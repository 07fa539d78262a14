//! Tidewater's side: runs of messages under a signed checkpoint, through the real light client.

use fixtures::{deployment, key};
use link::{CheckedProof, Link, Received, attest, certify};
use wire::*;

use crate::Proofs;

const SOURCE: LedgerId = LedgerId(1);

pub struct Runs {
    receiver: Link,
    encoded: Vec<Vec<u8>>,
}

impl Runs {
    pub fn prove(messages: &[Payload]) -> Self {
        let deployment = deployment(1);
        let mut sender = Link::new(&deployment, SOURCE, LedgerId::VENUE);
        for message in messages {
            sender.send(URGENT_LANE, message.clone());
        }
        let checkpoint = sender
            .finish_block(&BlockInfo::default(), Version::CURRENT)
            .expect("a first checkpoint")
            .checkpoint;
        let signed = [0, 1, 2]
            .map(|seat| attest(&checkpoint, ReplicaId(seat), &key("link", SOURCE, seat.into())));
        let certificate = certify(&checkpoint, &signed).expect("three signatures");
        let (mut cursor, mut encoded) = (Cursor::default(), vec![]);
        while cursor.applied < messages.len() as u64 {
            let proof =
                sender.outbox().prove(&certificate, URGENT_LANE, &mut cursor, RUN_MESSAGES_MIN);
            encoded.push(encode(&proof.expect("a run")));
        }
        Self { receiver: Link::new(&deployment, LedgerId::VENUE, SOURCE), encoded }
    }
}

impl Proofs for Runs {
    fn encoded(&self) -> &[Vec<u8>] {
        &self.encoded
    }

    fn check(&self, encoded: &[Vec<u8>]) -> u64 {
        let mut receiver = self.receiver.clone();
        let receive = |bytes: &Vec<u8>| {
            let proof = CheckedProof::unchecked(decode(bytes).ok()?);
            match receiver.receive(&proof, &BlockInfo::default(), Version::CURRENT).ok()? {
                Received::Messages { messages, .. } => Some(messages.len() as u64),
                Received::Froze(_) => None,
            }
        };
        encoded.iter().map_while(receive).sum()
    }
}
