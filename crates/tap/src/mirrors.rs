//! Compares a stream's mirror with those of the source's other streams: whether they get the same
//! frames, how far apart, and which had better write.
//!
//! Like the turns that it feeds, this only saves frames that would else be counted as lost. A
//! takeover proves its place by the mark.

use std::collections::{BTreeMap, VecDeque};

use seine_model::Time;

use super::TapIngress;
use super::chunk::Flaw;
use super::sightings::{Finding, Witness};
use super::takeover::LONGEST_REACH;
use crate::actor::Now;
use crate::message::streams::Stream;
use crate::message::tap::{FAR, Glimpse, NEAR, OVERLAP, Sighting, Stance, TapMark};

/// A mirror differs once it lacks so many of another's last eight probes.
const MISSES: u32 = 4;
/// A lag is the median of so many, since either mirror can hold a frame up.
const LAGS_KEPT: usize = 5;
const MOST_AWAITED: usize = 64;
/// Beyond so many ports, it forgets those that no open stream is on.
const PORTS_KEPT: usize = 8;
/// Alerts wait for the mirror that writes, so one that is later by this much makes way.
const LATE: i64 = 5 * NEAR as i64;

/// By their ports.
#[derive(Default)]
pub(super) struct Mirrors(BTreeMap<u64, Mirror>);

/// Another port's, as this capture finds it.
#[derive(Default)]
struct Mirror {
    awaited: VecDeque<Witness>,
    last_probe: Option<Sighting>,
    /// A bit for each of its last probes, set if this capture lacks it or got it at another lag.
    misses: u8,
    /// How much later this capture got them.
    lags: VecDeque<i64>,
    /// The start of its first burst since this capture's newest frame, by this one's times.
    lone_burst: Option<Time>,
}

impl Mirror {
    fn lag(&self) -> Option<i64> {
        let mut lags = Vec::from(self.lags.clone());
        lags.sort_unstable();
        lags.get(lags.len() / 2).copied()
    }

    fn hear(&mut self, theirs: &Glimpse, own: &Glimpse, find: impl Fn(&Witness) -> Finding) {
        let told =
            theirs.probe.map(|it| Witness::told(it, theirs.lossless_since..theirs.read_until));
        let has_room = self.awaited.len() < MOST_AWAITED;
        match self.awaited.back_mut().zip(told.as_ref()) {
            Some((last, told)) if last.saw == told.saw => last.clone_from(told),
            _ if theirs.probe != self.last_probe && has_room => {
                self.last_probe = theirs.probe;
                self.awaited.extend(told);
            }
            _ => {}
        }
        let known = self.lag();
        self.awaited.retain(|probe| {
            match find(probe) {
                Finding::Awaited => return true,
                Finding::Unknown => {}
                Finding::Missing => self.misses = self.misses << 1 | 1,
                Finding::Seen(lag) => {
                    let is_unsteady = lag.zip(known).is_some_and(|(a, b)| a.abs_diff(b) > NEAR);
                    self.misses = self.misses << 1 | u8::from(is_unsteady);
                    self.lags.extend(lag);
                }
            }
            false
        });
        self.lags.drain(..self.lags.len().saturating_sub(LAGS_KEPT));
        let lag = self.lag();
        let is_lone = |from: &Time| own.newest + lag.map_or(FAR, |_| NEAR) < *from;
        let burst = theirs.burst_from.map(|from| from.saturating_add_signed(lag.unwrap_or(0)));
        self.lone_burst = self.lone_burst.filter(is_lone).or(burst.filter(is_lone));
    }
}

impl Mirrors {
    /// Until it has measured them itself, it goes by the lags that a capture of its port has left.
    pub fn inherit(&mut self, mark: &TapMark) {
        mark.lags.iter().for_each(|&(port, lag)| self.assume(port, lag.saturating_neg()));
    }

    /// The same for how much later than that port it gets a frame.
    pub fn assume(&mut self, port: u64, lag: i64) {
        let lags = &mut self.0.entry(port).or_default().lags;
        lags.extend(lags.is_empty().then_some(lag));
    }

