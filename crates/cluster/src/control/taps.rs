//! Chooses which of a live source's ingresses writes to the journal.
//!
//! Every one of them captures and spools. The choice only saves frames and time: a session fences
//! the writer before it, and each goes on from where the journal stands.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{ConnectionId, Time};

use crate::message::ledger::{Progress, Standing};
use crate::message::map::SourceInfo;
use crate::message::roster::{Attendance, Members, Roster};
use crate::message::tap::{
    CaptureId, FAR, JournalReach, NEAR, OVERLAP, SourceNote, Successor, TapHealth, TapNews,
    TapReport,
};
use crate::message::tuning::ms;

/// An ingress that is unheard for this long is passed over.
const HEARD_WITHIN: Duration = ms(2_000);
/// A connection that closes this soon after a report was closed on purpose. A cut takes 1.4 s.
const HANGS_UP_WITHIN: Duration = ms(1_000);
/// One that is silent stays on the roster until its source has gone on without it for this long.
const REMEMBERED_FOR: Duration = ms(60_000);
/// Going on after a gap gives its frames up. So others that hold them get time to be heard, and
/// a writer that may only be cut off gets longer, where it is not waited for without end.
const GAP_AFTER: Duration = ms(1_200);
const GAP_PAST_SILENT_WRITER_AFTER: Duration = ms(11_000);
/// The part of that which must pass under one leader, since the silence may have been control's.
const GAP_UNDER_NEW_LEADER_AFTER: Duration = ms(4_000);
/// How long the status remembers a clock's error.
const OFFSET_SHOWS_FOR: Duration = ms(60_000);
const MAX_INGRESSES_OF_A_SOURCE: usize = 16;

/// How long an ingress with a gap waits for a writer that is not among the candidates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    /// That writer cannot have the missing frames.
    None,
    Limited,
    /// Until its own spool is pressed.
    Endless,
}

pub(super) struct Candidate {
    pub report: TapReport,
    /// `None` once it has closed.
    connection: Option<ConnectionId>,
    heard_at: Duration,
    /// Its connection closed while it was heard, as at the end of a process.
    has_hung_up: bool,
    /// Another has inherited its spool since it was last heard.
    has_heir: bool,
    /// Since when it has been heard without a break.
    heard_since: Duration,
    /// The largest recent error of its clock, and when that was reported.
    worst_offset: (i64, Duration),
}

impl Candidate {
    fn is_capturing_at(&self, time: Time) -> bool {
        self.report.capturing_since.is_some_and(|since| since <= time)
    }

    /// Whether it has every frame of its mirror from this time on.
    fn has_seen_since(&self, time: Time) -> bool {
        self.is_capturing_at(time) && self.report.link_up_since <= time
    }

    /// The first time, from this one on, whose frames it holds.
    fn resumes_at(&self, time: Time) -> Option<Time> {
        let held = self.report.spans.iter().filter(|span| time < span.end).map(|span| span.start);
        Some(held.chain(self.report.capturing_since).min()?.max(time))
    }

    fn has_gap(&self, resumes_at: Time, settled: Time) -> bool {
        resumes_at.max(self.report.link_up_since) > settled && settled > 0
    }

    fn lacks_next_frames(&self, settled: Time) -> bool {
        self.has_gap(self.resumes_at(settled).unwrap_or(Time::MAX), settled)
    }

    /// How long ago the settled frames end, at least.
    fn unsettled_for(&self, settled: Time) -> Duration {
        let gap = self.resumes_at(settled).map_or(0, |resumes_at| resumes_at - settled);
        Duration::from_nanos(gap).saturating_add(self.report.health.spooled_for)
    }
}

/// The ingresses of one source.
#[derive(Default)]
pub(super) struct Candidates {
    by_capture: BTreeMap<CaptureId, Candidate>,
    /// The newest session that is known to have lost its process.
    dead_session: Option<u64>,
}

#[derive(Default)]
pub(super) struct Taps {
    by_source: BTreeMap<String, Candidates>,
    has_new_closes: bool,
}

