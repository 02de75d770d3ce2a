//! Deletes what is too old or too much, merges small files, and clears up after crashes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seine_history::Packer;
use seine_model::{SECOND, Time};

use crate::file::{Contents, Reader, Rows};
use crate::identity::Identity;
use crate::log::{Change, Entry, LOG, State};
use crate::names::{FLOWS, Name, PENDING, Pending, RETIRED};
use crate::note::Note;
use crate::{Archive, Error};

/// A larger file is worth a search's visit as it is.
pub(crate) const SMALL_BYTES: u64 = 8 << 20;
pub(crate) const MERGED_RECORDS: u64 = 1 << 20;
/// A merge then takes about a quarter of the memory.
const MEMORY_PER_MERGED_RECORD: u64 = 2048;
const MERGED_SECONDS: u64 = 3600;
/// A merged file is deleted whole, so it takes at most this share of the retention and of the size.
const MERGED_SHARE: u64 = 32;
const RELISTED_SECONDS: u64 = 3600;
/// How long the files of a search or a commit that is under way are left alone.
pub(crate) const GRACE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// From when a record was stored.
    pub keep: Time,
    pub bytes: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    pub files: u64,
    pub records: u64,
    pub bytes: u64,
    /// The records that its gaps count.
    pub given_up: u64,
}

/// What this process knows of the files, so that it need not list them all again and again.
#[derive(Default)]
pub(crate) struct Shelf {
    /// The id of the archive that they are in.
    archive: Option<String>,
    files: Vec<Name>,
    /// The count of merges and the hour for which `files` holds.
    listing: (u64, u64),
    /// The numbers of those that a merge could not read.
    unreadable: BTreeSet<u64>,
    /// When each retired file was first seen.
    retired_at: BTreeMap<u64, u64>,
}

impl Archive {
    /// Call it every few seconds, also while commits fail. It makes at most one merge.
    pub fn tidy(&mut self, retention: Retention) -> Result<Holdings, Error> {
        let now = (self.clock)() / SECOND;
        let archive = Some(Identity::of(&self.log.objects)?.0);
        if self.shelf.archive != archive {
            self.shelf = Shelf { archive, ..Shelf::default() };
        }
        let newest = self.look()?;
        let newest = self.expire(newest, retention, now)?;
        // A merge that fails on a full disk must not keep the rest from making room.
        let merged = self.merge(newest.clone(), retention, now);
        let newest = merged.as_ref().map_or(newest, Entry::clone);
        self.clear_retired(&newest, retention, now)?;
        // No file comes into an earlier day's folder any more.
        if let Some(day) = newest.state.days.keys().next() {
            [FLOWS, RETIRED].iter().for_each(|it| self.log.objects.remove_empty_folders(it, day));
        }
        let given_up = newest.state.clusters.iter().map(|it| it.coverage.given_up()).sum();
        self.clear_pending(newest, retention, now)?;
        merged?;
        let sum = |each: fn(&Name) -> u64| self.shelf.files.iter().map(each).sum();
        Ok(Holdings {
            files: sum(|_| 1),
            records: sum(|it| it.records),
            bytes: sum(|it| it.bytes),
            given_up,
        })
    }

    /// Brings the shelf up to the newest entry.
    fn look(&mut self) -> Result<Entry, Error> {
        let (newest, shelf) = (self.log.finish_newest()?, &mut self.shelf);
        let listing = (newest.state.merges, (self.clock)() / SECOND / RELISTED_SECONDS);
        if std::mem::replace(&mut shelf.listing, listing) != listing {
            shelf.files.clear();
        }
        let after = shelf.files.last().map(Name::key).unwrap_or_default();
        let found = Name::list(&self.log.objects, FLOWS, &after)?;
        shelf.files.extend(found.into_iter().filter(|file| file.last < newest.state.next_file));
        // A bucket may finish a second copy of a file long after the first, when it has been merged.
        shelf.files.sort_by_key(|file| (file.first, Reverse(file.last)));
        let mut gone = Vec::new();
        shelf
            .files
            .dedup_by(|it, kept| it.is_part_of(kept).then(|| gone.push(it.clone())).is_some());
        gone.extend(shelf.files.extract_if(.., |file| file.last < newest.state.first_file));
        let deleted = gone.iter().try_for_each(|file| self.log.objects.delete(&file.key()));
        deleted.inspect_err(|_| shelf.files.clear())?;
        Ok(newest)
    }

