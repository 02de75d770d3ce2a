//! Some members of a set, each with the time at which it was last seen.
//!
//! The block has a tag for each place, and then the places. A place has a time, and a member that is
//! padded with zeros to the stride. A member that is seen again moves to the back. That leaves a hole,
//! whose tag is 0, and which is never the oldest place.

use std::num::NonZero;

use seine_model::{Time, folded_multiply};

use super::{Block, Header, Ring};
use crate::table::Window;
use crate::wire::{Decoder, StateError, copy, lanes_with, load, starts_with, store};

const LANES: usize = 16;
const TIME_BYTES: usize = size_of::<Time>();
const LEAST_ROOM: usize = 4;
/// A block with more would soon be full of holes again.
const MOST_MEMBERS: usize = 208;

#[repr(C)]
pub struct Members {
    oldest: Time,
    count: u8,
    stride: u8,
    ring: Ring,
}

// SAFETY: nothing changes the stride or the ring's room.
unsafe impl Header for Members {
    const KIND: u64 = 4;

    #[inline(always)]
    fn tail_bytes(&self) -> usize {
        self.at(self.ring.room.into())
    }
}

impl Members {
    /// Where a place starts.
    #[inline(always)]
    fn at(&self, place: usize) -> usize {
        usize::from(self.ring.room).next_multiple_of(LANES) + place * self.place_bytes()
    }

    #[inline(always)]
    fn place_bytes(&self) -> usize {
        TIME_BYTES + usize::from(self.stride)
    }
}

/// A member's encoding, with a few bits of its hash.
#[derive(Clone, Copy)]
pub struct Tagged<'a> {
    pub bytes: &'a [u8],
    tag: NonZero<u8>,
}

impl<'a> Tagged<'a> {
    /// Attackers choose the members, so the seed is secret. Tags are saved, so this must not change.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], seed: u64) -> Self {
        let mix = |hash, word| folded_multiply(hash ^ word, 0x9e37_79b9_7f4a_7c15);
        let last = match (bytes.last_chunk(), bytes.first_chunk(), bytes.last_chunk()) {
            (Some(last), ..) => u64::from_le_bytes(*last),
            (_, Some(first), Some(last)) => {
                u64::from(u32::from_le_bytes(*first)) << 32 | u64::from(u32::from_le_bytes(*last))
            }
            _ => bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        let words = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let hash = mix(words.fold(seed, mix), last);
        Self { bytes, tag: NonZero::new((hash >> 32) as u8).unwrap_or(NonZero::<u8>::MIN) }
    }
}

impl Block<Members> {
    /// For a first few that are no longer than this.
    #[inline]
    pub fn for_members(stride: usize) -> Option<Self> {
        Some(Self::empty(LEAST_ROOM as u8, stride.try_into().ok()?))
    }

    #[inline(always)]
    fn empty(room: u8, stride: u8) -> Self {
        Self::with(Members { oldest: 0, count: 0, stride, ring: Ring { start: 0, len: 0, room } })
    }

    #[inline(always)]
    pub fn count(&self) -> u64 {
        self.header().count.into()
    }

    #[inline(always)]
    pub fn oldest(&self) -> Time {
        self.header().oldest
    }

    #[inline(always)]
    fn get(&self, place: usize) -> (Time, &[u8]) {
        let header = self.header();
        let (time, member) =
            self.tail()[header.at(place)..][..header.place_bytes()].split_at(TIME_BYTES);
        (Time::from_le_bytes(load(time)), member)
    }

    /// Those that are no holes, oldest first.
    #[inline(always)]
    fn places(&self) -> impl DoubleEndedIterator<Item = usize> {
        let [first, second] = self.header().ring.halves();
        first.chain(second).filter(|&place| self.tail()[place] != 0)
    }

