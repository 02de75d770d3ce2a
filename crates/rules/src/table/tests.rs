//! Holds tables to a model that keeps every addition and searches them all.

use std::collections::BTreeSet;

use fastrand::Rng;
use seine_model::SECOND;

use super::Purpose;
use super::{Entry, Family, Forget, KeyHasher, Kind, Schema, Spec, Tables, Writers};
use crate::Tier;
use crate::types::Type;
use crate::wire::{Buffer, Decoder, IPV4, Padded};

struct Tested {
    tables: Tables,
    schema: Schema,
}

impl Tested {
    fn new(kind: Kind, window_ns: u64, keep: u64) -> Self {
        let mut schema = Schema::default();
        schema.push(Spec { keep, ..Spec::new(kind, &[], &Type::Text, window_ns) });
        schema.arrange(|_| None);
        Self { tables: Tables::new(KeyHasher::new(1)), schema }
    }

    /// Does work that only reads or takes.
    fn at<T: Default>(&mut self, key: &[u8], now: u64, work: impl FnOnce(Entry) -> T) -> T {
        self.reach((key, false), now, work)
    }

    fn add<T: Default>(&mut self, key: &[u8], now: u64, work: impl FnOnce(Entry) -> T) -> T {
        self.reach((key, true), now, work)
    }

    fn reach<T: Default>(
        &mut self,
        (key, adds): (&[u8], bool),
        now: u64,
        work: impl FnOnce(Entry) -> T,
    ) -> T {
        let bytes = padded(key, now);
        let key = self.tables.hasher.key(Padded { len: key.len(), ..bytes.since(0) });
        self.tables.with_entry((&self.schema, 0), (&key, adds), now, work).unwrap_or_default()
    }

    fn raise(&mut self, key: &[u8], now: u64, amount: u64) -> u64 {
        self.add(key, now, |entry| if amount > 0 { entry.raise(amount) } else { entry.count() })
    }

    fn sweep(&mut self, now: u64) {
        assert!(self.tables.families.iter_mut().flatten().all(|it| it.sweep(&self.schema, now)));
    }

    fn reload(&mut self) {
        let mut saved = Vec::new();
        self.tables.save(&self.schema, &mut saved);
        self.tables =
            Tables::load(&self.schema, self.tables.hasher, (&mut Decoder(&saved), Purpose::Use))
                .unwrap();
    }

    fn is_empty(&self) -> bool {
        self.tables.iter().all(Family::is_empty)
    }

    fn heap_bytes(&self) -> usize {
        self.tables.iter().map(|family| family.usage[0].heap_bytes).sum()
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
        let (mut table, mut now, members) = (Tested::new(kind, window_ns, keep), 0, rng.u8(1..90));
        let mut model: Vec<(u64, Vec<u8>, u8)> = Vec::new();
        let amount = |byte: u8| u64::from(byte) << (byte % 3 * 9);
        for _ in 0..1500 {
            now += rng.u64(..3);
            model.retain(|(time, ..)| time + window_ns > now);
            // Lengths on each side of every limit.
            let (key, byte) = (vec![7; [0, 13, 39][rng.usize(..3)]], rng.u8(..members));
            let lengths = [1, 2, 7, 8, 23, 100];
            let item = text(byte, lengths[usize::from(byte) % (seed as usize % 5 + 2)], now);
            let add = |entry: Entry| match kind {
                Kind::Set => entry.add(item.since(0)),
                _ if byte == 0 => entry.count(),
                _ => entry.raise(amount(byte)),
            };
            match rng.u8(..100) {
                0 => table.reload(),
                90.. => table.sweep(now),
                2 => {
                    table.at(&key, now, |mut entry| entry.clear());
                    model.retain(|added| added.1 != key);
                }
                3..15 if kind == Kind::Set && keep == u64::MAX => {
                    let held = model.iter().any(|added| added.1 == key && added.2 == byte);
                    assert_eq!(table.at(&key, now, |it| it.contains(item.since(0).bytes())), held);
                    table.at(&key, now, |entry| entry.remove(item.since(0).bytes()));
                    model.retain(|added| added.1 != key || added.2 != byte);
                }
                15..30 => _ = table.add(&[byte, now as u8], now, add),
                _ => {
                    let count = table.add(&key, now, add);
                    assert_eq!(count, table.at(&key, now, |it| it.count()), "seed {seed}");
                    model.push((now, key.clone(), byte));
                }
            }
            let items = model.iter().filter(|added| added.1 == key).map(|added| added.2);
            let expected = match kind {
                Kind::Set => items.collect::<BTreeSet<_>>().len() as u64,
                _ => items.map(amount).sum(),
            };
            assert_eq!(table.at(&key, now, |it| it.count()), expected.min(keep), "seed {seed}");
        }
    }
}

