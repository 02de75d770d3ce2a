//! A store's rule state, built from its log. Large cells are loaded and saved on other threads, and
//! those help with many updates. The replica's own thread never waits for them.

use std::time::Duration;

use bytes::Bytes;
use seine_model::{Order, SECOND, Time};

use super::catalog::{Catalog, LoggedImage, LoggedReport};
use super::cell::{Cell, Rules, Tier};
use super::earlier::{self, Earlier};
use super::pending::Pending;
use crate::group::background::{Loan, POLL_EVERY};
use crate::group::state_machine::Rejection;
use crate::group::{Background, QUICK_PIECES};
use crate::message::layout::Generation;
use crate::message::map::Shape;
use crate::message::store::{Command, ImageHead, Skipped, Tally, Update, read_update, start_of};
use crate::message::wire::{self, WireError};
use crate::stored;

/// About what an update takes in the log.
pub(super) const UPDATE_BYTES: usize = 32;
/// One of several cells applies at most this part of a piece at a time.
const STEPS_IN_A_PIECE: usize = 8;
/// Fewer take less time than the turns in which cells leave and come back.
const LEAST_LENT_UPDATES: usize = 4_096;
/// No step ends within an instant. One of more pieces than this is left to other threads.
const MOST_PIECES_HERE: usize = 8;

/// To save a larger cell would hold up heartbeats. Output waits for it on any thread.
const SAVED_HERE_BYTES: usize = 128 << 20;

/// The packet time between tries to make an image that loads.
const RETRY_IMAGE_AFTER: Time = 5 * SECOND;

type Image = (ImageHead, Bytes);
type Trial = (Image, Result<(), Rejection>);

/// What a job gives back.
struct Done<T: Tier> {
    /// Its cell, or those that take its place.
    cells: Vec<Cell<T>>,
    output: Vec<T::Output>,
    image: Option<Image>,
    /// An empty buffer for the next updates.
    spare: Pending,
}

impl<T: Tier> Done<T> {
    fn of(cells: Vec<Cell<T>>) -> Self {
        Self { cells, output: Vec::new(), image: None, spare: Pending::default() }
    }
}

enum Place<T: Tier> {
    /// With the entries that are still to be read, and the pieces so far.
    Logged {
        updates: u64,
        unread: Vec<u64>,
        pieces: Vec<Bytes>,
    },
    Away(Loan<Result<Done<T>, Rejection>>),
    Here(Cell<T>),
}

struct Slot<T: Tier> {
    place: Place<T>,
    /// The cell has, or will have, all updates before this without being given them.
    time: Time,
    fresh: Pending,
}

pub struct Engine<T: Tier> {
    slots: Vec<Slot<T>>,
    /// As of the entries before `next_index`.
    frontiers: Vec<Order>,
    /// Whose they are. `None` stands for the first inputs, of which there are so many.
    generation: Option<Generation>,
    first_inputs: u16,
    pub(super) next_index: u64,
    /// All output before this is safe downstream.
    pub(super) held_from: Time,
    /// The output from then on. It is complete only up to [`Self::applied`].
    pub(super) held: Vec<T::Output>,
    /// Its leader has too much of that still to pass on, so it applies nothing.
    pub(super) is_backed_up: bool,
    /// Control has said that the alerts before this are saved.
    saved: Time,
    skipped: Option<Time>,
    /// The cell whose image is to be made, and then that image, before and after it has been loaded
    /// on trial. Only one that loads may take the place of the last, and of the log since.
    to_save: Option<usize>,
    untried: Option<Image>,
    trial: Option<Loan<Trial>>,
    image: Option<Image>,
    /// How the last trial went.
    pub(super) tried: Option<Result<(), (Time, String)>>,
    loads_in_background: bool,
    /// Whether the cells that are away only apply a few updates.
    is_advancing: bool,
    is_ready: bool,
    rules: Rules,
    pub(super) piece_bytes: usize,
    turn_bytes: usize,
}

