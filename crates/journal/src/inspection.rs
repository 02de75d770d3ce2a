//! A leader walks over a batch as the workers will, so that one which they could not read is not accepted.

use std::ops::Range;

use bytes::Bytes;
use seine_batch::{Cursor, Sum};
use seine_model::Time;

use crate::group::state_machine::Rejection;
use crate::message::journal::PulledBatch;
use crate::message::ledger::{Batch, Ledger};
use crate::message::map::Shape;

/// So few slices are still in the cache when they are read, and their memory serves the next.
const OPENED_AT_ONCE: usize = 8;

pub(super) fn inspect(
    ledger: Option<&Ledger>,
    shape: &Shape,
    batch: &Batch,
    slices: &Bytes,
) -> Result<(), Rejection> {
    // A batch that is repeated or fenced gets its verdict, and lies before the ledger's time.
    let is_new = |it: &&Ledger| {
        it.progress.session == batch.session && it.progress.next_batch <= batch.number
    };
    let Some(times) = ledger.filter(is_new).map(|it| it.times_of(batch)) else { return Ok(()) };
    let stated = Sum { frames: batch.accepted, checksum: batch.checksum };
    let is_sound = batch.slices.iter().all(|(shard, _)| *shard < shape.shards)
        && sum_of(batch, &times, slices.clone()) == Some(stated);
    // One that was changed on its way is dropped, and so is sent again.
    if is_sound || batch.envelope.is_some_and(|envelope| !envelope.is_intact(slices)) {
        return Ok(());
    }
    Err(Rejection(
        "a batch of packets is malformed: check the memory of the ingress's machine".into(),
    ))
}

fn sum_of(batch: &Batch, times: &Range<Time>, mut data: Bytes) -> Option<Sum> {
    let (mut sum, key) = (Sum::default(), batch.envelope.map(|it| it.key));
    for some in batch.slices.chunks(OPENED_AT_ONCE) {
        let listed = PulledBatch { key, slices: some.into(), times: times.clone() };
        for slice in listed.open(&mut data).ok()? {
            let mut cursor = Cursor::new(slice?);
            cursor.peek().ok()?.filter(|first| times.contains(&first.time))?;
            sum += cursor.sum(times.end).ok()?;
            cursor.is_empty().then_some(())?;
        }
    }
    Some(sum)
}