    fn expire(&mut self, newest: Entry, retention: Retention, now: u64) -> Result<Entry, Error> {
        let files = &self.shelf.files;
        let is_old = |file: &Name| file.stored.saturating_add(retention.keep / SECOND) < now;
        // One that a wrong clock has dated ahead goes with the next, and does not hold the others back.
        let dated = files.iter().zip(1..).filter(|(file, _)| file.stored <= now + GRACE.as_secs());
        let old = dated.take_while(|(file, _)| is_old(file)).last().map_or(0, |(_, count)| count);
        let mut bytes: u64 = files.iter().map(|file| file.bytes).sum();
        let too_many = files.iter().take_while(|file| {
            let is_too_much = retention.bytes.is_some_and(|most| bytes > most);
            bytes -= file.bytes;
            is_too_much
        });
        let expired = &files[..too_many.count().max(old)];
        let Some(last) = expired.last() else { return Ok(newest) };
        let Entry { number, mut state, .. } = newest;
        state.first_file = last.last + 1;
        state.days.retain(|day, _| *day >= last.day);
        for cluster in &mut state.clusters {
            // What it has read again after a restore is in earlier files than its own.
            let (first_file, furthest) = (cluster.first_file, cluster.coverage.furthest());
            let its =
                expired.iter().filter(|it| it.last >= first_file || it.span().start < furthest);
            cluster.coverage.forget_before(its.map(|file| file.span().end).max().unwrap_or(0));
        }
        match self.log.offer(number, state.clone(), None) {
            // Until the entry is in, a search names these as missing.
            Err(Error::Full(_)) => {
                expired.iter().try_for_each(|file| self.log.objects.delete(&file.key()))?;
                self.log.offer(number, state, None)?;
            }
            offered => offered?,
        }
        self.look()
    }

    fn merge(&mut self, newest: Entry, retention: Retention, now: u64) -> Result<Entry, Error> {
        let most_records = MERGED_RECORDS.min(self.memory_bytes / MEMORY_PER_MERGED_RECORD);
        let parts = self.shelf.mergeable(retention, most_records, now).to_vec();
        let [first, .., last] = &parts[..] else { return Ok(newest) };
        let (mut packer, mut notes) = (Packer::default(), Vec::new());
        for part in &parts {
            let read =
                Reader::open(&self.log.objects, vec![part.key()], part.bytes).and_then(|it| {
                    notes.push(Note::read(&it, part)?);
                    it.groups().try_for_each(|mut group| {
                        group.records(&Rows::All, |record| packer.push(&record))
                    })
                });
            if let Err(error @ (Error::Damaged { .. } | Error::Missing(_))) = read {
                tracing::warn!("{error}");
                self.shelf.unreadable.insert(part.first);
                return Ok(newest);
            }
            read?;
        }
        let packed = packer.finish();
        let mut records = Contents::with_capacity(packed.len());
        records.extend(packed.marked());
        let (follows, before, mut known) = (notes[0].follows, notes[0].before, State::default());
        notes.into_iter().for_each(|note| known.learn(note.clusters));
        let note =
            Note { archive: self.shelf.archive.clone(), follows, before, clusters: known.clusters };
        let (pending, file) = self.write_pending(newest.number, &note, records)?;
        let file = Name {
            day: first.day.clone(),
            first: first.first,
            last: last.last,
            latest: parts.iter().fold(0, |latest, part| part.latest.max(latest)),
            stored: parts.iter().fold(0, |stored, part| part.stored.max(stored)),
            ..file
        };
        // Commits may have come meanwhile, which change none of the parts.
        let Entry { number, mut state, .. } = self.log.finish_newest()?;
        if state.merges == newest.state.merges
            && state.first_file <= file.first
            && state.pending_from <= pending.base
        {
            state.merges += 1;
            self.log.offer(
                number,
                state,
                Some(Change { parts, pending: pending.clone(), file }),
            )?;
        }
        let newest = self.look()?;
        self.log.objects.delete(&pending.key())?;
        Ok(newest)
    }

