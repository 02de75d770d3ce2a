//! Traffic that can be played many times, for as long as is asked, with loopback addresses.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use seine_capture::{Frame, Frames, Next, ReadError, link};
use seine_trace::Spec;

use super::{SECOND, loopback};
use crate::Error;

/// What the cable's MTU lets through.
const MAX_FRAME_BYTES: usize = 1_514;

#[derive(Clone)]
pub struct Recording {
    origin: Origin,
    /// Frames a second.
    pub rate: f64,
    pub seconds: f64,
}

#[derive(Clone)]
enum Origin {
    Generated(Box<Spec>),
    Held(Arc<[Held]>),
}

struct Held {
    at_ns: u64,
    bytes: Box<[u8]>,
}

impl Recording {
    /// Its frames are made while they are played.
    pub fn generated(spec: Spec) -> Self {
        let (rate, seconds) = (spec.rate as f64, spec.seconds);
        Self { origin: Origin::Generated(spec.into()), rate, seconds }
    }

    /// Holds a source's frames in memory. To reach `rate` or to last for `seconds`, they are laid
    /// over themselves under new addresses, so that each flow keeps its own pace. By default, as
    /// many are played as were read.
    pub fn read(
        source: &mut dyn Frames,
        rate: Option<u64>,
        seconds: Option<f64>,
    ) -> Result<Self, Error> {
        let (mut frames, mut first_ns, mut last_ns) = (Vec::new(), None, 0);
        while let Next::Frame(frame) = source.next().map_err(|why| Error::Other(why.to_string()))? {
            if confine(&frame, 0, &mut Vec::new()) {
                last_ns =
                    frame.time.saturating_sub(*first_ns.get_or_insert(frame.time)).max(last_ns);
                frames.push(Held { at_ns: last_ns, bytes: frame.data.into() });
            }
        }
        if last_ns == 0 {
            return Err(Error::Other(
                "the source has too few whole IPv4 frames over Ethernet".into(),
            ));
        }
        let own_rate = frames.len() as f64 * SECOND as f64 / (last_ns + 1) as f64;
        let rate = rate.map_or(own_rate, |rate| rate as f64);
        let stretch = (own_rate / rate).max(1.0);
        frames.iter_mut().for_each(|frame| frame.at_ns = (frame.at_ns as f64 * stretch) as u64);
        let seconds = seconds.unwrap_or(frames.len() as f64 / rate);
        Ok(Self { origin: Origin::Held(frames.into()), rate, seconds })
    }

    /// Its whole IPv4 frames over Ethernet, as if they were sent on time from `start_ns` on.
    pub fn play(&self, start_ns: u64) -> Box<dyn Frames> {
        match &self.origin {
            Origin::Generated(spec) => Box::new(Generated {
                frames: Box::new(spec.merged()),
                shift_ns: start_ns.wrapping_sub(spec.start_time()),
                bytes: Vec::new(),
            }),
            Origin::Held(frames) => Box::new(Layers::new(frames.clone(), self, start_ns)),
        }
    }
}

/// Copies a frame with new addresses, and says whether it can be sent.
fn confine(frame: &Frame, layer: u32, bytes: &mut Vec<u8>) -> bool {
    frame.data.clone_into(bytes);
    let is_whole = frame.link == link::ETHERNET && frame.wire_len as usize == bytes.len();
    let ip = loopback::confine(bytes, layer);
    is_whole && ip.is_some_and(|ip| bytes.len() - ip + 14 <= MAX_FRAME_BYTES)
}

fn whole(time: u64, data: &[u8]) -> Frame<'_> {
    Frame { time, link: link::ETHERNET, data, wire_len: data.len() as u32, next_time: None }
}

struct Generated {
    frames: Box<dyn Frames>,
    shift_ns: u64,
    bytes: Vec<u8>,
}

impl Frames for Generated {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        while let Next::Frame(frame) = self.frames.next()? {
            if confine(&frame, 0, &mut self.bytes) {
                return Ok(Next::Frame(whole(frame.time.wrapping_add(self.shift_ns), &self.bytes)));
            }
        }
        Ok(Next::End)
    }
}

/// Copies of some frames, which begin at even intervals. Some are under way at the start, so that
/// the rate is steady.
struct Layers {
    frames: Arc<[Held]>,
    /// For each layer: when its next frame is due, its number, and that frame's.
    heads: BinaryHeap<Reverse<(u64, u32, usize)>>,
    start_ns: u64,
    length_ns: u64,
    bytes: Vec<u8>,
}

impl Layers {
    fn new(frames: Arc<[Held]>, recording: &Recording, start_ns: u64) -> Self {
        let interval_ns = (frames.len() as f64 * SECOND as f64 / recording.rate).round() as i64;
        let length_ns = (recording.seconds * SECOND as f64).round() as i64;
        let under_way = frames.last().map_or(0, |last| last.at_ns as i64 / interval_ns);
        let heads = (0..).zip(-under_way..=length_ns / interval_ns).filter_map(|(layer, nth)| {
            let due = |frame: &Held| frame.at_ns as i64 + nth * interval_ns;
            let first = frames.partition_point(|frame| due(frame) < 0);
            Some(Reverse((due(frames.get(first)?) as u64, layer, first)))
        });
        let (heads, length_ns) = (heads.collect(), length_ns as u64);
        Self { frames, heads, start_ns, length_ns, bytes: Vec::new() }
    }
}

impl Frames for Layers {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        let head = self.heads.pop().filter(|head| head.0.0 < self.length_ns);
        let Some(Reverse((due_ns, layer, number))) = head else { return Ok(Next::End) };
        let held = &self.frames[number];
        if let Some(next) = self.frames.get(number + 1) {
            self.heads.push(Reverse((due_ns + (next.at_ns - held.at_ns), layer, number + 1)));
        }
        confine(&whole(0, &held.bytes), layer, &mut self.bytes);
        Ok(Next::Frame(whole(self.start_ns + due_ns, &self.bytes)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// How many frames each second has, and how many senders there are.
    fn census(recording: &Recording) -> (Vec<u64>, usize) {
        let (mut frames, mut seconds, mut senders) = (recording.play(0), vec![], HashSet::new());
        while let Ok(Next::Frame(frame)) = frames.next() {
            let second = (frame.time / SECOND) as usize;
            assert!(second + 1 >= seconds.len() && frame.data[26] == 127);
            seconds.resize(second + 1, 0);
            seconds[second] += 1;
            senders.insert(frame.data[26..30].to_vec());
        }
        (seconds, senders.len())
    }

    #[test]
    fn a_short_source_is_laid_over_itself_at_a_steady_rate_under_new_addresses() {
        let spec: Spec = "rate=2k,seconds=2,ipv6=0,attacks=none".parse().unwrap();
        let read = |rate, seconds| Recording::read(&mut spec.merged(), rate, seconds).unwrap();
        let (once, senders) = census(&read(None, None));
        let (generated, _) = census(&Recording::generated(spec.clone()));
        assert_eq!(once.iter().sum::<u64>(), generated.iter().sum::<u64>());
        let (layered, more_senders) = census(&read(Some(20_000), Some(5.0)));
        assert_eq!(layered.len(), 5);
        assert!(layered.iter().all(|frames| (18_000..22_000).contains(frames)), "{layered:?}");
        assert!(more_senders > 10 * senders);
    }
}