#[test]
fn a_large_table_keeps_exactly_its_window_and_little_else() {
    const GAP: u64 = SECOND / 1000;
    let mut table = Tested::new(Kind::Set, 50_000 * GAP, 5);
    for nth in 0..400_000_u64 {
        table.add(&nth.to_le_bytes(), nth * GAP, |entry| entry.add(text(1, 5, 0).since(0)));
        if nth % 1000 == 0 {
            table.sweep(nth * GAP);
            assert!(table.tables.memory_bytes() < 50_000 * 64);
        }
    }
    for _ in 0..2 {
        for key in 300_000..400_000_u64 {
            let count = table.at(&key.to_le_bytes(), 399_999 * GAP, |entry| entry.count());
            assert_eq!(count, u64::from(key >= 350_000));
        }
        table.reload();
    }
    table.sweep(450 * SECOND);
    assert!(table.is_empty());
}

#[test]
fn a_score_is_the_greatest_sum_of_a_span_that_ends_now() {
    for seed in 0..60 {
        let rng = &mut Rng::with_seed(seed);
        let window_ns = rng.u64(1..2000);
        let mut table = Tested::new(Kind::Score, window_ns, u64::MAX);
        let (mut now, raises) = (0, rng.u8(30..80));
        let mut changes: Vec<(u64, i64)> = Vec::new();
        for _ in 0..2000 {
            now += rng.u64(..5);
            let amount = rng.u64(..7) * 50;
            match rng.u8(..100) {
                0 => table.reload(),
                1..5 => table.sweep(now),
                draw if draw < raises => {
                    table.raise(b"key", now, amount);
                    changes.push((now, amount as i64));
                }
                _ => {
                    table.at(b"key", now, |entry| entry.lower(amount));
                    changes.push((now, -(amount as i64)));
                }
            }
            let greatest = |span: u64| {
                let within = changes.iter().filter(|change| change.0 + span > now);
                within.fold(0, |level, change| (level + change.1).max(0)) as u64
            };
            let level = table.at(b"key", now, |entry| entry.count());
            assert_eq!(level, greatest(window_ns), "seed {seed}");
        }
    }
}

/// A packed amount takes a byte and its gap, in a queue that doubles.
#[track_caller]
fn assert_charges_for(table: &Tested, amounts: usize, bytes_each: usize) {
    let (queue, all) = (table.heap_bytes(), table.tables.memory_bytes());
    let fitting = amounts * bytes_each..=2 * amounts * bytes_each;
    assert!(fitting.contains(&queue) && all - queue < 2_048, "{queue} of {all}");
}

#[test]
fn a_score_has_no_cap_and_leaves_nothing_at_zero() {
    let mut table = Tested::new(Kind::Score, 1_000_000 * SECOND, u64::MAX);
    table.at(b"key", 0, |entry| entry.lower(1));
    assert!(table.is_empty());
    for nth in 0..1_000_000 {
        assert_eq!(table.raise(b"key", nth * SECOND, 1), nth + 1);
    }
    assert_charges_for(&table, 1_000_000, 4);
    (0..1_000_000).for_each(|_| table.at(b"key", 999_999 * SECOND, |entry| entry.lower(1)));
    assert!(table.tables.memory_bytes() < 4096 && table.heap_bytes() == 0);
    table.sweep(2_000_000 * SECOND);
    assert!(table.is_empty());
}

#[test]
fn a_small_sum_is_forgotten_once_its_newest_amount_is_old() {
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let (window_ns, amount, after_ns) = (rng.u64(1..900), rng.u64(1..60), rng.u64(1..60));
        let mut table = Tested::new(Kind::Counter, window_ns, 0);
        table.schema[0] = table.schema[0]
            .clone()
            .bounded(Some(rng.u64(1..80)), Some(Forget { amount, after_ns }));
        let (mut model, mut now) = (Vec::<(u64, u64)>::new(), 0);
        let sum = |model: &[(u64, u64)]| model.iter().map(|added| added.1).sum::<u64>();
        for _ in 0..1500 {
            now += if rng.u8(..40) == 0 { rng.u64(..window_ns) } else { rng.u64(..6) };
            model.retain(|added| added.0 + window_ns > now);
            if sum(&model) <= amount && model.last().is_some_and(|it| it.0 + after_ns <= now) {
                model.clear();
            }
            match rng.u8(..20) {
                0 => table.reload(),
                1..5 => table.sweep(now),
                5..10 => {
                    model.push((now, [1, 1, 2, 70][rng.usize(..3 + seed as usize % 2)]));
                    table.raise(b"key", now, model[model.len() - 1].1);
                }
                _ => {}
            }
            let count = table.at(b"key", now, |entry| entry.count());
            assert_eq!(count, sum(&model).min(table.schema[0].keep), "seed {seed}");
        }
    }
}

