//! Changes to the list of a ledger's observers and feed servers. None needs the ledger's operators to sign,
//! since each replica's machine keeps its own copy of the list.

use std::path::Path;

use cluster::keys;
use wire::{
    Coverage, Deployment, Key, LedgerId, LedgerServers, OBSERVERS_MIN, Refusal, ServerInfo,
};

use crate::card::addresses;
use crate::{Error, Result, files};

/// Makes a new server's key in `folder`, and writes its card to `out`. It listens on `port` and the next.
pub fn make_card(folder: &keys::Folder, host: &str, port: u16, out: &Path) -> Result<ServerInfo> {
    let [client_address, metrics_address, _] = addresses(host, port)?;
    let secret = keys::generate();
    let card = ServerInfo { identity: secret.public(), client_address, metrics_address };
    files::create_with_keys(out, &card, &[(folder.identity_path(), secret)]).map(|()| card)
}

/// Lists `new` servers for `ledger`. One that is listed already takes its new addresses.
pub fn add(deployment: &mut Deployment, ledger: LedgerId, new: LedgerServers) -> Result<()> {
    let mut listed = deployment.servers_of(ledger);
    for (listed, new) in
        [(&mut listed.observers, new.observers), (&mut listed.feed_servers, new.feed_servers)]
    {
        for server in new {
            match listed.iter_mut().find(|it| it.identity == server.identity) {
                Some(known) => *known = server,
                None => listed.push(server),
            }
        }
    }
    set(deployment, ledger, listed)
}

/// Takes a server off `ledger`'s list, unless that would leave too few observers.
pub fn remove(deployment: &mut Deployment, ledger: LedgerId, identity: Key) -> Result<()> {
    let mut listed = deployment.servers_of(ledger);
    if listed.has_observer(identity) {
        let advice = "add its successor first, since a ledger needs two observers";
        Refusal::unless(listed.observers.len() > OBSERVERS_MIN, advice)?;
    } else if !listed.has_feed_server(identity) {
        return Err(Error::invalid(format!(
            "no server of this ledger has the identity {identity}"
        )));
    }
    listed.observers.retain(|it| it.identity != identity);
    listed.feed_servers.retain(|it| it.identity != identity);
    set(deployment, ledger, listed)
}

/// Refuses to take an observer away if it has blocks, or may have some, that those which `stay` lack.
/// Of one that does not answer, the coverage is `None`.
pub fn require_spare(leaving: Option<&Coverage>, stay: &[Option<Coverage>]) -> Result<()> {
    let lacking = Coverage::missing_from_all(stay.iter().flatten());
    let may_supply = |run: &(u64, u64)| {
        leaving.is_none_or(|it| it.last < run.1 || it.within(*run).next().is_some())
    };
    let Some((after, last)) = lacking.into_iter().find(may_supply) else { return Ok(()) };
    let blocks = match stay.iter().any(Option::is_some) {
        true => format!("blocks {} to {last}, which the others lack", after.saturating_add(1)),
        false => "some blocks, and no other observer answers".to_owned(),
    };
    Err(Error::invalid(format!(
        "this observer may be the only one with the records of {blocks}; wait until `servers list` shows \
         that another lacks none, or give them up with --lose-records"
    )))
}

fn set(deployment: &mut Deployment, ledger: LedgerId, servers: LedgerServers) -> Result<()> {
    servers.check()?;
    let name = deployment.ledger(ledger)?.name.clone();
    deployment.servers.0.retain(|listed, _| !listed.eq_ignore_ascii_case(&name));
    deployment.servers.0.insert(name, servers);
    Ok(())
}

#[test]
fn an_observer_is_spare_only_if_those_that_stay_have_all_that_it_may_have() {
    let with = |expired, runs: &[_], last| Some(Coverage::new(expired, runs.to_vec(), last));
    let (whole, new, pruned) =
        (with(0, &[(0, 90)], 90), with(0, &[(50, 80)], 80), with(50, &[(50, 80)], 80));
    let is_spare = |leaving: &Option<Coverage>, stay: [&Option<Coverage>; 2]| {
        require_spare(leaving.as_ref(), &stay.map(Clone::clone)).is_ok()
    };
    for leaving in [&whole, &None, &with(0, &[], 20)] {
        assert!(!is_spare(leaving, [&new, &None]) && !is_spare(leaving, [&None, &None]));
        assert!(is_spare(leaving, [&new, &whole]) && is_spare(leaving, [&pruned, &None]));
    }
    assert!(is_spare(&new, [&new, &new]));
    assert!(is_spare(&whole, [&new, &with(0, &[(0, 50), (70, 80)], 80)]));
}
