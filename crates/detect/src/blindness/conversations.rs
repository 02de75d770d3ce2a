//! How many TCP conversations show their server's side.

use seine_model::{Event, EventData, proto};
use serde::{Deserialize, Serialize};

/// Tries that come to nothing are in neither count, so scans and floods change nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Conversations {
    pub both_sides: u64,
    pub client_only: u64,
}

impl Conversations {
    #[inline(always)]
    pub(super) fn note(&mut self, event: &Event) {
        if let EventData::ContactMade { answered, .. } = event.data {
            let is_tcp = event.endpoints.proto == proto::TCP;
            self.both_sides += u64::from(is_tcp & answered);
            self.client_only += u64::from(is_tcp & !answered);
        }
    }
}

impl std::ops::AddAssign for Conversations {
    fn add_assign(&mut self, other: Self) {
        self.both_sides += other.both_sides;
        self.client_only += other.client_only;
    }
}
