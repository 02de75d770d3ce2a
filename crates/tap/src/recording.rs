//! Says what the recorder may take in each turn, and spools its chunks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use seine_model::{SECOND, Time};
use seine_rules::RuleSet;

use super::TapIngress;
use super::known_rules::KnownRules;
use super::losses::SpooledLosses;
use super::originals::Load;
use crate::actor::Now;
use crate::message::map::Map;
use crate::message::tap::{OVERLAP, Unlisted};
use crate::{IngressError, timing};

/// A ring that is this full is read at once, on whatever settings there are.
const FILLING_FROM_PERCENT: u8 = 10;
/// Whole frames are slow to keep, and must not cost the ring any.
const BEHIND_FROM_PERCENT: u8 = 30;
/// A writer says this much later that it ships what new rules need, so that its standbys do too.
const STANDBYS_FOLLOW_RULES_IN: Time = SECOND;

const _: () = assert!(timing::span(timing::SECOND_POLL_ANSWERED) < STANDBYS_FOLLOW_RULES_IN);

pub(super) struct Recording {
    /// Until then, frames wait in the ring for the cluster's settings. Then the recorder starts on
    /// those that the spool has saved, or on the defaults.
    read_from: Duration,
    known_rules: KnownRules,
    /// The rules that chunks say they cover, and since when there have been newer ones.
    reported_rules: Option<(u32, Option<Time>)>,
    /// The version of the map that the recorder and the spool follow.
    followed: Option<u64>,
    /// When it last had no room for frames, or for the originals of a guess.
    short_at: Option<Duration>,
    full_at: Option<Duration>,
    load: Load,
    unlisted: SpooledLosses,
}

impl Recording {
    pub fn new(now: Now, saved: Option<&Map>) -> Self {
        let known_rules = KnownRules::new(saved);
        let (reported_rules, followed, short_at, full_at, load, unlisted) = Default::default();
        let read_from = now.uptime + Duration::from_millis(timing::POLL);
        Self { read_from, known_rules, reported_rules, followed, short_at, full_at, load, unlisted }
    }

    pub fn known_rules(&self) -> &BTreeMap<u32, Arc<RuleSet>> {
        self.known_rules.by_name()
    }

    pub fn short_at(&self) -> Option<Duration> {
        self.short_at
    }

    /// A spool that is too small is full only now and then.
    pub fn was_lately_full(&self, now: Now) -> bool {
        self.full_at.is_some_and(|at| now.uptime - at < Duration::from_nanos(2 * OVERLAP))
    }

    pub fn unlisted_after(&mut self, settled: Time, gap_until: Option<Time>) -> Unlisted {
        self.unlisted.after(settled, gap_until)
    }
}

impl TapIngress {
    /// `shift` is how calibration has just moved the clock.
    pub(super) fn follow_map(&mut self, map: &Map, shift: Option<i64>) -> Result<(), IngressError> {
        shift.into_iter().for_each(|shift| self.recording.unlisted.shift(shift));
        let is_new = self.recording.followed.replace(map.version) != Some(map.version);
        let has_new_rules = is_new && self.recording.known_rules.lack_any_of(map);
        if let Some(recorder) = &mut self.recorder
            && (is_new || shift.is_some())
        {
            if has_new_rules {
                recorder.forget_rules();
            }
            recorder.follow(map, shift)?;
        }
        if has_new_rules || self.spool.last_release.is_some() {
            let read = self.recorder.as_ref().map_or(Time::MAX, |recorder| recorder.passed());
            self.recording.known_rules.follow(
                map,
                read,
                self.stream.settled().saturating_sub(OVERLAP),
            );
            self.spool.save_map(map);
        }
        Ok(())
    }

    pub(super) fn record(&mut self, now: Now) {
        let (in_touch, time_now) = (self.contact.is_in_touch(now), self.clock.time_at(now.uptime));
        let (appends, sheds) = (in_touch && self.is_appender(), self.appends_own_frames());
        let has_news = self.contact.has_news(now);
        let had_other_rules = self.recording.known_rules.have_changed();
        // Wider rules start without its word only while another stream goes on, or by a restore.
        let may_miss_rules = !has_news
            && self.recording.short_at < self.contact.heard_at()
            && (self.has_fellow() || had_other_rules);
        let is_paired = self.has_fellow() || self.has_others() || self.spool.has_sibling;
        let Some(recorder) = &mut self.recorder else { return };
        recorder.set_paired(is_paired);
        let is_time = self.clock.is_calibrated()
            || self.departure.is_meant()
            || now.uptime >= self.recording.read_from;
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
        let is_guess = self.recording.followed.is_none();
        // An outage is noticed only after its first frames.
        let is_wary = self.recording.load.is_light(recorder.volume(), now.uptime)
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
            self.recording.short_at = Some(now.uptime);
        }
        self.recording.full_at =
            self.spool.is_full().then_some(now.uptime).or(self.recording.full_at);
        let view = self.control.view.as_ref().filter(|_| appends);
        let backlog = (&self.spool, self.writer.as_ref());
        let permit = self.shipping.permit((now, time_now), recorder, backlog, view, sheds);
        // Out of touch, a silent tap gets a chunk each second. A crash blinds the time since the last.
        let quiet_span = if in_touch { 0 } else { SECOND };
        recorder.read(&mut self.clock, now.uptime, permit, quiet_span);
        // In an outage, only the spool can keep frames through a crash.
        if self.contact.has_lost_connection() {
            recorder.cut_after_silence();
        }
        self.cut = recorder.failure.take();
        let is_read = |end| recorder.passed() >= self.clock.time_at(end);
        let has_ended = self.cut.is_some() || self.departure.ends_at().is_some_and(is_read);
        recorder.release(self.spool.first_unwritten().map(|chunk| chunk.number));
        let mut chunks = recorder.take_chunks(time_now);
        if let Some(mut recorder) = self.recorder.take_if(|_| has_ended) {
            chunks.extend(recorder.finish(&self.clock, now.uptime));
            self.departure.note_end_of_capture();
        }
        for mut chunk in chunks {
            chunk.batch.rules = self.report_rules(chunk.batch.rules, chunk.outline.until);
            self.shipping.note_refusals(chunk.offered - chunk.outline.accepted);
            self.recording.unlisted.note(&chunk);
            self.spool.push(chunk);
            self.count_unsent();
        }
    }

    fn report_rules(&mut self, newest: u32, time: Time) -> u32 {
        let has_others = self.has_others() || self.has_fellow();
        let (reported, newer_since) = self.recording.reported_rules.get_or_insert((newest, None));
        let may_report = *reported == newest
            || !has_others
            || time >= *newer_since.get_or_insert(time) + STANDBYS_FOLLOW_RULES_IN;
        if may_report {
            (*reported, *newer_since) = (newest, None);
        }
        *reported
    }
}
