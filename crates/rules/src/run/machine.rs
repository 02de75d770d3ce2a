//! The evaluator, which every runtime shares.

use std::cell::Cell;
use std::collections::VecDeque;

use seine_model::{Addr, Alert, Endpoints, Event, SECOND, Time};

use super::outbox::Outbox;
use super::state::{RAISED, Tables};
use crate::code::{Compiled, Op, RaiseOp, Slot, Stage, TableOp};
use crate::graph::{Access, MAX_VALUES, Typed, Value, field};
use crate::table::{Link, Spec, Table};
use crate::types::Type;
use crate::wire::{Reader, Texts, Word, put, word};
use crate::{Program, StateError};

thread_local! {
    /// One for each thread, not each shard: it stays in the cache, and idle shards hold nothing.
    static SCRATCH: Cell<Option<Box<(Machine, Outbox)>>> = const { Cell::new(None) };
}

/// Registers and buffers. Nothing in them outlasts an event.
pub struct Machine {
    registers: [Word; MAX_VALUES],
    pub texts: Texts,
    now: Time,
    /// The fields that the parts of the current update have given.
    fields: u16,
    /// A key, then an item.
    encoded: Vec<u8>,
    /// Alerts that their own handlers are still to see, each with its rule.
    raised: VecDeque<(usize, Alert)>,
    /// The table and hash of each key whose slot is being fetched.
    prefetched: Vec<(usize, u64)>,
}

impl Machine {
    #[inline]
    pub fn with<T>(now: Time, work: impl FnOnce(&mut Self, &mut Outbox) -> T) -> T {
        let mut scratch = SCRATCH.take().unwrap_or_else(Self::scratch);
        let (machine, outbox) = &mut *scratch;
        machine.begin(now);
        machine.prefetched.clear();
        outbox.clear();
        let result = work(machine, outbox);
        SCRATCH.set(Some(scratch));
        result
    }

    #[cold]
    #[inline(never)]
    fn scratch() -> Box<(Self, Outbox)> {
        let (registers, (texts, encoded, raised, prefetched)) =
            ([0; MAX_VALUES], Default::default());
        let machine = Self { registers, texts, now: 0, fields: 0, encoded, raised, prefetched };
        Box::new((machine, Outbox::default()))
    }

    /// Makes ready for another event or update.
    #[inline]
    pub fn begin(&mut self, now: Time) {
        (self.now, self.fields) = (now, 0);
        self.set(field::TIME, now.into());
        self.texts.clear();
    }

    /// Follows all prefetched keys to their entries, one link at a time.
    pub fn prefetch_entries(&mut self, tables: &mut Tables) {
        for link in [Link::Entry, Link::Body, Link::Items] {
            self.prefetched.retain(|&(table, hash)| {
                tables.existing(table).is_some_and(|table| table.prefetch_link(hash, link))
            });
        }
    }

    #[inline]
    pub fn get(&self, register: Value) -> Word {
        self.registers[usize::from(register) % MAX_VALUES]
    }

    #[inline]
    fn set(&mut self, register: Value, word: Word) {
        self.registers[usize::from(register) % MAX_VALUES] = word;
    }

    #[inline]
    pub fn load_event(&mut self, event: &Event) {
        let Endpoints { client, server, client_port, server_port, proto, zone } = event.endpoints;
        let ports = u64::from(proto) << 32 | u64::from(client_port) << 16 | u64::from(server_port);
        let (text, name) = (self.texts.add(event.text), self.texts.add(event.name));
        self.set(field::CLIENT, client.0);
        self.set(field::SERVER, server.0);
        self.set(field::CLIENT_PORT, client_port.into());
        self.set(field::SERVER_PORT, server_port.into());
        self.set(field::PROTO, proto.into());
        self.set(field::ZONE, zone.into());
        self.set(field::FLOW_PORTS, ports.into());
        self.set(field::FLOW_SERIAL, Word::from(zone) << 32 | Word::from(event.flow_serial));
        self.set(field::SERVICE, event.service as Word);
        self.set(field::FROM_CLIENT, event.from_client.into());
        self.set(field::NUMBER, event.number.into());
        self.set(field::LENGTH, event.length.into());
        self.set(field::TEXT, text);
        self.set(field::NAME, name);
    }

