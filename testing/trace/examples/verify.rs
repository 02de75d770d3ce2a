//! Holds the reference's alerts against a trace's plan:
//! `cargo run --release -p seine-trace --example verify -- SPEC`.

use std::sync::Arc;

use seine_detect::{Detector, Options, Reference};
use seine_rules::{Networks, RuleSet};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let spec: seine_trace::Spec = std::env::args().nth(1).unwrap_or_default().parse()?;
    let mut rules = RuleSet::builtin();
    if spec.infected {
        rules.settings.push(Networks::network(seine_trace::OUR_NETWORK)?);
        rules.settings.push(Networks::port_block(seine_trace::OUR_PORT_BLOCKS)?);
    }
    let options = Options::new(Arc::new(Detector::compile(&rules)?));
    let mut alerts = Vec::new();
    let summary = Reference::run(spec.taps(), options, |alert| alerts.push(alert));
    let verdict = seine_trace::check(&spec.planted(), &alerts);
    println!("{spec}: {} frames, {} flows, {verdict}", summary.frames, summary.flows);
    if verdict.is_exact() { Ok(()) } else { Err("the alerts differ from the plan".into()) }
}