impl<T: Tier> Engine<T> {
    pub(super) fn new(catalog: &Catalog, shape: &Shape) -> Result<Self, Rejection> {
        let piece_bytes = shape.tuning.transfer_piece_bytes;
        let images = if catalog.starts_undivided() { &[None][..] } else { &catalog.images };
        let mut engine = Self {
            slots: images.iter().map(Slot::of).collect(),
            frontiers: vec![start_of(catalog.start()); catalog.inputs.frontiers.len()],
            generation: catalog.inputs.generation,
            first_inputs: catalog.first_inputs,
            next_index: 0,
            held_from: 0,
            held: Vec::new(),
            is_backed_up: false,
            saved: 0,
            skipped: images.iter().flatten().filter_map(|image| image.head.skipped).max(),
            to_save: None,
            untried: None,
            trial: None,
            image: None,
            tried: None,
            loads_in_background: catalog.bytes() > QUICK_PIECES * piece_bytes,
            is_advancing: false,
            is_ready: false,
            rules: Rules::new(shape.secret),
            piece_bytes: piece_bytes as usize,
            turn_bytes: shape.tuning.update_piece_bytes() as usize,
        };
        #[cfg(feature = "planted-bugs")]
        if crate::planted::Bug::SkipBacklog.is_planted() {
            engine.frontiers.fill(start_of(catalog.reached()));
        }
        if let Some(earlier) = &catalog.earlier {
            engine.start_from(earlier)?;
        }
        Ok(engine)
    }

    fn start_from(&mut self, earlier: &Earlier) -> Result<(), Rejection> {
        let (inbox, held, saved) = earlier.contents::<T>()?;
        (self.held_from, self.held) = T::convert(held);
        let place =
            Place::Logged { updates: inbox.updates, unread: Vec::new(), pieces: vec![saved] };
        self.slots = vec![Slot { place, time: inbox.applied, fresh: Pending::default() }];
        for (run, until) in inbox.runs() {
            self.take_run(&run.updates, start_of(0)..start_of(until), |it| {
                earlier::read_update(it, run.from)
            });
        }
        self.frontiers = inbox.frontiers.into_iter().map(start_of).collect();
        Ok(())
    }

    /// Whether it has divided its keys, and updates have since turned up that name no cell.
    pub(super) fn is_outdated(&self, catalog: &Catalog) -> bool {
        self.slots.len() > 1 && self.applied() < catalog.inputs.cells_from
    }

    /// Everything before this is applied.
    pub(super) fn applied(&self) -> Time {
        self.slots.iter().map(|slot| slot.time).min().unwrap_or(0)
    }

    fn cells(&self) -> impl Iterator<Item = &Cell<T>> {
        self.slots.iter().filter_map(Slot::cell)
    }

    /// One of so many cells, once it has caught up with its log.
    pub(super) fn cell(&self, nth: usize, count: usize) -> Option<&Cell<T>> {
        self.slots.get(nth).filter(|_| self.is_ready && self.slots.len() == count)?.cell()
    }

    pub(super) fn has_all_cells(&self) -> bool {
        self.cells().count() == self.slots.len()
    }

    /// Whether it has once had nothing left to do.
    pub(super) fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub(super) fn oldest_unread_image(&self) -> Option<u64> {
        let unread = self.slots.iter().filter_map(|slot| match &slot.place {
            Place::Logged { unread, .. } => unread.last(),
            _ => None,
        });
        unread.min().copied()
    }

    fn last_skipped(&self) -> Option<Time> {
        self.cells().map(|cell| cell.skipped).fold(self.skipped, Option::max)
    }

    /// Of this store and all before it.
    pub(super) fn tally(&self, catalog: &Catalog) -> Tally {
        let skipped = Skipped { update_ns: self.last_skipped(), slice_ns: None };
        let own = Tally {
            store_bytes: self.cells().map(Cell::memory_bytes).sum::<usize>() as u64,
            store_hoard: self.cells().map(Cell::hoard).sum(),
            updates: self.cells().fold(0, |sum, cell| cell.updates.saturating_add(sum)),
            skipped: skipped.latest(catalog.inputs.skipped),
            ..Tally::default()
        };
        catalog.inputs.tallies.iter().copied().chain([own]).sum()
    }

    /// Says that all output before this time is safe downstream.
    pub(super) fn release(&mut self, until: Time) {
        if until > self.held_from {
            self.held_from = until;
            self.held.retain(|output| T::time_of(output) >= until);
        }
    }

    /// A replay and a standby make those alerts again. A leader counts what it holds, and drops it itself.
    pub(super) fn hear_saved(&mut self, saved: Time, leads: bool) {
        if saved > self.saved {
            self.saved = saved;
            self.held.retain(|output| leads || !T::is_saved(output, saved));
        }
        self.is_backed_up &= leads;
    }

