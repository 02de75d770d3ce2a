//! The shared store. Shards report to keyed [`Partition`]s, and those to [`Central`]. Each
//! applies its updates in the order of one big box, once all its inputs have passed their time.
//!
//! What is replicated is only the [`Catalog`], which says where the reports are in the log. The rule
//! state is the leader's alone, in an [`Engine`]. It is divided into cells that share no key, and the
//! leader logs an image of one cell after another. A new leader loads each cell's last image and
//! replays the reports since, on several threads. Where that would take too long, one follower
//! stands by with an engine of its own.
//!
//! A [reshape](crate::message::layout) deals the cells to new partitions. These run beside the old
//! ones from the time at which their copies were made, and drop their output up to the switch.

mod attempts;
mod catalog;
mod cell;
mod central;
mod earlier;
mod engine;
mod handover;
mod partition;
mod pending;
mod scout;
#[cfg(test)]
mod tests;
mod upload;

use std::time::Duration;

use bytes::Bytes;
use seine_model::{Role, Time};
use seine_replica::Replica;

// The lower layers, as `crate::message` and so on.
#[cfg(feature = "planted-bugs")]
use seine_message::planted;
use {
    seine_actor as actor, seine_group as group, seine_message as message, seine_stored as stored,
};

use self::catalog::Catalog;
use self::cell::Tier;
use self::engine::Engine;
use self::handover::Handover;
use self::scout::Scout;
use self::upload::Upload;
use crate::actor::calls::Answer;
use crate::group::Background;
use crate::group::background::POLL_EVERY;
use crate::group::state_machine::{Caller, Context, LeaderTag, Notifier, Rejection, StateMachine};
use crate::message::control::Note;
use crate::message::map::{Map, Shape, View};
use crate::message::scout::ScoutReport;
use crate::message::store::Command;
use crate::message::wire::{WireError, pack};

/// So many transfer pieces of log take about two seconds to build the state from.
const STANDBY_PIECES: u64 = 384;

pub type Partition = Store<partition::ToCentral>;
pub type Central = Store<central::ToAlertLog>;

/// A store's place in the pipeline.
pub trait Stage: Send + Sized + 'static {
    type Tier: Tier;
    /// What its leader remembers of its output's way.
    type Progress: Default + Send;

    const REPORTER: Role;

    /// Sends on what the engine holds, and releases what is safe. Returns when more is due.
    fn forward(
        &self,
        progress: &mut Self::Progress,
        catalog: &Catalog,
        engine: &mut Engine<Self::Tier>,
        context: &mut Context,
    ) -> Duration;

    /// Sends its cells on in a reshape. Returns whether that waits for the engine to make an image.
    fn hand_over(
        &self,
        _: &mut Handover,
        _: &Catalog,
        _: &mut Engine<Self::Tier>,
        _: &mut Context,
    ) -> bool {
        false
    }

    /// How many report to its part of the scout, if it has one.
    fn scout_inputs(&self, map: &Map) -> Option<u16>;

    /// As [`Self::forward`], for that part.
    fn forward_scouted(&self, scout: &mut Scout<Self::Tier>, context: &mut Context) -> Duration;
}

#[derive(Default)]
pub struct Leader<Progress> {
    progress: Progress,
    upload: Option<Upload>,
    handover: Handover,
    notifier: Notifier,
    drain_notifier: Notifier,
}

pub struct Store<S: Stage> {
    stage: S,
    shape: Shape,
    catalog: Catalog,
    /// Only while this member leads, or may soon.
    engine: Option<Engine<S::Tier>>,
    scout: Option<Scout<S::Tier>>,
    is_large: bool,
    saved: Time,
    has_spare_memory: bool,
    /// It has led since before a reshape's cells were in, and is building them. Nobody waits for that.
    is_first_build: bool,
    /// Whether the state has been built again since an image failed to load. That cures damage in
    /// memory, and to repeat it would only hold alerts up.
    is_rebuilt: bool,
}

impl<S: Stage> Store<S> {
    fn with(stage: S, inputs: u16, cells: usize, shape: &Shape) -> Self {
        let catalog = Catalog::new(inputs, cells, shape.tuning.snapshot_after_bytes);
        Self {
            stage,
            shape: shape.clone(),
            catalog,
            engine: None,
            scout: None,
            is_large: false,
            saved: 0,
            has_spare_memory: false,
            is_first_build: false,
            is_rebuilt: false,
        }
    }

