//! A pipe cannot be read again, so each of its batches has a file until the journal has it. The next
//! ingest of the source sends what a dead one has left, before it reads anything.
//!
//! All pipes share a folder. A run has the lock `SOURCE.RUN.lock` there, and the files
//! `SOURCE.RUN.BATCH`, with numbers in hexadecimal.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use seine_batch::{Sharder, Unsharded};
use seine_capture::Refusal;
use seine_detect::Grouper;
use seine_encryption::Keyring;
use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::live::segment::{self, SpoolDisk};
use crate::message::ledger::{Batch, FileMark, Ledger, RefusedRun};
use crate::message::map::{Map, in_force};
use crate::message::wire::{pack, unpack};

const LOCK: &str = "lock";

/// The start of a file. The slices follow.
#[derive(Serialize, Deserialize)]
struct Head {
    /// Where the pipe stood before the batch. The journal must stand there to take it.
    follows: FileMark,
    batch: Batch,
}

struct Unsettled {
    name: String,
    head: Head,
    slices: Bytes,
}

pub struct PipeSpool {
    disk: Box<dyn SpoolDisk>,
    keys: Keyring,
    source: String,
    /// How the names of this run's files begin.
    run: String,
    spare_bytes: u64,
    unsettled: VecDeque<Arc<Unsettled>>,
    has_warned: Arc<AtomicBool>,
    /// The dead runs whose locks it holds.
    adopted: BTreeSet<String>,
    /// Their batches' files.
    inherited: Vec<String>,
}

impl PipeSpool {
    /// `source` must be fit for a file's name.
    pub fn open(
        (mut disk, keys): (Box<dyn SpoolDisk>, Keyring),
        source: String,
        nonce: u64,
        spare_bytes: u64,
    ) -> Self {
        disk.set_urgent(true);
        let run = format!("{source}.{nonce:016x}");
        let (unsettled, has_warned, adopted, inherited) = Default::default();
        Self { disk, keys, source, run, spare_bytes, unsettled, has_warned, adopted, inherited }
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
        !self.inherited.is_empty()
    }

    /// The batches of dead runs that go on from where the journal stands.
    pub(crate) fn inherit(&mut self, ledger: &Ledger, map: &Map) -> Vec<(Batch, Bytes)> {
        self.adopt();
        let mut left: Vec<(Head, Bytes)> = Vec::new();
        for name in &self.inherited {
            let file = segment::read_small(&mut *self.disk, &self.keys, name);
            match file.and_then(|file| unpack(&file).ok()) {
                Some(batch) => left.push(batch),
                None => {
                    tracing::error!(name, "cannot read a pipe's spool file; its frames are lost")
                }
            }
        }
        left.sort_by_key(|(head, _)| head.batch.number);
        let (mut mark, group_key) = (ledger.file.mark, Some(Grouper::key_of(map.shape.secret)));
        let settled = left.iter().rposition(|(head, _)| head.batch.file == mark);
        let (mut batches, mut strays) = (Vec::new(), 0);
        for (Head { follows, batch }, slices) in left.drain(settled.map_or(0, |at| at + 1)..) {
            if (follows, batch.group_key) == (mark, group_key) {
                mark = batch.file;
                batches.push(revive(batch, slices, ledger.progress.promised, map));
            } else {
                strays += offered(&batch);
            }
        }
        if strays > 0 {
            let source = &self.source;
            tracing::warn!("{source}: dropped {strays} spooled frames that do not follow its last");
        }
        batches
    }

    /// Once the journal has what [`Self::inherit`] gave.
    pub(crate) fn remove_inherited(&mut self) {
        let locks =
            std::mem::take(&mut self.adopted).into_iter().map(|run| format!("{run}.{LOCK}"));
        for name in self.inherited.drain(..).chain(locks) {
            segment::remove(&mut *self.disk, &name);
        }
    }

    /// A batch that the disk does not take is still sent, unless this process dies.
    pub(crate) fn keep(&mut self, follows: FileMark, batch: Batch, slices: Bytes) {
        let (name, lock) =
            (format!("{}.{:016x}", self.run, batch.number), format!("{}.{LOCK}", self.run));
        let (keys, has_warned) = (self.keys.clone(), self.has_warned.clone());
        let warn = move |error: String| {
            if !has_warned.swap(true, Relaxed) {
                tracing::warn!(error, "cannot spool a pipe, so a crash would lose what waits");
            }
        };
        let Some(spare) = self.spare_bytes.checked_sub(slices.len() as u64) else {
            return warn("its spool is full".into());
        };
        let unsettled = Arc::new(Unsettled { name, head: Head { follows, batch }, slices });
        let unless_settled = Arc::downgrade(&unsettled);
        self.spare_bytes = spare;
        self.unsettled.push_back(unsettled);
        self.disk.soon(move |disk| {
            let Some(it) = unless_settled.upgrade() else { return };
            let file = keys.encrypt_file(&it.name, &[pack(&it.head), it.slices.clone()].concat());
            if let Err(error) = disk.try_lock(&lock).and_then(|_| disk.append(&it.name, &file)) {
                warn(error.to_string());
            }
        });
    }

    pub(crate) fn settle_through(&mut self, number: u64) {
        while let Some(settled) = self.unsettled.pop_front_if(|it| it.head.batch.number <= number) {
            self.spare_bytes += settled.slices.len() as u64;
            segment::remove(&mut *self.disk, &settled.name);
        }
    }
}

impl Drop for PipeSpool {
    fn drop(&mut self) {
        segment::remove(&mut *self.disk, &format!("{}.{LOCK}", self.run));
    }
}

fn stem(name: &str) -> Option<&str> {
    Some(name.rsplit_once('.')?.0)
}

fn offered(batch: &Batch) -> u64 {
    batch.accepted + batch.refusals.iter().map(RefusedRun::count).sum::<u64>()
}

/// If the source was given up meanwhile, time may have passed some frames, or new rules may read what
/// the batch left out. Those frames are refused.
fn revive(mut batch: Batch, slices: Bytes, promised: Time, map: &Map) -> (Batch, Bytes) {
    let is_passed = batch.promised < promised;
    (batch.promised, batch.close) = (batch.promised.max(promised), None);
    let mut frames = Unsharded::new(Sharder::new(map.shape.secret, map.shape.shards));
    let is_complete = frames.add(&batch.slices, &slices).is_ok()
        && batch
            .last
            .and_then(|last| in_force(&map.rules, last))
            .is_none_or(|(_, rules)| rules.number <= batch.rules);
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
