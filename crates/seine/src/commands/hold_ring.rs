use std::path::PathBuf;
use std::process::ExitCode;

/// Keep a tap's ring while its ingress is dead
///
/// `seine ingest` runs this itself.
#[derive(clap::Args)]
pub struct Args {
    folder: PathBuf,
}

pub fn run(Args { folder }: Args) -> anyhow::Result<ExitCode> {
    seine_interfaces::hold_ring(&folder)?;
    Ok(ExitCode::SUCCESS)
}
