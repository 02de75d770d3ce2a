//! A source's frames in memory, to be sent several times at one rate.

use std::io::Write;
use std::sync::Arc;

use seine_capture::{Frame, Frames, Next, ReadError, link};

use super::{Due, SECOND, Schedule, Stream, loopback};
use crate::Error;

/// What the cable's MTU lets through.
const MAX_FRAME_BYTES: usize = 1_514;

pub struct Recording {
    frames: Vec<Recorded>,
}

struct Recorded {
    at_ns: u64,
    /// The same for both directions of an address pair.
    pair: u32,
    bytes: Box<[u8]>,
}

/// One sender's share. Each address pair has one sender, which keeps its frames in order.
pub(super) struct Lane {
    recording: Arc<Recording>,
    next: usize,
    index: u32,
    count: u32,
}

impl Recording {
    /// Takes the whole IPv4 frames over Ethernet, with loopback addresses. Their times are stretched
    /// to `rate`, if one is given.
    pub fn read(source: &mut dyn Frames, rate: Option<u64>) -> Result<Self, Error> {
        let (mut frames, mut first_ns, mut last_ns) = (Vec::new(), None, 0);
        while let Next::Frame(frame) = source.next().map_err(|why| Error::Other(why.to_string()))? {
            let mut bytes: Box<[u8]> = frame.data.into();
            let is_whole = frame.link == link::ETHERNET && frame.wire_len as usize == bytes.len();
            let Some(ip) = loopback::confine(&mut bytes).filter(|_| is_whole) else { continue };
            if bytes.len() - ip + 14 <= MAX_FRAME_BYTES {
                let addresses = bytes[ip + 12..ip + 20].as_chunks().0.iter();
                let pair = addresses.fold(0, |pair, &address| pair ^ u32::from_be_bytes(address));
                last_ns =
                    frame.time.saturating_sub(*first_ns.get_or_insert(frame.time)).max(last_ns);
                frames.push(Recorded { at_ns: last_ns, pair: pair ^ pair >> 8, bytes });
            }
        }
        if last_ns == 0 {
            return Err(Error::Other(
                "the source has too few whole IPv4 frames over Ethernet".into(),
            ));
        }
        if let Some(rate) = rate {
            let stretch = frames.len() as f64 * SECOND as f64 / rate as f64 / last_ns as f64;
            frames.iter_mut().for_each(|frame| frame.at_ns = (frame.at_ns as f64 * stretch) as u64);
        }
        Ok(Self { frames })
    }

    pub fn count(&self) -> u64 {
        self.frames.len() as u64
    }

    pub fn seconds(&self) -> f64 {
        self.frames.last().map_or(0.0, |frame| frame.at_ns as f64 / SECOND as f64)
    }

    pub fn schedules(self: &Arc<Self>, count: u32) -> Vec<Schedule> {
        let lane =
            |index| Stream::Recorded(Lane { recording: self.clone(), next: 0, index, count });
        (0..count).map(|index| Schedule::new(vec![lane(index)], false)).collect()
    }

    /// Writes a capture of it, as if it had been sent on time from `start_ns` on.
    pub fn write_pcap(&self, start_ns: u64, out: impl Write) -> std::io::Result<u64> {
        seine_trace::write_pcap(&mut Playback(self.frames.iter(), start_ns), out)
    }
}

impl Lane {
    pub fn fill(&mut self, due: &mut Due) {
        let mut rest = self.recording.frames[self.next..].iter();
        let Some(frame) = rest.find(|frame| frame.pair % self.count == self.index) else {
            return due.at_ns = u64::MAX;
        };
        self.next = self.recording.frames.len() - rest.len();
        due.at_ns = frame.at_ns;
        frame.bytes[..].clone_into(&mut due.bytes);
    }
}

struct Playback<'a>(std::slice::Iter<'a, Recorded>, u64);

impl Frames for Playback<'_> {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        Ok(self.0.next().map_or(Next::End, |Recorded { at_ns, bytes, .. }| {
            let (time, wire_len) = (self.1 + at_ns, bytes.len() as u32);
            Next::Frame(Frame {
                time,
                link: link::ETHERNET,
                data: bytes,
                wire_len,
                next_time: None,
            })
        }))
    }
}
