//! Segments that are held back from their stream, until the other direction has had its turn.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

use super::few::Few;
use super::segment::{Header, distance};
use super::squeezed;

/// Every segment of a flow may have to look at each of these.
pub const MAX_SEGMENTS: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// It acknowledges bytes that the other direction has not shown yet, or must follow one that does.
    Early,
    /// The server may never take it.
    Doubtful,
    /// It lies in a gap, which the server may not have passed.
    InGap,
    /// It is doubtful, and overlaps a copy that has won. Its rest is junk unless the server takes it.
    Outdone,
    /// It is the server's, and the client may ask for it again.
    Damaged,
    /// A snap length has cut it, and a slower tap may have it whole. Until then it is a hole to those that follow.
    Cut,
}

impl Reason {
    /// In the order of their numbers, which are saved.
    const ALL: [Self; 6] =
        [Self::Early, Self::Doubtful, Self::InGap, Self::Outdone, Self::Damaged, Self::Cut];
}

pub struct Held {
    pub header: Header,
    pub reason: Reason,
    is_squeezed: bool,
    stored: Box<[u8]>,
}

impl Held {
    /// Beside a saved reason.
    const SQUEEZED: u8 = 1 << 6;

    pub fn new(header: Header, reason: Reason, captured: &[u8]) -> Self {
        let (stored, is_squeezed) = squeezed::store(captured, header.len);
        Self { header, reason, is_squeezed, stored }
    }

    #[inline]
    pub fn captured_len(&self) -> usize {
        if self.is_squeezed { self.header.len as usize } else { self.stored.len() }
    }

    #[inline(always)]
    pub fn with_bytes<T>(&self, read: impl FnOnce(&[u8]) -> T) -> T {
        squeezed::with_bytes((&self.stored, self.is_squeezed), self.header.len, read)
    }
}

impl Serialize for Held {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let bits = self.reason as u8 | (u8::from(self.is_squeezed) * Self::SQUEEZED);
        (self.header, bits, Bytes::new(&self.stored)).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Held {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (header, bits, stored): (Header, u8, &Bytes) = Deserialize::deserialize(from)?;
        let (is_squeezed, stored) = (bits & Self::SQUEEZED != 0, Box::from(&stored[..]));
        let reason = Reason::ALL.get(usize::from(bits & !Self::SQUEEZED));
        let reason = reason.filter(|_| squeezed::is_sound((&stored, is_squeezed), header.len));
        Ok(Self {
            header,
            reason: *reason.ok_or_else(|| Error::custom("damaged"))?,
            is_squeezed,
            stored,
        })
    }
}

/// Those of both directions, in the order of their arrival.
#[derive(Default, Serialize, Deserialize)]
pub struct Queue(Few<Held>);

impl Queue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_room(&self, len: u32, max_bytes: u32) -> bool {
        let bytes: u64 = self.0.iter().map(|each| u64::from(each.header.len)).sum();
        self.0.len() < MAX_SEGMENTS && bytes + u64::from(len) < max_bytes.into()
    }

    pub fn push(&mut self, segment: Held) {
        self.0.change(|all| all.push(segment));
    }

    pub fn iter(&self) -> std::slice::Iter<'_, Held> {
        self.0.iter()
    }

    /// How far those of one direction go on from `seq` without a hole.
    #[inline]
    pub fn whole_from(&self, from_client: bool, seq: u32) -> u32 {
        // The other direction's count as empty, so that the pass takes no branches.
        let spans = self.iter().map(|Held { header, reason, .. }| {
            let is_own = i64::from((header.from_client == from_client) & (*reason != Reason::Cut));
            (is_own * distance(seq, header.seq), is_own * i64::from(header.len))
        });
        // Also gives the first start that it had to pass over.
        let join = |(end, passed): (i64, i64), (start, len): (i64, i64)| {
            let (joined, apart) = ((end.max(start + len), passed), (end, passed.min(start)));
            std::hint::select_unpredictable(start <= end, joined, apart)
        };
        let (mut end, passed) = spans.clone().fold((0, i64::MAX), join);
        if passed <= end {
            let mut spans = Vec::from_iter(spans.filter(|(start, len)| start + len > end));
            spans.sort_unstable();
            (end, _) = spans.into_iter().fold((end, i64::MAX), join);
        }
        seq.wrapping_add(end as u32)
    }

    pub fn set_reason(&mut self, nth: usize, reason: Reason) {
        self.0[nth].reason = reason;
    }

    pub fn take(&mut self, nth: usize) -> Held {
        self.0.change(|all| all.remove(nth))
    }

    #[inline]
    pub fn take_all(&mut self, test: impl Fn(&Held) -> bool) -> Vec<Held> {
        if self.is_empty() {
            return Vec::new();
        }
        self.0.change(|all| all.extract_if(.., |each| test(each)).collect())
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let list = usize::from(!self.is_empty()) * size_of::<Vec<Held>>();
        self.0.iter().fold(list, |bytes, each| bytes + size_of::<Held>() + each.stored.len())
    }

    pub fn is_sound(&self) -> bool {
        self.0.len() <= MAX_SEGMENTS
    }
}
