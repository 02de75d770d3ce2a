//! One file for each command. Each has `Args`, whose doc comment is its help, and `run`.

mod acknowledge;
mod alerts;
mod archive;
mod backup;
mod bench;
mod blocklist;
mod check;
mod completions;
mod console;
mod demo;
mod detect;
mod down;
mod drain;
mod drill;
mod expect;
mod flows;
mod forward;
mod generate;
mod grant;
mod hold_ring;
mod hunt;
pub mod incidents;
pub mod ingest;
mod init;
mod keepers;
mod lists;
mod node;
mod reshape;
mod restart;
mod restore;
mod rules;
mod scale;
mod seal;
mod silence;
mod status;
mod supervise;
pub mod up;
mod upgrade;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Detect(detect::Args),
    Gen(generate::Args),
    Rules(rules::Args),
    Lists(lists::Args),
    Up(up::Args),
    Down(down::Args),
    Ingest(ingest::Args),
    Alerts(Box<alerts::Args>),
    Incidents(Box<incidents::Args>),
    Flows(Box<flows::Args>),
    Hunt(Box<hunt::Args>),
    Silence(silence::Args),
    Blocklist(blocklist::Args),
    Forward(forward::Args),
    Archive(archive::Args),
    Status(status::Args),
    Acknowledge(acknowledge::Args),
    Console(console::Args),
    Scale(scale::Args),
    Reshape(reshape::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Restart(restart::Args),
    Upgrade(upgrade::Args),
    Drain(drain::Args),
    Expect(expect::Args),
    Seal(seal::Args),
    Keepers(keepers::Args),
    Init(init::Args),
    Grant(grant::Args),
    Node(node::Args),
    Bench(bench::Args),
    Drill(drill::Args),
    Check(check::Args),
    Completions(completions::Args),
    #[command(hide = true)]
    Supervise(supervise::Args),
    #[command(hide = true)]
    HoldRing(hold_ring::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Detect(args) => detect::run(args),
            Self::Gen(args) => generate::run(args),
            Self::Rules(args) => rules::run(args),
            Self::Lists(args) => lists::run(args),
            Self::Up(args) => up::run(args),
            Self::Down(args) => down::run(args),
            Self::Ingest(args) => ingest::run(args),
            Self::Alerts(args) => alerts::run(*args),
            Self::Incidents(args) => incidents::run(*args),
            Self::Flows(args) => flows::run(*args),
            Self::Hunt(args) => hunt::run(*args),
            Self::Silence(args) => silence::run(args),
            Self::Blocklist(args) => blocklist::run(args),
            Self::Forward(args) => forward::run(args),
            Self::Archive(args) => archive::run(args),
            Self::Status(args) => status::run(args),
            Self::Acknowledge(args) => acknowledge::run(args),
            Self::Console(args) => console::run(args),
            Self::Scale(args) => scale::run(args),
            Self::Reshape(args) => reshape::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Restore(args) => restore::run(args),
            Self::Restart(args) => restart::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Drain(args) => drain::run(args),
            Self::HoldRing(args) => hold_ring::run(args),
            Self::Supervise(args) => supervise::run(args),
            Self::Expect(args) => expect::run(args),
            Self::Seal(args) => seal::run(args),
            Self::Keepers(args) => keepers::run(args),
            Self::Init(args) => init::run(args),
            Self::Grant(args) => grant::run(args),
            Self::Node(args) => node::run(args),
            Self::Demo(args) => demo::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Drill(args) => drill::run(args),
            Self::Check(args) => check::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
