//! The sequences of handlers that updates have named so far. Each runs as one plan, so that its rules
//! share their keys and records.

use std::sync::Arc;

use crate::code::Slot;
use crate::graph::MAX_VALUES;
use crate::plan::Inputs;
use crate::{Program, Tier};

/// An update with more parts runs as several sequences. So does one that would need a further sequence.
const MAX_PARTS: usize = if cfg!(test) { 3 } else { 8 };
const MAX_LONGER: usize = if cfg!(test) { 10 } else { 4_096 };

pub type SequenceId = u32;

pub struct Sequence {
    pub handlers: Arc<[u32]>,
    /// Where the inputs of the last one go, and how many registers those of all take.
    pub slots: Box<[Slot]>,
    pub inputs: usize,
    /// Those that go on with one more handler.
    longer: Vec<(u32, SequenceId)>,
}

#[derive(Default)]
pub struct Sequences {
    pub all: Vec<Sequence>,
    /// By handler, that of it alone.
    single: Vec<Option<SequenceId>>,
    longer: usize,
}

impl Sequences {
    #[inline(always)]
    pub fn of(&mut self, (program, tier): (&Program, Option<Tier>), handler: u32) -> SequenceId {
        self.single.get(handler as usize).copied().flatten().unwrap_or_else(|| {
            let id = self.add((program, tier), [handler].into());
            self.single.resize(program.handlers.len(), None);
            *self.single[handler as usize].insert(id)
        })
    }

    /// `None` if the handler must begin another.
    #[inline(always)]
    pub fn after(
        &mut self,
        of: (&Program, Option<Tier>),
        id: SequenceId,
        handler: u32,
    ) -> Option<SequenceId> {
        let known = self.all[id as usize].longer.iter().find(|longer| longer.0 == handler);
        known.map(|longer| longer.1).or_else(|| self.lengthen(of, id, handler))
    }

    #[cold]
    fn lengthen(
        &mut self,
        of: (&Program, Option<Tier>),
        id: SequenceId,
        handler: u32,
    ) -> Option<SequenceId> {
        let Sequence { handlers, inputs, .. } = &self.all[id as usize];
        (handlers.len() < MAX_PARTS && *inputs <= MAX_VALUES && self.longer < MAX_LONGER)
            .then_some(())?;
        let longer = self.add(of, handlers.iter().copied().chain([handler]).collect());
        self.all[id as usize].longer.push((handler, longer));
        self.longer += 1;
        Some(longer)
    }

    #[cold]
    fn add(
        &mut self,
        (program, tier): (&Program, Option<Tier>),
        handlers: Arc<[u32]>,
    ) -> SequenceId {
        let mut inputs = Inputs::new();
        let all = Vec::from_iter(
            handlers.iter().map(|&it| inputs.add(&program.handlers[it as usize], tier)),
        );
        let slots = all.into_iter().next_back().unwrap_or_default().into();
        self.all.push(Sequence { handlers, slots, inputs: inputs.count, longer: Vec::new() });
        self.all.len() as SequenceId - 1
    }
}
