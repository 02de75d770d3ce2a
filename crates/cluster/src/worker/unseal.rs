//! Opens the sealed slices that a pull has brought.

use bytes::Bytes;
use seine_encryption::Opener;

use crate::message::journal::{PulledBatch, PulledSource};
use crate::message::wire::{self, WireError};

/// Every slice that `sources` list, in their order. One that does not open is `None`.
pub(super) fn open_slices(
    sources: &[PulledSource],
    mut data: Bytes,
) -> Result<Vec<Option<Bytes>>, WireError> {
    let mut opened = Vec::new();
    for batch @ PulledBatch { key, slices } in sources.iter().flat_map(|source| &source.batches) {
        let mut own = wire::take(&mut data, batch.bytes())?;
        let Some(opener) = key.as_ref().map(Opener::new) else {
            opened.extend(slices.iter().map(|&(_, len)| Some(own.split_to(len as usize))));
            continue;
        };
        let (mut plain, mut rest) = (Vec::with_capacity(own.len()), &own[..]);
        let places = Vec::from_iter(slices.iter().map(|&(shard, len)| {
            let (piece, from) = (rest.split_off(..len as usize)?, plain.len());
            opener.open(shard.into(), piece, &mut plain).then_some(from..plain.len())
        }));
        let plain = Bytes::from(plain);
        opened.extend(places.into_iter().map(|place| Some(plain.slice(place?))));
    }
    Ok(opened)
}
