//! Runs a command's work in a second process, which outlives the first. However the first one ends,
//! the work then gives its hold on time up, or finishes a switch that it has begun.

use std::os::unix::process::CommandExt;
use std::process::{self, Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{env, thread};

use anyhow::Context;
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use seine_node::timers::GLANCE_EVERY;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::Interruption;
use crate::exit::stop_on_signal;

/// In the second process, the id of the first.
const CALLER: &str = "SEINE_CALLER";

/// The second process runs the whole command again, so nothing may have been changed before this.
pub fn guarded(
    work: impl FnOnce(&Interruption) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    let Ok(caller) = env::var(CALLER) else { return attend() };
    let is_interrupted = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    set_parent_process_death_signal(Some(Signal::TERM))?;
    let parent = Pid::as_raw(getppid()).to_string();
    anyhow::ensure!(parent == caller, "interrupted");
    work(&Interruption(is_interrupted))
}

/// What the work starts is a command of its own.
pub fn unguarded(command: &mut Command) -> &mut Command {
    command.env_remove(CALLER)
}

fn attend() -> anyhow::Result<ExitCode> {
    let stop = stop_on_signal()?;
    let mut words = env::args_os();
    // In a group of its own, it is spared what a terminal or a shell sends to this one's.
    let mut second = Command::new("/proc/self/exe")
        .arg0(words.next().unwrap_or_default())
        .args(words)
        .env(CALLER, process::id().to_string())
        .process_group(0)
        .spawn()
        .context("cannot start a second process")?;
    loop {
        if let Some(status) = second.try_wait()? {
            let code = status.code().with_context(|| format!("it has ended with {status}"))?;
            return Ok(ExitCode::from(code as u8));
        } else if stop.load(Relaxed) {
            kill_process(Pid::from_child(&second), Signal::TERM)?;
        }
        thread::sleep(GLANCE_EVERY);
    }
}
