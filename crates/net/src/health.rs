//! Notices a dead path early, so that a new connection replaces TCP's exponential back-off.

use crate::socket::TcpInfo;

/// Timeouts in a row that condemn a clean path. On a LAN they fall at 0.2, 0.6 and 1.4 s; the
/// kernel stretches them for a slow path.
const CLEAN_PATH_TIMEOUTS: u8 = 3;
/// The most further timeouts that a path earns by losing packets and still delivering.
const MAX_EXTRA_TIMEOUTS: u8 = 4;

#[derive(Default)]
pub struct Health {
    /// As of the last check that saw progress.
    last: TcpInfo,
    extra_timeouts: u8,
    suspect: bool,
}

impl Health {
    pub fn is_dead(&mut self, now: TcpInfo) -> bool {
        if now.bytes_acked != self.last.bytes_acked {
            self.extra_timeouts = if now.total_retransmits == self.last.total_retransmits {
                self.extra_timeouts.saturating_sub(1)
            } else {
                MAX_EXTRA_TIMEOUTS.min(self.extra_timeouts + 1)
            };
            self.last = now;
            self.suspect = false;
            return false;
        }
        // A paused or busy peer's kernel still answers probes of its full window.
        let unanswered = now.retransmits > 0 || now.unanswered_probes > 0;
        let overdue = now.timeouts_in_a_row >= CLEAN_PATH_TIMEOUTS + self.extra_timeouts;
        // The last retransmission has until the next check to be answered.
        let was_suspect = std::mem::replace(&mut self.suspect, unanswered && overdue);
        was_suspect && self.suspect
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fewest timeouts in a row that end the connection.
    fn limit(health: &Health, mut info: TcpInfo) -> Option<u8> {
        (0..20).find(|&timeouts| {
            info.timeouts_in_a_row = timeouts;
            let mut health = Health { suspect: false, ..*health };
            !health.is_dead(info) && health.is_dead(info)
        })
    }

    #[test]
    fn patience_follows_the_losses_that_a_path_recovers_from() {
        let (mut health, mut info) = (Health::default(), TcpInfo::default());
        info.retransmits = 1;
        let mut limits = Vec::new();
        for retransmitted in [0, 5, 5, 5, 5, 5, 0, 0, 0, 0, 0] {
            info.bytes_acked += 1000;
            info.total_retransmits += retransmitted;
            assert!(!health.is_dead(info));
            limits.extend(limit(&health, info));
        }
        assert_eq!(limits, [3, 4, 5, 6, 7, 7, 6, 5, 4, 3, 3]);
    }

    #[test]
    fn a_full_window_is_waited_for_while_its_probes_are_answered() {
        let mut info = TcpInfo::default();
        assert_eq!(limit(&Health::default(), info), None);
        info.unanswered_probes = 1;
        assert_eq!(limit(&Health::default(), info), Some(3));
    }
}
