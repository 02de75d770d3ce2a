//! Which journals and partitions there are. A *reshape* replaces all groups of a tier by a new
//! *generation*. No group ever changes its share, and no number is used twice, so an old disk or a
//! late message can only be of a group that is gone.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use seine_model::Time;
use serde::{Deserialize, Serialize};

use crate::map::{GroupId, KeeperId, Map, Shape, SourceId};
use crate::store::CELLS;

/// Replicas of one tier.
const MOST_ON_A_KEEPER: usize = 256;

const MOST_GROUPS: u16 = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    Journals,
    Partitions,
}

impl Tier {
    pub const ALL: [Self; 2] = [Self::Journals, Self::Partitions];

    pub fn group(self, number: u16) -> GroupId {
        match self {
            Self::Journals => GroupId::Journal(number),
            Self::Partitions => GroupId::Partition(number),
        }
    }

    /// Each replica has files, timers and heartbeats of its own, and more would starve the others'.
    pub fn check_fit(self, count: u16, replicas: u8, keepers: usize) -> Result<(), String> {
        let most = MOST_ON_A_KEEPER * keepers.max(replicas.into()) / usize::from(replicas.max(1));
        let refusal =
            || format!("{keepers} keepers can hold {most} {self}; for more, add keepers first");
        (usize::from(count) <= most).then_some(()).ok_or_else(refusal)
    }

    /// Cells move whole, and a partition needs one.
    pub fn most(self, shape: &Shape) -> u16 {
        match self {
            Self::Journals => MOST_GROUPS,
            Self::Partitions => shape.partitions.saturating_mul(CELLS as u16).min(MOST_GROUPS),
        }
    }
}

impl fmt::Display for Tier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Journals { "journals" } else { "partitions" })
    }
}

/// How many groups a tier should have. `None` follows the keepers and taps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCount(pub Option<u16>);

impl FromStr for GroupCount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.parse() {
            Ok(count @ 1..=MOST_GROUPS) => Ok(Self(Some(count))),
            _ if text == "auto" => Ok(Self(None)),
            _ => Err(format!("give a number from 1 to {MOST_GROUPS}, or `auto`")),
        }
    }
}

/// Groups with consecutive numbers, among which all cells or sources are dealt in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub first: u16,
    pub count: u16,
    /// The horizon when the copying began. Shards report to partitions from then on.
    pub fed_from: Time,
    /// The horizon at the switch. Partitions report to the central one from then on.
    pub serves_from: Time,
}

impl Generation {
    pub const fn new(first: u16, count: u16) -> Self {
        Self { first, count, fed_from: 0, serves_from: 0 }
    }

    pub fn is_sound(&self, most: u16) -> bool {
        (1..=most).contains(&self.count) && self.first.checked_add(self.count).is_some()
    }

    pub fn numbers(&self) -> Range<u16> {
        self.first..self.first + self.count
    }

    pub fn groups(&self, tier: Tier) -> impl Iterator<Item = GroupId> + use<> {
        self.numbers().map(move |number| tier.group(number))
    }

    pub fn journal_of(&self, source: SourceId) -> u16 {
        self.first + (source % u32::from(self.count)) as u16
    }

    /// Which of its partitions has one of the cluster's cells, and as which of its own.
    #[inline]
    pub fn place_of(&self, cell: u16) -> (u16, u16) {
        (cell % self.count, cell / self.count)
    }

