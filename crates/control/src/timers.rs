//! Every wait of control's leader, but those of `pool` and `time`, which have tables of their own.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::timers::RETRY_AFTER;
use crate::message::tuning::ms;
use crate::timing;

/// A new leader has heard every node by then, and decides nothing on silence before.
pub const INFORMED_AFTER: Duration = ms(timing::LEADER_INFORMED);
/// Between two passes over what only the status or a scout waits for.
pub const REVIEW_EVERY: Duration = ms(100);
/// The same for what frames or saved alerts wait for.
pub const URGENT_REVIEW_EVERY: Duration = ms(50);

// Keepers and their room

pub const PLAN_EVERY: Duration = ms(250);
/// A keeper or a group's leader that is unheard for this long is shown as down.
pub const DOWN_AFTER: Duration = ms(2_500);
/// Longer than the last word of a keeper that has stopped is on its way.
pub const BOTH_RUN_AFTER: Duration = ms(1_000);
/// Keepers and taps are often added one by one, and each reshape copies all state.
pub const RESHAPE_AFTER: Duration = ms(30_000);
/// A round of checkpoints that takes longer lacks the room itself.
pub const ROUND_WITHIN: Duration = ms(60_000);
/// Within this time of a round of checkpoints, the room that it has freed is reported.
pub const TRIMMED_WITHIN: Duration = ms(2_000);

// Changes of rules and lists

/// The command gives up after 15 s, and must get its answer before.
pub const BUILT_WITHIN: Duration = ms(8_000);
/// Once there is a verdict on some rules, their command has so long before another's take their place.
pub const OFFERS_TURN: Duration = ms(1_000);
/// Nodes go on building after a refusal, so that the same command passes later.
pub const OFFER_ABANDONED_AFTER: Duration = ms(300_000);
pub const UPLOAD_PAUSES_FOR: Duration = ms(5_000);

// The status

/// The totals can take elections in two more groups. `seine status` waits a little longer.
pub const TOTALS_AFTER: Duration = ms(4_000);
/// The status shows only committed totals, which no election takes back. It waits so long for
/// the step that commits the newest.
pub const STEP_AWAITED_FOR: Duration = ms(500);
/// Beyond this, alerts miss their promised second.
pub const BEHIND_AFTER: Duration = ms(timing::HEALTHY_DELAY - timing::VERDICT);
/// The status gives the longest delay within this time.
pub const LONGEST_OVER: Duration = ms(2_000);
/// A loss shows for longer than Prometheus usually leaves between two scrapes.
pub const SHOWS_FOR: Duration = ms(30_000);
/// A replica on a failing disk reopens each second, and stops again at its next write.
pub const STOP_SHOWS_FOR: Duration = RETRY_AFTER.saturating_mul(10);
/// How long a refusal shows in the status.
pub const REFUSAL_SHOWS_FOR: Duration = ms(1_000);
/// It bridges the pauses between tries, and ends within the time promised for a recovery.
pub const WITHHELD_SHOWS_FOR: Duration = ms(8_000);
/// A tap's pause fades as if over this much packet time, and so counts for half after five minutes.
pub const FADES_OVER: Time = 430 * SECOND;
/// An ingest has this long to find its sources' first frames.
pub const START_WITHIN: Duration = ms(5_000);
/// A smaller error passes within half an hour.
pub const PACKET_TIME_OFF_FROM: Time = 60 * SECOND;
