//! Puts together a [`Status`] from what control's leader knows.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{problems, waiting};
use crate::group::state_machine::Context;
use crate::message::ledger::{Progress, Standing};
use crate::message::map::{KeeperId, Shape};
use crate::message::status::{Group, Keeper, Packets, Rules, Source, Status, WorkerNode};
use crate::{Control, Leader, total};

pub(crate) fn status(control: &Control, leader: &Leader, context: &Context) -> Status {
    let (map, pool, saved) = (&control.map, &control.pool, &control.activities.saved);
    let now = context.now.uptime;
    let (&from_ns, scheduled) = map.rules.last_key_value().expect("some rules are always in force");
    let mut totals = map.former_totals.clone();
    control.progress.values().for_each(|progress| totals.add_frames(&progress.totals));
    let refused = total(totals.refused.values().copied());
    let packets = Packets {
        offered: total([totals.accepted, refused]),
        accepted: totals.accepted,
        accepted_checksum: totals.checksum,
        refused,
        refused_by_reason: totals.refused,
        kernel_drops: totals.kernel_drops,
        missed: totals.missed,
        card_drops: totals.card_drops,
        applied: saved.tally.packets,
        applied_checksum: saved.tally.checksum,
    };
    let sources = sources(control, leader, context);
    let Shape { journals, partitions, follows, .. } = map.present_shape();
    let mut status = Status {
        index: control.index,
        keeping_up: true,
        problems: Vec::new(),
        named_problems: Vec::new(),
        workers: pool.workers(),
        workers_wanted: pool.target.unwrap_or(pool.workers()),
        pool_size: pool.size,
        settled: leader.scheduler.is_settled(control),
        shards: map.shape.shards,
        moving_shards: leader.scheduler.moving_shards(),
        journals,
        partitions,
        follows,
        reshapes: leader.reshapes(control, context),
        flows: saved.tally.flows,
        packets,
        alerts: saved.alerts,
        ignored_events: saved.tally.ignored,
        withheld_events: saved.tally.withheld,
        skipped: saved.tally.skipped,
        horizon_ns: control.horizon,
        saved_ns: saved.until,
        trimmed_ns: control.trim,
        lag_ms: leader.sources.lag(now).as_millis() as u64,
        delay_ms: leader.delay.longest().max(leader.sources.lag(now)).as_millis() as u64,
        flood_work: leader.gauge.demands.flood_work(),
        journal_bytes: total(control.progress.values().map(|progress| progress.totals.bytes)),
        stream_omissions: leader.replies.omissions,
        store_updates: saved.tally.updates,
        checkpoint_bytes: leader.sources.checkpoint_bytes(),
        worker_state_bytes: saved.tally.worker_bytes,
        store_state_bytes: saved.tally.store_bytes,
        memory: leader.gauge.fullest.clone(),
        refusing: leader.gauge.refusing(now),
        hot_shards: leader.gauge.pressure.hot_shards.clone(),
        zones: map.shape.zones,
        tuning: map.shape.tuning.clone(),
        retain_alerts: map.shape.retain_alerts,
        rules: Rules {
            version: scheduled.number,
            from_ns,
            waiting: map.next_rules.as_ref().map(|next| next.number),
        },
        builds: leader.builds.summary(now),
        waiting: waiting::status(control, leader, &sources),
        sources,
        absences: map.absences.clone(),
        file_ends: map.file_ends.clone(),
        upgraded_at_ns: map.upgraded_at,
        drain: leader.drainer.progress(control, &leader.placer),
        undrained_ns: control.switches.undrained.clone(),
        history: crate::archivers::status(control, leader, now),
        worker_nodes: worker_nodes(control, leader),
        keepers: keepers(control, leader, now),
        groups: groups(control, leader, now),
    };
    problems::find(&status, control, leader, now)
        .into_iter()
        .for_each(|problem| status.add_problem(problem));
    status.sources.retain(|source| !control.is_stand_in(&source.name));
    status
}

