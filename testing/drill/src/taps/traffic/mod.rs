//! The frames to send, and when each is due.

mod lanes;
mod loopback;
mod packet;
mod recording;
mod rounds;
mod trains;

use seine_capture::{Frames, Next};
use seine_trace::{Attacks, Spec};

use self::lanes::Lane;
pub use self::lanes::{Departure, Replay, deal};
pub use self::recording::Recording;
use self::rounds::Rounds;
pub use self::rounds::{is_brief_scanner, is_monitor};
use self::trains::Trains;

const SECOND: u64 = 1_000_000_000;
/// Above this rate, each tap has a thread of its own.
const RATE_OF_A_THREAD: u64 = 120_000;
/// Above this rate, the rest is sent in [`Trains`], by so many more threads.
const MOST_GENERATED_RATE: u64 = 400_000;
const TRAIN_LANES: u8 = 4;
/// The rate of the rounds beside generated traffic.
const ROUNDS_RATE: u64 = 400;
/// From this rate on, the generator plants all of its attacks.
const FULL_ATTACKS_RATE: u64 = 50_000;
/// No case lasts this long.
const TRACE_SECONDS: f64 = 7_200.0;
const BURST_EVERY: u64 = 2 * SECOND;
/// A burst has this many times the mean rate, and silence follows it.
const BURST_HEIGHT: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// Nothing but [`Rounds`], at exactly the rate.
    Rounds,
    /// The generator's traffic and attacks, with encrypted payloads of a few bytes.
    Small,
    /// The same with whole payloads, about 870 bytes a frame.
    Whole,
}

#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// Frames a second, over both taps.
    pub rate: u64,
    pub mix: Mix,
    pub bursts: bool,
    /// How long the fault lasts, or the traffic if there is none.
    pub hold_s: u64,
}

impl Load {
    pub const fn new(mix: Mix, rate: u64, hold_s: u64) -> Self {
        Self { rate, mix, bursts: false, hold_s }
    }

    pub const fn in_bursts(self) -> Self {
        Self { bursts: true, ..self }
    }

    /// About what a capture file grows by.
    pub fn bytes_per_s(self) -> u64 {
        self.rate * if self.mix == Mix::Whole { 900 } else { 150 }
    }

    /// Whether several threads send on one cable.
    pub fn has_trains(self) -> bool {
        self.rate > MOST_GENERATED_RATE
    }

    /// What each of the sender's threads sends. One thread keeps the order between the taps.
    pub fn schedules(self, seed: u64) -> Vec<Schedule> {
        let schedule = |streams| Schedule::new(streams, self.bursts);
        let rounds = |rate, tap| Stream::Rounds { rounds: Rounds::new(rate), tap };
        if self.mix == Mix::Rounds {
            return vec![schedule(vec![rounds(self.rate, None)])];
        }
        let full = self.rate >= FULL_ATTACKS_RATE;
        let spec = Spec {
            seed,
            rate: self.rate.min(MOST_GENERATED_RATE),
            seconds: TRACE_SECONDS,
            taps: 2,
            asymmetric: 1.0,
            ipv6: 0.0,
            uneven: 0.0,
            attacks: if full { Attacks::Full } else { Attacks::Light },
            alerts: (!full).then_some(4),
            tiny: self.mix == Mix::Small,
            ..Spec::default()
        };
        let streams_of = |tap: usize| {
            let (frames, start) = (Box::new(spec.tap(tap as u16)), spec.start_time());
            vec![Stream::Generated { frames, tap, start }, rounds(ROUNDS_RATE, Some(tap))]
        };
        let mut shares = vec![streams_of(0), streams_of(1)];
        if self.rate <= RATE_OF_A_THREAD {
            shares = vec![shares.into_iter().flatten().collect()];
        }
        if self.has_trains() {
            let rate = (self.rate - spec.rate) / u64::from(TRAIN_LANES);
            shares
                .extend((0..TRAIN_LANES).map(|lane| vec![Stream::Trains(Trains::new(rate, lane))]));
        }
        shares.into_iter().map(schedule).collect()
    }
}

