//! The folder that `--dir` names: a cluster's addresses, one credential for it, and the holder's
//! storage keys.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use seine_cluster::{Address, Charter};
use seine_encryption::Key;
use seine_net::{Authority, Credential, Role};
use serde::{Deserialize, Serialize};

use crate::error::{At, Error};
use crate::files;

const ADDRESSES: &str = "cluster.json";
const CREDENTIAL: &str = "credential.pem";
const CHARTER: &str = "charter.json";
/// What makes a folder a cluster's, beside its addresses.
const PARTS: [&str; 3] = [Authority::FILE_NAME, CREDENTIAL, CHARTER];
/// It is there until a new cluster's folder is whole, and nothing uses the folder before that.
const UNFINISHED: &str = "unfinished-cluster";
/// The format of charters from which a restore has a name of its own.
const RESTORES_ARE_NAMED_SINCE: u32 = 7;

#[derive(Serialize, Deserialize)]
struct Addresses {
    seeds: Vec<Address>,
}

#[derive(Clone, Debug)]
pub struct Access {
    pub dir: PathBuf,
    /// Any one keeper that is up leads to the rest.
    pub seeds: Vec<Address>,
    /// The keepers that its clients have been told of, which all its clones share.
    pub learnt: Arc<Mutex<BTreeSet<Address>>>,
}

/// Makes a cluster's identity in `dir`, with an operator's access to it, and lets `finish` add the
/// rest. If that fails or is interrupted, the next call starts over.
pub fn found<T>(
    dir: &Path,
    charter: &Charter,
    finish: impl FnOnce(Access) -> Result<T, Error>,
) -> Result<T, Error> {
    make_private(dir)?;
    let (lock, unfinished) = (fs::File::open(dir).at(dir)?, dir.join(UNFINISHED));
    lock.lock().at(dir)?;
    if Access::exists(dir) {
        let advice = "choose another folder, or add to this one with `seine grant`";
        return Err(Error::Other(format!("{} already holds a cluster; {advice}", dir.display())));
    } else if unfinished.exists() {
        PARTS.iter().for_each(|name| _ = fs::remove_file(dir.join(name)));
    } else {
        refuse_remains(dir)?;
        files::replace(&unfinished, b"")?;
    }
    Authority::create()?.save(dir)?;
    files::write_versioned(&dir.join(CHARTER), charter)?;
    let seeds = charter.founders.iter().map(|keeper| keeper.address.clone()).collect();
    let made = finish(Access::new(dir, seeds).grant(Role::Operator, "operator", dir)?)?;
    fs::remove_file(&unfinished).and_then(|()| lock.sync_all()).at(&unfinished)?;
    Ok(made)
}

/// For a folder with no addresses. Every credential and storage key comes from the authority, so
/// nothing may advise or make a new cluster over it.
fn refuse_remains(dir: &Path) -> Result<(), Error> {
    PARTS.iter().find(|name| dir.join(name).exists()).map_or(Ok(()), |name| {
        Err(Error::Other(format!(
            "{} holds a cluster's {name}, but has lost its {ADDRESSES}; copy that from any other \
             folder of the cluster, or choose another folder for a new one",
            dir.display()
        )))
    })
}

pub fn make_private(dir: &Path) -> Result<(), Error> {
    let synced = make_private_unsynced(dir)?.into_iter().try_for_each(seine_files::sync_name);
    synced.map_err(|error| Error::Folder { path: dir.into(), error })
}

/// Returns the folders that it has made.
pub fn make_private_unsynced(dir: &Path) -> Result<Vec<&Path>, Error> {
    seine_files::make_private(dir).map_err(|error| Error::Folder { path: dir.into(), error })
}

impl Access {
    pub const LOCAL_SETTINGS: &str = "local.json";

    pub fn new(dir: &Path, seeds: Vec<Address>) -> Self {
        Self { dir: dir.into(), seeds, learnt: Arc::default() }
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join(ADDRESSES).exists() && !dir.join(UNFINISHED).exists()
    }

    pub fn open(dir: &Path) -> Result<Self, Error> {
        if dir.join(UNFINISHED).exists() {
            return Err(Error::NoCluster(dir.into()));
        }
        // A folder that may not be read fails below, with the reason.
        if matches!(dir.join(ADDRESSES).try_exists(), Ok(false)) {
            refuse_remains(dir)?;
            return Err(Error::NoCluster(dir.into()));
        }
        let Addresses { seeds } = files::read_versioned(&dir.join(ADDRESSES))?;
        Ok(Self::new(dir, seeds))
    }