fn sources(control: &Control, leader: &Leader, context: &Context) -> Vec<Source> {
    let sources = control.map.sources.iter().map(|(&id, info)| {
        let (progress, now) = (leader.sources.latest(control, id), context.now.uptime);
        let committed @ Progress { totals, .. } = &control.progress[&id];
        let taps = info.live.then(|| leader.sources.taps.of(&info.name));
        let silent = taps.into_iter().flat_map(|taps| taps.silent(progress, context.since, now));
        let (health, worst_offset) =
            taps.and_then(|taps| taps.health(progress, now)).unwrap_or_default();
        Source {
            name: info.name.clone(),
            live: info.live,
            session: total([info.session, taps.map_or(0, |_| progress.streams.takeovers)]),
            opening: info.session,
            // The journal seals a session only once, but the operator has ended this one.
            standing: match committed.standing {
                Standing::LeftBehind if info.abandoned => Standing::Ended,
                standing => standing,
            },
            attended: leader.sources.is_attended(control, id, context),
            expected: control.is_expected(id),
            promised_ns: committed.promised,
            end_ns: control.past_own_end(info, committed),
            accepted: totals.accepted,
            refused: total(totals.refused.values().copied()),
            kernel_drops: totals.kernel_drops,
            missed: totals.missed,
            maybe_missed: totals.maybe_missed,
            card_drops: totals.card_drops,
            blind_ns: totals.blind,
            blind_spans: committed.blind_spans.iter().copied().collect(),
            floods: (progress.floods.iter().map(|(flood, _)| *flood))
                .filter(|_| progress.standing == Standing::Open)
                .collect(),
            link_down: health.link_down,
            clock_offset_ns: health.clock_offset_ns,
            recent_clock_offset_ns: worst_offset,
            spool_bytes: health.spool_bytes,
            spool_limit_bytes: health.spool_limit_bytes,
            spool_fails: health.spool_fails,
            spooled_ms: health.spooled_for.as_millis() as u64,
            standbys: taps.map_or(0, |taps| taps.standbys(progress, now)),
            streams: progress.streams.open.values().map(|stream| stream.serial).collect(),
            silent_streams: silent.map(|(stream, _)| stream.serial).collect(),
            rules_version: progress.rules,
            file: committed.file,
        }
    });
    sources.collect()
}

fn worker_nodes(control: &Control, leader: &Leader) -> Vec<WorkerNode> {
    let mut owned = BTreeMap::<_, Vec<u16>>::new();
    for (shard, owner) in (0..).zip(&control.pool.owners) {
        owned.entry(*owner).or_default().push(shard);
    }
    let nodes = control.pool.nodes.iter().map(|(id, node)| {
        let (heard, shards) =
            (leader.scheduler.heard.get(id), owned.remove(&Some(*id)).unwrap_or_default());
        let rates = shards.iter().filter_map(|shard| leader.scheduler.packets_per_s.get(shard));
        WorkerNode {
            name: node.name.clone(),
            workers: node.workers,
            capacity: node.capacity,
            draining: node.draining,
            busy: heard.map_or(0.0, |heard| heard.busy),
            packets_per_s: rates.map(|&rate| u64::from(rate)).sum(),
            time_ns: heard.and_then(|heard| heard.beat.time),
            shards,
            bands: control.map.bands.values().filter(|owner| *owner == id).count() as u32,
            band_cores: leader.scheduler.band_cores(*id) as f32,
        }
    });
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    nodes
}

fn keepers(control: &Control, leader: &Leader, now: Duration) -> Vec<Keeper> {
    let keepers = control.map.keepers.iter().map(|(&id, keeper)| Keeper {
        name: keeper.name.clone(),
        address: keeper.address.clone(),
        up: leader.placer.is_up(id, now),
        disk_free_bytes: leader.gauge.disks.free_bytes(id),
        retired: control.retired.contains(&id),
        replicas: control
            .map
            .groups
            .values()
            .filter(|group| group.holders().any(|k| k == id))
            .count(),
    });
    let mut keepers: Vec<_> = keepers.collect();
    keepers.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
    keepers
}

fn groups(control: &Control, leader: &Leader, now: Duration) -> Vec<Group> {
    let name = |id: &KeeperId| control.map.keepers.get(id).map(|keeper| keeper.name.clone());
    let groups = control.map.groups.iter().filter(|(group, _)| control.map.relies_on(**group));
    let groups = groups.map(|(group, placement)| {
        let health = leader.placer.fresh_health(*group, now);
        Group {
            name: group.to_string(),
            leader: health.and_then(|health| name(&health.led_by)),
            members: placement.wanted.iter().filter_map(name).collect(),
            caught_up: health
                .iter()
                .flat_map(|health| &health.replica.caught_up)
                .filter_map(name)
                .collect(),
            rebuilding: !placement.outgoing.is_empty(),
            disk_bytes: health.map_or(0, |health| health.replica.disk_bytes),
        }
    });
    groups.collect()
}