impl Taps {
    pub fn hear(&mut self, report: TapReport, connection: ConnectionId, now: Duration) {
        if !self.by_source.contains_key(&report.source) {
            self.by_source.retain(|_, candidates| candidates.forget_old(now));
        }
        self.by_source.entry(report.source.clone()).or_default().hear(report, connection, now);
    }

    pub fn lose(&mut self, connection: ConnectionId) {
        for candidate in
            self.by_source.values_mut().flat_map(|source| source.by_capture.values_mut())
        {
            self.has_new_closes |= candidate.connection.take_if(|its| *its == connection).is_some();
        }
    }

    pub fn date_closes(&mut self, now: Duration) {
        if std::mem::take(&mut self.has_new_closes) {
            for it in self.by_source.values_mut().flat_map(|source| source.by_capture.values_mut())
            {
                it.has_hung_up |= it.connection.is_none() && now - it.heard_at < HANGS_UP_WITHIN;
            }
        }
    }

    /// The latest time that any ingress has counted to, or `untold` for one that has yet to learn
    /// it. `None` if none has been heard.
    pub fn furthest_time(&self, untold: Time) -> Option<Time> {
        let candidates = self.by_source.values().flat_map(|source| source.by_capture.values());
        candidates.map(|it| if it.report.knows_time { it.report.time } else { untold }).max()
    }

    pub fn of(&self, source: &str) -> Option<&Candidates> {
        self.by_source.get(source)
    }
}

impl Candidates {
    fn hear(&mut self, mut report: TapReport, connection: ConnectionId, now: Duration) {
        self.dead_session = self.dead_session.max(report.dead_session);
        // The heir says so only while the roster lists the dead one.
        for (id, it) in &mut self.by_capture {
            it.has_heir |= report.dead_captures.contains(id);
        }
        let known = self.by_capture.remove(&report.capture);
        // A capture that has ended no longer names its interface.
        report.port = report.port.or(known.as_ref().and_then(|known| known.report.port));
        let unbroken = known.as_ref().filter(|known| now - known.heard_at < HEARD_WITHIN);
        let heard_since = unbroken.map_or(now, |known| known.heard_since);
        let offset = report.health.clock_offset_ns;
        let worse = known.map(|known| known.worst_offset).filter(|&(worst, at)| {
            worst.unsigned_abs() > offset.unsigned_abs() && now - at < OFFSET_SHOWS_FOR
        });
        if self.by_capture.len() >= MAX_INGRESSES_OF_A_SOURCE {
            let longest_unheard = self.by_capture.iter().min_by_key(|(_, other)| other.heard_at);
            longest_unheard.map(|(id, _)| *id).and_then(|id| self.by_capture.remove(&id));
        }
        let worst_offset = worse.unwrap_or((offset, now));
        let candidate = Candidate {
            report,
            connection: Some(connection),
            heard_at: now,
            has_hung_up: false,
            has_heir: false,
            heard_since,
            worst_offset,
        };
        self.by_capture.insert(candidate.report.capture, candidate);
    }

    /// Says whether any is left.
    fn forget_old(&mut self, now: Duration) -> bool {
        self.by_capture.retain(|_, candidate| now - candidate.heard_at < REMEMBERED_FOR);
        !self.by_capture.is_empty()
    }

    fn present(&self, now: Duration) -> impl Iterator<Item = &Candidate> + Clone {
        self.by_capture.values().filter(move |candidate| {
            let is_dead = candidate.report.session.is_some_and(|s| Some(s) == self.dead_session);
            candidate.connection.is_some() && now - candidate.heard_at < HEARD_WITHIN && !is_dead
        })
    }

    /// The latest time to which an ingress has counted since it knew an earlier one.
    pub fn counted_since(&self, time: Time) -> Option<Time> {
        let witnesses = self.by_capture.values().filter(|it| it.is_capturing_at(time));
        witnesses.map(|it| it.report.time).max()
    }

    pub fn is_attended(&self, now: Duration) -> bool {
        self.present(now).next().is_some()
    }

