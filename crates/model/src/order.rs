use serde::{Deserialize, Serialize};

/// Capture time, in nanoseconds since the Unix epoch.
pub type Time = u64;

pub const MS: Time = 1_000_000;
pub const SECOND: Time = 1_000 * MS;
pub const MINUTE: Time = 60 * SECOND;
pub const HOUR: Time = 60 * MINUTE;
pub const DAY: Time = 24 * HOUR;

/// A packet's place in the merge of all sources.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp {
    pub time: Time,
    /// The source's rank by name. It only ever decides between packets of equal time.
    pub source: u16,
    /// How many accepted frames of this source came before this one with the same time.
    pub tie: u32,
}

/// When an event happens: at a packet, or at a timer that an earlier packet set.
///
/// A timer's cause is older than its time, so it sorts before every packet of that time, and
/// timers due together sort as the packets that set them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Moment {
    pub time: Time,
    pub cause: Stamp,
}

impl Moment {
    #[inline]
    pub fn of_packet(stamp: Stamp) -> Self {
        Self { time: stamp.time, cause: stamp }
    }
}

/// An update's place in the order in which one big box would have applied it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Order {
    pub moment: Moment,
    /// Counts the updates of one moment, which all come from one shard.
    pub step: u32,
}