    fn clear_retired(
        &mut self,
        newest: &Entry,
        retention: Retention,
        now: u64,
    ) -> Result<(), Error> {
        let Shelf { files, retired_at, .. } = &mut self.shelf;
        let known = std::mem::take(retired_at);
        let held = files.iter().map(|file| file.bytes).sum();
        let mut room = retention.bytes.map_or(u64::MAX, |most| most.saturating_sub(held));
        for part in Name::list(&self.log.objects, RETIRED, "")?.into_iter().rev() {
            let since = known.get(&part.first).copied().unwrap_or(now);
            let merged = files.get(files.partition_point(|file| file.last < part.first));
            let is_due = since + GRACE.as_secs() < now || part.bytes > room;
            if part.last < newest.state.first_file
                || is_due && merged.is_some_and(|merged| part.is_part_of(merged))
            {
                self.log.objects.delete(&part.retired_key())?;
            } else {
                retired_at.insert(part.first, since);
                room = room.saturating_sub(part.bytes);
            }
        }
        Ok(())
    }

    /// Its writer may only stand still, so an entry must first bar a draft from being committed.
    fn clear_pending(
        &mut self,
        newest: Entry,
        retention: Retention,
        now: u64,
    ) -> Result<(), Error> {
        let grace = GRACE.min(Duration::from_nanos(retention.keep));
        [PENDING, LOG].iter().for_each(|folder| self.log.objects.remove_unfinished(folder, grace));
        let Entry { number, mut state, .. } = newest;
        let (barred, open): (Vec<_>, Vec<_>) = Pending::list(&self.log.objects)?
            .into_iter()
            .partition(|it| it.base < state.pending_from);
        barred.iter().try_for_each(|draft| self.log.objects.delete(&draft.key()))?;
        let left = open.iter().filter(|draft| draft.stored + grace.as_secs() < now);
        if let Some(base) = left.map(|draft| draft.base).max() {
            state.pending_from = base.min(number) + 1;
            self.log.offer(number, state, None)?;
        }
        Ok(())
    }
}

impl Shelf {
    /// The first run of small files to which no other can be added. So each record is merged once.
    fn mergeable(&self, retention: Retention, most_records: u64, now: u64) -> &[Name] {
        let seconds = MERGED_SECONDS.min(retention.keep / SECOND / MERGED_SHARE);
        let most_bytes = retention.bytes.map_or(u64::MAX, |bytes| bytes / MERGED_SHARE);
        let mut rest = &self.files[..];
        while let Some(first) = rest.first() {
            let (mut records, mut bytes) = (0, 0);
            let fits = |(file, number): &(&Name, u64)| {
                (records, bytes) = (records + file.records, bytes + file.bytes);
                (file.first, file.last) == (*number, *number)
                    && file.bytes < SMALL_BYTES
                    && file.day == first.day
                    && file.stored <= first.stored + seconds
                    && records <= most_records
                    && bytes <= most_bytes
                    && !self.unreadable.contains(number)
            };
            let count = rest.iter().zip(first.first..).take_while(fits).count();
            // By then no copy of a part is under way any more.
            let has_rested = |last: &Name| last.stored + GRACE.as_secs().min(seconds) < now;
            let is_closed = count < rest.len() || first.stored + seconds < now;
            if count > 1 && is_closed && has_rested(&rest[count - 1]) {
                return &rest[..count];
            }
            rest = &rest[count.max(1)..];
        }
        &[]
    }
}
