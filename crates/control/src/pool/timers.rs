//! Every wait in the care of the pool. How long a node may be silent or spin is in [`crate::timing`].

use std::time::Duration;

use crate::message::tuning::ms;
use crate::timing;

pub const PLAN_EVERY: Duration = ms(100);
/// Nodes that start together are waited for, so that shards move once.
pub const JOINS_SETTLE_FOR: Duration = ms(150);
/// After a power loss, machines come back a few seconds apart.
pub const NEXT_JOINS_WITHIN: Duration = ms(5_000);
/// How long moved shards are given to catch up.
pub const REPLAYS_FOR: Duration = ms(timing::REPLAY);
/// A node whose idle turns come this late runs only in fits.
pub const FITS_APART: Duration = ms(500);
pub const SIZE_EVERY: Duration = ms(500);
pub const BACKLOG_FROM: Duration = ms(400);
/// Checkpoints and replays come in bursts, so a load or a backlog counts only once it has lasted this long.
pub const LASTING: Duration = ms(1_500);
/// Nodes have time to spare only if they have had it for about this long.
pub const USUAL_OVER: Duration = ms(5_000);
/// After this, the next change to the pool gives a slow node its full share again.
pub const FORGIVEN_AFTER: Duration = ms(300_000);
/// A replay holds all alerts up for about this long, so a slow node is borne until they are as late.
pub const ABANDONED_FROM: Duration = ms(timing::LONGEST_STALL / 2);
pub const STUCK_AFTER: Duration = ms(4_000);
/// Loading many checkpoints shows no progress until it is done.
pub const STUCK_LOADING_AFTER: Duration = ms(10_000);
pub const SITS_OUT_FOR: Duration = ms(30_000);
/// A node that gains on the traffic is left alone if it will be level by then.
pub const LEVEL_WITHIN: Duration = ms(timing::LONGEST_STALL);
/// A watchdog has named the shard that holds its node up by then.
pub const NAMED_WITHIN: Duration = ms(1_000);
