//! Some dozens of rows in one allocation, each field as narrow as these rows allow.
//!
//! The rows' bodies come first, and then their tags, which a look-up scans. A body is a word and then
//! the extras. From its low end, the word has their length, the types and the time.

use std::ops::Range;

use seine_model::prefetch;
use serde::{Deserialize, Serialize};

use crate::row_type::{Extras, low_bytes};

pub type Tag = [u8; 2];
/// A bit for each.
pub type Types = u32;

/// A page grows in steps of this many bytes, as the allocator would round it anyway.
const STEP_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub struct Row {
    pub tag: Tag,
    /// With none, it holds nothing any more.
    pub types: Types,
    pub time: u64,
    pub extras: Extras,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Page {
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    /// What the rows' times and lengths count from.
    epoch: u64,
    shortest: u8,
    rows: u16,
    len_bits: u8,
    type_bits: u8,
    word_bytes: u8,
}

impl Page {
    /// Far more than a page's share. It keeps a count within its field, also when two pages are joined.
    pub const MOST_ROWS: usize = 1 << 14;

    pub fn of(rows: &[Row]) -> Self {
        let (times, lens) = (rows.iter().map(|it| it.time), rows.iter().map(|it| it.extras.len));
        let Some((epoch, shortest)) = times.clone().min().zip(lens.clone().min()) else {
            return Self::default();
        };
        let len_bits = bits_for(lens.clone().map(|len| (len - shortest).into()));
        let type_bits = bits_for(rows.iter().map(|it| it.types.into()));
        // One more leaves room for the rows to come.
        let time_bits = bits_for(times.map(|time| time - epoch)) + 1;
        let word_bytes = (len_bits + type_bits + time_bits).div_ceil(8);
        let size: usize = lens.map(|len| usize::from(len + word_bytes) + size_of::<Tag>()).sum();
        let mut page = Self {
            bytes: Vec::with_capacity(size.next_multiple_of(STEP_BYTES)),
            epoch,
            shortest,
            rows: rows.len() as u16,
            len_bits,
            type_bits,
            word_bytes,
        };
        for row in rows {
            let (body, len) = page.body(row).expect("the fields were made wide enough");
            page.bytes.extend_from_slice(&body[..len]);
        }
        page.bytes.extend(rows.iter().flat_map(|row| row.tag));
        page
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.into()
    }

    pub fn heap_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    /// Whether this code could have written it.
    pub fn is_sound(&self) -> bool {
        let has_fields = self.len_bits <= 4
            && u32::from(self.type_bits) <= Types::BITS
            && self.shortest.max(self.word_bytes) <= Extras::MOST;
        let step = |at: usize, _| {
            let len = self.extra_bytes(*self.bytes.get(at)?);
            (len <= Extras::MOST).then(|| at + usize::from(self.word_bytes + len))
        };
        let end = has_fields.then(|| (0..self.rows).try_fold(0, step)).flatten();
        end.is_some_and(|end| end + self.len() * size_of::<Tag>() == self.bytes.len())
    }

    #[inline]
    fn tags_at(&self) -> usize {
        self.bytes.len() - self.len() * size_of::<Tag>()
    }

    #[inline]
    fn tags(&self) -> &[Tag] {
        self.bytes[self.tags_at()..].as_chunks().0
    }

    #[inline]
    pub fn prefetch(&self) {
        self.bytes[self.tags_at()..].iter().step_by(64).for_each(|byte| prefetch(byte));
    }

    #[inline(always)]
    fn extra_bytes(&self, first_of_body: u8) -> u8 {
        self.shortest + (first_of_body & !(u8::MAX << self.len_bits))
    }

    #[inline(always)]
    fn body_bytes(&self, at: usize) -> usize {
        usize::from(self.word_bytes) + usize::from(self.extra_bytes(self.bytes[at]))
    }

    /// Each with its place.
    pub fn rows(&self) -> impl Iterator<Item = (usize, Row)> {
        self.tags().iter().scan(0, |next, &tag| {
            let at = std::mem::replace(next, *next + self.body_bytes(*next));
            Some((at, self.row(at, tag)))
        })
    }

    /// Adds the rows of one tag to `found`, each with its place.
    #[inline]
    pub fn find(&self, tag: Tag, found: &mut Vec<(usize, Row)>) {
        let (tags, mut passed, mut at) = (self.tags(), 0, 0);
        for nth in places_of(tag, tags) {
            match self.len_bits {
                0 => at = nth * usize::from(self.word_bytes + self.shortest),
                _ => (passed..nth).for_each(|_| at += self.body_bytes(at)),
            }
            found.push((at, self.row(at, tag)));
            passed = nth;
        }
    }

    #[inline(always)]
    fn row(&self, at: usize, tag: Tag) -> Row {
        let ((types, time), len) = (self.types_and_time(at), self.extra_bytes(self.bytes[at]));
        let extras = Extras { bytes: self.read(at + usize::from(self.word_bytes), len), len };
        Row { tag, types, time, extras }
    }

    #[inline(always)]
    fn types_and_time(&self, at: usize) -> (Types, u64) {
        let (word, type_bits) = (self.read(at, self.word_bytes), self.type_bits % 64);
        let (both, since) = match u64::try_from(word) {
            Ok(word) => (word >> (self.len_bits % 8), word >> (self.len_bits % 8) >> type_bits),
            _ => (
                (word >> (self.len_bits % 8)) as u64,
                (word >> (self.len_bits % 8) >> type_bits) as u64,
            ),
        };
        ((both & !(u64::MAX << type_bits)) as Types, self.epoch.saturating_add(since))
    }

    #[inline(always)]
    fn read(&self, at: usize, len: u8) -> u128 {
        match self.bytes[at..].first_chunk() {
            Some(&wide) => low_bytes(u128::from_le_bytes(wide), len),
            None => number_of(&self.bytes[at..][..len.into()]),
        }
    }

    /// `living` says which of a row's types stay, given its time. Rows with none are dropped.
    #[inline]
    pub fn retain(&mut self, mut living: impl FnMut(Types, u64) -> Types) {
        let (mut at, mut dropped) = (0, Vec::<[Range<usize>; 2]>::new());
        for tag_at in (self.tags_at()..self.bytes.len()).step_by(size_of::<Tag>()) {
            let ((types, time), end) = (self.types_and_time(at), at + self.body_bytes(at));
            let tag_end = tag_at + size_of::<Tag>();
            match (living(types, time), dropped.last_mut()) {
                (0, Some([body, tag])) if body.end == at => (body.end, tag.end) = (end, tag_end),
                (0, _) => dropped.push([at..end, tag_at..tag_end]),
                (left, _) if left == types => {}
                (types, _) => self.replace(at, Row { types, ..self.row(at, Tag::default()) }),
            }
            at = end;
        }
        for [_, tags] in dropped.iter().rev().cloned() {
            self.rows -= (self.bytes.drain(tags).len() / size_of::<Tag>()) as u16;
        }
        dropped.into_iter().rev().for_each(|[bodies, _]| _ = self.bytes.drain(bodies));
        let fitting = self.bytes.len().next_multiple_of(STEP_BYTES);
        if self.bytes.capacity() > fitting + fitting / 4 {
            // An allocator that is asked to shrink a block may well keep it.
            self.bytes = self.bytes.clone();
        }
    }

    /// With its length. `None` if some field is too narrow.
    #[inline]
    fn body(&self, row: &Row) -> Option<([u8; 32], usize)> {
        let len =
            row.extras.len.checked_sub(self.shortest).filter(|it| it >> self.len_bits == 0)?;
        let types = Some(u128::from(row.types)).filter(|it| it >> self.type_bits == 0)?;
        let time = u128::from(row.time.checked_sub(self.epoch)?);
        let word = (time << self.type_bits | types) << self.len_bits | u128::from(len);
        let mut body = [0; 32];
        body[..16].copy_from_slice(&word.to_le_bytes());
        body[self.word_bytes.into()..][..16].copy_from_slice(&row.extras.bytes.to_le_bytes());
        let fits = low_bytes(word, self.word_bytes) == word;
        fits.then_some((body, (self.word_bytes + row.extras.len).into()))
    }

    #[inline]
    pub fn push(&mut self, row: Row) {
        let Some((body, len)) = self.body(&row) else { return self.rewrite_with(row, None) };
        self.splice(self.tags_at()..self.tags_at(), &body[..len]);
        self.bytes.extend(row.tag);
        self.rows += 1;
    }

    /// Puts a row in the place of one with the same tag. If it needs more room, other places change.
    #[inline]
    pub fn replace(&mut self, at: usize, row: Row) {
        match self.body(&row) {
            Some((body, len)) => self.splice(at..at + self.body_bytes(at), &body[..len]),
            None => self.rewrite_with(row, Some(at)),
        }
    }

    /// A body never shrinks. One that grows leaves room for a tag.
    #[inline]
    fn splice(&mut self, old: Range<usize>, body: &[u8]) {
        if let (more @ 1.., end) = (body.len() - old.len(), self.bytes.len()) {
            let grown = end + more + size_of::<Tag>();
            self.bytes.reserve_exact(grown.next_multiple_of(STEP_BYTES) - end);
            self.bytes.resize(end + more, 0);
            self.bytes.copy_within(old.end..end, old.end + more);
        }
        self.bytes[old.start..][..body.len()].copy_from_slice(body);
    }

    #[cold]
    fn rewrite_with(&mut self, row: Row, replaced: Option<usize>) {
        let kept = self.rows().filter(|(at, it)| Some(*at) != replaced && it.types != 0);
        *self = Self::of(&Vec::from_iter(kept.map(|(_, row)| row).chain([row])));
    }
}

/// Ascending. It compares 16 at once, and the last 16 may overlap those before them.
#[inline(always)]
fn places_of(tag: Tag, tags: &[Tag]) -> impl Iterator<Item = usize> {
    const LANES: usize = 16;
    let (mut start, mut next, mut lanes) = (0, 0, 0_u32);
    std::iter::from_fn(move || {
        while lanes == 0 {
            let rest = tags.get(next..).filter(|rest| !rest.is_empty())?;
            lanes = match (rest.first_chunk::<LANES>(), tags.last_chunk::<LANES>()) {
                (Some(first), _) => equal_lanes(first, tag),
                (_, Some(last)) => equal_lanes(last, tag) >> (LANES - rest.len()),
                _ => rest.iter().rev().fold(0, |lanes, it| lanes << 1 | u32::from(*it == tag)),
            };
            (start, next) = (next, next + LANES);
        }
        let lane = lanes.trailing_zeros() as usize;
        lanes &= lanes - 1;
        Some(start + lane)
    })
}

#[inline(always)]
fn equal_lanes(tags: &[Tag; 16], tag: Tag) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every such processor has SSE2, and the loads may be unaligned.
    unsafe {
        use std::arch::x86_64::*;
        let (tags, tag) =
            (tags.as_ptr().cast::<__m128i>(), _mm_set1_epi16(i16::from_ne_bytes(tag)));
        let equal = |nth| _mm_cmpeq_epi16(_mm_loadu_si128(tags.add(nth)), tag);
        _mm_movemask_epi8(_mm_packs_epi16(equal(0), equal(1))) as u32
    }
    #[cfg(not(target_arch = "x86_64"))]
    tags.iter().rev().fold(0, |lanes, it| lanes << 1 | u32::from(*it == tag))
}

fn bits_for(numbers: impl Iterator<Item = u64>) -> u8 {
    (u64::BITS - numbers.fold(0, |all, number| all | number).leading_zeros()) as u8
}

#[cold]
fn number_of(bytes: &[u8]) -> u128 {
    bytes.iter().rfold(0, |number, &byte| number << 8 | u128::from(byte))
}

#[test]
fn a_tag_is_found_at_each_of_its_places_in_a_page_of_any_length() {
    for len in 0..70 {
        let tags = Vec::from_iter((0..len).map(|nth: u8| [nth % 3, nth % 5]));
        for &tag in &tags {
            assert!(places_of(tag, &tags).eq((0..tags.len()).filter(|&nth| tags[nth] == tag)));
        }
    }
}
