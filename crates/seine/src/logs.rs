//! A long-running command's log: text on a terminal, and JSON lines anywhere else.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::exit::usage;

pub fn start() -> anyhow::Result<()> {
    let level = std::env::var("SEINE_LOG").map_or(Ok(LevelFilter::INFO), |level| level.parse());
    let level = level.map_err(|_| usage("SEINE_LOG must be off, error, warn, info or debug"))?;
    // A line that cannot be written is dropped. To complain of it would panic, as on a full disk.
    let logs = tracing_subscriber::fmt().log_internal_errors(false);
    let logs = logs.with_writer(io::stderr).with_max_level(level);
    match io::stderr().is_terminal() {
        true => logs.init(),
        false => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

/// A pipe's ingest keeps no log, but must say if its spool fails.
pub fn warn_of_spools() {
    let lines = tracing_subscriber::fmt::layer().log_internal_errors(false).with_writer(io::stderr);
    let own = ["seine_ingest", "seine_playback", "seine_spool"];
    let own = Targets::new().with_targets(own.map(|it| (it, LevelFilter::WARN)));
    tracing_subscriber::registry().with(lines.without_time().with_target(false)).with(own).init();
}
