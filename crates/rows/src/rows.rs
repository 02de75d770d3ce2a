//! The rows of all of one owner's tables.

use seine_model::prefetch_whole;
use serde::{Deserialize, Serialize};

use crate::page::{Page, Row, Types};
use crate::pages::{Pages, tag_of};
use crate::row_type::{Extras, RowType};
use crate::{Entry, Key, MOST_ENTRY_BYTES, MOST_ITEMS, Stem};

/// A look-up reads all rows of its stem. Further keys stay in their tables.
const MOST_ROWS_OF_A_STEM: usize = 48;
/// So that no table takes all of [`Types`].
const MOST_TYPES_OF_A_TABLE: usize = 8;
/// A type is learned from one in so many of a sample, and takes entries while it fits one in so many.
const LEARNED_FROM: usize = 4;
const OPEN_FROM: usize = 16;
/// Of the entries that a sweep meets.
const MUCH_IS_ONE_IN: usize = 4;

#[derive(Serialize, Deserialize)]
#[serde(try_from = "(Vec<Option<Learned>>, Pages)")]
pub struct Rows {
    /// By their bits.
    types: Vec<Option<Learned>>,
    pages: Pages,
    /// The next page to sweep.
    #[serde(skip)]
    hand: usize,
    /// The stem that was last asked for, and its rows. An event asks for one in several tables.
    #[serde(skip)]
    asked: (Option<u32>, Vec<(usize, Row)>),
}

#[derive(Serialize, Deserialize)]
struct Learned {
    row_type: RowType,
    #[serde(skip)]
    entries: usize,
    /// One that takes no entries dies out, and frees its bit.
    #[serde(skip)]
    is_open: bool,
}

impl TryFrom<(Vec<Option<Learned>>, Pages)> for Rows {
    type Error = &'static str;

    fn try_from(
        (mut types, mut pages): (Vec<Option<Learned>>, Pages),
    ) -> Result<Self, Self::Error> {
        let has_types = types.len() <= Types::BITS as usize
            && types.iter().flatten().all(|it| it.row_type.is_sound());
        (has_types && pages.restore()).then_some(()).ok_or("malformed rows")?;
        for (_, row) in pages.all().iter().flat_map(Page::rows) {
            for bit in bits(row.types) {
                types.get_mut(bit).and_then(Option::as_mut).ok_or("a row of no type")?.entries += 1;
            }
        }
        Ok(Self { types, pages, hand: 0, asked: Default::default() })
    }
}

impl Rows {
    /// It allocates nothing until it holds something.
    pub fn new(secret: u64) -> Self {
        Self { types: Vec::new(), pages: Pages::new(secret), hand: 0, asked: Default::default() }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.pages.all().is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.pages.memory_bytes()
    }

    /// A table's share of that. It is 0 only if the table has no entry here.
    pub fn memory_bytes_of(&self, table: u64) -> usize {
        let own: usize = self.of_table(table).map(|(_, it)| it.entries).sum();
        (self.memory_bytes() as u128 * own as u128).div_ceil(self.entries().max(1) as u128) as usize
    }

    /// Whether the table has any entry here.
    #[inline]
    pub fn has_table(&self, table: u64) -> bool {
        self.of_table(table).any(|(_, it)| it.entries > 0)
    }

    fn learned(&self) -> impl Iterator<Item = (usize, &Learned)> {
        self.types.iter().enumerate().filter_map(|(bit, it)| Some((bit, it.as_ref()?)))
    }

    fn of_table(&self, table: u64) -> impl Iterator<Item = (usize, &Learned)> {
        self.learned().filter(move |(_, it)| it.row_type.table == table)
    }

    #[inline]
    fn row_type(&self, bit: usize) -> &RowType {
        &self.types[bit].as_ref().expect("a type outlives its rows").row_type
    }

    /// Takes an entry of each key that a table could hand over, among so many `sampled` keys. Returns
    /// whether enough of them have a type now.
    pub fn learn(&mut self, table: u64, sample: &[Entry], sampled: usize) -> bool {
        let (least, mut rest) = (sampled.div_ceil(LEARNED_FROM).max(1), sample.to_vec());
        while let Some(row_type) = RowType::learned(&rest, least) {
            rest.retain(|entry| row_type.extras_of(entry).is_none());
            let free = self.types.iter().position(Option::is_none).unwrap_or(self.types.len());
            if free < Types::BITS as usize
                && self.of_table(table).count() < MOST_TYPES_OF_A_TABLE
                && self.learned().all(|(_, it)| it.row_type != row_type)
            {
                self.types.resize_with(self.types.len().max(free + 1), || None);
                self.types[free] = Some(Learned { row_type, entries: 0, is_open: false });
            }
        }
        for it in self.types.iter_mut().flatten().filter(|it| it.row_type.table == table) {
            let fitting = sample.iter().filter_map(|entry| it.row_type.extras_of(entry));
            it.is_open = fitting.count() * OPEN_FROM >= sampled;
        }
        sample.iter().filter_map(|entry| self.typed(entry)).count() >= least
    }

