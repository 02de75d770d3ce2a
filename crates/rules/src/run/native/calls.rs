//! What the machine code calls. It passes only what these ask for, and the context is that of its run.

use seine_model::Time;

use crate::code::{KeyCode, Op, Opening, Part};
use crate::graph::Value;
use crate::lookup::Lookup;
use crate::operators::{Binary, Unary, mask};
use crate::run::evaluator::Evaluator;
use crate::run::plans::Planned;
use crate::run::records::Reach;
use crate::run::state::State;
use crate::table::{Cursor, Entry, Key, Spec};
use crate::wire::{Padded, Pen, Word};

impl Evaluator {
    /// The plan and the state of the run.
    #[inline(always)]
    unsafe fn lent<'a>(&self) -> (&'a Planned, &'a mut State) {
        // SAFETY: the caller of the code has lent them to it.
        unsafe { (&*self.context.planned, &mut *self.context.state) }
    }
}

/// It must be no op that skips others.
pub unsafe extern "C" fn evaluate(evaluator: &mut Evaluator, op: &Op) {
    // SAFETY: here and below, as the module says.
    let (planned, state) = unsafe { evaluator.lent() };
    evaluator.registers.load_if_lent();
    evaluator.run(std::slice::from_ref(op), planned, state);
}

pub unsafe extern "C" fn compute(evaluator: &mut Evaluator, op: &Op, a: &Word, b: &Word) {
    let (operands, (_, state)) = ([*a, *b], unsafe { evaluator.lent() });
    evaluator.registers.compute(op, operands, &state.program);
}

/// The same for the usual operators, with no op to read. The second argument is the register of the result.
pub fn shortcut(op: &Op) -> Option<*const ()> {
    macro_rules! shortcuts {
        ($($kind:ident($($name:ident),*) $apply:expr;)*) => {
            match op {
                $($(Op::$kind { operator: $kind::$name, .. } => {
                    extern "C" fn apply(evaluator: &mut Evaluator, to: Value, a: &Word, b: &Word) {
                        let word = $apply($kind::$name, *a, *b, &mut evaluator.registers.texts);
                        evaluator.registers.set(to, word);
                    }
                    Some(apply as _)
                })*)*
                _ => None,
            }
        };
    }
    shortcuts! {
        Unary(Labels, FirstLabel, LongestLabel, LongestConsonantRun) |it: Unary, a, _, texts| it.apply(a, texts);
        Binary(TextEqual, StartsWith, Contains, LastLabels, PortBlock, Subscriber) |it: Binary, a, b, texts: &mut _| it.apply(a, b, texts);
    }
}

pub extern "C" fn look_up(evaluator: &mut Evaluator, to: Value, &value: &Word, lookup: &Lookup) {
    let found = lookup.find(value, &mut evaluator.registers.texts);
    evaluator.registers.set(to, found);
}

pub unsafe extern "C" fn fire(evaluator: &mut Evaluator, start: *const u8, end: usize) {
    if !unsafe { evaluator.lent() }.1.tallying.is_off {
        evaluator.firings.add(&evaluator.context.item[..end - start.addr()]);
    }
}

pub extern "C" fn raised(evaluator: &Evaluator) -> usize {
    evaluator.raised.len()
}

pub unsafe extern "C" fn encode_key(evaluator: &mut Evaluator, code: &KeyCode) {
    let ((_, state), mut key) = (unsafe { evaluator.lent() }, Key::EMPTY);
    let Evaluator { registers, records, context, .. } = evaluator;
    registers.load_if_lent();
    state.tables.hasher.fill(&mut key, registers.encoded(&code.pieces, &mut records.scratch));
    unsafe { context.key.write(key) };
    context.key = context.key.wrapping_add(1);
}

pub unsafe extern "C" fn open(evaluator: &mut Evaluator, probe: usize, family: u32, key: u32) {
    unsafe {
        let (planned, state) = evaluator.lent();
        if !evaluator.records.open_at_once(planned, (probe, family, key), &mut state.tables) {
            open_slowly(evaluator, probe);
        }
    }
}

/// For a probe with no sibling, whose key was not encoded ahead.
pub unsafe extern "C" fn open_late(evaluator: &mut Evaluator, probe: usize, family: u32) {
    unsafe {
        if !evaluator.records.open_in_empty((probe, family), &evaluator.lent().1.tables) {
            open_slowly(evaluator, probe);
        }
    }
}

/// Here and below, the usual way makes no call, and so saves no registers.
#[inline(never)]
pub unsafe extern "C" fn open_slowly(evaluator: &mut Evaluator, probe: usize) {
    let (planned, State { program, tables, .. }) = unsafe { evaluator.lent() };
    let reach = &Reach { planned, schema: &program.tables };
    evaluator.records.open(reach, probe, &mut evaluator.registers, tables);
}

