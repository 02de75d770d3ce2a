//! What a tap's ingresses on one machine note for each other: its interfaces, and its seal.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use seine_node::access::make_private_unsynced;
use seine_node::{At, Error, files};
use seine_spool::folder_name;

const POSTS: &str = ".posts";
const CAPTURED: &str = "captured";
/// No interface's folder has this name.
const SEALED: &str = ".sealed";

/// Each ingress of a source holds a shared lock on a file that is named after its interface.
pub(super) struct Post {
    _lock: File,
    captured: PathBuf,
    seal: PathBuf,
    /// Whether another ingress was here when this one came.
    was_manned: bool,
}

impl Post {
    pub fn take(spools: &Path, source: &str, interface: &str) -> Result<Self, Error> {
        let folder = spools.join(POSTS).join(folder_name(source)).join(folder_name(interface));
        make_private_unsynced(&folder)?;
        let path = folder.join("lock");
        let lock = files::open_lock(&path)?;
        let was_manned = lock.try_lock().is_err();
        lock.lock_shared().at(&path)?;
        let seal = folder.with_file_name(SEALED);
        let _ = fs::remove_file(&seal);
        Ok(Self { _lock: lock, captured: folder.join(CAPTURED), seal, was_manned })
    }

    /// If so, a missing interface is no mistake in its name.
    pub fn has_captured(&self) -> bool {
        self.was_manned || self.captured.exists()
    }

    pub fn note_capture(&self) {
        // Without it, a start fails while the interface is gone, and says so.
        let _ = File::create(&self.captured);
    }

    /// Whether the source was sealed since its last ingress here began.
    pub fn is_sealed(&self) -> bool {
        self.seal.exists()
    }

    pub fn note_seal(&self) {
        // Without it, a predecessor that still runs opens the source again.
        let _ = File::create(&self.seal);
    }
}
