//! What an ingress or an operator recalls of the keepers that came after the founders.
//!
//! Rebuilt founders cannot tell that they have run before, but those who have fed the cluster can.
//! They tell control first, which then serves nobody until it has heard those keepers.

use crate::actor::Outbox;
use crate::message::history::LaterKeepers;

pub(super) struct Recollection {
    /// Those that held data when it last saw the cluster with a source.
    later: LaterKeepers,
    is_saved: bool,
    is_told: bool,
    has_seen: bool,
}

impl Recollection {
    pub fn load(out: &mut dyn Outbox) -> Option<Self> {
        Some(Self {
            later: out.load_recollection()?,
            is_saved: true,
            is_told: false,
            has_seen: false,
        })
    }

    pub fn note(&mut self, later: LaterKeepers) {
        // While it was away, the same keepers may have left and returned.
        let is_current = self.has_seen || later.keepers.is_empty() && self.later.seen.index > 0;
        self.is_saved &= self.later == later || is_current && self.later.keepers == later.keepers;
        (self.later, self.is_told, self.has_seen) = (later, false, true);
    }

    pub fn save(&mut self, out: &mut dyn Outbox) {
        if !std::mem::replace(&mut self.is_saved, true) {
            out.save_recollection(&self.later);
        }
    }

    /// What control has yet to be told.
    pub fn take_untold(&mut self) -> Option<LaterKeepers> {
        let was_told = std::mem::replace(&mut self.is_told, true);
        (!was_told && !self.later.keepers.is_empty()).then(|| self.later.clone())
    }
}
