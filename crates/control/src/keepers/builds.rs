//! What the keepers say of builds. Each refuses those of other builds itself, as they connect.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::map::KeeperId;
use crate::message::status::Builds;
use crate::timers::DOWN_AFTER;

#[derive(Default)]
pub(crate) struct BuildReports(BTreeMap<KeeperId, (Builds, Duration)>);

impl BuildReports {
    pub fn hear(&mut self, keeper: KeeperId, builds: Builds, now: Duration) {
        self.0.insert(keeper, (builds, now));
    }

    /// The keepers' build, once one has been heard.
    pub fn own(&self) -> Option<&str> {
        self.0.values().next().map(|(builds, _)| &*builds.cluster)
    }

    /// Lists each refused peer once, in the order of their names.
    pub fn summary(&self, now: Duration) -> Builds {
        let recent = self.0.values().filter(|(_, at)| now - *at < DOWN_AFTER);
        let refused: BTreeSet<_> = recent.flat_map(|(builds, _)| &builds.refused).collect();
        Builds {
            cluster: self.own().unwrap_or_default().into(),
            refused: refused.into_iter().cloned().collect(),
        }
    }
}
