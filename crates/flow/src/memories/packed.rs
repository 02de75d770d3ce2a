//! The entries that the history has handed over to [`Rows`]. A row's time is its entry's deadline, in
//! milliseconds from 1970.

use std::ops::Range;

use seine_model::{SECOND, Time};
use seine_rows::{Key, Onset, PUTS_AHEAD, Packing, Rows, SAMPLED};

use super::{CHANGED, Entry, EntryReaper, MS, Memories, Name};

/// All rows are swept in this time.
const LAP: Time = 8 * SECOND;
/// An entry with less to live is soon gone, and one with more is of a service that is in use.
const PACKED_LIVES: Range<u64> = LAP / MS..120 * SECOND / MS;
/// Only a flood makes such misses this share of all entries, in percent. To pack any less would slow every look-up for little gain.
const FLOOD_PERCENT: usize = 66;
const NAME_BYTES: usize = 11;

pub struct Packed {
    pub rows: Rows,
    packing: Packing,
    onset: Onset,
    /// No row with an earlier deadline has changed since the last layer.
    changed_from: u64,
}

/// A name, with an IPv4 client first, and then a state.
#[derive(Clone, Copy)]
struct Spelled([u8; NAME_BYTES + 1]);

impl Spelled {
    #[inline]
    fn of(Name(first, second): Name, state: u8) -> Self {
        let all = u128::from(first) << 64 | u128::from(second << 8 | u64::from(state)) << 32;
        Self(*all.to_be_bytes().first_chunk().expect("it is shorter"))
    }

    #[inline]
    fn key(&self) -> Key<'_> {
        Key { table: 0, stem: [self.0[0], self.0[1], self.0[2]], bytes: &self.0[..NAME_BYTES] }
    }

    #[inline]
    fn row(&self, deadline: u64) -> seine_rows::Entry<'_> {
        let (key, item) = (self.key(), &self.0[NAME_BYTES..]);
        seine_rows::Entry { key, item, time: deadline, lifetime: 0 }
    }
}

fn entry_of(row: seine_rows::Entry, epoch: u64) -> Entry {
    let name = row.key.bytes.iter().fold(0, |name, &byte| name << 8 | u128::from(byte));
    let mut entry = Entry { name: (name >> super::NAME_BITS) as u64, rest: name as u64 };
    entry.write(row.item[0], row.time.saturating_sub(epoch));
    entry
}

impl Packed {
    pub fn new(secret: u64) -> Self {
        Self {
            rows: Rows::new(secret),
            packing: Packing::default(),
            onset: Onset::default(),
            changed_from: u64::MAX,
        }
    }

    /// Appends the entries with this deadline or a later one.
    pub fn save(&self, epoch: u64, from: u64, out: &mut Vec<u8>) {
        self.rows.for_each(|row| {
            if row.time >= from.saturating_add(epoch) {
                entry_of(row, epoch).save(out);
            }
        });
    }

    pub fn save_layer(&mut self, (epoch, now): (u64, u64), anew: bool, out: &mut Vec<u8>) {
        let changed_from = std::mem::replace(&mut self.changed_from, u64::MAX);
        let from = if anew { 0 } else { changed_from.saturating_sub(epoch) };
        self.save(epoch, from.max(now + 1), out);
    }
}

impl Memories {
    #[inline(always)]
    pub fn prefetch_packed(&self, name: Name) {
        if !self.packed.rows.is_empty() {
            self.packed.rows.prefetch_tags(Spelled::of(name, 0).key().stem);
        }
    }

    /// Gives a name its entry back, if it was packed. `now` is from [`Self::clock`], here and below.
    #[inline(never)]
    pub(super) fn unpack(&mut self, name: Name, now: u64) {
        let (hash, reaper) = (self.hash(name), &mut EntryReaper { seed: &self.seed, now });
        self.packed.rows.take(Spelled::of(name, 0).key(), |row| {
            self.table.add(hash, entry_of(row, self.epoch), reaper);
        });
    }

