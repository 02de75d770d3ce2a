//! A live ingress's dealings with control: its report, the news, and the source's session, which
//! all its streams share.

use std::time::Duration;

use seine_model::Time;

use super::TapIngress;
use crate::actor::Now;
use crate::actor::calls::Answer;
use crate::message::control::{Claim, Command, Reply, Request};
use crate::message::map::{GroupId, Session, SourceId, SourceInfo, View};
use crate::message::tap::{FAR, Home, Stance, TapHealth, TapReport};
use crate::message::watch::Watcher;
use crate::message::wire::pack;
use crate::{IngressError, IngressTag};

#[derive(Default)]
pub(super) struct Sessions {
    own: Option<Session>,
    claims: u64,
    /// A seal is meant for it. Otherwise it stood by or waited, and opens the source again.
    ends_at_seal: bool,
    /// What control was last told.
    told: Stance,
    has_told_inherited_time: bool,
}

impl Sessions {
    pub fn own(&self) -> Option<Session> {
        self.own
    }

    pub fn end_at_seal(&mut self, ends: bool) {
        self.ends_at_seal = ends;
    }
}

impl TapIngress {
    pub(super) fn watch(&mut self, now: Now) {
        let stance = self.stance(now);
        let (inherited_time, counted_on) = self.inherited_time(now).unzip();
        let has_inherited = inherited_time.is_some()
            && !std::mem::replace(&mut self.sessions.has_told_inherited_time, true);
        let demand = self.is_appender().then(|| self.shipping.demand());
        if has_inherited || stance.is_news_after(&self.sessions.told) && !self.news.peers.is_empty()
        {
            self.calls.cancel(|tag| *tag == IngressTag::Watch);
        } else if self.calls.any(|tag| *tag == IngressTag::Watch) {
            return;
        }
        let (recorder, time_now) = (self.recorder.as_deref(), self.clock.time_at(now.uptime));
        let oldest = self.spool.oldest_after(self.stream.settled()).unwrap_or(time_now);
        let home = Home { folder: self.spool.folder.name, boot: self.clock.boot().id };
        let gap_until =
            self.spool.last_hole_after(self.stream.settled()).filter(|_| self.knows_its_frames());
        let report = TapReport {
            source: self.options.source.clone(),
            capture: self.id,
            stance,
            seen_change: self.news.changed,
            knows_time: self.clock.is_calibrated(),
            time: time_now,
            inherited_time,
            booted: (!self.clock.is_calibrated()).then(|| (home, self.since_boot(now))),
            counted: counted_on.unwrap_or(self.clock.is_calibrated().then_some(time_now)),
            follows: self.news.stamp,
            undecoded_percent: recorder.and_then(|recorder| recorder.intake().undecoded_percent()),
            previewed: self.previewed(),
            arrears: self
                .shipping
                .arrears(now)
                .filter(|_| self.writer.is_some() && recorder.is_some()),
            demand,
            health: TapHealth {
                link_down: recorder.is_some_and(|recorder| !recorder.losses().counters.is_up),
                clock_offset_ns: self.clock.error(),
                spool_bytes: self.spool.bytes_after(self.stream.settled()),
                spool_limit_bytes: self.spool.size.bytes,
                spool_fails: self.spool.write_error.is_some(),
                // Out of touch, it cannot tell which of its frames the journal has from another.
                is_pressed: self.contact.is_in_touch(now)
                    && self.spool.is_half_full_after(self.stream.settled()),
                was_full: self.recording.was_lately_full(now),
                unlisted: self.recording.unlisted_after(self.stream.settled(), gap_until),
                spooled_for: Duration::from_nanos(time_now.saturating_sub(oldest)),
            },
        };
        tracing::trace!(?report, news = ?self.news, "watches");
        self.sessions.told = stance;
        self.contact.note_question(now);
        self.control.watch(Watcher::Tap(report.into()), &mut self.calls, IngressTag::Watch);
    }

    /// Keepers whose clocks were set back in an outage would date its frames over those of its spool.
    /// Gives the least that the time can be, and just what it is if that spool is of this boot.
    fn inherited_time(&self, now: Now) -> Option<(Time, Option<Time>)> {
        let runs = if self.clock.is_calibrated() { &[] } else { self.spool.runs() };
        let dated =
            runs.iter().filter_map(|run| run.outlines().next_back()).filter(|it| it.is_calibrated);
        let last = dated.max_by_key(|chunk| chunk.until)?;
        let after_reboot = last.until.saturating_add(self.since_boot(now));
        let counted = self.clock.time_by(last.boot?, now.uptime);
        Some((counted.unwrap_or(after_reboot), counted))
    }

