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
            let (ends, client) = (&event.endpoints, event.endpoints.client.0);
            // A download that is met in mid-stream is opened by its server.
            let counts = (ends.proto == proto::TCP) & (ends.server_port <= ends.client_port);
            let hash = folded_multiply(client as u64 ^ (client >> 64) as u64, GOLDEN_RATIO);
            let count = &mut self.0[(hash >> 32) as usize % GROUPS][usize::from(answered)];
            *count = count.saturating_add(counts.into());
        }
    }
}

impl std::ops::AddAssign for Conversations {
    fn add_assign(&mut self, other: Self) {
        let counts = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        counts.for_each(|(count, more)| *count = count.saturating_add(*more));
    }
}

#[test]
fn a_server_that_is_heard_alone_is_no_unseen_one() {
    let unseen = |client_port, server_port| {
        let endpoints = seine_model::Endpoints {
            client_port,
            server_port,
            proto: proto::TCP,
            ..Default::default()
        };
        let data = EventData::ContactMade {
            answered: false,
            late: false,
            stray: false,
            bare: false,
            closed: false,
        };
        let mut all = Conversations::default();
        all.note(&Event {
            moment: Default::default(),
            endpoints,
            flow_serial: 0,
            is_unasked: false,
            data,
        });
        all.0.iter().map(|group| group[0]).sum::<u32>()
    };
    assert_eq!([unseen(40_000, 443), unseen(443, 40_000)], [1, 0]);
}
