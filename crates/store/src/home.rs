//! A replica's catalog, and the runners beside it. Those run only while it leads, or may soon.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use seine_model::{Role, Time};
use seine_replica::Replica;

use super::catalog::Catalog;
use super::cell::Tier;
use super::runner::Runner;
use super::supply::{Customer, Read, reader};
use crate::group::Background;
use crate::group::state_machine::Rejection;
use crate::message::band::Want;
use crate::message::map::{Shape, View};
use crate::message::store::Command;
use crate::message::wire::WireError;

/// So many transfer pieces of log take about two seconds to build the state from.
const STANDBY_PIECES: u64 = 384;

pub(super) struct Home<T: Tier> {
    pub shape: Shape,
    pub catalog: Catalog,
    /// By band.
    pub runners: BTreeMap<usize, Runner<T>>,
    /// The cells of each band that they were made for.
    bands: Vec<Range<usize>>,
    /// The bands that belong to worker nodes.
    pub away: Vec<usize>,
    is_large: bool,
    saved: Time,
    has_spare_memory: bool,
    /// It has led with nothing to catch up on. Nobody waits for a runner that it starts from then on.
    has_served: bool,
}

impl<T: Tier> Home<T> {
    pub fn new(inputs: u16, cells: usize, shape: &Shape) -> Self {
        Self {
            shape: shape.clone(),
            catalog: Catalog::new(inputs, cells, shape.tuning.snapshot_after_bytes),
            runners: BTreeMap::new(),
            bands: Vec::new(),
            away: Vec::new(),
            is_large: false,
            saved: 0,
            has_spare_memory: false,
            has_served: false,
        }
    }

    /// State of formats 1 to 3 stays here until each cell has an image.
    pub fn owns(&self, band: usize) -> bool {
        !self.away.contains(&band) || self.catalog.starts_undivided()
    }

    pub fn work(
        &mut self,
        replica: &mut Replica,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        let may_build = self.has_spare_memory || !self.runners.is_empty() || replica.is_called_on();
        let (is_wanted, leads) =
            (replica.may_lead_soon() && may_build, replica.leading().is_some());
        let has_more =
            self.run((is_wanted, leads), &mut reader(replica, &self.shape), background)?;

        let owned = || (0..self.bands.len()).filter(|band| self.owns(*band));
        let bytes = self.catalog.bytes() * owned().count() as u64 / self.bands.len() as u64;
        let is_ready = owned().all(|band| self.runners.get(&band).is_some_and(Runner::is_ready));
        // Nor does anybody wait while a reshape's cells come in.
        self.has_served = leads && (self.has_served || is_ready || !self.catalog.is_complete());
        // All followers of a leader with a backlog build the state too.
        replica.set_backlog(if is_ready || self.has_served { 0 } else { bytes });
        // A standby is costly to start, so it stays until the log has shrunk by half.
        let large_from = STANDBY_PIECES * self.shape.tuning.transfer_piece_bytes;
        self.is_large = bytes > large_from >> u8::from(self.is_large);
        replica.want_standby(self.is_large);
        Ok(has_more.then_some(Duration::ZERO))
    }

