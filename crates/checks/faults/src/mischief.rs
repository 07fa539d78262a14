//! What each kind of hostile relay makes of the true proofs of a lane.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream};
use host::Random;
use relay::{ProofStream, Route};
use tokio::time::{Instant, timeout_at};
use wire::*;

/// How many old proofs are kept for replaying, and how many are shuffled together.
const REPLAYED_MAX: usize = 64;
const SHUFFLED: usize = 4;
/// A flood is this many proofs on each lane, this often, as far as the receiver will read them.
const FLOOD_BURST: usize = 16;
const FLOOD_GAP: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hostility {
    /// Loses half of the proofs.
    Drop,
    /// Changes one bit of each.
    Corrupt,
    /// Invents messages, checkpoints, keys and signatures.
    Forge,
    /// Follows each with an old one.
    Replay,
    /// Shuffles them.
    Reorder,
    /// Sends forgeries, copies and bare checkpoints without rest.
    Flood,
    /// Is honest, except that it leaves out every seizure.
    DropSeizures,
}

impl Hostility {
    pub const ALL: [Self; 7] = [
        Self::Drop,
        Self::Corrupt,
        Self::Forge,
        Self::Replay,
        Self::Reorder,
        Self::Flood,
        Self::DropSeizures,
    ];
}

pub(crate) fn mischief(
    hostility: Hostility,
    route: Route,
    random: Random,
    proofs: ProofStream,
) -> ProofStream {
    let mut kept = vec![];
    let each = move |proof: Proof, random: &Random| match hostility {
        Hostility::Drop if random.one_in(2) => vec![],
        Hostility::Corrupt => vec![corrupted(&proof, random)],
        Hostility::Forge => vec![forged(proof, random)],
        Hostility::Replay => replayed(proof, &mut kept, random),
        Hostility::Reorder => shuffled(proof, &mut kept, random),
        Hostility::DropSeizures if route.source == LedgerId::VENUE && route.lane == URGENT_LANE => {
            vec![bare(proof)]
        }
        _ => vec![proof],
    };
    match hostility {
        Hostility::Flood => flood(proofs, random),
        _ => proofs
            .scan(each, move |each, proof| {
                std::future::ready(Some(stream::iter(each(proof, &random))))
            })
            .flatten()
            .boxed(),
    }
}

/// The checkpoint without its messages.
fn bare(proof: Proof) -> Proof {
    Proof { run: Run { messages: vec![], boundary: vec![], ..proof.run }, ..proof }
}

fn corrupted(proof: &Proof, random: &Random) -> Proof {
    let bytes = encode(proof);
    loop {
        let (mut bytes, bit) = (bytes.clone(), random.range(0..8 * bytes.len() as u64) as usize);
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Ok(corrupted) = decode(&bytes) {
            return corrupted;
        }
    }
}

/// Each forgery is sound in all but one respect, so that one check alone must stop it.
fn forged(mut proof: Proof, random: &Random) -> Proof {
    let Certificate { checkpoint, attestations } = &mut proof.certificate;
    let thief = || SecretKey::from_seed(random.bytes());
    match random.range(0..5) {
        0 => {
            proof.run.messages.pop();
            proof.run.messages.push(Payload::of(&invented(checkpoint, thief().public())));
        }
        1 => checkpoint.height = checkpoint.height.plus(1_000_000),
        2 => attestations.truncate(QUORUM - 1),
        3 => *attestations = attestations.iter().take(1).cycle().take(QUORUM).copied().collect(),
        _ => {
            let thieves = [(); KEYS].map(|()| thief());
            checkpoint.next_keys = Some(KeySet(thieves.each_ref().map(SecretKey::public)));
            for (attestation, thief) in attestations.iter_mut().zip(&thieves) {
                attestation.signature = thief.sign(&checkpoint.signing_bytes());
            }
        }
    }
    proof
}

/// Credit for a thief, or a payout to one.
fn invented(checkpoint: &Checkpoint, thief: Key) -> Message {
    let ledger = checkpoint.source.max(checkpoint.destination);
    let (asset, amount) = (AssetId(ledger.0.saturating_sub(1)), Amount::whole(1_000));
    if checkpoint.source == LedgerId::VENUE {
        return Message::Payout { payout: PayoutId(u64::MAX), to: thief, asset, amount };
    }
    let (lien, expiry) = (LienId { ledger, serial: u64::MAX }, checkpoint.height.plus(1_000_000));
    Message::Locked { lien, owner: thief, asset, added: amount, expiry }
}

fn replayed(proof: Proof, kept: &mut Vec<Proof>, random: &Random) -> Vec<Proof> {
    if kept.len() == REPLAYED_MAX {
        kept.swap_remove(random.range(0..REPLAYED_MAX as u64) as usize);
    }
    kept.push(proof.clone());
    vec![proof, random.pick(kept).clone()]
}

fn shuffled(proof: Proof, kept: &mut Vec<Proof>, random: &Random) -> Vec<Proof> {
    kept.insert(random.range(0..kept.len() as u64 + 1) as usize, proof);
    if kept.len() == SHUFFLED { std::mem::take(kept) } else { vec![] }
}

fn flood(proofs: ProofStream, random: Random) -> ProofStream {
    let burst = async |(mut proofs, random, newest): (ProofStream, Random, Option<Proof>)| {
        let mut newest = match newest {
            Some(newest) => newest,
            None => proofs.next().await?,
        };
        let due = Instant::now() + FLOOD_GAP;
        while Instant::now() < due
            && let Ok(proof) = timeout_at(due, proofs.next()).await
        {
            newest = proof?;
        }
        let mut unsigned = newest.clone();
        unsigned.certificate.checkpoint.block += 1_000_000;
        unsigned.certificate.checkpoint.stamp.0 += random.range(1..1_000_000);
        let kinds = [unsigned, corrupted(&newest, &random), bare(newest.clone()), newest.clone()];
        let burst = kinds.into_iter().cycle().take(FLOOD_BURST);
        Some((stream::iter(burst), (proofs, random, Some(newest))))
    };
    stream::unfold((proofs, random, None), burst).flatten().boxed()
}
