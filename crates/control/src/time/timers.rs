//! Every wait and bound by which control's leader moves time.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::tap::MOST_AHEAD;
use crate::message::tuning::ms;
use crate::timing;

// The horizon

/// Each step of the horizon costs every node a round of messages, so steps are spaced out more
/// as the pool grows.
pub const STEP_EVERY: Duration = ms(timing::HORIZON_STEP);
pub const STEP_PER_NODE: Duration = Duration::from_micros(120);
/// Time for the next file's ingest to follow the last at once, within the delay of healthy alerts.
pub const NEXT_FILE_WITHIN: Duration = ms(300);

// Clocks

pub const WRONG_FROM: Time = SECOND;
/// A smaller error is within what a busy network adds to the measurement.
pub const RIGHT_WITHIN: Time = WRONG_FROM / 2;
pub const RENEWED_AFTER: Time = 60 * SECOND;
/// A lead under this passes by itself. So no live source can start one.
pub const LEAST_LEAD: Time = MOST_AHEAD + SECOND / 10;
/// A tap's count shows where it stands if the round trip took no longer.
pub const NARROW_COUNT: Time = SECOND / 5;
/// After a tap's return, packet time keeps its pace for this long, so that one whose link flaps stays in step.
pub const STEADY_FOR: Duration = ms(7_000);

// Taps and outages

/// An ingress that is unheard for this long is silent.
pub const HEARD_WITHIN: Duration = ms(timing::INGRESS_SILENT);
/// How long an ingress is remembered, and so is its clock's largest error.
pub const REMEMBERED_FOR: Duration = ms(60_000);
/// After an outage or an election, every ingress is heard and goes on within this time.
pub const TAPS_HEARD_WITHIN: Duration = ms(1_000);
/// A silence that a leader has not timed itself counts for this much at most, beyond what the other
/// taps had gained by then. The rest may have been an outage, which the source needs time to leave.
pub const UNTIMED_WAIT: Duration = ms(3_000);
/// A tap that control has not heard for this long beyond its batch has been through an outage.
pub const OUTAGE_FROM: Time = SECOND * 4 / 5;
/// The promised delay of a recovery. An outage that has kept within it is not drawn out beyond it.
pub const RECOVERY_LIMIT: Time = timing::span(timing::RECOVERY_DELAY);
/// From its first frame to its session, for an ingress that can reach control.
pub const REGISTERS_WITHIN: Time = SECOND / 2;
/// An election and a tap's search for its winner take less.
pub const KEEPERS_AWAY_FROM: Time =
    timing::span(2 * timing::ELECTION + 2 * timing::LEADER_INFORMED);
/// From the end of such an outage, so long is left for a stopped tap that has started in it.
pub const STOPPED_TAPS_JOIN_WITHIN: Duration = ms(timing::TAP_MISSING);
/// Losses that are closer than this make one entry.
pub const EXPOSED_FOR: Time = 600 * SECOND;

// The scout

/// A scout may soon go on without a tap that is so far behind the others.
pub const LAGS_FROM: Time = 5 * SECOND;
/// Much state takes seconds to copy, and the cluster has nothing else to do.
pub const COPY_AFTER: Time = timing::span(timing::TAP_MISSING - 3_000);
/// Elections, takeovers and restarts take less.
pub const MISSING_AFTER: Time = timing::span(timing::TAP_MISSING);
/// A scout waits this long for a preview that has stopped.
pub const PREVIEW_PAUSE: Duration = ms(2_000);
/// A repair may fall short of its pace by half the ground whose loss makes ingress refuse frames.
pub const MOST_SHORTFALL: Duration = ms(5_000);
/// A longer pause in a repair is a fault, and not the scout's doing.
pub const LONGEST_STEP: Duration = ms(1_500);
