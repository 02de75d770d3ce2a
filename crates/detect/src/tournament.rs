use std::hint::select_unpredictable;

use seine_model::Stamp;

/// Says which of several ordered streams comes next: a tournament tree, whose few comparisons
/// need no branch. Sources interleave at random, so a heap would mispredict at every packet.
pub struct Tournament {
    /// The root is at 1, and the streams are the second half. Each key ends in its stream's index.
    keys: Vec<u128>,
}

const ENDED: u128 = u128::MAX;

impl Tournament {
    /// At most 65,535 streams, which all start as ended.
    pub fn new(streams: usize) -> Self {
        Self { keys: vec![ENDED; 2 * streams.max(1)] }
    }

    /// Gives a stream its next stamp, or ends it.
    #[inline]
    pub fn set(&mut self, stream: usize, next: Option<Stamp>) {
        let mut key = next.map_or(ENDED, |Stamp { time, source, tie }| {
            let rest = u64::from(source) << 48 | u64::from(tie) << 16 | stream as u64;
            u128::from(time) << 64 | u128::from(rest)
        });
        let mut node = self.keys.len() / 2 + stream;
        while node > 1 {
            self.keys[node] = key;
            let rival = self.keys[node ^ 1];
            // A choice between 128 bits is compiled to a branch, and one between halves is not.
            let is_beaten = rival < key;
            let half = |shift: u32| {
                select_unpredictable(is_beaten, (rival >> shift) as u64, (key >> shift) as u64)
            };
            key = u128::from(half(64)) << 64 | u128::from(half(0));
            node /= 2;
        }
        self.keys[1] = key;
    }

    /// The stream with the earliest stamp.
    #[inline]
    pub fn first(&self) -> Option<usize> {
        let key = self.keys[1];
        (key != ENDED).then_some(usize::from(key as u16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_streams_merge_by_time_then_source_then_tie() {
        for streams in 0..9 {
            let stamp = |n: usize| Stamp {
                time: n as u64 * 7 % 3,
                source: n as u16 * 5 % 2,
                tie: 100 - n as u32,
            };
            let mut merge = Tournament::new(streams);
            (0..streams).for_each(|n| merge.set(n, Some(stamp(n))));
            let mut sorted: Vec<_> = (0..streams).collect();
            sorted.sort_by_key(|&n| stamp(n));
            for n in sorted {
                assert_eq!(merge.first(), Some(n));
                merge.set(n, None);
            }
            assert_eq!(merge.first(), None);
        }
    }
}
