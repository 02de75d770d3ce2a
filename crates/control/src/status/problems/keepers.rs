//! Problems of the keepers and their groups.

use std::time::Duration;

use seine_model::SECOND;

use crate::Leader;
use crate::keepers::placement::FULL_BELOW_BYTES;
use crate::message::history::Stranger;
use crate::message::map::{KeeperInfo, keeper_id};
use crate::message::problem::{Problem, ProblemKind as Kind};
use crate::message::status::{Keeper, Status};
use crate::room::disks::Room;
use crate::time::timers::WRONG_FROM;

pub(super) fn find(status: &Status, leader: &Leader, now: Duration, problems: &mut Vec<Problem>) {
    for namesakes in status.builds.refused.chunk_by(|a, b| a.name == b.name) {
        let peers = Vec::from_iter(namesakes.iter().map(ToString::to_string)).join(", and ");
        let ours = &status.builds.cluster;
        let text = format!("{peers}, which is refused: start it with the cluster's build, {ours}");
        problems.push(Kind::BuildMismatch.of(&namesakes[0].name, text));
    }
    for Stranger { keeper, awaited } in leader.placer.strangers.recent(now) {
        let (KeeperInfo { name, address }, names) = (keeper, awaited.join(" "));
        let why = if awaited.is_empty() {
            "its data is of another founding or restore: stop the keepers whose data you give up, \
             move their data folders away, and start them again"
                .into()
        } else if !leader.placer.is_up(keeper.id(), now) {
            format!(
                "it is in doubt whether its disk is old or restored: start its former peers, or if \
                 there was no restore, run `seine keepers presume-lost {names}`"
            )
        } else {
            continue;
        };
        let text = format!("the keeper {name} at {address} is kept apart, since {why}");
        problems.push(Kind::KeeperForeign.of(name, text));
    }
    for group in status.groups.iter().filter(|group| group.leader.is_none()) {
        let (name, members) = (&group.name, group.members.join(", "));
        let text = format!("{name} has no leader: it needs a quorum of {members}, with their data");
        problems.push(Kind::NoLeader.of(name, text));
    }
    for keeper in status.keepers.iter().filter(|keeper| keeper.replicas > 0) {
        let name = &keeper.name;
        if let Some(address) = leader.placer.double_of(keeper_id(name), now) {
            let text = format!("a second keeper named {name} is started at {address}: stop it");
            problems.push(Kind::KeeperDoubled.of(name, text));
        }
        if !keeper.up {
            problems.push(Kind::KeeperDown.of(name, format!("the keeper {name} is down")));
        } else if let Some(free) = keeper.disk_free_bytes.filter(|free| *free < FULL_BELOW_BYTES) {
            let text = format!(
                "the keeper {name} has a full disk, with {} MiB free: make room on it",
                free >> 20
            );
            problems.push(Kind::DiskFull.of(name, text));
        } else if let Some((_, group, error)) = leader.placer.last_stop(keeper_id(name), now) {
            let text = format!("the keeper {name} cannot go on with {group}: {error}");
            problems.push(Kind::ReplicaStopped.of(name, text));
        }
    }
    for keeper in status.keepers.iter().filter(|keeper| keeper.up) {
        let id = keeper_id(&keeper.name);
        let offset = leader.clock.trust.offsets.get(&id).copied().unwrap_or(0);
        if offset.unsigned_abs() >= WRONG_FROM {
            let (name, way) = (&keeper.name, if offset > 0 { "ahead of" } else { "behind" });
            let text = format!(
                "the keeper {name} has a clock that is {:.1} s {way} the cluster's: check the \
                 keepers' time service",
                offset.unsigned_abs() as f64 / SECOND as f64
            );
            problems.push(Kind::ClockOffset.of(name, text));
        }
        let group = leader.placer.unreached.get(&id).map(|(group, _)| group.to_string());
        let is_cut =
            |other: &&Keeper| leader.placer.cut_from(id, now) == Some(keeper_id(&other.name));
        if let Some(caller) =
            group.or_else(|| Some(status.keepers.iter().find(is_cut)?.name.clone()))
        {
            let (name, address) = (&keeper.name, &keeper.address);
            let text = format!(
                "the keeper {name} is up, but does not answer {caller}: check that the other \
                 keepers can reach it at {address}"
            );
            problems.push(Kind::KeeperDown.of(name, text));
        }
    }
    if let Some(name) = leader.placer.unplaced.map(|group| group.to_string()) {
        let text = format!(
            "no keeper's disk can spare the room to rebuild {name}: make room, or add a keeper"
        );
        problems.push(Kind::DisksTight.of(&name, text));
    }
    if leader.gauge.disk_room != Room::Plenty {
        let text = match leader.gauge.disk_spare_bytes {
            0 => {
                "the keepers' disks have no room for more frames, so ingress waits: make room on them"
            }
            _ => "the keepers' disks are nearly full, which slows ingress",
        };
        problems.push(Kind::DisksTight.of_cluster(text));
        if leader.gauge.disk_spare_bytes == 0
            && status.sources.iter().any(|it| !it.standing.is_sealed())
        {
            problems.push(
                Kind::AlertsLate
                    .of("the keepers' disks", "alerts wait for room on the keepers' disks"),
            );
        }
    }
}
