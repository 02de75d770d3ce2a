//! When a table should look for keys to hand over. That doubles what a flood costs in CPU, so it can
//! wait until the memory is needed.

use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// Each table begins at a fullness of its own, since all at once would hold alerts up.
const BEGINS_AT_PERCENT: Range<usize> = 25..55;
/// Its owner's tables then go on until the memory is emptier than this.
const ENDS_AT_PERCENT: u8 = 15;
static FULL_PERCENT: AtomicU8 = AtomicU8::new(100);

#[derive(Clone, Copy, Default)]
pub struct Packing {
    /// The keys that it was left with.
    pub kept: usize,
    begins_at_percent: Option<u8>,
}

impl Packing {
    /// Fewer would not pay for the pages.
    pub const LEAST_KEYS: usize = 512;

    /// Tells all tables of this process how full the memory is. Until then they take it for full.
    pub fn set_memory_share(share: f64) {
        FULL_PERCENT.store((share * 100.0) as u8, Relaxed);
    }

    /// It reads all keys, so they must have grown by half. Its owner `has_begun` if it has rows.
    pub fn is_due(&mut self, keys: usize, least: usize, has_begun: bool) -> bool {
        let percent = FULL_PERCENT.load(Relaxed);
        self.is_due_at(
            if has_begun && percent >= ENDS_AT_PERCENT { 100 } else { percent },
            keys,
            least,
        )
    }

    fn is_due_at(&mut self, full_percent: u8, keys: usize, least: usize) -> bool {
        self.kept = self.kept.min(keys);
        let own = (BEGINS_AT_PERCENT.start + keys % BEGINS_AT_PERCENT.len()) as u8;
        keys >= self.kept + self.kept / 2 + least
            && full_percent >= *self.begins_at_percent.get_or_insert(own)
    }
}

#[test]
fn tables_begin_one_after_another_as_the_memory_fills() {
    let mut tables = [Packing::default(); 30];
    let due = [24, 30, 45, 54].map(|percent| {
        let sizes = (1_000 * usize::from(percent)..).zip(&mut tables);
        sizes.map(|(keys, table)| usize::from(table.is_due_at(percent, keys, 512))).sum::<usize>()
    });
    assert_eq!(due, [0, 6, 21, 30]);
}
