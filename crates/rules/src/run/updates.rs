//! Reads updates. One is a series of [parts](crate::code::Part) of one event.
//!
//! Most differ only in their endpoints from one that was seen before. The rest of their bytes is then
//! not decoded: it chooses a plan for all of the parts, in which the inputs are constants.

use std::ops::Range;

use super::plans::{Form, PlanId, Plans};
use super::sequences::{Sequence, SequenceId, Sequences};
use crate::code::{Slot, register};
use crate::graph::field::Fields;
use crate::graph::{Value, field};
use crate::plan::{self, Inputs};
use crate::wire::{Decoder, Texts, Word, load_last, word};
use crate::{Program, StateError, Tier};

const ENDPOINTS: field::Set = (1 << field::ENDPOINTS.len()) - 1;

/// The start of an update: its first handler, and the endpoints that this one carries.
#[derive(Clone, Copy)]
pub struct Head<'a> {
    handler: u32,
    pub case: u64,
    /// What follows them.
    rest: &'a [u8],
}

impl<'a> Head<'a> {
    /// Puts the endpoints among the fields.
    #[inline(always)]
    pub fn read(
        (program, tier): (&Program, Option<Tier>),
        bytes: &'a [u8],
        fields: &mut Fields,
    ) -> Option<Self> {
        let mut unread = Decoder(bytes);
        let handler = u32::try_from(unread.varint().ok()?).ok()?;
        let first = program.handlers.get(handler as usize)?;
        let given = first.carried(tier).fields;
        let is_given = |field: Value| given >> field & 1 != 0;
        // Not a loop, so that each has branches of its own.
        macro_rules! read {
            ($value:expr => $($field:expr),*) => {$(
                fields[usize::from($field)] = if is_given($field) { $value.ok()? } else { 0 };
            )*};
        }
        read!(unread.addr() => field::CLIENT, field::SERVER);
        read!(unread.int().map(word) => field::CLIENT_PORT, field::SERVER_PORT, field::PROTO, field::ZONE);
        let case = program.cases(first.event?)?.number(tier, fields);
        Some(Self { handler, case, rest: unread.0 })
    }

    /// `None` if the update, which is these bytes, is too long to have one.
    #[inline(always)]
    pub fn form(self, bytes: &[u8]) -> Option<Form> {
        let len = self.rest.len();
        let rest = match (self.rest.first_chunk(), bytes.last_chunk()) {
            _ if len > 2 * size_of::<u128>() => return None,
            (Some(first), Some(last)) => [*first, *last].map(u128::from_le_bytes),
            (_, Some(last)) => [0, load_last(last, len)],
            _ => [0, self.rest.iter().fold(0, |rest, &byte| rest >> 8 | u128::from(byte) << 120)],
        };
        Some(Form { case: self.case, handler: self.handler, len: len as u32, rest })
    }
}

/// The parts of one update.
#[derive(Default)]
pub struct Parts {
    sequences: Sequences,
    /// Those that it consists of, each with the start of its inputs.
    read: Vec<(SequenceId, usize)>,
    /// The event's fields that it gives.
    given: field::Set,
    /// Whether the first part lacks some endpoints, so that its case is not that of all.
    pub has_later_endpoints: bool,
    /// Whether it gives one that is not empty.
    has_text: bool,
}

impl Parts {
    /// Fills in the fields, and adds to `inputs`.
    pub fn read(
        &mut self,
        of @ (program, tier): (&Program, Option<Tier>),
        head: Head,
        (fields, inputs, texts): (&mut Fields, &mut Vec<Word>, &mut Texts),
    ) -> Result<(), StateError> {
        self.read.clear();
        let texts_before = texts.len();
        let (mut index, mut unread, mut parts) = (head.handler as usize, Decoder(head.rest), 0);
        let first = &program.handlers[index];
        let mut given = first.carried(tier).fields & ENDPOINTS;
        loop {
            // Parts share their event's fields, whose types differ from one kind to another.
            let handler = program
                .handlers
                .get(index)
                .filter(|it| it.event == first.event && parts < program.handlers.len());
            let handler = handler.ok_or(StateError::Malformed)?;
            for Slot { register, repr } in handler.carried(tier).fields(&mut given) {
                fields[usize::from(register)] = unread.value(repr, texts)?;
            }
            let last = self.read.last_mut();
            match last
                .and_then(|last| Some((self.sequences.after(of, last.0, index as u32)?, last)))
            {
                Some((longer, last)) => last.0 = longer,
                None => self.read.push((self.sequences.of(of, index as u32), inputs.len())),
            }
            let (id, start) = self.read[self.read.len() - 1];
            let sequence = &self.sequences.all[id as usize];
            inputs.resize(start + sequence.inputs, 0);
            let inputs = &mut inputs[start..];
            for &Slot { register, repr } in &sequence.slots {
                // Parts that share an input send it alike, or as 0 where they will not read it.
                if !unread.skips_zero() {
                    inputs[usize::from(register - register::INPUTS.start)] =
                        unread.value(repr, texts)?;
                }
            }
            if unread.0.is_empty() {
                break;
            }
            (index, parts) = (unread.varint()? as usize, parts + 1);
        }
        (self.given, self.has_text) = (given, texts.len() > texts_before);
        self.has_later_endpoints = given & !first.carried(tier).fields & ENDPOINTS != 0;
        Ok(())
    }

    /// The sequence at this place in the update, and where its inputs lie.
    #[inline(always)]
    pub fn get(&self, nth: usize) -> Option<(SequenceId, &Sequence, Range<usize>)> {
        let &(id, start) = self.read.get(nth)?;
        let sequence = &self.sequences.all[id as usize];
        Some((id, sequence, start..start + sequence.inputs))
    }

    /// One plan for all, if the form is worth one and tells all about them.
    pub fn plan(
        &self,
        program: &Program,
        form: Form,
        (fields, inputs): (&Fields, &[Word]),
        plans: &mut Plans,
    ) -> Option<PlanId> {
        if self.has_later_endpoints || self.has_text || !plans.is_worth_a_plan(&form) {
            return None;
        }
        let (first, tier) = (&program.handlers[form.handler as usize], plans.tier);
        let own = (field::TIME + 1..field::COUNT).filter(|field| self.given >> field & 1 != 0);
        let given = Vec::from_iter(own.map(|it| (first.slot(it), fields[usize::from(it)])));
        let mut parts = Vec::new();
        for (_, Sequence { handlers, .. }, own) in (0..).map_while(|nth| self.get(nth)) {
            let (mut homes, own) = (Inputs::new(), &inputs[own]);
            for &index in handlers.iter() {
                let handler = &program.handlers[index as usize];
                let words = homes
                    .add(handler, tier)
                    .into_iter()
                    .map(|it| own[usize::from(it.register - register::INPUTS.start)]);
                let values = handler.carried(tier).inputs.iter().copied().zip(words);
                parts.push((index as usize, Vec::from_iter(values.chain(given.iter().copied()))));
            }
        }
        let cases = program.cases(first.event?)?;
        Some(plans.add_form(program, (form, parts.len()), |draft| {
            let mut facts = cases.facts(tier, form.case, fields);
            let write = |(handler, values): &(usize, Vec<(Slot, Word)>)| {
                facts.given = values.iter().map(|(slot, word)| (slot.register, *word)).collect();
                plan::write(program, (*handler, &[]), tier, &facts, draft)
            };
            parts.iter().map(write).sum()
        }))
    }
}
