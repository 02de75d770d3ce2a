//! Every wait of a replica that is its own. Raft's and the group commit's are in [`crate::timing`].

use std::time::Duration;

use crate::message::tuning::ms;
use crate::timing;

/// Between two reports of a leader's to control.
pub const HEALTH_EVERY: Duration = ms(1_000);
/// An operator's word that keepers are lost lapses, so that it cannot excuse a later silence.
pub const PRESUMED_FOR: Duration = ms(10_000);
/// A caller is waited for if it has sent a command this lately.
pub const EXPECTED_FOR: Duration = ms(500);
/// A note is repeated, since control may have a new leader.
pub const NOTE_AGAIN_AFTER: Duration = ms(650);
/// A leader that hands over takes with it what it has heard and not committed. This is just
/// longer than a batch, so steady traffic causes no repeats.
pub const NEWS_AGAIN_AFTER: Duration = ms(timing::BATCH + 30);
