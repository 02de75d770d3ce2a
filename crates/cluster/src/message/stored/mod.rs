//! Reads what is on a disk: log entries, snapshots and saved maps, which may be of an earlier
//! format. Messages between nodes never are.
//!
//! Packed values name nothing, so old bytes are first read in their frozen shape. That shape is
//! then read as the present type *by name*, as a JSON file would be. So:
//!
//! | To | Do this to the present type |
//! |---|---|
//! | add a field | give it `#[serde(default)]`, or `default = "…"` with what it meant before |
//! | rename a field or a variant | give it `#[serde(alias = "…")]` |
//! | add a variant, drop or move a field, widen a number | nothing |
//! | anything else | give the frozen shape `#[serde(into = "…")]`, and convert it there |
//!
//! Old commands are applied again at each start until a snapshot replaces them, so they must keep
//! the effect that they had.

macro_rules! shapes {
    ($($(#[$attribute:meta])* $kind:ident $name:ident $body:tt)*) => {$(
        #[derive(Serialize, Deserialize)]
        $(#[$attribute])*
        pub $kind $name $body
    )*};
}

pub(crate) mod v1;
pub mod v2;
pub mod v3;
pub mod v4;
pub mod v5;
pub mod v6;
pub mod v7;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::message::wire::{self, WireError};
use crate::message::{alert_log, checkpoint, control, journal, ledger, map, store};

pub trait Frozen: Serialize + DeserializeOwned {}
impl<T: Serialize + DeserializeOwned> Frozen for T {}

/// A value that outlives the build that wrote it.
pub trait Stored: DeserializeOwned {
    /// Its shapes in formats 1 to 7.
    type V1: Frozen;
    type V2: Frozen;
    type V3: Frozen;
    type V4: Frozen;
    type V5: Frozen;
    type V6: Frozen;
    type V7: Frozen;
    /// From this format on, its bytes are those of the present one, and need no conversion.
    const UNCHANGED_SINCE: u8 = wire::FORMAT;
}

/// Returns the value and the bytes that follow it.
pub fn load<T: Stored>(bytes: &Bytes) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&format) if (T::UNCHANGED_SINCE..wire::FORMAT).contains(&format) => {
            wire::unpack_format(format, bytes)
        }
        Some(&v1::FORMAT) => convert::<T::V1, T>(v1::FORMAT, bytes),
        Some(&v2::FORMAT) => convert::<T::V2, T>(v2::FORMAT, bytes),
        Some(&v3::FORMAT) => convert::<T::V3, T>(v3::FORMAT, bytes),
        _ => load_since_v4::<T::V4, T::V5, T::V6, T::V7, T>(bytes),
    }
}

/// For a value that no format before 4 has. Those give [`WireError::Format`].
pub(crate) fn load_since_v4<V4: Frozen, V5: Frozen, V6: Frozen, V7: Frozen, T: DeserializeOwned>(
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&v4::FORMAT) => convert::<V4, T>(v4::FORMAT, bytes),
        _ => load_since_v5::<V5, V6, V7, T>(bytes),
    }
}

/// Likewise, for one that came with format 5.
pub(crate) fn load_since_v5<V5: Frozen, V6: Frozen, V7: Frozen, T: DeserializeOwned>(
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&v5::FORMAT) => convert::<V5, T>(v5::FORMAT, bytes),
        _ => load_since_v6::<V6, V7, T>(bytes),
    }
}

/// Likewise, for one that came with format 6.
pub(crate) fn load_since_v6<V6: Frozen, V7: Frozen, T: DeserializeOwned>(
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&v6::FORMAT) => convert::<V6, T>(v6::FORMAT, bytes),
        _ => load_since_v7::<V7, T>(bytes),
    }
}

/// Likewise, for one that came with format 7.
pub fn load_since_v7<V7: Frozen, T: DeserializeOwned>(
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&v7::FORMAT) => convert::<V7, T>(v7::FORMAT, bytes),
        _ => wire::unpack(bytes),
    }
}

fn convert<Old: Frozen, T: DeserializeOwned>(
    format: u8,
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    let (old, rest): (Old, _) = wire::unpack_format(format, bytes)?;
    Ok((by_name(&old)?, rest))
}

