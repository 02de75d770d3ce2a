//! A journal's account of one source: what was accepted and refused, and where to resume.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use seine_batch::Cursor;
use seine_capture::{LastSecond, Refusal};
use seine_detect::{
    BlindSpan, BlindSpot, Blindness, Flood, ListedFile, Redated, RefusedRange, SourceReceipt,
};
use seine_encryption::Envelope;
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

pub use crate::file_mark::FileMark;
use crate::map::{ShardId, SourceId};
use crate::number::bounded;
pub use crate::refused::{RefusalList, RefusedRun};
use crate::streams::{Streams, Terms, Word};
use crate::tap::{CaptureId, Home, TapBatch, TapMark};
use crate::wire::{WireError, take};

/// Finished files that a source still knows again.
const REMEMBERED_FILES: usize = 65_536;
/// How many of a tap's newest blind spans its receipt lists, and its status.
const LISTED_BLIND_SPANS: usize = 65_536;
const SHOWN_BLIND_SPANS: usize = 8;
/// The most that a source refuses at once.
pub const MOST_FLOODS: usize = 64;
/// It bridges the batches in which a flood has no frame.
const FLOOD_SHOWS_FOR: Time = 2 * SECOND;
/// Beyond any capture's time, and any count in one batch. Sums of these do not overflow.
pub(super) const MAX_TIME: Time = 3 << 62;
const MAX_FRAMES: u64 = 1 << 44;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub source: SourceId,
    pub session: u64,
    pub number: u64,
    /// No later frame of this source has an earlier time.
    pub promised: Time,
    /// The time of its last accepted frame.
    pub last: Option<Time>,
    /// The newest rules whose needs it covers.
    pub rules: u32,
    /// Where the file stands after this batch.
    pub file: FileMark,
    pub starts_file: bool,
    /// The files of a directory that have ended in this batch.
    #[serde(default)]
    pub ended_files: Vec<FileMark>,
    pub accepted: u64,
    pub checksum: u64,
    /// Only up to format 3, where a span may not list them all.
    pub kernel_drops: u64,
    pub refusals: Vec<RefusedRun>,
    /// Changes to what the source's decoder needs in order to resume.
    pub carry: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    pub slices: Vec<(ShardId, u32)>,
    /// With one, each slice is a sealed piece under its shard's number, and is listed at that length.
    #[serde(default)]
    pub envelope: Option<Envelope>,
    pub close: Option<Close>,
    #[serde(default)]
    pub tap: Option<TapBatch>,
    /// Where its ingress knows of lost frames. See [`super::blind_spots`].
    #[serde(default)]
    pub blind_spots: Vec<BlindSpot>,
    /// The key of its groups of pairs. Format 1 has none, and its refusals blinded nothing.
    #[serde(default)]
    pub group_key: Option<u64>,
    /// What is new in it, only where a file begins or a run ends.
    /// Within a file, reading that again restores it.
    #[serde(default)]
    pub last_second: Option<Box<LastSecond>>,
    /// Its input cannot be read again, so what follows it is lost if its ingest dies.
    #[serde(default)]
    pub is_piped: bool,
}

impl Batch {
    /// The latest time that a live source's batch speaks of.
    pub fn live_until(&self) -> Option<Time> {
        Some(self.tap.as_ref()?.mark.until.max(self.promised).max(self.last.unwrap_or(0)))
    }

