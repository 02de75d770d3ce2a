//! Commits records together with what the archive covers.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use seine_history::{Coverage, Delivery, Gap, Timeline};
use seine_model::{SECOND, Time};

use crate::file::Contents;
use crate::identity::Identity;
use crate::log::{Change, Entry, Log};
use crate::names::{Name, Pending, day_of};
use crate::note::Note;
use crate::objects::Objects;
use crate::upkeep::Shelf;
use crate::{Error, Place, Searcher, file, repeats};

/// One archiver's handle. Any number of them may use one place at once.
pub struct Archive {
    pub(crate) log: Log,
    pub(crate) shelf: Shelf,
    pub(crate) clock: Arc<dyn Fn() -> Time + Send + Sync>,
    pub(crate) memory_bytes: u64,
}

/// A pending file, and how far each delivery's shard and other timelines had come when its records were chosen.
struct Draft {
    pending: Pending,
    file: Name,
    judged_by: (Vec<Option<Time>>, Vec<Time>),
    gaps: Vec<Gap>,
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
        Identity::found(&log.objects)?;
        let clock = || SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_nanos() as Time);
        Ok(Self { log, shelf: Shelf::default(), clock: Arc::new(clock), memory_bytes: u64::MAX })
    }

    /// Files are dated and deleted by this wall clock, which is the machine's unless one is given.
    pub fn with_clock(self, clock: impl Fn() -> Time + Send + Sync + 'static) -> Self {
        Self { clock: Arc::new(clock), ..self }
    }

    /// Its merges and searches each take a part of so much.
    pub fn with_memory(self, memory_bytes: u64) -> Self {
        Self { memory_bytes, ..self }
    }

    /// A random number, which tells the archive that is in its place now from any other.
    pub fn id(&self) -> Result<u64, Error> {
        Ok(Identity::of(&self.log.objects)?.number())
    }

    /// When its newest file was stored. Those of its last hour count only if it has no other, since a wrong
    /// clock may have dated them.
    pub fn last_stored(&self) -> Result<Option<Time>, Error> {
        let files = Name::list(&self.log.objects, crate::names::FLOWS, "")?;
        let dates = files.iter().map(|it| it.stored);
        let hour = crate::clock::SET_RIGHT_WITHIN.as_secs();
        let newest = dates.clone().max();
        let proved = dates.filter(|date| Some(date.saturating_add(hour)) < newest).max();
        Ok(proved.or(newest).map(|date| date.saturating_mul(SECOND)))
    }

    /// It shares no lock with this writer.
    pub fn searcher(&self) -> Searcher {
        Searcher {
            memory_bytes: self.memory_bytes,
            ..Searcher::new(Log::new(self.log.objects.clone()))
        }
    }

    /// [`Self::save_into`] whichever archive is in its place.
    pub fn save(
        &mut self,
        timeline: impl Into<Timeline>,
        deliveries: &[Delivery],
    ) -> Result<Coverage, Error> {
        self.save_into(self.id()?, &timeline.into(), deliveries)
    }

    /// Saves what [`Coverage::admit`] lets in of these, in their order, together with the new coverage: all or
    /// nothing, and only in the archive with that id. Returns the coverage that is durable then.
    ///
    /// After an error they may or may not be saved, and can be given again.
    pub fn save_into(
        &mut self,
        id: u64,
        timeline: &Timeline,
        deliveries: &[Delivery],
    ) -> Result<Coverage, Error> {
        let mut draft = None;
        let saved = self.save_by(&mut draft, (id, timeline), deliveries);
        // A request to a bucket may still arrive after it has failed. Upkeep deletes those drafts.
        if let Some(draft) = draft
            && (saved.is_ok()
                || !self.log.objects.is_remote()
                    && self.id().ok() == Some(id)
                    && self.log.finish_newest().is_ok())
        {
            _ = self.log.objects.delete(&draft.pending.key());
        }
        saved
    }

    fn save_by(
        &mut self,
        draft: &mut Option<Draft>,
        (id, timeline): (u64, &Timeline),
        deliveries: &[Delivery],
    ) -> Result<Coverage, Error> {
        loop {
            let identity = Identity::of(&self.log.objects)?;
            if identity.number() != id {
                let why =
                    "it holds another archive than the cluster's; is its disk mounted?".into();
                return Err(Error::Storage { file: self.log.objects.place.to_string(), why });
            }
            let newest = self.log.finish_newest()?;
            let Entry { number, mut state, .. } = newest.clone();
            let coverage = state.coverage(timeline);
            let reached = Vec::from_iter(deliveries.iter().map(|it| coverage.progress(it.shard)));
            if deliveries.iter().zip(&reached).all(|(it, reached)| Some(it.span.end) <= *reached) {
                return Ok(coverage);
            }
            let since = deliveries.iter().map(|it| it.span.start).min().unwrap_or(0);
            let judged_by = (reached, repeats::rivals(&state, timeline, since));
            // It outlives another archiver's commit of other shards.
            let is_stale =
                |it: &mut Draft| it.judged_by != judged_by || it.pending.base < state.pending_from;
            if let Some(stale) = draft.take_if(is_stale) {
                self.log.objects.delete(&stale.pending.key())?;
            }
            let (follows, before) = (state.next_file, state.furthest());
            let coverage = &mut state.cluster(timeline, follows).coverage;
            let offered = deliveries.iter().map(|it| it.records.len()).sum();
            let mut records = Contents::with_capacity(if draft.is_none() { offered } else { 0 });
            for delivery in deliveries {
                let new = coverage.admit_marked(delivery);
                if draft.is_none() {
                    records.extend(new);
                }
            }
            let gaps = match draft {
                Some(draft) => draft.gaps.clone(),
                None if records.is_empty() || judged_by.1.is_empty() => Vec::new(),
                None => repeats::leave_out(&self.log.objects, (&newest, timeline), &mut records)?,
            };
            gaps.iter().for_each(|gap| coverage.add_gap(gap.clone()));
            if !records.is_empty() {
                let (archive, clusters) = (Some(identity.0), state.clusters.clone());
                let note = Note { archive, follows, before, clusters };
                let (pending, file) = self.write_pending(number, &note, records)?;
                *draft = Some(Draft { pending, file, judged_by, gaps });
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
        note: &Note,
        records: Contents,
    ) -> Result<(Pending, Name), Error> {
        let (objects, stored) = (&self.log.objects, (self.clock)() / SECOND);
        let pending = Pending { base, stored, id: RandomState::new().hash_one(base) };
        let key = pending.key();
        let (earliest, latest, count) = (records.earliest, records.latest, records.len() as u64);
        let bytes = file::write(records, note);
        let bytes = Bytes::from(bytes.map_err(|why| Error::storage(objects.shown(&key), &why))?);
        let file = Name {
            day: day_of(latest),
            first: 0,
            last: 0,
            earliest: earliest / SECOND,
            latest: latest / SECOND,
            stored,
            records: count,
            bytes: bytes.len() as u64,
        };
        match objects.put(&key, bytes) {
            // Upkeep may just have barred and deleted it, which the caller will see in the log.
            Err(error) if !self.log.newest().is_ok_and(|it| base < it.state.pending_from) => {
                Err(error)
            }
            _ => Ok((pending, file)),
        }
    }
}
