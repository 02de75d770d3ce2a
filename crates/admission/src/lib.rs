//! Whether a source's frames are accepted, refused or made to wait. It does no I/O.

pub mod admission;
mod backlog;
pub mod flood;
mod permit;
mod probe;
pub mod ration;
pub mod shedding;
pub mod timers;
mod trial;

use seine_intake::{intake, outgoing, refusals, router};
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use seine_message::timing;
use {seine_actor as actor, seine_message as message};
