//! A leader logs the stalest cell's image, a piece at a time as reports pay for it.

use bytes::Bytes;

use super::catalog::Catalog;
use super::cell::Tier;
use super::engine::Engine;
use crate::message::map::Clock;
use crate::message::store::{Command, ImageHead, ImagePiece};
use crate::message::wire::pack_to_vec;

pub struct Upload {
    head: ImageHead,
    sent: usize,
    unsent: Bytes,
}

impl Upload {
    pub(super) fn new(head: ImageHead, image: Bytes) -> Self {
        Self { head, sent: 0, unsent: image }
    }

    pub(super) fn next_piece(&mut self, most: usize) -> (ImagePiece, Bytes) {
        let bytes = self.unsent.split_to(self.unsent.len().min(most));
        let (head, before) = (self.head, self.sent);
        self.sent += 1;
        (ImagePiece { head, before, is_last: self.unsent.is_empty() }, bytes)
    }
}

/// The entry to propose now, if any. All earlier ones must be applied.
pub(super) fn next_piece<T: Tier>(
    upload: &mut Option<Upload>,
    catalog: &Catalog,
    engine: &mut Engine<T>,
    clock: &Clock,
) -> Option<Bytes> {
    let is_called_for = clock.is_draining
        && (catalog.stalest().1.saturating_add(1)..=engine.applied()).contains(&clock.horizon);
    if !is_called_for && !catalog.may_log_an_image(&clock.pressure) {
        return None;
    }
    if upload.is_none() {
        let (cell, time) = catalog.stalest();
        let (head, image) = engine.take_image(catalog, cell, time.saturating_add(1))?;
        *upload = Some(Upload::new(head, image));
    }
    // Whoever starts from the image cannot make the output before it again.
    let due = upload.as_mut().filter(|it| it.head.time <= engine.held_from)?;
    let (piece, bytes) = due.next_piece(engine.piece_bytes);
    upload.take_if(|_| piece.is_last);
    let mut entry = pack_to_vec(&Command::Image(piece));
    entry.extend_from_slice(&bytes);
    Some(entry.into())
}
