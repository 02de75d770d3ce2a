//! Computes one band of a store's cells. It says what it needs from the log, and is supplied with that.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use seine_model::{Order, Time};

use super::cell::{Cell, Rules, Tier};
use super::cells::{Cells, Saved};
use super::earlier;
use super::scout::Scout;
use super::supply::load_report;
use crate::group::Background;
use crate::group::background::{JobKind, Loan};
use crate::group::state_machine::Rejection;
use crate::message::band::{Entry, Need, Orders, Start, Supply, Want};
use crate::message::compressed::compress;
use crate::message::layout::Generation;
use crate::message::map::{Map, Shape};
use crate::message::scout::ScoutId;
use crate::message::store::{ImageHead, Tally, Update, read_update, start_of};
use crate::message::wire::{self, WireError};
use crate::timers::RETRY_IMAGE_AFTER;

const MOST_PIECES_ASKED: usize = 512;
/// That makes 16 for a cell by default.
const PIECE_BYTES_PER_PROMPT_KEY: u64 = 64 << 10;

#[derive(Clone)]
pub(super) struct Image {
    pub head: ImageHead,
    pub bytes: Bytes,
    pub checksum: u32,
}

/// A cell whose image is still arriving.
struct Unloaded {
    head: ImageHead,
    unread: VecDeque<u64>,
    pieces: Vec<Bytes>,
}

/// Only an image that loads may take the place of the last, and of the log since.
enum Making {
    Nothing,
    Saving,
    Trying(Loan<(Image, Result<(), Rejection>)>),
    Made(Image),
}

/// How far it has read the log.
#[derive(Default)]
struct Reading {
    next_index: u64,
    /// Each input's place, and whether a span has brought it there.
    frontiers: Vec<(Order, bool)>,
    /// Whose they are. `None` stands for the first inputs, of which there are so many.
    generation: Option<Generation>,
    first_inputs: u16,
    is_level: bool,
    /// What the inputs had reached after each of the last two stretches, and the bytes since. It reads
    /// on only once the first is applied.
    stretches: [Time; 2],
    stretch_bytes: usize,
    skipped: Option<Time>,
}

pub(super) struct Runner<T: Tier> {
    /// Empty until it has started.
    cells: Cells<T>,
    unloaded: VecDeque<Unloaded>,
    reading: Reading,
    pub cells_from: Time,
    /// Into how many its one cell is still to be divided.
    undivided: Option<usize>,
    rules: Rules,
    stretch_bytes: usize,
    /// Until it is ready: from where it was to where the log was then.
    lap: Option<Range<Time>>,
    is_ready: bool,
    /// How often it has begun again, each time with an empty `held`.
    pub restarts: u64,

    /// All output before this is safe downstream.
    pub held_from: Time,
    /// The output from then on. It is complete only up to [`Self::applied`].
    pub held: Vec<T::Output>,
    /// Its leader has too much of that still to pass on, so it applies nothing.
    pub is_backed_up: bool,
    /// Control has said that the alerts before this are saved.
    saved: Time,

    /// The cell whose image is wanted, and from what time on.
    wanted: Option<(u16, Time)>,
    making: Making,
    /// The time of the last image, and why it did not load.
    pub failed_image: Option<(Time, String)>,
    /// Whether the state has been built again since an image failed to load. That cures damage in
    /// memory, and to repeat it would only hold alerts up.
    is_rebuilt: bool,

    pub scout: Option<Scout<T>>,
    /// The last from a keyed partition's leader.
    pub orders: Orders,
}

impl<T: Tier> Runner<T> {
    pub fn new(shape: &Shape) -> Self {
        let prompt_keys = (shape.tuning.transfer_piece_bytes / PIECE_BYTES_PER_PROMPT_KEY) as usize;
        Self::blank(Rules::new(shape.secret, prompt_keys), shape.tuning.message_bytes() / 2)
    }

