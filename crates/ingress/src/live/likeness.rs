//! Finds out that a waiting stream captures another link than its source's appender does.

use seine_model::{SECOND, Time};

use crate::message::tap::{FAR, Traffic};

/// A mirror may leave out a frame now and then.
const MOST_MISSES: u32 = 3;

#[derive(Default)]
pub(super) struct Likeness {
    /// A frame of the appender's, and the time by which any copy of its mirror has had it.
    sought: Option<(u32, Time)>,
    misses: u32,
    drops: u64,
}

impl Likeness {
    pub fn is_another_link(&self) -> bool {
        self.misses > MOST_MISSES
    }

    /// It has read up to `time`, and lost so many frames in all.
    pub fn note(
        &mut self,
        (time, drops): (Time, u64),
        has_seen: impl Fn(u32) -> bool,
        appenders: Option<Traffic>,
    ) {
        let Some(theirs) = appenders.filter(|_| drops == self.drops) else {
            return *self = Self { drops, ..Self::default() };
        };
        match self.sought {
            Some((hash, _)) if has_seen(hash) => (self.sought, self.misses) = (None, 0),
            Some((_, due)) if time < due => {}
            Some(_) => (self.sought, self.misses) = (None, self.misses.saturating_add(1)),
            // An older frame may have been forgotten here.
            None if time <= theirs.newest.until.saturating_add(SECOND) => {
                self.sought = theirs.sample.map(|it| (it, theirs.newest.until.saturating_add(FAR)));
            }
            None => {}
        }
    }
}