    /// Oldest first. Zeros may follow each.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (Time, &[u8])> {
        self.places().map(|place| self.get(place))
    }

    /// No member's encoding starts with another's, so the padding need not be compared.
    #[inline(always)]
    fn find(&self, member: Tagged) -> Option<usize> {
        let tags = self.tail()[..self.header().at(0)].as_chunks().0;
        for (first, tags) in (0..).step_by(LANES).zip(tags) {
            let mut lanes = lanes_with(tags, member.tag.get());
            while lanes != 0 {
                let place = first + lanes.trailing_zeros() as usize;
                if starts_with(self.get(place).1, member.bytes) {
                    return Some(place);
                }
                lanes &= lanes - 1;
            }
        }
        None
    }

    pub fn contains(&self, member: Tagged) -> bool {
        self.find(member).is_some()
    }

    pub fn remove(&mut self, member: Tagged) {
        self.find(member).into_iter().for_each(|place| self.take(place));
    }

    /// Keeps the newest `keep`. Returns false if it must have [grown](Self::grown) first.
    #[inline(always)]
    pub fn add(&mut self, member: Tagged, now: Time, keep: u64) -> bool {
        if let Some(place) = self.find(member) {
            let (header, tail) = self.parts();
            if place == header.ring.place(header.ring.len - 1) {
                store(&mut tail[header.at(place)..], now.to_le_bytes());
                header.oldest = if header.ring.len == 1 { now } else { header.oldest };
                return true;
            }
            self.take(place);
        }
        while self.count() >= keep {
            self.take(self.header().ring.start.into());
        }
        self.push(member.tag.get(), (now, member.bytes))
    }

    #[inline(always)]
    fn push(&mut self, tag: u8, (time, member): (Time, &[u8])) -> bool {
        let (header, tail) = self.parts();
        let fits = header.ring.len < header.ring.room && member.len() <= header.stride.into();
        if fits {
            let place = header.ring.place(header.ring.len);
            tail[place] = tag;
            let place = &mut tail[header.at(place)..][..header.place_bytes()];
            store(place, time.to_le_bytes());
            let (own, padding) = place[TIME_BYTES..].split_at_mut(member.len());
            copy(own, member);
            if !padding.is_empty() {
                padding.fill(0);
            }
            header.oldest = if header.ring.len == 0 { time } else { header.oldest };
            (header.count, header.ring.len) = (header.count + 1, header.ring.len + 1);
        }
        fits
    }

    #[inline(always)]
    fn take(&mut self, place: usize) {
        let (header, tail) = self.parts();
        (tail[place], header.count) = (0, header.count - 1);
        if place == usize::from(header.ring.start) {
            while header.ring.len > 0 && tail[usize::from(header.ring.start)] == 0 {
                header.ring.drop_oldest();
            }
            header.oldest = Time::from_le_bytes(load(&tail[header.at(header.ring.start.into())..]));
        }
    }

    /// Returns whether any is left.
    pub(in crate::table) fn trim(&mut self, window: Window) -> bool {
        while self.count() > 0 && !window.holds(self.oldest()) {
            self.take(self.header().ring.start.into());
        }
        self.count() > 0
    }

    /// The same members with no holes, and with room for one of this length. `None` if no block can be so.
    pub fn grown(&self, len: usize, keep: u64) -> Option<Self> {
        let Members { count, stride, ring, .. } = *self.header();
        let room = match usize::from(count) {
            MOST_MEMBERS.. => return None,
            _ if ring.len < ring.room => ring.room.into(),
            count if count < ring.len.into() => count + count / 2 + 2,
            count @ ..=LEAST_ROOM => (4 * count).min(keep as usize).max(count + 1),
            count => (2 * count).min(keep as usize).max(count + 1),
        };
        // Names differ in length, and the next may be longer still.
        let longer =
            (len > stride.into()).then(|| len.next_multiple_of(4).min(u8::MAX.into()).max(len));
        let stride = longer.map_or(Ok(stride), u8::try_from).ok()?;
        let mut grown = Self::empty(room.min(u8::MAX.into()) as u8, stride);
        if (ring.start, ring.len, longer) == (0, count, None) {
            grown.fill(
                &self.tail()[..count.into()],
                &self.tail()[self.header().at(0)..self.header().at(count.into())],
            );
        } else {
            self.places().for_each(|place| _ = grown.push(self.tail()[place], self.get(place)));
        }
        Some(grown)
    }

    /// It must be empty.
    #[inline(always)]
    fn fill(&mut self, tags: &[u8], places: &[u8]) {
        let (header, tail) = self.parts();
        tail[..tags.len()].copy_from_slice(tags);
        tail[header.at(0)..][..places.len()].copy_from_slice(places);
        (header.count, header.ring.len) = (tags.len() as u8, tags.len() as u8);
        header.oldest = Time::from_le_bytes(load(&tail[header.at(0)..]));
    }

    /// Its count and its stride, and then its tags and its places, with no holes.
    pub fn save(&self, out: &mut Vec<u8>) {
        let (header, tail) = (self.header(), self.tail());
        out.extend([header.count, header.stride]);
        if header.count == header.ring.len {
            let halves = header.ring.halves();
            let places = halves.clone().map(|half| header.at(half.start)..header.at(half.end));
            let parts = halves.into_iter().chain(places).filter(|part| !part.is_empty());
            parts.for_each(|part| out.extend_from_slice(&tail[part]));
        } else {
            out.extend(self.places().map(|place| tail[place]));
            self.places()
                .for_each(|it| out.extend_from_slice(&tail[header.at(it)..header.at(it + 1)]));
        }
    }

    pub fn load(saved: &mut Decoder) -> Result<Self, StateError> {
        let [count, stride] = saved.array()?;
        let tags = saved.take(count.into())?;
        let places = saved.take(tags.len() * (TIME_BYTES + usize::from(stride)))?;
        (count > 0 && !tags.contains(&0)).then_some(()).ok_or(StateError::Malformed)?;
        let mut block = Self::empty(count.saturating_add(count / 4).max(LEAST_ROOM as u8), stride);
        block.fill(tags, places);
        Ok(block)
    }
}
