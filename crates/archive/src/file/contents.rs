//! The records of a file that is yet to be written. They stay packed, since fresh memory costs more than to
//! read them twice.

use seine_history::{Mark, Record};
use seine_model::{Addr, Time};

pub(crate) struct Contents<'a> {
    marks: Vec<Mark<'a>>,
    /// The keys of IPv4: a client, above a start, above the record's place in `marks`.
    narrow: Vec<u128>,
    wide: Vec<(Addr, u128)>,
    /// The first packet's time, and when the last record was due.
    pub earliest: Time,
    pub latest: Time,
}

impl<'a> Contents<'a> {
    pub fn with_capacity(records: usize) -> Self {
        let (marks, narrow) = (Vec::with_capacity(records), Vec::with_capacity(records));
        Self { marks, narrow, wide: Vec::new(), earliest: Time::MAX, latest: 0 }
    }

    #[inline]
    pub fn extend(&mut self, records: impl Iterator<Item = (Record<'a>, Mark<'a>)>) {
        for (Record { ends, start, end, due, .. }, mark) in records {
            let rest = u128::from(start) << 32 | self.marks.len() as u128;
            match ends.client.is_v4() && ends.server.is_v4() {
                true => self.narrow.push(ends.client.0 << 96 | rest),
                false => self.wide.push((ends.client, rest)),
            }
            (self.earliest, self.latest) =
                (self.earliest.min(start), self.latest.max(due).max(end));
            self.marks.push(mark);
        }
    }

    pub fn len(&self) -> usize {
        self.marks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'a>> {
        self.marks.iter().map(|mark| mark.record())
    }

    /// It asks in the order of [`Self::records`].
    pub fn retain(&mut self, mut keeps: impl FnMut(&Record) -> bool) {
        let all = std::mem::replace(self, Self::with_capacity(0)).marks;
        self.extend(all.into_iter().map(|mark| (mark.record(), mark)).filter(|it| keeps(&it.0)));
    }

    /// The places of the IPv4 records and of the wide ones, each by client and time.
    pub(super) fn take_orders(&mut self) -> [Vec<u32>; 2] {
        let (mut narrow, mut wide) =
            (std::mem::take(&mut self.narrow), std::mem::take(&mut self.wide));
        narrow.sort_unstable();
        wide.sort_unstable();
        [narrow.iter().map(|it| *it as u32).collect(), wide.iter().map(|it| it.1 as u32).collect()]
    }

    /// Replaces a block by the records at these places.
    pub(super) fn read(&self, places: &[u32], block: &mut Vec<Record<'a>>) {
        const AT_ONCE: usize = 64;
        block.clear();
        let mut marks = Vec::with_capacity(AT_ONCE);
        // Only in short loops do the waits for the addresses of pages overlap.
        for places in places.chunks(AT_ONCE) {
            marks.extend(places.iter().map(|&at| self.marks[at as usize]));
            marks.iter().for_each(|mark| mark.prefetch());
            block.extend(marks.drain(..).map(Mark::record));
        }
    }
}
