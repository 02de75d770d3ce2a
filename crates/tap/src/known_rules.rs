//! The versions of the rules that a chunk may name, by their numbers and by their digests.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use seine_model::Time;
use seine_rules::RuleSet;

use crate::intake::{LEAST_DIGEST, digest};
use crate::message::map::Map;

/// So many names outlast their chunks, for the spool of a neighbour that has been out of touch.
const SPARE_NAMES: usize = 32;

pub(super) struct KnownRules {
    by_name: BTreeMap<u32, Arc<RuleSet>>,
    /// Those that a tap goes by before it has heard of any.
    builtin: [(u32, Arc<RuleSet>); 2],
    /// The names that have left the map, oldest first, each with the time at which it did.
    retired: VecDeque<(u32, Time)>,
}

fn by_each_name((number, rules): (u32, Arc<RuleSet>)) -> [(u32, Arc<RuleSet>); 2] {
    [(number, rules.clone()), (digest(&rules), rules)]
}

impl KnownRules {
    pub fn new(saved: Option<&Map>) -> Self {
        let builtin = by_each_name((0, Arc::new(RuleSet::builtin())));
        let saved = saved.into_iter().flat_map(Map::all_rules).flat_map(by_each_name);
        let by_name = builtin.clone().into_iter().chain(saved).collect();
        Self { by_name, builtin, retired: VecDeque::new() }
    }

    pub fn by_name(&self) -> &BTreeMap<u32, Arc<RuleSet>> {
        &self.by_name
    }

    pub fn have_changed(&self) -> bool {
        self.by_name.range(2..LEAST_DIGEST).next().is_some()
    }

    /// The spool's settings may be from before a restore, with other rules under the same numbers.
    pub fn lack_any_of(&self, map: &Map) -> bool {
        map.all_rules().any(|(number, rules)| self.by_name.get(&number) != Some(&rules))
    }

    /// Takes the map that is heard at `time_now`. No chunk is kept that ended before `kept_from`.
    pub fn follow(&mut self, map: &Map, time_now: Time, kept_from: Time) {
        let mapped = map.all_rules().flat_map(by_each_name);
        let present = BTreeMap::from_iter(self.builtin.clone().into_iter().chain(mapped));
        self.retired.retain(|(name, _)| !present.contains_key(name));
        for &name in self.by_name.keys().filter(|name| !present.contains_key(name)) {
            if self.retired.iter().all(|(known, _)| *known != name) {
                self.retired.push_back((name, time_now));
            }
        }
        self.by_name.extend(present);
        while self.retired.len() > SPARE_NAMES
            && let Some((name, _)) = self.retired.pop_front_if(|(_, at)| *at < kept_from)
        {
            self.by_name.remove(&name);
        }
    }
}