    /// The seeds, and after them the keepers that were learnt or have been put in the folder
    /// since, because a process can outlive all that it was first told of.
    pub(crate) fn keepers(&self) -> Vec<Address> {
        let mut later = self.learnt.lock().clone();
        // A file that is being edited is read again later.
        later.extend(Self::open(&self.dir).into_iter().flat_map(|saved| saved.seeds));
        later.retain(|keeper| !self.seeds.contains(keeper));
        self.seeds.iter().cloned().chain(later).collect()
    }

    pub(crate) fn learn(&self, keepers: impl IntoIterator<Item = Address>) {
        self.learnt.lock().extend(keepers);
    }

    /// Whether it is the folder of a cluster that `seine up` runs on this machine.
    pub fn is_local(&self) -> bool {
        self.dir.join(Self::LOCAL_SETTINGS).exists()
    }

    pub fn save_seeds(&self) -> Result<(), Error> {
        files::write_in_first_format(
            &self.dir.join(ADDRESSES),
            &Addresses { seeds: self.seeds.clone() },
        )
    }

    pub fn credential_path(&self) -> PathBuf {
        self.dir.join(CREDENTIAL)
    }

    pub fn credential(&self) -> Result<Credential, Error> {
        Ok(Credential::load(&self.credential_path())?)
    }

    /// Its role and expiry. After a bad renewal, they are not those of the file.
    pub fn credential_in_use(&self) -> Result<(Role, std::time::SystemTime), Error> {
        Ok(seine_net::credential_in_use(&self.credential_path())?)
    }

    /// Only the founder's folder and those of keepers have it.
    pub fn charter(&self) -> Result<Charter, Error> {
        self.charter_with_format()
            .map(|(charter, format)| seine_cluster::stored::charter_of_format(charter, format))
    }

    pub(crate) fn charter_with_format(&self) -> Result<(Charter, u32), Error> {
        files::read_with_format(&self.dir.join(CHARTER))
    }

    pub(crate) fn name_in_credentials(&self) -> Result<String, Error> {
        let (Charter { id, shape, founders, .. }, format) = self.charter_with_format()?;
        // Not its id: a new authority may come from another `seine init` for the same keepers.
        let mut words =
            Vec::from_iter(founders.iter().map(|it| format!("{}={}", it.name, it.address)));
        words.sort();
        let machines = format!("{:08x}", crc32fast::hash(words.join(" ").as_bytes()));
        // A restore is a new cluster, also on the old one's machines. One that an earlier release
        // made keeps the name that its credentials have.
        let is_named = shape.backup.is_some() && format >= RESTORES_ARE_NAMED_SINCE;
        Ok(if is_named { format!("{machines}{}{id:x}", seine_net::RESTORE_MARK) } else { machines })
    }

    /// Writes a folder for another node or client. Over an earlier one, it renews the credential,
    /// which a running process picks up. It needs the authority, which only the founder's folder has.
    pub fn grant(&self, role: Role, name: &str, dir: &Path) -> Result<Self, Error> {
        if !self.dir.join(Authority::FILE_NAME).exists() {
            let advice = "use the folder that `seine init` or `seine up` made";
            return Err(Error::Other(format!("{} cannot grant; {advice}", self.dir.display())));
        }
        if let Ok(held) = Credential::load(&dir.join(CREDENTIAL))
            && (held.role(), held.name()) != (role, name)
        {
            let (dir, role, name) = (dir.display(), held.role().as_str(), held.name());
            return Err(Error::Other(format!(
                "{dir} holds the credential of the {role} {name:?}; choose another folder"
            )));
        }
        let authority = Authority::load(&self.dir)?;
        let mut credential = authority.issue(role, name)?;
        if let Ok(cluster) = self.name_in_credentials() {
            credential = credential.for_cluster(&cluster);
        }
        make_private(dir)?;
        // Keepers store payload, and so does whoever runs an ingress. The key is derived, so that a
        // renewal gives the same one and a lost one can be granted again.
        if matches!(role, Role::Keeper | Role::Ingress | Role::Operator) {
            let holder = format!("{} {name}", role.as_str());
            Key::derive(authority.secret(), &holder).save(dir).at(dir)?;
        }
        let granted = Self::new(dir, self.seeds.clone());
        credential.save(&granted.credential_path())?;
        if role == Role::Keeper {
            // It keeps its format, since the keeper may still run the program that wrote it.
            let original = self.dir.join(CHARTER);
            files::replace(&dir.join(CHARTER), &fs::read(&original).at(&original)?)?;
        }
        granted.save_seeds()?;
        Ok(granted)
    }
}
