//! What a seed fixes before the run begins.
//!
//! Windows and intervals are seconds long, where a real deployment's are minutes or hours, so that
//! a short run reaches stale links, lapses, expiries, settlements and snapshots.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use faults::{Hindered, Hindrance};
use fixtures::{key, key_set};
use host::Random;
use wire::{
    Deployment, LedgerId, Market, MarketId, Protocol, ReplicaInfo, SecretKey, Span, Version,
};

use crate::logbook::Seat;

const COLLATERAL_LEDGERS: u16 = 3;
pub(crate) const LATECOMER: LedgerId = LedgerId(COLLATERAL_LEDGERS + 1);

#[derive(Clone)]
pub(crate) struct Setup {
    pub(crate) seed: u64,
    pub(crate) random: Random,
    pub(crate) deployment: Arc<Deployment>,
    /// How long faults are drawn for.
    pub(crate) storm: Duration,
    /// The one-way delay of a healthy network.
    pub(crate) delay: Range<Duration>,
    pub(crate) log_kept_bytes: u64,
    pub(crate) snapshot_period: Span,
    /// Whether links are suspended and repaired, and whether whole ledgers are restored as well.
    pub(crate) has_repairs: bool,
    pub(crate) has_restores: bool,
    /// Whether one asset comes and goes through a gate.
    pub(crate) has_gate: bool,
    /// Whether tokens are stolen from behind it, so that the venue puts that asset in doubt.
    pub(crate) has_thefts: bool,
    /// Whether a leader lies about heights and stamps, once the other faults have healed.
    pub(crate) has_liar: bool,
    /// Whether [`LATECOMER`] is added during the run, and then retired.
    pub(crate) has_latecomer: bool,
    /// Whether lagging relays are the only fault, so that no outage excuses a late seizure.
    pub(crate) has_only_lag: bool,
    /// Whether a price crashes once the faults have healed, so far that the operators must confirm it.
    pub(crate) has_last_crash: bool,
    /// The ledgers begin at this version. From an old one they are upgraded amid the faults.
    pub(crate) first_version: Version,
}

impl Setup {
    pub(crate) fn has_upgrade(&self) -> bool {
        self.first_version < Version::CURRENT
    }

    /// The one of each ledger's two observers whose disk may be spoiled.
    pub(crate) fn fragile_observer(&self) -> usize {
        self.seed as usize % 2
    }

    /// In some seeds that observer soon turns its records into summaries. The audit reads the other's.
    pub(crate) fn records_bytes_max(&self, observer: usize) -> Option<u64> {
        let bounds = [None, None, Some(16 << 10), Some(128 << 10)];
        let bound = *Random::from_seed(self.seed.rotate_left(12)).pick(&bounds);
        bound.filter(|_| observer == self.fragile_observer())
    }

    /// In some seeds, every link runs steadily behind throughout the storm. Most stay fresh even so.
    pub(crate) fn lags(&self) -> Option<Vec<Hindered>> {
        let random = Random::from_seed(self.seed.rotate_left(48));
        let Protocol { stale_after, seizure_window, .. } = self.deployment.protocol;
        let lag = |ledger| {
            let most = if random.one_in(4) { seizure_window.0 } else { stale_after.0 / 2 };
            let by = Hindrance::Lag(Span(random.range(most / 2..most)));
            Hindered { links: vec![(LedgerId::VENUE, ledger)], by }
        };
        let ledgers = self.deployment.peers_of(LedgerId::VENUE);
        matches!(self.seed % 32, 16 | 22).then(|| ledgers.map(lag).collect())
    }

