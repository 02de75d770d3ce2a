//! A pipe cannot be read again, so each of its batches has a file until the journal has it. The next
//! ingest of the source sends what a dead one has left, before it reads anything.
//!
//! All pipes share a folder. A run has the lock `SOURCE.RUN.lock` there, and the files
//! `SOURCE.RUN.BATCH`, with numbers in hexadecimal. `SOURCE.RUN.rules-VERSION` has the rules that
//! they were thinned for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use seine_batch::{Sharder, Unsharded};
use seine_capture::Refusal;
use seine_detect::Grouper;
use seine_encryption::Keyring;
use seine_model::Time;
use seine_rules::{Program, RuleSet};
use serde::{Deserialize, Serialize};

use crate::SpoolSize;
use crate::message::ledger::{Batch, FileMark, Ledger, RefusedRun};
use crate::message::map::{Map, in_force};
use crate::message::wire::pack;
use crate::segment::{self, SpoolDisk};
use seine_stored::{load_since_v7, v7, v8};

const LOCK: &str = "lock";
const RULES: &str = "rules-";
const PROBE_EVERY: Duration = Duration::from_secs(2);
const TRY_EVERY: Duration = Duration::from_millis(250);

/// The start of a file. The slices follow.
#[derive(Serialize, Deserialize)]
struct Head {
    /// Where the pipe stood before the batch. The journal must stand there to take it.
    follows: FileMark,
    batch: Batch,
}

struct File {
    name: String,
    /// Its head and its slices.
    parts: [Bytes; 2],
    is_written: AtomicBool,
}

impl File {
    fn new(name: String, parts: [Bytes; 2]) -> Arc<Self> {
        Arc::new(Self { name, parts, is_written: false.into() })
    }
}

/// What the disk's thread has found.
#[derive(Default)]
struct Health {
    fails: AtomicBool,
    free_bytes: AtomicU64,
    has_warned: AtomicBool,
}

impl Health {
    fn warn(&self, error: &str) {
        if !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(error, "cannot spool a pipe, so a crash would lose what waits");
        }
    }
}

pub struct PipeSpool {
    disk: Box<dyn SpoolDisk>,
    keys: Keyring,
    source: String,
    /// How the names of this run's files begin.
    run: String,
    size: SpoolSize,
    held_bytes: u64,
    is_full: bool,
    /// By their batches' numbers.
    unsettled: VecDeque<(u64, Arc<File>)>,
    health: Arc<Health>,
    tried_at: Duration,
    /// The dead runs whose locks it holds.
    adopted: BTreeSet<String>,
    /// Their batches' files.
    inherited: Vec<String>,
    /// The versions of the rules that this run has saved.
    saved_rules: BTreeMap<u32, Arc<File>>,
    /// What the dead runs have lost, beyond any count.
    pub loss: Option<String>,
}

impl PipeSpool {
    /// `source` must be fit for a file's name.
    pub fn open(
        (mut disk, keys): (Box<dyn SpoolDisk>, Keyring),
        source: String,
        nonce: u64,
        size: SpoolSize,
    ) -> Self {
        disk.set_urgent(true);
        let run = format!("{source}.{nonce:016x}");
        let (unsettled, health, adopted, inherited, saved_rules, loss) = Default::default();
        Self {
            disk,
            keys,
            source,
            run,
            size,
            held_bytes: 0,
            is_full: false,
            unsettled,
            health,
            tried_at: Duration::ZERO,
            adopted,
            inherited,
            saved_rules,
            loss,
        }
    }

    /// Takes over what dead runs have left, and says whether there is anything.
    pub fn adopt(&mut self) -> bool {
        let files = self.disk.list().unwrap_or_default();
        let runs = BTreeSet::from_iter(files.iter().filter_map(|name| stem(name)));
        for run in runs.into_iter().filter(|&it| stem(it) == Some(&self.source) && it != self.run) {
            if self.disk.try_lock(&format!("{run}.{LOCK}")).unwrap_or(false) {
                self.adopted.insert(run.into());
            }
        }
        // Listed again, since one may have written more before it ended.
        self.inherited = self.disk.list().unwrap_or_default();
        let is_adopted = |name: &str| stem(name).is_some_and(|run| self.adopted.contains(run));
        self.inherited.retain(|name| is_adopted(name) && !name.ends_with(LOCK));
        self.inherited.iter().any(|name| rules_version(name).is_none())
    }

