//! The latest segments, kept until they are acknowledged, and what they say of a new copy.

use std::ops::Range;

use seine_model::Time;
use seine_protocols::{FILLER, fill_in_request};
use serde::{Deserialize, Serialize};

use super::segment::{distance, overlap};

/// Of each direction. Every segment may have to look at each of these.
const MAX_SEGMENTS: usize = 32;
pub const MAX_BYTES: usize = 4096;
/// So many acknowledged bytes of a searched stream are kept, since a match may begin in them.
const CONTEXT_BYTES: u32 = 64;
/// A packet broker may put a stamp or a checksum of its own in the last bytes of a frame that it cuts.
const TRAILER_BYTES: usize = 32;
/// Sums of the Internet checksum add up modulo this.
const SUM_MODULUS: u32 = u16::MAX as u32;

#[derive(Default, Serialize, Deserialize)]
pub struct Sent {
    pub from_client: bool,
    pub seq: u32,
    pub len: u32,
    pub time: Time,
    /// That of its bytes, or 0 if it is not known.
    pub sum: u16,
    pub is_flawed: bool,
    /// Whether it shows that its sender hears its peer, and so has not forged its address.
    pub is_proven: bool,
    /// Whether thinning has surely left all its bytes.
    pub is_whole: bool,
    /// Whether it has been part of an anomaly, which a repeat of it does not raise again.
    pub is_named: bool,
    pub role: Role,
    #[serde(with = "serde_bytes")]
    pub bytes: Box<[u8]>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    #[default]
    Plain,
    /// An earlier one has all its bytes.
    Copy,
    /// HTTP reads it, and thinning has left what matters to that. Earlier formats had two such roles.
    #[serde(other)]
    Request,
}

impl Sent {
    /// Those of its captured bytes that are kept and compared.
    pub fn comparable<'a>(&self, captured: &'a [u8]) -> &'a [u8] {
        let len = self.len as usize;
        let sound =
            if captured.len() < len { captured.len().saturating_sub(TRAILER_BYTES) } else { len };
        &captured[..sound]
    }

    #[inline]
    pub fn overlaps(&self, other: &Self) -> bool {
        (self.from_client == other.from_client)
            & overlap((self.seq, self.len), (other.seq, other.len))
    }

    pub fn end(&self) -> u32 {
        self.seq.wrapping_add(self.len)
    }

    /// What it adds to the sum of any stretch that starts at an even number.
    fn aligned_sum(&self) -> u32 {
        u32::from(if self.seq.is_multiple_of(2) { self.sum } else { self.sum.swap_bytes() })
    }
}

/// Some bytes, and how far after a new segment's start they lie.
type Placed<'a> = (i64, &'a [u8]);

fn span_of((at, bytes): Placed) -> Range<i64> {
    at..at + bytes.len() as i64
}

#[inline(always)]
fn clipped<'a>((at, bytes): Placed<'a>, span: &Range<i64>) -> Option<Placed<'a>> {
    let (from, to) = ((span.start - at).max(0), (span.end - at).min(bytes.len() as i64));
    (from < to).then(|| (at + from, &bytes[from as usize..to as usize]))
}

fn laid_over<'a>(
    best_first: impl DoubleEndedIterator<Item = Placed<'a>>,
    span: &Range<i64>,
) -> Vec<u8> {
    let mut stretch = vec![0; (span.end - span.start) as usize];
    for (at, bytes) in best_first.rev().filter_map(|it| clipped(it, span)) {
        stretch[(at - span.start) as usize..][..bytes.len()].copy_from_slice(bytes);
    }
    stretch
}

/// Those of both directions, the oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Recent(Box<[Sent]>);

impl Recent {
    #[inline]
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Sent> {
        self.0.iter()
    }

    #[inline]
    fn change(&mut self, change: impl FnOnce(&mut Vec<Sent>)) {
        let mut all = Vec::from(std::mem::take(&mut self.0));
        change(&mut all);
        self.0 = all.into();
    }

