//! The single-machine reference: one flow table and the unsliced program, fed bursts of
//! packets. It knows nothing of shards or batches.

mod ahead;
mod numbering;
mod summary;
mod tap;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use seine_capture::{Frames, Zones};
use seine_flow::Flows;
use seine_history::Record;
use seine_incidents::{Clocks, Incidents, Selection};
use seine_model::{Alert, Burst, Event, SECOND, Time};
use seine_rules::Whole;

pub use self::numbering::Mismatch;
pub use self::summary::{Refused, SourceSummary, Summary};
use self::tap::{Tap, Taps};
use crate::blindness::BlindSpots;
use crate::recording::{Recording, start_of};
use crate::{Detector, Loss, Receipt};

/// How often, in packet time, rules free the state that has left their windows.
const EXPIRY_INTERVAL: Time = SECOND / 100;

const FRAMES_BETWEEN_REPORTS: u64 = 1 << 16;

pub struct Options {
    /// Each detector applies from its time on, and the first from the start. Not empty.
    pub schedule: Vec<(Time, Arc<Detector>)>,
    pub zones: Zones,
    /// The frames that it lists as refused are skipped, and its blind spots are honoured.
    pub receipt: Option<Receipt>,
    /// The names of the sources whose time follows the clock while they are idle.
    pub live: Vec<String>,
    /// Whether the summary lists incidents.
    pub incidents: bool,
    /// Setting it ends every source.
    pub stop: Arc<AtomicBool>,
    pub on_progress: Box<dyn FnMut(Progress) + Send>,
    /// It gets the records of flows, while the rules in force keep a history.
    pub on_record: OnRecord,
}

type OnRecord = Box<dyn FnMut(&Record) + Send>;

impl Options {
    pub fn new(detector: Arc<Detector>) -> Self {
        Self {
            schedule: vec![(0, detector)],
            zones: Zones::default(),
            receipt: None,
            live: Vec::new(),
            incidents: false,
            stop: Arc::default(),
            on_progress: Box::new(drop),
            on_record: Box::new(|_| {}),
        }
    }
}

/// What has been read so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub frames: u64,
    pub captured_bytes: u64,
}

pub struct Reference<F> {
    detector: Arc<Detector>,
    /// The detectors still to come, latest first.
    upcoming: Vec<(Time, Arc<Detector>)>,
    /// See [`Receipt::last_earlier_change`].
    last_earlier_change: Option<Time>,
    flows: Flows,
    blind: BlindSpots,
    rules: Whole,
    /// When a change of rules or an expiry is next due.
    next_chore: Time,
    /// The names of the sources, by rank.
    sources: Vec<String>,
    /// The [ends](crate::FileEnd) to come, each with its source's rank.
    file_ends: BTreeSet<(Time, u16)>,
    raised: Vec<Alert>,
    /// The keys of all alerts, if the rules ever change. Rules forget a key after its window, and a wider
    /// window with the same start would bring it again. The alert log also takes each once.
    keys: Option<HashSet<(String, String, u64, u32)>>,
    alerts: u64,
    incidents: Option<Incidents>,
    on_alert: F,
    recording: Option<Box<Recording>>,
    on_record: OnRecord,
}

/// Numbers each source by its rank. One that is only in the receipt has carried no try.
fn blind_spots(receipt: &Receipt, ranked: &[(String, Box<dyn Frames>)]) -> BlindSpots {
    let losses = receipt.blind_spots().map(|(name, spot)| {
        let rank = ranked.binary_search_by(|input| input.0.as_str().cmp(name));
        Loss { source: Some(rank.unwrap_or(ranked.len()) as u32), spot }
    });
    let mut blind = BlindSpots::new(receipt.group_key());
    blind.add(losses, &(0..ranked.len() as u32).map(|rank| (rank, 0..Time::MAX)).collect());
    blind
}

