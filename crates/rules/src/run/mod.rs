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
mod queue;
mod registers;
mod state;

use std::sync::Arc;

use seine_model::{Alert, Event, Order, Time};

use self::queue::{Queue, Turn};
pub use self::state::Ignored;
use self::state::State;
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

/// The unsliced program with all of its state, as one big box would run it.
pub struct Whole {
    state: State,
    queue: Queue,
}

/// One shard's tier. It allocates nothing until a rule stores something.
pub struct Local {
    state: State,
    queue: Queue,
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

impl Whole {
    /// Events must come in order of time.
    pub fn event(&mut self, event: &Event, out: &mut Vec<Alert>) {
        self.queue(event, out);
        self.flush(out);
    }

    /// The same, but it may wait for later events. Only [`Self::flush`] may end a series of these.
    pub fn queue(&mut self, event: &Event, out: &mut Vec<Alert>) {
        if self.queue.push(&mut self.state, event, |code| &code.whole) {
            self.flush(out);
        }
    }

    pub fn flush(&mut self, out: &mut Vec<Alert>) {
        let State { program, tables, .. } = &mut self.state;
        self.queue.drain(program, tables, |Turn { evaluator, code, .. }, tables| {
            evaluator.run(&code.whole.code, program, tables);
            evaluator.deliver_alerts(program, tables, out);
        });
    }
}

impl Local {
    /// `secret` keys the routes, and must be the same on every shard.
    pub fn new(program: Arc<Program>, secret: u64) -> Self {
        Self { state: State::new(program), queue: Queue::default(), secret }
    }

    pub fn load(program: Arc<Program>, secret: u64, bytes: &[u8]) -> Result<Self, StateError> {
        Ok(Self { state: State::load(program, bytes)?, queue: Queue::default(), secret })
    }

    /// As [`Whole::event`].
    pub fn event(&mut self, event: &Event, out: &mut impl Updates) {
        self.queue(event, out);
        self.flush(out);
    }

    /// As [`Whole::queue`].
    pub fn queue(&mut self, event: &Event, out: &mut impl Updates) {
        if self.queue.push(&mut self.state, event, |code| &code.shard) {
            self.flush(out);
        }
    }

    pub fn flush(&mut self, out: &mut impl Updates) {
        let State { program, tables, next_order, .. } = &mut self.state;
        self.queue.drain(program, tables, |turn, tables| {
            let Turn { evaluator, outbox, index, handler, code, ends } = turn;
            if evaluator.run(&code.shard.code, program, tables) {
                let frame = evaluator.registers.current();
                let update = outbox.routed(&frame, handler.route, handler.in_order);
                update.add_part(&frame, index, &handler.keyed);
            }
            let Some(moment) = ends else { return };
            for update in outbox.updates() {
                let step = if next_order.moment == moment { next_order.step } else { 0 };
                *next_order = Order { moment, step: step.wrapping_add(1) };
                out.push(update.route(self.secret), Order { step, moment }, update.bytes());
            }
            outbox.clear();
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
    ($($runtime:ty { $($empty:ident)? }),*) => {$(
        impl $runtime {
            pub fn new(program: Arc<Program>) -> Self {
                Self { state: State::new(program), $($empty: <_>::default())? }
            }

            /// Reads exactly what `save` wrote. Tables that `program` lacks are dropped.
            pub fn load(program: Arc<Program>, bytes: &[u8]) -> Result<Self, StateError> {
                Ok(Self { state: State::load(program, bytes)?, $($empty: <_>::default())? })
            }
        }
    )*};
}
constructors!(Whole { queue }, Keyed {}, Central {});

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
