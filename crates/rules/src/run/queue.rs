//! Lets events wait for each other, so that their handlers' keys come from memory together.

use seine_model::{Event, Moment};

use super::batch::BATCH_REGISTERS;
use super::evaluator::{Evaluator, Part, Scratch};
use super::outbox::Outbox;
use super::state::{State, Tables};
use crate::Program;
use crate::analysis::Classes;
use crate::code::{Compiled, OnEvent, Stage};

/// Holds this thread's scratch only while events wait.
#[derive(Default)]
pub struct Queue(Option<Box<Scratch>>);

/// One handler of one event, in its frame.
pub struct Turn<'a> {
    pub evaluator: &'a mut Evaluator,
    pub outbox: &'a mut Outbox,
    pub index: usize,
    pub handler: &'a Compiled,
    pub code: &'a OnEvent,
    /// The event's moment, if this is its last handler.
    pub ends: Option<Moment>,
}

impl Queue {
    /// Prepares each of the event's handlers. Returns whether they should run now.
    #[inline]
    pub fn push(
        &mut self,
        state: &mut State,
        event: &Event,
        stage: impl Fn(&OnEvent) -> &Stage,
    ) -> bool {
        let State { program, tables, .. } = state;
        let class = Classes::of_event(&event.endpoints);
        let mut handlers = program.handlers_of(event, class).peekable();
        if handlers.peek().is_none() {
            return false;
        }
        let Scratch { evaluator, events, .. } = &mut **self.0.get_or_insert_with(Scratch::take);
        let update = events.len();
        for index in handlers {
            let handler = &program.handlers[index];
            if events.len() == update {
                events.push((class, event.moment));
                evaluator.registers.begin(event.moment.time, handler.registers);
                evaluator.registers.current().load_event(event);
            } else {
                evaluator.registers.follow(handler.registers);
            }
            evaluator.run(&stage(handler.on(class)).prepare, program, tables);
            evaluator.parts.push(Part { handler: index, frame: evaluator.registers.frame, update });
        }
        evaluator.queries.fetch_some(tables);
        evaluator.registers.top >= BATCH_REGISTERS
    }

    /// Gives each waiting handler its turn, in order.
    #[inline]
    pub fn drain(
        &mut self,
        program: &Program,
        tables: &mut Tables,
        mut run: impl FnMut(Turn, &mut Tables),
    ) {
        let Some(mut scratch) = self.0.take() else { return };
        let Scratch { evaluator, outbox, events } = &mut *scratch;
        evaluator.queries.fetch_rest(tables);
        for at in 0..evaluator.parts.len() {
            let Part { handler: index, frame, update } = evaluator.parts[at];
            let (handler, (class, moment)) = (&program.handlers[index], events[update]);
            let is_last = evaluator.parts.get(at + 1).is_none_or(|next| next.update != update);
            evaluator.registers.frame = frame;
            let (code, ends) = (handler.on(class), is_last.then_some(moment));
            run(Turn { evaluator, outbox, index, handler, code, ends }, tables);
        }
        scratch.put_back();
    }
}
