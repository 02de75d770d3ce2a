//! One cluster's records that wait for their commit.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_history::{Coverage, Delivery, Timeline};
use seine_message::archive::Standing;
use seine_message::map::ShardId;
use seine_message::tuning::{Tuning, ms};
use seine_model::Time;

#[derive(Default)]
pub struct Intake {
    pub timeline: Timeline,
    waiting: Vec<Delivery>,
    pub bytes: usize,
    /// When the first of them came, and the last.
    came: Option<[Duration; 2]>,
    /// With those that are being committed, which is tried until it succeeds.
    taken: BTreeMap<ShardId, Time>,
    /// After the last commit.
    pub stored: Coverage,
}

impl Intake {
    pub fn standing(&self, shard: ShardId) -> Standing {
        let stored = self.stored.milestone(shard);
        let taken = self.taken.get(&shard).map_or(stored.time, |&taken| taken.max(stored.time));
        #[cfg(feature = "planted-bugs")]
        if seine_message::planted::Bug::ConfirmUnstoredRecords.is_planted() {
            return Standing {
                shard,
                taken,
                stored: seine_history::Milestone { time: taken, ..stored },
            };
        }
        Standing { shard, taken, stored }
    }

    pub fn take(&mut self, now: Duration, follows: Time, delivery: Delivery) {
        if (follows..delivery.span.end).contains(&self.standing(delivery.shard).taken) {
            self.taken.insert(delivery.shard, delivery.span.end);
            self.bytes += delivery.records.bytes() + size_of::<Delivery>();
            self.came.get_or_insert([now; 2])[1] = now;
            self.waiting.push(delivery);
        }
    }

    /// It does not wait for more once they have stopped coming, as after a file.
    pub fn due(&self, tuning: &Tuning) -> Duration {
        // So an archiver that keeps crashing still stores some.
        let is_first = self.stored.shards.is_empty();
        let longest = ms(tuning.archive_after_ms) / if is_first { 4 } else { 1 };
        self.came.map_or(Duration::MAX, |[first, last]| (first + longest).min(last + longest / 4))
    }

    pub fn take_all(&mut self) -> Vec<Delivery> {
        (self.bytes, self.came) = (0, None);
        std::mem::take(&mut self.waiting)
    }
}
