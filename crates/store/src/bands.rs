//! A keyed partition's leader merges what the runners of its bands give it.

use std::ops::Range;

use bytes::Bytes;
use seine_model::{Order, Time};

use super::keyed::Held;
use super::runner::Image;
use super::upload::Imager;
use crate::message::band::{ImagePart, Orders, Output, Results, WantedImage};
use crate::message::store::{Tally, read_update, start_of};
use crate::message::wire::WireError;

/// What the leader has of one band's output.
#[derive(Clone, Copy, Default)]
pub(super) struct Intake {
    pub taken: Order,
    /// Of the runner that has come furthest. `None` until one is level.
    pub tally: Option<Tally>,
}

impl Intake {
    /// Takes what is new, unless there is a gap before it.
    pub fn take(&mut self, output: &mut Output, held: &mut Held) -> Result<(), WireError> {
        let (bytes, Range { start, end }) =
            (std::mem::take(&mut output.updates), output.range.clone());
        if (start..end).contains(&self.taken) {
            let (mut unread, before) = (&bytes[..], held.len());
            while !unread.is_empty() {
                let update = read_update(&mut unread, output.from).filter(|it| it.1 < end);
                let Some((_, order, update)) = update else {
                    held.truncate(before);
                    return Err(WireError::Malformed);
                };
                held.extend((order >= self.taken).then(|| (order, update.to_vec())));
            }
            self.taken = end;
        }
        if end == self.taken {
            self.tally = Some(output.tally);
        }
        Ok(())
    }

    pub fn lacks(taken: Order, output: &Option<Output>) -> bool {
        output.as_ref().is_some_and(|output| taken < start_of(output.applied))
    }
}

struct Desk {
    cells: Range<usize>,
    intake: Intake,
    /// How far the runner is that the band belongs to.
    owner_at: Option<Time>,
    is_ready: bool,
    trouble: Option<String>,
}

#[derive(Default)]
pub(super) struct Bands {
    desks: Vec<Desk>,
    /// All output before this is safe downstream.
    pub held_from: Time,
    /// The output from then on. It is complete only up to [`Self::applied`].
    pub held: Held,
    wanted: Option<(u16, Time)>,
    /// The bytes so far of that image, with its checksum, and then the whole.
    arriving: Option<(u32, Vec<u8>)>,
    image: Option<Image>,
}

impl Bands {
    pub fn divide(&mut self, bands: Vec<Range<usize>>) {
        if bands.len() != self.desks.len() {
            let desk = |cells| Desk {
                cells,
                intake: Intake::default(),
                owner_at: None,
                is_ready: false,
                trouble: None,
            };
            *self = Self { desks: bands.into_iter().map(desk).collect(), ..Self::default() };
        }
    }

    pub fn cells(&self) -> impl ExactSizeIterator<Item = &Range<usize>> {
        self.desks.iter().map(|desk| &desk.cells)
    }

    /// The leader has all output before this.
    pub fn applied(&self) -> Time {
        self.desks.iter().map(|desk| desk.intake.taken.moment.time).min().unwrap_or(0)
    }

    /// `None` until each band has been heard.
    pub fn tally(&self) -> Option<Tally> {
        self.desks.iter().map(|desk| desk.intake.tally).sum()
    }

    pub fn are_ready(&self) -> bool {
        self.desks.iter().all(|desk| desk.is_ready)
    }

    pub fn trouble(&self) -> Option<&String> {
        self.desks.iter().find_map(|desk| desk.trouble.as_ref())
    }

    /// Says that all output before this time is safe downstream.
    pub fn release(&mut self, until: Time) {
        if until > self.held_from {
            self.held_from = until;
            self.held.retain(|(order, _)| order.moment.time >= until);
        }
    }

    /// The band has been given to another runner.
    pub fn forget_owner(&mut self, band: usize) {
        self.desks[band].owner_at = None;
    }

