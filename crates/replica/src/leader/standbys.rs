//! Which followers apply the log, and which only write it.

use std::time::Duration;

use super::Leader;
use crate::{Config, MemberId};

impl Leader {
    /// The standbys are the first followers in the order of preference that answer.
    pub fn choose_standbys(
        &mut self,
        config: &Config,
        now: Duration,
        wanted: &[MemberId],
        standbys: usize,
    ) {
        if standbys >= self.followers.len() {
            return self.followers.values_mut().for_each(|follower| follower.only_logs = false);
        }
        let answers =
            |id: &MemberId| self.followers.get(id).is_some_and(|f| f.answers(config, now));
        let chosen: Vec<_> = wanted.iter().copied().filter(answers).take(standbys).collect();
        let is_quick = |backlog_bytes| backlog_bytes <= config.quick_bytes;
        let ready = chosen.iter().filter(|id| is_quick(self.followers[id].backlog_bytes)).count();
        for (id, follower) in &mut self.followers {
            let is_quick = is_quick(follower.backlog_bytes);
            // One that is ready stays so until a standby is.
            let stands_in = ready < standbys && is_quick && !follower.only_logs;
            let is_needed = chosen.contains(id) || self.heir == Some(*id) || stands_in;
            follower.only_logs = !is_needed && (standbys > 0 || is_quick);
        }
    }

    pub fn loggers(&self) -> Vec<MemberId> {
        self.followers.iter().filter(|(_, f)| f.only_logs).map(|(id, _)| *id).collect()
    }

    /// Whether a follower should be able to lead soon, and is not.
    pub fn is_behind(&self, config: &Config, id: MemberId) -> bool {
        self.followers
            .get(&id)
            .is_some_and(|f| !f.only_logs && f.backlog_bytes > config.quick_bytes)
    }
}
