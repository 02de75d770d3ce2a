//! A table of fixed records that expire. A look-up waits for two cache lines, its [`Group`] and its
//! record, and each can be asked for in a pass of its own. No record moves until the table is resized.

use std::hint::select_unpredictable;

use seine_model::{SECOND, Time, prefetch, prefetch_whole};

use crate::group::{Group, NO_TAG, SLOTS, bits};

/// Loads, in percent. Outside `SPARSE..=CROWDED` a table is built anew at `FRESH`, so it grows by a
/// quarter. At `SPARSE` a record of 32 bytes costs 76.
const SPARSE: usize = 45;
const FRESH: usize = 70;
/// One that fills up before a sweep has gone round it grows faster, which spares copies and fresh memory.
const HURRIED: usize = 50;
const CROWDED: usize = 88;
/// So is one with this many full groups in a row, as ahead of a sweep that has freed much.
pub const LONGEST_PROBE: usize = 16;

/// A sweep of the whole table takes as much packet time as lets one record in this many expire.
const RECORDS_PER_REAPED: u64 = 6;
const SHORTEST_LAP: Time = SECOND;

/// A table of this many records splits into [`PARTS`], each of which is resized alone, so that neither
/// the pause nor the spare copy is ever that of the whole.
const SPLIT_RECORDS: usize = 1 << 20;
const PARTS: usize = 32;

/// What a table needs to know of its records to move or free them.
pub trait Reaper<R> {
    const LONGEST_LAP: Time;

    fn hash(&self, record: &R) -> u64;
    fn has_expired(&self, record: &R) -> bool;
    /// Lets go of what an expired record holds.
    fn release(&mut self, _: &R) {}
}

/// Where a record is. It holds until the table is resized.
#[derive(Clone, Copy, Default)]
pub struct Place {
    part: u32,
    slot: u32,
}

/// What [`Table::entry`] has come to.
pub enum Entered {
    Found(Place),
    Added(Place),
    /// Nothing was given to add.
    Absent,
    /// It needs [`Table::make_room`].
    NoRoom,
}

/// Where a hash is looked for first.
pub struct Home<R> {
    group: *const Group,
    records: *mut R,
    pub hash: u64,
}

impl<R> Home<R> {
    /// The first record there that may have the hash, and whether there is any. If not, it is no record.
    ///
    /// # Safety
    /// The table must not have been resized since it gave this.
    #[inline(always)]
    pub unsafe fn guess(&self) -> (*mut R, bool) {
        let same = unsafe { &*self.group }.having(tag(self.hash));
        (self.records.wrapping_add((same | 1 << SLOTS).trailing_zeros() as usize), same != 0)
    }

    /// What is worth loading if there is none: the slot that a new record would get, or else the next group.
    ///
    /// # Safety
    /// As above.
    #[inline(always)]
    pub unsafe fn vacancy(&self) -> *const R {
        let group = unsafe { &*self.group };
        let free = select_unpredictable(group.passed == 0, group.having(NO_TAG), 0);
        let record = self.records.wrapping_add((free | 1 << SLOTS).trailing_zeros() as usize);
        select_unpredictable(free != 0, record.cast_const(), self.group.wrapping_add(1).cast())
    }
}

pub struct Table<R> {
    /// None, one or [`PARTS`], chosen by a hash's low bits.
    parts: Vec<Part<R>>,
}

impl<R> Default for Table<R> {
    fn default() -> Self {
        Self { parts: Vec::new() }
    }
}

impl<R: Copy + Default> Table<R> {
    #[inline(always)]
    fn part_of(&self, hash: u64) -> usize {
        hash as usize & self.parts.len().wrapping_sub(1)
    }

    #[inline]
    pub fn prefetch_root(&self) {
        self.parts.first().into_iter().for_each(prefetch_whole);
    }

    /// Starts loading a hash's group.
    #[inline(always)]
    pub fn prefetch_group(&self, hash: u64) {
        if let Some(part) = self.parts.get(self.part_of(hash)) {
            prefetch(part.groups.as_ptr().wrapping_add(part.home(hash)));
        }
    }

