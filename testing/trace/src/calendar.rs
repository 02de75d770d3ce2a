//! Packets that are planned but not yet due, filed by slice of time.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use seine_model::{SECOND, Time};

use crate::wire::{Heads, Shot, Stored};
use crate::{Encap, Spec};

pub const MAX_TAPS: u16 = 1 << TAP_BITS;
/// The tap of a direction that no tap sees.
pub const NO_TAP: u16 = u16::MAX;

/// A sort key is a packet's time within its slice, then its tap, then its place in its page.
pub const TIME_BITS: u32 = 27;
const TAP_BITS: u32 = 10;
const PLACE_BITS: u32 = 27;

/// Most packets are planned at most this many slices ahead, in pages that stay in the cache.
const NEAR_SLICES: u64 = 2;
const FAR_SLICES: u64 = 1 << 20;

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

#[derive(Default)]
struct Page {
    keys: Vec<u64>,
    packets: Vec<Stored>,
    heads: Heads,
}

/// Packets at a steady pace that differ only in their TCP numbers.
pub struct Run {
    pub first: Time,
    pub stride_ns: Time,
    pub count: u32,
    /// What each adds to the sequence and acknowledgement numbers of the one before.
    pub steps: [u32; 2],
}

/// Packets that are far off, in less memory than a page takes.
#[derive(Default)]
struct Notes {
    /// Each with its time and its text's length.
    shots: Vec<(Shot, Time, usize)>,
    texts: Vec<u8>,
}

/// Times count from the trace's start.
pub struct Calendar {
    encap: Encap,
    sight: Sight,
    end: Time,
    slice_bits: u32,
    /// The slice that is being planned.
    slice: u64,
    near: [Page; NEAR_SLICES as usize],
    /// From `slice` on. No script plans beyond the [horizon](Self::horizon), which bounds it.
    far: VecDeque<Notes>,
}

/// The packets of one slice, in order.
#[derive(Default)]
pub struct Due {
    start: Time,
    page: Page,
    taken: usize,
    spare_keys: Vec<u64>,
}

impl Calendar {
    pub fn new(spec: &Spec, sight: Sight) -> Self {
        // About a thousand packets of each tap, but between 1 ms and 134 ms.
        let slice_ns = SECOND * 1024 * u64::from(spec.taps) / spec.rate.max(1);
        Self {
            encap: if spec.carrier && spec.encap == Encap::None {
                Encap::Mixed
            } else {
                spec.encap
            },
            sight,
            end: spec.duration(),
            slice_bits: slice_ns.max(1).ilog2().clamp(2 * DIGIT_BITS, TIME_BITS),
            slice: 0,
            near: Default::default(),
            far: VecDeque::new(),
        }
    }

    /// The slice that is being planned, unless the trace is over.
    pub fn planning(&self) -> Option<Range<Time>> {
        let start = self.slice << self.slice_bits;
        (start < self.end).then(|| start..start + (1 << self.slice_bits))
    }

    /// How far ahead a script may plan: at least 18 minutes.
    pub fn horizon(&self) -> Time {
        FAR_SLICES << self.slice_bits
    }

    /// `time` must not be before the slice that is being planned.
    #[inline(always)]
    pub fn add(&mut self, time: Time, shot: Shot, text: &[u8]) {
        if self.sight.sees(shot.tap) {
            self.add_seen(time, shot, text);
        }
    }

    /// Writes one head for each slice that the run touches, not for each packet.
    #[inline(always)]
    pub fn add_run(&mut self, run: Run, mut shot: Shot, text: &[u8]) {
        if !self.sight.sees(shot.tap) {
            return;
        }
        let (mut time, mut left) = (run.first, run.count);
        let advance = |time: &mut Time, shot: &mut Shot| {
            *time += run.stride_ns;
            shot.seq = shot.seq.wrapping_add(run.steps[0]);
            shot.ack = shot.ack.wrapping_add(run.steps[1]);
        };
        while left > 0 {
            let until = self.end.min(((time >> self.slice_bits) + 1) << self.slice_bits);
            let written = self.add_seen(time, shot, text);
            left -= 1;
            advance(&mut time, &mut shot);
            let Some(packet) = written else { continue };
            while left > 0 && time < until {
                self.file(time, shot.tap, packet.renumbered([shot.seq, shot.ack]));
                left -= 1;
                advance(&mut time, &mut shot);
            }
        }
    }

