//! Admission's waits and spans. Those that end in `_S` are seconds of packet time.

use std::ops::Range;
use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::tap::TAPS_RETURN_WITHIN;
use crate::message::tuning::ms;
use crate::timing;

// Floods.
/// A flood has ended once it has stayed under half of its rate for this long. It gets no group back so soon after a cut.
pub const CALM_FOR: Time = 5 * SECOND;
/// It then gets all of them back in this long.
pub const GIVEN_BACK_IN_S: f64 = 16.0;
/// Its rate is the mean of about this long.
pub const RATE_OVER_S: f64 = 0.4;
/// Sets are compared by their means of about this long, since a batch has few samples of a small one.
pub const LATELY_S: f64 = 1.0;
/// What is usual is kept in periods of this length, and is known after the first.
pub const PERIOD_S: f64 = 30.0;
/// So long does a flow's first packet leave state under the built-in rules.
pub const FLOW_LASTS_S: f64 = 60.0;
/// And so long one that gets no answer. Until then a steady flood's state grows.
pub const MISS_LASTS_S: f64 = 900.0;
/// It takes this long for a packet's state to show in control's figures.
pub const UNSEEN_FOR_S: f64 = 2.0;
/// Once room is about to be short, a set is refused if it would fill the room in this long.
pub const REFUSED_WITHIN_S: f64 = 10.0;
/// From this on it is watched, so that the conversations among it are known by then.
pub const WATCHED_WITHIN_S: f64 = 3.0 * REFUSED_WITHIN_S;

// Trials.
/// The journal gets this much more work than the cluster has been seen to save.
pub const WINDOW_S: f64 = 1.0;
/// A longer wait for a save is a queue's. On many machines, a burst's first batches take over 2 s with none.
pub const LONGEST_WAY_S: f64 = 3.0;
/// A burst with more debt could not be saved in time, even if it ended now.
pub const MOST_DEBT_S: f64 = timing::RECOVERY_DELAY as f64 / 1e3;
/// The cluster has this long to show its rate at that debt, and less at a greater one.
pub const TRIAL_S: f64 = 4.0;
pub const SHORTEST_TRIAL_S: f64 = 2.0;
/// A debt that still grows after so long is a flood's, and the journal may get only so much of it. The first
/// pair bounds the onset's delay. The others end that of a flood which is only a little too much.
pub const LASTING_S: [(f64, f64); 3] = [(5.0, 5.5), (10.0, 3.0), (15.0, 1.5)];
/// What is saved on time for this long has fitted. That is forgotten slowly.
pub const FITS_OVER_S: f64 = 4.0;
pub const FITTED_HALVES_IN_S: f64 = 120.0;
/// A refused flood's sample grows at this pace. Once that has been too much, it rests ever longer.
pub const PROBE_DOUBLES_IN: Duration = ms(2_000);
pub const PROBE_RESTS: Range<Duration> = ms(30_000)..ms(240_000);

// Waits of a source.
/// Saves come in bursts, so nothing shorter shows a trend, and nothing shorter is a wait.
pub const A_WHILE: Duration = ms(1_000);
/// After an outage, control first elects a leader and waits for the other taps.
pub const AT_WORK_WITHIN: Duration = TAPS_RETURN_WITHIN.saturating_add(ms(5_000));

// Backlogs.
/// A cluster that is less behind than this has no backlog.
pub const ON_TIME: Duration = ms(500);
/// Rates are measured over this long, and a longer stall is a fault. It is also the shortest queue.
pub const MEASURED_OVER: Duration = ms(2_000);
/// No fault that the cluster mends by itself takes longer.
pub const LONGEST_FAULT: Duration = ms(timing::RECOVERY_DELAY - timing::VERDICT);

// Overload.
/// More than any one stall counts for.
pub const LOSING_FROM: Duration = ms(3_000);
/// From here on a large set pays, even if it has fitted before.
pub const LATE_FOR_FLOODS: Duration = ms(8_000);
pub const TOO_LATE: Duration = ms(10_000);
pub const UNCOUNTED: Duration = ms(1_500);
/// A burst that may have ended is kept for as long as its next batch can be saved within this.
pub const LAST_MOMENT: Duration = ms(12_500);
/// The same for one of new flows, whose refusal brings relief at once.
pub const LAST_MOMENT_FOR_FLOODS: Duration = ms(13_200);
/// Where shards are hot, only their elephants pay, as long as that brings the delay from under the
/// first of these to the second, by half a second in each.
pub const OVERDUE: Duration = ms(12_000);
pub const RELIEVED: Duration = ms(8_000);
/// The journal takes a frame once it can be saved this long after its time, or its queue is the shortest.
pub const SAVED_WITHIN: Duration = ms(9_000);
/// What the journal may get doubles in this time while workers are idle for want of frames.
pub const DOUBLES_IN: Duration = ms(300);
/// Nothing is kept back for longer from a cluster that has stalled, or that waits for another source.
pub const LONGEST_HOLD: Duration = ms(6_000);
pub const AIM: Duration = ms(5_500);
/// With such a wait, in seconds, the share that is kept follows the mean rate of about this long.
pub const SETTLED_WAITS_S: Range<f64> = 2.5..9.0;
pub const SETTLES_OVER: Duration = ms(8_000);
/// A shorter wait may be all latency. The save rate then only reflects what the cluster was given.
pub const QUEUED_FROM: Duration = ms(4_000);

pub fn seconds_between(from: Time, until: Time) -> f64 {
    until.saturating_sub(from) as f64 / SECOND as f64
}