    fn blank(rules: Rules, stretch_bytes: usize) -> Self {
        Self {
            cells: Cells::new((0, 0), []),
            unloaded: VecDeque::new(),
            reading: Reading::default(),
            cells_from: 0,
            undivided: None,
            rules,
            stretch_bytes,
            lap: None,
            is_ready: false,
            restarts: 0,
            held_from: 0,
            held: Vec::new(),
            is_backed_up: false,
            saved: 0,
            wanted: None,
            making: Making::Nothing,
            failed_image: None,
            is_rebuilt: false,
            scout: None,
            orders: Orders::default(),
        }
    }

    /// Begins again from the images, which is always safe.
    pub fn restart(&mut self, background: &Background) {
        let Self { restarts, saved, is_rebuilt, .. } = *self;
        let blank =
            Self::blank(Rules::new(self.rules.secret, self.rules.prompt_keys), self.stretch_bytes);
        let next = Self { restarts: restarts + 1, saved, is_rebuilt, ..blank };
        std::mem::replace(self, next).discard(background);
    }

    pub fn discard(mut self, background: &Background) {
        self.drop_scout(background);
        self.cells.discard(background);
    }

    pub fn need(&self) -> Need {
        let (applied, reading) = (self.applied(), &self.reading);
        let want = if self.cells.count() == 0 {
            Want::Start
        } else if !self.unloaded.is_empty() {
            let unread = self.unloaded.iter().flat_map(|it| &it.unread);
            Want::Pieces(unread.take(MOST_PIECES_ASKED).copied().collect())
        } else if applied < reading.stretches[0].min(reading.until()) {
            Want::Nothing
        } else {
            let until = reading.until().max(applied);
            Want::Reports { from: reading.next_index, until, is_behind: !reading.is_level }
        };
        Need { want, applied, last_rules: self.rules.last() }
    }

    pub fn take(&mut self, supply: Supply, background: &Background) -> Result<(), Rejection> {
        match supply {
            Supply::Start(start) => self.start(*start)?,
            Supply::Rules(from, rules) => self.rules.add(from, &rules)?,
            Supply::Pieces(pieces) => self.take_pieces(pieces, background),
            Supply::Reports { entries, has_more, reached } => {
                self.chase(reached);
                self.reading.stretch_bytes +=
                    entries.iter().map(|it| it.bytes.len()).sum::<usize>();
                self.reading.is_level = !has_more;
                for entry in entries {
                    if !self.reading.take(&entry, &mut self.cells)? {
                        tracing::warn!("the log is not the one that this runner has read");
                        self.restart(background);
                        break;
                    }
                }
                if self.reading.stretch_bytes >= self.stretch_bytes {
                    self.reading.stretches = [self.reading.stretches[1], self.reading.until()];
                    self.reading.stretch_bytes = 0;
                }
            }
            Supply::Gone => self.restart(background),
        }
        Ok(())
    }

    /// Under a steady backlog it never has nothing to do. It is then as ready as it will get once a
    /// lap has gained nothing on the log.
    fn chase(&mut self, reached: Time) {
        let next = self.applied()..reached.max(self.applied());
        if self.is_whole() && self.lap.as_ref().is_none_or(|lap| lap.end <= next.start) {
            let last = self.lap.replace(next.clone());
            self.is_ready |= last.is_some_and(|it| it.end - it.start <= next.end - next.start);
        }
    }

    fn is_whole(&self) -> bool {
        self.cells.is_loaded() && self.undivided.is_none()
    }