    /// Of each slice it checks only the start, since every replica does this at every replay.
    fn is_sound(&self, mut slices: Bytes) -> bool {
        let all_bytes = slices.len();
        let starts_well = |&(_, len): &(ShardId, u32)| {
            take(&mut slices, len as usize)
                .is_ok_and(|slice| self.envelope.is_some() || Cursor::new(slice).peek().is_ok())
        };
        let mut runs = self.refusals.iter();
        self.envelope.is_none_or(|envelope| envelope.bytes() == all_bytes)
            && self.slices.iter().all(starts_well)
            && slices.is_empty()
            && self.slices.is_sorted_by(|a, b| a.0 < b.0)
            && self.last.unwrap_or(0).max(self.promised) <= MAX_TIME
            && self
                .tap
                .as_ref()
                .is_none_or(|tap| tap.mark.tail_time.max(tap.mark.until) <= MAX_TIME)
            && self.accepted.max(self.kernel_drops) <= MAX_FRAMES
            && runs.all(|run| {
                run.first <= i64::MAX as u64
                    && run.frames <= MAX_FRAMES
                    && (1..=run.frames).contains(&run.count())
            })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Close {
    /// The file is done, and the source waits for its next one.
    More,
    End,
    /// Its input broke off. It holds no other source back, and leaves its last second open.
    Cut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Accepted,
    /// An earlier batch is missing; send this one again after it.
    TooEarly,
    Sealed(Standing),
    /// Another writer has taken the source, or a stream's terms are not met.
    Fenced,
    /// It is a live source's, and the keepers' time has yet to reach its end.
    Ahead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    #[default]
    Open,
    /// Between two files. It still holds time.
    Waiting,
    Ended,
    LeftBehind,
}

impl Standing {
    pub fn is_sealed(self) -> bool {
        matches!(self, Self::Ended | Self::LeftBehind)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub accepted: u64,
    pub checksum: u64,
    pub refused: BTreeMap<Refusal, u64>,
    pub kernel_drops: u64,
    pub bytes: u64,
    #[serde(default)]
    pub missed: u64,
    #[serde(default)]
    pub card_drops: u64,
    /// The packet time in which frames were lost uncaptured.
    #[serde(default)]
    pub blind: Time,
    /// What the last batch with each kind of refusal promised.
    #[serde(default)]
    pub refused_at: BTreeMap<Refusal, Time>,
    /// The sum of the bounds of its gaps with no count.
    #[serde(default)]
    pub maybe_missed: u64,
}

impl Totals {
    /// The frames that were refused for their stamps.
    pub fn mistimed(&self) -> u64 {
        let reasons = [Refusal::Late, Refusal::Future, Refusal::OutOfOrder];
        reasons.iter().filter_map(|it| self.refused.get(it).copied()).fold(0, u64::saturating_add)
    }

    fn take_back_future(&mut self, frames: u64) {
        self.refused.entry(Refusal::Future).and_modify(|it| *it = it.saturating_sub(frames));
    }

    /// Adds another source's counts of frames.
    pub fn add_frames(&mut self, other: &Self) {
        self.accepted = self.accepted.saturating_add(other.accepted);
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.kernel_drops = self.kernel_drops.saturating_add(other.kernel_drops);
        self.missed = self.missed.saturating_add(other.missed);
        self.card_drops = self.card_drops.saturating_add(other.card_drops);
        for (reason, frames) in &other.refused {
            let so_far = self.refused.entry(*reason).or_default();
            *so_far = so_far.saturating_add(*frames);
        }
    }

    fn add(&mut self, batch: &Batch, bytes: usize) {
        self.accepted = self.accepted.saturating_add(batch.accepted);
        self.checksum = self.checksum.wrapping_add(batch.checksum);
        let lost = |cause| batch.tap.as_ref().map_or(0, |tap| tap.lost(cause));
        let kernel_drops = lost(Blindness::KernelDrops).max(batch.kernel_drops);
        self.kernel_drops = self.kernel_drops.saturating_add(kernel_drops);
        self.missed = self.missed.saturating_add(lost(Blindness::NoCapture));
        self.card_drops = self.card_drops.saturating_add(lost(Blindness::CardDrops));
        self.bytes = self.bytes.saturating_add(bytes as u64);
        if let Some(tap) = &batch.tap {
            let spans = tap.blind_spans.iter().map(BlindSpan::length);
            self.blind = spans.fold(self.blind, Time::saturating_add);
            let bounds = tap.blind_spans.iter().filter_map(|span| span.at_most);
            self.maybe_missed = bounds.fold(self.maybe_missed, u64::saturating_add);
        }
        for run in &batch.refusals {
            let refused = self.refused.entry(run.reason).or_default();
            *refused = refused.saturating_add(run.count());
            self.refused_at.insert(run.reason, batch.promised);
        }
    }
}

/// What a journal tells control about a source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub session: u64,
    #[serde(deserialize_with = "bounded")]
    pub next_batch: u64,
    pub standing: Standing,
    #[serde(deserialize_with = "bounded")]
    pub promised: Time,
    #[serde(deserialize_with = "bounded")]
    pub last: Option<Time>,
    /// Batches with accepted frames or blind spots.
    #[serde(deserialize_with = "bounded")]
    pub stored: u64,
    pub rules: u32,
    pub totals: Totals,
    /// See [`Self::observed`]. It is 0 after a batch with no tap's mark.
    #[serde(default, deserialize_with = "bounded")]
    observed: Time,
    #[serde(default)]
    pub blind_spans: VecDeque<BlindSpan>,
    /// See [`TapBatch::is_one_way`]. `None` for a file, and until a sample of its tap has told.
    #[serde(default)]
    pub is_one_way: Option<bool>,
    /// See [`Close::Cut`].
    #[serde(default)]
    pub is_cut: bool,
    /// The first digest of its newest file, and how many of that file's frames are settled.
    #[serde(default)]
    pub file: Option<(u64, u64)>,
    /// Those that it refuses, each with the time at which it last did.
    #[serde(default)]
    pub floods: Vec<(Flood, Time)>,
    #[serde(default)]
    pub streams: Streams,
    /// Batches in whose time its link was down.
    #[serde(default)]
    pub dark_batches: u64,
}

/// Where a live source stands, as far as its streams need to know.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Line {
    pub session: u64,
    pub next_batch: u64,
    pub standing: Standing,
    /// The frames before this time are settled.
    #[serde(deserialize_with = "bounded")]
    pub mark: Time,
    pub streams: Streams,
}

impl Line {
    /// Orders what the journal and control have said.
    pub fn rank(&self) -> impl Ord {
        let Streams { words, closed, .. } = self.streams;
        (self.session, self.next_batch, self.standing.is_sealed(), words, closed)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub progress: Progress,
    pub carry: BTreeMap<Vec<u8>, Vec<u8>>,
    pub file: File,
    /// `None` unless the newest batch was a live tap's.
    #[serde(default)]
    pub tap: Option<TapMark>,
    pub earlier_files: VecDeque<FileMark>,
    /// The last time in any of its blind spots, or in a batch of a former source.
    #[serde(default)]
    last_blind: Option<Time>,
    /// The newest sample of its tap showed both sides. Up to format 6, its progress said so with no sample too.
    #[serde(default)]
    pub is_two_way: bool,
    /// `None` until a batch has brought one.
    #[serde(default)]
    last_second: Option<Box<LastSecond>>,
    /// See [`SourceReceipt::overlapped_runs`], and the same of the last run that has ended.
    #[serde(default)]
    overlapped_runs: VecDeque<(u64, Time)>,
    #[serde(default)]
    last_run: Option<(u64, Time)>,
}

/// The source's newest file or pipe, or all captures of its tap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct File {
    pub mark: FileMark,
    pub finished: bool,
    pub totals: Totals,
    pub refusals: RefusalList,
    #[serde(default)]
    pub blind_spans: VecDeque<BlindSpan>,
    #[serde(default)]
    blind_spots: VecDeque<BlindSpot>,
    #[serde(default)]
    group_key: Option<u64>,
    #[serde(default)]
    redated: VecDeque<Redated>,
    /// See [`Batch::is_piped`].
    #[serde(default)]
    is_piped: bool,
}

impl File {
    /// How many frames after its mark were refused, for want of later ones to bear out their stamps.
    fn frames_in_doubt(&self) -> u64 {
        let last = self.refusals.runs().back().filter(|run| run.reason == Refusal::Future);
        let beyond = |run: &RefusedRun| {
            let end = run.first.saturating_add(run.frames);
            end.saturating_sub(self.mark.frames.saturating_add(1)).min(run.frames)
        };
        last.map_or(0, beyond)
    }

