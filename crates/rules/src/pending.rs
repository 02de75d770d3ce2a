//! The public signatures, with bodies that detect nothing until the compiler lands.
#![allow(unused_variables, clippy::ptr_arg)]

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use seine_model::{Alert, Event, Needs, Order, Time};
use serde::{Deserialize, Serialize};

use crate::{Explanation, RuleInfo};

pub const FILE_EXTENSION: &str = "seine";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleSet {
    pub files: Vec<(String, String)>,
    pub settings: Vec<(String, String)>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot load the rules")]
pub struct LoadError;

impl RuleSet {
    pub fn builtin() -> Self {
        Self::default()
    }
    /// These files, after the built-in ones if any of them says `use builtin`.
    pub fn from_files(files: Vec<(String, String)>) -> Self {
        Self { files, settings: Vec::new() }
    }
    /// `path` is a file, or a directory of `*.seine` files.
    pub fn load(path: Option<&Path>, sets: &[String]) -> Result<Self, LoadError> {
        Ok(Self::default())
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("bad rules")]
pub struct Diagnostics;

impl Diagnostics {
    pub fn colored(&self) -> String {
        self.to_string()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("bad rule state or update")]
pub struct StateError;

/// How many events each rule ignored, by the rule's name.
pub type Ignored = BTreeMap<String, u64>;

#[derive(Debug)]
pub struct Program(Needs);

impl Program {
    pub fn compile(rules: &RuleSet) -> Result<Self, Diagnostics> {
        Ok(Self(Needs::default()))
    }
    pub fn needs(&self) -> &Needs {
        &self.0
    }
    pub fn explain(&self) -> Vec<Explanation> {
        Vec::new()
    }
    pub fn rules(&self) -> Vec<RuleInfo> {
        Vec::new()
    }
}

pub trait Updates {
    fn push(&mut self, route: u64, order: Order, bytes: &[u8]);
}

impl Updates for Vec<(u64, Order, Vec<u8>)> {
    fn push(&mut self, route: u64, order: Order, bytes: &[u8]) {
        Vec::push(self, (route, order, bytes.to_vec()));
    }
}

macro_rules! runtime {
    ($name:ident $(, $secret:ident)?) => {
        pub struct $name(Ignored);
        impl $name {
            pub fn new(program: Arc<Program> $(, $secret: u64)?) -> Self {
                Self(Ignored::new())
            }
            pub fn set_program(&mut self, program: Arc<Program>) {}
            pub fn expire(&mut self, now: Time) {}
            pub fn memory_bytes(&self) -> usize {
                0
            }
            pub fn ignored(&self) -> &Ignored {
                &self.0
            }
            pub fn save(&self, out: &mut Vec<u8>) {}
            pub fn load(program: Arc<Program>, $($secret: u64,)? bytes: &[u8]) -> Result<Self, StateError> {
                Ok(Self(Ignored::new()))
            }
        }
    };
}
runtime!(Whole);
runtime!(Local, secret);
runtime!(Keyed);
runtime!(Central);

impl Whole {
    pub fn event(&mut self, event: &Event, out: &mut Vec<Alert>) {}
}
impl Local {
    pub fn event(&mut self, event: &Event, out: &mut impl Updates) {}
}
impl Keyed {
    pub fn apply(
        &mut self,
        order: Order,
        bytes: &[u8],
        out: &mut impl Updates,
    ) -> Result<(), StateError> {
        Ok(())
    }
}
impl Central {
    pub fn apply(
        &mut self,
        order: Order,
        bytes: &[u8],
        out: &mut Vec<Alert>,
    ) -> Result<(), StateError> {
        Ok(())
    }
}
