//! The four ways to run a program.
//!
//! [`Whole`] runs handlers as written. [`Local`], [`Keyed`] and [`Central`] each run one tier's
//! slice of them, and pass updates down that line. An update is one or more parts, each a
//! handler's index, the event's fields that no earlier part gave, and the handler's own inputs.
//! It must be applied under the program that made it.

mod batch;
mod evaluator;
mod outbox;
mod queries;
mod registers;
mod state;
mod whole;

use std::sync::Arc;

use seine_model::{Alert, Event, Order, Time};

use self::evaluator::Evaluator;
pub use self::state::Ignored;
use self::state::State;
pub use self::whole::Whole;
use crate::analysis::Classes;
use crate::graph::MAX_VALUES;
use crate::{Program, StateError};

/// Takes the updates for the next tier.
pub trait Updates {
    /// Updates with equal `route` must go to one partition.
    fn push(&mut self, route: u64, order: Order, bytes: &[u8]);
}

impl Updates for Vec<(u64, Order, Vec<u8>)> {
    fn push(&mut self, route: u64, order: Order, bytes: &[u8]) {
        Vec::push(self, (route, order, bytes.to_vec()));
    }
}

/// One shard's tier. It allocates nothing until a rule stores something.
pub struct Local {
    state: State,
    secret: u64,
}

/// One store partition's tier.
pub struct Keyed {
    state: State,
}

/// The tier that sees all of its input in order, and raises the alerts.
pub struct Central {
    state: State,
}

impl Local {
    /// `secret` keys the routes, and must be the same on every shard.
    pub fn new(program: Arc<Program>, secret: u64) -> Self {
        Self { state: State::new(program), secret }
    }

    pub fn load(program: Arc<Program>, secret: u64, bytes: &[u8]) -> Result<Self, StateError> {
        Ok(Self { state: State::load(program, bytes)?, secret })
    }

    /// Events must come in order of time.
    pub fn event(&mut self, event: &Event, out: &mut impl Updates) {
        let State { program, tables, next_order, .. } = &mut self.state;
        let class = Classes::of_event(&event.endpoints);
        let mut handlers = program.handlers_of(event, class).peekable();
        if handlers.peek().is_none() {
            return;
        }
        Evaluator::with(|evaluator, outbox| {
            // Each handler is done before the next starts, so they share a frame.
            evaluator.registers.begin(event.moment.time, MAX_VALUES);
            evaluator.registers.current().load_event(event);
            for index in handlers {
                let handler = &program.handlers[index];
                if evaluator.run(&handler.on(class).shard, program, tables) {
                    let update = outbox.routed(
                        &evaluator.registers.current(),
                        handler.route,
                        handler.in_order,
                    );
                    update.add_part(&evaluator.registers.current(), index, &handler.keyed);
                }
            }
            for update in outbox.updates() {
                let step = if next_order.moment == event.moment { next_order.step } else { 0 };
                *next_order = Order { moment: event.moment, step: step.wrapping_add(1) };
                out.push(update.route(self.secret), Order { step, ..*next_order }, update.bytes());
            }
        });
    }
}

impl Keyed {
    /// Updates must come sorted by order. Each gives at most one, with the same order. A malformed
    /// one is left out, and the rest are applied.
    pub fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut impl Updates,
    ) -> Result<(), StateError> {
        let State { program, tables, .. } = &mut self.state;
        batch::apply(
            program,
            tables,
            updates,
            |handler| &handler.keyed,
            |evaluator, outbox, tables, index, ends| {
                let handler = &program.handlers[index];
                if evaluator.run(&handler.keyed.code, program, tables) {
                    outbox.only().add_part(&evaluator.registers.current(), index, &handler.central);
                }
                if let (Some(order), [update]) = (ends, outbox.updates()) {
                    out.push(0, *order, update.bytes());
                    outbox.clear();
                }
            },
        )
    }
}

impl Central {
    /// As [`Keyed::apply`].
    pub fn apply(
        &mut self,
        updates: &[(Order, &[u8])],
        out: &mut Vec<Alert>,
    ) -> Result<(), StateError> {
        let State { program, tables, .. } = &mut self.state;
        batch::apply(
            program,
            tables,
            updates,
            |handler| &handler.central,
            |evaluator, _, tables, index, _| {
                evaluator.run(&program.handlers[index].central.code, program, tables);
                evaluator.deliver_alerts(program, tables, out);
            },
        )
    }
}

macro_rules! constructors {
    ($($runtime:ty),*) => {$(
        impl $runtime {
            pub fn new(program: Arc<Program>) -> Self {
                Self { state: State::new(program) }
            }

            /// Reads exactly what `save` wrote. Tables that `program` lacks are dropped.
            pub fn load(program: Arc<Program>, bytes: &[u8]) -> Result<Self, StateError> {
                Ok(Self { state: State::load(program, bytes)? })
            }
        }
    )*};
}
constructors!(Keyed, Central);

macro_rules! upkeep {
    ($($runtime:ty),*) => {$(
        impl $runtime {
            /// Unchanged tables keep their state, and keys that have fired stay fired.
            pub fn set_program(&mut self, program: Arc<Program>) {
                self.state.set_program(program);
            }

            /// Frees some expired state, at a bounded cost. It changes no answer, provided that
            /// nothing older than `now` is still to come.
            #[inline]
            pub fn expire(&mut self, now: Time) {
                self.state.expire(now);
            }

            pub fn memory_bytes(&self) -> usize {
                self.state.tables.memory_bytes()
            }

            pub fn ignored(&self) -> &Ignored {
                &self.state.tables.ignored
            }

            pub fn save(&self, out: &mut Vec<u8>) {
                self.state.save(out);
            }
        }
    )*};
}
upkeep!(Whole, Local, Keyed, Central);
