//! Fetches what a batch's look-ups will read, some look-ups before each runs. A family leads to a bucket, that
//! to a chunk, that to a record, and that to blocks. So each step runs further ahead than the next, and none waits.

use crate::table::Tables;

/// How many look-ups each step is ahead. All at once would stall.
const BUCKETS_AHEAD: usize = 32;
const CHUNKS_AHEAD: usize = 20;
const RECORDS_AHEAD: usize = 12;
const BLOCKS_AHEAD: usize = 4;

/// What a look-up in a family often does. The rest is as in its [probe](crate::code::Probe).
#[derive(Clone, Copy)]
pub struct Habit {
    pub family: u32,
    pub lines: u8,
    pub finds: bool,
    pub appends: bool,
    pub words: u64,
}

struct Search {
    hash: u64,
    habit: Habit,
}

/// A search that will probably find the record at this place.
struct Hit {
    search: usize,
    place: u32,
}

#[derive(Default)]
pub struct Lookahead {
    searches: Vec<Search>,
    hits: Vec<Hit>,
    /// How many searches the first two steps have had, and how many hits the others.
    done: [usize; 4],
}

impl Lookahead {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.searches.len()
    }

    #[inline(always)]
    pub fn push(&mut self, habit: Habit, hash: u64, tables: &Tables) {
        if let Some(family) = tables.family(habit.family) {
            family.prefetch_root();
            self.searches.push(Search { hash, habit });
        }
    }

    /// Comes before the look-ups up to `end` run.
    #[inline(always)]
    pub fn fetch(&mut self, end: usize, tables: &Tables) {
        let Self { searches, hits, done: [buckets, chunks, records, blocks] } = self;
        let family = |search: &Search| tables.family(search.habit.family);
        for search in &searches[*buckets..searches.len().min(end + BUCKETS_AHEAD)] {
            family(search).inspect(|family| family.prefetch_bucket(search.hash));
            *buckets += 1;
        }
        for search @ &Search { hash, habit } in
            &searches[*chunks..searches.len().min(end + CHUNKS_AHEAD)]
        {
            if let Some(family) = family(search) {
                match habit.finds.then(|| family.prefetch_chunk(hash)).flatten() {
                    Some(place) => hits.push(Hit { search: *chunks, place }),
                    None if habit.appends => family.prefetch_end(habit.lines),
                    None => {}
                }
            }
            *chunks += 1;
        }
        while let Some(hit) = hits.get(*records).filter(|it| it.search < end + RECORDS_AHEAD) {
            let search = &searches[hit.search];
            family(search).inspect(|family| family.prefetch_record(hit.place, search.habit.lines));
            *records += 1;
        }
        while let Some(hit) = hits.get(*blocks).filter(|it| it.search < end + BLOCKS_AHEAD) {
            let search = &searches[hit.search];
            family(search).and_then(|family| family.prefetch_blocks(hit.place, search.habit.words));
            *blocks += 1;
        }
    }

    pub fn clear(&mut self) {
        self.searches.clear();
        self.hits.clear();
        self.done = [0; _];
    }
}
