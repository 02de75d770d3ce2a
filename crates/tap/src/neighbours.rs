//! Proves that a stream of this machine runs or has ended, whatever its spool folder. An end says nothing of
//! the frames which it left, but it can hold no later ones.

use std::collections::{BTreeMap, BTreeSet};

use seine_model::Time;

use crate::message::streams::{Process, Stream};
use crate::message::tap::{CaptureId, NEAR};

pub struct Neighbours {
    pub(super) own: Process,
    has_ended: Box<dyn Fn(u32) -> bool + Send>,
    holds_lock: Box<dyn Fn(u32, CaptureId) -> bool + Send>,
    ended_by: BTreeMap<CaptureId, Time>,
    /// The streams that were not found to hold their locks, and so never will.
    unlocked: BTreeSet<CaptureId>,
}

impl Neighbours {
    /// Both take the id of a process of the same host. In doubt they say no.
    pub fn new(
        own: Process,
        has_ended: impl Fn(u32) -> bool + Send + 'static,
        holds_lock: impl Fn(u32, CaptureId) -> bool + Send + 'static,
    ) -> Self {
        let (has_ended, holds_lock) = (Box::new(has_ended), Box::new(holds_lock));
        Self { own, has_ended, holds_lock, ended_by: BTreeMap::new(), unlocked: BTreeSet::new() }
    }

    /// Whether it is seen to hold its lock, in whatever folder.
    pub(super) fn still_runs(&mut self, id: CaptureId, stream: &Stream) -> bool {
        let is_neighbour = |it: &Process| it.host == self.own.host && *it != self.own;
        let process = stream.seat.process.filter(is_neighbour);
        let runs =
            !self.unlocked.contains(&id) && process.is_some_and(|it| (self.holds_lock)(it.id, id));
        self.unlocked.extend((!runs).then_some(id));
        runs
    }

    pub(super) fn look<'a>(
        &mut self,
        silent: impl Iterator<Item = (&'a CaptureId, &'a Stream)>,
        time_now: Time,
    ) {
        let has_ended = |it: Process| it.host == self.own.host && (self.has_ended)(it.id);
        let ended = silent.filter(|(_, stream)| stream.seat.process.is_some_and(has_ended));
        let by = |id| self.ended_by.get(id).copied().unwrap_or(time_now + NEAR);
        self.ended_by = ended.map(|(id, _)| (*id, by(id))).collect();
    }

    pub(super) fn ended_by(&self, stream: CaptureId) -> Option<Time> {
        self.ended_by.get(&stream).copied()
    }
}
