//! Walks over the records of a slice that have no rare fields, with no branch on the kind of a bare one.
//!
//! Each table is a column of its own, so that one register and a byte address them all.

use std::hint::select_unpredictable;
use std::sync::LazyLock;

use seine_model::{Fingerprint, Time, mark, prefetch};

use crate::cursor::Place;
use crate::format::{
    self, CLASSES, Class, Fields, NARROW_TUPLE_BYTES, SliceError, WIDE_TUPLE_BYTES, kind,
};

/// In one walk.
pub const MOST_RECORDS: usize = 1024;
/// A kind and a short stamp.
const LEAST_RECORD_BYTES: usize = 3;
const FINGERPRINT_BYTES: usize = 2;
/// One word holds any short stamp, and the kind after it.
const STAMP_REACH: usize = size_of::<u64>();
const LOADED_AHEAD_BYTES: usize = 768;

/// Four bits for each value of a stamp's low four: its width with any tie of one byte. Each record waits
/// for that, and a shift is quicker than a load.
const STAMP_WIDTHS: u64 = {
    let (mut widths, mut stamp) = (0, 0);
    while stamp < 16 {
        widths |= (plain_bytes(stamp) as u64 + has_long_tie(stamp) as u64) << (4 * stamp);
        stamp += 1;
    }
    widths
};

const fn has_laps(stamp: u8) -> bool {
    stamp & 3 == 3
}

const fn has_long_tie(stamp: u8) -> bool {
    !has_laps(stamp) && stamp >> 2 & 3 == format::LONG_TIE as u8
}

/// Of a short stamp, without a long tie.
const fn plain_bytes(stamp: u8) -> u8 {
    if has_laps(stamp) { 3 } else { 2 + (stamp & 3) }
}

/// What a record says of its packet.
#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub struct Form {
    /// An arrival's.
    pub detail: u32,
    pub marks: u16,
    /// Its protocol, and [`Self::WIDE`].
    pub family: u16,
    /// From the kind to the next stamp.
    width: u32,
    distance_mask: u16,
    fingerprint_mask: u16,
}

impl Form {
    pub const WIDE: u16 = 1 << 8;

    pub fn family(kind: u8, proto: u8) -> u16 {
        u16::from(proto) | if kind & kind::WIDE != 0 { Self::WIDE } else { 0 }
    }

    /// As if it had no body. `width` leaves out the fingerprint.
    fn new(kind: u8, Class { proto, flags, has_data }: Class, width: usize) -> Self {
        let sender = mark::FROM_LOW << u8::from(kind & kind::REVERSED != 0);
        let has_fingerprint = Fingerprint::is_of(proto, flags);
        Self {
            detail: has_data.into(),
            marks: u16::from(flags) | sender | (u16::from(has_data) * mark::DATA),
            family: Self::family(kind, proto),
            width: (width + FINGERPRINT_BYTES * usize::from(has_fingerprint)) as u32,
            distance_mask: u16::from(kind & kind::REPEATED != 0).wrapping_neg(),
            fingerprint_mask: u16::from(has_fingerprint).wrapping_neg(),
        }
    }
}

/// One that a walk has met.
pub struct Walked<'a> {
    pub form: &'a Form,
    /// In a malformed slice it may be anywhere, and wrap.
    pub tuple_at: usize,
    pub time: Time,
    pub tie: u32,
    pub fingerprint: Fingerprint,
}

/// Takes the bodies that a walk meets.
pub trait BodyReader {
    /// Reads that of a packet with this protocol and these flags. Gives its number, and whether it has data.
    fn read(&mut self, fields: &mut Fields, proto: u8, flags: u8) -> Option<(u32, bool)>;
}

/// By a record's kind, or by a stamp's first byte.
struct Tables {
    /// A kind with no common class has no marks.
    forms: [Form; 256],
    /// Those of the forms that say it all. Any other is wider than a slice.
    widths: [u32; 256],
    ticks_masks: [u32; 256],
    lap_ticks: [u32; 256],
    /// A tie of 128 or more is for the general path, which is also how a full stamp gets there.
    ties: [u8; 256],
    long_tie_masks: [u8; 256],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    fn column<T>(of: impl Fn(u8) -> T) -> [T; 256] {
        std::array::from_fn(|byte| of(byte as u8))
    }
    let forms = column(|kind| {
        let class = CLASSES.get(usize::from(kind & kind::CLASS)).filter(|_| has_packet(kind));
        class.map_or(Form::default(), |&class| Form::new(kind, class, tuple_end(kind)))
    });
    let (tie, laps) = (|stamp: u8| stamp >> 2 & 3, |stamp: u8| u32::from(stamp >> 2 & 3));
    Tables {
        widths: column(|kind| match forms[usize::from(kind)] {
            Form { marks: 1.., width, .. } if kind & kind::BODY == 0 => width,
            _ => u32::MAX,
        }),
        forms,
        ticks_masks: column(|stamp| u32::MAX >> (32 - 8 * plain_bytes(stamp))),
        lap_ticks: column(|it| if has_laps(it) { laps(it) << format::LAP_BITS } else { 0 }),
        ties: column(|stamp| match has_laps(stamp) {
            true if laps(stamp) == 0 => u8::MAX,
            false if !has_long_tie(stamp) => tie(stamp),
            _ => 0,
        }),
        long_tie_masks: column(|stamp| u8::from(has_long_tie(stamp)).wrapping_neg()),
    }
});

/// From a kind to the end of its tuple, or of its distance.
fn tuple_end(kind: u8) -> usize {
    match kind & (kind::REPEATED | kind::SAME) {
        0 if kind & kind::WIDE != 0 => 1 + WIDE_TUPLE_BYTES,
        0 => 1 + NARROW_TUPLE_BYTES,
        kind::REPEATED => 3,
        _ => 1,
    }
}

