//! The evaluator, which every runtime shares.

use std::cell::Cell;
use std::collections::VecDeque;
use std::hint::select_unpredictable;

use seine_model::{Addr, Alert, Endpoints, SECOND, Time};

use super::outbox::Outbox;
use super::queries::Queries;
use super::registers::{Frame, Registers};
use super::state::{RAISED, Tables};
use crate::Program;
use crate::code::{Op, RaiseOp, TableOp};
use crate::graph::{Access, Typed, field};
use crate::operators::Binary;
use crate::sentence::SUMMARY;
use crate::table::{Query, Spec, Table};
use crate::types::Type;
use crate::wire::{Decoder, Texts, Word, int, word};

thread_local! {
    /// One for each thread, not each shard: it stays in the cache, and idle shards hold nothing.
    static SCRATCH: Cell<Option<Box<(Evaluator, Outbox)>>> = const { Cell::new(None) };
}

/// Registers and buffers. Nothing in them outlasts a batch.
#[derive(Default)]
pub struct Evaluator {
    pub registers: Registers,
    pub queries: Queries,
    /// The handlers that are prepared, and still to run.
    pub parts: Vec<Part>,
    /// Alerts that their own handlers are still to see, each with its rule.
    raised: VecDeque<(usize, Alert)>,
}

#[derive(Clone, Copy)]
pub struct Part {
    pub handler: usize,
    pub frame: usize,
    /// Its update's place in the batch.
    pub update: usize,
}

impl Evaluator {
    #[inline]
    pub fn with<T>(work: impl FnOnce(&mut Self, &mut Outbox) -> T) -> T {
        let mut scratch = SCRATCH.take().unwrap_or_default();
        let (evaluator, outbox) = &mut *scratch;
        evaluator.clear();
        outbox.clear();
        let result = work(evaluator, outbox);
        SCRATCH.set(Some(scratch));
        result
    }

    #[inline]
    pub fn clear(&mut self) {
        self.registers.clear();
        self.queries.clear();
        self.parts.clear();
    }

    /// Returns whether the handler goes on in the next tier.
    #[inline(always)]
    pub fn run(&mut self, code: &[Op], program: &Program, tables: &mut Tables) -> bool {
        let (frame, mut next) = (&mut self.registers.current(), 0);
        while let Some(op) = code.get(next) {
            next += 1;
            match *op {
                Op::Constant { to, word } => frame.set(to, word),
                Op::Text { to, ref text } => {
                    let text = frame.texts.add(text);
                    frame.set(to, text);
                }
                Op::Unary { to, operator, operand } => {
                    let result = operator.apply(frame.get(operand), frame.texts);
                    frame.set(to, result);
                }
                // Most operations are these two, which then need no second dispatch.
                Op::Binary { to, operator: operator @ (Binary::And | Binary::Or), a, b } => {
                    let (a, b) = (frame.get(a), frame.get(b));
                    frame.set(to, select_unpredictable(operator == Binary::And, a & b, a | b));
                }
                Op::Binary { to, operator, a, b } => {
                    let (a, b) = (frame.get(a), frame.get(b));
                    frame.set(to, operator.apply(a, b, frame.texts));
                }
                Op::Select { to, condition, then, otherwise } => {
                    let chosen = if frame.get(condition) != 0 { then } else { otherwise };
                    frame.set(to, frame.get(chosen));
                }
                Op::Lookup { to, ref lookup, operand } => {
                    let found = lookup.find(frame.get(operand), frame.texts);
                    frame.set(to, found);
                }
                Op::Zero(ref registers) => registers.iter().for_each(|&to| frame.set(to, 0)),
                Op::Test { to, ref test } => {
                    frame.set(to, test.holds(int(frame.get(test.value))).into());
                }
                Op::Guard { ref test, end } => {
                    if !test.holds(int(frame.get(test.value))) {
                        next = end;
                    }
                }
                Op::Prepare(ref op) => self.queries.prepare(op, frame),
                Op::Access(ref op) => {
                    let query = self.queries.take(op, frame);
                    access(op, &query, frame, &program.tables[op.table], tables);
                }
                Op::Raise(ref op) => self.raised.extend(raise(op, frame, program, tables)),
                Op::CountIgnored { rule } => {
                    let name = &program.rules[rule].name;
                    match tables.ignored.get_mut(name) {
                        Some(count) => *count = count.saturating_add(1),
                        None => _ = tables.ignored.insert(name.clone(), 1),
                    }
                }
                Op::Send => return true,
            }
        }
        false
    }

    /// Hands over what the last handler raised, and runs the handlers of those alerts in turn.
    /// They share its time and endpoints, so only the subject is loaded.
    #[inline]
    pub fn deliver_alerts(&mut self, program: &Program, tables: &mut Tables, out: &mut Vec<Alert>) {
        while let Some((rule, alert)) = self.raised.pop_front() {
            let subject = self.registers.texts.add(alert.subject.as_bytes());
            out.push(alert);
            for handler in program.on_alert[rule].iter().map(|&at| &program.handlers[at]) {
                let (frame, top) = (self.registers.frame, self.registers.top);
                self.registers.follow(handler.registers);
                self.registers.current().set(field::SUBJECT, subject);
                self.run(&handler.general.whole.code, program, tables);
                (self.registers.frame, self.registers.top) = (frame, top);
            }
        }
    }
}

