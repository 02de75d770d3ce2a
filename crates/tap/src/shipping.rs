//! Says when the writer may send its next chunk, and how much of it the cluster can afford.

use std::time::Duration;

use seine_capture::Refusal;
use seine_model::Time;

use super::cull::{Allowance, Culler};
use super::holdings::Holdings;
use super::recorder::{FRAMES_AT_ONCE, Recorder};
use super::spool::Spool;
use super::timers::RING_FIRST_FOR;
use super::undated::Undated;
use super::writer::{Others, Writer};
use super::{Shipment, TapIngress};
use crate::IngressError;
use crate::actor::Now;
use crate::admission::{self, Admission, Applicant, Manner, Permit};
use crate::message::demand::Demand;
use crate::message::ledger::Line;
use crate::message::map::{Pressure, View};
use crate::message::watch::Arrears;
use crate::shedding::Spooled;

#[derive(Default)]
pub(super) struct Shipping {
    admission: Admission,
    /// Its next chunk stays in the spool, since the cluster has work enough.
    is_held_back: bool,
    culler: Culler,
    culled_at: Duration,
    /// The frames that it has refused in this turn, and those in the spool that it has yet to send.
    refused_frames: u64,
    unsent_frames: u64,
    undated: Undated,
    observer: Option<Box<dyn FnMut(Shipment) + Send>>,
}

impl Shipping {
    /// Goes on from the arrears of the turn before.
    pub fn begin_turn(&mut self, now: Now, arrears: Option<Arrears>) {
        (self.admission, self.refused_frames) = (Admission::after(arrears, now), 0);
    }

    pub fn is_held_back(&self) -> bool {
        self.is_held_back
    }

    pub fn arrears(&self, now: Now) -> Option<Arrears> {
        self.admission.arrears(now)
    }

    /// What it takes is known only at the spool's exit, and what is offered mostly before the spool.
    pub fn demand(&self) -> Demand {
        let (recorded, sent) = (self.admission.demand(), self.culler.demand());
        Demand {
            flood_offered: sent.flood_offered.max(recorded.flood_offered),
            flood_taken: sent.flood_taken,
            ..recorded
        }
    }

    pub fn note_refusals(&mut self, frames: u64) {
        self.refused_frames += frames;
    }

    /// What the recorder may take. It has a `view` while it appends, and `sheds` only its own frames.
    pub fn permit(
        &mut self,
        (now, time_now): (Now, Time),
        recorder: &Recorder,
        (spool, writer): (&Spool, Option<&Writer>),
        view: Option<&View>,
        sheds: bool,
    ) -> Permit<'_> {
        let everything = Permit::all(recorder.batch_bytes());
        match (writer, view) {
            _ if spool.is_full() => Permit::none(recorder.batch_bytes(), Refusal::Overload),
            (Some(writer), Some(view)) => {
                let oldest = spool.oldest_after(writer.until()).unwrap_or(time_now);
                let waited = Duration::from_nanos(time_now.saturating_sub(oldest));
                let (intake, outgoing) = (recorder.intake(), &writer.outgoing);
                let accepted =
                    outgoing.saved_frames() + outgoing.unsaved_frames() + self.unsent_frames;
                let applicant = Applicant {
                    manner: Manner::Live,
                    intake,
                    outgoing,
                    spooled: Spooled { frames: self.unsent_frames, waited },
                    read_frames: accepted
                        + intake.frames()
                        + self.refused_frames
                        + recorder.refused(),
                    blocked: Duration::ZERO,
                    next_frame: None,
                };
                // A refused frame leaves no hash, so none may lie where a seam could yet fall.
                self.admission.permit(now, view, &applicant).filter(|_| sheds).unwrap_or(everything)
            }
            _ => everything,
        }
    }
}

impl TapIngress {
    pub fn with_observer(mut self, observer: impl FnMut(Shipment) + Send + 'static) -> Self {
        self.shipping.observer = Some(Box::new(observer));
        self
    }

    /// The frames that it counts as waiting to be sent.
    pub fn unsent_frames(&self) -> u64 {
        self.shipping.unsent_frames
    }

