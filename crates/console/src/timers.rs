//! Every wait of a node's HTTP server that is its own.

use std::time::Duration;

use seine_cluster::message::tuning::ms;

/// For a handshake, and for each request's head.
pub const SPEAK_WITHIN: Duration = ms(10_000);
pub const ACCEPT_AGAIN_AFTER: Duration = ms(100);
/// A change to the file of tokens counts after this.
pub const REREAD_AFTER: Duration = ms(1_000);

/// A status is shown again for this long.
pub const FRESH_FOR: Duration = ms(400);
/// However many look, control is asked no more often.
pub const ASKS_APART: Duration = ms(100);
/// A scrape in an outage waits only for this long.
pub const RETURN_SHOWS_WITHIN: Duration = ms(500);
/// To count the alerts that name somebody is to read them, and the page asks every second.
pub const COUNT_FOR: Duration = ms(250);
/// Far longer than any round of packets or any sync.
pub const STUCK_AFTER: Duration = ms(60_000);
