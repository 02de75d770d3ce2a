//! Proves that a stream of this machine has ended, whatever its spool folder. That says nothing of
//! the frames which it left, but it can hold no later ones.

use std::collections::BTreeMap;

use seine_model::Time;

use crate::message::streams::{Process, Stream};
use crate::message::tap::{CaptureId, NEAR};

pub struct Neighbours {
    pub(super) own: Process,
    has_ended: Box<dyn Fn(u32) -> bool + Send>,
    ended_by: BTreeMap<CaptureId, Time>,
}

impl Neighbours {
    /// `has_ended` takes the id of a process of the same host. In doubt it says no.
    pub fn new(own: Process, has_ended: impl Fn(u32) -> bool + Send + 'static) -> Self {
        Self { own, has_ended: Box::new(has_ended), ended_by: BTreeMap::new() }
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