    /// See [`TapMark::lags`].
    pub fn lags(&self) -> Vec<(u64, i64)> {
        self.0.iter().filter_map(|(port, mirror)| Some((*port, -mirror.lag()?))).collect()
    }
}

/// A stream that is ready to take over. Its times are by this capture's.
struct Filler {
    /// From here on it has every frame, and can find its place.
    whole_since: Time,
    lossless_since: Time,
    /// `None` for one that cannot have frames while this mirror is silent.
    busy_since: [Option<Time>; 2],
    read_until: Time,
}

impl Filler {
    /// As far as it has said.
    fn may_fill(&self, from: Time, flaw: Flaw) -> bool {
        let kept = |pace| self.busy_since[pace as usize].is_some_and(|since| since <= from);
        self.whole_since.max(self.lossless_since) <= from && flaw.silence.is_none_or(kept)
    }
}

/// `None` while some may be ready that this stream has yet to hear of.
pub(super) struct Fillers(Option<Vec<Filler>>);

impl Fillers {
    pub fn may_fill(&self, from: Time, flaw: Flaw) -> bool {
        self.0.as_ref().is_none_or(|all| all.iter().any(|it| it.may_fill(from, flaw)))
    }
}

impl TapIngress {
    pub(super) fn compare_mirrors(&mut self) {
        let Some(recorder) = self.recorder.as_deref().filter(|_| self.knows_its_frames()) else {
            return;
        };
        let (trail, losses, open) =
            (recorder.trail(), recorder.losses(), &self.stream.line().streams.open);
        // Streams of one port are at different points, so only the furthest speaks for it.
        let mut glimpses = BTreeMap::new();
        for (id, Stance { glimpse, .. }) in &self.news.peers {
            let port = open.get(id).and_then(|it| it.seat.port);
            if let Some(port) = port.filter(|port| Some(*port) != self.stream.seat().port) {
                let known: &mut &Glimpse = glimpses.entry(port).or_insert(glimpse);
                *known = std::cmp::max_by_key(*known, glimpse, |it| it.read_until);
            }
        }
        for (port, glimpse) in glimpses {
            let mirror = self.mirrors.0.entry(port).or_default();
            mirror.hear(glimpse, &trail.glimpse(losses), |probe| trail.find(probe, losses));
        }
        if self.mirrors.0.len() > PORTS_KEPT {
            self.mirrors.0.retain(|port, _| open.values().any(|it| it.seat.port == Some(*port)));
        }
    }

    fn glimpse(&self) -> Option<Glimpse> {
        self.recorder.as_ref().map(|it| it.trail().glimpse(it.losses()))
    }

    fn mirror_of(&self, stream: &Stream) -> Option<&Mirror> {
        self.mirrors.0.get(&stream.seat.port?)
    }

    /// How much later this capture gets a frame than that stream.
    fn lag_after(&self, stream: &Stream) -> Option<i64> {
        if stream.seat.port == self.stream.seat().port {
            Some(0)
        } else {
            self.mirror_of(stream)?.lag()
        }
    }

    /// See [`Stance::differs`].
    pub(super) fn mirror_differs(&self) -> bool {
        let appender =
            self.stream.line().streams.appender().map(|(id, _)| id).filter(|id| *id != self.id);
        let compared = self.peers().filter(|(id, ..)| appender.is_none_or(|it| it == *id));
        let mut mirrors = compared.filter_map(|(_, stream, _)| self.mirror_of(stream));
        mirrors.any(|mirror| mirror.misses.count_ones() >= MISSES)
    }

