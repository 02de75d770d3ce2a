//! The [history](crate::history)'s table: for each name, a state and a deadline in 16 bytes.
//! The many like entries of a flood are [`packed`].

mod packed;

use seine_model::{Endpoints, Narrow, SECOND, Time};

use self::packed::Packed;
use crate::key::Seed;
use crate::table::{Entered, LONGEST_PROBE, Reaper, Table};

pub use seine_model::MS;

/// Deadlines are milliseconds from an epoch. It moves on in steps of this many, which is 99 days and
/// leaves room for the longest life.
const EPOCH_MS: u64 = 1 << 33;

const NAME_BITS: u32 = 24;
const STATE_AT: u32 = NAME_BITS;
const DEADLINE_AT: u32 = STATE_AT + 3;
/// It has been written since the last layer was saved.
const CHANGED: u64 = 1 << 63;
const NAME_MASK: u64 = (1 << NAME_BITS) - 1;

/// What an entry is about, in 88 bits. Those are the whole of an IPv4 client and service. Anything
/// longer is hashed with a secret key, so that two names are equal by a chance of one in 2^86.
#[derive(Clone, Copy)]
pub struct Name(pub u64, pub u64);

impl Name {
    /// One of the names under a hashed one.
    #[inline(always)]
    pub fn with(self, first: u64, second: u16) -> Self {
        Self(self.0 ^ first, self.1 ^ u64::from(second))
    }
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(16))]
pub struct Entry {
    name: u64,
    /// From the low end: the rest of the name, the state, the deadline and [`CHANGED`].
    rest: u64,
}

impl Entry {
    pub const SAVED_BYTES: usize = 16;

    #[inline(always)]
    fn name(&self) -> Name {
        Name(self.name, self.rest & NAME_MASK)
    }

    #[inline(always)]
    pub fn state(&self) -> u8 {
        (self.rest >> STATE_AT) as u8 & 7
    }

    #[inline(always)]
    fn deadline(&self) -> u64 {
        (self.rest & !CHANGED) >> DEADLINE_AT
    }

    #[inline(always)]
    fn write(&mut self, state: u8, deadline: u64) {
        let deadline = deadline.min(!CHANGED >> DEADLINE_AT) << DEADLINE_AT | CHANGED;
        self.rest = deadline | u64::from(state) << STATE_AT | self.rest & NAME_MASK;
    }

    #[inline(always)]
    fn save(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(
            [self.name, self.rest & !CHANGED].map(u64::to_le_bytes).as_flattened(),
        );
    }
}

/// An entry that has not expired.
pub struct Known<'a> {
    entry: &'a mut Entry,
    now: u64,
    has_layers: &'a mut bool,
}

impl Known<'_> {
    #[inline(always)]
    pub fn state(&self) -> u8 {
        self.entry.state()
    }

    /// How long it has to live.
    #[inline(always)]
    pub fn left(&self) -> Time {
        (self.entry.deadline() - self.now) * MS
    }

    /// It gets this state, and lives so long from now.
    #[inline(always)]
    pub fn set(&mut self, state: u8, life: Time) {
        let deadline = self.now + life / MS;
        // It could expire unsaved, and the longer life in an earlier layer would bring it back.
        *self.has_layers &= deadline >= self.entry.deadline();
        self.entry.write(state, deadline);
    }
}

/// Frees the entries that have expired at `now`.
struct EntryReaper<'a> {
    seed: &'a Seed,
    now: u64,
}

impl Reaper<Entry> for EntryReaper<'_> {
    const LONGEST_LAP: Time = 64 * SECOND;

    #[inline(always)]
    fn hash(&self, entry: &Entry) -> u64 {
        let Name(first, second) = entry.name();
        self.seed.hash(first, second)
    }

    #[inline(always)]
    fn has_expired(&self, entry: &Entry) -> bool {
        entry.deadline() <= self.now
    }
}

pub struct Memories {
    pub table: Table<Entry>,
    pub epoch: u64,
    /// Whether the layers that were saved, and the entries changed since, make up the table.
    pub has_layers: bool,
    packed: Packed,
    seed: Seed,
    /// For the hash of long names.
    keys: [u64; 12],
}