    /// An image of the cell at this time or later, if it has been made. Otherwise the next work makes
    /// it, provided that the cell has come so far.
    pub(super) fn take_image(
        &mut self,
        catalog: &Catalog,
        cell: usize,
        from: Time,
    ) -> Option<Image> {
        let failed = self.tried.as_ref().and_then(|tried| tried.as_ref().err());
        let retry_from = failed.map_or(0, |(time, _)| time.saturating_add(RETRY_IMAGE_AFTER));
        let from = catalog.inputs.cells_from.max(from).max(retry_from);
        let is_next = |(head, _): &Image| usize::from(head.cell) == cell && head.time >= from;
        let image = self.image.take().filter(is_next);
        let is_divided = self.slots.len() == catalog.images.len();
        if image.is_none() && self.trial.is_none() && is_divided && self.slots[cell].time >= from {
            self.to_save = Some(cell);
        }
        image
    }

    pub(super) fn has_image_to_make(&self) -> bool {
        self.to_save.is_some()
    }

    fn make_image(&mut self, background: &Background) -> Result<(), Rejection> {
        let Some(nth) = self.to_save.take() else { return Ok(()) };
        let skipped = self.last_skipped();
        let Some(cell) = self.slots[nth].take_cell() else { return Ok(()) };
        let is_large = cell.memory_bytes() > SAVED_HERE_BYTES;
        self.run(nth, is_large.then_some(background), move || {
            let head =
                ImageHead { cell: nth as u16, time: cell.time, updates: cell.updates, skipped };
            let saved = cell.save();
            #[cfg(feature = "planted-bugs")]
            let saved = match crate::planted::Bug::SaveWrongly.is_planted() {
                true => [&saved[..], &[0]].concat().into(),
                false => saved,
            };
            Ok(Done { image: Some((head, saved)), ..Done::of(vec![cell]) })
        })
    }

    /// Loading takes several times as long as saving, and no output has to wait for it.
    fn try_image(&mut self, background: &Background) -> Result<(), Rejection> {
        let mut ended = None;
        if let Some((head, saved)) = self.untried.take() {
            let (rules, is_large) = (self.rules.clone(), saved.len() > self.piece_bytes);
            let trial = move || {
                let loaded = Cell::<T>::load(&rules, head.time, head.updates, &saved).map(drop);
                ((head, saved), loaded)
            };
            match is_large {
                true => self.trial = Some(Loan::start(background, trial)),
                false => ended = Some(trial()),
            }
        }
        if let Some(trial) = &self.trial {
            ended = trial.poll()?.or(ended);
        }
        if let Some(((head, saved), loaded)) = ended {
            (self.trial, self.image) = (None, loaded.is_ok().then_some((head, saved)));
            self.tried = Some(loaded.map_err(|Rejection(error)| {
                tracing::error!(
                    cell = head.cell,
                    error,
                    "an image does not load; the last one stays"
                );
                (head.time, format!("an image of its rule state does not load: {error}"))
            }));
        }
        Ok(())
    }

    /// Does about one transfer piece of work, so that no heartbeat waits. Returns how soon there is
    /// more.
    pub(super) fn work(
        &mut self,
        catalog: &Catalog,
        read: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        self.rules.follow(&catalog.inputs.schedule)?;
        let rules = self.rules.clone();
        self.release(catalog.forwarded());
        // A leader passes output on only while it has all cells, so it gets a turn as they return.
        if self.take_back()? || self.load_some(&rules, read, background)? {
            return Ok(Some(Duration::ZERO));
        }
        if self.applied() >= self.until() {
            let mut bytes = 0;
            while let Some(report) = catalog.report_from(self.next_index)
                && bytes < self.turn_bytes
            {
                let entry = read(report.index)?;
                bytes += entry.len();
                self.take_report(report, &entry)?;
            }
        }
        self.make_image(background)?;
        self.advance(&rules, background)?;
        self.divide_if_due(catalog, &rules, background)?;
        self.try_image(background)?;
        let has_unread = catalog.report_from(self.next_index).is_some();
        let is_away = !self.has_all_cells();
        let may_go_on =
            !is_away && !self.is_backed_up && (has_unread || self.applied() < self.until());
        self.is_ready |= !may_go_on && !is_away;
        let waits = is_away || self.trial.is_some();
        Ok(if may_go_on { Some(Duration::ZERO) } else { waits.then_some(POLL_EVERY) })
    }

    fn until(&self) -> Time {
        self.frontiers.iter().map(|frontier| frontier.moment.time).min().unwrap_or(0)
    }

