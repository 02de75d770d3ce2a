//! A live ingress's standing with control and the journal: a candidate, the writer, or relieved.

use std::time::Duration;

use seine_model::{SECOND, Time};

use super::dating::LONGEST_LEAD;
use super::writer::Writer;
use super::{Leaving, TapIngress};
use crate::actor::Now;
use crate::actor::calls::Answer;
use crate::ingress::admission::Admission;
use crate::ingress::{IngressError, IngressTag};
use crate::message::control::{Claim, Command, Reply, Request};
use crate::message::journal::Query;
use crate::message::ledger::{Ledger, Standing, Verdict};
use crate::message::map::{GroupId, Session, SourceId, SourceInfo, View};
use crate::message::tap::{
    CaptureId, FAR, NEAR, SourceNote, TAPS_RETURN_WITHIN, TapHealth, TapReport,
};
use crate::message::tuning::ms;
use crate::message::watch::Watcher;
use crate::message::wire::pack;

/// A claim's nonce is its capture's id with a count in the low bits.
const CLAIM_BITS: u32 = u16::BITS;
/// A fence that shows this soon after a silence was raised during it.
const FENCED_IN_SILENCE_WITHIN: Duration = ms(1_000);
/// A batch that was ahead of the keepers' time is sent again after this.
const AHEAD_WAITS: Duration = ms(100);

fn has_claimed(capture: CaptureId, nonce: u64) -> bool {
    capture >> CLAIM_BITS == nonce >> CLAIM_BITS
}

impl TapIngress {
    /// Takes back what control has chosen without knowing that the link went down.
    pub(super) fn note_link(&mut self) {
        let link_up_since = self.recorder.as_ref().map_or(0, |it| it.losses().link_up_since());
        if std::mem::replace(&mut self.link_up_since, link_up_since) < link_up_since {
            self.calls.cancel(|tag| *tag == IngressTag::Watch);
            self.gap_at = None;
        }
    }

    pub(super) fn watch(&mut self, now: Now) {
        let (recorder, link_up_since) = (self.recorder.as_deref(), self.link_up_since);
        let losses = recorder.map(|recorder| recorder.losses());
        if self.calls.any(|tag| *tag == IngressTag::Watch) {
            return;
        }
        let (time_now, knows_time) = (self.clock.time_at(now.uptime), self.clock.is_calibrated());
        let offers = knows_time && self.spool.is_listed();
        let source = self.control.view.as_ref().and_then(|view| self.source_in(view));
        let is_dead = |writer: u64| self.spool.dead().any(|id| has_claimed(id, writer));
        let runs =
            self.spool.runs().iter().filter(|run| recorder.is_none() || run.capture != self.id);
        let oldest = self.spool.oldest_after(self.settled.0).unwrap_or(time_now);
        let is_displaced = self.leaving == Some(Leaving::Displaced);
        let is_listed = |id: &CaptureId| offers && self.news.roster.has(*id);
        let report = TapReport {
            source: self.options.source.clone(),
            capture: self.id,
            standby: self.options.standby,
            leaving: self.leaving.is_some() && !is_displaced || self.outcome.is_some(),
            is_displaced,
            session: self.session.map(|session| session.number),
            // The news would let another ingress pass over the frames that it has yet to offer.
            dead_session: source
                .filter(|(_, info)| offers && is_dead(info.writer))
                .map(|(_, info)| info.session),
            dead_captures: self.spool.dead().filter(is_listed).collect(),
            capturing_since: recorder.filter(|_| offers).map(|recorder| recorder.since() + NEAR),
            link_up_since,
            whole_since: self.short_at.map_or(0, |at| self.clock.time_at(at) + SECOND),
            noted: self.spool.noted,
            port: losses.map(|losses| losses.counters.port),
            spans: runs.filter(|_| offers).map(|run| run.span()).collect(),
            reach: self.journal_probe.reach(now.uptime),
            knows_time,
            time: time_now,
            undecoded_percent: recorder.and_then(|recorder| recorder.intake().undecoded_percent()),
            health: TapHealth {
                link_down: losses.is_some_and(|losses| !losses.counters.is_up),
                clock_offset_ns: self.clock.error(),
                spool_bytes: self.spool.bytes,
                spool_limit_bytes: self.spool.limit_bytes,
                spool_fails: self.spool.write_error.is_some(),
                is_pressed: self.spool.is_half_full(),
                spooled_for: Duration::from_nanos(time_now.saturating_sub(oldest)),
            },
        };
        tracing::trace!(?report, news = ?self.news, "watches");
        self.asked_at = now.uptime;
        self.control.watch(Watcher::Tap(report), &mut self.calls, IngressTag::Watch);
    }

