//! Every wait of a process that runs a node, or asks the cluster something.

use std::time::Duration;

use seine_cluster::message::tuning::ms;
use seine_cluster::timing;

// Loops

/// Between two looks at something that a command waits for.
pub const GLANCE_EVERY: Duration = ms(20);
/// The same for a loop that runs all along. It notices a signal this soon.
pub const TURN: Duration = ms(200);
/// How soon a node notices a signal. It is longer than control holds a watch, so it costs no wake-up.
pub const NODE_TURN: Duration = ms(timing::POLL + 200);
/// Longer than control holds a watch, so only a node that is held up is woken for it.
pub const WATCHDOG_EVERY: Duration = ms(timing::POLL + 20);
pub const PUBLISH_EVERY: Duration = ms(250);
pub const CLOCKS_READ_WITHIN: Duration = Duration::from_micros(5);

// Silences

/// A silence this long is worth asking each keeper about.
pub const SURVEY_AFTER: Duration = ms(1_000);
/// A wait that takes longer is explained to the user.
pub const SAY_AFTER: Duration = ms(2_000);
/// And so often, while it lasts.
pub const SAY_EVERY: Duration = ms(5_000);
/// A new leader of control has been elected, and has heard each keeper. It is well within a scrape's usual ten seconds.
pub const ELECTED_WITHIN: Duration = ms(3_000);
/// Only a peer that is gone or stuck, or a cluster without a quorum, is silent for this long.
pub const SILENT_AFTER: Duration = ms(5_000);

// Leaving

/// After this, a stopping node leaves its shards to be recovered like those of a lost one.
pub const HAND_OVER_WITHIN: Duration = ms(30_000);
/// A data folder may also be out of sight, in another mount namespace.
pub const ORPHANS_KEPT_FOR: Duration = ms(600_000);
