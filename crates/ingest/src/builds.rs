//! Which builds are capturing a source on this machine. Once the cluster has switched builds, it
//! cannot tell the old ingress that a new one has taken over.

use std::fs::File;
use std::path::{Path, PathBuf};

use seine_node::access::make_private_unsynced;
use seine_node::{Error, files, program};
use seine_spool::folder_name;

const BUILDS: &str = ".builds";
const STANDBY_BUILDS: &str = ".standby-builds";

/// The versions whose running ingress this build cannot take over from.
const TOO_EARLY: [&str; 4] = ["0.2.0", "0.3.0", "0.4.0", "0.5.0"];
/// What follows the version in a build's name.
const DIGEST_DIGITS: usize = 16;

/// Takes the build that a predecessor has told, if it has told any.
pub fn check_predecessor(build: Option<&str>) -> Result<(), Error> {
    let version = build.and_then(|it| it.split('+').next());
    if version.is_none_or(|it| TOO_EARLY.contains(&it)) { Err(too_early()) } else { Ok(()) }
}

/// The same for whatever captures the source into these spools, however it was started.
pub(super) fn check_fellows(spools: &Path, source: &str) -> Result<(), Error> {
    let is_too_early = |lock: &PathBuf| {
        let name = lock.file_stem().unwrap_or_default().to_string_lossy();
        let mut digests = TOO_EARLY.iter().filter_map(|it| name.strip_prefix(&it.replace('.', "")));
        digests.any(|digest| digest.len() == DIGEST_DIGITS)
    };
    let folders = [BUILDS, STANDBY_BUILDS].map(|role| spools.join(role).join(folder_name(source)));
    let mut locks = folders.iter().flat_map(|folder| held_locks(folder));
    if locks.any(|lock| is_too_early(&lock)) { Err(too_early()) } else { Ok(()) }
}

fn too_early() -> Error {
    Error::Other(
        "an ingress from before 0.6.0 is running, and this build cannot take over from it: stop \
         that one, upgrade the cluster, and then start this one with the same spool folder"
            .into(),
    )
}

/// Each ingress holds a shared lock on a file that is named after its source and its build.
/// Standbys have files of their own, since only a standby replaces a standby.
pub(super) struct CapturingBuilds {
    folder: PathBuf,
    own: File,
    /// The locks of the builds that have captured since before this process did.
    earlier: Vec<PathBuf>,
}

impl CapturingBuilds {
    pub fn join(spools: &Path, source: &str, is_standby: bool) -> Result<Self, Error> {
        let role = if is_standby { STANDBY_BUILDS } else { BUILDS };
        let folder = spools.join(role).join(folder_name(source));
        make_private_unsynced(&folder)?;
        let own = files::open_lock(&folder.join(folder_name(program::build())))?;
        let earlier = held_locks(&folder);
        Ok(Self { folder, own, earlier })
    }

    /// From then on, an ingress of another build may leave the source to this one.
    pub fn show(&self) {
        // Unseen, it only keeps the other running.
        let _ = self.own.lock_shared();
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

fn held_locks(folder: &Path) -> Vec<PathBuf> {
    let locks = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    locks.filter(|lock| is_held(lock)).collect()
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

#[test]
fn only_a_running_ingress_from_before_0_6_0_is_refused() {
    let spools = tempfile::tempdir().unwrap();
    let folder = spools.path().join(STANDBY_BUILDS).join("east");
    std::fs::create_dir_all(&folder).unwrap();
    for (version, is_refused) in
        [("0.3.0", true), ("0.5.0", true), ("0.6.0", false), ("0.50.1", false)]
    {
        let build = format!("{version}+0123456789abcdef");
        let lock = files::open_lock(&folder.join(folder_name(&build))).unwrap();
        assert!(check_fellows(spools.path(), "east").is_ok());
        lock.lock_shared().unwrap();
        assert_eq!(check_fellows(spools.path(), "east").is_err(), is_refused, "{version}");
        assert_eq!(check_predecessor(Some(&build)).is_err(), is_refused, "{version}");
        lock.unlock().unwrap();
    }
    assert!(check_predecessor(None).is_err());
}