    pub(super) fn take_answer(
        &mut self,
        now: Now,
        tag: IngressTag,
        answer: Answer,
    ) -> Result<(), IngressError> {
        match (tag, &mut self.writer) {
            (IngressTag::Watch, _) => self.hear(now, answer)?,
            (IngressTag::Register, _) => match answer.value() {
                Ok(Reply::Sessions(sessions)) if sessions.len() == 1 => {
                    self.session = Some(sessions[0])
                }
                // Another has claimed it first, unless control cannot take the source at all.
                Err(why) if !why.contains("taken over") => return Err(why.into()),
                _ => {}
            },
            (IngressTag::Ledger, _) => self.open(now, answer.value()?),
            (IngressTag::Ping, _) => self.journal_probe.hear(now.uptime),
            (IngressTag::Append(_), None) => {}
            (IngressTag::Append(number), Some(writer)) => match answer.value()? {
                Verdict::Accepted => {
                    writer.outgoing.accept_through(number);
                    let observed = writer.outgoing.ledger().progress.observed();
                    self.settle(now, observed);
                }
                Verdict::TooEarly => writer.outgoing.fill_in_before(number, &mut self.calls)?,
                Verdict::Ahead => {
                    writer.outgoing.send_again(&mut self.calls);
                    self.hold_until = now.uptime + AHEAD_WAITS;
                    let present = self.control.view.as_ref().and_then(|view| view.clock.time);
                    // A journal's time is as old as control's last word, and so is this.
                    let present = present.filter(|_| self.is_in_touch(now));
                    let next = self.spool.oldest_after(self.settled.0);
                    if present.is_some_and(|it| next > Some(it.sent.saturating_add(LONGEST_LEAD))) {
                        return Err(IngressError::Ahead);
                    }
                }
                Verdict::Sealed(Standing::LeftBehind) => self.drop_session(),
                Verdict::Sealed(_) => self.be_sealed()?,
                Verdict::Fenced => self.be_fenced(now),
            },
        }
        Ok(())
    }

    fn hear(&mut self, now: Now, answer: Answer) -> Result<(), IngressError> {
        let is_fresh = self.control.hear(answer, &mut self.calls)?.is_some();
        let Some(view) = self.control.view.clone().filter(|_| is_fresh) else { return Ok(()) };
        if self.heard_at.is_some() && !self.is_in_touch(now) {
            self.returned_at = Some(now.uptime);
        }
        self.heard_at = Some(now.uptime);
        self.news = std::mem::take(&mut self.control.tap);
        let shift =
            view.clock.time.and_then(|time| self.clock.hear(time, self.asked_at, self.input_at));
        let is_new = self.followed.replace(view.map.version) != Some(view.map.version);
        // The spool's settings may be from before a restore, with other rules under these numbers.
        let is_unknown = |(number, rules)| self.known_rules.get(&number) != Some(&rules);
        let has_new_rules = is_new && view.map.all_rules().any(is_unknown);
        if let Some(recorder) = &mut self.recorder
            && (is_new || shift.is_some())
        {
            if has_new_rules {
                recorder.forget_rules();
            }
            recorder.follow(&view.map, shift)?;
        }
        if has_new_rules {
            self.known_rules.extend(view.map.all_rules());
            self.spool.save_map(&view.map);
        }
        // While control may wait for a dead ingress, its lock is the only proof of its death.
        let writer = self.source_in(&view).map(|(_, info)| info.writer);
        let roster = &self.news.roster;
        self.spool.unlock_dead(|id| roster.has(id) || writer.is_some_and(|it| has_claimed(id, it)));
        if let Some((_, info)) = self.source_in(&view)
            && (self.session.is_some() || self.news.relieved_by.is_some())
            && self.clock.is_calibrated()
        {
            let (roster_shrank_at, since) = (roster.shrank_at, self.clock.time_at(now.uptime));
            self.spool.note(SourceNote { session: info.session, roster_shrank_at, since });
        }
        match self.news.settled_until {
            Some(until) => self.settle(now, until),
            // A standby of a source that has had no writer yet has nothing to go on from.
            None if self.options.standby && self.clock.is_calibrated() => {
                self.settled.0 = self.clock.time_at(now.uptime).saturating_sub(FAR);
            }
            None => {}
        }
        let has_fellow = self.fellows().next().is_some();
        self.has_had_a_fellow |= has_fellow;
        if self.news.chosen {
            self.gap_at = Some(self.news.settled_until.unwrap_or(0));
        }
        Ok(())
    }

    fn settle(&mut self, now: Now, until: Time) {
        if until > self.settled.0 {
            self.settled = (until, now.uptime);
        }
    }