    /// Gives each runner about one piece of the log. Returns whether there may be more.
    pub fn run(
        &mut self,
        (is_wanted, leads): (bool, bool),
        read: Read,
        background: &Background,
    ) -> Result<bool, Rejection> {
        let (bands, cells_from) = (self.catalog.bands(), self.catalog.inputs.cells_from);
        let is_redivided = std::mem::replace(&mut self.bands, bands) != self.bands;
        let mut has_more = false;
        for band in 0..self.bands.len().max(self.runners.keys().last().map_or(0, |last| last + 1)) {
            let is_owned = is_wanted && band < self.bands.len() && self.owns(band);
            if let Some(runner) = self.runners.remove(&band) {
                // Updates have turned up that name no cell.
                let is_outdated =
                    runner.cells_from != cells_from && runner.need().want != Want::Start;
                let stays = is_owned || leads && !runner.orders.is_relieved;
                match stays && !is_redivided && !is_outdated {
                    true => _ = self.runners.insert(band, runner),
                    false => runner.discard(background),
                }
            }
            if is_owned && self.catalog.is_complete() {
                self.runners.entry(band).or_insert_with(|| Runner::new(&self.shape));
            }
            let Some(runner) = self.runners.get_mut(&band) else { continue };
            runner.hear_saved(self.saved, leads);
            if !leads {
                runner.stand_by(background);
                runner.release(self.catalog.forwarded());
            }
            let (need, most_bytes) =
                (runner.need(), self.shape.tuning.update_piece_bytes() as usize);
            let cells = self.bands[band].clone();
            let customer = Customer { cells, need: &need, is_at_home: true, most_bytes };
            if let Some(supply) = self.catalog.supply(customer, read)? {
                runner.take(supply, background)?;
            }
            runner.work(background)?;
            has_more |= runner.need() != need;
        }
        self.catalog.forget(self.runners.values().map(Runner::applied).min().unwrap_or(Time::MAX));
        Ok(has_more)
    }

    pub fn observe(&mut self, view: &View) {
        self.saved = view.clock.saved;
        // A new leader of control knows of no memory until it has heard the keepers and their clocks.
        if view.clock.time.is_some() {
            self.has_spare_memory = view.clock.pressure.has_spare_memory();
        }
    }

    pub fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        self.runners.clear();
        self.catalog.restore::<T>(snapshot)
    }

    pub fn oldest_needed(&self) -> Option<u64> {
        let unread = self.runners.values().filter_map(Runner::oldest_unread_image);
        self.catalog.oldest_needed().into_iter().chain(unread).min()
    }

    /// `elsewhere` is the first entry that a runner on a worker node has yet to read.
    pub fn oldest_expected(&self, elsewhere: Option<u64>) -> Option<u64> {
        let next = self.runners.values().map(Runner::next_index).chain(elsewhere).min()?;
        Some(self.catalog.report_from(next)?.index)
    }
}

pub(super) fn permits(reporter: Role, role: Role, command: &Command) -> bool {
    match command {
        Command::Report(_) => role == reporter,
        Command::Copy { .. } => role == Role::Keeper,
        _ => false,
    }
}

/// A worker node that is refused starts again from its checkpoints.
pub(super) fn inspect(reporter: Role, command: &Command, bulk: &Bytes) -> Result<(), Rejection> {
    match command {
        Command::Report(report)
            if !report.is_readable(bulk)
                || report.generation.is_some() && reporter == Role::Worker =>
        {
            Err(WireError::Malformed.into())
        }
        _ => Ok(()),
    }
}

/// The methods of [`StateMachine`](crate::group::state_machine::StateMachine) that all stores have alike.
macro_rules! keeping_a_catalog {
    ($reporter:expr) => {
        type Command = Command;
        type Query = crate::message::store::Query;

        const GROUP_COMMIT: bool = true;

        fn permits_command(role: Role, command: &Command) -> bool {
            crate::home::permits($reporter, role, command)
        }

        fn permits_query(role: Role, _: &Self::Query) -> bool {
            role == $reporter
        }

        fn inspect(&self, _: &Shape, command: &Command, bulk: &Bytes) -> Result<(), Rejection> {
            crate::home::inspect($reporter, command, bulk)
        }

        fn answer_at_once(&self, _: &mut Self::Leader, _: Duration, it: &Command) -> Option<Bytes> {
            matches!(it, Command::Report(it) if self.home.catalog.is_early(it)).then(|| pack(&()))
        }

        fn apply(&mut self, index: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
            self.home.catalog.apply(index, command, &bulk)
        }

        #[cfg(feature = "planted-bugs")]
        fn agreed_state(&self) -> Option<Bytes> {
            self.home.catalog.agreed_state()
        }

        fn snapshot(&self) -> Bytes {
            pack(&self.home.catalog.inputs)
        }

        fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
            self.home.restore(snapshot)
        }

        fn oldest_needed(&self) -> Option<u64> {
            self.home.oldest_needed()
        }
    };
}
pub(super) use keeping_a_catalog;