    /// Starts loading all groups, if there are no more than these.
    #[inline(always)]
    pub fn prefetch_groups(&self, most: usize) {
        self.small_part(most)
            .iter()
            .flat_map(|part| &part.groups)
            .for_each(|group| prefetch(group));
    }

    /// The same for the slot that each of those groups would fill next.
    #[inline(always)]
    pub fn prefetch_vacancies(&self, most: usize) {
        let Some(Part { groups, records, .. }) = self.small_part(most) else { return };
        for (group, records) in groups.iter().zip(records.as_chunks::<SLOTS>().0) {
            prefetch(records.as_ptr().wrapping_add(group.having(NO_TAG).trailing_zeros() as usize));
        }
    }

    #[inline(always)]
    fn small_part(&self, most_groups: usize) -> Option<&Part<R>> {
        self.parts.first().filter(|part| part.groups.len() * self.parts.len() <= most_groups)
    }

    /// Starts loading what a hash's group leads to. A free slot is of use only if one `may_add` a record.
    #[inline(always)]
    pub fn prefetch_record(&self, hash: u64, may_add: bool) {
        let Some(part) = self.parts.get(self.part_of(hash)) else { return };
        let at = part.home(hash);
        let (group, records) = (&part.groups[at], part.records.as_ptr().cast_mut());
        let home = Home { group, records: records.wrapping_add(at * SLOTS), hash };
        // SAFETY: the table is borrowed.
        let ((record, is_likely), vacancy) = unsafe { (home.guess(), home.vacancy()) };
        let other = select_unpredictable(may_add | (group.passed > 0), vacancy, home.group.cast());
        prefetch(select_unpredictable(is_likely, record.cast_const(), other));
    }

    #[inline]
    pub fn has_parts(&self) -> bool {
        !self.parts.is_empty()
    }

    /// Gives the homes of some hashes, and starts loading them. With any hash, it must have parts.
    #[inline(always)]
    pub fn homes(&mut self, hashes: impl Iterator<Item = u64>, homes: &mut Vec<Home<R>>) {
        let home = |(groups, records, len): (*const Group, *mut R, usize), hash| {
            let at = home_among(len, hash);
            prefetch(groups.wrapping_add(at));
            Home { group: groups.wrapping_add(at), records: records.wrapping_add(at * SLOTS), hash }
        };
        let roots = |part: &mut Part<R>| {
            (part.groups.as_ptr(), part.records.as_mut_ptr(), part.groups.len())
        };
        homes.clear();
        if let [part] = &mut self.parts[..] {
            let roots = roots(part);
            homes.extend(hashes.map(move |hash| home(roots, hash)));
        } else {
            homes.extend(
                hashes.map(|hash| home(roots(&mut self.parts[hash as usize % PARTS]), hash)),
            );
        }
    }

    #[inline(always)]
    pub fn at(&mut self, Place { part, slot }: Place) -> &mut R {
        &mut self.parts[part as usize].records[slot as usize]
    }

    /// The same as a pointer, which later calls of this leave valid.
    #[inline(always)]
    pub fn pointer(&mut self, Place { part, slot }: Place) -> *mut R {
        let records = &mut self.parts[part as usize].records;
        assert!((slot as usize) < records.len());
        records.as_mut_ptr().wrapping_add(slot as usize)
    }

    /// The record that it finds may have expired.
    #[inline(always)]
    pub fn find(&self, hash: u64, is_meant: impl Fn(&R) -> bool) -> Option<Place> {
        let index = self.part_of(hash);
        let slot = self.parts.get(index)?.find(hash, is_meant)?;
        Some(Place { part: index as u32, slot: slot as u32 })
    }

