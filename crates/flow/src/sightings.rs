//! The packets that were [lately seen](crate::seen_twice). Each is kept so briefly that it is never swept:
//! each skew has a table, which is emptied after the next.
//!
//! Most look-ups find nothing, and read only a line of tags. A group fills in order, so few lines are written at a time.

use seine_model::{SKEW, Time};

use crate::key::Seed;
use crate::memories::{MS, Name};
use crate::table::{Reaper, Table};

const TIME_AT: u32 = 24;
const HOP_BITS: u32 = 3;
const NAME_MASK: u64 = (1 << TIME_AT) - 1;

/// A name, and the low 40 bits of the millisecond in which it was seen.
#[derive(Clone, Copy, Default)]
#[repr(align(16))]
struct Sighting([u64; 2]);

impl Sighting {
    #[inline(always)]
    fn new(Name(first, second): Name, now: Time) -> Self {
        Self([first, (now / MS) << TIME_AT | second])
    }

    #[inline(always)]
    fn is_of(self, Name(first, second): Name) -> bool {
        (self.0[0] == first) & (self.0[1] & NAME_MASK == second)
    }

    /// It leaves out the bits in which the name of a packet and that of its place differ, so that the two share
    /// their lines. Those of the sources beyond the first 255 do not.
    #[inline(always)]
    fn kin(self) -> (u64, u64) {
        (self.0[0] >> u8::BITS, (self.0[1] & NAME_MASK) >> HOP_BITS)
    }

    #[inline(always)]
    fn hash(self, seed: &Seed) -> u64 {
        seed.hash(self.kin().0, self.kin().1)
    }

    /// In whole milliseconds, if it is recent.
    #[inline(always)]
    fn age(self, now: Time) -> Option<Time> {
        let ms = (now / MS).wrapping_sub(self.0[1] >> TIME_AT) & u64::MAX >> TIME_AT;
        (ms < SKEW / MS).then_some(ms * MS)
    }
}

impl Reaper<Sighting> for Seed {
    const LONGEST_LAP: Time = SKEW;

    #[inline(always)]
    fn hash(&self, sighting: &Sighting) -> u64 {
        sighting.hash(self)
    }

    fn has_expired(&self, _: &Sighting) -> bool {
        false
    }
}

pub struct Sightings {
    seed: Seed,
    /// Those of the present skew, and of the one before.
    tables: [Table<Sighting>; 2],
    /// How many skews lie before the present one.
    present: u64,
}

impl Sightings {
    pub const SAVED_BYTES: usize = size_of::<Sighting>();