    fn start(&mut self, start: Start) -> Result<(), Rejection> {
        let Start { images, generation, first_inputs, cells_from, .. } = start;
        let (first, all) = (start.first_cell.into(), start.all_cells.into());
        let inputs = generation.map_or(first_inputs, |it| it.count);
        let mut frontiers = vec![(start_of(start.from), false); inputs.into()];
        let unloaded = |(head, unread): (_, Vec<_>)| Unloaded {
            head,
            unread: unread.into(),
            pieces: Vec::new(),
        };
        (self.unloaded, self.cells_from) = (images.into_iter().map(unloaded).collect(), cells_from);
        let is_undivided = cells_from > 0 && self.unloaded.iter().all(|it| it.unread.is_empty());
        self.undivided = Some(all).filter(|all| is_undivided && *all > 1);
        let place = if is_undivided { (0, 1) } else { (first, all) };
        self.cells = Cells::new(place, self.unloaded.iter().map(|it| it.head.time));
        let mut reading = Reading { generation, first_inputs, ..Reading::default() };
        if let Some(snapshot) = start.earlier {
            let (inbox, held, saved) = earlier::contents::<T>(&snapshot)?;
            (self.held_from, self.held) = T::convert(held);
            let (time, updates) = (inbox.applied, inbox.updates);
            let head = ImageHead { time, updates, ..ImageHead::default() };
            self.unloaded =
                [Unloaded { head, unread: VecDeque::new(), pieces: vec![saved] }].into();
            self.cells = Cells::new((0, 1), [time]);
            for (run, until) in inbox.runs() {
                let new = start_of(0)..start_of(until);
                reading.take_run(&run.updates, new, &mut self.cells, |unread| {
                    earlier::read_update(unread, run.from)
                });
            }
            frontiers = inbox.frontiers.iter().map(|time| (start_of(*time), false)).collect();
        }
        self.reading = Reading { frontiers, ..reading };
        self.release(start.released);
        Ok(())
    }

    fn take_pieces(&mut self, pieces: Vec<Bytes>, background: &Background) {
        let mut pieces = pieces.into_iter();
        while let Some(next) = self.unloaded.front_mut() {
            while !next.unread.is_empty() {
                let Some(piece) = pieces.next() else { return };
                next.unread.pop_front();
                next.pieces.push(piece);
            }
            let image = (next.head, std::mem::take(&mut next.pieces));
            let nth = self.cells.count() - self.unloaded.len();
            self.cells.load(nth, image, &self.rules, background);
            self.unloaded.pop_front();
        }
    }

    /// Takes back what other threads have done, and gives them more.
    pub fn work(&mut self, background: &Background) -> Result<(), Rejection> {
        let first_new = self.held.len();
        for saved in self.cells.collect(&mut self.held)? {
            match (saved.for_scout, &mut self.scout) {
                (None, _) => self.making = self.try_image(saved, background),
                (Some(id), Some(scout)) if id == scout.id => scout.take_copy(saved, background),
                _ => {}
            }
        }
        // A replay makes again what has been sent on.
        let (from, saved) = (self.held_from, self.saved);
        let is_safe = |it: &mut T::Output| T::time_of(it) < from || T::is_saved(it, saved);
        self.held.extract_if(first_new.., is_safe).for_each(drop);

        self.end_trial(background)?;
        let (applied, until) = (self.applied(), self.reading.until());
        self.rules.forget(applied);
        if self.cells.is_loaded() && self.cells.is_idle() && applied >= self.cells_from {
            let count = self.undivided.take();
            count.into_iter().for_each(|it| self.cells.divide(it, &self.rules, background));
        }
        self.is_ready |=
            self.is_whole() && (self.reading.is_level && applied >= until || self.is_backed_up);
        self.make_image(background);
        self.work_on_scout(background);
        if !self.is_backed_up {
            // The steps of level runners must not queue behind a replay's.
            let kind = if self.is_ready { JobKind::Step } else { JobKind::Long };
            let mut rules = self.rules.clone();
            // No firing may wait in a cell that is about to be divided.
            rules.prompt_keys = self.undivided.map_or(rules.prompt_keys, |_| usize::MAX);
            self.cells.advance(&rules, until, (background, kind));
        }
        Ok(())
    }

    /// Everything before this is applied.
    pub fn applied(&self) -> Time {
        self.cells.applied()
    }

    pub fn is_idle(&self) -> bool {
        self.cells.is_idle()
    }

    /// Whether it has once had nothing left to do, or has stopped gaining on the log.
    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// `None` until its cells have loaded.
    pub fn tally(&self) -> Option<Tally> {
        let mut tally = self.cells.is_loaded().then(|| self.cells.tally())?;
        tally.skipped.update_ns = tally.skipped.update_ns.max(self.reading.skipped);
        Some(tally)
    }

