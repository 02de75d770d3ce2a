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

pub mod v1;
pub mod v2;
pub mod v3;
pub mod v4;
pub mod v5;
pub mod v6;
pub mod v7;
pub mod v8;

use std::collections::BTreeMap;

use bytes::Bytes;
use seine_message::wire::{self, WireError};
use seine_message::{alert_log, checkpoint, control, journal, ledger, map, provisional, store};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use seine_message::wire::by_name;

/// Reads one kind of value in its frozen shape of an earlier format. Returns it with the names of
/// its fields, and the bytes that follow it. A format without that kind gives [`WireError::Format`].
///
/// No reader is generic, so the frozen shapes are compiled once, here, and for size.
pub type Reader = fn(u8, &Bytes) -> Result<(Vec<u8>, Bytes), WireError>;

macro_rules! readers {
    ($($reader:ident: $shape:ty, in $($version:ident)*;)*) => {$(
        pub fn $reader(format: u8, bytes: &Bytes) -> Result<(Vec<u8>, Bytes), WireError> {
            $(if format == $version::FORMAT {
                use $version::*;
                return with_names::<$shape>(format, bytes);
            })*
            Err(WireError::Format(format))
        }
    )*};
}

/// The [`Reader`]s.
pub mod read {
    use super::*;

    readers! {
        append: Append, in v1 v2 v3 v4 v5 v6 v7 v8;
        central_snapshot: (Inbox, (u64, Vec<Alert>)), in v1 v2 v3;
        control: Control, in v1 v2 v3 v4 v5 v6 v7 v8;
        control_command: ControlCommand, in v1 v2 v3 v4 v5 v6 v7 v8;
        deposit: Deposit, in v1 v2 v3 v4 v5 v6 v7 v8;
        inputs: Inputs, in v4 v5 v6 v7 v8;
        journal_command: JournalCommand, in v1 v2 v3 v4 v5 v6 v7 v8;
        ledgers: Ledgers, in v1 v2 v3 v4 v5 v6 v7 v8;
        map: Map, in v1 v2 v3 v4 v5 v6 v7 v8;
        partition_snapshot: (Inbox, Unforwarded), in v1 v2 v3;
        records: Records, in v6 v7 v8;
        store_command: StoreCommand, in v1 v2 v3 v4 v5 v6 v7 v8;
        vault: Vault, in v4 v5 v6 v7 v8;
    }
}

fn with_names<Old: Serialize + DeserializeOwned>(
    format: u8,
    bytes: &Bytes,
) -> Result<(Vec<u8>, Bytes), WireError> {
    let (old, rest): (Old, _) = wire::unpack_format(format, bytes)?;
    Ok((rmp_serde::to_vec_named(&old).or(Err(WireError::Malformed))?, rest))
}

/// A value that outlives the build that wrote it. [`stored!`] implements it.
pub trait Stored: DeserializeOwned {
    /// From this format on, its bytes are those of the present one, and need no conversion.
    const UNCHANGED_SINCE: u8 = wire::FORMAT;

    fn load_earlier(bytes: &Bytes) -> Result<(Self, Bytes), WireError>;
}

/// Returns the value and the bytes that follow it.
pub fn load<T: Stored>(bytes: &Bytes) -> Result<(T, Bytes), WireError> {
    match bytes.first() {
        Some(&format) if (T::UNCHANGED_SINCE..wire::FORMAT).contains(&format) => {
            wire::unpack_format(format, bytes)
        }
        Some(..wire::FORMAT) => T::load_earlier(bytes),
        _ => wire::unpack(bytes),
    }
}

/// The same for a type that is loaded in one place only.
pub fn load_with<T: DeserializeOwned>(
    read: Reader,
    bytes: &Bytes,
) -> Result<(T, Bytes), WireError> {
    let Some(&format @ ..wire::FORMAT) = bytes.first() else { return wire::unpack(bytes) };
    let (named, rest) = read(format, bytes)?;
    let value = rmp_serde::from_slice(&named);
    Ok((value.map_err(|error| WireError::Conversion(error.to_string()))?, rest))
}

