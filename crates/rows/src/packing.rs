//! When a table should look for keys to hand over. That doubles what a flood costs in CPU, so it can
//! wait until the memory is needed.

use std::ops::Range;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

/// Each owner packs from a fullness of its own on. So no more do than the memory needs, and they do not begin at once,
/// which would hold alerts up. All pack before it is half full, when bands begin to move.
const BEGINS_AT_PERCENT: Range<usize> = 25..45;
static FULL_PERCENT: AtomicU8 = AtomicU8::new(100);

/// That fullness, for all tables that share one owner's rows. Their keys share rows only if they are packed together.
#[derive(Clone, Copy, Default)]
pub struct Onset(Option<u8>);

/// One table's.
#[derive(Clone, Copy, Default)]
pub struct Packing {
    /// The keys that it was left with.
    pub kept: usize,
}

impl Packing {
    /// Fewer would not pay for the pages.
    pub const LEAST_KEYS: usize = 512;

    /// Tells all tables of this process how full the memory is. Until then they take it for full.
    pub fn set_memory_share(share: f64) {
        FULL_PERCENT.store((share * 100.0) as u8, Relaxed);
    }

    /// It reads all keys, so they must have grown by half.
    pub fn is_due(&mut self, keys: usize, least: usize, onset: &mut Onset) -> bool {
        self.is_due_at(FULL_PERCENT.load(Relaxed), (keys, least), onset)
    }

    fn is_due_at(&mut self, percent: u8, (keys, least): (usize, usize), onset: &mut Onset) -> bool {
        self.kept = self.kept.min(keys);
        let own = (BEGINS_AT_PERCENT.start + keys % BEGINS_AT_PERCENT.len()) as u8;
        keys >= self.kept + self.kept / 2 + least && percent >= *onset.0.get_or_insert(own)
    }
}

#[test]
fn owners_begin_one_after_another_as_the_memory_fills_and_end_as_it_empties() {
    let mut owners = [([Packing::default(); 2], Onset::default()); 20];
    let due = [24, 30, 40, 44, 40, 30, 24].map(|percent| {
        let sizes = (1_000 * usize::from(percent)..).zip(&mut owners);
        let due = sizes.filter_map(|(keys, ([first, second], onset))| {
            let is_due = first.is_due_at(percent, (keys, 512), onset);
            assert_eq!(second.is_due_at(percent, (keys + 7, 512), onset), is_due);
            is_due.then_some(())
        });
        due.count()
    });
    assert_eq!(due, [0, 6, 16, 20, 16, 6, 0]);
}