#[test]
fn a_busy_sum_is_exact_and_its_memory_is_counted() {
    const WINDOW: u64 = 128_000;
    let mut table = Tested::new(Kind::Counter, WINDOW, 0);
    table.schema[0] = table.schema[0].clone().bounded(Some(1 << 30), None);
    for now in 0..3 * WINDOW {
        let (sum, exact) = (table.raise(b"key", now, 1), WINDOW.min(now + 1));
        assert_eq!(sum, exact, "at {now}");
    }
    assert_charges_for(&table, WINDOW as usize, 2);
}

#[test]
fn keys_may_move_and_be_emptied_while_the_next_index_is_built() {
    let (mut table, rng) = (Tested::new(Kind::Counter, SECOND, u64::MAX), &mut Rng::with_seed(1));
    let (mut counts, mut steps_with_two) = (Vec::new(), 0);
    for now in 0..200_000 {
        counts.push(0);
        let nth = rng.usize(..counts.len());
        let key = nth.to_le_bytes();
        assert_eq!(table.at(&key, now, |it| it.count()), counts[nth]);
        counts[nth] = if rng.u8(..3) == 0 { 0 } else { counts[nth] + 1 };
        match counts[nth] {
            0 => table.at(&key, now, |mut it| it.clear()),
            _ => _ = table.raise(&key, now, 1),
        }
        steps_with_two += u32::from(table.tables.iter().any(|it| it.next_index.is_some()));
    }
    assert!(steps_with_two > 10_000, "{steps_with_two}");
}

/// Six tables of each kind, in one family or each in its own. They keep their identities, in either order.
fn mixed_schema(window_ns: u64, is_shared: bool, is_reversed: bool) -> Schema {
    let mut schema = Schema::default();
    let kinds = [Kind::Score, Kind::Set, Kind::Value].into_iter().cycle();
    schema.extend((0..6).zip(kinds).map(|(identity, kind)| Spec {
        identity,
        lineage: identity,
        ..Spec::new(kind, &[], &Type::Text, window_ns)
    }));
    if is_reversed {
        schema.reverse();
    }
    schema.arrange(|_| is_shared.then(|| Writers { tier: Tier::Shard, events: [None].into() }));
    schema
}

/// The same with another identity for each `version`, which has windows and bounds of its own.
fn changed_schema(window_ns: u64, version: u64, is_shared: bool, is_reversed: bool) -> Schema {
    let rng = &mut Rng::with_seed(version);
    let mut schema = Schema::default();
    let kinds = [Kind::Counter, Kind::Set, Kind::Value].into_iter().cycle();
    schema.extend((0..6).zip(kinds).map(|(lineage, kind)| {
        let window_ns = window_ns >> rng.u8(..3);
        let keep = rng.bool().then(|| rng.u64(1..8)).filter(|_| kind != Kind::Value);
        let forget = Forget { amount: rng.u64(1..4), after_ns: window_ns / 4 };
        let forget = Some(forget).filter(|_| rng.bool() && kind == Kind::Counter);
        let spec = Spec::new(kind, &[], &Type::Text, window_ns).bounded(keep, forget);
        Spec { identity: version << 3 | lineage, lineage, ..spec }
    }));
    if is_reversed {
        schema.reverse();
    }
    schema.arrange(|_| is_shared.then(|| Writers { tier: Tier::Shard, events: [None].into() }));
    schema
}