impl Memories {
    pub fn new(seed: Seed) -> Self {
        let (packed, keys) = (Packed::new(seed.hash(0, 0)), seed.spread());
        Self { table: Table::default(), epoch: 0, has_layers: false, packed, seed, keys }
    }

    pub fn memory_bytes(&self) -> usize {
        self.table.memory_bytes() + self.packed.rows.memory_bytes()
    }

    /// The name of a client and a service.
    #[inline(always)]
    pub fn service(&self, ends: &Endpoints) -> Name {
        if !Narrow::fits(ends) {
            return self.hashed(&Endpoints { client_port: 0, ..*ends });
        }
        let addresses = (ends.client.0 as u64) << 32 | u64::from(ends.server.0 as u32);
        Name(addresses, u64::from(ends.proto) << 16 | u64::from(ends.server_port))
    }

    /// Two halves of 44 bits, each by NH (RFC 4418) and then a multiplication and a shift.
    #[inline(always)]
    pub fn hashed(&self, ends: &Endpoints) -> Name {
        let ports = u64::from(ends.server_port) << 16 | u64::from(ends.client_port);
        let (client, server) = (ends.client.0, ends.server.0);
        let words = [
            [client as u64, (client >> 64) as u64],
            [server as u64, (server >> 64) as u64],
            [u64::from(ends.zone) << 32 | ports, ends.proto.into()],
        ];
        let (keys, _) = self.keys.as_chunks::<2>();
        let half = |half: usize| {
            let sum = words.iter().zip(&keys[half..]).fold(0u128, |sum, ([a, b], [j, k])| {
                sum.wrapping_add(u128::from(a.wrapping_add(*j)) * u128::from(b.wrapping_add(*k)))
            });
            let (low, high) = (u128::from(keys[4 + half][0]), u128::from(keys[4 + half][1]));
            (sum.wrapping_mul(high << 64 | low | 1) >> (128 - 44)) as u64
        };
        let (first, second) = (half(0), half(1));
        Name(first << 20 | second >> NAME_BITS, second & NAME_MASK)
    }

    #[inline(always)]
    pub fn hash(&self, Name(first, second): Name) -> u64 {
        self.seed.hash(first, second)
    }

    /// A time as deadlines are kept.
    #[inline(always)]
    fn clock(&mut self, now: Time) -> u64 {
        if now / MS >= self.epoch + EPOCH_MS {
            self.move_epoch(now / MS / EPOCH_MS * EPOCH_MS);
        }
        (now / MS).saturating_sub(self.epoch)
    }

    #[cold]
    fn move_epoch(&mut self, epoch: u64) {
        self.has_layers = false;
        let moved = epoch - std::mem::replace(&mut self.epoch, epoch);
        self.table.change_each(|entry| {
            entry.write(entry.state(), entry.deadline().saturating_sub(moved));
        });
    }

