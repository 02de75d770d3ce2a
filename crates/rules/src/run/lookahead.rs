//! Fetches what a batch's look-ups will read. A family leads to a bucket, that to a record, and that to blocks.
//! Each step takes a group of look-ups in one short loop, and comes to it a turn after the step before. So none waits.

use crate::code::lines_of;
use crate::table::{Family, Key, Stems, Tables};

const GROUP: usize = 16;

/// A look-up that will probably be made. The rest is as in its [probe](crate::code::Probe).
#[derive(Clone, Copy)]
pub struct Search {
    /// Its position among the keys.
    pub key: u32,
    pub family: u32,
    pub words: u64,
}

#[derive(Default)]
pub struct Lookahead {
    searches: Vec<Search>,
    /// How many searches each step has had.
    done: [usize; 3],
    /// Of the last group whose records were fetched, each search that will probably find one, with its place.
    hits: [(u32, u32); GROUP],
    hit_count: usize,
    /// Of the last group's keys that may be packed.
    stems: Vec<Stems>,
}

impl Lookahead {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.searches.len()
    }

    /// Those of one run, whose keys are the last from `first_key` on.
    #[inline(always)]
    pub fn add(
        &mut self,
        searches: &[Search],
        (keys, first_key): (&mut [Key], u32),
        tables: &Tables,
    ) {
        self.searches.extend(searches.iter().map(|search| {
            tables.family(search.family).inspect(|family| family.prefetch_root());
            Search { key: first_key + search.key, ..*search }
        }));
        while self.searches.len() >= self.done[0] + GROUP + GROUP / 4 {
            self.turn(keys, tables);
        }
    }

    /// Comes before the look-ups up to `end` run. Their keys then have hashes.
    #[inline(always)]
    pub fn fetch(&mut self, end: usize, keys: &mut [Key], tables: &Tables) {
        while self.done[2] < self.searches.len().min(end + GROUP / 2) {
            self.turn(keys, tables);
        }
    }

    #[inline(never)]
    fn turn(&mut self, keys: &mut [Key], tables: &Tables) {
        let [buckets, records, _] = self.done;
        self.done = [self.searches.len().min(buckets + GROUP), buckets, records];
        let new = &self.searches[buckets..self.done[0]];
        fetch_buckets(new, keys, tables);
        if !tables.rows.is_empty() {
            fetch_rows(new, &mut self.stems, keys, tables);
        }
        for &(nth, place) in &self.hits[..self.hit_count] {
            let search = &self.searches[nth as usize];
            tables.family(search.family).and_then(|it| it.prefetch_blocks(place, search.words));
        }
        self.hit_count = fetch_records(
            (&self.searches[records..buckets], records),
            &mut self.hits,
            keys,
            tables,
        );
    }

    pub fn clear(&mut self) {
        self.searches.clear();
        (self.done, self.hit_count) = Default::default();
    }
}

/// Each step is a function, so that its loop has the processor's registers to itself.
#[inline(never)]
fn fetch_buckets(searches: &[Search], keys: &mut [Key], tables: &Tables) {
    for search in searches {
        let key = &mut keys[search.key as usize];
        tables.hasher.hash_in_place(key);
        tables.family(search.family).inspect(|it| it.prefetch_bucket(key.hash));
    }
}

/// The searches start at this position. Gives the count of the hits.
#[inline(never)]
fn fetch_records(
    (searches, first): (&[Search], usize),
    hits: &mut [(u32, u32); GROUP],
    keys: &[Key],
    tables: &Tables,
) -> usize {
    let mut count = 0;
    for (nth, search) in searches.iter().enumerate() {
        if let Some(family) = tables.family(search.family) {
            let (place, is_hit) =
                family.prefetch_record(keys[search.key as usize].hash, lines_of(search.words));
            hits[count % GROUP] = ((first + nth) as u32, place);
            count += usize::from(is_hit);
        }
    }
    count
}

#[inline(never)]
fn fetch_rows(searches: &[Search], stems: &mut Vec<Stems>, keys: &[Key], tables: &Tables) {
    stems.drain(..).for_each(|stem| tables.rows.prefetch(None, Some(stem)));
    let packed =
        searches.iter().filter(|it| tables.family(it.family).is_some_and(Family::has_rows));
    stems.extend(packed.filter_map(|search| Stems::of(keys[search.key as usize].bytes())));
    stems.dedup();
    stems.iter().for_each(|&stem| tables.rows.prefetch(Some(stem), None));
}
