//! Every wait of a worker node that is its own.

use std::time::Duration;

use seine_model::{MS, SECOND, Time};

use crate::message::tuning::ms;
use crate::timing;

// Rounds

/// Nothing is reported, not even a heartbeat, until a round ends.
pub const ROUND_FOR: Duration = ms(100);
/// A backlog or a growing table can make a round far longer than planned. Shards that have not
/// begun by this time wait for the next.
pub const CUT_ROUND_AFTER: Duration = ms(timing::LONGEST_ROUND);
/// Twice this is still too short for the node to be suspected.
pub const LONGEST_OVERHEAD: Duration = ms(650);
/// Alerts wait for a round. Below this, more threads would save little time, and cost their wake-ups
/// and their own heaps.
pub const SHARE_FROM_WORK: Duration = ms(50);
pub const SHORTEST_STRIDE: Time = MS;
/// Somewhat more than a batch, so that steady traffic takes one round for each.
pub const USUAL_STRIDE: Time = timing::span(timing::BATCH * 3 / 2);
pub const MEASURE_EVERY: Duration = ms(500);
/// How quickly the meter's `busy` forgets.
pub const BUSY_OVER: Duration = ms(250);
/// A heartbeat is late once one shard has been worked on for this long.
pub const STALLED_AFTER: Duration = ms(timing::POLL);
/// The same for a turn of many shards, as when it loads them.
pub const LONG_TURN: Duration = STALLED_AFTER.saturating_mul(2);
/// The watchdog has no work to do, so only a machine that stops the process leaves this long between two looks.
pub const STOPPED_FROM: Duration = ms(500);

// Pulls and reports

/// From here on, pulls of a fixed size may not keep up with the traffic.
pub const SLOW_TRIP: Duration = ms(130);
pub const LONGEST_SPAN: Duration = ms(3_000);
/// A node that has dropped all its shards starts anew after this.
pub const REST_FOR: Duration = ms(200);
/// So far beyond the saved alerts a node needs no credit, or the slowest could wait for itself.
pub const FREE_LEAD: Time = SECOND;

// Checkpoints

/// Each batch costs a vault a sync.
pub const BATCH_EVERY: Duration = ms(500);
/// A node with many large shards must be through them before the journals fill the disks.
pub const FULL_BATCH_EVERY: Duration = ms(50);
/// A slow node runs no round for this long while it hands shards over.
pub const LONGEST_HANDOVER: Duration = ms(timing::WORKER_SILENT);
/// Within this time, control's figure of the disks' room shows what a batch has taken.
pub const ROOM_SHOWS_AFTER: Duration = ms(1_000);

const _: () = assert!(2 * LONGEST_OVERHEAD.as_millis() < timing::WORKER_SILENT as u128);
