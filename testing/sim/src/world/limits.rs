//! The largest frames that the network takes. They follow the run's small tuning, as the real limits
//! follow the largest, so a message that grows with the traffic soon passes them.

use bytes::Bytes;
use seine_cluster::{GroupId, Port, Tuning};
use seine_model::Role;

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

    /// The frame's length, if that is too much from this actor.
    pub(super) fn excess(&self, sender: (Role, Port), parts: &[Bytes]) -> Option<usize> {
        let most = match sender {
            (_, Port::Group(GroupId::Journal(_) | GroupId::Control)) => self.packets_bytes,
            (Role::Worker, _) | (_, Port::Group(_)) => self.message_bytes,
            _ => self.packets_bytes,
        };
        let has_rules = || parts.concat().windows(6).any(|it| it == b".seine");
        let bytes = parts.iter().map(Bytes::len).sum();
        (bytes > most && (bytes > most + RULES_BYTES || !has_rules())).then_some(bytes)
    }
}
