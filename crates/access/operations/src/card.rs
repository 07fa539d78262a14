//! A replica's card: the public halves of the keys on its machine, and where to find it.

use std::path::Path;

use cluster::keys;
use serde::{Deserialize, Serialize};
use wire::{Key, KeySet, LedgerInfo, LedgerView, Operation, Refusal, ReplicaId, ReplicaInfo};

use crate::{Error, Result, files};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    /// The key that it will sign checkpoints with.
    pub link_key: Key,
    pub replica: ReplicaInfo,
}

impl Card {
    /// Makes a new replica's keys in `folder`, and writes its card to `out`. It listens on `port`
    /// and the two after it.
    pub fn for_new_replica(
        folder: &keys::Folder,
        host: &str,
        port: u16,
        out: &Path,
    ) -> Result<Self> {
        let [peer_address, client_address, metrics_address] = addresses(host, port)?;
        let secrets = [folder.identity_path(), folder.link_path()].map(|it| (it, keys::generate()));
        let [identity, link_key] = secrets.each_ref().map(|(_, key)| key.public());
        let replica =
            ReplicaInfo { identity, peer_address, client_address, metrics_address, generation: 0 };
        let card = Self { link_key, replica };
        files::create_with_keys(out, &card, &secrets).map(|()| card)
    }

    /// Adds a link key to the `folder` of one of `replicas`, and writes its card to `out`. Its
    /// earlier keys stay.
    pub fn with_new_link_key<'a>(
        folder: &keys::Folder,
        replicas: impl IntoIterator<Item = &'a ReplicaInfo>,
        out: &Path,
    ) -> Result<Self> {
        let identity = keys::read(&folder.identity_path())?.public();
        let replica = replicas.into_iter().find(|replica| replica.identity == identity);
        let replica = replica.cloned().ok_or_else(|| {
            let advice = "run `tidewater operator refresh` if it replaced a replica";
            Error::invalid(format!("no replica has the identity {identity}; {advice}"))
        })?;
        let mut paths = (1..).map(|number| folder.0.join(format!("link-{number}.key")));
        let path = paths.find(|path| !path.exists()).expect("some number is free");
        let key = keys::generate();
        let card = Self { link_key: key.public(), replica };
        files::create_with_keys(out, &card, &[(path, key)]).map(|()| card)
    }

    /// The operation that gives `seat` to this card's replica. `listed` is the ledger in the
    /// deployment file.
    pub fn replacing(
        &self,
        ledger: &LedgerView,
        listed: &LedgerInfo,
        seat: ReplicaId,
    ) -> Result<Operation> {
        let mut replicas = ledger.replicas.clone();
        let holder =
            replicas.get_mut(seat.index()).ok_or(Refusal::out_of_range("replica number"))?;
        // Replicas and files remember generations that a restore has lost, and ignore one that is no
        // higher. So generations go on from the restore's stamp, as the ids of liens and orders do.
        let restored = ledger.restores.iter().map(|it| it.stamp.0).max().unwrap_or(0);
        let last = holder.generation.max(listed.replicas[seat.index()].generation).max(restored);
        let with = ReplicaInfo { generation: last + 1, ..self.replica.clone() };
        *holder = with.clone();
        wire::check_replicas(&replicas)?;
        Ok(Operation::ReplaceReplica { replica: seat, with })
    }

    /// The seat that this card's replica holds, if it is one of `ledger`'s.
    pub fn seat_in(&self, ledger: &LedgerView) -> Option<usize> {
        ledger.replicas.iter().position(|replica| replica.identity == self.replica.identity)
    }

    /// `keys`, with each card's link key in the seat of that card's replica. Nobody orders keys by
    /// hand, because a key in the wrong seat would leave the ledger unable to sign.
    pub fn seat_keys(cards: &[Self], ledger: &LedgerView, mut keys: KeySet) -> Result<KeySet> {
        let mut seats = vec![];
        for card in cards {
            let identity = card.replica.identity;
            let seat = card.seat_in(ledger).ok_or_else(|| {
                Error::invalid(format!("no replica of this ledger has the identity {identity}"))
            })?;
            Refusal::unless(!seats.contains(&seat), format_args!("replica {seat} has two cards"))?;
            seats.push(seat);
            keys.0[seat] = card.link_key;
        }
        keys.check()?;
        Ok(keys)
    }
}

/// The peer, client and metrics addresses of a replica that listens on `port` and the two after it.
pub(crate) fn addresses(host: &str, port: u16) -> Result<[String; 3]> {
    Refusal::unless((1..=u16::MAX - 2).contains(&port), "the port must be from 1 to 65533")?;
    let is_bracketed = host.starts_with('[') && host.ends_with(']');
    let is_plain = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
    Refusal::unless(
        is_bracketed || (1..=255).contains(&host.len()) && host.chars().all(is_plain),
        format_args!("{host:?} is not a host name, an IPv4 address or an [IPv6] address"),
    )?;
    Ok([0, 1, 2].map(|offset| format!("{host}:{}", port + offset)))
}
