//! A leader logs the stalest cell's image, a piece at a time as reports pay for it.

use bytes::Bytes;

use super::catalog::Catalog;
use super::cell::Tier;
use super::engine::Engine;
use crate::message::store::{Command, ImageHead, ImagePiece};
use crate::message::wire::pack_to_vec;

pub(crate) struct Upload {
    head: ImageHead,
    sent: usize,
    unsent: Bytes,
}

/// The entry to propose now, if any. All earlier ones must be applied.
pub(super) fn next_piece<T: Tier>(
    upload: &mut Option<Upload>,
    catalog: &Catalog,
    engine: &mut Engine<T>,
) -> Option<Bytes> {
    if !catalog.may_log_an_image() {
        return None;
    }
    if upload.is_none() {
        let (head, unsent) = engine.take_image(catalog)?;
        *upload = Some(Upload { head, sent: 0, unsent });
    }
    // Whoever starts from the image cannot make the output before it again.
    let Upload { head, sent, unsent } =
        upload.as_mut().filter(|it| it.head.time <= engine.held_from)?;
    let bytes = unsent.split_to(unsent.len().min(engine.piece_bytes));
    let piece = ImagePiece { head: *head, before: *sent, is_last: unsent.is_empty() };
    *sent += 1;
    upload.take_if(|_| piece.is_last);
    let mut entry = pack_to_vec(&Command::Image(piece));
    entry.extend_from_slice(&bytes);
    Some(entry.into())
}
