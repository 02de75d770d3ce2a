//! What the leader has heard from the ingresses of live taps. It decides nothing for them: it shows
//! their health, takes them as witnesses of the time, and tells each what its peers say.

use std::collections::BTreeMap;
use std::time::Duration;

use seine_model::{ConnectionId, Time};

use crate::message::ledger::Progress;
use crate::message::streams::{MAX_STREAMS, Stream};
use crate::message::tap::{
    CaptureId, LONGEST_ABSENCE, LONGEST_STALL, Stance, TapHealth, TapReport, Unlisted,
};
use crate::time::timers::{HEARD_WITHIN, REMEMBERED_FOR};

struct Heard {
    report: TapReport,
    /// `None` once it has closed.
    connection: Option<ConnectionId>,
    at: Duration,
    /// The largest recent error of its clock, and when that was reported.
    worst_offset: (i64, Duration),
}

impl Heard {
    fn is_present(&self, now: Duration) -> bool {
        self.connection.is_some() && now - self.at < HEARD_WITHIN
    }
}

/// Those of one source.
#[derive(Default)]
pub(crate) struct Ingresses {
    by_capture: BTreeMap<CaptureId, Heard>,
    /// The last of [`Taps::changes`] that concerned them.
    pub changed: u64,
}

#[derive(Default)]
pub(crate) struct Taps {
    by_source: BTreeMap<String, Ingresses>,
    /// Counts the news that a source's ingresses should hear at once.
    pub changes: u64,
}

impl Taps {
    pub fn hear(&mut self, report: TapReport, connection: ConnectionId, now: Duration) {
        if !self.by_source.contains_key(&report.source) {
            self.by_source.retain(|_, ingresses| ingresses.is_recent(now));
        }
        let ingresses = self.by_source.entry(report.source.clone()).or_default();
        let known = ingresses.by_capture.get(&report.capture);
        if known.is_some_and(|it| report.stance.is_news_after(&it.report.stance)) {
            self.changes += 1;
            ingresses.changed = self.changes;
        }
        ingresses.hear(report, connection, now);
    }

    pub fn note_change(&mut self, source: &str) {
        if let Some(ingresses) = self.by_source.get_mut(source) {
            self.changes += 1;
            ingresses.changed = self.changes;
        }
    }

    pub fn lose(&mut self, connection: ConnectionId) {
        for heard in self.by_source.values_mut().flat_map(|it| it.by_capture.values_mut()) {
            heard.connection.take_if(|its| *its == connection);
        }
    }

    /// The latest time that any ingress has counted to, or `untold` of the age of one that has yet
    /// to learn it. `None` if none has been heard.
    pub fn furthest_time(&self, untold: impl Fn(Time) -> Time) -> Option<Time> {
        let heard = self.by_source.values().flat_map(|source| source.by_capture.values());
        heard.map(|it| it.report.booted.map_or(it.report.time, |(_, age)| untold(age))).max()
    }

    /// The latest that a tap which is heard takes the time to be now.
    pub fn present_time(&self, now: Duration) -> Option<Time> {
        let heard = self.by_source.values().flat_map(|source| source.present(now));
        let counted = |it: &Heard| it.report.time.saturating_add((now - it.at).as_nanos() as Time);
        heard.filter(|it| it.report.knows_time).map(counted).max()
    }

    pub fn are_heard(&self, now: Duration) -> bool {
        self.by_source.values().any(|source| source.is_attended(now))
    }

    pub fn of(&self, source: &str) -> &Ingresses {
        static NONE: Ingresses = Ingresses { by_capture: BTreeMap::new(), changed: 0 };
        self.by_source.get(source).unwrap_or(&NONE)
    }
}

