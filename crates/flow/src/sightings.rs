//! The packets that were [lately seen](crate::seen_twice). Each is kept so briefly that it is never swept:
//! a later one takes its slot.

use seine_model::{SECOND, SKEW, Time};

use crate::key::Seed;
use crate::memories::{MS, Name};

const SLOTS: usize = 8;
const TIME_AT: u32 = 24;
const NAME_MASK: u64 = (1 << TIME_AT) - 1;
const TRIM_EVERY: Time = 8 * SECOND;

/// A name, and the low 40 bits of the millisecond in which it was seen. A free one is all zeros.
#[derive(Clone, Copy, Default)]
struct Sighting([u64; 2]);

impl Sighting {
    #[inline(always)]
    fn new(Name(first, second): Name, now: Time) -> Self {
        Self([first, (now / MS) << TIME_AT | second])
    }

    #[inline(always)]
    fn name(self) -> Name {
        Name(self.0[0], self.0[1] & NAME_MASK)
    }

    #[inline(always)]
    fn age_ms(self, now: Time) -> u64 {
        (now / MS).wrapping_sub(self.0[1] >> TIME_AT) & u64::MAX >> TIME_AT
    }

    #[inline(always)]
    fn is_recent(self, now: Time) -> bool {
        (self.age_ms(now) < SKEW / MS) & (self.0[0] != 0)
    }
}

/// Two cache lines, which processors load together.
#[derive(Clone, Copy, Default)]
#[repr(C, align(128))]
struct Bucket([Sighting; SLOTS]);

pub struct Sightings {
    seed: Seed,
    /// None, or a power of two.
    buckets: Vec<Bucket>,
    trimmed_at: Time,
}

impl Sightings {
    pub const SAVED_BYTES: usize = size_of::<Sighting>();

    pub fn new(seed: Seed) -> Self {
        Self { seed, buckets: Vec::new(), trimmed_at: 0 }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// How long ago the name was seen, if lately. It counts as seen now if that answer passes `notes`.
    #[inline(always)]
    pub fn look_up(
        &mut self,
        name: Name,
        now: Time,
        notes: impl FnOnce(Option<Time>) -> bool,
    ) -> Option<Time> {
        let slot = self.slot(name, now);
        let age = slot.is_recent(now).then(|| slot.age_ms(now) * MS);
        if notes(age) {
            *slot = Sighting::new(name, now);
        }
        age
    }

    /// The name's own, or else a free one.
    #[inline(always)]
    fn slot(&mut self, name: Name, now: Time) -> &mut Sighting {
        loop {
            let home = self.seed.hash(name.0, name.1).rotate_left(32) as usize
                & self.buckets.len().wrapping_sub(1);
            let (mut same, mut free) = (0_u32, 0_u32);
            if let Some(Bucket(slots)) = self.buckets.get(home) {
                for (at, it) in slots.iter().enumerate() {
                    same |= u32::from((it.name().0 == name.0) & (it.name().1 == name.1)) << at;
                    free |= u32::from(!it.is_recent(now)) << at;
                }
            }
            if let choice @ 1.. = same & !free | free << SLOTS {
                return &mut self.buckets[home].0[choice.trailing_zeros() as usize % SLOTS];
            }
            self.resize((2 * self.buckets.len()).max(1), now);
        }
    }

    #[cold]
    #[inline(never)]
    fn resize(&mut self, buckets: usize, now: Time) {
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets]);
        recent(&old, now).for_each(|it| *self.slot(it.name(), now) = it);
    }

    /// Gives back the memory of a burst that has passed.
    pub fn trim(&mut self, now: Time) {
        if now.abs_diff(self.trimmed_at) >= TRIM_EVERY {
            self.trimmed_at = now;
            match recent(&self.buckets, now).count() {
                0 => self.buckets = Vec::new(),
                few if 2 * few < self.buckets.len() => self.resize(few.next_power_of_two(), now),
                _ => {}
            }
        }
    }

    /// Returns how many it has appended.
    pub fn save(&self, now: Time, out: &mut Vec<u8>) -> usize {
        let saved = recent(&self.buckets, now).map(|it| it.0.map(u64::to_le_bytes));
        saved.inspect(|words| out.extend_from_slice(words.as_flattened())).count()
    }

    pub fn load(&mut self, now: Time, saved: &[[u8; Self::SAVED_BYTES]]) {
        for both in saved.iter().copied().map(u128::from_le_bytes) {
            let sighting = Sighting([both as u64, (both >> 64) as u64]);
            *self.slot(sighting.name(), now) = sighting;
        }
    }
}

fn recent(buckets: &[Bucket], now: Time) -> impl Iterator<Item = Sighting> {
    buckets.iter().flat_map(|bucket| bucket.0).filter(move |it| it.is_recent(now))
}

#[test]
fn it_agrees_with_a_map_through_bursts_lulls_and_saves() {
    let (rng, seed) = (&mut fastrand::Rng::with_seed(1), Seed::new(1));
    let (mut sightings, mut map, mut now) =
        (Sightings::new(seed), std::collections::HashMap::new(), 0);
    let mut known = 0;
    for step in 0..200_000 {
        now += rng.u64(..if step / 20_000 % 2 == 0 { MS / 10 } else { 20 * MS });
        let (name, notes) = ((rng.u64(1..1000), rng.u64(..4)), rng.bool());
        let age = map.get(&name).map(|then| (now / MS - then) * MS).filter(|age| *age < SKEW);
        assert_eq!(sightings.look_up(Name(name.0, name.1), now, |_| notes), age);
        known += usize::from(age.is_some());
        map.extend(notes.then_some((name, now / MS)));
        sightings.trim(now);
        if step % 7_000 == 0 {
            let mut saved = Vec::new();
            assert_eq!(sightings.save(now, &mut saved) * Sightings::SAVED_BYTES, saved.len());
            sightings = Sightings::new(seed);
            sightings.load(now, saved.as_chunks().0);
        }
    }
    assert!(known > 20_000);
    sightings.trim(now + TRIM_EVERY);
    assert_eq!(sightings.memory_bytes(), 0);
}
