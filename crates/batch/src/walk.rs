//! Walks over the records of a slice that have a common class, with no branch on the kind of a bare one.
//!
//! A record's width is known only from its own bytes, which would make each wait for two loads of the
//! one before. So vectors first work out, for every byte, the width of a record that began there.

use std::hint::select_unpredictable;
use std::mem::MaybeUninit;

use seine_model::{Arrival, Fingerprint, Time, mark, with_wide_vectors};

use crate::cursor::Place;
use crate::format::{self, CLASSES, Fields, NARROW_TUPLE_BYTES, WIDE_TUPLE_BYTES, kind};

/// The bytes whose widths are worked out at once.
pub const STRETCH: usize = 1024;
/// A record has at least a kind and a short stamp.
pub const MOST_RECORDS: usize = STRETCH / 3 + 1;
/// From a bare record's kind to the end of the word that holds the next stamp.
const REACH: usize = 64;
const _: () = assert!(1 + WIDE_TUPLE_BYTES + 2 + 8 <= REACH);

/// Two tuples share a slot only if they are 32 KiB apart, and then cost one more series.
const SLOTS: usize = 1 << 12;

/// What the packets of a series share. From the low end: the protocol, whether the tuple is wide, and
/// the tuple's place among the bytes of all slices so far.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Id(u64);

impl Id {
    const WIDE: u16 = 1 << 8;
    const PLACE_AT: u32 = 9;

    #[inline(always)]
    pub fn new(place: u64, kind: u8, proto: u8) -> Self {
        Self(place << Self::PLACE_AT | u64::from(Self::rest(kind, proto)))
    }

    const fn rest(kind: u8, proto: u8) -> u16 {
        proto as u16 | if kind & kind::WIDE != 0 { Self::WIDE } else { 0 }
    }

    #[inline(always)]
    pub fn place(self) -> u64 {
        self.0 >> Self::PLACE_AT
    }

    #[inline(always)]
    pub fn is_wide(self) -> bool {
        self.0 as u16 & Self::WIDE != 0
    }

    #[inline(always)]
    pub fn proto(self) -> u8 {
        self.0 as u8
    }
}

/// What a kind with a common class says of its packet.
#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
struct Form {
    /// An arrival's, if it has no body. No other kind has marks.
    detail: u32,
    marks: u16,
    /// Of its [`Id`].
    rest: u16,
    distance_mask: u16,
    fingerprint_mask: u16,
    /// Of the kind, and the tuple or its distance.
    tuple_end: u8,
    fingerprint_bits: u8,
}

/// Takes the bodies that a walk meets.
pub trait BodyReader {
    /// Reads that of a packet with this protocol and these flags. Gives its number, and whether it has data.
    fn read(&mut self, fields: &mut Fields, proto: u8, flags: u8) -> Option<(u32, bool)>;
}

/// What the low four bits of a stamp say. A tie of 128 or more is for the general path.
#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
struct StampForm {
    ticks_mask: u32,
    tie: u8,
    long_tie_mask: u8,
    long_tie_at: u8,
    laps: u8,
}

/// All in one place, so that the loop needs one register for it.
pub struct Walker {
    widths: [u8; STRETCH],
    /// Their bytes. Beyond the slice's end each is a full stamp, at which a walk stops.
    bytes: [u8; STRETCH + 2 * REACH],
    /// Where those begin, among the bytes of all slices, and how many there are.
    known: (u64, usize),
    forms: [Form; 256],
    stamps: [StampForm; 16],
    /// By a tuple's place, the series that it last had. Ids are compared, so it is never cleared.
    latest_ids: [Id; SLOTS],
    latest: [u32; SLOTS],
}

#[inline(always)]
fn tuple_end(kind: u8) -> u8 {
    by_kind(kind, [3, 1], [1 + NARROW_TUPLE_BYTES as u8, 1 + WIDE_TUPLE_BYTES as u8])
}

/// Of a short stamp that starts with this byte, with any tie of one byte.
#[inline(always)]
fn stamp_bytes(stamp: u8) -> u8 {
    let plain = 2 + (stamp & 3) + u8::from(stamp >> 2 & 3 == format::LONG_TIE as u8);
    select_unpredictable(stamp & 3 == 3, 3, plain)
}

#[inline(always)]
fn has_fingerprint(kind: u8) -> bool {
    let class = kind & kind::CLASS;
    (class == kind::UDP) | (class == kind::BARE_ACK) | (class == kind::DATA)
}

