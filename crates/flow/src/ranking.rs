//! Which source a stamp is of.

use std::ops::Range;
use std::sync::Arc;

use seine_model::{Stamp, Time};

/// The sources in the order of their names, each with its number and the time in which it is ranked.
#[derive(Clone, Default)]
pub struct Ranking(Arc<[(u32, Range<Time>)]>);

impl FromIterator<(u32, Range<Time>)> for Ranking {
    fn from_iter<I: IntoIterator<Item = (u32, Range<Time>)>>(sources: I) -> Self {
        Self(sources.into_iter().collect())
    }
}

impl Ranking {
    /// A stamp holds its source's rank among those of its time.
    pub fn source_of(&self, stamp: Stamp) -> Option<u32> {
        let mut ranked = self.0.iter().filter(|(_, ranked)| ranked.contains(&stamp.time));
        ranked.nth(stamp.source.into()).map(|(source, _)| *source)
    }
}
