//! Says what the recorder may take in each turn, and spools its chunks.

use std::time::Duration;

use seine_capture::Refusal;
use seine_model::{SECOND, Time};

use super::TapIngress;
use super::leaving::Leaving;
use crate::actor::Now;
use crate::admission::{Applicant, Manner, Permit};
use crate::intake::LEAST_DIGEST;
use crate::shedding::Spooled;
use crate::timing;

/// A ring that is this full is read at once, on whatever settings there are.
const FILLING_FROM_PERCENT: u8 = 10;
/// Whole frames are slow to keep, and must not cost the ring any.
const BEHIND_FROM_PERCENT: u8 = 30;
/// While control is out of reach, a silent tap gets a chunk this often. A crash makes a blind
/// spot of the time since the last.
const QUIET_CHUNK: Time = SECOND;
/// A writer says this much later that it ships what new rules need, so that its standbys do too.
const STANDBYS_FOLLOW_RULES_IN: Time = SECOND;
/// Well within that, one that has no news keeps whole frames.
const NEWS_COMES_WITHIN: Duration = Duration::from_millis(timing::SECOND_POLL_ANSWERED);

impl TapIngress {
    pub(super) fn record(&mut self, now: Now) {
        let (in_touch, time_now) = (self.is_in_touch(now), self.clock.time_at(now.uptime));
        let (appends, sheds) = (in_touch && self.is_appender(), self.appends_own_frames());
        let is_old = |news| now.uptime - news >= NEWS_COMES_WITHIN || self.lost_at > Some(news);
        let had_other_rules = self.known_rules.range(2..LEAST_DIGEST).next().is_some();
        // Wider rules start without its word only while another stream goes on, or by a restore.
        let may_miss_rules = self.heard_at.is_some_and(is_old)
            && self.short_at < self.heard_at
            && (self.has_fellow() || had_other_rules);
        let is_paired = self.has_fellow() || self.has_others() || self.spool.has_sibling;
        let Some(recorder) = &mut self.recorder else { return };
        recorder.set_paired(is_paired);
        let is_time =
            self.clock.is_calibrated() || self.leaving.is_some() || now.uptime >= self.read_from;
        if !(recorder.has_read || is_time) {
            recorder.count_if_due(&self.clock, now.uptime);
            if recorder.losses().counters.ring_percent < FILLING_FROM_PERCENT {
                return;
            }
        }
        let is_behind = recorder.keeps_originals()
            && (may_miss_rules || self.spool.deferred_from.is_none())
            && recorder.losses().counters.ring_percent >= BEHIND_FROM_PERCENT;
        let is_short = self.spool.is_short_of_originals() || is_behind;
        let is_guess = self.followed.is_none();
        let has_news = self.heard_at.is_some_and(|news| !is_old(news));
        // An outage is noticed only after its first frames.
        let is_wary = self.load.is_light(recorder.volume(), now.uptime)
            && had_other_rules
            && has_news
            && recorder.losses().counters.ring_percent < FILLING_FROM_PERCENT;
        self.spool.defer_originals(has_news, recorder.next_chunk());
        recorder.keep_originals(
            !is_short
                && if is_guess { recorder.keeps_originals() } else { may_miss_rules || is_wary },
            has_news,
        );
        // A ring can overflow while the start waits for the disk.
        let has_overflowed = !recorder.has_read && recorder.losses().counters.kernel_drops > 0;
        let lacks_originals = is_short || is_guess && !recorder.keeps_originals();
        if has_overflowed || lacks_originals || self.spool.is_full() {
            self.short_at = Some(now.uptime);
        }
        self.full_at = self.spool.is_full().then_some(now.uptime).or(self.full_at);
        let everything = Permit::all(recorder.batch_bytes());
        let permit = match (&self.writer, &self.control.view) {
            _ if self.spool.is_full() => Permit::none(recorder.batch_bytes(), Refusal::Overload),
            (Some(writer), Some(view)) if appends => {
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
                    next_frame: None,
                };
                // A refused frame leaves no hash, so none may lie where a seam could yet fall.
                self.admission.permit(now, view, &applicant).filter(|_| sheds).unwrap_or(everything)
            }
            _ => everything,
        };
        let sent_until = self.writer.as_ref().map_or(Time::MAX, |writer| writer.until());
        self.culler.follow(recorder, permit.sifts(), sent_until);
        recorder.read(&mut self.clock, now.uptime, permit, if in_touch { 0 } else { QUIET_CHUNK });
        // In an outage, only the spool can keep frames through a crash.
        if self.heard_at.is_some() && self.lost_at > self.heard_at {
            recorder.cut_after_silence();
        }
        self.cut = recorder.failure.take();
        let is_read = |end| recorder.passed() >= self.clock.time_at(end);
        let has_ended = self.cut.is_some() || self.ends_at.is_some_and(is_read);
        recorder.release(self.spool.first_unwritten());
        let mut chunks = recorder.take_chunks(time_now);
        if let Some(recorder) = self.recorder.take_if(|_| has_ended) {
            chunks.extend(recorder.finish(&self.clock, now.uptime));
            self.leaving = self.leaving.max(Some(Leaving::Stopped { at: Duration::ZERO }));
        }
        for mut chunk in chunks {
            chunk.batch.rules = self.report_rules(chunk.batch.rules, chunk.outline.until);
            self.refused_frames += chunk.offered - chunk.outline.accepted;
            self.unlisted.note(&chunk);
            self.spool.push(chunk);
            self.count_unsent();
        }
    }

    fn report_rules(&mut self, newest: u32, time: Time) -> u32 {
        let has_others = self.has_others() || self.has_fellow();
        let (reported, newer_since) = self.reported_rules.get_or_insert((newest, None));
        let may_report = *reported == newest
            || !has_others
            || time >= *newer_since.get_or_insert(time) + STANDBYS_FOLLOW_RULES_IN;
        if may_report {
            (*reported, *newer_since) = (newest, None);
        }
        *reported
    }
}
