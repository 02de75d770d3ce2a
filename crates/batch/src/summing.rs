//! Checks and sums a slice, for whoever needs none of its packets.

use std::hint::select_unpredictable as select;

use seine_model::{Body, Stamp, Time};

use crate::body::{self, Bare};
use crate::cursor::{Cursor, Record};
use crate::format::{Ends, Fields, NARROW_TUPLE_BYTES, SliceError, Sum, VERSION, WIDE_TUPLE_BYTES};
use crate::walk::{BodyReader, Form, Walked, walk};

struct Skipped;

impl BodyReader for Skipped {
    #[inline(always)]
    fn read(&mut self, fields: &mut Fields, proto: u8, flags: u8) -> Option<(u32, bool)> {
        if Bare::read(fields, proto, flags).is_none() {
            body::read(fields, VERSION, (proto, flags, false), &mut Body::default())?;
        }
        Some((0, false))
    }
}

impl Cursor {
    /// Passes over the frames before `until`. It fails wherever reading them would.
    pub fn sum(&mut self, until: Time) -> Result<Sum, SliceError> {
        let (mut sum, mut record) = (Sum::default(), Record::default());
        while self.place.head? && self.place.clock.time < until {
            if self.version != VERSION || !self.sum_common(until, &mut sum)? {
                self.read(&mut record)?;
                sum += record.sum();
            }
        }
        Ok(sum)
    }

    /// Says whether there was any such frame.
    #[inline(never)]
    fn sum_common(&mut self, until: Time, all: &mut Sum) -> Result<bool, SliceError> {
        let (data, mut sum, mut is_sound) = (&self.slice[..], *all, true);
        let add = |Walked { form, tuple_at, time, tie, .. }: Walked| {
            let is_wide = form.family & Form::WIDE != 0;
            let (len, side) = select(is_wide, (WIDE_TUPLE_BYTES, 16), (NARROW_TUPLE_BYTES, 4));
            let Some(tuple) = data.get(tuple_at..).and_then(|rest| rest.get(..len)) else {
                return is_sound = false;
            };
            // SAFETY: each of these lies within a tuple of its width.
            let (low, high, ports) = unsafe {
                let word = |at| u64::from_le_bytes(*tuple.as_ptr().add(at).cast());
                (word(0), word(side), (word(len - 8) >> 32) as u32)
            };
            let ends =
                Ends::of_tuple(select(is_wide, low ^ high, (low ^ high) as u32 as u64), ports);
            sum += Sum::of(ends, Stamp { time, source: 0, tie });
        };
        let has_read = walk((data, &mut self.place), until, &mut Skipped, add);
        *all = sum;
        is_sound.then_some(has_read).ok_or(SliceError::Malformed)
    }
}
