//! The servers that read a ledger without voting, and what they tell its replicas.
//!
//! They are listed beside the deployment file. The list is no part of any ledger's state, so it can
//! change at any time.

use std::collections::BTreeMap;

use crate::derives::*;
use crate::*;

/// With fewer observers, losing one machine would lose records.
pub const OBSERVERS_MIN: usize = 2;
/// Each observer and feed server takes a copy of all that a ledger does from its replicas.
pub const OBSERVERS_MAX: usize = 4;
pub const FEED_SERVERS_MAX: usize = 4;
/// The most ranges of records in one report.
pub const KEPT_RANGES_MAX: usize = 64;

/// Where an observer or a feed server is. Addresses are `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerInfo {
    /// The key that it proves in TLS, and to the replicas.
    pub identity: Key,
    /// For the binary stream.
    pub client_address: String,
    /// For health checks and metrics.
    pub metrics_address: String,
}

/// One ledger's servers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerServers {
    #[serde(rename = "observer", skip_serializing_if = "Vec::is_empty")]
    pub observers: Vec<ServerInfo>,
    #[serde(rename = "feed_server", skip_serializing_if = "Vec::is_empty")]
    pub feed_servers: Vec<ServerInfo>,
}

/// Every ledger's servers, by its name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Servers(pub BTreeMap<String, LedgerServers>);

/// What a server signs to prove its identity on one connection to one replica.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct ServerGreeting {
    pub deployment: DeploymentId,
    pub ledger: LedgerId,
    /// The replica's identity, so that it cannot pass the signature on to another.
    pub replica: Key,
    pub challenge: Hash,
}

/// What an observer has on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    /// The term and number of the last block whose entry and record it has synced, once it has a snapshot.
    pub synced: Option<(u64, u64)>,
    /// For each `(after, last)`, it has a record or a summary of the blocks above `after`, up to `last`,
    /// unless its retention has dropped that.
    pub records: Vec<(u64, u64)>,
}

/// Which blocks an observer has a record or a summary of. A run is the block before it, and its last.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coverage {
    /// Retention has dropped the blocks up to this one.
    pub expired: u64,
    /// In order, and apart.
    pub runs: Vec<(u64, u64)>,
    /// The block that they should reach.
    pub last: u64,
    /// Whether it cannot store records just now.
    pub is_failing: bool,
}

impl Coverage {
    pub fn new(expired: u64, runs: Vec<(u64, u64)>, last: u64) -> Self {
        Self { expired, runs, last, is_failing: false }
    }

    /// The runs that it should have and lacks, at the start and the end as well as in between.
    pub fn missing(&self) -> Vec<(u64, u64)> {
        let (mut reached, mut missing) = (self.expired, vec![]);
        for &(after, last) in self.runs.iter().chain(&[(self.last, self.last)]) {
            missing.extend((reached < after).then_some((reached, after)));
            reached = reached.max(last);
        }
        missing
    }

    /// The parts of its runs that lie in another.
    pub fn within(&self, (after, last): (u64, u64)) -> impl Iterator<Item = (u64, u64)> + '_ {
        self.runs.iter().map(move |it| (it.0.max(after), it.1.min(last))).filter(|it| it.0 < it.1)
    }

    /// What is missing here, and that none of the `others` has or has yet to execute.
    pub fn beyond<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> Vec<(u64, u64)> {
        let unexpired =
            Vec::from_iter(others.into_iter().map(|it| Self { expired: 0, ..it.clone() }));
        Self::missing_from_all(unexpired.iter().chain([self]))
    }

    /// The runs that are missing from each of `all`. With none, that is everything.
    pub fn missing_from_all<'a>(all: impl IntoIterator<Item = &'a Self>) -> Vec<(u64, u64)> {
        all.into_iter().fold(vec![(0, u64::MAX)], |so_far, next| {
            let lacks = Self { runs: next.missing(), ..Self::default() };
            so_far.into_iter().flat_map(|run| lacks.within(run)).collect()
        })
    }
}

