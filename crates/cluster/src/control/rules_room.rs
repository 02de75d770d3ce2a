//! Every node holds the lists and the rules that a replay can need, so the smallest one limits them.

use seine_rules::RuleSet;

use super::Control;
use super::keeper_memory::KeeperMemory;
use super::scheduler::Scheduler;
use crate::group::state_machine::Rejection;
use crate::message::size::packed_bytes;

/// Those that a replay starts with, those in force, and the next. With no traffic, none is freed.
const VERSIONS: u64 = 3;
/// With a snapshot's copy of all versions, lists then take two fifths of a keeper.
const MEMORY_PER_LIST_BYTE: u64 = 5 * VERSIONS;
const LEAST_LIST_BYTES: u64 = 1 << 20;
/// Each version's text is in every map that is sent, in snapshots, and compiled.
const MEMORY_PER_TEXT_BYTE: u64 = 48;

pub(super) struct RulesRoom {
    /// What the smallest node can spend.
    node_bytes: u64,
}

impl Default for RulesRoom {
    fn default() -> Self {
        Self { node_bytes: u64::MAX }
    }
}

pub(super) fn list_bytes(rules: &RuleSet) -> u64 {
    rules.lists.values().map(|list| u64::from(list.bytes)).sum()
}

impl RulesRoom {
    pub fn of(control: &Control, keepers: &KeeperMemory, scheduler: &Scheduler) -> Self {
        let workers = || scheduler.heard.values().filter_map(|heard| heard.beat.memory);
        let sharing = workers().filter(|limit| limit.shared).count() as u64;
        let workers = workers()
            .map(|it| if it.shared { it.spendable(sharing) / sharing } else { it.spendable(1) });
        let keepers = keepers.limits.iter().filter(|(id, _)| control.map.is_holder(**id));
        let nodes = keepers.map(|(_, limit)| limit.spendable(1)).chain(workers);
        Self { node_bytes: nodes.min().unwrap_or(u64::MAX) }
    }

    /// What is in force stays allowed, whoever has joined since.
    fn most_list_bytes(&self, control: &Control) -> u64 {
        let in_force = list_bytes(&control.map.newest_rules().rules);
        (self.node_bytes / MEMORY_PER_LIST_BYTE).max(LEAST_LIST_BYTES).max(in_force)
    }

    pub fn check_lists(&self, control: &Control, bytes: u64) -> Result<(), Rejection> {
        let most = self.most_list_bytes(control);
        let refusal = || {
            let (asked, most) = (bytes.div_ceil(1 << 20), most >> 20);
            Rejection(format!(
                "the lists would take {asked} MiB, and the smallest node has room for {most} MiB; raise --memory"
            ))
        };
        (bytes <= most).then_some(()).ok_or_else(refusal)
    }

    /// Whether checkpoints must free former versions before another comes.
    pub fn is_full(&self, control: &Control) -> bool {
        let versions = &control.map.rules;
        let text = || versions.len() * packed_bytes(control.map.newest_rules());
        versions.len() as u64 >= VERSIONS
            && (control.needed_list_bytes(None) / (VERSIONS - 1) > self.most_list_bytes(control)
                || text() as u64 > self.node_bytes / MEMORY_PER_TEXT_BYTE)
    }
}

#[test]
fn small_nodes_refuse_large_lists_and_hold_few_versions() {
    use crate::message::map::{Charter, RulesVersion, Shape};
    let (shape, founders, rules) = (Shape::smallest(), Vec::new(), RuleSet::default());
    let mut control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
    let room = RulesRoom { node_bytes: 224 << 20 };
    assert_eq!([14, 60].map(|mib| room.check_lists(&control, mib << 20).is_ok()), [true, false]);
    let files = vec![(String::new(), " ".repeat(1 << 20))];
    let rules = std::sync::Arc::new(RuleSet { files, ..RuleSet::default() });
    let full_at = (1..).find(|&number| {
        let version = RulesVersion { number, rules: rules.clone() };
        control.edit_map().rules.insert(number.into(), version);
        room.is_full(&control)
    });
    assert_eq!(full_at, Some(4));
}
