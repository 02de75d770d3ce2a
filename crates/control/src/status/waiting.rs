//! What the status says of a wait for taps, and how long there is room for it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::keepers::placement::Placer;
use crate::message::map::GroupId;
use crate::message::status::{MissingTap, Source, Waiting};
use crate::room::disks::Disks;
use crate::{Control, Leader};

/// Adds a figure up over each keeper's journals.
fn most_on_one_keeper(control: &Control, figure: impl Fn(&GroupId) -> u64) -> u64 {
    let mut held = BTreeMap::<_, u64>::new();
    let journals = control.map.groups.iter().filter(|(it, _)| matches!(it, GroupId::Journal(_)));
    for (group, placement) in journals {
        for keeper in placement.holders() {
            let sum = held.entry(keeper).or_default();
            *sum = sum.saturating_add(figure(group));
        }
    }
    held.into_values().max().unwrap_or(0)
}

/// A wait may fill half of the room. The rest is for the missing frames, and the repair's checkpoints.
pub(crate) fn disk_bytes_left(control: &Control, placer: &Placer, disks: &Disks) -> u64 {
    if control.wait.holes.0.is_empty() {
        return u64::MAX;
    }
    let free = disks.least_free_bytes(&control.map).unwrap_or(u64::MAX);
    let bytes = |group: &GroupId| placer.health.get(group).map_or(0, |it| it.replica.disk_bytes);
    free.saturating_sub(most_on_one_keeper(control, bytes)) / 2
}

pub(crate) fn status(control: &Control, leader: &Leader, sources: &[Source]) -> Option<Waiting> {
    let holes = Some(&control.wait.holes.0).filter(|holes| !holes.is_empty())?;
    let missing = holes.iter().filter_map(|(source, hole)| {
        let name = control.map.sources.get(source)?.name.clone();
        Some(MissingTap { name, since_ns: hole.from, until_ns: hole.until })
    });
    let (front, saved) = (leader.lookout.front(), leader.sources.latest_saved(control).until);
    // A new cluster has no time until all its sources have one.
    let behind = if saved == 0 {
        leader.delay.present
    } else {
        Duration::from_nanos(front.saturating_sub(saved))
    };
    Some(Waiting {
        taps: missing.collect(),
        behind_ms: behind.as_millis() as u64,
        repairing: saved < control.horizon,
        provisional_ns: leader.lookout.scout(control).map(|scout| scout.passed.max(saved)),
        no_provisional: leader.lookout.hindrance,
        room_s: room_s(control, leader, sources)
            .filter(|_| holes.values().any(|it| it.until.is_none())),
    })
}

/// While a scout runs, the other taps' frames fill the journals, and otherwise their spools.
fn room_s(control: &Control, leader: &Leader, sources: &[Source]) -> Option<u64> {
    let lasts = |left: u64, used: u64, took: Duration| {
        (used > 0 && !took.is_zero())
            .then(|| (left as f64 / used as f64 * took.as_secs_f64()) as u64)
    };
    if control.wait.scout.is_some() {
        let (bytes, took) = leader.lookout.growth(control)?;
        let most_journals = most_on_one_keeper(control, |_| 1);
        let bytes =
            (bytes / u64::from(control.map.journals().serving.count)).saturating_mul(most_journals);
        let left = disk_bytes_left(control, &leader.placer, &leader.gauge.disks);
        return lasts(left, bytes, took);
    }
    let spools = sources.iter().filter(|tap| tap.attended).filter_map(|tap| {
        let left = (tap.spool_limit_bytes / 2).saturating_sub(tap.spool_bytes);
        lasts(left, tap.spool_bytes, Duration::from_millis(tap.spooled_ms))
    });
    spools.min()
}
