//! What the compiler decided, in a form that people and programs can read.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a table's keys are derived from, from narrowest to widest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scope {
    Flow,
    /// The key holds both addresses.
    Pair,
    /// The key holds one whole address.
    Host,
    /// Any other key, such as a prefix or a user name.
    CrossFlow,
    /// The key does not depend on the traffic.
    Global,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Placement {
    Worker,
    Store,
}

/// Where code runs and state lives. Values only ever flow to a later tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Tier {
    /// On the worker that owns the address pair.
    Shard,
    /// In the store partition that one key chooses.
    Keyed,
    /// In the one store partition that sees all of its input in order.
    Central,
}

/// One piece of rule state: a table, or `fired`, the alert keys that a rule has raised.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Explanation {
    pub rule: String,
    pub state: String,
    pub scope: Scope,
    pub placement: Placement,
    pub tier: Tier,
    /// One sentence that says why it lives there.
    pub reason: String,
    /// For a table in the central partition: how to write the rule so that it need not be there.
    pub instead: Option<String>,
    /// The most values that one key keeps, where a threshold bounds that.
    pub keeps: Option<u64>,
    /// The declaration, then the lines that decide scope and placement.
    pub lines: Vec<Line>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub file: String,
    /// From 1.
    pub line: u32,
    pub text: String,
    /// What this line contributes.
    pub note: String,
}

/// A rule as it was compiled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleInfo {
    pub name: String,
    pub title: String,
    /// The comment above the rule, with an empty line between its paragraphs.
    pub description: String,
    pub signature_id: u32,
    pub severity: u8,
    pub technique: String,
    pub enabled: bool,
    pub file: String,
    /// The line of `file` on which `source` starts.
    pub first_line: u32,
    pub source: String,
    pub settings: Vec<Setting>,
    /// The params whose settings differ from its text.
    pub changed: Vec<String>,
}

/// A value that `--set RULE.NAME=VALUE` can change, as it is in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub name: String,
    pub value: String,
}

impl Tier {
    pub fn placement(self) -> Placement {
        if self == Self::Shard { Placement::Worker } else { Placement::Store }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["flow", "pair", "host", "cross-flow", "global"][*self as usize])
    }
}

impl fmt::Display for Placement {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["worker", "store"][*self as usize])
    }
}

impl fmt::Display for Tier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(["shard", "keyed", "central"][*self as usize])
    }
}
