use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use seine_capture::{Frame, Frames, Offered, Refusal, Source, offer};
use seine_model::{Body, Burst, Packet, SECOND, Stamp, TcpHeader, Time};

use super::{Options, Progress, SourceSummary};
use crate::{Detector, Grouper, RefusedRange};

/// How many frames are decoded before the first is applied.
const LOOK_AHEAD: usize = 256;

/// How far an idle live source's time stays behind the clock. The kernel stamps a frame some
/// time before it hands it over, and such a frame must not be late.
const LIVE_LAG: Time = SECOND / 4;

/// One source of the reference, with the few packets that it has read ahead.
pub(super) struct Tap {
    rank: u16,
    /// `None` once it has ended.
    frames: Option<Box<dyn Frames>>,
    source: Source,
    live: bool,
    /// Frames before this are late.
    clock_time: Time,
    /// From the receipt: how far ingress moved this source's time.
    promised: Time,
    /// From the receipt: the ranges not yet passed, latest first.
    listed: Vec<RefusedRange>,
    grouper: Grouper,
    /// Every detector that may meet a packet.
    detectors: Vec<Arc<Detector>>,
    ahead: Vec<Ahead>,
    taken: usize,
    payloads: Vec<u8>,
    summary: SourceSummary,
}

/// A packet that has outlived its frame.
struct Ahead {
    /// Without its bytes.
    packet: Packet<'static>,
    /// Where the raw TCP header is, and then the payload. Of a header alone, they may be nowhere.
    start: usize,
    len: usize,
    header_len: u8,
    /// Whether they are in the tap's `payloads`, or still in its reader's buffer.
    is_copied: bool,
}

impl Tap {
    pub fn new(rank: u16, (name, frames): (String, Box<dyn Frames>), options: &Options) -> Self {
        let mut receipts = options.receipt.iter().flat_map(|receipt| &receipt.sources);
        let receipt = receipts.find(|source| source.name == name).cloned().unwrap_or_default();
        let mut listed = receipt.refusals;
        listed.sort_by_key(|range| Reverse(range.first));
        Self {
            rank,
            frames: Some(frames),
            source: Source::new(options.zones),
            live: options.live.contains(&name),
            clock_time: 0,
            promised: receipt.promised_ns,
            listed,
            grouper: Grouper::new(receipt.group_key.unwrap_or(0)),
            detectors: options.schedule.iter().map(|(_, detector)| detector.clone()).collect(),
            ahead: Vec::new(),
            taken: 0,
            payloads: Vec::new(),
            summary: SourceSummary { name, ..SourceSummary::default() },
        }
    }

    /// The time of the last accepted frame.
    pub fn latest(&self) -> Option<Time> {
        self.source.latest()
    }

    pub fn promised(&self) -> Time {
        self.promised
    }

    /// The time of the next packet that it has read.
    pub fn next_time(&self) -> Option<Time> {
        self.ahead.get(self.taken).map(|ahead| ahead.packet.stamp.time)
    }

    /// The least time and rank that a packet can have which it has yet to read. `None` at its end.
    pub fn unread(&self) -> Option<(Time, u16)> {
        self.frames.is_some().then(|| (self.latest().unwrap_or(0).max(self.clock_time), self.rank))
    }