impl Ingresses {
    fn hear(&mut self, report: TapReport, connection: ConnectionId, now: Duration) {
        let (known, offset) =
            (self.by_capture.remove(&report.capture), report.health.clock_offset_ns);
        let worse = known.map(|known| known.worst_offset).filter(|&(worst, at)| {
            worst.unsigned_abs() > offset.unsigned_abs() && now - at < REMEMBERED_FOR
        });
        if self.by_capture.len() >= MAX_STREAMS {
            let longest_unheard = self.by_capture.iter().min_by_key(|(_, other)| other.at);
            longest_unheard.map(|(id, _)| *id).and_then(|id| self.by_capture.remove(&id));
        }
        let worst_offset = worse.unwrap_or((offset, now));
        let heard = Heard { report, connection: Some(connection), at: now, worst_offset };
        self.by_capture.insert(heard.report.capture, heard);
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        self.by_capture.values().any(|heard| now - heard.at < REMEMBERED_FOR)
    }

    fn present(&self, now: Duration) -> impl Iterator<Item = &Heard> {
        self.by_capture.values().filter(move |heard| heard.is_present(now))
    }

    fn hears(&self, capture: CaptureId, now: Duration) -> Option<&Heard> {
        self.by_capture.get(&capture).filter(|heard| heard.is_present(now))
    }

    /// The latest time to which an ingress has counted since it knew an earlier one, or since the
    /// boot that gave the source its last frames was over. If that is after the latest time that
    /// the `keepers` allow, only its machine's clock can tell how long the reboot took.
    pub fn counted_since(&self, time: Time, source: &Progress, keepers: Time) -> Option<Time> {
        let counted = |it: &TapReport| {
            let is_witness = it.stance.capturing_since.is_some_and(|at| at <= time);
            let rebooted = it.booted.zip(source.streams.home).and_then(|((home, age), last)| {
                let is_later_boot = home.folder == last.folder && home.boot != last.boot;
                is_later_boot.then(|| source.observed().saturating_add(age))
            });
            let least = it.inherited_time.max(rebooted);
            let is_believed = rebooted.and(least).is_some_and(|least| {
                keepers < least && (least..least.saturating_add(LONGEST_ABSENCE)).contains(&it.time)
            });
            (is_witness || is_believed).then_some(it.time).or(least)
        };
        self.by_capture.values().filter_map(|it| counted(&it.report)).max()
    }

    pub fn have_counted(&self) -> bool {
        self.by_capture.values().any(|it| it.report.counted.is_some())
    }

    pub fn have_all_spoken(&self, source: &Progress) -> bool {
        source
            .streams
            .open
            .iter()
            .all(|(id, it)| it.ends_at.is_some() || self.by_capture.contains_key(id))
    }

    /// Whether some are heard, and the link of each is down.
    pub fn have_no_link(&self, now: Duration) -> bool {
        self.is_attended(now) && self.present(now).all(|it| it.report.health.link_down)
    }

    pub fn is_attended(&self, now: Duration) -> bool {
        self.present(now).next().is_some()
    }

    /// Whether one runs out of room, and no other could keep the frames instead.
    pub fn is_pressed(&self, now: Duration) -> bool {
        let healths = self.present(now).map(|it| it.report.health);
        let waiting = healths.filter(|it| it.is_pressed).map(|it| it.spool_bytes).max();
        let has_room = |Heard { report: TapReport { health, stance, .. }, .. }: &Heard| {
            !(health.is_pressed || stance.is_leaving)
                && stance.whole_since.is_some()
                && Some(health.spool_limit_bytes / 2) > waiting
        };
        waiting.is_some() && !self.present(now).any(has_room)
    }

