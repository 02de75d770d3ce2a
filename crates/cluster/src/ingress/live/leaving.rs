//! When a live ingress may end, and what it leaves behind.

use std::time::Duration;

use seine_model::SECOND;

use super::TapIngress;
use super::writer::Writer;
use crate::actor::Now;
use crate::ingress::{Cut, IngressError, IngressTag};
use crate::message::roster::Attendance;
use crate::message::tap::{OVERLAP, Successor, TAPS_RETURN_WITHIN};
use crate::message::tuning::ms;

/// How long an ingress that is told to stop waits for a successor. One on another machine must
/// first overlap it.
const SUCCESSOR_PATIENCE: Duration = Duration::from_nanos(OVERLAP + 2 * SECOND);
/// The same for a silent cluster.
const STOP_PATIENCE: Duration = ms(4_000);
/// An end puts the tries that still wait in doubt, so those from before a stop get their whole wait.
const LAST_ANSWERS_WITHIN: Duration = ms(1_000);

/// Why an ingress means to leave.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Leaving {
    /// A standby took its place while it was out of reach.
    Displaced,
    /// Its successor has been started.
    HandingOver,
    Stopped {
        at: Duration,
    },
}

impl TapIngress {
    pub(super) fn stop(&mut self, now: Now) {
        if !matches!(self.leaving, Some(Leaving::Stopped { .. })) {
            self.leaving = Some(Leaving::Stopped { at: now.uptime });
            // Its successor may have only just started.
            self.adopt_at = now.uptime;
        }
    }

    /// Whether it was stopped together with a writer that has ended the source.
    pub(super) fn has_nothing_to_add(&self) -> bool {
        let Some(recorder) = &self.recorder else { return false };
        matches!(self.leaving, Some(Leaving::Stopped { .. }))
            && self.news.has_ended
            && self.news.chosen
            && recorder.since() < self.settled.0
            && recorder.passed() >= self.settled.0
            && recorder.intake().frames() + recorder.refused() == 0
            && self.spool.after(self.settled.0).all(|chunk| chunk.accepted == 0)
            && !self.spool.is_full()
    }

    pub(super) fn consider_relief(&mut self, now: Now) {
        let at = self.leaving.map(|_| self.leaves_from.unwrap_or(now.uptime));
        self.leaves_from = at;
        // The writer may have died a moment ago, and then only this one has the last frames.
        let is_needed = at.is_some_and(|at| {
            self.settled.0 < self.clock.time_at(at) && now.uptime - at < STOP_PATIENCE
        });
        self.outcome = match (self.news.relieved_by, self.leaving) {
            (Some(Successor::Newer), _) if !self.options.standby => Some(Ok(())),
            (Some(_), Some(_)) if is_needed => None,
            (Some(_), Some(Leaving::Displaced)) => Some(Err(IngressError::Fenced)),
            (Some(_), Some(_)) => Some(Ok(())),
            (None, Some(_)) if self.options.standby && self.news.settled_until.is_none() => {
                self.spool.discard(|_, _| true);
                self.recorder = None;
                Some(Err(IngressError::NeverStarted))
            }
            _ => None,
        };
    }

    /// The others on the roster, but for those whose spools it has inherited.
    pub(super) fn fellows(&self) -> impl Iterator<Item = Attendance> {
        let has_gone = |id| id == self.id || self.spool.dead().any(|dead| dead == id);
        self.news.roster.members.iter().filter(move |(id, _)| !has_gone(**id)).map(|(_, it)| *it)
    }

    /// Whether control is about to hear them again, or to strike them off.
    fn is_roster_in_doubt(&self, now: Now) -> bool {
        // Their silence may have been control's.
        let is_just_back = self.returned_at.is_some_and(|at| now.uptime - at < TAPS_RETURN_WITHIN);
        let is_silent = |it| matches!(it, Attendance::Silent { .. });
        self.is_in_touch(now) && (is_just_back || !self.fellows().any(is_silent))
    }

