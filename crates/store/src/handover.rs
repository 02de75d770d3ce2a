//! In a reshape, a partition's leader sends an image of one cell after another to the cells' next
//! partitions. Those have all updates since the copying began, so any image from then on will do.

use super::catalog::Catalog;
use super::cell::Tier;
use super::engine::Engine;
use super::upload::Upload;
use crate::group::state_machine::{Context, LeaderTag};
use crate::message::layout::Generation;
use crate::message::map::GroupId;
use crate::message::store::{Command, Copied, ImageHead};
use crate::message::wire::pack;

#[derive(Default)]
pub struct Handover {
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

    /// `cells` are the partition's. Returns whether it waits for the engine to make an image.
    pub fn tend<T: Tier>(
        &mut self,
        mut cells: impl Iterator<Item = u16>,
        catalog: &Catalog,
        engine: &mut Engine<T>,
        context: &mut Context,
    ) -> bool {
        let Some((to, cell)) = self.to.zip(cells.nth(self.done)) else { return false };
        let (nth, cell) = to.place_of(cell);
        if self.upload.is_none() {
            self.upload =
                engine.take_image(catalog, self.done, to.fed_from).map(|(head, image)| {
                    let checksum = crc32fast::hash(&image);
                    (Upload::new(ImageHead { cell, ..head }, image), checksum)
                });
        }
        let Some((upload, checksum)) = &mut self.upload else { return true };
        if !context.is_running(LeaderTag::Handover) {
            let (piece, bytes) = upload.next_piece(engine.piece_bytes);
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
