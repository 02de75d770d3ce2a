//! The leader's watch on time: it moves the horizon, calls for checkpoints and trims journals.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::Time;

use super::answers;
use super::hold::Hold;
use super::taps::{Ingresses, Taps};
use crate::group::state_machine::Context;
use crate::message::control::{Command, Saved, Witness};
use crate::message::ledger::{Progress, Standing};
use crate::message::map::{Clock, Pressure, Session, SourceId};
use crate::message::tap::{CaptureId, TapHealth, TapNews};
use crate::message::tuning::ms;
use crate::message::watch::Schedule;
use crate::room::disks::Room;
use crate::state::merged_time;
use crate::status::lag::Lag;
use crate::time::timers::{HEARD_WITHIN, STEP_EVERY, STEP_PER_NODE};
use crate::{Control, total};

/// Journal bytes between two checkpoints of a shard, for each byte that all checkpoints have, compressed.
const JOURNAL_PER_CHECKPOINT: u64 = 5;
const SOONER_WHEN_FULL: u64 = 8;

#[derive(Default)]
pub(crate) struct SourceTracker {
    pub saved: Saved,
    pub has_heard_saved: bool,
    heard: BTreeMap<SourceId, Progress>,
    /// When each file's ingress was last heard, its schedule then, and whether it was pressed.
    writers: BTreeMap<SourceId, (Duration, Option<Schedule>, bool)>,
    /// Whether each said that of its pipe's spool.
    pub spool_fails: BTreeMap<SourceId, bool>,
    pub hold: Hold,
    pub taps: Taps,
    pub led_since: Duration,
    /// Each source's session, and when its journal was first heard to have it.
    opened: BTreeMap<SourceId, (u64, Duration)>,
    /// Each vault's oldest checkpoint, and its size.
    vaults: BTreeMap<u16, (Time, u64)>,
    stepped_at: Duration,
    news_since: Option<Duration>,
    pub steps: Lag,
    pub checkpoint_from: Time,
    /// The journals' bytes when that was set.
    called_at_bytes: u64,
    /// What tight disks have left for the journals.
    journal_room_bytes: Option<u64>,
}

impl SourceTracker {
    pub fn hear_journal(
        &mut self,
        control: &Control,
        progress: BTreeMap<SourceId, Progress>,
        now: Duration,
    ) {
        for (source, progress) in progress {
            if self.opened.get(&source).is_none_or(|(session, _)| *session < progress.session) {
                self.opened.insert(source, (progress.session, now));
            }
            let heard = self.heard.get(&source);
            if heard.is_none_or(|heard| heard.rank() <= progress.rank()) {
                if let Some(info) = control.map.sources.get(&source)
                    && heard.is_none_or(|heard| heard.streams != progress.streams)
                {
                    self.taps.note_change(&info.name);
                }
                self.heard.insert(source, progress);
            }
        }
    }

    pub fn has_heard_all_sources(&self, control: &Control) -> bool {
        let mut begun = control.progress.iter().filter(|(_, known)| known.totals.accepted > 0);
        begun.all(|(source, _)| self.heard.contains_key(source))
    }

    pub fn has_heard_all_ingresses(&self, control: &Control) -> bool {
        control.progress.keys().all(|&source| {
            self.ingresses(control, source)
                .is_none_or(|taps| taps.have_all_spoken(self.latest(control, source)))
        })
    }

    pub fn hear_writer(
        &mut self,
        control: &Control,
        session: Session,
        schedule: Option<Schedule>,
        is_pressed: bool,
        now: Duration,
    ) {
        if control.map.sources.get(&session.source).is_some_and(|s| s.session == session.number) {
            self.writers.insert(session.source, (now, schedule, is_pressed));
        }
    }

    /// Where a paced source should be by now, unless its ingress has gone.
    pub fn schedule(&self, source: SourceId, now: Duration) -> Option<Schedule> {
        let &(at, schedule, _) = self.writers.get(&source)?;
        let Schedule { start, due } = schedule.filter(|_| now - at < HEARD_WITHIN)?;
        Some(Schedule { start, due: due.saturating_add((now - at).as_nanos() as Time) })
    }

