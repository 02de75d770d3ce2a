//! A supervisor restarts an ingress that a newer one has relieved. It would then be the newer, and
//! the two would take the tap from each other for ever. So it leaves a note, and returns as a standby.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::spool::folder_name;
use crate::access::make_private_unsynced;
use crate::{At, Error, files};

/// Supervisors restart sooner than this. A later start is an operator's, who wants the tap back.
const RESTART_WITHIN: Duration = Duration::from_secs(15);

const POSTS: &str = ".posts";
const CAPTURED: &str = "captured";
/// No interface's folder has this name.
const SEALED: &str = ".sealed";

/// Each ingress of a source holds a shared lock on a file that is named after its interface.
pub(super) struct Post {
    lock: File,
    note: PathBuf,
    seal: PathBuf,
    /// Whether the last ingress here has just been relieved.
    pub was_relieved: bool,
    /// Whether another ingress was here when this one came.
    was_manned: bool,
}

impl Post {
    pub fn take(spools: &Path, source: &str, interface: &str) -> Result<Self, Error> {
        let folder = spools.join(POSTS).join(folder_name(source)).join(folder_name(interface));
        make_private_unsynced(&folder)?;
        let (path, note) = (folder.join("lock"), folder.join("relieved"));
        let lock = files::open_lock(&path)?;
        let was_manned = lock.try_lock().is_err();
        lock.lock_shared().at(&path)?;
        let written = fs::metadata(&note).and_then(|note| note.modified());
        let age = written.ok().map(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()));
        let _ = fs::remove_file(&note);
        let seal = folder.with_file_name(SEALED);
        let _ = fs::remove_file(&seal);
        let was_relieved = age.is_some_and(|age| age < RESTART_WITHIN);
        Ok(Self { lock, note, seal, was_relieved, was_manned })
    }

    /// If so, a missing interface is no mistake in its name.
    pub fn has_captured(&self) -> bool {
        self.was_manned || self.note.with_file_name(CAPTURED).exists()
    }

    pub fn note_capture(&self) {
        // Without it, a start fails while the interface is gone, and says so.
        let _ = File::create(self.note.with_file_name(CAPTURED));
    }

    /// Whether the source was sealed since its last ingress here began.
    pub fn is_sealed(&self) -> bool {
        self.seal.exists()
    }

    pub fn note_seal(&self) {
        // Without it, a predecessor that still runs opens the source again.
        let _ = File::create(&self.seal);
    }

    /// A successor at the same post is a restart, and the next restart must replace that in turn.
    pub fn leave_relieved(self) {
        if self.lock.unlock().is_ok() && self.lock.try_lock().is_ok() {
            // Without the note, the tap moves once more and loses nothing.
            let _ = File::create(&self.note);
        }
    }
}

/// Each source's interface in a process that does not tell them, by the posts that it holds. A name
/// with unusual signs can be read back from its folder only if it is an interface's.
pub fn taps_of(process: u32) -> BTreeMap<String, String> {
    let list = |folder: &str| fs::read_dir(folder).into_iter().flatten().flatten();
    let interfaces = list("/sys/class/net").filter_map(|it| it.file_name().into_string().ok());
    let interfaces = Vec::from_iter(interfaces);
    let tap = |path: PathBuf| {
        let mut folders = path.iter().rev().skip(1).map(|part| part.to_str().unwrap_or_default());
        let mut name = || {
            let folder = folders.next()?;
            let mut names = interfaces.iter().map(String::as_str).chain([folder]);
            names.find(|name| folder_name(name) == folder).map(String::from)
        };
        let (interface, source) = (name()?, name()?);
        (folders.next()? == POSTS).then_some((source, interface))
    };
    list(&format!("/proc/{process}/fd")).filter_map(|it| tap(it.path().read_link().ok()?)).collect()
}

#[test]
fn a_process_shows_its_taps_by_their_posts() {
    let spools = tempfile::tempdir().unwrap();
    let _post = Post::take(spools.path(), "north", "eth3").unwrap();
    assert_eq!(taps_of(std::process::id())["north"], "eth3");
}

#[test]
fn only_an_ingress_that_was_relieved_from_elsewhere_returns_as_a_standby_and_only_once() {
    let spools = tempfile::tempdir().unwrap();
    let take = |interface| Post::take(spools.path(), "east", interface).unwrap();
    let (old, successor) = (take("eth1"), take("eth1"));
    old.leave_relieved();
    assert!(!take("eth1").was_relieved);
    let _elsewhere = take("eth2");
    successor.leave_relieved();
    assert_eq!(["eth2", "eth1", "eth1"].map(|it| take(it).was_relieved), [false, true, false]);
}