    /// Reads an update's next part into the registers, and returns its handler.
    #[inline]
    pub fn load_part<'a>(
        &mut self,
        parts: &mut Reader,
        program: &'a Program,
        stage: impl Fn(&Compiled) -> &Stage,
    ) -> Result<Option<(usize, &'a Compiled)>, StateError> {
        if parts.0.is_empty() {
            return Ok(None);
        }
        let index = parts.varint()? as usize;
        let handler = program.handlers.get(index).ok_or(StateError::Malformed)?;
        for Slot { register, repr } in stage(handler).carried(&mut self.fields) {
            let value = parts.value(repr, &mut self.texts)?;
            self.set(register, value);
        }
        Ok(Some((index, handler)))
    }

    /// Returns whether the handler goes on in the next tier.
    pub fn run(&mut self, code: &[Op], program: &Program, tables: &mut Tables) -> bool {
        let mut next = 0;
        while let Some(op) = code.get(next) {
            next += 1;
            match *op {
                Op::Constant { to, word } => self.set(to, word),
                Op::Text { to, ref text } => {
                    let text = self.texts.add(text);
                    self.set(to, text);
                }
                Op::Unary { to, operator, operand } => {
                    let result = operator.apply(self.get(operand), &mut self.texts);
                    self.set(to, result);
                }
                Op::Binary { to, operator, a, b } => {
                    self.set(to, operator.apply(self.get(a), self.get(b), &self.texts));
                }
                Op::Select { to, condition, then, otherwise } => {
                    self.set(to, self.get(if self.get(condition) != 0 { then } else { otherwise }));
                }
                Op::Lookup { to, ref lookup, operand } => {
                    let found = lookup.find(self.get(operand), &mut self.texts);
                    self.set(to, found);
                }
                Op::Guard { condition, holds, end } => {
                    if (self.get(condition) != 0) != holds {
                        next = end;
                    }
                }
                Op::Access(ref op) => self.access(op, &program.tables[op.table], tables),
                Op::Prefetch(ref op) => {
                    if let Some(table) = tables.existing(op.table).filter(|table| table.is_large())
                    {
                        self.encoded.clear();
                        self.encode(&op.key);
                        self.prefetched.push((op.table, table.prefetch(&self.encoded)));
                    }
                }
                Op::Raise(ref op) => self.raise(op, program, tables),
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
            let subject = self.texts.add(alert.subject.as_bytes());
            self.set(field::SUBJECT, subject);
            out.push(alert);
            for &handler in &program.on_alert[rule] {
                self.run(&program.handlers[handler].whole.code, program, tables);
            }
        }
    }

    #[inline]
    fn encode(&mut self, slots: &[Slot]) {
        for &Slot { register, repr } in slots {
            let value = self.get(register);
            put(&mut self.encoded, repr, value, &self.texts);
        }
    }

    #[inline]
    fn access(&mut self, op: &TableOp, spec: &Spec, tables: &mut Tables) {
        self.encoded.clear();
        self.encode(&op.key);
        let key_len = self.encoded.len();
        self.encode(&op.item);
        let ((key, item), now) = (self.encoded.split_at(key_len), self.now);
        let result = match (op.how, tables.existing(op.table)) {
            (Access::Add, _) => tables.created(op.table).add(spec, now, key, item).into(),
            (Access::Claim, _) => tables.created(op.table).claim(spec, now, key).into(),
            (Access::Put, _) => return tables.created(op.table).put(now, key, item),
            (_, None) => return op.results.iter().for_each(|slot| self.set(slot.register, 0)),
            (Access::Remove, Some(table)) => return table.remove(spec, now, key, item),
            (Access::Clear, Some(table)) => return table.clear(key),
            (Access::Count | Access::Exists, Some(table)) => table.count(spec, now, key).into(),
            (Access::Contains, Some(table)) => table.contains(spec, now, key, item).into(),
            (Access::FirstSeen, Some(table)) => word(table.first_seen(spec, now, key) as i64),
            (Access::Get, Some(table)) => return self.get_value(op, spec, table),
            (Access::Samples, Some(table)) => self.samples(&op.item_type, spec, table),
        };
        self.set(op.results[0].register, result);
    }

    fn get_value(&mut self, op: &TableOp, spec: &Spec, table: &mut Table) {
        op.results.iter().for_each(|slot| self.set(slot.register, 0));
        table.newest(spec, self.now, &self.encoded, |item| {
            let mut item = Reader(item);
            for &Slot { register, repr } in &op.results {
                self.registers[usize::from(register)] =
                    item.value(repr, &mut self.texts).unwrap_or(0);
            }
        });
    }

    #[cold]
    fn samples(&mut self, ty: &Type, spec: &Spec, table: &mut Table) -> Word {
        let (reprs, mut printed) = (ty.reprs(), String::new());
        table.newest(spec, self.now, &self.encoded, |member| {
            let mut member = Reader(member);
            let words: Vec<Word> = reprs
                .iter()
                .map(|&repr| member.value(repr, &mut self.texts).unwrap_or(0))
                .collect();
            ty.print(&mut words.into_iter(), &self.texts, &mut printed);
            printed.push('\n');
        });
        self.texts.add(printed.as_bytes())
    }

    fn print(&self, value: &Typed) -> String {
        let mut printed = String::new();
        value.ty.print(
            &mut value.words.iter().map(|&word| self.get(word)),
            &self.texts,
            &mut printed,
        );
        printed
    }

    /// The last word on whether a firing is the first of its key.
    #[cold]
    fn raise(&mut self, op: &RaiseOp, program: &Program, tables: &mut Tables) {
        let (rule, subject) = (&program.rules[op.rule], self.print(&op.subject));
        let start = self.now - self.now % rule.window_ns;
        let key = format!("{} {} {subject}", rule.name, start / SECOND);
        let held_from = start.saturating_add(rule.window_ns.saturating_sub(RAISED.window_ns));
        if !tables.raised.get_or_insert_default().hold(&RAISED, self.now, key.as_bytes(), held_from)
        {
            return;
        }
        let evidence = op.evidence.iter().map(|(name, value)| {
            let printed = self.print(value);
            let is_list = value.ty == Type::Samples;
            let values =
                if is_list { printed.lines().map(str::to_owned).collect() } else { vec![printed] };
            (name.clone(), values)
        });
        let alert = Alert {
            time: self.now,
            endpoints: Endpoints {
                client: Addr(self.get(field::CLIENT)),
                server: Addr(self.get(field::SERVER)),
                client_port: self.get(field::CLIENT_PORT) as u16,
                server_port: self.get(field::SERVER_PORT) as u16,
                proto: self.get(field::PROTO) as u8,
                zone: self.get(field::ZONE) as u32,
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
            evidence: evidence.collect(),
        };
        self.raised.push_back((op.rule, alert));
    }
}
