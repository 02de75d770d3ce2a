//! Finds frames that a capture has seen only once, by which another can find its place.

use foldhash::HashMap;
use seine_capture::Frame;
use seine_model::Time;

use crate::message::tap::{Landmark, OVERLAP};

/// It follows only the hashes under a limit, which it moves to keep about this many. So a busy
/// tap pays a comparison for each frame, and a rare frame among repeated ones is still found.
const MOST_FOLLOWED: usize = 4_096;
/// A mark lists this many of the newest, and then ever older ones, in case those recur.
const NEWEST_LISTED: usize = 8;

struct Sighting {
    time: Time,
    /// The frames that the capture had read with it.
    place: u64,
    is_unique: bool,
}

pub(super) struct Landmarks {
    highest_hash: u32,
    sightings: HashMap<u32, Sighting>,
}

impl Landmarks {
    pub fn new() -> Self {
        Self { highest_hash: u32::MAX, sightings: HashMap::default() }
    }

    /// The capture had read `before` frames before these.
    pub fn note(&mut self, frames: &[Frame], hashes: &[u32], before: u64) {
        for (place, &hash) in hashes.iter().enumerate() {
            if hash <= self.highest_hash {
                self.sight(hash, frames[place].time, before + place as u64 + 1);
            }
        }
    }

    #[inline(never)]
    fn sight(&mut self, hash: u32, time: Time, place: u64) {
        let recur = |last: &mut Sighting| {
            *last = Sighting { time, place, is_unique: last.time + OVERLAP < time };
        };
        let first = Sighting { time, place, is_unique: true };
        self.sightings.entry(hash).and_modify(recur).or_insert(first);
        if self.sightings.len() > MOST_FOLLOWED {
            self.highest_hash /= 2;
            self.sightings.retain(|hash, _| *hash <= self.highest_hash);
        }
    }

    pub fn shift(&mut self, shift: i64) {
        self.sightings.values_mut().for_each(|it| it.time = it.time.saturating_add_signed(shift));
    }

    /// Those of a mark at this time and place, newest first.
    pub fn list(&mut self, until: Time, place: u64) -> Vec<Landmark> {
        let unique = self.sightings.iter().filter(|(_, sighting)| sighting.is_unique);
        let landmark = |(&hash, it): (&u32, &Sighting)| Landmark {
            hash,
            time: it.time,
            frames_after: place - it.place,
        };
        let mut unique: Vec<_> = unique.map(landmark).collect();
        let (age, mut older) = (|landmark: &Landmark| landmark.frames_after, Vec::new());
        // The later ones may all be the first round of a loop.
        let last_sure = unique.iter().filter(|it| it.time + OVERLAP < until).map(age).min();
        while unique.len() > NEWEST_LISTED {
            let half = (unique.len() / 2).max(NEWEST_LISTED);
            older.push(*unique.select_nth_unstable_by_key(half, age).1);
            unique.truncate(half);
        }
        unique.sort_unstable_by_key(age);
        // The newest stay, however old they are.
        let kept_back = unique.last().map(age);
        self.sightings.retain(|_, it| {
            let age = Some(place - it.place);
            until <= it.time + OVERLAP || it.is_unique && (age <= kept_back || age == last_sure)
        });
        if self.sightings.len() < MOST_FOLLOWED / 4 {
            self.highest_hash = self.highest_hash << 1 | 1;
        }
        unique.extend(older.into_iter().rev());
        unique
    }
}
