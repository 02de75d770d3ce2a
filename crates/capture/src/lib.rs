//! What capture files and interfaces have in common.
//!
//! `seine-pcap` and `seine-interfaces` give [`Frames`]. A [`Source`] turns those into stamped packets.

mod clock;
mod counters;
mod counts;
mod doubted;
mod error;
mod frames;
mod identity;
mod source;

pub use clock::{
    Clock, MAX_STEP_BACK, Refusal, at_end, is_jump, is_leap, is_unconfirmed, unspread,
};
pub use counters::Counters;
pub use counts::{Counts, mostly_undecoded};
pub use doubted::Doubted;
pub use error::{Fault, ReadError, ResumeError};
pub use frames::{
    Adoption, Borrower, Frames, HANDOVER_DELAY, Next, Offered, Part, failed, lend, offer,
    offer_bursts,
};
pub use identity::{
    BurstDigests, Digests, LastSecond, Tail, fold_digest, frame_hash, hash_frames, micros,
};
pub use seine_decode::{Frame, Header, Headers, Undecoded, UnknownZones, Zones, link};
pub use source::{DOUBTED_FRAME_KEY, Source};