    pub(super) fn pack(&mut self, now: u64, elapsed: Time) {
        let (Packed { rows, packing, onset, changed_from }, epoch) = (&mut self.packed, self.epoch);
        rows.sweep(epoch.saturating_add(now), elapsed as f64 / LAP as f64);
        if !packing.is_due(self.table.len(), Packing::LEAST_KEYS, onset) {
            return;
        }
        let spelled = |entry: &Entry| {
            let is_cold = crate::history::is_miss(entry.state())
                && PACKED_LIVES.contains(&entry.deadline().saturating_sub(now));
            let deadline = epoch.saturating_add(entry.deadline());
            is_cold.then(|| (Spelled::of(entry.name(), entry.state()), deadline))
        };
        // They lie in the order of their hashes, so the first are as good as any.
        let sample = Vec::from_iter(self.table.records().take(SAMPLED).filter_map(spelled));
        let sample = Vec::from_iter(sample.iter().map(|(it, deadline)| it.row(*deadline)));
        let is_flood = 100 * sample.len() >= FLOOD_PERCENT * SAMPLED.min(self.table.len());
        if is_flood && rows.learn(0, &sample, SAMPLED) {
            // A stem takes only its first entries. In the table's order, those that are left would
            // all have high hashes, and crowd its end.
            let mut all = Vec::from_iter(std::mem::take(&mut self.table).records().copied());
            all.sort_unstable_by_key(|entry| (entry.deadline(), entry.name, entry.rest));
            let stems =
                |ahead| all.iter().skip(ahead).map(|it| Spelled::of(it.name(), 0).key().stem);
            let (mut far, mut near) = (stems(2 * PUTS_AHEAD), stems(PUTS_AHEAD));
            let kept = Vec::from_iter(all.iter().filter(|entry| {
                rows.prefetch(far.next(), near.next());
                let Some((it, deadline)) = spelled(entry) else { return entry.deadline() > now };
                let is_taken = rows.put([it.row(deadline)].into_iter());
                if is_taken && entry.rest & CHANGED != 0 {
                    *changed_from = deadline.min(*changed_from);
                }
                !is_taken
            }));
            self.reserve(kept.len());
            for &entry in kept {
                let hash = self.hash(entry.name());
                self.table.add(hash, entry, &mut EntryReaper { seed: &self.seed, now });
            }
        }
        self.packed.packing.kept = self.table.len();
    }
}

/// Few names come back, so most are packed.
#[test]
fn packed_entries_are_found_saved_and_layered_like_the_others() {
    let (rng, seed) = (&mut fastrand::Rng::with_seed(1), crate::key::Seed::new(1));
    let (mut memories, mut layers, mut found) = (Memories::new(seed), Vec::new(), 0);
    let mut model = std::collections::HashMap::new();
    // The epoch moves on halfway.
    let start = super::EPOCH_MS * MS - 100 * SECOND;
    for now in (0..200_000).map(|step| start + step * MS) {
        let (first, state) =
            ((rng.u64(..200_000) * 21_401) << 32 | 7, [3, 3, 3, 4][rng.usize(..4)]);
        let life = 60 * SECOND;
        let known = memories.find_or_add(Name(first, 443), now, Some(state), life);
        let known = known.map(|mut it| ((it.state(), now + it.left()), it.set(state, life)).0);
        assert_eq!(known, model.insert(first, (state, now + life)).filter(|it| it.1 > now));
        found += usize::from(known.is_some());
        if now % SECOND == 0 {
            memories.sweep(now, SECOND);
        }
        if rng.u32(..10_000) == 0 {
            let anew = !memories.has_layers;
            layers.truncate(if anew { 0 } else { layers.len() });
            memories.save_layer(now, anew, &mut layers);
            let mut whole = Vec::new();
            memories.save(now, &mut whole);
            if let Some(saved) = [&layers, &whole].get(rng.usize(..5)) {
                memories = Memories { epoch: memories.epoch, ..Memories::new(seed) };
                memories.load(now, &[saved.as_chunks().0]);
            }
        }
    }
    assert!(found > 30_000 && memories.table.len() < 10_000, "{found} {}", memories.table.len());
}

#[test]
fn the_entries_that_full_stems_leave_behind_have_hashes_of_any_size() {
    let mut memories = Memories::new(crate::key::Seed::new(1));
    for nth in 0..6_400 {
        memories.find_or_add(Name((nth % 64) << 40 | nth, 443), 0, Some(3), 60 * SECOND);
    }
    memories.sweep(SECOND, SECOND);
    let is_low = |entry: &&Entry| memories.hash(entry.name()) < u64::MAX / 4;
    let (low, all) = (memories.table.records().filter(is_low).count(), memories.table.len());
    assert!((3_000..4_000).contains(&all) && low > all / 5, "{low} of {all}");
}