    /// Those are judged anew by the next run, and a receipt has one verdict for each.
    fn take_back_doubt(&mut self) -> u64 {
        let frames = self.frames_in_doubt();
        self.refusals.take_back_last(frames);
        self.totals.take_back_future(frames);
        frames
    }
}

impl Ledger {
    pub fn open(&mut self, session: u64, start: Time, first_session: u64) {
        if first_session > self.progress.session {
            let (progress, last_blind) = (self.progress.for_next_source(), self.reach());
            *self = Self { progress, last_blind, ..Self::default() };
        }
        if session > self.progress.session {
            self.progress.open(session, start);
        }
    }

    pub fn seal(&mut self, session: u64, next_batch: u64, standing: Standing) {
        let unheard = next_batch == self.progress.next_batch || standing == Standing::Ended;
        let is_open = !self.progress.standing.is_sealed() || self.progress.is_cut;
        if session == self.progress.session && unheard && is_open {
            (self.progress.standing, self.progress.is_cut) = (standing, false);
            if standing == Standing::Ended && self.file.is_piped && !self.file.finished {
                self.list_end_of_pipe();
            }
            self.file.finished |= standing == Standing::Ended;
            self.progress.streams.close(|_, _| true);
        }
    }

    /// Nobody else has seen what its ingest had read and not yet spooled, so that has no count and no end.
    fn list_end_of_pipe(&mut self) {
        let at = self.progress.promised.max(self.progress.last.unwrap_or(0));
        let (frames, at_most, cause) = (None, None, Blindness::NoCapture);
        let gap = BlindSpan { from_ns: at, until_ns: at, frames, cause, at_most };
        gap.join(&mut self.file.blind_spans, LISTED_BLIND_SPANS);
        gap.join(&mut self.progress.blind_spans, SHOWN_BLIND_SPANS);
    }

