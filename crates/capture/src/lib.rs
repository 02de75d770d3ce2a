//! Reads taps and capture files, and decodes their frames.
//!
//! [`open`] and [`open_live`] give [`Frames`]. A [`Source`] turns those into stamped packets.

mod clock;
mod counts;
mod error;
mod frames;
mod identity;
mod live;
mod read;
mod sorted;
mod source;
mod wait;

pub use clock::{Clock, MAX_STEP_BACK, Refusal, unspread};
pub use counts::{Counts, mostly_undecoded};
pub use error::{Fault, ReadError, ResumeError};
pub use frames::{Borrower, Frames, Next, Offered, Part, failed, lend, offer, offer_bursts};
pub use identity::{Digests, LastSecond, Tail, fold_digest};
pub use live::{
    Counters, Custody, HANDOVER_DELAY, RING_BYTES, default_ring_bytes, hold_ring,
    is_clock_synchronised, open_live, open_tap, share_frames,
};
pub use read::open;
pub use seine_decode::{Frame, Headers, Undecoded, UnknownZones, Zones, link};
pub use sorted::sorted;
pub use source::{DOUBTED_FRAME_KEY, Source};
