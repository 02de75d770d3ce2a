//! Runs busy plans as machine code, on x86-64. Elsewhere, and wherever the system allows no new code, the
//! evaluator reads their ops.
//!
//! The code does the arithmetic, the guards and the layout of bytes itself, and knows which records are open
//! at each op. For the tables it `calls` what the evaluator calls, and it leaves each rare op or case to the evaluator.

mod assembler;
mod calls;
mod entries;
mod ops;
mod pages;
mod pieces;
#[cfg(test)]
pub mod tests;
mod translator;

use std::sync::OnceLock;

use self::pages::Pages;
use super::evaluator::Evaluator;
use super::plans::Planned;
use super::records::Opened;
use super::state::State;
use crate::Program;
use crate::code::Plan;
use crate::graph::field::{self, Fields};
use crate::table::Key;
use crate::wire::Word;

/// A longer item is left to the evaluator.
const ITEM_BYTES: usize = 1 << 10;
/// While a key is written, it may reach so many places beyond its own.
const SPARE_KEYS: usize = 4;
/// What the body returns unless it has stopped.
const FINISHED: u32 = u32::MAX;

type Function = unsafe extern "C" fn(*mut Evaluator, *mut Fields, *const Word, *mut Opened) -> u32;

/// A plan's code, once some thread has asked for it. It has the addresses of that plan's ops and of its program's tables.
#[derive(Default)]
pub struct Translation(OnceLock<Option<(Pages, Native)>>);

/// It follows from its plan, so it tells no two apart.
impl PartialEq for Translation {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Translation {}

impl std::hash::Hash for Translation {
    fn hash<H>(&self, _: &mut H) {}
}

#[derive(Clone, Copy)]
pub struct Native {
    keys: Function,
    body: Function,
}

/// What the code and its calls share.
pub struct Context {
    state: *mut State,
    planned: *const Planned,
    /// The bits of the [`Once`](crate::code::Op::Once) ops that have run.
    once: u64,
    /// The keys that are encoded ahead, and where the next goes.
    wanted: u64,
    key: *mut Key,
    /// Of the part that is being sent: the fields that its update lacks, that one's start, and its length.
    missing: field::Set,
    update: *mut u8,
    update_len: *mut usize,
    item: [u8; ITEM_BYTES],
}

// SAFETY: its pointers are set anew for each use.
unsafe impl Send for Context {}
// SAFETY: as above.
unsafe impl Sync for Context {}

impl Default for Context {
    fn default() -> Self {
        // SAFETY: it has only numbers and raw pointers.
        unsafe { std::mem::zeroed() }
    }
}

fn can_run_code() -> bool {
    #[cfg(test)]
    if tests::IS_OFF.get() {
        return false;
    }
    #[cfg(all(target_arch = "x86_64", unix, not(miri)))]
    return is_x86_feature_detected!("popcnt");
    #[cfg(not(all(target_arch = "x86_64", unix, not(miri))))]
    false
}

impl Translation {
    /// If some thread has already made it.
    pub fn made(&self) -> Option<Native> {
        self.0.get()?.as_ref().map(|(_, native)| *native)
    }

    pub fn get(&self, plan: &Plan, program: &Program) -> Option<Native> {
        let translate = || {
            (can_run_code() && !program.needs().is_oracle).then_some(())?;
            let (code, starts) = translator::translate(plan, program);
            let pages = Pages::with(&code)?;
            #[cfg(test)]
            tests::TRANSLATED.set(tests::TRANSLATED.get() + 1);
            // SAFETY: such functions start there.
            let [keys, body] = starts.map(|at| unsafe {
                std::mem::transmute::<*const (), Function>(pages.address_of(at))
            });
            Some((pages, Native { keys, body }))
        };
        self.0.get_or_init(translate).as_ref().map(|(_, native)| *native)
    }
}

/// Each must be given the plan that it was made of, and a state of that one's program.
impl Native {
    /// Adds the keys that the plan wants ahead, with no hashes yet.
    #[inline(always)]
    pub fn encode_keys(self, evaluator: &mut Evaluator, planned: &Planned, state: &mut State) {
        let (keys, count) = (&mut evaluator.records.keys, planned.foresight.key_count);
        keys.reserve(count + SPARE_KEYS);
        let len = keys.len() + count;
        evaluator.context.key = keys.spare_capacity_mut().as_mut_ptr().cast();
        Self::call(self.keys, evaluator, planned, state);
        // SAFETY: it has written one for each bit.
        unsafe { evaluator.records.keys.set_len(len) };
    }

    /// As [`Evaluator::run`], for all of the plan's ops.
    #[inline(always)]
    pub fn run(
        self,
        evaluator: &mut Evaluator,
        planned: &Planned,
        state: &mut State,
    ) -> Option<usize> {
        let left = Self::call(self.body, evaluator, planned, state);
        (left != FINISHED).then_some(left as usize)
    }

    #[inline(always)]
    fn call(
        function: Function,
        evaluator: &mut Evaluator,
        planned: &Planned,
        state: &mut State,
    ) -> u32 {
        let context = &mut evaluator.context;
        (context.state, context.planned, context.once) = (state, planned, 0);
        context.wanted = planned.foresight.keys;
        let ((fields, inputs), opened) =
            (evaluator.registers.lend_frame(), evaluator.records.opened.as_mut_ptr());
        // SAFETY: the frame has the inputs of the plan, and there is a place for each probe that it opens.
        unsafe { function(evaluator, fields, inputs, opened) }
    }
}
