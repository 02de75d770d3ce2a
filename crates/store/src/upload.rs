//! A leader logs the stalest cell's image, a piece at a time. Reports pay for it, or else time does
//! while a replay would be long.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_model::Time;

use super::catalog::Catalog;
use super::runner::Image;
use crate::group::state_machine::{Context, Notifier};
use crate::message::control::Note;
use crate::message::map::{Clock, View};
use crate::message::store::{Command, ImageHead, ImagePiece};
use crate::message::wire::pack_to_vec;
use crate::timers::RENEW_IMAGES_OVER;

/// Where a leader gets images.
pub(super) trait Imager {
    /// One of the cell at this time or later, if it has been made. Otherwise it is made once the cell
    /// has come so far.
    fn take_image(&mut self, cell: u16, from: Time) -> Option<Image>;

    /// From the time before which all output is safe downstream, to that which all cells have reached.
    fn progress(&self) -> Range<Time>;
}

pub(super) struct Upload {
    head: ImageHead,
    sent: usize,
    unsent: Bytes,
}

impl Upload {
    pub fn new(head: ImageHead, image: Bytes) -> Self {
        Self { head, sent: 0, unsent: image }
    }

    pub fn next_piece(&mut self, most: usize) -> (ImagePiece, Bytes) {
        let bytes = self.unsent.split_to(self.unsent.len().min(most));
        let (head, before) = (self.head, self.sent);
        self.sent += 1;
        (ImagePiece { head, before, is_last: self.unsent.is_empty() }, bytes)
    }
}

#[derive(Default)]
pub(super) struct Uploader {
    upload: Option<Upload>,
    /// The uptime at which time has paid for the last piece.
    paid_at: Duration,
    trouble_notifier: Notifier,
    drain_notifier: Notifier,
}

impl Uploader {
    /// Returns when more is due.
    pub fn propose(
        &mut self,
        catalog: &Catalog,
        imager: &mut dyn Imager,
        context: &mut Context,
    ) -> Duration {
        let (View { map, clock }, now) = (context.view, context.now.uptime);
        let piece_bytes = map.shape.tuning.transfer_piece_bytes as usize;
        if context.settled
            && let Some(piece) = self.next_piece(catalog, imager, (clock, now), piece_bytes)
            && !context.propose_packed(piece)
        {
            self.upload = None;
        }
        let waits = now < self.paid_at && catalog.has_long_replay(piece_bytes);
        if waits { self.paid_at } else { Duration::MAX }
    }

    /// The entry to propose now, if any. All earlier ones must be applied.
    pub fn next_piece(
        &mut self,
        catalog: &Catalog,
        imager: &mut dyn Imager,
        (clock, now): (&Clock, Duration),
        piece_bytes: usize,
    ) -> Option<Bytes> {
        let (Range { start: safe, end: applied }, (cell, time)) =
            (imager.progress(), catalog.stalest());
        let from = time.saturating_add(1);
        let is_called_for = clock.is_draining && (from..=applied).contains(&clock.horizon);
        let is_paid = self.paid_at <= now && catalog.has_long_replay(piece_bytes);
        if !is_called_for && !is_paid && !catalog.may_log_an_image(&clock.pressure) {
            return None;
        }
        if self.upload.is_none() {
            let image = imager.take_image(cell as u16, from)?;
            self.upload = Some(Upload::new(image.head, image.bytes));
        }
        // Whoever starts from the image cannot make the output before it again.
        let (piece, bytes) =
            self.upload.as_mut().filter(|it| it.head.time <= safe)?.next_piece(piece_bytes);
        self.upload.take_if(|_| piece.is_last);
        let share = bytes.len() as f64 / catalog.image_bytes().max(bytes.len() as u64 + 1) as f64;
        self.paid_at = now + RENEW_IMAGES_OVER.mul_f64(share);
        let mut entry = pack_to_vec(&Command::Image(piece));
        entry.extend_from_slice(&bytes);
        Some(entry.into())
    }

    /// Tells control why images fail, and that a drain has them all.
    pub fn tell(
        &mut self,
        catalog: &Catalog,
        trouble: Option<&String>,
        context: &mut Context,
    ) -> Duration {
        let (group, keeper) = context.seat;
        if let Some(error) = trouble.cloned() {
            self.trouble_notifier.tell(context, Note::Stopped { group, keeper, error });
        }
        let (clock, imaged) = (&context.view.clock, catalog.stalest().1);
        match clock.is_draining && imaged >= clock.horizon {
            true => self.drain_notifier.tell(context, Note::Imaged(group, imaged)),
            false => Duration::MAX,
        }
    }
}
