//! Packets that are planned but not yet due, filed by slice of time.

use std::collections::VecDeque;
use std::mem;

use seine_model::{Addr, SECOND, Time};

use crate::Spec;

pub const MAX_TAPS: u16 = 1 << TAP_BITS;
/// The tap of a direction that no tap sees.
pub const NO_TAP: u16 = u16::MAX;

/// A sort key is a shot's time within its slice, then its tap, then its place in its page.
const TIME_BITS: u32 = 27;
const TAP_BITS: u32 = 10;
const PLACE_BITS: u32 = 27;

/// Most packets are planned at most this many slices ahead, in pages that stay in the cache.
const NEAR_SLICES: u64 = 4;

/// Whose packets are kept.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    Nothing,
    One(u16),
    All,
}

impl Sight {
    #[inline]
    pub fn sees(self, tap: u16) -> bool {
        match self {
            Self::Nothing => false,
            Self::One(only) => tap == only,
            Self::All => tap != NO_TAP,
        }
    }
}

/// A packet, described in one cache line. Its payload is its text and then its body.
#[derive(Clone, Copy, Default)]
pub struct Shot {
    pub src: Addr,
    pub dst: Addr,
    pub src_port: u16,
    pub dst_port: u16,
    /// In a fragment: the datagram's id.
    pub seq: u32,
    /// In a fragment: the offset in bytes, plus 1 if more follow.
    pub ack: u32,
    /// Where the body lies in the corpus, or `corpus::OPAQUE`.
    pub body_at: u32,
    pub len: u16,
    pub tap: u16,
    pub proto: u8,
    /// TCP's flags, ICMP's type, or [`FRAGMENT`] on UDP.
    pub flags: u8,
    /// These three are set by the calendar.
    pub text_len: u16,
    pub text_at: u32,
    pub slice_ns: u32,
}

pub const FRAGMENT: u8 = 1;

#[derive(Default)]
struct Page {
    shots: Vec<Shot>,
    text: Vec<u8>,
}

/// Times count from the trace's start.
pub struct Calendar {
    sight: Sight,
    end: Time,
    slice_bits: u32,
    /// The slice that is being planned.
    slice: u64,
    near: [Page; NEAR_SLICES as usize],
    /// From `slice` on. No script plans more than a minute ahead, which bounds it.
    far: VecDeque<Page>,
}

/// The packets of one slice, in order.
#[derive(Default)]
pub struct Due {
    start: Time,
    page: Page,
    keys: Vec<u64>,
    taken: usize,
}

impl Calendar {
    pub fn new(spec: &Spec, sight: Sight) -> Self {
        // About a thousand packets of each tap, but between 1 ms and 134 ms.
        let slice_ns = SECOND * 1024 * u64::from(spec.taps) / spec.rate.max(1);
        Self {
            sight,
            end: spec.duration(),
            slice_bits: slice_ns.max(1).ilog2().clamp(20, TIME_BITS),
            slice: 0,
            near: Default::default(),
            far: VecDeque::new(),
        }
    }

    /// The slice that is being planned, unless the trace is over.
    pub fn planning(&self) -> Option<std::ops::Range<Time>> {
        let start = self.slice << self.slice_bits;
        (start < self.end).then(|| start..start + (1 << self.slice_bits))
    }

    /// `time` must not be before the slice that is being planned.
    #[inline]
    pub fn add(&mut self, time: Time, mut shot: Shot, text: &[u8]) {
        if !self.sight.sees(shot.tap) || time >= self.end {
            return;
        }
        shot.slice_ns = (time & ((1 << self.slice_bits) - 1)) as u32;
        let page = self.page(time >> self.slice_bits);
        if !text.is_empty() {
            (shot.text_at, shot.text_len) = (page.text.len() as u32, text.len() as u16);
            page.text.extend_from_slice(text);
        }
        page.shots.push(shot);
    }

    #[inline]
    fn page(&mut self, slice: u64) -> &mut Page {
        let ahead = slice - self.slice;
        if ahead < NEAR_SLICES {
            return &mut self.near[(slice % NEAR_SLICES) as usize];
        }
        if self.far.len() <= ahead as usize {
            self.far.resize_with(ahead as usize + 1, Page::default);
        }
        &mut self.far[ahead as usize]
    }

    /// Closes the slice that was being planned and puts its packets in `due`.
    pub fn turn(&mut self, due: &mut Due) {
        let Due { start, page, keys, taken } = due;
        page.shots.clear();
        page.text.clear();
        mem::swap(page, &mut self.near[(self.slice % NEAR_SLICES) as usize]);
        if let Some(far) = self.far.pop_front() {
            let shift = page.text.len() as u32;
            page.text.extend_from_slice(&far.text);
            page.shots.extend(
                far.shots.iter().map(|shot| Shot { text_at: shot.text_at + shift, ..*shot }),
            );
        }
        keys.clear();
        keys.extend(page.shots.iter().zip(0..).map(|(shot, place)| {
            (u64::from(shot.slice_ns) << TAP_BITS | u64::from(shot.tap)) << PLACE_BITS | place
        }));
        keys.sort_unstable();
        (*start, *taken) = (self.slice << self.slice_bits, 0);
        self.slice += 1;
    }
}

impl Due {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.taken == self.keys.len()
    }

    /// The next packet's time, description and text. There must be one.
    #[inline]
    pub fn take(&mut self) -> (Time, &Shot, &[u8]) {
        let shot = &self.page.shots[(self.keys[self.taken] & ((1 << PLACE_BITS) - 1)) as usize];
        self.taken += 1;
        let text = &self.page.text[shot.text_at as usize..][..shot.text_len.into()];
        (self.start + Time::from(shot.slice_ns), shot, text)
    }
}