    fn writer(&self, source: &Progress, now: Duration) -> Option<&Candidate> {
        self.present(now).find(|candidate| candidate.report.session == Some(source.session))
    }

    fn last_writer(&self, source: &Progress) -> Option<&Candidate> {
        self.by_capture.values().find(|it| it.report.session == Some(source.session))
    }

    /// Whether the writer is unheard, and may be cut off or have left frames in its spool.
    fn is_writer_silent(&self, source: &Progress, now: Duration) -> bool {
        let has_left = |it: &Candidate| {
            let has_backlog = it.report.health.spooled_for > Duration::from_nanos(FAR);
            it.report.leaving && it.connection.is_none() && !has_backlog
        };
        self.writer(source, now).is_none()
            && !self.last_writer(source).is_some_and(has_left)
            && self.dead_session != Some(source.session)
            && self.notes(source, now).all(|noted| noted.session <= source.session)
    }

    /// The notes that the source has not outlived. Another's indexes may be of a log that was lost.
    fn notes(&self, source: &Progress, now: Duration) -> impl Iterator<Item = SourceNote> {
        self.present(now).map(|it| it.report.noted).filter(|it| source.observed() <= it.since)
    }

    /// Whether none is heard, or only ones that lack frames which another may hold.
    pub fn are_away(&self, source: &Progress, roster: &Roster, now: Duration) -> bool {
        !self.is_attended(now)
            || self.present(now).all(|it| it.lacks_next_frames(source.observed()))
                && (self.is_writer_silent(source, now)
                    || self.may_another_fill_gap(source, roster, now))
    }

    /// What the writer says of itself, and the largest recent error of its clock.
    pub fn health(&self, source: &Progress, now: Duration) -> Option<(TapHealth, i64)> {
        let shown = self.writer(source, now).or(self.present(now).next())?;
        Some((shown.report.health, shown.worst_offset.0))
    }

    /// Those that could take over just now with no frame lost.
    pub fn standbys(&self, source: &Progress, now: Duration) -> u32 {
        let is_ready = |other: &&Candidate| {
            let TapReport { session, leaving, is_displaced, .. } = other.report;
            session != Some(source.session)
                && !(leaving || is_displaced)
                && other.has_seen_since(source.observed())
        };
        self.present(now).filter(is_ready).count() as u32
    }

    /// `source` is `None` until it has been registered, and `opened_at` is when its session was.
    pub fn news(
        &self,
        capture: CaptureId,
        source: Option<&Progress>,
        roster: Roster,
        opened_at: Duration,
        patience: Patience,
        now: Duration,
    ) -> TapNews {
        let me = self.by_capture.get(&capture).map(|me| &me.report);
        let since = me.and_then(|me| me.capturing_since);
        let others = self.present(now).filter(|other| other.report.capture != capture);
        let relief = source.and_then(|source| {
            let writer = self.writer(source, now).filter(|w| w.report.capture != capture)?;
            // One that could stay does not make way for one that will not.
            let would_desert = writer.report.leaving && me.is_some_and(|me| !me.leaving);
            (writer.is_capturing_at(source.observed()) && !would_desert).then_some(&writer.report)
        });
        TapNews {
            settled_until: source.map(|source| source.observed()),
            holds_time: source.is_some_and(|source| !source.standing.is_sealed()),
            has_ended: source.is_some_and(|source| source.standing == Standing::Ended),
            chosen: self.choose(source, &roster, opened_at, patience, now) == Some(capture),
            relieved_by: relief.map(|writer| match writer.standby {
                true => Successor::Standby,
                false if since.is_some() && writer.capturing_since > since => Successor::Newer,
                false => Successor::Older,
            }),
            others: others.filter(|other| !other.report.leaving).count() as u32,
            roster,
        }
    }

