//! The code of each op, and all of it for those that use no table.

use super::assembler::Arithmetic::{Add, And, Cmp, Or, Sub, SubWithBorrow, Xor};
use super::assembler::*;
use super::calls;
use super::translator::*;
use crate::code::{Op, Test, register};
use crate::graph::Value;
use crate::operators::{Binary, Unary};

impl Translator<'_> {
    pub fn op(&mut self, op: &Op) {
        match *op {
            Op::Constant { to, word } => {
                for (half, number) in
                    [(place(to), word as u64), (high_half(to), (word >> 64) as u64)]
                {
                    self.code.load_number(RAX, number);
                    self.code.store(half, RAX);
                }
            }
            Op::Once(bit) => {
                let (bit, after) = (bit.trailing_zeros() as usize, self.skipping(1));
                let has_run = self.code.test_bit(context!(once), bit);
                self.code.jump_if(has_run, after);
                self.code.set_bit(context!(once), bit);
            }
            Op::Copy { to, from } => {
                for half in [place, high_half] {
                    self.code.load(RAX, half(from));
                    self.code.store(half(to), RAX);
                }
            }
            Op::Select { to, condition, then, otherwise } => {
                self.code.apply_number(Cmp, place(condition), 0);
                for half in [place, high_half] {
                    self.code.load(RAX, half(then));
                    self.code.load_if(Condition::EQUAL, RAX, half(otherwise));
                    self.code.store(half(to), RAX);
                }
            }
            Op::Unary { to, operator: Unary::Not, operand } => {
                self.truth(to, Test::between(operand, 0, 0))
            }
            Op::Unary { to, operator: Unary::Length, operand } => {
                self.text_length(RAX, operand);
                self.set_number(to);
            }
            Op::Unary { to, operand, .. } => self.compute(op, to, [operand; 2]),
            Op::Lookup { to, handler, lookup, operand } => {
                let lookups = &self.program.handlers[handler as usize].source.graph.lookups;
                self.code.load_address(RDX, place(operand));
                self.code.load_number(RCX, address(&*lookups[usize::from(lookup)]));
                self.call_with(calls::look_up as _, to.into());
            }
            Op::Text { to, .. } => self.compute(op, to, [to; 2]),
            Op::Binary { to, operator, a, b } => self.binary(op, (to, operator), [a, b]),
            Op::Zero(ref all) => self.code.store_zeros(all.iter().copied().map(place)),
            Op::Test { to, test } => self.truth(to, test),
            Op::Guard { skip, test } if test == Test::NEVER => self.skip(skip),
            Op::Guard { skip, test } => {
                let (holds, after) = (self.test(test), self.skipping(skip));
                self.code.jump_if(!holds, after);
            }
            Op::Expect { skip, ref absence } => self.expect(absence, skip),
            Op::Count(target) => self.count(target),
            Op::Raise(target, amount) => self.raise(target, amount),
            Op::Lower(target, amount) => self.lower(target, amount),
            Op::Get(target, ref reprs) => self.get(op, target, reprs.len()),
            Op::Access { how, target, ref item } => self.access(op, (how, target), item),
            Op::Send { skip, ref part } => {
                self.send(part);
                self.skip(skip);
            }
            Op::Deliver => {
                self.call_with(calls::raised as _, 0);
                self.code.apply(Or, RAX, RAX);
                self.stop_if(!Condition::EQUAL);
            }
            Op::Recount { .. } => {
                self.maybe = u128::MAX;
                self.call_with(calls::evaluate as _, address(op));
            }
            Op::Fire(ref key) => {
                let plainly = self.plainly(op);
                self.item(key, plainly);
                self.code.load(RDX, R8);
                self.code.load(RSI, RCX);
                self.code.load(RDI, EVALUATOR);
                self.code.call(calls::fire as _);
            }
            Op::Alert { .. } | Op::CountIgnored { .. } => {
                self.call_with(calls::evaluate as _, address(op));
            }
        }
    }

    pub fn text_length(&mut self, to: Reg, text: Value) {
        self.code.load(to, high_half(text));
        self.code.apply(Sub, to, place(text));
    }

    fn compute(&mut self, op: &Op, to: Value, [a, b]: [Value; 2]) {
        self.code.load_address(RDX, place(a));
        self.code.load_address(RCX, place(b));
        match calls::shortcut(op) {
            Some(function) => self.call_with(function, to.into()),
            None => self.call_with(calls::compute as _, address(op)),
        }
    }

    fn binary(&mut self, op: &Op, (to, operator): (Value, Binary), [a, b]: [Value; 2]) {
        let shift =
            register::number_in(b).filter(|it| it.is_power_of_two()).map(|it| it.ilog2() as u8);
        self.code.load(RAX, place(a));
        match (operator, shift) {
            (Binary::And | Binary::BitAnd, _) => self.code.apply(And, RAX, place(b)),
            (Binary::Or | Binary::BitOr, _) => self.code.apply(Or, RAX, place(b)),
            (Binary::Add | Binary::Subtract | Binary::Multiply, _) => {
                match operator {
                    Binary::Add => self.code.apply(Add, RAX, place(b)),
                    Binary::Subtract => self.code.apply(Sub, RAX, place(b)),
                    _ => self.code.multiply(RAX, place(b)),
                }
                let saturate = self.plainly(op);
                self.code.jump_if(Condition::OVERFLOW, saturate);
            }
            (Binary::Divide, Some(shift)) => {
                let plainly = self.plainly(op);
                self.code.apply_number(Cmp, RAX, 0);
                self.code.jump_if(Condition::LESS, plainly);
                self.code.shift_right(RAX, shift);
            }
            (Binary::Divide | Binary::Remainder, _) => {
                let plainly = self.plainly(op);
                self.code.apply_number(Cmp, place(b), 0);
                self.code.jump_if(!Condition::GREATER, plainly);
                self.code.divide(place(b));
                self.code.load(RAX, if operator == Binary::Divide { RAX } else { RDX });
            }
            (Binary::Equal, _) => {
                self.code.load(RCX, high_half(a));
                self.code.apply(Xor, RAX, place(b));
                self.code.apply(Xor, RCX, high_half(b));
                self.code.apply(Or, RAX, RCX);
                self.code.load_truth(Condition::EQUAL);
            }
            (Binary::Less, _) => {
                self.code.apply(Cmp, RAX, place(b));
                self.code.load_truth(Condition::LESS);
            }
            (Binary::AddrLess, _) => {
                self.code.load(RCX, high_half(a));
                self.code.apply(Cmp, RAX, place(b));
                self.code.apply(SubWithBorrow, RCX, high_half(b));
                self.code.load_truth(Condition::BELOW);
            }
            _ => return self.compute(op, to, [a, b]),
        }
        self.set_number(to);
    }

    fn truth(&mut self, to: Value, test: Test) {
        let holds = self.test(test);
        self.code.load_truth(holds);
        self.set_number(to);
    }

    /// Gives the condition that it holds.
    fn test(&mut self, test: Test) -> Condition {
        let (value, (first, last)) = (place(test.value), test.ends());
        let (with, holds) = match (first, last) {
            _ if first == last => (first, Condition::EQUAL),
            _ if first.wrapping_sub(last) == 2 => (first.wrapping_sub(1), !Condition::EQUAL),
            (i64::MIN, _) => (last, !Condition::GREATER),
            (_, i64::MAX) => (first, !Condition::LESS),
            _ => {
                self.code.load(RAX, value);
                self.code.apply_number(Sub, RAX, first);
                self.code.apply_number(Cmp, RAX, last.wrapping_sub(first));
                return !Condition::ABOVE;
            }
        };
        self.code.apply_number(Cmp, value, with);
        holds
    }
}
