//! Problems of the path from frames to alerts as a whole.

use std::collections::BTreeMap;

use seine_capture::Refusal;
use seine_model::SECOND;
use seine_rules::{Hoard, Program};

use super::misses_pace;
use crate::message::control::{Saved, Warning};
use crate::message::map::in_force;
use crate::message::memory::MemoryLimit;
use crate::message::problem::{Problem, ProblemKind as Kind, Severity};
use crate::message::status::{Memory, Skipped, Status};
use crate::room::pressure::SATURATED;
use crate::timers::{BEHIND_AFTER, WITHHELD_SHOWS_FOR};
use crate::{Control, Leader};

pub(super) fn find(
    status: &Status,
    control: &Control,
    leader: &Leader,
    problems: &mut Vec<Problem>,
) {
    problems.extend(skips(status.skipped, control.acknowledged));
    problems.extend(refusals(status, control, leader));
    problems.extend(floods(status));
    problems.extend(lateness(status));
    let waited = leader.delay.longest();
    let explains = |kind: Kind| {
        kind.severity() == Severity::Failing
            && !matches!(kind, Kind::ShardSlow | Kind::FramesRefused | Kind::FloodRefused)
    };
    let is_explained = problems.iter().any(|problem| explains(problem.kind));
    if misses_pace(leader) && !is_explained {
        let text = format!("alerts are {:.1} s behind the taps", waited.as_secs_f64());
        problems.push(Kind::AlertsLate.of_cluster(text));
    }
    let is_fed = status.sources.iter().any(|source| !source.standing.is_sealed());
    if let Some(percent) = control.warnings.get(&Warning::RepliesUnseen).filter(|_| is_fed) {
        problems.push(Kind::RepliesUnseen.of_cluster(format!(
            "no tap sees the server's side in {percent}% of new TCP conversations, so their \
             logins go unread: mirror both directions"
        )));
    }
    if let Some(percent) = control.warnings.get(&Warning::MirrorSampled).filter(|_| is_fed) {
        problems.push(Kind::MirrorSampled.of_cluster(format!(
            "{percent}% of TCP handshakes lack a half, so a mirror is sampled or loses most frames, and \
             alerts on scans can name honest hosts: mirror every frame"
        )));
    }
    let withheld =
        control.activities.withheld_after(leader.sources.latest_saved(control), leader.wall);
    if withheld.is_within(WITHHELD_SHOWS_FOR, leader.wall) {
        let events = status.withheld_events;
        problems.push(Kind::EventsWithheld.of_cluster(format!(
            "unanswered tries are kept from the rules ({events} so far), because a source loses \
             frames or is missing, so scans may go unnamed"
        )));
    }
    if control.map.newest_rules().rules.has_earlier_builtin() {
        let text = "the built-in rules are those of an earlier release: run `seine rules apply`";
        problems.push(Kind::RulesOutdated.of_cluster(text));
    }
    if let Some((lost, false)) = &control.activities.lost_alerts {
        problems.push(Kind::AlertsLost.of_cluster(format!(
            "at least {} saved alerts from offset {} on are lost, since most of the alert log's disks \
             came back old or damaged: read again from there, and run `seine acknowledge`",
            lost.end.saturating_sub(lost.start),
            lost.start
        )));
    }
    if !leader.sources.has_heard_saved && leader.has_heard_of_restore {
        let text = "no alert is saved until the restore has finished; if `seine restore` has stopped, run it again";
        problems.push(Kind::RestoreUnfinished.of_cluster(text));
    } else if !leader.sources.has_heard_saved {
        let text = "the store has not reported since an election: its totals are from before";
        problems.push(Kind::TotalsUnknown.of_cluster(text));
    }
}

fn skips(skipped: Skipped, acknowledged: Skipped) -> impl Iterator<Item = Problem> {
    let kinds = [
        ("slices", "slices of packets", skipped.slice_ns, acknowledged.slice_ns),
        ("updates", "updates to rule state", skipped.update_ns, acknowledged.update_ns),
    ];
    kinds.into_iter().filter_map(|(subject, what, latest, acknowledged)| {
        let seconds = latest.filter(|_| latest > acknowledged)? / SECOND;
        let text = format!(
            "malformed {what} were skipped, last at packet time {seconds}, so alerts may be \
             missing: keep the nodes' logs and report it, then run `seine acknowledge`"
        );
        Some(Kind::SkippedMalformed.of(subject, text))
    })
}