    pub fn hear_vault(&mut self, number: u16, oldest: Time, bytes: u64) {
        self.vaults.insert(number, (oldest, bytes));
    }

    pub fn hear_saved(&mut self, saved: Saved) {
        self.has_heard_saved = true;
        let until = saved.until;
        if until >= self.saved.until && saved.tally.packets >= self.saved.tally.packets {
            self.steps.save(until);
            self.saved = saved;
        }
    }

    /// How long the oldest frame has waited for the cluster, and not for a source.
    pub fn lag(&self, now: Duration) -> Duration {
        self.steps.with_arrears(now)
    }

    pub fn checkpoint_bytes(&self) -> u64 {
        total(self.vaults.values().map(|(_, bytes)| *bytes))
    }

    /// The newest that is known of a source, committed here or not.
    pub fn latest<'a>(&'a self, control: &'a Control, source: SourceId) -> &'a Progress {
        let heard = self.heard.get(&source).filter(|heard| control.is_news(source, heard));
        heard.unwrap_or(&control.progress[&source])
    }

    /// The same for the store's totals. Only what this leader has heard is passed on to ingress.
    pub fn latest_saved<'a>(&'a self, control: &'a Control) -> &'a Saved {
        let committed = &control.activities.saved;
        if self.saved.until >= committed.until { &self.saved } else { committed }
    }

    /// Whether the committed totals have all that it had heard at that time. Those of an open tap
    /// never come to rest, and are committed with each batch.
    pub fn has_committed(&self, control: &Control, at: Duration, context: &Context) -> bool {
        let is_open_tap = |source: &SourceId| {
            control.map.sources[source].live && !self.latest(control, *source).standing.is_sealed()
        };
        let mut news = self.heard.iter().filter(|(source, it)| control.is_news(**source, it));
        let has_saved = *self.latest_saved(control) == control.activities.saved
            || control.progress.keys().any(is_open_tap);
        context.settled && self.stepped_at >= at
            || has_saved && news.all(|(source, _)| is_open_tap(source))
    }

    /// How long the source's present session has been open without moving from where it began.
    pub fn unstarted_for(&self, control: &Control, source: SourceId, now: Duration) -> Duration {
        let (progress, start) = (self.latest(control, source), control.map.sources[&source].start);
        let is_unstarted = progress.promised <= start && progress.last < Some(start);
        let opened = self.opened.get(&source).filter(|(session, _)| *session == progress.session);
        opened.filter(|_| is_unstarted).map_or(Duration::ZERO, |(_, at)| now - *at)
    }

    pub fn is_attended(&self, control: &Control, source: SourceId, context: &Context) -> bool {
        let now = context.now.uptime;
        let heard_at = self.writers.get(&source).map_or(context.since, |(at, ..)| *at);
        now - heard_at < HEARD_WITHIN || self.is_heard(control, source, now)
    }

    fn ingresses(&self, control: &Control, source: SourceId) -> Option<&Ingresses> {
        let info = &control.map.sources[&source];
        info.live.then(|| self.taps.of(&info.name))
    }

    /// Whether it is a tap, and this leader hears one of its ingresses.
    pub fn is_heard(&self, control: &Control, source: SourceId, now: Duration) -> bool {
        self.ingresses(control, source).is_some_and(|taps| taps.is_attended(now))
    }

    /// Whether no ingress that may hold this tap's next frames is heard.
    pub fn is_away(&self, control: &Control, source: SourceId, now: Duration) -> bool {
        let progress = self.latest(control, source);
        self.ingresses(control, source).is_none_or(|taps| taps.are_away(progress, now))
    }

    pub fn health(&self, control: &Control, source: SourceId, now: Duration) -> Option<TapHealth> {
        Some(self.ingresses(control, source)?.health(self.latest(control, source), now)?.0)
    }

