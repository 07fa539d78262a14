//! Every bound on what a client can make a gateway hold or do. `docs/limits.md` explains them.

use std::time::Duration;

/// Open connections of all kinds. Further ones are closed.
pub const CONNECTIONS_MAX: usize = 100_000;
/// One in this many of them, up to a number, are kept for addresses that have few.
pub const CONNECTIONS_KEPT_ONE_IN: usize = 8;
pub const CONNECTIONS_KEPT_MAX: usize = 4_096;
/// About what a relay needs for several links.
pub const FEW_CONNECTIONS: usize = 64;
/// Open files that are kept from clients for the history and the listeners.
const OWN_FILES: usize = 256;
/// The same for each ledger: the connections for surveys, commands, queries, feeds and lanes.
const OWN_FILES_PER_LEDGER: usize = 32 + RELAY_CONNECTIONS_MAX + RECORD_CONNECTIONS_MAX;
/// How long a new connection may take over TLS and its first request.
pub const GREETING_TIME_MAX: Duration = Duration::from_secs(10);
/// How long a connection may go without moving a byte that the gateway was ready for.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(60);
/// With this much unsent, a connection's calls and feeds wait for it to read.
pub const UNSENT_BYTES_PAUSE: usize = 64 << 10;
/// Answers larger than that which wait for their readers, over all connections. Requests of which
/// more than that has arrived, but not all, may take as much again.
pub const LARGE_ANSWERS_BYTES_MAX: usize = 128 << 20;
/// How long a reader has for one of them, before it may be cut off to make room for another.
pub const LARGE_ANSWER_GRACE: Duration = Duration::from_secs(5);

/// How long a call keeps trying through a failover before the client is told to resend.
pub const PATIENCE: Duration = Duration::from_secs(10);
/// How long a drained connection waits for its client to close too. Closing with unread input
/// resets a connection, which can destroy answers that the client has yet to read.
pub const LINGER_TIME_MAX: Duration = Duration::from_secs(1);
/// How long a stop waits for connections: a call's patience, the linger, and a second to spare.
pub const DRAIN_TIME_MAX: Duration =
    Duration::from_secs(PATIENCE.as_secs() + LINGER_TIME_MAX.as_secs() + 1);
/// A ledger counts as silent once it has gone unheard for its `stale_after` and this long besides,
/// which leaves time for an election and for finding another follower.
pub const SILENCE_GRACE: Duration = Duration::from_secs(3);
/// Unanswered commands on one connection. Further calls wait.
pub const CONNECTION_COMMAND_BYTES_MAX: usize = 1 << 20;
/// They wait for as long as a leader lets a burst wait. After that they are `overloaded`.
pub const CONNECTION_FULL_TIME_MAX: Duration = Duration::from_micros(admission::shedding::WAIT_MAX);
/// A relay's calls that wait for the one before: its widest window, and a frame's worth of proofs.
pub const CONNECTION_RELAY_CALLS_MAX: usize = 256;
pub const CONNECTION_PROOF_BYTES_MAX: usize = 1 << 20;
/// Unanswered orders and cancels for one ledger, over all connections. Closes have as much as cancels.
/// Each is well below what a leader takes from one connection. Further ones are `overloaded`.
pub const ORDER_BYTES_MAX: usize = 8 << 20;
pub const CANCEL_BYTES_MAX: usize = 4 << 20;
/// What a connection may have of each even then: a full batch of cancels.
pub const COMMAND_BYTES_ASSURED: usize = 4 << 10;
/// Unanswered queries on one connection. Further calls wait.
pub const CONNECTION_QUERIES_MAX: usize = 64;
/// Its questions about commands' outcomes, of which as many are asked at once. Further ones are
/// `overloaded`. Each shed order brings one, so waiting for them would make later orders expire.
pub const CONNECTION_OUTCOMES_MAX: usize = 2_048;
/// Orders that a follower is being asked about, over all connections. Callers take turns at more.
pub const LISTED_ORDERS_MAX: usize = 128 * wire::REVOCATIONS_MAX;
/// How long one waits for that. An order's usual deadline has then passed.
pub const LIST_WAIT_MAX: Duration = Duration::from_secs(3);
/// Queries that one ledger's follower has at once. Further ones wait their turn.
pub const QUERIES_MAX: usize = 1_024;
/// Of those, the queries of conflated feeds, which thus leave room for all others.
pub const CONFLATED_QUERIES_MAX: usize = QUERIES_MAX / 2;
/// How long a caller waits for a turn at a copy of the venue. The longest scenarios take under 20 s.
pub const TURN_WAIT_MAX: Duration = Duration::from_secs(30);

