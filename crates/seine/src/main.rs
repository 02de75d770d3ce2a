//! The `seine` command. Results go to standard output, and messages to standard error.

/// Stands in for the standard macro in every module below. That one panics on a closed pipe, which
/// would cut a change to the cluster short.
macro_rules! eprintln {
    ($($message:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stderr(), $($message)*);
    }};
}

/// The same, for commands that must go on to clean up whether or not anyone reads.
macro_rules! println {
    ($($message:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(std::io::stdout(), $($message)*);
    }};
}

mod archiving;
mod args;
mod commands;
mod config;
mod drain;
mod exit;
#[cfg(test)]
mod flags_page;
mod heap;
mod logs;
mod output;
mod priority;
mod progress;
mod receipt;
mod rehearsal;
mod spelling;
mod succession;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{CommandFactory, Parser};

const EXAMPLES: &str = "\
Examples:
  seine demo                            See a cluster rescale, crash and stay exact
  seine detect -r capture.pcap          Print the alerts in a capture
  seine up --dir cluster --workers 8    Start a cluster on this machine
  seine ingest --dir cluster -r capture.pcap --wait
  seine alerts --dir cluster --follow

Exit codes:
  0  done
  1  failed
  2  wrong usage or rules
  3  done, but some frames were refused or a file ended in the middle of a frame";

/// An elastic intrusion detector that alerts exactly as one big box would
#[derive(Parser)]
#[command(name = "seine", version = seine_node::program::build(), after_help = EXAMPLES, max_term_width = 100)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,

    /// Take flags from this TOML file; those on the command line win
    #[arg(long, id = config::FLAG, value_name = "FILE", global = true, help_heading = "Settings")]
    config: Option<PathBuf>,
}

fn main() -> ExitCode {
    heap::tune();
    seine_cluster::build_rules_with(priority::in_background);
    config::expand(Cli::command(), std::env::args_os().collect())
        .and_then(|words| Cli::parse_from(words).command.run())
        .unwrap_or_else(|error| exit::report(&error))
}
