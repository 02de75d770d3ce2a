//! Whether this node is alive, and whether it is ready. Both come from its own actors.

use seine_cluster::Vitals;
use seine_node::timers::SILENT_AFTER;
use seine_node::vitals::Reading;

use crate::timers::STUCK_AFTER;

pub(crate) fn actor_name(vitals: &Vitals) -> String {
    match vitals {
        Vitals::Worker(_) => "worker".into(),
        Vitals::Keeper { .. } => "keeper".into(),
        Vitals::Replica { group, .. } => group.to_string(),
    }
}

/// What a restart might cure.
pub(crate) fn why_unhealthy(readings: &[Reading]) -> Vec<String> {
    let stuck = readings.iter().filter(|reading| reading.at.elapsed() > STUCK_AFTER);
    stuck.map(|reading| format!("{} is stuck", actor_name(&reading.vitals))).collect()
}

pub(crate) fn has_heard_control(readings: &[Reading]) -> bool {
    readings.iter().filter_map(|it| it.heard_control_at).any(|at| at.elapsed() <= SILENT_AFTER)
}

/// Why this node does not yet carry its share.
pub(crate) fn why_unready(readings: &[Reading]) -> Vec<String> {
    let mut reasons = why_unhealthy(readings);
    if !has_heard_control(readings) {
        reasons.push("control does not answer".into());
    }
    for Reading { vitals, .. } in readings {
        let state = match vitals {
            Vitals::Worker(worker) if worker.draining => "is handing over its shards",
            Vitals::Worker(worker) if worker.shards_loaded < worker.shards_given => {
                "is loading shards"
            }
            Vitals::Replica { status: None, .. } => "is closed after a disk error",
            Vitals::Replica { status: Some(status), .. }
                if status.rejoining || status.is_behind =>
            {
                "is catching up"
            }
            Vitals::Replica { status: Some(status), .. } if status.leader.is_none() => {
                "has no leader"
            }
            _ => continue,
        };
        reasons.push(format!("{} {state}", actor_name(vitals)));
    }
    reasons
}
