//! Segments that are held back from their stream, until the other direction has had its turn.

use serde::{Deserialize, Serialize};

use super::few::Few;
use super::segment::{Header, distance};

/// Every segment of a flow may have to look at each of these.
pub const MAX_SEGMENTS: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub header: Header,
    pub reason: Reason,
    #[serde(with = "serde_bytes")]
    pub captured: Box<[u8]>,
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
        self.0.iter().fold(list, |bytes, each| bytes + size_of::<Held>() + each.captured.len())
    }

    pub fn is_sound(&self) -> bool {
        self.0.len() <= MAX_SEGMENTS
    }
}
