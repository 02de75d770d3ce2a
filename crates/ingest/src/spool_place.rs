//! Where spools lie by default, and the way there from where 0.2.0 kept them.

use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::{env, fs};

use seine_node::access::make_private_unsynced;
use seine_node::{Access, At, Error};
use seine_spool::{SpoolFolder, folder_name};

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

/// They may be on different disks. A file stays in the former until the present one has it safely.
pub(super) fn move_spool(former: &SpoolFolder, present: &SpoolFolder) -> Result<(), Error> {
    let (former, present) = (former.path(), present.path());
    make_private_unsynced(present)?;
    for entry in fs::read_dir(former).at(former)? {
        let from = entry.at(former)?.path();
        let to = present.join(from.file_name().unwrap_or_default());
        if !to.exists() {
            seine_files::replace(&to, &fs::read(&from).at(&from)?).at(&to)?;
        }
        fs::remove_file(&from).at(&from)?;
    }
    fs::remove_dir(former).at(former)
}

#[cfg(test)]
mod tests {
    use super::*;
    use seine_spool::SpoolDisk;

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
    fn what_the_former_folder_holds_is_moved_and_replaces_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let [mut former, mut present] =
            ["former", "present"].map(|root| SpoolFolder::new(&dir.path().join(root), "eth1"));
        former.append("old.spool", b"chunks").unwrap();
        former.append("map", b"old").unwrap();
        present.append("map", b"new").unwrap();
        move_spool(&former, &present).unwrap();
        assert_eq!(present.read("old.spool", 0, 9).unwrap(), b"chunks");
        assert_eq!(present.read("map", 0, 9).unwrap(), b"new");
        assert!(!former.path().exists());
    }
}
