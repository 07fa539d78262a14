//! The deployment file for rehearsing a restore. It holds no address of the real deployment, so
//! nothing that runs from it can reach a real replica.

use wire::{Deployment, KEYS, LedgerId, Refusal, ReplicaInfo};

use crate::card::addresses;
use crate::{Error, Result};

/// Nothing can listen on port 0.
const NOWHERE: &str = "127.0.0.1:0";

/// `real`, with the `replicas` of `ledger` at the `spares`, and every other ledger nowhere.
///
/// `replicas` must be the present ones: a backup that named a later holder of a seat would
/// overrule the file, and send the copy to that holder's real address.
pub fn deployment(
    real: &Deployment,
    ledger: LedgerId,
    replicas: Vec<ReplicaInfo>,
    spares: &[String],
) -> Result<Deployment> {
    Refusal::unless(spares.len() == KEYS, "name five spare addresses, one for each replica")?;
    let mut copy = real.clone();
    copy.ledgers[ledger.index()].replicas = replicas;
    let all = copy.ledgers.iter().flat_map(|info| &info.replicas);
    let mut taken: Vec<_> = all
        .flat_map(|it| [&it.peer_address, &it.client_address, &it.metrics_address])
        .cloned()
        .collect();
    for replica in copy.ledgers.iter_mut().flat_map(|info| &mut info.replicas) {
        place(replica, [NOWHERE; 3].map(str::to_owned));
    }
    for (replica, spare) in copy.ledgers[ledger.index()].replicas.iter_mut().zip(spares) {
        let spare = parse(spare)?;
        if let Some(address) = spare.iter().find(|address| taken.contains(address)) {
            return Err(Error::invalid(format!("another replica has the address {address}")));
        }
        taken.extend(spare.clone());
        place(replica, spare);
    }
    copy.check()?;
    Ok(copy)
}

fn place(replica: &mut ReplicaInfo, addresses: [String; 3]) {
    [replica.peer_address, replica.client_address, replica.metrics_address] = addresses;
}

fn parse(spare: &str) -> Result<[String; 3]> {
    let parts = spare.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) =
        parts.ok_or_else(|| Error::invalid(format!("{spare:?} is not host:port")))?;
    addresses(host, port)
}
