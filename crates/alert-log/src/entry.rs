//! Reads a few alerts of a stored [`Append`] without decoding the thousands around them.

use std::ops::Range;

use bytes::Bytes;
use seine_model::Time;

use super::index::Slot;
use crate::message::alert_log::{Append, SavedAlert};
use crate::message::wire::{self, WireError, pack};
use crate::stored::{self, Stored};

pub(super) struct Entry {
    first: u64,
    saved_at: Time,
    /// Packed, end to end.
    alerts: Bytes,
}

impl Entry {
    pub fn open(bytes: &Bytes) -> Result<Self, WireError> {
        // The index counts bytes in the present format.
        let ((first, saved_at, _count), alerts): ((_, _, usize), _) = match bytes.first() {
            Some(&format @ Append::UNCHANGED_SINCE..=wire::FORMAT) => {
                wire::unpack_format(format, bytes)
            }
            _ => wire::unpack(&pack(&stored::load::<Append>(bytes)?.0)),
        }?;
        Ok(Self { first, saved_at, alerts })
    }

    /// Starts at the slot that holds `offsets`, if that begins in this entry, or else at the top.
    pub fn read(
        &self,
        offsets: Range<u64>,
        slot: Option<&Slot>,
        out: &mut Vec<SavedAlert>,
    ) -> Result<(), WireError> {
        let (first, tail_bytes) =
            slot.map_or((self.first, self.alerts.len()), |it| (it.offsets.start, it.tail_bytes));
        let start = self.alerts.len().checked_sub(tail_bytes).ok_or(WireError::Malformed)?;
        let mut rest = &self.alerts[start..];
        for offset in first..offsets.end {
            let alert;
            (alert, rest) = postcard::take_from_bytes(rest).or(Err(WireError::Malformed))?;
            if offset >= offsets.start {
                out.push(SavedAlert { offset, saved_at: self.saved_at, alert });
            }
        }
        Ok(())
    }
}
