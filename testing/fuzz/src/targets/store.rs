//! The store's saved tables and the updates that it applies to them.
//!
//! The input's parts are a keyed partition's state, the central one's, and updates.

use seine_detect::{Detector, Shard};
use seine_model::{Moment, Order, SECOND, Stamp};
use seine_rules::{Central, Keyed};

use crate::pipeline::{BUILT_IN, SECRET, run_shard, slice_of};
use crate::{parts, traffic};

type Update = (u64, Order, Vec<u8>);

pub struct Store {
    keyed: Keyed,
    central: Central,
}

impl Store {
    pub fn new(detector: &Detector) -> Self {
        let program = detector.program();
        Self { keyed: Keyed::new(program.clone(), 1), central: Central::new(program.clone(), 1) }
    }

    /// Whether all were well formed.
    pub fn apply(&mut self, updates: &[Update]) -> bool {
        fn unrouted(updates: &[Update]) -> Vec<(Order, &[u8])> {
            updates.iter().map(|(_, order, bytes)| (*order, &bytes[..])).collect()
        }
        let mut onward = Vec::new();
        let keyed = self.keyed.apply(&unrouted(updates), &mut onward);
        self.central.apply(&unrouted(&onward), &mut Vec::new()).and(keyed).is_ok()
    }

    fn save(&self) -> [Vec<u8>; 2] {
        let (mut keyed, mut central) = (Vec::new(), Vec::new());
        self.keyed.save(&mut keyed);
        self.central.save(&mut central);
        [keyed, central]
    }
}

pub fn run(input: &[u8]) -> bool {
    let (mut parts, program) = (parts::split(input), BUILT_IN.program());
    let keyed = Keyed::load(program.clone(), 1, parts.next().unwrap_or_default());
    let central = Central::load(program.clone(), 1, parts.next().unwrap_or_default());
    let (Ok(keyed), Ok(central)) = (keyed, central) else { return false };
    let mut store = Store { keyed, central };
    let updates = (traffic::START + 20 * SECOND..).zip(parts).map(|(time, bytes)| {
        let moment = Moment::of_packet(Stamp { time, ..Stamp::default() });
        (0, Order { moment, step: 0 }, bytes.to_vec())
    });
    let is_sound = store.apply(&Vec::from_iter(updates));
    store.keyed.expire(traffic::START + 600 * SECOND);
    store.central.expire(traffic::START + 600 * SECOND);
    store.save();
    is_sound
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut shard = Shard::new(BUILT_IN.clone(), SECRET);
    let slice = slice_of(&traffic::frames("", 1200));
    let updates = run_shard(&mut shard, &slice, traffic::START + 20 * SECOND);
    let seed = |updates: &[Update]| {
        let (before, after) = updates.split_at(updates.len() / 2);
        let mut store = Store::new(&BUILT_IN);
        store.apply(before);
        parts::join(store.save().into_iter().chain(after.iter().map(|update| update.2.clone())))
    };
    updates.expect("the slice is sound").chunks(12).map(seed).collect()
}
