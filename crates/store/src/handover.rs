//! In a reshape, a partition's leader sends an image of one cell after another to the cells' next
//! partitions. Those have all updates since the copying began, so any image from then on will do.

use super::upload::{Imager, Upload};
use crate::group::state_machine::{Context, LeaderTag};
use crate::message::layout::Generation;
use crate::message::map::GroupId;
use crate::message::store::{Command, Copied, ImageHead};
use crate::message::wire::pack;

#[derive(Default)]
pub(super) struct Handover {
    to: Option<Generation>,
    /// How many of the partition's cells have arrived.
    done: usize,
    /// The next one's image, with its checksum.
    upload: Option<(Upload, u32)>,
}

impl Handover {
    pub fn aim_at(&mut self, to: Option<Generation>, context: &mut Context) {
        if to != self.to {
            context.calls.cancel(|tag| *tag == LeaderTag::Handover);
            *self = Self { to, ..Self::default() };
        }
    }

    /// `cells` are the partition's. Returns whether it waits for an image.
    pub fn tend(
        &mut self,
        mut cells: impl Iterator<Item = u16>,
        imager: &mut dyn Imager,
        context: &mut Context,
    ) -> bool {
        let Some((to, cell)) = self.to.zip(cells.nth(self.done)) else { return false };
        let (nth, cell) = to.place_of(cell);
        if self.upload.is_none() {
            let image = imager.take_image(self.done as u16, to.fed_from);
            self.upload =
                image.map(|it| (Upload::new(ImageHead { cell, ..it.head }, it.bytes), it.checksum));
        }
        let Some((upload, checksum)) = &mut self.upload else { return true };
        if !context.is_running(LeaderTag::Handover) {
            let most = context.view.map.shape.tuning.transfer_piece_bytes as usize;
            let (piece, bytes) = upload.next_piece(most);
            let body = vec![pack(&Command::Copy { piece, checksum: *checksum }), bytes];
            context.calls.command(GroupId::Partition(to.first + nth), body, LeaderTag::Handover);
        }
        false
    }

    pub fn hear(&mut self, answer: Option<Copied>) {
        self.done += usize::from(answer == Some(Copied::Whole));
        self.upload.take_if(|_| answer != Some(Copied::Piece));
    }
}
