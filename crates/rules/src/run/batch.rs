//! Applies updates a batch at a time: all are read and prepared, and then they run in order.

use seine_model::{Order, Time};

use super::evaluator::{Evaluator, Part};
use super::outbox::Outbox;
use super::state::Tables;
use crate::code::{Compiled, Stage};
use crate::wire::Decoder;
use crate::{Program, StateError};

/// A batch ends with the update that passes this many registers, so that it stays in the cache.
pub const BATCH_REGISTERS: usize = 4096;

/// Calls `run` in the frame of each part, with its handler. An update's last part has its order too.
#[inline]
pub fn apply(
    program: &Program,
    tables: &mut Tables,
    updates: &[(Order, &[u8])],
    stage: impl Fn(&Compiled) -> &Stage,
    mut run: impl FnMut(&mut Evaluator, &mut Outbox, &mut Tables, usize, Option<&Order>),
) -> Result<(), StateError> {
    Evaluator::with(|evaluator, outbox| {
        let mut result = Ok(());
        for (update, (order, bytes)) in updates.iter().enumerate() {
            let (parts, queries) = (evaluator.parts.len(), evaluator.queries.len());
            let read = evaluator.prepare(update, order.moment.time, bytes, program, tables, &stage);
            if read.is_err() {
                evaluator.parts.truncate(parts);
                evaluator.queries.truncate(queries);
                result = read;
            }
            evaluator.queries.fetch_some(tables);
            if evaluator.registers.top < BATCH_REGISTERS && update + 1 < updates.len() {
                continue;
            }
            evaluator.queries.fetch_rest(tables);
            for at in 0..evaluator.parts.len() {
                let Part { handler, frame, update } = evaluator.parts[at];
                let ends = evaluator.parts.get(at + 1).is_none_or(|next| next.update != update);
                evaluator.registers.frame = frame;
                run(evaluator, outbox, tables, handler, ends.then(|| &updates[update].0));
            }
            evaluator.clear();
        }
        result
    })
}

impl Evaluator {
    /// Reads each of an update's parts into a frame, and prepares its accesses.
    #[inline]
    fn prepare(
        &mut self,
        update: usize,
        now: Time,
        bytes: &[u8],
        program: &Program,
        tables: &mut Tables,
        stage: impl Fn(&Compiled) -> &Stage,
    ) -> Result<(), StateError> {
        let (mut unread, mut fields, mut event) = (Decoder(bytes), 0, None);
        // No handler comes twice, which bounds the frames.
        for part in 0..program.handlers.len() {
            if unread.0.is_empty() {
                break;
            }
            let index = unread.varint()? as usize;
            let handler = program.handlers.get(index).ok_or(StateError::Malformed)?;
            // Parts share their event's fields, whose types differ from one event to another.
            if *event.get_or_insert(handler.event) != handler.event {
                return Err(StateError::Malformed);
            }
            match part {
                0 => self.registers.begin(now, handler.registers),
                _ => self.registers.follow(handler.registers),
            }
            let stage = stage(handler);
            let mut frame = self.registers.current();
            for slot in stage.carried(&mut fields) {
                frame.read(slot, &mut unread)?;
            }
            self.run(&stage.prepare, program, tables);
            self.parts.push(Part { handler: index, frame: self.registers.frame, update });
        }
        unread.0.is_empty().then_some(()).ok_or(StateError::Malformed)
    }
}
