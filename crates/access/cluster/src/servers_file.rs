//! The file beside a deployment file that lists each ledger's observers and feed servers.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wire::{Deployment, DeploymentId, OBSERVERS_MIN, Servers};

use crate::files::write_over;
use crate::{Error, Result, bad_config, read_config};

const REREAD_GAP: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    deployment: DeploymentId,
    #[serde(default)]
    ledger: Servers,
}

/// For `deployment.toml`, this is `deployment.servers.toml`.
pub fn path_beside(deployment_file: &Path) -> PathBuf {
    deployment_file.with_extension("servers.toml")
}

/// The servers of the deployment with this `id`. With no file, there are none.
pub(crate) fn read(deployment_file: &Path, id: DeploymentId) -> Result<Servers> {
    let path = &path_beside(deployment_file);
    match path.try_exists().map_err(Error::io("read", path))? {
        true => read_at(path, id),
        false => Ok(Servers::default()),
    }
}

fn read_at(path: &Path, id: DeploymentId) -> Result<Servers> {
    let contents: Contents = toml::from_str(&read_config(path)?).map_err(bad_config(path))?;
    if contents.deployment != id {
        return Err(bad_config(path)("it is of another deployment"));
    }
    contents.ledger.check().map_err(bad_config(path))?;
    Ok(contents.ledger)
}

/// Records the servers of `deployment`.
pub fn write(deployment_file: &Path, deployment: &Deployment) -> Result<()> {
    let path = &path_beside(deployment_file);
    deployment.servers.check().map_err(bad_config(path))?;
    let contents = Contents { deployment: deployment.id, ledger: deployment.servers.clone() };
    let text = toml::to_string_pretty(&contents).expect("every field has a TOML form");
    write_over(path, text.as_bytes()).map_err(Error::io("write", path))
}

/// Reads the file again every second, for as long as the result is held. While the file is missing or
/// wrong, or takes the observers of the ledger with this `name` below their minimum, the last good list stands.
pub fn watch(
    deployment_file: &Path,
    deployment: &Deployment,
    name: &str,
) -> watch::Receiver<Servers> {
    let (path, id, name) = (path_beside(deployment_file), deployment.id, name.to_owned());
    let (sender, receiver) = watch::channel(deployment.servers.clone());
    std::thread::spawn(move || {
        let mut last_error = None;
        while !sender.is_closed() {
            std::thread::sleep(REREAD_GAP);
            let error = reread(&path, (id, &name), &sender).err().map(|error| error.to_string());
            let has_list = !sender.borrow().0.is_empty();
            if error.is_some() && error != last_error && (has_list || path.exists()) {
                tracing::warn!(error, "keeping the last list of servers");
            }
            last_error = error;
        }
    });
    receiver
}

fn reread(
    path: &Path,
    (id, name): (DeploymentId, &str),
    list: &watch::Sender<Servers>,
) -> Result<()> {
    let servers = read_at(path, id)?;
    let observers = |list: &Servers| list.of(name).observers.len().min(OBSERVERS_MIN);
    if observers(&servers) < observers(&list.borrow()) {
        return Err(bad_config(path)(format!("it lists too few observers of {name}")));
    }
    if *list.borrow() != servers {
        tracing::info!("the list of servers has changed");
        list.send_replace(servers);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use wire::SecretKey;

    use super::*;

    const ID: DeploymentId = DeploymentId([7; 16]);

    fn text(id: DeploymentId, identity: &str) -> String {
        format!(
            "deployment = '{id}'\n[[ledger.venue.observer]]\nidentity = '{identity}'\n\
             client_address = 'a:1'\nmetrics_address = 'a:2'\n"
        )
    }

    #[test]
    fn a_wrong_or_missing_file_leaves_the_last_list() {
        let folder = tempfile::tempdir().unwrap();
        let (path, list) = (folder.path().join("servers.toml"), watch::Sender::default());
        let key = SecretKey::from_phrase("observer").public();
        std::fs::write(&path, text(ID, &key.to_string())).unwrap();
        reread(&path, (ID, "Venue"), &list).unwrap();

        let foreign = text(DeploymentId([8; 16]), &SecretKey::from_phrase("").public().to_string());
        let misspelt = text(ID, &key.to_string()).replace("observer", "observers");
        let another_partys = text(ID, &key.to_string()).replace("venue", "saltmarsh");
        for wrong in [String::new(), text(ID, "12"), foreign, misspelt, another_partys] {
            std::fs::write(&path, &wrong).unwrap();
            assert!(reread(&path, (ID, "Venue"), &list).is_err(), "{wrong}");
        }
        std::fs::remove_file(&path).unwrap();
        assert!(reread(&path, (ID, "Venue"), &list).is_err());
        assert!(list.borrow().of("Venue").has_observer(key));
    }
}
