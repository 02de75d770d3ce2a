//! Holds tables to a model that keeps every addition and searches them all.

use std::collections::BTreeSet;

use fastrand::Rng;
use seine_model::SECOND;

use super::{Entry, Kind, Rows, Spec, Successor};
use crate::types::Type;
use crate::wire::{Buffer, Decoder, Padded};

/// Two tables that share their rows. The tests use the second, and stir the first.
struct Table {
    rows: Rows,
    specs: [Spec; 2],
}

impl Table {
    fn new(kind: Kind, window_ns: u64, keep: u64) -> Self {
        let spec = |column| Spec { keep, column, ..Spec::new(kind, &[], &Type::Text, window_ns) };
        let specs = [spec(1), spec(2)];
        Self { rows: Self::no_rows(&specs), specs }
    }

    fn no_rows(specs: &[Spec; 2]) -> Rows {
        Rows::new(1, [0, specs[0].lifetime_ns, specs[1].lifetime_ns].into())
    }

    fn at<T>(&mut self, nth: usize, key: &[u8], now: u64, work: impl FnOnce(&mut Entry) -> T) -> T {
        let (bytes, spec) = (padded(key, now), &self.specs[nth]);
        let key = self.rows.hasher.key(Padded { len: key.len(), ..bytes.since(0) });
        let row = &mut self.rows.find(key);
        work(&mut Entry { rows: &mut self.rows, row, key, spec, column: spec.column, now })
    }

    fn reload(&mut self, now: u64) {
        let mut saved = Vec::new();
        self.rows.save(now, &mut saved);
        self.rows = Self::no_rows(&self.specs);
        let [a, b] = self.specs.each_ref().map(|spec| {
            Some(Successor { spec, column: spec.column, earlier_group: spec.group })
        });
        self.rows.load(&mut Decoder(&saved), now, &[None, a, b]).unwrap();
    }
}

/// What follows a key or an item must not matter.
fn padded(bytes: &[u8], noise: u64) -> Buffer {
    let mut buffer = Buffer::default();
    buffer.extend(&[bytes, &[noise as u8; 40]].concat());
    buffer.truncate(bytes.len());
    buffer
}

fn text(byte: u8, len: usize, noise: u64) -> Buffer {
    padded(&[&[len as u8][..], &vec![byte; len]].concat(), noise)
}

#[test]
fn sets_and_counters_equal_the_model() {
    for seed in 0..240 {
        let rng = &mut Rng::with_seed(seed);
        let kind = if seed % 3 == 0 { Kind::Counter } else { Kind::Set };
        let (window_ns, keep) = (rng.u64(1..400), [1, 2, 9, 30, 40, u64::MAX][rng.usize(..6)]);
        let (mut table, mut now, members) = (Table::new(kind, window_ns, keep), 0, rng.u8(1..90));
        let mut model: Vec<(u64, Vec<u8>, u8)> = Vec::new();
        let amount = |byte: u8| u64::from(byte) << (byte % 3 * 9);
        for _ in 0..1500 {
            now += rng.u64(..3);
            model.retain(|(time, ..)| time + window_ns > now);
            // Lengths on each side of every limit.
            let (key, byte) = (vec![7; [0, 13, 39][rng.usize(..3)]], rng.u8(..members));
            let lengths = [1, 2, 7, 8, 23, 100];
            let item = text(byte, lengths[usize::from(byte) % (seed as usize % 5 + 2)], now);
            let add = |entry: &mut Entry| match kind {
                Kind::Set => (entry.add(item.since(0)), entry.count()),
                _ => (entry.raise(amount(byte)), entry.count()),
            };
            match rng.u8(..100) {
                0 => table.reload(now),
                1 => table.at(0, &key, now, |entry| entry.clear()),
                2 => {
                    table.at(1, &key, now, |entry| entry.clear());
                    model.retain(|added| added.1 != key);
                }
                3..15 if kind == Kind::Set && keep == u64::MAX => {
                    let held = model.iter().any(|added| added.1 == key && added.2 == byte);
                    assert_eq!(table.at(1, &key, now, |it| it.contains(item.since(0))), held);
                    table.at(1, &key, now, |entry| entry.remove(item.since(0)));
                    model.retain(|added| added.1 != key || added.2 != byte);
                }
                15..30 => _ = table.at(0, &key, now, add),
                _ => {
                    let (given, count) = table.at(1, &key, now, add);
                    assert_eq!(given, count, "seed {seed}");
                    model.push((now, key.clone(), byte));
                }
            }
            let items = model.iter().filter(|added| added.1 == key).map(|added| added.2);
            let expected = match kind {
                Kind::Set => items.collect::<BTreeSet<_>>().len() as u64,
                _ => items.map(amount).sum(),
            };
            assert_eq!(table.at(1, &key, now, |it| it.count()), expected.min(keep), "seed {seed}");
        }
    }
}

