//! Tells control's log from another that has the same indexes.
//!
//! Keepers that start from old copies, or from nothing, write their log anew from some index on,
//! and it may soon be longer than the one that was lost. So a replica of control that leads for the
//! first time since it opened begins an *era* with a random name. Two logs that have the same era at
//! an index are the same up to there.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::map::{Address, KeeperInfo, View};
use crate::tuning::ms;

/// Longer than a keeper waits between two comparisons of its map.
const STRANGER_SHOWS_FOR: Duration = ms(2_500);
/// Whoever has been away for more is taken to be of another log.
const REMEMBERED_ERAS: usize = 256;

/// A place in one log. The era before the first, and before format 5, is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Moment {
    era: u64,
    pub index: u64,
}

/// A moment, and the last one of the era before, for those who have yet to hear of the new era.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Descent {
    moment: Moment,
    parent: Moment,
}

/// The start of an era, which a reader keeps with its place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    name: u64,
    start: u64,
    parent: u64,
}

impl Era {
    /// As it is displayed.
    pub fn read(text: &str) -> Option<Self> {
        let numbers = text.split('-').map(|it| u64::from_str_radix(it, 16).ok());
        let [name, start, parent] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Self { name, start, parent })
    }

    pub fn of(view: &View) -> Self {
        let Descent { moment, parent } = view.map.history.descent(view.moment().index);
        Self { name: moment.era, start: parent.index + 1, parent: parent.era }
    }

    /// Whether it is one of that log's, or the next one, which a deposed leader does not know.
    pub fn is_in(self, view: &View) -> bool {
        let moment = Moment { era: self.name, index: self.start };
        let parent = Moment { era: self.parent, index: self.start.saturating_sub(1) };
        view.map.history.is_kin(view.moment().index, Descent { moment, parent })
    }
}

impl fmt::Display for Era {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}-{:x}", self.name, self.start, self.parent)
    }
}

/// Where each era began, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History(Vec<Moment>);

impl History {
    pub fn begin(&mut self, era: u64, index: u64) {
        self.0.push(Moment { era, index });
        self.0.drain(..self.0.len().saturating_sub(REMEMBERED_ERAS));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// As an archive knows this log up to an index.
    pub fn timeline(&self, origin: seine_history::Origin, index: u64) -> seine_history::Timeline {
        let eras = self.0.iter().map(|start| (start.era, start.index)).collect();
        seine_history::Timeline { origin, eras, index }
    }

    pub fn has_era(&self, era: u64) -> bool {
        self.0.iter().any(|start| start.era == era)
    }

    pub fn era_at(&self, index: u64) -> u64 {
        self.at(index).era
    }

    pub fn at(&self, index: u64) -> Moment {
        let start = self.0.iter().rfind(|start| start.index <= index);
        Moment { era: start.map_or(0, |start| start.era), index }
    }

    /// Whether this log has passed through that moment, or will unless a new era begins first.
    pub fn holds(&self, moment: Moment) -> bool {
        self.at(moment.index) == moment
    }

    pub fn descent(&self, index: u64) -> Descent {
        let start = self.0.last().map_or(0, |start| start.index);
        Descent { moment: self.at(index), parent: self.at(start.saturating_sub(1)) }
    }

    /// Whether that is known to be this log, which has come to `index`, or its next era.
    pub fn is_kin(&self, index: u64, other: Descent) -> bool {
        self.holds(other.moment) || self.holds(other.parent) && index <= other.parent.index
    }
}

/// A keeper that does not take this log's map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stranger {
    pub keeper: KeeperInfo,
    /// Whose word it waits for, if it is only in doubt. Otherwise it is of another log.
    pub awaited: Vec<String>,
}

/// Those that have lately been heard.
#[derive(Default)]
pub struct Strangers(BTreeMap<Address, (Stranger, Duration)>);

impl Strangers {
    /// Returns whether it is new.
    pub fn hear(&mut self, stranger: Stranger, now: Duration) -> bool {
        self.0.retain(|_, (_, until)| now < *until);
        self.0
            .insert(stranger.keeper.address.clone(), (stranger, now + STRANGER_SHOWS_FOR))
            .is_none()
    }

    pub fn recent(&self, now: Duration) -> impl Iterator<Item = &Stranger> {
        self.0.values().filter(move |(_, until)| now < *until).map(|(stranger, _)| stranger)
    }
}

#[test]
fn two_logs_are_kin_until_they_part() {
    let mut copied = History::default();
    copied.begin(1, 5);
    let (mut lost, mut restored) = (copied.clone(), copied.clone());
    lost.begin(2, 30);
    restored.begin(3, 20);
    let are_kin = |(one, at): (&History, u64), (other, other_at): (&History, u64)| {
        [one.is_kin(at, other.descent(other_at)), other.is_kin(other_at, one.descent(at))]
    };
    assert_eq!(are_kin((&copied, 19), (&lost, 40)), [true; 2]);
    assert_eq!(are_kin((&copied, 19), (&restored, 20)), [true; 2]);
    assert_eq!(are_kin((&lost, 40), (&restored, 20)), [false; 2]);
    assert_eq!(are_kin((&lost, 30), (&restored, 99)), [false; 2]);
    assert_eq!(are_kin((&History::default(), 9), (&copied, 5)), [false; 2]);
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
