//! Every node holds the lists and the rules that a replay can need, so the smallest one limits them.

use seine_rules::RuleSet;

use super::keeper_memory::KeeperMemory;
use crate::Control;
use crate::group::state_machine::Rejection;
use crate::message::map::Map;
use crate::message::memory::Ledger;
use crate::message::size::packed_bytes;
use crate::pool::scheduler::Scheduler;

/// Those that a replay starts with, those in force, and the next. With no traffic, none is freed.
const VERSIONS: u64 = 3;
/// With a snapshot's copy of all versions, lists then take two fifths of a keeper.
const MEMORY_PER_LIST_BYTE: u64 = 5 * VERSIONS;
const LEAST_LIST_BYTES: u64 = 1 << 20;
/// Each version's text is in every map that is sent, in snapshots, and compiled.
const MEMORY_PER_TEXT_BYTE: u64 = 48;
/// What a version keeps of that once it has been compiled and sent.
const LASTING_PER_TEXT_BYTE: u64 = 8;
/// For the version in force, while the next is compiled.
const CHANGE_PER_TEXT_BYTE: u64 = 40;
/// The process's own allowance covers so much.
const FREE_TEXT_BYTES: u64 = 1 << 20;
/// It is in the logs and snapshots of control and of the store, and in the map's copy.
const DISK_PER_TEXT_BYTE: u64 = 8;
/// What the disks keep back covers so much.
const FREE_DISK_BYTES: u64 = 8 << 20;

pub(crate) struct RulesRoom {
    /// What the smallest node can spend.
    node_bytes: u64,
    /// What the keepers' disks can spare.
    pub disk_bytes: u64,
}

impl Default for RulesRoom {
    fn default() -> Self {
        Self { node_bytes: u64::MAX, disk_bytes: u64::MAX }
    }
}

fn list_bytes(rules: &RuleSet) -> u64 {
    rules.lists.values().map(|list| u64::from(list.bytes)).sum()
}

fn text_bytes(rules: &RuleSet) -> u64 {
    rules.text_bytes() as u64
}

/// What every node holds for the versions of the rules, but for their lists.
pub(crate) fn rules_bytes(map: &Map) -> u64 {
    let text: u64 = map.rules.values().chain(&map.next_rules).map(|it| text_bytes(&it.rules)).sum();
    text.saturating_sub(FREE_TEXT_BYTES) * LASTING_PER_TEXT_BYTE
}

impl RulesRoom {
    pub fn of(control: &Control, keepers: &KeeperMemory, scheduler: &Scheduler) -> Self {
        let workers = || scheduler.heard.values().filter_map(|heard| heard.beat.memory);
        let sharing = workers().filter(|limit| limit.shared).count() as u64;
        let workers = workers().map(|it| it.ledger(if it.shared { sharing } else { 1 }));
        let keepers = keepers.ledgers.iter().filter(|(id, _)| control.map.is_holder(**id));
        let nodes =
            keepers.map(|(_, ledger)| *ledger).chain(workers).map(Ledger::spendable_per_process);
        Self { node_bytes: nodes.min().unwrap_or(u64::MAX), ..Self::default() }
    }

    /// What is in force stays allowed, whoever has joined since.
    fn most_list_bytes(&self, control: &Control) -> u64 {
        let in_force = list_bytes(&control.map.newest_rules().rules);
        (self.node_bytes / MEMORY_PER_LIST_BYTE).max(LEAST_LIST_BYTES).max(in_force)
    }

    pub fn check(&self, control: &Control, rules: &RuleSet) -> Result<(), Rejection> {
        // Rules that are too large already may still be tuned.
        let in_force =
            text_bytes(&control.map.newest_rules().rules).next_multiple_of(FREE_TEXT_BYTES);
        let most = (self.node_bytes / CHANGE_PER_TEXT_BYTE).max(FREE_TEXT_BYTES).max(in_force);
        fit("the rules' text", text_bytes(rules), most)?;
        if *control.map.newest_rules().rules != *rules {
            self.check_disks(text_bytes(rules) * DISK_PER_TEXT_BYTE)?;
        }
        self.check_lists(control, list_bytes(rules))
    }

    pub fn check_disks(&self, bytes: u64) -> Result<(), Rejection> {
        let refusal = || {
            let (asked, spare) = (bytes.div_ceil(1 << 20), self.disk_bytes >> 20);
            Rejection(format!(
                "the change would write {asked} MiB, and the keepers' disks can spare {spare} MiB; make room on them"
            ))
        };
        (bytes <= self.disk_bytes.max(FREE_DISK_BYTES)).then_some(()).ok_or_else(refusal)
    }

    pub fn check_lists(&self, control: &Control, bytes: u64) -> Result<(), Rejection> {
        fit("the lists", bytes, self.most_list_bytes(control))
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

fn fit(what: &str, bytes: u64, most: u64) -> Result<(), Rejection> {
    let refusal = || {
        let (asked, most) = (bytes.div_ceil(1 << 20), most >> 20);
        Rejection(format!(
            "{what} would take {asked} MiB, and the smallest node has room for {most} MiB; raise --memory"
        ))
    };
    (bytes <= most).then_some(()).ok_or_else(refusal)
}

#[test]
fn small_nodes_refuse_large_lists_and_hold_few_versions() {
    use crate::message::map::{Charter, RulesVersion, Shape};
    let (shape, founders, rules) = (Shape::smallest(), Vec::new(), RuleSet::default());
    let mut control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
    let room = RulesRoom { node_bytes: 224 << 20, ..RulesRoom::default() };
    assert_eq!([14, 60].map(|mib| room.check_lists(&control, mib << 20).is_ok()), [true, false]);
    let of_mib = |mib: usize| RuleSet {
        files: vec![(String::new(), " ".repeat(mib << 20))],
        ..RuleSet::default()
    };
    assert_eq!([5, 6].map(|mib| room.check(&control, &of_mib(mib)).is_ok()), [true, false]);
    let rules = std::sync::Arc::new(of_mib(1));
    let full_at = (1..).find(|&number| {
        let version = RulesVersion { number, rules: rules.clone() };
        control.edit_map().rules.insert(number.into(), version);
        room.is_full(&control)
    });
    assert_eq!(full_at, Some(4));
}