    /// The batches of dead runs that go on from where the journal stands. They end before any
    /// loss if this run's input `brings_again` their file.
    pub fn inherit(
        &mut self,
        ledger: &Ledger,
        map: &Map,
        mut brings_again: impl FnMut(&FileMark) -> bool,
    ) -> Vec<(Batch, Bytes)> {
        self.adopt();
        let (mut left, mut rules, mut unread) = (Vec::<(Head, Bytes)>::new(), BTreeMap::new(), 0);
        for name in &self.inherited {
            let file = segment::read_small(&mut *self.disk, &self.keys, name).unwrap_or_default();
            if let Some(version) = rules_version(name) {
                let stored = load_since_v7::<v7::RuleSet, v8::RuleSet, RuleSet>(&file);
                rules.extend(stored.ok().map(|(set, _)| (version, set)));
            } else if let Ok(batch) = load_since_v7::<v7::PipeHead, v8::PipeHead, _>(&file) {
                left.push(batch);
            } else {
                unread += 1;
            }
        }
        left.sort_by_key(|(head, _)| head.batch.number);
        let (mut mark, group_key) = (ledger.file.mark, Some(Grouper::key_of(map.shape.secret)));
        let settled = left.iter().rposition(|(head, _)| head.batch.file == mark);
        let (mut batches, mut strays) = (Vec::<(Batch, Bytes)>::new(), 0);
        for (head, slices) in left.drain(settled.map_or(0, |at| at + 1)..) {
            let promised = batches.last().map_or(ledger.progress.promised, |it| it.0.promised);
            let (bridge, Head { follows, batch }) = (bridge(mark, &head, promised), head);
            if (follows == mark || bridge.is_some()) && batch.group_key == group_key {
                let had = rules.get(&batch.rules);
                mark = batch.file;
                let accepted = batch.accepted;
                let revived = revive(batch, slices, ledger.progress.promised, (map, had));
                if (bridge.is_some() || revived.0.accepted < accepted) && brings_again(&mark) {
                    return batches;
                }
                batches.extend(bridge.map(|it| (it, Bytes::new())));
                batches.push(revived);
            } else {
                strays += offered(&batch);
            }
        }
        self.loss = (strays > 0 || unread > 0 && !brings_again(&mark)).then(|| {
            format!(
                "the spool of a killed pipe had {unread} files that cannot be read, and {strays} \
                 frames that do not follow the source's last; they are left out"
            )
        });
        batches
    }

    /// Once the journal has what [`Self::inherit`] gave.
    pub fn remove_inherited(&mut self) {
        let locks =
            std::mem::take(&mut self.adopted).into_iter().map(|run| format!("{run}.{LOCK}"));
        for name in self.inherited.drain(..).chain(locks) {
            segment::remove(&mut *self.disk, &name);
        }
    }

    /// Comes before the batches that these rules' needs have thinned. Without them, any later rules count as wider.
    pub fn keep_rules(&mut self, version: u32, map: &Map) {
        if let Some((_, rules)) = map.all_rules().find(|(number, _)| *number == version)
            && !self.saved_rules.contains_key(&version)
        {
            let file =
                File::new(format!("{}.{RULES}{version}", self.run), [pack(&rules), Bytes::new()]);
            self.write(vec![Arc::downgrade(&file)]);
            self.saved_rules.insert(version, file);
        }
    }

    /// A batch that the disk does not take is still sent, unless this process dies.
    pub fn keep(&mut self, follows: FileMark, batch: Batch, slices: Bytes) {
        self.size = self.size.grown(self.health.free_bytes.load(Relaxed), 0);
        self.is_full = self.held_bytes + slices.len() as u64 > self.size.bytes;
        if self.is_full {
            return self.health.warn("its spool is full");
        }
        self.held_bytes += slices.len() as u64;
        let number = batch.number;
        let file = File::new(
            format!("{}.{number:016x}", self.run),
            [pack(&Head { follows, batch }), slices],
        );
        self.write(vec![Arc::downgrade(&file)]);
        self.unsettled.push_back((number, file));
    }

    pub fn fails(&self) -> bool {
        self.is_full || self.health.fails.load(Relaxed)
    }

    /// Writes what the disk has not taken, and finds out whether it would take more.
    pub fn try_again(&mut self, now: Duration) {
        let pause = if self.health.fails.load(Relaxed) { TRY_EVERY } else { PROBE_EVERY };
        if now >= self.tried_at + pause {
            self.tried_at = now;
            let files =
                self.saved_rules.values().chain(self.unsettled.iter().map(|(_, file)| file));
            let (job, health) =
                (self.job(files.map(Arc::downgrade).collect()), self.health.clone());
            self.disk.soon(move |disk| {
                health.fails.store(job(disk).and_then(|()| disk.probe()).is_err(), Relaxed)
            });
        }
    }

    fn write(&mut self, files: Vec<Weak<File>>) {
        let (job, health) = (self.job(files), self.health.clone());
        self.disk.soon(move |disk| {
            if let Err(error) = job(disk) {
                health.fails.store(true, Relaxed);
                health.warn(&error.to_string());
            }
            health.free_bytes.store(disk.free_bytes().unwrap_or(0), Relaxed);
        });
    }

    /// It leaves out the files that are written or settled by then.
    fn job(
        &self,
        files: Vec<Weak<File>>,
    ) -> impl FnOnce(&mut dyn SpoolDisk) -> io::Result<()> + use<> {
        let (keys, lock) = (self.keys.clone(), format!("{}.{LOCK}", self.run));
        move |disk| {
            for file in
                files.iter().filter_map(Weak::upgrade).filter(|it| !it.is_written.load(Relaxed))
            {
                disk.try_lock(&lock)?;
                let bytes = keys.encrypt_file(&file.name, &file.parts.concat());
                disk.append(&file.name, &bytes).inspect_err(|_| _ = disk.remove(&file.name))?;
                file.is_written.store(true, Relaxed);
            }
            Ok(())
        }
    }