/// Subscriptions on one connection.
pub const CONNECTION_SUBSCRIPTIONS_MAX: usize = client::GATEWAY_SUBSCRIPTIONS_MAX;
/// Of those, streams of records and of proofs, each of which may need a connection to a replica.
pub const CONNECTION_STREAMS_MAX: usize = 4;
/// Subscriptions that a gateway holds at one ledger's feed server or follower.
pub const TOPICS_MAX: usize = 200_000;
/// An account's first readers are its owner's programs, and are served as promptly as commands. Any
/// beyond this many take turns with the readers of market data.
pub const PROMPT_READERS_MAX: usize = 16;
/// The levels on each side that a conflated book may have. They are few, so that readers share them.
pub const DEPTH_LEVELS: [u32; 6] = [1, 5, 10, 20, 50, 100];
/// How long a topic's updates are kept for readers that are behind.
pub const UPDATES_KEPT: Duration = Duration::from_secs(5);
/// How much of them is kept.
pub const UPDATE_BYTES_KEPT: usize = 1 << 20;
/// How long a snapshot serves further subscribers.
pub const SNAPSHOT_KEPT: Duration = Duration::from_millis(100);
/// Connections to one ledger that relays take turns at: half for proofs that are catching up, and
/// half for delivering proofs.
pub const RELAY_CONNECTIONS_MAX: usize = 256;
/// How long one turn waits for a proof that is catching up. A source sends one far more often.
pub const CATCH_UP_TURN: Duration = Duration::from_secs(1);
/// Connections to one ledger for readers of records, who thus take none from relays.
pub const RECORD_CONNECTIONS_MAX: usize = 64;
/// How long a reader keeps one of them while another has none. It then resumes in its turn.
pub const RECORDS_LEASE: Duration = Duration::from_secs(5);

/// Proofs of certified states that one ledger's follower is asked for at once. Further ones take turns.
pub const STATE_PROOFS_MAX: usize = 1_024;
/// The same for states whose records will all be read.
pub const WHOLE_STATES_MAX: usize = 64;
/// The same for pages of records or messages. A proof may wait behind a megabyte for each.
pub const PAGES_MAX: usize = 16;
/// How long a caller waits for a state to be certified. A follower says within 5 s why it is not.
pub const STATE_WAIT_MAX: Duration = Duration::from_millis(5_500);

/// What a connection waits, once its credit is spent, for each subscription that it opens.
pub const SUBSCRIPTION_COST: Duration = Duration::from_micros(250);
/// The same for each bad signature, bad proof or unreadable message.
pub const JUNK_COST: Duration = Duration::from_millis(20);
/// How much of those costs a connection may run up without waiting.
pub const CREDIT: Duration = Duration::from_secs(1);

/// How long a survey waits for a replica.
pub const SURVEY_TIME: Duration = Duration::from_secs(2);
/// How long it serves further callers.
pub const SURVEY_KEPT: Duration = Duration::from_millis(500);

/// How long a short statement of backing serves further callers, and a full one.
pub const SHORT_STATEMENT_KEPT: Duration = Duration::from_secs(1);
pub const FULL_STATEMENT_KEPT: Duration = Duration::from_secs(20);
/// The same for a failure to make one.
pub const FAILURE_KEPT: Duration = Duration::from_secs(1);
/// Statements of single accounts that are made at once. Further ones wait their turn.
pub const STATEMENTS_MAX: usize = 16;

/// How many clients a process with `files_max` open files can hold, and still reach its `ledgers`.
/// It keeps at most half of the files for itself.
pub(crate) fn connections_within(files_max: u64, ledgers: usize) -> usize {
    let files = usize::try_from(files_max).unwrap_or(usize::MAX);
    let own = (OWN_FILES + ledgers * OWN_FILES_PER_LEDGER).min(files / 2);
    CONNECTIONS_MAX.min(files - own)
}

#[test]
fn clients_never_get_all_of_the_open_files() {
    let within = [1_024, 4_096, u64::MAX].map(|files| connections_within(files, 4));
    assert_eq!(within, [512, 2_432, CONNECTIONS_MAX]);
}
