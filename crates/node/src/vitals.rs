//! This process's actors as they last described themselves. A reader never waits for an actor, so
//! it also sees one that is stuck.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use seine_cluster::{Vitals, WorkerVitals};

use crate::timers::PUBLISH_EVERY;

type Slot = Mutex<Option<Reading>>;

static SLOTS: Mutex<Vec<Weak<Slot>>> = Mutex::new(Vec::new());

#[derive(Clone, Debug)]
pub struct Reading {
    pub vitals: Vitals,
    pub at: Instant,
    /// When control's leader last answered this actor.
    pub heard_control_at: Option<Instant>,
    pub queued_frames: usize,
}

/// One for each running actor of a keeper or a worker node.
pub fn readings() -> Vec<Reading> {
    SLOTS.lock().iter().filter_map(|slot| slot.upgrade()?.lock().clone()).collect()
}

#[derive(Default)]
pub(crate) struct Publisher {
    slot: Arc<Slot>,
    due: Duration,
}

impl Publisher {
    pub fn is_due(&self, uptime: Duration) -> bool {
        self.due <= uptime
    }

    pub fn publish(&mut self, uptime: Duration, vitals: Option<Vitals>, queued_frames: usize) {
        self.due = uptime + PUBLISH_EVERY;
        let Some(vitals) = vitals else { return };
        if let Vitals::Worker(WorkerVitals { packing_share: Some(share), .. })
        | Vitals::Keeper { packing_share: Some(share), .. } = vitals
        {
            seine_rows::Packing::set_memory_share(share);
        }
        let (at, last) = (Instant::now(), self.slot.lock().clone());
        let answers_before = last.as_ref().and_then(|last| last.vitals.control_answers());
        let heard_control_at = match vitals.control_answers() > answers_before.or(Some(0)) {
            true => Some(at),
            false => last.as_ref().and_then(|last| last.heard_control_at),
        };
        *self.slot.lock() = Some(Reading { vitals, at, heard_control_at, queued_frames });
        if last.is_none() {
            let mut slots = SLOTS.lock();
            slots.retain(|slot| slot.strong_count() > 0);
            slots.push(Arc::downgrade(&self.slot));
        }
    }
}
