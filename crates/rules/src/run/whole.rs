//! The unsliced program with all of its state, as one big box would run it.

use std::sync::Arc;

use seine_model::{Alert, Event};

use super::batch::BATCH_REGISTERS;
use super::evaluator::{Evaluator, Part};
use super::state::State;
use crate::analysis::Classes;
use crate::{Program, StateError};

pub struct Whole {
    pub(super) state: State,
    /// Holds the handlers of the events that are queued.
    evaluator: Evaluator,
    /// The class of each of those events.
    classes: Vec<Classes>,
}

impl Whole {
    pub fn new(program: Arc<Program>) -> Self {
        Self::with(State::new(program))
    }

    /// Reads exactly what `save` wrote. Tables that `program` lacks are dropped.
    pub fn load(program: Arc<Program>, bytes: &[u8]) -> Result<Self, StateError> {
        State::load(program, bytes).map(Self::with)
    }

    fn with(state: State) -> Self {
        Self { state, evaluator: Evaluator::default(), classes: Vec::new() }
    }

    /// Events must come in order of time.
    pub fn event(&mut self, event: &Event, out: &mut Vec<Alert>) {
        self.queue(event, out);
        self.flush(out);
    }

    /// The same, but it may wait for later events, so that their keys come from memory together.
    /// Only [`Self::flush`] may end a series of these calls.
    pub fn queue(&mut self, event: &Event, out: &mut Vec<Alert>) {
        let Self { state: State { program, tables, .. }, evaluator, classes } = self;
        let (class, update) = (Classes::of_event(&event.endpoints), classes.len());
        for index in program.handlers_of(event, class) {
            let handler = &program.handlers[index];
            if classes.len() == update {
                classes.push(class);
                evaluator.registers.begin(event.moment.time, handler.registers);
                evaluator.registers.current().load_event(event);
            } else {
                evaluator.registers.follow(handler.registers);
            }
            evaluator.run(&handler.on(class).whole.prepare, program, tables);
            evaluator.parts.push(Part { handler: index, frame: evaluator.registers.frame, update });
        }
        evaluator.queries.fetch_some(tables);
        if evaluator.registers.top >= BATCH_REGISTERS {
            self.flush(out);
        }
    }

    pub fn flush(&mut self, out: &mut Vec<Alert>) {
        let Self { state: State { program, tables, .. }, evaluator, classes } = self;
        evaluator.queries.fetch_rest(tables);
        for at in 0..evaluator.parts.len() {
            let Part { handler, frame, update } = evaluator.parts[at];
            evaluator.registers.frame = frame;
            evaluator.run(
                &program.handlers[handler].on(classes[update]).whole.code,
                program,
                tables,
            );
            evaluator.deliver_alerts(program, tables, out);
        }
        evaluator.clear();
        classes.clear();
    }
}