#[inline]
fn access(op: &TableOp, query: &Query, frame: &mut Frame, spec: &Spec, tables: &mut Tables) {
    let now = frame.now();
    let result = match (op.how, tables.existing(op.table)) {
        (Access::Add, Some(table)) => table.add(spec, now, query).into(),
        (Access::Claim, Some(table)) => table.claim(spec, now, query).into(),
        (Access::Put, Some(table)) => return table.put(now, query),
        (Access::Add | Access::Claim | Access::Put, None) => {
            return first_write(op, query, frame, spec, tables);
        }
        (_, None) => return op.results.iter().for_each(|slot| frame.set(slot.register, 0)),
        (Access::Remove, Some(table)) => return table.remove(spec, now, query),
        (Access::Clear, Some(table)) => return table.clear(query),
        (Access::Count | Access::Exists, Some(table)) => table.count(spec, now, query).into(),
        (Access::Contains, Some(table)) => table.contains(spec, now, query).into(),
        (Access::FirstSeen, Some(table)) => word(table.first_seen(spec, now, query) as i64),
        (Access::Get, Some(table)) => {
            op.results.iter().for_each(|slot| frame.set(slot.register, 0));
            return table.newest(spec, now, query, |item| {
                let mut item = Decoder(item);
                op.results.iter().for_each(|&slot| _ = frame.read(slot, &mut item));
            });
        }
        (Access::Samples, Some(table)) => {
            samples(&op.item_type, spec, now, query, table, frame.texts)
        }
    };
    frame.set(op.results[0].register, result);
}

#[cold]
#[inline(never)]
fn first_write(op: &TableOp, query: &Query, frame: &mut Frame, spec: &Spec, tables: &mut Tables) {
    tables.created(op.table);
    access(op, query, frame, spec, tables);
}

#[cold]
fn samples(
    ty: &Type,
    spec: &Spec,
    now: Time,
    query: &Query,
    table: &mut Table,
    texts: &mut Texts,
) -> Word {
    let (reprs, mut printed) = (ty.reprs(), String::new());
    table.newest(spec, now, query, |member| {
        let mut member = Decoder(member);
        let words: Vec<Word> =
            reprs.iter().map(|&repr| member.value(repr, texts).unwrap_or(0)).collect();
        ty.print(&mut words.into_iter(), texts, &mut printed);
        printed.push('\n');
    });
    texts.add(printed.as_bytes())
}

fn print(value: &Typed, frame: &Frame) -> String {
    let mut printed = String::new();
    value.ty.print(&mut value.words.iter().map(|&word| frame.get(word)), frame.texts, &mut printed);
    printed
}

/// The last word on whether a firing is the first of its key.
#[cold]
fn raise(
    op: &RaiseOp,
    frame: &Frame,
    program: &Program,
    tables: &mut Tables,
) -> Option<(usize, Alert)> {
    let (rule, subject) = (&program.rules[op.rule], print(&op.subject, frame));
    let now = frame.now();
    let start = now - now % rule.window_ns;
    let key = match frame.get(field::ZONE) {
        zone @ 1.. if op.zoned => format!("{} {}/{zone} {subject}", rule.name, start / SECOND),
        _ => format!("{} {} {subject}", rule.name, start / SECOND),
    };
    let held_from = start.saturating_add(rule.window_ns.saturating_sub(RAISED.window_ns));
    let query = Query::new(key.as_bytes().into(), key.len());
    if !tables.raised.get_or_insert_default().hold(&RAISED, now, &query, held_from) {
        return None;
    }
    let evidence = op.evidence.iter().map(|(name, value)| {
        let printed = print(value, frame);
        let is_list = value.ty == Type::Samples;
        let values =
            if is_list { printed.lines().map(str::to_owned).collect() } else { vec![printed] };
        (name.clone(), values)
    });
    let summary = op.sentence.iter().map(|sentence| {
        let text = sentence.write(|value| frame.get(value) != 0, |value| print(value, frame));
        (SUMMARY.to_owned(), vec![text])
    });
    let alert = Alert {
        time: now,
        endpoints: Endpoints {
            client: Addr(frame.get(field::CLIENT)),
            server: Addr(frame.get(field::SERVER)),
            client_port: frame.get(field::CLIENT_PORT) as u16,
            server_port: frame.get(field::SERVER_PORT) as u16,
            proto: frame.get(field::PROTO) as u8,
            zone: frame.get(field::ZONE) as u32,
        },
        rule: rule.name.clone(),
        subject,
        window_start_s: start / SECOND,
        signature_id: rule.id,
        revision: rule.revision,
        signature: rule.title.clone(),
        category: rule.category.clone(),
        severity: rule.severity,
        technique: rule.technique.clone(),
        evidence: summary.chain(evidence).collect(),
    };
    Some((op.rule, alert))
}