    fn filler(&self, stream: &Stream, stance: &Stance) -> Option<Filler> {
        let (lag, glimpse) = (self.lag_after(stream), stance.glimpse);
        let shares_port = stream.seat.port == self.stream.seat().port;
        let margin = if shares_port { 0 } else { LONGEST_REACH };
        let since = |time: Time| {
            time.saturating_add_signed(lag.unwrap_or(FAR as i64)).saturating_add(margin)
        };
        let whole_since = since(stance.whole_since.filter(|_| !stance.is_leaving)?);
        Some(Filler {
            whole_since: whole_since.max(stream.lacks_until),
            lossless_since: since(glimpse.lossless_since),
            busy_since: glimpse
                .busy_since
                .map(|it| it.filter(|_| !shares_port && lag.is_some()).map(since)),
            read_until: glimpse.read_until.saturating_add_signed(lag.unwrap_or(0)),
        })
    }

    pub(super) fn fillers(&self, now: Now) -> Fillers {
        if !self.has_fellow() || !self.turns.may_offer(now) {
            return Fillers(Some(Vec::new()));
        }
        let has_heard_all = self.contact.is_in_touch(now) && self.contact.have_others_come(now);
        let all = self.peers().filter_map(|(_, stream, stance)| self.filler(stream, stance));
        Fillers(has_heard_all.then(|| all.collect()))
    }

    /// Whether that stream has every frame that is yet to be sent, and can find its place there.
    pub(super) fn can_go_on(&self, stream: &Stream, stance: &Stance) -> bool {
        let Some((filler, writer)) = self.filler(stream, stance).zip(self.writer.as_ref()) else {
            return false;
        };
        // Unless the mark tells its lag, it needs an overlap in which a frame can.
        let port = stream.seat.port;
        let is_told =
            port == self.stream.seat().port || port.is_some_and(|it| writer.has_told_lag(it));
        let own_since = self.recorder.as_ref().map_or(0, |recorder| recorder.since());
        let both_since = stance.whole_since.map(|since| since.max(own_since));
        let overlapped = both_since.is_some_and(|it| it.saturating_add(OVERLAP) <= writer.until());
        filler.whole_since <= writer.until() && (is_told || overlapped)
    }

    /// Whether that stream has frames that this one, which appends, has dropped or never got.
    pub(super) fn fills_in(&self, stream: &Stream, stance: &Stance) -> bool {
        let Some((filler, writer)) = self.filler(stream, stance).zip(self.writer.as_ref()) else {
            return false;
        };
        let (sent, burst) = (writer.until(), self.mirror_of(stream).and_then(|it| it.lone_burst));
        let fills = |flaw: Flaw| filler.may_fill(sent, flaw) && flaw.until <= filler.read_until;
        // With no lag, it would give up the frames that may be copies of this one's last.
        let has_seam = self.lag_after(stream).is_some()
            || self.glimpse().is_some_and(|own| own.newest + OVERLAP <= sent);
        writer.holds_back().is_some_and(fills)
            || has_seam
                && filler.whole_since <= sent
                && burst.is_some_and(|from| from.saturating_add(NEAR) <= sent)
    }

    /// Whether that stream should write if both are sound. It is much the earlier, or else no standby.
    pub(super) fn has_better_mirror(&self, stream: &Stream, stance: &Stance) -> bool {
        let Some((filler, writer)) = self.filler(stream, stance).zip(self.writer.as_ref()) else {
            return false;
        };
        let lag = self.lag_after(stream);
        let newest = stance.glimpse.newest.saturating_add_signed(lag.unwrap_or(FAR as i64));
        // Its last word may be a little older than this one's last batch.
        let (ours, theirs) =
            (self.glimpse().unwrap_or_default().busy_since, stance.glimpse.busy_since);
        let keeps_pace =
            ours.iter().zip(theirs).all(|(ours, theirs)| ours.is_none() || theirs.is_some());
        let keeps_up =
            keeps_pace && (writer.newest() <= newest.saturating_add(NEAR) || theirs != [None; 2]);
        let is_sound = keeps_up && filler.lossless_since <= writer.until();
        // One that is later by half as much would soon be found late.
        let is_first = self.options.standby && !stance.is_standby && lag.unwrap_or(0) > -LATE / 2;
        (is_sound
            || stream.seat.port == self.stream.seat().port && filler.lossless_since == Time::MAX)
            && (is_first || lag > Some(LATE))
    }
}
