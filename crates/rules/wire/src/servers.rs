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
    /// The term and index of the last entry that it has synced, once it has a snapshot.
    pub synced: Option<(u64, u64)>,
    /// For each `(after, last)`, it has a record or a summary of the blocks above `after`, up to `last`.
    pub records: Vec<(u64, u64)>,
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