    /// Returns whether any image is left to read.
    fn load_some(
        &mut self,
        rules: &Rules,
        read: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
        background: &Background,
    ) -> Result<bool, Rejection> {
        let mut bytes = 0;
        for nth in 0..self.slots.len() {
            let Slot { place: Place::Logged { updates, unread, pieces }, time, .. } =
                &mut self.slots[nth]
            else {
                continue;
            };
            while let Some(&index) = unread.last() {
                if bytes >= self.piece_bytes {
                    return Ok(true);
                }
                let (_, piece) = stored::load::<Command>(&read(index)?)?;
                bytes += piece.len();
                pieces.push(piece);
                unread.pop();
            }
            let (rules, time, updates) = (rules.clone(), *time, *updates);
            let mut pieces = std::mem::take(pieces);
            self.run(nth, self.loads_in_background.then_some(background), move || {
                let saved =
                    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
                drop(pieces);
                Ok(Done::of(vec![Cell::load(&rules, time, updates, &saved)?]))
            })?;
        }
        Ok(false)
    }

    fn take_report(&mut self, logged: LoggedReport, entry: &Bytes) -> Result<(), Rejection> {
        let (Command::Report(report), mut bulk) = stored::load(entry)? else {
            return Err(WireError::Malformed.into());
        };
        if std::mem::replace(&mut self.generation, report.generation) != report.generation {
            let Generation { count, serves_from, .. } =
                report.generation.unwrap_or(Generation::new(0, self.first_inputs));
            self.frontiers = vec![start_of(self.until().max(serves_from)); count.into()];
        }
        for span in report.spans.iter().take(logged.spans) {
            for &(input, len) in &span.inputs {
                // Two owners of a shard may report overlapping spans. Their output is the same.
                let frontier = &mut self.frontiers[usize::from(input)];
                let new = std::mem::replace(frontier, span.end().max(*frontier))..span.end();
                #[cfg(feature = "planted-bugs")]
                let new = match crate::planted::Bug::KeepOverlappingUpdates.is_planted() {
                    true => start_of(0)..new.end,
                    false => new,
                };
                let run = wire::take(&mut bulk, len as usize)?;
                if report.names_cells {
                    self.take_run(&run, new, |unread| read_update(unread, span.from));
                } else {
                    self.take_run(&run, new, |unread| earlier::read_update(unread, span.from));
                }
            }
        }
        self.next_index = logged.index + 1;
        Ok(())
    }

