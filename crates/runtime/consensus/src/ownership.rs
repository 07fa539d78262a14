//! Refuses another group's folder, before anything is written to it.

use host::Host;
use store::Header;

use crate::endorsement::read_meta;
use crate::{Config, StartError, memo};

/// Refuses if the folder's roster or snapshot shows that it is another group's. It changes nothing.
pub async fn require_own_folder(host: &Host, config: &Config) -> Result<(), StartError> {
    let (disk, own) = (host.disk.clone(), config.clone());
    let is_foreign = host.compute(move || {
        let folder = disk.folder(&own.folder)?;
        Ok::<_, store::Error>(match memo::read(&*folder)? {
            Some((group, _)) => group != own.group,
            None => Header::read(&*folder)?.is_some_and(|header| is_foreign(&header, &own)),
        })
    });
    match is_foreign.await? {
        true => Err(StartError::ForeignFolder(config.folder.clone())),
        false => Ok(()),
    }
}

/// The signatures on a snapshot name its group. One that has none names its holders, and a founder's
/// key never changes.
fn is_foreign(header: &Header, config: &Config) -> bool {
    let Ok((label, endorsements)) = read_meta(&header.meta) else { return false };
    if let Some(hash) = header.hash.filter(|_| !endorsements.is_empty()) {
        return !endorsements.iter().any(|it| it.is_for(config, header.last.into(), hash));
    }
    let seats = label.layout.holders.values().zip(&config.members);
    let founders = Vec::from_iter(
        seats.filter(|(held, listed)| (held.generation, listed.generation) == (0, 0)),
    );
    !founders.is_empty() && founders.iter().all(|(held, listed)| held.key != listed.key)
}
