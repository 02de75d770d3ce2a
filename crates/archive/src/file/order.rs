//! The records of a file to be, and their order. They stay packed, since a record at its full size would
//! cost three times the fresh memory and the cache misses.

use seine_history::{Bookmark, Record};
use seine_model::{Addr, Time};

#[derive(Default)]
pub(crate) struct Order<'a> {
    bookmarks: Vec<Bookmark<'a>>,
    /// The client, the start and the place among the bookmarks.
    narrow: Vec<u128>,
    wide: Vec<(Addr, u128)>,
    /// The first packet, and when the last record was due.
    pub span: Option<[Time; 2]>,
}

impl<'a> Order<'a> {
    pub fn with_capacity(records: usize) -> Self {
        let (bookmarks, narrow) = (Vec::with_capacity(records), Vec::with_capacity(records));
        Self { bookmarks, narrow, ..Self::default() }
    }

    pub fn add(&mut self, (record, bookmark): (Record, Bookmark<'a>)) {
        let (client, rest) =
            (record.ends.client, u128::from(record.start) << 32 | self.len() as u128);
        match client.is_v4() && record.ends.server.is_v4() {
            true => self.narrow.push(client.0 << 96 | rest),
            false => self.wide.push((client, rest)),
        }
        self.bookmarks.push(bookmark);
        let [earliest, latest] = self.span.unwrap_or([Time::MAX, 0]);
        self.span = Some([earliest.min(record.start), latest.max(record.due).max(record.end)]);
    }

    pub fn len(&self) -> usize {
        self.bookmarks.len()
    }

    /// The bookmarks, and the places among them of the IPv4 records and of the wide ones, each by client and time.
    pub(super) fn by_client(self) -> (Vec<Bookmark<'a>>, [Vec<u32>; 2]) {
        let Self { bookmarks, mut narrow, mut wide, .. } = self;
        narrow.sort_unstable();
        wide.sort_unstable();
        let narrow = narrow.iter().map(|key| *key as u32).collect();
        (bookmarks, [narrow, wide.iter().map(|key| key.1 as u32).collect()])
    }
}
