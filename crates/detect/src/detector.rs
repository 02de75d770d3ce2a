use std::sync::Arc;

use seine_model::{Addr, Endpoints, Needs};
use seine_rules::{Diagnostics, Networks, Program, RuleSet};

/// A compiled rule set, and the flow tracking that it needs. All shards share one.
pub struct Detector {
    program: Arc<Program>,
    pub(crate) config: seine_flow::Config,
}

#[derive(Debug, thiserror::Error)]
pub enum CompileError {
    #[error(transparent)]
    Rules(#[from] Diagnostics),
    #[error(transparent)]
    Pattern(#[from] seine_flow::Error),
    #[error("the entries of the list `{0}` are missing")]
    List(String),
}

#[derive(Debug)]
struct ByPortBlock(Networks);

impl seine_flow::Subscribers for ByPortBlock {
    fn client_of(&self, ends: &Endpoints) -> Addr {
        self.0.subscriber(ends.client, ends.client_port)
    }
}

impl Detector {
    pub fn compile(rules: &RuleSet) -> Result<Self, CompileError> {
        if let Some((name, _)) = rules.lists.iter().find(|(_, list)| list.entries.is_none()) {
            return Err(CompileError::List(name.clone()));
        }
        Self::new(Program::shared(rules)?)
    }

    pub fn new(program: Arc<Program>) -> Result<Self, CompileError> {
        let mut config = seine_flow::Config::new(program.needs())?;
        config.mirrors = program.networks().mirrors.clone();
        config.tunnel_ends = program.networks().tunnel_ends.clone();
        if program.networks().has_port_blocks() {
            config.subscribers = Some(Box::new(ByPortBlock(program.networks().clone())));
        }
        Ok(Self { config, program })
    }

    pub fn program(&self) -> &Arc<Program> {
        &self.program
    }

    pub fn needs(&self) -> &Needs {
        self.program.needs()
    }
}

impl std::fmt::Debug for Detector {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Detector").field("needs", self.needs()).finish_non_exhaustive()
    }
}
