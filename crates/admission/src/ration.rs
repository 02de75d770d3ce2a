//! Which address pairs an overloaded source keeps. Groups of pairs are shed from the last one
//! down, by every tap alike, so the first groups are seen whole however the share changes.

use seine_capture::Refusal;
use seine_detect::{GROUPS, Group, Groups};

use crate::message::map::ShardId;

/// A group with this many times the mean of frames holds an elephant, and is shed first.
const HEAVY: f64 = 8.0;
/// Flows send in trains, so one batch says little of the next.
const MEAN_OF: f64 = 8.0;

/// What a source may take of its next batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Budget {
    pub frames: u64,
    /// The frames to expect, until they have been counted.
    pub offered: u64,
    /// If there are any, only the heavy groups that load these are shed.
    pub hot_shards: Vec<ShardId>,
    /// Unless the others have more frames than this, which even all workers could not take.
    pub spared: u64,
}

/// A budget, and the share of the frames that memory has room for.
#[derive(Clone)]
pub struct Quota {
    pub budget: Budget,
    pub affordable: f64,
}

impl Quota {
    pub fn reason(&self) -> Refusal {
        if self.affordable < 1.0 { Refusal::NoMemory } else { Refusal::Overload }
    }

    /// Both as one budget, for so many batches in which so many frames were `offered`.
    pub fn for_all(&self, batches: f64, offered: u64) -> Budget {
        let frames = (self.budget.frames as f64 * batches).min(offered as f64 * self.affordable);
        let hot_shards =
            if self.affordable < 1.0 { Vec::new() } else { self.budget.hot_shards.clone() };
        let spared = (self.budget.spared as f64 * batches) as u64;
        Budget { frames: frames as u64, offered, hot_shards, spared }
    }
}

impl Budget {
    pub const UNLIMITED: Self =
        Self { frames: u64::MAX, offered: GROUPS as u64, hot_shards: Vec::new(), spared: 0 };
}

pub struct Ration {
    /// The batch that is being read, by its place on the grid.
    batch: Option<u64>,
    /// The frames of each group in this batch, and in a recent one on average.
    counts: [u64; GROUPS],
    means: Option<[f64; GROUPS]>,
    /// That of each group's last frame, which is most often its elephant's.
    shards: [ShardId; GROUPS],
    pub shed: Groups,
    /// The first group that does not fit, and how many of its frames do.
    marginal: Option<(Group, u64)>,
}

impl Default for Ration {
    fn default() -> Self {
        Self {
            batch: None,
            counts: [0; GROUPS],
            means: None,
            shards: [0; GROUPS],
            shed: Groups::default(),
            marginal: None,
        }
    }
}

impl Ration {
    /// The plan for a batch stands once its first frame has been read. Memory has room for the
    /// `affordable` share of the frames.
    pub fn plan(&mut self, batch: u64, budget: &Budget, affordable: f64) {
        let has_begun = self.counts != [0; GROUPS];
        match self.batch.replace(batch) {
            Some(last) if has_begun && last >= batch => return,
            Some(last) if has_begun => {
                let newest = self.counts.map(|count| count as f64 / (batch - last) as f64);
                let means = self.means.get_or_insert(newest);
                means
                    .iter_mut()
                    .zip(newest)
                    .for_each(|(mean, new)| *mean += (new - *mean) / MEAN_OF);
                self.counts = [0; GROUPS];
            }
            _ => {}
        }
        let weights = self.means.unwrap_or([budget.offered as f64 / GROUPS as f64; GROUPS]);
        let (weight, total) = (|group| weights[usize::from(group)], weights.iter().sum::<f64>());
        let is_heavy = |group| weight(group) * GROUPS as f64 > HEAVY * total;
        let mut order: Vec<Group> = (0..=Group::MAX).collect();
        let is_hot =
            |group| is_heavy(group) && budget.hot_shards.contains(&self.shards[usize::from(group)]);
        order.sort_by_key(|&group| (is_heavy(group), is_hot(group)));

        let others: f64 = order.iter().filter(|&&it| !is_hot(it)).map(|&it| weight(it)).sum();
        let spares_others = !budget.hot_shards.is_empty() && others <= budget.spared as f64;
        let mut left = budget.frames as f64;
        if affordable < 1.0 {
            left = left.min(total * affordable);
        }
        let fitting =
            order.iter().take((GROUPS as f64 * affordable) as usize).take_while(|&&group| {
                let fits = weight(group) <= left || spares_others && !is_hot(group);
                left -= if fits { weight(group) } else { 0.0 };
                fits
            });
        let mut unfitting = order[fitting.count()..].iter().copied();
        self.marginal = unfitting.next().map(|group| (group, left as u64));
        self.shed = unfitting.collect();
    }

