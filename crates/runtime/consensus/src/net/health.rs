//! What a follower tells its leader of its own work.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Position, SEATS};

/// The part of a replica's work that only the caller of this crate can see.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Vitals {
    /// The index of the last entry that has been executed.
    pub executed: u64,
    /// The last block for which it has a certificate on every link. Only a leader's own is read.
    #[borsh(skip)]
    pub certified: u64,
    /// How much of the room for committed blocks is taken. At 100, execution waits.
    pub backlog_percent: u8,
    /// Whether clients have lately come to it for the leader, and it could not connect to the leader's
    /// port for them either.
    #[borsh(serialize_with = "write_twice", deserialize_with = "read_second")]
    pub misses_leader: bool,
    /// How many connections its port for clients has taken. Only a leader's own is read.
    #[borsh(skip)]
    pub accepted: u64,
    /// The time that it has spent on executing blocks, by the clock.
    #[borsh(skip)]
    pub execution_micros: Option<u64>,
}

impl Vitals {
    pub(crate) fn is_clogged(&self) -> bool {
        self.backlog_percent >= 50
    }
}

/// The layout has two bytes for such a flag, which are always equal.
fn write_twice(flag: &bool, writer: &mut impl io::Write) -> io::Result<()> {
    [*flag; 2].serialize(writer)
}

fn read_second(reader: &mut impl io::Read) -> io::Result<bool> {
    Ok(<[bool; 2]>::deserialize_reader(reader)?[1])
}

/// A follower's answer to [`Request::TimedHealth`](super::protocol::Request::TimedHealth).
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Health {
    pub term: u64,
    pub is_sound: bool,
    /// The end of its log, unsynced entries included.
    pub last: Option<Position>,
    /// The term of the last entry that its state machine has taken.
    pub applied_term: u64,
    /// Whether it has yet to answer an append, and so waits for its own disk.
    pub is_appending: bool,
    /// Whether it has lately given up the leadership for a fault of its own.
    #[borsh(serialize_with = "write_twice", deserialize_with = "read_second")]
    pub sits_out: bool,
    /// Whether it is rejoining, and lacks only the floor that a leader gives.
    pub awaits_floor: bool,
    pub vitals: Option<Vitals>,
    /// Its recent round trip to each seat, while its leader is busy.
    #[borsh(skip)]
    pub round_trip_micros: [Option<u32>; SEATS],
    /// See [`host::Usage::stalled_micros`].
    #[borsh(skip)]
    pub stalled_micros: Option<u64>,
}

/// The parts of a [`Health`] that its own encoding leaves out.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timings {
    execution_micros: Option<u64>,
    round_trip_micros: [Option<u32>; SEATS],
    stalled_micros: Option<u64>,
}

impl Health {
    pub fn timings(&self) -> Timings {
        let execution_micros = self.vitals.and_then(|it| it.execution_micros);
        let Self { round_trip_micros, stalled_micros, .. } = *self;
        Timings { execution_micros, round_trip_micros, stalled_micros }
    }

    pub fn with(self, timings: Timings) -> Self {
        let Timings { execution_micros, round_trip_micros, stalled_micros } = timings;
        let vitals = self.vitals.map(|it| Vitals { execution_micros, ..it });
        Self { vitals, round_trip_micros, stalled_micros, ..self }
    }

    /// Whether nothing suggests that it would soon have to step down itself.
    pub fn is_fit(&self) -> bool {
        self.is_sound && !self.sits_out && self.vitals.is_none_or(|it| !it.is_clogged())
    }
}

/// Builds of one version must read each other's answers.
#[test]
fn health_keeps_its_encoding() {
    let vitals = Vitals { executed: 7, certified: 6, backlog_percent: 5, ..Vitals::default() };
    let bytes =
        crate::format::encode(&Health { term: 9, vitals: Some(vitals), ..Health::default() });
    let expected = [&9u64.to_le_bytes()[..], &[0; 14], &[1], &7u64.to_le_bytes(), &[5, 0, 0]];
    assert_eq!(bytes, expected.concat());
}
