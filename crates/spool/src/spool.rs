//! The chunks that the journal has yet to settle: this process's, and those that dead ones left.
//!
//! A chunk is written at once, so that it outlives this process. While the cluster keeps up, a file is
//! gone again before the kernel has put it on the disk.

mod boots;
mod folder;
mod reserve;
mod scribe;
mod size;

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull, TimedOut};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use bytes::Bytes;
use seine_encryption::Keyring;
use seine_model::Time;

pub use self::boots::{BootNotes, Witness};
use self::folder::Folder;
pub use self::folder::MachineName;
use self::reserve::Reserve;
use self::scribe::Scribe;
pub use self::size::SpoolSize;
use super::chunk::{Chunk, Outline};
use super::dating::{Calibration, Dating, LONGEST_LEAD};
use super::segment::{
    self, Appender, CHUNKS, Extent, HUNG_AFTER, Segment, SpoolDisk, is_disk_fault,
};
use crate::last_release::Release;
use crate::message::map::Map;
use crate::message::tap::{Boot, CaptureId};
use crate::message::wire::pack;
use seine_stored as stored;

/// The last map that an ingress of this source heard, which says how to encode.
const MAP_FILE: &str = "map";
/// What may wait in memory while the disk takes nothing.
const UNWRITTEN_BYTES: u64 = 256 << 20;
/// Beyond this the tap waits for a disk that answers, and frames wait in its ring.
const AHEAD_OF_DISK_BYTES: u64 = UNWRITTEN_BYTES / 16;
/// A disk that fails is tried in each turn, so a try must be short.
const CHUNKS_AT_ONCE: usize = 64;
const PROBE_EVERY: Duration = Duration::from_secs(5);
const UNDATED: &str = "a part of the spool cannot be dated, and counts as missed; a time service \
                       such as chrony lets frames outlast a reboot before the cluster is heard";

enum Place {
    Memory(Box<Chunk>),
    Disk(Arc<Segment>, Extent),
}

struct Entry {
    outline: Outline,
    /// What calibration has added to the outline's times, but not yet to the chunk's.
    shift: i64,
    place: Place,
    /// A later capture covers its time. It took room of its own process, and takes none of this one's.
    is_copy: bool,
}

impl Entry {
    fn bytes(&self) -> u64 {
        match &self.place {
            _ if self.is_copy => 0,
            Place::Memory(chunk) => chunk.bytes(),
            Place::Disk(_, extent) => extent.len as u64,
        }
    }

    /// Says whether its times are now the cluster's.
    fn date(&mut self, dating: &Dating, is_own: bool) -> bool {
        let own = if self.outline.is_calibrated { 0 } else { dating.clock.shift };
        let shift = if is_own { Some(own) } else { dating.shift_of(&self.outline) };
        let Some(shift) = shift else { return false };
        self.outline.shift(shift);
        (self.outline.is_calibrated, self.shift) = (true, shift);
        true
    }
}

/// Chunks of one capture with none missing between them. It is never empty.
pub struct Run {
    pub capture: CaptureId,
    entries: VecDeque<Entry>,
}

impl Run {
    pub fn outlines(&self) -> impl DoubleEndedIterator<Item = &Outline> {
        self.entries.iter().map(|entry| &entry.outline)
    }

    pub fn numbers(&self) -> Range<u64> {
        let first = self.entries[0].outline.number;
        first..first + self.entries.len() as u64
    }

    pub fn span(&self) -> Range<Time> {
        self.entries[0].outline.from..self.entries[self.entries.len() - 1].outline.until
    }

    /// The place of the first chunk that ends after this time.
    fn after(&self, time: Time) -> usize {
        self.entries.partition_point(|entry| entry.outline.until <= time)
    }
}

