//! The keys of a batch. Each is encoded and hashed once, and its row is on its way from memory
//! while earlier events run.

use super::registers::Registers;
use crate::code::{KeyCode, KeyPart};
use crate::graph::field;
use crate::operators::mask;
use crate::table::{Key, Rows};
use crate::wire::{Buffer, Padded, int};

/// A key is hashed this many keys after it was encoded, since its bytes cannot be loaded at once.
const HASH_LAG: usize = 4;
/// How many keys ahead of the running event rows are asked for, and then the rest of their cells.
const ROWS_AHEAD: usize = 16;
const CELLS_AHEAD: usize = 6;

#[derive(Default)]
pub struct Keys {
    bytes: Buffer,
    all: Vec<Encoded>,
    /// How many have been hashed, and have had their rows and cells asked for.
    hashed: usize,
    rows_asked: usize,
    cells_asked: usize,
}

#[derive(Clone, Copy)]
struct Encoded {
    hash: u64,
    start: u32,
    len: u32,
    /// Where its row is likely to be.
    guess: u32,
}

impl Keys {
    pub fn clear(&mut self) {
        self.bytes.truncate(0);
        self.all.clear();
        (self.hashed, self.rows_asked, self.cells_asked) = (0, 0, 0);
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.all.len()
    }

    /// Returns its index.
    #[inline(always)]
    pub fn encode(&mut self, key: &KeyCode, registers: &Registers, rows: &Rows) -> u32 {
        let (start, out) = (self.bytes.len(), &mut self.bytes);
        for part in &key.parts {
            match *part {
                KeyPart::Constant { bytes, len } => out.first(bytes, len.into()),
                KeyPart::Addr(addr) => out.addr(registers.get(addr)),
                KeyPart::Network { addr, v4_bits, v6_bits } => {
                    out.addr(mask(registers.get(addr), v4_bits, v6_bits));
                }
                KeyPart::Int(number) => out.int(int(registers.get(number))),
                KeyPart::Text(text) => out.text(registers.texts.padded(registers.get(text))),
                KeyPart::Zone if registers.get(field::ZONE) == 0 => {}
                KeyPart::Zone => out.int(int(registers.get(field::ZONE))),
            }
        }
        rows.hasher.finish(out, start, key.group);
        let (start, len) = (start as u32, (out.len() - start) as u32);
        self.all.push(Encoded { hash: 0, start, len, guess: 0 });
        self.all.len() as u32 - 1
    }

    /// The same for a key that is needed at once, while the batch runs.
    #[inline(never)]
    pub fn encode_late(&mut self, key: &KeyCode, registers: &Registers, rows: &Rows) -> u32 {
        let index = self.encode(key, registers, rows);
        self.all[index as usize].hash = rows.hasher.key(self.get(index).bytes).hash;
        index
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> Key<'_> {
        let Encoded { hash, start, len, .. } = self.all[index as usize];
        Key { bytes: Padded { len: len as usize, ..self.bytes.since(start as usize) }, hash }
    }

    /// Starts to fetch the buckets of all but the newest keys, or of those too.
    #[inline(always)]
    pub fn fetch_buckets(&mut self, rows: &Rows, of_all: bool) {
        while self.hashed + if of_all { 0 } else { HASH_LAG } < self.all.len() {
            let hash = rows.hasher.key(self.get(self.hashed as u32).bytes).hash;
            rows.prefetch_bucket(hash);
            self.all[self.hashed].hash = hash;
            self.hashed += 1;
        }
    }

    /// Keeps the rows coming. Those of the first `due` keys are about to be used.
    #[inline(always)]
    pub fn fetch_rows(&mut self, rows: &Rows, due: usize) {
        while self.rows_asked < self.hashed.min(due + ROWS_AHEAD) {
            let key = &mut self.all[self.rows_asked];
            key.guess = rows.prefetch_row(key.hash);
            self.rows_asked += 1;
        }
        while self.cells_asked < self.hashed.min(due + CELLS_AHEAD) {
            let key = &self.all[self.cells_asked];
            rows.prefetch_cells(key.hash, key.guess);
            self.cells_asked += 1;
        }
    }
}
