//! The flows with one size of key, and how a burst's tuples find them.

use std::hint::select_unpredictable;

use seine_model::{SECOND, Time, prefetch};

use crate::flow::Flow;
use crate::key::{Key, Seed};
use crate::table::{Entered, Home, LONGEST_PROBE, Place, Reaper, Table};
use crate::tcp::Connections;

/// It starts with its flow, so the address of one is that of the other.
#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
pub struct Record<K> {
    pub flow: Flow,
    pub key: K,
}

pub type Family<K> = Table<Record<K>>;

/// Frees the flows that were forgotten before `now`, and their connections.
pub struct FlowReaper<'a> {
    pub seed: &'a Seed,
    pub now: Time,
    pub connections: &'a mut Connections,
}

impl<K: Key> Reaper<Record<K>> for FlowReaper<'_> {
    const LONGEST_LAP: Time = 16 * SECOND;

    #[inline(always)]
    fn hash(&self, record: &Record<K>) -> u64 {
        record.key.hash(self.seed)
    }

    #[inline(always)]
    fn has_expired(&self, record: &Record<K>) -> bool {
        record.flow.deadline < self.now
    }

    #[inline(always)]
    fn release(&mut self, record: &Record<K>) {
        self.connections.release(&record.flow);
    }
}

/// The look-ups of one burst in one family. Each step is a pass over all of them, so that their
/// waits for memory overlap. The family must not change between the first step and the last.
pub struct Searches<K> {
    homes: Vec<Home<Record<K>>>,
    /// The tuples whose tags are at home from the start, and the others, mostly new, from the end.
    sorted: Vec<u32>,
    likely: usize,
    /// The flows that it has added, each with its hash.
    blank: Vec<(Place, u64)>,
}

impl<K> Default for Searches<K> {
    fn default() -> Self {
        Self { homes: Vec::new(), sorted: Vec::new(), likely: 0, blank: Vec::new() }
    }
}

impl<K: Key> Searches<K> {
    #[inline(never)]
    pub fn begin(&mut self, family: &mut Family<K>, reaper: &mut FlowReaper, tuples: &[(K, u32)]) {
        if !family.has_parts() {
            family.reserve(tuples.len(), reaper);
        }
        let seed = *reaper.seed;
        family.homes(tuples.iter().map(|(key, _)| key.hash(&seed)), &mut self.homes);
    }

    /// Gives each series the address that its flow most likely has.
    #[inline(never)]
    pub fn guess(&mut self, tuples: &[(K, u32)], flows: &mut [*mut Flow]) {
        self.sorted.resize(tuples.len(), 0);
        let (sorted, homes, mut likely) = (&mut self.sorted[..], &self.homes[..tuples.len()], 0);
        for (index, (home, (_, series))) in homes.iter().zip(tuples).enumerate() {
            // SAFETY: the family is as it was in the first step.
            let (record, is_likely) = unsafe { home.guess() };
            prefetch(select_unpredictable(is_likely, record.cast_const().cast(), home));
            flows[*series as usize] = record.cast();
            // SAFETY: no more are likely than have been guessed.
            unsafe {
                *sorted.get_unchecked_mut(likely) = index as u32;
                *sorted.get_unchecked_mut(tuples.len() - 1 + likely - index) = index as u32;
            }
            likely += usize::from(is_likely);
        }
        // SAFETY: as above.
        sorted[likely..].iter().for_each(|&it| prefetch(unsafe { homes[it as usize].vacancy() }));
        self.likely = likely;
    }

    /// Puts the guesses right. A series that has no flow gets a blank one.
    #[inline(never)]
    pub fn finish(
        &mut self,
        family: &mut Family<K>,
        reaper: &mut FlowReaper,
        tuples: &[(K, u32)],
        flows: &mut [*mut Flow],
    ) {
        let mut patience = LONGEST_PROBE;
        while let Err(hash) = self.settle(family, patience, tuples, flows) {
            // Hashes that lie close together do so at every size, and can share their tags too.
            let known = if patience == LONGEST_PROBE { self.likely } else { 0 };
            family.make_room(hash, tuples.len() - known, reaper);
            patience = usize::MAX;
            self.begin(family, reaper, tuples);
            self.guess(tuples, flows);
        }
    }

    /// Stops at a hash for which there is no room.
    #[inline(always)]
    fn settle(
        &mut self,
        family: &mut Family<K>,
        patience: usize,
        tuples: &[(K, u32)],
        flows: &mut [*mut Flow],
    ) -> Result<(), u64> {
        self.blank.clear();
        let Self { homes, sorted, likely, blank } = self;
        // Those that were guessed wrong join the others.
        let mut right = *likely;
        for at in (0..*likely).rev() {
            let (key, series) = tuples[sorted[at] as usize];
            // SAFETY: the family is as it was in the first step.
            if unsafe { (*flows[series as usize].cast::<Record<K>>()).key } != key {
                right -= 1;
                sorted.swap(at, right);
            }
        }
        for &index in &sorted[right..] {
            let ((key, series), hash) = (tuples[index as usize], homes[index as usize].hash);
            let new = || Some(Record { flow: Flow::default(), key });
            let place = match family.entry((hash, patience), |held| held.key == key, new) {
                Entered::Found(place) => place,
                Entered::Added(place) => {
                    blank.push((place, hash));
                    place
                }
                Entered::Absent | Entered::NoRoom => return Err(hash),
            };
            flows[series as usize] = family.pointer(place).cast();
        }
        Ok(())
    }

    /// Takes back the blank flows that nothing has started.
    pub fn end(&mut self, family: &mut Family<K>) {
        for (place, hash) in self.blank.drain(..) {
            if family.at(place).flow.state == 0 {
                family.remove(place, hash);
            }
        }
    }
}

#[test]
fn a_burst_whose_keys_have_one_hash_finds_room() {
    use seine_model::{Narrow, split_mix};
    let (seed, [addresses, ..]) = (Seed::new(1), split_mix::<6>(1));
    let key = |ports| (Narrow { addresses, ports, proto: 6 }, ports);
    let tuples = Vec::from_iter((0..1_000).map(key));
    assert!(tuples.iter().all(|(key, _)| key.hash(&seed) == 0));
    let connections = &mut Connections::new(seed.password_key());
    let reaper = &mut FlowReaper { seed: &seed, now: SECOND, connections };
    let (mut family, mut searches) = (Family::default(), Searches::default());
    let mut flows = vec![std::ptr::null_mut(); tuples.len()];
    searches.begin(&mut family, reaper, &tuples);
    searches.guess(&tuples, &mut flows);
    searches.finish(&mut family, reaper, &tuples, &mut flows);
    assert_eq!(family.len(), tuples.len());
}
