//! Problems of the pool of workers.

use std::time::Duration;

use super::misses_pace;
use crate::message::problem::{Problem, ProblemKind as Kind};
use crate::message::status::Status;
use crate::timers::BEHIND_AFTER;
use crate::{Control, Leader};

pub(super) fn find(
    status: &Status,
    control: &Control,
    leader: &Leader,
    now: Duration,
    problems: &mut Vec<Problem>,
) {
    let (workers, wanted) = (status.workers, status.workers_wanted);
    if workers == 0 {
        problems.push(Kind::NoWorkers.of_cluster("no worker node has joined"));
    } else if workers < wanted {
        let text = format!("{workers} workers run of {wanted} wanted: start more worker nodes");
        problems.push(Kind::ShortOfWorkers.of_cluster(text));
    }
    let scheduler = &leader.scheduler;
    let staying = scheduler.heard.values().map(|heard| &heard.beat).filter(|it| !it.draining);
    if let [only] = Vec::from_iter(staying)[..]
        && control.pool.follows_traffic()
        && only.memory.is_some_and(|limit| !limit.shared)
        && workers >= wanted
    {
        let text = format!(
            "{} is the only worker node, so its loss would stop all alerts: start another",
            only.name
        );
        problems.push(Kind::ShortOfWorkers.of_cluster(text));
    }
    let is_heard = |name: &String| scheduler.heard.values().any(|heard| heard.beat.name == *name);
    for name in control.pool.dead.iter().filter(|name| !is_heard(name)) {
        let text = format!(
            "the worker node {name} is down or cut off: start it or another, or run \
             `seine acknowledge` if it is gone for good"
        );
        problems.push(Kind::WorkerNodeDown.of(name, text));
    }
    for (_, heard) in scheduler.heard.iter().filter(|(id, _)| scheduler.keeps_out(**id)) {
        let name = &heard.beat.name;
        let text = format!("the worker node {name} did not advance, and gets no shards for now");
        problems.push(Kind::WorkerNodeStuck.of(name, text));
    }
    for beat in scheduler.heard.values().map(|heard| &heard.beat).filter(|it| it.works_in_shifts) {
        let name = &beat.name;
        let text = format!(
            "the worker node {name} has no room for all its shards at once, so they work in shifts \
             and alerts are late: start more worker nodes, or raise --memory"
        );
        problems.push(Kind::ShortOfWorkers.of(name, text));
    }
    let is_behind = u128::from(status.lag_ms) > BEHIND_AFTER.as_millis() || misses_pace(leader);
    let working = scheduler.heard.values().filter(|heard| !scheduler.keeps_out(heard.beat.id));
    let lasting = working.filter(|heard| now - heard.slow_since >= BEHIND_AFTER);
    for beat in lasting.filter(|_| is_behind).map(|heard| &heard.beat) {
        let (name, Some(shard)) = (&beat.name, beat.slow_shard) else { continue };
        let text = format!(
            "shard {shard} takes nearly all the time of the worker node {name}, so all alerts \
             wait: look for a few hosts with very many flows or costly traffic"
        );
        problems.push(Kind::ShardSlow.of(&shard.to_string(), text));
    }
    for beat in scheduler.heard.values().map(|heard| &heard.beat) {
        let (name, Some(error)) = (&beat.name, &beat.fault) else { continue };
        let text = format!(
            "the worker node {name} fails at its shards again and again, which stops all alerts \
             if it lasts: {error}"
        );
        problems.push(Kind::WorkerNodeFailing.of(name, text));
    }
}
