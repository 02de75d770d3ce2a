//! Segments that are held back from their stream, until the other direction has had its turn.

use std::cell::Cell;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::Bytes;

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

/// Those of both directions, in the order of their arrival. It takes one word, since most are empty.
#[derive(Default)]
pub struct Queue(Option<Box<Segments>>);

#[derive(Default)]
struct Segments {
    all: Vec<Held>,
    /// On the wire, and as they are stored.
    bytes: u64,
    stored_bytes: usize,
    /// The last answer of [`Queue::whole_from`] for each direction, while that holds.
    runs: [Cell<Option<Run>>; 2],
}

/// How far some segments go on from a place without a hole, and where the first of the others starts.
#[derive(Clone, Copy)]
struct Run {
    from: u32,
    end: i64,
    apart: i64,
}

impl Run {
    /// Those of the other direction count as empty, so that a pass takes no branches.
    #[inline(always)]
    fn span(self, from_client: bool, Held { header, reason, .. }: &Held) -> (i64, i64) {
        let is_own = i64::from((header.from_client == from_client) & (*reason != Reason::Cut));
        (is_own * distance(self.from, header.seq), is_own * i64::from(header.len))
    }

    #[inline(always)]
    fn with(self, (start, len): (i64, i64)) -> Self {
        let (joined, apart) =
            ((self.end.max(start + len), self.apart), (self.end, self.apart.min(start)));
        let (end, apart) = std::hint::select_unpredictable(start <= self.end, joined, apart);
        Self { end, apart, ..self }
    }

    /// It is not if a later segment has filled a hole.
    fn is_final(&self) -> bool {
        self.apart > self.end
    }

    #[inline(never)]
    fn of(all: &[Held], from_client: bool, from: u32) -> Self {
        let empty = Self { from, end: 0, apart: i64::MAX };
        let spans = all.iter().map(|held| empty.span(from_client, held));
        let run = spans.clone().fold(empty, Self::with);
        if run.is_final() {
            return run;
        }
        let mut spans = Vec::from_iter(spans.filter(|(start, len)| start + len > run.end));
        spans.sort_unstable();
        spans.into_iter().fold(Self { end: run.end, ..empty }, Self::with)
    }
}

impl Queue {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn has_room(&self, len: u32, max_bytes: u32) -> bool {
        let bytes = self.0.as_ref().map_or(0, |it| it.bytes);
        self.iter().len() < MAX_SEGMENTS && bytes + u64::from(len) < max_bytes.into()
    }

    pub fn push(&mut self, segment: Held) {
        let (own, from_client) = (self.0.get_or_insert_default(), segment.header.from_client);
        own.bytes += u64::from(segment.header.len);
        own.stored_bytes += segment.stored.len();
        let run = own.runs[usize::from(from_client)].get_mut();
        *run = run.map(|run| run.with(run.span(from_client, &segment))).filter(Run::is_final);
        own.all.push(segment);
    }

    #[inline]
    pub fn iter(&self) -> std::slice::Iter<'_, Held> {
        self.0.as_ref().map_or(&[][..], |it| &it.all).iter()
    }

    /// How far those of one direction go on from `seq` without a hole.
    #[inline]
    pub fn whole_from(&self, from_client: bool, seq: u32) -> u32 {
        let Some(own) = &self.0 else { return seq };
        let known = &own.runs[usize::from(from_client)];
        let run = known.get().filter(|run| run.from == seq);
        let run = run.unwrap_or_else(|| Run::of(&own.all, from_client, seq));
        known.set(Some(run));
        seq.wrapping_add(run.end as u32)
    }

    pub fn set_reason(&mut self, nth: usize, reason: Reason) {
        let own = self.0.as_mut().expect("it has that one");
        (own.all[nth].reason, own.runs) = (reason, Default::default());
    }

    pub fn take(&mut self, nth: usize) -> Held {
        let segment = self.0.as_mut().expect("it has that one").all.remove(nth);
        self.account_for(std::slice::from_ref(&segment));
        segment
    }

    #[inline]
    pub fn take_all(&mut self, test: impl Fn(&Held) -> bool) -> Vec<Held> {
        let (Some(first), Some(own)) = (self.iter().position(&test), &mut self.0) else {
            return Vec::new();
        };
        let taken = Vec::from_iter(own.all.extract_if(first.., |each| test(each)));
        self.account_for(&taken);
        taken
    }

    /// Also gives back the room that is left over.
    fn account_for(&mut self, taken: &[Held]) {
        self.0.take_if(|own| own.all.is_empty());
        let Some(own) = &mut self.0 else { return };
        for Held { header, stored, .. } in taken {
            own.bytes -= u64::from(header.len);
            own.stored_bytes -= stored.len();
            own.runs[usize::from(header.from_client)].take();
        }
        if own.all.capacity() > 4 * own.all.len() {
            own.all.shrink_to(2 * own.all.len());
        }
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        let of =
            |own: &Segments| size_of::<Segments>() + size_of_val(&own.all[..]) + own.stored_bytes;
        self.0.as_deref().map_or(0, of)
    }

    pub fn is_sound(&self) -> bool {
        self.iter().len() <= MAX_SEGMENTS
    }
}

impl Serialize for Queue {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.iter().as_slice().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Queue {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let all = Vec::<Held>::deserialize(from)?;
        let bytes = all.iter().map(|it| u64::from(it.header.len)).sum();
        let stored_bytes = all.iter().map(|it| it.stored.len()).sum();
        let own = Segments { all, bytes, stored_bytes, runs: Default::default() };
        Ok(Self((!own.all.is_empty()).then(|| Box::new(own))))
    }
}

#[test]
fn what_it_remembers_is_what_a_search_finds() {
    let (rng, mut queue, mut moved) = (&mut fastrand::Rng::with_seed(1), Queue::default(), 0);
    for step in 0..30_000 {
        let (side, reason) = (rng.bool(), Reason::ALL[rng.usize(..Reason::ALL.len())]);
        let packet =
            seine_model::Packet { seq: rng.u32(..30), len: rng.u32(1..8), ..Default::default() };
        match (rng.u8(..8), queue.iter().len()) {
            (0, len @ 1..) => _ = queue.take(rng.usize(..len)),
            (1, len @ 1..) => queue.set_reason(rng.usize(..len), reason),
            (2, _) => _ = queue.take_all(|it| it.reason == reason),
            _ => queue.push(Held::new(Header::of(side, &packet), reason, &[])),
        }
        let (side, from) = (rng.bool(), step / 50 % 8);
        let is_whole = |it: &Held, seq| it.reason != Reason::Cut && it.header.holds(side, seq);
        let end = (from..).find(|&seq| !queue.iter().any(|it| is_whole(it, seq)));
        assert_eq!(Some(queue.whole_from(side, from)), end);
        let bytes: u32 = queue.iter().map(|it| it.header.len).sum();
        assert!(queue.has_room(0, bytes + 1) && !queue.has_room(0, bytes));
        moved += usize::from(end > Some(from + 8));
    }
    assert!(moved > 1_000, "{moved}");
}
