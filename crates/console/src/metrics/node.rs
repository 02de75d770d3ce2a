//! What a node knows about itself.

use std::time::SystemTime;

use prometheus::process_collector::ProcessCollector;
use seine_cluster::{Vitals, WorkerVitals};
use seine_node::Access;
use seine_node::vitals::Reading;

use super::{Metrics, seconds};
use crate::health;

pub(crate) fn process(metrics: &mut Metrics, name: &str, access: &Access) {
    metrics.register(ProcessCollector::for_self());
    identity(metrics, name, access.credential_in_use().ok().map(|(role, at)| (role.as_str(), at)));
}

/// A credential is given as its role and its expiry.
pub(super) fn identity(metrics: &mut Metrics, name: &str, credential: Option<(&str, SystemTime)>) {
    let info = credential.map(|(role, _)| ([name, role, env!("CARGO_PKG_VERSION")], 1.0));
    metrics.family("node_info", "Always 1.", ["node", "role", "version"], info);
    let expiry = credential.map(|(_, at)| {
        ([], at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64())
    });
    let help = "When peers begin to refuse this node's credential.";
    metrics.family("node_credential_expiry_timestamp_seconds", help, [], expiry);
}

#[rustfmt::skip]
pub(crate) fn node(metrics: &mut Metrics, readings: &[Reading]) {
    metrics.one("node_ready", "Whether /readyz succeeds.", health::why_unready(readings).is_empty().into());
    let actors: Vec<_> = readings.iter().map(|r| (health::actor_name(&r.vitals), r)).collect();
    let actors = ("actor", &actors[..]);
    metrics.each(actors, "actor_queued_frames", "Frames that wait for an actor.", |r| r.queued_frames as f64);
    metrics.each(actors, "actor_silence_seconds", "Time since an actor last reported.", |r| r.at.elapsed().as_secs_f64());

    let mut replicas = Vec::new();
    for reading in readings {
        match &reading.vitals {
            Vitals::Worker(vitals) => worker(metrics, vitals),
            Vitals::Replica { group, leads, status } => replicas.push((group.to_string(), (*leads, status))),
            Vitals::Keeper { .. } => {}
        }
    }
    let all = ("group", &replicas[..]);
    metrics.each(all, "replica_open", "0 while a replica is closed after a disk error.", |(_, status)| status.is_some().into());
    metrics.each(all, "replica_leading", "Whether a replica leads its group.", |(leads, _)| (*leads).into());
    let open: Vec<_> = replicas.iter().filter_map(|(group, (_, status))| Some((group.clone(), status.as_ref()?))).collect();
    let open = ("group", &open[..]);
    metrics.each(open, "replica_rejoining", "Whether a replica is catching up before it votes.", |s| s.rejoining.into());
    metrics.each(open, "replica_awaited_keepers", "Keepers that a replica must hear from before it votes.", |s| s.waiting_for.len() as f64);
    metrics.each(open, "replica_term", "A replica's term, which grows with each election.", |s| s.term as f64);
    metrics.each(open, "replica_commit_index", "The last entry that a replica knows is committed.", |s| s.commit_index as f64);
    metrics.each(open, "replica_disk_bytes", "A replica's size on disk.", |s| s.disk_bytes as f64);
}

#[rustfmt::skip]
pub(super) fn worker(metrics: &mut Metrics, worker: &WorkerVitals) {
    metrics.one("worker_threads", "Workers that run on this node.", worker.workers.into());
    metrics.one("worker_shards", "Shards that are loaded on this node.", worker.shards_loaded as f64);
    metrics.one("worker_flows", "Open flows on this node.", worker.flows as f64);
    metrics.one("worker_state_bytes", "Memory of this node's flows and rule state.", worker.state_bytes as f64);
    metrics.one("worker_packets_total", "Packets that this process has worked on, replays included.", worker.packets as f64);
    metrics.one("worker_busy_seconds_total", "Wall time that this process has spent on packets. Its rate is the load.", worker.busy.as_secs_f64());
    metrics.family("worker_packet_time_seconds", "The packet time of this node's slowest shard.", [], worker.time.map(|time| ([], seconds(time))));
}
