//! Holds time before a stop or an upgrade, until every shard and cell is saved at the horizon.
//!
//! A node that starts replays from its checkpoints, and whatever that gives for a time already
//! reported is dropped. Another build may date a verdict otherwise, so that neither build reports it,
//! or both do. After a drain there is nothing to replay. Sources go on filling the journals meanwhile.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use super::sources::SourceTracker;
use crate::group::state_machine::Context;
use crate::keepers::placement::Placer;
use crate::message::control::{Command, DrainUntil, UPGRADE_SOURCE};
use crate::message::map::{GroupId, SourceId};
use crate::message::problem::{Problem, ProblemKind};
use crate::message::status::{Drain, Status};
use crate::{Control, total};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Switches {
    /// Empty if an earlier format has stored this state.
    build: String,
    /// With the index at which it was last asked for.
    drain: Option<(DrainUntil, u64)>,
    /// What a build has replayed of another's work, until an operator has seen it.
    pub undrained: Option<Range<Time>>,
}

impl Control {
    pub(crate) fn is_draining(&self) -> bool {
        self.switches.drain.is_some()
    }

    pub(crate) fn set_drain(&mut self, until: Option<DrainUntil>) {
        self.switches.drain = until.map(|until| (until, self.index));
    }

    pub(crate) fn keep_drain(&mut self, until: DrainUntil) {
        self.set_drain(self.is_draining().then_some(until));
    }

    /// The work of another build that this one would do again, if any verdict may depend on it.
    pub fn replayed_by(&self, build: &str) -> Option<Range<Time>> {
        let stand_in = self.stand_in();
        // A source's end brings all its verdicts, whichever build dates them.
        let mut sources = self.progress.iter().filter(|(id, _)| Some(**id) != stand_in);
        let may_owe = sources.any(|(_, it)| !it.standing.is_sealed() || it.end() > self.horizon);
        (build != self.switches.build && may_owe && self.trim < self.horizon)
            .then_some(self.trim..self.horizon)
    }

    /// Time goes on, under this build.
    pub(crate) fn resume(&mut self, build: String) {
        self.switches.drain = None;
        self.switches.undrained = self.replayed_by(&build).or(self.switches.undrained.take());
        if std::mem::replace(&mut self.switches.build, build) != self.switches.build
            && let Some(id) = self.stand_in()
        {
            self.edit_map().sources.entry(id).and_modify(|info| info.abandoned = true);
        }
    }

    /// Whether it names no source of a user's.
    pub(crate) fn is_stand_in(&self, name: &str) -> bool {
        name == UPGRADE_SOURCE && self.stand_in().is_some()
    }

    /// See [`UPGRADE_SOURCE`].
    pub(crate) fn stand_in(&self) -> Option<SourceId> {
        let (id, info) = self.map.source_named(UPGRADE_SOURCE)?;
        (!info.live && self.progress[&id].last.is_none()).then_some(id)
    }
}

/// A leader lets time go on once it has seen no renewal of a drain for this long.
const LEASE: Duration = Duration::from_secs(5);

/// What the leader has heard.
#[derive(Default)]
pub(crate) struct Drainer {
    /// The time of each store's oldest image.
    pub imaged: BTreeMap<GroupId, Time>,
    /// The index of the drain's last renewal, and when this leader first saw that.
    renewed: (u64, Duration),
}

impl Drainer {
    /// `build` is the one that the keepers run.
    pub fn plan(
        &mut self,
        control: &Control,
        build: &str,
        sources: &SourceTracker,
        context: &mut Context,
    ) {
        let (Switches { build: known, drain, .. }, now) = (&control.switches, context.now.uptime);
        let is_over = drain.is_some_and(|(until, asked_at)| {
            if self.renewed.0 != asked_at {
                self.renewed = (asked_at, now);
            }
            let has_ended = match until {
                DrainUntil::Lapse => now - self.renewed.1 >= LEASE,
                DrainUntil::Upgrade => false,
                DrainUntil::Now => true,
            };
            // Frames that cannot be replaced come first.
            has_ended || control.progress.keys().any(|&it| sources.is_pressed(control, it, now))
        });
        if is_over || known != build {
            context.propose(&Command::Resume { build: build.into() });
        }
    }

    pub fn progress(&self, control: &Control, placer: &Placer) -> Option<Drain> {
        let is_held = |id| !control.progress[&id].standing.is_sealed();
        let partitions = control.map.partitions().serving.numbers().map(GroupId::Partition);
        let lacks_images = |it: &GroupId| *self.imaged.get(it).unwrap_or(&0) < control.horizon;
        let stores_left = partitions.chain([GroupId::Central]).filter(lacks_images).count();
        let is_done = control.trim >= control.horizon && stores_left == 0;
        let saving = placer.health.iter().filter(|(group, _)| {
            matches!(group, GroupId::Vault(_) | GroupId::Partition(_) | GroupId::Central)
        });
        let disk_bytes = total(saving.map(|(_, health)| health.replica.disk_bytes));
        (control.is_draining() || control.stand_in().is_some_and(is_held)).then_some(Drain {
            is_done,
            stores_left,
            disk_bytes,
        })
    }
}

pub(crate) fn problems(status: &Status) -> impl Iterator<Item = Problem> {
    let held = status.drain.map(|_| {
        ProblemKind::Draining.of_cluster(
            "time is held for an upgrade or a stop, so all alerts wait: restart the keepers with \
             the new build, or run `seine drain --cancel`",
        )
    });
    let replayed = status.undrained_ns.as_ref().map(|Range { start, end }| {
        let [from, to] = [*start, *end].map(|time| time / seine_model::SECOND);
        ProblemKind::UpgradeUndrained.of_cluster(format!(
            "the build was changed without a drain, so verdicts from packet time {from} to {to} \
             may be missing or counted twice: run `seine acknowledge`, and next time `seine \
             upgrade` or `seine drain`"
        ))
    });
    held.into_iter().chain(replayed)
}
