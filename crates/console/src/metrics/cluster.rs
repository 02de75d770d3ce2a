//! The cluster's figures, from its status. Every keeper gives the same.

use seine_cluster::status::{ProblemKind, Standing, Status};

use super::{Metrics, seconds};
use crate::alerts::Counts;

/// Counters start at 0, so that a rate sees the first refusal.
const REASONS: [&str; 5] = ["out_of_order", "future", "late", "overload", "no_memory"];

#[rustfmt::skip]
pub(crate) fn cluster(metrics: &mut Metrics, status: Option<&Status>) {
    metrics.one("cluster_reachable", "Whether control answered this scrape within 3 s and half its timeout, or 0.5 s in an outage. If not, the cluster's other metrics are absent.", status.is_some().into());
    let Some(status) = status else { return };
    metrics.one("cluster_keeping_up", "Whether alerts are saved in time.", status.keeping_up.into());
    metrics.one("cluster_problems", "Problems that `seine status` lists.", status.problems.len() as f64);
    metrics.one("cluster_alerts_total", "Saved alerts.", status.alerts as f64);
    metrics.one("cluster_withheld_events_total", "Events that no rule got, because a lost frame could explain them.", status.withheld_events as f64);
    metrics.one("cluster_alert_delay_seconds", "The longest that a packet has waited for its alerts to be saved, in the last two seconds. For an unpaced file it runs from the acceptance.", status.delay_ms as f64 / 1e3);
    metrics.one("cluster_horizon_seconds", "The packet time that all sources have passed.", seconds(status.horizon_ns));
    metrics.one("cluster_saved_seconds", "The packet time up to which all alerts are saved.", seconds(status.saved_ns));
    metrics.one("cluster_rules_version", "The newest rules that have a start.", status.rules.version.into());
    metrics.one("cluster_flows", "Open flows.", status.flows as f64);
    metrics.one("cluster_worker_state_bytes", "Memory of flows and rule state on workers.", status.worker_state_bytes as f64);
    metrics.one("cluster_store_state_bytes", "Memory of shared rule state, for each copy.", status.store_state_bytes as f64);
    let fullest = status.memory.as_ref().map(|memory| ([], memory.share()));
    metrics.family("cluster_state_limit_ratio", "State over its limit, on the node where that is highest.", [], fullest);
    let floods = [(["offered"], status.flood_work.offered_per_s as f64), (["taken"], status.flood_work.taken_per_s as f64)];
    metrics.family("cluster_flood_work", "The work of all floods, in forged SYNs a second: `offered` or `taken`.", ["part"], floods);
    metrics.one("cluster_hot_shards", "Shards with more packets than their node gets through.", status.hot_shards.len() as f64);
    metrics.one("cluster_stream_omissions_total", "Times that a reader needed bytes which ingress leaves out. It restarts at an election.", status.stream_omissions as f64);
    metrics.one("cluster_store_updates_total", "Updates to shared rule state.", status.store_updates as f64);
    metrics.one("cluster_journal_bytes_total", "Bytes written to journals, for each copy.", status.journal_bytes as f64);
    let history = status.history.clone().unwrap_or_default();
    metrics.one("cluster_archivers", "Archivers of the flow history that run.", history.archivers.len() as f64);
    metrics.one("cluster_history_bytes", "The size of the flow history's files.", history.bytes as f64);
    metrics.one("cluster_unarchived_bytes", "Flow records that worker nodes hold until an archiver has stored them.", history.unarchived_bytes as f64);
    metrics.one("cluster_given_up_records", "Flow records that no archiver stored in time, within the history's span.", history.given_up_records as f64);
    metrics.one("cluster_workers", "Workers that run.", status.workers.into());
    metrics.one("cluster_workers_wanted", "Workers that the pool wants, for an autoscaler.", status.workers_wanted.into());
    metrics.one("cluster_worker_nodes", "Worker nodes that have joined.", status.worker_nodes.len() as f64);
    metrics.one("cluster_moving_shards", "Shards on their way to another node.", status.moving_shards as f64);
    metrics.one("cluster_journals", "Groups that take packets.", status.journals.into());
    metrics.one("cluster_partitions", "Groups that hold keyed rule state.", status.partitions.into());
    metrics.one("cluster_reshapes", "Changes to those two numbers that are under way, or wait.", status.reshapes.len() as f64);
    problems(metrics, status);
    waiting(metrics, status);
    packets(metrics, status);
    taps(metrics, status);
    members(metrics, status);
}

#[rustfmt::skip]
pub(crate) fn alerts(metrics: &mut Metrics, counts: &Counts) {
    let series = Vec::from_iter(counts.iter().map(|((rule, severity), alerts)| (rule, severity.to_string(), *alerts)));
    let series = series.iter().map(|(rule, severity, alerts)| ([rule.as_str(), severity], *alerts as f64));
    metrics.family("rule_alerts_total", "Alerts that were saved since this process was first scraped. Take the rate before the `max`.", ["rule", "severity"], series);
}

#[rustfmt::skip]
fn waiting(metrics: &mut Metrics, status: &Status) {
    let waiting = status.waiting.as_ref();
    metrics.one("cluster_wait_behind_seconds", "How far the saved alerts are behind, in a wait for a tap or its repair.", waiting.map_or(0.0, |it| it.behind_ms as f64 / 1e3));
    metrics.one("cluster_provisional", "Whether provisional alerts are being raised.", waiting.is_some_and(|it| it.provisional_ns.is_some()).into());
    let room = waiting.and_then(|it| it.room_s).map(|room| ([], room as f64));
    metrics.family("cluster_wait_room_seconds", "How long there is room to wait for the missing taps.", [], room);
}

