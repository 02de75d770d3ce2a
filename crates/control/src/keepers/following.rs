//! How many journals and partitions suit the keepers and taps, where the operator has not said.

use std::collections::BTreeMap;
use std::time::Duration;

use super::placement::Placer;
use crate::Control;
use crate::message::layout::{Step, Tier};
use crate::message::map::{Placement, Shape};
use crate::timers::{PLAN_EVERY, RESHAPE_AFTER};

#[derive(Default)]
pub(crate) struct Following {
    /// For each tier that is far from the number which suits it: that number, and since when.
    better: BTreeMap<Tier, (u16, Duration)>,
    read_at: Duration,
}

impl Following {
    pub fn read(&mut self, control: &Control, placer: &Placer, now: Duration) {
        if now < self.read_at && !control.map.is_reshaping() {
            return;
        }
        self.read_at = now + PLAN_EVERY;
        for tier in Tier::ALL {
            let known = self.better.remove(&tier);
            if let Some(count) = better_count(tier, control, placer, now) {
                self.better.insert(tier, known.filter(|it| it.0 == count).unwrap_or((count, now)));
            }
        }
    }

    pub fn wanted(&self, tier: Tier, control: &Control, now: Duration) -> u16 {
        let layout = control.map.layout(tier);
        layout.asked.unwrap_or(match (layout.step, self.better.get(&tier)) {
            (Step::Founding(next) | Step::Copying(next), _) => next.count,
            (_, Some(&(count, since))) if now - since >= RESHAPE_AFTER => count,
            _ => layout.serving.count,
        })
    }
}

/// `None` during a fault, which says nothing about the size that the cluster should have.
fn better_count(tier: Tier, control: &Control, placer: &Placer, now: Duration) -> Option<u16> {
    let (map, layout) = (&control.map, control.map.layout(tier));
    let keepers = || map.keepers.keys().filter(|keeper| !control.retired.contains(keeper));
    let is_whole = || {
        let holders = map.groups.values().flat_map(Placement::holders);
        holders.chain(keepers().copied()).all(|keeper| placer.is_up(keeper, now))
            && control.wait.holes.0.is_empty()
    };
    (layout.asked.is_none() && layout.step == Step::Steady && is_whole()).then_some(())?;
    let keepers = keepers().count() as u16;
    let sources = map.sources.values().zip(control.progress.values());
    let taps = sources.filter(|(info, progress)| info.live && !progress.standing.is_sealed());
    let present = layout.serving.count;
    let count = suiting(tier, &map.shape, present, (keepers, taps.count() as u16));
    (2 * count.max(present) >= 3 * count.min(present)).then_some(count)
}

/// With no spare keeper, more groups would only cost more commits on the same ones. A journal is kept
/// for a tap that has stopped, since most come back.
fn suiting(tier: Tier, founded: &Shape, present: u16, (keepers, taps): (u16, u16)) -> u16 {
    let has_spares = keepers > founded.replicas.into();
    let count = match tier {
        Tier::Journals if has_spares => present.max(taps).min(keepers),
        Tier::Journals => founded.journals.min(keepers),
        Tier::Partitions if has_spares => Shape::partitions_for(keepers),
        Tier::Partitions => founded.partitions.min(Shape::partitions_for(keepers)),
    };
    count.clamp(1, tier.most(founded))
}

#[test]
fn counts_grow_with_keepers_and_taps_and_return_to_the_first_ones() {
    let founded = Shape { replicas: 3, ..Shape::smallest() };
    let suits = |present, sizes| Tier::ALL.map(|tier| suiting(tier, &founded, present, sizes));
    assert_eq!(suits(1, (3, 8)), [1, 1]);
    assert_eq!(suits(1, (6, 2)), [2, 4]);
    assert_eq!(suits(1, (6, 64)), [6, 4]);
    assert_eq!(suits(6, (6, 0)), [6, 4]);
    assert_eq!(suits(6, (3, 64)), [1, 1]);
    assert_eq!(suits(1, (90, 64)), [64, 32]);
}
