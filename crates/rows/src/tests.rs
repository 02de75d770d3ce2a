//! Holds rows to a map of everything that was put in.

use std::collections::BTreeMap;

use fastrand::Rng;

use crate::{Entry, Key, Rows};

type Owned = (u64, Vec<u8>);
type Items = Vec<(u64, Vec<u8>)>;

const LIFETIMES: [u64; 3] = [3_000, 20_000, 1 << 50];

fn key((table, bytes): &Owned) -> Key<'_> {
    Key { table: *table, stem: [bytes[1], bytes[2], bytes[3]], bytes }
}

fn entries<'a>(owned: &'a Owned, items: &'a Items) -> impl Iterator<Item = Entry<'a>> {
    let (key, lifetime) = (key(owned), LIFETIMES[owned.0 as usize]);
    items.iter().map(move |(time, item)| Entry { key, item, time: *time, lifetime })
}

/// A flood varies some bytes, and keeps the others.
fn draw(rng: &mut Rng, spreads: &[u8; 12], now: u64) -> (Owned, Items) {
    let mut bytes = |range: std::ops::Range<usize>| {
        Vec::from_iter(spreads[range].iter().map(|&spread| rng.u8(..=spread)))
    };
    let (key, items) = (bytes(0..9), [bytes(9..12), bytes(9..12), bytes(9..11)]);
    let count = [1, 1, 1, 2, 3][rng.usize(..5)];
    ((rng.u64(..3), key), (now..).zip(items).take(count).collect())
}

fn learn(rows: &mut Rows, rng: &mut Rng, spreads: &[u8; 12]) {
    let drawn = Vec::from_iter((0..192).map(|_| draw(rng, spreads, 0)));
    for table in 0..3 {
        let own = drawn.iter().filter(|(key, _)| key.0 == table);
        let sample = Vec::from_iter(own.filter_map(|(key, items)| entries(key, items).next()));
        rows.learn(table, &sample, sample.len());
    }
}

#[test]
fn what_was_put_comes_back_until_it_expires() {
    let mut taken = 0;
    for seed in 0..24 {
        let (rng, mut rows) = (&mut Rng::with_seed(seed), Rows::new(seed));
        let (mut model, mut spreads) = (BTreeMap::<Owned, Items>::new(), [0; 12]);
        let living = |table: u64, mut items: Items, now| {
            items.retain(|(time, _)| time + LIFETIMES[table as usize] > now);
            items
        };
        for step in 0..120_000 {
            let now = step / 3;
            if step % 15_000 == 0 {
                spreads = spreads.map(|_| [0, 0, 3, 255][rng.usize(..4)]);
                spreads[1..4].iter_mut().for_each(|it| *it |= [0, 255][seed as usize % 2]);
            }
            let (mut owned, items) = draw(rng, &spreads, now);
            match rng.u32(..4_000) {
                0 => rows = postcard::from_bytes(&postcard::to_allocvec(&rows).unwrap()).unwrap(),
                1..10 => rows.sweep(now, rng.f64()),
                10..40 => learn(&mut rows, rng, &spreads),
                40..400 => {
                    owned = model.range(&owned..).next().map_or(owned.clone(), |it| it.0.clone())
                }
                _ => {}
            }
            let mut found = Items::new();
            rows.take(key(&owned), |entry| found.push((entry.time, entry.item.to_vec())));
            taken += found.len();
            let expected = model.remove(&owned).unwrap_or_default();
            assert_eq!(living(owned.0, found, now), living(owned.0, expected, now), "seed {seed}");
            if rows.put(entries(&owned, &items)) {
                model.insert(owned, items);
            }
        }
        rows.retain_tables(|table| table == 2);
        let mut listed = BTreeMap::<Owned, Items>::new();
        rows.for_each(|Entry { key, item, time, .. }| {
            listed.entry((key.table, key.bytes.to_vec())).or_default().push((time, item.to_vec()));
        });
        listed.values_mut().for_each(|items| items.sort());
        model.retain(|key, _| key.0 == 2);
        assert_eq!(listed, model, "seed {seed}");
        rows.sweep(u64::MAX, 1.0);
        assert_eq!(rows.memory_bytes(), 0);
    }
    assert!(taken > 100_000, "{taken}");
}

#[test]
fn damaged_rows_are_an_error_or_harmless() {
    let (rng, mut rows, spreads) = (&mut Rng::with_seed(1), Rows::new(1), [1; 12]);
    learn(&mut rows, rng, &spreads);
    let drawn = BTreeMap::from_iter((0..300).map(|now| draw(rng, &spreads, now / 50)));
    drawn.iter().for_each(|(key, items)| _ = rows.put(entries(key, items)));
    let (saved, mut loaded) = (postcard::to_allocvec(&rows).unwrap(), 0);
    for _ in 0..20_000 {
        let mut damaged = saved.clone();
        damaged[rng.usize(..saved.len())] = rng.u8(..) >> rng.u8(..8);
        let Ok(mut rows) = postcard::from_bytes::<Rows>(&damaged) else { continue };
        loaded += 1;
        drawn.keys().step_by(3).for_each(|owned| rows.take(key(owned), |_| {}));
        rows.sweep(3_002, 1.0);
        rows.for_each(|_| {});
    }
    assert!((1_000..19_000).contains(&loaded), "{loaded}");
}
