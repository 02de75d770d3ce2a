//! Finds a family's records by the hash of their keys.
//!
//! Places only grow, and the log drops its lowest ones first. So a lane frees itself when its place
//! leaves the log, each bucket reuses its lanes in turn, and nothing is ever deleted or swept.

use seine_model::prefetch;

use super::log::Place;
use crate::wire::lanes_with;

const LANES: usize = 12;
/// Records for each bucket: at most when an index is made, when it is full, and when it is too large.
const MADE_WITH: usize = 6;
const FULL_WITH: usize = 9;
const SPARSE_WITH: usize = 2;

/// One cache line.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u8; LANES],
    /// The low byte is the lane to use next. The rest is that of the last place that found the
    /// bucket full.
    turn: u32,
    places: [Place; LANES],
}

impl Bucket {
    #[inline(always)]
    fn tag(hash: u64) -> u8 {
        hash as u8 | u8::from(hash as u8 == 0)
    }

    /// Returns false if it is full.
    #[inline(always)]
    fn add(&mut self, hash: u64, place: Place, floor: Place) -> bool {
        let lane = usize::from(self.turn as u8);
        // SAFETY: only this sets the lane.
        unsafe { std::hint::assert_unchecked(lane < LANES) };
        let is_free = self.places[lane] < floor;
        if is_free {
            (self.tags[lane], self.places[lane]) = (Self::tag(hash), place);
            self.turn = if lane + 1 < LANES { self.turn + 1 } else { self.turn - lane as u32 };
        } else {
            self.turn = place & !0xff | lane as u32;
        }
        is_free
    }

    /// A bit for each lane with this tag.
    #[inline(always)]
    fn lanes_with(&self, tag: u8) -> u32 {
        // SAFETY: a bucket starts with 16 bytes of numbers.
        lanes_with(unsafe { &*(&raw const *self).cast() }, tag) % (1 << LANES)
    }
}

pub struct Index(Box<[Bucket]>);

impl Index {
    /// `luck` adds up to half, so that families which grow alike do not all pause at once.
    pub fn for_records(records: usize, luck: u8) -> Self {
        let buckets = records / MADE_WITH;
        Self(vec![Bucket::default(); buckets + buckets * usize::from(luck) / 512 + 1].into())
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    #[inline(always)]
    pub fn is_full(&self, records: usize) -> bool {
        records >= self.0.len() * FULL_WITH
    }

    pub fn is_sparse(&self, records: usize) -> bool {
        records < (self.0.len() - 1) * SPARSE_WITH
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.0.len() as u128) >> 64) as usize
    }

    #[inline(always)]
    fn first_bucket(&self, hash: u64) -> &Bucket {
        // SAFETY: there is one at least, and a home is a fraction of their count.
        unsafe { self.0.get_unchecked(self.home(hash)) }
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.0.len() { 0 } else { bucket + 1 }
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u64) {
        prefetch(self.0.as_ptr().wrapping_add(self.home(hash)));
    }

    /// The first place that may have this hash, or 0. It takes no branch, which would often be guessed wrong.
    #[inline(always)]
    pub fn guess(&self, hash: u64) -> Place {
        let bucket = self.first_bucket(hash);
        let lanes = bucket.lanes_with(Bucket::tag(hash));
        let place = bucket.places[(lanes | 1 << (LANES - 1)).trailing_zeros() as usize];
        std::hint::select_unpredictable(lanes != 0, place, 0)
    }

    /// The first place that [`Self::find`] would try, or else whether it would try none.
    #[inline(always)]
    pub fn first(&self, hash: u64, floor: Place) -> Result<Place, bool> {
        let bucket = self.first_bucket(hash);
        match bucket.lanes_with(Bucket::tag(hash)) {
            0 => Err(bucket.turn < floor),
            lanes => bucket
                .places
                .get(lanes.trailing_zeros() as usize)
                .copied()
                .filter(|it| *it >= floor)
                .ok_or(false),
        }
    }

    /// Offers `pick` each place that may have this hash. Those below `floor` have left the log.
    #[inline(always)]
    pub fn find<T>(
        &self,
        hash: u64,
        floor: Place,
        mut pick: impl FnMut(Place) -> Option<T>,
    ) -> Option<T> {
        let (home, tag) = (self.home(hash), Bucket::tag(hash));
        let mut at = home;
        loop {
            let bucket = &self.0[at];
            let mut lanes = bucket.lanes_with(tag);
            while lanes != 0 {
                let lane = lanes.trailing_zeros();
                if let place = bucket.places[lane as usize]
                    && place >= floor
                    && let found @ Some(_) = pick(place)
                {
                    return found;
                }
                lanes &= lanes - 1;
            }
            if bucket.turn < floor {
                return None;
            }
            at = Some(self.after(at)).filter(|&next| next != home)?;
        }
    }

    /// The place must be the highest so far, and the index must not be full.
    #[inline(always)]
    pub fn add(&mut self, hash: u64, place: Place, floor: Place) {
        let home = self.home(hash);
        // SAFETY: as in `first_bucket`.
        if !unsafe { self.0.get_unchecked_mut(home) }.add(hash, place, floor) {
            self.add_after(home, (hash, place), floor);
        }
    }

    #[inline(never)]
    fn add_after(&mut self, home: usize, (hash, place): (u64, Place), floor: Place) {
        let mut at = self.after(home);
        while !self.0[at].add(hash, place, floor) {
            at = self.after(at);
        }
    }

    /// Nothing finds this place any more. Its lane stays in use until the place leaves the log.
    pub fn hide(&mut self, hash: u64, place: Place) {
        let mut at = self.home(hash);
        loop {
            let bucket = &mut self.0[at];
            if let Some(lane) = bucket.places.iter().position(|&own| own == place) {
                return bucket.tags[lane] = 0;
            }
            at = self.after(at);
        }
    }
}
