//! Measures a worker node's load, and keeps its rounds short.

use std::time::Duration;

use seine_detect::{Conversations, Handshakes};
use seine_model::Time;

use super::{Slots, Watchdog};
use crate::actor::pulse::Pulse;
use crate::actor::steal::{ProcessorTimes, Steal};
use crate::message::map::ShardId;
use crate::message::watch::Load;
use crate::timers::{
    BUSY_OVER, LONGEST_OVERHEAD, MEASURE_EVERY, ROUND_FOR, SHORTEST_STRIDE, USUAL_STRIDE,
};

/// What a worker node reads in the middle of its turn. By default both stand still.
#[derive(Clone, Copy)]
pub struct Clocks {
    pub uptime: fn() -> Duration,
    /// The processor time that the process has used.
    pub cpu: fn() -> Duration,
    pub machine: fn() -> ProcessorTimes,
    /// Is told of a shard's applied packets and of how many more flows it has, which move a simulated clock.
    pub applied: fn(ShardId, u64, u64),
}

pub(super) struct Meter {
    pub clocks: Clocks,
    pub watchdog: Watchdog,
    /// The shard that held the node up until the last measurement.
    pub slow_shard: Option<ShardId>,
    /// One whose checkpoint is still arriving, and has got further since then.
    pub loading: Option<ShardId>,
    pub pulse: Pulse,
    pub steal: Steal,
    /// The recent share of the time that went to packets. A starved node has none to spare.
    pub busy: f32,
    /// What its longer recent rounds took, on all threads together.
    pub round_work: Duration,
    /// The most packet time that the next round should cover.
    stride: Time,
    pub total_busy: Duration,
    pub total_packets: u64,
    /// The packet time that the round in progress covers, and its packets.
    round: Option<(Time, u64)>,
    /// What the round before it covered and took.
    last_round: ((Time, u64), Duration),
    /// What a round takes however short it is, where that is more than a round should take.
    overhead: Duration,
    ticked_at: Duration,
    /// The time since the last turn, if a round or the pulse would not explain it.
    pub late_turn: Option<Duration>,
    /// The uptime, processor time and `total_busy` at the last measurement.
    measured: (Duration, Duration, Duration),
}

impl Meter {
    pub fn new() -> Self {
        Self {
            clocks: Clocks {
                uptime: Duration::default,
                cpu: Duration::default,
                machine: ProcessorTimes::default,
                applied: |_, _, _| (),
            },
            watchdog: Watchdog::default(),
            slow_shard: None,
            loading: None,
            pulse: Pulse::default(),
            steal: Steal::default(),
            busy: 0.0,
            round_work: Duration::ZERO,
            stride: Time::MAX,
            total_busy: Duration::ZERO,
            total_packets: 0,
            round: None,
            last_round: Default::default(),
            overhead: Duration::ZERO,
            ticked_at: Duration::ZERO,
            late_turn: None,
            measured: Default::default(),
        }
    }

    /// A node's first round may meet a long backlog. Only a new shard has nothing but empty time before it.
    pub fn stride_from(&self, time: Time) -> Time {
        let is_first = self.last_round == Default::default();
        if is_first && time > 0 { USUAL_STRIDE } else { self.stride }
    }

    /// Starts a round or a batch of checkpoints, and gives the test of whether one more shard may begin.
    pub fn time_round(&self, longest: Duration) -> impl Fn() -> bool + use<> {
        let uptime = self.clocks.uptime;
        let cut_at = uptime() + longest;
        move || uptime() < cut_at
    }

    pub fn time_shard<T>(&self, shard: ShardId, work: impl FnOnce() -> T) -> T {
        self.watchdog.begin(shard, (self.clocks.uptime)());
        let result = work();
        self.watchdog.end(shard, (self.clocks.uptime)());
        result
    }

    /// The time until the next tick is that round's.
    pub fn count_round(&mut self, covered: Time, packets: u64) {
        self.round = Some((covered, packets));
    }

    /// A batch that comes in parts makes short rounds among the long ones.
    pub fn count_work(&mut self, took: Duration) {
        self.round_work = took.max(self.round_work * 3 / 4);
    }

