//! Lays out a plan's two functions, and follows what is known along their branches.

use std::mem::offset_of;

use super::assembler::*;
use super::{FINISHED, calls};
use crate::Program;
use crate::code::{KeyCode, Op, Plan, register};
use crate::graph::{Value, field};
use crate::run::evaluator::Evaluator;
use crate::wire::Word;

/// These keep their values through calls.
pub const EVALUATOR: Reg = RBX;
pub const FIELDS: Reg = R14;
pub const INPUTS: Reg = R13;
pub const OPENED: Reg = RBP;
pub const ZERO: Reg = R15;
/// An odd count keeps the stack aligned for calls.
const KEPT: [Reg; 5] = [EVALUATOR, FIELDS, INPUTS, OPENED, ZERO];

macro_rules! context {
    ($field:ident) => {
        Mem(EVALUATOR, std::mem::offset_of!(crate::run::evaluator::Evaluator, context.$field))
    };
}
pub(super) use context;

pub struct Translator<'a> {
    pub code: Assembler,
    pub plan: &'a Plan,
    pub program: &'a Program,
    /// The first probes that are open on every way here, and those that are on some.
    pub sure: u128,
    pub maybe: u128,
    /// For each op from the present one on, its start and what is sure at all jumps there.
    ahead: Vec<(Label, u128)>,
    /// Calls that lie out of the way: the label of each, its function and argument, and where it goes on.
    detours: Vec<(Label, *const (), u64, Label)>,
    exit: Label,
}

/// Gives the code, and where the functions for its keys and for its body start.
pub fn translate(plan: &Plan, program: &Program) -> (Code, [usize; 2]) {
    let mut code = Assembler::default();
    let (exit, ahead, detours) = (code.label(), Vec::new(), Vec::new());
    let mut it = Translator { code, plan, program, sure: 0, maybe: 0, ahead, detours, exit };
    let starts = [it.function(Translator::keys), it.function(|it| it.ops(&plan.code))];
    for (start, function, argument, next) in std::mem::take(&mut it.detours) {
        it.code.bind(start);
        it.call_with(function, argument);
        it.code.jump(next);
    }
    (it.code.finish(), starts)
}

pub fn address<T>(of: &T) -> u64 {
    std::ptr::from_ref(of).expose_provenance() as u64
}

/// Its low half.
pub fn place(value: Value) -> Mem {
    let (base, first, nth) = match value.checked_sub(register::INPUTS.start) {
        Some(nth) => (INPUTS, 0, nth),
        None if value < field::COUNT => (FIELDS, 0, value),
        None => (EVALUATOR, offset_of!(Evaluator, registers.words), value),
    };
    assert!(usize::from(value) < register::COUNT);
    Mem(base, first + size_of::<Word>() * usize::from(nth))
}

pub fn high_half(value: Value) -> Mem {
    place(value).plus(size_of::<u64>())
}

impl<'a> Translator<'a> {
    fn function(&mut self, body: impl FnOnce(&mut Self)) -> usize {
        let start = self.code.len();
        self.exit = self.code.label();
        KEPT.into_iter().for_each(|reg| self.code.push(reg));
        for (to, from) in [(EVALUATOR, RDI), (FIELDS, RSI), (INPUTS, RDX), (OPENED, RCX)] {
            self.code.load(to, from);
        }
        self.code.load_number(ZERO, 0);
        body(self);
        self.code.load_number(RAX, FINISHED.into());
        self.code.bind(self.exit);
        KEPT.into_iter().rev().for_each(|reg| self.code.pop(reg));
        self.code.leave();
        start
    }

    fn keys(&mut self) {
        for (nth, key @ KeyCode { early, .. }) in
            self.plan.keys.iter().enumerate().take(u64::BITS as usize)
        {
            let (Some(early), next) = (early, self.code.label()) else { continue };
            let is_wanted = self.code.test_bit(context!(wanted), nth);
            self.code.jump_if(!is_wanted, next);
            self.ops(early);
            let plainly = self.detour(calls::encode_key as _, address(key), next);
            self.key(&key.pieces, plainly);
            self.code.bind(next);
        }
    }

    fn ops(&mut self, ops: &'a [Op]) {
        self.ahead = (0..=ops.len()).map(|_| (self.code.label(), u128::MAX)).collect();
        (self.sure, self.maybe) = (0, 0);
        let mut ops = ops.iter();
        while let Some(&(start, sure)) = self.ahead.last() {
            self.code.bind(start);
            self.sure &= sure;
            ops.next().into_iter().for_each(|op| self.op(op));
            self.ahead.pop();
        }
    }

    /// The label for a jump from here over so many ops after this one.
    pub fn skipping(&mut self, ops: u32) -> Label {
        let nth = self.ahead.len() - 2 - ops as usize;
        self.ahead[nth].1 &= self.sure;
        self.ahead[nth].0
    }

    pub fn skip(&mut self, ops: u32) {
        if ops > 0 {
            let target = self.skipping(ops);
            self.code.jump(target);
            self.sure = u128::MAX;
        }
    }

    /// Ends the function, which has left so many ops.
    pub fn stop_if(&mut self, condition: Condition) {
        self.code.load_number(RAX, self.ahead.len() as u64 - 2);
        self.code.jump_if(condition, self.exit);
    }

    /// The function takes the evaluator and the argument first.
    pub fn call_with(&mut self, function: *const (), argument: u64) {
        self.code.load(RDI, EVALUATOR);
        self.code.load_number(RSI, argument);
        self.code.call(function);
    }

    pub fn detour(&mut self, function: *const (), argument: u64, next: Label) -> Label {
        let start = self.code.label();
        self.detours.push((start, function, argument, next));
        start
    }

    /// A jump there leaves the present op to the evaluator.
    pub fn plainly(&mut self, op: &Op) -> Label {
        let next = self.skipping(0);
        self.detour(calls::evaluate as _, address(op), next)
    }

    /// From `RAX`.
    pub fn set_number(&mut self, to: Value) {
        self.code.store(place(to), RAX);
        self.code.store(high_half(to), ZERO);
    }
}