pub fn by_name<T: DeserializeOwned>(old: &impl Serialize) -> Result<T, WireError> {
    let named = rmp_serde::to_vec_named(old).or(Err(WireError::Malformed))?;
    rmp_serde::from_slice(&named).map_err(|error| WireError::Conversion(error.to_string()))
}

impl map::Charter {
    /// Converts one that was read from a file of this format, as the maps that it founded are.
    pub fn of_format(mut self, format: u32) -> Self {
        let patience = &mut self.shape.tuning.leave_source_after_ms;
        *patience = match format {
            1 => patience.and_then(v1::leave_source_after_ms),
            2..=4 => patience.and_then(v2::leave_source_after_ms),
            _ => *patience,
        };
        self
    }
}

/// Pairs types with the name of their frozen shapes.
macro_rules! stored {
    ($($present:ty => $shape:ident),* $(,)?) => {$(
        impl $crate::message::stored::Stored for $present {
            type V1 = $crate::message::stored::v1::$shape;
            type V2 = $crate::message::stored::v2::$shape;
            type V3 = $crate::message::stored::v3::$shape;
            type V4 = $crate::message::stored::v4::$shape;
            type V5 = $crate::message::stored::v5::$shape;
            type V6 = $crate::message::stored::v6::$shape;
            type V7 = $crate::message::stored::v7::$shape;
        }
    )*};
}
pub(crate) use stored;

stored! {
    seine_model::Alert => Alert,
    control::Command => ControlCommand,
    journal::Command => JournalCommand,
    std::collections::BTreeMap<map::SourceId, ledger::Ledger> => Ledgers,
    map::Map => Map,
    store::Command => StoreCommand,
}

/// No snapshot replaces saved alerts, so converting them would slow every start and search.
impl Stored for alert_log::Append {
    type V1 = v1::Append;
    type V2 = v2::Append;
    type V3 = v3::Append;
    type V4 = v4::Append;
    type V5 = v5::Append;
    type V6 = v6::Append;
    type V7 = v7::Append;
    const UNCHANGED_SINCE: u8 = v4::FORMAT;
}

/// It was its first field alone.
impl Stored for checkpoint::Deposit {
    type V1 = (v1::Checkpoints,);
    type V2 = (v2::Checkpoints,);
    type V3 = (v3::Checkpoints,);
    type V4 = v4::Deposit;
    type V5 = v5::Deposit;
    type V6 = v6::Deposit;
    type V7 = v7::Deposit;
}

impl Stored for u64 {
    type V1 = u64;
    type V2 = u64;
    type V3 = u64;
    type V4 = u64;
    type V5 = u64;
    type V6 = u64;
    type V7 = u64;
}

impl<T: Stored> Stored for Vec<T> {
    type V1 = Vec<T::V1>;
    type V2 = Vec<T::V2>;
    type V3 = Vec<T::V3>;
    type V4 = Vec<T::V4>;
    type V5 = Vec<T::V5>;
    type V6 = Vec<T::V6>;
    type V7 = Vec<T::V7>;
}

impl<A: Stored, B: Stored> Stored for (A, B) {
    type V1 = (A::V1, B::V1);
    type V2 = (A::V2, B::V2);
    type V3 = (A::V3, B::V3);
    type V4 = (A::V4, B::V4);
    type V5 = (A::V5, B::V5);
    type V6 = (A::V6, B::V6);
    type V7 = (A::V7, B::V7);
}

/// Panics unless whatever can be read in a frozen shape can also be read as the present type.
#[cfg(test)]
pub(crate) fn assert_converts<T: Stored>() {
    (v1::FORMAT..wire::FORMAT).for_each(|format| assert_loads(format, load::<T>));
}

#[cfg(test)]
pub(crate) fn assert_converts_since_v4<
    V4: Frozen,
    V5: Frozen,
    V6: Frozen,
    V7: Frozen,
    T: DeserializeOwned,
>() {
    (v4::FORMAT..wire::FORMAT)
        .for_each(|format| assert_loads(format, load_since_v4::<V4, V5, V6, V7, T>));
}

