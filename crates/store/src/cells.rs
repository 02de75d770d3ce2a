//! A band's cells. All work on them is lent to other threads, so whoever holds them never waits.

use bytes::Bytes;
use seine_model::{Order, Time};

use super::cell::{Cell, Rules, Tier};
use super::pending::Pending;
use crate::group::Background;
use crate::group::background::{JobKind, Loan};
use crate::group::state_machine::Rejection;
use crate::message::scout::ScoutId;
use crate::message::store::{ImageHead, Skipped, Tally};
use crate::message::wire::WireError;

/// Fewer take less time than it takes to wake another thread.
const LEAST_JOB_UPDATES: usize = 4_096;
/// For one cell in one job. They take some tens of milliseconds, so output flows in a backlog too.
const MOST_STEP_UPDATES: usize = 32_768;

/// A cell's state at one time.
pub(super) struct Saved {
    pub head: ImageHead,
    pub bytes: Bytes,
    pub for_scout: Option<ScoutId>,
}

/// What a job gives back.
struct Done<T: Tier> {
    /// Each with its slot's number, and an empty buffer for the next updates.
    cells: Vec<(usize, Cell<T>, Pending)>,
    output: Vec<T::Output>,
    saved: Option<Saved>,
}

impl<T: Tier> Done<T> {
    fn of(cells: impl IntoIterator<Item = (usize, Cell<T>)>) -> Self {
        let cells = cells.into_iter().map(|(nth, cell)| (nth, cell, Pending::default()));
        Self { cells: cells.collect(), output: Vec::new(), saved: None }
    }
}

struct Slot<T> {
    /// `None` while a job has it.
    cell: Option<Cell<T>>,
    /// The cell has, or will have, all updates before this without being given them.
    time: Time,
    fresh: Pending,
    /// As of its last job, or `None` until it has loaded.
    tally: Option<Tally>,
}

pub(super) struct Cells<T: Tier> {
    /// The first one's number, and how many the store has.
    first: usize,
    all: usize,
    slots: Vec<Slot<T>>,
    jobs: Vec<Loan<Result<Done<T>, Rejection>>>,
}

impl<T: Tier> Cells<T> {
    /// Each is then to be [loaded](Self::load).
    pub fn new((first, all): (usize, usize), times: impl IntoIterator<Item = Time>) -> Self {
        let slots = times.into_iter().map(Slot::new).collect();
        Self { first, all, slots, jobs: Vec::new() }
    }

    /// As many, at the same place in the store.
    pub fn blank_copy(&self) -> Self {
        Self::new((self.first, self.all), vec![0; self.slots.len()])
    }

    pub fn count(&self) -> usize {
        self.slots.len()
    }

    /// Which of these is that cell of the store's.
    pub fn slot_of(&self, cell: u16) -> Option<usize> {
        usize::from(cell).checked_sub(self.first).filter(|nth| *nth < self.slots.len())
    }

    pub fn time_of(&self, nth: usize) -> Time {
        self.slots[nth].time
    }

    /// Everything before this is applied.
    pub fn applied(&self) -> Time {
        self.slots.iter().map(|slot| slot.time).min().unwrap_or(0)
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn loaded(&self) -> usize {
        self.slots.iter().filter(|slot| slot.tally.is_some()).count()
    }

    pub fn is_loaded(&self) -> bool {
        !self.slots.is_empty() && self.loaded() == self.slots.len()
    }

    pub fn tally(&self) -> Tally {
        self.slots.iter().filter_map(|slot| slot.tally).sum()
    }

    /// Leaves out an update of another band's cell, and one that its cell has had.
    #[inline]
    pub fn push(&mut self, cell: u16, order: Order, update: &[u8]) {
        let nth = usize::from(cell).min(self.all.saturating_sub(1)).wrapping_sub(self.first);
        if let Some(slot) = self.slots.get_mut(nth)
            && order.moment.time >= slot.time
        {
            slot.fresh.push(cell, order, update);
        }
    }

    pub fn load(
        &mut self,
        nth: usize,
        (head, mut pieces): (ImageHead, Vec<Bytes>),
        rules: &Rules,
        background: &Background,
    ) {
        self.slots[nth].time = head.time;
        let (rules, kind) =
            (rules.clone(), if head.time == 0 { JobKind::Step } else { JobKind::Long });
        self.jobs.push(Loan::start(background, kind, move || {
            let saved = if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() };
            drop(pieces);
            let mut cell = Cell::load(&rules, head.time, head.updates, &saved)?;
            cell.skipped = head.skipped;
            Ok(Done::of([(nth, cell)]))
        }));
    }