    /// Keeps the scout that control has called for, and passes its output on.
    fn lead_scout(&mut self, context: &mut Context) -> Duration {
        let map = &context.view.map;
        let wanted = context.view.clock.scout.map(|it| it.id).zip(self.stage.scout_inputs(map));
        if wanted.map(|(id, _)| id) != self.scout.as_ref().map(|scout| scout.id) {
            context.calls.cancel(|tag| *tag == LeaderTag::Scout);
            self.scout =
                wanted.and_then(|(id, inputs)| Scout::new(id, inputs, &self.catalog, map).ok());
            return context.now.uptime + POLL_EVERY;
        }
        self.scout.as_mut().map_or(Duration::MAX, |it| self.stage.forward_scouted(it, context))
    }

    /// Returns how soon there is more to do.
    fn run(
        &mut self,
        is_wanted: bool,
        read: &mut dyn FnMut(u64) -> Result<Bytes, Rejection>,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        let tried = self.engine.as_ref().and_then(|engine| engine.tried.as_ref());
        let is_spoilt = tried
            .is_some_and(|it| !std::mem::replace(&mut self.is_rebuilt, it.is_err()) && it.is_err());
        let goes = |it: &mut Engine<_>| !is_wanted || is_spoilt || it.is_outdated(&self.catalog);
        if let Some(engine) = self.engine.take_if(goes) {
            background(Box::new(|| drop(engine)));
        }
        if is_wanted && self.engine.is_none() && self.catalog.is_complete() {
            self.engine = Some(Engine::new(&self.catalog, &self.shape)?);
        }
        self.catalog.forget(self.engine.as_ref().map_or(Time::MAX, Engine::applied));
        self.engine.as_mut().map_or(Ok(None), |it| it.work(&self.catalog, read, background))
    }
}

impl<S: Stage> StateMachine for Store<S> {
    type Command = Command;
    type Query = ScoutReport;
    type Leader = Leader<S::Progress>;

    const GROUP_COMMIT: bool = true;

    fn permits_command(role: Role, command: &Command) -> bool {
        match command {
            Command::Report(_) => role == S::REPORTER,
            Command::Copy { .. } => role == Role::Keeper,
            _ => false,
        }
    }

    fn permits_query(role: Role, _: &ScoutReport) -> bool {
        role == S::REPORTER
    }

    /// A worker node that is refused starts again from its checkpoints.
    fn inspect(&self, _: &Shape, command: &Command, bulk: &Bytes) -> Result<(), Rejection> {
        match command {
            Command::Report(report)
                if !report.is_readable(bulk)
                    || report.generation.is_some() && S::REPORTER == Role::Worker =>
            {
                Err(WireError::Malformed.into())
            }
            _ => Ok(()),
        }
    }

    fn answer_at_once(
        &self,
        _: &mut Self::Leader,
        _: Duration,
        command: &Command,
    ) -> Option<Bytes> {
        matches!(command, Command::Report(it) if self.catalog.is_early(it)).then(|| pack(&()))
    }

    fn apply(&mut self, index: u64, command: Command, bulk: Bytes) -> Result<Bytes, Rejection> {
        match command {
            Command::Report(report) if self.catalog.is_early(&report) => {}
            Command::Report(report) => return Ok(pack(&self.catalog.take(index, report, &bulk)?)),
            Command::Image(piece) => self.catalog.add_piece(index, piece, bulk.len()),
            Command::Copy { piece, checksum } => {
                return Ok(pack(&self.catalog.add_copy(index, (piece, checksum), bulk.len())?));
            }
            Command::Forwarded(_) => {}
        }
        Ok(pack(&()))
    }

