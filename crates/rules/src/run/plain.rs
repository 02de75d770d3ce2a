//! The tests' oracle. It reads each handler's graph as it stands, with no cases, plans or batches.

use std::collections::VecDeque;
use std::sync::Arc;

use seine_model::{Alert, Event};

use super::alerts::{Raised, raise, samples};
use super::registers::Registers;
use super::state::State;
use crate::Program;
use crate::graph::{Access, Action, Entry, Graph, Node, Value, field};
use crate::program::Occasion;
use crate::table::Spec;
use crate::wire::{Buffer, Decoder, Word, int};

pub struct Plain {
    pub state: State,
    registers: Box<Registers>,
    raised: VecDeque<Raised>,
}

impl Plain {
    pub fn new(program: Arc<Program>) -> Self {
        Self { state: State::new(program, 1), registers: Box::default(), raised: VecDeque::new() }
    }

    pub fn event(&mut self, event: &Event, out: &mut Vec<Alert>) {
        let program = self.state.program.clone();
        for handler in program.handlers_of(Occasion::of(event)) {
            self.registers.texts.clear();
            self.registers.load_event(event);
            self.run(&program, handler);
            while let Some(raised) = self.raised.pop_front() {
                raised.load(&program, &mut self.registers);
                out.push(raised.alert);
                program.on_alert[raised.rule]
                    .iter()
                    .for_each(|&handler| self.run(&program, handler));
            }
        }
    }

    fn run(&mut self, program: &Program, index: usize) {
        let (handler, mut known) = (&program.handlers[index], field::COUNT);
        let graph = &handler.source.graph;
        for (nth, effect) in handler.source.effects.iter().enumerate() {
            let needed = effect.conditions().chain(effect.operands()).max().unwrap_or(0);
            (known..=needed).for_each(|value| self.compute(graph, value));
            known = known.max(needed + 1);
            effect.results.iter().for_each(|&result| self.registers.set(result, 0));
            if effect.guard.iter().any(|it| (self.registers.get(it.value) != 0) != it.holds) {
                continue;
            }
            match &effect.action {
                Action::Access { entry, how, item } => {
                    let table = handler.context.first_table + entry.table;
                    let spec = (table, &program.tables[table]);
                    let words = self.access(spec, entry, handler.context.zoned, *how, item);
                    effect
                        .results
                        .iter()
                        .zip(words)
                        .for_each(|(&to, it)| self.registers.set(to, it));
                }
                Action::Raise { subject, .. } => {
                    self.raised.extend(raise(
                        (index, nth),
                        subject.ty.tag(),
                        &self.registers,
                        &mut self.state,
                    ));
                }
                Action::CountIgnored => self.state.count_ignored(handler.context.rule),
            }
        }
    }

    fn compute(&mut self, graph: &Graph, value: Value) {
        let mut operands = graph.node(value).operands().map(|it| self.registers.get(it));
        let [a, b, c] = [(); 3].map(|()| operands.next().unwrap_or(0));
        let texts = &mut self.registers.texts;
        let word = match graph.node(value) {
            Node::Field | Node::Result(_) => return,
            Node::Constant(word) => *word,
            Node::Text(text) => texts.add(text),
            Node::Unary(operator, _) => operator.apply(a, texts),
            Node::Binary(operator, ..) => operator.apply(a, b, texts),
            Node::Select(_) => [c, b][usize::from(a != 0)],
            Node::Lookup(lookup, _) => graph.lookups[*lookup].find(a, texts),
        };
        self.registers.set(value, word);
    }

    fn access(
        &mut self,
        (table, spec): (usize, &Spec),
        entry: &Entry,
        is_zoned: bool,
        how: Access,
        item: &[Value],
    ) -> Vec<Word> {
        let Self { state: State { tables, program, .. }, registers, .. } = self;
        let (mut key, mut member) = (Buffer::default(), Buffer::default());
        key.varint(if is_zoned { registers.get(field::ZONE) as u64 } else { 0 });
        for (words, reprs, out) in
            [(&entry.key[..], &spec.key, &mut key), (item, &spec.item, &mut member)]
        {
            let words = words.iter().map(|&word| registers.get(word));
            words.zip(reprs).for_each(|(word, &repr)| out.value(repr, word, &registers.texts));
        }
        let (key, member) = (tables.hasher.key(key.since(0)), member.since(0));
        let amount = item.first().map_or(0, |&it| int(registers.get(it)).max(0) as u64);
        let mut words = Vec::new();
        tables.with_entry((&program.tables, table), (&key, true), registers.now(), |mut entry| {
            match how {
                Access::Add if spec.kind.holds_amounts() && amount == 0 => {
                    words.push(entry.count().into())
                }
                Access::Add if spec.kind.holds_amounts() => words.push(entry.raise(amount).into()),
                Access::Add => words.push(entry.add(member).into()),
                Access::Remove if spec.kind.holds_amounts() => entry.lower(amount),
                Access::Remove => entry.remove(member.bytes()),
                Access::Clear => entry.clear(),
                Access::Put => entry.put(member),
                Access::Claim => words.push(entry.claim().into()),
                Access::Count | Access::Exists => words.push(entry.count().into()),
                Access::Contains => words.push(entry.contains(member.bytes()).into()),
                Access::FirstSeen => words.push(entry.first_seen().into()),
                Access::Samples => words.push(samples(entry, &mut registers.texts)),
                Access::Get => entry.value().into_iter().for_each(|value| {
                    let (mut value, reprs) = (Decoder(value), spec.item.iter());
                    words.extend(
                        reprs.map(|&repr| value.value(repr, &mut registers.texts).unwrap()),
                    );
                }),
            }
        });
        words
    }
}