/// A kind that nothing has reads 0, so that a dashboard or a rule can tell it from a misspelling.
#[rustfmt::skip]
fn problems(metrics: &mut Metrics, status: &Status) {
    let kinds = ProblemKind::ALL.iter().map(|kind| ([kind.name(), ""], 0.0));
    let present = status.named_problems.iter().map(|problem| ([problem.kind.name(), &problem.subject], 1.0));
    metrics.family("cluster_problem", "1 for each problem that `seine status` lists. A kind with none has one series, with no subject, which is 0.", ["kind", "subject"], kinds.chain(present));
}

#[rustfmt::skip]
fn packets(metrics: &mut Metrics, status: &Status) {
    let packets = &status.packets;
    metrics.one("cluster_packets_offered_total", "Frames that ingress has read.", packets.offered as f64);
    metrics.one("cluster_packets_accepted_total", "Frames that the journals hold or have held.", packets.accepted as f64);
    metrics.one("cluster_packets_applied_total", "Frames whose alerts are saved.", packets.applied as f64);
    let refused = packets.refused_by_reason.iter().map(|(reason, frames)| (reason.to_string(), *frames));
    let refused: Vec<_> = REASONS.map(|reason| (reason.into(), 0)).into_iter().chain(refused).collect();
    metrics.each(("reason", &refused), "cluster_packets_refused_total", "Frames that ingress has refused.", |frames| *frames as f64);

    let sources: Vec<_> = status.sources.iter().map(|source| (source.name.clone(), source)).collect();
    let sources = ("source", &sources[..]);
    metrics.each(sources, "source_accepted_total", "Frames accepted from a source.", |s| s.accepted as f64);
    metrics.each(sources, "source_refused_total", "Frames refused from a source.", |s| s.refused as f64);
    metrics.each(sources, "source_kernel_drops_total", "Frames that the kernel dropped before ingress.", |s| s.kernel_drops as f64);
    metrics.each(sources, "source_card_drops_total", "Frames that the network card dropped.", |s| s.card_drops as f64);
    metrics.each(sources, "source_missed_total", "Frames that the interface saw while nothing captured them.", |s| s.missed as f64);
    metrics.each(sources, "source_maybe_missed_total", "The most frames that takeovers amid equal frames can have given up.", |s| s.maybe_missed as f64);
    metrics.each(sources, "source_blind_seconds_total", "Time in which frames were missed or dropped.", |s| seconds(s.blind_ns));
    metrics.each(sources, "source_packet_time_seconds", "The packet time that a source has reached.", |s| seconds(s.promised_ns));
    metrics.each(sources, "source_lost", "Whether a source that has not ended is without an ingress.", |s| {
        (s.standing == Standing::LeftBehind || s.standing == Standing::Open && !s.attended).into()
    });
}

/// What each live ingress says of itself, for as long as it is heard.
#[rustfmt::skip]
fn taps(metrics: &mut Metrics, status: &Status) {
    let taps = status.sources.iter().filter(|source| source.live && source.attended);
    let taps: Vec<_> = taps.map(|source| (source.name.clone(), source)).collect();
    let taps = ("source", &taps[..]);
    metrics.each(taps, "source_interface_up", "Whether a tap's interface is up and has a link.", |s| (!s.link_down).into());
    metrics.each(taps, "source_clock_offset_seconds", "The clock of a tap's machine less the cluster's.", |s| s.clock_offset_ns as f64 / 1e9);
    metrics.each(taps, "source_spool_bytes", "What a tap's spool holds.", |s| s.spool_bytes as f64);
    metrics.each(taps, "source_spool_limit_bytes", "The most that a tap's spool may hold.", |s| s.spool_limit_bytes as f64);
    metrics.each(taps, "source_spool_age_seconds", "How long the oldest spooled frames have waited.", |s| s.spooled_ms as f64 / 1e3);
    metrics.each(taps, "source_standbys", "Other ingresses that could take a tap over with no frame lost.", |s| s.standbys.into());
}

#[rustfmt::skip]
fn members(metrics: &mut Metrics, status: &Status) {
    let keepers = status.keepers.iter().filter(|keeper| !keeper.retired);
    let keepers: Vec<_> = keepers.map(|keeper| (keeper.name.clone(), keeper)).collect();
    metrics.each(("keeper", &keepers), "keeper_up", "Whether control hears a keeper.", |k| k.up.into());
    let free = keepers.iter().filter_map(|(name, keeper)| Some(([name.as_str()], keeper.disk_free_bytes? as f64)));
    metrics.family("keeper_disk_free_bytes", "Room on the disk of a keeper's data folder.", ["keeper"], free);
    let groups: Vec<_> = status.groups.iter().map(|group| (group.name.clone(), group)).collect();
    let groups = ("group", &groups[..]);
    metrics.each(groups, "group_has_leader", "Whether a replicated group has a leader.", |g| g.leader.is_some().into());
    metrics.each(groups, "group_members", "Replicas that a group should have.", |g| g.members.len() as f64);
    metrics.each(groups, "group_members_caught_up", "Replicas that answer and hold nearly all of the log.", |g| g.caught_up.len() as f64);
}
