//! The code that encodes keys, items and updates. `RAX` points to the bytes that it writes.

use super::assembler::Arithmetic::{Add, And, Cmp, Sub};
use super::assembler::*;
use super::translator::*;
use super::{ITEM_BYTES, SPARE_KEYS, calls};
use crate::code::{Part, Piece};
use crate::graph::{Value, field};
use crate::table::{Key, MAX_KEY_BYTES};
use crate::wire::{IPV4, Pen, Word};

/// A longer text in an item or an update is left to the evaluator.
const LONGEST_TEXT: usize = 255;

/// The most that they and some zeros after them can take.
fn room<'p>(pieces: impl IntoIterator<Item = &'p Piece>, longest_text: usize) -> usize {
    let texts = |piece: &Piece| if let Piece::Text(_) = piece { longest_text } else { 0 };
    pieces.into_iter().map(|it| Pen::LONGEST_WORD + texts(it)).sum::<usize>() + MAX_KEY_BYTES
}

impl Translator<'_> {
    pub fn key(&mut self, pieces: &[Piece], plainly: Label) {
        let room = room(pieces, MAX_KEY_BYTES);
        if room > (1 + SPARE_KEYS) * size_of::<Key>() {
            return self.code.jump(plainly);
        }
        self.check_texts(pieces, MAX_KEY_BYTES, plainly);
        self.code.load(RAX, context!(key));
        self.pieces(pieces);
        self.code.store_zeros((0..MAX_KEY_BYTES).step_by(size_of::<Word>()).map(|at| Mem(RAX, at)));
        self.code.load(RCX, context!(key));
        self.code.apply(Sub, RAX, RCX);
        self.code.apply_number(Cmp, RAX, MAX_KEY_BYTES as i64);
        self.code.jump_if(Condition::ABOVE, plainly);
        self.code.store(Mem(RCX, Key::LEN_AT), RAX);
        self.code.apply_number(Add, context!(key), size_of::<Key>() as i64);
    }

    /// `RCX` gets its start, and `R8` its end.
    pub fn item(&mut self, pieces: &[Piece], plainly: Label) {
        if room(pieces, LONGEST_TEXT) > ITEM_BYTES {
            return self.code.jump(plainly);
        }
        self.check_texts(pieces, LONGEST_TEXT, plainly);
        self.code.load_address(RAX, context!(item));
        self.pieces(pieces);
        self.code.load(R8, RAX);
        self.code.load_address(RCX, context!(item));
    }

    pub fn send(&mut self, part: &Part) {
        let (next, inputs) = (self.code.label(), self.code.label());
        let all = part.fields.iter().map(|it| &it.1).chain(&part.inputs).chain([&part.head]);
        let plainly = self.detour(calls::send as _, address(part), next);
        self.check_texts(all.clone(), LONGEST_TEXT, plainly);
        self.code.load_address(RDX, place(part.route.map_or(field::CLIENT, |it| it.register)));
        self.code.load_number(RCX, room(all, LONGEST_TEXT) as u64);
        self.call_with(calls::begin_part as _, part.opening().0);
        self.pieces(&[part.head]);
        self.code.apply_number(Cmp, context!(missing), 0);
        self.code.jump_if(Condition::EQUAL, inputs);
        for &(field, piece) in &part.fields {
            let is_given = self.code.label();
            let is_missing = self.code.test_bit(context!(missing), field.into());
            self.code.jump_if(!is_missing, is_given);
            self.pieces(&[piece]);
            self.code.bind(is_given);
        }
        self.code.bind(inputs);
        self.pieces(&part.inputs);
        self.code.apply(Sub, RAX, context!(update));
        self.code.load(RCX, context!(update_len));
        self.code.store(Mem(RCX, 0), RAX);
        self.code.bind(next);
    }

    fn check_texts<'p>(
        &mut self,
        pieces: impl IntoIterator<Item = &'p Piece>,
        longest: usize,
        plainly: Label,
    ) {
        for piece in pieces {
            if let Piece::Text(text) = *piece {
                self.text_length(RAX, text);
                self.code.apply_number(Cmp, RAX, longest as i64);
                self.code.jump_if(Condition::ABOVE, plainly);
            }
        }
    }

    /// Most take one byte, which is their double.
    fn int(&mut self, at: Mem, number: Value) {
        let end = self.code.label();
        self.code.load(RSI, place(number));
        self.code.load_address(RDI, at);
        self.code.load(RCX, RSI);
        self.code.apply(Add, RCX, RCX);
        self.code.store_32(at, RCX);
        self.code.load_address(RAX, at.plus(1));
        self.code.apply_number(Cmp, RSI, 0x40);
        self.code.jump_if(Condition::BELOW, end);
        self.code.call(calls::put_int as _);
        self.code.bind(end);
    }

    fn pieces(&mut self, pieces: &[Piece]) {
        let mut at = Mem(RAX, 0);
        for piece in pieces {
            let (function, value): (*const (), _) = match *piece {
                Piece::Constant { bytes, len } => {
                    for nth in (0..len).step_by(size_of::<u32>()) {
                        self.code.store_number_32(at.plus(nth.into()), (bytes >> (8 * nth)) as u32);
                    }
                    at = at.plus(len.into());
                    continue;
                }
                Piece::V4 { addr, mask } => {
                    self.code.load_32(RCX, place(addr));
                    if mask != u32::MAX {
                        self.code.apply_number(And, RCX, (mask as i32).into());
                    }
                    self.code.swap_bytes_32(RCX);
                    self.code.store_number_32(at, IPV4.into());
                    self.code.store_32(at.plus(1), RCX);
                    at = at.plus(1 + size_of::<u32>());
                    continue;
                }
                Piece::Addr(addr) => (calls::put_addr as _, addr),
                Piece::AddrOrNone(addr) => (calls::put_addr_or_none as _, addr),
                Piece::Network { addr, v4_bits, v6_bits } => {
                    self.code.load_number(RDX, v4_bits.into());
                    self.code.load_number(RCX, v6_bits.into());
                    (calls::put_network as _, addr)
                }
                Piece::Int(number) => {
                    self.int(std::mem::replace(&mut at, Mem(RAX, 0)), number);
                    continue;
                }
                Piece::Zone => (calls::put_zone as _, field::ZONE),
                Piece::Text(text) => {
                    self.code.load(RDX, EVALUATOR);
                    (calls::put_text as _, text)
                }
            };
            self.code.load_address(RDI, std::mem::replace(&mut at, Mem(RAX, 0)));
            self.code.load_address(RSI, place(value));
            self.code.call(function);
        }
        if at.1 > 0 {
            self.code.load_address(RAX, at);
        }
    }
}