    pub fn tick(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
        self.late_turn = Some(elapsed).filter(|it| *it >= 2 * ROUND_FOR);
        let kept = (-elapsed.div_duration_f32(BUSY_OVER)).exp();
        self.busy *= kept;
        let has_worked = self.round.is_some() || self.watchdog.has_worked_since(now - elapsed);
        if has_worked && !self.watchdog.has_stalled_since(now - elapsed, now) {
            self.pulse.excuse(now);
        }
        if let Some(round @ (covered, packets)) = self.round.take() {
            self.busy += 1.0 - kept;
            self.total_busy += elapsed;
            let ((last, last_packets), last_took) =
                std::mem::replace(&mut self.last_round, (round, elapsed));
            // A starved machine is slow however little it does, and would shrink to a halt. A shorter
            // round can have as many packets, though, as when a source's refusals end.
            let cut_was_futile = covered <= last / 8 * 7
                && packets <= last_packets / 8 * 7
                && elapsed > ROUND_FOR.max(last_took.mul_f32(0.95));
            self.overhead = if cut_was_futile {
                elapsed.min(LONGEST_OVERHEAD)
            } else {
                self.overhead.min(elapsed)
            };
            let round_for = ROUND_FOR.max(2 * self.overhead);
            self.stride = match elapsed > (ROUND_FOR / 4).max(self.overhead.mul_f32(1.1)) {
                true => (covered as f64 * round_for.div_duration_f64(elapsed)) as Time,
                false if self.overhead > ROUND_FOR => self.stride.saturating_mul(2),
                // A quick round says nothing of one that is far longer.
                false => {
                    self.stride.saturating_mul(2).min(covered.saturating_mul(2).max(USUAL_STRIDE))
                }
            }
            .max(SHORTEST_STRIDE);
        }
        self.pulse.take(now);
        if self.pulse.is_starved {
            self.busy = 1.0;
        }
    }

    pub fn measure(&mut self, now: Duration, slots: &mut Slots) -> Option<Load> {
        let (since, cpu_then, busy_then) = self.measured;
        let elapsed = Some(now - since).filter(|elapsed| *elapsed >= MEASURE_EVERY)?;
        self.measured = (now, (self.clocks.cpu)(), self.total_busy);
        self.slow_shard = self.watchdog.take_slow_shard(elapsed).or(self.loading.take());
        let (mut conversations, mut handshakes) = (Conversations::default(), Handshakes::default());
        let omissions = slots.iter_mut().map(|(_, slot)| slot.shard.take_omissions()).sum();
        let rates = slots.iter_mut().map(|(id, slot)| {
            let packets = slot.take_recent_packets();
            conversations += slot.shard.take_conversations();
            handshakes += slot.shard.take_handshakes();
            self.total_packets += packets;
            (*id, (packets as f64 / elapsed.as_secs_f64()) as u32)
        });
        Some(Load {
            packets_per_s: rates.collect(),
            traffic: slots
                .iter_mut()
                .filter_map(|(id, slot)| Some((*id, slot.traffic()?)))
                .collect(),
            conversations,
            handshakes,
            omissions,
            busy: (self.total_busy - busy_then).div_duration_f32(elapsed),
            cores: (self.measured.1 - cpu_then).div_duration_f32(elapsed),
        })
    }
}

#[cfg(test)]
mod tests {
    use seine_model::SECOND;

    use super::*;
    use crate::message::tuning::ms;

    #[test]
    fn rounds_that_are_slow_whatever_they_cover_do_not_shrink_to_nothing() {
        let mut meter = Meter::new();
        meter.stride = SECOND;
        for round in 1..=10 {
            meter.count_round(meter.stride, meter.stride);
            meter.tick(ms(600 * round));
        }
        assert!(meter.stride >= SECOND);
    }

    #[test]
    fn shorter_rounds_that_are_as_slow_for_as_many_packets_go_on_shrinking() {
        let mut meter = Meter::new();
        meter.stride = 10 * SECOND;
        for round in 1..=3 {
            meter.count_round(meter.stride, 1_000);
            meter.tick(ms(500 * round));
        }
        assert!(meter.stride < SECOND / 10);
    }

    #[test]
    fn a_new_node_takes_a_backlog_in_short_rounds() {
        assert_eq!([0, SECOND].map(|it| Meter::new().stride_from(it)), [Time::MAX, USUAL_STRIDE]);
    }

    #[test]
    fn slow_rounds_shorten_the_stride_and_quick_ones_lengthen_it() {
        let mut meter = Meter::new();
        meter.count_round(SECOND, 1_000);
        meter.tick(ms(1_000));
        assert_eq!((meter.stride, meter.busy > 0.9), (SECOND / 10, true));
        meter.count_round(SECOND / 10, 100);
        meter.tick(ms(1_001));
        meter.tick(ms(2_000));
        assert_eq!((meter.stride, meter.busy < 0.1), (SECOND / 5, true));
    }
}
