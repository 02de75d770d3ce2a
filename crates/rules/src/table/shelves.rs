//! The rows of one runtime's tables, on two shelves.
//!
//! On the first, an IPv4 key is found by its /24, so that a host and its subnet share a row. A large
//! flood has hundreds of hosts in each /24, and a look-up reads all rows of its stem. So all but the
//! first few go on the second shelf, where a key is found by its host.

use seine_model::Time;
use seine_rows::{Entry, Key, Onset, Rows, Stem};

use crate::wire::{IPV4, IPV6};

/// Few in tests, so that they meet the second shelf.
const MOST_ROWS_OF_A_SUBNET: usize = if cfg!(test) { 1 } else { 8 };

/// A key's stem on each shelf.
#[derive(Clone, Copy, PartialEq)]
pub struct Stems {
    subnet: Stem,
    host: Stem,
}

impl Stems {
    /// Only a key that begins with an address is packed.
    #[inline(always)]
    pub fn of(key: &[u8]) -> Option<Self> {
        let (subnet, host) = match *key {
            // A prefix with its length and then a host, or a host alone.
            [IPV4, a, b, c, 0, _, IPV4, _, x, y, z, ..] => ([a, b, c], [x, y, z]),
            [IPV4, a, b, c, d @ 1..=u8::MAX, ..] => ([a, b, c], [b, c, d]),
            // The end of a /24, of a /64, or of an IPv6 host.
            [IPV4, a, b, c, ..]
            | [IPV6, _, _, _, _, _, a, b, c, _, _, _, _, 0, 0, 0, ..]
            | [IPV6, _, _, _, _, _, _, _, _, _, _, _, _, a, b, c, ..] => ([a, b, c], [a, b, c]),
            _ => return None,
        };
        Some(Self { subnet, host })
    }
}

pub struct Shelves {
    by_subnet: Rows,
    by_host: Rows,
    pub onset: Onset,
}

/// As the first shelf knows it.
#[inline]
pub fn row_key(table: u64, bytes: &[u8]) -> Option<Key<'_>> {
    Some(Key { table, stem: Stems::of(bytes)?.subnet, bytes })
}

#[inline]
fn by_host(key: Key) -> Key {
    Key { stem: Stems::of(key.bytes).map_or(key.stem, |it| it.host), ..key }
}

impl Shelves {
    pub fn new(secret: u64) -> Self {
        Self { by_subnet: Rows::new(secret), by_host: Rows::new(secret), onset: Onset::default() }
    }

    /// The second shelf is left out if it is empty, so nothing may follow.
    pub fn save(&self, out: &mut Vec<u8>) {
        let second = Some(&self.by_host).filter(|it| !it.is_empty());
        for shelf in [&self.by_subnet].into_iter().chain(second) {
            postcard::to_io(shelf, &mut *out).expect("a Vec grows");
        }
    }

    pub fn load<'a>(&mut self, mut saved: &'a [u8]) -> postcard::Result<&'a [u8]> {
        (self.by_subnet, saved) = postcard::take_from_bytes(saved)?;
        if !saved.is_empty() {
            (self.by_host, saved) = postcard::take_from_bytes(saved)?;
        }
        Ok(saved)
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.by_subnet.is_empty() & self.by_host.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.by_subnet.memory_bytes() + self.by_host.memory_bytes()
    }

    pub fn memory_bytes_of(&self, table: u64) -> usize {
        self.by_subnet.memory_bytes_of(table) + self.by_host.memory_bytes_of(table)
    }

    pub fn have_table(&self, table: u64) -> bool {
        self.by_subnet.has_table(table) || self.by_host.has_table(table)
    }

    pub fn learn(&mut self, table: u64, mut sample: Vec<Entry>, sampled: usize) -> bool {
        let is_alike = self.by_subnet.learn(table, &sample, sampled);
        sample.iter_mut().for_each(|it| it.key = by_host(it.key));
        self.by_host.learn(table, &sample, sampled);
        is_alike
    }

    #[inline]
    pub fn put<'a>(&mut self, entries: impl Iterator<Item = Entry<'a>> + Clone) -> bool {
        self.by_subnet.put_among(MOST_ROWS_OF_A_SUBNET, entries.clone())
            || self.by_host.put(entries.map(|it| Entry { key: by_host(it.key), ..it }))
    }

    /// Whether a key with these stems may have rows.
    #[inline(always)]
    pub fn have(&mut self, Stems { subnet, host }: Stems) -> bool {
        self.by_subnet.has(subnet) || !self.by_host.is_empty() && self.by_host.has(host)
    }

    #[inline]
    pub fn take(&mut self, key: Key, mut visit: impl FnMut(Entry)) {
        self.by_subnet.take(key, &mut visit);
        if !self.by_host.is_empty() {
            self.by_host.take(by_host(key), &mut visit);
        }
    }

    /// As [`Rows::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, far: Option<Stems>, near: Option<Stems>) {
        self.by_subnet.prefetch(far.map(|it| it.subnet), near.map(|it| it.subnet));
        if !self.by_host.is_empty() {
            self.by_host.prefetch(far.map(|it| it.host), near.map(|it| it.host));
        }
    }

    pub fn for_each(&self, mut visit: impl FnMut(Entry)) {
        self.by_subnet.for_each(&mut visit);
        self.by_host.for_each(&mut visit);
    }

    pub fn retain_tables(&mut self, stays: impl Fn(u64) -> bool) {
        self.by_subnet.retain_tables(&stays);
        self.by_host.retain_tables(&stays);
    }

    /// As [`Rows::hand_over`].
    pub fn hand_over(&mut self, tables: [u64; 2], now: Time, lifetime: impl Fn(u64) -> u64) {
        self.by_subnet.hand_over(tables, now, &lifetime);
        self.by_host.hand_over(tables, now, &lifetime);
    }

    pub fn sweep(&mut self, now: Time, share: f64) {
        self.by_subnet.sweep(now, share);
        self.by_host.sweep(now, share);
    }
}