    /// The bit of the narrowest open type that fits it.
    #[inline]
    fn typed(&self, entry: &Entry) -> Option<(usize, Extras)> {
        let open = self.of_table(entry.key.table).filter(|(_, it)| it.is_open);
        let fitting = open.filter_map(|(bit, it)| Some((bit, it.row_type.extras_of(entry)?)));
        fitting.min_by_key(|(_, extras)| extras.len)
    }

    /// Takes all entries of one key, oldest first, or else none of them. It must not have the key yet.
    pub fn put<'a>(&mut self, entries: impl Iterator<Item = Entry<'a>>) -> bool {
        self.put_among(MOST_ROWS_OF_A_STEM, entries)
    }

    /// The same, but a stem that has so many rows gets no new one.
    pub fn put_among<'a>(
        &mut self,
        most_rows: usize,
        entries: impl Iterator<Item = Entry<'a>>,
    ) -> bool {
        let (mut typed, mut count) = ([(0, Extras::default(), 0); MOST_ITEMS], 0);
        let mut stem = Stem::default();
        for entry in entries {
            // Only their times keep them in order.
            let is_next = count < MOST_ITEMS && (count == 0 || typed[count - 1].2 < entry.time);
            let Some((bit, extras)) = self.typed(&entry).filter(|_| is_next) else { return false };
            (typed[count], stem) = ((bit, extras, entry.time), entry.key.stem);
            count += 1;
        }
        if count == 0 {
            return false;
        }
        self.pages.grow();
        let (number, tag) = (self.pages.number_of(stem), tag_of(stem));
        let (asked, others) = &mut self.asked;
        *asked = None;
        for (nth, &(bit, extras, time)) in typed[..count].iter().enumerate() {
            let (page, new) =
                (&self.pages.all()[number], Row { tag, types: 1 << bit, time, extras });
            others.clear();
            page.find(tag, others);
            let shared = others.iter().find_map(|&(at, old)| Some((at, joined(old, new)?)));
            let is_full = others.len() >= most_rows || page.len() >= Page::MOST_ROWS;
            if nth == 0 && is_full && (shared.is_none() || count > 1) {
                return false;
            }
            match shared {
                Some((at, row)) => self.pages.change(number, |page| page.replace(at, row)),
                None => self.pages.change(number, |page| page.push(new)),
            }
            count_entries(&mut self.types, new.types, 1);
        }
        true
    }

    /// The two steps in which a stem's tags come from memory. The second should wait for the first.
    #[inline]
    pub fn prefetch_page(&self, stem: Stem) {
        self.pages.all().get(self.pages.number_of(stem)).inspect(|&page| prefetch_whole(page));
    }

    #[inline]
    pub fn prefetch_tags(&self, stem: Stem) {
        self.pages.all().get(self.pages.number_of(stem)).inspect(|page| page.prefetch());
    }

    /// The first step for a stem that is far ahead, and the second for a nearer one.
    #[inline]
    pub fn prefetch(&self, far: Option<Stem>, near: Option<Stem>) {
        far.inspect(|&stem| self.prefetch_page(stem));
        near.inspect(|&stem| self.prefetch_tags(stem));
    }

    /// Gives a key's entries back, oldest first. Some may have expired.
    #[inline]
    pub fn take(&mut self, key: Key, visit: impl FnMut(Entry)) {
        if self.has(key.stem) {
            self.take_of_asked(key, visit);
        }
    }

    /// Whether some key with this stem may have entries.
    #[inline(always)]
    pub fn has(&mut self, stem @ [a, b, c]: Stem) -> bool {
        let ((asked, rows), number) = (&mut self.asked, u32::from_le_bytes([a, b, c, 0]));
        if asked.replace(number) != Some(number) {
            rows.clear();
            let page = self.pages.all().get(self.pages.number_of(stem));
            page.inspect(|page| page.find(tag_of(stem), rows));
        }
        !rows.is_empty()
    }

    fn take_of_asked(&mut self, key: Key, mut visit: impl FnMut(Entry)) {
        let (rows, mut found) = (&self.asked.1, Vec::new());
        for bit in bits(rows.iter().fold(0, |all, (_, row)| all | row.types)) {
            let Some(extras) = self.row_type(bit).extras_of_key(key) else { continue };
            let is_own = |row: &Row| row.types >> bit & 1 != 0 && row.extras.start_with(extras);
            found.extend((0..rows.len()).filter(|&nth| is_own(&rows[nth].1)).map(|nth| (nth, bit)));
        }
        found.sort_by_key(|&(nth, _)| rows[nth].1.time);
        for (nth, bit) in found {
            self.asked.1[nth].1.types &= !(1 << bit);
            let ((at, row), room) = (self.asked.1[nth], &mut [0; MOST_ENTRY_BYTES]);
            visit(self.row_type(bit).entry((key.stem, row.extras, row.time), room));
            self.pages.change(self.pages.number_of(key.stem), |page| page.replace(at, row));
            count_entries(&mut self.types, 1 << bit, -1);
        }
    }

    /// In an order that depends on the secret. Some may have expired.
    pub fn for_each(&self, mut visit: impl FnMut(Entry)) {
        let room = &mut [0; MOST_ENTRY_BYTES];
        for (number, page) in self.pages.all().iter().enumerate() {
            for (_, row) in page.rows() {
                let parts = (self.pages.stem_of(number, row.tag), row.extras, row.time);
                bits(row.types).for_each(|bit| visit(self.row_type(bit).entry(parts, room)));
            }
        }
    }

    pub fn retain_tables(&mut self, stays: impl Fn(u64) -> bool) {
        if self.learned().any(|(_, it)| !stays(it.row_type.table)) {
            let lives_from = |it: &RowType| stays(it.table).then_some(0);
            self.retain(0..self.pages.all().len(), lives_from);
            self.shrink();
        }
    }

    /// Drops a table's entries that have expired, and gives the rest to another table, which has none.
    /// `lifetime` takes what an entry had.
    pub fn hand_over(&mut self, [from, to]: [u64; 2], now: u64, lifetime: impl Fn(u64) -> u64) {
        if !self.has_table(from) {
            return;
        }
        let first = |it: &RowType| now.saturating_add(1).saturating_sub(it.lifetime);
        self.retain(0..self.pages.all().len(), |it| {
            Some(if it.table == from { first(it) } else { 0 })
        });
        for it in self.types.iter_mut().flatten().filter(|it| it.row_type.table == from) {
            (it.row_type.table, it.row_type.lifetime) = (to, lifetime(it.row_type.lifetime));
        }
        self.shrink();
    }

    /// Drops what has expired from this share of the pages, in turn, and goes on while that is much.
    pub fn sweep(&mut self, now: u64, share: f64) {
        let lives_from = |it: &RowType| Some(now.saturating_add(1).saturating_sub(it.lifetime));
        loop {
            let (pages, hand, before) = (self.pages.all().len(), self.hand, self.entries());
            let count = ((pages as f64 * share).ceil() as usize).min(pages);
            self.hand = (hand + count) % pages.max(1);
            self.retain((hand..hand + count).map(|number| number % pages), lives_from);
            if (before - self.entries()) * pages * MUCH_IS_ONE_IN <= before * count {
                break;
            }
        }
        self.shrink();
    }

    fn entries(&self) -> usize {
        self.learned().map(|(_, it)| it.entries).sum()
    }

    /// `lives_from` gives the first time of a type's entries that stay, if any do.
    fn retain(
        &mut self,
        numbers: impl Iterator<Item = usize>,
        lives_from: impl Fn(&RowType) -> Option<u64>,
    ) {
        let firsts =
            self.types.iter().map(|it| it.as_ref().map_or(Some(0), |it| lives_from(&it.row_type)));
        let firsts = Vec::from_iter(firsts.map(|first| first.map_or(u128::MAX, u128::from)));
        let all_live_from = firsts.iter().copied().max().unwrap_or(0);
        let mut living = |types, time: u64| {
            if u128::from(time) >= all_live_from {
                return types;
            }
            let gone = bits(types).filter(|&bit| u128::from(time) < firsts[bit]);
            let gone = gone.fold(0, |all, bit| all | 1 << bit);
            count_entries(&mut self.types, gone, -1);
            types & !gone
        };
        numbers.for_each(|number| self.pages.change(number, |page| page.retain(&mut living)));
        self.asked = Default::default();
    }

    fn shrink(&mut self) {
        self.types.iter_mut().for_each(|it| _ = it.take_if(|it| it.entries == 0));
        if self.learned().next().is_some() { self.pages.shrink() } else { self.pages.clear() }
    }
}

/// One row that stands for both, if there is one.
#[inline]
fn joined(a: Row, b: Row) -> Option<Row> {
    let [short, long] = if a.extras.len < b.extras.len { [a, b] } else { [b, a] };
    let agree = a.time == b.time && long.extras.start_with(short.extras);
    agree.then_some(Row { types: a.types | b.types, ..long })
}

#[inline]
fn count_entries(all: &mut [Option<Learned>], types: Types, change: isize) {
    for bit in bits(types) {
        all[bit].iter_mut().for_each(|it| it.entries = it.entries.wrapping_add_signed(change));
    }
}

#[inline]
fn bits(mut types: Types) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (types != 0).then(|| types.trailing_zeros())?;
        types &= types - 1;
        Some(bit as usize)
    })
}
