//! What a tap's ingresses on one machine note for each other: its interfaces, and its seal.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use seine_node::access::make_private_unsynced;
use seine_node::{At, Error, files};

use super::builds::{BUILDS, STANDBY_BUILDS};
use super::spool::folder_name;

const POSTS: &str = ".posts";
/// How the kernel lists a packet socket's protocol and interface before it has either.
const UNBOUND: (&str, &str) = ("0000", "0");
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

pub(super) fn open_files(process: u32) -> Vec<String> {
    let files = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let files = files.filter_map(|it| it.path().read_link().ok());
    files.filter_map(|path| path.into_os_string().into_string().ok()).collect()
}

/// Each source's folder, and its interface if that can be told, by the files that a process holds
/// open. Before 0.4.0 there are no posts, so its sockets are matched with the taps that are `known`.
pub fn taps_of(process: u32, known: &BTreeMap<String, String>) -> BTreeMap<String, Option<String>> {
    let files = open_files(process);
    let interfaces = seine_capture::interface_names().unwrap_or_default();
    let mut taps = BTreeMap::new();
    for file in &files {
        match Vec::from_iter(file.rsplit('/').take(4))[..] {
            [_, interface, source, POSTS] => {
                let name = interfaces.values().find(|name| folder_name(name) == interface);
                taps.insert(source, Some(name.map_or(interface, String::as_str)));
            }
            [_, source, BUILDS | STANDBY_BUILDS, ..] => _ = taps.entry(source).or_default(),
            _ => {}
        }
    }

    let sockets = fs::read_to_string(format!("/proc/{process}/net/packet")).unwrap_or_default();
    let captured = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, _, _, protocol, index, .., inode]
            if (protocol, index) != UNBOUND && files.contains(&format!("socket:[{inode}]")) =>
        {
            interfaces.get(&index.parse().ok()?).map(String::as_str)
        }
        _ => None,
    };
    let mut unclaimed = BTreeSet::from_iter(sockets.lines().filter_map(captured));
    let namesakes = interfaces.values().map(|name| (name, name));
    for (source, interface) in known.iter().chain(namesakes) {
        if let Some(its @ None) = taps.get_mut(&*folder_name(source)) {
            *its = unclaimed.take(&**interface);
        }
    }
    if let ([its], 1) =
        (&mut Vec::from_iter(taps.values_mut().filter(|its| its.is_none()))[..], unclaimed.len())
    {
        **its = unclaimed.pop_first();
    }
    taps.into_iter().map(|(folder, its)| (folder.into(), its.map(String::from))).collect()
}

#[test]
fn a_process_shows_its_taps_by_their_posts() {
    let spools = tempfile::tempdir().unwrap();
    let _post = Post::take(spools.path(), "dc1.north", "eth3").unwrap();
    let taps = taps_of(std::process::id(), &[].into());
    assert_eq!(taps[&folder_name("dc1.north")].as_deref(), Some("eth3"));
}
