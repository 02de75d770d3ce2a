//! Flows and rules together, in two forms that must give the same alerts: the [`Reference`] runs
//! the whole program on one stream of packets, and a [`Shard`] runs its share on a worker.

mod blindness;
mod detector;
mod eve;
mod receipt;
mod recording;
mod reference;
mod shard;
mod slices;
mod spared;
mod tournament;

pub use blindness::{
    BlindSpot, Conversations, Flood, FloodKind, FloodTest, Floods, GROUPS, Group, Grouper, Groups,
    Loss, Ranking, Reach, Traits,
};
pub use detector::{CompileError, Detector};
pub use eve::{eve_json, provisional_eve_json};
pub use receipt::{
    Absence, BlindSpan, Blindness, FileEnd, ListedFile, Pace, Reassembly, Receipt, Redated,
    RefusedRange, ScheduledRules, Share, SourceReceipt,
};
pub use reference::{Mismatch, Options, Progress, Reference, Refused, SourceSummary, Summary};
pub use seine_flow::Handshakes;
pub use seine_history::{community_id, eve_timestamp};
pub use shard::{Layered, Shard, ShardError, Tally};
pub use slices::Slices;
pub use spared::Spared;
pub use tournament::Tournament;

/// This machine's clock, on the scale of packet time.
pub fn wall_clock() -> seine_model::Time {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_nanos() as seine_model::Time)
}