impl<F: FnMut(Alert)> Reference<F> {
    /// Reads the named sources to their ends. One that fails ends early, and the summary says why.
    ///
    /// # Panics
    /// If the schedule is empty.
    pub fn run(
        mut inputs: Vec<(String, Box<dyn Frames>)>,
        mut options: Options,
        on_alert: F,
    ) -> Summary {
        inputs.sort_by(|a, b| a.0.cmp(&b.0));
        let no_receipt = Receipt::default();
        let blind = blind_spots(options.receipt.as_ref().unwrap_or(&no_receipt), &inputs);
        let sources = inputs.iter().map(|(name, _)| name.clone()).collect();
        let ranked = (0..).zip(inputs);
        let mut taps: Vec<_> =
            ranked.map(|(rank, input)| Tap::new(rank, input, &options)).collect();
        let mut reference = Self::new(options.schedule.clone(), blind, on_alert);
        reference.sources = sources;
        std::mem::swap(&mut reference.on_record, &mut options.on_record);
        reference.follow_needs(0);
        for end in options.receipt.iter().flat_map(|receipt| &receipt.file_ends) {
            let rank = reference.sources.iter().position(|name| *name == end.source);
            reference.file_ends.extend(rank.map(|rank| (end.at_ns, rank as u16)));
        }
        if options.incidents {
            reference.incidents = Some(Incidents::default());
            reference.rules.tally_attempts();
        }
        reference.last_earlier_change =
            options.receipt.as_ref().and_then(Receipt::last_earlier_change);
        reference.merge(&mut taps, &mut options);

        let last_frame = taps.iter().filter_map(Tap::latest).max();
        let end = last_frame.map_or(0, |time| time.saturating_add(SECOND + 1));
        let past_ends = reference.file_ends.last().map(|end| end.0.saturating_add(1));
        reference.advance(taps.iter().map(Tap::promised).chain(past_ends).fold(end, Time::max));
        reference.flush();
        let sources = taps.into_iter().map(Tap::summary).collect();
        let Self { mut flows, blind, rules, alerts, incidents, .. } = reference;
        let (all, now) = (Selection::default(), Clocks { packet: end, wall: 0 });
        let mut summary = Summary {
            incidents: incidents.unwrap_or_default().list(&all, now, []).incidents,
            withheld: blind.withheld(),
            handshakes: flows.take_handshakes(),
            ..Summary::new(sources, flows.counts(), alerts, rules.ignored())
        };
        if let count @ 1.. = flows.take_omissions() {
            summary.unread.insert("stream_omissions", count);
        }
        summary
    }

    fn new(mut upcoming: Vec<(Time, Arc<Detector>)>, blind: BlindSpots, on_alert: F) -> Self {
        upcoming.sort_by_key(|&(from, _)| from);
        upcoming.reverse();
        let (_, detector) = upcoming.pop().expect("a schedule has a first detector");
        let (flows, rules) = (Flows::default(), Whole::new(detector.program().clone()));
        let (raised, keys) = (Vec::new(), (!upcoming.is_empty()).then(HashSet::new));
        Self {
            keys,
            detector,
            upcoming,
            last_earlier_change: None,
            flows,
            blind,
            rules,
            next_chore: 0,
            sources: Vec::new(),
            file_ends: BTreeSet::new(),
            raised,
            alerts: 0,
            incidents: None,
            on_alert,
            recording: None,
            on_record: Box::new(|_| {}),
        }
    }

    fn follow_needs(&mut self, now: Time) {
        let secret = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
        Recording::follow(
            &mut self.recording,
            (self.detector.needs(), secret),
            now,
            &mut self.on_record,
        );
        self.recording.iter_mut().for_each(|it| it.recorder.set_taps(&self.sources));
    }

    /// Passes on the records' events from before this time, which flows have come to.
    fn release_records(&mut self, until: Time) {
        let queue = |event: &Event| self.rules.queue(event, &mut self.raised);
        Recording::release(&mut self.recording, start_of(until), queue);
    }

    /// Always reads the tap that is furthest behind, and waits for it: nothing later is safe to apply.
    fn merge(&mut self, taps: &mut [Tap], options: &mut Options) {
        let (mut progress, mut next_report) = (Progress::default(), FRAMES_BETWEEN_REPORTS);
        let mut burst = Burst::default();
        loop {
            let unread = taps.iter().filter_map(Tap::unread).min();
            while self.apply(taps, unread.unwrap_or((Time::MAX, u16::MAX)), &mut burst) {}
            let Some((time, rank)) = unread else { return };
            let tap = &mut taps[usize::from(rank)];
            if options.stop.load(Ordering::Relaxed) {
                tap.end();
                self.file_ends.extend(tap.stop().map(|at| (at, rank)));
                continue;
            }
            self.advance(time);
            if tap.read_ahead(&mut progress) || progress.frames >= next_report {
                self.flush();
                (options.on_progress)(progress);
                next_report = progress.frames + FRAMES_BETWEEN_REPORTS;
            }
            // A receipt has a later end for the recording of a tap that stopped when it was quiet.
            let is_last = |at: &Time| self.file_ends.range((*at, 0)..).all(|end| end.1 != rank);
            let end = tap.file_end().filter(is_last);
            self.file_ends.extend(end.map(|at| (at, rank)));
        }
    }

