//! Every wait of a tap's ingress that is its own. The others are the cluster's, in [`crate::timing`].
//!
//! None of them gives a frame up, which only the journal's streams do. A wait that is too short
//! costs a takeover, and one that is too long makes alerts or a stop late.

use std::time::Duration;

use seine_model::SECOND;

use crate::message::tap::{FAR, OVERLAP};
use crate::message::tuning::ms;

/// Between two steps, if nothing comes.
pub const LOOK_AGAIN_AFTER: Duration = ms(10);
/// Between two looks at the spool's folder.
pub const UPKEEP_EVERY: Duration = ms(250);
/// Control is out of reach once it has not answered for this long.
pub const UNHEARD_AFTER: Duration = ms(1_500);
/// The same for a journal.
pub const JOURNAL_ANSWERS_WITHIN: Duration = ms(1_000);
/// A writer sends nothing for so long, once it has offered its turn. The other's mirror may be late.
pub const MAKES_WAY_FOR: Duration = Duration::from_nanos(FAR + SECOND / 2);
/// How long an ingress that is told to stop waits for a successor. One on another machine must
/// first overlap it.
pub const SUCCESSOR_PATIENCE: Duration = Duration::from_nanos(OVERLAP + 2 * SECOND);
/// The same for a cluster that takes no frames.
pub const STOP_PATIENCE: Duration = ms(4_000);
/// While the ring has frames, one chunk is culled in this time, so that the tap does not go missing.
pub const RING_FIRST_FOR: Duration = ms(1_000);
