//! The records that one run of a plan has open. Each is looked up once, however many tables and rules use it.

use std::ops::Range;

use seine_model::Time;

use super::foresight::Watched;
use super::plans::Planned;
use super::registers::Registers;
use crate::code::{Absence, Piece, Probe, Target};
use crate::table::{Cursor, Entry, Key, KeyHasher, Schema, Spec, Tables};
use crate::wire::Buffer;

const NO_KEY: u32 = u32::MAX;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Opened {
    pub cursor: Cursor,
    /// It is open only in the run with this number.
    pub run: u64,
    /// Its position among the keys. That of an empty family may not have been needed yet.
    key: u32,
}

#[derive(Default)]
pub struct Records {
    /// Those of the batch.
    pub keys: Vec<Key>,
    /// Where those start that were encoded ahead for this run.
    first_key: u32,
    pub run: u64,
    /// Whether it counts which keys are used.
    is_watched: bool,
    /// By probe.
    pub opened: Vec<Opened>,
    pub scratch: Buffer,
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
            self.opened.resize(probes, Opened { cursor: Cursor::NONE, run: 0, key: NO_KEY });
        }
        (self.run, self.first_key) = (self.run + 1, first_key);
        self.is_watched = planned.foresight.is_watching();
    }

    /// Adds it to the keys, and gives its position.
    #[inline(never)]
    pub fn encode(
        &mut self,
        pieces: &[Piece],
        registers: &mut Registers,
        hasher: &KeyHasher,
    ) -> u32 {
        registers.load_if_lent();
        self.keys.push(Key::EMPTY);
        let key = self.keys.last_mut().expect("it was just added");
        hasher.fill(key, registers.encoded(pieces, &mut self.scratch));
        self.keys.len() as u32 - 1
    }

    /// `None` if the key lacks it, unless the access `adds`.
    #[inline(always)]
    pub fn entry<'a>(
        &'a mut self,
        reach: &Reach<'a>,
        (target, adds): (Target, bool),
        registers: &mut Registers,
        tables: &mut Tables,
    ) -> Option<Entry<'a>> {
        let (spec, probe) = (&reach.schema[target.table as usize], target.probe as usize);
        if self.opened[probe].run != self.run {
            self.open_for_op(reach, probe, registers, tables);
        }
        if !self.opened[probe].cursor.has(spec.column.word) {
            adds.then(|| self.widen(reach, (probe, spec), registers, tables))?;
        }
        // SAFETY: the cursor has the word, and the plan gives a target a probe of its table's family. It has been
        // opened since `close`, and follows whenever another with its key moves the record.
        Some(unsafe { Entry::new(&self.opened[probe].cursor, spec, registers.now()) })
    }

    pub fn confirms(
        &mut self,
        reach: &Reach,
        absence: &Absence,
        registers: &mut Registers,
        tables: &mut Tables,
    ) -> bool {
        let is_absent = |&value: &Target| {
            self.entry(reach, (value, false), registers, tables)
                .is_none_or(|it| it.value().is_none())
        };
        absence.values.iter().all(is_absent)
            && !absence.distinct.iter().any(|both| {
                self.may_be_equal(reach.planned, both.map(|it| it.probe), registers, tables)
            })
    }

    #[inline(always)]
    pub fn may_be_equal(
        &mut self,
        planned: &Planned,
        probes: [u32; 2],
        registers: &mut Registers,
        tables: &Tables,
    ) -> bool {
        let mut hash = |probe: u32| {
            let key = self.key_of(planned, probe as usize, registers, tables);
            self.keys[key as usize].hash
        };
        hash(probes[0]) == hash(probes[1])
    }

    pub fn key(
        &mut self,
        reach: &Reach,
        target: Target,
        registers: &mut Registers,
        tables: &Tables,
    ) -> &Key {
        let key = self.key_of(reach.planned, target.probe as usize, registers, tables);
        &self.keys[key as usize]
    }

    /// The same for the key with this position among those that were encoded ahead. Returns false unless one try
    /// tells where its record is.
    ///
    /// # Safety
    /// They must be a probe of the plan for which the records were closed, its family and its key.
    #[inline(always)]
    pub unsafe fn open_at_once(
        &mut self,
        planned: &Planned,
        (probe, family, nth): (usize, u32, u32),
        tables: &mut Tables,
    ) -> bool {
        let Some(family) = tables.family_mut(family) else { return false };
        // SAFETY: as the caller promises.
        unsafe {
            let opened = self.opened.get_unchecked_mut(probe);
            (opened.run, opened.key) = (self.run, self.first_key + nth);
            let is_open = family
                .open_at_once(self.keys.get_unchecked(opened.key as usize), &mut opened.cursor);
            if self.is_watched {
                let uses = &planned.foresight.probes.get_unchecked(probe).uses;
                uses.update(|uses| uses.wrapping_add(is_open.into()));
            }
            is_open
        }
    }

    /// Opens a probe with no sibling, unless its family holds something.
    #[inline(always)]
    pub fn open_in_empty(&mut self, (probe, family): (usize, u32), tables: &Tables) -> bool {
        let is_empty = tables.family(family).is_none();
        if is_empty {
            let opened = &mut self.opened[probe];
            (opened.run, opened.key) = (self.run, NO_KEY);
            opened.cursor.forget();
        }
        is_empty
    }

    /// Does what [`Self::widen`] does, or returns false if that is more than to append a record.
    ///
    /// # Safety
    /// The probe must be open, and the words whole entries of its family.
    #[inline(always)]
    pub unsafe fn append_at_once(
        &mut self,
        (probe, family): (usize, u32),
        words: Range<u8>,
        tables: &mut Tables,
        now: Time,
    ) -> bool {
        // SAFETY: as the caller promises.
        let Opened { cursor, key, .. } = unsafe { self.opened.get_unchecked_mut(probe) };
        match (self.keys.get(*key as usize), tables.family_mut(family)) {
            (Some(key), Some(family)) if !cursor.has_record() => {
                family.append_at_once((key, cursor), words, now)
            }
            _ => false,
        }
    }

    #[inline(never)]
    fn open_for_op(
        &mut self,
        reach: &Reach,
        probe: usize,
        registers: &mut Registers,
        tables: &mut Tables,
    ) {
        let Watched { probe: Probe { family, .. }, ahead, .. } =
            reach.planned.foresight.probes[probe];
        // SAFETY: they are the plan's.
        if !ahead.is_some_and(|nth| unsafe {
            self.open_at_once(reach.planned, (probe, family, nth), tables)
        }) {
            self.open(reach, probe, registers, tables);
        }
    }

    #[inline(never)]
    pub fn open(
        &mut self,
        reach: &Reach,
        probe: usize,
        registers: &mut Registers,
        tables: &mut Tables,
    ) {
        let watched = &reach.planned.foresight.probes[probe];
        let family = watched.probe.family;
        let key = match watched.ahead {
            Some(nth) => self.first_key + nth,
            None if tables.family(family).is_none() && watched.probe.sibling as usize == probe => {
                NO_KEY
            }
            None => self.key_of(reach.planned, probe, registers, tables),
        };
        let opened = &mut self.opened[probe];
        (opened.run, opened.key) = (self.run, key);
        opened.cursor.forget();
        if let Some(key) = self.keys.get(key as usize)
            && tables.open_at(&mut opened.cursor, (reach.schema, family), key, registers.now())
            && self.is_watched
        {
            watched.uses.update(|uses| uses.wrapping_add(1));
        }
    }

    #[inline(always)]
    fn key_of(
        &mut self,
        planned: &Planned,
        probe: usize,
        registers: &mut Registers,
        tables: &Tables,
    ) -> u32 {
        let watched = &planned.foresight.probes[probe];
        watched.ahead.map(|nth| self.first_key + nth).unwrap_or_else(|| {
            self.encode(
                &planned.plan.keys[watched.probe.key as usize].pieces,
                registers,
                &tables.hasher,
            )
        })
    }

    /// Gives an open probe's record the table's entry.
    #[inline(never)]
    pub fn widen(
        &mut self,
        reach: &Reach,
        (probe, spec): (usize, &Spec),
        registers: &mut Registers,
        tables: &mut Tables,
    ) {
        if self.opened[probe].key == NO_KEY {
            self.opened[probe].key = self.key_of(reach.planned, probe, registers, tables);
        }
        let (Opened { cursor, key, .. }, probes) =
            (&mut self.opened[probe], &reach.planned.foresight.probes);
        let (key, own) = (&self.keys[*key as usize], &probes[probe].probe);
        let words = own.words_for(spec.column);
        // SAFETY: as in `entry`.
        unsafe {
            tables.widen((key, cursor), (reach.schema, spec.column.family), words, registers.now())
        };
        self.tell_siblings(reach.planned, probe);
    }

    /// Those with the same key get its cursor.
    #[inline(always)]
    pub fn tell_siblings(&mut self, planned: &Planned, probe: usize) {
        let (probes, key) =
            (&planned.foresight.probes, &self.keys[self.opened[probe].key as usize]);
        let mut sibling = probes[probe].probe.sibling as usize;
        while sibling != probe {
            let Opened { run, key: other, .. } = self.opened[sibling];
            if run == self.run && self.keys[other as usize] == *key {
                self.opened[sibling].cursor = self.opened[probe].cursor;
            }
            sibling = probes[sibling].probe.sibling as usize;
        }
    }
}
