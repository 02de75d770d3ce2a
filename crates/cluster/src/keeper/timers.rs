//! Every wait of a keeper's own actor, and the bounds on its clock.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::message::tuning::ms;

pub const CALL_FOUNDERS_EVERY: Duration = ms(300);
pub const GREET_EVERY: Duration = ms(500);
/// By then each keeper that is up has greeted it, and has been asked, a few times.
pub const UNHEARD_AFTER: Duration = ms(2_000);
/// Keepers that start together have found each other and elected control by then. So long does it believe
/// another's word of its address, and not take a lone restored keeper for an old disk.
pub const KEEPERS_GATHER_WITHIN: Duration = ms(10_000);
/// By then a keeper of that name at the map's address would have spoken too.
pub const BELIEVED_AFTER: Duration = ms(1_300);
/// Longer than a caller waits between two probes.
pub const EACH_HINT_FOR: Duration = ms(250);
pub const JUMP: Time = SECOND / 10;
pub const JUMP_BELIEVED_AFTER: Duration = ms(60_000);
pub const LEAST_CORRECTION: Time = SECOND / 1_000;
