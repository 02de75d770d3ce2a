//! Commits records together with what the archive covers.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use seine_history::{Coverage, Delivery, Origin, Record, Storage, StorageError};
use seine_model::{SECOND, Time};

use crate::log::{Change, Entry, Log, State};
use crate::names::{Name, Pending, day_of};
use crate::objects::Objects;
use crate::upkeep::Shelf;
use crate::{Error, Place, Searcher, file};

/// One archiver's handle. Any number of them may use one place at once.
pub struct Archive {
    pub(crate) log: Log,
    pub(crate) shelf: Shelf,
    pub(crate) clock: Arc<dyn Fn() -> Time + Send + Sync>,
}

/// A pending file, and how far each delivery's shard had come when its records were chosen.
struct Draft {
    pending: Pending,
    file: Name,
    judged_by: Vec<Option<Time>>,
}

impl Archive {
    /// Makes a folder that is missing. A bucket must exist.
    pub fn open(place: &Place) -> Result<Self, Error> {
        Self::on(Objects::open(place)?)
    }

    pub(crate) fn on(objects: Objects) -> Result<Self, Error> {
        let log = Log::new(objects);
        if log.objects.is_remote() {
            log.check_creation()?;
        }
        let clock = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_nanos() as Time);
        Ok(Self { log, shelf: Shelf::default(), clock: Arc::new(clock) })
    }

    /// Files are dated and deleted by this wall clock, which is the machine's unless one is given.
    pub fn with_clock(self, clock: impl Fn() -> Time + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), ..self }
    }

    /// A random number, which tells this archive from any other wherever it is mounted.
    pub fn id(&self) -> Result<u64, Error> {
        const KEY: &str = "log/id";
        let objects = &self.log.objects;
        let bytes = objects.get(KEY).or_else(|_| {
            objects.create(KEY, format!("{:016x}", RandomState::new().hash_one(0)).into())?;
            objects.get(KEY)
        })?;
        Ok(bytes
            .iter()
            .fold(0, |id, &byte| (id ^ u64::from(byte)).wrapping_mul(seine_model::GOLDEN_RATIO)))
    }

    /// It shares no lock with this writer.
    pub fn searcher(&self) -> Searcher {
        Searcher::new(Log::new(self.log.objects.clone()))
    }

    /// See [`Storage::commit`].
    pub fn save(&mut self, origin: Origin, deliveries: &[Delivery]) -> Result<Coverage, Error> {
        let mut draft = None;
        let saved = self.save_by(&mut draft, origin, deliveries);
        // A request to a bucket may still arrive after it has failed. Upkeep deletes those drafts.
        if let Some(draft) = draft
            && (saved.is_ok() || !self.log.objects.is_remote() && self.log.finish_newest().is_ok())
        {
            _ = self.log.objects.delete(&draft.pending.key());
        }
        saved
    }

    fn save_by(
        &mut self,
        draft: &mut Option<Draft>,
        origin: Origin,
        deliveries: &[Delivery],
    ) -> Result<Coverage, Error> {
        loop {
            let Entry { number, mut state, .. } = self.log.finish_newest()?;
            let mut coverage = state.coverage(origin);
            let reached = Vec::from_iter(deliveries.iter().map(|it| coverage.progress(it.shard)));
            if deliveries.iter().zip(&reached).all(|(it, reached)| Some(it.span.end) <= *reached) {
                return Ok(coverage);
            }
            // It outlives another archiver's commit of other shards.
            let is_stale =
                |it: &mut Draft| it.judged_by != reached || it.pending.base < state.pending_from;
            if let Some(stale) = draft.take_if(is_stale) {
                self.log.objects.delete(&stale.pending.key())?;
            }
            let mut records = Vec::new();
            if draft.is_none() {
                records.reserve(deliveries.iter().map(|it| it.records.len()).sum());
            }
            for delivery in deliveries {
                let new = coverage.admit(delivery);
                if draft.is_none() {
                    records.extend(new);
                }
            }
            state.set_coverage(origin, coverage);
            if !records.is_empty() {
                let (pending, file) = self.write_pending(number, &state, &records)?;
                *draft = Some(Draft { pending, file, judged_by: reached });
            }
            let change = draft.as_ref().map(|Draft { pending, file, .. }| {
                let day = state.days.keys().chain([&file.day]).max().cloned().unwrap_or_default();
                let file =
                    Name { day, first: state.next_file, last: state.next_file, ..file.clone() };
                state.add_file(&file);
                Change { parts: Vec::new(), pending: pending.clone(), file }
            });
            self.log.offer(number, state, change)?;
        }
    }

    /// The name that it returns lacks its numbers.
    pub(crate) fn write_pending(
        &self,
        base: u64,
        state: &State,
        records: &[Record],
    ) -> Result<(Pending, Name), Error> {
        let (objects, stored) = (&self.log.objects, (self.clock)() / SECOND);
        let pending = Pending { base, stored, id: RandomState::new().hash_one(base) };
        let key = pending.key();
        let bytes = file::write(records, &state.clusters);
        let bytes = Bytes::from(bytes.map_err(|why| Error::storage(objects.shown(&key), &why))?);
        let (earliest, latest) = records.iter().fold((Time::MAX, 0), |(earliest, latest), it| {
            (earliest.min(it.start), latest.max(it.due).max(it.end))
        });
        let file = Name {
            day: day_of(latest),
            first: 0,
            last: 0,
            earliest: earliest / SECOND,
            latest: latest / SECOND,
            stored,
            records: records.len() as u64,
            bytes: bytes.len() as u64,
        };
        objects.create(&key, bytes)?;
        Ok((pending, file))
    }
}

impl Storage for Archive {
    fn commit(&mut self, origin: Origin, new: &[Delivery]) -> Result<Coverage, StorageError> {
        Ok(self.save(origin, new)?)
    }
}
