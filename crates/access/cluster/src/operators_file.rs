//! The file beside a deployment file that names the operators who have replaced the first ones.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wire::{Deployment, DeploymentId, KeySet};

use crate::files::write_over;
use crate::{Error, Result, bad_config, read_config};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    deployment: DeploymentId,
    operators: BTreeMap<String, KeySet>,
}

/// For `deployment.toml`, this is `deployment.operators.toml`.
pub fn path_beside(deployment_file: &Path) -> PathBuf {
    deployment_file.with_extension("operators.toml")
}

/// The later operators of `deployment`. With no file, there are none.
pub(crate) fn read(
    deployment_file: &Path,
    deployment: &Deployment,
) -> Result<BTreeMap<String, KeySet>> {
    let path = &path_beside(deployment_file);
    if !path.try_exists().map_err(Error::io("read", path))? {
        return Ok(BTreeMap::new());
    }
    let contents: Contents = toml::from_str(&read_config(path)?).map_err(bad_config(path))?;
    if contents.deployment != deployment.id {
        let cause = "it is of another deployment; delete it, and run `tidewater operator refresh`";
        return Err(bad_config(path)(cause));
    }
    contents.operators.values().try_for_each(KeySet::check).map_err(bad_config(path))?;
    Ok(contents.operators)
}

/// Records the later operators of `deployment`.
pub fn write(deployment_file: &Path, deployment: &Deployment) -> Result<()> {
    let path = &path_beside(deployment_file);
    let contents =
        Contents { deployment: deployment.id, operators: deployment.later_operators.clone() };
    let text = toml::to_string_pretty(&contents).expect("every field has a TOML form");
    write_over(path, text.as_bytes()).map_err(Error::io("write", path))
}
