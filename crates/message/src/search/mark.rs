//! A reader's place, which says in which log it is.

use std::fmt;
use std::str::FromStr;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::history::Era;

/// Tells a saved alert from one that another log has at the same offset. While the log keeps that
/// offset, the time of saving decides. Once retention has dropped it, the origin does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    pub offset: u64,
    /// 0 if it is not known.
    pub saved_at: Time,
    pub origin: Option<Origin>,
}

/// Where a mark was given out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: u64,
    /// A copy of the keepers' folders is of the same cluster, but lacks the later eras.
    pub era: Era,
}

impl LogMark {
    pub const MISSING: &str = "its alert log is another cluster's, or has stepped back, as after a \
        restore. Its offsets now name other alerts, so read it again from the start";

    /// An EVE line has only the microseconds.
    pub fn is_saved_at(&self, time: Time) -> bool {
        self.saved_at / 1_000 == time / 1_000
    }
}

impl fmt::Display for LogMark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.offset, self.saved_at)?;
        self.origin.iter().try_for_each(|Origin { cluster, era }| write!(f, "-{cluster}-{era}"))
    }
}

impl FromStr for LogMark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut parts = text.splitn(4, '-');
        let mut read = || {
            let (offset, saved_at) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            let origin = match parts.next() {
                Some(it) => {
                    Some(Origin { cluster: it.parse().ok()?, era: Era::read(parts.next()?)? })
                }
                None => None,
            };
            Some(Self { offset, saved_at, origin })
        };
        read().ok_or("give a mark as the log gave it")
    }
}