    /// A session spares it the search through all names.
    fn source_in<'a>(&self, view: &'a View) -> Option<(SourceId, &'a SourceInfo)> {
        match self.session {
            Some(Session { source, .. }) => Some((source, view.map.sources.get(&source)?)),
            None => view.map.source_named(&self.options.source),
        }
    }

    pub(super) fn tend_session(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        let source = self.source_in(view).map(|(_, info)| info);
        match (self.session, source) {
            (Some(session), Some(info)) if info.session > session.number => {
                if !info.live {
                    return Err(IngressError::Fenced);
                }
                self.be_fenced(now);
            }
            (Some(session), Some(info)) if info.session == session.number => {
                if info.abandoned {
                    return self.be_sealed();
                }
                if self.writer.is_none() && !self.calls.any(|tag| *tag == IngressTag::Ledger) {
                    let query = Query::Ledger { source: session.source, session: session.number };
                    self.calls.query(
                        GroupId::Journal(info.journal),
                        pack(&query),
                        IngressTag::Ledger,
                    );
                }
            }
            (Some(_), _) => {}
            (None, _) if self.calls.any(|tag| *tag == IngressTag::Register) => {}
            (None, _) if self.has_nothing_to_add() => {
                self.spool.discard(|_, _| true);
                (self.recorder, self.outcome) = (None, Some(Ok(())));
            }
            (None, _) if std::mem::take(&mut self.news.chosen) => {
                self.claim(source.map(|info| info.session));
            }
            (None, _) => self.consider_relief(now),
        }
        Ok(())
    }

    /// It matters only where control has a choice.
    pub(super) fn probe_journal(&mut self, now: Now, view: &View) {
        if self.news.others > 0
            && let Some((_, info)) = self.source_in(view)
            && self.journal_probe.ask(now.uptime)
        {
            self.calls.query(GroupId::Journal(info.journal), pack(&Query::Ping), IngressTag::Ping);
        }
    }

    fn claim(&mut self, after_session: Option<u64>) {
        (self.claims, self.joins) = (self.claims.wrapping_add(1), !self.news.holds_time);
        if self.leaving == Some(Leaving::Displaced) {
            (self.leaving, self.leaves_from) = (None, None);
        }
        self.spool.enlist();
        let sources = vec![Claim { name: self.options.source.clone(), live: true, after_session }];
        let writer = self.id >> CLAIM_BITS << CLAIM_BITS | u64::from(self.claims);
        let register = Command::Request(Request::Register { sources, writer });
        self.calls.command(GroupId::Control, vec![pack(&register)], IngressTag::Register);
    }

    fn open(&mut self, now: Now, ledger: Ledger) {
        let Some(session) =
            self.session.filter(|session| session.number == ledger.progress.session)
        else {
            return self.be_fenced(now);
        };
        let until = ledger.progress.observed();
        let oldest = self.spool.oldest_after(until).unwrap_or(Time::MAX);
        let has_backlog = oldest.saturating_add(SECOND) < self.clock.time_at(now.uptime);
        if has_backlog && self.joins {
            self.hold_until = now.uptime + TAPS_RETURN_WITHIN;
        }
        self.settle(now, until);
        (self.admission, self.refused_frames) = (Admission::default(), 0);
        self.writer = Some(Writer::new(session, ledger));
        self.count_unsent();
    }

    /// One that has only sent what a dead one left may have been waiting for this seal.
    fn be_sealed(&mut self) -> Result<(), IngressError> {
        let waits = |it: &Writer| it.capture() != self.id && self.has_had_a_fellow;
        let is_successor = !self.has_written && self.writer.as_ref().is_some_and(waits);
        is_successor.then(|| self.drop_session()).ok_or(IngressError::Sealed)
    }

    fn be_fenced(&mut self, now: Now) {
        let was_silent = !self.is_in_touch(now)
            || self.returned_at.is_some_and(|at| now.uptime - at < FENCED_IN_SILENCE_WITHIN);
        // One that has yet to reach its own capture has only sent what a dead one left.
        let is_own = |writer: &Writer| writer.capture() == self.id;
        if was_silent && self.writer.as_ref().is_some_and(is_own) && !self.options.standby {
            self.leaving.get_or_insert(Leaving::Displaced);
            // Its answer could still choose this ingress.
            self.calls.cancel(|tag| *tag == IngressTag::Watch);
        }
        self.drop_session();
    }

    fn drop_session(&mut self) {
        self.calls.cancel(|tag| !matches!(tag, IngressTag::Watch | IngressTag::Ping));
        self.has_written |= self.writer.as_ref().is_some_and(|writer| writer.capture() == self.id);
        self.ledger =
            self.writer.take().map(|writer| writer.outgoing.into_ledger()).or(self.ledger.take());
        (self.session, self.news.chosen) = (None, false);
    }
}
