//! When a stream tries to append, and when it makes way for another.
//!
//! The journal decides who wins, so all of this only saves work and seams. A wrong guess here costs
//! time, and never a frame.

use std::time::Duration;

use seine_model::{SECOND, Time};

use super::TapIngress;
use super::dating::LONGEST_LEAD;
use super::writer::Writer;
use crate::actor::Now;
use crate::admission;
use crate::message::journal::Query;
use crate::message::ledger::{Ledger, Line, Verdict};
use crate::message::streams::{Stream, Turn};
use crate::message::tap::{CaptureId, NEAR, Stance, TAPS_RETURN_WITHIN};
use crate::message::tuning::ms;
use crate::message::watch::Arrears;
use crate::message::wire::pack;
use crate::timers::{JOURNAL_ANSWERS_WITHIN, MAKES_WAY_FOR};
use crate::timing;
use crate::{IngressError, IngressTag};

#[derive(Default)]
pub(super) struct Turns {
    taken: u64,
    /// Since when the journal has taken no batch though it could have.
    stands_since: Duration,
    /// Since when calls to the journal have been open with none answered.
    journal_silent_since: Option<Duration>,
    asked_at: Duration,
    /// The stream for which it sends nothing more, and since when.
    makes_way: Option<(CaptureId, Duration)>,
    offers_from: Duration,
    /// The last that control told of, and when. Its leader may die with the ingress that had them.
    arrears: Option<(Arrears, Duration)>,
    /// It has opened the source, which time was going on without, and has had no turn since.
    has_opened: bool,
    /// It has done so since it last came into touch, so no other ingress is awaited.
    has_just_opened: bool,
    /// It sends nothing until then, so that other taps can register or the keepers' time can come.
    hold_until: Duration,
    /// The journal's account, as of its last turn.
    ledger: Option<Ledger>,
    /// The refusals that the journal has taken in its earlier turns.
    own_refusals: u64,
}

impl Turns {
    pub fn note_progress(&mut self, now: Now) {
        self.stands_since = now.uptime;
    }

    /// Control has answered after a silence.
    pub fn note_return(&mut self, now: Now) {
        (self.stands_since, self.has_just_opened) = (now.uptime, false);
    }

    pub fn note_opening(&mut self) {
        (self.has_opened, self.has_just_opened) = (true, true);
    }

    pub fn hear_journal(&mut self) {
        self.journal_silent_since = None;
    }

    pub fn has_just_opened(&self) -> bool {
        self.has_just_opened
    }

    pub fn is_held(&self, now: Now) -> bool {
        now.uptime < self.hold_until
    }

    pub fn makes_way(&self) -> bool {
        self.makes_way.is_some()
    }

    pub fn may_offer(&self, now: Now) -> bool {
        now.uptime >= self.offers_from
    }

    /// When it last asked for the ledger.
    pub fn asked_at(&self) -> Duration {
        self.asked_at
    }

    pub fn last_ledger(&self) -> Option<&Ledger> {
        self.ledger.as_ref()
    }

    pub fn own_refusals(&self) -> u64 {
        self.own_refusals
    }
}

impl TapIngress {
    pub(super) fn stance(&self, now: Now) -> Stance {
        let recorder = self.recorder.as_deref().filter(|_| self.knows_its_frames());
        let silent_since = self.turns.journal_silent_since;
        let is_cut = silent_since.is_some_and(|at| now.uptime - at >= JOURNAL_ANSWERS_WITHIN);
        let had_room = self.recording.short_at().map_or(0, |at| self.clock.time_at(at) + SECOND);
        let whole = recorder.map(|it| it.losses().link_up_since().max(it.since() + NEAR));
        let idle = self.writer.as_ref().filter(|writer| writer.outgoing.is_settled());
        let lacks_credit = |(it, view): (&Writer, _)| !admission::may_send(view, &it.outgoing);
        let differs = self.mirror_differs();
        Stance {
            is_standby: self.options.standby,
            is_leaving: self.departure.is_meant() || self.departure.has_said_farewell(),
            capturing_since: recorder.map(|_| self.started_at()),
            whole_since: (whole.filter(|since| *since < Time::MAX && !is_cut && !differs))
                .map(|since| since.max(had_room)),
            attentive_since: recorder.filter(|_| !is_cut).map(|it| had_room.max(it.since() + NEAR)),
            is_held: self.turns.is_held(now)
                || idle.is_some() && self.shipping.is_held_back()
                || idle.zip(self.control.view.as_ref()).is_some_and(lacks_credit),
            makes_way_for: idle.and(self.turns.makes_way).map(|(other, _)| other),
            differs,
            glimpse: recorder.map(|it| it.trail().glimpse(it.losses())).unwrap_or_default(),
        }
    }