    /// False if a job has that cell.
    pub fn save(
        &mut self,
        nth: usize,
        for_scout: Option<ScoutId>,
        background: &Background,
    ) -> bool {
        let Some(cell) = self.slots[nth].cell.take() else { return false };
        let (number, Cell { time, updates, skipped, .. }) = ((self.first + nth) as u16, &cell);
        let head = ImageHead { cell: number, time: *time, updates: *updates, skipped: *skipped };
        self.jobs.push(Loan::start(background, JobKind::Step, move || {
            let saved = Some(Saved { head, bytes: cell.save(), for_scout });
            Ok(Done { saved, ..Done::of([(nth, cell)]) })
        }));
        true
    }

    /// Takes each cell towards `until`.
    pub fn advance(
        &mut self,
        rules: &Rules,
        until: Time,
        (background, kind): (&Background, JobKind),
    ) {
        let (mut jobs, mut updates) = (Vec::new(), LEAST_JOB_UPDATES);
        for (nth, slot) in self.slots.iter_mut().enumerate().filter(|(_, it)| it.time < until) {
            let Some(cell) = slot.cell.take() else { continue };
            if updates >= LEAST_JOB_UPDATES {
                jobs.push(Vec::new());
                updates = 0;
            }
            updates += cell.waiting() + slot.fresh.count();
            let last = jobs.len() - 1;
            jobs[last].push((nth, cell, std::mem::take(&mut slot.fresh)));
        }
        for mut cells in jobs {
            let rules = rules.clone();
            self.jobs.push(Loan::start(background, kind, move || {
                let mut output = Vec::new();
                for (_, cell, fresh) in &mut cells {
                    cell.advance(&rules, fresh, (until, MOST_STEP_UPDATES), &mut output)?;
                }
                Ok(Done { cells, output, saved: None })
            }));
        }
    }

    /// The one cell of an earlier release's state becomes so many.
    pub fn divide(&mut self, count: usize, rules: &Rules, background: &Background) {
        let Some(cell) = self.slots[0].cell.take() else { return };
        let (time, fresh) = (cell.time, std::mem::take(&mut self.slots[0].fresh));
        (self.all, self.slots) = (count, (0..count).map(|_| Slot::new(time)).collect());
        fresh.iter().for_each(|(cell, order, update)| self.push(cell, order, update));
        let rules = rules.clone();
        let job = move || Ok(Done::of(cell.divide(&rules)?.into_iter().enumerate()));
        self.jobs.push(Loan::start(background, JobKind::Long, job));
    }

    /// Takes the cells back from the jobs that have ended.
    pub fn collect(&mut self, output: &mut Vec<T::Output>) -> Result<Vec<Saved>, Rejection> {
        let mut all_saved = Vec::new();
        for job in std::mem::take(&mut self.jobs) {
            let Some(done) = job.poll()?.transpose()? else {
                self.jobs.push(job);
                continue;
            };
            output.extend(done.output);
            all_saved.extend(done.saved);
            for (nth, cell, spare) in done.cells {
                self.slots.get_mut(nth).ok_or(WireError::Malformed)?.settle(cell, spare);
            }
        }
        Ok(all_saved)
    }

    /// To free a large state takes long too.
    pub fn discard(self, background: &Background) {
        if !self.slots.is_empty() {
            background(JobKind::Long, Box::new(move || drop(self)));
        }
    }
}

impl<T: Tier> Slot<T> {
    fn new(time: Time) -> Self {
        Self { cell: None, time, fresh: Pending::default(), tally: None }
    }

    fn settle(&mut self, cell: Cell<T>, spare: Pending) {
        self.tally = Some(Tally {
            store_bytes: cell.memory_bytes() as u64,
            store_hoard: cell.hoard(),
            updates: cell.updates,
            skipped: Skipped { update_ns: cell.skipped, slice_ns: None },
            ..Tally::default()
        });
        (self.time, self.cell) = (cell.time, Some(cell));
        if self.fresh.count() == 0 {
            self.fresh = spare;
        }
    }
}