/// The same for one that came with format 7, and whose frozen shapes are the caller's.
pub fn load_since_v7<V7, V8, T: DeserializeOwned>(bytes: &Bytes) -> Result<(T, Bytes), WireError>
where
    V7: Serialize + DeserializeOwned,
    V8: Serialize + DeserializeOwned,
{
    let read: Reader = |format, bytes| match format {
        v7::FORMAT => with_names::<V7>(format, bytes),
        v8::FORMAT => with_names::<V8>(format, bytes),
        _ => Err(WireError::Format(format)),
    };
    load_with(read, bytes)
}

/// Converts one that was read from a file of this format, as the maps that it founded are.
pub fn charter_of_format(mut charter: map::Charter, format: u32) -> map::Charter {
    let patience = &mut charter.shape.tuning.leave_source_after_ms;
    *patience = match format {
        1 => patience.and_then(v1::leave_source_after_ms),
        2..=4 => patience.and_then(v2::leave_source_after_ms),
        _ => *patience,
    };
    charter
}

/// Pairs types with their [`Reader`]s.
#[macro_export]
macro_rules! stored {
    ($($present:ty => $reader:expr $(; unchanged since $since:expr)?),* $(,)?) => {$(
        impl $crate::Stored for $present {
            $(const UNCHANGED_SINCE: u8 = $since;)?

            #[inline(never)]
            fn load_earlier(bytes: &Bytes) -> Result<(Self, Bytes), WireError> {
                $crate::load_with($reader, bytes)
            }
        }
    )*};
}

stored! {
    // No snapshot replaces saved alerts, so converting them would slow every start and search.
    alert_log::Append => read::append; unchanged since v4::FORMAT,
    checkpoint::Deposit => read::deposit,
    control::Command => read::control_command,
    journal::Command => read::journal_command,
    BTreeMap<map::SourceId, ledger::Ledger> => read::ledgers,
    map::Map => read::map,
    provisional::Records => read::records,
    store::Command => read::store_command,
}

impl Stored for u64 {
    const UNCHANGED_SINCE: u8 = v1::FORMAT;

    fn load_earlier(bytes: &Bytes) -> Result<(Self, Bytes), WireError> {
        wire::unpack(bytes)
    }
}

/// Panics unless whatever can be read in a frozen shape can also be read as the present type.
pub fn assert_converts<T: Stored>() {
    (v1::FORMAT..wire::FORMAT).for_each(|format| assert_loads(format, load::<T>));
}

/// The same for [`load_with`], in these formats.
pub fn assert_converts_with<T: DeserializeOwned>(read: Reader, formats: std::ops::Range<u8>) {
    formats.for_each(|format| assert_loads(format, |bytes| load_with::<T>(read, bytes)));
}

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
    use serde::Deserialize;

    use super::*;

    readers!(checkpoint: Checkpoint, in v1;);

    #[test]
    fn every_value_of_an_earlier_format_converts() {
        assert_converts::<alert_log::Append>();
        assert_converts::<checkpoint::Deposit>();
        assert_converts::<control::Command>();
        assert_converts::<journal::Command>();
        assert_converts::<BTreeMap<map::SourceId, ledger::Ledger>>();
        assert_converts::<map::Map>();
        assert_converts::<store::Command>();
        assert_converts_with::<provisional::Records>(read::records, v6::FORMAT..wire::FORMAT);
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
            let (converted, rest) = load_with::<alert_log::Append>(read::append, bytes)?;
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
            assert_eq!(charter_of_format(charter, format).shape.tuning, frozen);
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
        stored!(Later => checkpoint);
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
        stored!(Later => checkpoint);
        assert_converts::<Later>();
    }

    #[test]
    fn a_message_of_format_1_and_data_of_a_later_format_are_refused() {
        assert!(matches!(wire::unpack::<u64>(&vec![1, 7].into()), Err(WireError::Format(1))));
        assert!(matches!(load::<u64>(&vec![10, 7].into()), Err(WireError::Format(10))));
    }
}