#[derive(Clone, Default)]
pub struct Due {
    /// From the start of the traffic.
    pub at_ns: u64,
    pub tap: usize,
    pub bytes: Vec<u8>,
    /// If set, the frame is UDP, and is sent as datagrams of so many bytes.
    pub cut_every: Option<u16>,
}

enum Stream {
    /// With a tap, only its share.
    Rounds {
        rounds: Rounds,
        tap: Option<usize>,
    },
    Trains(Trains),
    Dealt(Lane),
    Generated {
        frames: Box<dyn Frames>,
        tap: usize,
        start: u64,
    },
}

impl Stream {
    fn fill(&mut self, due: &mut Due) {
        due.cut_every = None;
        match self {
            Self::Rounds { rounds, tap } => loop {
                rounds.fill(due);
                if tap.is_none_or(|only| only == due.tap) {
                    return;
                }
            },
            Self::Trains(trains) => trains.fill(due),
            Self::Dealt(lane) => lane.fill(due),
            Self::Generated { frames, tap, start } => loop {
                let Ok(Next::Frame(frame)) = frames.next() else { return due.at_ns = u64::MAX };
                (due.at_ns, due.tap) = (frame.time - *start, *tap);
                frame.data.clone_into(&mut due.bytes);
                if loopback::confine(&mut due.bytes, 0).is_some() {
                    return;
                }
            },
        }
    }
}

/// Streams of frames, merged by time.
pub struct Schedule {
    /// Each with its next frame.
    streams: Vec<(Stream, Due)>,
    bursts: bool,
}

impl Schedule {
    fn new(streams: Vec<Stream>, bursts: bool) -> Self {
        let mut streams: Vec<_> = streams.into_iter().map(|each| (each, Due::default())).collect();
        streams.iter_mut().for_each(|(stream, next)| stream.fill(next));
        Self { streams, bursts }
    }

    /// Puts the next frame in `due` if its time has come, or else says when it will.
    pub fn take(&mut self, now_ns: u64, due: &mut Due) -> Result<(), u64> {
        let (stream, next) =
            self.streams.iter_mut().min_by_key(|(_, n)| n.at_ns).ok_or(u64::MAX)?;
        let into_period = if self.bursts { next.at_ns % BURST_EVERY } else { 0 };
        let at_ns = next.at_ns - into_period + into_period / BURST_HEIGHT;
        if at_ns > now_ns {
            return Err(at_ns);
        }
        std::mem::swap(next, due);
        due.at_ns = at_ns;
        stream.fill(next);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frames(load: Load, until_ns: u64) -> Vec<Due> {
        let (mut frames, mut due) = (Vec::new(), Due::default());
        for mut schedule in load.schedules(1) {
            while schedule.take(until_ns - 1, &mut due).is_ok() {
                frames.push(due.clone());
            }
        }
        frames
    }

    #[test]
    fn every_frame_has_loopback_addresses_and_both_taps_get_a_share() {
        for (mix, rate) in [(Mix::Rounds, 900), (Mix::Whole, 60_000), (Mix::Small, 1_100_000)] {
            let frames = frames(Load::new(mix, rate, 0), SECOND / 4);
            for Due { bytes, .. } in &frames {
                assert_eq!([bytes[12], bytes[13], bytes[26], bytes[30]], [8, 0, 127, 127]);
            }
            let west = frames.iter().filter(|due| due.tap == 1).count();
            assert!((frames.len() / 4..frames.len() * 3 / 4).contains(&west), "{mix:?}");
        }
    }

    #[test]
    fn rounds_keep_their_rate_steadily_or_in_bursts() {
        assert_eq!(frames(Load::new(Mix::Rounds, 1, 0), 30 * SECOND).len(), 30);
        let bursts = frames(Load::new(Mix::Rounds, 400, 0).in_bursts(), 2 * BURST_EVERY);
        assert_eq!(bursts.len(), 1_600);
        assert!(bursts.iter().all(|due| due.at_ns % BURST_EVERY < BURST_EVERY / BURST_HEIGHT));
    }
}