    pub fn memory_bytes(&self) -> u64 {
        let copy = self.scout.as_ref().map_or(0, |scout| scout.tally().store_bytes);
        self.cells.tally().store_bytes + copy
    }

    pub fn next_index(&self) -> u64 {
        self.reading.next_index
    }

    pub fn oldest_unread_image(&self) -> Option<u64> {
        self.unloaded.iter().filter_map(|it| it.unread.front()).min().copied()
    }

    /// Says that all output before this time is safe downstream.
    pub fn release(&mut self, until: Time) {
        if until > self.held_from {
            self.held_from = until;
            self.held.retain(|output| T::time_of(output) >= until);
        }
    }

    /// A replay and a standby make those alerts again. A leader counts what it holds, and drops it itself.
    pub fn hear_saved(&mut self, saved: Time, leads: bool) {
        if saved > self.saved {
            self.saved = saved;
            self.held.retain(|output| leads || !T::is_saved(output, saved));
        }
    }

    /// Drops what only a leader has asked of it.
    pub fn stand_by(&mut self, background: &Background) {
        (self.is_backed_up, self.orders) = Default::default();
        self.want_image(None);
        self.drop_scout(background);
    }
}

/// Images.
impl<T: Tier> Runner<T> {
    /// Of one of the store's cells, at this time or later. Returns it once it has been made.
    pub fn want_image(&mut self, wanted: Option<(u16, Time)>) -> Option<&Image> {
        self.wanted = wanted;
        if matches!(self.making, Making::Made(_)) && self.image().is_none() {
            self.making = Making::Nothing;
        }
        self.image()
    }

    pub fn image(&self) -> Option<&Image> {
        let (Making::Made(image), Some((cell, from))) = (&self.making, self.wanted) else {
            return None;
        };
        (image.head.cell == cell && image.head.time >= from).then_some(image)
    }

    pub fn make_image(&mut self, background: &Background) {
        self.want_image(self.wanted);
        let (Making::Nothing, Some((cell, from)), None) =
            (&self.making, self.wanted, self.undivided)
        else {
            return;
        };
        let failed_at = self.failed_image.as_ref().map(|(time, _)| *time);
        let retry_from = failed_at.map_or(0, |time| time.saturating_add(RETRY_IMAGE_AFTER));
        if let Some(nth) = self.cells.slot_of(cell)
            && self.cells.time_of(nth) >= from.max(self.cells_from).max(retry_from)
            && self.cells.save(nth, None, background)
        {
            self.making = Making::Saving;
        }
    }

    /// Loading takes several times as long as saving, and no output has to wait for it.
    fn try_image(&self, Saved { mut head, bytes, .. }: Saved, background: &Background) -> Making {
        #[cfg(feature = "planted-bugs")]
        let bytes = match crate::planted::Bug::SaveWrongly.is_planted() {
            true => [&bytes[..], &[0]].concat().into(),
            false => bytes,
        };
        head.skipped = head.skipped.max(self.reading.skipped);
        // A reshape or a drain waits for one image after another.
        let kind = if bytes.len() < self.stretch_bytes { JobKind::Step } else { JobKind::Long };
        let rules = self.rules.clone();
        Making::Trying(Loan::start(background, kind, move || {
            let loaded = Cell::<T>::check(&rules, head.time, &bytes);
            let bytes = Bytes::from(compress(&bytes, 1));
            (Image { head, checksum: crc32fast::hash(&bytes), bytes }, loaded)
        }))
    }

    fn end_trial(&mut self, background: &Background) -> Result<(), Rejection> {
        let Making::Trying(trial) = &self.making else { return Ok(()) };
        let Some((image, loaded)) = trial.poll()? else { return Ok(()) };
        let ImageHead { cell, time, .. } = image.head;
        self.making = if loaded.is_ok() { Making::Made(image) } else { Making::Nothing };
        self.failed_image = loaded.err().map(|Rejection(error)| {
            tracing::error!(cell, error, "an image does not load; the last one stays");
            (time, format!("an image of its rule state does not load: {error}"))
        });
        let has_failed = self.failed_image.is_some();
        if !std::mem::replace(&mut self.is_rebuilt, has_failed) && has_failed {
            self.restart(background);
        }
        Ok(())
    }
}