    /// Finds a record, which may have expired, or else adds the `new` one. It gives up at so many full groups.
    #[inline(always)]
    pub fn entry(
        &mut self,
        (hash, patience): (u64, usize),
        is_meant: impl Fn(&R) -> bool,
        new: impl FnOnce() -> Option<R>,
    ) -> Entered {
        let index = self.part_of(hash);
        let Some(part) = self.parts.get_mut(index) else {
            return new().map_or(Entered::Absent, |_| Entered::NoRoom);
        };
        let place = |slot: usize| Place { part: index as u32, slot: slot as u32 };
        if let Some(slot) = part.find(hash, is_meant) {
            return Entered::Found(place(slot));
        }
        let Some(new) = new() else { return Entered::Absent };
        let slot = part.has_room(1).then(|| part.add(hash, new, patience)).flatten();
        slot.map_or(Entered::NoRoom, |slot| Entered::Added(place(slot)))
    }

    /// Adds a record whose key it lacks, unless that needs [`Self::make_room`].
    #[inline(always)]
    fn add_within(&mut self, patience: usize, hash: u64, record: R) -> Option<Place> {
        let index = self.part_of(hash);
        let part = self.parts.get_mut(index).filter(|part| part.has_room(1))?;
        let slot = part.add(hash, record, patience)?;
        Some(Place { part: index as u32, slot: slot as u32 })
    }

    #[inline(always)]
    pub fn add(&mut self, hash: u64, record: R, reaper: &mut impl Reaper<R>) -> Place {
        let mut patience = LONGEST_PROBE;
        loop {
            match self.add_within(patience, hash, record) {
                Some(place) => return place,
                None => self.make_room(hash, 1, reaper),
            }
            // Hashes that lie close together do so at every size.
            patience = usize::MAX;
        }
    }

    pub fn remove(&mut self, Place { part, slot }: Place, hash: u64) {
        self.parts[part as usize].remove(slot as usize, hash);
    }

    /// Makes room for this hash, as one of so many to come.
    #[cold]
    pub fn make_room(&mut self, hash: u64, more: usize, reaper: &mut impl Reaper<R>) {
        let index = self.part_of(hash);
        match self.parts.len() {
            PARTS => self.parts[index].rebuild(more.div_ceil(PARTS / 2), reaper),
            1 if self.len() + more < SPLIT_RECORDS => self.parts[0].rebuild(more, reaper),
            _ => self.reserve(more, reaper),
        }
    }

    /// Makes room for so many records with any hashes.
    pub fn reserve<P: Reaper<R>>(&mut self, more: usize, reaper: &mut P) {
        let total = self.len() + more;
        let parts = if total >= SPLIT_RECORDS { PARTS } else { total.min(1) };
        if parts > self.parts.len() {
            let new =
                (0..parts).map(|_| Part::new(groups_for(total / parts, FRESH), P::LONGEST_LAP / 2));
            for old in std::mem::replace(&mut self.parts, new.collect()) {
                old.records().for_each(|record| _ = self.add(reaper.hash(record), *record, reaper));
            }
        }
        let each = more / self.parts.len().max(1);
        let crowded = self.parts.iter_mut().filter(|part| !part.has_room(each));
        crowded.for_each(|part| part.rebuild(each, reaper));
    }

    /// Empties it, and leaves room for about so many records.
    pub fn clear_for(&mut self, records: usize, reaper: &mut impl Reaper<R>) {
        let room: usize = self.parts.iter().map(|part| part.records.len()).sum();
        if room > 4 * records.next_multiple_of(SLOTS) {
            self.parts = Vec::new();
        }
        for part in &mut self.parts {
            part.groups.fill(Group::default());
            part.len = 0;
        }
        self.reserve(records, reaper);
    }

    /// Does the sweeping that `elapsed` packet time calls for.
    pub fn sweep(&mut self, elapsed: Time, reaper: &mut impl Reaper<R>) {
        self.parts.iter_mut().for_each(|part| part.sweep(elapsed, reaper));
        if self.len() == 0 {
            *self = Self::default();
        }
    }

    /// In an order that depends on the secret.
    #[inline(always)]
    pub fn records(&self) -> impl Iterator<Item = &R> {
        self.parts.iter().flat_map(Part::records)
    }

    pub fn change_each(&mut self, mut change: impl FnMut(&mut R)) {
        for Part { groups, records, .. } in &mut self.parts {
            for (group, records) in groups.iter().zip(records.as_chunks_mut::<SLOTS>().0) {
                bits(group.used()).for_each(|lane| change(&mut records[lane]));
            }
        }
    }