    /// The open streams that are not heard, and for how long. The leader began at `led_since`.
    pub fn silent<'a>(
        &'a self,
        source: &'a Progress,
        led_since: Duration,
        now: Duration,
    ) -> impl Iterator<Item = (&'a Stream, Duration)> {
        source.streams.open.iter().filter_map(move |(id, stream)| match self.by_capture.get(id) {
            Some(heard) => (!heard.is_present(now)).then_some((stream, now - heard.at)),
            None => (now - led_since >= HEARD_WITHIN).then_some((stream, now - led_since)),
        })
    }

    /// Whether each stream that is not heard may be an earlier build's, which no keeper admits since
    /// the switch, and which ends by itself because its successor runs in its folder.
    pub fn await_predecessors(
        &self,
        source: &Progress,
        led_since: Duration,
        now: Duration,
    ) -> bool {
        let (heard, silent): (Vec<_>, Vec<_>) =
            source.streams.open.iter().partition(|(id, _)| self.hears(**id, now).is_some());
        // One that waits to be told the time has yet to say where it runs.
        let is_coming =
            self.present(now).any(|it| !source.streams.open.contains_key(&it.report.capture));
        let is_replaced = |(id, Stream { seat, .. }): &(&CaptureId, &Stream)| {
            !self.by_capture.contains_key(id)
                && (is_coming
                    || heard
                        .iter()
                        .any(|(_, it)| seat.folder.is_none() || seat.folder == it.seat.folder))
        };
        now - led_since < LONGEST_STALL && !silent.is_empty() && silent.iter().all(is_replaced)
    }

    /// How long each stream that still captures has not been heard.
    pub fn silences(
        &self,
        source: &Progress,
        led_since: Duration,
        now: Duration,
    ) -> impl Iterator<Item = Duration> {
        let capturing = source.streams.open.iter().filter(|(_, it)| it.ends_at.is_none());
        capturing.map(move |(id, _)| now - self.by_capture.get(id).map_or(led_since, |it| it.at))
    }

    /// Whether none is heard, or only ones that lack frames which a silent stream may hold.
    pub fn are_away(&self, source: &Progress, now: Duration) -> bool {
        let [silent, heard] = [false, true].map(|is_heard| {
            let open = source.streams.open.iter();
            let these = open.filter(|(id, _)| self.hears(**id, now).is_some() == is_heard);
            these.map(|(_, it)| it.holds_from(source.observed())).min().unwrap_or(Time::MAX)
        });
        !self.is_attended(now) || silent < heard
    }

    /// What the last appender says of itself, and the largest recent error of its clock.
    pub fn health(&self, source: &Progress, now: Duration) -> Option<(TapHealth, i64)> {
        self.healths(source, now).next()
    }

    /// The same of each one that is heard, that one first.
    pub fn healths(
        &self,
        source: &Progress,
        now: Duration,
    ) -> impl Iterator<Item = (TapHealth, i64)> {
        let appender = source.streams.turn.map(|turn| turn.stream);
        let others = self.present(now).filter(move |it| Some(it.report.capture) != appender);
        let all = appender.and_then(|it| self.hears(it, now)).into_iter().chain(others);
        all.map(|it| (it.report.health, it.worst_offset.0))
    }

    /// The losses behind the appender's backlog, unless another has every frame from there on.
    pub fn unlisted(&self, source: &Progress, now: Duration) -> Unlisted {
        let health = self.health(source, now).filter(|_| self.standbys(source, now) == 0);
        health.unwrap_or_default().0.unlisted
    }

    /// Those that could take over just now with no frame lost.
    pub fn standbys(&self, source: &Progress, now: Duration) -> u32 {
        let is_ready = |TapReport { capture, stance, .. }: &&TapReport| {
            source.streams.open.contains_key(capture)
                && source.streams.turn.is_some_and(|turn| turn.stream != *capture)
                && !stance.is_leaving
                && stance.whole_since.is_some_and(|since| since <= source.observed())
        };
        self.present(now).map(|it| &it.report).filter(is_ready).count() as u32
    }

    /// Whether one finds that its mirror lacks the frames of another.
    pub fn differ(&self, now: Duration) -> bool {
        self.present(now).any(|it| it.report.stance.differs)
    }

    /// Whether one is heard that means to stay, and did not append last.
    pub fn has_heir(&self, source: &Progress, now: Duration) -> bool {
        let last = source.streams.turn.map(|turn| turn.stream);
        self.present(now).any(|it| Some(it.report.capture) != last && !it.report.stance.is_leaving)
    }

    pub fn peers_of(&self, capture: CaptureId, now: Duration) -> BTreeMap<CaptureId, Stance> {
        let all = self.present(now).map(|it| (it.report.capture, it.report.stance));
        all.filter(|(other, _)| *other != capture).collect()
    }
}
