//! How a command's outcome becomes an exit code.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::consts::{SIGINT, SIGTERM};

const WRONG_USAGE: u8 = 2;

/// Wrong usage or rules. An error with this anywhere in its chain exits with 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(String);

pub fn usage(message: impl Display) -> anyhow::Error {
    Usage(message.to_string()).into()
}

/// Done, but some frames were refused or a file ended in the middle of a frame.
pub fn incomplete() -> ExitCode {
    ExitCode::from(3)
}

/// Prints the error and picks the exit code. A reader of the output that has gone, as `head`
/// does, is no error.
pub fn report(error: &anyhow::Error) -> ExitCode {
    let mut io_errors = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    if io_errors.any(|cause| cause.kind() == io::ErrorKind::BrokenPipe) && is_output_closed() {
        return ExitCode::SUCCESS;
    }
    let message = format!("{error:#}");
    // Errors in rules come rendered, with their own heading.
    let heading =
        if message.starts_with("error") || message.starts_with('\x1b') { "" } else { "error: " };
    let _ = writeln!(io::stderr(), "{heading}{}", message.trim_end());
    if error.is::<Usage>() { ExitCode::from(WRONG_USAGE) } else { ExitCode::FAILURE }
}

fn is_output_closed() -> bool {
    let stdout = io::stdout();
    let mut polled = [PollFd::new(&stdout, PollFlags::OUT)];
    poll(&mut polled, Some(&Timespec::default())).is_ok()
        && polled[0].revents().intersects(PollFlags::ERR | PollFlags::HUP)
}

/// A flag that the first SIGINT or SIGTERM sets, to finish in good order. A second exits at once.
pub fn stop_on_signal() -> io::Result<Arc<AtomicBool>> {
    let stop = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())?;
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
