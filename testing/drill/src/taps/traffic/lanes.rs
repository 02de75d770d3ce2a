//! Deals a recording's frames to several senders while they send, so that none is held for long.

use std::sync::mpsc::{Receiver, sync_channel};
use std::thread;

use seine_capture::Next;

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

/// The dealer's thread ends with the recording, or with a lane.
pub fn deal(recording: &Recording, senders: usize) -> Vec<Schedule> {
    let (outlets, lanes): (Vec<_>, Vec<_>) =
        (0..senders).map(|_| sync_channel(WAITING_BUNDLES)).unzip();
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
    let lane = |bundles| Stream::Dealt(Lane { bundles, bundle: Bundle::default(), taken: 0 });
    lanes.into_iter().map(|bundles| Schedule::new(vec![lane(bundles)], false)).collect()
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