    pub fn new(seed: Seed) -> Self {
        Self { seed, tables: Default::default(), present: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        self.tables.iter().map(Table::memory_bytes).sum()
    }

    #[inline]
    pub fn prefetch_roots(&self) {
        self.tables.iter().for_each(Table::prefetch_root);
    }

    /// Starts loading the tags, and then where new ones will go. A burst that is far shorter than a skew would
    /// use few of them.
    #[inline]
    pub fn prefetch(&self, (packets, span): (usize, Time), has_tags: bool) {
        match has_tags {
            _ if span < SKEW / 16 => {}
            false => self.tables.iter().for_each(|table| table.prefetch_groups(packets)),
            true => self.tables[0].prefetch_vacancies(packets),
        }
    }

    /// How long ago the name was seen, if lately. It counts as seen now if that answer passes `notes`.
    #[inline(always)]
    pub fn look_up(
        &mut self,
        name: Name,
        now: Time,
        notes: impl FnOnce(Option<Time>) -> bool,
    ) -> Option<Time> {
        self.advance(now);
        let Self { seed, tables: [present, earlier], .. } = self;
        let new = Sighting::new(name, now);
        let hash = new.hash(seed);
        let is_meant = |it: &Sighting| it.is_of(name);
        if let Some(place) = present.find(hash, is_meant) {
            let known = present.at(place);
            let age = known.age(now);
            *known = if notes(age) { new } else { *known };
            return age;
        }
        let age = earlier.find(hash, is_meant).and_then(|place| earlier.at(place).age(now));
        if notes(age) {
            present.add(hash, new, seed);
        }
        age
    }

    /// Notes a name and that of its place, if nothing like either has been seen. Says whether that was so.
    #[inline(always)]
    pub fn note_if_unknown(&mut self, names: [Name; 2], now: Time) -> bool {
        self.advance(now);
        let (Self { seed, tables, .. }, [new, place]) =
            (self, names.map(|it| Sighting::new(it, now)));
        let (hash, is_like) = (new.hash(seed), |it: &Sighting| it.kin() == new.kin());
        let is_unknown = is_like(&place)
            && tables[0].find(hash, is_like).is_none()
            && tables[1].find(hash, is_like).is_none();
        if is_unknown {
            tables[0].add(hash, new, seed);
            tables[0].add(hash, place, seed);
        }
        is_unknown
    }

    /// Notes a name that has not been seen lately.
    #[inline(always)]
    pub fn note_new(&mut self, name: Name, now: Time) {
        self.advance(now);
        let new = Sighting::new(name, now);
        self.tables[0].add(new.hash(&self.seed), new, &mut self.seed);
    }

    /// Forgets those that are over one skew older than the present one.
    #[inline(always)]
    pub fn advance(&mut self, now: Time) {
        if now / SKEW > self.present {
            self.turn(now / SKEW);
        }
    }

    #[cold]
    fn turn(&mut self, present: u64) {
        if std::mem::replace(&mut self.present, present) + 1 < present {
            self.tables[0] = Table::default();
        }
        self.tables.swap(0, 1);
        let [present, earlier] = &mut self.tables;
        present.clear_for(earlier.len(), &mut self.seed);
    }

    /// Returns how many it has appended.
    pub fn save(&self, now: Time, out: &mut Vec<u8>) -> usize {
        let recent =
            self.tables.iter().rev().flat_map(Table::records).filter(|it| it.age(now).is_some());
        let saved = recent.map(|it| it.0.map(u64::to_le_bytes));
        saved.inspect(|words| out.extend_from_slice(words.as_flattened())).count()
    }

    pub fn load(&mut self, now: Time, saved: &[[u8; Self::SAVED_BYTES]]) {
        self.advance(now);
        // They come in the order of their hashes.
        self.tables.iter_mut().for_each(|table| table.reserve(saved.len(), &mut self.seed));
        for both in saved.iter().copied().map(u128::from_le_bytes) {
            let sighting = Sighting([both as u64, (both >> 64) as u64]);
            let Some(age) = sighting.age(now) else { continue };
            let table = &mut self.tables[usize::from(age > now % SKEW)];
            table.add(sighting.hash(&self.seed), sighting, &mut self.seed);
        }
    }
}

#[test]
fn it_agrees_with_a_map_through_bursts_lulls_and_saves() {
    let (rng, seed) = (&mut fastrand::Rng::with_seed(1), Seed::new(1));
    let (mut sightings, mut map, mut now) =
        (Sightings::new(seed), std::collections::HashMap::new(), 0);
    let mut known = 0;
    for step in 0..200_000 {
        now += rng.u64(..if step / 20_000 % 2 == 0 { MS / 10 } else { 20 * MS });
        let (name, notes) = ((rng.u64(1..1000) << 7, rng.u64(..4)), rng.bool());
        let age = map.get(&name).map(|then| (now / MS - then) * MS).filter(|age| *age < SKEW);
        assert_eq!(sightings.look_up(Name(name.0, name.1), now, |_| notes), age);
        known += usize::from(age.is_some());
        map.extend(notes.then_some((name, now / MS)));
        sightings.advance(now);
        if step % 7_000 == 0 {
            let mut saved = Vec::new();
            assert_eq!(sightings.save(now, &mut saved) * Sightings::SAVED_BYTES, saved.len());
            sightings = Sightings::new(seed);
            sightings.load(now, saved.as_chunks().0);
        }
    }
    assert!(known > 20_000);
    sightings.advance(now + 2 * SKEW);
    assert_eq!(sightings.memory_bytes(), 0);
}
