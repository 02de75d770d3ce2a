//! The folder that `--dir` names: a cluster's addresses, and one credential for it.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use seine_cluster::{Address, Charter};
use seine_net::{Authority, Credential, Role};
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};
use crate::files;

const ADDRESSES: &str = "cluster.json";
const CREDENTIAL: &str = "credential.pem";
const CHARTER: &str = "charter.json";

#[derive(Serialize, Deserialize)]
struct Addresses {
    seeds: Vec<Address>,
}

#[derive(Clone, Debug)]
pub struct Access {
    pub dir: PathBuf,
    /// Any one keeper that is up leads to the rest.
    pub seeds: Vec<Address>,
}

/// Makes a cluster's identity in `dir`, with an operator's access to it.
pub fn found(dir: &Path, charter: &Charter) -> Result<Access, Error> {
    if Access::exists(dir) {
        return Err(Error::Other(format!("{} already holds a cluster", dir.display())));
    }
    make_private(dir)?;
    Authority::create()?.save(dir)?;
    files::write_versioned(&dir.join(CHARTER), charter)?;
    let seeds = charter.founders.iter().map(|keeper| keeper.address.clone()).collect();
    Access { dir: dir.into(), seeds }.grant(Role::Operator, "operator", dir)
}

fn make_private(dir: &Path) -> Result<(), Error> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).at(dir)
}

impl Access {
    pub fn exists(dir: &Path) -> bool {
        dir.join(ADDRESSES).exists()
    }

    pub fn open(dir: &Path) -> Result<Self, Error> {
        if !Self::exists(dir) {
            return Err(Error::NoCluster(dir.into()));
        }
        let Addresses { seeds } = files::read_versioned(&dir.join(ADDRESSES))?;
        Ok(Self { dir: dir.into(), seeds })
    }

    pub fn save_seeds(&self) -> Result<(), Error> {
        files::write_versioned(&self.dir.join(ADDRESSES), &Addresses { seeds: self.seeds.clone() })
    }

    pub fn credential_path(&self) -> PathBuf {
        self.dir.join(CREDENTIAL)
    }

    pub fn credential(&self) -> Result<Credential, Error> {
        Ok(Credential::load(&self.credential_path())?)
    }

    /// Only the founder's folder and those of keepers have it.
    pub fn charter(&self) -> Result<Charter, Error> {
        files::read_versioned(&self.dir.join(CHARTER))
    }

    /// Writes a folder for another node or client. Over an earlier one, it renews the credential,
    /// which a running process picks up. It needs the authority, which only the founder's folder has.
    pub fn grant(&self, role: Role, name: &str, dir: &Path) -> Result<Self, Error> {
        let credential = Authority::load(&self.dir)?.issue(role, name)?;
        make_private(dir)?;
        let granted = Self { dir: dir.into(), seeds: self.seeds.clone() };
        credential.save(&granted.credential_path())?;
        if role == Role::Keeper {
            files::write_versioned(&dir.join(CHARTER), &self.charter()?)?;
        }
        granted.save_seeds()?;
        Ok(granted)
    }
}