    /// An adopted ring has frames from before, which must not make it pass for the older of two.
    fn started_at(&self) -> Time {
        self.clock.time_at(self.started) + NEAR
    }

    /// The open streams that control hears, but for its own.
    pub(super) fn peers(&self) -> impl Iterator<Item = (CaptureId, &Stream, &Stance)> {
        let heard = self.news.peers.iter();
        heard.filter_map(|(id, stance)| {
            Some((*id, self.stream.line().streams.open.get(id)?, stance))
        })
    }

    pub(super) fn is_appender(&self) -> bool {
        self.writer
            .as_ref()
            .is_some_and(|writer| self.stream.line().streams.turn == Some(writer.turn))
    }

    pub(super) fn appends_own_frames(&self) -> bool {
        self.is_appender() && self.writer.as_ref().is_some_and(|it| it.capture() == self.id)
    }

    pub(super) fn tend_turn(&mut self, now: Now) {
        let is_calling = self.calls.any(|tag| tag.is_for_journal());
        let silent_since = &mut self.turns.journal_silent_since;
        *silent_since = is_calling.then(|| silent_since.unwrap_or(now.uptime));
        if self.peers().any(|(.., stance)| stance.is_held) {
            self.turns.stands_since = now.uptime;
        }
        let is_outrun = |Writer { outgoing, .. }: &Writer| {
            outgoing.is_settled()
                && (outgoing.ledger().progress.next_batch < self.stream.line().next_batch
                    || !self.is_open())
        };
        if self.writer.as_ref().is_some_and(is_outrun) {
            self.end_turn();
        }
        if self.is_appender() {
            self.consider_making_way(now);
        } else if self.writer.is_none() && self.should_try(now) {
            self.ask_for_ledger(now);
        }
    }

    pub(super) fn ask_for_ledger(&mut self, now: Now) {
        if let Some((journal, session)) = self.journal()
            && !self.calls.any(|tag| *tag == IngressTag::Ledger)
        {
            let query = Query::Ledger { source: session.source, session: session.number };
            self.calls.query(journal, pack(&query), IngressTag::Ledger);
            self.turns.asked_at = now.uptime;
        }
    }

    fn should_try(&self, now: Now) -> bool {
        let &Line { mark, ref streams, .. } = self.stream.line();
        let own_from = self.stream.lacks_until().max(mark);
        let has_frames = mark > 0 && self.spool.oldest_after(own_from).is_some();
        let is_as_good = |it: &Stream| !has_frames || it.holds_from(mark) <= own_from;
        let is_anothers = match streams.appender() {
            Some((id, stream)) => {
                let stance = self.news.peers.get(&id);
                id != self.id
                    && is_as_good(stream)
                    && stance.is_none_or(|it| it.makes_way_for != Some(self.id))
            }
            None if mark == 0 => self.leaves_the_start_to_another(now),
            // What an ended stream has left needs no seam, so whoever holds that goes first.
            None if streams.turn.is_some_and(|it| self.spool.holds(it.stream, mark)) => false,
            None => self.peers().any(|(id, stream, _)| {
                is_as_good(stream)
                    && (self.options.standby && !stream.seat.is_standby
                        || streams.turn.is_some_and(|it| it.stream == id))
            }),
        };
        let stood = now.uptime - self.turns.stands_since;
        let has_stood = self.contact.is_in_touch(now) && stood >= ms(timing::INGRESS_SILENT);
        self.is_open() && self.knows_its_frames() && (!is_anothers || has_stood)
    }

    /// Whether that one was started to take this one's place.
    pub(super) fn is_replaced_by(&self, stream: &Stream, stance: &Stance) -> bool {
        let shares_folder = stream.seat.folder.is_some_and(|it| self.spool.folder.is_named(it));
        let since = self.recorder.as_ref().map(|_| self.started_at());
        !(self.options.standby || stance.is_standby || stance.is_leaving)
            && (shares_folder || self.departure.expects_successor())
            && since.is_some()
            && stance.capturing_since > since
    }

    /// Whether that one lacks frames from this time on only because their common link is down.
    pub(super) fn shares_dead_link(&self, stream: &Stream, stance: &Stance, time: Time) -> bool {
        self.recorder.as_ref().is_some_and(|it| !it.losses().counters.is_up)
            && stream.seat.port == self.stream.seat().port
            && stance.attentive_since.is_some_and(|since| since <= time)
    }