    /// The cluster's cells that one of its partitions has.
    pub fn cells_of(&self, nth: u16, shape: &Shape) -> impl ExactSizeIterator<Item = u16> + use<> {
        (nth..shape.partitions.saturating_mul(CELLS as u16)).step_by(self.count.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Steady,
    /// The next groups elect their leaders. Nothing depends on them yet.
    Founding(Generation),
    /// They get the cells, or the sources' ledgers.
    Copying(Generation),
    /// The former groups pass on their last output, or their batches.
    Retiring(Generation),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub serving: Generation,
    pub step: Step,
    /// How many groups the operator has asked for.
    pub asked: Option<u16>,
    /// No group has had this number, or a higher one.
    pub unused: u16,
}

impl Layout {
    pub fn generations(&self) -> impl Iterator<Item = Generation> + use<> {
        let other = match self.step {
            Step::Steady => None,
            Step::Founding(it) | Step::Copying(it) | Step::Retiring(it) => Some(it),
        };
        [self.serving].into_iter().chain(other)
    }

    pub fn has(&self, number: u16) -> bool {
        self.generations().any(|generation| generation.numbers().contains(&number))
    }

    /// The generations of partitions that shards report to, each with its span of packet time.
    pub fn fed(&self) -> impl Iterator<Item = (Generation, Range<Time>)> + use<> {
        let other = match self.step {
            Step::Steady | Step::Founding(_) => None,
            Step::Copying(next) => Some((next, next.fed_from..Time::MAX)),
            Step::Retiring(former) => Some((former, former.fed_from..self.serving.serves_from)),
        };
        [(self.serving, self.serving.fed_from..Time::MAX)].into_iter().chain(other)
    }
}

impl Map {
    pub fn layout(&self, tier: Tier) -> Layout {
        self.layouts.get(&tier).copied().unwrap_or_else(|| {
            let count = match tier {
                Tier::Journals => self.shape.journals,
                Tier::Partitions => self.shape.partitions,
            };
            let serving = Generation::new(0, count);
            let asked = (!self.shape.follows.contains(&tier)).then_some(count);
            Layout { serving, step: Step::Steady, asked, unused: count }
        })
    }

    pub fn journals(&self) -> Layout {
        self.layout(Tier::Journals)
    }

    pub fn partitions(&self) -> Layout {
        self.layout(Tier::Partitions)
    }

    /// What a cluster like this one, as it is now, would be founded with.
    pub fn present_shape(&self) -> Shape {
        let [journals, partitions] = Tier::ALL.map(|tier| self.layout(tier).serving.count);
        let follows = Tier::ALL.into_iter().filter(|it| self.layout(*it).asked.is_none()).collect();
        Shape { journals, partitions, follows, ..self.shape.clone() }
    }

    /// Whether it has the groups of its shape and layouts, and no others.
    pub(super) fn has_its_groups(&self) -> bool {
        let mut groups = Vec::from_iter(self.shape.lasting_groups());
        for tier in Tier::ALL {
            for generation in self.layout(tier).generations() {
                if !generation.is_sound(tier.most(&self.shape)) {
                    return false;
                }
                groups.extend(generation.groups(tier));
            }
        }
        groups.sort();
        self.groups.keys().eq(&groups)
    }

    /// Whether anything waits for this group if it has no leader.
    pub fn relies_on(&self, group: GroupId) -> bool {
        let (layout, number) = match group {
            GroupId::Journal(number) => (self.journals(), number),
            GroupId::Partition(number) => (self.partitions(), number),
            _ => return true,
        };
        !matches!(layout.step, Step::Founding(next) if next.numbers().contains(&number))
    }

    pub fn ended_groups(&self) -> impl Iterator<Item = GroupId> {
        let used = self.layouts.iter().flat_map(|(tier, it)| (0..it.unused).map(|n| tier.group(n)));
        used.filter(|group| !self.groups.contains_key(group))
    }

    pub fn is_reshaping(&self) -> bool {
        self.layouts.values().any(|layout| layout.step != Step::Steady)
    }
}

/// What control commits to take a reshape to its next [`Step`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Transition {
    /// With each group's members.
    Found(Vec<Vec<KeeperId>>),
    Copy,
    /// For journals, with the number of each source's batches that the former ones have stored.
    Switch(BTreeMap<SourceId, u64>),
    /// Drops the generation that does not serve.
    End,
}

/// How far a new partition or an old journal has come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Readiness {
    ToSwitch(BTreeMap<SourceId, u64>),
    ToEnd,
}

#[test]
fn every_cell_has_one_place_and_the_first_generation_is_laid_out_as_in_earlier_releases() {
    use crate::store::{cell_of, share_of};

    let shape = Shape { partitions: 3, ..Shape::smallest() };
    for count in 1..=Tier::Partitions.most(&shape) {
        let generation = Generation::new(7, count);
        for cell in 0..96 {
            let (nth, own) = generation.place_of(cell);
            assert_eq!(generation.cells_of(nth, &shape).nth(own.into()), Some(cell));
        }
        assert_eq!((0..count).map(|nth| generation.cells_of(nth, &shape).len()).sum::<usize>(), 96);
    }
    let rng = &mut fastrand::Rng::with_seed(1);
    for route in (0..1_000).map(|_| rng.u64(..)) {
        let place = Generation::new(0, 3).place_of(cell_of(route, 3));
        assert_eq!(place, ((route % 3) as u16, share_of(route)));
    }
}
