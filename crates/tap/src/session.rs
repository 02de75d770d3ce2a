//! A live ingress's dealings with control: its report, the news, and the source's session, which
//! all its streams share.

use std::time::Duration;

use seine_model::Time;

use super::TapIngress;
use crate::actor::Now;
use crate::actor::calls::Answer;
use crate::message::control::{Claim, Command, Reply, Request};
use crate::message::map::{GroupId, Session, SourceId, SourceInfo, View};
use crate::message::tap::{FAR, Home, OVERLAP, TapHealth, TapReport};
use crate::message::tuning::ms;
use crate::message::watch::Watcher;
use crate::message::wire::pack;
use crate::{IngressError, IngressTag};

/// An ingress that started in an outage is no stream yet, and has this long to become one.
const OTHERS_JOIN_WITHIN: Duration = ms(1_200);
/// A spool that is too small is full only now and then.
const FULL_SHOWS_FOR: Duration = Duration::from_nanos(2 * OVERLAP);

impl TapIngress {
    pub(super) fn watch(&mut self, now: Now) {
        let stance = self.stance(now);
        let (inherited_time, counted_on) = self.inherited_time(now).unzip();
        let has_inherited =
            inherited_time.is_some() && !std::mem::replace(&mut self.has_told_inherited_time, true);
        if has_inherited || stance.is_news_after(&self.told) && !self.news.peers.is_empty() {
            self.calls.cancel(|tag| *tag == IngressTag::Watch);
        } else if self.calls.any(|tag| *tag == IngressTag::Watch) {
            return;
        }
        let (recorder, time_now) = (self.recorder.as_deref(), self.clock.time_at(now.uptime));
        let oldest = self.spool.oldest_after(self.settled.0).unwrap_or(time_now);
        let home = Home { folder: self.spool.folder.name, boot: self.clock.boot().id };
        let gap_until =
            self.spool.last_hole_after(self.settled.0).filter(|_| self.knows_its_frames());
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
                .admission
                .arrears(now)
                .filter(|_| self.writer.is_some() && recorder.is_some()),
            health: TapHealth {
                link_down: recorder.is_some_and(|recorder| !recorder.losses().counters.is_up),
                clock_offset_ns: self.clock.error(),
                spool_bytes: self.spool.bytes_after(self.settled.0),
                spool_limit_bytes: self.spool.size.bytes,
                spool_fails: self.spool.write_error.is_some(),
                // Out of touch, it cannot tell which of its frames the journal has from another.
                is_pressed: self.is_in_touch(now) && self.spool.is_half_full_after(self.settled.0),
                was_full: self.full_at.is_some_and(|at| now.uptime - at < FULL_SHOWS_FOR),
                unlisted: self.unlisted.after(self.settled.0, gap_until),
                spooled_for: Duration::from_nanos(time_now.saturating_sub(oldest)),
            },
        };
        tracing::trace!(?report, news = ?self.news, "watches");
        (self.asked_at, self.told) = (now.uptime, stance);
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
            self.turns.journal_silent_since = None;
        }
        match tag {
            IngressTag::Watch => self.hear(now, answer)?,
            IngressTag::Register => match answer.value() {
                Ok(Reply::Sessions(sessions)) if sessions.len() == 1 => {
                    (self.session, self.ends_at_seal) = (Some(sessions[0]), true);
                    (self.has_opened, self.gaps_from) = (true, Duration::ZERO);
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
        if !self.is_in_touch(now) {
            self.returned_at = self.heard_at.map(|_| now.uptime);
            self.others_heard_by = now.uptime + OTHERS_JOIN_WITHIN;
            (self.gaps_from, self.turns.stands_since) = (self.others_heard_by, now.uptime);
        }
        self.heard_at = Some(now.uptime);
        self.had_fellow_at.take_if(|at| *at < self.asked_at);
        self.news = std::mem::take(&mut self.control.tap);
        self.hear_arrears(now);
        let shift =
            view.clock.time.and_then(|time| self.clock.hear(time, self.asked_at, self.input_at));
        shift.into_iter().for_each(|shift| self.unlisted.shift(shift));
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
            self.known_rules.extend(view.map.all_rules().flat_map(super::by_each_name));
            self.spool.save_map(&view.map);
        }
        if let Some(line) = self.news.line.take() {
            self.hear_line(now, line);
        }
        Ok(())
    }

    /// A session spares it the search through all names.
    fn source_in<'a>(&self, view: &'a View) -> Option<(SourceId, &'a SourceInfo)> {
        match self.session {
            Some(Session { source, .. }) => Some((source, view.map.sources.get(&source)?)),
            None => view.map.source_named(&self.options.source),
        }
    }

    /// `None` until the map has its session.
    pub(super) fn journal(&self) -> Option<(GroupId, Session)> {
        let (session, (_, info)) = self.session.zip(self.source_in(self.control.view.as_ref()?))?;
        (info.session == session.number).then_some((GroupId::Journal(info.journal), session))
    }

    pub(super) fn tend_session(&mut self, now: Now, view: &View) -> Result<(), IngressError> {
        if let Some((_, info)) = self.source_in(view) {
            self.calls.redirect_to_journal(GroupId::Journal(info.journal));
        }
        match (self.session, self.source_in(view)) {
            (Some(session), Some((_, info))) if info.session >= session.number => {
                if !info.live {
                    return Err(IngressError::Fenced);
                } else if info.session == session.number && info.abandoned && self.ends_at_seal {
                    return Err(IngressError::Sealed);
                } else if info.session > session.number || self.news.may_open {
                    self.end_turn();
                    self.calls.cancel(|tag| tag.is_for_journal());
                    (self.session, self.farewell) = (None, None);
                }
            }
            (Some(_), _) => {}
            _ if !self.knows_its_frames() || self.calls.any(|it| *it == IngressTag::Register) => {}
            (None, None) if self.leaves_the_start_to_another(now) => {}
            (None, known) if std::mem::take(&mut self.news.may_open) => {
                self.claim(known.map_or(0, |(_, info)| info.session));
            }
            (None, Some((source, info))) if info.live && !info.abandoned => {
                self.session = Some(Session { source, number: info.session });
                self.ends_at_seal = self.is_alone();
            }
            (None, _) => {}
        }
        Ok(())
    }

    /// A standby begins a source only if no other kind of ingress is there to do so.
    pub(super) fn leaves_the_start_to_another(&self, now: Now) -> bool {
        let has_writer = self.news.peers.values().any(|stance| !stance.is_standby);
        self.options.standby && (has_writer || now.uptime < self.others_heard_by)
    }

    fn claim(&mut self, after_session: u64) {
        self.claims += 1;
        let (name, after_session) = (self.options.source.clone(), Some(after_session));
        let sources = vec![Claim { name, live: true, after_session }];
        let writer = self.id.wrapping_add(self.claims);
        let register = Command::Request(Request::Register { sources, writer });
        self.calls.command(GroupId::Control, vec![pack(&register)], IngressTag::Register);
    }
}
