//! Which builds are capturing a source on this machine. Once the cluster has switched builds, it
//! cannot tell the old ingress that a new one has taken over.

use std::fs::File;
use std::path::{Path, PathBuf};

use seine_node::access::make_private_unsynced;
use seine_node::{Error, files, program};

use super::spool::folder_name;

pub(super) const BUILDS: &str = ".builds";
pub(super) const STANDBY_BUILDS: &str = ".standby-builds";

/// Each ingress holds a shared lock on a file that is named after its source and its build.
/// Standbys have files of their own, since only a standby replaces a standby.
pub(super) struct CapturingBuilds {
    folder: PathBuf,
    own: Vec<File>,
    /// The locks of the builds that have captured since before this process did.
    earlier: Vec<PathBuf>,
}

impl CapturingBuilds {
    pub fn join(spools: &Path, source: &str, is_standby: bool) -> Result<Self, Error> {
        let role = if is_standby { STANDBY_BUILDS } else { BUILDS };
        let folder = spools.join(role).join(folder_name(source));
        make_private_unsynced(&folder)?;
        let own = files::open_lock(&folder.join(folder_name(program::build())))?;
        let locks = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        let earlier = locks.filter(|lock| is_held(lock)).collect();
        Ok(Self { folder, own: vec![own], earlier })
    }

    pub fn also_show_in(&mut self, other: Self) {
        self.own.extend(other.own);
    }

    /// From then on, an ingress of another build may leave the source to this one.
    pub fn show(&self) {
        // Unseen, it only keeps the other running.
        self.own.iter().for_each(|file| _ = file.lock_shared());
    }

    pub fn contains(&self, build: &str) -> bool {
        is_held(&self.folder.join(folder_name(build)))
    }

    /// Such a build may be leaving the source to this one.
    pub fn came_earlier(&self, build: &str) -> bool {
        self.earlier.contains(&self.folder.join(folder_name(build)))
    }

    pub fn forget_those_gone(&mut self) {
        self.earlier.retain(|lock| is_held(lock));
    }
}

fn is_held(lock: &Path) -> bool {
    File::open(lock).is_ok_and(|file| file.try_lock().is_err())
}

#[test]
fn a_build_shows_only_when_told_to() {
    let spools = tempfile::tempdir().unwrap();
    let [old, new] = [(); 2].map(|()| CapturingBuilds::join(spools.path(), "east", false).unwrap());
    assert!(!old.contains(program::build()));
    new.show();
    assert!(old.contains(program::build()));
}