    pub fn hear(&mut self, session: u64, stream: CaptureId, word: Word) {
        let unfinished = self.tap.clone().filter(|_| !self.file.finished);
        self.change_streams(session, |streams, mark| {
            unfinished.iter().for_each(|writer| streams.inherit(writer));
            streams.hear(stream, word, mark);
        });
    }

    pub fn give_up(&mut self, session: u64, serial: u64) {
        self.change_streams(session, |streams, _| streams.close(|_, it| it.serial == serial));
    }

    /// After a stream's batch has been recorded.
    pub fn note_turn(&mut self, Terms { turn, .. }: Terms) {
        let boot = self.tap.as_ref().and_then(|mark| mark.boot);
        self.change_streams(self.progress.session, |streams, mark| {
            let folder = streams.open.get(&turn.stream).and_then(|stream| stream.seat.folder);
            streams.home = folder.zip(boot).map(|(folder, boot)| Home { folder, boot: boot.id });
            let last = streams.turn.replace(turn);
            streams.takeovers += u64::from(last.is_some_and(|last| last.stream != turn.stream));
            streams.close_spent(mark);
        });
    }

    /// The last stream that closes ends the source.
    fn change_streams(&mut self, session: u64, change: impl FnOnce(&mut Streams, Time)) {
        if (self.progress.session, self.progress.standing) == (session, Standing::Open) {
            let (mark, streams) = (self.progress.observed(), &mut self.progress.streams);
            let closed = streams.closed;
            change(streams, mark);
            if streams.open.is_empty() && streams.closed != closed {
                self.seal(session, self.progress.next_batch, Standing::Ended);
            }
        }
    }

