//! Holds tables to a model that keeps every addition and searches them all.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::{Kind, Padded, Query, Spec, Table};
use crate::wire::Decoder;

fn reloaded(table: &Table) -> Table {
    let mut saved = Vec::new();
    table.save(&mut saved);
    Table::load(&mut Decoder(&saved)).unwrap()
}

#[test]
fn sets_and_counters_equal_the_model() {
    for seed in 0..120 {
        let rng = &mut Rng::with_seed(seed);
        let kind = if seed % 3 == 0 { Kind::Counter } else { Kind::Set };
        let keep = [1, 2, 9, 30, u64::MAX][rng.usize(..5)];
        let spec = Spec { identity: 0, kind, window_ns: rng.u64(1..400), keep };
        let (mut table, mut now, members) = (Table::default(), 0, rng.u8(1..60));
        let mut model: Vec<(u64, Vec<u8>, Vec<u8>)> = Vec::new();
        for _ in 0..1500 {
            now += rng.u64(..3);
            model.retain(|(time, ..)| time + spec.window_ns > now);
            // Lengths on each side of every inline limit. A counter reads the byte 2n as n.
            let (key, byte) = (vec![7; [0, 13, 39][rng.usize(..3)]], rng.u8(..members));
            let item = vec![2 * byte; [1, 2, 23][usize::from(byte) % 3]];
            // What follows the item must not matter.
            let room = [&key[..], &item, &vec![now as u8; now as usize % 50]].concat();
            let query = &Query::new(Padded { room: &room, len: key.len() + item.len() }, key.len());
            match rng.u8(..100) {
                0 => table = reloaded(&table),
                1..5 => _ = table.sweep(&spec, now, rng.u64(..100)),
                5 => {
                    table.clear(query);
                    model.retain(|added| added.1 != key);
                }
                6..20 if kind == Kind::Set && keep == u64::MAX => {
                    let held = model.iter().any(|added| added.1 == key && added.2 == item);
                    assert_eq!(table.contains(&spec, now, query), held);
                    table.remove(&spec, now, query);
                    model.retain(|added| added.1 != key || added.2 != item);
                }
                _ => {
                    let count = table.add(&spec, now, query);
                    assert_eq!(count, table.count(&spec, now, query));
                    model.push((now, key.clone(), item));
                }
            }
            let items = model.iter().filter(|added| added.1 == key).map(|added| &added.2);
            let expected = match kind {
                Kind::Set => items.collect::<BTreeSet<_>>().len() as u64,
                _ => items.map(|item| u64::from(item[0] / 2)).sum(),
            };
            assert_eq!(table.count(&spec, now, query), expected.min(keep), "seed {seed}");
        }
    }
}

#[test]
fn a_large_table_keeps_exactly_its_window_and_little_else() {
    let spec = Spec { identity: 0, kind: Kind::Set, window_ns: 50_000, keep: 5 };
    let mut table = Table::default();
    for now in 0..400_000_u64 {
        let joined = [&now.to_le_bytes()[..], b"member"].concat();
        table.add(&spec, now, &Query::new(joined[..].into(), 8));
        if now % 1000 == 0 {
            assert!(table.sweep(&spec, now, 1000));
            assert!(table.entries.len() < 65_000);
        }
    }
    for mut table in [reloaded(&table), table] {
        for key in 300_000..400_000_u64 {
            let bytes = key.to_le_bytes();
            let query = &Query::new(bytes[..].into(), 8);
            assert_eq!(table.count(&spec, 399_999, query), (key >= 350_000).into());
        }
        assert!((0..10).any(|_| !table.sweep(&spec, 500_000, 100_000)));
    }
}

/// Points last for a window at least, and for one tick more at most.
#[test]
fn a_score_is_the_greatest_sum_of_a_span_that_ends_now() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let window_ns = rng.u64(1..2000);
        let lifetime_ns = Kind::Score.lifetime_ns(window_ns);
        let spec = Spec { identity: 0, kind: Kind::Score, window_ns: lifetime_ns, keep: u64::MAX };
        let (mut table, mut now, raises) = (Table::default(), 0, rng.u8(30..80));
        let mut changes: Vec<(u64, i64)> = Vec::new();
        for _ in 0..2000 {
            now += rng.u64(..5);
            let amount = rng.u8(..7);
            let joined = [9, 2 * amount];
            let query = &Query::new(joined[..].into(), 1);
            match rng.u8(..100) {
                0 => table = reloaded(&table),
                1..5 => _ = table.sweep(&spec, now, rng.u64(..100)),
                draw if draw < raises => {
                    table.add(&spec, now, query);
                    changes.push((now, amount.into()));
                }
                _ => {
                    table.remove(&spec, now, query);
                    changes.push((now, -i64::from(amount)));
                }
            }
            let greatest = |span: u64| {
                let within = changes.iter().filter(|change| change.0 + span > now);
                within.fold(0, |level, change| (level + change.1).max(0)) as u64
            };
            let level = table.count(&spec, now, query);
            assert!((greatest(window_ns)..=greatest(lifetime_ns)).contains(&level), "seed {seed}");
        }
    }
}

#[test]
fn a_score_has_no_cap_yet_stays_small_and_leaves_nothing_at_zero() {
    let window_ns = Kind::Score.lifetime_ns(1_000_000);
    let spec = Spec { identity: 0, kind: Kind::Score, window_ns, keep: u64::MAX };
    let (mut table, query) = (Table::default(), &Query::new([9, 2][..].into(), 1));
    table.remove(&spec, 0, query);
    assert_eq!(table.entries.len(), 0);
    (0..1_000_000).for_each(|now| assert_eq!(table.add(&spec, now, query), now + 1));
    assert!(table.memory_bytes() < 4096);
    (0..1_000_000).for_each(|_| table.remove(&spec, 999_999, query));
    assert_eq!(table.entries.len(), 0);
}
