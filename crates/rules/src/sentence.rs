//! The sentence in which an alert explains itself.

use crate::graph::{Typed, Value};
use crate::types::Type;

/// Its name among the alert's evidence.
pub const SUMMARY: &str = "summary";

#[derive(Clone, Debug)]
pub enum Sentence {
    /// Each value follows a text, and one more text ends it.
    Phrases(Vec<(String, Typed)>, String),
    If(Value, Box<[Sentence; 2]>),
}

impl Sentence {
    pub fn operands(&self) -> Vec<Value> {
        match self {
            Self::Phrases(phrases, _) => {
                phrases.iter().flat_map(|(_, value)| &value.words).copied().collect()
            }
            Self::If(condition, choices) => {
                choices.iter().flat_map(Self::operands).chain([*condition]).collect()
            }
        }
    }

    pub fn write(&self, holds: impl Fn(Value) -> bool, print: impl Fn(&Typed) -> String) -> String {
        match self {
            Self::Phrases(phrases, end) => {
                let in_words = |value: &Typed| match value.ty {
                    Type::Duration => print(value).replace('s', " s"),
                    Type::Samples => Vec::from_iter(print(value).lines()).join(", "),
                    _ => print(value),
                };
                let phrases = phrases.iter().map(|(text, value)| text.clone() + &in_words(value));
                String::from_iter(phrases) + end
            }
            Self::If(condition, choices) => {
                choices[usize::from(!holds(*condition))].write(holds, print)
            }
        }
    }
}
