//! The records that one run of a plan has open. Each is looked up once, however many tables and rules use it.

use super::plans::Planned;
use super::registers::Registers;
use crate::code::{Absence, Piece, Target};
use crate::table::{Cursor, Entry, Key, KeyHasher, Schema, Spec, Tables};
use crate::wire::Buffer;

const CLOSED: u32 = u32::MAX;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Opened {
    cursor: Cursor,
    /// Its position among the keys, or [`CLOSED`].
    key: u32,
}

#[derive(Default)]
pub struct Records {
    /// Those of the batch.
    pub keys: Vec<Key>,
    /// Where those start that were encoded ahead for this run.
    first_key: u32,
    /// By probe.
    opened: Vec<Opened>,
    scratch: Buffer,
}

/// What a run needs to reach an entry.
pub struct Reach<'a> {
    pub planned: &'a Planned,
    pub schema: &'a Schema,
}

impl Records {
    /// Comes before each run, and whenever something else has used its tables.
    #[inline(always)]
    pub fn close(&mut self, planned: &Planned, first_key: u32) {
        let probes = planned.foresight.probes.len();
        if self.opened.len() < probes {
            self.opened.resize(probes, Opened { cursor: Cursor::NONE, key: CLOSED });
        }
        self.opened[..probes].iter_mut().for_each(Opened::close);
        self.first_key = first_key;
    }

    /// Adds it to the keys.
    #[inline(always)]
    pub fn encode(&mut self, pieces: &[Piece], registers: &Registers, hasher: &KeyHasher) -> &Key {
        self.scratch.truncate(0);
        registers.encode(pieces, &mut self.scratch);
        self.keys.push(Key::EMPTY);
        let key = self.keys.last_mut().expect("it was just added");
        hasher.fill(key, self.scratch.since(0));
        key
    }

    /// `None` if the key lacks it, unless the access `adds`.
    #[inline(always)]
    pub fn entry<'a>(
        &'a mut self,
        reach: &Reach<'a>,
        (target, adds): (Target, bool),
        registers: &Registers,
        tables: &mut Tables,
    ) -> Option<Entry<'a>> {
        let (spec, probe) = (&reach.schema[target.table as usize], target.probe as usize);
        let Opened { cursor, key } = &self.opened[probe];
        if !cursor.has(spec.column.word) {
            if *key == CLOSED {
                self.open(reach, probe, registers, tables);
            }
            if !self.opened[probe].cursor.has(spec.column.word) {
                adds.then(|| self.widen(reach, (probe, spec), registers, tables))?;
            }
        }
        // SAFETY: the cursor has the word, and the plan gives a target a probe of its table's family. It has been
        // opened since `close`, and is closed whenever another with its key moves the record.
        Some(unsafe { Entry::new(&self.opened[probe].cursor, spec, registers.now()) })
    }

    #[inline(never)]
    pub fn confirms(
        &mut self,
        reach: &Reach,
        absence: &Absence,
        registers: &Registers,
        tables: &mut Tables,
    ) -> bool {
        let is_absent = |&value: &Target| {
            self.entry(reach, (value, false), registers, tables)
                .is_none_or(|it| it.value().is_none())
        };
        absence.values.iter().all(is_absent)
            && absence.distinct.iter().all(|both| {
                let [a, b] = both.map(|it| self.key(reach, it, registers, tables).hash);
                a != b
            })
    }

    #[inline(always)]
    pub fn key(
        &mut self,
        reach: &Reach,
        target: Target,
        registers: &Registers,
        tables: &Tables,
    ) -> &Key {
        let key = self.key_of(reach, target.probe as usize, registers, tables);
        &self.keys[key as usize]
    }

    #[inline(never)]
    fn open(&mut self, reach: &Reach, probe: usize, registers: &Registers, tables: &mut Tables) {
        let watched = &reach.planned.foresight.probes[probe];
        if tables.family(watched.probe.family).is_none() {
            return;
        }
        let key = self.key_of(reach, probe, registers, tables);
        let opened = &mut self.opened[probe];
        opened.key = key;
        tables.open_at(
            &mut opened.cursor,
            (reach.schema, watched.probe.family),
            &self.keys[key as usize],
            registers.now(),
        );
        watched.uses.update(|uses| uses.wrapping_add(1));
        watched.hits.update(|hits| hits.wrapping_add(opened.cursor.has_record().into()));
    }

    #[inline(never)]
    fn encode_late(&mut self, pieces: &[Piece], registers: &Registers, hasher: &KeyHasher) -> u32 {
        self.encode(pieces, registers, hasher);
        self.keys.len() as u32 - 1
    }

    #[inline(always)]
    fn key_of(
        &mut self,
        reach: &Reach,
        probe: usize,
        registers: &Registers,
        tables: &Tables,
    ) -> u32 {
        let watched = &reach.planned.foresight.probes[probe];
        watched.ahead.map(|nth| self.first_key + nth).unwrap_or_else(|| {
            let pieces = &reach.planned.plan.keys[watched.probe.key as usize].pieces;
            self.encode_late(pieces, registers, &tables.hasher)
        })
    }

    #[inline(never)]
    fn widen(
        &mut self,
        reach: &Reach,
        (probe, spec): (usize, &Spec),
        registers: &Registers,
        tables: &mut Tables,
    ) {
        if self.opened[probe].key == CLOSED {
            self.opened[probe].key = self.key_of(reach, probe, registers, tables);
        }
        let (Opened { cursor, key }, probes) =
            (&mut self.opened[probe], &reach.planned.plan.probes);
        let key = &self.keys[*key as usize];
        let written = probes[probe].written.map(|[first, last]| first..last + 1);
        let words =
            written.filter(|it| it.contains(&spec.column.word)).unwrap_or(spec.column.words());
        // SAFETY: as in `entry`.
        unsafe {
            tables.widen((key, cursor), (reach.schema, spec.column.family), words, registers.now())
        };
        let mut sibling = probes[probe].sibling as usize;
        while sibling != probe {
            let other = &mut self.opened[sibling];
            if self.keys.get(other.key as usize).is_some_and(|it| it.hash == key.hash) {
                other.close();
            }
            sibling = probes[sibling].sibling as usize;
        }
    }
}

impl Opened {
    #[inline(always)]
    fn close(&mut self) {
        self.cursor.forget();
        self.key = CLOSED;
    }
}