    /// Applies the next burst of the packets up to a time and rank, and says whether there was one.
    fn apply(&mut self, taps: &mut [Tap], last: (Time, u16), burst: &mut Burst) -> bool {
        let next = (0..).zip(&*taps).filter_map(|(rank, tap)| Some((tap.next_time()?, rank))).min();
        let Some((first, _)) = next.filter(|&next| next <= last) else { return false };
        if first >= self.next_chore {
            self.advance(first);
        }
        let next_change = self.upcoming.last().map_or(Time::MAX, |&(from, _)| from);
        self.end_files(first.saturating_add(1));
        let next_change = self.file_ends.first().map_or(next_change, |end| next_change.min(end.0));
        let end = first.saturating_add(self.detector.config.longest_burst()).min(next_change);
        let last = last.min(((end - 1).max(first), u16::MAX));
        let mut latest = first;
        for tap in &mut *taps {
            tap.take(last, burst);
            latest = burst.arrivals.last().map_or(latest, |arrival| arrival.time.max(latest));
        }
        let (limits, span) = (&self.detector.needs().limits, first..latest.saturating_add(1));
        self.recording.iter_mut().for_each(|it| it.burst(burst, span.clone(), &mut self.on_record));
        let emit = &mut |event: &Event| {
            let mut queue = |event: &Event| self.rules.queue(event, &mut self.raised);
            Recording::release(&mut self.recording, event.moment, &mut queue);
            self.blind.pass(limits, event, queue);
        };
        self.flows.burst(&self.detector.config, (burst, &Taps(taps)), span.clone(), emit);
        self.release_records(span.end);
        self.hand_over();
        true
    }

    /// Fires the timers due before `until`, each under the rules of its time.
    fn advance(&mut self, until: Time) {
        while let Some((from, detector)) = self.upcoming.pop_if(|(from, _)| *from <= until) {
            self.fire_timers(from);
            self.flush();
            // Nothing is left to carry over at the end of time.
            let carried_at = if Some(from) > self.last_earlier_change { from } else { Time::MAX };
            self.rules.set_program(detector.program().clone(), carried_at);
            self.flows.change_config(&detector.config);
            self.detector = detector;
            self.follow_needs(from);
        }
        self.fire_timers(until);
        if until >= self.next_chore {
            self.flush();
            self.rules.expire(until);
            let next_change = self.upcoming.last().map_or(Time::MAX, |&(from, _)| from);
            self.next_chore = until.saturating_add(EXPIRY_INTERVAL).min(next_change);
        }
    }

    fn end_files(&mut self, until: Time) {
        while let Some(&(at, _)) = self.file_ends.first().filter(|end| end.0 < until) {
            let later = self.file_ends.split_off(&(at + 1, 0));
            let ended = std::mem::replace(&mut self.file_ends, later);
            let limits = &self.detector.needs().limits;
            let has_ended = |it: seine_model::Stamp| ended.contains(&(at, it.source));
            self.recording
                .iter_mut()
                .for_each(|it| it.end_sources(at, has_ended, &mut self.on_record));
            let emit = &mut |event: &Event| {
                let mut queue = |event: &Event| self.rules.queue(event, &mut self.raised);
                Recording::release(&mut self.recording, event.moment, &mut queue);
                self.blind.pass(limits, event, queue);
            };
            self.flows.end_sources(&self.detector.config, at, has_ended, emit);
        }
    }

    fn fire_timers(&mut self, until: Time) {
        self.end_files(until);
        let limits = &self.detector.needs().limits;
        self.recording.iter_mut().for_each(|it| it.advance(until, &mut self.on_record));
        let emit = &mut |event: &Event| {
            let mut queue = |event: &Event| self.rules.queue(event, &mut self.raised);
            Recording::release(&mut self.recording, event.moment, &mut queue);
            self.blind.pass(limits, event, queue);
        };
        self.flows.advance(&self.detector.config, until, emit);
        self.release_records(until);
    }

    fn flush(&mut self) {
        self.rules.flush(&mut self.raised);
        self.hand_over();
    }

    fn hand_over(&mut self) {
        if let Some(keys) = &mut self.keys {
            self.raised.retain(|it| {
                keys.insert((
                    it.rule.to_string(),
                    it.subject.clone(),
                    it.window_start_s,
                    it.endpoints.zone,
                ))
            });
        }
        self.alerts += self.raised.len() as u64;
        for mut alert in self.raised.drain(..) {
            alert.name_tap(|cause| self.sources.get(usize::from(cause.source)).map(String::as_str));
            self.incidents.iter_mut().for_each(|incidents| incidents.add_alert(&alert, 0));
            (self.on_alert)(alert);
        }
        if let Some(incidents) = &mut self.incidents {
            self.rules.take_attempts().for_each(|tally| incidents.add_attempts(&tally));
        }
    }
}
