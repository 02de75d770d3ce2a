//! Times and counts that are far beyond any real one make their message malformed. Whoever takes the
//! others can then add to them without a check. A duration is cut down instead, since some mean "ever".

use std::time::Duration;

use serde::de::{Deserialize, Deserializer, Error};

/// Halfway from the latest time that a batch may have to the end of the type.
const MOST: u64 = 7 << 61;

pub(super) fn bounded<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Copy + Into<Option<u64>>,
{
    let number = T::deserialize(deserializer)?;
    (number.into() <= Some(MOST))
        .then_some(number)
        .ok_or_else(|| Error::custom("a number is too large"))
}

/// A [`Duration`] holds a billion of these.
const LONGEST: Duration = Duration::from_nanos(MOST);

pub(super) fn capped<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Ok(Duration::deserialize(deserializer)?.min(LONGEST))
}

/// The same for one that comes with a number, if at all.
pub(super) fn capped_beside<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<(u64, Duration)>, D::Error> {
    let pair: Option<(u64, Duration)> = Deserialize::deserialize(deserializer)?;
    Ok(pair.map(|(number, duration)| (number, duration.min(LONGEST))))
}
