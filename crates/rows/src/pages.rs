//! Finds a stem's page by linear hashing, which grows and shrinks one page at a time.

use seine_model::{GOLDEN_RATIO, folded_multiply};
use serde::{Deserialize, Serialize};

use crate::Stem;
use crate::page::{Page, Row, Tag};

/// The low byte of a page's number holds the first byte of its stems, and the tags hold the others.
const LEAST_PAGES: usize = 256;
/// The mean of rows above which a page is split, and below which two are joined.
const SPLIT_ABOVE: usize = 64;
const JOINED_BELOW: usize = 24;

#[derive(Serialize, Deserialize)]
pub struct Pages {
    /// Attackers choose the stems, so this is secret.
    seed: u64,
    all: Vec<Page>,
    /// With those that hold nothing any more.
    #[serde(skip)]
    rows: usize,
    #[serde(skip)]
    heap_bytes: usize,
}

#[inline]
pub fn tag_of([_, tag @ ..]: Stem) -> Tag {
    tag
}

impl Pages {
    pub fn new(seed: u64) -> Self {
        Self { seed, all: Vec::new(), rows: 0, heap_bytes: 0 }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.seed);
    }

    /// Counts what was not saved. Returns whether this code could have written the rest.
    pub fn restore(&mut self) -> bool {
        self.all.shrink_to_fit();
        self.rows = self.all.iter().map(Page::len).sum();
        self.heap_bytes = self.all.iter().map(Page::heap_bytes).sum();
        !(1..LEAST_PAGES).contains(&self.all.len()) && self.all.iter().all(Page::is_sound)
    }

    #[inline]
    pub fn all(&self) -> &[Page] {
        &self.all
    }

    pub fn memory_bytes(&self) -> usize {
        self.heap_bytes + self.all.capacity() * size_of::<Page>()
    }

    #[inline]
    fn mixed(&self, [first, second, third]: Stem) -> usize {
        let word = u64::from(u32::from_le_bytes([first, second, third, 0])) ^ self.seed;
        folded_multiply(folded_multiply(word, GOLDEN_RATIO) ^ self.seed, GOLDEN_RATIO) as usize
    }

    #[inline]
    fn veil(&self, [second, third]: Tag) -> u8 {
        self.mixed([0, second, third]) as u8
    }

    /// 0 if there are no pages.
    #[inline]
    pub fn number_of(&self, stem: Stem) -> usize {
        let hash = self.mixed(stem) & !0xff | usize::from(stem[0] ^ self.veil(tag_of(stem)));
        let round = self.all.len().next_power_of_two();
        let number = hash & (round - 1);
        if number < self.all.len() { number } else { number - round / 2 }
    }

    pub fn stem_of(&self, number: usize, tag: Tag) -> Stem {
        [number as u8 ^ self.veil(tag), tag[0], tag[1]]
    }

    #[inline]
    pub fn change(&mut self, number: usize, change: impl FnOnce(&mut Page)) {
        let page = &mut self.all[number];
        (self.rows, self.heap_bytes) =
            (self.rows - page.len(), self.heap_bytes - page.heap_bytes());
        change(page);
        (self.rows, self.heap_bytes) =
            (self.rows + page.len(), self.heap_bytes + page.heap_bytes());
    }

    /// Comes before a row is added, and may change any stem's page.
    #[inline]
    pub fn grow(&mut self) {
        if self.rows >= self.all.len() * SPLIT_ABOVE {
            self.split();
        }
    }

    #[cold]
    fn split(&mut self) {
        let new = self.all.len();
        if new == 0 {
            return self.all.resize_with(LEAST_PAGES, Page::default);
        }
        if new == self.all.capacity() {
            self.all.reserve_exact(new / 8);
        }
        self.all.push(Page::default());
        let old = twin_of(new);
        let (moved, staying): (Vec<_>, Vec<_>) = living(&self.all[old])
            .partition(|row| self.number_of(self.stem_of(old, row.tag)) == new);
        self.change(old, |page| *page = Page::of(&staying));
        self.change(new, |page| *page = Page::of(&moved));
    }

    pub fn shrink(&mut self) {
        while self.all.len() > LEAST_PAGES && self.rows < self.all.len() * JOINED_BELOW {
            let last = self.all.len() - 1;
            let both = [twin_of(last), last].into_iter().flat_map(|it| living(&self.all[it]));
            let both = Vec::from_iter(both);
            if both.len() > Page::MOST_ROWS {
                break;
            }
            self.change(twin_of(last), |page| *page = Page::of(&both));
            self.change(last, |page| *page = Page::default());
            self.all.pop();
        }
        self.all.shrink_to(self.all.len() + self.all.len() / 2);
    }
}

/// The page from which this one was split.
fn twin_of(number: usize) -> usize {
    number - (1 << number.ilog2())
}

fn living(page: &Page) -> impl Iterator<Item = Row> {
    page.rows().map(|(_, row)| row).filter(|row| row.types != 0)
}
