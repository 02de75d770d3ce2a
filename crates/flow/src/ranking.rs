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

    /// The same source's stamp at a later time, by when others may have come or gone.
    pub(crate) fn restamp(&self, stamp: Stamp, time: Time) -> Stamp {
        let mut ranked = self.0.iter().filter(|(_, ranked)| ranked.contains(&time));
        let rank = self.source_of(stamp).and_then(|own| ranked.position(|it| it.0 == own));
        Stamp { time, source: rank.map_or(stamp.source, |rank| rank as u16), ..stamp }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_stamp_is_of_the_same_source_though_another_has_joined() {
        let ranking = Ranking::from_iter([(7, 10..Time::MAX), (3, 0..Time::MAX)]);
        let stamp = Stamp { time: 5, source: 0, tie: 1 };
        assert_eq!(ranking.source_of(ranking.restamp(stamp, 20)), Some(3));
    }
}