#[cfg(test)]
fn assert_loads<T>(format: u8, load: impl Fn(&Bytes) -> Result<(T, Bytes), WireError>) {
    let (rng, mut converted) = (&mut fastrand::Rng::with_seed(1), 0);
    for _ in 0..40_000 {
        // Small bytes are valid as most tags and lengths, and so reach every field and variant.
        let byte = |_| if rng.u8(..16) == 0 { rng.u8(..8) } else { rng.u8(..2) };
        let bytes: Bytes = std::iter::once(format).chain((0..400).map(byte)).collect();
        match load(&bytes) {
            Ok(_) => converted += 1,
            Err(WireError::Conversion(why)) => panic!("{why}; see the top of {}", file!()),
            Err(_) => {}
        }
    }
    assert!(converted > 1_000, "only {converted} values were tried");
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use serde::Deserialize;

    use super::*;

    #[test]
    fn every_value_of_an_earlier_format_converts() {
        assert_converts::<alert_log::Append>();
        assert_converts::<checkpoint::Deposit>();
        assert_converts::<control::Command>();
        assert_converts::<journal::Command>();
        assert_converts::<BTreeMap<map::SourceId, ledger::Ledger>>();
        assert_converts::<map::Map>();
        assert_converts::<store::Command>();
        assert_loads(
            v6::FORMAT,
            load_since_v6::<v6::Records, v7::Records, crate::message::provisional::Records>,
        );
    }

    #[test]
    fn a_stored_order_to_keep_all_alerts_is_not_taken_for_no_order() {
        for stored in [None, Some(None), Some(Some(5))] {
            let retain_alerts = stored.map(|most| (most,));
            let tune = v6::Request::Tune { settings: Vec::new(), retain_alerts };
            let Ok(control::Request::Tune { retain_alerts, .. }) = by_name(&tune) else { panic!() };
            assert_eq!(retain_alerts.map(|retention| retention.0), stored);
        }
    }

    #[test]
    fn saved_alerts_of_format_4_are_packed_as_the_present_ones() {
        assert_loads(v4::FORMAT, |bytes| {
            let (converted, rest) = convert::<v4::Append, alert_log::Append>(v4::FORMAT, bytes)?;
            let unconverted = load::<alert_log::Append>(bytes).unwrap();
            assert_eq!(
                (wire::pack(&converted), &rest),
                (wire::pack(&unconverted.0), &unconverted.1)
            );
            Ok(unconverted)
        });
    }

    #[test]
    fn only_the_earlier_defaults_for_leaving_a_tap_become_waiting() {
        let cases =
            [(1, 5_000, None), (1, 13_000, None), (4, 13_000, None), (4, 5_000, Some(5_000))];
        for (format, stored, expected) in cases.into_iter().chain([(5, 13_000, Some(13_000))]) {
            let (mut shape, rules) = (map::Shape::smallest(), Default::default());
            shape.tuning.leave_source_after_ms = Some(stored);
            let frozen = match format {
                1 => by_name(&by_name::<v1::Tuning>(&shape.tuning).unwrap()).unwrap(),
                4 => by_name(&by_name::<v2::Tuning>(&shape.tuning).unwrap()).unwrap(),
                _ => shape.tuning.clone(),
            };
            let charter = map::Charter { id: 1, shape, founders: Vec::new(), rules, workers: None };
            assert_eq!(charter.of_format(format).shape.tuning, frozen);
            assert_eq!(frozen.leave_source_after_ms, expected);
        }
    }

    #[test]
    fn fields_may_be_added_dropped_moved_renamed_and_widened() {
        #[derive(Debug, PartialEq, Deserialize)]
        struct Later {
            #[serde(default)]
            added: bool,
            #[serde(alias = "time")]
            before: u64,
            shard: u32,
        }
        stored!(Later => Checkpoint);
        let (later, rest) = load::<Later>(&Bytes::from_static(&[1, 7, 8, 9, 10])).unwrap();
        assert_eq!((later, &rest[..]), (Later { added: false, before: 8, shard: 7 }, &[10][..]));
    }

    #[test]
    #[should_panic = "missing field `added`"]
    fn a_new_field_without_a_default_is_noticed() {
        #[derive(Deserialize)]
        struct Later {
            #[serde(rename = "added")]
            _added: bool,
        }
        stored!(Later => Checkpoint);
        assert_converts::<Later>();
    }

    #[test]
    fn a_message_of_format_1_and_data_of_a_later_format_are_refused() {
        assert!(matches!(wire::unpack::<u64>(&vec![1, 7].into()), Err(WireError::Format(1))));
        assert!(matches!(load::<u64>(&vec![9, 7].into()), Err(WireError::Format(9))));
    }
}