    /// The folder may have come from another machine, so this counts no more before the capture than
    /// a seam needs.
    fn since_boot(&self, now: Now) -> Time {
        let before = (self.options.machine.uptime_before + self.started).as_nanos() as Time;
        before.min(FAR) + (now.uptime - self.started).as_nanos() as Time
    }

    pub(super) fn take_answer(
        &mut self,
        now: Now,
        tag: IngressTag,
        answer: Answer,
    ) -> Result<(), IngressError> {
        if tag.is_for_journal() {
            self.turns.hear_journal();
        }
        match tag {
            IngressTag::Watch => self.hear(now, answer)?,
            IngressTag::Register => match answer.value() {
                Ok(Reply::Sessions(sessions)) if sessions.len() == 1 => {
                    (self.sessions.own, self.sessions.ends_at_seal) = (Some(sessions[0]), true);
                    self.turns.note_opening();
                }
                // Another has opened it first, unless control cannot take the source at all.
                Err(why) if !why.contains("taken over") => return Err(why.into()),
                _ => {}
            },
            IngressTag::Word(_) => self.hear_line(now, answer.value()?),
            IngressTag::Preview => {}
            IngressTag::Ledger => self.hear_ledger(now, answer.value()?),
            IngressTag::Append(number) => self.hear_verdict(now, number, answer.value()?)?,
        }
        Ok(())
    }

    fn hear(&mut self, now: Now, answer: Answer) -> Result<(), IngressError> {
        let is_fresh = self.control.hear(answer, &mut self.calls)?.is_some();
        let Some(view) = self.control.view.clone().filter(|_| is_fresh) else { return Ok(()) };
        if !self.contact.is_in_touch(now) {
            self.turns.note_return(now);
        }
        let [asked_at, came_at] = self.contact.note_answer(now);
        self.stream.note_answer(asked_at);
        self.news = std::mem::take(&mut self.control.tap);
        self.hear_arrears(now);
        let shift = view.clock.time.and_then(|time| self.clock.hear(time, asked_at, came_at));
        self.follow_map(&view.map, shift)?;
        if let Some(line) = self.news.line.take() {
            self.hear_line(now, line);
        }
        Ok(())
    }

    /// A session spares it the search through all names.
    fn source_in<'a>(&self, view: &'a View) -> Option<(SourceId, &'a SourceInfo)> {
        match self.sessions.own {
            Some(Session { source, .. }) => Some((source, view.map.sources.get(&source)?)),
            None => view.map.source_named(&self.options.source),
        }
    }

    /// `None` until the map has its session.
    pub(super) fn journal(&self) -> Option<(GroupId, Session)> {
        let (session, (_, info)) =
            self.sessions.own.zip(self.source_in(self.control.view.as_ref()?))?;
        (info.session == session.number).then_some((GroupId::Journal(info.journal), session))
    }

    pub(super) fn tend_session(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        if let Some((_, info)) = self.source_in(view) {
            self.calls.redirect_to_journal(GroupId::Journal(info.journal));
        }
        match (self.sessions.own, self.source_in(view)) {
            (Some(session), Some((_, info))) if info.session >= session.number => {
                if !info.live {
                    return Err(IngressError::Fenced);
                } else if info.session == session.number
                    && info.abandoned
                    && self.sessions.ends_at_seal
                {
                    return Err(IngressError::Sealed);
                } else if info.session > session.number || self.news.may_open {
                    self.end_turn();
                    self.calls.cancel(|tag| tag.is_for_journal());
                    self.sessions.own = None;
                    self.departure.forget_farewell();
                }
            }
            (Some(_), _) => {}
            _ if !self.knows_its_frames() || self.calls.any(|it| *it == IngressTag::Register) => {}
            (None, None) if self.leaves_the_start_to_another(now) => {}
            (None, known) if std::mem::take(&mut self.news.may_open) => {
                self.claim(known.map_or(0, |(_, info)| info.session));
            }
            (None, Some((source, info))) if info.live && !info.abandoned => {
                self.sessions.own = Some(Session { source, number: info.session });
                self.sessions.ends_at_seal = self.is_alone();
            }
            (None, _) => {}
        }
        Ok(())
    }

    /// A standby begins a source only if no other kind of ingress is there to do so.
    pub(super) fn leaves_the_start_to_another(&self, now: Now) -> bool {
        let has_writer = self.news.peers.values().any(|stance| !stance.is_standby);
        self.options.standby && (has_writer || !self.contact.have_others_come(now))
    }

    fn claim(&mut self, after_session: u64) {
        self.sessions.claims += 1;
        let (name, after_session) = (self.options.source.clone(), Some(after_session));
        let sources = vec![Claim { name, live: true, after_session }];
        let writer = self.id.wrapping_add(self.sessions.claims);
        let register = Command::Request(Request::Register { sources, writer });
        self.calls.command(GroupId::Control, vec![pack(&register)], IngressTag::Register);
    }
}
