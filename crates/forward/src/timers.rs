//! Every wait of a forwarder.

use std::time::Duration;

use seine_cluster::message::tuning::ms;

/// How long a receiver may take for any one step.
pub const STEP_WITHIN: Duration = ms(10_000);
/// A rotated file that is being compressed is whole by then.
pub const COMPRESSED_WITHIN: Duration = ms(5_000);

// HTTP

pub const LONGEST_WAIT: Duration = ms(120_000);
/// A receiver that says that it is busy is believed for longer than a minute's quota lasts.
pub const BUSY_FOR: Duration = ms(90_000);

// Syslog

pub const CONNECTION_LASTS: Duration = ms(10_000);
/// After the last bytes, a proxy has this long to find that its server has gone.
pub const QUIET: Duration = ms(500);
/// A close within this time, and a few round trips, is an answer.
pub const PROMPT: Duration = ms(250);
pub const LONGEST_STEP: Duration = ms(160_000);
pub const SOCKET_LOOK_EVERY: Duration = ms(5);

// Incidents

pub const LOOK_EVERY: Duration = ms(2_000);
pub const LONGEST_PAUSE: Duration = ms(30_000);
pub const TEND_EVERY: Duration = ms(250);