/// Chooses for a tuple that is at a distance or the same, and for one that is narrow or wide.
#[inline(always)]
fn by_kind(kind: u8, [distant, same]: [u8; 2], [narrow, wide]: [u8; 2]) -> u8 {
    let repeated = if kind & kind::SAME != 0 { same } else { distant };
    let spelled = if kind & kind::WIDE != 0 { wide } else { narrow };
    if kind & kind::REPEATED != 0 { repeated } else { spelled }
}

#[inline(always)]
fn is_common(kind: u8) -> bool {
    (kind & kind::CLASS < kind::SPELLED_OUT) & (kind & (kind::SAME | kind::REPEATED) != kind::SAME)
}

impl Walker {
    pub fn new() -> Box<Self> {
        let form = |kind: u8| {
            let class = CLASSES.get(usize::from(kind & kind::CLASS)).filter(|_| is_common(kind))?;
            let sender = mark::FROM_LOW << u8::from(kind & kind::REVERSED != 0);
            Some(Form {
                detail: class.has_data.into(),
                marks: u16::from(class.flags) | sender | (u16::from(class.has_data) * mark::DATA),
                rest: Id::rest(kind, class.proto),
                distance_mask: if kind & kind::REPEATED != 0 { u16::MAX } else { 0 },
                fingerprint_mask: if has_fingerprint(kind) { u16::MAX } else { 0 },
                tuple_end: tuple_end(kind),
                fingerprint_bits: 16 * u8::from(has_fingerprint(kind)),
            })
        };
        let stamp = |bits: u32| match (bits & 3, bits >> 2) {
            (3, 0) => StampForm { tie: u8::MAX, ..StampForm::default() },
            (3, laps) => {
                StampForm { ticks_mask: 0xff_ffff, laps: laps as u8, ..StampForm::default() }
            }
            (extra, tie) => {
                let (tie, long_tie_mask) =
                    if tie == format::LONG_TIE { (0, u8::MAX) } else { (tie as u8, 0) };
                let (ticks_mask, long_tie_at) =
                    (u32::MAX >> (16 - 8 * extra), 16 + 8 * extra as u8);
                StampForm { ticks_mask, tie, long_tie_mask, long_tie_at, laps: 0 }
            }
        };
        Box::new(Self {
            widths: [0; STRETCH],
            bytes: [0; _],
            known: (0, 0),
            forms: std::array::from_fn(|kind| form(kind as u8).unwrap_or_default()),
            stamps: std::array::from_fn(|bits| stamp(bits as u32)),
            latest_ids: [Id::default(); SLOTS],
            latest: [0; SLOTS],
        })
    }

    /// The series of a packet: its tuple's latest, or else `next`. Says whether that is new.
    #[inline(always)]
    pub fn series(&mut self, id: Id, next: u32) -> (u32, bool) {
        let slot = (id.place() >> 3) as usize % SLOTS;
        let is_new = std::mem::replace(&mut self.latest_ids[slot], id) != id;
        self.latest[slot] = select_unpredictable(is_new, next, self.latest[slot]);
        (self.latest[slot], is_new)
    }

    /// Works out the widths from this place on.
    #[inline(never)]
    fn measure(&mut self, data: &[u8], base: u64, at: usize) {
        let data = data.get(at..).unwrap_or_default();
        let (len, copied) = (data.len().min(STRETCH), data.len().min(STRETCH + REACH));
        self.known = (base + at as u64, len);
        self.bytes[..copied].copy_from_slice(&data[..copied]);
        self.bytes[copied..][..REACH].fill(format::FULL_STAMP);
        let Self { widths, bytes, .. } = self;
        with_wide_vectors(
            #[inline(always)]
            || {
                let blocks = widths.as_chunks_mut::<REACH>().0.iter_mut();
                for (widths, at) in blocks.zip((0..len).step_by(REACH)) {
                    // Without the copy, the compiler chooses among addresses and gives up on AVX2.
                    let Some(&bytes) = bytes[at..].first_chunk() else { break };
                    *widths = widths_at(&bytes);
                }
            },
        );
    }

