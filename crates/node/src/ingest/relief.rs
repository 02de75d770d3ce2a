//! A supervisor restarts an ingress that a newer one has relieved. It would then be the newer, and
//! the two would take the tap from each other for ever. So it leaves a note, and returns as a standby.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::spool::folder_name;
use crate::access::make_private_unsynced;
use crate::{At, Error, files};

/// Supervisors restart sooner than this. A later start is an operator's, who wants the tap back.
const RESTART_WITHIN: Duration = Duration::from_secs(15);

const CAPTURED: &str = "captured";

/// Each ingress of a source holds a shared lock on a file that is named after its interface.
pub(super) struct Post {
    lock: File,
    note: PathBuf,
    /// Whether the last ingress here has just been relieved.
    pub was_relieved: bool,
    /// Whether another ingress was here when this one came.
    was_manned: bool,
}

impl Post {
    pub fn take(spools: &Path, source: &str, interface: &str) -> Result<Self, Error> {
        let folder = spools.join(".posts").join(folder_name(source)).join(folder_name(interface));
        make_private_unsynced(&folder)?;
        let (path, note) = (folder.join("lock"), folder.join("relieved"));
        let lock = files::open_lock(&path)?;
        let was_manned = lock.try_lock().is_err();
        lock.lock_shared().at(&path)?;
        let written = fs::metadata(&note).and_then(|note| note.modified());
        let age = written.ok().map(|at| at.elapsed().unwrap_or_else(|ahead| ahead.duration()));
        let _ = fs::remove_file(&note);
        let was_relieved = age.is_some_and(|age| age < RESTART_WITHIN);
        Ok(Self { lock, note, was_relieved, was_manned })
    }

    /// If so, a missing interface is no mistake in its name.
    pub fn has_captured(&self) -> bool {
        self.was_manned || self.note.with_file_name(CAPTURED).exists()
    }

    pub fn note_capture(&self) {
        // Without it, a start fails while the interface is gone, and says so.
        let _ = File::create(self.note.with_file_name(CAPTURED));
    }

    /// A successor at the same post is a restart, and the next restart must replace that in turn.
    pub fn leave_relieved(self) {
        if self.lock.unlock().is_ok() && self.lock.try_lock().is_ok() {
            // Without the note, the tap moves once more and loses nothing.
            let _ = File::create(&self.note);
        }
    }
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