    pub fn settle_through(&mut self, number: u64) {
        while let Some((_, settled)) = self.unsettled.pop_front_if(|(its, _)| *its <= number) {
            self.held_bytes -= settled.parts[1].len() as u64;
            self.is_full = false;
            segment::remove(&mut *self.disk, &settled.name);
        }
    }
}

impl Drop for PipeSpool {
    fn drop(&mut self) {
        for file in self.saved_rules.values().filter(|_| self.unsettled.is_empty()) {
            segment::remove(&mut *self.disk, &file.name);
        }
        segment::remove(&mut *self.disk, &format!("{}.{LOCK}", self.run));
    }
}

fn stem(name: &str) -> Option<&str> {
    Some(name.rsplit_once('.')?.0)
}

fn rules_version(name: &str) -> Option<u32> {
    name.rsplit_once('.')?.1.strip_prefix(RULES)?.parse().ok()
}

/// Refuses the frames of batches that are lost, so that the next one of the same pipe can follow.
fn bridge(from: FileMark, Head { follows, batch }: &Head, promised: Time) -> Option<Batch> {
    let is_begun =
        (from.first_digest, from.frames_before) == (follows.first_digest, follows.frames_before);
    let frames = follows.frames.checked_sub(from.frames).filter(|it| *it > 0 && is_begun)?;
    Some(Batch {
        file: *follows,
        refusals: vec![RefusedRun::whole(from.frames + 1, frames, Refusal::Late)],
        promised,
        rules: batch.rules,
        group_key: batch.group_key,
        ..Batch::default()
    })
}

fn offered(batch: &Batch) -> u64 {
    batch.accepted + batch.refusals.iter().map(RefusedRun::count).sum::<u64>()
}

/// If the source was given up meanwhile, time may have passed some frames, or new rules may read what
/// the batch left out. Those frames are refused.
fn revive(
    mut batch: Batch,
    slices: Bytes,
    promised: Time,
    (map, had): (&Map, Option<&RuleSet>),
) -> (Batch, Bytes) {
    let program = |rules| Program::shared(rules).ok();
    let covers = |wanted| {
        had.and_then(program)
            .zip(program(wanted))
            .is_some_and(|(had, wanted)| had.needs().covers(wanted.needs()))
    };
    let is_passed = batch.promised < promised;
    (batch.promised, batch.close) = (batch.promised.max(promised), None);
    let mut frames = Unsharded::new(Sharder::new(map.shape.secret, map.shape.shards));
    let is_complete = frames.add(&batch.slices, &slices).is_ok()
        && frames.times().next().zip(batch.last).is_none_or(|(first, last)| {
            let from = in_force(&map.rules, first).map_or(0, |(from, _)| from);
            let mut versions = map.rules.range(from..=last.max(from));
            versions.all(|(_, it)| it.number <= batch.rules || covers(&it.rules))
        });
    let passed = frames.times().take_while(|time| *time < promised).count() as u64;
    if is_complete && passed == 0 && !is_passed {
        return (batch, slices);
    }
    let late = if is_complete { passed } else { batch.accepted };
    let late = refuse_first(&mut batch, late);
    let times =
        Vec::from_iter(frames.times().zip(0..).map(|(time, at)| (at >= late).then_some(time)));
    let encoded = frames.encode(times.into_iter());
    if batch.accepted == 0 {
        (batch.last, batch.carry) = (None, Vec::new());
    }
    (Batch { slices: encoded.slices, checksum: encoded.checksum, ..batch }, encoded.data.into())
}

/// Lists at least so many of its first accepted frames as late, and says how many. A run that refused
/// only a share does not tell which frames, so it goes whole.
fn refuse_first(batch: &mut Batch, frames: u64) -> u64 {
    let end = batch.file.frames + 1;
    let (mut next, mut late, mut runs) = (end.saturating_sub(offered(batch)), 0, VecDeque::new());
    let mut are_all_late = true;
    for mut run in batch.refusals.drain(..).chain([RefusedRun::whole(end, 0, Refusal::Late)]) {
        let between = run.first.saturating_sub(next).min(frames.saturating_sub(late));
        late += between;
        // What was out of order after those frames is now only late.
        are_all_late &= next + between >= run.first;
        if late < frames || are_all_late && run.share.is_none() {
            late += run.frames - run.count();
            run = RefusedRun::whole(run.first, run.frames, Refusal::Late);
        }
        let before = RefusedRun::whole(next, between, Refusal::Late);
        next = run.first + run.frames;
        [before, run].into_iter().filter(|it| it.frames > 0).for_each(|it| it.join(&mut runs));
    }
    (batch.refusals, batch.accepted) = (runs.into(), batch.accepted - late);
    late
}

#[cfg(test)]
mod tests;
