use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use seine_batch::{Sum, Unpacked};
use seine_flow::Flows;
use seine_history::{Backlog, Cause, Gap};
use seine_model::{Event, EventKind, Limits, Stamp, Time, prefetch_whole};
use seine_records::Recorder;
use seine_rules::{Ignored, Local, Program, StateError, Updates};
use serde::{Deserialize, Serialize};

use crate::blindness::BlindSpots;
use crate::recording::{Recording, start_of};
use crate::{Conversations, Detector, Grouper, Loss, Ranking, Slices};

/// Version 1 had no blind spots, version 2 did not know their sources, and version 3 no floods.
const VERSION: u8 = 4;
/// In the place of the version, before a layer and its length as a `u64`.
const LAYER: u8 = 0x80;
/// The same after the layers, before the backlog and before each recorder, if it has them.
const BACKLOG: u8 = 0x81;
const RECORDER: u8 = 0x82;

/// A burst of about this many packets, and its flows, stay in the cache.
const BURST_PACKETS: u64 = 2048;

thread_local!(static UNPACKED: RefCell<Unpacked> = RefCell::default());

/// The flows and local rule state of one share of all address pairs.
pub struct Shard {
    detector: Arc<Detector>,
    flows: Flows,
    blind: BlindSpots,
    rules: Local,
    applied: Sum,
    /// The packet time in which a burst lately came together. It changes speed only.
    pace: Time,
    forgets_until: Time,
    secret: u64,
    recording: Option<Box<Recording>>,
    /// While there is a history. Its owner may take one away that is empty.
    pub backlog: Option<Box<Backlog>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Frames applied since the shard was new, also those without a packet.
    pub packets: u64,
    /// The wrapping sum of their checksums.
    pub checksum: u64,
    /// Open flows.
    pub flows: u64,
    pub memory_bytes: u64,
    pub hoard: seine_rules::Hoard,
    /// Events that rules ignored, over all rules.
    pub ignored: u64,
    /// Events that no rule got, because of a blind spot.
    pub withheld: u64,
}

/// A checkpoint is its layers, oldest first, and then the rest.
pub struct Layered {
    /// Whether it needs the layers that the last one had.
    pub builds_on_last: bool,
    pub layer: Vec<u8>,
    pub rest: Vec<u8>,
}

impl Layered {
    pub const ENTRY_BYTES: u8 = Flows::LAYER_ENTRY_BYTES as u8;
}