    fn of(&self, from_client: bool) -> impl DoubleEndedIterator<Item = &Sent> + Clone {
        self.0.iter().filter(move |old| old.from_client == from_client)
    }

    pub fn add(&mut self, new: Sent, captured: &[u8]) {
        let (from_client, bytes) = (new.from_client, new.comparable(captured));
        let bytes = &bytes[..bytes.len().min(MAX_BYTES)];
        let said = |it: &Sent| (it.role, it.from_client, it.seq, it.len, it.sum, it.is_named);
        let is_repeat = self.0.last().is_some_and(|last| said(last) == said(&new));
        self.change(|all| {
            all.truncate(all.len() - usize::from(is_repeat));
            let (mut segments, mut held) = load(all, from_client);
            while segments >= MAX_SEGMENTS || held + bytes.len() > MAX_BYTES {
                // Small copies must not push out the segment that they are to be held against.
                let rank = |(nth, old): (usize, &Sent)| {
                    usize::from(old.from_client != from_client) << 9
                        | usize::from(old.role != Role::Copy) << 8
                        | nth
                };
                let old = all
                    .remove(all.iter().enumerate().map(rank).fold(usize::MAX, usize::min) & 0xff);
                (segments, held) = (segments - 1, held - old.bytes.len());
            }
            all.reserve_exact(1);
            all.push(Sent { bytes: bytes.into(), ..new });
        });
    }

    /// Forgets a direction's bytes before `ack`. The last segment's sum stays, since the
    /// acknowledgement may have overtaken another copy.
    #[inline]
    pub fn acknowledge(&mut self, from_client: bool, ack: u32, is_searched: bool) {
        let (from, mut left) = (
            ack.wrapping_sub(CONTEXT_BYTES * u32::from(is_searched)),
            self.of(from_client).count(),
        );
        if left == 0 {
            return;
        }
        let stays = |old: &mut Sent| {
            if old.from_client != from_client {
                return true;
            }
            left -= 1;
            let passed = distance(old.seq, from);
            if passed >= old.len.into() {
                (old.bytes, old.is_whole) = Default::default();
                return left == 0;
            } else if is_searched && passed > CONTEXT_BYTES.into() {
                old.bytes = old.bytes.get(passed as usize..).unwrap_or_default().into();
                (old.seq, old.len, old.sum) = (from, old.len - passed as u32, 0);
            }
            true
        };
        self.change(|all| all.retain_mut(stays));
    }

    /// What the oldest that has the byte at `seq` holds from there on.
    pub fn first_copy_from(&self, from_client: bool, seq: u32) -> &[u8] {
        let rests =
            self.of(from_client).map(|old| old.bytes.get(seq.wrapping_sub(old.seq) as usize..));
        rests.flatten().find(|rest| !rest.is_empty()).unwrap_or_default()
    }

    /// Marks those that a new one overlaps.
    pub fn name(&mut self, new: &Sent) {
        self.0.iter_mut().for_each(|old| old.is_named |= old.overlaps(new));
    }

    /// Whether one has other bytes than a new segment, where thinning has left those of both.
    pub fn differs_in_bytes(&self, new: &Sent, bytes: &[u8]) -> bool {
        self.iter().filter(|old| old.overlaps(new)).any(|old| {
            let ahead = distance(old.seq, new.seq);
            let olds = old.bytes.get(ahead.max(0) as usize..).unwrap_or_default();
            let news = bytes.get((-ahead).max(0) as usize..).unwrap_or_default();
            let is_kept = |byte: u8, is_whole: bool| is_whole | (byte != FILLER);
            olds.iter().zip(news).fold(false, |any, (&a, &b)| {
                any | (a != b) & is_kept(a, old.is_whole) & is_kept(b, new.is_whole)
            })
        })
    }

