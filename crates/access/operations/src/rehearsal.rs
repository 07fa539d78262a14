//! The deployment file for rehearsing a restore. It holds no address of the real deployment, so
//! nothing that runs from it can reach a real replica.

use wire::{Deployment, KEYS, LedgerId, Refusal, ReplicaInfo};

use crate::card::addresses;
use crate::{Error, Result};

/// `real`, with the `replicas` of `ledger` at the `spares`, and every other ledger nowhere.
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
        place(replica, [Deployment::NOWHERE; 3].map(str::to_owned));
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

/// Refuses a backup whose `holders` are later than those of a rehearsal's file. They would overrule
/// it, and send the copy to their real addresses.
pub(crate) fn require_contained(
    file: &Deployment,
    ledger: LedgerId,
    holders: &[ReplicaInfo],
) -> Result<()> {
    let mut seats = holders.iter().zip(&file.ledgers[ledger.index()].replicas);
    let is_overruled = seats.any(|(held, listed)| held.generation > listed.generation);
    let cause = "a replica was replaced after this rehearsal's file was written, so the copy would reach \
                 the real ledger; run `tidewater operator plan-rehearsal` again";
    Ok(Refusal::unless(!(file.is_rehearsal() && is_overruled), cause)?)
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

#[test]
fn a_rehearsal_refuses_a_backup_from_after_a_replacement() {
    let (real, ledger) = (fixtures::deployment(1), LedgerId(1));
    let mut holders = real.ledgers[1].replicas.clone();
    let spares = Vec::from_iter((0..KEYS).map(|seat| format!("spare-{seat}:7000")));
    let rehearsal = deployment(&real, ledger, holders.clone(), &spares).unwrap();
    assert!(require_contained(&rehearsal, ledger, &holders).is_ok());
    holders[2].generation += 1;
    assert!(require_contained(&rehearsal, ledger, &holders).is_err());
    assert!(require_contained(&real, ledger, &holders).is_ok());
}
