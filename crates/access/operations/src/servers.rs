//! Changes to the list of a ledger's observers and feed servers. None needs the ledger's operators to sign,
//! since each replica's machine keeps its own copy of the list.

use std::path::Path;

use cluster::keys;
use wire::{Deployment, Key, LedgerId, LedgerServers, OBSERVERS_MIN, Refusal, ServerInfo};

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

fn set(deployment: &mut Deployment, ledger: LedgerId, servers: LedgerServers) -> Result<()> {
    servers.check()?;
    let name = deployment.ledger(ledger)?.name.clone();
    deployment.servers.0.retain(|listed, _| !listed.eq_ignore_ascii_case(&name));
    deployment.servers.0.insert(name, servers);
    Ok(())
}