    fn work(
        &mut self,
        replica: &mut Replica,
        background: &Background,
    ) -> Result<Option<Duration>, Rejection> {
        let may_build = self.has_spare_memory || self.engine.is_some() || replica.is_called_on();
        let (is_wanted, leads) =
            (replica.may_lead_soon() && may_build, replica.leading().is_some());
        self.engine.iter_mut().for_each(|engine| engine.hear_saved(self.saved, leads));
        let again = self.run(is_wanted, &mut |index| Ok(replica.read(index)?), background)?;
        let is_ready = self.engine.as_ref().is_some_and(Engine::is_ready);
        self.is_first_build =
            leads && !is_ready && (self.is_first_build || !self.catalog.is_complete());
        // All followers of a leader with a backlog build the state too.
        replica.set_backlog(if is_ready || self.is_first_build { 0 } else { self.catalog.bytes() });
        // A standby is costly to start, so it stays until the log has shrunk by half.
        let large_from = STANDBY_PIECES * self.shape.tuning.transfer_piece_bytes;
        self.is_large = self.catalog.bytes() > large_from >> u8::from(self.is_large);
        replica.want_standby(self.is_large);
        self.scout.take_if(|_| replica.leading().is_none());
        let both = self.scout.as_mut().zip(self.engine.as_ref());
        let scouts_again = both.map_or(Ok(None), |(scout, exact)| scout.work(exact, background));
        if let Err(Rejection(error)) = &scouts_again {
            tracing::warn!(error, "the scout's rule state is copied again");
            self.scout = None;
        }
        Ok(again.into_iter().chain(scouts_again.unwrap_or(None)).min())
    }

    fn query(
        &mut self,
        _: &mut Self::Leader,
        context: &mut Context,
        caller: Caller,
        report: ScoutReport,
    ) -> Result<(), Rejection> {
        match self.scout.as_mut().map_or(Ok(false), |scout| scout.take(&report))? {
            true => context.answer(caller, &(), Vec::new()),
            false => context.waiting.put_off(caller),
        }
        Ok(())
    }

    fn lead(
        &mut self,
        Leader { progress, upload, handover, notifier, drain_notifier }: &mut Self::Leader,
        context: &mut Context,
    ) -> Duration {
        let due = self.lead_scout(context);
        let Some(engine) = self.engine.as_mut().filter(|engine| engine.has_all_cells()) else {
            return due;
        };
        let due = due.min(self.stage.forward(progress, &self.catalog, engine, context));
        if !self.stage.hand_over(handover, &self.catalog, engine, context)
            && context.settled
            && let Some(piece) =
                upload::next_piece(upload, &self.catalog, engine, &context.view.clock)
            && !context.propose_packed(piece)
        {
            *upload = None;
        }
        if let Some(Err((_, error))) = &engine.tried {
            let ((group, keeper), error) = (context.seat, error.clone());
            notifier.tell(context, Note::Stopped { group, keeper, error });
        }
        let (clock, imaged) = (&context.view.clock, self.catalog.stalest().1);
        let due = match clock.is_draining && imaged >= clock.horizon {
            true => due.min(drain_notifier.tell(context, Note::Imaged(context.seat.0, imaged))),
            false => due,
        };
        if engine.has_image_to_make() { Duration::ZERO } else { due }
    }

    fn handed_over(leader: &mut Self::Leader, answer: Answer) {
        let refused = |error: &String| tracing::error!(error, "a cell's next partition refuses it");
        leader.handover.hear(answer.value().inspect_err(refused).ok());
    }

    fn observe(&mut self, view: &View) {
        self.saved = view.clock.saved;
        // A new leader of control knows of no memory until it has heard the keepers and their clocks.
        if view.clock.time.is_some() {
            self.has_spare_memory = view.clock.pressure.has_spare_memory();
        }
    }

    /// Each replica forgets earlier rules as its own engine passes them.
    #[cfg(feature = "planted-bugs")]
    fn agreed_state(&self) -> Option<Bytes> {
        let (mut inputs, _): (catalog::Inputs, _) =
            crate::message::wire::unpack(&self.snapshot()).ok()?;
        inputs.schedule = inputs.schedule.pop_last().into_iter().collect();
        Some(pack(&inputs))
    }

    fn snapshot(&self) -> Bytes {
        pack(&self.catalog.inputs)
    }

    fn restore(&mut self, snapshot: Bytes) -> Result<(), Rejection> {
        self.engine = None;
        self.catalog.restore::<S::Tier>(snapshot)
    }

    fn oldest_needed(&self) -> Option<u64> {
        let unread = self.engine.as_ref().and_then(Engine::oldest_unread_image);
        self.catalog.oldest_needed().into_iter().chain(unread).min()
    }

    fn oldest_expected(&self) -> Option<u64> {
        Some(self.catalog.report_from(self.engine.as_ref()?.next_index)?.index)
    }
}