    /// Who should now be on the roster. `led_since` is when this leader began.
    pub fn members(
        &self,
        info: &SourceInfo,
        source: &Progress,
        roster: &Roster,
        led_since: Duration,
        now: Duration,
    ) -> Members {
        let is_restored = self.notes(source, now).any(|noted| {
            noted.session > source.session || noted.roster_shrank_at > roster.shrank_at
        });
        let has_gone = |id: &CaptureId| {
            self.by_capture.get(id).is_some_and(|it| it.report.leaving || it.has_heir)
                || self.by_capture.values().any(|it| it.report.dead_captures.contains(id))
        };
        let attendance = |id: &CaptureId, was: Attendance| {
            let known = self.by_capture.get(id);
            let unheard_for = now - known.map_or(led_since, |it| it.heard_at);
            match was {
                // A cut that resets connections looks the same, so it gets time to call again.
                _ if known.map_or(was == Attendance::HungUp, |it| it.has_hung_up) => {
                    (unheard_for < GAP_PAST_SILENT_WRITER_AFTER).then_some(Attendance::HungUp)
                }
                Attendance::Silent { since } => {
                    let passed = Duration::from_nanos(source.observed().saturating_sub(since));
                    (passed < REMEMBERED_FOR).then_some(was)
                }
                _ if unheard_for < HEARD_WITHIN => Some(was),
                _ => Some(Attendance::Silent { since: source.observed() }),
            }
        };
        let kept = roster.members.iter().filter(|(id, _)| !(is_restored || has_gone(id)));
        let mut members: Members =
            kept.filter_map(|(id, was)| Some((*id, attendance(id, *was)?))).collect();
        for TapReport { capture, knows_time, session, .. } in self.present(now).map(|it| &it.report)
        {
            // A seal ends its ingress without a word. One that goes on reports again with no session.
            let may_be_sealed = session.is_some_and(|it| info.abandoned || it < info.session);
            let may_join = members.len() < MAX_INGRESSES_OF_A_SOURCE && !may_be_sealed;
            if (may_join || roster.has(*capture)) && *knows_time && !has_gone(capture) {
                members.insert(*capture, Attendance::Heard);
            }
        }
        members
    }

    /// Whether the source stands, and an ingress that is away may hold its next frames.
    fn may_another_fill_gap(&self, source: &Progress, roster: &Roster, now: Duration) -> bool {
        let settled = source.observed();
        self.writer(source, now).is_none_or(|writer| !writer.is_capturing_at(settled))
            && self.may_absent_one_hold(settled, roster, now)
    }

    fn may_absent_one_hold(&self, settled: Time, roster: &Roster, now: Duration) -> bool {
        let may_fill = |id: &CaptureId| {
            self.present(now).all(|it| it.report.capture != *id)
                && self.by_capture.get(id).is_none_or(|it| !it.lacks_next_frames(settled))
        };
        roster.members.keys().any(may_fill)
    }