#[test]
fn a_large_table_keeps_exactly_its_window_and_little_else() {
    const GAP: u64 = SECOND / 1000;
    let mut table = Table::new(Kind::Set, 50_000 * GAP, 5);
    for nth in 0..400_000_u64 {
        table.at(1, &nth.to_le_bytes(), nth * GAP, |entry| entry.add(text(1, 5, 0).since(0)));
        if nth % 1000 == 0 {
            table.rows.sweep(nth * GAP);
            assert!(table.rows.memory_bytes() < 50_000 * 64);
        }
    }
    for _ in 0..2 {
        for key in 300_000..400_000_u64 {
            let count = table.at(1, &key.to_le_bytes(), 399_999 * GAP, |entry| entry.count());
            assert_eq!(count, (key >= 350_000).into());
        }
        table.reload(399_999 * GAP);
    }
    (400..520).for_each(|second| table.rows.sweep(second * SECOND));
    assert_eq!(table.rows.memory_bytes(), 0);
}

/// Points last for a window at least, and for one tick more at most.
#[test]
fn a_score_is_the_greatest_sum_of_a_span_that_ends_now() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let window_ns = rng.u64(1..2000);
        let mut table = Table::new(Kind::Score, window_ns, u64::MAX);
        let (lifetime_ns, mut now, raises) = (table.specs[1].lifetime_ns, 0, rng.u8(30..80));
        let mut changes: Vec<(u64, i64)> = Vec::new();
        for _ in 0..2000 {
            now += rng.u64(..5);
            let amount = rng.u64(..7) * 50;
            match rng.u8(..100) {
                0 => table.reload(now),
                1..5 => _ = table.at(0, b"key", now, |entry| entry.raise(amount)),
                draw if draw < raises => {
                    table.at(1, b"key", now, |entry| entry.raise(amount));
                    changes.push((now, amount as i64));
                }
                _ => {
                    table.at(1, b"key", now, |entry| entry.lower(amount));
                    changes.push((now, -(amount as i64)));
                }
            }
            let greatest = |span: u64| {
                let within = changes.iter().filter(|change| change.0 + span > now);
                within.fold(0, |level, change| (level + change.1).max(0)) as u64
            };
            let level = table.at(1, b"key", now, |entry| entry.count());
            assert!((greatest(window_ns)..=greatest(lifetime_ns)).contains(&level), "seed {seed}");
        }
    }
}

#[test]
fn a_score_has_no_cap_yet_stays_small_and_leaves_nothing_at_zero() {
    let mut table = Table::new(Kind::Score, 1_000_000 * SECOND, u64::MAX);
    table.at(1, b"key", 0, |entry| entry.lower(1));
    assert_eq!(table.rows.memory_bytes(), 0);
    for nth in 0..1_000_000 {
        assert_eq!(table.at(1, b"key", nth * SECOND, |entry| entry.raise(1)), nth + 1);
    }
    assert!(table.rows.memory_bytes() < 4096);
    (0..1_000_000).for_each(|_| table.at(1, b"key", 999_999 * SECOND, |entry| entry.lower(1)));
    table.rows.sweep(1_000_000 * SECOND);
    assert_eq!(table.rows.memory_bytes(), 0);
}