/// A hash that every replica and observer makes at the same block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub block: u64,
    pub subject: FingerprintSubject,
    pub hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum FingerprintSubject {
    /// What the blocks of one second did.
    Effects = 0,
    /// Released programs send 1, for a hash that is made in another way.
    State = 2,
}

impl ServerGreeting {
    pub fn signing_bytes(&self) -> Vec<u8> {
        encode_tagged(b"tidewater/server/1\0", self)
    }
}

impl LedgerServers {
    pub fn has_observer(&self, identity: Key) -> bool {
        self.observers.iter().any(|it| it.identity == identity)
    }

    pub fn has_feed_server(&self, identity: Key) -> bool {
        self.feed_servers.iter().any(|it| it.identity == identity)
    }

    pub fn check(&self) -> Result<(), Refusal> {
        Refusal::unless_within("observers", self.observers.len(), OBSERVERS_MAX)?;
        Refusal::unless_within("feed servers", self.feed_servers.len(), FEED_SERVERS_MAX)?;
        let all = || self.observers.iter().chain(&self.feed_servers);
        check_keys(&Vec::from_iter(all().map(|it| it.identity)))?;
        let mut addresses = all().flat_map(|it| [&it.client_address, &it.metrics_address]);
        addresses.try_for_each(|it| check_address(it))
    }
}

impl Servers {
    /// Those of the ledger with this name, in any case.
    pub fn of(&self, name: &str) -> LedgerServers {
        let found = self.0.iter().find(|(listed, _)| listed.eq_ignore_ascii_case(name));
        found.map(|(_, servers)| servers.clone()).unwrap_or_default()
    }

    pub fn check(&self) -> Result<(), Refusal> {
        let mut names = std::collections::BTreeSet::new();
        self.0.iter().try_for_each(|(name, servers)| {
            let is_new = names.insert(name.to_ascii_lowercase());
            Refusal::unless(is_new, format_args!("the ledger {name} is listed twice"))?;
            servers.check()
        })
    }
}

impl Deployment {
    /// The servers that were listed for `ledger` when this deployment was read.
    pub fn servers_of(&self, ledger: LedgerId) -> LedgerServers {
        self.ledger(ledger).map(|it| self.servers.of(&it.name)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(number: usize) -> ServerInfo {
        let identity = SecretKey::from_phrase(&number.to_string()).public();
        ServerInfo { identity, client_address: "a:1".into(), metrics_address: "a:2".into() }
    }

    #[test]
    fn blocks_are_missing_at_the_start_and_the_end_too_unless_they_have_expired() {
        let new = Coverage::new(0, vec![(10, 20), (30, 40)], 50);
        assert_eq!(new.missing(), [(0, 10), (20, 30), (40, 50)]);
        let old = Coverage::new(15, vec![(15, 25), (45, 60)], 60);
        assert_eq!(old.missing(), [(25, 45)]);
        assert_eq!(Coverage::missing_from_all([&new, &old]), [(25, 30), (40, 45)]);
        assert_eq!(new.beyond([&old]), [(0, 10), (25, 30), (40, 45)]);
        let behind = Coverage::new(0, vec![(0, 28)], 28);
        assert_eq!(new.beyond([&old, &behind]), []);
    }

    fn list(observers: &[usize], feed_servers: &[usize]) -> LedgerServers {
        let [observers, feed_servers] =
            [observers, feed_servers].map(|it| it.iter().copied().map(server).collect());
        LedgerServers { observers, feed_servers }
    }

    #[test]
    fn a_list_is_refused_if_it_is_long_or_ambiguous() {
        assert_eq!(list(&[0, 1, 2, 3], &[4, 5, 6, 7]).check(), Ok(()));
        let mut portless = list(&[0], &[]);
        portless.observers[0].client_address = "a".into();
        let (five, twice) = ([0, 1, 2, 3, 4], [0, 0]);
        for bad in
            [list(&five, &[]), list(&[], &five), list(&twice, &[]), list(&[0], &[0]), portless]
        {
            assert!(bad.check().is_err(), "{bad:?}");
        }
        let names = ["venue", "Venue"].map(|name| (name.to_owned(), list(&[0], &[])));
        assert!(Servers(names.into()).check().is_err());
    }
}
