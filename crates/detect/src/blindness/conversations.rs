//! How many TCP conversations show their server's side.

use seine_model::{Event, EventData, GOLDEN_RATIO, folded_multiply, proto};
use serde::{Deserialize, Serialize};

const GROUPS: usize = 16;

/// For each group of clients, the conversations that showed no reply, and those that did. Tries
/// that come to nothing are in neither count, and one busy client sways only its own group.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Conversations(pub [[u32; 2]; GROUPS]);

impl Conversations {
    #[inline(always)]
    pub(super) fn note(&mut self, event: &Event) {
        if let EventData::ContactMade { answered, .. } = event.data {
            let client = event.endpoints.client.0;
            let hash = folded_multiply(client as u64 ^ (client >> 64) as u64, GOLDEN_RATIO);
            let count = &mut self.0[(hash >> 32) as usize % GROUPS][usize::from(answered)];
            *count = count.saturating_add((event.endpoints.proto == proto::TCP).into());
        }
    }
}

impl std::ops::AddAssign for Conversations {
    fn add_assign(&mut self, other: Self) {
        let counts = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        counts.for_each(|(count, more)| *count = count.saturating_add(*more));
    }
}
