//! Every wait of an endpoint.

use std::time::Duration;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Making a connection

/// A further attempt starts this often while the earlier ones go on. So a healed path is found
/// without waiting for the kernel to repeat a SYN, and a slow path still connects.
pub const ATTEMPT_INTERVAL: Duration = ms(400);
pub const CONNECT_TIMEOUT: Duration = ms(4_000);
pub const HANDSHAKE_TIMEOUT: Duration = ms(10_000);
/// The pause after a failure doubles from the first value to the second.
pub const MIN_PAUSE: Duration = ms(20);
pub const MAX_PAUSE: Duration = ms(320);
/// A connection that lasted this long starts the pauses afresh.
pub const STEADY_AFTER: Duration = ms(1_000);
/// A process that was just killed can give up its locks before its port.
pub const PORT_FREED_WITHIN: Duration = ms(2_000);
/// A refused peer that is still running tries again several times a second.
pub const LISTED_FOR: Duration = ms(3_000);
pub const WARN_EVERY: Duration = ms(60_000);

// Keeping and ending it

/// Small frames that follow each other this closely are a burst.
pub const BURST_GAP: Duration = Duration::from_micros(20);
/// An idle connection is probed this often, which reveals a peer that has restarted.
pub const PROBE_INTERVAL: Duration = ms(1_000);
/// The longest time between two checks of a connection.
pub const CHECK_INTERVAL: Duration = ms(250);
/// A thread that is awake anyway checks up to this much early, which saves waking for it.
pub const CHECK_EARLY: Duration = ms(100);
pub const FLUSH_TIMEOUT: Duration = ms(500);

// Threads and buffers

/// How long a task or a frame waits behind a busy thread. It is longer than the kernel's usual tick, so
/// setting the timer does not reprogram the hardware.
pub const HELP_AFTER: Duration = ms(5);
pub const NEVER: Duration = ms(3_600_000);
/// So long may there be more spare buffers than usual.
pub const MOMENT: Duration = ms(1_000);
/// Longer than the time between two checkpoints.
pub const SPARE_LIFETIME: Duration = ms(40_000);