    #[inline]
    fn take_run(
        &mut self,
        mut unread: &[u8],
        new: std::ops::Range<Order>,
        read: impl for<'a> Fn(&mut &'a [u8]) -> Option<Update<'a>>,
    ) {
        let last = self.slots.len() - 1;
        while !unread.is_empty() {
            let update = read(&mut unread).filter(|(_, order, _)| *order < new.end);
            let Some((cell, order, update)) = update else {
                self.skipped = self.skipped.max(Some(new.end.moment.time.saturating_sub(1)));
                return tracing::error!("leaving out the rest of a malformed report");
            };
            let slot = &mut self.slots[usize::from(cell).min(last)];
            if order >= new.start && order.moment.time >= slot.time {
                slot.fresh.push(cell, order, update);
            }
        }
    }

    /// Over a piece of updates takes tens of milliseconds, and seconds if a flood's keys are packed.
    /// A leader that fell silent for so long would lose its lead, and so would each one after it.
    fn advance(&mut self, rules: &Rules, background: &Background) -> Result<(), Rejection> {
        if !self.has_all_cells() || self.is_backed_up {
            return Ok(());
        }
        let (until, piece) = (self.until(), self.turn_bytes.div_ceil(UPDATE_BYTES));
        let waiting = |slot: &Slot<T>| slot.cell().map_or(0, Cell::waiting) + slot.fresh.count();
        let updates: usize = self.slots.iter().filter(|it| it.time < until).map(waiting).sum();
        let most = piece.div_ceil(self.slots.len().min(STEPS_IN_A_PIECE));
        let is_replay = self.loads_in_background && !self.is_ready;
        let is_long = self.slots.iter().filter(|it| it.time < until).any(|slot| {
            let sorted = slot.cell().map_or(0, |cell| cell.next_step(until, most));
            sorted + slot.fresh.count() > MOST_PIECES_HERE * piece.max(LEAST_LENT_UPDATES)
        });
        self.is_advancing = !is_long
            && self.slots.len() > 1
            && (is_replay || updates > piece)
            && updates.min(most * self.slots.len()) >= LEAST_LENT_UPDATES;
        for nth in 0..self.slots.len() {
            let slot = &mut self.slots[nth];
            let Some(mut cell) = (slot.time < until).then(|| slot.take_cell()).flatten() else {
                continue;
            };
            let (rules, mut fresh) = (rules.clone(), std::mem::take(&mut slot.fresh));
            self.run(nth, (is_long || self.is_advancing).then_some(background), move || {
                let mut output = Vec::new();
                cell.advance(&rules, &mut fresh, (until, most), &mut output)?;
                Ok(Done { output, spare: fresh, ..Done::of(vec![cell]) })
            })?;
        }
        Ok(())
    }

    /// The state of an earlier release gets its cells once all updates to come name theirs.
    fn divide_if_due(
        &mut self,
        catalog: &Catalog,
        rules: &Rules,
        background: &Background,
    ) -> Result<(), Rejection> {
        if self.slots.len() < catalog.images.len()
            && self.applied() >= catalog.inputs.cells_from
            && let Some(cell) = self.slots[0].take_cell()
        {
            let (rules, background) =
                (rules.clone(), self.loads_in_background.then_some(background));
            self.run(0, background, move || Ok(Done::of(cell.divide(&rules)?)))?;
        }
        Ok(())
    }

    fn run(
        &mut self,
        nth: usize,
        background: Option<&Background>,
        job: impl FnOnce() -> Result<Done<T>, Rejection> + Send + 'static,
    ) -> Result<(), Rejection> {
        match background {
            Some(background) => self.slots[nth].place = Place::Away(Loan::start(background, job)),
            None => self.settle(nth, job()?),
        }
        Ok(())
    }

    /// It applies one cell's updates itself, since the other threads may all have long jobs. Returns
    /// whether it has, or the last cell has just come back.
    fn take_back(&mut self) -> Result<bool, Rejection> {
        let was_away = !self.has_all_cells();
        let helps = |slot: &Slot<T>| matches!(&slot.place, Place::Away(loan) if loan.do_here());
        let has_helped = self.is_advancing && self.slots.iter().rev().any(helps);
        for nth in 0..self.slots.len() {
            if let Place::Away(loan) = &self.slots[nth].place
                && let Some(done) = loan.poll()?
            {
                self.settle(nth, done?);
            }
        }
        self.is_advancing &= !self.has_all_cells();
        Ok(has_helped || was_away && self.has_all_cells())
    }

    fn settle(&mut self, nth: usize, Done { cells, output, image, spare }: Done<T>) {
        self.untried = image.or(self.untried.take());
        let (first_new, fresh) = (self.held.len(), std::mem::take(&mut self.slots[nth].fresh));
        self.held.extend(output);
        self.drop_released(first_new);
        let is_divided = cells.len() > 1;
        let here = |cell: Cell<T>| Slot {
            time: cell.time,
            place: Place::Here(cell),
            fresh: Pending::default(),
        };
        self.slots.splice(nth..=nth, cells.into_iter().map(here));
        if is_divided {
            fresh.iter().for_each(|(cell, order, it)| {
                self.slots[usize::from(cell)].fresh.push(cell, order, it)
            });
        } else {
            self.slots[nth].fresh = if fresh.count() == 0 { spare } else { fresh };
        }
    }

    /// A replay makes again what an earlier leader has sent on.
    fn drop_released(&mut self, first: usize) {
        let (from, saved) = (self.held_from, self.saved);
        let is_safe = |it: &mut T::Output| T::time_of(it) < from || T::is_saved(it, saved);
        self.held.extract_if(first.., is_safe).for_each(drop);
    }
}

impl<T: Tier> Slot<T> {
    fn of(image: &Option<LoggedImage>) -> Self {
        let head = image.as_ref().map(|image| image.head).unwrap_or_default();
        let unread = image.iter().flat_map(|image| image.indexes.iter().rev()).copied().collect();
        let place = Place::Logged { updates: head.updates, unread, pieces: Vec::new() };
        Self { place, time: head.time, fresh: Pending::default() }
    }

    fn cell(&self) -> Option<&Cell<T>> {
        if let Place::Here(cell) = &self.place { Some(cell) } else { None }
    }

    /// Its place must then be set.
    fn take_cell(&mut self) -> Option<Cell<T>> {
        self.cell()?;
        let nowhere = Place::Logged { updates: 0, unread: Vec::new(), pieces: Vec::new() };
        let Place::Here(cell) = std::mem::replace(&mut self.place, nowhere) else { return None };
        Some(cell)
    }
}
