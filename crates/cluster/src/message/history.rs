//! Tells control's log from another that has the same indexes.
//!
//! Keepers that start from old copies, or from nothing, write their log anew from some index on,
//! and it may soon be longer than the one that was lost. So a replica of control that leads for the
//! first time since it opened begins an *era* with a random name. Two logs that have the same era at
//! an index are the same up to there.

use serde::{Deserialize, Serialize};

/// Whoever has been away for more is taken to be of another log, which costs only a restart.
const REMEMBERED_ERAS: usize = 256;

/// A place in one log. The era before the first, and before format 5, is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Moment {
    era: u64,
    pub index: u64,
}

/// Where each era began, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History(Vec<Moment>);

impl History {
    pub fn begin(&mut self, era: u64, index: u64) {
        self.0.push(Moment { era, index });
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_ERAS));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_era(&self, era: u64) -> bool {
        self.0.iter().any(|start| start.era == era)
    }

    pub fn at(&self, index: u64) -> Moment {
        let start = self.0.iter().rfind(|start| start.index <= index);
        Moment { era: start.map_or(0, |start| start.era), index }
    }

    /// Whether this log has passed through that moment, or will unless a new era begins first.
    pub fn holds(&self, moment: Moment) -> bool {
        self.at(moment.index) == moment
    }
}

#[test]
fn a_log_that_was_written_anew_holds_only_what_came_before_its_copy() {
    let mut lost = History::default();
    lost.begin(1, 5);
    let mut restored = lost.clone();
    lost.begin(2, 30);
    restored.begin(3, 20);
    let held = [0, 5, 19, 20, 29, 30, 99].map(|index| restored.holds(lost.at(index)));
    assert_eq!(held, [true, true, true, false, false, false, false]);
    assert!(!lost.holds(restored.at(20)) && !lost.holds(restored.at(99)));
}