    /// With those that have expired, and are not swept yet.
    pub fn len(&self) -> usize {
        self.parts.iter().map(|part| part.len).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let group_bytes = size_of::<Group>() + SLOTS * size_of::<R>();
        self.parts.iter().map(|part| size_of_val(part) + part.groups.len() * group_bytes).sum()
    }
}

#[inline(always)]
fn tag(hash: u64) -> u16 {
    ((hash >> 8) as u16).max(NO_TAG + 1)
}

/// Homes keep their order at every size, so resizing reads and writes memory in sequence.
#[inline(always)]
fn home_among(groups: usize, hash: u64) -> usize {
    (((hash >> 32) * groups as u64) >> 32) as usize
}

fn groups_for(records: usize, load: usize) -> usize {
    (records * 100).div_ceil(load * SLOTS).max(1)
}

/// The slots in use whose records pass a test, found without a branch for each.
#[inline(always)]
fn passing<R>(group: &Group, records: &[R; SLOTS], test: impl Fn(&R) -> bool) -> u32 {
    group.used() & records.iter().rfold(0, |bits, record| bits << 1 | u32::from(test(record)))
}

struct Part<R> {
    groups: Vec<Group>,
    /// [`SLOTS`] for each group.
    records: Vec<R>,
    len: usize,
    /// The next group to sweep, and how many records this lap has freed.
    hand: usize,
    reaped: usize,
    lap: Time,
    /// Whether a lap has ended since it was built.
    is_swept: bool,
}