    pub(crate) fn draw(seed: u64) -> Self {
        // The world draws from `seed` itself.
        let random = Random::from_seed(!seed);
        let mut deployment = fixtures::deployment(COLLATERAL_LEDGERS);
        let pace = *random.pick(&[100, 200, 250, 250]);
        let stale_after = pace * random.range(4..9);
        deployment.protocol = Protocol {
            pace: Span::millis(pace),
            stale_after: Span::millis(stale_after),
            seizure_window: Span::millis(stale_after + random.range(0..2_000)),
            backlog_max: *random.pick(&[8, 1_000, 1_000]),
        };
        deployment.venue.reporters =
            (0..*random.pick(&[1, 3, 3, 5])).map(|seat| reporter(seat).public()).collect();
        deployment.venue.price_age_max = Span::millis(random.range(1_000..4_000));
        deployment.venue.settlement_interval = Span::millis(random.range(1_000..8_000));
        deployment.markets.push(Market::standard(MarketId(1), "ETH"));
        // In most seeds an outage can outlast the overtime.
        let overtimes = [0, 500, 2_000, 60_000].map(Span::millis);
        deployment.overtime = Some(*Random::from_seed(seed.rotate_left(24)).pick(&overtimes));
        let disasters = Random::from_seed(seed.rotate_left(32)).range(0..8);
        let has_only_lag = seed % 32 == 16;
        if has_only_lag {
            let (pace, stale_after) = (Span::millis(100), Span::seconds(2));
            let seizure_window = Span::seconds(4);
            deployment.protocol =
                Protocol { pace, stale_after, seizure_window, backlog_max: 1_000 };
        }
        let has_latecomer = seed % 32 == 17;
        if has_latecomer {
            deployment.ledgers.extend(fixtures::deployment(LATECOMER.0).ledgers.pop());
            deployment.added_links.push(key_set(LINK_KEY_SETS[0], LedgerId::VENUE));
        }
        let first_version = match seed % 64 {
            11 | 43 => Version::V6,
            27 | 42 | 59 => Version::V5,
            31 => Version::V4,
            _ => Version::CURRENT,
        };
        // In the others, readers have their feeds from followers.
        if seed % 4 < 2 {
            deployment = fixtures::with_feed_servers(deployment);
        }
        // The others have an older deployment file, which names no version.
        if first_version >= Version::V6 && !seed.is_multiple_of(7) {
            deployment.founding_version = Some(first_version);
        }
        Self {
            seed,
            has_gate: seed.is_multiple_of(3)
                && deployment.founding_version.is_some()
                && !has_only_lag,
            has_thefts: seed % 48 == 24,
            // A restored ledger may still be closed then.
            has_liar: matches!(seed % 64, 21 | 38 | 53 | 61) && disasters >= 2,
            has_latecomer,
            has_only_lag,
            has_last_crash: seed % 16 == 5,
            first_version,
            has_repairs: disasters < 3 && !has_latecomer && !has_only_lag,
            has_restores: disasters < 2 && !has_latecomer && !has_only_lag,
            deployment: Arc::new(fixtures::with_observers(deployment)),
            storm: Duration::from_millis(if has_only_lag {
                30_000
            } else {
                random.range(6_000..14_000)
            }),
            delay: Duration::from_micros(100)..Duration::from_millis(*random.pick(&[1, 3, 3, 15])),
            log_kept_bytes: *random.pick(&[2 << 10, 8 << 10, 32 << 10, 32 << 20]),
            snapshot_period: Span::millis(
                *Random::from_seed(seed.rotate_left(16)).pick(&[250, 500, 2_000]),
            ),
            random,
        }
    }
}

/// How long a step of work takes on the machine with that `name`. The slowest cannot keep up with
/// a burst, so the leader's governor has to act.
pub(crate) fn step_time(seed: u64, name: &str) -> Duration {
    let seed = name.bytes().fold(seed, |seed, byte| seed.rotate_left(7) ^ u64::from(byte));
    Duration::from_micros(*Random::from_seed(seed).pick(&[2, 5, 50, 500]))
}

pub(crate) fn reporter(seat: usize) -> SecretKey {
    key("reporter", LedgerId::VENUE, seat)
}

/// The identity and the addresses of a seat's founder, or of a later holder.
pub(crate) fn holder((ledger, replica): Seat, generation: u64) -> (SecretKey, ReplicaInfo) {
    let primes = "'".repeat(generation as usize);
    let identity = key(&format!("identity{primes}"), ledger, replica.index());
    let [peer_address, client_address, metrics_address] =
        [1, 2, 3].map(|port| format!("ledger{ledger}-{replica}{primes}:{port}"));
    let info = ReplicaInfo {
        identity: identity.public(),
        generation,
        peer_address,
        client_address,
        metrics_address,
    };
    (identity, info)
}

/// The names, for [`key`], of the sets of link keys that a ledger rotates through.
pub(crate) const LINK_KEY_SETS: [&str; 3] = ["link", "second link", "third link"];

/// How many repairs of one link the replicas have keys for.
pub(crate) const REPAIRS_MAX: usize = 32;

/// The name, for [`key`], of both ends' keys in one repair of the link with `home`.
pub(crate) fn repair_keys(home: LedgerId, attempt: usize) -> String {
    format!("repair {attempt} of link {home}")
}
