//! Fetches what a batch's look-ups will read. A family leads to a bucket, that to a record, and that to blocks.
//! Each step takes a group of look-ups in one short loop, and comes to it a turn after the step before. So none waits.

use crate::table::{Key, Stems, Tables};

const GROUP: usize = 16;

/// A look-up that will probably be made. The rest is as in its [probe](crate::code::Probe).
#[derive(Clone, Copy)]
pub struct Search {
    /// Its position among the keys.
    pub key: u32,
    pub family: u32,
    pub words: u64,
    pub lines: u8,
}

#[derive(Default)]
pub struct Lookahead {
    searches: Vec<Search>,
    /// How many keys have their hashes, and how many searches each step has had.
    hashed: usize,
    done: [usize; 3],
    /// Of the last group whose records were fetched, each search that will probably find one, with its place.
    hits: [(u32, u32); GROUP],
    hit_count: usize,
    /// Of the keys that were last hashed, if they may be packed.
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

    /// Comes before the look-ups up to `end` run.
    #[inline(always)]
    pub fn fetch(&mut self, end: usize, keys: &mut [Key], tables: &Tables) {
        while self.done[2] < self.searches.len().min(end + GROUP / 2) {
            self.turn(keys, tables);
        }
    }

    #[inline(never)]
    pub fn turn(&mut self, keys: &mut [Key], tables: &Tables) {
        let new = &mut keys[self.hashed..];
        new.iter_mut().for_each(|key| tables.hasher.hash_in_place(key));
        if !tables.rows.is_empty() {
            self.fetch_rows(new, tables);
        }
        self.hashed = keys.len();

        let (searches, [buckets, records, _]) = (&self.searches, self.done);
        self.done = [searches.len().min(buckets + GROUP), buckets, records];
        for search in &searches[buckets..self.done[0]] {
            tables
                .family(search.family)
                .inspect(|it| it.prefetch_bucket(keys[search.key as usize].hash));
        }
        for &(nth, place) in &self.hits[..self.hit_count] {
            let search = &searches[nth as usize];
            tables.family(search.family).and_then(|it| it.prefetch_blocks(place, search.words));
        }
        let mut count = 0;
        for (nth, search) in (records as u32..).zip(&searches[records..buckets]) {
            if let Some(family) = tables.family(search.family) {
                let (place, is_hit) =
                    family.prefetch_record(keys[search.key as usize].hash, search.lines);
                self.hits[count % GROUP] = (nth, place);
                count += usize::from(is_hit);
            }
        }
        self.hit_count = count;
    }

    fn fetch_rows(&mut self, keys: &[Key], tables: &Tables) {
        self.stems.drain(..).for_each(|stem| tables.rows.prefetch(None, Some(stem)));
        self.stems.extend(keys.iter().filter_map(|key| Stems::of(key.bytes())));
        self.stems.dedup();
        self.stems.iter().for_each(|&stem| tables.rows.prefetch(Some(stem), None));
    }

    pub fn clear(&mut self) {
        self.searches.clear();
        (self.hashed, self.done, self.hit_count) = Default::default();
    }
}