#[derive(Debug, thiserror::Error)]
pub enum ShardError {
    #[error("a shard's checkpoint has version {0}, and this build reads versions 1 to {VERSION}")]
    Version(u8),
    #[error("a shard's checkpoint is malformed")]
    Malformed,
    #[error(transparent)]
    Flows(#[from] seine_flow::LoadError),
    #[error(transparent)]
    Rules(#[from] seine_rules::StateError),
}

impl Shard {
    pub fn new(detector: Arc<Detector>, secret: u64) -> Self {
        let rules = Local::new(detector.program().clone(), secret);
        let blind = BlindSpots::new(Grouper::key_of(secret));
        let needs = detector.needs();
        Self {
            secret,
            recording: needs.records().then(|| Recording::new(Recorder::new(secret), needs)),
            backlog: None,
            detector,
            flows: Flows::new(secret),
            blind,
            rules,
            applied: Sum::default(),
            pace: Time::MAX,
            forgets_until: 0,
        }
    }

    /// Takes the parts of these that lie in `span`, which must be run next, under that ranking.
    pub fn add_losses(
        &mut self,
        losses: impl Iterator<Item = Loss>,
        ranking: &Ranking,
        span: &Range<Time>,
    ) {
        let within = |loss: Loss| Some(Loss { spot: loss.spot.within(span)?, ..loss });
        self.blind.add(losses.filter_map(within), ranking);
        self.flows.set_ranking(ranking);
    }

    /// Makes them gaps in the history. `taps` are by rank.
    pub fn list_losses(
        &mut self,
        losses: impl Iterator<Item = Loss>,
        (ranking, taps): (&Ranking, &[String]),
        span: &Range<Time>,
    ) {
        let backlog = self.backlog.get_or_insert_default();
        backlog.go_on_from(span.start);
        for Loss { source, spot } in losses.filter(|it| it.spot.reach != crate::Reach::Exposed) {
            let Some(spot) = spot.within(span) else { continue };
            let source_at =
                |rank| ranking.source_of(Stamp { time: span.start, source: rank, tie: 0 });
            let tap = taps
                .iter()
                .zip(0..)
                .find(|(_, rank)| source.is_some() && source_at(*rank) == source);
            let tap = tap.map(|(name, _)| name.clone()).unwrap_or_default();
            backlog.add_gap(Gap { tap, ..Gap::of(spot.from_ns..spot.until_ns, Cause::LostFrames) });
        }
    }

    /// While the history is on, even an empty one keeps the count of records.
    pub fn drop_spent_backlog(&mut self) {
        self.backlog.take_if(|it| it.is_empty() && !self.detector.needs().history);
    }

    /// See [`Flows::set_password_key`].
    pub fn set_password_key(&mut self, key: [u64; 2]) {
        self.flows.set_password_key(key);
    }

    /// Applies from the next span on, which starts at `from`.
    pub fn set_detector(&mut self, detector: Arc<Detector>, from: Time) {
        self.rules.set_program(detector.program().clone(), from);
        self.flows.change_config(&detector.config);
        let needs = (detector.needs(), self.secret);
        let is_last = self.recording.as_ref().is_some_and(|it| it.has_history) && !needs.0.history;
        let backlog = &mut self.backlog;
        if is_last {
            backlog.get_or_insert_default().go_on_from(from);
        }
        Recording::follow(&mut self.recording, needs, from, &mut |it| push(backlog, it));
        backlog.iter_mut().filter(|_| is_last).for_each(|it| it.pass(from.saturating_add(1)));
        self.detector = detector;
    }

    /// Names the sources of the next span, by rank. Only records need that.
    pub fn set_taps(&mut self, names: &[String]) {
        self.recording.iter_mut().flat_map(|it| it.recorders()).for_each(|it| it.set_taps(names));
    }

    /// A key that fires before this time can fire here again, which raises no alert twice.
    pub fn forget_firings_until(&mut self, time: Time) {
        self.forgets_until = time;
    }

    /// Skips the frames before `span`, applies those in it, and fires the timers due before its
    /// end. Later frames stay in their slices.
    pub fn run(&mut self, slices: &mut Slices, span: Range<Time>, out: &mut impl Updates) {
        // The shard is cold, so each level of its pointers is asked for at once.
        prefetch_whole(self);
        self.flows.prefetch_roots();
        self.rules.prefetch();
        slices.prepare();
        self.flows.prefetch_timers();
        if self.detector.needs().history {
            self.backlog.get_or_insert_default().go_on_from(span.start);
        }
        let Self {
            detector,
            flows,
            blind,
            rules,
            applied,
            pace,
            forgets_until,
            recording,
            backlog,
            ..
        } = self;
        let (config, limits) = (&detector.config, &detector.needs().limits);
        let mut pass = |rules: &mut Local, recording: &mut _, out: &mut _, event: &Event| {
            Recording::release(recording, event.moment, |event| rules.queue(event, out));
            blind.pass(limits, event, |event| rules.queue(event, out));
        };
        let mut start = span.start;
        while let Some(first) = slices.skip_to(start).filter(|&first| first < span.end) {
            let until = span.end.min(first.saturating_add(config.longest_burst().min(*pace)));
            let packets = UNPACKED.with_borrow_mut(|unpacked| {
                unpacked.bodies.hides_hosts = !config.wants(EventKind::HttpRequest);
                let sum = slices.read(first..until, unpacked);
                if let Some(recording) = recording {
                    recording.burst(&unpacked.burst, first..until, &mut |it| push(backlog, it));
                    if let Some(backlog) = backlog.as_mut().filter(|_| recording.has_history) {
                        backlog.hear(first..until);
                        if !unpacked.burst.gauges.are_whole(unpacked.burst.arrivals.len()) {
                            backlog.add_gap(Gap::of(first..until, Cause::Unmeasured));
                        }
                    }
                }
                let emit = &mut |event: &Event| pass(rules, recording, out, event);
                *applied += sum;
                flows.burst(config, (&mut unpacked.burst, &unpacked.bodies), first..until, emit);
                unpacked.clear();
                sum.frames
            });
            if packets > BURST_PACKETS || until < span.end {
                *pace = ((until - first) * BURST_PACKETS / packets.max(1)).max(1);
            }
            if start < *forgets_until {
                rules.flush(out);
                rules.forget_firings();
            }
            start = until;
        }
        recording.iter_mut().for_each(|it| it.advance(span.end, &mut |it| push(backlog, it)));
        flows.advance(config, span.end, &mut |event: &Event| pass(rules, recording, out, event));
        Recording::release(recording, start_of(span.end), |event| rules.queue(event, out));
        backlog.iter_mut().filter(|_| detector.needs().history).for_each(|it| it.pass(span.end));
        self.rules.flush(out);
        if start < self.forgets_until {
            self.rules.forget_firings();
        }
        self.blind.advance(span.end);
        self.rules.expire(span.end);
    }

    /// As [`Flows::end_sources`], between the spans that meet at `now`.
    pub fn end_sources(
        &mut self,
        now: Time,
        has_ended: impl Fn(Stamp) -> bool,
        out: &mut impl Updates,
    ) {
        let Self { detector, flows, blind, rules, recording, backlog, .. } = self;
        recording
            .iter_mut()
            .for_each(|it| it.end_sources(now, &has_ended, &mut |it| push(backlog, it)));
        flows.end_sources(&detector.config, now, has_ended, &mut |event| {
            Recording::release(recording, event.moment, |event| rules.queue(event, out));
            blind.pass(&detector.needs().limits, event, |event| rules.queue(event, out));
        });
        rules.flush(out);
    }

    pub fn tally(&self) -> Tally {
        let of_records = self.recording.as_ref().map_or(0, |it| it.memory_bytes());
        Tally {
            packets: self.applied.frames,
            checksum: self.applied.checksum,
            flows: self.flows.open_flows(),
            memory_bytes: (self.flows.memory_bytes()
                + of_records
                + self.rules.recent_memory_bytes()) as u64,
            hoard: self.rules.recent_hoard(),
            ignored: self.ignored().values().sum(),
            withheld: self.blind.withheld(),
        }
    }

    /// Those since the last call.
    pub fn take_conversations(&mut self) -> Conversations {
        std::mem::take(&mut self.blind.conversations)
    }

    /// Those since the last call.
    pub fn take_handshakes(&mut self) -> seine_flow::Handshakes {
        self.flows.take_handshakes()
    }

    pub fn take_omissions(&mut self) -> u64 {
        self.flows.take_omissions()
    }

    /// Ignored events, by rule.
    pub fn ignored(&self) -> &Ignored {
        self.rules.ignored()
    }

    pub fn flow_counts(&self) -> &seine_flow::Counts {
        self.flows.counts()
    }

    /// A checkpoint: the version, the blind spots, the packets, checksum and length of the flows as
    /// `u64`s, the flows, and the rule state.
    pub fn save(&self) -> Vec<u8> {
        let mut out = self.save_head();
        let start = out.len();
        self.flows.save(&mut out);
        self.save_tail(start, out)
    }

    /// A checkpoint that leaves out what the layers of the last one hold, if it `may_build` on them.
    pub fn save_in_layers(&mut self, may_build: bool) -> Layered {
        let (mut layer, mut rest) = (vec![LAYER; 9], self.save_head());
        let start = rest.len();
        let builds_on_last = self.flows.save_in_layers(may_build, &mut layer, &mut rest);
        put_length(&mut layer, 9);
        Layered { builds_on_last, layer, rest: self.save_tail(start, rest) }
    }

    fn save_head(&self) -> Vec<u8> {
        let mut out = Vec::new();
        let mut part = |mark: u8, save: &dyn Fn(&mut Vec<u8>)| {
            out.extend([mark; 9]);
            let start = out.len();
            save(&mut out);
            put_length(&mut out, start);
        };
        self.backlog.iter().for_each(|it| part(BACKLOG, &|out| it.save(out)));
        let recorders =
            self.recording.iter().flat_map(|it| [Some(&it.recorder), it.apart.as_ref()]);
        recorders.flatten().for_each(|it| part(RECORDER, &|out| it.save(out)));
        out.push(VERSION);
        self.blind.save(&mut out);
        out.extend(
            [self.applied.frames, self.applied.checksum, 0].map(u64::to_le_bytes).as_flattened(),
        );
        out
    }

    fn save_tail(&self, flows_at: usize, mut out: Vec<u8>) -> Vec<u8> {
        put_length(&mut out, flows_at);
        self.rules.save(&mut out);
        out
    }

    /// Fails unless what it has just saved can be loaded. Earlier layers were checked in their turn.
    pub fn check(&self, secret: u64, saved: &Layered) -> Result<(), ShardError> {
        let mut unread = &saved.layer[..];
        let layers = take_layers(&mut unread)?;
        // Any whole entries load.
        let are_whole = layers.iter().all(|it| it.len().is_multiple_of(Flows::LAYER_ENTRY_BYTES));
        (unread.is_empty() && are_whole).then_some(()).ok_or(ShardError::Malformed)?;
        let mut rest = &saved.rest[..];
        take_marked(&mut rest, BACKLOG, |mut part| Backlog::load(&mut part))?;
        while take_marked(&mut rest, RECORDER, Recorder::check)?.is_some() {}
        let try_rules = |program: Arc<Program>, secret, saved: &[u8]| {
            Local::check(program.clone(), saved).map(|()| Local::new(program, secret))
        };
        let try_flows =
            |saved: &[u8], limits: &_| Flows::check(saved, limits).map(|()| Flows::new(secret));
        Self::load_parts(self.detector.clone(), secret, rest, try_flows, try_rules).map(drop)
    }

    pub fn load(
        detector: Arc<Detector>,
        secret: u64,
        mut bytes: &[u8],
    ) -> Result<Self, ShardError> {
        let layers = take_layers(&mut bytes)?;
        let backlog = take_marked(&mut bytes, BACKLOG, |mut part| Backlog::load(&mut part))?;
        let mut recorder = || take_marked(&mut bytes, RECORDER, |it| Recorder::load(secret, it));
        let (recorder, apart) = (recorder()?, recorder()?);
        let mut shard = Self::load_parts(detector, secret, bytes, Flows::load, Local::load)?;
        shard.flows.load_layers(&layers)?;
        shard.backlog = backlog.map(Box::new);
        if let Some((recording, recorder)) = shard.recording.as_mut().zip(recorder) {
            (recording.recorder, recording.apart) = (recorder, apart);
        }
        Ok(shard)
    }

    fn load_parts(
        detector: Arc<Detector>,
        secret: u64,
        mut bytes: &[u8],
        load_flows: impl FnOnce(&[u8], &Limits) -> Result<Flows, seine_flow::LoadError>,
        load_rules: impl FnOnce(Arc<Program>, u64, &[u8]) -> Result<Local, StateError>,
    ) -> Result<Self, ShardError> {
        let mut blind = BlindSpots::new(Grouper::key_of(secret));
        match *bytes.split_off_first().ok_or(ShardError::Malformed)? {
            1 => {}
            2 => blind.load_version_2(&mut bytes).ok_or(ShardError::Malformed)?,
            3 => blind.load_version_3(&mut bytes).ok_or(ShardError::Malformed)?,
            VERSION => blind.load(&mut bytes).ok_or(ShardError::Malformed)?,
            version => return Err(ShardError::Version(version)),
        }
        let applied = Sum { frames: take_word(&mut bytes)?, checksum: take_word(&mut bytes)? };
        let flows = load_flows(take_part(&mut bytes)?, &detector.needs().limits)?;
        let rules = load_rules(detector.program().clone(), secret, bytes)?;
        let needs = detector.needs();
        let recording = needs.records().then(|| Recording::new(Recorder::new(secret), needs));
        let (pace, forgets_until, backlog) = (Time::MAX, 0, None);
        Ok(Self {
            detector,
            flows,
            blind,
            rules,
            applied,
            pace,
            forgets_until,
            secret,
            recording,
            backlog,
        })
    }
}

#[inline]
fn push(backlog: &mut Option<Box<Backlog>>, record: &seine_history::Record) {
    backlog.iter_mut().for_each(|it| it.push(record));
}

fn take_marked<T>(
    bytes: &mut &[u8],
    mark: u8,
    load: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<Option<T>, ShardError> {
    let Some(rest) = bytes.strip_prefix(&[mark]) else { return Ok(None) };
    *bytes = rest;
    load(take_part(bytes)?).map(Some).ok_or(ShardError::Malformed)
}

/// Puts the length of all from `start` on in the eight bytes before it.
fn put_length(out: &mut [u8], start: usize) {
    let length = (out.len() - start) as u64;
    out[start - 8..start].copy_from_slice(&length.to_le_bytes());
}

fn take_layers<'a>(bytes: &mut &'a [u8]) -> Result<Vec<&'a [u8]>, ShardError> {
    let mut layers = Vec::new();
    while let Some(rest) = bytes.strip_prefix(&[LAYER]) {
        *bytes = rest;
        layers.push(take_part(bytes)?);
    }
    Ok(layers)
}

fn take_word(bytes: &mut &[u8]) -> Result<u64, ShardError> {
    let (word, rest) = bytes.split_first_chunk().ok_or(ShardError::Malformed)?;
    *bytes = rest;
    Ok(u64::from_le_bytes(*word))
}

fn take_part<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], ShardError> {
    let length = take_word(bytes)? as usize;
    bytes.split_off(..length).ok_or(ShardError::Malformed)
}