    pub(super) fn ship(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        let is_in_touch = self.contact.is_in_touch(now);
        let fillers = self.fillers(now);
        let (Some((journal, _)), Some(writer)) = (self.journal(), &mut self.writer) else {
            return Ok(());
        };
        let (running, has_time) = match &self.recorder {
            Some(recorder) => (Some((self.id, recorder.cut_until())), recorder.is_idle),
            _ => (None, true),
        };
        writer.outgoing.release_credit(view.clock.saved);
        if self.turns.is_held(now) {
            return Ok(());
        }
        let (sent_until, time_now) = (writer.until(), self.clock.time_at(now.uptime));
        // Late alerts are better than a full spool, or a stop that takes long.
        let (is_full, is_filling) = (self.spool.is_full(), self.spool.is_filling_after(sent_until));
        let may_hold = !self.departure.is_stopped() && !is_filling;
        self.shipping.admission.follow_spool(is_full, is_filling);
        let waited =
            |writer: &Writer| Duration::from_nanos(time_now.saturating_sub(writer.until()));
        let head = (waited(writer), may_hold);
        self.shipping.admission.follow_saves(now, view, &writer.outgoing, head);
        let holds_back = |admission: &mut Admission, culler: &Culler, writer: &Writer| {
            may_hold
                && admission.holds_back(
                    now,
                    view,
                    &writer.outgoing,
                    waited(writer),
                    culler.has_large_flood(),
                )
        };
        let (spool, known_rules) = (&mut self.spool, self.recording.known_rules());
        let mut held = Holdings { spool, running, map: &view.map, known_rules };
        let &Line { mark, ref streams, .. } = self.stream.line();
        // The source began with frames that it cannot date, and a standby may have them.
        let begins_late = mark == 0 && held.spool.undated_frames() > 0;
        if begins_late && !self.contact.have_others_come(now) {
            return Ok(());
        }
        let mark = mark.max(begins_late.into());
        let have_joined =
            self.turns.has_just_opened() || self.contact.have_others_come(now) || mark == 0;
        let others = Others {
            lack: &|gap| have_joined && streams.may_pass(self.id, gap, mark),
            may_fill: &|from, flaw| fillers.may_fill(from, flaw),
        };
        // Culling costs more than reading, and a late frame is better than a dropped one.
        let may_cull = has_time || now.uptime - self.shipping.culled_at >= RING_FIRST_FOR;
        let mut culled_frames = 0;
        while held.spool.is_listed()
            && (may_cull || !self.shipping.culler.is_at_work())
            && !self.turns.makes_way()
            // Memory that was full at control's last word may not be by now.
            && (is_in_touch || !view.clock.pressure.is_memory_full())
            && let gives_way = (is_full && admission::must_make_way(view, &writer.outgoing))
            && (gives_way
                || admission::may_send(view, &writer.outgoing)
                || admission::may_send_silence(view, &writer.outgoing)
                    && held.spool.after(writer.until()).all(|chunk| chunk.accepted == 0))
            && !holds_back(&mut self.shipping.admission, &self.shipping.culler, writer)
            && let Some(chunk) =
                writer.next(&mut held, others).map_err(|error| error.to_string())?
        {
            let is_informed = is_in_touch && !self.shipping.admission.is_stale(now);
            let quota = self.shipping.admission.quota().filter(|_| is_informed);
            let mut means = self.shipping.admission.means(view, chunk.outline.from);
            means.is_late &= is_informed;
            let recorded_until = running.map(|(_, until)| until);
            let allowance = Allowance { quota, means, shape: &view.map.shape, recorded_until };
            let accepted = chunk.batch.accepted;
            let chunk = self.shipping.culler.apply(chunk, allowance).map_err(crate::other)?;
            self.shipping.refused_frames += accepted - chunk.batch.accepted;
            if self.shipping.culler.is_at_work() {
                (self.shipping.culled_at, culled_frames) = (now.uptime, culled_frames + accepted);
            }
            // Nothing narrower has kept this backlog within the memory.
            let lacks_memory = Pressure::affordable(view.clock.pressure.memory_share, false) == 0.0;
            let mut chunk =
                if lacks_memory || gives_way { chunk.refuse_all_for_memory() } else { chunk };
            let Shipping { admission, culler, .. } = &mut self.shipping;
            let times = chunk.outline.from..chunk.outline.until;
            let work = if chunk.batch.accepted > 0 { culler.work_left(times.start) } else { 0.0 };
            admission.note_sent(times, work, culler.largest_payer());
            self.shipping.undated.count(held.spool, streams.home, self.clock.boot(), &mut chunk);
            let crossed = writer.crossed.take();
            if chunk.tap.mark.port == self.stream.seat().port {
                crossed.into_iter().for_each(|(port, lag)| self.mirrors.assume(port, lag));
                chunk.tap.mark.lags = self.mirrors.lags();
            }
            let shown = self.shipping.observer.as_ref().map(|_| chunk.clone());
            let batch = writer.send(now, chunk);
            if let Some((observe, chunk)) = self.shipping.observer.as_mut().zip(shown) {
                observe(Shipment::of(writer, batch, &chunk));
            }
            // A backlog must not keep the ring waiting.
            if !has_time || culled_frames >= FRAMES_AT_ONCE as u64 {
                break;
            }
        }
        self.shipping.is_held_back =
            holds_back(&mut self.shipping.admission, &self.shipping.culler, writer);
        for (its, end) in writer.useless.drain(..) {
            self.spool.discard(|capture, chunk| capture == its && chunk.until <= end);
        }
        writer.outgoing.send(journal, &mut self.calls);
        if writer.until() > sent_until || writer.is_seeking() {
            self.count_unsent();
        }
        Ok(())
    }

    /// It is counted afresh, since a takeover passes over frames without sending them.
    pub(super) fn count_unsent(&mut self) {
        let unsent = self.writer.iter().flat_map(|writer| self.spool.after(writer.until()));
        self.shipping.unsent_frames = unsent.map(|chunk| chunk.accepted).sum();
    }
}