    /// Whether one lacks something that matters to HTTP which a new segment has, or the other way round.
    pub fn differs_as_request(&mut self, new: &Sent, bytes: &[u8]) -> bool {
        let (mut news, mut left, mut differs) = (bytes.to_vec(), bytes.len(), false);
        for old in self.0.iter_mut().filter(|old| old.role == Role::Request) {
            let ahead = distance(old.seq, new.seq);
            let (in_old, in_new) = (ahead.max(0) as usize, (-ahead).max(0) as usize);
            let shared =
                old.bytes.len().saturating_sub(in_old).min(news.len().saturating_sub(in_new));
            // The work stays in proportion to the segment.
            if shared == 0 || left == 0 {
                continue;
            }
            left = left.saturating_sub(shared);
            differs |= fill_in_request(&mut old.bytes, in_old, &news[in_new..][..shared])
                || fill_in_request(&mut news, in_new, &old.bytes[in_old..][..shared]);
        }
        differs
    }

    /// Whether their sums give a new segment's stretch another sum than its own. They give one if its
    /// start leads to its end from bound to bound, forwards or backwards, so however the copies are cut.
    pub fn differs_in_sum(&self, new: &Sent) -> bool {
        let has_bound =
            |seq| self.iter().fold(false, |any, old| any | (old.seq == seq) | (old.end() == seq));
        if new.sum == 0 || !has_bound(new.end()) {
            return false;
        }
        let mut unused = Vec::from_iter(self.of(new.from_client).filter(|old| old.sum != 0));
        let mut reached = vec![(new.seq, 0)];
        while let Some((seq, sum)) = reached.pop() {
            if seq == new.end() {
                return sum % SUM_MODULUS != new.aligned_sum() % SUM_MODULUS;
            }
            for old in unused.extract_if(.., |old| (old.seq == seq) | (old.end() == seq)) {
                reached.push(match old.seq == seq {
                    true => (old.end(), sum + old.aligned_sum()),
                    false => (old.seq, sum + SUM_MODULUS - old.aligned_sum()),
                });
            }
        }
        false
    }

    /// The unbroken stretch around a new segment: as the first copy of each byte has it, and as the last does.
    pub fn readings(&self, new: &Sent, bytes: &[u8]) -> [Vec<u8>; 2] {
        let olds = self.of(new.from_client).map(|old| (distance(new.seq, old.seq), &*old.bytes));
        // It reaches only so far that the work stays in proportion to the segment.
        let reach = i64::from(CONTEXT_BYTES) + bytes.len() as i64;
        let near = -reach..bytes.len() as i64 + reach;
        let copies = olds.chain([(0, bytes)]).filter_map(|it| clipped(it, &near));
        let mut latest = Vec::<Placed>::new();
        for copy in copies.clone().rev() {
            // What is kept of a thinned segment makes sense only together.
            let is_apart = |&later: &Placed| clipped(later, &span_of(copy)).is_none();
            latest.extend((new.is_whole || latest.iter().all(is_apart)).then_some(copy));
        }
        let mut spans = Vec::from_iter(latest.iter().copied().map(span_of));
        spans.sort_unstable_by_key(|span| span.start);
        spans.dedup_by(|next, last| {
            let joins = next.start <= last.end;
            last.end = if joins { last.end.max(next.end) } else { last.end };
            joins
        });
        let span = spans.into_iter().rfind(|span| span.start <= 0).unwrap_or_default();
        [laid_over(copies, &span), laid_over(latest.into_iter(), &span)]
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.iter().map(|old| size_of::<Sent>() + old.bytes.len()).sum()
    }

    pub fn is_sound(&self) -> bool {
        let fits = |(segments, bytes)| segments <= MAX_SEGMENTS && bytes <= MAX_BYTES;
        fits(load(&self.0, false)) && fits(load(&self.0, true))
    }
}

/// A direction's segments and bytes.
fn load(all: &[Sent], from_client: bool) -> (usize, usize) {
    all.iter().fold((0, 0), |(count, bytes), old| {
        let is_own = usize::from(old.from_client == from_client);
        (count + is_own, bytes + is_own * old.bytes.len())
    })
}
