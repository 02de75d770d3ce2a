//! What an ingress or an operator recalls of the keepers that came after the founders.
//!
//! Rebuilt founders cannot tell that they have run before, but those who have fed the cluster can.
//! They tell control first, which then serves nobody until it has heard those keepers.

use crate::actor::Outbox;
use crate::message::map::KeeperInfo;

pub(super) struct Recollection {
    /// Those that held data when it last saw the cluster with a source.
    keepers: Vec<KeeperInfo>,
    is_saved: bool,
    is_told: bool,
}

impl Recollection {
    pub fn load(out: &mut dyn Outbox) -> Option<Self> {
        Some(Self { keepers: out.load_recollection()?, is_saved: true, is_told: false })
    }

    pub fn note(&mut self, keepers: Vec<KeeperInfo>) {
        self.is_saved &= self.keepers == keepers;
        (self.keepers, self.is_told) = (keepers, false);
    }

    pub fn save(&mut self, out: &mut dyn Outbox) {
        if !std::mem::replace(&mut self.is_saved, true) {
            out.save_recollection(&self.keepers);
        }
    }

    /// What control has yet to be told.
    pub fn take_untold(&mut self) -> Option<Vec<KeeperInfo>> {
        let was_told = std::mem::replace(&mut self.is_told, true);
        (!was_told && !self.keepers.is_empty()).then(|| self.keepers.clone())
    }
}