fn has_packet(kind: u8) -> bool {
    kind & (kind::SAME | kind::REPEATED) != kind::SAME
}

/// Finds the form of a record that has a body, spells out its class or is among the last. It has then
/// seen that the slice holds the whole record.
#[inline(never)]
fn open_form(
    (data, at): (&[u8], usize),
    forms: &[Form; 256],
    bodies: &mut impl BodyReader,
    form: &mut Form,
) -> Option<()> {
    let kind = *data.get(at)?;
    *form = forms[usize::from(kind)];
    if form.marks == 0 {
        (kind & kind::CLASS == kind::SPELLED_OUT && has_packet(kind)).then_some(())?;
        let mut fields = Fields { data, at: at + tuple_end(kind) };
        let [proto, flags] = fields.array()?;
        *form = Form::new(kind, Class::new(proto, flags, false), fields.at - at);
    }
    let mut end = at + form.width as usize;
    if kind & kind::BODY != 0 {
        let fingerprint_bytes = usize::from(form.fingerprint_mask) & FINGERPRINT_BYTES;
        let mut fields = Fields { data, at: end - fingerprint_bytes };
        let (number, has_data) = bodies.read(&mut fields, form.family as u8, form.marks as u8)?;
        let marks = (u16::from(has_data) * mark::DATA) | mark::BODY | mark::TELLING;
        end = fields.at + fingerprint_bytes;
        (form.detail, form.marks) = (number, form.marks & !mark::DATA | marks);
        form.width = (end - at) as u32;
    }
    (end <= data.len()).then_some(())
}

/// Reads up to [`MOST_RECORDS`] before `until`, as far as they have no rare fields. Says whether there was any.
#[inline(always)]
pub fn walk(
    (data, place): (&[u8], &mut Place),
    until: Time,
    bodies: &mut impl BodyReader,
    mut take: impl FnMut(Walked),
) -> bool {
    // No sum of a time and a stamp overflows below this.
    let until = until.min(Time::MAX - 1000 * format::MAX_TICKS);
    let Place { at: start, mut tuple_at, clock, .. } = *place;
    let (mut at, mut time, mut tie) = (start, clock.time, clock.tie);
    if !(FINGERPRINT_BYTES..data.len()).contains(&at)
        || data.len() >= u32::MAX as usize
        || time >= until
    {
        return false;
    }
    let (tables, bytes) = (&*TABLES, data.as_ptr());
    let (last_stamp_at, last_at) =
        (data.len().saturating_sub(STAMP_REACH), at + LEAST_RECORD_BYTES * (MOST_RECORDS - 1));
    let (limit, mut open) = (last_stamp_at.min(last_at), Form::default());
    // SAFETY: at each use, `at` is that of a kind in the slice, and `stamp_at` that of a stamp whose reach
    // is too. The stamp's predecessor is at least a kind, which follows a stamp.
    let word = |at: usize| u16::from_le_bytes(unsafe { *bytes.add(at).cast() });
    let byte = |at: usize| unsafe { *bytes.add(at) };

    macro_rules! take_record {
        ($kind:expr, $form:expr, $head:expr, $stamp_at:expr) => {
            let spelled_at = (at + 1).wrapping_sub(($head & $form.distance_mask).into());
            tuple_at = select_unpredictable($kind & kind::SAME != 0, tuple_at, spelled_at);
            let last = word($stamp_at - FINGERPRINT_BYTES);
            let fingerprint = Fingerprint(last & $form.fingerprint_mask);
            take(Walked { form: $form, tuple_at, time, tie, fingerprint });
            at = $stamp_at;
        };
    }
    // It leaves the walk with whether it stands at a stamp.
    macro_rules! pass_stamp {
        ($walk:lifetime, $kind:ident) => {
            // SAFETY: as above.
            let stamp = u64::from_le_bytes(unsafe { *bytes.add(at).cast() });
            let (first, width) = (usize::from(stamp as u8), STAMP_WIDTHS >> ((stamp << 2) % 64) & 7);
            let end = at + width as usize;
            let next_tie = tables.ties[first] | byte(end - 1) & tables.long_tie_masks[first];
            if next_tie >= 0x80 {
                break $walk true;
            }
            let ticks = tables.lap_ticks[first] | (stamp as u32 & tables.ticks_masks[first]) >> 4;
            (at, time, tie) = (end, time + u64::from(ticks) * clock.tick_ns, next_tie.into());
            $kind = (stamp >> (8 * width)) as u8;
            if time >= until {
                break $walk false;
            }
        };
    }
    let mut kind = byte(at);
    let is_at_stamp = 'walk: loop {
        // This loop calls nothing, and so keeps its registers.
        while let stamp_at = at + tables.widths[usize::from(kind)] as usize
            && stamp_at <= limit
        {
            prefetch(bytes.wrapping_add(at + LOADED_AHEAD_BYTES));
            take_record!(kind, &tables.forms[usize::from(kind)], word(at + 1), stamp_at);
            pass_stamp!('walk, kind);
        }
        if at > last_at || open_form((data, at), &tables.forms, bodies, &mut open).is_none() {
            break false;
        }
        let head = if at + 3 <= data.len() { word(at + 1) } else { 0 };
        take_record!(kind, &open, head, at + open.width as usize);
        if at > last_stamp_at {
            break true;
        }
        pass_stamp!('walk, kind);
    };
    (place.at, place.tuple_at, place.clock.time, place.clock.tie) = (at, tuple_at, time, tie);
    if is_at_stamp {
        let mut fields = Fields { data, at };
        place.head = place.clock.advance(&mut fields).ok_or(SliceError::Malformed);
        place.at = fields.at;
    }
    at > start
}
