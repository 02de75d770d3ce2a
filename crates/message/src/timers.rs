//! The waits that several actors share. Each actor has its own in a `timers.rs` beside it.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::timing;
use crate::tuning::ms;

/// A long poll has been answered by then, and the next one has come.
pub const POLL_ANSWERED: Duration = ms(timing::POLL_ANSWERED);
/// The same if one poll is lost. A leader that is silent for longer may have been replaced.
pub const SECOND_POLL_ANSWERED: Duration = ms(timing::SECOND_POLL_ANSWERED);
/// A disk, a peer or a capture that has failed is tried again after this.
pub const RETRY_AFTER: Duration = ms(1_000);
/// A node with bulk data to take can be silent for seconds. After this, work goes on without it.
pub const GONE_AFTER: Duration = ms(4_000);
/// In a survey, a keeper that has not answered for this long counts as down.
pub const FRESH_FOR: Duration = ms(1_500);
/// A clock's reading is old when it arrives, so a later time outweighs newer readings for this long.
pub const READING_LASTS: Duration = ms(2_000);
/// This near the agreed time, a keeper's own clock is the better one, since it needs no message.
pub const OWN_CLOCK_WITHIN: Time = SECOND / 8;