    /// Gives the packet if it was near enough to be written at once.
    #[inline(always)]
    fn add_seen(&mut self, time: Time, shot: Shot, text: &[u8]) -> Option<Stored> {
        let slice = time >> self.slice_bits;
        if time >= self.end {
            return None;
        }
        if slice - self.slice >= NEAR_SLICES {
            self.note((slice - self.slice) as usize, time, shot, text);
            return None;
        }
        let page = &mut self.near[(slice % NEAR_SLICES) as usize];
        let packet = page.heads.write(self.encap, time, &shot, text);
        self.file(time, shot.tap, packet);
        Some(packet)
    }

    #[inline(always)]
    fn file(&mut self, time: Time, tap: u16, packet: Stored) {
        let page = &mut self.near[((time >> self.slice_bits) % NEAR_SLICES) as usize];
        let order = (time & ((1 << self.slice_bits) - 1)) << TAP_BITS | u64::from(tap);
        page.keys.push(order << PLACE_BITS | page.packets.len() as u64);
        page.packets.push(packet);
    }

    fn note(&mut self, ahead: usize, time: Time, shot: Shot, text: &[u8]) {
        if self.far.len() <= ahead {
            self.far.resize_with(ahead + 1, Notes::default);
        }
        let notes = &mut self.far[ahead];
        notes.shots.push((shot, time, text.len()));
        notes.texts.extend_from_slice(text);
    }

    /// Closes the slice that was being planned and puts its packets in `due`.
    pub fn turn(&mut self, due: &mut Due) {
        let notes = self.far.pop_front().unwrap_or_default();
        let mut texts = &notes.texts[..];
        for (shot, time, text_len) in &notes.shots {
            let text;
            (text, texts) = texts.split_at(*text_len);
            self.add_seen(*time, *shot, text);
        }
        let page = &mut due.page;
        page.keys.clear();
        page.packets.clear();
        page.heads.clear();
        mem::swap(page, &mut self.near[(self.slice % NEAR_SLICES) as usize]);
        sort(&mut page.keys, &mut due.spare_keys, self.slice_bits + TAP_BITS + PLACE_BITS);
        (due.start, due.taken) = (self.slice << self.slice_bits, 0);
        self.slice += 1;
    }
}

impl Due {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.taken == self.page.keys.len()
    }

    /// The next packets and their times.
    #[inline]
    pub fn packets(&self) -> impl Iterator<Item = (Time, Stored, &Heads)> {
        self.page.keys[self.taken..].iter().map(|key| {
            let packet = self.page.packets[(key & ((1 << PLACE_BITS) - 1)) as usize];
            (self.start + (key >> (TAP_BITS + PLACE_BITS)), packet, &self.page.heads)
        })
    }

    #[inline]
    pub fn pass(&mut self, packets: usize) {
        self.taken += packets;
    }
}

const DIGIT_BITS: u32 = 10;

/// Sorts keys that are spread evenly over `key_bits`: by their two leading digits, which leaves
/// almost nothing for the last, general pass.
fn sort(keys: &mut Vec<u64>, spare: &mut Vec<u64>, key_bits: u32) {
    const DIGITS: usize = 1 << DIGIT_BITS;
    if keys.len() < DIGITS / 4 {
        return keys.sort_unstable();
    }
    spare.resize(keys.len(), 0);
    let digit = |key: u64, pass: usize| {
        (key >> (key_bits - (2 - pass as u32) * DIGIT_BITS)) as usize % DIGITS
    };
    let mut counts = [[0_u32; DIGITS]; 2];
    for &key in keys.iter() {
        counts[0][digit(key, 0)] += 1;
        counts[1][digit(key, 1)] += 1;
    }
    for (pass, places) in counts.iter_mut().enumerate() {
        places.iter_mut().fold(0, |sum, place| sum + mem::replace(place, sum));
        let sorted = &mut spare[..];
        for &key in keys.iter() {
            let place = &mut places[digit(key, pass)];
            sorted[*place as usize] = key;
            *place += 1;
        }
        mem::swap(keys, spare);
    }
    let keys = &mut keys[..];
    for sorted in 1..keys.len() {
        let mut at = sorted;
        while at > 0 && keys[at - 1] > keys[at] {
            keys.swap(at - 1, at);
            at -= 1;
        }
    }
}
