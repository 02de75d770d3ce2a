//! One file for each command. Each has `Args`, whose doc comment is its help, and `run`.

mod completions;
mod detect;
mod generate;
mod rules;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Detect(detect::Args),
    Gen(generate::Args),
    Rules(rules::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Detect(args) => detect::run(args),
            Self::Gen(args) => generate::run(args),
            Self::Rules(args) => rules::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