/// Its part of the scout.
impl<T: Tier> Runner<T> {
    /// Keeps the scout that is wanted, with so many inputs, from when it has caught up with the log.
    pub fn follow_scout(
        &mut self,
        wanted: Option<(ScoutId, u16)>,
        map: &Map,
        background: &Background,
    ) {
        let wanted = wanted.filter(|_| self.is_ready);
        if wanted.map(|(id, _)| id) != self.scout.as_ref().map(|scout| scout.id) {
            self.drop_scout(background);
            self.scout = wanted.and_then(|wanted| {
                Scout::new(wanted, self.cells.blank_copy(), self.rules.clone(), map).ok()
            });
            self.work_on_scout(background);
        }
    }

    fn work_on_scout(&mut self, background: &Background) {
        let Some(scout) = &mut self.scout else { return };
        if let Err(Rejection(error)) = scout.work(&mut self.cells, background) {
            tracing::warn!(error, "the scout's rule state is copied again");
            self.drop_scout(background);
        }
    }

    fn drop_scout(&mut self, background: &Background) {
        self.scout.take().into_iter().for_each(|scout| scout.discard(background));
    }
}

impl Reading {
    fn until(&self) -> Time {
        self.frontiers.iter().map(|(frontier, _)| frontier.moment.time).min().unwrap_or(0)
    }

    /// False if the entry does not follow those before it.
    fn take<T: Tier>(&mut self, entry: &Entry, cells: &mut Cells<T>) -> Result<bool, WireError> {
        let ((report, mut bulk), applied) = (load_report(&entry.bytes)?, cells.applied());
        if std::mem::replace(&mut self.generation, report.generation) != report.generation {
            let Generation { count, serves_from, .. } =
                report.generation.unwrap_or(Generation::new(0, self.first_inputs));
            self.frontiers = vec![(start_of(self.until().max(serves_from)), false); count.into()];
        }
        for span in report.spans.iter().take(entry.spans) {
            for &(input, len) in &span.inputs {
                let (frontier, is_heard) =
                    self.frontiers.get_mut(usize::from(input)).ok_or(WireError::Malformed)?;
                if std::mem::replace(is_heard, true)
                    && span.from > frontier.moment.time.max(applied)
                {
                    return Ok(false);
                }
                // Two owners of a shard may report overlapping spans. Their output is the same.
                let new = std::mem::replace(frontier, span.end().max(*frontier))..span.end();
                #[cfg(feature = "planted-bugs")]
                let new = match crate::planted::Bug::KeepOverlappingUpdates.is_planted() {
                    true => start_of(0)..new.end,
                    false => new,
                };
                let run = wire::take(&mut bulk, len as usize)?;
                if report.names_cells {
                    self.take_run(&run, new, cells, |it| read_update(it, span.from));
                } else {
                    self.take_run(&run, new, cells, |it| earlier::read_update(it, span.from));
                }
            }
        }
        self.next_index = entry.index.saturating_add(1);
        Ok(true)
    }

    #[inline]
    fn take_run<T: Tier>(
        &mut self,
        mut unread: &[u8],
        new: Range<Order>,
        cells: &mut Cells<T>,
        read: impl for<'a> Fn(&mut &'a [u8]) -> Option<Update<'a>>,
    ) {
        while !unread.is_empty() {
            let update = read(&mut unread).filter(|(_, order, _)| *order < new.end);
            let Some((cell, order, update)) = update else {
                self.skipped = self.skipped.max(Some(new.end.moment.time.saturating_sub(1)));
                return tracing::error!("leaving out the rest of a malformed report");
            };
            if order >= new.start {
                cells.push(cell, order, update);
            }
        }
    }
}