pub unsafe extern "C" fn widen(
    evaluator: &mut Evaluator,
    probe: usize,
    spec: &Spec,
    first: u8,
    end: u8,
) {
    unsafe {
        let (tables, now) = (&mut evaluator.lent().1.tables, evaluator.registers.now());
        if !evaluator.records.append_at_once((probe, spec.column.family), first..end, tables, now) {
            widen_slowly(evaluator, probe, spec);
        }
    }
}

pub unsafe extern "C" fn tell_siblings(evaluator: &mut Evaluator, probe: usize) {
    let (planned, _) = unsafe { evaluator.lent() };
    evaluator.records.tell_siblings(planned, probe);
}

#[inline(never)]
unsafe extern "C" fn widen_slowly(evaluator: &mut Evaluator, probe: usize, spec: &Spec) {
    let (planned, State { program, tables, .. }) = unsafe { evaluator.lent() };
    let reach = &Reach { planned, schema: &program.tables };
    evaluator.records.widen(reach, (probe, spec), &mut evaluator.registers, tables);
}

pub unsafe extern "C" fn may_be_equal(evaluator: &mut Evaluator, a: u32, b: u32) -> u64 {
    let (planned, state) = unsafe { evaluator.lent() };
    evaluator.records.may_be_equal(planned, [a, b], &mut evaluator.registers, &state.tables).into()
}

pub extern "C" fn send(evaluator: &mut Evaluator, part: &Part) {
    evaluator.registers.load_if_lent();
    evaluator.outbox.add(&evaluator.registers, part);
}

/// Gives the place for its bytes.
pub extern "C" fn begin_part(
    evaluator: &mut Evaluator,
    opening: Opening,
    route: &Word,
    room: usize,
) -> Pen {
    let Evaluator { registers, outbox, context, .. } = evaluator;
    let (bytes, pen);
    (bytes, context.missing) = outbox.begin(opening, *route, &registers.texts);
    (context.update, context.update_len, pen) = bytes.lend(room);
    pen
}

macro_rules! on_entry {
    ($($name:ident($entry:ident $(, $argument:ident: $type:ty)*) $(-> $result:ty)? $body:block)*) => {$(
        pub unsafe extern "C" fn $name(cursor: &Cursor, spec: &Spec, now: Time $(, $argument: $type)*) $(-> $result)? {
            // SAFETY: the code has opened the record, and seen that it has the entry.
            #[allow(unused_mut)]
            let mut $entry = unsafe { Entry::new(cursor, spec, now) };
            $body
        }
    )*};
}

on_entry! {
    count(entry) -> u64 { entry.count() }
    raise(entry, amount: u64) -> u64 { entry.raise(amount) }
    lower(entry, amount: i64) { entry.lower(amount.max(0) as u64) }
    claim(entry) -> u64 { entry.claim().into() }
    first_seen(entry) -> u64 { entry.first_seen() }
    clear(entry) { entry.clear() }
    has_value(entry) -> u64 { entry.value().is_some().into() }
    add(entry, start: *const u8, end: usize) -> u64 { entry.add(unsafe { item(start, end) }) }
    put(entry, start: *const u8, end: usize) { entry.put(unsafe { item(start, end) }) }
    remove(entry, start: *const u8, end: usize) { entry.remove(unsafe { item(start, end) }.bytes()) }
    contains(entry, start: *const u8, end: usize) -> u64 {
        entry.contains(unsafe { item(start, end) }.bytes()).into()
    }
    get(entry, evaluator: &mut Evaluator, op: &Op) {
        if let (Op::Get(target, reprs), Some(value)) = (op, entry.value()) {
            evaluator.registers.decode(value, target.result, reprs);
        }
    }
}

#[inline(always)]
unsafe fn item<'a>(start: *const u8, end: usize) -> Padded<'a> {
    // SAFETY: it is the context's.
    Padded {
        room: unsafe { std::slice::from_raw_parts(start, super::ITEM_BYTES) },
        len: end - start.addr(),
    }
}

pub unsafe extern "C" fn put_int(mut pen: Pen, number: i64) -> Pen {
    pen.int(number);
    pen
}

macro_rules! with_pen {
    ($($name:ident($pen:ident, $word:ident $(, $argument:ident: $type:ty)*) $body:block)*) => {$(
        pub unsafe extern "C" fn $name(mut $pen: Pen, &$word: &Word $(, $argument: $type)*) -> Pen {
            $body
            $pen
        }
    )*};
}

with_pen! {
    put_addr(pen, addr) { pen.addr(addr) }
    put_addr_or_none(pen, addr) { pen.addr_or_none(addr) }
    put_network(pen, addr, v4_bits: u8, v6_bits: u8) { pen.addr(mask(addr, v4_bits, v6_bits)) }
    put_zone(pen, zone) { pen.zone(zone) }
    // SAFETY: the code has checked its length.
    put_text(pen, text, evaluator: &Evaluator) { unsafe { pen.text(evaluator.registers.texts.padded(text)) } }
}
