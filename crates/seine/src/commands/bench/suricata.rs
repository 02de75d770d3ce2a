//! Times Suricata on the same file.

use std::path::Path;
use std::process::{self, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use seine_drill::process_cpu;
use seine_drill::taps::cost::suricata;

use crate::args::Input;
use crate::exit::usage;

/// All that rules for scans and FTP guessing need to see.
pub const FILTER: &str = "tcp[13]&0x12==2 or tcp port 21";

/// Returns its processor time and its wall time.
pub fn time(
    config: &Path,
    inputs: &[Input],
    filter: Option<&str>,
) -> anyhow::Result<(Duration, Duration)> {
    let file = inputs[0].path().filter(|_| inputs.len() == 1);
    let file = file.ok_or_else(|| {
        usage("Suricata reads one merged file; write it with `seine gen --merged`")
    })?;
    let (logs, before) = (tempfile::tempdir()?, process_cpu(process::id())?.finished_children);
    let mut command = suricata(config, logs.path());
    command.args(["--runmode", "single", "-r"]).arg(file).args(filter);
    let began = Instant::now();
    let exit = command.stdout(Stdio::null()).status();
    ensure!(exit.context("cannot run suricata from PATH")?.success(), "suricata failed");
    Ok((process_cpu(process::id())?.finished_children - before, began.elapsed()))
}
