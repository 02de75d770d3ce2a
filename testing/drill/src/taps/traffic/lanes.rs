//! Deals a recording's frames to several senders while they send, so that none is held for long.

use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use seine_capture::{Frame, Frames, Next, ReadError, link};

use super::{Due, Recording, Schedule, Stream, loopback};

const BUNDLE_FRAMES: usize = 2_048;
/// How far the dealer runs ahead of the slowest sender.
const WAITING_BUNDLES: usize = 64;

/// One sender's share. Each address pair has one sender, which keeps its frames in order.
pub(super) struct Lane {
    bundles: Receiver<Bundle>,
    bundle: Bundle,
    taken: usize,
}

#[derive(Clone, Default)]
struct Bundle {
    /// When each is due, and where it starts and ends in `bytes`.
    frames: Vec<(u64, usize, usize)>,
    bytes: Vec<u8>,
}

/// Some frames of one lane, which left together.
#[derive(Clone, Copy)]
pub struct Departure {
    pub at_ns: u64,
    pub frames: usize,
}

/// A recording in the order and at the times at which its senders really sent it.
pub struct Replay {
    lanes: Vec<Lane>,
    /// With its lane. The next is last.
    departures: Vec<(Departure, usize)>,
    began_ns: u64,
    due: Due,
}

impl Replay {
    pub fn new(recording: &Recording, began_ns: u64, by_lane: Vec<Vec<Departure>>) -> Self {
        // A sender notes its time after it has taken its frames, so lanes can seem further apart.
        let lanes = lanes(recording, by_lane.len(), 2 * WAITING_BUNDLES);
        let of_lane = |(lane, all): (usize, Vec<_>)| all.into_iter().map(move |one| (one, lane));
        let mut departures = Vec::from_iter(by_lane.into_iter().enumerate().flat_map(of_lane));
        departures.sort_by_key(|(departure, _)| departure.at_ns);
        departures.reverse();
        Self { lanes, departures, began_ns, due: Due::default() }
    }
}

impl Frames for Replay {
    fn next(&mut self) -> Result<Next<'_>, ReadError> {
        self.departures.pop_if(|(departure, _)| departure.frames == 0);
        let Some((departure, lane)) = self.departures.last_mut() else { return Ok(Next::End) };
        departure.frames -= 1;
        self.lanes[*lane].fill(&mut self.due);
        let (time, data) = (self.began_ns + departure.at_ns, &self.due.bytes[..]);
        let wire_len = data.len() as u32;
        Ok(Next::Frame(Frame { time, link: link::ETHERNET, data, wire_len, next_time: None }))
    }
}

pub fn deal(recording: &Recording, senders: usize) -> Vec<Schedule> {
    let lanes = lanes(recording, senders, WAITING_BUNDLES).into_iter();
    lanes.map(|lane| Schedule::new(vec![Stream::Dealt(lane)], false)).collect()
}

/// The dealer's thread ends with the recording, or with a lane.
fn lanes(recording: &Recording, senders: usize, waiting_bundles: usize) -> Vec<Lane> {
    let (outlets, lanes): (Vec<_>, Vec<_>) =
        (0..senders).map(|_| sync_channel(waiting_bundles)).unzip();
    let mut frames = recording.play(0);
    thread::spawn(move || {
        loop {
            let mut bundles = vec![Bundle::default(); senders];
            for _ in 0..BUNDLE_FRAMES {
                let Ok(Next::Frame(frame)) = frames.next() else { break };
                let Bundle { frames, bytes } = &mut bundles[pair(frame.data) % senders];
                frames.push((frame.time, bytes.len(), bytes.len() + frame.data.len()));
                bytes.extend_from_slice(frame.data);
            }
            let has_ended = bundles.iter().all(|bundle| bundle.frames.is_empty());
            if has_ended || outlets.iter().zip(bundles).any(|(to, bundle)| to.send(bundle).is_err())
            {
                return;
            }
        }
    });
    lanes.into_iter().map(|bundles| Lane { bundles, bundle: Bundle::default(), taken: 0 }).collect()
}

/// The same for both directions of an address pair.
fn pair(frame: &[u8]) -> usize {
    let addresses = loopback::find_ip(frame).and_then(|ip| frame.get(ip + 12..ip + 20));
    addresses.unwrap_or_default().iter().fold(0, |pair, &byte| pair ^ usize::from(byte))
}

impl Lane {
    pub fn fill(&mut self, due: &mut Due) {
        while self.taken == self.bundle.frames.len() {
            let Ok(bundle) = self.bundles.recv() else { return due.at_ns = u64::MAX };
            (self.bundle, self.taken) = (bundle, 0);
        }
        let (at_ns, start, end) = self.bundle.frames[self.taken];
        (due.at_ns, self.taken) = (at_ns, self.taken + 1);
        self.bundle.bytes[start..end].clone_into(&mut due.bytes);
    }
}
