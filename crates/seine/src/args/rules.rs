use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::sync::Arc;

use seine_detect::{CompileError, Detector};
use seine_lists::{Entries, List};
use seine_rules::{Diagnostics, Networks, Program, RuleSet};

use crate::exit::usage;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct RuleArgs {
    /// A rule file, or a directory of *.seine files [default: the built-in rules]
    #[arg(long, value_name = "PATH", global = true)]
    pub rules: Option<PathBuf>,

    /// Change a setting, such as address_scan.threshold=50; `seine rules show` lists them
    #[arg(long = "set", value_name = "RULE.NAME=VALUE", global = true)]
    pub sets: Vec<String>,

    /// Name addresses of your own, such as subscribers=100.64.0.0/10. Alerts then have a direction, a network and a tap
    #[arg(long = "network", value_name = "NAME=PREFIXES", global = true, value_parser = Networks::network)]
    networks: Vec<(String, String)>,

    /// NAT addresses whose subscribers each have SIZE ports, counted from FIRST [default: 1024]
    #[arg(long = "port-block", value_name = "PREFIX=SIZE[@FIRST]", global = true, value_parser = Networks::port_block)]
    port_blocks: Vec<(String, String)>,
}

impl RuleArgs {
    /// Whether any flag was given.
    pub fn given(&self) -> bool {
        self.rules.is_some() || self.sets.len() + self.networks.len() + self.port_blocks.len() > 0
    }

    pub fn load(&self) -> anyhow::Result<RuleSet> {
        let mut rules = RuleSet::load(self.rules.as_deref(), &self.sets).map_err(usage)?;
        rules.settings.extend(self.networks.iter().chain(&self.port_blocks).cloned());
        Ok(rules)
    }

    /// Loads and compiles the rules, as new ones. Every failure is a usage error.
    pub fn compile(&self) -> anyhow::Result<(RuleSet, Arc<Detector>)> {
        let rules = self.load()?;
        let detector = compile(&rules)?;
        check_new(&rules)?;
        Ok((rules, detector))
    }

    /// The same for a new cluster.
    pub fn for_charter(&self) -> anyhow::Result<RuleSet> {
        Ok(self.compile()?.0.with_long_lists_apart())
    }
}

pub fn compile(rules: &RuleSet) -> anyhow::Result<Arc<Detector>> {
    let detector = Detector::compile(rules).map(Arc::new).map_err(|error| match error {
        CompileError::Rules(diagnostics) => report(diagnostics),
        error => usage(error),
    })?;
    // A file that was saved empty must not turn all detection off.
    if detector.program().rule_names().next().is_none() {
        return Err(usage("the rule files define no rule; `use builtin` keeps the built-in ones"));
    }
    Ok(detector)
}

/// For rules whose lists may have come without their entries. While the result lives, its patterns are not built again.
pub fn compile_without_lists(rules: &RuleSet) -> anyhow::Result<Arc<Detector>> {
    compile(&hollow(rules))
}

/// The same for rules whose patterns are known to be sound, so it builds none.
pub fn program(rules: &RuleSet) -> anyhow::Result<Arc<Program>> {
    Program::shared(&hollow(rules)).map_err(report)
}

fn hollow(rules: &RuleSet) -> RuleSet {
    let mut hollow = rules.clone();
    hollow.lists.values_mut().for_each(|it| it.entries = Some(List::new(Entries::default())));
    hollow
}

/// Refuses what only rules that a cluster has already stored may do.
pub fn check_new(rules: &RuleSet) -> anyhow::Result<()> {
    Program::check_new(rules).map_err(report)
}

fn report(diagnostics: Diagnostics) -> anyhow::Error {
    let diagnostics = diagnostics.placed(crate::config::place_of);
    let colored = io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none();
    usage(if colored { diagnostics.colored() } else { diagnostics.to_string() })
}
