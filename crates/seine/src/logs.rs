//! A long-running command's log: text on a terminal, and JSON lines anywhere else.

use std::io::{self, IsTerminal};

use tracing::level_filters::LevelFilter;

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