pub struct Spool {
    disk: Box<dyn SpoolDisk>,
    keys: Keyring,
    own: CaptureId,
    pub size: SpoolSize,
    /// How much of that whole frames may take, while no chunk needs it.
    reserve_limit_bytes: u64,
    runs: Vec<Run>,
    /// The dead captures that this process has taken over, with or without chunks.
    adopted: BTreeSet<CaptureId>,
    copied: BTreeSet<CaptureId>,
    /// Those whose locks are still in the folder.
    dead_locks: BTreeSet<CaptureId>,
    /// Their segments that are yet to be listed. The next is last.
    unlisted: Vec<String>,
    /// The folder had segments at the start, and its disk has yet to say whose they are.
    has_strays: bool,
    pub folder: Folder,
    file: Appender,
    reserve: Reserve,
    /// The first chunk whose originals stay off the disk.
    pub deferred_from: Option<u64>,
    /// The chunks whose originals were deferred, and are now to be written.
    overdue_originals: Vec<Outline>,
    /// The write that is under way, and when it began. It has the open segments meanwhile.
    scribe: Option<(Receiver<Scribe>, Duration)>,
    /// When the disk is next probed, unless the tap has ended.
    probe_at: Option<Duration>,
    boots: BootNotes,
    dating: Option<Dating>,
    /// Neither counts the reserve.
    pub bytes: u64,
    memory_bytes: u64,
    /// Why the disk took nothing at the last try.
    pub write_error: Option<String>,
    /// The cluster may still run this release, whose ingress would then have to send this spool.
    pub last_release: Option<Release>,
    /// Whether another running process captures this source here.
    pub has_sibling: bool,
    /// All that have done so, unless they were adopted since.
    siblings: BTreeSet<CaptureId>,
}

fn unless_faulty<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if is_disk_fault(&error) { Ok(T::default()) } else { Err(error) })
}

impl Spool {
    /// Also gives the map that was saved there.
    pub fn open(
        mut disk: Box<dyn SpoolDisk>,
        keys: Keyring,
        (own, machine): (CaptureId, MachineName),
        size: SpoolSize,
    ) -> io::Result<(Self, Option<Map>)> {
        // A disk that fails or hangs takes the lock once it is back.
        disk.set_urgent(true);
        let files = unless_faulty(disk.list())?;
        unless_faulty(disk.try_lock(&segment::lock_name(own)))?;
        let has_map = files.iter().any(|name| name == MAP_FILE);
        let mut spool = Self {
            folder: Folder::open(&mut *disk, &keys, &files, own, machine),
            disk,
            keys,
            own,
            size,
            reserve_limit_bytes: size.for_whole_frames(0, 0),
            runs: Vec::new(),
            adopted: BTreeSet::new(),
            copied: BTreeSet::new(),
            dead_locks: BTreeSet::new(),
            unlisted: Vec::new(),
            has_strays: files.iter().any(|name| segment::is_segment(name)),
            file: Appender::new(own, CHUNKS, size.bytes),
            reserve: Reserve::new(own, size),
            deferred_from: None,
            overdue_originals: Vec::new(),
            scribe: None,
            probe_at: Some(Duration::ZERO),
            boots: BootNotes::default(),
            dating: None,
            bytes: 0,
            memory_bytes: 0,
            write_error: None,
            last_release: None,
            has_sibling: false,
            siblings: BTreeSet::new(),
        };
        unless_faulty(spool.adopt(&[], |_| false))?;
        let map = has_map.then(|| spool.saved_map()).flatten();
        Ok((spool, map))
    }

    fn saved_map(&mut self) -> Option<Map> {
        let packed = segment::read_small(&mut *self.disk, &self.keys, MAP_FILE)?;
        self.last_release = Release::that_packed(&packed);
        stored::load(&packed).ok().map(|(map, _)| map).filter(Map::is_sound)
    }

    /// Only a cluster of this build gives one.
    pub fn save_map(&mut self, map: &Map) {
        self.last_release = None;
        let file = self.keys.encrypt_file(MAP_FILE, &pack(map));
        if let Err(error) = self.disk.replace(MAP_FILE, &file) {
            tracing::warn!(%error, name = MAP_FILE, "cannot save a file in the spool");
        }
    }

