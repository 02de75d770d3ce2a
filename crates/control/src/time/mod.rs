//! Packet time: the horizon, the clocks that it follows, and what it waits for.

pub(crate) mod absences;
pub(crate) mod answers;
mod away;
pub(crate) mod clock;
pub(crate) mod clock_trust;
pub(crate) mod drain;
pub(crate) mod file_ends;
pub(crate) mod hold;
pub(crate) mod packet_time;
pub(crate) mod scout;
pub(crate) mod sources;
pub(crate) mod taps;
pub(crate) mod timers;
pub(crate) mod unheard;
