//! Reads updates. One is a series of [parts](crate::code::Part) of one event.
//!
//! Most differ only in their endpoints from one that was seen before. The rest of their bytes is then
//! not decoded: it chooses a plan for all of the parts, in which the inputs are constants.

use super::plans::{Form, PlanId, Plans};
use super::registers::Registers;
use crate::code::Slot;
use crate::graph::{Value, field};
use crate::plan;
use crate::wire::{Decoder, Repr, Word, word};
use crate::{Program, StateError, Tier};

const ENDPOINTS: field::Set = (1 << field::ENDPOINTS.len()) - 1;

/// Puts the endpoints in their registers. `None` if the update has no form.
#[inline(always)]
pub fn form(
    program: &Program,
    tier: Option<Tier>,
    bytes: &[u8],
    registers: &mut Registers,
) -> Option<Form> {
    let mut unread = Decoder(bytes);
    let handler = u32::try_from(unread.varint().ok()?).ok()?;
    let first = program.handlers.get(handler as usize)?;
    let is_given = |field: Value| first.carried(tier).fields >> field & 1 != 0;
    for addr in [field::CLIENT, field::SERVER] {
        registers.set(addr, if is_given(addr) { unread.addr().ok()? } else { 0 });
    }
    // Not a loop, so that each has branches of its own.
    macro_rules! read {
        ($($field:expr),*) => {$(
            registers.set($field, if is_given($field) { word(unread.int().ok()?) } else { 0 });
        )*};
    }
    read!(field::CLIENT_PORT, field::SERVER_PORT, field::PROTO, field::ZONE);
    let len = unread.0.len();
    let rest = match bytes.last_chunk() {
        _ if len >= size_of::<u128>() => return None,
        Some(last) => u128::from_be_bytes(*last) & ((1 << (8 * len)) - 1),
        None => unread.0.iter().fold(0, |rest, &byte| rest << 8 | u128::from(byte)),
    };
    let case = program.cases(first.event?)?.number(tier, registers.fields());
    Some(Form { case, handler, len: len as u32, rest })
}

/// The parts of one update.
#[derive(Default)]
pub struct Parts {
    /// Each one's handler, and how many of the values it and those before it have.
    handlers: Vec<(usize, usize)>,
    values: Vec<(Slot, Word)>,
    /// Whether the first part lacks some, so that its case is not that of all.
    pub has_later_endpoints: bool,
}

impl Parts {
    /// Puts the fields in their registers.
    pub fn read(
        &mut self,
        program: &Program,
        tier: Option<Tier>,
        bytes: &[u8],
        registers: &mut Registers,
    ) -> Result<(), StateError> {
        self.handlers.clear();
        self.values.clear();
        field::ENDPOINTS.into_iter().for_each(|field| registers.set(field, 0));
        let (mut unread, mut given, mut kind) = (Decoder(bytes), 0, None);
        while !unread.0.is_empty() {
            let index = unread.varint()? as usize;
            let handler = program.handlers.get(index).ok_or(StateError::Malformed)?;
            // Parts share their event's fields, whose types differ from one kind to another.
            let is_of_kind = handler.event.is_some_and(|own| *kind.get_or_insert(own) == own);
            if !is_of_kind || self.handlers.len() == program.handlers.len() {
                return Err(StateError::Malformed);
            }
            let carried = handler.carried(tier);
            for slot in carried.fields(&mut given).chain(carried.inputs.iter().copied()) {
                let word = unread.value(slot.repr, &mut registers.texts)?;
                registers.set(slot.register, word);
                self.values.extend((slot.register > field::TIME).then_some((slot, word)));
            }
            self.handlers.push((index, self.values.len()));
        }
        let first =
            self.handlers.first().map_or(0, |first| program.handlers[first.0].carried(tier).fields);
        self.has_later_endpoints = given & !first & ENDPOINTS != 0;
        Ok(())
    }

    /// Each one's handler, with what it gives beside the endpoints.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &[(Slot, Word)])> {
        let mut start = 0;
        let handlers = self.handlers.iter();
        handlers.map(move |&(index, end)| {
            (index, &self.values[std::mem::replace(&mut start, end)..end])
        })
    }

    /// One plan for all, if the form is worth one and tells all about them.
    pub fn plan(
        &self,
        program: &Program,
        form: Form,
        registers: &mut Registers,
        plans: &mut Plans,
    ) -> Option<PlanId> {
        let first = &program.handlers[form.handler as usize];
        let has_text = self.values.iter().any(|(slot, word)| slot.repr == Repr::Text && *word != 0);
        if has_text || self.has_later_endpoints || !plans.is_worth_a_plan(&form) {
            return None;
        }
        let (cases, tier) = (program.cases(first.event?)?, plans.tier);
        Some(plans.add_form(program, (form, self.handlers.len()), |plan| {
            let mut facts = cases.facts(tier, form.case, registers.fields());
            let mut steps = 0;
            for (handler, values) in self.iter() {
                facts.given.retain(|&value: &Value, _| value < field::COUNT);
                facts.given.extend(values.iter().map(|(slot, word)| (slot.register, *word)));
                steps += plan::write(program, handler, tier, &facts, plan);
            }
            steps
        }))
    }
}
