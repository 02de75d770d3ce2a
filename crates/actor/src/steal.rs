//! How much processor time the host of a virtual machine withholds from it. Its links slow down long
//! before its turns or syncs show that, and the kernel's count shows it with or without work.

use std::time::Duration;

use crate::message::tuning::ms;

/// The kernel counts in hundredths of a second.
const READ_EVERY: Duration = ms(1_000);
/// A host is slow to wake an idle machine, which says little of a busy one.
const IDLE_CORES: f32 = 0.25;
/// A busy host stays so for minutes, with pauses. So one reading counts for this much if it is
/// worse, and for this much if it is better.
const WORSE_COUNTS: f32 = 1.0 / 2.0;
const BETTER_COUNTS: f32 = 1.0 / 16.0;
const NEGLIGIBLE: f32 = 0.5;

/// Of all processors of a machine, since its start.
#[derive(Clone, Copy, Default)]
pub struct ProcessorTimes {
    pub used: Duration,
    pub stolen: Duration,
}

#[derive(Default)]
pub struct Steal {
    last: Option<(Duration, ProcessorTimes)>,
    ratio: f32,
}

impl Steal {
    /// The time that was lately withheld, for each second that was used.
    pub fn measure(&mut self, now: Duration, read: impl FnOnce() -> ProcessorTimes) -> f32 {
        if self.last.is_none_or(|(at, _)| now >= at + READ_EVERY)
            && let times = read()
            && let Some((at, before)) = self.last.replace((now, times))
        {
            let used = times.used.saturating_sub(before.used) + (now - at).mul_f32(IDLE_CORES);
            let ratio = times.stolen.saturating_sub(before.stolen).div_duration_f32(used);
            // So one long pause of the machine is soon forgotten.
            let change = ratio.min(2.0) - self.ratio;
            self.ratio += change * if change > 0.0 { WORSE_COUNTS } else { BETTER_COUNTS };
        }
        if self.ratio < NEGLIGIBLE { 0.0 } else { self.ratio }
    }
}

#[test]
fn a_busy_host_shows_within_seconds_and_outlasts_its_pauses() {
    // After seconds in which so many cores were used and withheld.
    let after = |spans: &[(u32, f32, f32)]| {
        let (mut steal, mut now, mut times) = <(Steal, Duration, ProcessorTimes)>::default();
        steal.measure(now, || times);
        let seconds = spans.iter().flat_map(|it| (0..it.0).map(move |_| it));
        seconds.fold(0.0, |_, &(_, used, stolen)| {
            now += Duration::from_secs(1);
            times.used += Duration::from_secs_f32(used);
            times.stolen += Duration::from_secs_f32(stolen);
            steal.measure(now, || times)
        })
    };
    assert!(after(&[(2, 0.7, 1.6)]) > 1.0);
    assert!(after(&[(9, 0.7, 1.6), (9, 0.7, 0.0)]) > 0.8);
    assert_eq!(after(&[(9, 0.7, 1.6), (30, 0.7, 0.0)]), 0.0);
    assert_eq!(after(&[(60, 0.05, 0.1)]), 0.0, "it is idle");
    assert!(after(&[(1, 0.7, 60.0)]) <= 1.0, "it was paused once");
}
