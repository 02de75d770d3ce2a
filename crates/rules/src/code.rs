//! What the evaluator runs: short register programs without loops.

use std::sync::Arc;

use seine_model::EventKind;

use crate::analysis::Classes;
use crate::graph::{Access, Typed, Value, field};
use crate::lookup::Lookup;
use crate::operators::{Binary, Unary};
use crate::sentence::Sentence;
use crate::types::Type;
use crate::wire::{Repr, Word};

/// A register, and how its value is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Slot {
    pub register: Value,
    pub repr: Repr,
}

#[derive(Debug)]
pub enum Op {
    Constant {
        to: Value,
        word: Word,
    },
    Text {
        to: Value,
        text: Arc<[u8]>,
    },
    Unary {
        to: Value,
        operator: Unary,
        operand: Value,
    },
    Binary {
        to: Value,
        operator: Binary,
        a: Value,
        b: Value,
    },
    Select {
        to: Value,
        condition: Value,
        then: Value,
        otherwise: Value,
    },
    Lookup {
        to: Value,
        lookup: Arc<Lookup>,
        operand: Value,
    },
    Zero(Box<[Value]>),
    Test {
        to: Value,
        test: Test,
    },
    /// Goes on at `end`, unless the test holds.
    Guard {
        test: Test,
        end: usize,
    },
    /// Encodes the key and item of an access that is to come.
    Prepare(Box<TableOp>),
    Access(Box<TableOp>),
    Raise(Box<RaiseOp>),
    CountIgnored {
        rule: usize,
    },
    /// Ends the code, and sends the handler on to the next tier.
    Send,
}

/// Whether the number in a register lies in a range. The range may wrap round, so that this one
/// form serves every comparison with a constant, and its opposite.
#[derive(Clone, Copy, Debug)]
pub struct Test {
    pub value: Value,
    first: i64,
    /// How many numbers follow `first`. Some number is always left out.
    more: u64,
}

impl Test {
    pub fn between(value: Value, first: i64, last: i64) -> Self {
        Self { value, first, more: last.wrapping_sub(first) as u64 }
    }

    pub fn opposite(self) -> Self {
        let after_last = self.first.wrapping_add_unsigned(self.more).wrapping_add(1);
        Self::between(self.value, after_last, self.first.wrapping_sub(1))
    }

    #[inline(always)]
    pub fn holds(&self, number: i64) -> bool {
        number.wrapping_sub(self.first) as u64 <= self.more
    }
}

#[derive(Debug)]
pub struct TableOp {
    /// Its index among all of the program's tables.
    pub table: usize,
    pub how: Access,
    pub encoding: Encoding,
    pub key: Vec<Slot>,
    /// Whether the event's zone follows the key. Zone 0 is left out, and so costs nothing.
    pub zoned: bool,
    pub item: Vec<Slot>,
    pub item_type: Type,
    pub results: Vec<Slot>,
}

/// Where an access gets its key and item as bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// From its own [`Op::Prepare`].
    Prepared,
    /// It has no item, and the key of the last prepared access.
    SameKey,
    /// From the registers, when it runs.
    Late,
}

#[derive(Debug)]
pub struct RaiseOp {
    /// Whether the event's zone is part of the alert's key.
    pub zoned: bool,
    pub rule: usize,
    pub subject: Typed,
    pub sentence: Option<Sentence>,
    pub evidence: Vec<(String, Typed)>,
}

/// The part of a handler that runs in one tier, or all of it.
#[derive(Debug, Default)]
pub struct Stage {
    /// The event's fields that it needs, ascending. An update carries a field only once.
    pub fields: Vec<Slot>,
    /// The other values that it needs from the tier before.
    pub inputs: Vec<Slot>,
    /// What depends on none of this tier's tables. It runs for a whole batch before any `code`.
    pub prepare: Vec<Op>,
    pub code: Vec<Op>,
}

impl Stage {
    /// What an update carries for this stage, after earlier parts have `given` some fields.
    #[inline]
    pub fn carried(&self, given: &mut field::Set) -> impl Iterator<Item = Slot> + use<'_> {
        let earlier = *given;
        self.fields.iter().for_each(|slot| *given |= 1 << slot.register);
        let fields = self.fields.iter().filter(move |slot| earlier >> slot.register & 1 == 0);
        fields.chain(&self.inputs).copied()
    }
}

/// One handler, unsliced and sliced.
#[derive(Debug)]
pub struct Compiled {
    /// What it handles, unless that is an alert.
    pub event: Option<EventKind>,
    /// Whether it matters that it runs after the handlers before it. Rules share nothing but
    /// alerts, so that is only for a rule that handles alerts, or whose alerts are handled.
    pub in_order: bool,
    /// How many registers it uses.
    pub registers: usize,
    pub classes: Classes,
    pub general: OnEvent,
    /// The same without what one class of events decides, by the class's index.
    pub specialised: Vec<Option<OnEvent>>,
    /// Chooses the partition in which `keyed` runs.
    pub route: Slot,
    pub keyed: Stage,
    pub central: Stage,
}

/// The code that starts from an event: all of the handler, or the shard's part.
#[derive(Debug)]
pub struct OnEvent {
    pub whole: Stage,
    pub shard: Vec<Op>,
}

impl Compiled {
    #[inline]
    pub fn on(&self, class: Classes) -> &OnEvent {
        self.specialised.get(class.index()).and_then(Option::as_ref).unwrap_or(&self.general)
    }
}

#[test]
fn a_test_and_its_opposite_hold_as_their_range_says() {
    let numbers = [i64::MIN, i64::MIN + 1, -1, 0, 1, 2, i64::MAX - 1, i64::MAX];
    for (first, last) in numbers.into_iter().flat_map(|first| numbers.map(|last| (first, last))) {
        if first <= last && (first, last) != (i64::MIN, i64::MAX) {
            let test = Test::between(0, first, last);
            for number in numbers {
                assert_eq!(test.holds(number), (first..=last).contains(&number));
                assert_ne!(test.holds(number), test.opposite().holds(number));
            }
        }
    }
}