    /// Gives the name's entry. If it has none, it gets one for `life`, if a state is given for that.
    #[inline(always)]
    pub fn find_or_add(
        &mut self,
        name: Name,
        now: Time,
        state: Option<u8>,
        life: Time,
    ) -> Option<Known<'_>> {
        if !self.packed.rows.is_empty() {
            let now = self.clock(now);
            self.unpack(name, now);
        }
        self.find_or_add_unpacked(name, now, state, life)
    }

    /// The same for a name that never has the state of a miss, and so is never packed.
    #[inline(always)]
    pub fn find_or_add_unpacked(
        &mut self,
        name: Name,
        now: Time,
        state: Option<u8>,
        life: Time,
    ) -> Option<Known<'_>> {
        let (now, hash) = (self.clock(now), self.hash(name));
        let new = || {
            let mut entry = Entry { name: name.0, rest: name.1 };
            entry.write(state?, now + life / MS);
            Some(entry)
        };
        let place = match self.table.entry((hash, LONGEST_PROBE), |it| is_named(it, name), new) {
            Entered::Found(place) if self.table.at(place).deadline() > now => {
                return Some(Known {
                    entry: self.table.at(place),
                    now,
                    has_layers: &mut self.has_layers,
                });
            }
            Entered::Found(place) => place,
            Entered::Added(_) | Entered::Absent => return None,
            Entered::NoRoom => {
                self.add_with_room(hash, new()?, now);
                return None;
            }
        };
        Known { entry: self.table.at(place), now, has_layers: &mut self.has_layers }
            .set(state?, life);
        None
    }

    #[cold]
    fn add_with_room(&mut self, hash: u64, entry: Entry, now: u64) {
        self.table.add(hash, entry, &mut EntryReaper { seed: &self.seed, now });
    }

    pub fn sweep(&mut self, now: Time, elapsed: Time) {
        let now = self.clock(now);
        self.table.sweep(elapsed, &mut EntryReaper { seed: &self.seed, now });
        self.pack(now, elapsed);
    }

    /// Appends the entries that have not expired.
    pub fn save(&self, now: Time, out: &mut Vec<u8>) {
        let now = (now / MS).saturating_sub(self.epoch);
        self.table.records().filter(|entry| entry.deadline() > now).for_each(|it| it.save(out));
        self.packed.save(self.epoch, now + 1, out);
    }

    /// The same for only those that have changed since the last call, unless it starts `anew`.
    pub fn save_layer(&mut self, now: Time, anew: bool, out: &mut Vec<u8>) {
        let now = (now / MS).saturating_sub(self.epoch);
        self.table.change_each(|entry| {
            if (anew || entry.rest & CHANGED != 0) && entry.deadline() > now {
                entry.save(out);
            }
            entry.rest &= !CHANGED;
        });
        self.packed.save_layer((self.epoch, now), anew, out);
        self.has_layers = true;
    }

    /// Takes what `save` or `save_layer` gave, oldest first. A later entry replaces an earlier one.
    pub fn load(&mut self, now: Time, layers: &[&[[u8; Entry::SAVED_BYTES]]]) {
        let now = (now / MS).saturating_sub(self.epoch);
        let saved = layers.iter().copied().flatten().copied().map(u128::from_le_bytes);
        let entries = saved.map(|both| Entry { name: both as u64, rest: (both >> 64) as u64 });
        let entries = entries.filter(|entry| entry.deadline() > now);
        self.reserve(entries.clone().count());
        let reaper = &mut EntryReaper { seed: &self.seed, now: 0 };
        for entry in entries {
            let hash = reaper.hash(&entry);
            match self.table.find(hash, |earlier| is_named(earlier, entry.name())) {
                Some(place) => *self.table.at(place) = entry,
                None => _ = self.table.add(hash, entry, reaper),
            }
        }
        self.pack(now, 0);
    }

    /// Makes room for so many entries, which may come in the order of their hashes.
    pub fn reserve(&mut self, more: usize) {
        self.table.reserve(more, &mut EntryReaper { seed: &self.seed, now: 0 });
    }
}

#[inline(always)]
fn is_named(entry: &Entry, Name(first, second): Name) -> bool {
    (entry.name ^ first) | (entry.rest & NAME_MASK ^ second) == 0
}

/// Lives grow and shrink, and entries expire between layers.
#[test]
fn the_layers_make_up_the_table() {
    let (rng, seed) = (&mut fastrand::Rng::with_seed(1), Seed::new(1));
    let (mut memories, mut layers, mut built) = (Memories::new(seed), Vec::new(), 0);
    for now in (0..2_000).map(|step| step * 10 * MS) {
        let (name, state) = (Name(rng.u64(..40), 0), rng.u8(1..7));
        let life = if rng.u8(..20) == 0 { 20 * MS } else { SECOND };
        if let Some(mut known) = memories.find_or_add(name, now, Some(state), life) {
            known.set(state, life);
        }
        if rng.u8(..6) == 0 {
            let anew = !memories.has_layers;
            built += usize::from(!anew);
            layers.truncate(if anew { 0 } else { layers.len() });
            memories.save_layer(now, anew, &mut layers);
            let mut loaded = Memories::new(seed);
            loaded.load(now, &[layers.as_chunks().0]);
            let [loaded, kept] = [&loaded, &memories].map(|memories| {
                let mut saved = Vec::new();
                memories.save(now, &mut saved);
                std::collections::BTreeSet::from_iter(saved.chunks(16).map(<[u8]>::to_vec))
            });
            assert_eq!(loaded, kept);
        }
    }
    assert!(built > 200, "{built}");
}
