//! Whole frames, which a chunk keeps while its ingress can only guess the cluster's settings. If the
//! guess has left out what the rules read, the writer encodes the chunk again.

use std::time::Duration;

use seine_capture::Frame;
use seine_model::{BURST, Time};

use super::chunk::{Chunk, Encoding};
use crate::intake::Intake;
use crate::message::ledger::Ledger;
use crate::message::map::Map;
use crate::message::tap::CaptureId;

/// To copy so many frames a second takes a few hundredths of a core.
const LIGHT_FRAMES: u64 = 50_000;
/// More would end batches early.
const LIGHT_BYTES: u64 = 10_000_000;

/// Tells whether a tap is so light that it can always keep whole frames.
#[derive(Default)]
pub(super) struct Load {
    /// When the present second began, and the frames and bytes that had been read by then.
    second: (Duration, (u64, u64)),
    was_heavy: bool,
}

impl Load {
    pub fn is_light(&mut self, read: (u64, u64), now: Duration) -> bool {
        let (frames, bytes) = self.second.1;
        let is_heavy = read.0 - frames > LIGHT_FRAMES || read.1 - bytes > LIGHT_BYTES;
        if now - self.second.0 >= Duration::from_secs(1) {
            (self.second, self.was_heavy) = ((now, read), is_heavy);
        }
        !(is_heavy || self.was_heavy)
    }
}

/// Their times are left to the chunk, which may yet be dated anew.
pub(super) fn keep(frames: &[Frame], originals: &mut Vec<u8>) {
    for frame in frames {
        let header = [frame.link.into(), frame.wire_len, frame.data.len() as u32];
        originals.extend(header.map(u32::to_le_bytes).as_flattened());
        originals.extend(frame.data);
    }
}

fn take<'a>(originals: &mut &'a [u8], time: Time) -> Option<Frame<'a>> {
    let mut word = || Some(u32::from_le_bytes(*originals.split_off(..4)?.first_chunk()?));
    let (link, wire_len, len) = (word()?.try_into().ok()?, word()?, word()?);
    Some(Frame {
        time,
        link,
        data: originals.split_off(..len as usize)?,
        wire_len,
        next_time: None,
    })
}

/// Streams and fragments reach across chunks, so one intake follows a capture.
#[derive(Default)]
pub(super) struct Reencoder(Option<(CaptureId, Box<Intake>)>);

impl Reencoder {
    /// `None` if the chunk is left as it is.
    pub fn encode(&mut self, chunk: &mut Chunk, mut originals: &[u8], map: &Map) -> Option<()> {
        let (capture, times) = (chunk.tap.mark.capture, chunk.times().ok()?.into_iter());
        let frames: Vec<_> = times.map(|time| take(&mut originals, time)).collect::<Option<_>>()?;
        let from = frames.first()?.time;
        // A chunk that has waited at a gap comes again, and must not follow itself.
        let mut intake = match self.0.take() {
            Some((its, intake)) if its == capture && intake.passed() < from => intake,
            _ => Intake::new(&map.shape, &Ledger::default()).ok()?.into(),
        };
        intake.follow_rules(map, 0).ok()?;
        frames.chunks(BURST).for_each(|burst| intake.accept(burst));
        let (batch, slices) = intake.cut(0);
        (chunk.batch.slices, chunk.batch.checksum) = (batch.slices, batch.checksum);
        (chunk.slices, chunk.encoding) =
            (slices, Encoding::of(&map.shape, intake.rule_digests().into()));
        self.0 = Some((capture, intake));
        Some(())
    }
}

#[test]
fn a_chunk_whose_frames_share_one_time_is_encoded_alike_each_time() {
    let (map, mut originals) = (Map::guessed(), Vec::new());
    let frames = [Frame { time: 9, link: 1, data: &[0; 14], wire_len: 14, next_time: None }; 2];
    keep(&frames, &mut originals);
    let mut intake = Intake::new(&map.shape, &Ledger::default()).unwrap();
    intake.accept(&frames);
    let (batch, slices) = intake.cut(10);
    let recorded = Chunk {
        outline: super::chunk::Outline {
            number: 0,
            from: 0,
            until: 10,
            accepted: 2,
            is_calibrated: true,
            boot: None,
        },
        encoding: Encoding::of(&map.shape, Vec::new()),
        batch,
        tap: Default::default(),
        refused: Default::default(),
        first: Some(9),
        offered: 2,
        slices,
        hashes: Default::default(),
        originals: Default::default(),
    };
    let mut reencoder = Reencoder::default();
    for mut chunk in [recorded.clone(), recorded.clone()] {
        reencoder.encode(&mut chunk, &originals, &map).unwrap();
        assert_eq!(chunk.batch.checksum, recorded.batch.checksum);
    }
}