    fn choose(
        &self,
        source: Option<&Progress>,
        roster: &Roster,
        opened_at: Duration,
        patience: Patience,
        now: Duration,
    ) -> Option<CaptureId> {
        let settled = source.map_or(0, |source| source.observed());
        let writer = source.and_then(|source| self.writer(source, now));
        let is_writer = |candidate: &Candidate| writer.is_some_and(|w| std::ptr::eq(w, candidate));
        let may_write = |candidate: &&Candidate| match source {
            Some(source) if source.standing == Standing::Ended => !is_writer(candidate),
            // The first chunks may be on their way, and no frame would tie a young standby to them.
            Some(_) => {
                !(candidate.report.standby
                    && settled == 0
                    && writer.is_some()
                    && !is_writer(candidate))
            }
            None => !candidate.report.standby,
        };
        let last_writer = source.and_then(|source| self.last_writer(source));
        // Another copy of the mirror may be earlier or later, and no frame tells which until then.
        let overlaps = |candidate: &Candidate| {
            last_writer.is_none_or(|it| {
                it.report.port == candidate.report.port || it.report.link_up_since > settled
            }) || candidate.has_seen_since(settled.saturating_sub(OVERLAP))
        };
        let is_sure =
            |it: &Candidate| overlaps(it) && (is_writer(it) || it.report.whole_since <= settled);
        let is_journal_there = self.present(now).any(|it| it.report.reach == JournalReach::Steady);
        let rank = |candidate: &Candidate| {
            let TapReport { standby, leaving, link_up_since, reach, port, .. } = candidate.report;
            let yields = candidate.report.is_displaced && writer.is_some_and(|w| !w.report.leaving);
            // Two captures of one interface have one link, whichever notices a change first.
            let beside = writer.filter(|writer| writer.report.port == port);
            let link_up_since = link_up_since.max(beside.map_or(0, |it| it.report.link_up_since));
            // A capture counts from a little after its start, but a writer's has already gone on.
            let goes_on = is_writer(candidate) && candidate.is_capturing_at(settled + NEAR);
            let resumes_at = if goes_on { settled } else { candidate.resumes_at(settled)? };
            let is_cut = is_journal_there && reach == JournalReach::Cut;
            let is_fit =
                !(leaving || yields || is_cut) && link_up_since <= settled && is_sure(candidate);
            let is_ready = is_fit && candidate.is_capturing_at(settled);
            let newest = candidate.report.capturing_since.filter(|_| is_ready && !standby);
            Some((std::cmp::Reverse(resumes_at), newest, is_fit, is_writer(candidate), !standby))
        };
        // It would give up the frames that follow the end, and hold time back while it looked.
        let is_too_soon = |candidate: &Candidate| {
            source.is_some_and(|source| source.standing == Standing::Ended)
                && !(overlaps(candidate) || candidate.is_capturing_at(settled))
                && candidate.unsettled_for(settled) < Duration::from_nanos(FAR)
        };
        let able = self.present(now).filter(may_write).filter(|it| !is_too_soon(it));
        let ranked = able.filter_map(|candidate| Some((rank(candidate)?, candidate)));
        let ((resumes_at, ..), best) = ranked.max_by_key(|(rank, _)| *rank)?;

        let Some(source) = source.filter(|source| !source.standing.is_sealed()) else {
            return Some(best.report.capture);
        };
        let has_gap = best.has_gap(resumes_at.0, settled);
        let last_heard = last_writer.map_or(opened_at, |it| it.heard_at);
        // After a cut of both, the writer may only be a little slower to return.
        let is_long_gone =
            last_writer.is_none() && best.unsettled_for(settled) >= GAP_PAST_SILENT_WRITER_AFTER;
        // A writer whose link went down waits only so long, since a seal would end it.
        let has_time =
            !best.report.leaving && best.unsettled_for(settled) < GAP_PAST_SILENT_WRITER_AFTER;
        if has_gap
            && patience == Patience::Endless
            && !best.report.health.is_pressed
            && (self.may_another_fill_gap(source, roster, now)
                || has_time && self.may_absent_one_hold(settled, roster, now))
        {
            return None;
        }
        let is_awaited = patience != Patience::None && self.is_writer_silent(source, now);
        // One whose link was down too is unlikely to have what the others lack.
        let is_patient = patience == Patience::Endless
            && last_writer.is_none_or(|it| it.report.link_up_since <= settled);
        let (heard_for, silent_for) = match (has_gap, is_awaited) {
            (true, true) if is_patient && !best.report.health.is_pressed => {
                return None;
            }
            (true, true) if is_long_gone => (HEARD_WITHIN, GAP_UNDER_NEW_LEADER_AFTER),
            (true, true) => (HEARD_WITHIN, GAP_PAST_SILENT_WRITER_AFTER),
            (true, false) => (GAP_AFTER, Duration::ZERO),
            // It may lose frames that the writer still holds. One that leaves cannot wait so long.
            (false, true) if !(is_sure(best) || best.report.leaving) => {
                (HEARD_WITHIN, GAP_PAST_SILENT_WRITER_AFTER)
            }
            (false, true) => (HEARD_WITHIN, HEARD_WITHIN),
            (false, false) => (Duration::ZERO, Duration::ZERO),
        };
        let is_time = now - best.heard_since >= heard_for && now - last_heard >= silent_for;
        is_time.then_some(best.report.capture)
    }
}