impl<R: Copy + Default> Part<R> {
    fn new(groups: usize, lap: Time) -> Self {
        let (records, groups) =
            (vec![R::default(); groups * SLOTS], vec![Group::default(); groups]);
        Self { groups, records, len: 0, hand: 0, reaped: 0, lap, is_swept: false }
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        home_among(self.groups.len(), hash)
    }

    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.groups.len() { 0 } else { at + 1 }
    }

    #[inline(always)]
    fn has_room(&self, more: usize) -> bool {
        (self.len + more) * 100 <= self.records.len() * CROWDED
    }

    #[inline(always)]
    fn find(&self, hash: u64, is_meant: impl Fn(&R) -> bool) -> Option<usize> {
        let home = self.home(hash);
        let mut at = home;
        loop {
            let group = self.group(at);
            for slot in bits(group.having(tag(hash))).map(|lane| at * SLOTS + lane) {
                // SAFETY: each group has its slots. Unlike an index, this leaves pointers to the others valid.
                if is_meant(unsafe { &*self.records.as_ptr().add(slot) }) {
                    return Some(slot);
                }
            }
            if group.passed == 0 {
                return None;
            }
            at = Some(self.after(at)).filter(|&next| next != home)?;
        }
    }

    /// Takes a home, or a place after one.
    #[inline(always)]
    fn group(&self, at: usize) -> &Group {
        debug_assert!(at < self.groups.len());
        // SAFETY: a part has a group or more, and both kinds of place lie among them.
        unsafe { self.groups.get_unchecked(at) }
    }

    /// Gives up at so many full groups.
    #[inline(always)]
    fn add(&mut self, hash: u64, record: R, patience: usize) -> Option<usize> {
        let home = self.home(hash);
        let (mut at, mut passed) = (home, 0);
        let lane = loop {
            if let Some(lane) = bits(self.group(at).having(NO_TAG)).next() {
                break lane;
            }
            (at, passed) = (self.after(at), passed + 1);
            (passed < patience).then_some(())?;
        };
        self.count_passes(home, at, 1);
        self.groups[at].tags[lane] = tag(hash);
        // SAFETY: each group has its slots. Unlike an index, this leaves pointers to the others valid.
        unsafe { self.records.as_mut_ptr().add(at * SLOTS + lane).write(record) };
        self.len += 1;
        Some(at * SLOTS + lane)
    }

    #[inline(always)]
    fn remove(&mut self, slot: usize, hash: u64) {
        self.count_passes(self.home(hash), slot / SLOTS, -1);
        self.groups[slot / SLOTS].tags[slot % SLOTS] = NO_TAG;
        self.len -= 1;
    }

    #[inline(always)]
    fn count_passes(&mut self, mut from: usize, to: usize, change: i16) {
        while from != to {
            self.groups[from].passed = self.groups[from].passed.wrapping_add_signed(change);
            from = self.after(from);
        }
    }

    fn records(&self) -> impl Iterator<Item = &R> {
        let groups = self.groups.iter().zip(self.records.as_chunks::<SLOTS>().0);
        groups.flat_map(|(group, records)| bits(group.used()).map(|lane| &records[lane]))
    }

    fn sweep<P: Reaper<R>>(&mut self, elapsed: Time, reaper: &mut P) {
        if elapsed >= self.lap {
            self.hand = 0;
        }
        let share = (self.groups.len() as u64).saturating_mul(elapsed).div_ceil(self.lap);
        let end = self.hand.saturating_add(share as usize).min(self.groups.len());
        self.reaped += self.reap(self.hand..end, reaper);
        self.hand = end;
        if end == self.groups.len() {
            let reaped = RECORDS_PER_REAPED * self.reaped as u64 + 1;
            let lap = self.lap.saturating_mul(self.len as u64) / reaped;
            (self.lap, self.hand, self.reaped) = (lap.clamp(SHORTEST_LAP, P::LONGEST_LAP), 0, 0);
            self.is_swept = true;
        }
        if self.len * 100 < self.records.len() * SPARSE
            && groups_for(self.len, FRESH) < self.groups.len()
        {
            self.rebuild(0, reaper);
        }
    }

    /// Frees the records of some groups that are due, and counts them.
    fn reap(&mut self, groups: std::ops::Range<usize>, reaper: &mut impl Reaper<R>) -> usize {
        let before = self.len;
        for at in groups {
            let records = &self.records.as_chunks().0[at];
            for lane in
                bits(passing(&self.groups[at], records, |record| reaper.has_expired(record)))
            {
                let record = &self.records[at * SLOTS + lane];
                reaper.release(record);
                self.remove(at * SLOTS + lane, reaper.hash(record));
            }
        }
        before - self.len
    }

    /// Takes the size that suits its live records and so many more.
    #[cold]
    fn rebuild(&mut self, more: usize, reaper: &mut impl Reaper<R>) {
        self.reap(0..self.groups.len(), reaper);
        let is_hurried = !self.is_swept && (self.len + more) * 100 > self.records.len() * FRESH;
        let groups = groups_for(self.len + more, if is_hurried { HURRIED } else { FRESH });
        let old = std::mem::replace(self, Self::new(groups, self.lap));
        // Groups fill from their first slot, so a count says where each goes on. To read its tags would wait for the last write.
        let mut filled = vec![0_u8; groups];
        for (group, records) in old.groups.iter().zip(old.records.as_chunks::<SLOTS>().0) {
            for record in bits(group.used()).map(|lane| &records[lane]) {
                let hash = reaper.hash(record);
                let mut at = self.home(hash);
                while usize::from(filled[at]) == SLOTS {
                    self.groups[at].passed = self.groups[at].passed.wrapping_add(1);
                    at = self.after(at);
                }
                let lane = usize::from(filled[at]);
                (self.groups[at].tags[lane], self.records[at * SLOTS + lane]) =
                    (tag(hash), *record);
                filled[at] += 1;
            }
        }
        self.len = old.len;
    }
}

#[test]
fn records_with_one_hash_all_find_room() {
    struct OneHash;
    impl Reaper<usize> for OneHash {
        const LONGEST_LAP: Time = SECOND;

        fn hash(&self, _: &usize) -> u64 {
            0
        }

        fn has_expired(&self, _: &usize) -> bool {
            false
        }
    }

    let (mut table, mut records) = (Table::default(), 0..2 * LONGEST_PROBE * SLOTS);
    records.clone().for_each(|record| _ = table.add(0, record, &mut OneHash));
    assert!(records.all(|record| table.find(0, |it| *it == record).is_some()));
}