    fn consider_making_way(&mut self, now: Now) {
        let sent = self.writer.as_ref().map_or(0, Writer::until);
        let is_ready = |stream: &Stream, stance: &Stance| {
            self.can_go_on(stream, stance) || self.shares_dead_link(stream, stance, sent)
        };
        let is_better = |stream: &Stream, stance: &Stance| {
            self.departure.is_meant()
                || self.is_replaced_by(stream, stance)
                || self.has_better_mirror(stream, stance)
        };
        let able = self.peers().filter(|(_, it, stance)| {
            !stance.is_leaving
                && (is_ready(it, stance) && is_better(it, stance) || self.fills_in(it, stance))
        });
        let best = able.max_by_key(|(_, it, stance)| {
            (!stance.is_standby, it.seat.port == self.stream.seat().port, stance.capturing_since)
        });
        let (best, turns) = (best.map(|(id, ..)| id), &mut self.turns);
        match turns.makes_way {
            // The longer an offer has held alerts up in vain, the later comes the next.
            Some((_, since)) if best.is_none() || now.uptime >= since + MAKES_WAY_FOR => {
                (turns.makes_way, turns.offers_from) =
                    (None, now.uptime + 2 * (now.uptime - since));
            }
            None if turns.may_offer(now) => turns.makes_way = best.map(|id| (id, now.uptime)),
            _ => {}
        }
    }

    pub(super) fn hear_ledger(&mut self, now: Now, ledger: Ledger) {
        self.hear_line(now, ledger.progress.line());
        // The journal itself was away, so the last appender is only now getting through.
        if now.uptime - self.turns.asked_at >= JOURNAL_ANSWERS_WITHIN && self.has_heard_appender() {
            self.turns.stands_since = now.uptime;
        }
        let is_its_session =
            self.sessions.own().is_some_and(|it| it.number == ledger.progress.session);
        if self.departure.has_said_farewell() && !self.is_open() {
            self.end_turn();
            self.turns.ledger = Some(ledger);
        } else if is_its_session && self.should_try(now) {
            let oldest = self.spool.oldest_after(self.stream.line().mark).unwrap_or(Time::MAX);
            // A standby has let a writer go first for about a second.
            let least = SECOND * (1 + Time::from(self.options.standby));
            let has_backlog = oldest.saturating_add(least) < self.clock.time_at(now.uptime);
            if std::mem::take(&mut self.turns.has_opened) && has_backlog {
                self.turns.hold_until = now.uptime + TAPS_RETURN_WITHIN;
            }
            self.turns.taken += 1;
            let first_batch = ledger.progress.next_batch;
            let turn = Turn { stream: self.id, number: self.turns.taken, first_batch };
            let recent =
                self.turns.arrears.filter(|(_, at)| now.uptime - *at < ms(timing::TAP_MISSING));
            let own = ledger.tap.iter().filter(|mark| mark.port == self.stream.seat().port);
            own.for_each(|mark| self.mirrors.inherit(mark));
            self.shipping.begin_turn(now, recent.map(|it| it.0));
            self.writer = self.sessions.own().map(|session| Writer::new(session, turn, ledger));
            self.count_unsent();
        }
    }

    pub(super) fn hear_arrears(&mut self, now: Now) {
        if self.news.arrears.is_some() || self.has_heard_appender() || self.is_appender() {
            self.turns.arrears = self.news.arrears.map(|arrears| (arrears, now.uptime));
        }
    }

    fn has_heard_appender(&self) -> bool {
        self.stream
            .line()
            .streams
            .appender()
            .is_some_and(|(id, _)| self.news.peers.contains_key(&id))
    }

    pub(super) fn hear_verdict(
        &mut self,
        now: Now,
        number: u64,
        (verdict, line): (Verdict, Line),
    ) -> Result<(), IngressError> {
        self.hear_line(now, line);
        let Some(Writer { outgoing, .. }) = &mut self.writer else { return Ok(()) };
        match verdict {
            Verdict::Accepted => outgoing.accept_through(now, number),
            Verdict::TooEarly => outgoing.fill_in_before(number, &mut self.calls)?,
            Verdict::Ahead => {
                outgoing.send_again(&mut self.calls);
                self.turns.hold_until = now.uptime + ms(timing::CAPTURE);
                let present = self.control.view.as_ref().and_then(|view| view.clock.time);
                // A journal's time is as old as control's last word, and so is this.
                let present = present.filter(|_| self.contact.is_in_touch(now));
                let next = self.spool.oldest_after(self.stream.settled());
                if present.is_some_and(|it| next > Some(it.sent.saturating_add(LONGEST_LEAD))) {
                    return Err(IngressError::Ahead);
                }
            }
            Verdict::Sealed(_) | Verdict::Fenced => self.end_turn(),
        }
        Ok(())
    }

    pub(super) fn end_turn(&mut self) {
        self.calls.cancel(|tag| matches!(tag, IngressTag::Append(_)));
        self.turns.makes_way = None;
        if let Some(writer) = self.writer.take().filter(Writer::has_appended) {
            self.turns.own_refusals += writer.refusals();
            self.turns.ledger = Some(writer.outgoing.into_ledger());
        }
        self.count_unsent();
    }
}