    /// As [`Self::screen`], for a stream's batch. One that lost must look at the ledger again.
    pub fn screen_offer(
        &self,
        terms: Terms,
        batch: &Batch,
        slices: &Bytes,
    ) -> Result<Option<Verdict>, WireError> {
        let Progress { next_batch, standing, streams, .. } = &self.progress;
        let has_lost = match batch.number.cmp(next_batch) {
            Ordering::Less => streams.turn != Some(terms.turn),
            _ if *standing != Standing::Open => false,
            Ordering::Equal => !streams.admits(terms, batch.number, self.progress.observed()),
            Ordering::Greater => false,
        };
        if has_lost { Ok(Some(Verdict::Fenced)) } else { self.screen(batch, slices) }
    }

    /// The verdict on a batch that must not be recorded.
    pub fn screen(&self, batch: &Batch, slices: &Bytes) -> Result<Option<Verdict>, WireError> {
        Ok(Some(if batch.session != self.progress.session {
            Verdict::Fenced
        } else if batch.number < self.progress.next_batch {
            Verdict::Accepted
        } else if self.progress.standing != Standing::Open {
            Verdict::Sealed(self.progress.standing)
        } else if batch.number > self.progress.next_batch {
            Verdict::TooEarly
        } else {
            let sound = batch.is_sound(slices.clone())
                && batch.last.map_or(slices.is_empty(), |last| last >= self.progress.promised)
                && batch.promised >= self.progress.promised;
            return if sound { Ok(None) } else { Err(WireError::Malformed) };
        }))
    }

    /// Where the frames of the next batch must lie.
    pub fn times_of(&self, batch: &Batch) -> std::ops::Range<Time> {
        let from = self.progress.promised.max(self.progress.last.unwrap_or(0));
        from..batch.last.map_or(0, |last| last.saturating_add(1))
    }

    /// The last time of which a stored batch tells.
    pub fn reach(&self) -> Option<Time> {
        self.progress.last.max(self.last_blind)
    }

    pub fn last_second(&self) -> LastSecond {
        self.last_second.as_deref().cloned().unwrap_or(LastSecond::unknown(self.progress.last))
    }

    /// Frees the last second of a source that has ended, once any frame of it would be late.
    pub fn forget_frames_before(&mut self, horizon: Time) {
        let Progress { standing, last, .. } = self.progress;
        if standing.is_sealed() && last < Some(horizon) {
            self.last_second.iter_mut().for_each(|record| **record = LastSecond::forgotten(last));
        }
    }