    /// Reads records before `until`, within one stretch, as far as each has a common class and a common stamp
    /// after it. Gives how many arrivals it has written, and how many ids, which are those of the series from
    /// `next` on. If the slice ends within a stamp, it leaves the place beyond that end.
    #[inline(always)]
    pub fn walk(
        &mut self,
        (data, base, place): (&[u8], u64, &mut Place),
        (source, until, next): (u16, Time, u32),
        (arrivals, ids): (&mut [MaybeUninit<Arrival>; MOST_RECORDS], &mut [Id; MOST_RECORDS]),
        bodies: &mut impl BodyReader,
    ) -> (usize, usize) {
        if (base + place.at as u64).wrapping_sub(self.known.0) >= self.known.1 as u64 {
            self.measure(data, base, place.at);
        }
        let (start, len) = ((self.known.0 - base) as usize, self.known.1.min(STRETCH));
        // No sum of a time and a stamp overflows below this.
        let until = until.min(Time::MAX - 1000 * format::MAX_TICKS);
        let (mut at, mut time, mut tie) = (place.at - start, place.clock.time, place.clock.tie);
        let (mut tuple_at, tick_ns) =
            (base.wrapping_add(place.tuple_at as u64), place.clock.tick_ns);
        let (mut written, mut count) = (0, 0);
        while at < len && time < until {
            let kind = self.bytes[at];
            let form = self.forms[usize::from(kind)];
            let word =
                |at: usize| self.bytes[at..].first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
            let Form { mut detail, mut marks, .. } = form;
            let tuple_end = at + usize::from(form.tuple_end) % REACH;
            // The fingerprint and the next stamp.
            let (mut tail, mut end) = (word(tuple_end), at + usize::from(self.widths[at]));
            if end == at {
                let mut fields = Fields { data, at: start + tuple_end };
                let body =
                    (marks != 0).then(|| bodies.read(&mut fields, form.rest as u8, marks as u8));
                let Some((number, has_data)) = body.flatten() else { break };
                let stamp_at = fields.at + usize::from(form.fingerprint_bits / 8);
                let Some(&stamp) = data.get(stamp_at) else { break };
                marks = marks & !mark::DATA
                    | (u16::from(has_data) * mark::DATA)
                    | mark::BODY
                    | mark::TELLING;
                (detail, tail, end) =
                    (number, fields.peek(), stamp_at - start + usize::from(stamp_bytes(stamp)));
            }
            let stamp = tail >> (form.fingerprint_bits % 64);
            let StampForm { ticks_mask, tie: short_tie, long_tie_mask, long_tie_at, laps } =
                self.stamps[stamp as usize % 16];
            let next_tie = short_tie | (stamp >> (long_tie_at % 64)) as u8 & long_tie_mask;
            if next_tie >= 0x80 {
                break;
            }
            let distance = word(at + 1) as u16 & form.distance_mask;
            let spelled_at = (self.known.0 + at as u64 + 1).wrapping_sub(distance.into());
            tuple_at = select_unpredictable(kind & kind::SAME != 0, tuple_at, spelled_at);
            let id = Id(tuple_at << Id::PLACE_AT | u64::from(form.rest));
            let (series, is_new) = self.series(id, next + count as u32);
            let fingerprint = Fingerprint(tail as u16 & form.fingerprint_mask);
            let arrival =
                Arrival { time, tie, series, detail, marks, source, fingerprint, seen_bytes: None };
            // SAFETY: no record has less than 3 bytes, so a stretch has at most `MOST_RECORDS`.
            unsafe {
                *ids.get_unchecked_mut(count) = id;
                arrivals.get_unchecked_mut(written).write(arrival);
            }
            (written, count) = (written + 1, count + usize::from(is_new));
            let ticks = u32::from(laps) << format::LAP_BITS | (stamp as u32 & ticks_mask) >> 4;
            let elapsed = u64::from(ticks) * tick_ns;
            (at, time, tie) = (end, time + elapsed, next_tie.into());
        }
        (place.at, place.tuple_at) = (start + at, tuple_at.wrapping_sub(base) as usize);
        (place.clock.time, place.clock.tie) = (time, tie);
        (written, count)
    }
}

/// For each of the first bytes, the width of a bare record that began there, with the next stamp, or 0.
#[inline(always)]
fn widths_at(bytes: &[u8; 2 * REACH]) -> [u8; REACH] {
    let mut widths = [0; REACH];
    for (at, width) in widths.iter_mut().enumerate() {
        let (kind, after) = (bytes[at], |len: usize| {
            select_unpredictable(
                has_fingerprint(bytes[at]),
                bytes[at + 3 + len],
                bytes[at + 1 + len],
            )
        });
        let stamp = by_kind(
            kind,
            [after(2), after(0)],
            [after(NARROW_TUPLE_BYTES), after(WIDE_TUPLE_BYTES)],
        );
        let whole = tuple_end(kind) + 2 * u8::from(has_fingerprint(kind)) + stamp_bytes(stamp);
        *width = if is_common(kind) & (kind & kind::BODY == 0) { whole } else { 0 };
    }
    widths
}
