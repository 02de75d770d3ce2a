//! The code of the ops that use a table. Most entries that are asked for hold nothing, which takes no call.

use std::mem::offset_of;

use super::assembler::Arithmetic::{And, Cmp, Or, Sub};
use super::assembler::*;
use super::calls;
use super::translator::*;
use crate::code::{Absence, Amount, Op, Piece, Probe, Target};
use crate::graph::{Access, Value, field};
use crate::run::evaluator::Evaluator;
use crate::run::records::Opened;
use crate::table::{Cursor, Spec};

fn opened(target: Target) -> Mem {
    Mem(OPENED, size_of::<Opened>() * target.probe as usize)
}

fn cursor(target: Target) -> Mem {
    opened(target).plus(offset_of!(Opened, cursor))
}

impl<'a> Translator<'a> {
    fn spec(&self, target: Target) -> &'a Spec {
        &self.program.tables[target.table as usize]
    }

    fn open(&mut self, target: Target) {
        let (bit, is_open) = (1_u128.unbounded_shl(target.probe), self.code.label());
        if self.sure & bit == 0 {
            if bit == 0 || self.maybe & bit != 0 {
                self.code.load(RAX, Mem(EVALUATOR, offset_of!(Evaluator, records.run)));
                self.code.apply(Cmp, RAX, opened(target).plus(offset_of!(Opened, run)));
                self.code.jump_if(Condition::EQUAL, is_open);
            }
            let Probe { key, family, sibling, .. } = self.plan.probes[target.probe as usize];
            let late: *const () = if sibling == target.probe {
                calls::open_late as _
            } else {
                calls::open_slowly as _
            };
            let slowly = self.detour(late, target.probe.into(), is_open);
            self.code.load_number(RDX, family.into());
            if key < u64::BITS {
                let is_ahead = self.code.test_bit(context!(wanted), key as usize);
                self.code.jump_if(!is_ahead, slowly);
                self.code.load_number(RCX, (1 << key) - 1);
                if key > 0 {
                    self.code.apply(And, RCX, context!(wanted));
                    self.code.count_ones(RCX);
                }
                self.call_with(calls::open as _, target.probe.into());
            } else {
                self.code.jump(slowly);
            }
            self.code.bind(is_open);
        }
        (self.sure, self.maybe) = (self.sure | bit, self.maybe | bit);
    }

    /// Gives the condition that its record has the entry.
    fn has_entry(&mut self, target: Target) -> Condition {
        self.open(target);
        self.code.load_number(RAX, self.spec(target).column.word.into());
        self.code.apply_8(Sub, cursor(target).plus(Cursor::FIRST_AT));
        self.code.apply_8(Cmp, cursor(target).plus(Cursor::WORDS_AT));
        Condition::BELOW
    }

    /// Jumps with 0 in `RAX` if it is plain that the entry holds nothing.
    fn jump_if_empty(&mut self, target: Target, to: Label) {
        let has_entry = self.has_entry(target);
        self.code.load(RAX, ZERO);
        self.code.jump_if(!has_entry, to);
        self.code.load(RCX, cursor(target).plus(Cursor::ORIGIN_AT));
        self.code.apply(Or, RAX, Mem(RCX, self.spec(target).column.offset()));
        self.code.jump_if(Condition::EQUAL, to);
    }

    fn add_entry(&mut self, target: Target) {
        let (has_entry, is_there) = (self.has_entry(target), self.code.label());
        self.code.jump_if(has_entry, is_there);
        let (spec, probe) = (self.spec(target), self.plan.probes[target.probe as usize]);
        let words = probe.words_for(spec.column);
        for (reg, number) in
            [(RDX, address(spec)), (RCX, words.start.into()), (R8, words.end.into())]
        {
            self.code.load_number(reg, number);
        }
        self.call_with(calls::widen as _, target.probe.into());
        if probe.sibling != target.probe {
            self.call_with(calls::tell_siblings as _, target.probe.into());
        }
        self.code.bind(is_there);
    }

    /// Its further arguments are in `RCX` and `R8`.
    fn call_on(&mut self, target: Target, function: *const ()) {
        self.code.load_address(RDI, cursor(target));
        self.code.load_number(RSI, address(self.spec(target)));
        self.code.load(RDX, place(field::TIME));
        self.code.call(function);
    }

    /// `RAX` gets its result, or 0.
    fn call_unless_empty(
        &mut self,
        target: Target,
        function: *const (),
        arguments: impl FnOnce(&mut Self),
    ) {
        let end = self.code.label();
        self.jump_if_empty(target, end);
        arguments(self);
        self.call_on(target, function);
        self.code.bind(end);
    }

    fn amount(&mut self, amount: Amount) {
        match amount {
            Amount::Constant(amount) => self.code.load_number(RCX, amount),
            Amount::In(value) => self.code.load(RCX, place(value)),
        }
    }

    pub fn count(&mut self, target: Target) {
        self.call_unless_empty(target, calls::count as _, |_| {});
        self.set_number(target.result);
    }

    pub fn raise(&mut self, target: Target, amount: Amount) {
        let (raises, next) = (self.code.label(), self.code.label());
        match amount {
            Amount::Constant(0) => return self.count(target),
            Amount::Constant(_) => {}
            Amount::In(value) => {
                self.open(target);
                self.code.apply_number(Cmp, place(value), 0);
                self.code.jump_if(Condition::GREATER, raises);
                self.count(target);
                self.code.jump(next);
            }
        }
        self.code.bind(raises);
        self.add_entry(target);
        self.amount(amount);
        self.call_on(target, calls::raise as _);
        self.set_number(target.result);
        self.code.bind(next);
    }

    pub fn lower(&mut self, target: Target, amount: Amount) {
        self.call_unless_empty(target, calls::lower as _, |it| it.amount(amount));
    }

    pub fn get(&mut self, op: &Op, target: Target, words: usize) {
        self.code.store_zeros((target.result..target.result + words as Value).map(place));
        self.call_unless_empty(target, calls::get as _, |it| {
            it.code.load(RCX, EVALUATOR);
            it.code.load_number(R8, address(op));
        });
    }

    pub fn access(&mut self, op: &Op, (how, target): (Access, Target), item: &[Piece]) {
        self.open(target);
        let plainly = self.plainly(op);
        let function: *const () = match how {
            Access::Add => calls::add as _,
            Access::Put => calls::put as _,
            Access::Claim => calls::claim as _,
            Access::Contains => calls::contains as _,
            Access::Remove => calls::remove as _,
            Access::FirstSeen => calls::first_seen as _,
            Access::Clear => calls::clear as _,
            _ => return self.code.jump(plainly),
        };
        if how.adds() {
            self.add_entry(target);
            self.item(item, plainly);
            self.call_on(target, function);
        } else {
            self.call_unless_empty(target, function, |it| it.item(item, plainly));
        }
        if how.has_result() {
            self.set_number(target.result);
        }
    }

    pub fn expect(&mut self, absence: &Absence, skip: u32) {
        for &value in &absence.values {
            self.call_unless_empty(value, calls::has_value as _, |_| {});
            self.skip_unless_zero(skip);
        }
        for &[a, b] in &absence.distinct {
            self.code.load_number(RDX, b.probe.into());
            self.call_with(calls::may_be_equal as _, a.probe.into());
            self.skip_unless_zero(skip);
        }
    }

    fn skip_unless_zero(&mut self, skip: u32) {
        let other = self.skipping(skip);
        self.code.apply(Or, RAX, RAX);
        self.code.jump_if(!Condition::EQUAL, other);
    }
}