    /// Returns the batch's blind spots.
    pub fn record(&mut self, batch: Batch, bytes: usize) -> Vec<BlindSpot> {
        let spots = super::blind_spots::of(&batch, self);
        self.last_blind = self.last_blind.max(spots.iter().map(|spot| spot.until_ns - 1).max());
        if batch.starts_file {
            let earlier = std::mem::take(&mut self.file).mark;
            self.earlier_files.extend((earlier.own_frames() > 0).then_some(earlier));
        }
        self.earlier_files.extend(&batch.ended_files);
        self.earlier_files.drain(..self.earlier_files.len().saturating_sub(REMEMBERED_FILES));
        self.progress.totals.add(&batch, bytes);
        self.progress.dark_batches +=
            u64::from(batch.tap.as_ref().is_some_and(|it| it.mark.link_down));
        self.note_run(&batch);
        let file = &mut self.file;
        // An empty file gives them no new verdict.
        let is_judged = batch.file != file.mark || !batch.refusals.is_empty();
        let doubted =
            if is_judged || file.frames_in_doubt() == 1 { file.take_back_doubt() } else { 0 };
        let is_borne_out = doubted > 0 && batch.file.frames == file.mark.frames + doubted;
        // Up to format 8 a single frame stayed in the source's count, and old batches must keep their effect.
        if doubted > 1 {
            self.progress.totals.take_back_future(doubted);
        }
        file.totals.add(&batch, bytes);
        // A second run on a finished file must not reopen it, or its death would bar the next file.
        file.finished =
            batch.close.is_some() || file.finished && (file.mark == batch.file || is_borne_out);
        (file.mark, file.is_piped) = (batch.file, batch.is_piped);
        self.progress.file =
            batch.tap.is_none().then(|| (file.mark.first_digest, file.mark.own_frames()));
        for &spot in &spots {
            let mut recent = file.blind_spots.iter_mut().rev().take(if spot.flood.is_some() {
                MOST_FLOODS
            } else {
                1
            });
            if !recent.any(|last| last.absorb(&spot)) {
                file.blind_spots.push_back(spot);
            }
        }
        let surplus = file.blind_spots.len().saturating_sub(SourceReceipt::MOST_BLIND_SPOTS);
        file.blind_spots.drain(..surplus);
        // A tap needs it for its absences too.
        if !spots.is_empty() || batch.tap.is_some() {
            file.group_key = batch.group_key.or(file.group_key);
        }
        batch.refusals.into_iter().for_each(|run| file.refusals.add(run));
        self.progress.note_floods(&spots, batch.promised);
        for span in batch.tap.iter().flat_map(|tap| &tap.blind_spans) {
            span.join(&mut file.blind_spans, LISTED_BLIND_SPANS);
            span.join(&mut self.progress.blind_spans, SHOWN_BLIND_SPANS);
        }
        file.redated.extend(batch.tap.as_ref().and_then(|tap| tap.redated));
        file.redated.drain(..file.redated.len().saturating_sub(LISTED_BLIND_SPANS));
        self.progress.observed =
            batch.tap.as_ref().map_or(0, |tap| self.progress.observed().max(tap.mark.until));
        let was_one_way = self.progress.is_one_way == Some(true);
        let known = (was_one_way || self.is_two_way).then_some(was_one_way);
        self.progress.is_one_way = batch.tap.as_ref().and_then(|tap| tap.is_one_way.or(known));
        self.is_two_way = self.progress.is_one_way == Some(false);
        self.tap = batch.tap.map(|tap| tap.mark);
        if batch.last_second.is_some() || batch.last.is_some() && self.last_second.is_some() {
            let (news, latest) =
                (batch.last_second.map(|it| *it), batch.last.or(self.progress.last));
            self.last_second.get_or_insert_default().follow(news, latest);
        }
        for (key, value) in batch.carry {
            match value {
                Some(value) => self.carry.insert(key, value),
                None => self.carry.remove(&key),
            };
        }
        self.progress.next_batch += 1;
        let is_stored = batch.last.is_some() || !spots.is_empty();
        self.progress.stored = self.progress.stored.saturating_add(is_stored.into());
        (self.progress.promised, self.progress.last, self.progress.rules) =
            (batch.promised, batch.last.or(self.progress.last), batch.rules);
        self.progress.standing = match batch.close {
            None => Standing::Open,
            Some(Close::More) => Standing::Waiting,
            Some(Close::End | Close::Cut) => Standing::Ended,
        };
        self.progress.is_cut = batch.close == Some(Close::Cut);
        spots
    }

    fn note_run(&mut self, batch: &Batch) {
        let runs = &mut self.overlapped_runs;
        if batch.refusals.iter().any(|run| run.reason == Refusal::OutOfOrder) {
            runs.extend(self.last_run.take().filter(|run| runs.back() != Some(run)));
            runs.drain(..runs.len().saturating_sub(REMEMBERED_FILES));
        }
        if batch.close.is_some() {
            let last = batch.last.or(self.progress.last);
            self.last_run = last.map(|last| (self.progress.totals.accepted, last));
        }
    }

    /// The files through which the newest one's numbers run, unless they are not all known.
    fn numbered_files(&self) -> Option<Vec<ListedFile>> {
        let (mut files, mut end) = (Vec::new(), self.file.mark.frames);
        let mut marks = self.earlier_files.iter().chain([&self.file.mark]).rev();
        while end > 0 {
            let mark = marks.find(|mark| mark.own_frames() > 0)?;
            (mark.frames == end && mark.last_digest.is_some()).then_some(())?;
            let FileMark { first_digest, digest, .. } = *mark;
            files.push(ListedFile { frames: mark.own_frames(), first_digest, digest });
            end = mark.frames_before;
        }
        files.reverse();
        Some(files)
    }

