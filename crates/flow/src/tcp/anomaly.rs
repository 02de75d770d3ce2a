//! The signs that a receiver may have taken other bytes than were read.

use seine_model::EventData;
use seine_protocols::Finding;

use super::connection::Reading;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Anomaly {
    /// Two copies of some bytes disagree.
    Conflict,
    /// Credentials came after their hole had become a gap, and before the server answered.
    LateLogin,
    /// An end reset the connection, and then sent more that its peer took.
    IgnoredReset,
}

impl Reading<'_> {
    /// Only for a sender that has shown that it hears its peer, so that a forged address accuses nobody.
    #[cold]
    pub fn accuse(&mut self, from_client: bool, anomaly: Anomaly) {
        let kind: &[u8] = match anomaly {
            Anomaly::Conflict => b"conflict",
            Anomaly::LateLogin => b"late_login",
            Anomaly::IgnoredReset => b"ignored_reset",
        };
        if from_client && anomaly == Anomaly::Conflict {
            let data = EventData::OverlapConflict { spoofable: false };
            (self.found)(Finding { data, from_client }, false);
        }
        let data = EventData::StreamAnomaly { kind, from_client, spoofable: false };
        (self.found)(Finding { data, from_client }, false);
    }
}