    /// Whether it will lose frames unless time goes on soon.
    pub fn is_pressed(&self, control: &Control, source: SourceId, now: Duration) -> bool {
        let file = self.writers.get(&source).filter(|(at, ..)| now - *at < HEARD_WITHIN);
        file.is_some_and(|&(.., is_pressed)| is_pressed)
            || self.ingresses(control, source).is_some_and(|taps| taps.is_pressed(now))
    }

    /// What to tell one of a tap's ingresses.
    pub fn tap_news(
        &self,
        control: &Control,
        name: &str,
        capture: CaptureId,
        now: Duration,
    ) -> TapNews {
        let source = control.map.source_named(name);
        let may_open = source.is_none_or(|(source, info)| {
            let standing = self.latest(control, source).standing;
            let opened = self.opened.get(&source).filter(|(session, _)| *session == info.session);
            let heard_at = self.writers.get(&source).map(|it| it.0).max(opened.map(|it| it.1));
            let is_read = heard_at.is_none_or(|at| now - at < HEARD_WITHIN);
            standing != Standing::Open || !info.live && !is_read
        });
        let taps = self.taps.of(name);
        TapNews {
            line: source.map(|(source, _)| self.latest(control, source).line()),
            // A file of its name has the source for as long as the tap's frames can wait.
            may_open: may_open || source.is_some_and(|(_, it)| !it.live) && taps.is_pressed(now),
            peers: taps.peers_of(capture, now),
            changed: taps.changed,
            stamp: None,
            arrears: source.and_then(|(source, _)| self.steps.arrears_of(source, now)),
        }
    }

    pub fn clock(&self, control: &Control, pressure: Pressure) -> Clock {
        Clock {
            index: control.index,
            horizon: control.horizon,
            saved: self.saved.until,
            trim: control.trim,
            journal_bytes: journal_bytes(control),
            checkpoint_after_bytes: self.checkpoint_after_bytes(control),
            checkpoint_from: self.checkpoint_from,
            is_draining: control.is_draining(),
            is_at_rest: control.is_at_rest(),
            pressure,
            ..Clock::default()
        }
    }

    /// `present` is the time of a frame that is captured now.
    pub fn plan(
        &mut self,
        control: &Control,
        (disk_room, journal_room_bytes, call_after_bytes): (Room, u64, u64),
        (present, wall): (Time, Time),
        context: &mut Context,
    ) -> Duration {
        let now = context.now.uptime;
        self.steps.reach(control.horizon, self.saved.until, now);
        (self.journal_room_bytes, self.led_since) = (Some(journal_room_bytes), context.since);
        let grown = journal_bytes(control).saturating_sub(self.called_at_bytes);
        if disk_room == Room::Full
            && grown >= self.checkpoint_after_bytes(control).min(call_after_bytes)
        {
            self.call_for_checkpoints(control);
        }

        let all_vaults = self.vaults.len() == usize::from(control.map.shape.vaults);
        let oldest = self.vaults.values().map(|(oldest, _)| *oldest).min().filter(|_| all_vaults);
        let trim = oldest.unwrap_or(0).min(control.horizon);
        let mut hold = std::mem::take(&mut self.hold);
        let limit = hold.limit(control, self, present, context);
        self.hold = hold;
        let limit = if control.is_draining() { control.horizon } else { limit };
        if limit > control.horizon && control.lacks_last_round() {
            context.propose(&Command::LastRound);
            return Duration::MAX;
        }
        let merged =
            merged_time(control.progress.keys().map(|&source| self.latest(control, source)));
        let merged = control.past_ends(merged);
        let horizon = merged.min(limit);
        let news = self.heard.iter().filter(|(source, heard)| control.is_news(**source, heard));
        if trim <= control.trim && horizon <= control.horizon && news.clone().next().is_none() {
            self.news_since = None;
            let held_until =
                if control.horizon < merged { now + STEP_EVERY } else { Duration::MAX };
            if *self.latest_saved(control) == control.activities.saved {
                return held_until;
            }
            // The totals go along with the next step, unless there is none.
            let is_over = control.progress.values().all(|it| it.standing.is_sealed());
            let wait = if is_over { STEP_EVERY } else { 2 * ms(control.map.shape.tuning.batch_ms) };
            return match self.stepped_at + wait {
                due if now < due => due.min(held_until),
                _ => self.step(control, (trim, limit), wall, context),
            };
        }
        let closing = news.clone().any(|(_, heard)| heard.standing != Standing::Open);
        let step_every = STEP_EVERY + STEP_PER_NODE * control.pool.nodes.len() as u32;
        let is_worth_a_round = closing || self.is_full_step(control, horizon, now);
        // Lesser news waits for the end of the batch, which will most likely bring one.
        let wait = ms(control.map.shape.tuning.batch_ms) * u32::from(!is_worth_a_round);
        let due = (self.stepped_at + step_every).max(*self.news_since.get_or_insert(now) + wait);
        if now < due { due } else { self.step(control, (trim, limit), wall, context) }
    }