    /// Covers the newest file. The name is left empty.
    pub fn receipt(&self) -> SourceReceipt {
        let File { mark, totals, refusals, blind_spans, blind_spots, group_key, .. } = &self.file;
        let range = |run: &RefusedRun| RefusedRange {
            first: run.first,
            last: run.first.saturating_add(run.frames.saturating_sub(1)),
            reason: run.reason,
            share: run.share.as_deref().cloned(),
        };
        let files = self.numbered_files().unwrap_or_default();
        let accepted_before = self.progress.totals.accepted.saturating_sub(totals.accepted);
        SourceReceipt {
            name: String::new(),
            accepted_before: Some(if files.is_empty() { 0 } else { accepted_before }),
            files,
            overlapped_runs: self.overlapped_runs.iter().copied().collect(),
            offered: mark.frames + self.file.frames_in_doubt(),
            accepted: totals.accepted,
            refused: totals.refused.values().copied().fold(0, u64::saturating_add),
            refusals: refusals.runs().iter().map(range).collect(),
            promised_ns: self.progress.promised,
            checksum: totals.checksum,
            kernel_drops: totals.kernel_drops,
            missed: totals.missed,
            card_drops: totals.card_drops,
            blind_spans: blind_spans.iter().copied().collect(),
            blind_spots: blind_spots.iter().copied().collect(),
            redated: self.file.redated.iter().copied().collect(),
            group_key: *group_key,
        }
    }
}

impl Progress {
    fn note_floods(&mut self, spots: &[BlindSpot], promised: Time) {
        for (flood, until) in spots.iter().filter_map(|spot| Some((spot.flood?, spot.until_ns))) {
            self.floods.retain(|(other, _)| *other != flood);
            self.floods.push((flood, until));
        }
        self.floods.retain(|(_, until)| until.saturating_add(FLOOD_SHOWS_FOR) > promised);
        self.floods.drain(..self.floods.len().saturating_sub(MOST_FLOODS));
    }

    /// What goes on when a source's number passes to another: the journal's batches and bytes.
    pub fn for_next_source(&self) -> Self {
        let totals = Totals { bytes: self.totals.bytes, ..Totals::default() };
        Self { promised: self.promised, stored: self.stored, totals, ..Self::default() }
    }

    pub fn open(&mut self, session: u64, start: Time) {
        self.observed = self.observed();
        (self.session, self.standing, self.rules) = (session, Standing::Open, 0);
        (self.promised, self.is_cut) = (self.promised.max(start), false);
        self.streams.close(|_, _| true);
    }

    pub fn line(&self) -> Line {
        let &Self { session, next_batch, standing, .. } = self;
        Line { session, next_batch, standing, mark: self.observed(), streams: self.streams.clone() }
    }

    /// Its ingress has accounted for all frames before this time. A source that time has gone on
    /// without has promised more.
    pub fn observed(&self) -> Time {
        match self.observed {
            0 if self.next_batch > 0 => {
                self.last.map_or(0, |last| last.saturating_add(1)).max(self.promised)
            }
            observed => observed,
        }
    }

    /// The time up to which timers fire if this is the last source to end.
    pub fn end(&self) -> Time {
        let last = self.last.filter(|_| !self.is_cut);
        last.map_or(0, |last| last.saturating_add(SECOND + 1)).max(self.promised)
    }

    /// Orders what successive leaders of a journal have said.
    pub fn rank(&self) -> impl Ord {
        let Streams { words, closed, .. } = self.streams;
        (self.session, self.next_batch, self.standing.is_sealed(), !self.is_cut, words, closed)
    }
}
