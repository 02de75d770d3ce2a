//! A standby of 0.4.0 or earlier deletes its spool as it hands over, though its writer may have just
//! died. So its successor holds those files open, and puts them back to adopt them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::process::parent_id;
use std::thread;
use std::time::{Duration, Instant};

use super::IngestOptions;
use super::spool::SpoolFolder;
use crate::SpoolDisk;
use crate::live::segment::{capture_of, is_segment, lock_name};
use crate::message::tap::CaptureId;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A segment that goes so much sooner than its lock has been spent.
const DELETED_WITHIN: Duration = Duration::from_secs(2);

struct Rescue {
    folder: SpoolFolder,
    own: CaptureId,
    /// The segments of each other capture, and when they were last seen.
    held: BTreeMap<CaptureId, BTreeMap<String, (File, Instant)>>,
}

/// Such a standby leaves as soon as it hears of its successor, and takes along what it has yet to
/// write. So it hears only after this time.
pub(super) fn overlap(options: &IngestOptions) -> Duration {
    if is_needed(options) { Duration::from_millis(1_500) } else { Duration::ZERO }
}

pub(super) fn is_needed(options: &IngestOptions) -> bool {
    options.standby && options.follows_early_release
}

/// It goes on until the predecessor has ended.
pub(super) fn start(folder: SpoolFolder, own: CaptureId) {
    let (mut rescue, predecessor) = (Rescue { folder, own, held: BTreeMap::new() }, parent_id());
    thread::spawn(move || {
        let mut goes_on = true;
        while goes_on {
            thread::sleep(LOOK_EVERY);
            goes_on = parent_id() == predecessor;
            if let Err(error) = rescue.look() {
                return tracing::warn!(%error, "cannot keep the spool of the earlier standby");
            }
        }
    });
}

impl Rescue {
    fn look(&mut self) -> io::Result<()> {
        let (names, now) = (self.folder.list()?, Instant::now());
        let has_ended = |capture: CaptureId| !names.contains(&lock_name(capture));
        for (capture, segments) in self.held.extract_if(.., |capture, _| has_ended(*capture)) {
            let are_deleted =
                !(segments.is_empty() || segments.keys().any(|it| names.contains(it)));
            // With its lock, nobody adopts them before all are back.
            if are_deleted && self.folder.try_lock(&lock_name(capture))? {
                for (name, (mut file, _)) in segments {
                    let mut bytes = Vec::new();
                    file.read_to_end(&mut bytes)?;
                    self.folder.replace(&name, &bytes)?;
                }
                self.folder.free_locks();
            }
        }
        for name in names.iter().filter(|name| is_segment(name)) {
            if let Some(capture) = capture_of(name).filter(|it| *it != self.own && !has_ended(*it))
                && let Ok(file) = File::open(self.folder.path().join(name))
            {
                self.held.entry(capture).or_default().insert(name.clone(), (file, now));
            }
        }
        for segments in self.held.values_mut() {
            segments.retain(|_, (_, seen_at)| now - *seen_at < DELETED_WITHIN);
        }
        Ok(())
    }
}

#[test]
fn only_a_spool_that_is_deleted_with_its_lock_is_put_back() {
    let root = tempfile::tempdir().unwrap();
    let folder = || SpoolFolder::new(root.path(), "east");
    let (mut other, segment) = (folder(), |capture: u64| format!("{capture:016x}-0.spool"));
    for capture in 1..=3 {
        assert!(other.try_lock(&lock_name(capture)).unwrap());
        other.append(&segment(capture), b"chunks").unwrap();
    }
    let mut rescue = Rescue { folder: folder(), own: 1, held: BTreeMap::new() };
    rescue.look().unwrap();
    // The third is adopted, and then sent.
    for name in [segment(1), lock_name(1), segment(2), lock_name(2), lock_name(3), segment(3)] {
        other.remove(&name).unwrap();
        rescue.look().unwrap();
    }
    let mut left = other.list().unwrap();
    left.sort();
    assert_eq!(left, [segment(2), lock_name(2)]);
    assert_eq!(other.read(&segment(2), 0, 99).unwrap(), b"chunks");
    assert!(other.try_lock(&lock_name(2)).unwrap());
}
