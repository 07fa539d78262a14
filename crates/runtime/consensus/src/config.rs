//! Who the five replicas are, and how this one runs.

use std::path::PathBuf;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use host::tls::{Identity, PublicKey};

use crate::{Observers, StartError};

/// Replicas in a group.
pub const SEATS: usize = 5;

/// A replica's place in its group, from 0 to 4. The seats never change; their holders may.
pub type Seat = u8;

/// The holder of a seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// Zero for a founder, and higher with each replacement. The highest one known holds the seat.
    pub generation: u64,
    /// Where the other replicas reach it, as `host:port`.
    pub address: String,
    /// The key that it proves in mutual TLS.
    pub key: PublicKey,
}

/// What one replica needs to take part.
#[derive(Clone, Debug)]
pub struct Config {
    /// Names the group, so that a replica of another ledger or deployment is turned away.
    pub group: String,
    /// Whether this is a practice copy of that group, which must never meet the real one.
    pub is_rehearsal: bool,
    /// Whether its replicas may take faults. They must never meet a real group or use its folders.
    pub is_drill: bool,
    pub seat: Seat,
    pub identity: Identity,
    /// The holders as last configured, by seat. Later replacements are learnt from the log.
    pub members: [Member; SEATS],
    /// The address to bind for peers.
    pub listen: String,
    /// Holds the log, the vote and the snapshots.
    pub folder: PathBuf,
    /// Those that it goes by until [`Consensus::list_observers`](crate::Consensus::list_observers).
    pub observers: Observers,
    pub tuning: Tuning,
}

impl Config {
    /// The group that it names to its peers and its witness.
    pub(crate) fn running_group(&self) -> String {
        let rehearsal = if self.is_rehearsal { "a rehearsal of " } else { "" };
        let drill = if self.is_drill { "the drill " } else { "" };
        format!("{rehearsal}{drill}{}", self.group)
    }

    pub(crate) fn check(&self) -> Result<(), StartError> {
        match self.members.get(usize::from(self.seat)) {
            None => Err(StartError::NoSuchSeat(self.seat)),
            Some(own) if own.key == self.identity.public_key() => Ok(()),
            Some(_) => Err(StartError::WrongIdentity(self.seat)),
        }
    }
}

/// Settings that trade time and space. None of them bears on safety.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// How long a leader may be silent before it is replaced. Keep it above the round trip between
    /// replicas. A busy leader that has been punctual gets less, down to half, and one whose
    /// connections close gets none.
    pub silence: Duration,
    /// The least log that is kept for replicas which fall behind. A large state stretches it to a
    /// quarter of a snapshot's size.
    pub log_kept_bytes: u64,
    pub held: HeldBound,
}

/// How much disk may hold the purged log that an observer still needs.
#[derive(Clone, Copy, Debug)]
pub struct HeldBound {
    pub bytes: u64,
    /// What it may take beyond those. Without it, that is a tenth of the disk that is free or its own,
    /// and it never takes more than half of that disk in all.
    pub more_bytes: Option<u64>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            silence: Duration::from_millis(250),
            log_kept_bytes: 32 << 20,
            held: HeldBound { bytes: 2 << 30, more_bytes: None },
        }
    }
}
