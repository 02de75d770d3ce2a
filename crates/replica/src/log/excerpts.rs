//! Reads only some runs of an entry's enveloped end. Each worker node wants its own share of a batch, so
//! all of them together then read a backlog once, however far apart they are.

use std::ops::Range;

use bytes::Bytes;

use super::LogStore;
use crate::Error;

/// Ascending runs within the last `end_bytes` of an entry.
#[derive(Clone, Copy)]
pub struct Excerpt<'a> {
    pub index: u64,
    pub end_bytes: usize,
    pub runs: &'a [Range<usize>],
}

impl Excerpt<'_> {
    /// What each read covers, with the runs in that. Runs that are less than `gap` apart share one.
    fn stretches(&self, gap: usize) -> impl Iterator<Item = (Range<usize>, &[Range<usize>])> {
        let near = self.runs.chunk_by(move |one, next| next.start - one.end < gap);
        near.map(|runs| (runs[0].start..runs[runs.len() - 1].end, runs))
    }
}

impl LogStore {
    /// Its file, and where its entry's end begins there. None if the entry is better read whole.
    fn place_of(&self, Excerpt { index, end_bytes, .. }: Excerpt) -> Option<(String, u64)> {
        let is_in_memory = self.newest.from(index).next().or(self.read_cache.get(index)).is_some();
        (!is_in_memory && end_bytes >= self.short_read_bytes).then_some(())?;
        self.wal.bare_end(index, end_bytes).map(|(file, start)| (file.name.text.clone(), start))
    }

    pub fn read_excerpt(&mut self, excerpt: Excerpt) -> Result<Option<Vec<Bytes>>, Error> {
        let Some((file, start)) = self.place_of(excerpt) else { return Ok(None) };
        let mut parts = Vec::with_capacity(excerpt.runs.len());
        for (stretch, runs) in excerpt.stretches(self.short_read_bytes) {
            let at = stretch.start;
            let bytes = self.disk.read(&file, start + at as u64, stretch.len())?;
            if bytes.len() < stretch.len() {
                return Err(Error::Corrupt(file));
            }
            self.reread_bytes += stretch.len().max(self.short_read_bytes) as u64;
            parts.extend(runs.iter().map(|run| bytes.slice(run.start - at..run.end - at)));
        }
        Ok(Some(parts))
    }

    pub fn expect_excerpt(&mut self, excerpt: Excerpt) -> usize {
        let Some((file, start)) = self.place_of(excerpt) else { return 0 };
        let stretches = excerpt.stretches(self.short_read_bytes).map(|(stretch, _)| {
            self.disk.expect_read(&file, start + stretch.start as u64, stretch.len());
            stretch.len().max(self.short_read_bytes)
        });
        stretches.sum()
    }
}