    /// Takes the bulk out of the results. No runner of this log has come beyond `latest`.
    pub fn hear(
        &mut self,
        (band, is_owner): (usize, bool),
        results: &mut Results,
        latest: Time,
    ) -> Result<(), WireError> {
        let is_sound = |it: &Output| it.from <= it.applied && it.range.end <= start_of(it.applied);
        results.exact.take_if(|it| it.applied > latest || !is_sound(it));
        if let Some(output) = &mut results.exact {
            self.release(output.from);
            let (intake, before) = (&mut self.desks[band].intake, self.held.len());
            // What is safe need not come.
            intake.taken = intake.taken.max(start_of(self.held_from.min(output.applied)));
            intake.take(output, &mut self.held)?;
            let from = self.held_from;
            self.held.extract_if(before.., |(order, _)| order.moment.time < from).for_each(drop);
        }
        let desk = &mut self.desks[band];
        desk.is_ready |= results.is_ready;
        if is_owner {
            desk.owner_at = results.exact.as_ref().map(|output| output.applied);
            desk.trouble = results.trouble.take();
        }
        let part = results.image.take().filter(|it| is_owner && it.head.time <= latest);
        part.into_iter().for_each(|part| self.take_part(part));
        Ok(())
    }

    fn take_part(&mut self, ImagePart { head, checksum, offset, bytes, is_last }: ImagePart) {
        if self.wanted.is_none_or(|(cell, from)| cell != head.cell || head.time < from) {
            return;
        }
        if offset == 0 && self.arriving.as_ref().is_none_or(|it| it.0 != checksum) {
            self.arriving = Some((checksum, Vec::new()));
        }
        let follows =
            |(known, so_far): &&mut (u32, Vec<u8>)| (*known, so_far.len()) == (checksum, offset);
        let Some((_, so_far)) = self.arriving.as_mut().filter(follows) else { return };
        so_far.extend_from_slice(&bytes);
        if is_last {
            let bytes = Bytes::from(std::mem::take(so_far));
            self.arriving = None;
            // Otherwise its runner is told that nothing has arrived.
            if crc32fast::hash(&bytes) == checksum {
                (self.wanted, self.image) = (None, Some(Image { head, bytes, checksum }));
            }
        }
    }

    /// But for the scout. Only the band's owner makes images, so the log keeps all that it needs.
    pub fn orders(&self, (band, is_owner): (usize, bool), results: &Results) -> Orders {
        let desk = &self.desks[band];
        let wanted = self.wanted.filter(|it| is_owner && desk.cells.contains(&it.0.into()));
        let arrived = self.arriving.as_ref().map(|(checksum, bytes)| (*checksum, bytes.len()));
        let applied = results.exact.as_ref().map(|output| output.applied);
        Orders {
            taken: desk.intake.taken,
            released: self.held_from,
            image: wanted.map(|(cell, from)| WantedImage { cell, from, arrived }),
            is_relieved: !is_owner && desk.owner_at >= applied,
            ..Orders::default()
        }
    }
}

impl Imager for Bands {
    fn take_image(&mut self, cell: u16, from: Time) -> Option<Image> {
        let image = self.image.take().filter(|it| it.head.cell == cell && it.head.time >= from);
        let wanted = image.is_none().then_some((cell, from));
        if std::mem::replace(&mut self.wanted, wanted) != wanted {
            self.arriving = None;
        }
        image
    }

    fn progress(&self) -> Range<Time> {
        self.held_from..self.applied()
    }
}

/// Whether the runner that gave these results must hear these orders now.
pub(super) fn are_urgent(orders: &Orders, results: &Results) -> bool {
    let gist = |it: &Orders| (it.image, it.scout.map(|(id, _)| id), it.is_relieved);
    gist(orders) != gist(&results.orders)
        || Intake::lacks(orders.taken, &results.exact)
        || orders.scout.is_some_and(|(_, taken)| Intake::lacks(taken, &results.scout))
}