#[test]
fn packed_keys_answer_alike_through_changes_of_windows_and_bounds() {
    let mut handed_over = 0;
    for seed in 0..300 {
        let (rng, window_ns) = (&mut Rng::with_seed(seed), 100 * SECOND);
        let mut schemas = [false, true].map(|it| changed_schema(window_ns, seed << 8, it, false));
        // Only the second is ever swept, and so packed.
        let (mut both, mut now) = ([1, 2].map(|it| Tables::new(KeyHasher::new(it))), 0);
        for step in 0..3_000 {
            now += rng.u64(..window_ns / 400);
            if step % 300 == 299 {
                let version = seed << 8 | (1 + step / 300);
                for (tables, schema) in both.iter_mut().zip(&mut schemas) {
                    let next = changed_schema(window_ns, version, rng.bool(), rng.bool());
                    tables.change(&std::mem::replace(schema, next), schema, now);
                }
                handed_over += usize::from(!both[1].rows.is_empty());
            } else if rng.u8(..20) == 0 {
                both[1].sweep(&schemas[1], now);
            }
            let (key, item) =
                (padded(&[IPV4, 10, 0, rng.u8(..30), 1], now), text(rng.u8(..4), 1, now));
            let (lineage, adds) = (rng.u64(..6), rng.u8(..4) != 0);
            let answers = both.iter_mut().zip(&schemas).map(|(tables, schema)| {
                let key = tables.hasher.key(key.since(0));
                let table = schema.iter().position(|it| it.lineage == lineage).unwrap();
                let work = |entry: Entry| match entry.spec.kind {
                    _ if !adds => entry.count(),
                    Kind::Counter => entry.raise(1),
                    Kind::Set => entry.add(item.since(0)),
                    _ => (entry.put(item.since(0)), 1).1,
                };
                tables.with_entry((schema, table), (&key, adds), now, work).unwrap_or(0)
            });
            let answers = Vec::from_iter(answers);
            assert_eq!(answers[0], answers[1], "seed {seed}, step {step}");
        }
    }
    assert!(handed_over > 1_000, "rows outlasted only {handed_over} changes");
}

#[test]
fn tables_answer_alike_whatever_records_they_share() {
    const HOUR: u64 = 3_600 * SECOND;
    let mut packed = 0;
    for seed in 0..100 {
        let rng = &mut Rng::with_seed(seed);
        // Words hold the times of some hours, and blocks those of three days.
        let window_ns = [SECOND, HOUR, 200 * HOUR][rng.usize(..3)];
        let (alone, mut schema) =
            (mixed_schema(window_ns, false, false), mixed_schema(window_ns, true, false));
        let ([mut expected, mut found], mut now) =
            ([1, 2].map(|it| Tables::new(KeyHasher::new(it))), 0);
        for _ in 0..3_000 {
            let longest_step = window_ns / if rng.u8(..50) == 0 { 1 } else { 200 };
            now += rng.u64(..longest_step);
            match rng.u16(..300) {
                0 => {
                    let next = mixed_schema(window_ns, rng.bool(), rng.bool());
                    found.change(&std::mem::replace(&mut schema, next), &schema, now);
                }
                1 => {
                    let mut saved = Vec::new();
                    found.save(&schema, &mut saved);
                    schema = mixed_schema(window_ns, rng.bool(), rng.bool());
                    found =
                        Tables::load(&schema, found.hasher, (&mut Decoder(&saved), Purpose::Use))
                            .unwrap();
                }
                2..10 => _ = found.sweep(&schema, now),
                _ => {}
            }
            packed += usize::from(!found.rows.is_empty());
            let host = if rng.bool() { rng.u8(..3) } else { rng.u8(..) };
            let (key, identity, op) =
                (padded(&[IPV4, 10, 0, host, 1], now), rng.u64(..6), rng.u8(..10));
            let (item, amount) = (
                text(rng.u8(..9), [1, 1, 9, 40][rng.usize(..4)], now),
                1 << [0, 0, 3, 20][rng.usize(..4)],
            );
            let answer = |(tables, schema): (&mut Tables, &Schema)| {
                let (key, item) = (tables.hasher.key(key.since(0)), item.since(0));
                let table = schema.iter().position(|it| it.identity == identity).unwrap();
                let answer =
                    tables.with_entry((schema, table), (&key, op < 5), now, |mut entry| {
                        match (entry.spec.kind, op) {
                            (Kind::Score, ..5) => entry.raise(amount),
                            (Kind::Set, ..5) => entry.add(item),
                            (_, ..5) => (entry.put(item), 1).1,
                            (Kind::Score, 5) => (entry.lower(amount), 0).1,
                            (Kind::Set, 5) => (entry.remove(item.bytes()), 0).1,
                            (_, 5) => (entry.clear(), 0).1,
                            (Kind::Value, 6) => {
                                entry.value().is_some_and(|it| it.starts_with(item.bytes())).into()
                            }
                            (_, 7) => entry.first_seen(),
                            _ => entry.count(),
                        }
                    });
                answer.unwrap_or(0)
            };
            let [expected, found] = [(&mut expected, &alone), (&mut found, &schema)].map(answer);
            assert_eq!(expected, found, "seed {seed}");
        }
        for lap in 1..=3 {
            while !found.sweep(&schema, now + lap * (window_ns + HOUR)) {}
        }
        assert_eq!(found.memory_bytes(), 0, "seed {seed}");
    }
    assert!(packed > 10_000, "too few keys were packed to prove much: {packed}");
}
