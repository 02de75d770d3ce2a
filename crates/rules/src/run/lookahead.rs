//! Fetches what a batch's accesses will read, some accesses before each runs. A table leads to a bucket,
//! that to a chunk, and that to a record. So each step runs further ahead than the next, and none waits.

use crate::table::Tables;

/// How many accesses each step is ahead. All at once would stall.
const BUCKETS_AHEAD: usize = 30;
const CHUNKS_AHEAD: usize = 18;
const RECORDS_AHEAD: usize = 8;

/// What an access to a table often does.
#[derive(Clone, Copy)]
pub struct Habit {
    pub table: u32,
    pub finds: bool,
    pub appends: bool,
}

struct Access {
    habit: Habit,
    hash: u64,
    /// Of the record that it will probably find.
    place: Option<u32>,
}

#[derive(Default)]
pub struct Lookahead {
    accesses: Vec<Access>,
    /// How many each step has had.
    done: [usize; 3],
}

impl Lookahead {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.accesses.len()
    }

    #[inline(always)]
    pub fn push(&mut self, habit: Habit, hash: u64, tables: &Tables) {
        if let Some(table) = tables.get(habit.table as usize) {
            table.prefetch_root();
            self.accesses.push(Access { habit, hash, place: None });
        }
    }

    /// Comes before the accesses up to `end` run.
    #[inline(always)]
    pub fn fetch(&mut self, end: usize, tables: &Tables) {
        for Access { habit, hash, .. } in self.due(0, end + BUCKETS_AHEAD) {
            let Some(table) = tables.get(habit.table as usize) else { continue };
            table.prefetch_bucket(*hash);
            if habit.appends {
                table.prefetch_last_chunk();
            }
        }
        for Access { habit, hash, place } in self.due(1, end + CHUNKS_AHEAD) {
            let Some(table) = tables.get(habit.table as usize) else { continue };
            if habit.finds {
                *place = table.prefetch_chunk(*hash);
            }
            if habit.appends {
                table.prefetch_end();
            }
        }
        for Access { habit, place, .. } in self.due(2, end + RECORDS_AHEAD) {
            if let Some(place) = *place {
                tables.get(habit.table as usize).inspect(|table| table.prefetch_record(place));
            }
        }
    }

    #[inline(always)]
    fn due(&mut self, step: usize, end: usize) -> &mut [Access] {
        let end = end.min(self.accesses.len());
        &mut self.accesses[std::mem::replace(&mut self.done[step], end)..end]
    }

    pub fn clear(&mut self) {
        self.accesses.clear();
        self.done = [0; _];
    }
}
