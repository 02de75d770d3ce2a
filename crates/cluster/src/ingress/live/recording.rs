//! Starts the recorder, says what it may take in each turn, and spools its chunks.

use std::time::Duration;

use seine_capture::Refusal;
use seine_model::{SECOND, Time};

use super::leaving::Leaving;
use super::recorder::Recorder;
use super::{Capture, TapIngress};
use crate::actor::Now;
use crate::ingress::IngressError;
use crate::ingress::admission::{Applicant, Manner, Permit, Spooled};
use crate::message::map::Map;
use crate::message::tuning::ms;

/// Frames wait in the ring this long for the cluster's settings, where the spool has saved some
/// and where it has none. Then the recorder starts on those, or on the defaults.
const WAIT_WITH_SAVED_SETTINGS: Duration = ms(300);
const WAIT_WITHOUT_SETTINGS: Duration = ms(5_000);
/// While control is out of reach, a silent tap gets a chunk this often.
const QUIET_CHUNK: Time = 5 * SECOND;
/// A writer says this much later that it ships what new rules need, so that its standbys do too.
const STANDBYS_FOLLOW_RULES_IN: Time = SECOND;

impl TapIngress {
    pub(super) fn start_recording(&mut self, now: Now) -> Result<(), IngressError> {
        let Capture::Waiting { frames, saved } = &mut self.capture else { return Ok(()) };
        let heard = self.control.view.as_ref().map(|view| Map::clone(&view.map));
        let is_known = heard.is_some() || saved.is_some();
        let patience = if is_known { WAIT_WITH_SAVED_SETTINGS } else { WAIT_WITHOUT_SETTINGS };
        let must_start = self.clock.is_calibrated()
            || self.leaving.is_some()
            || now.uptime - self.started >= patience
            || frames.kernel_drops() > 0;
        if must_start
            && let Capture::Waiting { frames, saved } =
                std::mem::replace(&mut self.capture, Capture::Ended)
        {
            let map = heard.or(saved.map(|map| *map)).unwrap_or_else(Map::guessed);
            let recorder =
                Recorder::new(self.id, frames, &map, &self.clock, (self.started, now.uptime))?;
            self.capture = Capture::Running(recorder.into());
        }
        Ok(())
    }

    pub(super) fn record(&mut self, now: Now) {
        let (in_touch, time_now) = (self.is_in_touch(now), self.clock.time_at(now.uptime));
        let Capture::Running(recorder) = &mut self.capture else { return };
        let everything = Permit::all(recorder.batch_bytes());
        let permit = match (&self.writer, &self.control.view) {
            _ if self.spool.is_full() => Permit::none(recorder.batch_bytes(), Refusal::Overload),
            (Some(writer), Some(view)) if in_touch && !writer.is_seeking() => {
                let oldest = self.spool.oldest_after(writer.until()).unwrap_or(time_now);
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
                    due: (!recorder.is_idle).then(|| Recorder::due(&self.clock, now.uptime)),
                    next_frame: None,
                };
                self.admission.permit(now, view, &applicant).unwrap_or(everything)
            }
            _ => everything,
        };
        recorder.read(&mut self.clock, now.uptime, permit, if in_touch { 0 } else { QUIET_CHUNK });
        self.cut = recorder.failure.take();
        let has_ended =
            self.cut.is_some() || self.ends_at.is_some_and(|end| recorder.passed() >= end);
        let mut chunks = recorder.take_chunks();
        if has_ended
            && let Capture::Running(recorder) = std::mem::replace(&mut self.capture, Capture::Ended)
        {
            chunks.extend(recorder.finish(time_now));
            self.leaving = self.leaving.max(Some(Leaving::Stopped { at: Duration::ZERO }));
        }
        for mut chunk in chunks {
            chunk.batch.rules = self.report_rules(chunk.batch.rules, chunk.outline.until);
            self.refused_frames += chunk.offered - chunk.outline.accepted;
            self.spool.push(chunk);
            self.count_unsent();
        }
    }

    fn report_rules(&mut self, newest: u32, time: Time) -> u32 {
        let (reported, newer_since) = self.reported_rules.get_or_insert((newest, None));
        let may_report = *reported == newest
            || self.news.others == 0
            || time >= *newer_since.get_or_insert(time) + STANDBYS_FOLLOW_RULES_IN;
        if may_report {
            (*reported, *newer_since) = (newest, None);
        }
        *reported
    }
}