fn lateness(status: &Status) -> Option<Problem> {
    if status.lag_ms <= BEHIND_AFTER.as_millis() as u64 {
        return None;
    }
    let working = status.worker_nodes.iter().filter(|node| !node.shards.is_empty());
    let cause = match working.min_by_key(|node| node.time_ns) {
        None => "a worker node to take the shards".into(),
        Some(node) if node.time_ns <= Some(status.saved_ns) => {
            format!("the worker node {}", node.name)
        }
        Some(_) => "the store".into(),
    };
    let text =
        format!("alerts are {:.1} s behind, waiting for {cause}", status.lag_ms as f64 / 1e3);
    Some(Kind::AlertsLate.of_cluster(text))
}

/// The rule that holds a quarter of the workers' state or of the store's, and how much that is at least.
fn greedy_rule(control: &Control, leader: &Leader) -> Option<(String, u64)> {
    let Saved { until, tally, .. } = leader.sources.latest_saved(control);
    let tiers = [(tally.worker_hoard, tally.worker_bytes), (tally.store_hoard, tally.store_bytes)];
    let large = tiers.into_iter().filter(|(hoard, all)| hoard.bytes > all / 4).map(|it| it.0);
    let Hoard { rule, bytes } = Some(large.sum()).filter(|it: &Hoard| it.bytes >= 1 << 20)?;
    let program = Program::shared(&in_force(&control.map.rules, *until)?.1.rules).ok()?;
    Some((program.rule_names().nth(rule as usize)?.into(), bytes))
}

/// One for each prefix, which is its subject.
fn floods(status: &Status) -> impl Iterator<Item = Problem> {
    let mut prefixes = BTreeMap::<_, Vec<_>>::new();
    for source in &status.sources {
        for flood in &source.floods {
            prefixes.entry(flood.prefix()).or_default().push((&source.name, flood));
        }
    }
    prefixes.into_iter().map(|(prefix, floods)| {
        let (source, flood) = floods[0];
        let others = if floods.len() > 1 { format!(" (and {} more)", floods.len() - 1) } else { String::new() };
        let text = format!(
            "a flood of {flood} is refused on {source}{others}, since the cluster lacks the memory or \
             the time for it: attacks that start among it are missed, but nothing else is"
        );
        Kind::FloodRefused.of(&prefix.to_string(), text)
    })
}

fn refusals(status: &Status, control: &Control, leader: &Leader) -> Option<Problem> {
    if leader.gauge.pressure.disk_share > 1.0 {
        let text = "the keepers' disks cannot hold more state: taps spool, and files and full spools \
                    lose frames until state expires; give the keepers larger disks";
        return Some(Kind::MemoryFull.of("the keepers' disks", text));
    } else if let Some(Memory { node, .. }) = &leader.gauge.incidents.outgrown {
        let text = format!(
            "the incidents have outgrown the memory of {node}: frames are refused, so their attacks \
             are missed until you restart it with --memory {}MiB or more",
            MemoryLimit::ALL_INCIDENTS_BYTES >> 20
        );
        return Some(Kind::MemoryFull.of(node, text));
    } else if leader.gauge.pressure.is_memory_full() {
        let Memory { node, state_bytes, state_limit_bytes } = status.memory.as_ref()?;
        let (used, limit) = (state_bytes >> 20, state_limit_bytes >> 20);
        let greedy = greedy_rule(control, leader).map_or(String::new(), |(rule, bytes)| {
            format!(", or look at the rule {rule}, which holds at least {} MiB", bytes >> 20)
        });
        let text = format!(
            "memory for state is full on {node} ({used} of {limit} MiB): address pairs are refused, so \
             their attacks are missed until state expires; add nodes or raise --memory{greedy}"
        );
        return Some(Kind::MemoryFull.of(node, text));
    }
    status.refusing.filter(|reason| *reason == Refusal::Overload)?;
    let busiest = status.worker_nodes.iter().max_by(|a, b| a.busy.total_cmp(&b.busy));
    let cause = match (busiest.filter(|node| node.busy >= SATURATED), &status.hot_shards[..]) {
        (_, [shard, ..]) => format!("shard {shard} has more packets than one worker can take"),
        (Some(node), _) => format!("the worker node {} is at its limit; add workers", node.name),
        (None, _) => "the workers have time to spare, so look at ingress and the keepers".into(),
    };
    Some(Kind::Overload.of_cluster(format!("ingress is refusing frames as overload: {cause}")))
}