    /// Takes over what ingresses that have ended left in the folder. Those that are `known` to have
    /// worked here may have left nothing. Where the disk takes no lock, only `has_ended` tells.
    pub fn adopt(
        &mut self,
        known: &[CaptureId],
        has_ended: impl Fn(CaptureId) -> bool,
    ) -> io::Result<()> {
        self.try_lock(self.own)?;
        let files = self.disk.list()?;
        self.folder.keep_name(&mut *self.disk, &files);
        self.boots.list(&mut *self.disk, &files);
        let listed = files.iter().filter_map(|name| segment::capture_of(name));
        self.has_sibling = false;
        for capture in BTreeSet::from_iter(listed.chain(known.iter().copied())) {
            if capture == self.own || self.adopted.contains(&capture) {
                continue;
            } else if !self.try_lock(capture)?.unwrap_or_else(|| has_ended(capture)) {
                self.has_sibling = true;
                self.siblings.insert(capture);
                continue;
            }
            // Listed again, since it may have written more before it ended.
            let mut names = self.disk.list()?;
            names.retain(|name| {
                segment::is_segment(name) && segment::capture_of(name) == Some(capture)
            });
            self.unlisted.extend(names);
            // Originals are listed after their chunks.
            self.unlisted.sort_by_key(|name| (name.ends_with(CHUNKS), Reverse(name.clone())));
            self.siblings.remove(&capture);
            self.adopted.insert(capture);
            self.dead_locks.insert(capture);
        }
        self.has_strays = false;
        Ok(())
    }

