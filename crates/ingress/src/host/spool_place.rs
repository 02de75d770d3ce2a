//! Where spools lie by default, and the way there from where 0.2.0 kept them.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use seine_node::{Access, At, Error};

use super::spool::{SpoolFolder, folder_name};
use crate::SpoolDisk;

/// Apart from the storage key, so that no copy of the access folder holds what the key protects.
/// A local cluster has all of its data in one folder, which goes when the cluster does.
pub(super) fn default_root(access: &Access) -> Result<PathBuf, Error> {
    if access.is_local() {
        return Ok(access.dir.join("data/spool"));
    }
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|dir| dir.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    let homeless = || Error::Other("this user has no home folder".into());
    let dir = access.dir.canonicalize().at(&access.dir)?;
    let (name, hash) =
        (dir.file_name().unwrap_or_default(), crc32fast::hash(dir.as_os_str().as_bytes()));
    let name = format!("{}-{hash:08x}", folder_name(&name.to_string_lossy()));
    Ok(state.ok_or_else(homeless)?.join("seine/spool").join(name))
}

/// The default of 0.2.0, if it has a folder for this source.
pub(super) fn former_root(access: &Access, source: &str) -> Option<PathBuf> {
    Some(access.dir.join("spool")).filter(|root| root.join(folder_name(source)).is_dir())
}

/// A spool whose former folder may still hold frames, or have an ingress of 0.2.0 at work in it.
/// Both folders are read as one, and only locks are added to the former.
pub(super) struct MovedSpool {
    present: SpoolFolder,
    former: SpoolFolder,
}

impl MovedSpool {
    pub fn new(present: SpoolFolder, former_root: &Path, source: &str) -> Self {
        Self { present, former: SpoolFolder::new(former_root, source) }
    }
}

fn is_absent<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

impl SpoolDisk for MovedSpool {
    fn list(&mut self) -> io::Result<Vec<String>> {
        // An operator may delete the former folder at any time.
        let mut names = [self.present.list()?, self.former.list().unwrap_or_default()].concat();
        names.sort();
        names.dedup();
        Ok(names)
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let read = self.present.read(name, offset, len);
        if is_absent(&read) { self.former.read(name, offset, len) } else { read }
    }

    fn append(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.present.append(name, bytes)
    }

    fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.present.replace(name, bytes)?;
        let _ = self.former.remove(name);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let (present, former) = (self.present.remove(name), self.former.remove(name));
        if is_absent(&present) { former } else { present }
    }

    fn free_bytes(&mut self) -> Option<u64> {
        self.present.free_bytes()
    }

    fn probe_syncs(&mut self) -> io::Result<()> {
        self.present.probe_syncs()
    }

    fn try_lock(&mut self, name: &str) -> io::Result<bool> {
        let in_former = self.former.try_lock(name);
        if !is_absent(&in_former) && !in_former? {
            return Ok(false);
        }
        let is_locked = self.present.try_lock(name)?;
        if !is_locked {
            let _ = self.former.remove(name);
        }
        Ok(is_locked)
    }
}

impl Drop for MovedSpool {
    /// This fails for as long as the folder holds anything.
    fn drop(&mut self) {
        let _ = fs::remove_dir(self.former.path());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_access_folder_has_a_spool_of_its_own_away_from_its_key() {
        let dir = tempfile::tempdir().unwrap();
        let [first, second] = ["a/ingress", "b/ingress"].map(|name| {
            fs::create_dir_all(dir.path().join(name)).unwrap();
            Access::new(&dir.path().join(name), Vec::new())
        });
        let roots = [&first, &second].map(|access| default_root(access).unwrap());
        assert!(roots[0] != roots[1] && !roots[0].starts_with(dir.path()), "{roots:?}");

        fs::write(first.dir.join(Access::LOCAL_SETTINGS), "").unwrap();
        assert_eq!(default_root(&first).unwrap(), first.dir.join("data/spool"));
    }

    #[test]
    fn what_the_former_folder_holds_is_taken_over_once_its_process_has_ended() {
        let dir = tempfile::tempdir().unwrap();
        let folder = |root: &str| SpoolFolder::new(&dir.path().join(root), "eth1");
        let mut old = folder("former");
        assert!(old.try_lock("old.lock").unwrap());
        old.append("old.spool", b"old").unwrap();

        let mut new = MovedSpool { present: folder("present"), former: folder("former") };
        assert!(new.try_lock("new.lock").unwrap());
        new.append("new.spool", b"new").unwrap();
        assert!(!new.try_lock("old.lock").unwrap() && !old.try_lock("new.lock").unwrap());
        assert!(!old.list().unwrap().contains(&"new.spool".into()));

        drop(old);
        assert!(new.try_lock("old.lock").unwrap());
        assert_eq!(new.read("old.spool", 0, 9).unwrap(), b"old");
        let names = new.list().unwrap();
        assert_eq!(names, ["new.lock", "new.spool", "old.lock", "old.spool"]);
        names.iter().for_each(|name| new.remove(name).unwrap());
        drop(new);
        assert!(!dir.path().join("former/eth1").exists());
    }
}