    /// It captures for as long as it waits for anything, so that no wait costs a frame.
    pub(super) fn tend_leaving(&mut self, now: Now) {
        let Some(leaving) = self.leaving else { return };
        let time_now = self.clock.time_at(now.uptime);
        let has_successor = self.spool.has_sibling || self.is_in_touch(now) && self.news.others > 0;
        let told_at = if let Leaving::Stopped { at } = leaving { at } else { Duration::ZERO };
        let is_stuck = now.uptime - self.settled.1.max(told_at) >= STOP_PATIENCE;
        let gives_up = is_stuck && !self.is_retiring && (has_successor || !self.options.patient);
        let recorded = self.recorder.as_ref().map_or(time_now, |recorder| recorder.cut_until());
        let is_level = self.writer.is_some() && self.settled.0.saturating_add(SECOND) >= recorded;
        // After an end, time would pass the frames that another holds.
        let stays_open = has_successor || self.fellows().next().is_some();
        let is_undecided = stays_open && !has_successor && self.is_roster_in_doubt(now);
        let ends = match leaving {
            Leaving::Displaced => false,
            Leaving::HandingOver => gives_up && self.spool.has_sibling,
            Leaving::Stopped { at } => {
                let due = match has_successor {
                    // In an outage it can neither take over nor learn that it is to leave too.
                    true => self.returned_at.unwrap_or(at).max(at) + SUCCESSOR_PATIENCE,
                    false => at + LAST_ANSWERS_WITHIN,
                };
                gives_up || is_level && !is_undecided && now.uptime >= due
            }
        };
        // A successor may yet show itself before the last frames have been read.
        self.ends_at = ends.then(|| self.ends_at.unwrap_or(now.uptime));
        if self.recorder.is_some() {
            return;
        }
        let is_sent = |writer: &&mut Writer| self.spool.oldest_after(writer.until()).is_none();
        let is_settled = self.writer.as_mut().filter(is_sent).is_some_and(|writer| {
            if !stays_open && !writer.outgoing.is_closed() {
                writer.close(now);
            }
            writer.outgoing.is_settled() && !is_undecided
        });
        // A claim that outlived it would open the source again, with nobody to write.
        let is_settled_by_another = self.session.is_none()
            && !self.calls.any(|tag| *tag == IngressTag::Register)
            && self.news.settled_until.is_some()
            && self.clock.is_calibrated()
            && self.spool.is_listed()
            && self.spool.oldest_after(self.settled.0).is_none();
        if is_settled || is_settled_by_another || gives_up {
            self.outcome = Some(Ok(()));
        }
    }

    /// Leaves on the disk just what a later ingress must send.
    pub(super) fn finish(&mut self, now: Now) {
        let is_relieved = self.news.relieved_by.is_some();
        if let Some(recorder) = self.recorder.take() {
            let chunks = recorder.finish(&self.clock, now.uptime);
            chunks.into_iter().for_each(|chunk| self.spool.push(chunk));
        }
        self.spool.wait_for_disk();
        let settled = if self.clock.is_calibrated() { self.settled.0 } else { 0 };
        self.spool.discard(|_, chunk| is_relieved || chunk.is_calibrated && chunk.until <= settled);
        self.spool.write_after(0);
        let [_, lost] = self.spool.frames_on_disk_and_in_memory();
        if lost > 0 {
            let (source, why) = (&self.options.source, self.spool.write_error.as_deref());
            let message = format!(
                "{source}: {lost} frames could not be written to the spool ({}); unless another \
                 ingress has captured them, they are lost and will count as missed",
                why.unwrap_or("an earlier write failed")
            );
            self.cut.get_or_insert(Cut { message, mid_frame: false });
        }
        // While it has the session or is on the roster, its lock tells a successor not to wait.
        let has_ended = self.writer.as_ref().is_some_and(|it| it.outgoing.is_finished());
        self.spool.unlock_dead(|_| !has_ended);
        let may_write =
            self.session.is_some() || self.calls.any(|tag| *tag == IngressTag::Register);
        if has_ended || !(may_write || self.news.roster.has(self.id)) {
            self.spool.unlock_if_empty(self.id);
        }
        // The process may go on with other taps, and must not pass for a running ingress of this one.
        self.spool.free_locks();
    }
}
