//! While the exact run waits for a tap, a disposable copy of it goes ahead on the other frames: the
//! *scout*. It lives in memory only, and the exact run never reads what it wrote. So any part of it
//! may be lost at any time. That part is then copied again, and replays as much of the wait as the
//! workers have time for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_detect::{BlindSpot, Loss, Reach};
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::journal::PulledBatch;
use crate::map::{Map, SourceId};
use crate::store::Query;
use crate::tap::CaptureId;
use crate::tuning::ms;
use crate::wire::pack;

/// An idle stage says again how far it is, since the next one may have been copied anew.
pub const REMIND_EVERY: Duration = ms(500);

/// Alerts on older frames would be overdue. A new copy replays this much, or as many frames as the
/// pool is planned to take in this time.
pub const LONGEST_REPLAY: Time = 10 * SECOND;

/// Control's index when it began.
pub type ScoutId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scout {
    pub id: ScoutId,
    /// Every source that is not missing has passed this.
    pub horizon: Time,
    /// It has raised its alerts before this.
    pub passed: Time,
    /// A new copy of a shard leaps over the frames before this.
    pub replay_from: Time,
}

/// The time in which a scout lacks a tap's frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    pub from: Time,
    /// `None` until the tap is level with the others, or is given up.
    pub until: Option<Time>,
    pub reach: Reach,
}

/// Each tap's last hole, until the exact run has caught up.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holes(pub BTreeMap<SourceId, Hole>);

impl Holes {
    pub fn is_missing(&self, source: SourceId) -> bool {
        self.0.get(&source).is_some_and(|hole| hole.until.is_none())
    }

    /// As far as a tap's preview goes, that tells of its own losses.
    pub fn losses(&self, previews: &Previews) -> impl Iterator<Item = Loss> {
        self.0.iter().map(|(&source, hole)| {
            let from = previews.get(&source).map_or(hole.from, |until| hole.from.max(*until));
            let span = from..hole.until.unwrap_or(Time::MAX);
            Loss { source: Some(source), spot: BlindSpot::of_all(span).reaching(hole.reach) }
        })
    }

    /// The taps that were missing at this time, or else all that have been.
    pub fn names_at(&self, time: Time, map: &Map) -> Vec<String> {
        let covers = |hole: &Hole| hole.from <= time && hole.until.is_none_or(|end| time < end);
        let is_covered = self.0.values().any(covers);
        let meant = self.0.iter().filter(|(_, hole)| covers(hole) || !is_covered);
        let mut names =
            Vec::from_iter(meant.filter_map(|(id, _)| Some(map.sources.get(id)?.name.clone())));
        names.sort();
        names
    }
}

/// What control commits of a wait, so that it outlasts any crash.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub holes: Holes,
    /// With the newest rules that had a start when it began.
    pub scout: Option<(ScoutId, u32)>,
    /// A digest of the stores' terms and their bands' nodes. Each election or move loses a part of it.
    pub store_terms: u64,
    /// A scout that filled the memory has no successor until the exact run has come this far.
    pub barred_until: Time,
    /// A scout had come this far when all sources ended short of it, so no alert of that is left to confirm.
    #[serde(default)]
    pub void_until: Time,
}

/// How far the journals have each tap's frames beyond a gap.
pub type Previews = BTreeMap<SourceId, Time>;

/// With this bit, a source in a pull stands for its preview, whose batches are numbered by their promises.
pub const PREVIEW: SourceId = 1 << 31;

/// A batch from beyond a gap that its stream may not pass yet. Only a scout reads it, and it stays in the spool.
#[derive(Debug, Serialize, Deserialize)]
pub struct Preview {
    pub source: SourceId,
    pub stream: CaptureId,
    /// From the promise before it to its own.
    pub span: Range<Time>,
    pub batch: PulledBatch,
    pub blind_spots: Vec<BlindSpot>,
    /// The scout needs nothing before this.
    pub passed: Time,
    pub slices: Bytes,
}

/// What central tells control.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scouted {
    pub id: ScoutId,
    pub passed: Time,
    pub worker_bytes: u64,
    pub store_bytes: u64,
}

/// A query to a store, which answers once its part of the scout has taken it.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScoutReport {
    pub id: ScoutId,
    /// A report with its updates, as the exact run would send it.
    pub command: Bytes,
}

impl ScoutReport {
    pub fn pack(id: ScoutId, command: &[Bytes]) -> Bytes {
        pack(&Query::Scout(Self { id, command: command.concat().into() }))
    }
}
