//! Times and counts that are far beyond any real one make their message malformed. Whoever takes the
//! others can then add to them without a check.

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
