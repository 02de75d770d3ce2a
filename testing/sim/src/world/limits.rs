//! The largest frames that the network takes. They follow the run's small tuning, as the real limits
//! follow the largest, so a message that grows with the traffic soon passes them.

use bytes::Bytes;
use seine_cluster::{GroupId, Port, Tuning};
use seine_model::{Role, take_varint};

/// For what has a fixed size: headers, tallies, and the last update or alert.
const SPARE_BYTES: usize = 8 << 10;
/// A rule set travels whole, and control's map has several.
const RULES_BYTES: usize = 256 << 10;

pub struct Limits {
    message_bytes: usize,
    packets_bytes: usize,
}

impl Limits {
    pub fn new(tuning: &Tuning) -> Self {
        // A live tap's batch can be overfull, and a burst of frames goes in whole.
        let batch_bytes = 4 * tuning.batch_bytes as usize + 4 * SPARE_BYTES;
        Self {
            message_bytes: 2 * tuning.message_bytes() + SPARE_BYTES,
            packets_bytes: tuning.pulled_bytes() + batch_bytes,
        }
    }

    /// A tap that has yet to hear its cluster cuts its batches by another tuning.
    pub fn allow_batches_of(&mut self, tuning: &Tuning) {
        self.packets_bytes += 4 * tuning.batch_bytes as usize;
    }

    /// The frame's length, if that is too much from this actor.
    pub(super) fn excess(&self, sender: (Role, Port), parts: &[Bytes]) -> Option<usize> {
        let most = match sender {
            (_, Port::Group(GroupId::Journal(_) | GroupId::Control)) => self.packets_bytes,
            (Role::Worker, _) | (_, Port::Group(_)) => self.message_bytes,
            _ => self.packets_bytes,
        };
        let bytes = parts.iter().map(Bytes::len).sum();
        (bytes > most && bytes > most + room_for_rules(&parts.concat())).then_some(bytes)
    }
}

/// Each change of a list adds a version to the map, with the text of all rule files.
fn room_for_rules(frame: &[u8]) -> usize {
    const NAME_ENDS: &[u8] = b".seine";
    let texts = (0..frame.len()).filter_map(|at| frame[at..].strip_prefix(NAME_ENDS));
    let lengths = texts.map(|mut it| (take_varint(&mut it).unwrap_or(0) as usize).min(it.len()));
    lengths.reduce(|sum, next| sum + next).map_or(0, |sum| sum.clamp(RULES_BYTES, 2 * RULES_BYTES))
}

#[test]
fn only_the_text_of_rules_widens_their_room() {
    let mut version = b"a.seine".to_vec();
    seine_model::put_varint(&mut version, 100_000_u32);
    version.extend([b' '; 100_000]);
    let other = vec![0; 1 << 20];
    assert_eq!(room_for_rules(&other), 0);
    assert_eq!(room_for_rules(&[version.clone(), other.clone()].concat()), RULES_BYTES);
    assert_eq!(room_for_rules(&[version.repeat(4), other].concat()), 400_000);
    assert_eq!(room_for_rules(&version.repeat(9)), 2 * RULES_BYTES);
}