    /// `None` if the disk takes no new file.
    fn try_lock(&mut self, capture: CaptureId) -> io::Result<Option<bool>> {
        match self.disk.try_lock(&segment::lock_name(capture)) {
            Err(error) if is_disk_fault(&error) && error.kind() != TimedOut => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Its lock here is a copy of the one that it holds. Its chunks can be sent, but are not all of them.
    pub fn note_copy(&mut self, capture: CaptureId) {
        self.copied.insert(capture);
    }

    pub fn has_adopted(&self, capture: CaptureId) -> bool {
        self.adopted.contains(&capture) && !self.copied.contains(&capture)
    }

    /// How many ended captures it has taken over so far.
    pub fn adoptions(&self) -> usize {
        self.adopted.len()
    }

    /// Whether it has ever tried that capture's lock.
    pub fn knows(&self, capture: CaptureId) -> bool {
        capture == self.own || self.adopted.contains(&capture) || self.siblings.contains(&capture)
    }

    /// Where the last chunk that it has adopted ends.
    pub fn adopted_until(&self) -> Time {
        let adopted = self.runs.iter().filter(|run| run.capture != self.own);
        adopted.map(|run| run.span().end).max().unwrap_or(0)
    }

    /// Whether it has a chunk of that capture which ends after this time.
    pub fn holds(&self, capture: CaptureId, time: Time) -> bool {
        self.next_after(time).any(|(its, _)| its == capture)
    }

    pub fn is_listed(&self) -> bool {
        self.unlisted.is_empty() && !self.has_strays
    }

    /// Lists one adopted segment, so that the tap is read in between.
    pub fn list_next(&mut self) {
        let Some(name) = self.unlisted.pop() else { return };
        let capture = segment::capture_of(&name).expect("it was adopted by its name");
        match Segment::open(&mut *self.disk, &self.keys, name.clone()) {
            Ok(Some((segment, chunks))) if !chunks.is_empty() => {
                let segment = Arc::new(segment);
                for (outline, extent) in chunks {
                    if name.ends_with(CHUNKS) {
                        self.add(capture, outline, Place::Disk(segment.clone(), extent));
                    } else if self.run_of(capture, outline.number).is_some() {
                        self.reserve.add((capture, outline.number), segment.clone(), extent);
                    }
                }
                self.file.release(&mut *self.disk, segment);
            }
            Ok(_) => segment::remove(&mut *self.disk, &name),
            // It may be whole, so it stays. To wait for it would cost all later frames too.
            Err(error) => {
                tracing::error!(%error, name, "cannot read a spool file; its frames count as missed");
            }
        }
        self.discount_copies();
    }

    /// A writer and its standby spool the same frames, and the survivor adopts the other's.
    fn discount_copies(&mut self) {
        let rank = |run: &Run| (run.capture == self.own, run.span().end, run.capture);
        let spans = Vec::from_iter(self.runs.iter().map(|run| (rank(run), run.span())));
        for (run, (own, _)) in self.runs.iter_mut().zip(&spans).filter(|(_, (rank, _))| !rank.0) {
            for (_, span) in spans.iter().filter(|(rank, _)| rank > own) {
                let covered = run.after(span.start)..run.after(span.end);
                for entry in run.entries.iter_mut().take(covered.end).skip(covered.start) {
                    self.bytes -= entry.bytes();
                    entry.is_copy = true;
                }
            }
        }
    }

    /// Originals go to the disk only once it seems that they may be needed. Those of the `open` chunk still may.
    pub fn defer_originals(&mut self, defers: bool, open: u64) {
        if defers {
            self.deferred_from.get_or_insert(open + 1);
        } else if self.deferred_from.take().is_some() {
            // More would make the tap wait for the disk.
            self.overdue_originals.extend(self.reserve.push_deferred(AHEAD_OF_DISK_BYTES));
        }
    }

    pub fn push(&mut self, mut chunk: Chunk) {
        let originals = std::mem::take(&mut chunk.originals);
        match self.deferred_from.is_some_and(|from| chunk.outline.number >= from) {
            true => self.reserve.defer(self.own, chunk.outline, originals),
            false => self.reserve.push((self.own, chunk.outline.number), originals),
        }
        self.memory_bytes += chunk.bytes();
        self.add(self.own, chunk.outline, Place::Memory(chunk.into()));
        let room = self.size.bytes.saturating_sub(self.bytes).min(self.reserve_limit_bytes);
        self.reserve.shrink_to(&mut *self.disk, room);
    }

    /// Takes a chunk of a ring that an ended process has left. That ring keeps it, so it is not written.
    pub fn push_salvaged(&mut self, chunk: Chunk) {
        self.memory_bytes += chunk.bytes();
        self.add(chunk.tap.mark.capture, chunk.outline, Place::Memory(chunk.into()));
    }

    fn add(&mut self, capture: CaptureId, outline: Outline, place: Place) {
        let entry = Entry { outline, shift: 0, place, is_copy: false };
        self.bytes += entry.bytes();
        self.file(capture, entry);
    }

    fn file(&mut self, capture: CaptureId, mut entry: Entry) {
        if self.dating.as_ref().is_some_and(|it| !entry.date(it, capture == self.own)) {
            let frames = entry.outline.accepted;
            tracing::error!(frames, "{UNDATED}");
            return self.release(capture, entry);
        }
        let number = entry.outline.number;
        let goes_on = |run: &&mut Run| run.capture == capture && run.numbers().end == number;
        match self.runs.iter_mut().find(goes_on) {
            Some(run) => run.entries.push_back(entry),
            None => self.runs.push(Run { capture, entries: [entry].into() }),
        }
    }

    /// Dates what it holds once all is listed, and whatever comes later as it comes.
    pub fn calibrate(&mut self, clock: Calibration) {
        if let Some(dating) = &mut self.dating {
            dating.clock = clock;
        } else if self.is_listed() {
            let chunks = || self.runs.iter().flat_map(Run::outlines);
            self.dating = Some(Dating::new(clock, &self.boots, chunks()));
            let boots = chunks().filter_map(|chunk| chunk.boot).chain([clock.boot]);
            let needed = BTreeSet::from_iter(boots.map(|boot| boot.id));
            self.boots.retain(&mut *self.disk, |id| needed.contains(&id));
            for Run { capture, entries } in std::mem::take(&mut self.runs) {
                entries.into_iter().for_each(|entry| self.file(capture, entry));
            }
        }
    }

    pub fn note_boot(&mut self, boot: Boot, witness: Witness) {
        self.boots.note(&mut *self.disk, boot, witness);
    }

    /// How much later a chunk of this boot is dated than the cluster would date it now.
    pub fn lead_of(&self, chunk: &Outline) -> Time {
        let present = self.dating.as_ref().map(|dating| dating.clock.boot);
        Boot::step_from(chunk.boot, present).clamp(0, LONGEST_LEAD as i64) as Time
    }

    /// The frames that it has given up because their boot cannot be dated.
    pub fn undated_frames(&self) -> u64 {
        self.dating.as_ref().map_or(0, |dating| dating.undated_frames)
    }

    pub fn is_full(&self) -> bool {
        self.fills_one_part_in(1, self.bytes)
    }

    /// Whether the chunks that end after this time take half of the room.
    pub fn is_half_full_after(&self, time: Time) -> bool {
        self.fills_one_part_in(2, self.bytes_after(time))
    }

    /// The same for a third.
    pub fn is_filling_after(&self, time: Time) -> bool {
        self.fills_one_part_in(3, self.bytes_after(time))
    }

    /// The earlier chunks are kept only for a seam, and go by themselves.
    pub fn bytes_after(&self, time: Time) -> u64 {
        let earlier = self.runs.iter().flat_map(|run| run.entries.range(..run.after(time)));
        self.bytes - earlier.map(Entry::bytes).sum::<u64>()
    }

    /// The end of the last time that no capture covers, between two runs that end after this one.
    pub fn last_hole_after(&self, time: Time) -> Option<Time> {
        let spans = || self.runs.iter().map(Run::span).filter(|span| span.end > time);
        let is_covered = |start: &Time| spans().any(|it| it.start < *start && *start <= it.end);
        let starts = spans().map(|span| span.start).filter(|start| !is_covered(start));
        starts.clone().max().filter(|last| Some(*last) > starts.min())
    }

    /// Whether some gave way since the last look, or they come faster than they are written.
    pub fn is_short_of_originals(&mut self) -> bool {
        std::mem::take(&mut self.reserve.has_given_way)
            || self.reserve.memory_bytes >= UNWRITTEN_BYTES / 4
    }

    pub fn originals(&mut self, chunk: &Chunk) -> Option<Bytes> {
        self.reserve.load(&mut *self.disk, (chunk.tap.mark.capture, chunk.outline.number))
    }

    fn fills_one_part_in(&self, parts: u64, bytes: u64) -> bool {
        bytes >= self.size.bytes / parts
            || self.write_error.is_some() && self.memory_bytes.min(bytes) >= UNWRITTEN_BYTES / parts
    }

    /// The accepted frames after this time that would outlive this process, and those that would not.
    pub fn frames_on_disk_and_in_memory(&self, settled: Time) -> [u64; 2] {
        let mut frames = [0; 2];
        for Run { capture, entries } in &self.runs {
            let is_owed = |it: &&Entry| !it.outline.is_calibrated || it.outline.until > settled;
            for Entry { place, outline, .. } in entries.iter().filter(is_owed) {
                let is_exposed = *capture == self.own && matches!(place, Place::Memory(_));
                frames[usize::from(is_exposed)] += outline.accepted;
            }
        }
        frames
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// The chunks that end after this time.
    pub fn after(&self, time: Time) -> impl Iterator<Item = &Outline> {
        let entries = self.runs.iter().flat_map(move |run| run.entries.range(run.after(time)..));
        entries.map(|entry| &entry.outline)
    }

    /// The first of them in each run.
    pub fn next_after(&self, time: Time) -> impl Iterator<Item = (CaptureId, Outline)> {
        let first = move |run: &Run| Some((run.capture, run.entries.get(run.after(time))?.outline));
        self.runs.iter().filter_map(first)
    }

    /// When the oldest of them ended.
    pub fn oldest_after(&self, time: Time) -> Option<Time> {
        self.next_after(time).map(|(_, outline)| outline.until).min()
    }

    fn run_of(&self, capture: CaptureId, number: u64) -> Option<usize> {
        self.runs.iter().position(|run| run.capture == capture && run.numbers().contains(&number))
    }

    /// `None` if it is not held. One that cannot be read is given up, which leaves a gap.
    pub fn load(&mut self, capture: CaptureId, number: u64) -> Option<Chunk> {
        let run = self.run_of(capture, number)?;
        let at = (number - self.runs[run].numbers().start) as usize;
        let Entry { shift, place, .. } = &self.runs[run].entries[at];
        let chunk = match place {
            Place::Memory(chunk) => Ok(Chunk::clone(chunk)),
            Place::Disk(segment, extent) => segment.read(&mut *self.disk, *extent),
        };
        let chunk = match shift {
            0 => chunk,
            _ => chunk.and_then(|chunk| chunk.shifted(*shift).map_err(io::Error::other)),
        };
        chunk.map_err(|error| self.give_up(run, at, &error)).ok()
    }

    fn give_up(&mut self, run: usize, at: usize, error: &io::Error) {
        tracing::error!(%error, "cannot read a part of the spool; its frames count as missed");
        let capture = self.runs[run].capture;
        let mut entries = self.runs[run].entries.split_off(at);
        let lost = entries.pop_front().expect("it was just read");
        self.runs.push(Run { capture, entries });
        self.runs.retain(|run| !run.entries.is_empty());
        self.release(capture, lost);
    }

    /// Whether a write is under way on a disk that is not known to fail.
    pub fn is_busy(&self) -> bool {
        self.is_writing() && self.write_error.is_none()
    }

    fn is_writing(&self) -> bool {
        self.scribe.is_some()
    }

    /// This process's newest chunks that are only in memory, the newest first.
    fn unwritten(&self) -> impl Iterator<Item = &Chunk> {
        let own = self.runs.iter().filter(|run| run.capture == self.own);
        let entries = own
            .max_by_key(|run| run.numbers().end)
            .into_iter()
            .flat_map(|run| run.entries.iter().rev());
        entries.map_while(|entry| match &entry.place {
            Place::Memory(chunk) => Some(&**chunk),
            Place::Disk(..) => None,
        })
    }

    pub fn first_unwritten(&self) -> Option<&Outline> {
        self.unwritten().last().map(|chunk| &chunk.outline)
    }

    /// Begins to write them, unless a write is under way.
    pub fn start_write(&mut self, now: Duration) {
        if self.is_writing() {
            return;
        }
        let oldest = Vec::from_iter(self.unwritten()).into_iter().rev().take(CHUNKS_AT_ONCE);
        let chunks = Vec::from_iter(oldest.cloned());
        if let Some(first) = chunks.first() {
            let overdue =
                self.overdue_originals.drain(..).filter(|it| it.number < first.outline.number);
            let unwritten =
                |it: Outline| Some((it, self.reserve.unwritten((self.own, it.number))?));
            let originals =
                overdue.chain(chunks.iter().map(|it| it.outline)).filter_map(unwritten).collect();
            let files =
                [&mut self.file, &mut self.reserve.file].map(|it| it.lend(self.last_release));
            let due = self.probe_at.as_mut().filter(|at| now >= **at);
            let probes = due.map(|at| *at = now + PROBE_EVERY).is_some();
            let back = Scribe::start(
                &mut *self.disk,
                self.keys.clone(),
                files,
                (chunks, originals),
                probes,
            );
            self.scribe = Some((back, now));
        }
    }

    /// Frees the memory of what has been written.
    pub fn collect_write(&mut self, now: Duration) {
        let Some((back, began)) = &self.scribe else { return };
        let is_overdue = now - *began >= HUNG_AFTER;
        if !is_overdue && self.memory_bytes + self.reserve.memory_bytes >= AHEAD_OF_DISK_BYTES {
            self.disk.catch_up();
        }
        match back.try_recv() {
            Ok(scribe) => self.take_back(scribe),
            Err(_) if is_overdue => self.note_write(Err(segment::hung())),
            Err(_) => {}
        }
    }

    fn take_back(&mut self, scribe: Scribe) {
        let Scribe { files, written: [chunks, originals], outcome, probed, free_bytes } = scribe;
        ([self.file, self.reserve.file], self.scribe) = (files, None);
        for (number, segment, extent) in chunks {
            let Some(run) = self.run_of(self.own, number) else {
                self.file.release(&mut *self.disk, segment);
                continue;
            };
            let at = (number - self.runs[run].numbers().start) as usize;
            let entry = &mut self.runs[run].entries[at];
            self.memory_bytes -= entry.bytes();
            self.bytes = self.bytes - entry.bytes() + extent.len as u64;
            entry.place = Place::Disk(segment, extent);
        }
        for (number, segment, extent) in originals {
            self.reserve.note_written(&mut *self.disk, (self.own, number), segment, extent);
        }
        if let Some(free_bytes) = free_bytes {
            let whole_bytes = self.reserve.bytes - self.reserve.memory_bytes;
            self.size = self.size.grown(free_bytes, self.bytes - self.memory_bytes + whole_bytes);
            self.reserve_limit_bytes = self.size.for_whole_frames(free_bytes, whole_bytes);
            [&mut self.file, &mut self.reserve.file]
                .into_iter()
                .for_each(|it| it.resize(self.size.bytes));
        }
        let is_full =
            outcome.as_ref().is_err_and(|it| matches!(it.kind(), StorageFull | QuotaExceeded));
        let has_made_room = is_full && self.reserve.free_a_file(&mut *self.disk);
        if probed.is_err() {
            self.probe_at = self.probe_at.and(Some(Duration::ZERO));
        }
        self.note_write(if has_made_room { Ok(()) } else { outcome.and(probed) });
    }

    /// Once the tap is no longer read, a slow disk is better than lost frames.
    pub fn write_all(&mut self, now: Duration) {
        self.probe_at = None;
        self.disk.set_urgent(false);
        self.disk.catch_up();
        self.collect_write(now);
        self.start_write(now);
        while self.is_writing() {
            self.disk.catch_up();
            self.collect_write(now);
            if self.write_error.is_none() {
                self.start_write(now);
            }
        }
    }

    fn note_write(&mut self, written: io::Result<()>) {
        if let (Err(error), None) = (&written, &self.write_error) {
            tracing::error!(%error, "cannot write to the spool");
        }
        self.write_error = written.err().map(|error| error.to_string());
    }

    /// Drops the oldest chunks of each run, for as long as `is_spent` says so.
    pub fn discard(&mut self, is_spent: impl Fn(CaptureId, &Outline) -> bool) {
        let mut spent = Vec::new();
        for Run { capture, entries } in &mut self.runs {
            while let Some(entry) = entries.pop_front_if(|entry| is_spent(*capture, &entry.outline))
            {
                spent.push((*capture, entry));
            }
        }
        self.runs.retain(|run| !run.entries.is_empty());
        spent.into_iter().for_each(|(capture, entry)| self.release(capture, entry));
    }

    fn release(&mut self, capture: CaptureId, entry: Entry) {
        self.bytes -= entry.bytes();
        self.reserve.release(&mut *self.disk, (capture, entry.outline.number));
        match entry.place {
            Place::Memory(chunk) => self.memory_bytes -= chunk.bytes(),
            Place::Disk(segment, _) => self.file.release(&mut *self.disk, segment),
        }
    }

    /// A lock without segments says only that its process ran, which the next has no use for.
    /// Says whether it did.
    pub fn unlock_if_empty(&mut self, capture: CaptureId) -> bool {
        let is_its = |name: &String| segment::capture_of(name) == Some(capture);
        let is_empty = !self.runs.iter().any(|run| run.capture == capture)
            && !self.unlisted.iter().any(is_its);
        if is_empty {
            segment::remove(&mut *self.disk, &segment::lock_name(capture));
        }
        is_empty
    }

    pub fn free_locks(&mut self) {
        self.disk.free_locks();
    }

    /// Removes the locks of adopted captures that have no chunks left.
    pub fn unlock_dead(&mut self, is_kept: impl Fn(CaptureId) -> bool) {
        let mut locks = std::mem::take(&mut self.dead_locks);
        locks.retain(|&capture| {
            is_kept(capture) && !self.copied.contains(&capture) || !self.unlock_if_empty(capture)
        });
        self.dead_locks = locks;
    }
}