    /// Adds the packets up to and including a time and rank.
    pub fn take<'a>(
        &'a mut self,
        last: (Time, u16),
        burst: &mut Burst,
        bodies: &mut Vec<Body<'a>>,
    ) {
        let ahead = &self.ahead[self.taken..];
        let count = ahead.partition_point(|ahead| (ahead.packet.stamp.time, self.rank) <= last);
        self.taken += count;
        let bytes =
            [self.frames.as_ref().map_or(&[][..], |frames| frames.buffer()), &self.payloads];
        for &Ahead { ref packet, start, len, header_len, is_copied } in &ahead[..count] {
            burst.push(packet, (!packet.is_header_only).then_some(bodies.len() as u32));
            if !packet.is_header_only {
                let (raw, payload) =
                    bytes[usize::from(is_copied)][start..][..len].split_at(header_len.into());
                let tcp_header =
                    if raw.is_empty() { packet.tcp_header } else { TcpHeader::Raw(raw) };
                bodies.push(Body { tcp_header, payload, ..Body::of(packet) });
            }
        }
    }

    /// Replaces the packets taken with the next few. Says whether the source went idle.
    pub fn read_ahead(&mut self, progress: &mut Progress) -> bool {
        self.ahead.clear();
        self.payloads.clear();
        self.taken = 0;
        let Some(mut frames) = self.frames.take() else { return false };
        let (buffer, frames_before) = (addresses(frames.buffer()), progress.frames);
        frames.lend(LOOK_AHEAD, &mut |burst| {
            burst.iter().for_each(|frame| self.take_frame(frame, &buffer, progress));
            burst.len()
        });
        // Reading on could move the buffer.
        if progress.frames > frames_before {
            self.frames = Some(frames);
            return false;
        }
        // Read before waiting: a pause after the wait says nothing about the tap.
        let asked_at = self.live.then(crate::wall_clock);
        let offered = offer(
            &mut *frames,
            LOOK_AHEAD,
            #[inline(always)]
            |frame| {
                self.take_frame(frame, &(0..0), progress);
                None::<()>
            },
        );
        self.frames = Some(frames);
        match offered {
            Ok(Offered::Stopped(()) | Offered::Enough) => {}
            Ok(Offered::Idle) => {
                let passed = asked_at.unwrap_or(0).saturating_sub(LIVE_LAG);
                self.clock_time = self.clock_time.max(passed);
                return true;
            }
            end => {
                self.summary.error = end.err();
                self.end();
            }
        }
        false
    }

    /// Bytes at the addresses of `buffer` stay there until their packet has been taken.
    #[inline(always)]
    fn take_frame(&mut self, frame: &Frame, buffer: &Range<usize>, progress: &mut Progress) {
        progress.frames += 1;
        progress.captured_bytes += frame.data.len() as u64;
        self.summary.frames += 1;
        if let Some(reason) = self.listed_refusal(frame) {
            return self.refuse(*frame, reason, true);
        }
        let time = match self.source.admit(frame, self.clock_time) {
            Ok(time) => time,
            Err(reason) => return self.refuse(*frame, reason, false),
        };
        let (stamp, packet) = self.source.accept(frame, time);
        let Some(packet) = packet else { return };
        let mut is_read = packet.fragment.is_some();
        for detector in &self.detectors {
            is_read |= detector.config.readers().may_read(&packet);
        }
        let stamp = Stamp { source: self.rank, ..stamp };
        let (raw, tcp_header) = match packet.tcp_header {
            TcpHeader::Raw(raw) => (raw, TcpHeader::default()),
            _ => (&[][..], packet.decoded_tcp_header()),
        };
        // Copying payloads would add a twentieth to the cost of a packet.
        let payload = addresses(packet.payload);
        let first = payload.start.wrapping_sub(raw.len());
        let is_whole = raw.is_empty() | (addresses(raw).start == first);
        let is_copied = !(is_whole & buffer.contains(&first) & (payload.end <= buffer.end));
        let mut start = first.wrapping_sub(buffer.start);
        if is_copied {
            start = self.payloads.len();
            if is_read {
                self.payloads.extend_from_slice(raw);
                self.payloads.extend_from_slice(packet.payload);
            }
        }
        let (len, header_len) = (raw.len() + packet.payload.len(), raw.len() as u8);
        let packet = Packet { stamp, is_header_only: !is_read, tcp_header, payload: &[], ..packet };
        self.ahead.push(Ahead { packet, start, len, header_len, is_copied });
    }

    #[inline]
    fn listed_refusal(&mut self, frame: &Frame) -> Option<Refusal> {
        let number = self.summary.frames;
        while self.listed.pop_if(|range| range.last < number).is_some() {}
        self.listed
            .last()
            .filter(|range| range.first <= number)
            .and_then(|range| self.is_among(range, *frame).then_some(range.reason))
    }

    #[inline(never)]
    fn is_among(&self, range: &RefusedRange, frame: Frame) -> bool {
        let group = || self.grouper.group(self.source.peek_pair(&frame));
        range.share.is_none_or(|share| share.groups.has(group()))
    }

    #[cold]
    fn refuse(&mut self, frame: Frame, reason: Refusal, listed: bool) {
        self.summary.ip_frames += u64::from(frame.has_ip());
        self.summary.count_refusal(reason, listed);
    }

    pub fn end(&mut self) {
        if let Some(mut frames) = self.frames.take() {
            self.summary.kernel_drops = frames.kernel_drops();
        }
    }

    pub fn summary(mut self) -> SourceSummary {
        self.summary.ip_frames += self.source.counts().ip_frames;
        self.summary.undecoded = self.source.counts().undecoded().collect();
        self.summary
    }
}

#[inline(always)]
fn addresses(bytes: &[u8]) -> Range<usize> {
    bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len()
}
