//! A keeper's vote on the cluster's time: its wall clock, less any jump that does not last.

use std::time::Duration;

use seine_model::{SECOND, Time};

use crate::actor::Now;
use crate::message::tuning::ms;

const JUMP: Time = SECOND / 10;
const JUMP_BELIEVED_AFTER: Duration = ms(60_000);

#[derive(Default)]
pub(super) struct SteadyClock {
    /// The last reading that was believed.
    believed: Option<Now>,
}

impl SteadyClock {
    pub fn read(&mut self, now: Now) -> Time {
        let believed = *self.believed.get_or_insert(now);
        let elapsed = now.uptime - believed.uptime;
        let steady = believed.wall + elapsed.as_nanos() as Time;
        if steady.abs_diff(now.wall) >= JUMP && elapsed < JUMP_BELIEVED_AFTER {
            return steady;
        }
        self.believed = Some(now);
        now.wall
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_is_believed_only_once_it_has_lasted() {
        let errors = |jumped: std::ops::Range<u64>| {
            let mut clock = SteadyClock::default();
            let error_at = |second: u64| {
                let wall = (second + if jumped.contains(&second) { 3_600 } else { 0 }) * SECOND;
                clock.read(Now { uptime: ms(second * 1_000), wall }) / SECOND - second
            };
            (0..100).map(error_at).position(|error| error > 0)
        };
        assert_eq!((errors(10..12), errors(10..60), errors(10..100)), (None, None, Some(69)));
    }
}
