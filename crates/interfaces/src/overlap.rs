//! A feed is replaced by starting the next one first, so both hold some of the same frames.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use seine_model::{SECOND, Time};

use seine_capture::Frame;

/// Each capture stamps by itself the frames that this machine has sent, even where it receives them
/// again. This is well within the time for which two feeds overlap.
const STAMPS_DIFFER_BY: Time = SECOND / 200;
const COMPARED_BYTES: usize = 128;

/// The last frames of a feed, by their digests and stamps.
#[derive(Default)]
pub struct Overlap(BTreeSet<(u64, Time)>);

impl Overlap {
    pub fn note(&mut self, frame: &Frame) {
        self.0.insert((digest(frame), frame.time));
    }

    /// Whether the frame was noted. It is then forgotten.
    pub fn take(&mut self, frame: &Frame) -> bool {
        let (digest, time) = (digest(frame), frame.time);
        let near = (digest, time.saturating_sub(STAMPS_DIFFER_BY))
            ..=(digest, time.saturating_add(STAMPS_DIFFER_BY));
        let nearest = self.0.range(near).min_by_key(|(_, noted)| noted.abs_diff(time)).copied();
        nearest.is_some_and(|noted| self.0.remove(&noted))
    }
}

fn digest(frame: &Frame) -> u64 {
    let start = &frame.data[..frame.data.len().min(COMPARED_BYTES)];
    BuildHasherDefault::<DefaultHasher>::new().hash_one((frame.wire_len, start))
}

#[test]
fn a_noted_frame_is_taken_once_and_its_twin_on_the_wire_is_not() {
    let at = |time, data| Frame { time, link: 1, data, wire_len: 3, next_time: None };
    let mut overlap = Overlap::default();
    [at(1_000, b"one"), at(2_000, b"two")].iter().for_each(|frame| overlap.note(frame));
    assert!(!overlap.take(&at(1_001 + STAMPS_DIFFER_BY, b"one")), "a later twin");
    assert!(overlap.take(&at(1_000, b"one")) && !overlap.take(&at(1_001, b"one")));
    assert!(!overlap.take(&at(1_000, b"six")) && !overlap.take(&at(SECOND, b"two")));
    assert!(overlap.take(&at(900_000, b"two")), "another capture's own stamp");
}
