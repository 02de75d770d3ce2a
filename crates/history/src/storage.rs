use serde::{Deserialize, Serialize};

/// The cluster whose records these are. One archive may outlive several, and covers each apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub cluster: u64,
    pub shards: u16,
}

/// One course of a cluster's time. Keepers that are put back to a copy take another, on which the same span
/// may have other records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    pub origin: Origin,
    /// Of control's log: the name and the first index of each era, oldest first. Format 1 has none.
    #[serde(default)]
    pub eras: Vec<(u64, u64)>,
    /// Its records rest on that log up to here.
    #[serde(default)]
    pub index: u64,
}

impl From<Origin> for Timeline {
    fn from(origin: Origin) -> Self {
        Self { origin, ..Self::default() }
    }
}

impl Timeline {
    fn era_at(&self, index: u64) -> u64 {
        self.eras.iter().rfind(|(_, start)| *start <= index).map_or(0, |(name, _)| *name)
    }

    pub fn goes_on_from(&self, earlier: &Self) -> bool {
        self.origin == earlier.origin
            && earlier.index <= self.index
            && (earlier.eras.is_empty()
                || self.era_at(earlier.index) == earlier.era_at(earlier.index))
    }

    /// Whether both have the same records for any span that both have passed.
    pub fn is_kin(&self, other: &Self) -> bool {
        self.goes_on_from(other) || other.goes_on_from(self)
    }
}

#[test]
fn a_restored_copy_is_kin_only_to_what_came_before_the_copy() {
    let at = |index, eras: &[_]| Timeline { index, eras: eras.into(), ..Timeline::default() };
    let restored = at(30, &[(1, 5), (3, 21)]);
    let others = [at(0, &[]), at(20, &[(1, 5)]), at(21, &[(1, 5)]), at(50, &[(1, 5), (2, 25)])];
    assert_eq!(others.map(|it| it.is_kin(&restored)), [true, true, false, false]);
    assert!(restored.is_kin(&at(99, &[(1, 5), (3, 21), (4, 31)])));
}