    fn step(
        &mut self,
        control: &Control,
        (trim, limit): (Time, Time),
        at: Time,
        context: &mut Context,
    ) -> Duration {
        let now = context.now.uptime;
        let news = self.heard.iter().filter(|(source, heard)| control.is_news(**source, heard));
        let progress = Vec::from_iter(news.map(|(source, heard)| (*source, heard.clone())));
        let is_down =
            |source: &SourceId| self.health(control, *source, now).is_some_and(|it| it.link_down);
        let links_down = progress.iter().map(|(source, _)| *source).filter(is_down).collect();
        let witness = Witness { at, saved: self.latest_saved(control).clone(), links_down };
        let (limit, witness) = (Some(limit), Some(Box::new(witness)));
        if let Some(doubts) = answers::new_doubts(control, self, now) {
            context.propose(&Command::DoubtAnswers(doubts));
        }
        context.propose(&Command::Advance {
            progress,
            trim,
            limit,
            witness,
            notes_file_ends: true,
            notes_late_ends: true,
            notes_away: true,
        });
        (self.stepped_at, self.news_since) = (now, None);
        Duration::MAX
    }

    /// A busy source cuts some batches early. Only one with a backlog gains by a round for those: it
    /// may have no credit for the rest of the batch until they are saved.
    fn is_full_step(&self, control: &Control, horizon: Time, now: Duration) -> bool {
        let tuning = &control.map.shape.tuning;
        let backlog = |source: SourceId| match self.schedule(source, now) {
            _ if control.map.sources[&source].live => {
                self.health(control, source, now).unwrap_or_default().spooled_for
            }
            Some(Schedule { due, .. }) => {
                Duration::from_nanos(due.saturating_sub(self.latest(control, source).promised))
            }
            None => Duration::MAX,
        };
        let has_backlog = |(source, known): (&SourceId, &Progress)| {
            !known.standing.is_sealed() && backlog(*source) > 2 * ms(tuning.batch_ms)
        };
        horizon > control.horizon
            && (tuning.on_grid(horizon) > control.horizon
                || control.progress.iter().any(has_backlog))
    }

    fn checkpoint_after_bytes(&self, control: &Control) -> u64 {
        if self.vaults.len() < control.map.shape.vaults.into() {
            return u64::MAX;
        }
        let least = control.map.shape.tuning.checkpoint_after_bytes;
        let worth = least.max(self.checkpoint_bytes().saturating_mul(JOURNAL_PER_CHECKPOINT));
        // Checkpoints that come sooner than they must only load the disks that are short of room.
        self.journal_room_bytes.map_or(worth, |room| room.clamp(worth / SOONER_WHEN_FULL, worth))
    }

    /// Where they make room, the shards do not wait for their turns.
    pub fn call_for_checkpoints(&mut self, control: &Control) {
        if (self.checkpoint_from..control.horizon).contains(&control.trim) {
            (self.checkpoint_from, self.called_at_bytes) =
                (control.horizon, journal_bytes(control));
        }
    }
}

pub(crate) fn journal_bytes(control: &Control) -> u64 {
    total(control.progress.values().map(|source| source.totals.bytes))
}