    /// The groups that do not fit, of a next batch whose frames are all known.
    pub fn shed_of(
        &mut self,
        frames: impl Iterator<Item = (Group, ShardId)>,
        budget: &Budget,
    ) -> Groups {
        let mut counts = [0; GROUPS];
        for (group, shard) in frames {
            counts[usize::from(group)] += 1;
            self.shards[usize::from(group)] = shard;
        }
        (self.batch, self.counts) = (Some(0), counts);
        self.plan(1, budget, 1.0);
        self.shed.with(&self.marginal.iter().map(|(group, _)| *group).collect())
    }

    /// Counts a frame, and gives the groups that are shed as it comes.
    #[inline]
    pub fn shed_at(&mut self, group: Group, shard: ShardId) -> &Groups {
        self.counts[usize::from(group)] += 1;
        self.shards[usize::from(group)] = shard;
        match &mut self.marginal {
            Some((marginal, 0)) if *marginal == group => self.shed.insert(group),
            Some((marginal, left)) if *marginal == group => *left -= 1,
            _ => {}
        }
        &self.shed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers a batch of ten frames a group and `elephant` more in group 3. Gives the frames taken
    /// and the groups that lost none.
    fn offer(
        ration: &mut Ration,
        batch: u64,
        budget: Budget,
        elephant: usize,
    ) -> (u64, Vec<Group>) {
        ration.plan(batch, &budget, 1.0);
        let frames = (0..10).flat_map(|_| 0..=Group::MAX).chain(std::iter::repeat_n(3, elephant));
        let (taken, refused): (Vec<_>, Vec<_>) =
            frames.partition(|&group| !ration.shed_at(group, 7).has(group));
        (taken.len() as u64, (0..=Group::MAX).filter(|group| !refused.contains(group)).collect())
    }

    fn budget(frames: u64) -> Budget {
        Budget { frames, offered: 2_560, hot_shards: Vec::new(), spared: 9_000 }
    }

    #[test]
    fn the_first_groups_stay_whole_whatever_the_budget() {
        let ration = &mut Ration::default();
        for (batch, frames) in (0..).zip([1_005, 400, 2_000, 2_560]) {
            let whole = (0..=Group::MAX).take(frames as usize / 10).collect();
            assert_eq!(offer(ration, batch, budget(frames), 0), (frames, whole));
        }
    }

    #[test]
    fn an_elephant_pays_first_and_gets_what_is_left() {
        let ration = &mut Ration::default();
        let others: Vec<_> = (0..=Group::MAX).filter(|&group| group != 3).collect();
        offer(ration, 0, budget(4_000), 5_000);
        assert_eq!(offer(ration, 1, budget(4_000), 5_000), (4_000, others.clone()));
        let with_hot = |shard| Budget { hot_shards: vec![shard], ..budget(100) };
        assert_eq!(offer(ration, 2, with_hot(7), 5_000), (2_550, others));
        assert_eq!(offer(ration, 3, with_hot(8), 5_000).0, 7_560, "another tap is to blame");
    }
}
